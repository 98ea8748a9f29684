//! Drives one production `Node` as the real event loop does: sockets, a disk and workers.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use seqmail_core::config::{NodeConfig, Timeouts};
use seqmail_core::format::crash::Crash;
use seqmail_core::id::{ActorId, Incarnation};
use seqmail_core::io::{NetworkCommand, NetworkEvent};
use seqmail_core::metrics::{Work, WorkCounts};
use seqmail_core::node::{Node, Output, Pong, RecoveryError};
use seqmail_core::time::{Instant, Now, WallTime};
use seqmail_core::turn::TurnBatch;

use crate::checker::{Violation, ensure, violation};
use crate::config::draw_controller_timeouts;
use crate::cpu::Cpu;
use crate::disk::{Disk, DiskImage};
use crate::loans::{LoanNumber, Loans};
use crate::network::{HostId, HostState, Input};
use crate::random::{Draw, micros};
use crate::workload::TurnEnvironment;
use crate::world::{CLUSTER_ID, Environment};

/// A longer turn blocks for the rest. Its end is fixed at its start, so a slow CPU would otherwise
/// stretch it far beyond the end of that fault.
const MAX_TURN_CPU_TIME: Duration = Duration::from_secs(1);
/// The wall time at which every run starts.
const WALL_ORIGIN: WallTime = 1_800_000_000_000_000;
/// The least time between two polls of a node.
const POLL_MICROS: u64 = 10;
/// More consecutive polls than this without any input or output are a busy loop.
const MAX_IDLE_SPIN_COUNT: u32 = 1000;

pub(crate) struct NodeProcess {
    pub index: usize,
    pub machine_index: usize,
    pub host: HostId,
    pub address: String,
    pub cpu: Cpu,
    pub disk: Disk,
    pub is_paused: bool,
    /// The error of the machine's wall clock, in microseconds.
    pub clock_offset: i64,
    /// A disk error stopped the process.
    pub has_failed: bool,
    pub poll_count: u64,
    /// Replaces the world's timeouts at the next start.
    pub timeouts: Option<Timeouts>,
    pub crashing_actor: Option<ActorId>,
    pub handler_crash_count: usize,
    /// The address and incarnation of each ping of the last poll.
    pub pings: Vec<(String, Incarnation)>,
    /// What the real driver keeps in its turn markers.
    stored_crashes: Vec<Crash>,
    ended_work_counts: WorkCounts,
    run: Option<Run>,
}

/// The memory of a running process.
struct Run {
    node: Node,
    incarnation: Incarnation,
    is_leftover: bool,
    /// The simulated time at which the node's monotonic clock was 0.
    origin: Instant,
    max_wall: WallTime,
    turns: Vec<RunningBatch>,
    idle_batches: Vec<TurnBatch>,
    loans: Loans,
    checked_table_version: u64,
    spin_count: u32,
}

struct RunningBatch {
    batch: TurnBatch,
    end: Instant,
    /// A slow turn holds no worker: the production pool moves the others to another thread.
    is_slow: bool,
    loan: Option<LoanNumber>,
}

impl NodeProcess {
    pub fn new(index: usize, machine_index: usize, environment: &mut Environment) -> Self {
        let address = Self::format_address(index);
        let Environment { config, network, rng, node_machines, .. } = environment;
        node_machines.push(machine_index);
        Self {
            index,
            machine_index,
            host: network.add_host(Some(&address)),
            address,
            cpu: Cpu::default(),
            disk: Disk::new(
                DiskImage::format(index, rng),
                config.limits.journal_segment_bytes,
                config.process.max_sync_time,
            ),
            is_paused: false,
            clock_offset: 0,
            has_failed: false,
            poll_count: 0,
            timeouts: None,
            crashing_actor: None,
            handler_crash_count: 0,
            pings: Vec::new(),
            stored_crashes: Vec::new(),
            ended_work_counts: WorkCounts::default(),
            run: None,
        }
    }

    pub fn format_address(index: usize) -> String {
        format!("node{index}:7000")
    }

    /// A node of an earlier creation counts as down, as it does for a client.
    pub fn get_node(&self) -> Option<&Node> {
        self.run.as_ref().filter(|run| !run.is_leftover).map(|run| &run.node)
    }

    pub fn has_turn_beyond(&self, time: Instant) -> bool {
        self.run.iter().flat_map(|run| &run.turns).any(|batch| batch.end > time)
    }

    /// Returns the totals of all its runs.
    pub fn get_work_counts(&self) -> WorkCounts {
        let mut counts = self.ended_work_counts;
        self.run.iter().for_each(|run| counts += run.node.get_work_counts());
        counts
    }

    pub fn get_incarnation(&self) -> Option<Incarnation> {
        self.run.as_ref().map(|run| run.incarnation)
    }

    pub fn handle_pong(&mut self, pong: Pong) {
        self.run.iter_mut().for_each(|run| run.node.handle_pong(pong));
    }

    /// Starts or crashes the process, unless it is in `state` already.
    pub fn set_state(
        &mut self,
        state: HostState,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let Environment { network, scheduler, workload, rng, .. } = environment;
        if network.get_host_state(self.host) == state {
            return Ok(());
        }
        let _span = self.enter_span(scheduler.get_time());
        tracing::info!("is now {state:?}");
        network.set_host_state(scheduler, self.host, state);
        self.ended_work_counts = self.get_work_counts();
        self.run = None;
        workload.lock().history.record_disk_content(self.machine_index, self.disk.crash(rng));
        if state == HostState::Running { self.start(environment) } else { Ok(()) }
    }

    pub fn poll(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let time = environment.scheduler.get_time();
        let _span = self.enter_span(time);
        let wall = self.get_wall_time(time);
        let Some(run) = self.run.as_mut().filter(|_| !self.is_paused) else { return Ok(()) };
        let run_time = self.cpu.get_next_run_time(time);
        if run_time > time {
            environment.scheduler.wake(self.host, run_time);
            return Ok(());
        }
        self.poll_count += 1;
        run.max_wall = run.max_wall.max(wall);
        run.node.set_time(Now { monotonic: Instant(time.0 - run.origin.0), wall });
        self.cpu.poll_sample(time).into_iter().for_each(|it| run.node.record_cpu_sample(it));
        let mut event_count = run.read_sockets(self.host, environment) + run.finish_turns(time);
        if self.disk.get_deadline() <= time {
            let Some(bytes) = self.disk.sync() else {
                self.has_failed = true;
                return self.set_state(HostState::Stopped, environment);
            };
            environment.workload.lock().history.record_disk_content(self.machine_index, bytes);
            run.node.handle_journal_synced();
            event_count += 1;
        }
        run.check_table(environment)?;
        event_count +=
            run.start_turns(self.index, self.crashing_actor, wall, &self.cpu, environment)?;
        let mut batches = run.turns.iter().map(|running| &running.batch);
        if let Some(batch) = batches.find(|batch| has_actor(batch, self.crashing_actor)) {
            self.stored_crashes.push(Crash {
                actor: batch.get_first_actor(),
                source: batch.get_source(),
                node_id: self.disk.image.node_id,
                incarnation: run.incarnation,
                machine: format!("machine{}", self.machine_index),
                signal: (batch.get_length() == 1).then(|| "SIGSEGV".into()),
            });
            self.handler_crash_count += 1;
            self.set_state(HostState::Stopped, environment)?;
            return self.set_state(HostState::Running, environment);
        }
        let spill_probability = environment.config.process.spill_probability;
        if spill_probability > 0.0 && environment.rng.draw_bool(spill_probability) {
            run.node.spill_inputs();
        }
        let fallback_probability = environment.config.process.route_fallback_probability;
        if fallback_probability > 0.0 && environment.rng.draw_bool(fallback_probability) {
            run.node.force_route_fallback(environment.rng.u64(..));
        }
        if event_count == 0 || run.node.has_ready_turn() || !run.node.try_partial_flush() {
            run.node.flush();
        }
        // The lane would be sent again, so no other checker would notice.
        let rejected_count = run.node.get_work_counts()[Work::RejectedSection];
        ensure!(rejected_count == 0, Integrity, "a node has rejected a section of a lane");
        let cleared_crashes = run.node.take_cleared_crashes();
        self.stored_crashes.retain(|crash| !cleared_crashes.contains(crash));
        run.check_table(environment)?;
        let Environment { network, scheduler, rng, shared_file, config, .. } = environment;
        while let Some(output) = run.node.poll_output() {
            match output {
                Output::Network(command) => {
                    if let NetworkCommand::Send { frame, .. } = &command {
                        run.node.recycle_frame(frame.clone());
                    }
                    network.execute(scheduler, self.host, command)
                }
                Output::Ping { address, incarnation } => self.pings.push((address, incarnation)),
                Output::Write(write) => {
                    scheduler.add_to_digest(self.disk.submit(&write, time, rng))
                }
                Output::File(job) => {
                    let file = (config.has_shared_storage && rng.draw_bool(0.99))
                        .then(|| shared_file.clone());
                    let file = file.ok_or_else(|| std::io::Error::other("a simulated I/O error"));
                    run.node.handle_finished_file_job(job.run(file));
                }
                Output::Convert(_) => {
                    unreachable!("no scenario with a state filter converts a state")
                }
                Output::Query { connection, request_id, body } => {
                    run.node.answer_query(connection, request_id, body);
                }
            }
            event_count += 1;
        }
        let deadline =
            if network.has_input(self.host) { time } else { run.get_deadline(environment) };
        run.spin_count = if event_count == 0 && deadline <= time { run.spin_count + 1 } else { 0 };
        ensure!(run.spin_count < MAX_IDLE_SPIN_COUNT, Liveness, "node {} spins", self.index);
        self.cpu.charge_poll(time, event_count, &environment.config.process, &mut environment.rng);
        let deadline = deadline.min(self.disk.get_deadline()).max(time + micros(POLL_MICROS));
        environment.scheduler.wake(self.host, deadline);
        Ok(())
    }

    fn start(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let time = environment.scheduler.get_time();
        let config = NodeConfig {
            cluster_id: CLUSTER_ID,
            node_id: self.disk.image.node_id,
            incarnation: Incarnation(environment.rng.u64(..)),
            address: self.address.clone(),
            machine: format!("machine{}", self.machine_index),
            rack: environment.config.get_rack(self.machine_index),
            seed_addresses: environment.seed_addresses.clone(),
            limits: environment.config.limits.clone(),
            timeouts: self.timeouts.as_ref().unwrap_or(&environment.config.timeouts).clone(),
            controller_timeouts: match self.timeouts.is_some() && environment.rng.bool() {
                true => draw_controller_timeouts(&mut environment.rng),
                false => seqmail_core::consensus::Timeouts::for_failure_timeout(
                    environment.config.timeouts.failure,
                ),
            },
        };
        tracing::info!("starts as {}", config.node_id);
        let origin = Instant(if environment.rng.bool() { time.0 } else { 0 });
        let now = Now { monotonic: Instant(time.0 - origin.0), wall: self.get_wall_time(time) };
        let is_corrupted = std::mem::take(&mut self.disk.image.is_corrupted);
        let application = environment.application.clone();
        let incarnation = config.incarnation;
        let mut node = match Node::recover(config, application, self.disk.read_segments(), now) {
            Ok(node) => node,
            Err(error)
                if (error.is_damage() && is_corrupted)
                    || matches!(error, RecoveryError::Diverged) =>
            {
                tracing::info!("discards its disk: {error}");
                self.disk.image = DiskImage::format(self.index, &mut environment.rng);
                return self.start(environment);
            }
            Err(error) => return Err(violation!(Recovery, "node {}: {error}", self.index)),
        };
        // A leftover machine has its own creation's record. With the current one it would not start.
        if let Some(creation_id) = environment.creation_record.read_id(incarnation.0)
            && !self.disk.image.is_leftover
        {
            node.set_recorded_creation(creation_id);
        }
        node.set_state_filter(environment.config.process.state_filter);
        node.set_recovery_duration(environment.config.reported_recovery_duration);
        self.stored_crashes.retain(|crash| crash.node_id == self.disk.image.node_id);
        node.add_own_crashes(self.stored_crashes.clone());
        self.cpu.restart(time);
        self.run = Some(Run {
            node,
            incarnation,
            is_leftover: self.disk.image.is_leftover,
            origin,
            max_wall: now.wall,
            turns: Vec::new(),
            idle_batches: Vec::new(),
            loans: Loans::default(),
            checked_table_version: 0,
            spin_count: 0,
        });
        environment.scheduler.wake(self.host, time);
        Ok(())
    }

    fn get_wall_time(&self, time: Instant) -> WallTime {
        (WALL_ORIGIN + time.0).saturating_add_signed(self.clock_offset)
    }

    fn enter_span(&self, time: Instant) -> tracing::span::EnteredSpan {
        tracing::info_span!("node", us = time.0, index = self.index).entered()
    }
}

impl Run {
    fn read_sockets(&mut self, host: HostId, environment: &mut Environment) -> usize {
        let Environment { network, scheduler, rng, .. } = environment;
        for connection in network.take_accepted_dials(host) {
            self.node.handle_network_event(NetworkEvent::Connected { connection });
        }
        // The real transport bounds its work per poll, so a flush can come between any two frames.
        let max_count = if rng.draw_bool(0.2) { 1 } else { usize::MAX };
        let mut count = 0;
        while count < max_count
            && let Some(input) = network.poll_input(scheduler, host)
        {
            match input {
                Input::Connection(socket) => network.accept(socket, self.node.accept_connection()),
                // The real transport lends some frames, and gives others a buffer of their own.
                Input::Event(NetworkEvent::Received { connection, frame })
                    if frame.len() % 2 == 0 =>
                {
                    self.node.handle_frame(connection, frame[..].into())
                }
                Input::Event(event) => self.node.handle_network_event(event),
            }
            count += 1;
        }
        count
    }

    fn finish_turns(&mut self, time: Instant) -> usize {
        let running_count = self.turns.len();
        for RunningBatch { mut batch, loan, .. } in
            self.turns.extract_if(.., |batch| batch.end <= time)
        {
            if !self.loans.finish_turns(loan, &mut batch) {
                self.node.finish_turns(&mut batch);
            }
            self.idle_batches.push(batch);
        }
        running_count - self.turns.len() + self.loans.end_due_loans(time, &mut self.node)
    }

    /// Runs each handler at once. The node learns of the result only when the turn's time is up.
    fn start_turns(
        &mut self,
        node_index: usize,
        crashing_actor: Option<ActorId>,
        wall: WallTime,
        cpu: &Cpu,
        environment: &mut Environment,
    ) -> Result<usize, Violation> {
        let (time, max_wall) = (environment.scheduler.get_time(), self.max_wall);
        let max_count = environment.rng.draw_scaled(1, 64);
        let mut count = 0;
        while count < max_count && self.has_free_worker(environment) {
            let mut batch = self.idle_batches.pop().unwrap_or_default();
            let loan = self.loans.start_turns(&mut self.node, &mut batch, environment);
            if loan.is_none() && !(self.node.has_ready_turn() && self.node.start_turns(&mut batch))
            {
                self.idle_batches.push(batch);
                break;
            }
            count += 1;
            if has_actor(&batch, crashing_actor) {
                self.turns.push(RunningBatch { batch, end: Instant::NEVER, is_slow: false, loan });
                break;
            }
            let Environment { workload, application, config, rng, .. } = environment;
            workload.lock().turn =
                TurnEnvironment { node_index, time, wall, max_wall, ..Default::default() };
            batch.run(application, &AtomicBool::new(rng.draw_bool(0.1)));
            let TurnEnvironment { duration, violation, .. } =
                std::mem::take(&mut workload.lock().turn);
            violation.map_or(Ok(()), Err)?;
            let max_time = config.process.max_turn_time;
            let turn_time = duration.unwrap_or_else(|| rng.draw_duration(max_time / 64, max_time));
            let cpu_time = turn_time.min(MAX_TURN_CPU_TIME);
            let end = time + cpu.scale_duration(cpu_time) + (turn_time - cpu_time);
            self.turns.push(RunningBatch { batch, end, is_slow: duration.is_some(), loan });
            self.finish_turns(time);
        }
        Ok(count)
    }

    fn has_free_worker(&self, environment: &Environment) -> bool {
        let busy_count = self.turns.iter().filter(|batch| !batch.is_slow).count();
        busy_count < environment.config.process.worker_count
    }

    fn check_table(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        if let Some(conflict) = self.node.get_creation_conflict() {
            return Err(violation!(Liveness, "a node has stopped: {conflict}"));
        }
        let Some(table) = self.node.get_table() else { return Ok(()) };
        let previous = std::mem::replace(&mut self.checked_table_version, table.version);
        if self.is_leftover {
            // Its own log can still apply a change that had committed.
            let is_foreign = environment.get_creation_id() != Some(table.creation_id);
            ensure!(is_foreign, Placement, "a node of an earlier creation has the current table");
            return Ok(());
        }
        if let Some(creation_id) = self.node.get_durable_creation_id() {
            environment.creation_record.save_id(creation_id)?;
        }
        ensure!(
            previous <= table.version,
            Placement,
            "version {} follows {previous}",
            table.version
        );
        if previous < table.version { environment.check_table(table) } else { Ok(()) }
    }

    fn get_deadline(&self, environment: &Environment) -> Instant {
        if self.has_free_worker(environment) && self.node.has_ready_turn() {
            return Instant(0);
        }
        let deadline = Instant(self.node.get_deadline().0.saturating_add(self.origin.0));
        self.turns
            .iter()
            .map(|batch| batch.end)
            .chain(self.loans.iter_ends())
            .fold(deadline, Instant::min)
    }
}

fn has_actor(batch: &TurnBatch, actor: Option<ActorId>) -> bool {
    batch.iter_actors().any(|other| Some(other) == actor)
}
