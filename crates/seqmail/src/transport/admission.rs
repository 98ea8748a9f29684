//! Limits on inbound connections, so that idle ones cannot use up the process's file descriptors.
//!
//! At a limit, new connections wait in the kernel's backlog until another ends or may be evicted.

use std::time::Instant;

use super::{State, Transport};

/// A genuine peer sends its first bytes at once, so a silent one may be evicted this much sooner.
const SILENT_EVICTION_DIVISOR: u32 = 20;

impl Transport {
    pub(super) fn get_accept_deadline(&self) -> Option<Instant> {
        let deadline = self.listener.as_ref()?.get_deadline()?;
        if !self.is_at_limit() {
            return Some(deadline);
        }
        self.find_evictable().map(|(eviction_time, _)| deadline.max(eviction_time))
    }

    pub(super) fn is_at_limit(&self) -> bool {
        self.inbound_deadlines.len() >= self.limits.max_inbound_handshakes
            || self.connections.len() >= self.limits.max_connections
    }

    /// Returns the inbound connection that may be evicted first, and from when. A minimum age keeps
    /// a burst of genuine peers from evicting its own members.
    pub(super) fn find_evictable(&self) -> Option<(Instant, usize)> {
        let min_age = self.limits.min_eviction_age;
        let handshake = self.inbound_deadlines.first().map(|&(deadline, index)| {
            let is_silent = matches!(&self.connections[index].state, State::Connected(stream) if stream.is_silent());
            let min_age = if is_silent { min_age / SILENT_EVICTION_DIVISOR } else { min_age };
            (deadline - self.limits.handshake_timeout + min_age, index)
        });
        if self.inbound_deadlines.len() >= self.limits.max_inbound_handshakes {
            return handshake;
        }
        // Its peer dials again when it needs the connection.
        let established = self.connections.iter().filter_map(|(index, connection)| {
            let is_lent = matches!(connection.state, State::Lent { .. });
            Some((connection.inbound_read_time.filter(|_| !is_lent)? + min_age, index))
        });
        established.chain(handshake).min()
    }
}
