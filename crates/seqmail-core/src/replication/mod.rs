//! One node's replica of one shard: fencing, commit on all replicas, and takeover.
//!
//! The node's table is its promise: a message is ignored unless it names the shard's current epoch
//! and comes from a node that has a role in it. A restarted node takes part only once the table
//! contains its new incarnation, so even an old disk cannot bring back an old epoch.
//!
//! A replica touches no link and no journal. It queues an [`Effect`] for each send and write.

mod commit_index;
mod disk_marks;
mod effect;
mod evidence;
mod feed;
mod floors;
mod large_deltas;
mod primary;
mod takeover;
mod uncommitted;
mod update_queue;
mod witness;
mod witness_answers;
mod witness_requests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

pub(crate) use self::commit_index::CommitIndex;
pub(crate) use self::effect::{Effect, Transmit};
pub(crate) use self::evidence::Evidence;
pub(crate) use self::large_deltas::{DeltaPermit, select_next_delta};
pub use self::takeover::list_takeover_peers;
pub(crate) use self::uncommitted::CommitTimes;
pub(crate) use self::witness_requests::{FloorList, WitnessRequests};

use self::primary::Primary;
use self::takeover::Takeover;
use self::update_queue::UpdateQueue;
use crate::config::NodeConfig;
use crate::format::DecodeError;
use crate::format::peer::{FragmentHeader, FragmentId, ReplicationMessage, ShardReport};
use crate::id::{Epoch, NodeId, Position, ShardId};
use crate::image::{FragmentAssembler, ShardImage, ShardLog, StagedCopy, Update};
use crate::journal::Lsn;
use crate::placement::{Assignment, Table};
use crate::rate_limit::RateLimit;
use crate::storage::Priority;
use crate::time::Instant;

pub(crate) struct Replica {
    pub copy: LocalCopy,
    role: Role,
}

/// The replica's data, and how much of it is on disk.
pub(crate) struct LocalCopy {
    pub shard: ShardId,
    pub log: ShardLog,
    /// Valid while this replica is the primary.
    commit_index: CommitIndex,
    config: Arc<NodeConfig>,
    effects: VecDeque<Effect>,
    /// `None` while the node is not an admitted member.
    assignment: Option<Assignment>,
    durable: Position,
    unsynced: VecDeque<(Lsn, Position)>,
    /// A delta, or a full copy, of which more fragments will come.
    assembler: FragmentAssembler,
    staged_copy: Option<StagedCopy>,
    /// The one that continues it. All three outlast a link reset.
    next_fragment: Option<FragmentId>,
    /// The copy has been recorded as complete in this run. Otherwise its disk may be old.
    has_every_commit: bool,
    /// Turns continue while a backup changes, and start during a move. Their records commit once the
    /// pair is recorded. After a failure they wait for that, since the new primary may be the next to fail.
    may_run_turns: bool,
    /// The shard's epoch in the first table that admitted this run of the node.
    first_epoch: Option<Epoch>,
    /// Numbers probes and transfers. A replica that is created again sends them in a later epoch.
    next_nonce: u64,
}

enum Role {
    /// `fetched` is an update on its way to a primary that is taking over.
    Follower {
        fetched: UpdateQueue,
    },
    Candidate(Takeover),
    Primary(Box<Primary>),
}

impl Replica {
    pub fn new(shard: ShardId, image: ShardImage, config: Arc<NodeConfig>) -> Self {
        let copy = LocalCopy {
            shard,
            durable: image.position,
            log: ShardLog::new(image),
            commit_index: CommitIndex::INITIAL,
            config,
            effects: VecDeque::new(),
            assignment: None,
            unsynced: VecDeque::new(),
            assembler: FragmentAssembler::default(),
            staged_copy: None,
            next_fragment: None,
            has_every_commit: false,
            may_run_turns: false,
            first_epoch: None,
            next_nonce: 0,
        };
        Self { copy, role: Role::Follower { fetched: UpdateQueue::default() } }
    }

    /// Drain after each call that takes `&mut self`.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.copy.effects.pop_front()
    }

    /// Returns the next fragment of an update that its link has room for. `get_backlog` must
    /// include the earlier ones. All replicas of a node share `repair_limit`.
    pub fn poll_fragment(
        &mut self,
        now: Instant,
        get_backlog: impl Fn(NodeId) -> usize,
        repair_limit: &mut RateLimit,
    ) -> Option<Transmit> {
        let copy = &mut self.copy;
        match &mut self.role {
            Role::Primary(primary) => primary.poll_fragment(now, copy, get_backlog, repair_limit),
            Role::Follower { fetched } if !fetched.is_empty() => {
                let primary = copy.get_assignment().primary.expect("only a primary fetches");
                feed::poll_urgent_fragment(fetched, primary, copy, get_backlog)
            }
            _ => None,
        }
    }

    /// Returns the epoch in which this node started as the primary, if it is the running primary.
    pub fn get_primary_epoch(&self) -> Option<Epoch> {
        let assignment = self.copy.assignment.as_ref()?;
        matches!(self.role, Role::Primary(_)).then_some(assignment.primary_epoch)
    }

    /// Call only on the running primary.
    pub fn get_commit_index(&self) -> CommitIndex {
        self.copy.commit_index
    }

    /// Whether commits keep up, so that more turns may start.
    pub fn is_committing(&self, now: Instant) -> bool {
        matches!(&self.role, Role::Primary(primary) if primary.is_committing(now, &self.copy))
    }

    pub fn get_uncommitted_bytes(&self) -> usize {
        match &self.role {
            Role::Primary(primary) => {
                primary.uncommitted.get_byte_count() + self.copy.log.get_open_bytes()
            }
            _ => 0,
        }
    }

    /// Returns when the oldest uncommitted record was sealed.
    pub fn get_uncommitted_since(&self) -> Option<Instant> {
        match &self.role {
            Role::Primary(primary) => primary.get_uncommitted_since(),
            _ => None,
        }
    }

    /// Returns when the oldest record that a replica has yet to sync was sealed.
    pub fn get_unreplicated_since(&self) -> Option<Instant> {
        match &self.role {
            Role::Primary(primary) => primary.uncommitted.get_unreplicated_since(),
            _ => None,
        }
    }

    pub fn has_unsynced_update(&self) -> bool {
        !self.copy.unsynced.is_empty()
    }

    /// Whether `advance` and `poll_fragment` do nothing before the next input, apart from timeouts.
    pub fn is_idle(&self) -> bool {
        match &self.role {
            Role::Follower { fetched } => fetched.is_empty(),
            Role::Candidate(_) => false,
            Role::Primary(primary) => !primary.has_unsent_fragment(),
        }
    }

    pub fn get_standby_lag(&self, now: Instant) -> Duration {
        match &self.role {
            Role::Primary(primary) => primary.get_standby_lag(now),
            _ => Duration::ZERO,
        }
    }

    pub fn get_delta_permit(&self) -> DeltaPermit {
        match &self.role {
            Role::Primary(primary) => primary.delta_permit,
            _ => DeltaPermit::Unused,
        }
    }

    pub fn start_large_delta(&mut self, now: Instant) {
        if let Role::Primary(primary) = &mut self.role {
            primary.start_large_delta(now, &mut self.copy);
        }
    }

    pub fn handle_floor_stored(&mut self, peer: NodeId, position: Position) {
        if let Role::Primary(primary) = &mut self.role {
            primary.handle_floor_stored(peer, position, &self.copy);
        }
    }

    /// Takes the role that `table` gives this node. `None` means that the node is not admitted.
    pub fn handle_table(&mut self, now: Instant, table: Option<&Table>) {
        let node_id = self.copy.config.node_id;
        let next = table.and_then(|table| table.get_assignment(self.copy.shard));
        let get_epoch = |assignment: Option<&Assignment>| assignment.map(|entry| entry.epoch);
        let is_new_epoch = get_epoch(next) != get_epoch(self.copy.assignment.as_ref());
        let running_epoch = self.get_primary_epoch();
        if is_new_epoch {
            self.seal_record(now);
            self.copy.discard_fragments();
        }
        self.copy.assignment = next.cloned();
        self.copy.has_every_commit = false;
        if let Some(next) = next {
            // Admitting a restarted primary or backup starts an epoch, so the record is about this run.
            let first_epoch = *self.copy.first_epoch.get_or_insert(next.epoch);
            let is_recorded =
                next.complete_epoch >= first_epoch && next.complete.contains(&node_id);
            // A malformed update empties the copy.
            self.copy.has_every_commit = is_recorded && self.copy.log.image.position >= next.floor;
        }
        let own = next.filter(|next| next.primary == Some(node_id));
        self.copy.may_run_turns = own.zip(table).is_some_and(|(own, table)| {
            own.get_serving_primary().is_some()
                || (own.get_receiving_primary().is_some()
                    && own.complete.is_all_up(|id| table.is_up(id)))
        });
        match (own.zip(table), &mut self.role) {
            (Some((own, _)), Role::Primary(primary))
                if running_epoch == Some(own.primary_epoch) =>
            {
                primary.handle_assignment(now, &mut self.copy);
            }
            (Some((own, table)), role) => {
                let peers = list_takeover_peers(own, table, self.copy.has_every_commit);
                if is_new_epoch
                    || !matches!(role, Role::Candidate(takeover) if takeover.has_peers(&peers))
                {
                    *role = Role::Candidate(Takeover::new(&peers));
                }
            }
            (None, role) if is_new_epoch => {
                *role = Role::Follower { fetched: UpdateQueue::default() }
            }
            (None, _) => {}
        }
    }

    /// Answers the primary's probe. The caller has checked that the table is durable.
    pub fn answer_probe(&mut self, peer: NodeId, nonce: u64) {
        if matches!(self.role, Role::Follower { .. }) && self.copy.is_primary(peer) {
            let LocalCopy { durable, next_fragment, has_every_commit, .. } = self.copy;
            let applied = self.copy.log.image.position;
            self.copy.send(
                peer,
                ReplicationMessage::ProbeReply {
                    nonce,
                    applied,
                    durable,
                    next_fragment,
                    has_every_commit,
                },
            );
        }
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        peer: NodeId,
        epoch: Epoch,
        message: ReplicationMessage,
        body: Bytes,
    ) -> Result<(), DecodeError> {
        let copy = &mut self.copy;
        let is_checked = !planted_bug!(NoEpochCheck);
        if copy.assignment.as_ref().is_none_or(|assignment| is_checked && assignment.epoch != epoch)
        {
            return Ok(());
        }
        match (&mut self.role, message) {
            (Role::Primary(primary), message) => primary.handle_message(now, peer, &message, copy),
            (Role::Candidate(takeover), message) => {
                takeover.handle_message(peer, message, body, copy)?
            }
            (Role::Follower { .. }, _) if is_checked && !copy.is_primary(peer) => {}
            // On arrival, not with the reply, which can be later than the `Fetch` that follows.
            (Role::Follower { fetched }, ReplicationMessage::Probe { .. }) => fetched.interrupt(),
            (Role::Follower { fetched }, ReplicationMessage::Fetch { base, next_fragment }) => {
                if fetched.resume(next_fragment).is_none() {
                    fetched.push(copy.log.build_transfer(base));
                }
            }
            (Role::Follower { fetched }, ReplicationMessage::Update(header, id)) => {
                fetched.confirm(header.end);
                if copy.log.image.is_base(header.base) {
                    copy.apply_fragment(&header, id, body)?;
                } else {
                    copy.send(peer, ReplicationMessage::Mismatch);
                }
            }
            (Role::Follower { .. }, _) => {}
        }
        Ok(())
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        match &mut self.role {
            Role::Primary(primary) => primary.handle_link_reset(peer),
            Role::Candidate(takeover) => takeover.handle_link_reset(peer),
            Role::Follower { fetched } if self.copy.is_primary(peer) => fetched.interrupt(),
            Role::Follower { .. } => {}
        }
    }

    /// A follower's primary then starts the copy again. A takeover ignores the remaining fragments,
    /// and repeats its fetch after the last one.
    pub fn discard_stalled_copy(&mut self) {
        let copy = &mut self.copy;
        copy.discard_fragments();
        if matches!(self.role, Role::Follower { .. })
            && let Some(primary) =
                copy.assignment.as_ref().and_then(|assignment| assignment.primary)
        {
            copy.send(primary, ReplicationMessage::Mismatch);
        }
    }

    /// Reports that the journal entry `lsn` completes the update that ends at `end`.
    pub fn handle_appended(&mut self, lsn: Lsn, end: Position) {
        self.copy.unsynced.push_back((lsn, end));
    }

    /// Reports that the journal's entries before `durable_end` are durable.
    pub fn handle_synced(&mut self, durable_end: Lsn) {
        let copy = &mut self.copy;
        let previous = copy.durable;
        while let Some(&(lsn, position)) = copy.unsynced.front()
            && (lsn < durable_end
                || planted_bug!(BackupAcknowledgesBeforeFsync)
                    && matches!(self.role, Role::Follower { .. }))
        {
            copy.durable = position;
            copy.unsynced.pop_front();
        }
        if copy.durable != previous
            && matches!(self.role, Role::Follower { .. })
            && let Some(primary) =
                copy.assignment.as_ref().and_then(|assignment| assignment.primary)
        {
            copy.send(primary, ReplicationMessage::Durable { position: copy.durable });
        }
    }

    /// Appends the open record, if there is one, to the journal and to the backups' feeds.
    pub fn seal_record(&mut self, now: Instant) {
        if let Role::Primary(primary) = &mut self.role {
            primary.seal_open_record(now, &mut self.copy);
        }
    }

    /// Advances the takeover or the commit index. `floor` is the node's floor for the shard.
    pub fn advance(&mut self, now: Instant, floor: Position) {
        let copy = &mut self.copy;
        if let Role::Candidate(takeover) = &mut self.role
            && takeover.advance(now, floor, copy)
        {
            copy.discard_fragments();
            self.role = Role::Primary(Box::new(Primary::start(now, copy)));
        }
        if let Role::Primary(primary) = &mut self.role {
            primary.advance(now, copy);
        }
    }

    /// Returns what the controller has yet to record about this shard.
    pub fn get_report(&self) -> Option<(ShardId, Epoch, ShardReport)> {
        let assignment = self.copy.assignment.as_ref()?;
        let report = match &self.role {
            Role::Primary(primary) => primary.get_report(&self.copy),
            Role::Candidate(takeover) => takeover.get_report(&self.copy),
            Role::Follower { .. } => None,
        };
        Some((self.copy.shard, assignment.epoch, report?))
    }
}

impl LocalCopy {
    /// Whether `node_id` gets only routine deltas, for which no commit or takeover waits.
    pub fn is_ready_standby(&self, node_id: NodeId) -> bool {
        self.assignment.as_ref().is_some_and(|assignment| {
            assignment.standby == Some(node_id)
                && assignment.is_standby_ready
                && assignment.is_active()
        })
    }

    pub fn get_assignment(&self) -> &Assignment {
        self.assignment.as_ref().expect("only an admitted node acts for a shard")
    }

    fn is_primary(&self, peer: NodeId) -> bool {
        self.assignment.as_ref().is_some_and(|assignment| assignment.primary == Some(peer))
    }

    fn send(&mut self, peer: NodeId, message: ReplicationMessage) {
        self.effects.push_back(Effect::Send(self.build_transmit(peer, message, vec![])));
    }

    fn build_transmit(
        &self,
        peer: NodeId,
        message: ReplicationMessage,
        body: Vec<Bytes>,
    ) -> Transmit {
        let is_background =
            self.is_ready_standby(peer) || self.is_ready_standby(self.config.node_id);
        Transmit { peer, epoch: self.get_assignment().epoch, message, body, is_background }
    }

    fn append_to_journal(&mut self, update: Update) {
        let is_standby = self.is_ready_standby(self.config.node_id);
        let priority = if is_standby { Priority::Background } else { Priority::Record };
        self.effects.push_back(Effect::AppendUpdate { update, priority });
    }

    /// Applies and journals the update once its last fragment is here.
    fn apply_fragment(
        &mut self,
        header: &FragmentHeader,
        id: FragmentId,
        body: Bytes,
    ) -> Result<(), DecodeError> {
        if header.end.epoch > self.get_assignment().epoch || header.end.index >= u64::MAX / 2 {
            return Err(DecodeError("an update ends beyond the current epoch"));
        }
        if header.is_first {
            self.discard_fragments();
        } else if self.next_fragment.take_if(|next| *next == id).is_none() {
            return Ok(());
        }
        if header.base.is_none() {
            self.stage_fragment(header, body)?;
        } else if let Some(operations) = self.assembler.push(header, body) {
            self.log.image.apply_update(header.base, header.end, &operations)?;
            self.append_to_journal(Update::new(header.base, header.end, [operations]));
        }
        self.next_fragment = (!header.is_last).then(|| id.get_next());
        Ok(())
    }

    /// A full copy goes to the journal as it arrives, so that commits do not queue behind it.
    fn stage_fragment(&mut self, header: &FragmentHeader, body: Bytes) -> Result<(), DecodeError> {
        let staged = if header.is_first {
            Some(StagedCopy::new(header.end))
        } else {
            self.staged_copy.take()
        };
        let Some(mut staged) = staged.filter(|staged| staged.end == header.end) else {
            return Ok(());
        };
        staged.push(&body)?;
        if header.is_last {
            self.log.image = staged.finish()?;
        } else {
            self.staged_copy = Some(staged);
        }
        self.effects.push_back(Effect::AppendCopyFragment { header: *header, body });
        Ok(())
    }

    fn discard_fragments(&mut self) {
        (self.assembler, self.staged_copy, self.next_fragment) = Default::default();
        self.effects.push_back(Effect::DiscardCopyFragments);
    }
}

#[cfg(test)]
mod tests;
