//! What a node keeps in its journal, and which part of the journal is still needed.
//!
//! Each owner (a replica, the table, the Raft member) pins the journal from its last checkpoint.
//! Truncation asks the owner of the oldest pin for a new checkpoint.

mod replay;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use replay::RecoveryError;

use crate::config::Limits;
use crate::format::encode_value;
use crate::format::peer::FragmentHeader;
use crate::id::{Position, ShardId};
use crate::image::Update;
use crate::journal::{BLOCK_BYTES, Journal, JournalWrite, Lsn};
use crate::placement::{Table, TableDelta};
use crate::time::Instant;

/// How often a journal over its target has the sizes of its shards estimated.
const ESTIMATE_INTERVAL: Duration = Duration::from_secs(1);

/// The start of a journal entry. The rest is its body.
#[derive(Serialize, Deserialize)]
enum EntryHeader {
    Update {
        shard: ShardId,
        base: Option<Position>,
        end: Position,
    },
    /// Part of a full copy of the shard as it was when the first part was appended.
    Checkpoint {
        shard: ShardId,
        fragment: FragmentHeader,
    },
    Table,
    TableDelta,
    Consensus {
        is_checkpoint: bool,
    },
    Shares,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Shard(ShardId),
    Table,
    Consensus,
    Shares,
}

struct Pin {
    lsn: Lsn,
    /// Lowered when the owner has shrunk since.
    checkpoint_bytes: usize,
}

/// A shard's checkpoint, written a part at a time so that commits do not queue behind it.
struct Checkpoint {
    shard: ShardId,
    pin: Pin,
    update: Update,
}

pub(crate) struct Storage {
    journal: Journal,
    pins: BTreeMap<Owner, Pin>,
    checkpoint: Option<Checkpoint>,
    /// Full copies that are arriving from other replicas. Each becomes its shard's checkpoint.
    received_copies: BTreeMap<ShardId, Pin>,
    last_table_lsn: Option<Lsn>,
    write_started_at: Option<Instant>,
    next_estimate_at: Instant,
    target_bytes: usize,
    part_bytes: usize,
}

impl Storage {
    fn new(journal: Journal, limits: &Limits) -> Self {
        Self {
            journal,
            pins: BTreeMap::new(),
            checkpoint: None,
            received_copies: BTreeMap::new(),
            last_table_lsn: None,
            write_started_at: None,
            next_estimate_at: Instant::default(),
            target_bytes: limits.journal_target_bytes,
            part_bytes: limits.part_bytes,
        }
    }

    pub fn is_durable(&self, lsn: Lsn) -> bool {
        lsn < self.journal.get_durable_end()
    }

    /// Whether every epoch that the node knows of would survive a power loss.
    pub fn is_table_durable(&self) -> bool {
        self.last_table_lsn.is_none_or(|lsn| self.is_durable(lsn))
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.journal.get_retained_bytes()
    }

    pub fn get_write_started_at(&self) -> Option<Instant> {
        self.write_started_at
    }

    pub fn append_update(&mut self, shard: ShardId, mut update: Update) -> Lsn {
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
        self.cancel_checkpoint(shard);
        let lsn = self.journal.get_next_lsn();
        self.received_copies
            .entry(shard)
            .or_insert(Pin { lsn, checkpoint_bytes: 0 })
            .checkpoint_bytes += body.len();
        self.append_entry(
            Owner::Shard(shard),
            false,
            &EntryHeader::Checkpoint { shard, fragment },
            vec![body],
        );
        if fragment.is_last {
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
        let body = vec![encode_value(table).into()];
        self.last_table_lsn =
            Some(self.append_entry(Owner::Table, true, &EntryHeader::Table, body));
    }

    pub fn append_table_delta(&mut self, delta: &TableDelta) {
        let body = vec![encode_value(delta).into()];
        let lsn = self.append_entry(Owner::Table, false, &EntryHeader::TableDelta, body);
        self.last_table_lsn = Some(lsn);
    }

    pub fn append_consensus(&mut self, bytes: Vec<u8>, is_checkpoint: bool) -> Lsn {
        let header = EntryHeader::Consensus { is_checkpoint };
        self.append_entry(Owner::Consensus, is_checkpoint, &header, vec![bytes.into()])
    }

    pub fn get_next_lsn(&self) -> Lsn {
        self.journal.get_next_lsn()
    }

    pub fn append_shares(&mut self, body: Vec<Bytes>) -> Lsn {
        let lsn = self.append_entry(Owner::Shares, false, &EntryHeader::Shares, body);
        self.pins.entry(Owner::Shares).or_insert(Pin { lsn, checkpoint_bytes: 0 });
        lsn
    }

    /// `pin` is the oldest share that is still needed, and the size of all of them.
    pub fn set_share_pin(&mut self, pin: Option<(Lsn, usize)>) {
        match pin {
            Some((lsn, checkpoint_bytes)) => {
                self.pins.insert(Owner::Shares, Pin { lsn, checkpoint_bytes })
            }
            None => self.pins.remove(&Owner::Shares),
        };
        self.release_unpinned();
    }

    /// Lets truncation remove a replica that the node no longer holds.
    pub fn remove_shard(&mut self, shard: ShardId) {
        self.cancel_checkpoint(shard);
        self.discard_received_copy(shard);
        self.pins.remove(&Owner::Shard(shard));
        self.release_unpinned();
    }

    /// Returns whether to call [`Self::limit_live_bytes`] for each shard now.
    pub fn poll_estimate_due(&mut self, now: Instant) -> bool {
        let is_due =
            now >= self.next_estimate_at && self.get_retained_bytes() > self.target_bytes as u64;
        if is_due {
            self.next_estimate_at = now + ESTIMATE_INTERVAL;
        }
        is_due
    }

    /// Without this, a backlog in a checkpoint would count as live long after it has drained.
    pub fn limit_live_bytes(&mut self, shard: ShardId, byte_count: usize) {
        if let Some(pin) = self.pins.get_mut(&Owner::Shard(shard)) {
            pin.checkpoint_bytes = pin.checkpoint_bytes.min(byte_count);
        }
    }

    /// Returns the owner that must write a checkpoint for the journal to shrink, if it is too long.
    pub fn get_overdue_owner(&self) -> Option<Owner> {
        let retained_bytes = self.journal.get_retained_bytes();
        if self.checkpoint.is_some() || retained_bytes <= self.target_bytes as u64 {
            return None;
        }
        // Padding counts as live, or a journal of small checkpoints could never get short enough.
        let get_live_bytes = |pin: &Pin| {
            pin.checkpoint_bytes + BLOCK_BYTES * (1 + pin.checkpoint_bytes / self.part_bytes)
        };
        let live_bytes: usize =
            self.pins.values().chain(self.received_copies.values()).map(get_live_bytes).sum();
        let (&owner, oldest) = self.pins.iter().min_by_key(|(_, pin)| pin.lsn)?;
        // A checkpoint frees nothing behind an arriving copy, and must not interleave with it.
        let is_blocked = (self.received_copies.iter())
            .any(|(shard, pin)| owner == Owner::Shard(*shard) || pin.lsn < oldest.lsn);
        (!is_blocked && retained_bytes > 3 * live_bytes as u64).then_some(owner)
    }

    /// `update` is a full copy that includes every update appended for `shard` so far.
    pub fn start_checkpoint(&mut self, shard: ShardId, update: Update) {
        let pin = Pin { lsn: self.journal.get_next_lsn(), checkpoint_bytes: update.get_length() };
        self.checkpoint = Some(Checkpoint { shard, pin, update });
        self.continue_checkpoint();
    }

    pub fn poll_write(&mut self, now: Instant) -> Option<JournalWrite> {
        if self.write_started_at.is_some() {
            return None;
        }
        self.continue_checkpoint();
        let write = self.journal.poll_write()?;
        self.write_started_at = Some(now);
        Some(write)
    }

    pub fn handle_synced(&mut self) {
        self.write_started_at = None;
        self.journal.handle_synced();
    }

    /// Appends one part, or as much as the other traffic in the queue, so that a checkpoint keeps
    /// up with the journal's growth at any load.
    fn continue_checkpoint(&mut self) {
        let Some(mut checkpoint) = self.checkpoint.take() else { return };
        let max_bytes = self.journal.get_queued_bytes().clamp(self.part_bytes, 8 * self.part_bytes);
        let (fragment, body) = checkpoint.update.take_fragment(max_bytes);
        let owner = Owner::Shard(checkpoint.shard);
        let header = EntryHeader::Checkpoint { shard: checkpoint.shard, fragment };
        self.append_entry(owner, false, &header, body);
        if fragment.is_last {
            self.pins.insert(owner, checkpoint.pin);
            self.release_unpinned();
        } else {
            self.checkpoint = Some(checkpoint);
        }
    }

    fn cancel_checkpoint(&mut self, shard: ShardId) {
        self.checkpoint.take_if(|checkpoint| checkpoint.shard == shard);
    }

    fn append_entry(
        &mut self,
        owner: Owner,
        is_checkpoint: bool,
        header: &EntryHeader,
        body: Vec<Bytes>,
    ) -> Lsn {
        let checkpoint_bytes = body.iter().map(Bytes::len).sum();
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
