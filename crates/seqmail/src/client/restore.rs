//! Creates a cluster from a checkpoint.

use std::collections::VecDeque;
use std::time::Duration;

use seqmail_core::checkpoint::{
    Auditor, Conversion, Entry, Extent, ImportRouter, Record, SharedFile,
};
use seqmail_core::client::{NodeFailure, Reply};
use seqmail_core::format::client::{Administration, SnapshotContent};
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::placement::SHARDS_PER_NODE;

use super::diagnosis::describe_shards;
use super::driver::{Deadline, Operation};
use super::graph::DIGEST_ENTRY_COUNT;
use super::{Client, ClientError};
use crate::checkpoint::build_shared_file;
use crate::query::Query;
use crate::{
    App, Checkpoint, CheckpointError, ClusterFile, CopyCount, CreationError, LimitOwner, RunLimits,
    RunPhase, Table,
};

/// The file is read in rounds of this size, each while the previous one is being committed.
const ROUND_BYTES: usize = 32 << 20;
/// How many extents one query asks a node to check.
const CHECKED_EXTENT_COUNT: usize = 8;
/// After this long, a node's file system is taken to hang.
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);

/// The settings of a restored cluster, which a checkpoint does not record.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    pub copy_count: CopyCount,
    /// Each is passed to [`Client::set_run_limits`] before any actor runs.
    pub limits: Vec<(LimitOwner, RunLimits)>,
}

impl Client {
    /// Like [`Client::create_cluster`], with the actors and messages of `checkpoint`. The nodes can
    /// be any number, and must have empty data directories.
    ///
    /// The whole file is validated before a node is changed. No actor runs until all of it is
    /// committed. After an interruption, call it again. `timeout` applies to each step.
    ///
    /// If the checkpoint fails its audit, so does this call, and the restored cluster stays stopped
    /// until [`Client::continue_run`].
    pub fn restore_cluster(
        cluster: &ClusterFile,
        app: &App,
        checkpoint: &Checkpoint,
        timeout: Duration,
    ) -> Result<(), CheckpointError> {
        Self::restore_cluster_with_options(
            cluster,
            app,
            checkpoint,
            &RestoreOptions::default(),
            timeout,
        )
    }

    /// Like [`Client::restore_cluster`], with `options`.
    pub fn restore_cluster_with_options(
        cluster: &ClusterFile,
        app: &App,
        checkpoint: &Checkpoint,
        options: &RestoreOptions,
        timeout: Duration,
    ) -> Result<(), CheckpointError> {
        let manifest = &checkpoint.manifest;
        let shard_count = cluster.get_addresses().len() * SHARDS_PER_NODE;
        let application = app.build_application();
        let mut auditor = Auditor::default();
        let (inventory, conversion, extents) =
            checkpoint.prepare_restore(app, &application, |record| auditor.add_record(record))?;
        let shard_map = inventory.resize_shard_map(
            &manifest.shard_map,
            // Creation refuses that many nodes.
            shard_count.try_into().unwrap_or(u16::MAX),
            DIGEST_ENTRY_COUNT,
        );
        let audit = auditor.finish();
        let client = Self::start(cluster, Some(app), None)?;
        client.set_timeout(timeout);
        let file = build_shared_file(checkpoint.get_path(), manifest)?;
        let is_shared = client.check_extents(checkpoint, &file, &extents)?;
        let creation = (client.shared).start_operation(|core| {
            core.create_cluster_for_restore(
                options.copy_count,
                manifest.checkpoint_id,
                shard_map,
                conversion.voter_groups.clone(),
                manifest.description.formats.select_missing_keys(&app.formats),
            )
        });
        let deadline = client.shared.start_deadline("restore_cluster");
        let table_version = match client.wait_for_creation(creation, deadline) {
            Err(ClientError::Creation(CreationError::AlreadyExists { table_version, .. })) => {
                table_version
            }
            result => result.map(|()| 1)?,
        };
        let table = client.wait_for_table(deadline, table_version)?;
        let path = checkpoint.get_path().into();
        match table.run.phase {
            RunPhase::Restoring { checkpoint_id } if checkpoint_id == manifest.checkpoint_id => {}
            RunPhase::Restoring { .. } => return Err(CheckpointError::OtherRestore(path)),
            _ => return Err(CheckpointError::ClusterExists(path)),
        }
        if table.copy_count != options.copy_count {
            let (expected, actual) = (options.copy_count, table.copy_count);
            return Err(
                ClientError::from(CreationError::OtherCopyCount { expected, actual }).into()
            );
        }
        cluster.get_creation_record().save_id(table.creation_id).map_err(ClientError::from)?;
        if !(is_shared && client.import_records(checkpoint, Some(&file), &conversion, &table)?) {
            client.import_records(checkpoint, None, &conversion, &table)?;
        }
        for (owner, limits) in &options.limits {
            client.set_run_limits(*owner, limits)?;
        }
        let phase = if audit.is_balanced() { RunPhase::Running } else { RunPhase::Stopped };
        let request = Administration::SetRunPhase { expected: table.run, phase };
        client.administer(request, client.shared.start_deadline("restore_cluster"))?;
        let Some(first_mismatch) = audit.mismatches.into_iter().next().map(Box::new) else {
            return Ok(());
        };
        Err(CheckpointError::Unbalanced {
            path,
            mismatch_count: audit.mismatch_count,
            first_mismatch,
        })
    }

    /// Verifies `extents`, on all nodes in parallel. Returns false if a node cannot read the file.
    fn check_extents(
        &self,
        checkpoint: &Checkpoint,
        file: &SharedFile,
        extents: &[Extent],
    ) -> Result<bool, CheckpointError> {
        let (mut reader, mut addresses) =
            (checkpoint.open_entries()?, self.shared.seed_addresses.clone());
        let mut unchecked: VecDeque<_> = extents.chunks(CHECKED_EXTENT_COUNT).collect();
        // Every node imports extents, so the first round also asks those that get none to check.
        let mut min_check_count = addresses.len();
        while let Some(own_extents) = unchecked.pop_front() {
            let start_check = |(address, extents): (&String, &[Extent])| {
                let query = encode_value(&Query::CheckExtents(file.clone(), extents.to_vec()));
                self.shared.start_operation(|core| core.query(address, query.into(), CHECK_TIMEOUT))
            };
            let mut round: Vec<_> =
                unchecked.drain(..addresses.len().min(unchecked.len())).collect();
            round.resize(round.len().max(std::mem::take(&mut min_check_count)), &[]);
            let checks: Vec<_> =
                addresses.iter().zip(round.iter().copied()).map(start_check).collect();
            // This process takes a share too, so the check ends even without any node.
            reader.check_extents(own_extents)?;
            for (index, (check, extents)) in checks.into_iter().zip(round).enumerate().rev() {
                match check.wait(Deadline::new("restore_cluster", 2 * CHECK_TIMEOUT)) {
                    Ok(Reply::Query(body)) if decode_value(&body) == Ok(true) => continue,
                    // It may still be starting.
                    Err(ClientError::Node { failure, .. }) if failure != NodeFailure::Silent => {}
                    Ok(_) | Err(ClientError::Node { .. }) => drop(addresses.remove(index)),
                    Err(error) => return Err(error.into()),
                }
                if !extents.is_empty() {
                    unchecked.push_front(extents);
                }
            }
        }
        Ok(addresses.len() == self.shared.seed_addresses.len())
    }

    /// With `file`, each primary reads its own extents. Returns false if one cannot.
    fn import_records(
        &self,
        checkpoint: &Checkpoint,
        file: Option<&SharedFile>,
        conversion: &Conversion<'_>,
        table: &Table,
    ) -> Result<bool, CheckpointError> {
        let mut router =
            ImportRouter::new(checkpoint.manifest.checkpoint_id, table.shard_map.clone());
        let wait_for_round = |round| self.wait_for_import(round, file.is_some());
        let mut last_round = None;
        let mut start_round = |router: &mut ImportRouter| {
            let round = self.shared.start_operation(|core| core.import(router.take_batches()));
            last_round.replace(round).map_or(Ok(true), wait_for_round)
        };
        let mut reader = checkpoint.open_entries()?;
        while let Some(entry) = reader.read_entry()? {
            if let (&Entry::Extent(extent), Some(file)) = (&entry, file) {
                let records = reader.read_extent(extent, SnapshotContent::Counters)?;
                if records.iter().all(|record| is_unchanged(record, conversion)) {
                    router.add_extent(file, extent, &records);
                    continue;
                }
            }
            let records = match entry {
                Entry::Record(record) => vec![record],
                Entry::Extent(extent) => reader.read_extent(extent, SnapshotContent::Everything)?,
            };
            for mut record in records {
                conversion.convert_record(&mut record);
                router.add_record(&record);
            }
            if router.get_buffered_bytes() >= ROUND_BYTES && !start_round(&mut router)? {
                return Ok(false);
            }
        }
        Ok(start_round(&mut router)? && last_round.map_or(Ok(true), wait_for_round)?)
    }

    /// Returns false if a primary cannot read an extent or, with `has_extents`, may hang in a read.
    /// The timeout restarts with each commit.
    fn wait_for_import(
        &self,
        round: Operation<'_>,
        has_extents: bool,
    ) -> Result<bool, ClientError> {
        let (shared, id) = (&self.shared, round.id);
        loop {
            let batch_count = shared.lock().core.count_import_batches(id);
            let timeout = shared.lock().timeout;
            let timeout = if has_extents { timeout.min(CHECK_TIMEOUT) } else { timeout };
            let result = shared.wait_until(
                Deadline::new("restore_cluster", timeout).allow_transfers(),
                |state| match state.results.remove(&id) {
                    None => (state.core.count_import_batches(id) < batch_count).then_some(None),
                    result => Some(result),
                },
                |core| describe_shards(core, &core.get_pending_shards(id), &shared.seed_addresses),
            );
            match result {
                Ok(None) => {}
                Ok(Some(result)) => return Ok(!matches!(result?, Reply::Unreadable)),
                Err(ClientError::Timeout { .. }) if has_extents => return Ok(false),
                Err(error) => return Err(error),
            }
        }
    }
}

fn is_unchanged(record: &Record, conversion: &Conversion<'_>) -> bool {
    let mut converted = record.clone();
    conversion.convert_record(&mut converted);
    converted == *record
}
