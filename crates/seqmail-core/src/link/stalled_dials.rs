//! Restarts the dials that no host has accepted, once the network works again.
//!
//! TCP repeats a SYN only after a second or more. So at the end of a partition each link would return at
//! its own time, and the last would decide when its node joins and the steps continue.

use super::Links;
use super::connection::Connection;
use crate::id::{ConnectionId, NodeId};
use crate::time::Instant;

/// A dial is stalled once no host has accepted it for this fraction of the failure timeout,
const STALL_DIVISOR: u32 = 4;
/// or for this fraction if an unreachable peer has answered since its start.
const RECONNECT_DIVISOR: u32 = 32;
/// This many dials always keep their whole timeout, so that some succeed at any round-trip time.
const MIN_RETAINED_COUNT: usize = 8;

impl Links {
    pub fn has_stalled_dial(&self, now: Instant, peer: NodeId) -> bool {
        let dial = self.get_link(peer).filter(|it| it.established.is_none()).and_then(|it| it.dial);
        let dial = dial.and_then(|dial| self.find_unaccepted_dial(dial));
        dial.is_some_and(|(start, ..)| now - start > self.failure_timeout / STALL_DIVISOR)
    }

    /// Restarts those that began before an unreachable peer answered. While many peers are unreachable,
    /// it also restarts the oldest, so that each tick sends one SYN.
    pub(super) fn restart_stalled_dials(&mut self, now: Instant) {
        let dials = self.unaccepted_dials.iter().filter_map(|it| self.find_unaccepted_dial(*it));
        let mut dials = Vec::from_iter(dials);
        dials.sort_unstable();
        let count_older = |age| dials.partition_point(|(start, ..)| now - *start > age);
        let min_age = (now - self.last_reconnect_at).max(self.failure_timeout / RECONNECT_DIVISOR);
        let probe_count = usize::from(count_older(self.failure_timeout) > MIN_RETAINED_COUNT);
        for &(_, dial, peer) in &dials[..count_older(min_age).max(probe_count)] {
            self.close_connection(dial);
            self.get_link_mut(peer).next_dial_at = Instant(0);
            self.request_frame(peer);
        }
    }

    /// Call after a handshake with `peer`, which had owed an echo since `unanswered_since`.
    pub(super) fn handle_reachable_peer(
        &mut self,
        now: Instant,
        peer: NodeId,
        unanswered_since: Option<Instant>,
    ) {
        // It could later replace the working connection, and reset the link.
        let dial = self.get_link(peer).and_then(|link| link.dial);
        if let Some(dial) = dial.filter(|dial| self.unaccepted_dials.contains(dial)) {
            self.close_connection(dial);
        }
        if unanswered_since.is_some_and(|since| now - since > self.get_silence_timeout(0)) {
            self.last_reconnect_at = now;
        }
    }

    /// Returns the start of `dial`, itself and its peer.
    fn find_unaccepted_dial(&self, dial: ConnectionId) -> Option<(Instant, ConnectionId, NodeId)> {
        match *self.connections.get(&dial).filter(|_| self.unaccepted_dials.contains(&dial))? {
            Connection::Handshaking { since, peer: Some(peer), .. } => Some((since, dial, peer)),
            _ => None,
        }
    }
}
