//! Transports on loopback, driven from the test's thread.

mod authentication;
mod delivery;
mod node;
mod offload;
mod records;
mod setup;

use std::collections::HashMap;
use std::net::SocketAddr;

use seqmail_core::io::{Frame, FrameBytes};

use super::*;

/// Only ends a test that would otherwise hang.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// A listening transport and everything that it has reported.
struct Endpoint {
    transport: Transport,
    address: SocketAddr,
    /// Decides whether connections are lent, in place of the load.
    is_saturated: bool,
    next_id: u64,
    adopted: Vec<ConnectionId>,
    received: Vec<(ConnectionId, Bytes)>,
    drained_bytes: usize,
    partial_read_count: usize,
    closed: HashMap<ConnectionId, CloseReason>,
}

impl Endpoint {
    fn new(cluster: &ClusterFile) -> Self {
        let listener = bind_listener("127.0.0.1:0").unwrap();
        Self {
            address: listener.local_addr().unwrap(),
            transport: Transport::new(cluster, Some(listener)).unwrap(),
            is_saturated: false,
            next_id: 0,
            adopted: Vec::new(),
            received: Vec::new(),
            drained_bytes: 0,
            partial_read_count: 0,
            closed: HashMap::new(),
        }
    }

    fn dial_address(&mut self, address: impl ToString) -> ConnectionId {
        self.next_id += 1;
        let connection = ConnectionId(self.next_id);
        self.transport
            .execute(NetworkCommand::Connect { connection, address: address.to_string() });
        connection
    }

    fn send_frame(&mut self, connection: ConnectionId, frame: impl Into<Frame>) {
        self.transport.execute(NetworkCommand::Send { connection, frame: frame.into() });
    }

    fn freeze_saturation(&mut self) {
        self.transport.saturation =
            Saturation::new(4, Instant::now() + TEST_TIMEOUT, Duration::ZERO);
        self.transport.saturation.should_offload = self.is_saturated;
    }

    fn run_step(&mut self) {
        let mut events = Vec::new();
        self.freeze_saturation();
        self.transport.flush(&mut events);
        self.transport.poll(Some(Duration::ZERO), &mut events).unwrap();
        for event in events {
            match event {
                NetworkEvent::Received { connection, frame } => {
                    assert!(!self.closed.contains_key(&connection));
                    self.received.push((connection, frame));
                }
                NetworkEvent::Connected { .. } => {}
                NetworkEvent::Receiving { .. } => self.partial_read_count += 1,
                NetworkEvent::Drained { byte_count, .. } => self.drained_bytes += byte_count,
                NetworkEvent::Closed { connection, reason } => {
                    assert_eq!(self.closed.insert(connection, reason), None);
                }
            }
        }
        self.transport.adopt_connections(|| {
            self.next_id += 1;
            self.adopted.push(ConnectionId(self.next_id));
            ConnectionId(self.next_id)
        });
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + TEST_TIMEOUT;
        while !is_done(self) {
            assert!(Instant::now() < deadline, "timed out; closed connections: {:?}", self.closed);
            self.run_step();
            std::thread::yield_now();
        }
    }

    fn wait_for_close(&mut self, connection: ConnectionId) -> CloseReason {
        self.run_until(|endpoint| endpoint.closed.contains_key(&connection));
        self.closed[&connection].clone()
    }

    fn get_frames(&self) -> Vec<Bytes> {
        self.received.iter().map(|(_, frame)| frame.clone()).collect()
    }
}

struct Pair {
    client: Endpoint,
    server: Endpoint,
}

impl Pair {
    fn new() -> Self {
        let cluster = generate_cluster();
        Self { client: Endpoint::new(&cluster), server: Endpoint::new(&cluster) }
    }

    /// Returns the client's and the server's id of a new connection.
    fn open_connection(&mut self) -> (ConnectionId, ConnectionId) {
        let index = self.server.adopted.len();
        let outbound = self.client.dial_address(self.server.address);
        self.run_until(|_, server| server.adopted.len() > index);
        (outbound, self.server.adopted[index])
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&Endpoint, &Endpoint) -> bool) {
        self.client.run_until(|client| {
            self.server.run_step();
            is_done(client, &self.server)
        });
    }
}

/// The listed addresses are never dialed.
fn generate_cluster() -> ClusterFile {
    ClusterFile::generate(vec!["127.0.0.1:1".into(), "127.0.0.1:2".into()]).unwrap()
}

/// Returns `length` bytes that depend on `seed` and have no short period.
pub fn generate_bytes(seed: usize, length: usize) -> Vec<u8> {
    let hash = |index: usize| ((seed << 32) ^ index).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56;
    (0..length).map(|index| hash(index) as u8).collect()
}

/// Discards the pending input of `socket`, and returns whether its peer has closed it.
fn is_closed(socket: &mut std::net::TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    !io::copy(socket, &mut io::sink()).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}
