//! One connection per node pair, opened on demand.
//!
//! `send` always succeeds: it queues while the link is being dialed. [`LinkEvent::Reset`] tells the
//! caller that messages may have been lost, and everything above a link is then rebuilt.

mod connection;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;

use self::connection::Connection;
use crate::failure_detector::{EchoDelay, NON_PARTNER_TIMEOUT_FACTOR};
use crate::format::code::NodeCode;
use crate::format::handshake::{Hello, NodeHello};
use crate::format::peer::{FrameBuilder, FrameHeader, PeerMessage};
use crate::id::{ConnectionId, NodeId};
use crate::io::{Frame, FramePart, NetworkCommand};
use crate::placement::Table;
use crate::status::LinkTraffic;
use crate::time::Instant;

/// A link that carried nothing for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) enum LinkEvent {
    /// Messages in either direction may have been lost.
    Reset(NodeId),
    /// Nothing listens at the peer's address, or another run of the node or another node does.
    PeerExited(NodeId),
    ClientClosed(ConnectionId),
}

/// What a received frame belongs to.
pub(crate) enum Origin {
    Peer(NodeId),
    Client,
}

#[derive(Default)]
pub(crate) struct Link {
    established: Option<Established>,
    /// An outbound connection that has not finished its handshake.
    dial: Option<ConnectionId>,
    next_dial_at: Instant,
    dial_count: u32,
    builder: FrameBuilder,
    last_sent_at: Instant,
    /// Since when the peer has owed an echo. It survives reconnects.
    pub unanswered_since: Option<Instant>,
    pub echo_delay: EchoDelay,
    /// The last dial found the peer's process gone.
    pub has_exited: bool,
    pub table_version: u64,
    /// From the peer's last frame, with the table version that it had then.
    pub idle_percent: (u8, u64),
}

struct Established {
    connection: ConnectionId,
    hello: NodeHello,
    is_dialer: bool,
    sent_probe: u64,
    received_probe: u64,
    received_echo: u64,
    is_echo_owed: bool,
    last_echo_at: Instant,
}

pub(crate) struct Links {
    hello: Hello,
    node_id: NodeId,
    heartbeat_interval: Duration,
    /// A connection that answers nothing for this long is closed, since TCP's own retransmission
    /// backs off far longer than a partition may last.
    silence_timeout: Duration,
    links: BTreeMap<NodeId, Link>,
    connections: BTreeMap<ConnectionId, Connection>,
    next_connection: u64,
    /// Links with a frame to send or a connection to open.
    due: BTreeSet<NodeId>,
    /// Links with a frame that waits for the node's frame budget.
    paced: BTreeSet<NodeId>,
    /// Peers that get heartbeats even when there is no traffic.
    partners: BTreeSet<NodeId>,
    next_dial_at: Instant,
    pub traffic: LinkTraffic,
    /// This node's, for its frames.
    pub join_version: u64,
    pub idle_percent: u8,
    /// The backlog below which a background message waits for its link's next frame.
    pub max_deferred_bytes: usize,
    pub loopback: VecDeque<(PeerMessage, Bytes)>,
    pub commands: VecDeque<NetworkCommand>,
    pub events: VecDeque<LinkEvent>,
}

impl Link {
    /// Whether the current connection has carried an echo, and none is overdue by `timeout`.
    pub fn is_working(&self, now: Instant, timeout: Duration) -> bool {
        self.established.as_ref().is_some_and(|established| established.received_echo > 0)
            && !self.is_echo_overdue(now, timeout)
    }

    pub fn is_echo_overdue(&self, now: Instant, timeout: Duration) -> bool {
        self.unanswered_since.is_some_and(|since| now - since > timeout)
    }

    pub fn get_hello(&self) -> Option<&NodeHello> {
        self.established.as_ref().map(|established| &established.hello)
    }
}

impl Links {
    pub fn new(hello: Hello, node_id: NodeId, failure_timeout: Duration) -> Self {
        Self {
            hello,
            node_id,
            heartbeat_interval: failure_timeout / 6,
            silence_timeout: failure_timeout * 3,
            links: BTreeMap::new(),
            connections: BTreeMap::new(),
            next_connection: 0,
            due: BTreeSet::new(),
            paced: BTreeSet::new(),
            partners: BTreeSet::new(),
            next_dial_at: Instant::NEVER,
            traffic: LinkTraffic::default(),
            join_version: 0,
            idle_percent: 0,
            max_deferred_bytes: 0,
            loopback: VecDeque::new(),
            commands: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    pub fn set_code(&mut self, code: NodeCode) {
        self.hello.code = Some(code);
    }

    pub fn get_node_hello(&mut self) -> &mut NodeHello {
        self.hello.node.as_mut().expect("a node's hello names the node")
    }

    pub fn get_link(&self, peer: NodeId) -> Option<&Link> {
        self.links.get(&peer)
    }

    pub fn get_link_mut(&mut self, peer: NodeId) -> &mut Link {
        self.links.entry(peer).or_default()
    }

    pub fn iter_links(&self) -> impl Iterator<Item = (NodeId, &Link)> {
        self.links.iter().map(|(peer, link)| (*peer, link))
    }

    /// Whether a frame has gone to `peer` with everything that was queued before `time`.
    pub fn has_sent_since(&self, peer: NodeId, time: Instant) -> bool {
        self.links.get(&peer).is_some_and(|link| link.last_sent_at >= time)
    }

    pub fn is_partner(&self, peer: NodeId) -> bool {
        self.partners.contains(&peer)
    }

    pub fn set_partners(&mut self, partners: BTreeSet<NodeId>) {
        self.due.extend(partners.difference(&self.partners));
        self.partners = partners;
    }

    pub fn get_deadline(&self) -> Instant {
        self.next_dial_at
    }

    /// Returns the bytes for `peer` that have not reached its socket.
    pub fn get_backlog(&self, peer: NodeId) -> usize {
        self.links.get(&peer).map_or(0, |link| {
            let connection = link.established.as_ref().map(|established| established.connection);
            link.builder.get_length() + connection.map_or(0, |id| self.get_connection_backlog(id))
        })
    }

    pub fn send(&mut self, peer: NodeId, message: PeerMessage, body: Vec<FramePart>) {
        if peer != self.node_id {
            self.due.insert(peer);
        }
        self.send_with_next_frame(peer, message, body);
    }

    /// Queues a message that no commit waits for. On a busy node it causes no frame of its own.
    pub fn send_in_background(&mut self, peer: NodeId, message: PeerMessage, body: Vec<FramePart>) {
        self.send_with_next_frame(peer, message, body);
        if self.get_backlog(peer) > self.max_deferred_bytes {
            self.due.insert(peer);
        }
    }

    /// Queues a message whose frame waits for [`Links::release_paced`], unless another leaves first.
    pub fn send_paced(&mut self, peer: NodeId, message: PeerMessage) {
        if peer != self.node_id {
            self.paced.insert(peer);
        }
        self.send_with_next_frame(peer, message, vec![]);
    }

    pub fn has_paced_frames(&self) -> bool {
        !self.paced.is_empty()
    }

    /// Returns the number of frames that this adds to the next flush.
    pub fn release_paced(&mut self) -> usize {
        let due_count = self.due.len();
        self.due.append(&mut self.paced);
        self.due.len() - due_count
    }

    /// Queues a message that causes no socket write of its own before the next heartbeat.
    pub fn send_with_next_frame(
        &mut self,
        peer: NodeId,
        message: PeerMessage,
        body: Vec<FramePart>,
    ) {
        if peer == self.node_id {
            self.loopback.push_back((message, Frame { parts: body }.into_bytes()));
        } else {
            self.get_link_mut(peer).builder.push(&message, body);
        }
    }

    pub fn send_to_client(&mut self, connection: ConnectionId, frame: Vec<u8>) {
        self.send_frame(connection, frame.into());
    }

    pub fn handle_header(&mut self, now: Instant, peer: NodeId, header: &FrameHeader) {
        let is_partner = self.is_partner(peer);
        let link = self.get_link_mut(peer);
        let Some(established) = &mut link.established else { return };
        link.table_version = link.table_version.max(header.table_version);
        link.idle_percent = (header.idle_percent, header.table_version);
        established.received_probe = header.probe;
        established.is_echo_owed |= header.is_echo_requested;
        if header.echo > established.received_echo {
            // The first echo also waited for the dial, and for the peer to start.
            if mem::replace(&mut established.received_echo, header.echo) > 0
                && let Some(since) = link.unanswered_since.filter(|_| is_partner)
            {
                link.echo_delay.record(now - since);
            }
            established.last_echo_at = now;
            link.dial_count = 0;
            // A node whose disk hangs is as useless as a silent one.
            if !header.is_disk_stalled {
                link.unanswered_since = is_partner.then_some(now);
            }
        }
    }

    /// Sends `peer` heartbeats until one is echoed. Only a send reveals a half-open connection.
    pub fn request_echo(&mut self, now: Instant, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.unanswered_since.get_or_insert(now);
        }
    }

    /// Restarts every timeout, after a time in which this node could not have noticed an answer.
    pub fn restart_timeouts(&mut self, now: Instant) {
        for link in self.links.values_mut() {
            link.unanswered_since = link.unanswered_since.map(|_| now);
        }
    }

    /// Forgets the evidence against `peer`, which has just been admitted again.
    pub fn clear_suspicion(&mut self, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            (link.unanswered_since, link.has_exited) = (None, false);
            (link.next_dial_at, link.dial_count) = (Instant(0), 0);
            link.echo_delay = EchoDelay::default();
            self.due.insert(peer);
        }
    }

    /// Schedules heartbeats, and closes silent and idle connections.
    pub fn handle_tick(&mut self, now: Instant, table: Option<&Table>) {
        let mut expired: Vec<_> = (self.connections.iter())
            .filter(|(_, connection)| connection.is_handshake_expired(now, self.silence_timeout))
            .map(|(id, _)| *id)
            .collect();
        self.links.retain(|&peer, link| {
            let is_up = table.is_some_and(|table| table.is_up(peer));
            let is_partner = self.partners.contains(&peer);
            let is_monitored = is_partner || link.unanswered_since.is_some();
            link.echo_delay.decay();
            let has_messages = link.builder.get_length() > 0;
            let Some(established) = &link.established else {
                let is_needed = has_messages || (is_monitored && is_up);
                if is_needed {
                    self.due.insert(peer);
                }
                return is_needed || link.dial.is_some() || now < link.next_dial_at;
            };
            let idle_time = now - link.last_sent_at;
            let is_silent = link.unanswered_since.is_some_and(|since| {
                now - since.max(established.last_echo_at) > self.silence_timeout
            });
            let factor = if is_partner { 1 } else { NON_PARTNER_TIMEOUT_FACTOR };
            if is_silent || idle_time > IDLE_TIMEOUT {
                expired.push(established.connection);
            } else if idle_time >= self.heartbeat_interval * factor
                && (is_monitored || has_messages || established.is_echo_owed)
            {
                self.due.insert(peer);
            }
            true
        });
        for connection in expired {
            self.close_connection(connection);
        }
    }

    /// Sends one frame on each due link, and dials those that have no connection.
    pub fn flush(
        &mut self,
        now: Instant,
        table: Option<&Table>,
        is_disk_stalled: bool,
        mut encode_floors: impl FnMut(NodeId) -> Vec<u8>,
    ) {
        self.next_dial_at = Instant::NEVER;
        for peer in mem::take(&mut self.due) {
            self.paced.remove(&peer);
            let is_partner = self.is_partner(peer);
            let link = self.links.entry(peer).or_default();
            if is_partner || link.builder.get_length() > 0 {
                link.unanswered_since.get_or_insert(now);
            }
            let Some(established) = &mut link.established else {
                self.dial_peer(now, peer, table);
                continue;
            };
            established.sent_probe += 1;
            established.is_echo_owed = false;
            link.last_sent_at = now;
            let (ack_bytes, message_bytes) = (link.builder.ack_bytes, link.builder.get_length());
            let header = FrameHeader {
                join_version: self.join_version,
                table_version: table.map_or(0, |table| table.version),
                graph_count: table.map_or(0, |table| table.shard_map.graphs.len() as u16),
                probe: established.sent_probe,
                echo: established.received_probe,
                is_echo_requested: link.unanswered_since.is_some(),
                is_disk_stalled,
                idle_percent: self.idle_percent,
            };
            let frame = link.builder.finish(&header, &encode_floors(peer));
            let (connection, frame_bytes) = (established.connection, frame.get_length());
            let has_only_acks = ack_bytes > 0 && ack_bytes == message_bytes;
            self.traffic.total_bytes += frame_bytes as u64;
            self.traffic.ack_bytes += if has_only_acks { frame_bytes } else { ack_bytes } as u64;
            self.send_frame(connection, frame);
        }
    }

    fn send_frame(&mut self, connection: ConnectionId, frame: Frame) {
        if let Some(state) = self.connections.get_mut(&connection) {
            state.backlog += frame.get_length();
            self.commands.push_back(NetworkCommand::Send { connection, frame });
        }
    }
}
