//! Checkpoints of a running cluster.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use seqmail_core::checkpoint::{Manifest, Record, RunDescription, decode_records};
use seqmail_core::client::{ClientCore, OperationId, SnapshotKind, SnapshotStep};
use seqmail_core::format::client::{Administration, SnapshotContent};
use seqmail_core::format::decode_value;
use seqmail_core::placement::{Divergence, RunState, ShardMap};
use serde::de::DeserializeOwned;

use super::Client;
use super::diagnosis::{describe_controller, describe_shards};
use super::driver::{Deadline, Operation};
use super::status::{POLL_INTERVAL, QUERIED_NODE_TIMEOUT};
use crate::checkpoint::{PendingCheckpoint, prepare_directory};
use crate::clock::{get_instant, measure_elapsed};
use crate::context::to_wall_time;
use crate::query::{Query, StateQuery};
use crate::{Checkpoint, CheckpointError, RunPhase};

/// This many cuts may be lost while they are being read, and more until the client's timeout.
const MIN_ATTEMPTS: u32 = 5;
/// A pause that cannot be ended within this time expires by itself.
const UNPAUSE_TIMEOUT: Duration = Duration::from_secs(2);
/// A hung turn must not prevent a final checkpoint, if its actor's recorded events load.
const SAVE_STALL_TIMEOUT: Duration = Duration::from_secs(10);
const STARTED_FIRST: &str = "a cut starts before its other steps";

/// One snapshot operation. Dropping it frees the nodes' copies.
struct SnapshotReader<'a> {
    client: &'a Client,
    name: &'static str,
    operation: Operation<'a>,
    attempt_count: u32,
    start_time: Instant,
}

impl Client {
    /// Adds a consistent checkpoint to `directory`, while the cluster keeps running. The client's
    /// timeout applies to each step, and not to the whole.
    pub fn write_checkpoint(
        &self,
        directory: impl AsRef<Path>,
    ) -> Result<Checkpoint, CheckpointError> {
        self.write_checkpoint_with_check(directory, || true)
    }

    /// Like [`Client::write_checkpoint`], and calls `is_cut_usable` just after each attempt has taken
    /// its cut. If that returns false, it fails with [`CheckpointError::Unstable`].
    #[doc(hidden)]
    pub fn write_checkpoint_with_check(
        &self,
        directory: impl AsRef<Path>,
        is_cut_usable: impl FnMut() -> bool,
    ) -> Result<Checkpoint, CheckpointError> {
        let kind = SnapshotKind::Live(SnapshotContent::Everything);
        self.write_snapshot(directory.as_ref(), kind, is_cut_usable)
    }

    /// Like [`Client::write_checkpoint`], but nothing is accepted, handled or emitted after the
    /// cut, also after the nodes restart, until [`Client::continue_run`].
    ///
    /// If the checkpoint cannot be written, or this process dies first, the run continues.
    pub fn write_checkpoint_and_stop(
        &self,
        directory: impl AsRef<Path>,
    ) -> Result<Checkpoint, CheckpointError> {
        self.confirm_session(self.shared.start_deadline("write_checkpoint"))?;
        self.write_snapshot(directory.as_ref(), SnapshotKind::Final, || true).inspect_err(|_| {
            let run = self.shared.lock().core.get_table().map(|table| table.run);
            if let Some(expected) = run.filter(|run| matches!(run.phase, RunPhase::Paused { .. })) {
                let phase = RunPhase::Running;
                let request = Administration::SetRunPhase { expected, phase };
                let _ = self.administer(request, Deadline::new("unpause", UNPAUSE_TIMEOUT));
            }
        })
    }

    /// Lets a cluster that was stopped after a checkpoint run again, from its own disks. It does
    /// nothing to a running cluster, and the run's limits stay in effect.
    pub fn continue_run(&self) -> Result<(), CheckpointError> {
        self.check_fence()?;
        let deadline = self.shared.start_deadline("continue_run");
        let mut expected = self.fetch_table_for_change(deadline, |it| it.run.is_running())?.run;
        while !expected.is_running() {
            if expected.is_restoring() {
                return Err(CheckpointError::RestoreIncomplete);
            }
            self.confirm_session(deadline)?;
            let phase = RunPhase::Running;
            self.administer(Administration::SetRunPhase { expected, phase }, deadline)?;
            expected = self.wait_for_table(deadline, 1)?.run;
        }
        Ok(())
    }

    /// Reads a live cut into the value that `start` makes. If the cut is lost, it starts over.
    pub(crate) fn fold_snapshot<T>(
        &self,
        name: &'static str,
        content: SnapshotContent,
        start: impl Fn(&Manifest) -> Result<T, CheckpointError>,
        add_record: impl Fn(&mut T, &Record) -> Result<(), CheckpointError>,
    ) -> Result<T, CheckpointError> {
        let mut reader =
            self.start_snapshot(name, |core| core.start_snapshot(SnapshotKind::Live(content)));
        let mut value = None;
        loop {
            match reader.read_step()? {
                SnapshotStep::Started { description, shard_map } => {
                    drop(value.take());
                    value = Some(start(&self.build_manifest(description, shard_map)?)?);
                }
                SnapshotStep::Records(records) => {
                    for record in decode_records(&records) {
                        let record = record.map_err(CheckpointError::MalformedSnapshot)?;
                        add_record(value.as_mut().expect(STARTED_FIRST), &record)?;
                    }
                }
                SnapshotStep::Prepared { .. } | SnapshotStep::Written { .. } => {
                    unreachable!("the snapshot has no file")
                }
                SnapshotStep::Complete | SnapshotStep::Stopped => {
                    return Ok(value.expect(STARTED_FIRST));
                }
            }
        }
    }

    /// Repeats a query until every primary, and every other node that is reachable, has answered in
    /// one round. Returns the run's state and the answers. An answer of `Err` is a failed check.
    fn query_primaries<T: DeserializeOwned>(
        &self,
        build_query: fn() -> Query,
        task_name: &str,
    ) -> Result<(Option<RunState>, Vec<T>), CheckpointError> {
        let deadline = self.shared.start_deadline("write_checkpoint");
        // An answer can be lost, and a check can be slow.
        let mut timeout = QUERIED_NODE_TIMEOUT;
        loop {
            let (table, answers) = self.ask_nodes(|_| Some(build_query()), timeout)?;
            let assignments = table.iter().flat_map(|table| table.iter_assignments());
            let mut silent_shards: Vec<_> =
                assignments.filter_map(|(shard, it)| Some((shard, it.primary?))).collect();
            let (mut values, mut busy_node_id) = (Vec::new(), None);
            for answer in answers {
                let Some(node_id) = answer.get_node_id() else { continue };
                silent_shards.retain(|(_, primary)| *primary != node_id);
                match answer.body.and_then(|body| decode_value(&body).ok()) {
                    Some(Ok(value)) => values.push(value),
                    Some(Err(message)) => {
                        return Err(CheckpointError::FailedCheck {
                            address: answer.address,
                            message,
                        });
                    }
                    None => busy_node_id = Some(node_id),
                }
            }
            if silent_shards.is_empty() && busy_node_id.is_none() {
                return Ok((table.map(|table| table.run), values));
            }
            if deadline.get_remaining().is_zero() {
                let shards: Vec<_> = silent_shards.iter().map(|(shard, _)| *shard).collect();
                let cause = match busy_node_id {
                    Some(node_id) => format!("node {node_id} has not completed its {task_name}"),
                    None => {
                        let shared = &self.shared;
                        describe_shards(&shared.lock().core, &shards, &shared.seed_addresses)
                    }
                };
                return Err(deadline.build_error(cause).into());
            }
            self.sleep(POLL_INTERVAL)?;
            timeout = timeout.saturating_mul(2).min(deadline.get_remaining());
        }
    }

    fn check_processes(&self) -> Result<(), CheckpointError> {
        self.query_primaries::<()>(|| Query::ProcessCheck, "process check").map(drop)
    }

    /// Fails if a live actor has recorded events that do not load.
    fn check_events(&self) -> Result<(), CheckpointError> {
        let build_query = || Query::State(StateQuery::CheckEvents);
        self.query_primaries::<()>(build_query, "check of recorded events").map(drop)
    }

    /// Waits until no live actor has recorded events, whose replay could differ from its values. The
    /// pause of a final checkpoint allows no save, so `check_events` could then only refuse the stop.
    /// Returns the state of the run that may now be paused.
    fn replace_events(&self) -> Result<Option<RunState>, CheckpointError> {
        let (mut min_count, mut progress_time) = (usize::MAX, get_instant());
        loop {
            let is_stalled = measure_elapsed(progress_time) >= SAVE_STALL_TIMEOUT;
            if is_stalled {
                self.check_events()?;
            }
            let (run, counts) = self.query_primaries::<usize>(
                || Query::ReplaceEvents,
                "save of event-sourced values",
            )?;
            let count = counts.iter().sum();
            if count == 0 || !run.is_some_and(|run| run.is_running()) {
                return Ok(run);
            } else if count < min_count {
                (min_count, progress_time) = (count, get_instant());
            } else if is_stalled {
                return Ok(run);
            }
            self.sleep(POLL_INTERVAL)?;
        }
    }

    /// Call after the cut, which brings the client's table up to that of every primary.
    fn build_manifest(
        &self,
        description: RunDescription,
        shard_map: ShardMap,
    ) -> io::Result<Manifest> {
        let (checkpoint_id, created_at) = (getrandom::u64()?, to_wall_time(SystemTime::now()));
        let table = self.shared.lock().core.get_table().cloned();
        let held_senders = table.and_then(|table| table.limits.combine_limits().held_senders);
        Ok(Manifest { checkpoint_id, created_at, description, shard_map, held_senders })
    }

    fn start_snapshot(
        &self,
        name: &'static str,
        start: impl FnOnce(&mut ClientCore) -> OperationId,
    ) -> SnapshotReader<'_> {
        let operation = self.shared.start_operation(start);
        SnapshotReader {
            client: self,
            name,
            operation,
            attempt_count: 0,
            start_time: Instant::now(),
        }
    }

    fn write_snapshot(
        &self,
        directory: &Path,
        kind: SnapshotKind,
        mut is_cut_usable: impl FnMut() -> bool,
    ) -> Result<Checkpoint, CheckpointError> {
        self.check_fence()?;
        prepare_directory(directory)?;
        // A live checkpoint takes its number before its cut, and a final one while the run is paused.
        // So no older cut outranks a final one, however long either writer is delayed.
        let (mut pending, mut published) = (None, None);
        if kind != SnapshotKind::Final {
            pending = Some(PendingCheckpoint::create(directory)?);
        }
        let mut reader = self.start_snapshot("write_checkpoint", |core| {
            let operation_id = core.start_snapshot_to_file(kind);
            // Each pause waits for `replace_events`.
            core.permit_pause(operation_id, None);
            operation_id
        });
        loop {
            match reader.read_step()? {
                SnapshotStep::Started { description, shard_map } => {
                    if !is_cut_usable() {
                        return Err(CheckpointError::Unstable(reader.attempt_count));
                    }
                    self.check_fence()?;
                    if kind == SnapshotKind::Final {
                        let run = self.shared.lock().core.get_table().map(|table| table.run);
                        if run.is_some_and(|run| run.phase != RunPhase::Stopped) {
                            self.check_events()?;
                        }
                        drop(pending.take());
                        pending = Some(PendingCheckpoint::create(directory)?);
                    }
                    let manifest = self.build_manifest(description, shard_map)?;
                    let file = pending.as_mut().expect(STARTED_FIRST).start_cut(manifest)?;
                    reader.update_core(|core, id| core.share_snapshot_file(id, file));
                }
                SnapshotStep::Prepared { shard, size } => {
                    let extent = pending.as_mut().expect(STARTED_FIRST).reserve_extent(size)?;
                    reader.update_core(|core, id| core.write_extent(id, shard, extent));
                }
                SnapshotStep::Written { extent, checksum } => {
                    pending.as_mut().expect(STARTED_FIRST).add_written_extent(extent, checksum);
                }
                SnapshotStep::Records(records) => {
                    pending.as_mut().expect(STARTED_FIRST).write_records(&records)?
                }
                SnapshotStep::Complete => {
                    if !pending.as_mut().expect(STARTED_FIRST).finish_cut()? {
                        tracing::warn!(
                            "the file system of {} has lost the nodes' writes, so this process \
                             writes the checkpoint again",
                            directory.display()
                        );
                        reader.update_core(ClientCore::restart_snapshot_without_file);
                        continue;
                    }
                    self.check_processes()?;
                    self.check_fence()?;
                    // A restore would forget the loss.
                    let mut divergences = self.list_divergences().into_iter();
                    if let Some(divergence) = divergences.find(Divergence::is_failure) {
                        return Err(CheckpointError::LostCommits(divergence));
                    }
                    self.check_conflicts()?;
                    let checkpoint = pending.take().expect(STARTED_FIRST).publish()?;
                    if kind != SnapshotKind::Final {
                        return Ok(checkpoint);
                    }
                    published = Some(checkpoint);
                    reader.update_core(ClientCore::stop_after_snapshot);
                }
                SnapshotStep::Stopped => return Ok(published.expect(STARTED_FIRST)),
            }
        }
    }
}

impl SnapshotReader<'_> {
    fn update_core(&self, update: impl FnOnce(&mut ClientCore, OperationId)) {
        let shared = &self.client.shared;
        shared.update(shared.lock(), |state| update(&mut state.core, self.operation.id));
    }

    fn read_step(&mut self) -> Result<SnapshotStep, CheckpointError> {
        let step = self.wait_for_step()?;
        if matches!(step, SnapshotStep::Started { .. }) {
            let timeout = self.client.shared.lock().timeout;
            if self.attempt_count >= MIN_ATTEMPTS && self.start_time.elapsed() >= timeout {
                return Err(CheckpointError::Unstable(self.attempt_count));
            }
            self.attempt_count += 1;
            tracing::debug!(elapsed = ?self.start_time.elapsed(), "{} has its cut", self.name);
        }
        Ok(step)
    }

    fn wait_for_step(&self) -> Result<SnapshotStep, CheckpointError> {
        let (shared, operation_id) = (&self.client.shared, self.operation.id);
        let start_deadline = || shared.start_deadline(self.name).allow_transfers();
        let (mut deadline, mut is_first_permit) = (start_deadline(), true);
        loop {
            let step = shared.wait_until(
                deadline,
                |state| match state.core.poll_snapshot(operation_id) {
                    None => state.core.needs_pause_permit(operation_id).then_some(None),
                    step => Some(step),
                },
                |core| match core.get_pending_shards(operation_id) {
                    shards if shards.is_empty() => {
                        describe_controller(core, &shared.seed_addresses)
                    }
                    shards => describe_shards(core, &shards, &shared.seed_addresses),
                },
            )?;
            if let Some(step) = step {
                // The thread can now request another part.
                return Ok(shared.update(shared.lock(), |_| step));
            }
            let run = self.client.replace_events()?;
            self.update_core(|core, id| core.permit_pause(id, run));
            // The first replacement is a step of its own.
            if std::mem::take(&mut is_first_permit) {
                deadline = start_deadline();
            }
        }
    }
}
