//! Rebuilds a node's replicas, table and Raft entries from its journal. No handler runs.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{EntryHeader, Owner, Pin, Storage, is_self_contained};
use crate::config::NodeConfig;
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::crash::CrashMessage;
use crate::id::{Position, ShardId};
use crate::image::{FragmentAssembler, ShardImage};
use crate::journal::{Journal, JournalError, Lsn};
use crate::placement::conflicts::ConflictRecord;
use crate::placement::{Stored, Table, TableDelta};

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Journal(#[from] JournalError),
    #[error("a journal entry has a valid checksum and invalid content: {0}")]
    Entry(#[from] DecodeError),
    #[error("the journal has records that the cluster's current history lacks")]
    Diverged,
}

impl RecoveryError {
    /// Whether the node must keep this journal unchanged and return as an empty disk.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Journal(error) => error.is_damage(),
            Self::Entry(_) | Self::Diverged => true,
        }
    }
}

#[derive(Default)]
pub(crate) struct Recovered {
    pub images: BTreeMap<ShardId, ShardImage>,
    pub table: Option<Table>,
    pub consensus_entries: Vec<Bytes>,
    pub version_1_evidence: Option<Bytes>,
    /// From the last checkpoint onward.
    pub evidence_entries: Vec<Bytes>,
    pub crashes: CrashMessage,
    pub conflicts: Option<ConflictRecord>,
}

struct StoredUpdate {
    lsn: Lsn,
    base: Option<Position>,
    end: Position,
    operations: Bytes,
}

/// One shard's updates, from its last whole checkpoint onward.
#[derive(Default)]
struct ShardHistory {
    updates: Vec<StoredUpdate>,
    assembler: FragmentAssembler,
    checkpoint_lsn: Option<Lsn>,
}

impl Storage {
    pub fn recover(
        config: &NodeConfig,
        segments: Vec<Bytes>,
    ) -> Result<(Self, Recovered), RecoveryError> {
        let (journal, entries) =
            Journal::recover(config.node_id, config.limits.journal_segment_bytes, segments)?;
        let mut storage = Self::new(journal, &config.limits);
        let mut recovered = Recovered::default();
        let mut histories = BTreeMap::<ShardId, ShardHistory>::new();
        for (lsn, entry) in entries {
            let mut reader = Reader::new(&entry);
            let header = reader.read_value()?;
            let body = entry.slice(reader.get_offset()..);
            let pin = Pin { lsn, checkpoint_bytes: body.len() };
            match header {
                EntryHeader::Update { shard, base, end } => {
                    let updates = &mut histories.entry(shard).or_default().updates;
                    if is_self_contained(base) {
                        updates.clear();
                    }
                    updates.push(StoredUpdate { lsn, base, end, operations: body });
                }
                EntryHeader::Checkpoint { shard, fragment } => {
                    let history = histories.entry(shard).or_default();
                    if fragment.is_first {
                        history.checkpoint_lsn = Some(lsn);
                    }
                    if let Some(operations) = history.assembler.push(&fragment, body)
                        && let Some(lsn) = history.checkpoint_lsn
                    {
                        history.updates.retain(|update| update.lsn > lsn);
                        let checkpoint =
                            StoredUpdate { lsn, base: None, end: fragment.end, operations };
                        history.updates.insert(0, checkpoint);
                    }
                }
                EntryHeader::Table => {
                    let table = Table::decode_stored(&body)?;
                    table.validate()?;
                    recovered.table = Some(table);
                    storage.pins.insert(Owner::Table, pin);
                }
                EntryHeader::SyncMarker => {}
                EntryHeader::Version1Evidence => {
                    recovered.version_1_evidence = Some(body);
                    storage.pins.insert(Owner::Evidence, pin);
                }
                EntryHeader::Evidence { is_checkpoint } => {
                    if is_checkpoint {
                        (recovered.version_1_evidence, recovered.evidence_entries) =
                            Default::default();
                        storage.pins.insert(Owner::Evidence, pin);
                    }
                    recovered.evidence_entries.push(body);
                }
                EntryHeader::Crashes => {
                    recovered.crashes = reader.read_value()?;
                    storage.pins.insert(Owner::Crashes, pin);
                }
                EntryHeader::Conflicts => {
                    recovered.conflicts = Some(reader.read_value()?);
                    storage.pins.insert(Owner::Conflicts, pin);
                }
                EntryHeader::TableDelta => {
                    if let Some(table) = &mut recovered.table {
                        table.apply_delta(&TableDelta::decode_stored(&body)?);
                    }
                }
                EntryHeader::Consensus { is_checkpoint } => {
                    if is_checkpoint {
                        recovered.consensus_entries.clear();
                        storage.pins.insert(Owner::Consensus, pin);
                    }
                    if storage.pins.contains_key(&Owner::Consensus) {
                        recovered.consensus_entries.push(Bytes::copy_from_slice(&body));
                    }
                }
            }
        }
        if recovered.table.as_ref().is_some_and(|table| table.is_excluded(config.node_id)) {
            return Err(RecoveryError::Diverged);
        }
        for (shard, history) in histories {
            // Without a checkpoint, these are the last entries of a replica that was removed.
            let Some(first) = history.updates.first().filter(|first| is_self_contained(first.base))
            else {
                continue;
            };
            let pin = Pin { lsn: first.lsn, checkpoint_bytes: first.operations.len() };
            storage.pins.insert(Owner::Shard(shard), pin);
            recovered.images.insert(shard, replay_updates(&history.updates)?);
        }
        Ok((storage, recovered))
    }
}

fn replay_updates(updates: &[StoredUpdate]) -> Result<ShardImage, DecodeError> {
    let mut image = ShardImage::default();
    for update in updates {
        if !image.is_base(update.base) {
            return Err(DecodeError("an update does not follow the previous one"));
        }
        image.apply_update(update.base, update.end, &update.operations)?;
    }
    image.detach_chunks();
    Ok(image)
}
