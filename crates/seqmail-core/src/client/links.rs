//! Connections to nodes: handshakes, silence detection and the pacing of redials.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{NodeFailure, SLOW_THRESHOLD};
use crate::creation_check::{CreationCheck, CreationConflict};
use crate::format::client::{RECEIVING_REPORT_INTERVAL, Request, RequestId, Response};
use crate::format::code::NodeCode;
use crate::format::handshake::{HandshakeError, Hello, NodeHello};
use crate::format::{DecodeError, encode_value};
use crate::id::{ConnectionId, CreationId};
use crate::io::{Frame, NetworkCommand};
use crate::time::Instant;
use crate::types::TypeFormats;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(320);
/// A connection that is waited on is asked for its table version after being quiet for this long.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Only replaces half-open connections: failover follows the table and does not wait for this.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A client with more connections than this is slower, and its intervals and timeouts grow.
const LINKS_PER_TIMEOUT: usize = 500;
/// A handshake takes three round trips. The transport gives up on it after 10 s.
const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(64);
/// A process that never answers is dialed again within this time, and so accepts another connection.
const SIGN_OF_LIFE_LIFETIME: Duration = Duration::from_secs(10);
/// Other nodes get this long to accept the client after one rejected it, because a single listed
/// address may have been reused by another cluster.
const MISMATCH_GRACE: Duration = Duration::from_millis(200);

pub(super) struct Links {
    pub now: Instant,
    hello: Hello,
    /// Those of the node with the latest handshake.
    pub node_formats: TypeFormats,
    /// The answers so far, if the creation in `hello` is from the first of them and not recorded.
    creation_check: Option<CreationCheck>,
    /// The creation in `hello` is recorded, or the listed addresses have agreed on it.
    is_creation_confirmed: bool,
    links: BTreeMap<ConnectionId, Link>,
    peers: BTreeMap<String, Peer>,
    has_been_accepted: bool,
    /// The first mismatch since the last successful handshake, preferring one of a node of this cluster.
    mismatch: Option<(Instant, String, NodeFailure)>,
    commands: VecDeque<NetworkCommand>,
    next_connection_id: u64,
    next_request_id: RequestId,
}

struct Link {
    address: String,
    /// `table_version` is raised as later responses show more.
    node: Option<NodeHello>,
    code: Option<NodeCode>,
    progress_time: Instant,
    /// When the unanswered `GetTable` was sent.
    probe_time: Option<Instant>,
    /// How long the last `GetTable` has taken, or else the handshake.
    round_trip: Duration,
    /// Set while the last bytes from the node show a long frame in transit, in either direction: when
    /// the transfer started or was last reported.
    transfer_time: Option<Instant>,
    /// The bytes that the transport has yet to pass to the kernel.
    queued_bytes: usize,
    /// Whether bytes have been passed to the kernel since the last ones arrived.
    has_unanswered_write: bool,
}

/// What outlives the connections to one address.
struct Peer {
    /// The connection that all operations except the session share.
    shared: Option<ConnectionId>,
    failure: Option<NodeFailure>,
    /// When a process there last accepted a connection or sent a frame, unless it has ended since.
    alive_time: Option<Instant>,
    retry_time: Instant,
    retry_delay: Duration,
    silence_timeout: Duration,
    handshake_timeout: Duration,
}

impl Links {
    pub fn new(hello: Hello, now: Instant) -> Self {
        Self {
            now,
            hello,
            node_formats: TypeFormats::default(),
            creation_check: None,
            is_creation_confirmed: false,
            links: BTreeMap::new(),
            peers: BTreeMap::new(),
            has_been_accepted: false,
            mismatch: None,
            commands: VecDeque::new(),
            next_connection_id: 0,
            next_request_id: 0,
        }
    }

    pub fn set_formats(&mut self, formats: TypeFormats) {
        self.hello.formats = formats;
    }

    /// Returns the shared connection to `address`, or `None` while a redial has to wait.
    pub fn connect_shared(&mut self, address: &str) -> Option<ConnectionId> {
        self.get_shared(address)
            .or_else(|| self.can_dial(address).then(|| self.connect_now(address)))
    }

    /// Returns the shared connection to `address`, ignoring the retry delay.
    pub fn connect_now(&mut self, address: &str) -> ConnectionId {
        self.get_shared(address).unwrap_or_else(|| {
            let connection = self.dial(address);
            self.get_peer(address).shared = Some(connection);
            connection
        })
    }

    /// Opens a connection for one user, or returns `None` while a redial has to wait.
    pub fn connect_exclusive(&mut self, address: &str) -> Option<ConnectionId> {
        self.can_dial(address).then(|| self.dial(address))
    }

    pub fn allocate_request_id(&mut self) -> RequestId {
        self.next_request_id += 1;
        self.next_request_id
    }

    pub fn send(&mut self, connection: ConnectionId, request: &Request) {
        self.send_frame(connection, encode_value(request).into());
    }

    /// Sends `GetTable` unless one is unanswered. Returns whether it did.
    pub fn request_table(&mut self, connection: ConnectionId, known_version: u64) -> bool {
        let Some(link) = self.links.get_mut(&connection).filter(|link| link.probe_time.is_none())
        else {
            return false;
        };
        link.probe_time = Some(self.now);
        self.send(connection, &Request::GetTable { known_version });
        true
    }

    /// A probe asks for no table, or every node of a large cluster would send the same one.
    pub fn probe_if_quiet(&mut self, connection: ConnectionId) {
        let interval = PROBE_INTERVAL * self.get_timeout_factor();
        if self.links.get(&connection).is_some_and(|link| self.now - link.progress_time >= interval)
        {
            self.request_table(connection, u64::MAX);
        }
    }

    pub fn is_awaiting_table(&self, connection: ConnectionId) -> bool {
        self.links.get(&connection).is_some_and(|link| link.probe_time.is_some())
    }

    pub fn is_probe_late(&self, connection: ConnectionId) -> bool {
        self.links.get(&connection).is_some_and(|link| self.get_probe_wait(link) >= SLOW_THRESHOLD)
    }

    fn get_probe_wait(&self, link: &Link) -> Duration {
        link.probe_time.map_or(Duration::ZERO, |time| self.now - time.max(link.progress_time))
    }

    pub fn get_round_trip(&self, connection: ConnectionId) -> Duration {
        self.links.get(&connection).map_or(Duration::ZERO, |link| link.round_trip)
    }

    pub fn is_transferring(&self) -> bool {
        let mut shared = self.peers.values().filter_map(|peer| self.links.get(&peer.shared?));
        shared.any(|link| link.transfer_time.is_some())
    }

    pub fn find_silent(&self) -> Vec<ConnectionId> {
        let is_silent = |link: &Link| {
            let wait_start = link.probe_time.or(link.node.is_none().then_some(link.progress_time));
            wait_start.is_some_and(|time| {
                let peer = &self.peers[&link.address];
                let timeout =
                    if link.node.is_some() { peer.silence_timeout } else { peer.handshake_timeout };
                self.now - time.max(link.progress_time) >= timeout * self.get_timeout_factor()
            })
        };
        self.links.iter().filter(|(_, link)| is_silent(link)).map(|(id, _)| *id).collect()
    }

    /// Returns an idle connection whose node has shown a table version above `known_version`.
    pub fn find_newer_table(&self, known_version: u64) -> Option<ConnectionId> {
        let has_newer_table =
            |link: &Link| link.node.as_ref().is_some_and(|node| node.table_version > known_version);
        let mut links = self.links.iter();
        links
            .find(|(_, link)| link.probe_time.is_none() && has_newer_table(link))
            .map(|(id, _)| *id)
    }

    /// Returns the next connection after `previous`, cyclically, of those that answer and whose node
    /// has shown a table.
    pub fn find_responsive(&self, previous: Option<ConnectionId>) -> Option<ConnectionId> {
        self.find_next(previous, |link| link.probe_time.is_none())
    }

    /// Like `find_responsive`, and includes the connections that owe an answer.
    pub fn find_connected(&self, previous: Option<ConnectionId>) -> Option<ConnectionId> {
        self.find_next(previous, |_| true)
    }

    fn find_next(
        &self,
        previous: Option<ConnectionId>,
        is_eligible: impl Fn(&Link) -> bool,
    ) -> Option<ConnectionId> {
        let has_table = |link: &Link| link.node.as_ref().is_some_and(|node| node.table_version > 0);
        let links = self.links.iter().filter(|(_, link)| is_eligible(link) && has_table(link));
        links.map(|(id, _)| *id).min_by_key(|id| (Some(*id) <= previous, *id))
    }

    pub fn get_node(&self, connection: ConnectionId) -> Option<&NodeHello> {
        self.links.get(&connection)?.node.as_ref()
    }

    pub fn get_code(&self, connection: ConnectionId) -> Option<&NodeCode> {
        self.links.get(&connection)?.code.as_ref()
    }

    pub fn get_failure(&self, address: &str) -> Option<NodeFailure> {
        let peer = self.peers.get(address)?;
        let is_dialing = peer.shared.is_some_and(|shared| self.get_node(shared).is_none());
        let is_late = (peer.shared.and_then(|shared| self.links.get(&shared)))
            .is_some_and(|link| self.get_probe_wait(link) >= SLOW_THRESHOLD + link.round_trip * 2);
        peer.failure.clone().or((is_dialing || is_late).then_some(NodeFailure::Silent))
    }

    /// The kernel accepts a connection only while a process listens, however busy that one is.
    pub fn record_sign_of_life(&mut self, connection: ConnectionId) {
        let link = self.links.get(&connection);
        if let Some(peer) = link.and_then(|link| self.peers.get_mut(&link.address)) {
            peer.alive_time = Some(self.now);
        }
    }

    pub fn has_sign_of_life(&self, address: &str) -> bool {
        let time = self.peers.get(address).and_then(|peer| peer.alive_time);
        time.is_some_and(|time| self.now - time < SIGN_OF_LIFE_LIFETIME * self.get_timeout_factor())
    }

    pub fn get_mismatch(&self, addresses: &[String]) -> Option<(&str, &NodeFailure)> {
        let (time, address, failure) = self.mismatch.as_ref()?;
        let is_final = self.now - *time >= MISMATCH_GRACE
            && self.links.values().all(|link| link.node.is_none())
            && self.is_rejected(failure, addresses);
        is_final.then_some((address, failure))
    }

    /// A node of another cluster may have taken the address of a lost machine. So its rejection
    /// counts only at most of `addresses`, or at all of them once the client has been accepted.
    pub fn is_rejected(&self, failure: &NodeFailure, addresses: &[String]) -> bool {
        if !failure.is_other_cluster() {
            return failure.is_mismatch();
        }
        let failures = addresses.iter().filter_map(|it| self.peers.get(it)?.failure.as_ref());
        let rejection_count = failures.filter(|failure| failure.is_mismatch()).count();
        match self.has_been_accepted {
            true => rejection_count == addresses.len(),
            false => rejection_count > addresses.len() / 2,
        }
    }

    /// Lets a new operation find out for itself, because the nodes may have been replaced since.
    pub fn forget_reported_mismatch(&mut self, addresses: &[String]) {
        if self.get_mismatch(addresses).is_some() {
            self.mismatch = None;
        }
    }

    /// Consumes the node's `Hello`. Returns whether `frame` is a response on a live connection.
    pub fn accept_frame(
        &mut self,
        connection: ConnectionId,
        frame: &[u8],
    ) -> Result<bool, NodeFailure> {
        let Some(link) = self.links.get_mut(&connection) else { return Ok(false) };
        let wait_time = self.now - link.progress_time;
        (link.progress_time, link.has_unanswered_write) = (self.now, false);
        link.transfer_time = None;
        if link.node.is_some() {
            return Ok(true);
        }
        let peer = self.peers.get_mut(&link.address).expect("each link has a peer");
        let result = self.hello.accept_peer(frame);
        if let Ok(Hello { creation_id: Some(creation_id), .. })
        | Err(HandshakeError::Creation { peer: creation_id, .. }) = result
        {
            if self.hello.creation_id.is_none() {
                self.hello.creation_id = Some(creation_id);
                self.creation_check = Some(CreationCheck::new(self.now));
            }
            if let Some(check) = &mut self.creation_check {
                check.record_answer(&link.address, creation_id);
            }
        }
        let Hello { node, code, formats, .. } = result?;
        self.node_formats = formats;
        (link.code, link.round_trip) = (code, wait_time);
        link.node = Some(node.ok_or(DecodeError("the peer is not a node"))?);
        peer.failure = None;
        peer.handshake_timeout = (wait_time * 2).clamp(MIN_SILENCE_TIMEOUT, MAX_HANDSHAKE_TIMEOUT);
        (self.has_been_accepted, self.mismatch) = (true, None);
        Ok(false)
    }

    pub fn record_response(&mut self, connection: ConnectionId, response: &Response) {
        let link = self.links.get_mut(&connection).expect("accept_frame found the link");
        let peer = self.peers.get_mut(&link.address).expect("each link has a peer");
        let node = link.node.as_mut().expect("responses follow the handshake");
        peer.retry_delay = MIN_RETRY_DELAY;
        peer.failure = None;
        if matches!(response, Response::Table(_) | Response::TableDeltas { .. })
            && let Some(probe_time) = link.probe_time.take()
        {
            link.round_trip = self.now - probe_time;
        }
        match response {
            Response::Table(table) => node.table_version = table.version,
            Response::TableDeltas { version, .. } => node.table_version = *version,
            Response::Receiving => link.transfer_time = Some(self.now),
            Response::Status { status, .. } => node.table_version = status.table_version,
            Response::Read { .. }
            | Response::Messages { .. }
            | Response::Replies { .. }
            | Response::Query { .. } => {
                peer.silence_timeout = MIN_SILENCE_TIMEOUT;
            }
            _ => {}
        }
    }

    pub fn record_progress(&mut self, connection: ConnectionId) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        (link.progress_time, link.has_unanswered_write) = (self.now, false);
        if link.node.is_some()
            && self.now - *link.transfer_time.get_or_insert(self.now) >= RECEIVING_REPORT_INTERVAL
        {
            link.transfer_time = Some(self.now);
            self.send(connection, &Request::Receiving);
        }
    }

    /// The kernel takes small writes for a dead peer too. So a write is progress only if it starts
    /// the wait for an answer, or is part of a backlog, which drains only as the peer reads.
    pub fn record_drained_bytes(&mut self, connection: ConnectionId, byte_count: usize) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        link.queued_bytes = link.queued_bytes.saturating_sub(byte_count);
        if !std::mem::replace(&mut link.has_unanswered_write, true) || link.queued_bytes > 0 {
            link.progress_time = self.now;
        }
    }

    /// Tells the transport to close. Follow it with `handle_failure` or `remove`.
    pub fn close(&mut self, connection: ConnectionId) {
        self.commands.push_back(NetworkCommand::Close { connection });
    }

    /// Forgets an exclusive connection, so that its remaining events are ignored.
    pub fn remove(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    pub fn handle_failure(&mut self, connection: ConnectionId, failure: NodeFailure) {
        let Some(link) = self.links.remove(&connection) else { return };
        let now = self.now;
        let is_preferred = |(_, _, first): &(_, _, NodeFailure)| {
            first.is_other_cluster() && !failure.is_other_cluster()
        };
        if failure.is_mismatch() && self.mismatch.as_ref().is_none_or(is_preferred) {
            self.mismatch = Some((now, link.address.clone(), failure.clone()));
        }
        let peer = self.get_peer(&link.address);
        peer.shared.take_if(|shared| *shared == connection);
        peer.retry_time = now + peer.retry_delay;
        peer.retry_delay = (peer.retry_delay * 2).min(MAX_RETRY_DELAY);
        // A large frame on a slow network looks like silence, and must eventually get through.
        if failure == NodeFailure::Silent && link.node.is_some() {
            peer.silence_timeout = (peer.silence_timeout * 2).min(MAX_SILENCE_TIMEOUT);
        } else if failure == NodeFailure::Silent {
            peer.handshake_timeout = (peer.handshake_timeout * 2).min(MAX_HANDSHAKE_TIMEOUT);
        }
        if failure.is_other_cluster() || !(failure.is_mismatch() || failure == NodeFailure::Silent)
        {
            peer.alive_time = None;
        }
        peer.failure = Some(failure);
    }

    pub fn get_creation_id(&self) -> Option<CreationId> {
        self.hello.creation_id
    }

    /// From now on, a node of another creation is only an unreachable node.
    pub fn set_recorded_creation(&mut self, creation_id: CreationId) {
        self.hello.creation_id = Some(creation_id);
        (self.creation_check, self.is_creation_confirmed) = (None, true);
    }

    pub fn get_creation_conflict(&self) -> Option<&CreationConflict> {
        self.creation_check.as_ref()?.conflict.as_ref()
    }

    /// Whether the client has met a creation, and must not use its table yet.
    pub fn is_checking_creation(&self) -> bool {
        self.creation_check.is_some() && !self.is_creation_confirmed
    }

    /// Dials listed addresses until each has answered or failed once.
    pub fn advance_creation_check(&mut self, seed_addresses: &[String]) {
        if !self.is_checking_creation() {
            return;
        }
        let mut has_pending_address = false;
        for address in CreationCheck::select_addresses(seed_addresses, 0) {
            let connection = self.connect_shared(address);
            let is_dialing = connection.is_some_and(|id| self.get_node(id).is_none());
            has_pending_address |= is_dialing && self.peers[address].failure.is_none();
        }
        self.is_creation_confirmed = (self.creation_check.as_ref())
            .is_some_and(|check| check.find_agreed_id(self.now, has_pending_address).is_some());
    }

    /// Allows one immediate redial of every node: a new table may name one that has just returned.
    pub fn reset_retry_delays(&mut self) {
        for peer in self.peers.values_mut() {
            peer.retry_time = self.now;
        }
    }

    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.commands.pop_front()
    }

    fn get_timeout_factor(&self) -> u32 {
        self.links.len().div_ceil(LINKS_PER_TIMEOUT).max(1) as u32
    }

    fn get_shared(&self, address: &str) -> Option<ConnectionId> {
        self.peers.get(address)?.shared
    }

    fn can_dial(&self, address: &str) -> bool {
        self.peers.get(address).is_none_or(|peer| self.now >= peer.retry_time)
    }

    fn dial(&mut self, address: &str) -> ConnectionId {
        self.next_connection_id += 1;
        let connection = ConnectionId(self.next_connection_id);
        self.get_peer(address);
        let address = address.to_owned();
        let link = Link {
            address: address.clone(),
            node: None,
            code: None,
            progress_time: self.now,
            probe_time: None,
            round_trip: Duration::ZERO,
            transfer_time: None,
            queued_bytes: 0,
            has_unanswered_write: false,
        };
        self.links.insert(connection, link);
        self.commands.push_back(NetworkCommand::Connect { connection, address });
        self.send_frame(connection, self.hello.encode().into());
        connection
    }

    fn send_frame(&mut self, connection: ConnectionId, frame: Frame) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.queued_bytes += frame.get_length();
        }
        self.commands.push_back(NetworkCommand::Send { connection, frame });
    }

    fn get_peer(&mut self, address: &str) -> &mut Peer {
        self.peers.entry(address.to_owned()).or_insert(Peer {
            shared: None,
            failure: None,
            alive_time: None,
            retry_time: Instant::default(),
            retry_delay: MIN_RETRY_DELAY,
            silence_timeout: MIN_SILENCE_TIMEOUT,
            handshake_timeout: MIN_SILENCE_TIMEOUT,
        })
    }
}
