//! The commit rule: a record is committed once it is durable on the primary and on the backup, in
//! an epoch whose pair the controller has recorded as complete.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use super::feed::{Feed, send_urgent_updates};
use super::staged::StagedRecords;
use super::{Environment, LocalCopy};
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{Epoch, NodeId, Position};
use crate::image::ChunkId;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Primary {
    /// The first record of the current epoch.
    epoch_start: Position,
    backup: Option<Feed>,
    standby: Option<Feed>,
    /// No update for a standby has been built since the takeover.
    is_new: bool,
    last_delta_at: Instant,
    next_delta_at: Instant,
    uncommitted: VecDeque<UncommittedRecord>,
    pub uncommitted_bytes: usize,
    pub staged: StagedRecords,
}

struct UncommittedRecord {
    index: u64,
    byte_count: usize,
    sealed_at: Instant,
}

impl Primary {
    pub fn start(copy: &mut LocalCopy, environment: &mut Environment) -> Self {
        copy.log.reset_primary_state();
        // Either disk may have only the manifest of an inherited chunk.
        let chunks = copy.log.image.iter_chunks(0).filter(|(id, _)| id.is_outbox());
        for (id, bytes) in chunks.map(|(id, bytes)| (id, bytes.clone())).collect::<Vec<_>>() {
            copy.log.put_chunk(id, bytes);
        }
        let mut primary = Self { is_new: true, ..Self::default() };
        primary.handle_assignment(copy, environment);
        primary
    }

    /// Follows a change of backup or standby. No appended record is withdrawn.
    pub fn handle_assignment(&mut self, copy: &mut LocalCopy, environment: &mut Environment) {
        let assignment = copy.get_assignment().clone();
        let is_new_epoch = assignment.epoch != self.epoch_start.epoch;
        if is_new_epoch || self.standby.as_ref().map(|feed| feed.peer) != assignment.standby {
            self.standby = assignment.standby.map(Feed::new);
            self.next_delta_at = environment.now;
        }
        if is_new_epoch {
            self.backup = assignment.backup.map(Feed::new);
            self.staged.discard_records();
            // The inherited tail commits together with this empty record.
            self.append_record(assignment.epoch, copy, environment);
            self.epoch_start = copy.log.image.position;
        }
    }

    pub fn is_committing(&self, copy: &LocalCopy, environment: &Environment) -> bool {
        let config = &environment.config;
        copy.get_assignment().is_active()
            && self.uncommitted_bytes < config.limits.uncommitted_bytes
            && (self.get_uncommitted_since())
                .is_none_or(|since| environment.now - since < config.timeouts.failure)
    }

    pub fn get_uncommitted_since(&self) -> Option<Instant> {
        self.uncommitted.front().map(|record| record.sealed_at)
    }

    pub fn get_standby_lag(&self, now: Instant) -> Duration {
        if self.standby.as_ref().is_some_and(Feed::has_unconfirmed_update) {
            now - self.last_delta_at
        } else {
            Duration::ZERO
        }
    }

    pub fn seal_open_record(&mut self, copy: &mut LocalCopy, environment: &mut Environment) {
        if copy.log.has_open_record() {
            self.append_record(self.epoch_start.epoch, copy, environment);
        }
    }

    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: &ReplicationMessage,
        copy: &mut LocalCopy,
        environment: &mut Environment,
    ) {
        if let Some(standby) = self.standby.as_mut().filter(|feed| feed.peer == peer) {
            return standby.handle_message(message);
        }
        if matches!(message, ReplicationMessage::ProbeReply { .. }) {
            self.seal_open_record(copy, environment);
        }
        if let Some(backup) = self.backup.as_mut().filter(|feed| feed.peer == peer) {
            let was_unknown = backup.queued.is_none();
            backup.handle_message(message);
            if was_unknown || backup.queued.is_none() {
                self.staged.discard_records();
            }
            if let Some(position) =
                backup.queued.filter(|queued| was_unknown && *queued != copy.log.image.position)
            {
                backup.push_update(copy.log.build_transfer(position));
            }
        }
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        let feeds = self.backup.iter_mut().chain(&mut self.standby);
        feeds.filter(|feed| feed.peer == peer).for_each(Feed::reset);
    }

    pub fn flush(&mut self, copy: &mut LocalCopy, environment: &mut Environment) {
        if let Some(position) = self.get_replicated_position(copy)
            && copy.get_assignment().is_active()
        {
            copy.log.commit_index = copy.log.commit_index.max(position.index);
            while let Some(record) = self.uncommitted.front()
                && record.index <= position.index
            {
                self.uncommitted_bytes -= record.byte_count;
                self.uncommitted.pop_front();
            }
        }
        self.reset_unresponsive_standby(environment);
        self.queue_standby_delta(copy, environment);
        if let Some(backup) = &mut self.backup {
            backup.probe_if_unknown(copy, environment);
            if backup.queued.is_none() {
                self.staged.discard_records();
            }
            while let Some(update) = self.staged.pop_record(copy, environment) {
                backup.push_update(update);
            }
            send_urgent_updates(&mut backup.queue, backup.peer, copy, environment);
        }
        if let Some(standby) = &mut self.standby {
            standby.probe_if_unknown(copy, environment);
            standby.send_background_updates(copy, environment);
        }
    }

    pub fn get_report(&self, copy: &LocalCopy) -> Option<ShardReport> {
        let assignment = copy.get_assignment();
        if !assignment.is_active() {
            let position = self.epoch_start;
            return self.get_replicated_position(copy).map(|_| ShardReport::Complete { position });
        }
        let standby = self.standby.as_ref().filter(|_| !assignment.is_standby_ready)?;
        (standby.durable >= self.epoch_start)
            .then_some(ShardReport::StandbyReady { standby: standby.peer })
    }

    /// Returns the last position of this epoch that is durable on both machines.
    fn get_replicated_position(&self, copy: &LocalCopy) -> Option<Position> {
        let position = copy.durable.min(self.backup.as_ref()?.durable);
        (position >= self.epoch_start).then_some(position)
    }

    fn append_record(&mut self, epoch: Epoch, copy: &mut LocalCopy, environment: &mut Environment) {
        let update = copy.log.seal_record(epoch);
        let byte_count = update.get_length();
        self.uncommitted_bytes += byte_count;
        let record =
            UncommittedRecord { index: update.end.index, byte_count, sealed_at: environment.now };
        self.uncommitted.push_back(record);
        if self.backup.as_ref().is_some_and(|feed| feed.queued.is_some()) {
            let id = ChunkId { index: update.end.index, ordinal: 0 };
            let index = copy.log.get_chunk_index_mut(id.index);
            let is_distinct =
                index.is_some_and(|index| index.delivery_counts.iter().all(|count| *count == 1));
            let min_bytes = environment.config.limits.min_staged_bytes;
            let chunk = (copy.log.image.get_original_chunk(id)).filter(|chunk| {
                is_distinct && chunk.len() >= min_bytes && copy.log.commit_index > 0
            });
            self.staged.push_record(environment.now, update.clone(), chunk.cloned());
        }
        copy.append_to_journal(update, environment);
    }

    /// A standby ignores updates while it is not admitted, and its readmission changes neither the
    /// epoch nor the link. So one that does not confirm a delta is probed again.
    fn reset_unresponsive_standby(&mut self, environment: &Environment) {
        if let Some(standby) = &mut self.standby
            && standby.queue.is_empty()
            && standby.has_unconfirmed_update()
            && environment.now >= self.next_delta_at + environment.config.timeouts.failure * 4
        {
            standby.reset();
            self.next_delta_at = environment.now;
        }
    }

    /// Coalesces everything since the standby's position, once it has stored the previous delta.
    fn queue_standby_delta(&mut self, copy: &mut LocalCopy, environment: &mut Environment) {
        let Some(standby) = &self.standby else { return };
        let position = standby.durable;
        if environment.now < self.next_delta_at
            || standby.queued != Some(position)
            || position == copy.log.image.position
            || !copy.get_assignment().is_active()
        {
            return;
        }
        self.last_delta_at = environment.now;
        self.next_delta_at = environment.now + environment.config.timeouts.standby_interval;
        self.seal_open_record(copy, environment);
        let update = copy.log.build_transfer(position);
        // A transfer shares large states, so loading one meanwhile copies it twice. One that takes
        // a while anyway lets the actors of a new primary load first.
        let is_long = update.get_length() > environment.config.limits.repair_bytes_per_second / 4;
        if !(mem::take(&mut self.is_new) && is_long)
            && let Some(standby) = &mut self.standby
        {
            standby.push_update(update);
        }
    }
}
