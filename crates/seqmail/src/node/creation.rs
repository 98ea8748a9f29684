//! Keeps a node to the creation of its cluster file, and records that creation.

use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};

use seqmail_core::id::CreationId;
use seqmail_core::node::Node as Core;

use super::NodeError;
use super::runtime::{Runtime, Stopped};
use crate::CreationConflict;
use crate::creation_record::CreationRecord;

type CreationResult = Result<CreationId, CreationConflict>;

/// Passes the node's creation to another thread, since the record may be on storage that hangs.
pub(super) struct CreationFeed(Option<Sender<CreationResult>>);

pub(super) fn create_creation_feed() -> (CreationFeed, Receiver<CreationResult>) {
    let (sender, receiver) = channel();
    (CreationFeed(Some(sender)), receiver)
}

impl CreationFeed {
    pub fn publish_creation(&mut self, core: &Core) {
        let Some(sender) = &self.0 else { return };
        let conflict = core.get_creation_conflict().cloned();
        if let Some(result) = conflict.map(Err).or(core.get_durable_creation_id().map(Ok)) {
            // It fails only while the node stops.
            let _ = sender.send(result);
            self.0 = None;
        }
    }
}

/// Call it before `core` has any input.
pub(super) fn apply_creation_record(
    core: &mut Core,
    record: &CreationRecord,
    data_directory: &Path,
) -> Result<(), NodeError> {
    if let Some(table) = core.get_table() {
        save_id(record, table.creation_id, data_directory)?;
    }
    record.get_id().into_iter().for_each(|creation_id| core.set_recorded_creation(creation_id));
    Ok(())
}

/// The body of a thread that ends once the node has a table on its disk.
pub(super) fn record_creation(
    runtime: &Runtime,
    results: &Receiver<CreationResult>,
    record: &CreationRecord,
    data_directory: &Path,
) -> Result<(), Stopped> {
    let result = results.recv().map_err(|_| Stopped)?.map_err(NodeError::from);
    let result = result.and_then(|creation_id| save_id(record, creation_id, data_directory));
    result.map_err(|error| runtime.fail(error))
}

fn save_id(
    record: &CreationRecord,
    id: CreationId,
    data_directory: &Path,
) -> Result<(), NodeError> {
    record
        .save_id(id)
        .map_err(|error| NodeError::OtherCreation { path: data_directory.into(), error })
}
