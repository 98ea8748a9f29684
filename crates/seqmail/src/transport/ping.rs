//! Pings, which show that a node's process runs even while its event loop is busy.
//!
//! They are UDP datagrams on the node's port. A ping names the incarnation that it asks for, and so
//! does its answer. Any other datagram is ignored. Neither carries data or takes part in a guarantee.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::time::{ClockId, clock_gettime};
use seqmail_core::id::Incarnation;
use seqmail_core::node::Pong;
use socket2::{Domain, Socket, Type};

use super::resolver::get_known_sockets;
use super::{CloseOnFork, Redirects};

const PING: [u8; 4] = *b"SQM?";
const PONG: [u8; 4] = *b"SQM!";
const COMPUTING_PONG: [u8; 4] = *b"SQM~";
/// A pass of the event loop is computing if, over at least this long,
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(100);
/// the process has used this fraction of a core.
const COMPUTING_DIVISOR: u32 = 10;
const DATAGRAM_BYTES: usize = 12;
/// Further answers are dropped until the event loop has read these.
const MAX_QUEUED_PONGS: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(5);
const SOCKET_TOKEN: Token = Token(0);
const STOP_TOKEN: Token = Token(1);

/// The socket, and the thread that reads it.
pub struct Pinger {
    socket: Arc<CloseOnFork<UdpSocket>>,
    redirects: Redirects,
    pongs: Receiver<Pong>,
    pass_count: Arc<AtomicU64>,
    stop_waker: Waker,
    thread: Option<JoinHandle<()>>,
}

/// Tells one long pass of the event loop from a hung one, and from a loop that runs.
struct PassSample {
    pass_count: u64,
    time: Instant,
    cpu_time: Duration,
    is_computing: bool,
}

impl Pinger {
    /// Answers the pings for `incarnation` at `address`, until it is dropped.
    pub fn start(
        address: SocketAddr,
        incarnation: Incarnation,
        redirects: Redirects,
    ) -> io::Result<Self> {
        let mut socket = CloseOnFork::open(|| bind_socket(address))?;
        let poll = Poll::new()?;
        poll.registry().register(&mut *socket, SOCKET_TOKEN, Interest::READABLE)?;
        let stop_waker = Waker::new(poll.registry(), STOP_TOKEN)?;
        let (socket, (sender, pongs)) = (Arc::new(socket), mpsc::sync_channel(MAX_QUEUED_PONGS));
        let pass_count = Arc::<AtomicU64>::default();
        let (thread_socket, thread_count) = (socket.clone(), pass_count.clone());
        let thread = thread::Builder::new().name("seqmail-ping".into()).spawn(move || {
            serve_datagrams(poll, &thread_socket, incarnation, &sender, &thread_count);
        })?;
        Ok(Self { socket, redirects, pongs, pass_count, stop_waker, thread: Some(thread) })
    }

    /// A ping that cannot be sent counts as lost.
    pub fn send_ping(&self, address: &str, incarnation: Incarnation) {
        for target in get_known_sockets(&self.redirects.get_current_address(address)) {
            let _ = self.socket.send_to(&encode_datagram(PING, incarnation), target);
        }
    }

    /// Call it once in each pass of the event loop.
    pub fn iter_pongs(&self) -> impl Iterator<Item = Pong> {
        self.pass_count.fetch_add(1, Ordering::Relaxed);
        self.pongs.try_iter()
    }
}

impl Drop for Pinger {
    fn drop(&mut self) {
        if let (Ok(()), Some(thread)) = (self.stop_waker.wake(), self.thread.take()) {
            let _: thread::Result<()> = thread.join();
        }
    }
}

impl PassSample {
    fn measure_now(pass_count: &AtomicU64) -> Self {
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        let pass_count = pass_count.load(Ordering::Relaxed);
        Self { pass_count, time: Instant::now(), cpu_time, is_computing: false }
    }

    fn update_from(&mut self, sample: Self) {
        let duration = sample.time - self.time;
        if sample.pass_count != self.pass_count {
            *self = sample;
        } else if duration >= MIN_SAMPLE_TIME {
            let cpu_time = sample.cpu_time.saturating_sub(self.cpu_time);
            *self = Self { is_computing: cpu_time >= duration / COMPUTING_DIVISOR, ..sample };
        }
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(UdpSocket::from_std(socket.into()))
}

fn serve_datagrams(
    mut poll: Poll,
    socket: &UdpSocket,
    incarnation: Incarnation,
    pongs: &SyncSender<Pong>,
    pass_count: &AtomicU64,
) {
    let mut sample = PassSample::measure_now(pass_count);
    let mut events = Events::with_capacity(2);
    // One more byte shows a datagram that is too long.
    let mut buffer = [0; DATAGRAM_BYTES + 1];
    while events.iter().all(|event| event.token() != STOP_TOKEN) {
        match socket.recv_from(&mut buffer) {
            Ok((length, source)) if buffer[..length] == encode_datagram(PING, incarnation) => {
                sample.update_from(PassSample::measure_now(pass_count));
                let prefix = if sample.is_computing { COMPUTING_PONG } else { PONG };
                let _ = socket.send_to(&encode_datagram(prefix, incarnation), source);
            }
            Ok((length, _)) => {
                if let Some((prefix @ (&PONG | &COMPUTING_PONG), bytes)) =
                    buffer[..length].split_first_chunk()
                    && let Ok(bytes) = bytes.try_into()
                {
                    let incarnation = Incarnation(u64::from_le_bytes(bytes));
                    let is_computing = *prefix == COMPUTING_PONG;
                    let _ = pongs.try_send(Pong { incarnation, is_computing });
                }
            }
            Err(error) => {
                // After another error, datagrams may be queued for which no event will come.
                let timeout = (error.kind() != ErrorKind::WouldBlock).then_some(RETRY_DELAY);
                if poll.poll(&mut events, timeout).is_err() {
                    thread::sleep(RETRY_DELAY);
                }
            }
        }
    }
}

fn encode_datagram(prefix: [u8; 4], incarnation: Incarnation) -> [u8; DATAGRAM_BYTES] {
    let mut datagram = [0; DATAGRAM_BYTES];
    datagram[..4].copy_from_slice(&prefix);
    datagram[4..].copy_from_slice(&incarnation.0.to_le_bytes());
    datagram
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_pinger(address: SocketAddr, incarnation: u64) -> (Pinger, SocketAddr) {
        let pinger =
            Pinger::start(address, Incarnation(incarnation), Redirects::default()).unwrap();
        let address = pinger.socket.local_addr().unwrap();
        (pinger, address)
    }

    #[test]
    fn only_a_ping_for_the_running_incarnation_is_answered() {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let [(_peer, address), (pinger, _)] = [7, 8].map(|id| start_pinger(any_port, id));
        let ping = encode_datagram(PING, Incarnation(7));
        for datagram in [&[][..], &ping[..11], &[&ping[..], &[0]].concat(), &PONG] {
            pinger.socket.send_to(datagram, address).unwrap();
        }
        [6, 7].into_iter().for_each(|id| pinger.send_ping(&address.to_string(), Incarnation(id)));
        let pong = pinger.pongs.recv_timeout(Duration::from_secs(60)).unwrap();
        assert_eq!(pong.incarnation, Incarnation(7));
        assert_eq!(pinger.iter_pongs().count(), 0);
    }

    #[test]
    fn pong_says_that_the_process_computes_until_its_pass_ends() {
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let [(peer, address), (pinger, _)] = [7, 8].map(|id| start_pinger(any_port, id));
        let is_computing = || {
            pinger.send_ping(&address.to_string(), Incarnation(7));
            pinger.pongs.recv_timeout(Duration::from_secs(60)).unwrap().is_computing
        };
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_computing() {
            assert!(Instant::now() < deadline);
            let spin_end = Instant::now() + MIN_SAMPLE_TIME;
            while Instant::now() < spin_end {}
        }
        assert_eq!(peer.iter_pongs().count(), 0);
        assert!(!is_computing());
    }

    #[test]
    fn pass_that_stops_using_the_cpu_is_not_computing() {
        let start_time = Instant::now();
        let build_sample = |wall_ms, cpu_ms| PassSample {
            pass_count: 1,
            time: start_time + Duration::from_millis(wall_ms),
            cpu_time: Duration::from_millis(cpu_ms),
            is_computing: false,
        };
        let mut sample = build_sample(0, 0);
        let states = [(50, 50), (100, 100), (150, 100), (200, 105)].map(|(wall_ms, cpu_ms)| {
            sample.update_from(build_sample(wall_ms, cpu_ms));
            sample.is_computing
        });
        assert_eq!(states, [false, true, true, false]);
    }

    #[test]
    fn pings_are_answered_after_a_receive_error() {
        let (peer, peer_address) = start_pinger(SocketAddr::from(([127, 0, 0, 1], 0)), 7);
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        // `socket` refuses the datagram, so the peer's next `recv_from` returns `ECONNREFUSED`.
        socket.connect(address).unwrap();
        peer.socket.connect(address).unwrap();
        peer.socket.send(&[]).unwrap();
        socket.connect(peer_address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.send(&encode_datagram(PING, Incarnation(7))).unwrap();
        let mut buffer = [0; DATAGRAM_BYTES];
        assert_eq!(socket.recv(&mut buffer).unwrap(), DATAGRAM_BYTES);
    }

    #[test]
    fn port_is_free_after_a_stop() {
        let (pinger, address) = start_pinger(SocketAddr::from(([127, 0, 0, 1], 0)), 7);
        drop(pinger);
        start_pinger(address, 8);
    }
}
