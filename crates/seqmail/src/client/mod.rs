//! The blocking client: a `ClientCore` behind a mutex, and a thread that drives it.

mod administration;
mod audit;
mod checkpoint;
mod diagnosis;
mod driver;
mod error;
mod fence;
mod graph;
mod guard;
mod inbox;
mod interrupt;
mod metis;
mod partition;
mod refusals;
mod request;
mod restore;
mod send;
mod state_conversion;
mod status;
mod steps;

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::hash_map::{Entry, HashMap};
use std::fmt;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use seqmail_core::client::Reply;
use seqmail_core::format::client::{PairCounts, ReadKind};
use seqmail_core::format::decode_value;
use seqmail_core::id::MAX_NAME_BYTES;
use seqmail_core::turn::TypeFormats;

pub(crate) use self::driver::ClientDriver;
use self::driver::{Deadline, Shared};
pub use self::error::{ClientError, RequestError, SendFailure};
pub use self::graph::GraphError;
pub(crate) use self::graph::{MAX_EDGE_COUNT, MAX_KEY};
pub use self::guard::CallGuard;
pub use self::inbox::Received;
pub use self::interrupt::run_interruptibly;
pub use self::request::PendingRequest;
pub use self::restore::RestoreOptions;
pub use self::send::{PendingSend, SendMode};
pub use self::status::{ClusterStatus, NodeReport};
pub use self::steps::{
    Advance, BlockedWork, BlockedWorkVersion4, PauseWait, StepControl, StepError, StepLimit,
    WaitGoal,
};
use crate::state::load_state;
use crate::{Actor, ActorId, Address, App, ClusterFile, CodecError, GroupInfo};

/// How long dropping a client waits for its unresolved sends and acknowledgements.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection to a cluster that follows failovers by itself. Threads can share it.
///
/// Dropping it waits up to a second for unresolved sends and acknowledgements.
pub struct Client {
    shared: Arc<Shared>,
    /// `None` in a `MemoryCluster`.
    driver: Option<JoinHandle<()>>,
    /// False if another client owns the connection.
    is_owner: bool,
    name: Option<String>,
    /// See [`Client::disable_sends`].
    disabled_send_reason: Option<&'static str>,
    guard: Option<Arc<dyn CallGuard>>,
    step_history: Mutex<steps::StepHistory>,
}

impl Client {
    /// The timeout of blocking calls until [`Client::set_timeout`].
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

    /// See [`Client::set_backpressure_timeout`].
    pub const DEFAULT_BACKPRESSURE_TIMEOUT: Duration = Duration::from_secs(5);

    /// Connects under the durable `name`, of 1 to 255 bytes, and fences any earlier client of it.
    pub fn connect(cluster: &ClusterFile, app: &App, name: &str) -> Result<Self, ClientError> {
        Self::connect_with_timeout(cluster, app, name, Self::DEFAULT_TIMEOUT)
    }

    /// Like [`Client::connect`], with the `timeout` of this call and of later ones.
    pub fn connect_with_timeout(
        cluster: &ClusterFile,
        app: &App,
        name: &str,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        Self::check_name(name)?;
        let client = Self::start(cluster, Some(app), Some(name))?;
        fence::check_fence(client.shared.fence.as_ref(), Some((name, client.shared.instance)))?;
        client.set_timeout(timeout);
        client.wait_for_session(client.shared.start_deadline("connect"))?;
        Ok(client)
    }

    /// Fails if no client can connect under `name`, so that a message to it could never be received.
    pub fn check_name(name: &str) -> Result<(), ClientError> {
        match name.len() {
            1..=MAX_NAME_BYTES => Ok(()),
            length => Err(ClientError::NameLength { length, limit: MAX_NAME_BYTES }),
        }
    }

    /// Returns a client for reads, status and administration of any application. It contacts no
    /// node before its first call.
    pub fn connect_anonymous(cluster: &ClusterFile) -> Result<Self, ClientError> {
        Self::start(cluster, None, None)
    }

    /// Sets the timeout of each blocking call that starts from now on.
    pub fn set_timeout(&self, timeout: Duration) {
        let mut state = self.shared.lock();
        state.timeout = timeout;
        state.apply_timeouts();
    }

    /// Sets how long a send waits for room in the cluster before it is refused. It never waits for
    /// more than half the client's timeout. Zero reports each refusal at once.
    pub fn set_backpressure_timeout(&self, timeout: Duration) {
        let mut state = self.shared.lock();
        state.backpressure_timeout = timeout;
        state.apply_timeouts();
    }

    /// Like `thread::sleep`, between two polls of the cluster. A `MemoryCluster` runs meanwhile.
    pub fn sleep(&self, duration: Duration) -> Result<(), ClientError> {
        self.shared.sleep(duration)
    }

    /// Returns the address that handlers see as the sender, or `None` if the client is anonymous.
    pub fn get_id(&self) -> Option<ActorId> {
        self.shared.actor
    }

    /// Returns the actor's committed state, or `None` if it has committed none.
    ///
    /// The read is linearizable. An accepted message shows once its turn has committed, which is
    /// later than its acceptance.
    pub fn read<A: Actor>(&self, address: Address<A>) -> Result<Option<A>, ClientError> {
        Ok(self.read_many(&[address])?.pop().flatten())
    }

    /// Reads all shards in parallel. Each read is linearizable; together they are not a snapshot.
    pub fn read_many<A: Actor>(
        &self,
        addresses: &[Address<A>],
    ) -> Result<Vec<Option<A>>, ClientError> {
        self.check_placed(&GroupInfo::of::<A>())?;
        let actors = addresses.iter().map(|address| ActorId::from(*address));
        let states = self.read_saved_states(actors)?;
        if let Some(index) = states.iter().position(Option::is_some) {
            let actor = addresses[index].into();
            self.check_state_type::<A>().map_err(|error| ClientError::Decode { actor, error })?;
        }
        self.load_states(addresses, states)
    }

    /// A handshake compares only the types of a client's `App`, which an anonymous one lacks.
    fn check_state_type<A: Actor>(&self) -> Result<(), CodecError> {
        thread_local!(static FORMATS: RefCell<HashMap<TypeId, TypeFormats>> = RefCell::default());
        let conflict = FORMATS.with_borrow_mut(|formats| {
            let formats = match formats.entry(TypeId::of::<A>()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let mut formats = TypeFormats::default();
                    formats.set_schema(crate::FormatKey::State(A::GROUP), A::trace_state_schema()?);
                    entry.insert(formats)
                }
            };
            Ok(self.shared.lock().core.get_node_formats().find_conflict(formats))
        })?;
        conflict.map_or(Ok(()), |change| Err(CodecError::new(format!("this program has {change}"))))
    }

    /// Decodes the result of [`Client::read_saved_states`] for `addresses`.
    #[doc(hidden)]
    pub fn load_states<A: Actor>(
        &self,
        addresses: &[Address<A>],
        values: Vec<Option<impl AsRef<[u8]>>>,
    ) -> Result<Vec<Option<A>>, ClientError> {
        let load = |(address, value): (&Address<A>, Option<&[u8]>)| {
            let (Some(bytes), actor) = (value, ActorId::from(*address)) else { return Ok(None) };
            let result = load_state(bytes)
                .or_else(|error| load_state(&self.convert_saved_state(actor, bytes).ok_or(error)?));
            result
                .map(|(state, _)| Some(state))
                .map_err(|error| ClientError::Decode { actor, error })
        };
        let values = values.iter().map(|value| value.as_ref().map(AsRef::as_ref));
        addresses.iter().zip(values).map(load).collect()
    }

    /// Like [`Client::read_many`], for actors of any type. [`App::render_state`] decodes a result.
    ///
    /// A read of a group that waits for its graph times out. [`Client::check_placed`] tells at once.
    pub fn read_saved_states(
        &self,
        actors: impl IntoIterator<Item = ActorId>,
    ) -> Result<Vec<Option<Bytes>>, ClientError> {
        self.read_values(actors.into_iter().collect(), ReadKind::State)
    }

    /// Fails if `app` would misread the values of `key` that this client has read. Only an anonymous
    /// client needs it.
    #[doc(hidden)]
    pub fn check_format(
        &self,
        app: &App,
        key: crate::FormatKey,
    ) -> Result<(), crate::FormatChange> {
        let state = self.shared.lock();
        let mut changes = state.core.get_node_formats().iter_changes(&app.formats);
        changes.find(|change| change.key == key).map_or(Ok(()), Err)
    }

    /// Returns how many messages `actor` has had accepted and has handled: in total, and for each
    /// pair with a client.
    pub fn get_pair_counts(&self, actor: impl Into<ActorId>) -> Result<PairCounts, ClientError> {
        Ok(self.get_many_pair_counts(&[actor.into()])?.pop().unwrap_or_default())
    }

    /// Like [`Client::get_pair_counts`], for many actors in parallel.
    pub fn get_many_pair_counts(&self, actors: &[ActorId]) -> Result<Vec<PairCounts>, ClientError> {
        self.read_counts(actors, ReadKind::PairCounts)
    }

    /// Returns the `handled_total` of [`Client::get_pair_counts`], without reading the pairs.
    #[doc(hidden)]
    pub fn get_handled_total(&self, actor: ActorId) -> Result<u64, ClientError> {
        Ok(self.read_counts(&[actor], ReadKind::Totals { recipient: None })?[0].handled_total)
    }

    fn read_counts(
        &self,
        actors: &[ActorId],
        kind: ReadKind,
    ) -> Result<Vec<PairCounts>, ClientError> {
        let values = self.read_values(actors.to_vec(), kind)?;
        let decode = |(&actor, value): (&ActorId, Option<Bytes>)| {
            value.map_or(Ok(PairCounts::default()), |bytes| decode_value(&bytes)).map_err(|error| {
                ClientError::Decode { actor, error: CodecError::new(error.to_string()) }
            })
        };
        actors.iter().zip(values).map(decode).collect()
    }

    /// Returns how many sends and requests to `recipient` this name has ever had accepted.
    ///
    /// After a restart, this resolves the unknown sends of the name's earlier clients: those up to
    /// the count were accepted, and the rest never will be.
    pub fn get_accepted_count(&self, recipient: impl Into<ActorId>) -> Result<u64, ClientError> {
        let recipient = recipient.into();
        let kind = ReadKind::Totals { recipient: Some(recipient) };
        let counts = self.read_counts(&[self.get_id().ok_or(ClientError::Anonymous)?], kind)?;
        self.shared.lock().unseen_refusals.acknowledge_accepted_count(recipient);
        Ok(counts[0].accepted.first().map_or(0, |entry| entry.1))
    }

    /// Disconnects as dropping does, while other threads still hold the client. Their calls fail
    /// with [`ClientError::Closed`].
    pub fn close(&self) {
        // A simulated wait would run handlers, from a destructor.
        let timeout = if self.shared.is_simulated() { Duration::ZERO } else { CLOSE_TIMEOUT };
        let deadline = Deadline::new("close", timeout);
        self.shared.update(self.shared.lock(), |state| {
            if state.replies.unanswered_count > 0 {
                state.core.abandon_replies();
            }
        });
        // Whatever stays unresolved is reported through its `PendingSend`.
        let _ = self.shared.wait_on_session(deadline, |state| {
            (state.pending_sends.is_empty()
                && state.inbox.is_settled()
                && !state.core.has_unconsumed_replies())
            .then_some(())
        });
        self.shared.stop(ClientError::Closed);
    }

    fn start(
        cluster: &ClusterFile,
        application: Option<&App>,
        name: Option<&str>,
    ) -> Result<Self, ClientError> {
        let (shared, driver) = driver::start_driver(cluster, application, name)?;
        Ok(Self {
            shared,
            driver,
            is_owner: true,
            name: name.map(str::to_owned),
            disabled_send_reason: None,
            guard: None,
            step_history: Mutex::default(),
        })
    }

    fn start_read_deadline(&self) -> Deadline {
        match &self.guard {
            Some(guard) if guard.disables_read_timeout() => Deadline::new("read", Duration::MAX),
            _ => self.shared.start_deadline("read"),
        }
    }

    fn read_values(
        &self,
        actors: Vec<ActorId>,
        kind: ReadKind,
    ) -> Result<Vec<Option<Bytes>>, ClientError> {
        self.guard.as_ref().map_or(Ok(()), |guard| guard.check_read())?;
        let read = || {
            let deadline = self.start_read_deadline();
            self.shared.start_operation(|core| core.read(actors, kind)).wait(deadline)
        };
        match self.run_guarded(read)? {
            Reply::Values(values) => Ok(values),
            reply => unreachable!("a read completed with {reply:?}"),
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if self.is_owner {
            self.close();
        }
        if let Some(driver) = self.driver.take() {
            // The panic hook has already reported a panic of the thread.
            let _ = driver.join();
        }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Client").field("name", &self.name).finish_non_exhaustive()
    }
}
