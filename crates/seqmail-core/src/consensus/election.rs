//! When a member campaigns and wins: leases, polls and the count of votes.
//!
//! A *poll* is the pre-vote round, extended with each voter's term and log position. It changes no
//! term, so a member that cannot win disrupts nobody. A member campaigns if a [`Quorum`] would vote
//! for it and its log covers every observed version. Only the votes decide the election.
//!
//! [`Quorum`]: super::quorum::Quorum

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::MessageType;
use raft::{INVALID_ID, StateRole};

use super::format::{Body, LogPosition, RaftMessage, Report};
use super::quorum::Support;
use super::translation::convert_to_raft;
use super::{Consensus, Sender, StateMachine};
use crate::id::{Incarnation, NodeId};
use crate::time::Instant;

/// A term is a round followed by this many random bits. Concurrent candidates therefore have
/// different terms and cannot split the vote, and a forgotten vote is not cast again in its term.
const TERM_RANDOM_BITS: u32 = 24;

/// An election without a lost voter supersedes this many rounds, which only that voter may remember.
const SKIPPED_ROUND_COUNT: u64 = 1 << 16;

#[derive(Default)]
pub struct Election {
    /// When to poll next.
    deadline: Instant,
    /// Zero until the first poll of this election.
    poll_interval: Duration,
    has_deferred: bool,
    /// A voter with a shorter log has polled this one.
    has_longer_log: bool,
    lease: Option<Lease>,
    responses: BTreeMap<NodeId, Response>,
    /// Responses to polls from before this time are obsolete.
    started_at: Instant,
    /// The votes that the last campaign has received.
    votes: BTreeMap<NodeId, Sender>,
    campaign_started_at: Instant,
    /// The last time at which a vote of that campaign was requested or known to be in a write queue.
    vote_awaited_at: Instant,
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
    support: Support,
    received_at: Instant,
    report: Report,
}

impl Election {
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    pub fn get_campaign_start(&self) -> Instant {
        self.campaign_started_at
    }

    pub fn record_vote(&mut self, sender: Sender) {
        self.votes.entry(sender.node_id).or_insert(sender);
    }

    fn restart(&mut self, now: Instant, lease: Option<Lease>, poll_delay: Duration) {
        self.deadline = now + poll_delay;
        self.poll_interval = Duration::ZERO;
        self.has_deferred = false;
        self.has_longer_log = false;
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
            let expires_at = self.now + self.timeouts.max_poll_interval;
            self.election.revoked_lease = Some(Lease { expires_at, ..lease });
            self.start_election(Some(peer));
        }
    }

    /// Restarts the lease when a vote leaves this member, however long its write took.
    pub(super) fn renew_lease(&mut self) {
        self.election.vote_awaited_at = self.now;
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
        if self.has_queued_vote() {
            self.election.vote_awaited_at = self.now;
        } else if self.now - self.election.vote_awaited_at >= self.timeouts.candidacy {
            self.end_candidacy();
        }
        if self.election.poll_interval.is_zero() {
            // Followers exchange no messages, so their silence so far says nothing.
            self.lost_members.values_mut().for_each(|silent_since| *silent_since = self.now);
        }
        if self.campaign_if_supported() {
            return;
        }
        let interval = (2 * self.election.poll_interval)
            .max(self.timeouts.min_poll_interval)
            .min(self.timeouts.max_poll_interval);
        self.election.poll_interval = interval;
        self.election.deadline = self.now + interval;
        if self.can_poll() {
            let report = Report {
                fence: self.own_fence.filter(|_| self.is_recovering),
                ..self.build_report()
            };
            let poll = Body::Poll { sent_at: self.now.0, report };
            for voter in self.build_quorum().list_voters() {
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
        let fence = self.accept_fence(sender.node_id, report.fence);
        let own_report = Report { fence, ..self.build_report() };
        let response =
            Body::PollResponse { poller: sender.incarnation, sent_at, report: own_report };
        self.send(sender.node_id, response);
        if !own_report.can_vote {
            return;
        }
        if own_report.last > report.last {
            // The poller may need this member's support and cannot have it.
            let deadline = self.now + self.get_rank_delay(Some(sender.node_id));
            self.election.deadline = self.election.deadline.min(deadline);
            // A former voter need not win, and may never catch up: a learner would win and resign
            // after each of its polls.
            self.election.has_longer_log |=
                self.build_quorum().list_voters().contains(&sender.node_id);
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
            let support = Support::from_recovery_flag(sender.is_recovering);
            let response = Response { support, received_at: self.now, report };
            self.election.responses.insert(sender.node_id, response);
            self.confirm_recovery_by_poll();
            self.campaign_if_supported();
        }
    }

    /// Makes a candidate the leader once its own vote is durable and a quorum has voted.
    pub(super) fn count_votes(&mut self) {
        let get_support = |voter| match self.election.votes.get(&voter) {
            _ if voter == self.node_id => self.get_own_support(),
            Some(vote) => Support::from_recovery_flag(vote.is_recovering),
            None => Support::Absent,
        };
        if self.node.raft.state == StateRole::Candidate
            && self.get_log().hard_state.term == self.node.raft.term
            && !self.has_pending_vote()
            && self.build_quorum().is_reached(get_support)
        {
            self.node.raft.become_leader();
            self.node.raft.bcast_append();
            self.update_leadership(None);
        }
    }

    /// A learner polls only if a candidate needs its vote, because of a pending promotion, and
    /// cannot have it.
    pub(super) fn can_poll(&self) -> bool {
        self.is_voter()
            || (self.election.has_longer_log
                && self.get_log().membership.learners.contains(&self.node_id))
    }

    /// Returns whether every reachable voter has had time to answer.
    pub(super) fn has_polled_repeatedly(&self) -> bool {
        self.can_poll() && self.election.poll_interval == self.timeouts.max_poll_interval
    }

    /// Returns what `voter` would contribute to the election of a member with the best log.
    pub(super) fn get_potential_support(&self, voter: NodeId) -> Support {
        match self.get_response(voter) {
            _ if voter == self.node_id => self.get_own_support(),
            Some(response) => response.support,
            None => Support::Absent,
        }
    }

    pub(super) fn get_report(&self, voter: NodeId) -> Option<Report> {
        self.get_response(voter).map(|response| response.report)
    }

    fn grant_lease(&mut self, holder: NodeId, incarnation: Incarnation) {
        let lease = Lease { holder, incarnation, expires_at: self.now + self.timeouts.lease };
        let delay = self.timeouts.election + self.get_rank_delay(Some(holder));
        self.election.restart(self.now, Some(lease), delay);
    }

    /// Gives another member time to win. Once per election, because that member may never win.
    fn defer_first_poll(&mut self) {
        if !self.election.has_deferred {
            let deadline = self.now + self.timeouts.max_poll_interval + self.get_rank_delay(None);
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
        self.timeouts.rank_delay * rank as u32
    }

    fn build_report(&self) -> Report {
        let is_unavailable = self.is_leader()
            || self.election.lease.as_ref().is_some_and(|lease| self.now < lease.expires_at)
            || self.has_pending_vote()
            || self.is_disk_stalled();
        let (index, term) = self.node.raft.raft_log.commit_info();
        let commit = LogPosition { term, index };
        let raft_log = &self.node.raft.raft_log;
        let index = raft_log.persisted;
        let durable = LogPosition { term: raft_log.term(index).unwrap_or(0), index };
        Report {
            term: self.node.raft.term,
            // Entries that only a stalled disk is writing must not hold up an election.
            last: if self.is_disk_stalled() {
                commit.max(durable)
            } else {
                self.get_last_position()
            },
            commit,
            observed_version: self.observed_version.max(self.get_state().map_or(0, S::get_version)),
            can_vote: !is_unavailable,
            is_disk_stalled: self.is_disk_stalled(),
            stable_voters_checksum: self.compute_stable_voters_checksum(),
            fence: None,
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

    /// Accompanies a commit that this member learns from a peer in `peer_term`, not from a leader.
    fn prepare_indirect_commit(&mut self, peer_term: u64) {
        // The votes so far were counted for a membership that may now change.
        self.end_candidacy();
        // `raft` acknowledges its commit index unchecked, and an older leader's log may differ.
        if peer_term > self.node.raft.term {
            self.node.raft.become_follower(peer_term, INVALID_ID);
        }
    }

    /// Whether this member or another is writing a vote of this term to a working disk. A new campaign
    /// would queue behind the same backlog.
    fn has_queued_vote(&self) -> bool {
        let is_queued = |report: Report| {
            report.term == self.node.raft.term && !report.can_vote && !report.is_disk_stalled
        };
        let responders = self.election.responses.keys();
        (self.has_pending_vote() && !self.is_disk_stalled())
            || responders.filter_map(|&voter| self.get_report(voter)).any(is_queued)
    }

    fn end_candidacy(&mut self) {
        let raft = &mut self.node.raft;
        if raft.state == StateRole::Candidate {
            raft.become_follower(raft.term, INVALID_ID);
        }
    }

    fn get_response(&self, member: NodeId) -> Option<&Response> {
        let response = self.election.responses.get(&member);
        response.filter(|response| self.now - response.received_at < self.timeouts.election)
    }

    /// Returns whether a campaign has started.
    pub(super) fn campaign_if_supported(&mut self) -> bool {
        let own_report = self.build_report();
        // `raft` requires a durable log, and the membership must be the committed one.
        if !self.can_poll()
            || !own_report.can_vote
            || self.has_pending_entries()
            || self.get_log().applied_index < own_report.commit.index
        {
            return false;
        }
        let lacks_entries = own_report.last < self.required_position;
        let is_supported = self.build_quorum().is_reached(|voter| match self.get_response(voter) {
            _ if voter == self.node_id && lacks_entries => Support::Recovering,
            Some(Response { report, .. }) if !report.can_vote || report.last > own_report.last => {
                Support::Absent
            }
            _ => self.get_potential_support(voter),
        });
        if !is_supported || !self.has_current_log() {
            return false;
        }
        // Not before, or this member could never give a better log its confirmed support.
        self.prepare_vote(own_report.last);
        let terms = self.election.responses.values().map(|response| response.report.term);
        let round = terms.fold(own_report.term, u64::max) >> TERM_RANDOM_BITS;
        let has_lost_voter = !self.list_silent_lost_voters().is_empty();
        self.start_campaign(round + if has_lost_voter { SKIPPED_ROUND_COUNT } else { 1 });
        true
    }

    fn start_campaign(&mut self, round: u64) {
        let term = round << TERM_RANDOM_BITS | self.random.u64(1..1 << TERM_RANDOM_BITS);
        self.election.vote_awaited_at = self.now;
        self.election.campaign_started_at = self.now;
        self.election.votes.clear();
        self.grant_lease(self.node_id, self.incarnation);
        // `become_candidate` increments the term.
        self.node.raft.become_follower(term - 1, INVALID_ID);
        self.node.raft.become_candidate();
        let request = RaftMessage::VoteRequest { last: self.get_last_position() };
        for voter in self.build_quorum().list_voters() {
            if voter != self.node_id {
                let message = convert_to_raft(self.node_id, voter, term, request.clone());
                self.node.raft.msgs.push(message);
            }
        }
    }
}
