//! One connection per node pair, opened on demand, and another for control while it is congested.
//!
//! [`Links`] owns the connections and watches their peers. Its [`Sender`] queues the messages.

mod batch;
mod connection;
mod control;
mod creation;
mod dial_queue;
mod identity;
mod liveness;
mod load;
mod pacer;
mod peer_set;
mod progress;
mod sender;
mod stalled_dials;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use self::connection::Connection;
use self::control::ControlAction;
use self::creation::ProbeRound;
use self::dial_queue::DialQueue;
pub(crate) use self::liveness::{NON_PARTNER_TIMEOUT_FACTOR, PeerObservation};
use self::peer_set::PeerIndex;
use self::progress::Progress;
pub(crate) use self::sender::Sender;
use crate::config::NodeConfig;
use crate::format::handshake::{Hello, NodeHello};
use crate::format::peer::FrameHeader;
use crate::id::{ConnectionId, CreationId, Incarnation, NodeId};
use crate::placement::Table;
use crate::time::Instant;
use crate::types::TypeFormats;

/// A link that carried nothing for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The multiple of the failure timeout after which a silent connection is closed.
const SILENCE_TIMEOUT_FACTOR: u32 = 3;

pub(crate) enum LinkEvent {
    /// Messages in either direction may have been lost.
    Reset(NodeId),
    /// Nothing listens at the peer's address, or another run of the node or another node does.
    PeerExited(NodeId),
    /// A node has answered a dial of the address. If it is not the expected one, no frame follows.
    DialAnswered(String, Box<NodeHello>),
    /// A node of another creation has answered a dial of the address.
    OtherCreationAnswered(String),
    /// The handshake of a new disk has listed the addresses of its cluster file.
    SeedAddressesReceived(Box<NodeHello>, Vec<String>),
    ClientClosed(ConnectionId),
}

/// What a received frame belongs to.
pub(crate) enum Origin {
    Peer(NodeId),
    Control(NodeId),
    Client,
}

#[derive(Default)]
pub(crate) struct Link {
    established: Option<Established>,
    /// An outbound connection that has not finished its handshake.
    dial: Option<ConnectionId>,
    /// When data or an ack for a peer that is no partner was last due.
    last_bulk_at: Option<Instant>,
    is_dial_queued: bool,
    next_dial_at: Instant,
    dial_count: u32,
    /// The accepted connections that have timed out since the last echo.
    timeout_count: u32,
    /// An address other than the table's that the peer has named in a handshake. It is dialed once,
    /// when the table's address has failed.
    announced_address: Option<String>,
    /// Since when the peer has owed an echo, which is in the future during `Links::bulk_delay`.
    /// It survives reconnects.
    unanswered_since: Option<Instant>,
    /// A handshake has restarted that time, which only the first after an echo or an unaccepted dial does.
    has_unanswered_handshake: bool,
    /// The time of the handshake, or the send time of a later frame that the peer has confirmed.
    /// Arrival times are not used, since a frame can wait in the socket while this node is paused.
    pub last_alive_at: Option<Instant>,
    /// From the last handshake, also after its connection has closed.
    pub last_incarnation: Option<Incarnation>,
    /// The longest wait for a partner's echo since the last `take_echo_delay`.
    echo_delay: Duration,
    /// The last dial found the peer's process gone.
    has_exited: bool,
    pub table_version: u64,
    /// From the peer's last frame, with the table version that it had then.
    pub idle_percent: (u8, u64),
}

struct Established {
    connection: ConnectionId,
    hello: NodeHello,
    creation_id: Option<CreationId>,
    is_dialer: bool,
    progress: Progress,
    is_echo_owed: bool,
    /// From the peer's last header.
    load_factor: u8,
    /// The last echo, or the last part of a frame that may be ahead of one.
    last_progress_at: Instant,
    /// Since when every header has reported a stall.
    disk_stalled_since: Option<Instant>,
}

pub(crate) struct Links {
    pub sender: Sender,
    hello: Hello,
    /// The newest schemas that the handshakes of other nodes have had.
    peer_formats: TypeFormats,
    node_id: NodeId,
    heartbeat_interval: Duration,
    /// A connection that answers nothing for this long is closed, since TCP's own retransmission
    /// backs off far longer than a partition may last.
    silence_timeout: Duration,
    /// `Timeouts::failure`, or more while most partners answer late.
    failure_timeout: Duration,
    /// For how long a link with only data and acks causes no frame but its sweeps'.
    bulk_delay: Duration,
    load_factor: u8,
    pub machine_node_count: usize,
    /// By the sender's `PeerIndex`. It catches up with new indexes at the next flush or tick.
    links: Vec<Link>,
    /// Empty between two calls.
    peer_buffer: Vec<PeerIndex>,
    connections: FxHashMap<ConnectionId, Connection>,
    /// The dials that their host has not accepted yet.
    unaccepted_dials: FxHashSet<ConnectionId>,
    dial_queue: DialQueue,
    next_connection: u64,
    /// The end of this node's latest pause.
    last_resumed_at: Instant,
    /// The latest handshake with a peer that had been unreachable.
    last_reconnect_at: Instant,
    next_dial_at: Instant,
    next_idle_check_at: Instant,
    last_tick_at: Instant,
    /// This node's, for its frames.
    pub join_version: u64,
    pub idle_percent: u8,
    probe_round: Option<ProbeRound>,
    probe_round_count: usize,
    pub events: VecDeque<LinkEvent>,
}

impl Link {
    pub fn get_hello(&self) -> Option<&NodeHello> {
        self.established.as_ref().map(|established| &established.hello)
    }
}

impl Links {
    pub fn new(hello: Hello, config: &NodeConfig) -> Self {
        let silence_timeout = config.timeouts.failure * SILENCE_TIMEOUT_FACTOR;
        Self {
            sender: Sender::new(config, silence_timeout),
            hello,
            node_id: config.node_id,
            heartbeat_interval: config.timeouts.failure / 6,
            silence_timeout,
            failure_timeout: config.timeouts.failure,
            bulk_delay: Duration::ZERO,
            load_factor: 1,
            machine_node_count: 1,
            links: Vec::new(),
            peer_buffer: Vec::new(),
            connections: FxHashMap::default(),
            unaccepted_dials: FxHashSet::default(),
            dial_queue: DialQueue::default(),
            next_connection: 0,
            last_resumed_at: Instant(0),
            last_reconnect_at: Instant(0),
            next_dial_at: Instant::NEVER,
            next_idle_check_at: Instant(0),
            last_tick_at: Instant(0),
            join_version: 0,
            peer_formats: TypeFormats::default(),
            idle_percent: 0,
            probe_round: None,
            probe_round_count: 0,
            events: VecDeque::new(),
        }
    }

    pub fn get_link(&self, peer: NodeId) -> Option<&Link> {
        self.links.get(self.sender.find_index(peer)?.to_index())
    }

    pub fn get_link_mut(&mut self, peer: NodeId) -> &mut Link {
        let index = self.add_link(peer);
        &mut self.links[index.to_index()]
    }

    /// The order is arbitrary, and changes only when a link is added or removed.
    pub fn iter_links(&self) -> impl Iterator<Item = (NodeId, &Link)> {
        let peers = self.sender.iter_peers();
        peers.filter_map(|(peer, index)| Some((peer, self.links.get(index.to_index())?)))
    }

    pub fn get_deadline(&self) -> Instant {
        self.next_dial_at.min(self.sender.pacer.get_deadline())
    }

    /// Makes the frames of the messages that `send_messages` sends wait for the pacer.
    pub fn pace_frames<T>(&mut self, send_messages: impl FnOnce(&mut Self) -> T) -> T {
        self.sender.is_pacing = true;
        let result = send_messages(self);
        self.sender.is_pacing = false;
        result
    }

    /// Sends what is queued for each due link, and dials those that have no connection.
    pub fn flush(
        &mut self,
        now: Instant,
        table: Option<&Table>,
        is_disk_stalled: bool,
        mut encode_floors: impl FnMut(NodeId) -> Vec<u8>,
    ) {
        self.next_dial_at = Instant::NEVER;
        let header = FrameHeader {
            join_version: self.join_version,
            table_version: table.map_or(0, |table| table.version),
            graph_count: table.map_or(0, |table| table.shard_map.graphs.len() as u16),
            is_disk_stalled,
            idle_percent: self.idle_percent,
            load_factor: self.load_factor,
            ..FrameHeader::default()
        };
        self.flush_control(now, &header);
        let mut indexes = mem::take(&mut self.peer_buffer);
        let urgent_count = self.sender.take_due_peers(now, &mut indexes);
        for (rank, index) in indexes.drain(..).enumerate() {
            self.extend_links(index);
            let (link, queue) = (&mut self.links[index.to_index()], self.sender.get_queue(index));
            let peer = queue.peer;
            let is_bulk = !queue.is_partner && !queue.has_urgent_message;
            if !is_bulk {
                link.expect_echo(now);
            } else if queue.has_messages() {
                link.last_bulk_at = Some(now);
                if link.established.is_some() {
                    link.expect_echo(now + self.bulk_delay);
                }
            }
            let is_echo_requested = link.is_awaiting_echo(now);
            let Some(established) = &mut link.established else {
                if !is_bulk {
                    link.expect_echo(now);
                    self.dial_peer(now, peer, table);
                } else if link.dial.is_none() && !mem::replace(&mut link.is_dial_queued, true) {
                    self.dial_queue.push_peer(index);
                }
                continue;
            };
            established.is_echo_owed = false;
            let header =
                established.progress.complete_header(FrameHeader { is_echo_requested, ..header });
            self.sender.send_batch(now, index, &header, &encode_floors(peer), rank >= urgent_count);
        }
        self.peer_buffer = indexes;
        self.start_queued_dials(now, table);
    }

    fn flush_control(&mut self, now: Instant, header: &FrameHeader) {
        for action in self.sender.control.flush(now) {
            match action {
                ControlAction::Dial(peer) => self.dial_control(now, peer),
                ControlAction::Send(connection, builder) => {
                    self.sender.send_peer_frame(connection, builder, header, &[], false);
                }
            }
        }
    }

    /// Returns the index of the link to `peer`, which may be new.
    fn add_link(&mut self, peer: NodeId) -> PeerIndex {
        let index = self.sender.add_peer(peer);
        self.extend_links(index);
        index
    }

    fn extend_links(&mut self, index: PeerIndex) {
        if self.links.len() <= index.to_index() {
            self.links.resize_with(index.to_index() + 1, Link::default);
        }
    }

    /// Makes the next flush send `peer` a frame, or dial it.
    fn request_frame(&mut self, peer: NodeId) {
        let index = self.add_link(peer);
        self.sender.request_frame(index);
    }
}
