//! Fills this node's shards from a checkpoint, through ordinary commits.
//!
//! While the table says `Restoring`, a primary has no `ShardHost`. The change that ends the phase
//! starts new primaries, which load the imported data as after a failover.

use std::collections::VecDeque;

use super::Node;
use super::file_jobs::FileTask;
use crate::checkpoint::{ImportBatch, Record, decode_records};
use crate::format::client::{ImportContent, RequestId, Response};
use crate::format::{DecodeError, encode_value};
use crate::id::{ConnectionId, Epoch, RecordIndex};
use crate::image::ImportedChunks;
use crate::placement::RunPhase;

/// One primary's progress.
pub(super) struct ShardImport {
    primary_epoch: Epoch,
    item_count: u64,
    chunks: ImportedChunks,
    /// Each request with the record index that its response waits for, in order.
    uncommitted: VecDeque<(RecordIndex, ConnectionId, RequestId)>,
}

impl Node {
    pub(super) fn import_batch(
        &mut self,
        connection: ConnectionId,
        request_id: RequestId,
        batch: &ImportBatch,
    ) -> Result<(), DecodeError> {
        match (&batch.content, &self.tables.table) {
            (ImportContent::Records(records), _) => {
                let records = decode_records(records).collect::<Result<_, _>>()?;
                self.import_records(connection, request_id, batch, records)?;
            }
            (ImportContent::Extent(file, extent), Some(table)) => {
                let (batch, shard_map) = (batch.clone(), table.shard_map.clone());
                let task = FileTask::Import { request_id, batch, extent: *extent, shard_map };
                self.start_file_job(connection, file.clone(), task);
            }
            (_, None) => self.respond(connection, &Response::NotPrimary { request_id }),
        }
        Ok(())
    }

    /// `records` is `None` if the extent could not be read.
    pub(super) fn finish_extent_import(
        &mut self,
        connection: ConnectionId,
        request_id: RequestId,
        batch: &ImportBatch,
        records: Option<Vec<Record>>,
    ) {
        match records.map(|records| self.import_records(connection, request_id, batch, records)) {
            Some(Ok(())) => {}
            Some(Err(error)) => self.reject_connection(connection, error),
            None => self.respond(connection, &Response::Unreadable { request_id }),
        }
    }

    fn import_records(
        &mut self,
        connection: ConnectionId,
        request_id: RequestId,
        batch: &ImportBatch,
        batch_records: Vec<Record>,
    ) -> Result<(), DecodeError> {
        let phase = RunPhase::Restoring { checkpoint_id: batch.checkpoint_id };
        let table = self.tables.table.as_ref().filter(|table| table.run.phase == phase);
        let replica = self.shards.get_mut(batch.shard).map(|local| &mut local.replica);
        let primary = replica.and_then(|replica| Some((replica.get_primary_epoch()?, replica)));
        let Some((table, (primary_epoch, replica))) = table.zip(primary) else {
            self.respond(connection, &Response::NotPrimary { request_id });
            return Ok(());
        };
        let log = &mut replica.copy.log;
        self.imports
            .retain(|shard, import| *shard != batch.shard || import.primary_epoch == primary_epoch);
        let import = self.imports.entry(batch.shard).or_insert_with(|| ShardImport {
            primary_epoch,
            item_count: log.image.count_items(),
            chunks: ImportedChunks::default(),
            uncommitted: VecDeque::new(),
        });
        if batch.previous_item_count > import.item_count {
            return Err(DecodeError("an import batch follows items that the shard lacks"));
        }
        let (mut item_count, mut records) = (batch.previous_item_count, Vec::new());
        for record in batch_records {
            if record.iter_owners().any(|owner| table.shard_map.get_shard(owner) != batch.shard) {
                return Err(DecodeError("an import batch has a record of another shard"));
            }
            let imported_count = import.item_count.saturating_sub(item_count);
            item_count += record.get_item_count();
            records.extend(record.skip_items(if planted_bug!(CheckpointImportRepeatsItems) {
                0
            } else {
                imported_count
            }));
        }
        log.import_records(&records, &mut import.chunks, |sender, recipient| {
            self.application.is_vote(sender, recipient)
        });
        import.item_count = import.item_count.max(item_count);
        let index = if planted_bug!(CheckpointImportBeforeCommit) {
            RecordIndex::default()
        } else {
            log.get_covering_index()
        };
        import.uncommitted.push_back((index, connection, request_id));
        Ok(())
    }

    pub(super) fn answer_committed_imports(&mut self) {
        self.imports.retain(|&shard, import| {
            let replica = self.shards.get_mut(shard).map(|local| &mut local.replica);
            let replica =
                replica.filter(|replica| replica.get_primary_epoch() == Some(import.primary_epoch));
            let commit_index = replica.map(|replica| replica.get_commit_index());
            while let Some(&(index, connection, request_id)) = import.uncommitted.front() {
                let response = match commit_index {
                    Some(commit_index) if !commit_index.covers(index) => break,
                    Some(_) => Response::Imported { request_id },
                    None => Response::NotPrimary { request_id },
                };
                self.links.sender.send_to_client(connection, encode_value(&response));
                import.uncommitted.pop_front();
            }
            commit_index.is_some()
        });
    }
}
