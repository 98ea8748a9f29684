//! A *circuit*: a connection whose frames travel inside other links' frames, through one relay.
//!
//! The handshake, heartbeats and resets of a link run over it unchanged. A relay keeps no state for
//! a circuit and may drop its frames, so the ends number them, and close the circuit at a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use bytes::Bytes;

use super::Links;
use super::grid::Grid;
use crate::format::peer::{CircuitHeader, PeerMessage};
use crate::id::{ConnectionId, NodeId};
use crate::placement::Table;
use crate::time::Instant;

/// How long a relay waits for its other sources. Forwarding each at once would save no frame.
const MAX_FORWARD_DELAY: Duration = Duration::from_millis(16);
/// A source that has relayed nothing for this long is not waited for.
const SOURCE_MEMORY: Duration = Duration::from_millis(250);
/// Beyond this backlog for a destination, a relay drops its frames.
const MAX_FORWARD_BACKLOG_BYTES: usize = 32 << 20;

pub(super) struct Circuit {
    peer: NodeId,
    id: u64,
    outbound_relay: NodeId,
    inbound_relay: Option<NodeId>,
    sent_count: u64,
    received_count: u64,
}

#[derive(Default)]
pub(super) struct Relaying {
    grid: Grid,
    circuits: BTreeMap<(NodeId, u64), ConnectionId>,
    /// The destinations of the frames that wait to be forwarded, and since when.
    destinations: BTreeSet<NodeId>,
    waiting_since: Option<Instant>,
    /// When each recent source last sent, and those that have during the current wait.
    sources: BTreeMap<NodeId, Instant>,
    gathered: BTreeSet<NodeId>,
}

impl Relaying {
    pub fn get_deadline(&self) -> Instant {
        self.waiting_since.map_or(Instant::NEVER, |since| since + MAX_FORWARD_DELAY)
    }
}

impl Links {
    /// Closes the circuits whose route has changed. Call after `set_partners`.
    pub fn set_grid(&mut self, table: &Table, min_member_count: usize) {
        let is_large = table.members.len() >= min_member_count;
        self.relaying.grid = if is_large { Grid::new(table) } else { Grid::default() };
        self.close_circuits(|links, circuit| {
            links.choose_relay(circuit.peer) != Some(circuit.outbound_relay)
        });
    }

    pub fn count_writes(&self, link_count: usize) -> usize {
        self.relaying.grid.count_writes(link_count)
    }

    /// Queues a frame from `source` for its destination, which `header` names.
    pub fn forward_frame(
        &mut self,
        now: Instant,
        source: NodeId,
        header: CircuitHeader,
        frame: Bytes,
    ) {
        let destination = header.peer;
        if destination == self.node_id || self.get_backlog(destination) > MAX_FORWARD_BACKLOG_BYTES
        {
            return;
        }
        let message = PeerMessage::Relayed(CircuitHeader { peer: source, ..header });
        self.send_with_next_frame(destination, message, vec![frame]);
        let relaying = &mut self.relaying;
        relaying.destinations.insert(destination);
        relaying.waiting_since.get_or_insert(now);
        if relaying.gathered.insert(source) {
            relaying.sources.insert(source, now);
        }
    }

    /// Returns the circuit of a frame that `relay` has forwarded, if the frame is the next one.
    pub fn accept_relayed_frame(
        &mut self,
        now: Instant,
        relay: NodeId,
        header: CircuitHeader,
    ) -> Option<ConnectionId> {
        let CircuitHeader { peer, circuit_id, number } = header;
        let connection = match (self.relaying.circuits.get(&(peer, circuit_id)), number) {
            (Some(connection), _) => *connection,
            (None, None) => return None,
            (None, Some(number)) => {
                // The dialer's hello. A late reply to this node's own dial opens nothing.
                let is_hello = number == 0 && (circuit_id & 1 == 1) == (peer < self.node_id);
                let Some(own_relay) = self.choose_relay(peer).filter(|_| is_hello) else {
                    let close = CircuitHeader { number: None, ..header };
                    self.send(relay, PeerMessage::Relay(close), vec![]);
                    return None;
                };
                let circuit = Circuit::new(peer, circuit_id, own_relay);
                self.open_connection(now, None, None, Some(circuit))
            }
        };
        let circuit = self.connections.get_mut(&connection)?.circuit.as_mut()?;
        if number != Some(circuit.received_count) {
            self.close_connection(connection);
            return None;
        }
        circuit.received_count += 1;
        circuit.inbound_relay = Some(relay);
        Some(connection)
    }

    /// Returns a new circuit to `peer`, unless its link must be direct.
    pub(super) fn plan_circuit(&self, peer: NodeId) -> Option<Circuit> {
        let incarnation = self.hello.node.as_ref()?.incarnation.0;
        // The ids of another run differ, and so do those that the peer chooses.
        let id =
            incarnation.wrapping_add(self.next_connection) << 1 | u64::from(self.node_id < peer);
        Some(Circuit::new(peer, id, self.choose_relay(peer)?))
    }

    pub(super) fn register_circuit(&mut self, connection: ConnectionId, circuit: &Circuit) {
        self.relaying.circuits.insert((circuit.peer, circuit.id), connection);
    }

    pub(super) fn finish_circuit(&mut self, circuit: &Circuit) {
        self.relaying.circuits.remove(&(circuit.peer, circuit.id));
        let close = CircuitHeader { peer: circuit.peer, circuit_id: circuit.id, number: None };
        let relay = [Some(circuit.outbound_relay), circuit.inbound_relay]
            .into_iter()
            .flatten()
            .find(|relay| self.get_link(*relay).is_some_and(|link| link.established.is_some()));
        if let Some(relay) = relay {
            self.send(relay, PeerMessage::Relay(close), vec![]);
        }
    }

    pub(super) fn close_circuits_through(&mut self, relay: NodeId) {
        self.close_circuits(|_, circuit| {
            circuit.outbound_relay == relay || circuit.inbound_relay == Some(relay)
        });
    }

    /// Makes the destinations' links due once every recent source has contributed.
    pub(super) fn release_forwarded_frames(&mut self, now: Instant) {
        let relaying = &mut self.relaying;
        if relaying.waiting_since.is_some()
            && (relaying.gathered.len() >= relaying.sources.len() || now >= relaying.get_deadline())
        {
            relaying.waiting_since = None;
            relaying.gathered.clear();
            relaying.sources.retain(|_, sent_at| now - *sent_at < SOURCE_MEMORY);
            // A frame of this node's own may have carried them meanwhile.
            let has_frames = |peer: &NodeId| {
                self.links.get(peer).is_some_and(|link| link.builder.get_length() > 0)
            };
            self.due.extend(mem::take(&mut relaying.destinations).into_iter().filter(has_frames));
        }
    }

    /// Replicas monitor each other, which a relay's failure must not disturb.
    fn choose_relay(&self, peer: NodeId) -> Option<NodeId> {
        self.relaying.grid.choose_relay(self.node_id, peer).filter(|_| !self.is_partner(peer))
    }

    fn close_circuits(&mut self, should_close: impl Fn(&Self, &Circuit) -> bool) {
        let connections = self.connections.iter().filter(|(_, connection)| {
            connection.circuit.as_ref().is_some_and(|circuit| should_close(self, circuit))
        });
        for connection in connections.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close_connection(connection);
        }
    }
}

impl Circuit {
    fn new(peer: NodeId, id: u64, outbound_relay: NodeId) -> Self {
        Self { peer, id, outbound_relay, inbound_relay: None, sent_count: 0, received_count: 0 }
    }

    /// Returns the relay and the message for the circuit's next frame.
    pub fn wrap_frame(&mut self) -> (NodeId, PeerMessage) {
        let header =
            CircuitHeader { peer: self.peer, circuit_id: self.id, number: Some(self.sent_count) };
        self.sent_count += 1;
        (self.outbound_relay, PeerMessage::Relay(header))
    }
}
