//! A client that takes checkpoints, stops the cluster and restores it, and that crashes and is
//! suspended at random.

use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use seqmail_core::checkpoint::{CheckpointWriter, ImportRouter, Manifest, SharedFile};
use seqmail_core::client::{
    ClientConfig, ClientCore, Event, OperationId, Output, SnapshotKind, SnapshotStep,
};
use seqmail_core::format::client::{Administration, SnapshotContent};
use seqmail_core::id::ActorId;
use seqmail_core::placement::RunPhase;
use seqmail_core::time::Instant;

use crate::checker::checkpoints::Checkpoint;
use crate::checker::{Violation, ensure};
use crate::network::{HostId, HostState, Input};
use crate::random::{Draw, Rng, micros, millis};
use crate::shared_file::FileHandle;
use crate::world::{CLUSTER_ID, Environment};

const LIVE: SnapshotKind = SnapshotKind::Live(SnapshotContent::Everything);

pub(crate) struct CheckpointProcess {
    pub host: HostId,
    pub goal: Goal,
    /// The snapshots that have passed their checks.
    pub checkpoint_count: usize,
    rng: Rng,
    /// `None` while the process is dead.
    core: Option<ClientCore>,
    task: Task,
    /// The task does nothing before then.
    next_action_time: Instant,
    crash_time: Instant,
    /// The process is suspended until then. Its clock stops too, so its timeouts do not help.
    resume_time: Instant,
    suspended_time: Duration,
    /// Some run of this process has asked the controller to end the restore.
    has_requested_start: bool,
    /// The operation that the task waits for.
    awaited: Option<OperationId>,
    /// A node has failed to read an extent.
    is_file_unreadable: bool,
}

pub(crate) enum Goal {
    /// Checkpoints of both kinds, for as long as the world generates load.
    Repeat,
    Stop,
    /// `Stop` is reached.
    Stopped(Box<Checkpoint>),
    /// Then `Repeat`. The history had `turn_count` turns when the cluster was created.
    Restore {
        checkpoint: Rc<Checkpoint>,
        turn_count: usize,
    },
}

enum Task {
    Idle,
    Snapshot(Box<SnapshotTask>),
    /// The cluster has stopped with this checkpoint, which a later snapshot must equal.
    Stopped(Option<Checkpoint>),
    Import {
        router: ImportRouter,
        record_count: usize,
    },
}

struct SnapshotTask {
    operation_id: OperationId,
    kind: SnapshotKind,
    min_turn_counts: BTreeMap<ActorId, usize>,
    writer: Option<CheckpointWriter<FileHandle>>,
    /// Of a `Final` snapshot, its own result. Of a `Live` one, what it must equal.
    stored: Option<Checkpoint>,
}

impl CheckpointProcess {
    pub fn new(goal: Goal, environment: &mut Environment) -> Self {
        let host = environment.network.add_host(None);
        environment.scheduler.wake(host, environment.scheduler.get_time());
        Self {
            host,
            goal,
            checkpoint_count: 0,
            rng: environment.rng.fork(),
            core: None,
            task: Task::Idle,
            next_action_time: Instant(0),
            crash_time: Instant::NEVER,
            resume_time: Instant(0),
            suspended_time: Duration::ZERO,
            has_requested_start: false,
            awaited: None,
            is_file_unreadable: false,
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!((&self.goal, &self.task), (Goal::Repeat, Task::Idle)) && self.awaited.is_none()
    }

    pub fn poll(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let time = environment.scheduler.get_time();
        let _span = tracing::info_span!("checkpoints", us = time.0).entered();
        if time < self.resume_time {
            environment.scheduler.wake(self.host, self.resume_time);
            return Ok(());
        } else if time >= self.crash_time {
            self.crash(environment);
        }
        if self.core.is_none() && time >= self.next_action_time {
            self.start(environment);
        }
        let mut deadline = self.crash_time;
        if let Some(mut core) = self.core.take() {
            let Environment { network, scheduler, .. } = environment;
            core.set_time(Instant(0) + (time - (Instant(0) + self.suspended_time)));
            while let Some(Input::Event(event)) = network.poll_input(scheduler, self.host) {
                core.handle_network_event(event);
            }
            core.flush();
            if time >= self.next_action_time && self.awaited.is_none() {
                self.advance_task(&mut core, environment)?;
                core.flush();
            }
            while let Some(output) = core.poll_output() {
                match output {
                    Output::Network(command) => {
                        environment.network.execute(&mut environment.scheduler, self.host, command)
                    }
                    Output::Event(Event::Completed { operation_id, result }) => {
                        if matches!(result, Ok(seqmail_core::client::Reply::Unreadable))
                            && self.awaited == Some(operation_id)
                        {
                            core.cancel(operation_id);
                            (self.task, self.is_file_unreadable) = (Task::Idle, true);
                        }
                        self.awaited.take_if(|awaited| *awaited == operation_id);
                    }
                    Output::Event(_) => {}
                }
                // In the middle of a round of requests, and for longer than a hold or a lease.
                if matches!(self.task, Task::Snapshot(_)) && self.rng.draw_bool(0.0005) {
                    let duration = self.rng.draw_duration(millis(2000), millis(16_000));
                    (self.resume_time, deadline) = (time + duration, time + duration);
                    self.suspended_time += duration;
                    break;
                }
            }
            deadline = deadline.min(core.get_deadline() + self.suspended_time);
            self.core = Some(core);
        }
        if self.next_action_time > time {
            deadline = deadline.min(self.next_action_time);
        }
        environment.scheduler.wake(self.host, deadline.max(time + micros(10)));
        Ok(())
    }

    fn start(&mut self, environment: &mut Environment) {
        let Environment { network, scheduler, seed_addresses, .. } = environment;
        network.set_host_state(scheduler, self.host, HostState::Running);
        let config = ClientConfig {
            cluster_id: CLUSTER_ID,
            application: None,
            name: None,
            instance: self.rng.u64(..),
            seed_addresses: seed_addresses.clone(),
        };
        let creation_id = environment.creation_record.read_id(config.instance);
        let core = self.core.insert(ClientCore::new(config, Instant(0)));
        creation_id.into_iter().for_each(|id| core.set_recorded_creation(id));
    }

    /// A machine that loses power leaves its connections open, so only timeouts end what it held.
    fn crash(&mut self, environment: &mut Environment) {
        let state = if self.rng.bool() { HostState::Stopped } else { HostState::PoweredOff };
        tracing::info!("crashes: {state:?}");
        environment.network.set_host_state(&mut environment.scheduler, self.host, state);
        (self.core, self.task, self.awaited) = (None, Task::Idle, None);
        self.crash_time = Instant::NEVER;
        self.delay_action(3000, environment);
    }

    fn delay_action(&mut self, max_millis: u64, environment: &Environment) {
        let delay = self.rng.draw_duration(micros(10), millis(max_millis));
        self.next_action_time = environment.scheduler.get_time() + delay;
    }

    fn advance_task(
        &mut self,
        core: &mut ClientCore,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        self.task = match mem::replace(&mut self.task, Task::Idle) {
            Task::Idle => self.choose_task(core, environment),
            Task::Snapshot(task) => self.advance_snapshot(task, core, environment)?,
            Task::Stopped(stored) => start_snapshot(LIVE, stored, core, environment),
            Task::Import { router, record_count } => {
                self.advance_import(router, record_count, core, environment)?
            }
        };
        if matches!(self.task, Task::Idle) && self.awaited.is_none() {
            self.crash_time = Instant::NEVER;
            self.delay_action(2000, environment);
        }
        Ok(())
    }

    fn choose_task(&mut self, core: &mut ClientCore, environment: &Environment) -> Task {
        let Some(table) = core.get_table().cloned() else { return Task::Idle };
        if self.rng.draw_bool(0.15) {
            let delay = self.rng.draw_duration(micros(100), millis(1000));
            self.crash_time = environment.scheduler.get_time() + delay;
        }
        match (&self.goal, table.run.phase) {
            (Goal::Restore { .. }, RunPhase::Restoring { checkpoint_id }) => {
                let router = ImportRouter::new(checkpoint_id, table.shard_map.clone());
                return Task::Import { router, record_count: 0 };
            }
            (Goal::Restore { .. }, _) => self.goal = Goal::Repeat,
            (Goal::Repeat, RunPhase::Stopped) => {
                let (expected, phase) = (table.run, RunPhase::Running);
                self.awaited =
                    Some(core.administer(Administration::SetRunPhase { expected, phase }));
            }
            (Goal::Repeat, _) if environment.workload.lock().is_generating => {
                let kind = if self.rng.draw_bool(0.15) { SnapshotKind::Final } else { LIVE };
                return start_snapshot(kind, None, core, environment);
            }
            (Goal::Stop, _) => return start_snapshot(SnapshotKind::Final, None, core, environment),
            (Goal::Repeat | Goal::Stopped(_), _) => {}
        }
        Task::Idle
    }

    fn advance_snapshot(
        &mut self,
        mut task: Box<SnapshotTask>,
        core: &mut ClientCore,
        environment: &mut Environment,
    ) -> Result<Task, Violation> {
        const IN_MEMORY: &str = "a started file is written to memory";
        while let Some(step) = core.poll_snapshot(task.operation_id) {
            match step {
                SnapshotStep::Started { description, shard_map } => {
                    let (checkpoint_id, created_at) = (self.rng.u64(..), 0);
                    let manifest = Manifest {
                        checkpoint_id,
                        created_at,
                        description,
                        shard_map,
                        held_senders: None,
                    };
                    environment.shared_file = FileHandle::default();
                    task.writer =
                        CheckpointWriter::new(environment.shared_file.clone(), &manifest).ok();
                    core.share_snapshot_file(task.operation_id, build_shared_file(&manifest));
                }
                SnapshotStep::Prepared { shard, size } => {
                    let extent = task.writer.as_mut().expect(IN_MEMORY).reserve_extent(size, 64);
                    core.write_extent(task.operation_id, shard, extent.expect(IN_MEMORY));
                    if self.rng.draw_bool(0.03) {
                        self.delay_action(1000, environment);
                        break;
                    }
                }
                SnapshotStep::Written { .. } => {}
                SnapshotStep::Records(records) => {
                    task.writer
                        .as_mut()
                        .expect(IN_MEMORY)
                        .write_records(&records)
                        .expect(IN_MEMORY);
                    // A slow disk leaves time for faults.
                    if self.rng.draw_bool(0.03) {
                        self.delay_action(1000, environment);
                        break;
                    }
                }
                SnapshotStep::Complete => {
                    task.writer.take().expect(IN_MEMORY).finish().expect(IN_MEMORY);
                    let file = environment.shared_file.clone();
                    let workload = &mut environment.workload.lock();
                    let checkpoint =
                        Checkpoint::read_and_check(file, &task.min_turn_counts, workload)?;
                    tracing::info!("has a {:?} checkpoint", task.kind);
                    self.checkpoint_count += 1;
                    if task.kind == LIVE {
                        core.cancel(task.operation_id);
                        task.stored
                            .iter()
                            .try_for_each(|stored| checkpoint.check_unchanged(stored))?;
                        return Ok(Task::Idle);
                    }
                    task.stored = Some(checkpoint);
                    core.stop_after_snapshot(task.operation_id);
                }
                SnapshotStep::Stopped => {
                    core.cancel(task.operation_id);
                    if let Goal::Stop = self.goal {
                        self.goal = Goal::Stopped(task.stored.expect(IN_MEMORY).into());
                        return Ok(Task::Idle);
                    }
                    self.delay_action(2000, environment);
                    return Ok(Task::Stopped(task.stored));
                }
            }
        }
        Ok(Task::Snapshot(task))
    }

    /// Imports a few records at a time, so that the restore spans many faults.
    fn advance_import(
        &mut self,
        mut router: ImportRouter,
        record_count: usize,
        core: &mut ClientCore,
        environment: &Environment,
    ) -> Result<Task, Violation> {
        let (Goal::Restore { checkpoint, turn_count }, Some(table)) =
            (&self.goal, core.get_table())
        else {
            unreachable!("an import starts with a table and for a restore");
        };
        let remaining = &checkpoint.records[record_count..];
        // The last request of a process that has crashed can still end the phase.
        if !table.run.is_restoring() {
            return Ok(Task::Idle);
        } else if remaining.is_empty() {
            let (expected, phase) = (table.run, RunPhase::Running);
            let (found_count, _) = environment.workload.lock().history.get_totals();
            let was_requested = mem::replace(&mut self.has_requested_start, true);
            ensure!(
                found_count == *turn_count || was_requested,
                Checkpoint,
                "a turn ran during the restore"
            );
            self.awaited = Some(core.administer(Administration::SetRunPhase { expected, phase }));
            return Ok(Task::Idle);
        }
        let (end, mut record_count) =
            (record_count + self.rng.usize(1..=remaining.len()), record_count);
        while record_count < end {
            // A repeated restore then has other batches for the same items.
            match checkpoint.extents.get(&record_count) {
                Some(&(extent, count)) if !self.is_file_unreadable && self.rng.draw_bool(0.8) => {
                    let records = &checkpoint.records[record_count..][..count];
                    router.add_extent(&build_shared_file(&checkpoint.manifest), extent, records);
                    record_count += count;
                }
                _ => {
                    router.add_record(&checkpoint.records[record_count]);
                    record_count += 1;
                }
            }
        }
        self.awaited = Some(core.import(router.take_batches()));
        self.delay_action(1000, environment);
        Ok(Task::Import { router, record_count })
    }
}

fn build_shared_file(manifest: &Manifest) -> SharedFile {
    SharedFile { path: "/checkpoint".into(), checkpoint_id: manifest.checkpoint_id }
}

fn start_snapshot(
    kind: SnapshotKind,
    stored: Option<Checkpoint>,
    core: &mut ClientCore,
    environment: &Environment,
) -> Task {
    let workload = environment.workload.lock();
    let get_bound = |actor: &ActorId| (*actor, workload.history.get_confirmed_turn_count(*actor));
    let min_turn_counts = workload.actors.iter().map(get_bound).collect();
    let operation_id = core.start_snapshot_to_file(kind);
    Task::Snapshot(Box::new(SnapshotTask {
        operation_id,
        kind,
        min_turn_counts,
        writer: None,
        stored,
    }))
}
