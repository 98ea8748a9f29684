//! The leader's duties: commits, heartbeats, stepping down, snapshot retries and confirming recovery.
//!
//! A member's recovery ends when it holds a committed *barrier*, an entry that was created after its
//! restart. The barrier's quorum overlaps every other quorum in a member besides this one. So the
//! log up to the barrier has every entry that the member may have forgotten, and no candidate that
//! it may have voted for can still win.
//!
//! The earlier process may still run, if the member is a copy of its disk. The barrier therefore also
//! follows the commit of the member's admission, after which the barrier's quorum rejects that process.

use std::collections::BTreeMap;

use raft::{INVALID_ID, Progress, RawNode, SnapshotStatus, StateRole};

use super::format::{Body, Payload};
use super::log::Log;
use super::quorum::{Quorum, Support, SurveyCoverage};
use super::{Consensus, MAX_INFLIGHT_APPENDS, Sender, StateMachine};
use crate::id::{Incarnation, NodeId};
use crate::time::Instant;

pub struct Leadership {
    term: u64,
    /// The first entry of `term`.
    first_index: u64,
    /// The barrier of this leader's own recovery.
    barrier_index: Option<u64>,
    elected_at: Instant,
    /// The first responses are due by then. Like the votes, they need a round trip, which may exceed
    /// `Timeouts::quorum`. Later ones arrive a heartbeat apart.
    first_response_deadline: Instant,
    heartbeat_deadline: Instant,
    /// Since when each heartbeat has found a committed entry that is not on this leader's disk.
    behind_since: Option<Instant>,
    followers: BTreeMap<NodeId, Follower>,
}

/// One run of a follower's process.
struct Follower {
    incarnation: Incarnation,
    is_recovering: bool,
    is_admitted: bool,
    barrier_index: Option<u64>,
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
            self.overruled_voters.clear();
            self.removal_barrier_index = None;
            let round_trip = self.now - self.election.get_campaign_start();
            let timeout = (round_trip * 2).min(self.timeouts.candidacy).max(self.timeouts.quorum);
            self.leadership = Some(Leadership {
                term,
                first_index: self.get_last_position().index,
                barrier_index: None,
                elected_at: self.now,
                first_response_deadline: self.now + timeout,
                heartbeat_deadline: self.now + self.timeouts.heartbeat,
                behind_since: None,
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
        leadership.heartbeat_deadline = self.now + self.timeouts.heartbeat;
        for (member, follower) in &mut leadership.followers {
            let is_due = |sent_at: &mut Instant| self.now - *sent_at >= self.timeouts.snapshot;
            if follower.snapshot_sent_at.take_if(is_due).is_some() {
                self.node.report_snapshot(member.0, SnapshotStatus::Finish);
            }
        }
        let raft_log = &self.node.raft.raft_log;
        let behind_since = (raft_log.committed > raft_log.persisted)
            .then(|| leadership.behind_since.unwrap_or(self.now));
        leadership.behind_since = behind_since;
        let is_isolated = self.now >= leadership.first_response_deadline
            && !self.has_active_quorum(&self.build_quorum(), 0);
        // If the followers cannot commit without this disk, no other leader would do better. Nor would
        // one whose writes take nearly as long, and its election would wait for two of them.
        let write_delay = self.get_write_delay();
        let is_disk_slow = write_delay >= self.timeouts.leader_write
            && behind_since.is_some_and(|since| self.now - since >= write_delay * 2 / 3);
        if is_isolated || is_disk_slow || self.is_disk_stalled() {
            self.resign(None);
        } else {
            self.node.ping();
        }
    }

    /// Runs `action` and undoes any commit by a leader, because `raft` accepts a bare majority.
    pub(super) fn call_without_commit<T>(
        &mut self,
        action: impl FnOnce(&mut RawNode<Log<S>>) -> T,
    ) -> T {
        let committed_index = self.node.raft.raft_log.committed;
        let result = action(&mut self.node);
        let raft = &mut self.node.raft;
        if raft.state == StateRole::Leader {
            raft.raft_log.committed = committed_index;
            for message in &mut raft.msgs {
                message.commit = message.commit.min(committed_index);
            }
        }
        result
    }

    /// On a leader, commits what a quorum holds.
    pub(super) fn update_commit_index(&mut self) {
        let Some(Leadership { term, barrier_index, .. }) = self.leadership else { return };
        if self.node.raft.raft_log.committed < self.get_last_position().index {
            let get_progress = |voter| (self.get_match_index(voter), self.get_support(voter));
            let index = self.build_quorum().find_replicated_index(get_progress);
            let safe_index = self.get_log().build_quorum([]).find_replicated_index(get_progress);
            if self.node.raft.raft_log.maybe_commit(index, term) {
                if safe_index < index {
                    self.overruled_voters = self.list_silent_lost_voters();
                }
                self.node.raft.bcast_append();
            }
        }
        self.is_recovering &= !self.holds_committed_entry(self.node_id, barrier_index);
        self.confirm_recoveries(None);
        if self.survey_coverage != SurveyCoverage::None {
            // The removal of a lost voter may precede the confirmation of the others.
            let quorum = self.build_quorum_without_losses().with_survey(SurveyCoverage::None);
            if self.has_active_quorum(&quorum, 0) {
                self.survey_coverage = SurveyCoverage::None;
            }
        }
    }

    /// Records a response from `sender`. Returns false if it is not a member.
    pub(super) fn admit_follower(&mut self, sender: Sender) -> bool {
        if self.node.raft.prs().get(sender.node_id.0).is_none() {
            return false;
        }
        let incarnation = self.get_follower(sender.node_id).map(|follower| follower.incarnation);
        if incarnation != Some(sender.incarnation) {
            self.register_follower(sender, incarnation.is_some());
        }
        let leadership = self.leadership.as_mut().expect("only a leader has followers");
        let follower = leadership.followers.get_mut(&sender.node_id).expect("registered above");
        follower.is_recovering &= sender.is_recovering;
        follower.is_admitted |= sender.is_admitted();
        // Only its fence can have confirmed it, and that has ended.
        if sender.is_recovering && !follower.is_admitted {
            (follower.is_recovering, follower.barrier_index) = (true, None);
        }
        follower.responded_at = Some(self.now);
        true
    }

    /// Appends one barrier for the admitted members that lack theirs. Returns whether it did.
    pub(super) fn append_recovery_barrier(&mut self) -> bool {
        let next_index = self.get_last_position().index + 1;
        let committed_index = self.node.raft.raft_log.committed;
        // Until then, the commit index that accompanies the barrier may not cover an admission.
        let Some(leadership) =
            self.leadership.as_mut().filter(|term| term.first_index <= committed_index)
        else {
            return false;
        };
        let own =
            (self.is_recovering && self.join_version > 0).then_some(&mut leadership.barrier_index);
        let barriers = (leadership.followers.values_mut())
            .filter(|follower| follower.is_recovering && follower.is_admitted)
            .map(|follower| &mut follower.barrier_index);
        let mut is_needed = false;
        for barrier_index in barriers.chain(own).filter(|index| index.is_none()) {
            (*barrier_index, is_needed) = (Some(next_index), true);
        }
        if is_needed {
            self.append_payload(&Payload::Barrier);
        }
        is_needed
    }

    /// Ends the recovery of each follower that holds its barrier, once that has committed. `sender`
    /// is told again if it still reports that it is recovering.
    pub(super) fn confirm_recoveries(&mut self, sender: Option<Sender>) {
        let Some(leadership) = &self.leadership else { return };
        let repeated = sender.filter(|sender| sender.is_recovering).map(|sender| sender.node_id);
        let confirmed: Vec<_> = (leadership.followers.iter())
            .filter(|&(&member, follower)| {
                (follower.is_recovering || repeated == Some(member))
                    && self.holds_committed_entry(member, follower.barrier_index)
            })
            .map(|(&member, follower)| (member, follower.incarnation))
            .collect();
        for (member, incarnation) in confirmed {
            let followers = &mut self.leadership.as_mut().expect("checked above").followers;
            followers.entry(member).and_modify(|follower| follower.is_recovering = false);
            self.send(member, Body::RecoveryComplete { member: incarnation });
        }
    }

    /// Returns whether `member` is this leader or has responded to it recently.
    pub(super) fn is_active(&self, member: NodeId) -> bool {
        let responded_at = self.get_follower(member).and_then(|follower| follower.responded_at);
        member == self.node_id
            || responded_at.is_some_and(|time| self.now - time < self.timeouts.quorum)
    }

    /// Counts only the voters that hold the log up to `required_index`.
    pub(super) fn has_active_quorum(&self, quorum: &Quorum, required_index: u64) -> bool {
        quorum.is_reached(|voter| {
            let is_counted = self.is_active(voter) && self.get_match_index(voter) >= required_index;
            if is_counted { self.get_support(voter) } else { Support::Absent }
        })
    }

    /// Returns whether `member` is active, is not recovering, and holds the log up to `index`.
    pub(super) fn is_caught_up(&self, member: NodeId, index: u64) -> bool {
        self.is_active(member)
            && self.get_follower(member).is_some_and(|follower| !follower.is_recovering)
            && self.get_match_index(member) >= index
    }

    fn register_follower(&mut self, sender: Sender, has_restarted: bool) {
        if has_restarted {
            // `raft` never lowers a match index, but the follower's log may have become shorter.
            let next_index = self.get_last_position().index + 1;
            if let Some(progress) = self.node.raft.mut_prs().get_mut(sender.node_id.0) {
                *progress = Progress::new(next_index, MAX_INFLIGHT_APPENDS);
            }
        }
        // A member that a poll has confirmed can return to recovery.
        let barrier_index =
            self.leadership.as_ref().map(|term| term.first_index).filter(|_| !sender.is_recovering);
        let follower = Follower {
            incarnation: sender.incarnation,
            is_recovering: sender.is_recovering,
            is_admitted: sender.is_admitted(),
            barrier_index,
            responded_at: None,
            snapshot_sent_at: None,
        };
        if let Some(leadership) = &mut self.leadership {
            leadership.followers.insert(sender.node_id, follower);
        }
    }

    fn holds_committed_entry(&self, member: NodeId, index: Option<u64>) -> bool {
        let committed_index = self.node.raft.raft_log.committed;
        index.is_some_and(|index| index <= self.get_match_index(member).min(committed_index))
    }

    fn get_support(&self, member: NodeId) -> Support {
        match self.get_follower(member) {
            Some(follower) => Support::from_recovery_flag(follower.is_recovering),
            None if member == self.node_id => self.get_own_support(),
            None => Support::Absent,
        }
    }

    fn get_follower(&self, member: NodeId) -> Option<&Follower> {
        self.leadership.as_ref()?.followers.get(&member)
    }

    fn get_match_index(&self, member: NodeId) -> u64 {
        self.node.raft.prs().get(member.0).map_or(0, |progress| progress.matched)
    }
}
