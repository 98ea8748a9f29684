//! Framed, mutually authenticated connections on one readiness loop.
//!
//! Connections take turns: each gets one read or one write of bounded size, then goes to the back
//! of its queue. Bulk work runs in short slices, behind the urgent work, because a node that sends or
//! receives a round is also the backup or witness of a later node. `journal/design/transport.md` has the measurements behind the design.

mod admission;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) mod buffered_session;
mod close_on_fork;
mod dialer;
mod event_sink;
pub(crate) mod framing;
mod job_pool;
mod listener;
mod offload;
mod packet_loss;
mod ping;
mod poller;
mod records;
mod redirects;
pub(crate) mod resolver;
mod saturation;
mod session;
mod setup;
mod socket_options;
mod stream;
#[cfg(test)]
mod tests;
pub mod tls;
mod work_queue;

/// What `job_pool` is built on. Its tests in `seqmail-model` substitute their own.
mod sync {
    pub use std::sync::{Arc, Condvar, Mutex, MutexGuard};
    pub use std::thread;
}

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Token, Waker};
use rustc_hash::FxHashMap;
use seqmail_core::id::ConnectionId;
use seqmail_core::io::{CloseReason, NetworkCommand, NetworkEvent};
use slab::Slab;

pub(crate) use self::close_on_fork::CloseOnFork;
use self::dialer::Dialer;
pub use self::event_sink::EventSink;
use self::framing::FrameQueue;
use self::job_pool::JobPool;
use self::listener::Listener;
pub use self::listener::bind_listener;
use self::offload::{Exchange, read_cpu_time};
pub(crate) use self::packet_loss::SegmentTotals;
pub(crate) use self::ping::Pinger;
use self::poller::Poller;
pub(crate) use self::redirects::Redirects;
use self::resolver::{Resolver, prefetch_addresses};
use self::saturation::Saturation;
use self::setup::Limits;
use self::stream::{Readiness, Scratch, Stream};
use self::tls::TlsConfig;
use self::work_queue::{Priority, WorkQueue};
use crate::cluster_file::ClusterFile;

/// After this long, `poll` and `flush` leave the remaining work to the next `poll`.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// How long bulk work delays urgent work, and the reverse, unless either is saturated.
const BULK_SLICE: Duration = Duration::from_micros(250);
/// The peers wait for this node's frames, whereas its input is of no use until it is complete.
const BULK_WRITES_PER_READ: usize = 8;

/// The capacity, in elements, that a connection's empty queues keep after a burst.
const MAX_IDLE_CAPACITY: usize = 256;

// Every other token is an index into `Transport::connections`.
const WAKER_TOKEN: Token = Token(usize::MAX - 1);
const LISTENER_TOKEN: Token = Token(usize::MAX - 2);

/// Executes `NetworkCommand`s and reports `NetworkEvent`s. Only `poll` blocks.
pub struct Transport {
    poller: Poller,
    /// Empty between two calls.
    ready_tokens: Vec<(Token, Readiness)>,
    waker: Arc<Waker>,
    listener: Option<Listener>,
    resolver: Resolver,
    redirects: Redirects,
    tls_config: TlsConfig,
    limits: Limits,
    connections: Slab<Connection>,
    indexes: FxHashMap<ConnectionId, usize>,
    read_queue: WorkQueue,
    write_queue: WorkQueue,
    bulk_waiting_since: Instant,
    bulk_write_count: usize,
    /// The deadlines of the dialed connections that have not finished their handshake.
    outbound_deadlines: BTreeSet<(Instant, usize)>,
    /// The same for accepted connections, which also orders them by age.
    inbound_deadlines: BTreeSet<(Instant, usize)>,
    /// Accepted connections that have finished their handshake and wait for an id.
    unadopted: Vec<usize>,
    scratch: Scratch,
    bytes_sent: u64,
    saturation: Saturation,
    /// Exists while connections may be lent, or are.
    pool: Option<JobPool<Exchange>>,
}

impl Transport {
    /// Waits for the first lookup of each host of `cluster`. Also raises the process's soft limit on
    /// open files to its hard limit.
    pub fn new(cluster: &ClusterFile, listener: Option<std::net::TcpListener>) -> io::Result<Self> {
        if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
            tracing::debug!(%error, "cannot raise the limit on open files");
        }
        let descriptor_limit = rlimit::Resource::NOFILE.get_soft()?;
        let poller = Poller::new()?;
        let waker = Arc::new(Waker::new(poller.get_registry(), WAKER_TOKEN)?);
        let listener =
            listener.map(|socket| Listener::new(socket, poller.get_registry(), LISTENER_TOKEN));
        let listener = listener.transpose()?;
        prefetch_addresses(cluster.iter_current_addresses());
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Self {
            poller,
            ready_tokens: Vec::new(),
            resolver: Resolver::new(waker.clone()),
            waker,
            listener,
            redirects: cluster.get_redirects().clone(),
            tls_config: cluster.get_tls_config().clone(),
            limits: Limits::new(descriptor_limit.try_into().unwrap_or(usize::MAX)),
            connections: Slab::new(),
            indexes: FxHashMap::default(),
            read_queue: WorkQueue::default(),
            write_queue: WorkQueue::default(),
            bulk_waiting_since: Instant::now(),
            bulk_write_count: 0,
            outbound_deadlines: BTreeSet::new(),
            inbound_deadlines: BTreeSet::new(),
            unadopted: Vec::new(),
            scratch: Scratch::default(),
            bytes_sent: 0,
            saturation: Saturation::new(core_count, Instant::now(), read_cpu_time()),
            pool: None,
        })
    }

    /// Makes the current or next `poll` return, from any thread.
    pub fn get_waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// The bytes written to sockets, TLS overhead included.
    pub fn get_bytes_sent(&self) -> u64 {
        self.bytes_sent
    }

    /// Says how late `poll` may report the input of deferrable connections, in whole milliseconds.
    pub fn set_deferral_time(&mut self, duration: Duration) {
        self.poller.deferral_time = duration;
    }

    /// `Close` takes effect at once. Other commands are queued for the next `flush` or `poll`.
    pub fn execute(&mut self, command: NetworkCommand) {
        match command {
            NetworkCommand::Connect { connection, address } => {
                self.open_connection(connection, &address)
            }
            NetworkCommand::Send { connection, frame } => {
                if let Some(&index) = self.indexes.get(&connection) {
                    self.connections[index].outgoing.push_frame(frame);
                    self.schedule_connection(index);
                }
            }
            NetworkCommand::SetDeferrable { connection, is_deferrable } => {
                if let Some(&index) = self.indexes.get(&connection) {
                    self.connections[index].is_deferrable = is_deferrable;
                    self.schedule_write(index);
                }
            }
            NetworkCommand::Close { connection } => {
                if let Some(index) = self.indexes.remove(&connection) {
                    self.close_connection(index);
                }
            }
        }
    }

    /// Writes to every connection that has urgent frames: once, and more while `TIME_SLICE` lasts.
    pub fn flush(&mut self, events: &mut impl EventSink) {
        for _ in 0..self.write_queue.get_length(Priority::Urgent) {
            self.write_next(Priority::Urgent, events);
        }
        let mut end = None;
        while self.write_queue.get_length(Priority::Urgent) > 0
            && Instant::now() < *end.get_or_insert_with(|| Instant::now() + TIME_SLICE)
        {
            self.write_next(Priority::Urgent, events);
        }
    }

    /// Waits up to `timeout`, rounded up to a millisecond, unless work is pending. Then accepts,
    /// reads and writes for a short time. It may return early and without events.
    pub fn poll(
        &mut self,
        timeout: Option<Duration>,
        events: &mut impl EventSink,
    ) -> io::Result<()> {
        let timeout = timeout.into_iter().chain(self.get_max_wait()).min();
        let wait_start = Instant::now();
        let start = self.poller.wait(wait_start, timeout)?;
        if timeout != Some(Duration::ZERO) {
            self.saturation.blocked_time += start - wait_start;
            self.bulk_waiting_since = start;
        }
        let is_woken = self.handle_readiness(start);
        self.take_back_connections(start, events);
        self.update_pool(start);
        while let Some(resolution) = self.resolver.poll_resolution() {
            self.handle_resolution(resolution, events);
        }
        let has_urgent_input = is_woken || self.read_queue.get_length(Priority::Urgent) > 0;
        let mut now = self.run_urgent_work(start, events);
        let bulk_wait = now - self.bulk_waiting_since;
        if !has_urgent_input || bulk_wait >= BULK_SLICE {
            now = self.run_bulk_work(now, bulk_wait.clamp(BULK_SLICE, TIME_SLICE), events);
            self.bulk_waiting_since = now;
        }
        self.handle_timeouts(now, events);
        Ok(())
    }

    /// Whether the next `poll` has something to read or write.
    pub fn has_queued_work(&self) -> bool {
        !self.read_queue.is_empty() || !self.write_queue.is_empty()
    }

    /// Whether a socket has room for a queued bulk frame.
    pub fn has_bulk_write(&self) -> bool {
        self.write_queue.get_length(Priority::Bulk) > 0
    }

    /// Calls `allocate_id` for each inbound connection that has finished its handshake. Call it
    /// after `poll`. The connection's frames start with the next `poll`, which then does not block.
    pub fn adopt_connections(&mut self, mut allocate_id: impl FnMut() -> ConnectionId) {
        while let Some(index) = self.unadopted.pop() {
            let id = allocate_id();
            self.connections[index].id = Some(id);
            self.indexes.insert(id, index);
            self.schedule_connection(index);
        }
    }

    /// Returns the time at which it has ended.
    fn run_urgent_work(&mut self, start: Instant, events: &mut impl EventSink) -> Instant {
        let mut now = start;
        while now < start + TIME_SLICE {
            let is_accept_due = self.get_accept_deadline().is_some_and(|deadline| deadline <= now);
            let listener = self.listener.as_mut().filter(|_| is_accept_due);
            let socket = listener.and_then(|listener| listener.accept_socket(now));
            let has_accepted = socket.is_some();
            if let Some(socket) = socket
                && let Err(reason) = self.start_inbound(socket, now, events)
            {
                tracing::debug!(?reason, "cannot set up an inbound connection");
            }
            let has_read = self.read_next(Priority::Urgent, now, events);
            if !(self.write_next(Priority::Urgent, events) || has_read || has_accepted) {
                break;
            }
            now = Instant::now();
        }
        now
    }

    /// Returns the time at which it has ended.
    fn run_bulk_work(
        &mut self,
        start: Instant,
        duration: Duration,
        events: &mut impl EventSink,
    ) -> Instant {
        let mut now = start;
        while now < start + duration {
            let has_written = self.write_next(Priority::Bulk, events);
            self.bulk_write_count += usize::from(has_written);
            let may_read =
                !has_written || self.bulk_write_count.is_multiple_of(BULK_WRITES_PER_READ);
            if !((may_read && self.read_next(Priority::Bulk, now, events)) || has_written) {
                break;
            }
            now = Instant::now();
        }
        now
    }

    fn get_max_wait(&self) -> Option<Duration> {
        if self.has_queued_work() {
            return Some(Duration::ZERO);
        }
        let handshake_deadline = self.get_first_deadline().map(|(deadline, _)| deadline);
        let deadline = handshake_deadline.into_iter().chain(self.get_accept_deadline()).min()?;
        Some(deadline.saturating_duration_since(Instant::now()))
    }

    /// Only records readiness. No connection closes here, so no event reaches a reused index.
    /// Returns whether the waker was called.
    fn handle_readiness(&mut self, now: Instant) -> bool {
        let mut ready_tokens = std::mem::take(&mut self.ready_tokens);
        ready_tokens.extend(self.poller.iter_events().map(|event| (event.token(), event.into())));
        let is_woken = ready_tokens.iter().any(|(token, _)| *token == WAKER_TOKEN);
        for (token @ Token(index), new_readiness) in ready_tokens.drain(..) {
            if let (LISTENER_TOKEN, Some(listener)) = (token, &mut self.listener) {
                listener.handle_event(now);
            } else if let Some(connection) = self.connections.get_mut(index) {
                match &mut connection.state {
                    State::Connected(stream) => {
                        stream.add_readiness(new_readiness);
                        self.schedule_connection(index);
                    }
                    State::Lent { readiness, .. } => readiness.merge(new_readiness),
                    State::Resolving { .. } | State::Dialing(_) => self.schedule_write(index),
                }
            }
        }
        self.ready_tokens = ready_tokens;
        is_woken
    }

    /// Returns false if no connection has `priority`.
    fn read_next(&mut self, priority: Priority, now: Instant, events: &mut impl EventSink) -> bool {
        let Some(index) = self.read_queue.pop(priority) else { return false };
        self.try_lend_connection(index);
        if let State::Connected(stream) = &mut self.connections[index].state {
            let result = stream.read_batch(&mut self.scratch);
            self.finish_read(index, result, now, events);
        }
        true
    }

    /// Reports the frames that reads have completed, and their `result`.
    fn finish_read(
        &mut self,
        index: usize,
        result: Result<bool, CloseReason>,
        now: Instant,
        events: &mut impl EventSink,
    ) {
        let connection = &mut self.connections[index];
        let frames = &mut self.scratch.received_frames;
        if let Some(id) = connection.id {
            let earlier_frames = std::mem::take(&mut connection.incoming);
            if !earlier_frames.is_empty() || !frames.is_empty() {
                let earlier_frames = earlier_frames.iter().map(Into::into);
                events.handle_frames(id, earlier_frames.chain(frames.iter_frames()));
            }
            frames.clear();
            if result == Ok(true) {
                events.handle_event(NetworkEvent::Receiving { connection: id });
            }
        } else {
            frames.move_frames(&mut connection.incoming);
        }
        if let Err(reason) = result {
            return self.fail_connection(index, reason, events);
        }
        if let Some(read_time) = &mut connection.inbound_read_time {
            *read_time = now;
        }
        if connection.deadline.is_some()
            && matches!(&connection.state, State::Connected(stream) if !stream.is_handshaking())
        {
            if connection.id.is_none() {
                connection.inbound_read_time = Some(now);
                self.unadopted.push(index);
            }
            self.set_deadline(index, None);
        }
        self.schedule_connection(index);
    }

    /// Returns false if no connection has `priority`.
    fn write_next(&mut self, priority: Priority, events: &mut impl EventSink) -> bool {
        let Some(index) = self.write_queue.pop(priority) else { return false };
        self.try_lend_connection(index);
        match self.advance_dial(index, events).and_then(|()| self.write_connection(index, events)) {
            Ok(()) => self.schedule_connection(index),
            Err(reason) => self.fail_connection(index, reason, events),
        }
        true
    }

    fn write_connection(
        &mut self,
        index: usize,
        events: &mut impl EventSink,
    ) -> Result<(), CloseReason> {
        let connection = &mut self.connections[index];
        if let State::Connected(stream) = &mut connection.state {
            stream.set_deferrable(&self.poller, Token(index), connection.is_deferrable)?;
        }
        if let Connection { state: State::Connected(stream), outgoing, .. } = connection
            && stream.can_write(outgoing)
        {
            let result = stream.write_batch(outgoing, &mut self.scratch);
            self.scratch.spent_frames.drain(..).for_each(|frame| events.recycle_frame(frame));
            self.bytes_sent += result? as u64;
            connection.report_drained(events);
        }
        Ok(())
    }

    /// Writes what the socket takes without blocking, and closes it. A lent one must return first.
    fn close_connection(&mut self, index: usize) {
        let Connection { state, outgoing, .. } = &mut self.connections[index];
        if let State::Lent { is_closed, .. } = state {
            *is_closed = true;
            return;
        }
        while let State::Connected(stream) = state
            && stream.can_write(outgoing)
            && let Ok(byte_count) = stream.write_batch(outgoing, &mut self.scratch)
        {
            self.bytes_sent += byte_count as u64;
        }
        self.scratch.spent_frames.clear();
        self.remove_connection(index);
    }

    /// Queues the connection for each direction in which it can make progress.
    fn schedule_connection(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        let State::Connected(stream) = &connection.state else { return };
        let can_read = match connection.id {
            Some(_) => stream.can_read() || !connection.incoming.is_empty(),
            None => stream.can_read() && stream.is_handshaking(),
        };
        let to_priority = |is_bulk| if is_bulk { Priority::Bulk } else { Priority::Urgent };
        if can_read {
            // Hundreds of handshakes would keep a controller member from its partners' heartbeats.
            let is_bulk = connection.is_deferrable || stream.is_handshaking();
            self.read_queue.push(index, to_priority(is_bulk));
        }
        if stream.can_write(&connection.outgoing) {
            self.write_queue.push(index, to_priority(connection.outgoing.is_bulk()));
        }
    }

    fn fail_connection(&mut self, index: usize, reason: CloseReason, events: &mut impl EventSink) {
        match self.connections[index].id {
            Some(connection) => events.handle_event(NetworkEvent::Closed { connection, reason }),
            None => tracing::debug!(?reason, "rejected an inbound connection"),
        }
        self.remove_connection(index);
    }

    /// Closes the socket, which also deregisters it, and forgets every reference to `index`.
    fn remove_connection(&mut self, index: usize) {
        self.set_deadline(index, None);
        let connection = self.connections.remove(index);
        match connection.id {
            Some(id) => drop(self.indexes.remove(&id)),
            None => self.unadopted.retain(|&other| other != index),
        }
        self.read_queue.remove(index);
        self.write_queue.remove(index);
    }
}

struct Connection {
    /// `None` for an inbound connection until it is adopted.
    id: Option<ConnectionId>,
    state: State,
    /// Set until the handshake is complete.
    deadline: Option<Instant>,
    /// The last read of an accepted connection whose handshake is complete.
    inbound_read_time: Option<Instant>,
    outgoing: FrameQueue,
    /// Frames that were received and not yet reported. They stay here until adoption, or a loan's end.
    incoming: Vec<Bytes>,
    /// Applied before the next write.
    is_deferrable: bool,
}

impl Connection {
    fn new(id: Option<ConnectionId>, state: State) -> Self {
        Self {
            id,
            state,
            deadline: None,
            inbound_read_time: None,
            outgoing: FrameQueue::default(),
            incoming: Vec::new(),
            is_deferrable: false,
        }
    }

    fn report_drained(&mut self, events: &mut impl EventSink) {
        if let (Some(connection), byte_count @ 1..) = (self.id, self.outgoing.take_drained_bytes())
        {
            events.handle_event(NetworkEvent::Drained { connection, byte_count });
        }
    }
}

enum State {
    Resolving {
        address: String,
    },
    Dialing(Dialer),
    Connected(Box<Stream>),
    /// Another thread has the stream. The fields are what has happened since.
    Lent {
        readiness: Readiness,
        is_closed: bool,
    },
}
