//! One exchange between the core and the sockets and disk.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seqmail_core::format::client::RequestId;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::ConnectionId;
use seqmail_core::io::NetworkEvent;
use seqmail_core::node::Output;
use seqmail_core::time::Instant;

use super::NodeError;
use super::queries::{ApplicationQuery, QueryQueue, measure_usage};
use super::runtime::{Runtime, StateGuard, Stopped};
use crate::disk::Disk;
use crate::query::Query;
use crate::transport::Transport;

/// Timers are due by the wall clock, which can step during a poll.
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// Everything that one thread at a time needs for an I/O pass.
pub(super) struct Io {
    transport: Transport,
    disk: Disk,
    data_directory: PathBuf,
    queries: QueryQueue,
    outputs: Vec<Output>,
    events: Vec<NetworkEvent>,
    answers: Vec<(ConnectionId, RequestId, Bytes)>,
}

/// Until when a pass may wait. The default is not at all.
#[derive(Clone, Copy, Default)]
struct Deadlines {
    flush_at: Instant,
    /// Before this, only the disk ends the wait.
    read_at: Instant,
}

impl Io {
    pub fn new(
        transport: Transport,
        disk: Disk,
        data_directory: PathBuf,
        queries: QueryQueue,
    ) -> Self {
        Self {
            transport,
            disk,
            data_directory,
            queries,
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
        runtime: &'a Runtime,
        mut state: StateGuard<'a>,
    ) -> Result<StateGuard<'a>, Stopped> {
        state.core.set_time(runtime.clock.get_now());
        let mut deadlines = self.execute_outputs(state);
        if deadlines.flush_at > runtime.clock.get_monotonic() && self.has_inputs() {
            // Writes report their progress, which the core must see before the poll may block.
            // Doing that here saves a poll that would find nothing.
            let mut state = runtime.lock_state()?;
            self.deliver_inputs(&mut state);
            deadlines = self.execute_outputs(state);
        }
        if self.has_inputs() {
            deadlines = Deadlines::default();
        }
        let has_synced = self.wait_for_input(runtime, deadlines)?;

        let mut state = runtime.lock_state()?;
        state.is_poll_blocking = false;
        state.core.set_time(runtime.clock.get_now());
        self.deliver_inputs(&mut state);
        self.transport.adopt_connections(|| state.core.accept_connection());
        if has_synced {
            state.core.handle_journal_synced();
        }
        Ok(state)
    }

    /// Returns whether the journal write has completed.
    fn wait_for_input(&mut self, runtime: &Runtime, deadlines: Deadlines) -> Result<bool, Stopped> {
        let get_timeout =
            |deadline: Instant| (deadline - runtime.clock.get_monotonic()).min(MAX_POLL_TIMEOUT);
        let poll_disk = |timeout| match self.disk.poll_completion(timeout) {
            Some(Err(error)) => Err(runtime.fail(NodeError::Disk(error))),
            completion => Ok(completion.is_some()),
        };
        let read_delay = get_timeout(deadlines.read_at.min(deadlines.flush_at));
        let has_synced =
            !read_delay.is_zero() && !self.transport.has_queued_work() && poll_disk(read_delay)?;
        let timeout = if has_synced { Duration::ZERO } else { get_timeout(deadlines.flush_at) };
        (self.transport.poll(Some(timeout), &mut self.events))
            .map_err(|error| runtime.fail(NodeError::Network(error)))?;
        Ok(has_synced || poll_disk(Duration::ZERO)?)
    }

    /// Releases the lock before any I/O.
    fn execute_outputs(&mut self, mut state: StateGuard<'_>) -> Deadlines {
        state.core.flush();
        self.outputs.extend(std::iter::from_fn(|| state.core.poll_output()));
        let deadlines = (!state.must_skip_poll()).then(|| Deadlines {
            flush_at: state.core.get_deadline(),
            // Other threads can interrupt a poll, but not the wait before it.
            read_at: if state.scheduler.get_busy_count() == 1 && !state.scheduler.has_global_lock()
            {
                state.core.get_read_deadline()
            } else {
                Instant(0)
            },
        });
        state.is_poll_blocking = deadlines.is_some();
        drop(state);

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
        deadlines.unwrap_or_default()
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

    fn handle_query(&mut self, connection: ConnectionId, request_id: RequestId, body: &[u8]) {
        match decode_value(body) {
            Ok(Query::Usage) => {
                let usage = measure_usage(
                    self.transport.get_bytes_sent(),
                    self.disk.get_bytes_written(),
                    &self.data_directory,
                );
                self.answers.push((connection, request_id, encode_value(&usage).into()));
            }
            Ok(Query::Application(body)) => {
                if self.queries.try_send(ApplicationQuery { connection, request_id, body }).is_err()
                {
                    tracing::warn!("dropped a query: the App::on_query function is not keeping up");
                }
            }
            Err(error) => tracing::warn!(%error, "dropped a query"),
        }
    }
}
