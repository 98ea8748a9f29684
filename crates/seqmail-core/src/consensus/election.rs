//! When a member campaigns: leases, polls and the quorum rules for recovering members.
//!
//! A *poll* is the pre-vote round, extended with each voter's term, log position and eligibility.
//! It changes no term, so a member that cannot win disrupts nobody. A member campaigns if its log
//! covers every observed version and it has the support of one of:
//!
//! - a majority of voters that are not recovering;
//! - one voter more than a majority, which overlaps every earlier majority in two members and so
//!   tolerates one old disk;
//! - a majority that includes voters that have been recovering for [`RECOVERY_GRACE`].
//!
//! In a joint membership, it needs that among both the incoming and the outgoing voters.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::MessageType;
use raft::{CAMPAIGN_ELECTION, INVALID_ID, StateRole, majority};

use super::format::{Body, Eligibility, LogPosition, Report, Snapshot};
use super::translation::convert_snapshot_to_raft;
use super::{Consensus, Sender, StateMachine};
use crate::format::DecodeError;
use crate::id::{Incarnation, NodeId};
use crate::time::Instant;

/// The silence after which the first follower polls, and after which a leader steps down.
pub const ELECTION_TIMEOUT: Duration = Duration::from_millis(600);

/// For how long a heartbeat or a vote makes a member refuse polls. More than a heartbeat interval
/// shorter than [`ELECTION_TIMEOUT`], because followers may have received different last heartbeats.
const LEASE_DURATION: Duration = Duration::from_millis(450);

/// The time that other members and nodes have to report a newer log or version after a restart.
pub const RECOVERY_GRACE: Duration = Duration::from_millis(1500);

/// The delay between the first polls of consecutive ranks.
const RANK_DELAY: Duration = Duration::from_millis(20);

/// Polls repeat at doubling intervals. The first is short because the other members usually learn
/// of a leader's failure within milliseconds.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// For how long a candidate counts votes. It allows for two slow disk writes in sequence.
const CANDIDACY_TIMEOUT: Duration = Duration::from_secs(5);

/// A term is a round followed by this many random bits. Concurrent candidates therefore have
/// different terms and cannot split the vote, and a forgotten vote is not cast again in its term.
const TERM_RANDOM_BITS: u32 = 24;

/// The rounds that an election by a bare majority skips, to supersede the terms that an old disk
/// may have forgotten.
const SKIPPED_ROUND_COUNT: u64 = 1024;

#[derive(Default)]
pub struct Election {
    /// When to poll next.
    deadline: Instant,
    /// Zero until the first poll of this election.
    poll_interval: Duration,
    has_deferred: bool,
    lease: Option<Lease>,
    responses: BTreeMap<NodeId, Response>,
    /// Responses to polls from before this time are obsolete.
    started_at: Instant,
    /// The members whose responses justified the last campaign.
    supporters: BTreeMap<NodeId, Incarnation>,
    campaigned_at: Instant,
    /// The last term whose leader has resigned. Its delayed messages do not renew the lease.
    resigned_term: u64,
    /// The holder whose failure was last reported, until its messages in flight have arrived. The
    /// exclusion expires because the report may be wrong.
    revoked_lease: Option<Lease>,
}

/// A commitment to a leader or candidate, during which a member supports no other.
struct Lease {
    holder: NodeId,
    incarnation: Incarnation,
    expires_at: Instant,
}

struct Response {
    incarnation: Incarnation,
    polled_at: Instant,
    report: Report,
}

impl Election {
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Returns whether the last campaign took this run of `sender` into account.
    pub fn is_supporter(&self, sender: Sender) -> bool {
        self.supporters.get(&sender.node_id) == Some(&sender.incarnation)
    }

    fn restart(&mut self, now: Instant, lease: Option<Lease>, poll_delay: Duration) {
        self.deadline = now + poll_delay;
        self.poll_interval = Duration::ZERO;
        self.has_deferred = false;
        self.lease = lease;
        self.responses.clear();
        self.started_at = now;
    }
}

impl<S: StateMachine> Consensus<S> {
    /// Drops the lease and schedules the first poll by rank, in which `last_voter` is last.
    pub(super) fn start_election(&mut self, last_voter: Option<NodeId>) {
        self.node.raft.leader_id = INVALID_ID;
        let delay = self.get_rank_delay(last_voter);
        self.election.restart(self.now, None, delay);
    }

    pub(super) fn release_lease_of(&mut self, peer: NodeId) {
        if let Some(lease) = self.election.lease.take_if(|lease| lease.holder == peer) {
            let expires_at = self.now + MAX_POLL_INTERVAL;
            self.election.revoked_lease = Some(Lease { expires_at, ..lease });
            self.start_election(Some(peer));
        }
    }

    /// Restarts the lease when a vote leaves this member, however long its write took.
    pub(super) fn renew_lease(&mut self) {
        if let Some(Lease { holder, incarnation, .. }) = self.election.lease {
            self.grant_lease(holder, incarnation);
        }
    }

    /// Follows up on a message that has left this member a follower.
    pub(super) fn update_lease(
        &mut self,
        sender: Sender,
        term: u64,
        message_type: MessageType,
        is_new_role: bool,
    ) {
        let raft = &self.node.raft;
        let is_bound_to_sender = match message_type {
            MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot => true,
            MessageType::MsgRequestVote => raft.vote == sender.node_id.0,
            _ => false,
        };
        let is_revoked =
            self.get_revoked_lease().is_some_and(|lease| lease.incarnation == sender.incarnation);
        if raft.term == self.election.resigned_term || (is_revoked && !is_new_role) {
            self.node.raft.leader_id = INVALID_ID;
        } else if is_bound_to_sender && term == raft.term {
            self.grant_lease(sender.node_id, sender.incarnation);
        } else if is_new_role {
            self.start_election(Some(sender.node_id));
        }
    }

    pub(super) fn handle_resignation(
        &mut self,
        sender: NodeId,
        term: u64,
        successor: Option<NodeId>,
    ) {
        if term != self.node.raft.term || self.get_leader() != Some(sender) {
            return;
        }
        self.election.resigned_term = term;
        self.start_election(Some(sender));
        match successor {
            Some(successor) if successor == self.node_id => self.election.deadline = self.now,
            Some(_) => self.defer_first_poll(),
            None => {}
        }
    }

    pub(super) fn handle_election_timeout(&mut self) {
        self.node.raft.leader_id = INVALID_ID;
        if self.now - self.election.campaigned_at >= CANDIDACY_TIMEOUT {
            self.end_candidacy();
        }
        // A bare majority is accepted only here, when every reachable voter has had time to answer.
        if self.campaign_if_supported(self.election.poll_interval == MAX_POLL_INTERVAL) {
            return;
        }
        let interval =
            (2 * self.election.poll_interval).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        self.election.poll_interval = interval;
        self.election.deadline = self.now + interval;
        if self.is_voter() {
            let poll = Body::Poll { sent_at: self.now.0, report: self.build_report() };
            for voter in self.get_voters().to_vec().into_iter().chain(self.find_third_voter()) {
                if voter != self.node_id {
                    self.send(voter, poll.clone());
                }
            }
        }
    }

    pub(super) fn handle_poll(&mut self, sender: Sender, sent_at: u64, report: Report) {
        let lease = self.election.lease.as_ref();
        if lease.is_some_and(|lease| lease.incarnation != sender.incarnation) {
            // If the sender is the holder, it has restarted.
            self.release_lease_of(sender.node_id);
        }
        self.learn_from_report(&report);
        let own_report = self.build_report();
        let response =
            Body::PollResponse { poller: sender.incarnation, sent_at, report: own_report };
        self.send(sender.node_id, response);
        if own_report.eligibility == Eligibility::Unavailable {
            return;
        }
        if own_report.last > report.last {
            // The poller may need this member's support and cannot have it.
            let deadline = self.now + self.get_rank_delay(Some(sender.node_id));
            self.election.deadline = self.election.deadline.min(deadline);
            self.offer_committed_state(sender.node_id, &report);
        } else {
            self.defer_first_poll();
        }
    }

    pub(super) fn handle_poll_response(
        &mut self,
        sender: Sender,
        polled_at: Instant,
        report: Report,
    ) {
        self.learn_from_report(&report);
        if polled_at >= self.election.started_at && self.get_members().contains(&sender.node_id) {
            let response = Response { incarnation: sender.incarnation, polled_at, report };
            self.election.responses.insert(sender.node_id, response);
            self.campaign_if_supported(false);
        }
    }

    /// Installs a snapshot from a member that is not the leader. Committed state is valid from any.
    pub(super) fn handle_committed_state(
        &mut self,
        term: u64,
        snapshot: Snapshot,
    ) -> Result<(), DecodeError> {
        if self.is_leader() || snapshot.position.index <= self.node.raft.raft_log.committed {
            return Ok(());
        }
        self.node.mut_store().received_state = Some(S::decode(&snapshot.state)?);
        self.prepare_indirect_commit(term);
        self.node.raft.restore(convert_snapshot_to_raft(snapshot));
        Ok(())
    }

    /// The vote of a recovering member counts only if the poll has accounted for its restart.
    pub(super) fn can_count_vote(&self, sender: Sender) -> bool {
        !self.has_pending_vote() && (!sender.is_recovering || self.election.is_supporter(sender))
    }

    fn grant_lease(&mut self, holder: NodeId, incarnation: Incarnation) {
        let lease = Lease { holder, incarnation, expires_at: self.now + LEASE_DURATION };
        let delay = ELECTION_TIMEOUT + self.get_rank_delay(Some(holder));
        self.election.restart(self.now, Some(lease), delay);
    }

    /// Gives another member time to win. Once per election, because that member may never win.
    fn defer_first_poll(&mut self) {
        if !self.election.has_deferred {
            let deadline = self.now + MAX_POLL_INTERVAL + self.get_rank_delay(None);
            self.election.deadline = self.election.deadline.max(deadline);
            self.election.has_deferred = true;
        }
    }

    fn get_revoked_lease(&self) -> Option<&Lease> {
        self.election.revoked_lease.as_ref().filter(|lease| self.now < lease.expires_at)
    }

    fn get_rank_delay(&self, last_voter: Option<NodeId>) -> Duration {
        let failed_voter = self.get_revoked_lease().map(|lease| lease.holder);
        let get_sort_key = |voter: NodeId| {
            (
                [last_voter, failed_voter].contains(&Some(voter)),
                !self.desired_voters.contains(&voter),
                voter,
            )
        };
        let own_key = get_sort_key(self.node_id);
        let rank = self.get_voters().iter().filter(|&&voter| get_sort_key(voter) < own_key).count();
        RANK_DELAY * rank as u32
    }

    fn build_report(&self) -> Report {
        let is_unavailable = self.is_leader()
            || self.get_state().is_none()
            || self.election.lease.as_ref().is_some_and(|lease| self.now < lease.expires_at)
            || self.has_pending_vote()
            || self.is_disk_stalled();
        let eligibility = match self.recovering_since {
            _ if is_unavailable => Eligibility::Unavailable,
            Some(since) if self.now - since < RECOVERY_GRACE => Eligibility::Recovering,
            Some(_) => Eligibility::RecoveringPastGrace,
            None => Eligibility::Current,
        };
        let (index, term) = self.node.raft.raft_log.commit_info();
        let commit = LogPosition { term, index };
        Report {
            term: self.node.raft.term,
            // A member whose disk hangs cannot campaign, so it holds out only for committed entries.
            last: if self.is_disk_stalled() { commit } else { self.get_last_position() },
            commit,
            observed_version: self.observed_version.max(self.get_state().map_or(0, S::get_version)),
            eligibility,
        }
    }

    /// Without the commit index, a member might never learn of a membership change that it holds
    /// and that the election depends on.
    fn learn_from_report(&mut self, report: &Report) {
        self.observe_version(report.observed_version);
        let LogPosition { term, index } = report.commit;
        if !self.is_leader() && self.node.raft.raft_log.maybe_commit(index, term) {
            self.prepare_indirect_commit(report.term);
            self.process_ready();
        }
    }

    /// After a disk rollback, a removed voter may hold the only copy of the last committed entries.
    /// It can neither campaign nor support `poller`, so it passes them on.
    fn offer_committed_state(&mut self, poller: NodeId, report: &Report) {
        if !self.is_voter()
            && self.get_log().applied_index > report.commit.index
            && self.get_members().contains(&poller)
            && let Some(snapshot) = self.get_log().build_snapshot()
        {
            self.send(poller, Body::CommittedState { term: self.node.raft.term, snapshot });
        }
    }

    /// Accompanies a commit that this member learns from a peer in `peer_term`, not from a leader.
    fn prepare_indirect_commit(&mut self, peer_term: u64) {
        // The votes so far were counted for a membership that may now change.
        self.end_candidacy();
        // `raft` acknowledges its commit index unchecked, and an older leader's log may differ.
        if peer_term > self.node.raft.term {
            self.node.raft.become_follower(peer_term, INVALID_ID);
        }
    }

    fn end_candidacy(&mut self) {
        let raft = &mut self.node.raft;
        if raft.state == StateRole::Candidate {
            raft.become_follower(raft.term, INVALID_ID);
        }
    }

    /// Two voters overlap a majority of three in only one member. So if they may have promoted a
    /// third, that one must confirm that nothing has committed since.
    fn find_third_voter(&self) -> Option<NodeId> {
        self.get_log().find_pending_promotion().filter(|_| self.get_voters().len() == 2)
    }

    fn get_response(&self, member: NodeId) -> Option<&Response> {
        let response = self.election.responses.get(&member);
        response.filter(|response| self.now - response.polled_at < ELECTION_TIMEOUT)
    }

    /// Applies the rules in the module documentation. Returns whether a campaign has started.
    fn campaign_if_supported(&mut self, allows_bare_majority: bool) -> bool {
        let own_report = self.build_report();
        // `raft` requires a durable log, and the membership must be the committed one.
        if !self.is_voter()
            || own_report.eligibility == Eligibility::Unavailable
            || self.has_pending_entries()
            || self.get_log().applied_index < own_report.commit.index
        {
            return false;
        }
        let mut supporters = BTreeMap::new();
        let mut eligibilities = BTreeMap::from([(self.node_id, own_report.eligibility)]);
        let mut highest_term = own_report.term;
        let mut has_best_log = true;
        for &voter in self.get_voters() {
            let Some(Response { incarnation, report, .. }) = self.get_response(voter) else {
                continue;
            };
            highest_term = highest_term.max(report.term);
            if report.last > own_report.last {
                has_best_log = false;
            } else if report.eligibility != Eligibility::Unavailable {
                supporters.insert(voter, *incarnation);
                eligibilities.insert(voter, report.eligibility);
            }
        }

        let mut is_third_voter_known = true;
        if let Some(third_voter) = self.find_third_voter() {
            let report = self.get_response(third_voter).map(|response| response.report);
            is_third_voter_known = report.is_some_and(|report| report.commit <= own_report.commit);
            highest_term = highest_term.max(report.map_or(0, |report| report.term));
        }
        let mut round_step = 1;
        for voters in self.get_log().membership.get_voter_sets() {
            let quorum = majority(voters.len());
            let support = voters.iter().filter_map(|voter| eligibilities.get(voter));
            let count_supporters =
                |expected| support.clone().filter(|&&actual| actual == expected).count();
            let current_count = count_supporters(Eligibility::Current);
            let past_grace_count = count_supporters(Eligibility::RecoveringPastGrace);
            let tolerates_old_disk =
                is_third_voter_known && support.count() >= voters.len().min(quorum + 1);
            if current_count >= quorum || tolerates_old_disk {
                continue;
            }
            if !allows_bare_majority || !has_best_log || current_count + past_grace_count < quorum {
                return false;
            }
            round_step = SKIPPED_ROUND_COUNT;
        }
        if !self.get_log().covers_version(self.observed_version) {
            return false;
        }
        self.election.supporters = supporters;
        self.start_campaign((highest_term >> TERM_RANDOM_BITS) + round_step);
        true
    }

    fn start_campaign(&mut self, round: u64) {
        let term = round << TERM_RANDOM_BITS | self.random.u64(1..1 << TERM_RANDOM_BITS);
        self.election.campaigned_at = self.now;
        self.grant_lease(self.node_id, self.incarnation);
        // `campaign` increments the term.
        self.node.raft.become_follower(term - 1, INVALID_ID);
        self.node.raft.campaign(CAMPAIGN_ELECTION);
        self.update_leadership(None);
    }
}
