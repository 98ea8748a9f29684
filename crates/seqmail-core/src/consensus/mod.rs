//! A replicated state machine: a sans-IO, deterministic wrapper around the `raft` crate.
//!
//! The crate replicates the log and grants votes. It is never ticked: every timeout is a deadline
//! in this module, so its random election timeout has no effect and a process pause causes no burst.
//!
//! Raft assumes that a disk never forgets, but a restarted member may run on an old copy of its
//! disk. Such a member is *recovering* until a leader has brought it up to date. Votes and
//! acknowledgements are therefore counted here, by the rule in [`quorum`], and not by the crate.

mod election;
mod fences;
pub(crate) mod format;
mod leadership;
mod log;
mod lost_members;
pub mod membership;
mod persistence;
pub mod quorum;
mod stalled_disk;
#[cfg(test)]
mod tests;
mod translation;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use raft::eraftpb::MessageType;
use raft::{INVALID_ID, RawNode, StateRole};

use self::election::Election;
use self::fences::AcceptedFence;
use self::format::{Body, Envelope, Fence, LogPosition, Payload, RaftMessage};
use self::leadership::Leadership;
use self::log::Log;
use self::persistence::PendingWrite;
use self::quorum::{Support, SurveyCoverage};
pub use crate::config::ControllerTimeouts as Timeouts;
use crate::format::{DecodeError, decode_value, encode_value};
use crate::id::{Incarnation, NodeId};
use crate::time::Instant;

/// The replicated state. Every method must be deterministic and free of side effects.
pub trait StateMachine: Sized {
    /// Applies a committed command, which may raise the version.
    fn apply(&mut self, command: &[u8]);
    fn encode(&self) -> Vec<u8>;
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError>;
    fn get_version(&self) -> u64;
    /// Returns the version that last admitted a process of `node_id`, or 0.
    fn get_join_version(&self, node_id: NodeId) -> u64;
    /// Returns whether the nodes are known to fail together.
    fn is_same_machine(&self, left: NodeId, right: NodeId) -> bool;
    /// Returns the label of the nodes whose disks may be faulty together with that of `node_id`.
    fn get_rack(&self, _node_id: NodeId) -> Option<&str> {
        None
    }
    /// Returns whether two disks may be faulty at once. The result must never change.
    fn tolerates_two_disk_faults(&self) -> bool {
        false
    }
}

/// An effect for the caller to carry out.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// The message may be lost, duplicated or reordered.
    Send { recipient: NodeId, message: Vec<u8> },
    /// Store `bytes` atomically and in order, then call [`Consensus::handle_persisted`]. A durable
    /// checkpoint makes all earlier entries obsolete.
    Persist { bytes: Vec<u8>, is_checkpoint: bool },
    /// `command` was applied. The state may already include the commands of later outputs.
    Applied { command: Bytes },
    /// The state was replaced as a whole: by founding, by recovery or by a leader's snapshot.
    Restored,
}

/// One member of the consensus group. Drain [`Self::poll_output`] after any mutating call.
pub struct Consensus<S: StateMachine> {
    node_id: NodeId,
    /// Lets peers discard what they know about an earlier run of this member.
    incarnation: Incarnation,
    node: RawNode<Log<S>>,
    random: fastrand::Rng,
    now: Instant,
    timeouts: Timeouts,
    is_recovering: bool,
    /// `u64::MAX` unless the caller has admissions.
    join_version: u64,
    /// The fence that this member requests or holds.
    own_fence: Option<Fence>,
    fences: BTreeMap<NodeId, AcceptedFence>,
    /// After a recovery that a poll has ended, covers every entry that may have been forgotten.
    required_position: LogPosition,
    /// The members that were declared lost, and since when each has been silent.
    lost_members: BTreeMap<NodeId, Instant>,
    /// The lost voters without whose loss this leader could not have committed.
    overruled_voters: Vec<NodeId>,
    /// It ends with the recovery that needed it.
    survey_coverage: SurveyCoverage,
    /// The latest process of each other member that was heard from during its recovery.
    restarted_processes: BTreeMap<NodeId, Incarnation>,
    /// The members whose entry in `restarted_processes` is newer than the last survey.
    unsurveyed_members: BTreeSet<NodeId>,
    observed_version: u64,
    /// Like `observed_version`, but it can fall, and so is not passed on to other members.
    required_version: u64,
    /// Sorted. Empty until the caller sets it, which leaves the membership as it is.
    desired_voters: Vec<NodeId>,
    /// An entry that this leader has appended since `desired_voters` changed.
    removal_barrier_index: Option<u64>,
    election: Election,
    /// Present while this member is the leader.
    leadership: Option<Leadership>,
    pending_writes: VecDeque<PendingWrite>,
    disk_progress_at: Instant,
    outputs: VecDeque<Output>,
}

impl<S: StateMachine> Consensus<S> {
    /// Creates a cluster. Every founder passes the same `voters` and `state`.
    ///
    /// `seed` must differ between members and between the runs of one member.
    ///
    /// # Panics
    /// If `voters` is empty or a node id is zero.
    pub fn found(node_id: NodeId, voters: &[NodeId], state: S, seed: u64, now: Instant) -> Self {
        let mut consensus = Self::new(node_id, Log::create(voters, state), seed, now);
        consensus.request_checkpoint();
        consensus
    }

    /// Restarts a member from the persisted `entries`, from the last checkpoint onward. With no
    /// entries the member is blank: it waits for a leader's snapshot.
    ///
    /// `seed` must differ between members and between the runs of one member.
    pub fn recover(
        node_id: NodeId,
        entries: &[Bytes],
        seed: u64,
        now: Instant,
    ) -> Result<Self, DecodeError> {
        let mut consensus = Self::new(node_id, Log::recover(entries)?, seed, now);
        consensus.start_recovery();
        Ok(consensus)
    }

    /// Treats this member as one that may have forgotten votes and entries. Call it before any
    /// other input.
    pub fn start_recovery(&mut self) {
        self.is_recovering = true;
    }

    /// Sets the version that last admitted this process, or 0. Every member which applies that version
    /// rejects earlier processes of this id. No barrier ends a recovery before that.
    pub fn set_join_version(&mut self, join_version: u64) {
        if std::mem::replace(&mut self.join_version, join_version) == 0 && join_version > 0 {
            self.advance();
        }
    }

    /// Takes over the vote of `previous`, which this member replaces. Call it before any other input.
    pub fn inherit_vote(&mut self, previous: &Self) {
        let (term, vote) = (previous.node.raft.term, previous.node.raft.vote);
        if term > self.node.raft.term {
            self.node.raft.become_follower(term, INVALID_ID);
            self.node.raft.vote = vote;
            // The founding checkpoint lacks the vote, and must not replace the blank one.
            self.outputs.retain(|output| !matches!(output, Output::Persist { .. }));
            self.pending_writes.clear();
            self.node.mut_store().hard_state = self.node.raft.hard_state();
            self.request_checkpoint();
        }
    }

    /// Handles a peer's [`Output::Send`]. A message that causes an error has no effect.
    pub fn handle_message(
        &mut self,
        now: Instant,
        sender: NodeId,
        message: &[u8],
    ) -> Result<(), DecodeError> {
        if sender == self.node_id || sender.0 == INVALID_ID {
            return Err(DecodeError("consensus sender is zero or the recipient itself"));
        }
        let Envelope { incarnation, is_recovering, join_version, body } = decode_value(message)?;
        body.validate()?;
        let sender = Sender { node_id: sender, incarnation, is_recovering, join_version };
        self.now = now;
        if self.is_fenced(sender) {
            if matches!(body, Body::Poll { .. }) {
                self.send(sender.node_id, Body::Fenced { member: sender.incarnation });
            }
            return Ok(());
        }
        self.lost_members.entry(sender.node_id).and_modify(|silent_since| *silent_since = now);
        self.record_process(sender);
        match body {
            Body::Raft { term, message } => self.handle_raft_message(sender, term, message)?,
            Body::Poll { sent_at, report } => self.handle_poll(sender, sent_at, report),
            Body::PollResponse { poller, sent_at, report } if poller == self.incarnation => {
                self.handle_poll_response(sender, Instant(sent_at), report);
            }
            Body::Resignation { term, successor } => {
                self.handle_resignation(sender.node_id, term, successor);
            }
            Body::RecoveryComplete { member } if member == self.incarnation => {
                self.is_recovering = false;
            }
            Body::Fenced { member } if member == self.incarnation => self.handle_fenced(),
            Body::PollResponse { .. } | Body::RecoveryComplete { .. } | Body::Fenced { .. } => {}
        }
        self.advance();
        Ok(())
    }

    /// Reports that the process of `peer` has ended or is silent, which skips the election timeout.
    pub fn handle_peer_failure(&mut self, now: Instant, peer: NodeId) {
        self.now = now;
        self.release_lease_of(peer);
        if let Some(leadership) = &mut self.leadership {
            leadership.mark_inactive(peer);
        }
    }

    /// Runs the timeouts that are due. Cheap when none is.
    pub fn handle_time(&mut self, now: Instant) {
        self.now = now;
        if now < self.get_deadline() {
            return;
        }
        if self.is_leader() {
            self.handle_heartbeat_timeout();
        } else {
            self.handle_election_timeout();
        }
        self.advance();
    }

    /// Returns when to call [`Self::handle_time`]. Any mutating call may change it.
    pub fn get_deadline(&self) -> Instant {
        match &self.leadership {
            Some(leadership) => leadership.get_deadline(),
            None if self.can_poll() || self.get_leader().is_some() => self.election.get_deadline(),
            None => Instant::NEVER,
        }
    }

    /// Reports that some node has seen a committed state of `version`. No member that hears of it
    /// campaigns with a log that ends before that version.
    pub fn observe_version(&mut self, version: u64) {
        self.observed_version = self.observed_version.max(version);
    }

    /// Until the next call, this member does not campaign with a log that ends before `version`.
    pub fn set_required_version(&mut self, version: u64) {
        self.required_version = version;
    }

    /// Sets the voters that a leader converges to, starting at its next heartbeat. A leader that is
    /// not among `voters` hands over to one that is. An empty list leaves the membership as it is.
    pub fn set_desired_voters(&mut self, voters: &[NodeId]) {
        let voters = voters.iter().copied().filter(|voter| voter.0 != INVALID_ID);
        let voters = Vec::from_iter(BTreeSet::from_iter(voters));
        if self.desired_voters != voters {
            (self.desired_voters, self.removal_barrier_index) = (voters, None);
        }
    }

    /// Applies to the deadlines that are set from now on. With a zero timeout, a deadline can be
    /// due again at once, so the caller must bound the rate of [`Self::handle_time`].
    pub fn set_timeouts(&mut self, timeouts: Timeouts) {
        self.timeouts = timeouts;
    }

    /// Returns the voters and learners, sorted.
    pub fn get_members(&self) -> Vec<NodeId> {
        self.get_log().membership.get_members()
    }

    /// Returns the voters of the applied membership, sorted. During a replacement, they include
    /// both the old and the new voter.
    pub fn get_voters(&self) -> &[NodeId] {
        &self.get_log().membership.voters
    }

    /// Whether this member has restarted, and no leader has confirmed its log yet.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    pub fn is_leader(&self) -> bool {
        self.leadership.is_some()
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        Some(NodeId(self.node.raft.leader_id)).filter(|leader| leader.0 != INVALID_ID)
    }

    /// Returns whether this member is the leader and has applied its whole log, so that a proposed
    /// command is applied to the current state or not at all.
    pub fn can_propose(&self) -> bool {
        self.is_leader() && self.get_log().applied_index == self.get_last_position().index
    }

    /// Appends `command` to the log. It is dropped if this member is not the leader, and may be
    /// dropped if it loses leadership.
    pub fn propose(&mut self, command: Vec<u8>) {
        if self.is_leader() {
            self.append_payload(&Payload::Command(command.into()));
            self.advance();
        }
    }

    /// Returns the applied state, or `None` while this member is blank.
    pub fn get_state(&self) -> Option<&S> {
        self.get_log().state.as_ref()
    }

    /// Iterates over the commands in the log that the state does not include. They may never commit.
    pub fn iter_unapplied_commands(&self) -> impl Iterator<Item = Bytes> {
        self.get_log().iter_unapplied_commands()
    }

    /// Returns whether applying the whole log would reach every observed version.
    pub fn has_current_log(&self) -> bool {
        self.get_log().covers_version(self.observed_version.max(self.required_version))
    }

    /// Emits a [`Output::Persist`] that is a checkpoint.
    pub fn request_checkpoint(&mut self) {
        self.write_checkpoint();
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Reports that the oldest unconfirmed [`Output::Persist`] is durable.
    ///
    /// # Panics
    /// If there is none.
    pub fn handle_persisted(&mut self) {
        self.complete_write();
        self.advance();
    }

    /// Reports that the disk was completing writes until `time`. A [`Output::Persist`] that only waits
    /// behind other data is late, but its disk is not stalled.
    pub fn set_disk_progress_time(&mut self, time: Instant) {
        self.disk_progress_at = time;
    }

    fn new(node_id: NodeId, log: Log<S>, seed: u64, now: Instant) -> Self {
        let config = raft::Config {
            id: node_id.0,
            applied: log.applied_index,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            // Polls replace the crate's pre-vote round. The flag also makes a member answer a
            // leader of a lower term, without which that member could never rejoin.
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &logger).expect("the log has been validated");
        let mut random = fastrand::Rng::with_seed(seed ^ node_id.0.rotate_left(32));
        let mut consensus = Self {
            node_id,
            incarnation: Incarnation(random.u64(..)),
            node,
            random,
            now,
            timeouts: Timeouts::default(),
            is_recovering: false,
            join_version: u64::MAX,
            own_fence: None,
            fences: BTreeMap::new(),
            required_position: LogPosition::default(),
            lost_members: BTreeMap::new(),
            overruled_voters: Vec::new(),
            survey_coverage: SurveyCoverage::None,
            restarted_processes: BTreeMap::new(),
            unsurveyed_members: BTreeSet::new(),
            observed_version: 0,
            required_version: 0,
            desired_voters: Vec::new(),
            removal_barrier_index: None,
            election: Election::default(),
            leadership: None,
            pending_writes: VecDeque::new(),
            disk_progress_at: now,
            outputs: VecDeque::new(),
        };
        // `Restored` stands for the committed entries that this applies.
        consensus.advance();
        consensus.outputs.clear();
        if consensus.get_state().is_some() {
            consensus.outputs.push_back(Output::Restored);
        }
        consensus.start_election(None);
        consensus
    }

    fn handle_raft_message(
        &mut self,
        sender: Sender,
        term: u64,
        mut message: RaftMessage,
    ) -> Result<(), DecodeError> {
        let last_index = self.get_last_position().index;
        let is_current_term = term == self.node.raft.term;
        match &mut message {
            // The leader derives `commit` from this member's acknowledgements. After a rollback of
            // the disk, the log may be shorter or hold other entries at those indexes.
            RaftMessage::Heartbeat { commit } if self.is_recovering || *commit > last_index => {
                *commit = 0;
            }
            RaftMessage::AppendResponse { index, .. }
                if is_current_term && self.is_leader() && *index > last_index =>
            {
                return Err(DecodeError("acknowledged index is beyond the leader's log"));
            }
            RaftMessage::Snapshot(snapshot) => {
                self.node.mut_store().received_state = Some(S::decode(&snapshot.state)?);
            }
            RaftMessage::VoteRequest { last } => self.prepare_vote(*last),
            RaftMessage::VoteResponse { is_granted: true } if is_current_term => {
                self.election.record_vote(sender);
                return Ok(());
            }
            _ => {}
        }
        let message = translation::convert_to_raft(sender.node_id, self.node_id, term, message);
        let message_type = message.get_msg_type();
        let is_rejected_vote =
            message_type == MessageType::MsgRequestVoteResponse && message.reject;
        let is_follower_response = is_current_term
            && self.is_leader()
            && matches!(
                message_type,
                MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse
            );
        if is_follower_response && !self.admit_follower(sender) {
            return Ok(());
        }
        let (previous_term, previous_role) = (self.node.raft.term, self.node.raft.state);
        if self.call_without_commit(|node| node.step(message)).is_err() {
            // A response from a node that is not a member.
            return Ok(());
        }
        self.update_leadership(None);
        if is_follower_response {
            self.confirm_recoveries(Some(sender));
        } else if self.node.raft.state == StateRole::Follower {
            let is_new_role = previous_term < term || previous_role != StateRole::Follower;
            self.update_lease(sender, term, message_type, is_new_role);
        } else if is_rejected_vote
            && is_current_term
            && self.node.raft.state == StateRole::Candidate
        {
            // The voter's log has grown since the poll. It may be the only one that can win.
            self.start_election(Some(self.node_id));
        }
        Ok(())
    }

    /// Processes what the last input made ready.
    fn advance(&mut self) {
        self.count_votes();
        self.process_ready();
        while self.append_recovery_barrier() || self.converge_membership() {
            self.process_ready();
        }
        self.node.mut_store().received_state = None;
    }

    fn append_payload(&mut self, payload: &Payload) {
        self.node
            .propose(Vec::new(), encode_value(payload))
            .expect("a leader is a voter and has no limit on uncommitted entries");
    }

    fn send(&mut self, recipient: NodeId, body: Body) {
        let output = self.build_send(recipient, body);
        self.outputs.push_back(output);
    }

    fn build_send(&self, recipient: NodeId, body: Body) -> Output {
        let Self { incarnation, is_recovering, join_version, .. } = *self;
        let envelope = Envelope { incarnation, is_recovering, join_version, body };
        Output::Send { recipient, message: encode_value(&envelope) }
    }

    fn get_log(&self) -> &Log<S> {
        self.node.store()
    }

    fn get_own_support(&self) -> Support {
        Support::from_recovery_flag(self.is_recovering)
    }

    fn is_voter(&self) -> bool {
        self.get_voters().contains(&self.node_id)
    }

    fn get_last_position(&self) -> LogPosition {
        let raft_log = &self.node.raft.raft_log;
        LogPosition { term: raft_log.last_term(), index: raft_log.last_index() }
    }
}

/// With [`MAX_INFLIGHT_APPENDS`], bounds what a leader sends to one unresponsive follower.
const MAX_APPEND_BYTES: u64 = 256 << 10;
const MAX_INFLIGHT_APPENDS: usize = 32;

/// The origin of a message.
#[derive(Clone, Copy)]
struct Sender {
    node_id: NodeId,
    incarnation: Incarnation,
    is_recovering: bool,
    join_version: u64,
}

impl Sender {
    fn is_admitted(self) -> bool {
        self.join_version > 0
    }
}
