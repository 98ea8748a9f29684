//! The client side of [`crate::format::client`], as a deterministic state machine.
//!
//! Drive it like a node: `set_time`, then events and operations, then `flush`, then drain
//! `poll_output`, and come back by `get_deadline`. Operations are retried across failovers until
//! they complete or are cancelled, so their timeouts belong to the caller.

mod administration;
mod creation;
mod cut;
mod error;
mod extent_writes;
mod history;
mod imports;
mod links;
mod node_calls;
mod output;
mod pause_renewal;
mod reads;
mod routing;
mod send_queue;
mod session;
mod snapshot;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use self::administration::Administrations;
use self::creation::{Creation, Restore};
pub use self::error::{CreationError, NodeFailure, OperationError, SessionError};
use self::history::SeenHistory;
use self::imports::Imports;
use self::links::Links;
use self::node_calls::NodeCalls;
pub use self::output::{Event, IncomingMessage, OperationId, Output, Reply, SendId, SendOutcome};
use self::reads::{ReadAction, Reads};
use self::routing::{Routing, Urgency};
use self::session::Session;
use self::snapshot::Snapshot;
pub use self::snapshot::{SnapshotKind, SnapshotStep};
use crate::checkpoint::ImportBatch;
pub use crate::creation_check::CreationConflict;
use crate::format::client::{Administration, ReadKind, Response};
use crate::format::handshake::Hello;
use crate::format::{DecodeError, decode_value};
use crate::id::{ActorId, ConnectionId, CreationId, ShardId};
use crate::io::{CloseReason, NetworkEvent};
use crate::placement::{CopyCount, ShardMap, Table};
use crate::time::Instant;
use crate::turn::{TypeFormats, VoterGroups};

/// The resolution of retries and timeouts while an operation is outstanding.
const BUSY_TICK: Duration = Duration::from_millis(10);
/// The same for an idle session, which only has to notice that its primary has changed.
const IDLE_TICK: Duration = Duration::from_millis(50);
/// An operation without progress for this long makes the client poll for a newer table.
const SLOW_THRESHOLD: Duration = Duration::from_millis(50);
/// The pause before asking again a node that said that it is not the primary.
const REDIRECT_DELAY: Duration = Duration::from_millis(25);

#[derive(Clone, Debug)]
pub struct ClientConfig {
    pub cluster_id: u64,
    /// The application's name and version. `None` works with any application.
    pub application: Option<String>,
    /// The durable name. A client without one cannot send or receive.
    pub name: Option<String>,
    /// Fresh from a random source for each `ClientCore`.
    pub instance: u64,
    /// Addresses to ask for the placement table.
    pub seed_addresses: Vec<String>,
}

pub struct ClientCore {
    links: Links,
    routing: Routing,
    session: Option<Session>,
    history: SeenHistory,
    reads: Reads,
    node_calls: NodeCalls,
    administrations: Administrations,
    creation: Option<Creation>,
    snapshots: BTreeMap<OperationId, Snapshot>,
    imports: Imports,
    events: VecDeque<Event>,
    next_operation_id: u64,
    last_tick: Instant,
    needs_flush: bool,
}

impl ClientCore {
    /// A named client starts to open its session at once.
    pub fn new(config: ClientConfig, now: Instant) -> Self {
        let ClientConfig { cluster_id, application, name, instance, seed_addresses } = config;
        Self {
            links: Links::new(
                Hello {
                    cluster_id,
                    creation_id: None,
                    application,
                    node: None,
                    code: None,
                    is_control: false,
                    is_joined: false,
                    expected_node_id: None,
                    last_join_version: 0,
                    seed_addresses: Vec::new(),
                    formats: Default::default(),
                },
                now,
            ),
            routing: Routing::new(seed_addresses, instance),
            session: name.map(|name| Session::new(name, instance, now)),
            history: SeenHistory::default(),
            reads: Reads::default(),
            node_calls: NodeCalls::default(),
            administrations: Administrations::default(),
            creation: None,
            snapshots: BTreeMap::new(),
            imports: Imports::default(),
            events: VecDeque::new(),
            next_operation_id: 0,
            last_tick: now,
            needs_flush: true,
        }
    }

    /// Makes the client accept no other creation. Call it before the first `flush`.
    pub fn set_recorded_creation(&mut self, creation_id: CreationId) {
        self.links.set_recorded_creation(creation_id);
    }

    /// Makes the client reject nodes with conflicting formats. Call it before the first `flush`.
    pub fn set_formats(&mut self, formats: TypeFormats) {
        self.links.set_formats(formats);
    }

    /// Returns those of the node that the client has last connected to.
    pub fn get_node_formats(&self) -> &TypeFormats {
        &self.links.node_formats
    }

    /// Queues a message. Without `has_send_capacity`, it is refused with `OutboxFull`.
    ///
    /// # Panics
    /// If the client has no name.
    pub fn send(&mut self, recipient: ActorId, payload: Vec<u8>) -> SendId {
        let session = self.session.as_mut().expect("only a client with a name can send");
        session.send(recipient, payload, self.links.now, &mut self.events)
    }

    /// Sets how long a send that the node refuses for lack of room is tried again before the refusal
    /// is reported. The default is zero.
    pub fn set_backpressure_timeout(&mut self, timeout: Duration) {
        if let Some(session) = &mut self.session {
            session.sends.backpressure_timeout = timeout;
        }
    }

    pub fn has_send_capacity(&self, recipient: ActorId) -> bool {
        self.session.as_ref().is_some_and(|session| session.sends.has_capacity(recipient))
    }

    /// Makes `send` queue a message without `has_send_capacity` too. The caller bounds its sends.
    pub fn disable_send_limit(&mut self) {
        self.session.iter_mut().for_each(|session| session.sends.is_limited = false);
    }

    /// Records that the driver has seen the refusal of `send_id`, so that sends to `recipient`
    /// from now on are attempted again. No effect if a later refusal is still unseen.
    pub fn acknowledge_refusal(&mut self, recipient: ActorId, send_id: SendId) {
        if let Some(session) = &mut self.session {
            session.sends.acknowledge_refusal(recipient, send_id);
        }
    }

    /// Durably removes the incoming messages up to number `count`, of those reported so far.
    pub fn consume(&mut self, count: u64) {
        if let Some(session) = &mut self.session {
            self.needs_flush |= session.consume(count, self.links.now);
        }
    }

    /// Reads each actor linearizably, not all as one snapshot. Completes with `Reply::Values`.
    pub fn read(&mut self, actors: Vec<ActorId>, kind: ReadKind) -> OperationId {
        let operation_id = self.start_operation();
        self.reads.start(operation_id, actors, ReadAction::Read(kind), self.links.now);
        operation_id
    }

    /// Lets a suspended actor run again. Completes with `Reply::Done`.
    pub fn resume(&mut self, actor: ActorId) -> OperationId {
        let operation_id = self.start_operation();
        self.reads.start(operation_id, vec![actor], ReadAction::Resume, self.links.now);
        operation_id
    }

    /// Asks one node, once. Completes with `Reply::Status` or fails by `timeout`.
    pub fn request_status(&mut self, address: &str, timeout: Duration) -> OperationId {
        let operation_id = self.start_operation();
        self.node_calls.start(operation_id, address, None, timeout, &mut self.links);
        operation_id
    }

    /// Asks one node's driver, once. Completes with `Reply::Query` or fails one round trip after `timeout`.
    pub fn query(&mut self, address: &str, body: Bytes, timeout: Duration) -> OperationId {
        let operation_id = self.start_operation();
        self.node_calls.start(operation_id, address, Some(body), timeout, &mut self.links);
        operation_id
    }

    /// Completes with `Reply::Done` once the table shows the change. For `PlaceGraph`, that is any
    /// map of the group: compare it with the requested one.
    pub fn administer(&mut self, administration: Administration) -> OperationId {
        let operation_id = self.start_operation();
        self.administrations.start(operation_id, Some(administration::Change::new(administration)));
        operation_id
    }

    /// Repeats the request until the operation is cancelled. During a conflict, the client's table
    /// shows nothing about the other generation.
    pub fn repeat_administration(&mut self, administration: Administration) -> OperationId {
        let operation_id = self.start_operation();
        let mut change = administration::Change::new(administration);
        change.is_endless = true;
        self.administrations.start(operation_id, Some(change));
        operation_id
    }

    /// Keeps `get_table` current until the operation is cancelled. Never completes.
    pub fn watch_table(&mut self) -> OperationId {
        let operation_id = self.start_operation();
        self.administrations.start(operation_id, None);
        operation_id
    }

    /// Creates a cluster of the seed nodes once all of them answer, or finishes an interrupted
    /// creation. Completes with `Reply::Done` once each has a table and the controller is durable.
    ///
    /// # Panics
    /// If another creation is outstanding.
    pub fn create_cluster(&mut self, copy_count: CopyCount) -> OperationId {
        self.start_creation(copy_count, None)
    }

    /// Like `create_cluster`, in the phase `Restoring`. `shard_map` must have `SHARDS_PER_NODE`
    /// shards for each seed node. Next, `import` the records, and then set the phase to `Running`.
    pub fn create_cluster_for_restore(
        &mut self,
        copy_count: CopyCount,
        checkpoint_id: u64,
        shard_map: ShardMap,
        voter_groups: VoterGroups,
        inherited_formats: TypeFormats,
    ) -> OperationId {
        let restore = Restore { checkpoint_id, shard_map, voter_groups, inherited_formats };
        self.start_creation(copy_count, Some(restore))
    }

    /// Completes with `Reply::Done` once all `batches` have committed. Each shard takes its batches
    /// in the order of the calls.
    pub fn import(&mut self, batches: Vec<ImportBatch>) -> OperationId {
        let operation_id = self.start_operation();
        self.imports.start(operation_id, batches);
        operation_id
    }

    /// Stops retrying. A request that has been transmitted may still take effect.
    pub fn cancel(&mut self, operation_id: OperationId) {
        self.reads.cancel(operation_id);
        self.node_calls.cancel(operation_id);
        self.administrations.cancel(operation_id);
        self.imports.cancel(operation_id);
        if let Some(mut snapshot) = self.snapshots.remove(&operation_id) {
            snapshot.discard_cut(&mut self.links);
            self.needs_flush = true;
        }
        self.creation.take_if(|creation| creation.operation_id == operation_id);
    }

    /// Returns the newest table that any node has shown.
    pub fn get_table(&self) -> Option<&Arc<Table>> {
        self.routing.get_table()
    }

    /// Returns the creation of the cluster whose nodes the client accepts, once it has met one.
    pub fn get_creation_id(&self) -> Option<CreationId> {
        self.links.get_creation_id()
    }

    /// The driver must stop a client that has one.
    pub fn get_creation_conflict(&self) -> Option<&CreationConflict> {
        self.links.get_creation_conflict()
    }

    /// Returns how many batches of an import have not committed.
    pub fn count_import_batches(&self, operation_id: OperationId) -> usize {
        self.imports.count_batches(operation_id)
    }

    /// Returns the shards that a read, a resume, a snapshot or an import is waiting for.
    pub fn get_pending_shards(&self, operation_id: OperationId) -> Vec<ShardId> {
        let mut shards = self.reads.get_pending_shards(operation_id);
        shards.extend(self.imports.iter_pending_shards(operation_id));
        shards.extend(
            self.snapshots.get(&operation_id).into_iter().flat_map(Snapshot::list_pending_shards),
        );
        shards
    }

    /// Returns why the node at `address` is unreachable, or `None` if it is connected or has not
    /// been dialed.
    pub fn get_node_failure(&self, address: &str) -> Option<NodeFailure> {
        self.links.get_failure(address)
    }

    /// Whether a process at `address` has accepted a connection or answered within the last seconds,
    /// and is not known to have ended or to belong to another cluster.
    pub fn has_sign_of_life(&self, address: &str) -> bool {
        self.links.has_sign_of_life(address)
    }

    /// Whether a long request or response is in transit, other than those of the session.
    pub fn is_transferring(&self) -> bool {
        self.links.is_transferring()
    }

    /// Returns a key or handshake mismatch, if no node accepts this client.
    pub fn get_mismatch(&self) -> Option<(&str, &NodeFailure)> {
        self.links.get_mismatch(self.routing.get_all_addresses())
    }

    /// Whether `failure`, when no node answers, shows that the client has the wrong cluster or code.
    pub fn is_rejected(&self, failure: &NodeFailure) -> bool {
        self.links.is_rejected(failure, self.routing.get_all_addresses())
    }

    pub fn set_time(&mut self, now: Instant) {
        self.links.now = self.links.now.max(now);
    }

    pub fn handle_network_event(&mut self, event: NetworkEvent) {
        match event {
            NetworkEvent::Received { connection, frame } => {
                self.links.record_sign_of_life(connection);
                if let Err(failure) = self.handle_frame(connection, &frame) {
                    self.links.close(connection);
                    self.handle_failure(connection, failure);
                }
            }
            NetworkEvent::Connected { connection } => self.links.record_sign_of_life(connection),
            NetworkEvent::Receiving { connection } => self.links.record_progress(connection),
            NetworkEvent::Drained { connection, byte_count } => {
                self.links.record_drained_bytes(connection, byte_count)
            }
            NetworkEvent::Closed { connection, reason } => {
                let failure = match reason {
                    CloseReason::Refused => NodeFailure::Refused,
                    CloseReason::Unauthenticated(cause) => NodeFailure::Unauthenticated(cause),
                    CloseReason::Failed(cause) => NodeFailure::Disconnected(cause),
                };
                self.handle_failure(connection, failure);
            }
        }
        self.needs_flush = true;
    }

    /// Runs timeouts and builds frames. Call it after a batch of events or operations.
    pub fn flush(&mut self) {
        self.needs_flush = false;
        if self.links.now - self.last_tick >= BUSY_TICK {
            self.last_tick = self.links.now;
            self.handle_tick();
        }
        self.links.advance_creation_check(self.routing.get_seed_addresses());
        let Self { links, routing, events, .. } = self;
        if let Some(error) = self.history.get_error() {
            self.reads.fail_all(&error, events);
        } else if let Some(session) = &mut self.session {
            session.flush(links, routing);
        }
        self.reads.flush(links, routing, events);
        self.administrations.flush(links, routing, events);
        self.imports.flush(links, routing, events);
        for snapshot in self.snapshots.values_mut() {
            snapshot.flush(links, routing);
            let has_advanced = !snapshot.steps.is_empty() || snapshot.needs_pause_permit;
            events.extend(has_advanced.then_some(Event::SnapshotAdvanced));
        }
        if let Some(creation) = &mut self.creation
            && let Some(result) = creation.advance(links, routing)
        {
            let result = result.map(|()| Reply::Done);
            events.push_back(Event::Completed { operation_id: creation.operation_id, result });
            self.creation = None;
        }
        let urgency = self.get_urgency();
        self.routing.poll_nodes(urgency, &mut self.links);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let command = self.links.poll_command().map(Output::Network);
        command.or_else(|| self.events.pop_front().map(Output::Event))
    }

    /// Whether a `flush` at this time may produce output, whatever the deadline was.
    pub fn needs_flush(&self) -> bool {
        self.needs_flush
            || !self.events.is_empty()
            || self.session.as_ref().is_some_and(Session::has_batch_ready)
    }

    pub fn get_deadline(&self) -> Instant {
        let session = self.session.as_ref().filter(|session| !session.has_failed());
        let is_busy = session.is_some_and(Session::is_busy)
            || !self.reads.is_empty()
            || !self.node_calls.is_empty()
            || self.awaits_table()
            || self.links.is_checking_creation()
            || self.creation.is_some();
        if self.needs_flush() {
            self.links.now
        } else if is_busy {
            self.last_tick + BUSY_TICK
        } else if self.is_following_table() {
            self.last_tick + IDLE_TICK
        } else {
            Instant::NEVER
        }
    }

    fn start_operation(&mut self) -> OperationId {
        self.needs_flush = true;
        self.links.forget_reported_mismatch(self.routing.get_all_addresses());
        self.next_operation_id += 1;
        OperationId(self.next_operation_id)
    }

    fn start_creation(&mut self, copy_count: CopyCount, restore: Option<Restore>) -> OperationId {
        assert!(self.creation.is_none(), "a cluster creation is already outstanding");
        let operation_id = self.start_operation();
        self.creation = Some(Creation::new(operation_id, copy_count, restore));
        operation_id
    }

    /// Whether an operation must learn of each new table at once.
    fn awaits_table(&self) -> bool {
        !self.administrations.is_empty() || !self.snapshots.is_empty() || !self.imports.is_empty()
    }

    fn handle_frame(&mut self, connection: ConnectionId, frame: &[u8]) -> Result<(), NodeFailure> {
        if !self.links.accept_frame(connection, frame)? {
            return Ok(());
        }
        let response = decode_value(frame)?;
        self.links.record_response(connection, &response);
        Ok(self.handle_response(connection, response)?)
    }

    fn handle_response(
        &mut self,
        connection: ConnectionId,
        response: Response,
    ) -> Result<(), DecodeError> {
        let Self { links, routing, events, .. } = self;
        match response {
            Response::Table(table) => {
                if !links.is_checking_creation() && routing.adopt_table(*table)? {
                    self.handle_table_change();
                }
            }
            Response::TableDeltas { deltas, .. } => {
                if routing.apply_deltas(&deltas)? {
                    self.handle_table_change();
                }
            }
            Response::Status { request_id, status } => {
                if let Some(creation) = &mut self.creation {
                    creation.handle_status(&status);
                }
                self.administrations.record_status(connection, &status);
                self.node_calls.handle_reply(request_id, Reply::Status(status), events);
            }
            Response::Query { request_id, body } => {
                self.node_calls.handle_reply(request_id, Reply::Query(body), events);
            }
            Response::Read { request_id, values, position } => {
                if let Some(shard) = self.reads.handle_values(request_id, values, events)? {
                    self.history.record_position(shard, position);
                }
            }
            Response::NotPrimary { request_id } => {
                self.reads.handle_not_primary(request_id, links.now);
                self.imports.handle_not_primary(request_id, links.now);
            }
            Response::Receiving => {}
            Response::Clock(clock) => self.administrations.record_clock(connection, clock),
            Response::Unreadable { request_id } => {
                self.imports.handle_unreadable(request_id, events);
            }
            Response::Imported { request_id } => self.imports.handle_imported(request_id),
            Response::Snapshot { snapshot_id, shard, reply } => {
                for snapshot in self.snapshots.values_mut() {
                    snapshot.handle_reply(snapshot_id, shard, &reply, links);
                }
            }
            response => {
                if let Some(session) = &mut self.session {
                    session.handle_response(
                        connection,
                        response,
                        links,
                        routing,
                        &mut self.history,
                        events,
                    )?;
                }
            }
        }
        Ok(())
    }

    fn handle_table_change(&mut self) {
        self.links.reset_retry_delays();
        self.reads.handle_table_change(&self.routing);
        self.events.push_back(Event::TableChanged);
        self.check_history();
    }

    fn check_history(&mut self) {
        let Some(table) = self.routing.get_table() else { return };
        self.history.check_table(self.links.now, table);
        if let Some(error) = self.history.get_error() {
            self.reads.fail_all(&error, &mut self.events);
            if let Some(session) = self.session.as_mut().filter(|session| !session.has_failed()) {
                match self.history.get_final_error(self.links.now) {
                    Some(error) => session.fail(error, &mut self.links, &mut self.events),
                    None => session.disconnect(&mut self.links),
                }
            }
        }
    }

    fn handle_failure(&mut self, connection: ConnectionId, failure: NodeFailure) {
        self.node_calls.handle_failure(connection, &failure, &mut self.events);
        self.reads.handle_failure(connection);
        if let Some(session) = &mut self.session {
            session.handle_failure(connection);
        }
        self.links.handle_failure(connection, failure);
        self.imports.handle_failure(connection);
        for snapshot in self.snapshots.values_mut() {
            snapshot.handle_failure(connection, &mut self.links);
        }
    }

    fn handle_tick(&mut self) {
        if self.history.get_error().is_some() {
            self.check_history();
        }
        for connection in self.links.find_silent() {
            self.links.close(connection);
            self.handle_failure(connection, NodeFailure::Silent);
        }
        self.node_calls.expire(&self.links, &mut self.events);
        let session_connection = self.session.as_ref().and_then(Session::get_connection);
        let connections = self.reads.iter_connections().chain(self.node_calls.iter_connections());
        let connections = connections.chain(self.imports.iter_connections());
        let connections =
            connections.chain(self.snapshots.values().flat_map(Snapshot::iter_connections));
        for connection in connections.chain(session_connection) {
            self.links.probe_if_quiet(connection);
        }
    }

    /// An idle client keeps its table current too, or every node that it knows could be replaced.
    fn is_following_table(&self) -> bool {
        match &self.session {
            Some(session) => !session.has_failed(),
            None => self.creation.is_none(),
        }
    }

    fn get_urgency(&self) -> Urgency {
        let now = self.links.now;
        let session = self.session.as_ref().filter(|session| !session.has_failed());
        let lacks_table = self.routing.get_table().is_none() && !self.reads.is_empty();
        if lacks_table
            || session.is_some_and(|session| session.is_slow(&self.links))
            || self.reads.is_slow(now)
            || self.awaits_table()
        {
            Urgency::Stalled
        } else if self.is_following_table() {
            Urgency::Background
        } else {
            Urgency::None
        }
    }
}
