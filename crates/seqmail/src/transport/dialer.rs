//! Opens a TCP connection to the first address of a host that accepts it.

use std::io;
use std::net::SocketAddr;
use std::vec;

use mio::net::TcpStream;
use mio::{Registry, Token};
use seqmail_core::io::CloseReason;
use socket2::{Domain, SockRef, Socket, Type};

use super::CloseOnFork;

pub struct Dialer {
    untried_addresses: vec::IntoIter<SocketAddr>,
    attempt: Option<(SocketAddr, CloseOnFork<TcpStream>)>,
    /// The last failure other than a refusal.
    failure: Option<String>,
}

pub enum DialProgress {
    /// An attempt on the next address has started.
    Started,
    Waiting,
    Connected(CloseOnFork<TcpStream>),
}

impl Dialer {
    /// `addresses` is not empty.
    pub fn new(addresses: Vec<SocketAddr>) -> Self {
        Self { untried_addresses: addresses.into_iter(), attempt: None, failure: None }
    }

    pub fn has_untried_address(&self) -> bool {
        self.untried_addresses.len() > 0
    }

    /// Checks the current attempt, and starts the next one if it has failed.
    pub fn advance(
        &mut self,
        registry: &Registry,
        token: Token,
    ) -> Result<DialProgress, CloseReason> {
        if let Some((address, socket)) = self.attempt.take() {
            match is_connected(&socket) {
                Ok(true) => return Ok(DialProgress::Connected(socket)),
                Ok(false) => {
                    self.attempt = Some((address, socket));
                    return Ok(DialProgress::Waiting);
                }
                Err(error) => self.record_failure(address, error),
            }
        }
        while let Some(address) = self.untried_addresses.next() {
            match start_connect(address, registry, token) {
                Ok(socket) => {
                    self.attempt = Some((address, socket));
                    return Ok(DialProgress::Started);
                }
                Err(error) => self.record_failure(address, error),
            }
        }
        Err(self.failure.take().map_or(CloseReason::Refused, CloseReason::Failed))
    }

    /// Abandons the current attempt.
    pub fn handle_timeout(&mut self) {
        if let Some((address, _)) = self.attempt.take() {
            self.record_failure(address, io::ErrorKind::TimedOut.into());
        }
    }

    fn record_failure(&mut self, address: SocketAddr, error: io::Error) {
        if error.kind() != io::ErrorKind::ConnectionRefused {
            self.failure = Some(format!("cannot connect to {address}: {error}"));
        }
    }
}

fn start_connect(
    address: SocketAddr,
    registry: &Registry,
    token: Token,
) -> io::Result<CloseOnFork<TcpStream>> {
    let mut stream = CloseOnFork::open(|| {
        Ok(TcpStream::from_std(
            Socket::new(Domain::for_address(address), Type::STREAM, None)?.into(),
        ))
    })?;
    let socket = SockRef::from(&*stream);
    socket.set_nonblocking(true)?;
    // Lets a local node restart on its port even if this socket got that port as its source port.
    socket.set_reuse_address(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
        _ => {}
    }
    registry.register(&mut *stream, token, super::poller::SOCKET_INTEREST)?;
    Ok(stream)
}

fn is_connected(socket: &TcpStream) -> io::Result<bool> {
    if let Some(error) = socket.take_error()? {
        return Err(error);
    }
    match socket.peer_addr() {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::NotConnected => Ok(false),
        Err(error) => Err(error),
    }
}
