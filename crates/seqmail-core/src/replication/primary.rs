//! The commit rule: a record is committed once it is durable on the primary and on every backup, in
//! an epoch whose replicas the controller has recorded as complete, and a witness has its position
//! if the shard has any.

use std::mem;
use std::time::Duration;

use super::feed::{Feed, poll_urgent_fragment};
use super::large_deltas::{DeltaPermit, is_large};
use super::uncommitted::UncommittedRecords;
use super::witness::Witnessing;
use super::{CommitIndex, Effect, LocalCopy, Transmit};
use crate::config::NodeConfig;
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{Epoch, NodeId, Position};
use crate::rate_limit::RateLimit;
use crate::time::Instant;

/// How many standby intervals a delta waits for the release of more than a part of outbox chunks.
/// For fewer bytes it waits one, and a large delta waits only for more bytes than its own.
const MAX_DEFERRED_INTERVAL_COUNT: u32 = 3;
/// A delta waits for the open record to be sealed for this fraction of the standby interval.
const SEAL_WAIT_DIVISOR: u32 = 8;

#[derive(Default)]
pub(super) struct Primary {
    /// The first record of the current epoch.
    epoch_start: Position,
    /// The last position that all replicas have synced, in an epoch in which they are recorded.
    replicated: Position,
    /// The default until this primary's first commit.
    committed: Position,
    witnessing: Witnessing,
    backups: Vec<Feed>,
    /// The backup that was last behind the other, to which the time of a commit is attributed.
    slowest_backup: Option<NodeId>,
    standby: Option<Feed>,
    /// No update for a standby has been built since the takeover.
    is_new: bool,
    last_delta_at: Instant,
    /// The end of the last delta for the standby.
    last_delta_end: Position,
    /// When the oldest change that the standby lacks was due there. `None` if it lacks nothing.
    standby_due_at: Option<Instant>,
    next_delta_at: Instant,
    /// When the standby last had an update with unsent fragments.
    standby_sending_at: Instant,
    pub delta_permit: DeltaPermit,
    pub uncommitted: UncommittedRecords,
}

impl Primary {
    pub fn start(now: Instant, copy: &mut LocalCopy) -> Self {
        copy.commit_index = CommitIndex::INITIAL;
        let mut primary = Self { is_new: true, ..Self::default() };
        primary.handle_assignment(now, copy);
        primary
    }

    /// Follows a change of backup or standby. No appended record is withdrawn.
    pub fn handle_assignment(&mut self, now: Instant, copy: &mut LocalCopy) {
        let assignment = copy.get_assignment().clone();
        self.witnessing.handle_assignment(&assignment);
        let is_new_epoch = assignment.epoch != self.epoch_start.epoch;
        if is_new_epoch || self.standby.as_ref().map(|feed| feed.peer) != assignment.standby {
            self.standby = assignment.standby.map(Feed::new);
            self.next_delta_at = now;
        }
        if is_new_epoch {
            self.backups = assignment.iter_backups().map(Feed::new).collect();
            self.slowest_backup = assignment.backup;
            // The inherited tail commits together with this empty record.
            self.append_record(now, assignment.epoch, copy);
            self.epoch_start = copy.log.image.position;
        }
    }

    pub fn is_committing(&self, now: Instant, copy: &LocalCopy) -> bool {
        let config = &copy.config;
        (copy.may_run_turns || planted_bug!(ReleaseBeforeCompareAndSwap))
            && self.uncommitted.get_byte_count() < config.limits.uncommitted_bytes
            && (self.get_uncommitted_since())
                .is_none_or(|since| now - since < config.timeouts.failure)
    }

    pub fn get_uncommitted_since(&self) -> Option<Instant> {
        self.uncommitted.get_oldest_seal_time()
    }

    pub fn has_unsent_fragment(&self) -> bool {
        self.backups.iter().chain(&self.standby).any(|feed| !feed.queue.is_empty())
    }

    pub fn get_standby_lag(&self, now: Instant) -> Duration {
        self.standby_due_at.map_or(Duration::ZERO, |due_at| now - due_at)
    }

    pub fn seal_open_record(&mut self, now: Instant, copy: &mut LocalCopy) {
        if copy.log.has_open_record() {
            self.append_record(now, self.epoch_start.epoch, copy);
        }
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        peer: NodeId,
        message: &ReplicationMessage,
        copy: &mut LocalCopy,
    ) {
        if let Some(standby) = self.standby.as_mut().filter(|feed| feed.peer == peer) {
            return standby.handle_message(message);
        }
        if matches!(message, ReplicationMessage::ProbeReply { .. }) {
            self.seal_open_record(now, copy);
        }
        if let Some(backup) = self.backups.iter_mut().find(|feed| feed.peer == peer) {
            backup.handle_message(message);
            if let Some(position) =
                backup.queued.filter(|queued| *queued != copy.log.image.position)
            {
                backup.push_update(copy.log.build_transfer(position));
            }
        }
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        let feeds = self.backups.iter_mut().chain(&mut self.standby);
        feeds.filter(|feed| feed.peer == peer).for_each(Feed::reset);
    }

    pub fn handle_floor_stored(&mut self, peer: NodeId, position: Position, copy: &LocalCopy) {
        let position = position.min(self.replicated);
        self.witnessing.handle_floor_stored(peer, position, copy.get_assignment());
    }

    pub fn advance(&mut self, now: Instant, copy: &mut LocalCopy) {
        if let [first, second] = &self.backups[..]
            && first.durable != second.durable
        {
            self.slowest_backup =
                Some(if first.durable < second.durable { first.peer } else { second.peer });
        }
        let backup_durable = self.backups.iter().map(|feed| feed.durable).min().unwrap_or_default();
        let ends = [copy.durable, backup_durable].map(Position::get_record_index);
        self.uncommitted.record_synced(now, ends);
        if let Some(position) = self.get_replicated_position(copy)
            && (copy.get_assignment().is_active() || planted_bug!(ReleaseBeforeCompareAndSwap))
        {
            self.replicated = self.replicated.max(position);
        }
        let position = self.witnessing.advance(copy.get_assignment(), self.replicated);
        if self.witnessing.poll_request(self.replicated) {
            let position = self.replicated;
            let replication_time = self.uncommitted.get_age(now, position.get_record_index());
            copy.effects.push_back(Effect::RequestWitness { position, replication_time });
        }
        // The floor of an earlier epoch comes from another node, and may not be in this history.
        let is_in_history =
            (self.committed.index..=self.replicated.index).contains(&position.index);
        if position > self.committed && is_in_history {
            copy.effects.push_back(Effect::Committed(position));
            self.committed = position;
            copy.commit_index.advance_to(position);
            let (backup, witness) = (self.slowest_backup, self.witnessing.last_witness);
            while let Some(times) =
                self.uncommitted.pop_committed(now, copy.commit_index, backup, witness)
            {
                copy.effects.push_back(Effect::CommitLatency(times));
            }
        }
        self.measure_standby_lag(now, copy);
        self.reset_unresponsive_standby(now, copy);
        self.start_standby_delta(now, copy);
        self.finish_standby_delta(now, copy);
        for feed in self.backups.iter_mut().chain(&mut self.standby) {
            feed.probe_if_unknown(now, copy);
        }
    }

    pub fn poll_fragment(
        &mut self,
        now: Instant,
        copy: &mut LocalCopy,
        get_backlog: impl Fn(NodeId) -> usize,
        repair_limit: &mut RateLimit,
    ) -> Option<Transmit> {
        (self.backups.iter_mut())
            .find_map(|feed| poll_urgent_fragment(&mut feed.queue, feed.peer, copy, &get_backlog))
            .or_else(|| {
                self.standby.as_mut()?.poll_background_fragment(
                    now,
                    copy,
                    get_backlog,
                    repair_limit,
                )
            })
    }

    pub fn get_report(&self, copy: &LocalCopy) -> Option<ShardReport> {
        let assignment = copy.get_assignment();
        if !assignment.is_active() {
            let position = self.epoch_start;
            return self.get_replicated_position(copy).map(|_| ShardReport::Complete { position });
        }
        if let Some(report) = self.witnessing.get_report() {
            return Some(report);
        }
        let standby = self.standby.as_ref().filter(|_| !assignment.is_standby_ready)?;
        (standby.durable >= self.epoch_start)
            .then_some(ShardReport::StandbyReady { standby: standby.peer })
    }

    /// Returns the last position of this epoch that is durable on every replica.
    fn get_replicated_position(&self, copy: &LocalCopy) -> Option<Position> {
        let replicas = copy.get_assignment().get_current_replicas()?;
        let position = replicas.get_replicated_position(|node_id| {
            let is_own = node_id == copy.config.node_id;
            if is_own && !planted_bug!(CommitBeforeOwnFsync) || planted_bug!(CommitOnPrimaryAlone) {
                return copy.durable;
            }
            let backup = self.backups.iter().find(|feed| feed.peer == node_id || is_own);
            backup.map(|feed| feed.durable).unwrap_or_default()
        });
        (position >= self.epoch_start).then_some(position)
    }

    fn append_record(&mut self, now: Instant, epoch: Epoch, copy: &mut LocalCopy) {
        match &self.standby {
            Some(standby) => standby.retain_patches(&mut copy.log),
            None => copy.log.record_standby_index(None),
        }
        let update = copy.log.seal_record(epoch);
        self.uncommitted.push(now, update.end.get_record_index(), update.get_length());
        if let Some(standby) = &mut self.standby {
            standby.count_record(update.get_length(), copy);
        }
        for backup in self.backups.iter_mut().filter(|feed| feed.queued.is_some()) {
            backup.push_update(update.clone());
        }
        copy.append_to_journal(update);
    }

    /// The lag does not restart with each delta: the changes that accumulate during a long one are
    /// overdue when it ends.
    fn measure_standby_lag(&mut self, now: Instant, copy: &LocalCopy) {
        let interval = copy.config.timeouts.standby_interval;
        let standby = self.standby.as_ref().filter(|feed| feed.durable != copy.log.image.position);
        self.standby_due_at = standby.map(|standby| {
            let due_at = self.standby_due_at.unwrap_or(now);
            let has_last_delta = standby.durable >= self.last_delta_end;
            if has_last_delta { due_at.max(self.last_delta_at + interval) } else { due_at }
        });
    }

    /// A standby ignores updates while it is not admitted, and its readmission changes neither the
    /// epoch nor the link. So one that does not confirm a delta is probed again.
    fn reset_unresponsive_standby(&mut self, now: Instant, copy: &LocalCopy) {
        let Some(standby) = &mut self.standby else { return };
        let waiting_since = self.next_delta_at.max(self.standby_sending_at);
        if !standby.queue.is_empty() {
            self.standby_sending_at = now;
        } else if standby.has_unconfirmed_update()
            && now >= waiting_since + copy.config.timeouts.failure * 4
        {
            standby.reset();
            self.next_delta_at = now;
        }
    }

    /// Call when the node grants `delta_permit`, which is returned if no delta can start now.
    pub fn start_large_delta(&mut self, now: Instant, copy: &mut LocalCopy) {
        (self.delta_permit, self.next_delta_at) = (DeltaPermit::Granted, Instant(0));
        self.start_standby_delta(now, copy);
        if self.delta_permit == DeltaPermit::Granted {
            (self.delta_permit, self.next_delta_at) = (DeltaPermit::Unused, now);
        }
    }

    /// Coalesces everything since the standby's position, once it has stored the previous delta.
    fn start_standby_delta(&mut self, now: Instant, copy: &mut LocalCopy) {
        let is_sending =
            |feed: &Feed| feed.pending_transfer.is_some() || feed.has_unconfirmed_update();
        if matches!(self.delta_permit, DeltaPermit::InUse { .. })
            && !self.standby.as_ref().is_some_and(is_sending)
        {
            self.delta_permit = DeltaPermit::Unused;
        }
        let Some(standby) = &self.standby else { return };
        let (position, is_ready) = (standby.durable, copy.is_ready_standby(standby.peer));
        // A delta seals the open record, which costs a commit unless turns are about to seal it.
        let should_wait = copy.log.has_open_record() && is_ready;
        let seal_wait = copy.config.timeouts.standby_interval / SEAL_WAIT_DIVISOR;
        if now < self.next_delta_at + seal_wait * should_wait.into()
            || (is_ready && self.delta_permit.is_requested())
            || standby.pending_transfer.is_some()
            || standby.queued != Some(position)
            || position == copy.log.image.position
            || !copy.get_assignment().is_active()
        {
            return;
        }
        self.next_delta_at = now + copy.config.timeouts.standby_interval;
        self.seal_open_record(now, copy);
        let transfer = copy.log.start_transfer(position);
        if self.delta_permit != DeltaPermit::Granted {
            self.standby.iter_mut().for_each(Feed::reset_credit);
        }
        if is_ready && !self.delta_permit.try_use(now, transfer.get_length(), &copy.config) {
            return;
        }
        self.last_delta_at = now;
        // A transfer shares large states, so loading one meanwhile copies it twice. One that takes
        // a while anyway lets the actors of a new primary load first.
        let is_long = is_large(transfer.get_max_length(), &copy.config);
        if !(mem::take(&mut self.is_new) && is_long)
            && let Some(standby) = &mut self.standby
        {
            self.last_delta_end = transfer.get_end();
            standby.pending_transfer = Some(transfer);
        }
    }

    /// Queues the delta once its outbox chunks are released, or with them after a timeout. A
    /// standby that is not ready yet gets it at once.
    fn finish_standby_delta(&mut self, now: Instant, copy: &mut LocalCopy) {
        let Some(transfer) = self.standby.as_mut().and_then(|feed| feed.pending_transfer.as_mut())
        else {
            return;
        };
        let NodeConfig { limits, timeouts, .. } = &*copy.config;
        let chunk_bytes = transfer.get_max_length() - transfer.get_length();
        let has_permit = matches!(self.delta_permit, DeltaPermit::InUse { .. });
        let interval_count = if has_permit && chunk_bytes < transfer.get_length() {
            0
        } else if chunk_bytes > limits.part_bytes {
            MAX_DEFERRED_INTERVAL_COUNT
        } else {
            1
        };
        if now - self.last_delta_at >= timeouts.standby_interval.saturating_mul(interval_count)
            || !copy.get_assignment().is_standby_ready
            || (!copy.log.has_open_record() && transfer.poll_released(&copy.log.image))
        {
            self.next_delta_at = self.next_delta_at.max(now);
            self.seal_open_record(now, copy);
            self.standby
                .iter_mut()
                .for_each(|standby| standby.push_pending_transfer(&copy.log.image));
        }
    }
}
