//! A connection until its handshake is complete: resolving, dialing, accepting and their timeouts.

use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Token};
use seqmail_core::id::ConnectionId;
use seqmail_core::io::{CloseReason, NetworkEvent};

use super::dialer::{DialProgress, Dialer};
use super::resolver::Resolution;
use super::stream::{Stream, describe_error};
use super::{Connection, State, Transport};

pub struct Limits {
    /// For each of name resolution, the TCP connect and the TLS handshake.
    pub handshake_timeout: Duration,
    /// For a TCP connect while the host has another address to try.
    pub fallback_timeout: Duration,
    /// Bounds the memory and file descriptors that unauthenticated peers can hold.
    pub max_inbound_handshakes: usize,
    /// An inbound handshake younger than this is never evicted.
    pub min_eviction_age: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            handshake_timeout: Duration::from_secs(10),
            fallback_timeout: Duration::from_secs(2),
            max_inbound_handshakes: 1024,
            min_eviction_age: Duration::from_secs(2),
        }
    }
}

impl Transport {
    pub(super) fn open_connection(&mut self, id: ConnectionId, address: String) {
        let state = match address.parse() {
            Ok(socket_address) => State::Dialing(Dialer::new(vec![socket_address])),
            Err(_) => {
                self.resolver.start_lookup(&address);
                State::Resolving { address }
            }
        };
        let index = self.connections.insert(Connection::new(Some(id), state));
        assert!(self.indexes.insert(id, index).is_none(), "{id:?} is already open");
        self.set_deadline(index, Some(Instant::now() + self.limits.handshake_timeout));
        self.schedule_dial(index);
    }

    pub(super) fn schedule_dial(&mut self, index: usize) {
        if !std::mem::replace(&mut self.connections[index].is_write_queued, true) {
            self.write_queue.push_back(index);
        }
    }

    pub(super) fn advance_dial(&mut self, index: usize) -> Result<(), CloseReason> {
        let state = &mut self.connections[index].state;
        let State::Dialing(dialer) = state else { return Ok(()) };
        let timeout = match dialer.advance(self.poll.registry(), Token(index))? {
            DialProgress::Waiting => return Ok(()),
            DialProgress::Started if dialer.has_untried_address() => self.limits.fallback_timeout,
            DialProgress::Started => self.limits.handshake_timeout,
            DialProgress::Connected(socket) => {
                *state =
                    State::Connected(Stream::new(socket, self.tls_config.start_client()?)?.into());
                self.limits.handshake_timeout
            }
        };
        self.set_deadline(index, Some(Instant::now() + timeout));
        Ok(())
    }

    pub(super) fn handle_resolution(
        &mut self,
        resolution: Resolution,
        events: &mut Vec<NetworkEvent>,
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
                    self.schedule_dial(index);
                }
                Err(message) => self.fail_connection(index, CloseReason::Failed(message), events),
            }
        }
    }

    pub(super) fn start_inbound(
        &mut self,
        mut socket: TcpStream,
        now: Instant,
    ) -> Result<(), CloseReason> {
        // Evicting the oldest keeps stalled peers from locking out new ones.
        if self.inbound_deadlines.len() >= self.limits.max_inbound_handshakes
            && let Some(&(_, oldest_index)) = self.inbound_deadlines.first()
        {
            self.remove_connection(oldest_index);
        }
        let token = Token(self.connections.vacant_key());
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut socket, token, interest).map_err(describe_error)?;
        let stream = Stream::new(socket, self.tls_config.start_server()?)?;
        let index = self.connections.insert(Connection::new(None, State::Connected(stream.into())));
        self.set_deadline(index, Some(now + self.limits.handshake_timeout));
        self.schedule_connection(index);
        Ok(())
    }

    /// At the limit of handshakes, new connections wait in the kernel's backlog until a handshake
    /// ends or is old enough to evict. So a burst of genuine peers does not evict its own members.
    pub(super) fn get_accept_deadline(&self) -> Option<Instant> {
        let deadline = self.listener.as_ref()?.get_deadline()?;
        if self.inbound_deadlines.len() < self.limits.max_inbound_handshakes {
            return Some(deadline);
        }
        let oldest_start = self.inbound_deadlines.first()?.0 - self.limits.handshake_timeout;
        Some(deadline.max(oldest_start + self.limits.min_eviction_age))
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

    pub(super) fn handle_timeouts(&mut self, now: Instant, events: &mut Vec<NetworkEvent>) {
        while let Some((deadline, index)) = self.get_first_deadline()
            && deadline <= now
        {
            let message = match &mut self.connections[index].state {
                State::Dialing(dialer) => {
                    dialer.handle_timeout();
                    self.set_deadline(index, None);
                    self.schedule_dial(index);
                    continue;
                }
                State::Resolving { address } => format!("cannot resolve {address}: timed out"),
                State::Connected(_) => "the TLS handshake timed out".to_owned(),
            };
            self.fail_connection(index, CloseReason::Failed(message), events);
        }
    }
}
