//! Pings, which show that a node's process runs even while its event loop is busy.
//!
//! They are UDP datagrams on the node's port. A ping names the incarnation that it asks for, and so
//! does its answer. Any other datagram is ignored. Neither carries data or takes part in a guarantee.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token, Waker};
use seqmail_core::id::Incarnation;
use socket2::{Domain, Socket, Type};

use super::resolver::get_known_sockets;
use super::{CloseOnFork, Redirects};

const PING: [u8; 4] = *b"SQM?";
const PONG: [u8; 4] = *b"SQM!";
const DATAGRAM_BYTES: usize = 12;
/// Further answers are dropped until the event loop has read these.
const MAX_QUEUED_PONGS: usize = 4096;
const SOCKET_TOKEN: Token = Token(0);
const STOP_TOKEN: Token = Token(1);

/// The socket, and the thread that reads it.
pub struct Pinger {
    socket: Arc<CloseOnFork<UdpSocket>>,
    redirects: Redirects,
    pongs: Receiver<Incarnation>,
    stop_waker: Waker,
    thread: Option<JoinHandle<()>>,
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
        let thread_socket = socket.clone();
        let thread = thread::Builder::new().name("seqmail-ping".into()).spawn(move || {
            if let Err(error) = serve_datagrams(poll, &thread_socket, incarnation, &sender) {
                tracing::warn!(%error, "the node no longer answers pings");
            }
        })?;
        Ok(Self { socket, redirects, pongs, stop_waker, thread: Some(thread) })
    }

    /// A ping that cannot be sent counts as lost.
    pub fn send_ping(&self, address: &str, incarnation: Incarnation) {
        for target in get_known_sockets(&self.redirects.get_current_address(address)) {
            let _ = self.socket.send_to(&encode_datagram(PING, incarnation), target);
        }
    }

    pub fn iter_pongs(&self) -> impl Iterator<Item = Incarnation> {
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
    pongs: &SyncSender<Incarnation>,
) -> io::Result<()> {
    let mut events = Events::with_capacity(2);
    // One more byte shows a datagram that is too long.
    let mut buffer = [0; DATAGRAM_BYTES + 1];
    while events.iter().all(|event| event.token() != STOP_TOKEN) {
        match socket.recv_from(&mut buffer) {
            Ok((length, source)) if buffer[..length] == encode_datagram(PING, incarnation) => {
                let _ = socket.send_to(&encode_datagram(PONG, incarnation), source);
            }
            Ok((length, _)) => {
                if let Some(Ok(bytes)) =
                    buffer[..length].strip_prefix(&PONG).map(<[u8; 8]>::try_from)
                {
                    let _ = pongs.try_send(Incarnation(u64::from_le_bytes(bytes)));
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                match poll.poll(&mut events, None) {
                    Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                    _ => {}
                }
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn encode_datagram(prefix: [u8; 4], incarnation: Incarnation) -> [u8; DATAGRAM_BYTES] {
    let mut datagram = [0; DATAGRAM_BYTES];
    datagram[..4].copy_from_slice(&prefix);
    datagram[4..].copy_from_slice(&incarnation.0.to_le_bytes());
    datagram
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
        assert_eq!(pinger.pongs.recv_timeout(Duration::from_secs(60)), Ok(Incarnation(7)));
        assert_eq!(pinger.iter_pongs().count(), 0);
    }

    #[test]
    fn port_is_free_after_a_stop() {
        let (pinger, address) = start_pinger(SocketAddr::from(([127, 0, 0, 1], 0)), 7);
        drop(pinger);
        start_pinger(address, 8);
    }
}
