//! One exchange between the core and the sockets and disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seqmail_core::format::client::RequestId;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::ConnectionId;
use seqmail_core::io::NetworkEvent;
use seqmail_core::node::Output;

use super::NodeError;
use super::creation::CreationFeed;
use super::queries::{ApplicationQuery, QueryQueue, measure_usage};
use super::runtime::{Runtime, StateGuard, Stopped};
use crate::Usage;
use crate::disk::Disk;
use crate::events::TableFeed;
use crate::query::{OUTAGE_RETENTION, Query};
use crate::transport::Transport;

/// Timers are due by the wall clock, which can step during a poll.
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// Everything that one thread at a time needs for an I/O pass.
pub(super) struct Io {
    transport: Transport,
    disk: Disk,
    data_directory: PathBuf,
    queries: QueryQueue,
    table_feed: TableFeed,
    creation_feed: CreationFeed,
    storage_outage: Option<(Instant, String)>,
    outputs: Vec<Output>,
    events: Vec<NetworkEvent>,
    answers: Vec<(ConnectionId, RequestId, Bytes)>,
}

impl Io {
    pub fn new(
        transport: Transport,
        disk: Disk,
        data_directory: PathBuf,
        queries: QueryQueue,
        table_feed: TableFeed,
        creation_feed: CreationFeed,
    ) -> Self {
        Self {
            transport,
            disk,
            data_directory,
            queries,
            table_feed,
            creation_feed,
            storage_outage: None,
            outputs: vec![],
            events: vec![],
            answers: vec![],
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
        if !timeout.is_zero() && self.has_inputs() {
            // Writes report their progress, which the core must see before the poll may block.
            // Doing that here saves a poll that would find nothing.
            let mut state = runtime.lock_state()?;
            self.deliver_inputs(&mut state);
            timeout = self.execute_outputs(runtime, state);
        }
        if self.has_inputs() {
            timeout = Duration::ZERO;
        }
        (self.transport.poll(Some(timeout), &mut self.events))
            .map_err(|error| runtime.fail(NodeError::Network(error)))?;
        let completion = (self.disk.poll_completion().transpose())
            .map_err(|error| runtime.fail(NodeError::Disk(error)))?;

        let mut state = runtime.lock_state()?;
        state.is_poll_blocking = false;
        state.core.set_time(runtime.clock.get_now());
        self.deliver_inputs(&mut state);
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
        state.is_poll_blocking = deadline.is_some();
        let cleared_crashes = state.core.take_cleared_crashes();
        drop(state);
        cleared_crashes.iter().for_each(|crash| runtime.markers.remove_crash(crash));

        let mut outputs = std::mem::take(&mut self.outputs);
        for output in outputs.drain(..) {
            match output {
                Output::Network(command) => self.transport.execute(command),
                Output::Write(write) => self.disk.submit(write),
                Output::Query { connection, request_id, body } => {
                    self.handle_query(connection, request_id, &body);
                }
            }
        }
        self.outputs = outputs;
        self.transport.flush(&mut self.events);
        deadline.map_or(Duration::ZERO, |deadline| {
            (deadline - runtime.clock.get_monotonic()).min(MAX_POLL_TIMEOUT)
        })
    }

    fn has_inputs(&self) -> bool {
        !self.events.is_empty() || !self.answers.is_empty()
    }

    fn deliver_inputs(&mut self, state: &mut StateGuard<'_>) {
        for event in self.events.drain(..) {
            state.core.handle_network_event(event);
        }
        for (connection, request_id, body) in self.answers.drain(..) {
            state.core.answer_query(connection, request_id, body);
        }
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
                self.answers.push((connection, request_id, encode_value(&usage).into()));
            }
            Ok(Query::UsageAndEvents(cursor)) => {
                self.storage_outage.take_if(|(time, _)| time.elapsed() >= OUTAGE_RETENTION);
                let outage = self.storage_outage.as_ref().map(|(_, message)| message);
                let answer = (self.measure_usage(), self.table_feed.read_events(cursor), outage);
                self.answers.push((connection, request_id, encode_value(&answer).into()));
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
            Ok(Query::StorageOutage(message)) => {
                self.storage_outage = Some((Instant::now(), message));
                self.answers.push((connection, request_id, Bytes::new()));
            }
            Err(error) => tracing::warn!(%error, "dropped a query"),
        }
    }
}
