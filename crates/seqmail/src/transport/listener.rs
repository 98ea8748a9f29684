//! The listening socket.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

use super::CloseOnFork;

/// Every peer dials at once after a restart. The kernel caps this at `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// The pause after `accept` fails, as it does while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Listens on the first socket address of `address` (`host:port`) that belongs to this host.
///
/// The error names `address` and keeps the system's kind, such as `AddrInUse`.
pub fn bind_listener(address: &str) -> io::Result<std::net::TcpListener> {
    let bind_first = || {
        let mut last_error = io::Error::from(io::ErrorKind::AddrNotAvailable);
        for socket_address in address.to_socket_addrs()? {
            match bind_socket(socket_address) {
                Ok(socket) => return Ok(socket.into()),
                // With another address of the host, two nodes could start under one name.
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Err(error),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    };
    bind_first().map_err(|error| {
        let reason = match error.kind() {
            io::ErrorKind::AddrInUse => "the port is already in use".into(),
            io::ErrorKind::AddrNotAvailable => "the address does not belong to this host".into(),
            _ => error.to_string(),
        };
        io::Error::new(error.kind(), format!("cannot listen on {address}: {reason}"))
    })
}

pub struct Listener {
    socket: CloseOnFork<TcpListener>,
    /// When to call `accept` next. `None` while the queue is known to be empty.
    accept_time: Option<Instant>,
    is_failing: bool,
}

impl Listener {
    pub fn new(
        socket: std::net::TcpListener,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let mut socket = CloseOnFork::open(|| Ok(TcpListener::from_std(socket)))?;
        registry.register(&mut *socket, token, Interest::READABLE)?;
        Ok(Self { socket, accept_time: None, is_failing: false })
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.accept_time
    }

    pub fn handle_event(&mut self, now: Instant) {
        self.accept_time.get_or_insert(now);
    }

    /// Call it once `get_deadline` has passed.
    pub fn accept_socket(&mut self, now: Instant) -> Option<CloseOnFork<TcpStream>> {
        use io::ErrorKind::{ConnectionAborted, Interrupted, WouldBlock};
        match CloseOnFork::open(|| Ok(self.socket.accept()?.0)) {
            Ok(socket) => {
                self.is_failing = false;
                return Some(socket);
            }
            Err(error) if error.kind() == WouldBlock => self.accept_time = None,
            Err(error) if matches!(error.kind(), ConnectionAborted | Interrupted) => {}
            Err(error) => {
                if !std::mem::replace(&mut self.is_failing, true) {
                    tracing::warn!(%error, "cannot accept connections; retrying");
                }
                // The waiting connections cause no further event.
                self.accept_time = Some(now + ACCEPT_RETRY_DELAY);
            }
        }
        None
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        // The wildcard address then covers IPv4 too, whatever `net.ipv6.bindv6only` is.
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}
