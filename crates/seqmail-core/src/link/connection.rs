//! The life of a connection: dialing, the handshake, duplicates and closing.

use std::time::Duration;

use super::relay::Circuit;
use super::{Established, LinkEvent, Links, Origin};
use crate::format::handshake::NodeHello;
use crate::format::peer::FrameBuilder;
use crate::id::{ConnectionId, NodeId};
use crate::io::{CloseReason, NetworkCommand};
use crate::placement::Table;
use crate::time::Instant;

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(5);
/// After this many dials without an echo, a link is dialed directly.
const MAX_RELAYED_DIAL_COUNT: u32 = 3;
const MAX_REDIAL_DOUBLINGS: u32 = 6;

pub(super) struct Connection {
    state: State,
    pub backlog: usize,
    pub circuit: Option<Circuit>,
}

enum State {
    /// `address` is `None` for an inbound connection, and `peer` also for a seed address.
    Handshaking {
        since: Instant,
        address: Option<String>,
        peer: Option<NodeId>,
    },
    Peer(NodeId),
    Client,
}

impl Connection {
    pub fn is_handshake_expired(&self, now: Instant, timeout: Duration) -> bool {
        matches!(self.state, State::Handshaking { since, .. } if now - since > timeout)
    }
}

impl Links {
    pub fn accept_connection(&mut self, now: Instant) -> ConnectionId {
        self.open_connection(now, None, None, None)
    }

    /// Gets a frame header, and so a table version, from whichever node is at `address`.
    pub fn contact_address(&mut self, now: Instant, address: &str) {
        let mut links = self.links.iter_mut();
        let is_dialing = |connection: &Connection| matches!(&connection.state, State::Handshaking { address: Some(dialed), .. } if dialed == address);
        if let Some((peer, link)) =
            links.find(|(_, link)| link.get_hello().is_some_and(|hello| hello.address == address))
        {
            link.unanswered_since.get_or_insert(now);
            self.due.insert(*peer);
        } else if !self.connections.values().any(is_dialing) {
            self.open_connection(now, Some(address), None, None);
        }
    }

    pub fn get_connection_backlog(&self, connection: ConnectionId) -> usize {
        self.connections.get(&connection).map_or(0, |connection| connection.backlog)
    }

    pub fn handle_drained(&mut self, connection: ConnectionId, byte_count: usize) {
        if let Some(connection) = self.connections.get_mut(&connection) {
            connection.backlog = connection.backlog.saturating_sub(byte_count);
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
        let state = &mut self.connections.get_mut(&connection)?.state;
        let (is_dialer, dialed_peer) = match state {
            State::Peer(peer) => return Some(Origin::Peer(*peer)),
            State::Client => return Some(Origin::Client),
            State::Handshaking { address, peer, .. } => (address.is_some(), *peer),
        };
        match self.hello.accept_peer(frame).map(|hello| hello.node) {
            Ok(None) if !is_dialer => *state = State::Client,
            Ok(Some(hello)) if dialed_peer.is_some_and(|peer| peer != hello.node_id) => {
                self.close_connection(connection);
                self.mark_exited(dialed_peer?);
            }
            Ok(Some(hello)) if hello.node_id != self.node_id => {
                *state = State::Peer(hello.node_id);
                let member = table.and_then(|table| table.members.get(&hello.node_id));
                if member.is_some_and(|member| member.incarnation != hello.incarnation) {
                    self.events.push_back(LinkEvent::PeerExited(hello.node_id));
                }
                self.establish_link(now, connection, hello, is_dialer);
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
        if let Some(state) = self.connections.get(&connection) {
            if state.circuit.is_none() {
                self.commands.push_back(NetworkCommand::Close { connection });
            }
            self.remove_connection(connection);
        }
    }

    pub fn close_link(&mut self, peer: NodeId) {
        if let Some(established) = self.links.get(&peer).and_then(|link| link.established.as_ref())
        {
            self.close_connection(established.connection);
        }
    }

    pub fn handle_closed(&mut self, connection: ConnectionId, reason: &CloseReason) {
        if let CloseReason::Unauthenticated(error) = reason {
            tracing::warn!(%error, "a peer does not hold the cluster key");
        }
        if let Some(State::Handshaking { peer: Some(peer), .. }) =
            self.remove_connection(connection)
            && *reason == CloseReason::Refused
        {
            self.mark_exited(peer);
        }
    }

    pub(super) fn dial_peer(&mut self, now: Instant, peer: NodeId, table: Option<&Table>) {
        let link = self.links.entry(peer).or_default();
        let Some(member) = table.and_then(|table| table.members.get(&peer)) else {
            link.builder = FrameBuilder::default();
            return;
        };
        if link.dial.is_some() {
            return;
        }
        if now < link.next_dial_at {
            self.next_dial_at = self.next_dial_at.min(link.next_dial_at);
            self.due.insert(peer);
            return;
        }
        link.next_dial_at =
            now + MIN_REDIAL_DELAY * (1 << link.dial_count.min(MAX_REDIAL_DOUBLINGS));
        link.dial_count = link.dial_count.saturating_add(1);
        let may_relay = link.dial_count <= MAX_RELAYED_DIAL_COUNT;
        let circuit = self.plan_circuit(peer).filter(|_| may_relay);
        let connection = self.open_connection(now, Some(&member.address), Some(peer), circuit);
        self.get_link_mut(peer).dial = Some(connection);
    }

    pub(super) fn open_connection(
        &mut self,
        now: Instant,
        address: Option<&str>,
        peer: Option<NodeId>,
        circuit: Option<Circuit>,
    ) -> ConnectionId {
        self.next_connection += 1;
        let connection = ConnectionId(self.next_connection);
        let address = address.map(str::to_owned);
        if let Some(circuit) = &circuit {
            self.register_circuit(connection, circuit);
        } else if let Some(address) = address.clone() {
            self.commands.push_back(NetworkCommand::Connect { connection, address });
        }
        let state = State::Handshaking { since: now, address, peer };
        self.connections.insert(connection, Connection { state, backlog: 0, circuit });
        self.send_frame(connection, self.hello.encode().into());
        connection
    }

    fn establish_link(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        hello: NodeHello,
        is_dialer: bool,
    ) {
        let peer = hello.node_id;
        let is_preferred = |is_dialer: bool| is_dialer == (self.node_id < peer);
        let link = self.links.entry(peer).or_default();
        link.dial.take_if(|dial| *dial == connection);
        self.due.insert(peer);
        if let Some(current) = &link.established {
            // When both ends dial at once, both keep the connection that the lower id dialed.
            if current.hello.incarnation == hello.incarnation
                && is_preferred(current.is_dialer)
                && !is_preferred(is_dialer)
            {
                // The peer may have dialed because `current` is half open, so test it.
                link.unanswered_since.get_or_insert(now);
                return self.close_connection(connection);
            }
            let replaced = current.connection;
            self.close_connection(replaced);
        }
        let link = self.get_link_mut(peer);
        link.has_exited = false;
        link.table_version = hello.table_version;
        link.established = Some(Established {
            connection,
            hello,
            is_dialer,
            sent_probe: 0,
            received_probe: 0,
            received_echo: 0,
            is_echo_owed: false,
            last_echo_at: now,
        });
    }

    fn remove_connection(&mut self, connection: ConnectionId) -> Option<State> {
        let Connection { state, circuit, .. } = self.connections.remove(&connection)?;
        circuit.iter().for_each(|circuit| self.finish_circuit(circuit));
        match state {
            State::Client => self.events.push_back(LinkEvent::ClientClosed(connection)),
            State::Peer(peer) | State::Handshaking { peer: Some(peer), .. } => {
                let is_partner = self.is_partner(peer);
                let link = self.get_link_mut(peer);
                let was_dial = link.dial.take_if(|dial| *dial == connection).is_some();
                let was_link =
                    link.established.take_if(|link| link.connection == connection).is_some();
                if was_link || (was_dial && link.established.is_none()) {
                    link.builder = FrameBuilder::default();
                    if circuit.is_some() {
                        // The silence may have been the relay's, so it is no evidence against the peer.
                        link.unanswered_since = None;
                    } else {
                        self.close_circuits_through(peer);
                    }
                    self.events.push_back(LinkEvent::Reset(peer));
                    // An immediate dial tells a dead process from a broken connection.
                    if is_partner {
                        self.due.insert(peer);
                    }
                }
            }
            State::Handshaking { peer: None, .. } => {}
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
