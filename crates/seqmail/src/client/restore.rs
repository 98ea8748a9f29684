//! Creates a cluster from a checkpoint.

use std::time::Duration;

use seqmail_core::checkpoint::{Conversion, ImportRouter};
use seqmail_core::format::client::Administration;
use seqmail_core::placement::SHARDS_PER_NODE;

use super::driver::Operation;
use super::graph::DIGEST_ENTRY_COUNT;
use super::{Client, ClientError};
use crate::{
    App, Checkpoint, CheckpointError, ClusterFile, CreationError, RunLimits, RunPhase, Table,
};

/// The file is read in rounds of this size, each while the previous one is being committed.
const ROUND_BYTES: usize = 32 << 20;

impl Client {
    /// Like [`Client::create_cluster`], with the actors and messages of `checkpoint`. The nodes can
    /// be any number, and must have empty data directories.
    ///
    /// The whole file is validated before a node is contacted. No actor runs until all of it is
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
        Self::restore_cluster_with_limits(cluster, app, checkpoint, &RunLimits::NONE, timeout)
    }

    /// Like [`Client::restore_cluster`], with [`Client::set_run_limits`] before any actor runs.
    pub fn restore_cluster_with_limits(
        cluster: &ClusterFile,
        app: &App,
        checkpoint: &Checkpoint,
        limits: &RunLimits,
        timeout: Duration,
    ) -> Result<(), CheckpointError> {
        let manifest = &checkpoint.manifest;
        let shard_count = cluster.get_addresses().len() * SHARDS_PER_NODE;
        let application = app.build_application();
        let (inventory, conversion) = checkpoint.prepare_restore(app, &application)?;
        let shard_map = inventory.resize_shard_map(
            &manifest.shard_map,
            // Creation refuses that many nodes.
            shard_count.try_into().unwrap_or(u16::MAX),
            DIGEST_ENTRY_COUNT,
        );
        let audit = checkpoint.audit()?;
        let client = Self::start(cluster, Some(app.get_identity()), None)?;
        client.set_timeout(timeout);
        let creation = (client.shared).start_operation(|core| {
            core.create_cluster_for_restore(
                manifest.checkpoint_id,
                shard_map,
                conversion.voter_groups.clone(),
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
        cluster.get_creation_record().save_id(table.creation_id).map_err(ClientError::from)?;
        client.import_records(checkpoint, &conversion, &table)?;
        if table.limits.value != *limits {
            client.set_run_limits(limits)?;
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

    fn import_records(
        &self,
        checkpoint: &Checkpoint,
        conversion: &Conversion<'_>,
        table: &Table,
    ) -> Result<(), CheckpointError> {
        let mut router =
            ImportRouter::new(checkpoint.manifest.checkpoint_id, table.shard_map.clone());
        let wait_for_round = |round: Option<Operation>| {
            let deadline = self.shared.start_deadline("restore_cluster").allow_transfers();
            round.map(|round| round.wait(deadline)).transpose().map(drop)
        };
        let mut last_round = None;
        let mut start_round = |router: &mut ImportRouter| {
            let batches = router.take_batches();
            wait_for_round(
                last_round.replace(self.shared.start_operation(|core| core.import(batches))),
            )
        };
        checkpoint.visit_records(|mut record| {
            conversion.convert_record(&mut record);
            router.add_record(&record);
            if router.get_buffered_bytes() >= ROUND_BYTES {
                start_round(&mut router)?;
            }
            Ok(())
        })?;
        start_round(&mut router)?;
        Ok(wait_for_round(last_round)?)
    }
}
