//! What a node keeps in its journal, and which part of the journal is still needed.
//!
//! Each owner (a replica, the table, the Raft member, the evidence, the crash ledger, the conflicts)
//! pins the journal from its last checkpoint. Truncation asks the owner of the oldest pin for a new one.

mod checkpoint;
mod replay;
mod shard_replay;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use replay::Recovered;
pub use replay::RecoveryError;

use self::checkpoint::{Checkpoint, PreparedCheckpoint};
use crate::config::Limits;
use crate::format::crash::CrashMessage;
use crate::format::encode_value;
use crate::format::peer::FragmentHeader;
use crate::id::{Position, ShardId};
use crate::image::Update;
use crate::journal::{Journal, JournalWrite, Lsn};
use crate::placement::{ConflictRecord, Stored, Table, TableDelta};
use crate::time::Instant;

/// A write costs about the same CPU time whatever its size, but one that takes long looks like a
/// stalled disk. So it is as large as the disk has recently written in this time.
const TARGET_WRITE_DURATION: Duration = Duration::from_millis(50);
/// The least such limit.
const SLOW_DISK_WRITE_BYTES: usize = 4 << 20;
/// A smaller write shows the disk's latency and not its rate.
const MIN_TIMED_WRITE_BYTES: usize = 1 << 20;

/// The start of a journal entry. The rest is its body.
#[derive(Serialize, Deserialize)]
enum EntryHeader {
    Update {
        shard: ShardId,
        base: Option<Position>,
        end: Position,
    },
    /// Part of a full copy of the shard as it was when the first part was appended. It may lack
    /// chunks that an update before its last part removes or replaces.
    Checkpoint {
        shard: ShardId,
        fragment: FragmentHeader,
    },
    Table,
    TableDelta,
    Consensus {
        is_checkpoint: bool,
    },
    /// Has no content. Its batch proves that the one before it was synced, and so is not torn.
    SyncMarker,
    /// Only read. Its body starts with a list of floors.
    Version1Evidence,
    Evidence {
        is_checkpoint: bool,
    },
    /// The whole crash ledger.
    Crashes,
    /// The whole record of conflicts.
    Conflicts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Shard(ShardId),
    Table,
    Consensus,
    Evidence,
    Crashes,
    Conflicts,
}

/// What waits for an entry, and so how long its write may wait for other entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Standby deltas, checkpoints, evidence and sync markers.
    Background,
    /// A primary's or a backup's record, which may wait for the others of its round.
    Record,
    /// The last entry that a commit needs.
    Commit,
    /// The control plane and repair.
    Immediate,
}

struct Pin {
    lsn: Lsn,
    /// Lowered when the owner has shrunk since.
    checkpoint_bytes: usize,
}

#[derive(Default)]
struct CopyProgress {
    last_fragment_lsn: Lsn,
    stall_count: u32,
}

pub(crate) struct Storage {
    journal: Journal,
    pins: BTreeMap<Owner, Pin>,
    prepared_checkpoints: BTreeMap<ShardId, PreparedCheckpoint>,
    checkpoint: Option<Checkpoint>,
    /// Appended since the last write began, and what the parts of a running checkpoint have not matched.
    recent_bytes: usize,
    /// Full copies that are arriving from other replicas. Each becomes its shard's checkpoint.
    received_copies: BTreeMap<ShardId, Pin>,
    /// Outlasts a discarded copy, until the shard has a whole one.
    copy_progress: BTreeMap<ShardId, CopyProgress>,
    last_table_lsn: Option<Lsn>,
    /// The end of the journal at the last tick, and after the last sync marker.
    idle_end: Lsn,
    marked_end: Lsn,
    write_started_at: Option<Instant>,
    write_bytes: usize,
    /// The highest among the entries that no write holds.
    priority: Option<Priority>,
    /// The last result of `poll_priority`, until the next write.
    polled_priority: Option<(Priority, Instant)>,
    next_estimate_at: Instant,
    target_bytes: usize,
    segment_bytes: usize,
    part_bytes: usize,
}

impl Storage {
    fn new(mut journal: Journal, limits: &Limits) -> Self {
        journal.set_max_write_bytes(SLOW_DISK_WRITE_BYTES);
        Self {
            journal,
            pins: BTreeMap::new(),
            prepared_checkpoints: BTreeMap::new(),
            checkpoint: None,
            recent_bytes: 0,
            received_copies: BTreeMap::new(),
            copy_progress: BTreeMap::new(),
            last_table_lsn: None,
            idle_end: Lsn::default(),
            marked_end: Lsn::default(),
            write_started_at: None,
            write_bytes: 0,
            priority: None,
            polled_priority: None,
            next_estimate_at: Instant::default(),
            target_bytes: limits.journal_target_bytes,
            segment_bytes: limits.journal_segment_bytes,
            part_bytes: limits.part_bytes,
        }
    }

    pub fn is_durable(&self, lsn: Lsn) -> bool {
        lsn < self.journal.get_durable_end()
    }

    pub fn get_durable_end(&self) -> Lsn {
        self.journal.get_durable_end()
    }

    /// Whether every epoch and conflict that the node knows of would survive a power loss.
    pub fn is_table_durable(&self) -> bool {
        self.last_table_lsn.is_none_or(|lsn| self.is_durable(lsn))
    }

    /// Returns the size of the entries that are not durable.
    pub fn get_queued_bytes(&self) -> usize {
        self.journal.get_queued_bytes()
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.journal.get_retained_bytes()
    }

    pub fn get_write_started_at(&self) -> Option<Instant> {
        self.write_started_at
    }

    /// Returns the start and the size of the outstanding write.
    pub fn get_pending_write(&self) -> Option<(Instant, usize)> {
        Some((self.write_started_at?, self.write_bytes))
    }

    pub fn append_update(&mut self, shard: ShardId, mut update: Update, priority: Priority) -> Lsn {
        self.raise_priority(priority);
        let header = EntryHeader::Update { shard, base: update.base, end: update.end };
        let is_checkpoint = is_self_contained(update.base);
        if is_checkpoint {
            self.cancel_checkpoint(shard);
        }
        self.append_entry(
            Owner::Shard(shard),
            is_checkpoint,
            &header,
            update.take_fragment(usize::MAX).1,
        )
    }

    /// Appends the next fragment of a full copy. No update of the shard may come in between.
    pub fn append_received_copy(
        &mut self,
        shard: ShardId,
        fragment: FragmentHeader,
        body: Bytes,
    ) -> Lsn {
        self.raise_priority(Priority::Immediate);
        self.cancel_checkpoint(shard);
        let lsn = self.journal.get_next_lsn();
        self.received_copies
            .entry(shard)
            .or_insert(Pin { lsn, checkpoint_bytes: 0 })
            .checkpoint_bytes += body.len();
        self.copy_progress.entry(shard).or_default().last_fragment_lsn = lsn;
        self.append_entry(
            Owner::Shard(shard),
            false,
            &EntryHeader::Checkpoint { shard, fragment },
            vec![body],
        );
        if fragment.is_last {
            self.copy_progress.remove(&shard);
            self.pins
                .extend(self.received_copies.remove(&shard).map(|pin| (Owner::Shard(shard), pin)));
            self.release_unpinned();
        }
        lsn
    }

    pub fn discard_received_copy(&mut self, shard: ShardId) {
        self.received_copies.remove(&shard);
    }

    pub fn append_table(&mut self, table: &Table) {
        let body = vec![table.encode_stored().into()];
        self.last_table_lsn =
            Some(self.append_entry(Owner::Table, true, &EntryHeader::Table, body));
    }

    pub fn append_table_delta(&mut self, delta: &TableDelta) {
        let body = vec![delta.encode_stored().into()];
        let lsn = self.append_entry(Owner::Table, false, &EntryHeader::TableDelta, body);
        self.last_table_lsn = Some(lsn);
    }

    pub fn append_conflicts(&mut self, record: &ConflictRecord) {
        let body = vec![encode_value(record).into()];
        let lsn = self.append_entry(Owner::Conflicts, true, &EntryHeader::Conflicts, body);
        self.last_table_lsn = Some(lsn);
    }

    pub fn append_consensus(&mut self, bytes: Vec<u8>, is_checkpoint: bool) -> Lsn {
        let header = EntryHeader::Consensus { is_checkpoint };
        self.append_entry(Owner::Consensus, is_checkpoint, &header, vec![bytes.into()])
    }

    pub fn append_evidence(&mut self, body: Vec<Bytes>, is_checkpoint: bool) -> Lsn {
        let header = EntryHeader::Evidence { is_checkpoint };
        self.append_entry(Owner::Evidence, is_checkpoint, &header, body)
    }

    pub fn append_crashes(&mut self, ledger: &CrashMessage) {
        let body = vec![encode_value(ledger).into()];
        self.append_entry(Owner::Crashes, true, &EntryHeader::Crashes, body);
    }

    /// Raises the priority of the entries that no write holds yet.
    pub fn hasten_write(&mut self, priority: Priority) {
        if self.journal.has_unwritten_entry() {
            self.raise_priority(priority);
        }
    }

    /// Call once for each tick. Recovery takes a corrupt last batch for a torn write, so a batch
    /// with commits stays the last for at most two ticks and the wait of a background entry.
    pub fn append_sync_marker_if_idle(&mut self) {
        let end = self.journal.get_next_lsn();
        let is_idle = std::mem::replace(&mut self.idle_end, end) == end;
        if is_idle && end != self.marked_end && end == self.get_durable_end() {
            self.append_sync_marker();
            // A backlog that has drained must not keep an idle journal long.
            self.next_estimate_at = Instant::default();
        }
    }

    /// Causes a write that recovery does not need.
    pub fn append_sync_marker(&mut self) {
        self.journal.append([encode_value(&EntryHeader::SyncMarker).into()]);
        self.raise_priority(Priority::Background);
        self.marked_end = self.journal.get_next_lsn();
    }

    /// Lets truncation remove a replica that the node no longer holds.
    pub fn remove_shard(&mut self, shard: ShardId) {
        self.cancel_checkpoint(shard);
        self.discard_received_copy(shard);
        self.pins.remove(&Owner::Shard(shard));
        self.release_unpinned();
    }

    /// Returns the next write's priority and since when it has had it, if a write could start.
    pub fn poll_priority(&mut self, now: Instant) -> Option<(Priority, Instant)> {
        let is_full = self.journal.is_write_full();
        let priority =
            if is_full || self.checkpoint.is_some() { Priority::Immediate } else { self.priority? };
        if self.polled_priority.is_none_or(|(polled, _)| polled != priority) {
            self.polled_priority = Some((priority, now));
        }
        self.polled_priority.filter(|_| self.write_started_at.is_none())
    }

    pub fn poll_write(&mut self, now: Instant) -> Option<JournalWrite> {
        if self.write_started_at.is_some() {
            return None;
        }
        self.continue_checkpoint();
        self.journal.set_max_file_bytes(self.get_max_file_bytes());
        let write = self.journal.poll_write()?;
        self.write_started_at = Some(now);
        self.write_bytes = write.get_length();
        if !self.journal.has_unwritten_entry() {
            (self.priority, self.polled_priority) = (None, None);
        }
        Some(write)
    }

    pub fn handle_synced(&mut self, now: Instant) {
        if let Some(started_at) = self.write_started_at.take()
            && self.write_bytes >= MIN_TIMED_WRITE_BYTES
        {
            let max_bytes =
                self.write_bytes as f64 * TARGET_WRITE_DURATION.div_duration_f64(now - started_at);
            self.journal.set_max_write_bytes((max_bytes as usize).max(SLOW_DISK_WRITE_BYTES));
        }
        self.journal.handle_synced();
    }

    fn raise_priority(&mut self, priority: Priority) {
        self.priority = self.priority.max(Some(priority));
    }

    fn append_entry(
        &mut self,
        owner: Owner,
        is_checkpoint: bool,
        header: &EntryHeader,
        body: Vec<Bytes>,
    ) -> Lsn {
        self.raise_priority(match owner {
            Owner::Shard(_) | Owner::Evidence => Priority::Background,
            Owner::Table | Owner::Consensus | Owner::Crashes | Owner::Conflicts => {
                Priority::Immediate
            }
        });
        let checkpoint_bytes = body.iter().map(Bytes::len).sum();
        self.recent_bytes += checkpoint_bytes;
        let lsn = self.journal.append([encode_value(header).into()].into_iter().chain(body));
        if is_checkpoint {
            self.pins.insert(owner, Pin { lsn, checkpoint_bytes });
            self.release_unpinned();
        }
        lsn
    }

    fn release_unpinned(&mut self) {
        if let Some(lsn) =
            self.pins.values().chain(self.received_copies.values()).map(|pin| pin.lsn).min()
        {
            self.journal.release_before(lsn);
        }
    }
}

/// Whether an update with this base needs no earlier entry: a full copy, or a shard's first record.
fn is_self_contained(base: Option<Position>) -> bool {
    base.is_none_or(|base| base == Position::default())
}
