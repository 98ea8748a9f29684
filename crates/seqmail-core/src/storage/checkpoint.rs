//! Truncation: when an owner must write a checkpoint, and how a shard's is written.
//!
//! A shard's checkpoint is *prepared* some time before it is due: its first, empty fragment marks
//! its position in the journal. The rest is written once the shard has released the outbox chunks
//! that it had then, or when the journal is too long. Recovery replays the updates after the mark,
//! which remove or replace every chunk that the checkpoint omits.

use std::mem;
use std::time::Duration;

use smallvec::SmallVec;

use super::{EntryHeader, Owner, Pin, Storage};
use crate::format::peer::FragmentHeader;
use crate::id::{Position, ShardId};
use crate::image::{PendingTransfer, ShardImage, ShardLog, Update};
use crate::journal::{BLOCK_BYTES, Lsn};
use crate::time::Instant;

/// How often a journal over its target has the sizes of its shards estimated.
const ESTIMATE_INTERVAL: Duration = Duration::from_secs(1);
/// An estimate reads every actor, so a large one is rarer.
const ESTIMATE_INTERVAL_PER_ACTOR: Duration = Duration::from_micros(20);
/// A chunk is released after the journal has grown by about the node's outbox bytes, on average.
/// A checkpoint is prepared this many times as long before it is due.
const LEAD_FACTOR: usize = 3;
/// This fraction of a journal's limit is left for partly used files, bursts of records, and arriving copies that keep an old pin.
const MARGIN_DIVISOR: usize = 4;

pub(super) struct PreparedCheckpoint {
    lsn: Lsn,
    transfer: PendingTransfer,
}

/// A shard's checkpoint, written a part at a time so that commits do not queue behind it.
pub(super) struct Checkpoint {
    shard: ShardId,
    pin: Pin,
    update: Update,
}

impl Storage {
    /// Returns whether to call [`Self::limit_live_bytes`] for each shard now.
    pub fn poll_estimate_due(&mut self, now: Instant) -> bool {
        let is_due =
            now >= self.next_estimate_at && self.get_retained_bytes() > self.target_bytes as u64;
        if is_due {
            self.next_estimate_at = now + ESTIMATE_INTERVAL;
            // Raft's checkpoint is a table, and entries that have been applied since.
            let table_bytes =
                self.pins.get(&Owner::Table).map_or(usize::MAX, |pin| pin.checkpoint_bytes);
            self.limit_pin(Owner::Consensus, table_bytes);
        }
        is_due
    }

    /// Call after an estimate that has read `actor_count` actors.
    pub fn defer_next_estimate(&mut self, now: Instant, actor_count: usize) {
        let interval = ESTIMATE_INTERVAL_PER_ACTOR * actor_count as u32;
        self.next_estimate_at = self.next_estimate_at.max(now + interval);
    }

    /// Without this, a backlog in a checkpoint would count as live long after it has drained.
    pub fn limit_live_bytes(&mut self, shard: ShardId, byte_count: usize) {
        self.limit_pin(Owner::Shard(shard), byte_count);
    }

    fn limit_pin(&mut self, owner: Owner, byte_count: usize) {
        if let Some(pin) = self.pins.get_mut(&owner) {
            pin.checkpoint_bytes = pin.checkpoint_bytes.min(byte_count);
        }
    }

    /// Returns the owner that must write a checkpoint for the journal to shrink, if it is too long.
    pub fn get_overdue_owner(&self) -> Option<Owner> {
        let retained_bytes = self.journal.get_retained_bytes() as usize;
        if self.checkpoint.is_some() || retained_bytes <= self.target_bytes {
            return None;
        }
        let mut pins: SmallVec<[_; 32]> =
            self.pins.iter().filter(|(owner, pin)| !self.is_blocked(**owner, pin)).collect();
        pins.sort_unstable_by_key(|(owner, pin)| (pin.lsn, **owner));
        let &(&owner, oldest) = pins.first()?;
        let max_bytes = self.get_min_interval_bytes() / MARGIN_DIVISOR * (MARGIN_DIVISOR - 1);
        // A pin moves only after all older ones, and the journal grows by twice their checkpoints meanwhile.
        let mut added_bytes = 0;
        let is_due = |(_, pin): &(_, &Pin)| {
            let peak_bytes = self.journal.get_bytes_from(pin.lsn) as usize + added_bytes;
            added_bytes += 2 * pin.checkpoint_bytes;
            peak_bytes > max_bytes
        };
        (self.journal.get_bytes_from(oldest.lsn) as usize > self.target_bytes
            && pins.iter().any(is_due))
        .then_some(owner)
    }

    /// Returns a shard whose arriving copy must be discarded, because the journal has grown by its
    /// target since the last fragment. Each stall doubles that limit, so that a slow copy completes.
    pub fn poll_stalled_copy(&mut self) -> Option<ShardId> {
        let shard = *self.received_copies.keys().find(|shard| {
            let progress = &self.copy_progress[shard];
            let factor = 2_usize.saturating_pow(progress.stall_count);
            let byte_count = self.journal.get_bytes_from(progress.last_fragment_lsn) as usize;
            byte_count / factor > self.target_bytes
                && byte_count / factor > self.get_min_interval_bytes()
        })?;
        self.copy_progress.get_mut(&shard)?.stall_count += 1;
        Some(shard)
    }

    /// Returns the next shard whose checkpoint should be prepared. `outbox_bytes` is the sum over
    /// the node's replicas.
    pub fn get_upcoming_shard(&self, outbox_bytes: usize) -> Option<ShardId> {
        let lead_bytes = LEAD_FACTOR * outbox_bytes;
        if self.journal.get_retained_bytes() as usize + lead_bytes <= self.target_bytes {
            return None;
        }
        // Preparing early shortens the interval between checkpoints, which must stay a multiple of
        // their size.
        let min_interval_bytes = self.get_min_interval_bytes().max(self.target_bytes / 2);
        let interval_bytes = self.target_bytes.saturating_sub(lead_bytes).max(min_interval_bytes);
        // Pending transfers are worth no more memory than the chunks that they avoid.
        let transfers = self.prepared_checkpoints.values().map(|prepared| &prepared.transfer);
        if interval_bytes >= self.target_bytes
            || transfers.map(PendingTransfer::get_length).sum::<usize>() >= outbox_bytes
        {
            return None;
        }
        let candidates = self.pins.iter().filter_map(|(owner, pin)| match *owner {
            Owner::Shard(shard) if !self.has_checkpoint_in_progress(shard) => Some((shard, pin)),
            _ => None,
        });
        let (shard, pin) = candidates.min_by_key(|(_, pin)| pin.lsn)?;
        let is_upcoming = self.journal.get_bytes_from(pin.lsn) as usize > interval_bytes;
        (is_upcoming && !self.is_blocked(Owner::Shard(shard), pin)).then_some(shard)
    }

    fn has_checkpoint_in_progress(&self, shard: ShardId) -> bool {
        self.prepared_checkpoints.contains_key(&shard)
            || self.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.shard == shard)
    }

    /// Every change to `log` must be appended.
    pub fn prepare_checkpoint(&mut self, shard: ShardId, log: &mut ShardLog) {
        let transfer = log.start_transfer(Position::default());
        let end = transfer.get_end();
        let fragment = FragmentHeader { base: None, end, is_first: true, is_last: false };
        let header = EntryHeader::Checkpoint { shard, fragment };
        let lsn = self.append_entry(Owner::Shard(shard), false, &header, vec![]);
        self.prepared_checkpoints.insert(shard, PreparedCheckpoint { lsn, transfer });
    }

    /// Writes a checkpoint now, with the outbox chunks that have not been released. Every change
    /// to `log` must be appended.
    pub fn force_checkpoint(&mut self, shard: ShardId, log: &mut ShardLog) {
        assert!(!log.has_open_record(), "shard {shard} has a change that is not appended");
        if !self.has_checkpoint_in_progress(shard) {
            self.prepare_checkpoint(shard, log);
        }
        self.write_checkpoint(shard, &log.image);
    }

    /// Writes the prepared checkpoint if appended records have released all its outbox chunks.
    pub fn write_checkpoint_if_ready(&mut self, shard: ShardId, log: &ShardLog) {
        if !log.has_open_record()
            && self.checkpoint.is_none()
            && (self.prepared_checkpoints.get_mut(&shard))
                .is_some_and(|prepared| prepared.transfer.poll_released(&log.image))
        {
            self.write_checkpoint(shard, &log.image);
        }
    }

    /// Starts to write the shard's prepared checkpoint. No other may be in the middle of its write,
    /// and every change to `image` must be appended.
    fn write_checkpoint(&mut self, shard: ShardId, image: &ShardImage) {
        // A malformed update empties the image, and the journal does not contain that change.
        let Some(PreparedCheckpoint { lsn, transfer }) = (self.prepared_checkpoints.remove(&shard))
            .filter(|prepared| image.has_ancestor(prepared.transfer.get_end()))
        else {
            return;
        };
        let update = transfer.finish(image);
        let pin = Pin { lsn, checkpoint_bytes: update.get_length() };
        self.checkpoint = Some(Checkpoint { shard, pin, update });
        self.continue_checkpoint();
    }

    /// Appends one part, or up to 16 for the other traffic that earlier ones have not matched. A checkpoint so keeps
    /// up with the journal's growth at any load, and takes half of a saturated disk.
    pub(super) fn continue_checkpoint(&mut self) {
        let other_bytes = mem::take(&mut self.recent_bytes);
        let Some(mut checkpoint) = self.checkpoint.take() else { return };
        let max_bytes = other_bytes.clamp(self.part_bytes, 16 * self.part_bytes);
        let (fragment, body) = checkpoint.update.take_fragment(max_bytes);
        let owner = Owner::Shard(checkpoint.shard);
        let fragment = FragmentHeader { is_first: false, ..fragment };
        let header = EntryHeader::Checkpoint { shard: checkpoint.shard, fragment };
        self.append_entry(owner, false, &header, body);
        self.recent_bytes = other_bytes.saturating_sub(max_bytes);
        if fragment.is_last {
            self.pins.insert(owner, checkpoint.pin);
            self.release_unpinned();
        } else {
            self.checkpoint = Some(checkpoint);
        }
    }

    pub(super) fn cancel_checkpoint(&mut self, shard: ShardId) {
        self.checkpoint.take_if(|checkpoint| checkpoint.shard == shard);
        self.prepared_checkpoints.remove(&shard);
    }

    /// Returns more than a steady load needs: a journal grows while its checkpoints are written, and
    /// its ends occupy whole files.
    pub(super) fn get_max_file_bytes(&self) -> u64 {
        let target_bytes = self.target_bytes.max(self.get_min_interval_bytes()) as u64;
        target_bytes.saturating_add(self.segment_bytes as u64).saturating_mul(2)
    }

    /// Returns the distance in the journal between an owner's checkpoints at which all checkpoints
    /// together are a third of its bytes.
    fn get_min_interval_bytes(&self) -> usize {
        // Padding counts as live, or a journal of small checkpoints could never get short enough.
        let get_live_bytes = |pin: &Pin| {
            pin.checkpoint_bytes + BLOCK_BYTES * (1 + pin.checkpoint_bytes / self.part_bytes)
        };
        // An arriving copy replaces its shard's checkpoint.
        let added_bytes = self.received_copies.iter().map(|(shard, copy)| {
            let pin = self.pins.get(&Owner::Shard(*shard));
            get_live_bytes(copy).saturating_sub(pin.map_or(0, get_live_bytes))
        });
        3 * self.pins.values().map(get_live_bytes).chain(added_bytes).sum::<usize>()
    }

    /// A checkpoint frees nothing behind an arriving copy, and must not interleave with it.
    fn is_blocked(&self, owner: Owner, pin: &Pin) -> bool {
        (self.received_copies.iter())
            .any(|(shard, copy)| owner == Owner::Shard(*shard) || copy.lsn < pin.lsn)
    }
}
