//! TCP-like connections between hosts: each direction delivers a prefix of its frames, in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use seqmail_core::id::ConnectionId;
use seqmail_core::io::{CloseReason, NetworkCommand, NetworkEvent};
use seqmail_core::time::Instant;

use crate::config::NetworkConfig;
use crate::random::{Draw, Rng, micros, millis};
use crate::scheduler::{Event, Scheduler};
use crate::world::observation::{CapturedMessage, capture_frame};

/// The time that the production transport allows for the TCP and TLS handshakes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A frame that is in transmission at a multiple of this time is partly read then, unless it has a
/// packet of its own.
const SEGMENT_MICROS: u64 = 20_000;
const PACKET_BYTES: usize = 1400;
/// TCP's least retransmission timeout. It doubles with each loss of the same packet.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_COUNT: u32 = 5;
/// TCP fills the buffer of a saturated link, and the packets of every connection wait in it.
const LINK_BUFFER_DELAY: Duration = Duration::from_millis(20);

/// One process that has sockets: a node or a client. The id survives its restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub(crate) usize);

/// One end of a connection. The end that dialed is even, and its peer is the next odd number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Socket(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HostState {
    Running,
    /// The process is down and its machine is up, so connections are refused.
    Stopped,
    /// The machine is down, so nothing answers.
    PoweredOff,
}

/// What a host has sent and received.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub frame_count: u64,
    pub byte_count: u64,
    /// Connections that were dialed, by the host or to it.
    pub connection_count: u64,
}

/// The network interface of one host. The default is healthy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LinkCondition {
    /// In each direction, shared equally by the connections that have data in transit.
    pub bytes_per_second: Option<usize>,
    pub loss_percent: u8,
}

pub(crate) enum Input {
    /// An inbound connection. Pass its new id to `Network::accept`.
    Connection(Socket),
    Event(NetworkEvent),
}

pub(crate) struct Network {
    config: NetworkConfig,
    rng: Rng,
    hosts: Vec<Host>,
    addresses: BTreeMap<String, HostId>,
    ends: Vec<End>,
    /// Traffic from the first host to the second is held.
    blocked_links: BTreeSet<(HostId, HostId)>,
    /// Hosts that lose packets, which TCP turns into delay.
    pub lossy_hosts: BTreeSet<HostId>,
    /// A limit below `NetworkConfig::bytes_per_second`.
    max_bytes_per_second: usize,
    /// Sockets whose next packet could not be delivered.
    stalled: Vec<Socket>,
    /// The messages between nodes, while a scenario records them.
    pub capture: Option<Vec<CapturedMessage>>,
}

struct Host {
    state: HostState,
    sockets: BTreeMap<ConnectionId, Socket>,
    /// What the kernel holds until the process polls.
    inbox: VecDeque<(Socket, Packet)>,
    /// The dials that their hosts have accepted since `take_accepted_dials`.
    accepted_dials: Vec<ConnectionId>,
    traffic: Traffic,
    link: LinkCondition,
}

struct End {
    host: HostId,
    id: Option<ConnectionId>,
    is_open: bool,
    /// Whether the accepting process has completed the handshake.
    is_established: bool,
    has_sent_hello: bool,
    has_sent_reset: bool,
    /// Frames that do not fit the socket buffer yet.
    unsent: VecDeque<Bytes>,
    /// Packets with their earliest arrival. A `Deliver` event or `stalled` covers the first.
    in_flight: VecDeque<(Instant, Packet)>,
    has_pending_delivery: bool,
    /// Bytes that have left `unsent` and that the peer's process has not read.
    buffered_bytes: usize,
}

enum Packet {
    Syn,
    /// A part of the next frame.
    Segment,
    Frame(Bytes),
    Reset(CloseReason),
    /// Never on the wire: the kernel's report to the sender.
    Drained(usize),
}

impl Network {
    pub fn new(config: NetworkConfig, rng: Rng) -> Self {
        Self {
            config,
            rng,
            hosts: Vec::new(),
            addresses: BTreeMap::new(),
            ends: Vec::new(),
            blocked_links: BTreeSet::new(),
            lossy_hosts: BTreeSet::new(),
            max_bytes_per_second: usize::MAX,
            stalled: Vec::new(),
            capture: None,
        }
    }

    /// Later dials of `address` reach `host`. Open connections are unaffected.
    pub fn route_address(&mut self, address: &str, host: HostId) {
        self.addresses.insert(address.to_owned(), host);
    }

    /// Adds a stopped host. Only a host with an `address` can be dialed.
    pub fn add_host(&mut self, address: Option<&str>) -> HostId {
        let host = HostId(self.hosts.len());
        self.addresses.extend(address.map(|address| (address.to_owned(), host)));
        self.hosts.push(Host {
            state: HostState::Stopped,
            sockets: BTreeMap::new(),
            inbox: VecDeque::new(),
            accepted_dials: Vec::new(),
            traffic: Traffic::default(),
            link: LinkCondition::default(),
        });
        host
    }

    /// Closes the host's sockets. Its peers are told only if its machine stays up.
    pub fn set_host_state(&mut self, scheduler: &mut Scheduler, host: HostId, state: HostState) {
        for socket in self.find_open_sockets(|local, _| local == host) {
            self.abort(scheduler, socket, state == HostState::Stopped);
        }
        self.hosts[host.0].state = state;
        self.hosts[host.0].sockets.clear();
        self.hosts[host.0].inbox.clear();
        self.hosts[host.0].accepted_dials.clear();
        self.retry_stalled(scheduler);
    }

    pub fn get_host_state(&self, host: HostId) -> HostState {
        self.hosts[host.0].state
    }

    pub fn set_blocked_links(
        &mut self,
        scheduler: &mut Scheduler,
        links: BTreeSet<(HostId, HostId)>,
    ) {
        if !self.blocked_links.is_subset(&links) {
            self.retry_stalled(scheduler);
        }
        self.blocked_links = links;
    }

    /// A lower limit applies to later frames. A higher one also delivers those in transit at once.
    pub fn set_bandwidth_limit(&mut self, now: Instant, bytes_per_second: usize) {
        if bytes_per_second > std::mem::replace(&mut self.max_bytes_per_second, bytes_per_second) {
            let packets = self.ends.iter_mut().flat_map(|end| &mut end.in_flight);
            packets.for_each(|(arrival, _)| *arrival = now.min(*arrival));
        }
    }

    /// The end of a bandwidth limit also delivers the host's frames in transit at once.
    pub fn set_link_condition(&mut self, now: Instant, host: HostId, link: LinkCondition) {
        let previous = std::mem::replace(&mut self.hosts[host.0].link, link);
        if previous.bytes_per_second.is_some() && link.bytes_per_second.is_none() {
            for socket in self.find_open_sockets(|local, peer| local == host || peer == host) {
                let packets = self.ends[socket.0].in_flight.iter_mut();
                packets.for_each(|(arrival, _)| *arrival = now.min(*arrival));
            }
        }
    }

    /// Fails the connections of `host` to `peers`, and loses some of the frames in flight. With
    /// `is_half_open`, a peer finds out only when it next sends.
    pub fn reset_connections(
        &mut self,
        scheduler: &mut Scheduler,
        host: HostId,
        peers: &[HostId],
        is_half_open: bool,
    ) {
        for socket in self.find_open_sockets(|local, peer| local == host && peers.contains(&peer)) {
            self.fail(scheduler, socket, "connection reset", !is_half_open);
        }
    }

    pub fn execute(&mut self, scheduler: &mut Scheduler, host: HostId, command: NetworkCommand) {
        match command {
            NetworkCommand::Connect { connection, address } => {
                let socket = Socket(self.ends.len());
                self.ends.push(End { id: Some(connection), is_open: true, ..End::new(host) });
                self.ends.push(End::new(self.addresses[&address]));
                for end in [host, self.addresses[&address]] {
                    self.hosts[end.0].traffic.connection_count += 1;
                }
                let previous = self.hosts[host.0].sockets.insert(connection, socket);
                assert!(previous.is_none(), "{host:?} reuses {connection:?}");
                self.transmit(scheduler, socket, Packet::Syn);
                let timeout = scheduler.get_time() + CONNECT_TIMEOUT;
                scheduler.schedule(timeout, Event::ConnectTimeout(socket));
            }
            NetworkCommand::Send { connection, frame } => {
                if let Some(&socket) = self.hosts[host.0].sockets.get(&connection)
                    && self.ends[socket.0].is_open
                {
                    let frame = frame.into_bytes();
                    scheduler.add_to_digest(&frame);
                    self.record_frame(socket, &frame);
                    self.ends[socket.0].unsent.push_back(frame);
                    self.fill_socket_buffer(scheduler, socket);
                }
            }
            NetworkCommand::SetDeferrable { .. } => {}
            NetworkCommand::Close { connection } => {
                if let Some(socket) = self.hosts[host.0].sockets.remove(&connection) {
                    self.ends[socket.0].id = None;
                    self.close(scheduler, socket, true);
                }
            }
        }
    }

    /// Returns the host at `address`, if a datagram of `source` reaches it and its answer returns.
    pub fn exchange_datagrams(&mut self, source: HostId, address: &str) -> Option<HostId> {
        let target = self.addresses[address];
        let is_lossy = [source, target].iter().any(|host| self.lossy_hosts.contains(host));
        let loss_percent = [source, target].map(|host| self.hosts[host.0].link.loss_percent);
        let loss_percent = loss_percent[0].max(loss_percent[1]).max(u8::from(is_lossy) * 10);
        let is_lost = loss_percent > 0 && (0..2).any(|_| self.rng.u8(..100) < loss_percent);
        (self.is_reachable(source, target) && self.is_reachable(target, source) && !is_lost)
            .then_some(target)
    }

    pub fn take_traffic(&mut self, host: HostId) -> Traffic {
        std::mem::take(&mut self.hosts[host.0].traffic)
    }

    /// They wake no process, since only its timeouts depend on them.
    pub fn take_accepted_dials(&mut self, host: HostId) -> Vec<ConnectionId> {
        std::mem::take(&mut self.hosts[host.0].accepted_dials)
    }

    pub fn has_input(&self, host: HostId) -> bool {
        !self.hosts[host.0].inbox.is_empty()
    }

    pub fn poll_input(&mut self, scheduler: &mut Scheduler, host: HostId) -> Option<Input> {
        loop {
            let (socket, packet) = self.hosts[host.0].inbox.pop_front()?;
            let (end, peer) = (&self.ends[socket.0], socket.get_peer());
            let event = match (packet, end.id) {
                (Packet::Syn, _) if end.is_open && self.ends[peer.0].is_open => {
                    return Some(Input::Connection(socket));
                }
                (Packet::Syn, _) => {
                    self.close(scheduler, socket, true);
                    continue;
                }
                (Packet::Frame(frame), Some(connection)) if end.is_open => {
                    self.ends[peer.0].buffered_bytes -= frame.len();
                    self.fill_socket_buffer(scheduler, peer);
                    NetworkEvent::Received { connection, frame }
                }
                (Packet::Segment, Some(connection)) if end.is_open => {
                    NetworkEvent::Receiving { connection }
                }
                (Packet::Drained(byte_count), Some(connection)) => {
                    NetworkEvent::Drained { connection, byte_count }
                }
                (Packet::Reset(reason), Some(connection)) => {
                    self.hosts[host.0].sockets.remove(&connection);
                    self.ends[socket.0].id = None;
                    self.close(scheduler, socket, false);
                    NetworkEvent::Closed { connection, reason }
                }
                _ => continue,
            };
            return Some(Input::Event(event));
        }
    }

    pub fn accept(&mut self, socket: Socket, connection: ConnectionId) {
        let end = &mut self.ends[socket.0];
        end.id = Some(connection);
        end.is_established = true;
        let previous = self.hosts[end.host.0].sockets.insert(connection, socket);
        assert!(previous.is_none(), "{:?} reuses {connection:?}", end.host);
        self.ends[socket.get_peer().0].is_established = true;
    }

    pub fn handle_connect_timeout(&mut self, scheduler: &mut Scheduler, socket: Socket) {
        if self.ends[socket.0].is_open && !self.ends[socket.0].is_established {
            self.fail(scheduler, socket, "handshake timed out", true);
        }
    }

    pub fn deliver(&mut self, scheduler: &mut Scheduler, socket: Socket) {
        let peer = socket.get_peer();
        let (source, destination) = (self.ends[socket.0].host, self.ends[peer.0].host);
        while let Some((arrival, packet)) = self.ends[socket.0].in_flight.front() {
            if *arrival > scheduler.get_time() {
                return scheduler.schedule(*arrival, Event::Deliver(socket));
            }
            let is_syn = matches!(packet, Packet::Syn);
            if !self.is_reachable(source, destination)
                || (is_syn && !self.is_reachable(destination, source))
            {
                return self.stalled.push(socket);
            }
            let (_, packet) = self.ends[socket.0].in_flight.pop_front().expect("it has a front");
            if is_syn {
                self.ends[peer.0].is_open = self.hosts[destination.0].state == HostState::Running;
            }
            if self.ends[peer.0].is_open {
                self.push_input(scheduler, peer, packet);
                let accepted_dial = self.ends[socket.0].id.filter(|_| is_syn);
                self.hosts[source.0].accepted_dials.extend(accepted_dial);
            } else if is_syn {
                self.send_reset(scheduler, peer, CloseReason::Refused);
            } else if matches!(packet, Packet::Segment | Packet::Frame(_)) {
                self.send_reset(scheduler, peer, CloseReason::Failed("connection reset".into()));
            }
        }
        self.ends[socket.0].has_pending_delivery = false;
    }

    fn record_frame(&mut self, socket: Socket, frame: &Bytes) {
        let hosts = [socket, socket.get_peer()].map(|end| self.ends[end.0].host);
        for host in hosts {
            self.hosts[host.0].traffic.frame_count += 1;
            self.hosts[host.0].traffic.byte_count += frame.len() as u64;
        }
        if std::mem::replace(&mut self.ends[socket.0].has_sent_hello, true)
            && let Some(capture) = &mut self.capture
            && hosts.iter().all(|host| self.addresses.values().any(|node| node == host))
        {
            capture.extend(capture_frame(hosts[0], hosts[1], frame));
        }
    }

    fn is_reachable(&self, source: HostId, destination: HostId) -> bool {
        self.hosts[destination.0].state != HostState::PoweredOff
            && !self.blocked_links.contains(&(source, destination))
    }

    fn find_open_sockets(&self, predicate: impl Fn(HostId, HostId) -> bool) -> Vec<Socket> {
        let is_match = |socket: &Socket| {
            let end = &self.ends[socket.0];
            end.is_open && predicate(end.host, self.ends[socket.get_peer().0].host)
        };
        (0..self.ends.len()).map(Socket).filter(is_match).collect()
    }

    /// Retransmits after a random part of TCP's backoff.
    fn retry_stalled(&mut self, scheduler: &mut Scheduler) {
        for socket in std::mem::take(&mut self.stalled) {
            let backoff = self.rng.draw_duration(micros(100), self.config.max_backoff);
            scheduler.schedule(scheduler.get_time() + backoff, Event::Deliver(socket));
        }
    }

    fn fill_socket_buffer(&mut self, scheduler: &mut Scheduler, socket: Socket) {
        let mut byte_count = 0;
        while self.ends[socket.0].buffered_bytes < self.config.socket_buffer_bytes
            && let Some(frame) = self.ends[socket.0].unsent.pop_front()
        {
            byte_count += frame.len();
            self.ends[socket.0].buffered_bytes += frame.len();
            self.transmit(scheduler, socket, Packet::Frame(frame));
        }
        if byte_count > 0 {
            self.push_input(scheduler, socket, Packet::Drained(byte_count));
        }
    }

    fn transmit(&mut self, scheduler: &mut Scheduler, socket: Socket, packet: Packet) {
        let mut delay = self.rng.draw_duration(self.config.min_delay, self.config.max_delay);
        let is_lossy = |end: Socket| self.lossy_hosts.contains(&self.ends[end.0].host);
        if (is_lossy(socket) || is_lossy(socket.get_peer())) && self.rng.draw_bool(0.1) {
            delay += self.rng.draw_duration(millis(20), millis(1500));
        }
        delay += self.draw_retransmission_delay(socket);
        let backlog_end = scheduler.get_time() + LINK_BUFFER_DELAY * 2;
        let is_saturated = self.iter_link_users(socket).any(|(_, mut others)| {
            others.any(|end| end.in_flight.back().is_some_and(|it| it.0 > backlog_end))
        });
        delay += LINK_BUFFER_DELAY * is_saturated.into();
        let bytes_per_second = self.compute_bandwidth(socket);
        let length = if let Packet::Frame(frame) = &packet { frame.len() } else { 0 };
        let end = &mut self.ends[socket.0];
        let previous = end.in_flight.back().map_or(Instant(0), |(arrival, _)| *arrival);
        let start = previous.max(scheduler.get_time() + delay);
        let arrival = start + micros((length * 1_000_000 / bytes_per_second) as u64);
        if length > PACKET_BYTES || start - scheduler.get_time() > delay + micros(SEGMENT_MICROS) {
            let times = start.0.next_multiple_of(SEGMENT_MICROS)..arrival.0;
            let times = times.step_by(SEGMENT_MICROS as usize).map(Instant);
            end.in_flight.extend(times.map(|time| (time, Packet::Segment)));
        }
        end.in_flight.push_back((arrival, packet));
        if !std::mem::replace(&mut end.has_pending_delivery, true) {
            scheduler.schedule(end.in_flight[0].0, Event::Deliver(socket));
        }
    }

    /// Only the loss of a frame's last packet counts, since TCP repairs the others without a timeout.
    fn draw_retransmission_delay(&mut self, socket: Socket) -> Duration {
        let hosts = [socket, socket.get_peer()].map(|end| &self.hosts[self.ends[end.0].host.0]);
        let loss_percent = hosts[0].link.loss_percent.max(hosts[1].link.loss_percent);
        let is_lost = |_: &u32| loss_percent > 0 && self.rng.u8(..100) < loss_percent;
        let losses = (0..MAX_RETRANSMISSION_COUNT).take_while(is_lost);
        losses.map(|index| RETRANSMISSION_TIMEOUT * (1 << index)).sum()
    }

    /// Returns the bytes a second that `socket` can send now.
    fn compute_bandwidth(&self, socket: Socket) -> usize {
        let shares = self.iter_link_users(socket).map(|(bytes_per_second, others)| {
            let busy_count = others.filter(|end| !end.in_flight.is_empty()).count();
            (bytes_per_second / (busy_count + 1)).max(1)
        });
        shares.fold(self.config.bytes_per_second.min(self.max_bytes_per_second), usize::min)
    }

    /// Iterates over the limited links on the path from `socket`: their rates, and their other senders.
    fn iter_link_users(
        &self,
        socket: Socket,
    ) -> impl Iterator<Item = (usize, impl Iterator<Item = &End>)> {
        [socket, socket.get_peer()].into_iter().filter_map(move |end| {
            let host = &self.hosts[self.ends[end.0].host.0];
            let others = host.sockets.values().filter(move |other| **other != end);
            let senders =
                others.map(move |other| if end == socket { *other } else { other.get_peer() });
            Some((host.link.bytes_per_second?, senders.map(|sender| &self.ends[sender.0])))
        })
    }

    fn push_input(&mut self, scheduler: &mut Scheduler, socket: Socket, packet: Packet) {
        let host = self.ends[socket.0].host;
        self.hosts[host.0].inbox.push_back((socket, packet));
        // The delay lets one poll see several events.
        let delay = self.rng.draw_duration(Duration::ZERO, self.config.max_wake_delay);
        scheduler.wake(host, scheduler.get_time() + delay);
    }

    fn send_reset(&mut self, scheduler: &mut Scheduler, socket: Socket, reason: CloseReason) {
        if !std::mem::replace(&mut self.ends[socket.0].has_sent_reset, true) {
            self.transmit(scheduler, socket, Packet::Reset(reason));
        }
    }

    /// Aborts the socket and reports that to its process.
    fn fail(&mut self, scheduler: &mut Scheduler, socket: Socket, reason: &str, notify_peer: bool) {
        self.abort(scheduler, socket, notify_peer);
        self.push_input(scheduler, socket, Packet::Reset(CloseReason::Failed(reason.into())));
    }

    /// Closes the socket and loses a suffix of its packets in flight.
    fn abort(&mut self, scheduler: &mut Scheduler, socket: Socket, notify_peer: bool) {
        let in_flight = &mut self.ends[socket.0].in_flight;
        in_flight.truncate(self.rng.usize(0..=in_flight.len()));
        self.close(scheduler, socket, notify_peer);
    }

    fn close(&mut self, scheduler: &mut Scheduler, socket: Socket, notify_peer: bool) {
        let end = &mut self.ends[socket.0];
        if !std::mem::replace(&mut end.is_open, false) {
            return;
        }
        end.unsent.clear();
        if !end.is_established {
            end.in_flight.clear();
        }
        if notify_peer {
            self.send_reset(scheduler, socket, CloseReason::Failed("closed by the peer".into()));
        }
    }
}

impl Socket {
    fn get_peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

impl End {
    fn new(host: HostId) -> Self {
        Self {
            host,
            id: None,
            is_open: false,
            is_established: false,
            has_sent_hello: false,
            has_sent_reset: false,
            unsent: VecDeque::new(),
            in_flight: VecDeque::new(),
            has_pending_delivery: false,
            buffered_bytes: 0,
        }
    }
}
