//! One exchange between the core and the sockets and disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seqmail_core::format::client::RequestId;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::ConnectionId;
use seqmail_core::io::{Frame, FrameBytes, NetworkEvent};
use seqmail_core::node::{Node as Core, Output};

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
}

/// What waits for the node's lock.
#[derive(Default)]
struct Inputs {
    events: Vec<NetworkEvent>,
    spent_frames: Vec<Frame>,
    answers: Vec<(ConnectionId, RequestId, Bytes)>,
}

/// Locks the core for the frames of each read, and lets other reports wait.
struct CoreSink<'a> {
    runtime: &'a Runtime,
    inputs: &'a mut Inputs,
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
        }
    }

    pub fn get_waker(&self) -> Arc<mio::Waker> {
        self.transport.get_waker()
    }

    /// Executes the core's outputs, waits for input unless a turn is ready, and feeds it to the core.
    pub fn run_pass<'a>(
        &mut self,
        runtime: &'a Arc<Runtime>,
        mut state: StateGuard<'a>,
    ) -> Result<StateGuard<'a>, Stopped> {
        state.core.set_time(runtime.clock.get_now());
        let mut timeout = self.execute_outputs(runtime, state);
        // Writes report their progress, which the core must see before the poll may block.
        if !timeout.is_zero() && !self.inputs.is_empty() {
            let mut state = runtime.lock_state()?;
            if self.inputs.deliver_to(&mut state.core) {
                timeout = self.execute_outputs(runtime, state);
            }
        }
        if !self.inputs.is_empty() {
            timeout = Duration::ZERO;
        }
        let output_end = runtime.clock.get_monotonic();
        (self.transport.poll(Some(timeout), &mut CoreSink { runtime, inputs: &mut self.inputs }))
            .map_err(|error| runtime.fail(NodeError::Network(error)))?;
        let completion = (self.disk.poll_completion().transpose())
            .map_err(|error| runtime.fail(NodeError::Disk(error)))?;

        let mut state = runtime.lock_state()?;
        state.is_poll_blocking = false;
        state.core.record_output_end(output_end);
        state.core.set_time(runtime.clock.get_now());
        self.inputs.deliver_to(&mut state.core);
        self.pinger.iter().flat_map(Pinger::iter_pongs).for_each(|it| state.core.handle_pong(it));
        self.transport.adopt_connections(|| state.core.accept_connection());
        if completion.is_some() {
            state.core.handle_journal_synced();
        }
        Ok(state)
    }

    /// Releases the lock before any I/O. Returns how long a poll may wait.
    fn execute_outputs(&mut self, runtime: &Arc<Runtime>, mut state: StateGuard<'_>) -> Duration {
        state.core.flush();
        self.table_feed.publish_table(&state.core);
        self.creation_feed.publish_creation(&state.core);
        self.outputs.extend(std::iter::from_fn(|| state.core.poll_output()));
        state.scheduler.is_saturated =
            self.transport.poll_saturation(std::mem::take(&mut state.loan_time));
        if state.is_lending() {
            let ready_count = state.core.count_ready_shards();
            state.scheduler.dispatch_loans(ready_count);
            runtime.wake_workers(&mut state);
        }
        let deadline = (!state.must_skip_poll()).then(|| state.core.get_deadline());
        self.transport.allow_deferral(state.core.is_awaiting_many_frames());
        state.is_poll_blocking = deadline.is_some();
        let cleared_crashes = state.core.take_cleared_crashes();
        drop(state);
        cleared_crashes.iter().for_each(|crash| runtime.markers.remove_crash(crash));

        let mut outputs = std::mem::take(&mut self.outputs);
        for output in outputs.drain(..) {
            match output {
                Output::Network(command) => self.transport.execute(command),
                Output::Ping { address, incarnation } => {
                    self.pinger.iter().for_each(|pinger| pinger.send_ping(&address, incarnation))
                }
                Output::Write(write) => self.disk.submit(write),
                // The thread ends only when the node stops.
                Output::File(job) => drop(self.queries.files.send(FileWork::Job(job))),
                Output::Convert(job) => drop(self.queries.files.send(FileWork::Convert(job))),
                Output::Query { connection, request_id, body } => {
                    self.handle_query(connection, request_id, &body);
                }
            }
        }
        self.outputs = outputs;
        self.transport.flush(&mut CoreSink { runtime, inputs: &mut self.inputs });
        deadline.map_or(Duration::ZERO, |deadline| {
            (deadline - runtime.clock.get_monotonic()).min(MAX_POLL_TIMEOUT)
        })
    }

    fn measure_usage(&self) -> Usage {
        let (sent_bytes, written_bytes) =
            (self.transport.get_bytes_sent(), self.disk.get_bytes_written());
        measure_usage(sent_bytes, written_bytes, &self.data_directory)
    }

    fn handle_query(&mut self, connection: ConnectionId, request_id: RequestId, body: &[u8]) {
        match decode_value(body) {
            Ok(Query::Usage) => {
                let usage = self.measure_usage();
                self.inputs.answers.push((connection, request_id, encode_value(&usage).into()));
            }
            Ok(Query::UsageAndEvents(cursor)) => {
                self.storage_outage.take_if(|(time, _)| time.elapsed() >= OUTAGE_RETENTION);
                let outage = self.storage_outage.as_ref().map(|(_, message)| message);
                let answer = (self.measure_usage(), self.table_feed.read_events(cursor), outage);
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
                drop(self.queries.files.send(check));
            }
            Ok(Query::CheckReplay(group, state)) => {
                let check = FileWork::CheckReplay { connection, request_id, group, state };
                drop(self.queries.files.send(check));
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

    /// Returns whether any input can give the core work.
    fn deliver_to(&mut self, core: &mut Core) -> bool {
        self.spent_frames.drain(..).for_each(|frame| core.recycle_frame(frame));
        let mut is_flush_due = !self.answers.is_empty();
        for event in self.events.drain(..) {
            if let NetworkEvent::Drained { connection, byte_count } = event {
                is_flush_due |= core.handle_drained(connection, byte_count);
            } else {
                core.handle_network_event(event);
                is_flush_due = true;
            }
        }
        for (connection, request_id, body) in self.answers.drain(..) {
            core.answer_query(connection, request_id, body);
        }
        is_flush_due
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
        state.is_poll_blocking = false;
        state.core.set_time(self.runtime.clock.get_now());
        self.inputs.deliver_to(&mut state.core);
        frames.for_each(|frame| state.core.handle_frame(connection, frame));
    }

    fn recycle_frame(&mut self, frame: Frame) {
        self.inputs.spent_frames.push(frame);
    }
}
