//! Rebuilds a node's replicas, table and Raft entries from its journal. No handler runs.
//!
//! The journal is several times the size of the replicas, and is never in memory. The first pass
//! finds each shard's last checkpoint, and the second applies that and the later updates.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::shard_replay::ShardReplay;
use super::{EntryHeader, Owner, Pin, Storage};
use crate::config::NodeConfig;
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::crash::CrashMessage;
use crate::id::ShardId;
use crate::image::ShardImage;
use crate::journal::{Journal, JournalError, Lsn, SegmentSource};
use crate::placement::{ConflictRecord, Stored, Table, TableDelta};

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

impl Storage {
    pub fn recover(
        config: &NodeConfig,
        source: impl SegmentSource,
    ) -> Result<(Self, Recovered), RecoveryError> {
        let (mut recovered, mut pins) = (Recovered::default(), BTreeMap::new());
        let mut shards = BTreeMap::<ShardId, ShardReplay>::new();
        let segment_bytes = config.limits.journal_segment_bytes;
        let (journal, chain) =
            Journal::recover_streaming(config.node_id, segment_bytes, &source, |lsn, entry| {
                let (header, body) = split_entry(&entry)?;
                match header.get_shard() {
                    Some(shard) => shards.entry(shard).or_default().index_entry(lsn, &header, body),
                    None => recovered.add_entry(lsn, &header, body, &mut pins)?,
                }
                Ok::<_, RecoveryError>(())
            })?;
        if recovered.table.as_ref().is_some_and(|table| table.is_excluded(config.node_id)) {
            return Err(RecoveryError::Diverged);
        }
        chain.visit_entries(&source, |lsn, entry| {
            let (header, body) = split_entry(&entry)?;
            if let Some(replay) = header.get_shard().and_then(|shard| shards.get_mut(&shard)) {
                replay.apply_entry(lsn, &header, body)?;
            }
            Ok::<_, RecoveryError>(())
        })?;
        for (shard, replay) in shards {
            if let Some((pin, image)) = replay.finish() {
                pins.insert(Owner::Shard(shard), pin);
                recovered.images.insert(shard, image);
            }
        }
        Ok((Self { pins, ..Self::new(journal, &config.limits) }, recovered))
    }
}

fn split_entry(entry: &[u8]) -> Result<(EntryHeader, &[u8]), DecodeError> {
    let mut reader = Reader::new(entry);
    Ok((reader.read_value()?, reader.get_remainder()))
}

impl EntryHeader {
    fn get_shard(&self) -> Option<ShardId> {
        match self {
            Self::Update { shard, .. } | Self::Checkpoint { shard, .. } => Some(*shard),
            _ => None,
        }
    }
}

impl Recovered {
    /// Takes an entry that belongs to no shard.
    fn add_entry(
        &mut self,
        lsn: Lsn,
        header: &EntryHeader,
        body: &[u8],
        pins: &mut BTreeMap<Owner, Pin>,
    ) -> Result<(), DecodeError> {
        let pin = Pin { lsn, checkpoint_bytes: body.len() };
        match *header {
            EntryHeader::Update { .. }
            | EntryHeader::Checkpoint { .. }
            | EntryHeader::SyncMarker => {}
            EntryHeader::Table => {
                let table = Table::decode_stored(body)?;
                table.validate()?;
                self.table = Some(table);
                pins.insert(Owner::Table, pin);
            }
            EntryHeader::Version1Evidence => {
                self.version_1_evidence = Some(Bytes::copy_from_slice(body));
                pins.insert(Owner::Evidence, pin);
            }
            EntryHeader::Evidence { is_checkpoint } => {
                if is_checkpoint {
                    (self.version_1_evidence, self.evidence_entries) = Default::default();
                    pins.insert(Owner::Evidence, pin);
                }
                self.evidence_entries.push(Bytes::copy_from_slice(body));
            }
            EntryHeader::Crashes => {
                self.crashes = Reader::new(body).read_value()?;
                pins.insert(Owner::Crashes, pin);
            }
            EntryHeader::Conflicts => {
                self.conflicts = Some(Reader::new(body).read_value()?);
                pins.insert(Owner::Conflicts, pin);
            }
            EntryHeader::TableDelta => {
                if let Some(table) = &mut self.table {
                    table.apply_delta(&TableDelta::decode_stored(body)?);
                }
            }
            EntryHeader::Consensus { is_checkpoint } => {
                if is_checkpoint {
                    self.consensus_entries.clear();
                    pins.insert(Owner::Consensus, pin);
                }
                if pins.contains_key(&Owner::Consensus) {
                    self.consensus_entries.push(Bytes::copy_from_slice(body));
                }
            }
        }
        Ok(())
    }
}
