//! The state that callers share with the network thread, and that thread's loop.

use std::io;
use std::mem;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, TryLockError, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::Waker;
use rustc_hash::FxHashMap;
use seqmail_core::client::{
    ClientConfig, ClientCore, Event, OperationError, OperationId, Output, Reply, SendId,
    SessionError,
};
use seqmail_core::io::{NetworkCommand, NetworkEvent};
use seqmail_core::time;

use super::diagnosis::describe_shards;
use super::fence::{Fence, find_fence};
use super::inbox::Inbox;
use super::refusals::UnseenRefusals;
use super::request::Replies;
use super::send::SendSlot;
use super::{Client, ClientError, interrupt};
use crate::memory_cluster::Simulator;
use crate::transport::Transport;
use crate::{ActorId, App, ClusterFile, clock};

pub(super) struct Shared {
    pub seed_addresses: Vec<String>,
    pub actor: Option<ActorId>,
    pub fence: Option<Fence>,
    pub instance: u64,
    state: Mutex<State>,
    /// Notified after each batch of events.
    changed: Condvar,
    event_loop: EventLoop,
}

/// What polls the core.
enum EventLoop {
    Thread { waker: Arc<Waker>, origin: Instant },
    Simulator(Arc<Simulator>),
}

/// Lets a `MemoryCluster` poll a client's core.
pub(crate) struct ClientDriver(Weak<Shared>);

pub(crate) struct Poll {
    pub deadline: time::Instant,
    /// Whether a waiting call may be able to continue.
    pub has_changed: bool,
}

pub(super) struct State {
    pub core: ClientCore,
    pub timeout: Duration,
    pub backpressure_timeout: Duration,
    pub pending_sends: FxHashMap<SendId, Arc<SendSlot>>,
    pub started_send_count: u64,
    pub unseen_refusals: UnseenRefusals,
    /// See [`Client::serialize_sends`].
    pub has_serialized_sends: bool,
    pub inbox: Inbox,
    pub replies: Replies,
    /// Whether the session has ever been opened.
    pub is_open: bool,
    /// From `declare_addresses_lost`, for the `declare_lost` that follows it.
    pub declared_addresses: Vec<String>,
    session_error: Option<SessionError>,
    /// Why the thread has stopped, or must stop.
    stop_reason: Option<ClientError>,
    pub results: FxHashMap<OperationId, Result<Reply, OperationError>>,
    /// Whether the thread has been woken since it last flushed.
    is_woken: bool,
}

/// When a blocking call times out.
#[derive(Clone, Copy)]
pub(super) struct Deadline {
    operation: &'static str,
    timeout: Duration,
    start: Instant,
    /// `Shared::wait_until` starts the timeout again if it ends during the transfer of a long frame.
    allows_transfers: bool,
}

/// An operation of the core. Dropping it cancels the operation.
pub(super) struct Operation<'a> {
    shared: &'a Shared,
    pub id: OperationId,
}

pub(super) fn start_driver(
    cluster: &ClusterFile,
    application: Option<&App>,
    name: Option<&str>,
) -> Result<(Arc<Shared>, Option<JoinHandle<()>>), ClientError> {
    let convert_error = |error: io::Error| ClientError::Driver(error.to_string());
    let create = |event_loop| create_shared(cluster, application, name, event_loop);
    if let Some(simulator) = cluster.get_simulator() {
        let shared = create(EventLoop::Simulator(simulator.clone())).map_err(convert_error)?;
        simulator.add_client(ClientDriver(Arc::downgrade(&shared)))?;
        return Ok((shared, None));
    }
    let transport = Transport::new(cluster, None).map_err(convert_error)?;
    let event_loop = EventLoop::Thread { waker: transport.get_waker(), origin: Instant::now() };
    let shared = create(event_loop).map_err(convert_error)?;
    let driver = thread::Builder::new().name("seqmail-client".to_owned()).spawn({
        let shared = shared.clone();
        move || match catch_unwind(AssertUnwindSafe(|| shared.run_loop(transport))) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => shared.stop(ClientError::Driver(error.to_string())),
            Err(_) => shared.stop(ClientError::Driver("it panicked".to_owned())),
        }
    });
    Ok((shared, Some(driver.map_err(convert_error)?)))
}

fn create_shared(
    cluster: &ClusterFile,
    application: Option<&App>,
    name: Option<&str>,
    event_loop: EventLoop,
) -> io::Result<Arc<Shared>> {
    let (seed_addresses, instance) = (cluster.get_addresses().to_vec(), getrandom::u64()?);
    let config = ClientConfig {
        cluster_id: cluster.get_cluster_id(),
        application: application.map(|app| app.get_identity().to_owned()),
        name: name.map(str::to_owned),
        instance,
        seed_addresses: seed_addresses.clone(),
    };
    let (mut core, fence) =
        (ClientCore::new(config, time::Instant::default()), find_fence(cluster));
    if let Some(creation_id) = cluster.get_creation_record().get_id() {
        core.set_recorded_creation(creation_id);
    }
    if let Some(app) = application {
        core.set_formats(app.formats.clone());
    }
    if fence.is_some() {
        core.require_takeover_approval();
    }
    let state = State {
        core,
        timeout: Client::DEFAULT_TIMEOUT,
        backpressure_timeout: Client::DEFAULT_BACKPRESSURE_TIMEOUT,
        pending_sends: FxHashMap::default(),
        started_send_count: 0,
        unseen_refusals: UnseenRefusals::default(),
        has_serialized_sends: false,
        inbox: Inbox::default(),
        replies: Replies::new(getrandom::u64()?),
        is_open: false,
        declared_addresses: Vec::new(),
        session_error: None,
        stop_reason: None,
        results: FxHashMap::default(),
        is_woken: false,
    };
    Ok(Arc::new(Shared {
        seed_addresses,
        actor: name.map(ActorId::for_client),
        fence,
        instance,
        state: Mutex::new(state),
        changed: Condvar::new(),
        event_loop,
    }))
}

impl Shared {
    /// Ignores poisoning, so that callers can read `stop_reason` after a panic of the thread.
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, State>> {
        match self.state.try_lock() {
            Ok(state) => Some(state),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }

    pub fn start_deadline(&self, operation: &'static str) -> Deadline {
        Deadline::new(operation, self.lock().timeout)
    }

    /// Runs `update`, and wakes the thread if the core then has something to transmit.
    pub fn update<T>(
        &self,
        mut state: MutexGuard<'_, State>,
        update: impl FnOnce(&mut State) -> T,
    ) -> T {
        state.core.set_time(self.get_time());
        let result = update(&mut state);
        if state.core.needs_flush() && !mem::replace(&mut state.is_woken, true) {
            drop(state);
            self.wake_thread();
        }
        result
    }

    pub fn start_operation(
        &self,
        start: impl FnOnce(&mut ClientCore) -> OperationId,
    ) -> Operation<'_> {
        Operation { shared: self, id: self.update(self.lock(), |state| start(&mut state.core)) }
    }

    /// Blocks until `check` returns a value. At the deadline, `describe` gives the cause.
    pub fn wait_until<T>(
        &self,
        mut deadline: Deadline,
        mut check: impl FnMut(&mut State) -> Option<T>,
        describe: impl FnOnce(&ClientCore) -> String,
    ) -> Result<T, ClientError> {
        let mut state = self.lock();
        loop {
            if let Some(value) = check(&mut state) {
                return Ok(value);
            }
            if let Some(reason) = &state.stop_reason {
                return Err(reason.clone());
            }
            if let Some((address, failure)) = state.core.get_mismatch() {
                let (address, failure) = (address.to_owned(), failure.clone());
                return Err(ClientError::Node { address, failure });
            }
            let remaining = deadline.get_remaining();
            if !remaining.is_zero() {
                state = self.wait_for_change(state, remaining)?;
            } else if deadline.allows_transfers
                && !deadline.timeout.is_zero()
                && state.core.is_transferring()
            {
                deadline.start = clock::get_instant();
            } else {
                return Err(deadline.build_error(describe(&state.core)));
            }
        }
    }

    /// Like `wait_until`, for a condition that depends on the session and fails with it.
    pub fn wait_on_session<T>(
        &self,
        deadline: Deadline,
        mut check: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<T, ClientError> {
        let actor = self.actor.ok_or(ClientError::Anonymous)?;
        let check = |state: &mut State| match check(state) {
            Some(value) => Some(Ok(value)),
            None => state.session_error.clone().map(|error| Err(error.into())),
        };
        self.wait_until(deadline, check, |core| {
            let shard = core.get_table().map(|table| table.shard_map.get_shard(actor));
            describe_shards(core, shard.as_slice(), &self.seed_addresses)
        })?
    }

    /// Locks the state once `can_send` holds, or after the timeout, when the core refuses the send.
    pub fn lock_for_send(
        &self,
        can_send: impl Fn(&mut State) -> bool,
    ) -> Result<MutexGuard<'_, State>, ClientError> {
        self.actor.ok_or(ClientError::Anonymous)?;
        let mut state = self.lock();
        let mut deadline = None;
        loop {
            state.check_session()?;
            if can_send(&mut state) {
                return Ok(state);
            }
            let deadline = deadline.get_or_insert_with(|| Deadline::new("send", state.timeout));
            let remaining = deadline.get_remaining();
            if remaining.is_zero() {
                return Ok(state);
            }
            state = self.wait_for_change(state, remaining)?;
        }
    }

    /// Stops the thread, and fails every waiting call with `reason`.
    pub fn stop(&self, reason: ClientError) {
        self.lock().stop_reason.get_or_insert(reason);
        self.changed.notify_all();
        self.wake_thread();
    }

    pub fn is_simulated(&self) -> bool {
        matches!(self.event_loop, EventLoop::Simulator(_))
    }

    pub fn sleep(&self, duration: Duration) -> Result<(), ClientError> {
        if !self.is_simulated() {
            thread::sleep(duration);
            return Ok(());
        }
        let deadline = Deadline::new("sleep", duration);
        while let Some(remaining) = Some(deadline.get_remaining()).filter(|it| !it.is_zero()) {
            drop(self.wait_for_change(self.lock(), remaining)?);
        }
        Ok(())
    }

    fn wait_for_change<'a>(
        &'a self,
        state: MutexGuard<'a, State>,
        timeout: Duration,
    ) -> Result<MutexGuard<'a, State>, ClientError> {
        if interrupt::is_check_due() {
            drop(state);
            let is_interrupted = interrupt::check_interrupted();
            return if is_interrupted { Err(ClientError::Interrupted) } else { Ok(self.lock()) };
        }
        let timeout = interrupt::limit_sleep(timeout);
        if let EventLoop::Simulator(simulator) = &self.event_loop {
            drop(state);
            return simulator.wait_for_change(timeout).map(|()| self.lock());
        }
        Ok(self.changed.wait_timeout(state, timeout).unwrap_or_else(PoisonError::into_inner).0)
    }

    /// Returns `None` unless the cluster is simulated, and has a timer or a step for a later time.
    pub fn find_simulated_wakeup(&self) -> Result<Option<Duration>, ClientError> {
        match &self.event_loop {
            EventLoop::Simulator(simulator) => simulator.find_next_wakeup(),
            EventLoop::Thread { .. } => Ok(None),
        }
    }

    fn wake_thread(&self) {
        if let EventLoop::Thread { waker, .. } = &self.event_loop {
            waker.wake().expect("a write to the poll's own event descriptor succeeds");
        }
    }

    fn get_time(&self) -> time::Instant {
        match &self.event_loop {
            EventLoop::Thread { origin, .. } => time::Instant::default() + origin.elapsed(),
            EventLoop::Simulator(simulator) => simulator.get_time(),
        }
    }

    fn run_loop(&self, mut transport: Transport) -> io::Result<()> {
        let (mut network_events, mut commands) = (Vec::new(), Vec::new());
        while let Some(poll) = self.poll_core(network_events.drain(..), &mut commands) {
            for command in commands.drain(..) {
                transport.execute(command);
            }
            transport.flush(&mut network_events);
            let timeout = if network_events.is_empty() {
                (poll.deadline != time::Instant::NEVER).then(|| poll.deadline - self.get_time())
            } else {
                Some(Duration::ZERO)
            };
            transport.poll(timeout, &mut network_events)?;
        }
        Ok(())
    }

    /// Gives the core its input and takes its output. Returns `None` once the client has stopped.
    fn poll_core(
        &self,
        network_events: impl IntoIterator<Item = NetworkEvent>,
        commands: &mut Vec<NetworkCommand>,
    ) -> Option<Poll> {
        let mut state = self.lock();
        if state.stop_reason.is_some() {
            return None;
        }
        state.is_woken = false;
        state.core.set_time(self.get_time());
        for event in network_events {
            state.core.handle_network_event(event);
        }
        if let Some(conflict) = state.core.get_creation_conflict().cloned() {
            drop(state);
            self.stop(conflict.into());
            return None;
        }
        state.core.flush();
        let mut has_changed =
            state.core.get_mismatch().is_some() || state.core.is_takeover_pending();
        while let Some(output) = state.core.poll_output() {
            match output {
                Output::Network(command) => commands.push(command),
                Output::Event(event) => {
                    state.handle_event(event);
                    has_changed = true;
                }
            }
        }
        let deadline = state.core.get_deadline();
        drop(state);
        if has_changed {
            self.changed.notify_all();
        }
        Some(Poll { deadline, has_changed })
    }
}

impl ClientDriver {
    /// See `Shared::poll_core`.
    pub fn poll_core(
        &self,
        network_events: Vec<NetworkEvent>,
        commands: &mut Vec<NetworkCommand>,
    ) -> Option<Poll> {
        self.0.upgrade()?.poll_core(network_events, commands)
    }
}

impl State {
    /// A caller should get a refusal, which is final, before its call times out as unknown.
    pub fn apply_timeouts(&mut self) {
        self.core.set_backpressure_timeout(self.backpressure_timeout.min(self.timeout / 2));
    }

    /// Fails once the client can no longer send or receive.
    pub fn check_session(&self) -> Result<(), ClientError> {
        let session_error = self.session_error.clone().map(ClientError::from);
        session_error.or_else(|| self.stop_reason.clone()).map_or(Ok(()), Err)
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::SendResolved { send_id, outcome, .. } => {
                let slot = self.pending_sends.remove(&send_id).expect("each send has a slot");
                self.resolve_send(&slot, send_id, outcome);
            }
            Event::Completed { operation_id, result } => {
                self.results.insert(operation_id, result);
            }
            Event::Message(message) => {
                self.inbox.push(message);
                self.core.consume(self.inbox.get_consumable_count());
            }
            Event::Reply(message) => self.replies.handle_reply(message),
            Event::Consumed { count } => self.inbox.consumed_count = count,
            Event::SessionOpened { consumed_count, .. } => {
                self.is_open = true;
                self.inbox = Inbox::new(consumed_count);
                self.replies.mailbox =
                    self.core.get_reply_mailbox().expect("a session has a table");
            }
            Event::SessionFailed(error) => self.session_error = Some(error),
            Event::TableChanged | Event::SnapshotAdvanced | Event::RepliesConsumed => {}
        }
    }
}

impl Deadline {
    pub fn new(operation: &'static str, timeout: Duration) -> Self {
        Self { operation, timeout, start: clock::get_instant(), allows_transfers: false }
    }

    pub fn with_start(self, start: Instant) -> Self {
        Self { start: clock::get_instant() - start.elapsed(), ..self }
    }

    pub fn allow_transfers(self) -> Self {
        Self { allows_transfers: true, ..self }
    }

    pub fn get_remaining(&self) -> Duration {
        self.timeout.saturating_sub(clock::measure_elapsed(self.start))
    }

    pub fn build_error(&self, cause: String) -> ClientError {
        ClientError::Timeout { operation: self.operation, timeout: self.timeout, cause }
    }
}

impl Operation<'_> {
    /// Waits for the result. A timeout names the shards that have not answered.
    pub fn wait(self, deadline: Deadline) -> Result<Reply, ClientError> {
        let Self { shared, id } = self;
        self.wait_with(deadline, |core| {
            describe_shards(core, &core.get_pending_shards(id), &shared.seed_addresses)
        })
    }

    pub fn wait_with(
        self,
        deadline: Deadline,
        describe: impl FnOnce(&ClientCore) -> String,
    ) -> Result<Reply, ClientError> {
        Ok(self.shared.wait_until(deadline, |state| state.results.remove(&self.id), describe)??)
    }
}

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        self.shared.update(self.shared.lock(), |state| {
            state.core.cancel(self.id);
            state.results.remove(&self.id);
        });
    }
}
