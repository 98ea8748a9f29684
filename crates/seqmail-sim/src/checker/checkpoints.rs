//! Checks a checkpoint file against the history.

use std::collections::BTreeMap;

use seqmail_core::checkpoint::{
    ActorRecord, Auditor, CheckpointReader, Entry, Extent, FileError, Inventory, Manifest, Record,
};
use seqmail_core::format::client::SnapshotContent;
use seqmail_core::id::{ActorId, CLIENT_GROUP};

use super::{Violation, ensure, violation};
use crate::shared_file::FileHandle;
use crate::workload::Workload;
use crate::workload::pacing::remove_relative_due;

/// A checkpoint that has been read back from its file.
pub(crate) struct Checkpoint {
    pub manifest: Manifest,
    pub records: Vec<Record>,
    pub inventory: Inventory,
    pub file: FileHandle,
    /// Each with its number of records, by the index of its first. Empty once `records` have changed.
    pub extents: BTreeMap<usize, (Extent, usize)>,
}

impl Checkpoint {
    /// Checks that the file passes its audit, and that each state is one that a read could have
    /// returned. When the cut was requested, each actor had `min_turn_counts` confirmed turns.
    pub fn read_and_check(
        file: FileHandle,
        min_turn_counts: &BTreeMap<ActorId, usize>,
        workload: &mut Workload,
    ) -> Result<Self, Violation> {
        let describe = |error: &dyn std::error::Error| violation!(Checkpoint, "{error}");
        let content = file.get_content();
        let (reader, manifest) =
            CheckpointReader::new(&content[..]).map_err(|error| describe(&error))?;
        let records: Vec<_> = reader.collect::<Result<_, _>>().map_err(|error| describe(&error))?;
        let (mut auditor, mut inventory) = (Auditor::default(), Inventory::default());
        for record in &records {
            auditor.add_record(record);
            inventory.add_record(record).map_err(|error| describe(&error))?;
        }
        let mismatches = auditor.finish().mismatches;
        ensure!(mismatches.is_empty(), Checkpoint, "the audit found {mismatches:?}");
        let extents = index_extents(&content).map_err(|error| describe(&error))?;
        let checkpoint = Self { manifest, records, inventory, file, extents };
        let actors = checkpoint.index_actors();
        for actor in workload.actors.clone().into_iter().filter(|id| id.group != CLIENT_GROUP) {
            let bytes = actors.get(&actor).and_then(|record| record.state.as_deref());
            let turn = workload.load_state(actor, bytes)?.turn;
            let min_turn_count = min_turn_counts.get(&actor).copied().unwrap_or(0);
            workload.history.record_read(actor, turn, min_turn_count)?;
        }
        Ok(checkpoint)
    }

    /// Checks that no turn, send or acknowledgement has committed since `earlier`.
    pub fn check_unchanged(&self, earlier: &Self) -> Result<(), Violation> {
        let (actors, earlier_actors) = (self.index_actors(), earlier.index_actors());
        for id in actors.keys().chain(earlier_actors.keys()) {
            let [found, expected] = [&actors, &earlier_actors].map(|actors| {
                let actor = actors.get(id).copied().cloned().unwrap_or_default();
                let timers =
                    actor.timers.into_iter().map(|timer| (timer.id, remove_relative_due(timer)));
                (
                    actor.accepted_total,
                    actor.handled_total,
                    BTreeMap::from_iter(timers),
                    actor.state,
                )
            });
            ensure!(found == expected, Checkpoint, "{id} changed after the cluster had stopped");
        }
        Ok(())
    }

    fn index_actors(&self) -> BTreeMap<ActorId, &ActorRecord> {
        let actors = self.records.iter().filter_map(|record| match record {
            Record::Actor(actor) => Some((actor.id, actor)),
            _ => None,
        });
        actors.collect()
    }
}

fn index_extents(content: &[u8]) -> Result<BTreeMap<usize, (Extent, usize)>, FileError> {
    let (mut reader, _) = CheckpointReader::new(std::io::Cursor::new(content))?;
    let (mut extents, mut index) = (BTreeMap::new(), 0);
    while let Some(entry) = reader.skip_to_entry()? {
        let mut record_count = 1;
        if let Entry::Extent(extent) = entry {
            record_count = reader.read_extent(extent, SnapshotContent::Counters)?.len();
            extents.insert(index, (extent, record_count));
        }
        index += record_count;
    }
    Ok(extents)
}
