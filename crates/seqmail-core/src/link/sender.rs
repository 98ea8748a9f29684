//! The queue of messages for each peer, and the commands for the transport.
//!
//! A send always succeeds: it queues while the link is being dialed. `LinkEvent::Reset` reports that
//! messages may have been lost, and everything above a link is then rebuilt.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::batch::FrameBatch;
use super::control::ControlChannels;
use super::pacer::{FramePacer, get_sweep_rank};
use super::peer_set::{PeerIndex, PeerSet};
use super::progress::Transit;
use crate::config::NodeConfig;
use crate::format::peer::{FrameBuilder, FrameHeader, PeerMessage};
use crate::frame::{Frame, FramePool, FrameWriter};
use crate::id::{ConnectionId, Incarnation, NodeId};
use crate::io::NetworkCommand;
use crate::status::LinkTraffic;
use crate::time::Instant;

/// A link is congested with this fraction of `Limits::part_bytes` in transit: 0.1 s at 10 Mbit/s.
const CONGESTED_PART_DIVISOR: usize = 4;
/// Below this fraction of `Limits::part_bytes`, the bytes that wait in the transport count as none.
/// Nothing can then wait for them, so an ordinary write causes no flush.
const BACKLOG_PART_DIVISOR: usize = 2;

/// All that the modules above `link` need to send. It cannot open or close a connection.
pub(crate) struct Sender {
    node_id: NodeId,
    part_bytes: usize,
    indexes: FxHashMap<NodeId, PeerIndex>,
    queues: Vec<PeerQueue>,
    free_indexes: Vec<PeerIndex>,
    /// Peers with a frame to send or a connection to open.
    due: PeerSet,
    /// Peers that get heartbeats even when there is no traffic.
    partners: BTreeSet<NodeId>,
    pub pacer: FramePacer,
    /// New frames wait for the pacer.
    pub(super) is_pacing: bool,
    /// The backlog below which a background message waits for its link's next frame.
    pub max_deferred_bytes: usize,
    /// A link is congested while a frame from before this time is in transit.
    pub(super) min_transit_start: Instant,
    pub(super) control: ControlChannels,
    pub loopback: VecDeque<(PeerMessage, Bytes)>,
    /// For each open connection, the bytes that wait in the transport.
    backlogs: FxHashMap<ConnectionId, usize>,
    pool: FramePool,
    commands: VecDeque<NetworkCommand>,
    traffic: LinkTraffic,
}

pub(super) struct PeerQueue {
    pub peer: NodeId,
    pub is_partner: bool,
    pub last_sent_at: Instant,
    /// A queued message has asked for a frame without waiting for the pacer.
    pub has_urgent_message: bool,
    batch: FrameBatch,
    connection: Option<PeerConnection>,
}

struct PeerConnection {
    id: ConnectionId,
    incarnation: Incarnation,
    transit: Transit,
}

impl Sender {
    pub fn send(&mut self, peer: NodeId, message: PeerMessage) {
        match self.open_due_frame(peer, &message) {
            Some(builder) => builder.push(&message),
            None => self.loopback.push_back((message, Bytes::new())),
        }
    }

    pub fn send_with_body(
        &mut self,
        peer: NodeId,
        message: PeerMessage,
        write_body: impl FnOnce(&mut FrameWriter),
    ) {
        match self.open_due_frame(peer, &message) {
            Some(builder) => builder.push_with_body(&message, write_body),
            None => self.send_to_self(message, write_body),
        }
    }

    pub fn send_to_partners(&mut self, message: &PeerMessage) {
        for peer in self.partners.clone() {
            self.send(peer, message.clone());
        }
    }

    /// Queues a message that no commit waits for. On a busy node it causes no frame of its own.
    pub fn send_in_background(
        &mut self,
        peer: NodeId,
        message: PeerMessage,
        write_body: impl FnOnce(&mut FrameWriter),
    ) {
        if peer == self.node_id {
            return self.send_to_self(message, write_body);
        }
        let index = self.add_peer(peer);
        self.open_frame(index).push_with_body(&message, write_body);
        if self.get_backlog(peer) > self.max_deferred_bytes {
            self.request_frame(index);
        }
    }

    /// Queues a message whose frame waits for the pacer, unless another leaves first.
    pub fn send_paced(&mut self, peer: NodeId, message: PeerMessage) {
        self.send_with_next_frame(peer, message);
        self.request_paced_frame(peer);
    }

    /// Queues a message that causes no socket write of its own before the next heartbeat.
    pub fn send_with_next_frame(&mut self, peer: NodeId, message: PeerMessage) {
        if peer == self.node_id {
            return self.loopback.push_back((message, Bytes::new()));
        }
        let index = self.add_peer(peer);
        self.open_frame(index).push(&message);
    }

    /// Sends what is queued for `peer`, if anything, in the pacer's next sweep.
    pub fn request_paced_frame(&mut self, peer: NodeId) {
        if let Some(index) = self.find_index(peer) {
            self.pacer.add_peer(index);
        }
    }

    pub fn send_to_client(&mut self, connection: ConnectionId, frame: Vec<u8>) {
        self.send_frame(connection, frame.into());
    }

    /// Returns the bytes for `peer` that have not reached its socket.
    pub fn get_backlog(&self, peer: NodeId) -> usize {
        self.find_queue(peer).map_or(0, |queue| {
            let connection = queue.connection.as_ref();
            queue.batch.get_length() + connection.map_or(0, |it| self.get_connection_backlog(it.id))
        })
    }

    pub fn get_connection_backlog(&self, connection: ConnectionId) -> usize {
        let backlog = self.backlogs.get(&connection).copied();
        backlog.filter(|bytes| *bytes >= self.part_bytes / BACKLOG_PART_DIVISOR).unwrap_or(0)
    }

    /// Whether a frame has gone to `peer` with everything that was queued before `time`.
    pub fn has_sent_since(&self, peer: NodeId, time: Instant) -> bool {
        self.find_queue(peer).is_some_and(|queue| queue.last_sent_at >= time)
    }

    pub fn is_partner(&self, peer: NodeId) -> bool {
        self.partners.contains(&peer)
    }

    pub fn iter_partners(&self) -> impl Iterator<Item = NodeId> {
        self.partners.iter().copied()
    }

    /// Returns the run of `peer` that its link is connected to.
    pub fn find_incarnation(&self, peer: NodeId) -> Option<Incarnation> {
        Some(self.find_queue(peer)?.connection.as_ref()?.incarnation)
    }

    pub fn set_partners(&mut self, partners: BTreeSet<NodeId>) {
        let previous = mem::replace(&mut self.partners, partners.clone());
        for &peer in partners.symmetric_difference(&previous) {
            let (index, is_partner) = (self.add_peer(peer), partners.contains(&peer));
            self.queues[index.to_index()].is_partner = is_partner;
            self.classify_connection(index);
            if is_partner {
                self.request_frame(index);
            }
        }
    }

    pub fn get_traffic(&self) -> LinkTraffic {
        self.traffic
    }

    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.commands.pop_front()
    }

    /// Returns whether a backlog has fallen, which something may wait for.
    pub fn handle_drained(&mut self, connection: ConnectionId, byte_count: usize) -> bool {
        let had_backlog = self.get_connection_backlog(connection) > 0;
        if let Some(backlog) = self.backlogs.get_mut(&connection) {
            *backlog = backlog.saturating_sub(byte_count);
        }
        had_backlog
    }

    pub fn recycle_frame(&mut self, frame: Frame) {
        self.pool.recycle_frame(frame);
    }

    fn send_to_self(&mut self, message: PeerMessage, write_body: impl FnOnce(&mut FrameWriter)) {
        let mut writer = self.pool.take_writer();
        write_body(&mut writer);
        let mut frame = writer.finish();
        self.loopback.push_back((message, frame.pop_all_bytes()));
        self.pool.recycle_frame(frame);
    }

    fn open_frame(&mut self, index: PeerIndex) -> &mut FrameBuilder {
        self.queues[index.to_index()].batch.open_frame(self.part_bytes, &mut self.pool)
    }

    /// Returns a frame for `message` that leaves at the next flush, unless `peer` is this node.
    fn open_due_frame(&mut self, peer: NodeId, message: &PeerMessage) -> Option<&mut FrameBuilder> {
        let index = (peer != self.node_id).then(|| self.add_peer(peer))?;
        if message.is_control() && (self.control.is_in_use(peer) || self.is_congested(index)) {
            return Some(self.control.open_frame(peer));
        }
        self.request_frame(index);
        self.queues[index.to_index()].has_urgent_message |= !self.is_pacing;
        Some(self.open_frame(index))
    }

    /// Whether a message would wait long behind what has been sent to the peer.
    fn is_congested(&self, index: PeerIndex) -> bool {
        let PeerQueue { connection: Some(PeerConnection { transit, .. }), batch, .. } =
            self.get_queue(index)
        else {
            return false;
        };
        let max_bytes = self.part_bytes / CONGESTED_PART_DIVISOR;
        transit.get_unconfirmed_bytes() + batch.get_length() as u64 > max_bytes as u64
            || transit.is_older_than(self.min_transit_start)
    }

    fn find_queue(&self, peer: NodeId) -> Option<&PeerQueue> {
        self.find_index(peer).map(|index| self.get_queue(index))
    }
}

/// What the owner of the connections calls.
impl Sender {
    pub(super) fn new(config: &NodeConfig, silence_timeout: Duration) -> Self {
        Self {
            node_id: config.node_id,
            part_bytes: config.limits.part_bytes,
            indexes: FxHashMap::default(),
            queues: Vec::new(),
            free_indexes: Vec::new(),
            due: PeerSet::default(),
            partners: BTreeSet::new(),
            pacer: FramePacer::default(),
            is_pacing: false,
            max_deferred_bytes: 0,
            min_transit_start: Instant(0),
            control: ControlChannels::new(silence_timeout),
            loopback: VecDeque::new(),
            backlogs: FxHashMap::default(),
            pool: FramePool::default(),
            commands: VecDeque::new(),
            traffic: LinkTraffic::default(),
        }
    }

    pub(super) fn find_index(&self, peer: NodeId) -> Option<PeerIndex> {
        self.indexes.get(&peer).copied()
    }

    /// The order is arbitrary, and changes only when a peer is added or removed.
    pub(super) fn iter_peers(&self) -> impl Iterator<Item = (NodeId, PeerIndex)> {
        self.indexes.iter().map(|(peer, index)| (*peer, *index))
    }

    /// Returns the index that `peer` has, or a new one.
    pub(super) fn add_peer(&mut self, peer: NodeId) -> PeerIndex {
        *self.indexes.entry(peer).or_insert_with(|| {
            let queue = PeerQueue {
                peer,
                is_partner: self.partners.contains(&peer),
                last_sent_at: Instant(0),
                has_urgent_message: false,
                batch: FrameBatch::default(),
                connection: None,
            };
            let Some(index) = self.free_indexes.pop() else {
                self.queues.push(queue);
                return PeerIndex(self.queues.len() as u32 - 1);
            };
            self.queues[index.to_index()] = queue;
            index
        })
    }

    /// The peer must have neither a message nor a connection.
    pub(super) fn remove_peer(&mut self, index: PeerIndex) {
        let queue = &self.queues[index.to_index()];
        assert!(!queue.has_messages() && queue.connection.is_none(), "{} is in use", queue.peer);
        self.indexes.remove(&queue.peer);
        self.due.remove(index);
        self.pacer.remove_peer(index);
        self.free_indexes.push(index);
    }

    pub(super) fn get_queue(&self, index: PeerIndex) -> &PeerQueue {
        &self.queues[index.to_index()]
    }

    /// Makes the next flush send the peer a frame, or dial it.
    pub(super) fn request_frame(&mut self, index: PeerIndex) {
        if self.is_pacing { self.pacer.add_peer(index) } else { self.due.insert(index) }
    }

    pub(super) fn is_due(&self, index: PeerIndex) -> bool {
        self.due.contains(index)
    }

    /// Appends the peers to write to now. Commits wait for the frames that are not paced, so those go first.
    /// Returns their number.
    pub(super) fn take_due_peers(&mut self, now: Instant, peers: &mut Vec<PeerIndex>) -> usize {
        let Self { due, pacer, queues, node_id, .. } = self;
        peers.extend(due.get_members().iter().inspect(|index| pacer.remove_peer(**index)));
        let get_rank = |index: &PeerIndex| get_sweep_rank(*node_id, queues[index.to_index()].peer);
        let urgent_count = peers.len();
        pacer.take_due_peers(now, peers, |index| queues[index.to_index()].has_messages());
        peers[urgent_count..].sort_unstable_by_key(get_rank);
        due.clear();
        urgent_count
    }

    /// Without `address`, the transport has accepted the connection.
    pub(super) fn add_connection(&mut self, connection: ConnectionId, address: Option<String>) {
        self.commands
            .extend(address.map(|address| NetworkCommand::Connect { connection, address }));
        self.backlogs.insert(connection, 0);
    }

    pub(super) fn request_close(&mut self, connection: ConnectionId) {
        self.commands.push_back(NetworkCommand::Close { connection });
    }

    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        self.backlogs.remove(&connection);
    }

    pub(super) fn is_drained(&self, connection: ConnectionId) -> bool {
        self.backlogs.get(&connection) == Some(&0)
    }

    pub(super) fn set_connection(
        &mut self,
        index: PeerIndex,
        id: ConnectionId,
        incarnation: Incarnation,
    ) {
        let connection = PeerConnection { id, incarnation, transit: Transit::default() };
        self.queues[index.to_index()].connection = Some(connection);
        self.classify_connection(index);
    }

    /// Every commit's messages are between partners.
    fn classify_connection(&mut self, index: PeerIndex) {
        if let &PeerQueue {
            connection: Some(PeerConnection { id: connection, .. }),
            is_partner,
            ..
        } = self.get_queue(index)
        {
            let command = NetworkCommand::SetDeferrable { connection, is_deferrable: !is_partner };
            self.commands.push_back(command);
        }
    }

    /// Drops the peer's connection and its messages.
    pub(super) fn reset_queue(&mut self, index: PeerIndex) {
        let queue = &mut self.queues[index.to_index()];
        (queue.batch, queue.connection) = (FrameBatch::default(), None);
        queue.has_urgent_message = false;
    }

    /// Returns the send time of a frame that `header` confirms.
    pub(super) fn confirm_bytes(
        &mut self,
        index: PeerIndex,
        header: &FrameHeader,
    ) -> Option<Instant> {
        self.queues[index.to_index()].connection.as_mut()?.transit.handle_header(header)
    }

    /// Sends the peer's messages, in at least one frame. The peer must have a connection.
    pub(super) fn send_batch(
        &mut self,
        now: Instant,
        index: PeerIndex,
        header: &FrameHeader,
        mut floors: &[u8],
        is_bulk: bool,
    ) {
        let queue = &mut self.queues[index.to_index()];
        let mut connection = queue.connection.take().expect("the link is established");
        let mut byte_count = 0;
        (queue.last_sent_at, queue.has_urgent_message) = (now, false);
        for builder in queue.batch.take_frames(&mut self.pool) {
            let floors = mem::take(&mut floors);
            byte_count += self.send_peer_frame(connection.id, builder, header, floors, is_bulk);
        }
        connection.transit.record_sent_bytes(now, byte_count);
        self.queues[index.to_index()].connection = Some(connection);
    }

    /// Returns the frame's length.
    pub(super) fn send_peer_frame(
        &mut self,
        connection: ConnectionId,
        builder: FrameBuilder,
        header: &FrameHeader,
        floors: &[u8],
        is_bulk: bool,
    ) -> usize {
        let (ack_bytes, message_bytes) = (builder.ack_bytes, builder.get_length());
        let mut frame = builder.finish(header, floors);
        frame.is_bulk = is_bulk;
        let frame_bytes = frame.get_length();
        let has_only_acks = ack_bytes > 0 && ack_bytes == message_bytes;
        self.traffic.total_bytes += frame_bytes as u64;
        self.traffic.ack_bytes += if has_only_acks { frame_bytes } else { ack_bytes } as u64;
        self.send_frame(connection, frame);
        frame_bytes
    }

    pub(super) fn send_frame(&mut self, connection: ConnectionId, frame: Frame) {
        if let Some(backlog) = self.backlogs.get_mut(&connection) {
            *backlog += frame.get_length();
            self.commands.push_back(NetworkCommand::Send { connection, frame });
        }
    }
}

impl PeerQueue {
    pub fn has_messages(&self) -> bool {
        self.batch.get_length() > 0
    }
}
