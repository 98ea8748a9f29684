//! Limits the handshakes of links that carry only data.
//!
//! A model's first step, or the end of a partition, needs a connection between all pairs of nodes.
//! Dialed at once, those would delay every heartbeat for seconds, and most pairs would dial twice.

use std::collections::VecDeque;
use std::time::Duration;

use super::peer_set::PeerIndex;
use crate::id::ConnectionId;
use crate::time::Instant;

/// Enough for 1,000 links a second at a handshake of 16 ms.
pub(super) const MAX_DIAL_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct DialQueue {
    /// In the order of their requests. A peer may have been connected or removed since.
    waiting: VecDeque<PeerIndex>,
    /// The unfinished dials that count against `MAX_DIAL_COUNT`, oldest first.
    started: VecDeque<(Instant, ConnectionId)>,
}

impl DialQueue {
    pub fn push_peer(&mut self, index: PeerIndex) {
        self.waiting.push_back(index);
    }

    /// Returns the next peer, unless `MAX_DIAL_COUNT` dials are unfinished.
    pub fn poll_peer(&mut self) -> Option<PeerIndex> {
        if self.started.len() < MAX_DIAL_COUNT { self.waiting.pop_front() } else { None }
    }

    pub fn record_dial(&mut self, now: Instant, connection: ConnectionId) {
        self.started.push_back((now, connection));
    }

    /// Call when the handshake of `connection` has ended or failed.
    pub fn remove_dial(&mut self, connection: ConnectionId) {
        self.started.retain(|(_, other)| *other != connection);
    }

    /// A dial older than `max_age` continues uncounted, so that unreachable peers block no others.
    pub fn release_old_dials(&mut self, now: Instant, max_age: Duration) {
        self.started.retain(|(started_at, _)| now - *started_at < max_age);
    }
}
