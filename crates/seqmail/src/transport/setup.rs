//! A connection until its handshake is complete: resolving, dialing, accepting and their timeouts.

use std::time::{Duration, Instant};

use mio::Token;
use mio::net::TcpStream;
use seqmail_core::id::ConnectionId;
use seqmail_core::io::{CloseReason, NetworkEvent};

use super::dialer::{DialProgress, Dialer};
use super::poller::SOCKET_INTEREST;
use super::resolver::Resolution;
use super::stream::{Stream, describe_error};
use super::{CloseOnFork, Connection, EventSink, State, Transport};

pub struct Limits {
    /// For each of name resolution, the TCP connect and the TLS handshake.
    pub handshake_timeout: Duration,
    /// For a TCP connect while the host has another address to try.
    pub fallback_timeout: Duration,
    /// Bounds the memory and file descriptors that unauthenticated peers can hold.
    pub max_inbound_handshakes: usize,
    /// No connection is accepted beyond it. The other file descriptors are for the journal, the
    /// handlers and dials.
    pub max_connections: usize,
    /// At a limit, an inbound connection is evicted once it has been idle or in its handshake for
    /// this long.
    pub min_eviction_age: Duration,
}

impl Limits {
    pub fn new(descriptor_limit: usize) -> Self {
        Self {
            handshake_timeout: Duration::from_secs(10),
            fallback_timeout: Duration::from_secs(2),
            max_inbound_handshakes: (descriptor_limit / 4).min(1024),
            max_connections: descriptor_limit - (descriptor_limit / 4).min(1024),
            min_eviction_age: Duration::from_secs(2),
        }
    }
}

impl Transport {
    pub(super) fn open_connection(&mut self, id: ConnectionId, address: &str) {
        let address = self.redirects.get_current_address(address);
        let state = match self.resolver.find_sockets(&address) {
            Some(sockets) => State::Dialing(Dialer::new(sockets)),
            None => State::Resolving { address },
        };
        let index = self.connections.insert(Connection::new(Some(id), state));
        assert!(self.indexes.insert(id, index).is_none(), "{id:?} is already open");
        self.set_deadline(index, Some(Instant::now() + self.limits.handshake_timeout));
        self.schedule_write(index);
    }

    pub(super) fn schedule_write(&mut self, index: usize) {
        self.write_queue.push(index, super::Priority::Urgent);
    }

    pub(super) fn advance_dial(
        &mut self,
        index: usize,
        events: &mut impl EventSink,
    ) -> Result<(), CloseReason> {
        let Connection { id, state, .. } = &mut self.connections[index];
        let State::Dialing(dialer) = state else { return Ok(()) };
        let timeout = match dialer.advance(self.poller.get_registry(), Token(index))? {
            DialProgress::Waiting => return Ok(()),
            DialProgress::Started if dialer.has_untried_address() => self.limits.fallback_timeout,
            DialProgress::Started => self.limits.handshake_timeout,
            DialProgress::Connected(socket) => {
                *state =
                    State::Connected(Stream::new(socket, self.tls_config.start_client()?)?.into());
                let connection = id.expect("a dialed connection has an id");
                events.handle_event(NetworkEvent::Connected { connection });
                self.limits.handshake_timeout
            }
        };
        self.set_deadline(index, Some(Instant::now() + timeout));
        Ok(())
    }

    pub(super) fn handle_resolution(
        &mut self,
        resolution: Resolution,
        events: &mut impl EventSink,
    ) {
        let waiting_indexes: Vec<usize> = (self.outbound_deadlines.iter().map(|&(_, index)| index))
            .filter(|&index| {
                matches!(&self.connections[index].state, State::Resolving { address } if *address == resolution.address)
            })
            .collect();
        for index in waiting_indexes {
            match resolution.result.clone() {
                Ok(addresses) => {
                    self.connections[index].state = State::Dialing(Dialer::new(addresses));
                    self.schedule_write(index);
                }
                Err(message) => self.fail_connection(index, CloseReason::Failed(message), events),
            }
        }
    }

    pub(super) fn start_inbound(
        &mut self,
        mut socket: CloseOnFork<TcpStream>,
        now: Instant,
        events: &mut impl EventSink,
    ) -> Result<(), CloseReason> {
        // Evicting keeps idle peers from locking out new ones.
        if self.is_at_limit()
            && let Some((_, index)) = self.find_evictable()
        {
            let reason = "it was idle at the limit on connections; raise `ulimit -n`".to_owned();
            self.fail_connection(index, CloseReason::Failed(reason), events);
        }
        let token = Token(self.connections.vacant_key());
        self.poller
            .get_registry()
            .register(&mut *socket, token, SOCKET_INTEREST)
            .map_err(describe_error)?;
        let stream = Stream::new(socket, self.tls_config.start_server()?)?;
        let index = self.connections.insert(Connection::new(None, State::Connected(stream.into())));
        self.set_deadline(index, Some(now + self.limits.handshake_timeout));
        self.schedule_connection(index);
        Ok(())
    }

    pub(super) fn get_first_deadline(&self) -> Option<(Instant, usize)> {
        self.inbound_deadlines
            .first()
            .into_iter()
            .chain(self.outbound_deadlines.first())
            .min()
            .copied()
    }

    pub(super) fn set_deadline(&mut self, index: usize, deadline: Option<Instant>) {
        let connection = &mut self.connections[index];
        let deadlines = match connection.id {
            Some(_) => &mut self.outbound_deadlines,
            None => &mut self.inbound_deadlines,
        };
        if let Some(old_deadline) = std::mem::replace(&mut connection.deadline, deadline) {
            deadlines.remove(&(old_deadline, index));
        }
        deadlines.extend(deadline.map(|deadline| (deadline, index)));
    }

    pub(super) fn handle_timeouts(&mut self, now: Instant, events: &mut impl EventSink) {
        while let Some((deadline, index)) = self.get_first_deadline()
            && deadline <= now
        {
            let message = match &mut self.connections[index].state {
                State::Dialing(dialer) => {
                    dialer.handle_timeout();
                    self.set_deadline(index, None);
                    self.schedule_write(index);
                    continue;
                }
                State::Resolving { address } => format!("cannot resolve {address}: timed out"),
                State::Connected(_) | State::Lent { .. } => {
                    "the TLS handshake timed out".to_owned()
                }
            };
            self.fail_connection(index, CloseReason::Failed(message), events);
        }
    }
}
