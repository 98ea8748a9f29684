//! The leader's duties: heartbeats, stepping down, snapshot retries and readmitting followers.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::{INVALID_ID, Progress, SnapshotStatus, StateRole, majority};

use super::election::ELECTION_TIMEOUT;
use super::format::{Body, Payload};
use super::{Consensus, MAX_INFLIGHT_APPENDS, Sender, StateMachine};
use crate::id::{Incarnation, NodeId};
use crate::time::Instant;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// After this time the leader probes whether a snapshot has arrived. Only a rejection resends it.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_millis(300);

/// For how long the leader's write may be pending while the followers commit without it.
const LEADER_WRITE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Leadership {
    term: u64,
    elected_at: Instant,
    heartbeat_deadline: Instant,
    followers: BTreeMap<NodeId, Follower>,
}

/// One run of a follower's process.
struct Follower {
    incarnation: Incarnation,
    is_recovering: bool,
    /// The end of the leader's log when it first heard from this run.
    barrier_index: u64,
    responded_at: Option<Instant>,
    snapshot_sent_at: Option<Instant>,
}

impl Leadership {
    pub fn get_deadline(&self) -> Instant {
        self.heartbeat_deadline
    }

    pub fn get_election_time(&self) -> Instant {
        self.elected_at
    }

    pub fn mark_inactive(&mut self, member: NodeId) {
        if let Some(follower) = self.followers.get_mut(&member) {
            follower.responded_at = None;
        }
    }

    pub fn record_snapshot(&mut self, member: NodeId, now: Instant) {
        if let Some(follower) = self.followers.get_mut(&member) {
            follower.snapshot_sent_at = Some(now);
        }
    }

    pub fn retain_followers(&mut self, members: &[NodeId]) {
        self.followers.retain(|follower, _| members.contains(follower));
    }
}

impl<S: StateMachine> Consensus<S> {
    /// Starts or ends the leadership if the role in `raft` has changed.
    pub(super) fn update_leadership(&mut self, successor: Option<NodeId>) {
        let term = self.node.raft.term;
        if self.node.raft.state != StateRole::Leader {
            let Some(Leadership { term, .. }) = self.leadership.take() else { return };
            tracing::info!(node = %self.node_id, term, "controller leadership ended");
            for member in self.get_members() {
                if member != self.node_id {
                    self.send(member, Body::Resignation { term, successor });
                }
            }
        } else if self.leadership.is_none() {
            tracing::info!(node = %self.node_id, term, "controller leadership started");
            self.recovering_since = None;
            self.leadership = Some(Leadership {
                term,
                elected_at: self.now,
                heartbeat_deadline: self.now + HEARTBEAT_INTERVAL,
                followers: BTreeMap::new(),
            });
        }
    }

    pub(super) fn resign(&mut self, successor: Option<NodeId>) {
        let raft = &mut self.node.raft;
        raft.become_follower(raft.term, INVALID_ID);
        self.update_leadership(successor);
        self.start_election(Some(self.node_id));
    }

    pub(super) fn handle_heartbeat_timeout(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.heartbeat_deadline = self.now + HEARTBEAT_INTERVAL;
        for (member, follower) in &mut leadership.followers {
            let is_due = |sent_at: &mut Instant| self.now - *sent_at >= SNAPSHOT_TIMEOUT;
            if follower.snapshot_sent_at.take_if(is_due).is_some() {
                self.node.report_snapshot(member.0, SnapshotStatus::Finish);
            }
        }
        let is_isolated = self.now - leadership.elected_at >= ELECTION_TIMEOUT
            && !(self.get_log().membership.get_voter_sets().iter())
                .all(|set| self.has_active_majority(set));
        // If the followers cannot commit without this disk, no other leader would do better.
        let raft_log = &self.node.raft.raft_log;
        let is_disk_slow = self.get_write_delay() >= LEADER_WRITE_TIMEOUT
            && raft_log.committed > raft_log.persisted;
        // A recovering follower counts only after a commit without it, which may need this disk.
        if is_isolated || is_disk_slow || self.is_disk_stalled() {
            self.resign(None);
        } else {
            self.node.ping();
        }
    }

    /// Records a response from `sender`, and returns whether `raft` may count it.
    ///
    /// A recovering voter may have forgotten its vote for a newer leader. Unless it took part in
    /// this leader's election, it counts only once a later entry has committed without it.
    pub(super) fn admit_follower(&mut self, sender: Sender) -> bool {
        if self.node.raft.prs().get(sender.node_id.0).is_none() {
            return false;
        }
        let needs_barrier = sender.is_recovering && !self.election.is_supporter(sender);
        let incarnation = self.get_follower(sender.node_id).map(|follower| follower.incarnation);
        if incarnation != Some(sender.incarnation) {
            self.register_follower(sender, incarnation.is_some(), needs_barrier);
        }
        let is_voter = self.get_voters().contains(&sender.node_id);
        let leadership = self.leadership.as_mut().expect("only a leader has followers");
        let follower = leadership.followers.get_mut(&sender.node_id).expect("registered above");
        follower.is_recovering &= sender.is_recovering;
        if needs_barrier && is_voter && self.node.raft.raft_log.committed < follower.barrier_index {
            return false;
        }
        follower.responded_at = Some(self.now);
        true
    }

    /// Ends the recovery of `sender` if it holds its barrier entry and that entry has committed.
    pub(super) fn confirm_recovery(&mut self, sender: Sender) {
        let durable_index = self.get_match_index(sender.node_id);
        let committed_index = self.node.raft.raft_log.committed;
        let is_caught_up = self
            .get_follower(sender.node_id)
            .is_some_and(|follower| follower.barrier_index <= durable_index.min(committed_index));
        if sender.is_recovering && is_caught_up {
            self.send(sender.node_id, Body::RecoveryComplete { member: sender.incarnation });
        }
    }

    /// Returns whether `member` is this leader or has responded to it recently.
    pub(super) fn is_active(&self, member: NodeId) -> bool {
        let responded_at = self.get_follower(member).and_then(|follower| follower.responded_at);
        member == self.node_id
            || responded_at.is_some_and(|time| self.now - time < ELECTION_TIMEOUT)
    }

    pub(super) fn has_active_majority(&self, voters: &[NodeId]) -> bool {
        voters.iter().filter(|&&voter| self.is_active(voter)).count() >= majority(voters.len())
    }

    /// Returns whether `member` is active, is not recovering, and holds the log up to `index`.
    pub(super) fn is_caught_up(&self, member: NodeId, index: u64) -> bool {
        self.is_active(member)
            && self.get_follower(member).is_some_and(|follower| !follower.is_recovering)
            && self.get_match_index(member) >= index
    }

    fn register_follower(&mut self, sender: Sender, has_restarted: bool, needs_barrier: bool) {
        if has_restarted {
            // `raft` never lowers a match index, but the follower's log may have become shorter.
            let next_index = self.get_last_position().index + 1;
            if let Some(progress) = self.node.raft.mut_prs().get_mut(sender.node_id.0) {
                *progress = Progress::new(next_index, MAX_INFLIGHT_APPENDS);
            }
        }
        if needs_barrier {
            self.append_payload(&Payload::Barrier);
        }
        let follower = Follower {
            incarnation: sender.incarnation,
            is_recovering: sender.is_recovering,
            barrier_index: self.get_last_position().index,
            responded_at: None,
            snapshot_sent_at: None,
        };
        if let Some(leadership) = &mut self.leadership {
            leadership.followers.insert(sender.node_id, follower);
        }
    }

    fn get_follower(&self, member: NodeId) -> Option<&Follower> {
        self.leadership.as_ref()?.followers.get(&member)
    }

    fn get_match_index(&self, member: NodeId) -> u64 {
        self.node.raft.prs().get(member.0).map_or(0, |progress| progress.matched)
    }
}
