//! Checkpoints of a world, and the world that continues its history from one.

use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use seqmail_core::checkpoint::{ConversionBuilder, Record, ValidationError};
use seqmail_core::client::ClientCore;
use seqmail_core::id::GroupId;
use seqmail_core::placement::{SHARDS_PER_NODE, ShardMap};
use seqmail_core::turn::VoterGroups;

use super::World;
use crate::checker::checkpoints::Checkpoint;
use crate::checkpoint_process::{CheckpointProcess, Goal};
use crate::config::WorldConfig;

impl World {
    /// Starts a client that takes and checks checkpoints whenever there is load. It also stops and
    /// continues the cluster, and crashes at random.
    pub fn start_checkpoints(&mut self) {
        // A restore can change a name's reply mailbox, and no client then reads the earlier one.
        self.environment.workload.lock().config.reply_probability = 0.0;
        self.checkpoints = Some(CheckpointProcess::new(Goal::Repeat, &mut self.environment));
    }

    /// Makes that client write a final checkpoint and stop the cluster.
    pub fn request_stop(&mut self) {
        self.checkpoints.as_mut().expect("checkpoints have been started").goal = Goal::Stop;
    }

    pub fn is_stopped(&self) -> bool {
        self.checkpoints.as_ref().is_some_and(|process| matches!(process.goal, Goal::Stopped(_)))
    }

    /// Replaces a stopped world by one with `node_counts` empty nodes, whose creation restores the
    /// final checkpoint. The history goes on, so every promise is checked across the restore.
    pub fn move_to_new_machines(&mut self, node_counts: Vec<usize>) {
        let seed = self.environment.rng.u64(..);
        let config = WorldConfig { seed, node_counts, ..self.get_config().clone() };
        let previous = mem::replace(self, Self::new(config));
        let Some(CheckpointProcess { goal: Goal::Stopped(checkpoint), checkpoint_count, .. }) =
            previous.checkpoints
        else {
            panic!("the world has not stopped");
        };
        let environment = &mut self.environment;
        environment.scheduler.pop_event(previous.environment.scheduler.get_time());
        environment.workload = previous.environment.workload;
        environment.application = previous.environment.application;
        let mut workload = environment.workload.lock();
        workload.history.forget_machines();
        let (turn_count, _) = workload.history.get_totals();
        drop(workload);
        for (client, previous) in self.clients.iter_mut().zip(previous.clients) {
            client.inherit_counts(&previous);
        }
        self.commands = previous.commands;
        self.next_inspection_time = previous.next_inspection_time;
        environment.shared_file = checkpoint.file.clone();
        let goal = Goal::Restore { checkpoint: checkpoint.into(), turn_count };
        self.checkpoints.insert(CheckpointProcess::new(goal, environment)).checkpoint_count =
            checkpoint_count;
    }

    /// Returns the type's previous voter groups. Call before the first node starts.
    pub(crate) fn set_voter_groups(
        &mut self,
        group: GroupId,
        groups: Vec<GroupId>,
    ) -> Vec<GroupId> {
        let application = Arc::get_mut(&mut self.environment.application);
        let group = application.expect("no node has started").groups.get_mut(&group);
        mem::replace(&mut group.expect("the type is registered").voter_groups, groups)
    }

    /// Call after `move_to_new_machines`.
    pub(crate) fn get_checkpoint_records(&mut self) -> &[Record] {
        &get_restored_checkpoint(&mut self.checkpoints).records
    }

    /// Converts the checkpoint for the current voter groups, as `restore` does. A refusal changes nothing.
    pub(crate) fn convert_checkpoint(&mut self) -> Result<(), ValidationError> {
        let Checkpoint { manifest, records, extents, .. } =
            get_restored_checkpoint(&mut self.checkpoints);
        let mut builder = ConversionBuilder::new(&self.environment.application, manifest);
        records.iter().for_each(|record| builder.add_record(record));
        let conversion = builder.finish();
        if let Some(mut check) = conversion.start_queue_check() {
            records.iter().for_each(|record| check.add_record(record));
            check.finish()?;
        }
        extents.clear();
        records.iter_mut().for_each(|record| conversion.convert_record(record));
        manifest.description.voter_groups = conversion.voter_groups;
        Ok(())
    }

    /// Starts to create an empty cluster, or one that waits for its restore.
    pub(super) fn request_creation(&mut self) {
        let (restore, copy_count) = (self.find_restore(), self.get_config().copy_count);
        self.administrator.start_operation(&mut self.environment, |core| match restore {
            Some((checkpoint_id, shard_map, voter_groups)) => core.create_cluster_for_restore(
                copy_count,
                checkpoint_id,
                shard_map,
                voter_groups,
                Default::default(),
            ),
            None => ClientCore::create_cluster(core, copy_count),
        });
    }

    pub(super) fn find_checkpoint_work(&self) -> Option<String> {
        let is_busy = self.checkpoints.as_ref().is_some_and(|process| !process.is_idle());
        let run = self.get_table().run;
        (is_busy || !run.is_running())
            .then(|| format!("a checkpoint or restore is under way: {run:?}"))
    }

    fn find_restore(&self) -> Option<(u64, ShardMap, VoterGroups)> {
        let Goal::Restore { checkpoint, .. } = &self.checkpoints.as_ref()?.goal else {
            return None;
        };
        let (manifest, shard_count) = (&checkpoint.manifest, self.nodes.len() * SHARDS_PER_NODE);
        let shard_map =
            checkpoint.inventory.resize_shard_map(&manifest.shard_map, shard_count as u16, 0);
        Some((manifest.checkpoint_id, shard_map, manifest.description.voter_groups.clone()))
    }
}

fn get_restored_checkpoint(process: &mut Option<CheckpointProcess>) -> &mut Checkpoint {
    let Some(CheckpointProcess { goal: Goal::Restore { checkpoint, .. }, .. }) = process else {
        panic!("the world has no checkpoint to restore");
    };
    Rc::get_mut(checkpoint).expect("the restore has not started")
}
