//! The life of a connection: dialing, the handshake, duplicates and closing.

use std::mem;
use std::time::Duration;

use super::progress::Progress;
use super::{Established, Link, LinkEvent, Links, Origin};
use crate::format::client::{RECEIVING_REPORT_INTERVAL, Response};
use crate::format::encode_value;
use crate::format::handshake::{HandshakeError, Hello, NodeHello};
use crate::id::{ConnectionId, CreationId, NodeId};
use crate::io::CloseReason;
use crate::placement::{Member, Table, get_generation};
use crate::time::Instant;

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(5);
const MAX_REDIAL_DOUBLINGS: u32 = 6;

pub(super) enum Connection {
    /// `address` is `None` for an inbound connection, and `peer` also for a seed address.
    Handshaking {
        since: Instant,
        address: Option<String>,
        peer: Option<NodeId>,
    },
    Peer(NodeId),
    /// An outbound control connection that has not finished its handshake.
    DialingControl {
        since: Instant,
        peer: NodeId,
    },
    Control(NodeId),
    /// An outbound connection that ends with the handshake, so that it replaces no link.
    Probing {
        since: Instant,
        address: String,
    },
    /// `unreported_since` is when the first unreported part of an incomplete frame arrived.
    Client {
        unreported_since: Option<Instant>,
    },
}

impl Connection {
    pub fn is_probing(&self) -> bool {
        matches!(self, Connection::Probing { .. })
    }

    /// Returns `None` once the handshake has ended.
    pub fn get_handshake_start(&self) -> Option<Instant> {
        match self {
            Connection::Handshaking { since, .. }
            | Connection::DialingControl { since, .. }
            | Connection::Probing { since, .. } => Some(*since),
            _ => None,
        }
    }
}

impl Links {
    pub fn accept_connection(&mut self, now: Instant) -> ConnectionId {
        self.open_connection(now, None, None)
    }

    pub fn handle_connected(&mut self, connection: ConnectionId) {
        self.unaccepted_dials.remove(&connection);
    }

    /// Gets a frame header, and so a table version, from whichever node is at `address`.
    pub fn contact_address(&mut self, now: Instant, address: &str) {
        let is_dialing = |connection: &Connection| matches!(connection, Connection::Handshaking { address: Some(dialed), .. } if dialed == address);
        let is_at_address = |link: &Link| link.get_hello().is_some_and(|it| it.address == address);
        let peer = self.iter_links().find(|(_, link)| is_at_address(link)).map(|(peer, _)| peer);
        if let Some(peer) = peer {
            self.get_link_mut(peer).expect_echo(now);
            self.request_frame(peer);
        } else if !self.connections.values().any(is_dialing) {
            self.open_connection(now, Some(address), None);
        }
    }

    /// Gets a handshake from `address`, and contacts its node only if that has another generation.
    pub fn probe_generation(&mut self, now: Instant, address: &str) {
        let state = Connection::Probing { since: now, address: address.to_owned() };
        self.add_connection(Some(address.to_owned()), state);
    }

    /// A long frame can be ahead of the peer's echoes, so its parts count as a sign of life. This
    /// node's own headers tell the peer about them, which is a sign of life in the other direction.
    pub fn handle_receiving(&mut self, now: Instant, connection: ConnectionId) {
        match self.connections.get(&connection) {
            Some(&Connection::Peer(peer)) => {
                let is_partner = self.sender.is_partner(peer);
                let link = self.get_link_mut(peer);
                let Some(established) = &mut link.established else { return };
                established.progress.record_arrival(0);
                established.is_echo_owed = true;
                let has_echo = established.progress.has_echo();
                link.record_progress(now, is_partner && has_echo);
            }
            Some(&Connection::Control(peer)) => {
                self.sender.control.handle_arrival(peer, connection)
            }
            Some(Connection::Client { .. }) => self.report_receiving(now, connection),
            _ => {}
        }
    }

    /// A client's probe is behind its long frame, so it would take this node for silent.
    fn report_receiving(&mut self, now: Instant, connection: ConnectionId) {
        if let Some(Connection::Client { unreported_since }) = self.connections.get_mut(&connection)
            && self.sender.is_drained(connection)
            && now - *unreported_since.get_or_insert(now) >= RECEIVING_REPORT_INTERVAL
        {
            *unreported_since = Some(now);
            self.sender.send_to_client(connection, encode_value(&Response::Receiving));
        }
    }

    /// Returns the frame's origin, or `None` if it was the handshake or the connection is closed.
    pub fn identify_frame(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        frame: &[u8],
        table: Option<&Table>,
    ) -> Option<Origin> {
        let state = self.connections.get_mut(&connection)?;
        let (is_dialer, dialed_peer, mut is_control) = match *state {
            Connection::Peer(peer) => {
                let established = self.get_link_mut(peer).established.as_mut()?;
                established.progress.record_arrival(frame.len());
                return Some(Origin::Peer(peer));
            }
            Connection::Control(peer) => {
                self.sender.control.handle_arrival(peer, connection);
                return Some(Origin::Control(peer));
            }
            Connection::Client { ref mut unreported_since } => {
                *unreported_since = None;
                return Some(Origin::Client);
            }
            Connection::Handshaking { ref address, peer, .. } => (address.is_some(), peer, false),
            Connection::DialingControl { peer, .. } => (true, Some(peer), true),
            Connection::Probing { ref address, .. } => {
                let address = address.clone();
                self.close_connection(connection);
                let hello = self.hello.accept_peer(frame).ok()?;
                self.record_creation_answer(&address, &hello);
                let version = hello.node?.table_version;
                if version > 0 && get_generation(version) != table?.get_generation() {
                    self.contact_address(now, &address);
                }
                return None;
            }
        };
        let hello = self.hello.accept_peer(frame);
        // A node on a new disk learns the formats of removed types, which its checkpoints need.
        if let Ok(Hello { node: Some(_), formats, .. }) = &hello {
            self.hello.formats.add_missing_keys(formats);
            self.peer_formats.add_newer_schemas(formats);
        }
        if let Ok(Hello { node: Some(node), seed_addresses, .. }) = &hello
            && table.is_some()
            && !seed_addresses.is_empty()
        {
            let node = Box::new(node.clone());
            self.events.push_back(LinkEvent::SeedAddressesReceived(node, seed_addresses.clone()));
        }
        if let Connection::Handshaking { address: Some(address), .. } = state {
            self.events.extend(match &hello {
                Ok(Hello { node: Some(node), .. }) => {
                    Some(LinkEvent::DialAnswered(address.clone(), Box::new(node.clone())))
                }
                Err(HandshakeError::Creation { .. }) => {
                    Some(LinkEvent::OtherCreationAnswered(address.clone()))
                }
                _ => None,
            });
        }
        if let Ok(Hello { node: Some(node), last_join_version, .. }) = &hello
            && let Some(member) = table.and_then(|table| table.members.get(&node.node_id))
            && member.supersedes(node, *last_join_version)
        {
            tracing::warn!(
                address = node.address,
                copy_address = member.address,
                "rejected a process whose data directory has joined as a copy; stop or restart it"
            );
            self.close_connection(connection);
            return None;
        }
        if let Ok(Hello { node: Some(node), .. }) = &hello
            && let Some(member) = table.and_then(|table| table.members.get(&node.node_id))
            && member.address != node.address
        {
            self.get_link_mut(node.node_id).announced_address = Some(node.address.clone());
        }
        is_control |= !is_dialer && hello.as_ref().is_ok_and(|hello| hello.is_control);
        let creation_id = hello.as_ref().ok().and_then(|hello| hello.creation_id);
        let expected_node_id = hello.as_ref().ok().and_then(|hello| hello.expected_node_id);
        let last_join_version = hello.as_ref().map_or(0, |hello| hello.last_join_version);
        match hello.map(|hello| hello.node) {
            // The dialer closes it, so it must not replace a link or pass for one.
            Ok(_) if expected_node_id.is_some_and(|node_id| node_id != self.node_id) => {}
            Ok(None) if !is_dialer => {
                _ = self
                    .connections
                    .insert(connection, Connection::Client { unreported_since: None })
            }
            Ok(Some(hello)) if is_control => {
                let peer = dialed_peer.unwrap_or(hello.node_id);
                self.establish_control(now, connection, peer, &hello);
            }
            Ok(Some(hello)) if dialed_peer.is_some_and(|peer| peer != hello.node_id) => {
                self.close_connection(connection);
                self.mark_exited(dialed_peer?);
                tracing::debug!(answering_node = %hello.node_id, "another node has answered a dial");
            }
            Ok(Some(hello)) if hello.node_id != self.node_id => {
                self.connections.insert(connection, Connection::Peer(hello.node_id));
                let member = table.and_then(|table| table.members.get(&hello.node_id));
                // A copy with a later admission than this table's has superseded the member.
                if member.is_some_and(|member| {
                    last_join_version <= member.join_version
                        && self.check_duplicate(now, member, &hello)
                }) {
                    self.close_connection(connection);
                    return None;
                }
                if member.is_some_and(|member| member.incarnation != hello.incarnation) {
                    self.events.push_back(LinkEvent::PeerExited(hello.node_id));
                }
                let peer = hello.node_id;
                let unanswered_since = self.observe_peer(peer).unanswered_since;
                self.establish_link(now, connection, hello, creation_id, is_dialer);
                self.handle_reachable_peer(now, peer, unanswered_since);
            }
            Ok(_) => self.close_connection(connection),
            Err(error) => {
                tracing::warn!(%error, "rejected a connection");
                self.close_connection(connection);
            }
        }
        None
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        if self.connections.contains_key(&connection) {
            self.sender.request_close(connection);
            self.remove_connection(connection);
        }
    }

    pub fn close_link(&mut self, peer: NodeId) {
        if let Some(established) = self.get_link(peer).and_then(|link| link.established.as_ref()) {
            self.close_connection(established.connection);
        }
    }

    pub fn handle_closed(&mut self, connection: ConnectionId, reason: &CloseReason) {
        if let CloseReason::Unauthenticated(error) = reason {
            tracing::warn!(%error, "a peer does not hold the cluster key");
        }
        if let Some(Connection::Handshaking { peer: Some(peer), .. }) =
            self.remove_connection(connection)
            && *reason == CloseReason::Refused
        {
            self.mark_exited(peer);
        }
    }

    pub(super) fn dial_peer(&mut self, now: Instant, peer: NodeId, table: Option<&Table>) {
        let index = self.add_link(peer);
        let Some(member) = table.and_then(|table| table.members.get(&peer)) else {
            return self.sender.reset_queue(index);
        };
        let link = &mut self.links[index.to_index()];
        if link.dial.is_some() {
            return;
        }
        if now < link.next_dial_at {
            self.next_dial_at = self.next_dial_at.min(link.next_dial_at);
            return self.sender.request_frame(index);
        }
        link.next_dial_at =
            now + MIN_REDIAL_DELAY * (1 << link.dial_count.min(MAX_REDIAL_DOUBLINGS));
        link.dial_count = link.dial_count.saturating_add(1);
        let has_failed = link.has_exited || link.is_echo_overdue(now, self.silence_timeout);
        let announced_address = link.announced_address.take_if(|_| has_failed);
        let address = announced_address.as_ref().unwrap_or(&member.address);
        let connection = self.open_connection(now, Some(address), Some(peer));
        self.get_link_mut(peer).dial = Some(connection);
    }

    pub(super) fn start_queued_dials(&mut self, now: Instant, table: Option<&Table>) {
        while let Some(index) = self.dial_queue.poll_peer() {
            let (link, queue) = (&mut self.links[index.to_index()], self.sender.get_queue(index));
            if mem::take(&mut link.is_dial_queued)
                && link.established.is_none()
                && link.dial.is_none()
            {
                if queue.has_messages() {
                    link.expect_echo(now + self.bulk_delay);
                }
                self.dial_peer(now, queue.peer, table);
                let dial = self.links[index.to_index()].dial;
                dial.into_iter().for_each(|dial| self.dial_queue.record_dial(now, dial));
            }
        }
    }

    pub(super) fn dial_control(&mut self, now: Instant, peer: NodeId) {
        let hello = self.get_link(peer).and_then(Link::get_hello);
        let address = hello.expect("a control channel ends with its link").address.clone();
        let connection =
            self.add_connection(Some(address), Connection::DialingControl { since: now, peer });
        self.sender.control.handle_dial(peer, connection);
    }

    fn open_connection(
        &mut self,
        now: Instant,
        address: Option<&str>,
        peer: Option<NodeId>,
    ) -> ConnectionId {
        let address = address.map(str::to_owned);
        self.add_connection(address.clone(), Connection::Handshaking { since: now, address, peer })
    }

    fn add_connection(&mut self, address: Option<String>, state: Connection) -> ConnectionId {
        self.next_connection += 1;
        let connection = ConnectionId(self.next_connection);
        self.unaccepted_dials.extend(address.is_some().then_some(connection));
        self.sender.add_connection(connection, address);
        let is_control = matches!(state, Connection::DialingControl { .. });
        let expected_node_id = match state {
            Connection::Handshaking { peer, .. } => peer,
            // The recipient opens no link for a dial of another node.
            Connection::Probing { .. } => Some(self.node_id),
            _ => None,
        };
        self.connections.insert(connection, state);
        let is_joined = self.join_version > 0;
        let hello = Hello { is_control, expected_node_id, is_joined, ..self.hello.clone() };
        self.sender.send_frame(connection, hello.encode().into());
        connection
    }

    /// Returns whether `hello` may be from a copy of the data directory of `member`, which still runs.
    /// It then probes the member's address, so that a node that has only moved is accepted later.
    fn check_duplicate(&mut self, now: Instant, member: &Member, hello: &NodeHello) -> bool {
        let timeout = self.silence_timeout;
        let link = self.get_link_mut(hello.node_id);
        if !member.is_up
            || member.address == hello.address
            || link.get_hello().is_some_and(|current| current.address == hello.address)
            || link.has_exited
            || link.is_echo_overdue(now, timeout)
        {
            return false;
        }
        if link.is_working(now, timeout) {
            tracing::warn!(
                address = hello.address,
                member_address = member.address,
                "rejected a node that runs on a copy of a running member's data directory"
            );
        }
        link.expect_echo(now);
        self.request_frame(hello.node_id);
        true
    }

    /// Takes a control connection only from the process that is at the other end of the link.
    fn establish_control(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        peer: NodeId,
        hello: &NodeHello,
    ) {
        let get_run = |hello: &NodeHello| (hello.node_id, hello.incarnation);
        if self.get_link(peer).and_then(Link::get_hello).map(get_run) != Some(get_run(hello)) {
            return self.close_connection(connection);
        }
        self.connections.insert(connection, Connection::Control(peer));
        if let Some(replaced) = self.sender.control.handle_handshake(now, peer, connection) {
            self.close_connection(replaced);
        }
    }

    fn establish_link(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        hello: NodeHello,
        creation_id: Option<CreationId>,
        is_dialer: bool,
    ) {
        let peer = hello.node_id;
        let index = self.add_link(peer);
        let is_preferred = |is_dialer: bool| is_dialer == (self.node_id < peer);
        let link = &mut self.links[index.to_index()];
        link.dial.take_if(|dial| *dial == connection);
        self.dial_queue.remove_dial(connection);
        self.sender.request_frame(index);
        if let Some(current) = &link.established {
            // When both ends dial at once, both keep the connection that the lower id dialed.
            if current.hello.incarnation == hello.incarnation
                && is_preferred(current.is_dialer)
                && !is_preferred(is_dialer)
            {
                // The peer may have dialed because `current` is half open, so test it.
                link.expect_echo(now);
                return self.close_connection(connection);
            }
            let replaced = current.connection;
            self.close_connection(replaced);
        }
        self.sender.set_connection(index, connection, hello.incarnation);
        let link = &mut self.links[index.to_index()];
        link.has_exited = false;
        // A handshake takes several round trips, and is an answer too.
        if !mem::replace(&mut link.has_unanswered_handshake, true) {
            link.unanswered_since = link.unanswered_since.map(|since| since.max(now));
        }
        link.last_alive_at = Some(now);
        link.last_incarnation = Some(hello.incarnation);
        link.table_version = hello.table_version;
        link.established = Some(Established {
            connection,
            hello,
            creation_id,
            is_dialer,
            progress: Progress::default(),
            is_echo_owed: false,
            load_factor: 1,
            last_progress_at: now,
            disk_stalled_since: None,
        });
    }

    fn remove_connection(&mut self, connection: ConnectionId) -> Option<Connection> {
        let state = self.connections.remove(&connection)?;
        let was_unaccepted = self.unaccepted_dials.remove(&connection);
        self.dial_queue.remove_dial(connection);
        self.sender.remove_connection(connection);
        match state {
            Connection::Client { .. } => self.events.push_back(LinkEvent::ClientClosed(connection)),
            Connection::Peer(peer) | Connection::Handshaking { peer: Some(peer), .. } => {
                let index = self.add_link(peer);
                let link = &mut self.links[index.to_index()];
                let was_dial = link.dial.take_if(|dial| *dial == connection).is_some();
                let was_link =
                    link.established.take_if(|link| link.connection == connection).is_some();
                if was_link || (was_dial && link.established.is_none()) {
                    link.has_unanswered_handshake &= !was_unaccepted;
                    self.sender.reset_queue(index);
                    self.events.push_back(LinkEvent::Reset(peer));
                    // An immediate dial tells a dead process from a broken connection.
                    if self.sender.is_partner(peer) {
                        self.sender.request_frame(index);
                    }
                    self.sender
                        .control
                        .remove_peer(peer)
                        .for_each(|other| self.close_connection(other));
                }
            }
            Connection::DialingControl { peer, .. } | Connection::Control(peer) => {
                self.sender.control.handle_closed(peer, connection)
            }
            Connection::Handshaking { peer: None, .. } | Connection::Probing { .. } => {}
        }
        Some(state)
    }

    fn mark_exited(&mut self, peer: NodeId) {
        let link = self.get_link_mut(peer);
        if link.established.is_none() {
            link.has_exited = true;
            self.events.push_back(LinkEvent::PeerExited(peer));
        }
    }
}
