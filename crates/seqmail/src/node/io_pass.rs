//! One exchange between the core and the sockets and disk.

use std::mem;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seqmail_core::format::client::RequestId;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::ConnectionId;
use seqmail_core::io::{Frame, FrameBytes, NetworkEvent};
use seqmail_core::node::{Node as Core, Output};
use seqmail_core::time;

use super::NodeError;
use super::checkpoint_files::FileWork;
use super::creation::CreationFeed;
use super::queries::{ApplicationQuery, QueryQueue, measure_usage};
use super::runtime::{Runtime, StateGuard, Stopped};
use crate::Usage;
use crate::disk::Disk;
use crate::events::TableFeed;
use crate::query::{OUTAGE_RETENTION, Query};
use crate::transport::{EventSink, Pinger, Transport};

/// Timers are due by the wall clock, which can step during a poll.
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// Ready turns wait this long for the sockets' work.
const MAX_PASS_DURATION: Duration = Duration::from_millis(1);
/// Or this long for the node's own frames, which other nodes' turns are waiting for.
const MAX_SWEEP_DURATION: Duration = Duration::from_millis(16);

/// Everything that one thread at a time needs for an I/O pass.
pub(super) struct Io {
    transport: Transport,
    /// `None` if its UDP port was taken.
    pinger: Option<Pinger>,
    disk: Disk,
    data_directory: PathBuf,
    queries: QueryQueue,
    table_feed: TableFeed,
    creation_feed: CreationFeed,
    storage_outage: Option<(Instant, String)>,
    outputs: Vec<Output>,
    inputs: Inputs,
    /// Since when the transport has had bulk frames to write.
    sweep_start: Option<time::Instant>,
}

/// What waits for the node's lock.
#[derive(Default)]
struct Inputs {
    events: Vec<NetworkEvent>,
    spent_frames: Vec<Frame>,
    answers: Vec<(ConnectionId, RequestId, Bytes)>,
    /// Something has been delivered that a partial flush does not cover.
    needs_full_flush: bool,
}

/// Locks the core for the frames of each read, and lets other reports wait.
struct CoreSink<'a> {
    runtime: &'a Runtime,
    inputs: &'a mut Inputs,
    /// The core has been given the time since the poll's wait.
    has_time: bool,
}

impl Io {
    pub fn new(
        transport: Transport,
        pinger: Option<Pinger>,
        disk: Disk,
        data_directory: PathBuf,
        queries: QueryQueue,
        table_feed: TableFeed,
        creation_feed: CreationFeed,
    ) -> Self {
        Self {
            transport,
            pinger,
            disk,
            data_directory,
            queries,
            table_feed,
            creation_feed,
            storage_outage: None,
            outputs: vec![],
            inputs: Inputs::default(),
            sweep_start: None,
        }
    }

    pub fn get_waker(&self) -> Arc<mio::Waker> {
        self.transport.get_waker()
    }

    /// Flushes the core, executes its outputs and feeds it input, until it needs a full flush again or
    /// has a ready turn.
    pub fn run_pass<'a>(
        &mut self,
        runtime: &'a Arc<Runtime>,
        mut state: StateGuard<'a>,
    ) -> Result<StateGuard<'a>, Stopped> {
        let now = runtime.clock.get_now();
        let mut busy_since = now.monotonic;
        state.core.set_time(now);
        loop {
            self.inputs.needs_full_flush = false;
            state.flush_core(runtime);
            state.scheduler.is_saturated =
                self.transport.poll_saturation(mem::take(&mut state.loans.worker_time));
            let has_ready_turn = state.must_skip_poll();
            let is_dispatch_due = has_ready_turn && state.scheduler.has_global_lock();
            loop {
                let (now, has_waited);
                (state, now, has_waited) = self.exchange_once(runtime, state, has_ready_turn)?;
                if has_waited {
                    busy_since = now;
                }
                let max_duration = match self.transport.has_bulk_write() {
                    true => MAX_SWEEP_DURATION,
                    false => MAX_PASS_DURATION,
                };
                let may_end = is_dispatch_due
                    || !self.transport.has_queued_work()
                    || now - busy_since >= max_duration;
                if may_end && has_ready_turn {
                    return Ok(state);
                }
                if self.inputs.needs_full_flush
                    || state.must_skip_poll() != has_ready_turn
                    || !state.try_partial_flush()
                {
                    if may_end {
                        return Ok(state);
                    }
                    break;
                }
            }
        }
    }

    /// Executes the core's outputs, polls once, and feeds the input to the core. Also returns the time,
    /// and whether the poll was allowed to block.
    fn exchange_once<'a>(
        &mut self,
        runtime: &'a Arc<Runtime>,
        mut state: StateGuard<'a>,
        has_ready_turn: bool,
    ) -> Result<(StateGuard<'a>, time::Instant, bool), Stopped> {
        let output_start = self.sweep_start.unwrap_or(state.core.get_time());
        let deadline = (!has_ready_turn).then(|| state.core.get_deadline());
        state.is_poll_blocking = deadline.is_some();
        self.execute_outputs(runtime, state);
        let mut may_block = deadline.is_some() && !self.transport.has_queued_work();
        // Writes report their progress, which the core must see before the poll may block.
        if may_block && !self.inputs.is_empty() {
            self.inputs.deliver_to(&mut runtime.lock_state()?.core);
            may_block = !self.inputs.needs_full_flush;
        }
        let (output_end, is_sweeping) =
            (runtime.clock.get_monotonic(), self.transport.has_bulk_write());
        let timeout = deadline.filter(|_| may_block).map_or(Duration::ZERO, |it| it - output_end);
        let sink = &mut CoreSink { runtime, inputs: &mut self.inputs, has_time: false };
        (self.transport.poll(Some(timeout.min(MAX_POLL_TIMEOUT)), sink))
            .map_err(|error| runtime.fail(NodeError::Network(error)))?;
        let completion = (self.disk.poll_completion().transpose())
            .map_err(|error| runtime.fail(NodeError::Disk(error)))?;

        let mut state = runtime.lock_state()?;
        let is_interrupted = !mem::take(&mut state.is_poll_blocking) && deadline.is_some();
        let now = runtime.clock.get_now();
        let output_end = if is_sweeping { now.monotonic } else { output_end };
        self.sweep_start = self.transport.has_bulk_write().then_some(output_start);
        state.core.record_output(output_start..output_end, self.sweep_start.is_none());
        state.core.set_time(now);
        self.inputs.deliver_to(&mut state.core);
        self.inputs.needs_full_flush |= is_interrupted;
        runtime.pass_count.fetch_add(1, Ordering::Relaxed);
        for pong in self.pinger.iter().flat_map(Pinger::iter_pongs) {
            state.core.handle_pong(pong);
        }
        self.transport.adopt_connections(|| {
            self.inputs.needs_full_flush = true;
            state.core.accept_connection()
        });
        if completion.is_some() {
            state.core.handle_journal_synced();
        }
        Ok((state, now.monotonic, may_block))
    }

    /// Releases the lock before any I/O.
    fn execute_outputs(&mut self, runtime: &Arc<Runtime>, mut state: StateGuard<'_>) {
        self.table_feed.publish_table(&state.core);
        self.creation_feed.publish_creation(&state.core);
        self.outputs.extend(std::iter::from_fn(|| state.core.poll_output()));
        self.transport.set_deferral_time(state.core.get_deferral_time());
        let cleared_crashes = state.core.take_cleared_crashes();
        drop(state);
        cleared_crashes.iter().for_each(|crash| runtime.markers.remove_crash(crash));

        let mut outputs = mem::take(&mut self.outputs);
        for output in outputs.drain(..) {
            match output {
                Output::Network(command) => self.transport.execute(command),
                Output::Ping { address, incarnation } => {
                    self.pinger.iter().for_each(|pinger| pinger.send_ping(&address, incarnation))
                }
                Output::Write(write) => self.disk.submit(write),
                Output::File(job) => self.queries.files.submit_work(runtime, FileWork::Job(job)),
                Output::Convert(job) => self.queries.states.submit_conversion(job),
                Output::Query { connection, request_id, body } => {
                    self.handle_query(runtime, connection, request_id, &body);
                }
            }
        }
        self.outputs = outputs;
        self.transport.flush(&mut CoreSink { runtime, inputs: &mut self.inputs, has_time: false });
    }

    fn measure_usage(&self) -> Usage {
        let (sent_bytes, written_bytes) =
            (self.transport.get_bytes_sent(), self.disk.get_bytes_written());
        measure_usage(sent_bytes, written_bytes, &self.data_directory)
    }

    fn handle_query(
        &mut self,
        runtime: &Runtime,
        connection: ConnectionId,
        request_id: RequestId,
        body: &[u8],
    ) {
        match decode_value(body) {
            Ok(Query::Usage) => {
                let answer = (self.measure_usage(), self.queries.files.find_blocked_file());
                self.inputs.answers.push((connection, request_id, encode_value(&answer).into()));
            }
            Ok(Query::UsageAndEvents(cursor)) => {
                self.storage_outage.take_if(|(time, _)| time.elapsed() >= OUTAGE_RETENTION);
                let outage = self.storage_outage.as_ref().map(|(_, message)| message);
                let usage = (self.measure_usage(), self.queries.files.find_blocked_file());
                let answer = (usage, self.table_feed.read_events(cursor), outage);
                self.inputs.answers.push((connection, request_id, encode_value(&answer).into()));
            }
            Ok(Query::Application(body)) => {
                let query = ApplicationQuery { connection, request_id, body };
                if self.queries.application.try_send(query).is_err() {
                    tracing::warn!("dropped a query: the App::on_query function is not keeping up");
                }
            }
            Ok(Query::ProcessCheck) => {
                let query = ApplicationQuery { connection, request_id, body: Vec::new() };
                if self.queries.process_checks.try_send(query).is_err() {
                    tracing::warn!("dropped a process check, because earlier ones have not ended");
                }
            }
            Ok(Query::CheckExtents(file, extents)) => {
                let check = FileWork::Check { connection, request_id, file, extents };
                self.queries.files.submit_work(runtime, check);
            }
            Ok(Query::State(query)) => {
                if !self.queries.states.try_submit_query(connection, request_id, query) {
                    self.inputs.answers.push((connection, request_id, Bytes::new()));
                }
            }
            Ok(Query::ReplaceEvents) => {
                self.queries.replay_checks.suspend_events();
                let Ok(mut state) = runtime.lock_state() else { return };
                let answer = encode_value(&Ok::<_, String>(state.core.save_filtered_actors()));
                self.inputs.answers.push((connection, request_id, answer.into()));
            }
            Ok(Query::StorageOutage(message)) => {
                self.storage_outage = Some((Instant::now(), message));
                self.inputs.answers.push((connection, request_id, Bytes::new()));
            }
            Err(error) => tracing::warn!(%error, "dropped a query"),
        }
    }
}

impl Inputs {
    fn is_empty(&self) -> bool {
        self.events.is_empty() && self.answers.is_empty()
    }

    fn deliver_to(&mut self, core: &mut Core) {
        self.spent_frames.drain(..).for_each(|frame| core.recycle_frame(frame));
        self.needs_full_flush |= !self.answers.is_empty();
        for event in self.events.drain(..) {
            if let NetworkEvent::Drained { connection, byte_count } = event {
                self.needs_full_flush |= core.handle_drained(connection, byte_count);
            } else {
                self.needs_full_flush |= !matches!(
                    event,
                    NetworkEvent::Connected { .. } | NetworkEvent::Receiving { .. }
                );
                core.handle_network_event(event);
            }
        }
        for (connection, request_id, body) in self.answers.drain(..) {
            core.answer_query(connection, request_id, body);
        }
    }
}

impl EventSink for CoreSink<'_> {
    fn handle_event(&mut self, event: NetworkEvent) {
        self.inputs.events.push(event);
    }

    fn handle_frames<'a>(
        &mut self,
        connection: ConnectionId,
        frames: impl Iterator<Item = FrameBytes<'a>>,
    ) {
        // The node is stopping, and the core gets no later input either.
        let Ok(mut state) = self.runtime.lock_state() else { return };
        if !mem::replace(&mut self.has_time, true) {
            state.core.set_time(self.runtime.clock.get_now());
        }
        self.inputs.deliver_to(&mut state.core);
        frames.for_each(|frame| state.core.handle_frame(connection, frame));
    }

    fn recycle_frame(&mut self, frame: Frame) {
        self.inputs.spent_frames.push(frame);
    }
}
