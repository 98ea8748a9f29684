//! One connection per node pair, opened on demand, and another for control while it is congested.
//!
//! `send` always succeeds: it queues while the link is being dialed. [`LinkEvent::Reset`] tells the
//! caller that messages may have been lost, and everything above a link is then rebuilt.

mod batch;
mod connection;
mod control;
mod creation;
mod echo_delay;
mod pacer;
mod progress;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use self::batch::FrameBatch;
use self::connection::Connection;
use self::control::{ControlAction, ControlChannels};
use self::creation::ProbeRound;
use self::echo_delay::EchoDelay;
pub(crate) use self::echo_delay::NON_PARTNER_TIMEOUT_FACTOR;
use self::pacer::FramePacer;
use self::progress::Progress;
use crate::config::NodeConfig;
use crate::format::code::NodeCode;
use crate::format::handshake::{Hello, NodeHello};
use crate::format::peer::{FrameBuilder, FrameHeader, PeerMessage};
use crate::frame::FrameWriter;
use crate::id::{ConnectionId, CreationId, Incarnation, NodeId};
use crate::io::{Frame, NetworkCommand};
use crate::placement::Table;
use crate::status::LinkTraffic;
use crate::time::Instant;
use crate::types::VoterGroups;

/// A link that carried nothing for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A link is congested with this fraction of `Limits::part_bytes` in transit: 0.1 s at 10 Mbit/s.
const CONGESTED_PART_DIVISOR: usize = 4;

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
    next_dial_at: Instant,
    dial_count: u32,
    /// An address other than the table's that the peer has named in a handshake. It is dialed once,
    /// when the table's address has failed.
    announced_address: Option<String>,
    batch: FrameBatch,
    last_sent_at: Instant,
    /// Since when the peer has owed an echo. It survives reconnects.
    pub unanswered_since: Option<Instant>,
    /// The time of the handshake, or the send time of a later frame that the peer has confirmed.
    /// Arrival times are not used, since a frame can wait in the socket while this node is paused.
    pub last_alive_at: Option<Instant>,
    /// From the last handshake, also after its connection has closed.
    pub last_incarnation: Option<Incarnation>,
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
    creation_id: Option<CreationId>,
    is_dialer: bool,
    progress: Progress,
    is_echo_owed: bool,
    /// The last echo, or the last part of a frame that may be ahead of one.
    last_progress_at: Instant,
    /// Since when every header has reported a stall.
    disk_stalled_since: Option<Instant>,
}

pub(crate) struct Links {
    hello: Hello,
    node_id: NodeId,
    heartbeat_interval: Duration,
    /// A connection that answers nothing for this long is closed, since TCP's own retransmission
    /// backs off far longer than a partition may last.
    silence_timeout: Duration,
    part_bytes: usize,
    links: FxHashMap<NodeId, Link>,
    control: ControlChannels,
    connections: FxHashMap<ConnectionId, Connection>,
    next_connection: u64,
    /// The end of this node's latest pause.
    last_resumed_at: Instant,
    /// Links with a frame to send or a connection to open.
    due: BTreeSet<NodeId>,
    pub pacer: FramePacer,
    /// Peers that get heartbeats even when there is no traffic.
    partners: BTreeSet<NodeId>,
    next_dial_at: Instant,
    last_tick_at: Instant,
    pub traffic: LinkTraffic,
    /// This node's, for its frames.
    pub join_version: u64,
    pub idle_percent: u8,
    /// The backlog below which a background message waits for its link's next frame.
    pub max_deferred_bytes: usize,
    pub loopback: VecDeque<(PeerMessage, Bytes)>,
    probe_round: Option<ProbeRound>,
    probe_round_count: usize,
    pub commands: VecDeque<NetworkCommand>,
    pub events: VecDeque<LinkEvent>,
}

impl Link {
    /// Whether the current connection has carried an echo, and none is overdue by `timeout`.
    pub fn is_working(&self, now: Instant, timeout: Duration) -> bool {
        self.established.as_ref().is_some_and(|established| established.progress.has_echo())
            && !self.is_echo_overdue(now, timeout)
    }

    pub fn is_echo_overdue(&self, now: Instant, timeout: Duration) -> bool {
        self.unanswered_since.is_some_and(|since| now - since > timeout)
    }

    /// Restarts the timeouts, because the peer has shown that it runs. With `is_measured`, the wait
    /// counts as an echo delay. A first echo does not: it also waited for the dial and the peer's start.
    fn record_progress(&mut self, now: Instant, is_measured: bool) {
        let Some(established) = &mut self.established else { return };
        let previous_progress_at = mem::replace(&mut established.last_progress_at, now);
        if let Some(since) = self.unanswered_since.filter(|_| is_measured) {
            self.echo_delay.record(now - since.max(previous_progress_at));
        }
        // A node whose disk hangs is as useless as a silent one.
        if established.disk_stalled_since.is_none() {
            self.unanswered_since = self.unanswered_since.map(|_| now);
        }
    }

    pub fn get_hello(&self) -> Option<&NodeHello> {
        self.established.as_ref().map(|established| &established.hello)
    }
}

impl Links {
    pub fn new(hello: Hello, config: &NodeConfig) -> Self {
        let silence_timeout = config.timeouts.failure * 3;
        Self {
            hello,
            node_id: config.node_id,
            heartbeat_interval: config.timeouts.failure / 6,
            silence_timeout,
            part_bytes: config.limits.part_bytes,
            links: FxHashMap::default(),
            control: ControlChannels::new(silence_timeout),
            connections: FxHashMap::default(),
            next_connection: 0,
            probe_round: None,
            probe_round_count: 0,
            due: BTreeSet::new(),
            pacer: FramePacer::new(config.node_id),

            partners: BTreeSet::new(),
            next_dial_at: Instant::NEVER,
            last_tick_at: Instant(0),
            last_resumed_at: Instant(0),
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

    pub fn get_own_code(&self) -> Option<&NodeCode> {
        self.hello.code.as_ref()
    }

    /// Makes the node reject peers that disagree with `voter_groups`.
    pub fn add_voter_groups(&mut self, voter_groups: &VoterGroups) {
        self.hello.code.iter_mut().for_each(|it| it.voter_groups.add_missing_types(voter_groups));
    }

    /// Pass 0 while the node is not admitted.
    pub fn set_join_version(&mut self, join_version: u64) {
        self.join_version = join_version;
        self.hello.last_join_version = self.hello.last_join_version.max(join_version);
    }

    pub fn clear_seed_addresses(&mut self) {
        self.hello.seed_addresses.clear();
    }

    pub fn get_last_join_version(&self) -> u64 {
        self.hello.last_join_version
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

    /// The order is arbitrary, and changes only when a link is added or removed.
    pub fn iter_links(&self) -> impl Iterator<Item = (NodeId, &Link)> {
        self.links.iter().map(|(peer, link)| (*peer, link))
    }

    /// Whether a frame has gone to `peer` with everything that was queued before `time`.
    pub fn has_sent_since(&self, peer: NodeId, time: Instant) -> bool {
        self.links.get(&peer).is_some_and(|link| link.last_sent_at >= time)
    }

    /// Whether a node of `machine` other than `excluded` has shown within `max_age` that it runs.
    pub fn has_recent_progress(
        &self,
        now: Instant,
        max_age: Duration,
        machine: &str,
        excluded: NodeId,
    ) -> bool {
        self.links.values().flat_map(|link| &link.established).any(|established| {
            let Established { hello, last_progress_at, .. } = established;
            hello.machine == machine
                && hello.node_id != excluded
                && now - *last_progress_at < max_age
        })
    }

    pub fn is_partner(&self, peer: NodeId) -> bool {
        self.partners.contains(&peer)
    }

    pub fn set_partners(&mut self, partners: BTreeSet<NodeId>) {
        self.due.extend(partners.difference(&self.partners));
        self.partners = partners;
    }

    pub fn get_deadline(&self) -> Instant {
        self.next_dial_at.min(self.pacer.get_deadline())
    }

    /// Returns the bytes for `peer` that have not reached its socket.
    pub fn get_backlog(&self, peer: NodeId) -> usize {
        self.links.get(&peer).map_or(0, |link| {
            let connection = link.established.as_ref().map(|established| established.connection);
            link.batch.get_length() + connection.map_or(0, |id| self.get_connection_backlog(id))
        })
    }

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
        match self.open_frame(peer) {
            Some(builder) => builder.push_with_body(&message, write_body),
            None => self.send_to_self(message, write_body),
        }
        if self.get_backlog(peer) > self.max_deferred_bytes {
            self.due.insert(peer);
        }
    }

    /// Queues a message whose frame waits for the pacer, unless another leaves first.
    pub fn send_paced(&mut self, peer: NodeId, message: PeerMessage) {
        self.send_with_next_frame(peer, message);
        self.request_paced_frame(peer);
    }

    /// Sends what is queued for `peer`, if anything, in the pacer's next sweep.
    pub fn request_paced_frame(&mut self, peer: NodeId) {
        self.pacer.add_peers((peer != self.node_id).then_some(peer));
    }

    /// Makes the frames of the messages that `send_messages` sends wait for the pacer.
    pub fn pace_frames<T>(&mut self, send_messages: impl FnOnce(&mut Self) -> T) -> T {
        let due = mem::take(&mut self.due);
        let result = send_messages(self);
        self.pacer.add_peers(mem::replace(&mut self.due, due));
        result
    }

    /// Queues a message that causes no socket write of its own before the next heartbeat.
    pub fn send_with_next_frame(&mut self, peer: NodeId, message: PeerMessage) {
        match self.open_frame(peer) {
            Some(builder) => builder.push(&message),
            None => self.loopback.push_back((message, Bytes::new())),
        }
    }

    fn send_to_self(&mut self, message: PeerMessage, write_body: impl FnOnce(&mut FrameWriter)) {
        let mut writer = FrameWriter::default();
        write_body(&mut writer);
        self.loopback.push_back((message, writer.finish().into_bytes()));
    }

    /// Returns the frame for the next message to `peer`, unless that is this node.
    fn open_frame(&mut self, peer: NodeId) -> Option<&mut FrameBuilder> {
        (peer != self.node_id)
            .then(|| self.links.entry(peer).or_default().batch.open_frame(self.part_bytes))
    }

    /// Like `open_frame`, and makes the frame leave at the next flush.
    fn open_due_frame(&mut self, peer: NodeId, message: &PeerMessage) -> Option<&mut FrameBuilder> {
        if message.is_control() && (self.control.is_in_use(peer) || self.is_congested(peer)) {
            return Some(self.control.open_frame(peer));
        } else if peer != self.node_id {
            self.due.insert(peer);
        }
        self.open_frame(peer)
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
        established.disk_stalled_since =
            header.is_disk_stalled.then(|| established.disk_stalled_since.unwrap_or(now));
        established.is_echo_owed |= header.is_echo_requested;
        let had_echo = established.progress.has_echo();
        link.last_alive_at =
            established.progress.find_confirmed_send_time(header).or(link.last_alive_at);
        if established.progress.handle_header(header) {
            link.record_progress(now, is_partner && had_echo);
            link.dial_count = 0;
            if !header.is_disk_stalled {
                link.unanswered_since = is_partner.then_some(now);
            }
        }
    }

    /// Whether a link has sent nothing for a heartbeat interval, and is owed no echo.
    pub fn has_idle_unmonitored_link(&self, now: Instant) -> bool {
        self.links.values().any(|link| {
            link.unanswered_since.is_none() && now - link.last_sent_at >= self.heartbeat_interval
        })
    }

    /// Sends `peer` heartbeats until one is echoed. Only a send reveals a half-open connection.
    pub fn request_echo(&mut self, now: Instant, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.unanswered_since.get_or_insert(now);
        }
    }

    /// Restarts every timeout, after a time in which this node could not have noticed an answer.
    /// One that spans the previous pause is only extended, or repeated pauses would never let it expire.
    pub fn restart_timeouts(&mut self, now: Instant) {
        let extension = (now - self.last_tick_at).saturating_sub(self.heartbeat_interval);
        let resumed_at = mem::replace(&mut self.last_resumed_at, now);
        let postpone_start = |since| if since <= resumed_at { since + extension } else { now };
        for link in self.links.values_mut() {
            link.unanswered_since = link.unanswered_since.map(postpone_start);
        }
    }

    /// Gives the peers' disks twice as long as this node's pending write has taken. Beyond
    /// `failure_timeout`, their timeout starts only after that, because its extension is limited.
    pub fn excuse_disk_stalls(&mut self, write_age: Duration, failure_timeout: Duration) {
        for link in self.links.values_mut() {
            if let (Some(since), Some(established)) =
                (&mut link.unanswered_since, &link.established)
                && let Some(stalled_since) = established.disk_stalled_since
            {
                link.echo_delay.record(write_age);
                if write_age > failure_timeout {
                    let excused_until = stalled_since + write_age * 2;
                    *since = established.last_progress_at.min(excused_until).max(*since);
                }
            }
        }
    }

    /// Forgets the evidence against `peer`, which has just been admitted again. A half-open
    /// connection to a run before `incarnation` would count as such evidence.
    pub fn clear_suspicion(&mut self, peer: NodeId, incarnation: Incarnation) {
        let hello = self.get_link(peer).and_then(Link::get_hello);
        if hello.is_some_and(|hello| hello.incarnation != incarnation) {
            self.close_link(peer);
        }
        if let Some(link) = self.links.get_mut(&peer) {
            (link.unanswered_since, link.has_exited) = (None, false);
            (link.next_dial_at, link.dial_count) = (Instant(0), 0);
            link.echo_delay = EchoDelay::default();
            self.due.insert(peer);
        }
    }

    /// Schedules heartbeats, and closes silent and idle connections.
    pub fn handle_tick(&mut self, now: Instant, table: Option<&Table>) {
        self.advance_creation_check(now);
        let mut expired: Vec<_> = (self.connections.iter())
            .filter(|(_, connection)| connection.is_handshake_expired(now, self.silence_timeout))
            .map(|(id, _)| *id)
            .collect();
        self.last_tick_at = now;
        expired.extend(self.control.handle_tick(now));
        self.links.retain(|&peer, link| {
            let is_up = table.is_some_and(|table| table.is_up(peer));
            let is_partner = self.partners.contains(&peer);
            let is_monitored = is_partner || link.unanswered_since.is_some();
            link.echo_delay.decay();
            let has_messages = link.batch.get_length() > 0;
            let Some(established) = &link.established else {
                let is_needed = has_messages || (is_monitored && is_up);
                if is_needed {
                    self.due.insert(peer);
                }
                return is_needed || link.dial.is_some() || now < link.next_dial_at;
            };
            let idle_time = now - link.last_sent_at;
            let is_silent = link.unanswered_since.is_some_and(|since| {
                now - since.max(established.last_progress_at) > self.silence_timeout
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
            ..FrameHeader::default()
        };
        self.flush_control(now, &header);
        // Commits wait for the frames that are not paced, so those go first.
        let due = mem::take(&mut self.due);
        due.iter().for_each(|peer| self.pacer.remove_peer(*peer));
        let mut paced = self.pacer.take_due_peers(now);
        paced.retain(|peer| {
            !due.contains(peer)
                && self.links.get(peer).is_some_and(|link| link.batch.get_length() > 0)
        });
        for peer in due.into_iter().chain(paced) {
            let is_partner = self.is_partner(peer);
            let link = self.links.entry(peer).or_default();
            if is_partner || link.batch.get_length() > 0 {
                link.unanswered_since.get_or_insert(now);
            }
            let Some(established) = &mut link.established else {
                self.dial_peer(now, peer, table);
                continue;
            };
            established.is_echo_owed = false;
            link.last_sent_at = now;
            let is_echo_requested = link.unanswered_since.is_some();
            let header =
                established.progress.complete_header(FrameHeader { is_echo_requested, ..header });
            let (connection, mut floors) = (established.connection, encode_floors(peer));
            let mut byte_count = 0;
            for builder in link.batch.take_frames() {
                byte_count +=
                    self.send_peer_frame(connection, builder, &header, &mem::take(&mut floors));
            }
            let established = self.get_link_mut(peer).established.iter_mut();
            established.for_each(|link| link.progress.record_sent_bytes(now, byte_count));
        }
    }

    /// Whether a message would wait long behind what has been sent to `peer`.
    fn is_congested(&self, peer: NodeId) -> bool {
        let Some(Link { established: Some(Established { progress, .. }), batch, .. }) =
            self.links.get(&peer)
        else {
            return false;
        };
        let max_bytes = self.part_bytes / CONGESTED_PART_DIVISOR;
        progress.get_unconfirmed_bytes() + batch.get_length() as u64 > max_bytes as u64
            || progress
                .is_delayed(self.last_tick_at, self.heartbeat_interval * NON_PARTNER_TIMEOUT_FACTOR)
    }

    fn flush_control(&mut self, now: Instant, header: &FrameHeader) {
        for action in self.control.flush(now) {
            match action {
                ControlAction::Dial(peer) => self.dial_control(now, peer),
                ControlAction::Send(connection, builder) => {
                    self.send_peer_frame(connection, builder, header, &[]);
                }
            }
        }
    }

    /// Returns the frame's length.
    fn send_peer_frame(
        &mut self,
        connection: ConnectionId,
        builder: FrameBuilder,
        header: &FrameHeader,
        floors: &[u8],
    ) -> usize {
        let (ack_bytes, message_bytes) = (builder.ack_bytes, builder.get_length());
        let frame = builder.finish(header, floors);
        let frame_bytes = frame.get_length();
        let has_only_acks = ack_bytes > 0 && ack_bytes == message_bytes;
        self.traffic.total_bytes += frame_bytes as u64;
        self.traffic.ack_bytes += if has_only_acks { frame_bytes } else { ack_bytes } as u64;
        self.send_frame(connection, frame);
        frame_bytes
    }

    fn send_frame(&mut self, connection: ConnectionId, frame: Frame) {
        if let Some(state) = self.connections.get_mut(&connection) {
            state.backlog += frame.get_length();
            self.commands.push_back(NetworkCommand::Send { connection, frame });
        }
    }
}
