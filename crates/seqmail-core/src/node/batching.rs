//! How long a busy node waits to make its batches larger. A quiet node never waits.
//!
//! A pass over the actors costs mostly cache misses, and a commit or a frame mostly system calls,
//! however few messages each carries. Every wait is bounded by a delay that is proportional to the
//! node's message rate, and ends as soon as nothing more is expected.

use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::id::NodeId;
use crate::time::Instant;

/// The delay reaches its maximum at about 400,000 messages a second in each direction.
const DELAY_NANOS_PER_DELIVERY_PER_SECOND: u64 = 20;
const MAX_DELAY: Duration = Duration::from_millis(16);
/// A shorter wait is below the resolution of the driver's poll.
const MIN_DELAY: Duration = Duration::from_millis(1);
const PEERS_PER_TRANSMIT_DELAY: f64 = 64.0;
const RATE_INTERVAL: Duration = Duration::from_millis(200);
/// A peer that has contributed nothing for this long is not waited for.
const PEER_MEMORY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Batching {
    delay: Duration,
    rate_measured_at: Instant,
    measured_count: u64,
    /// Data messages, so that an actor gets a round's messages in one turn.
    pub arrivals: Round,
    /// Updates from other nodes, so that one journal write covers them all.
    pub updates: Round,
    /// Since when the idle disk has had entries to write.
    pub write_pending_since: Option<Instant>,
    timers_fired_at: Instant,
    /// Since when late timers have been waiting for the node to drain.
    pub late_since: Option<Instant>,
}

/// Waits for one contribution from each peer that has made one recently.
#[derive(Default)]
pub(super) struct Round {
    started_at: Option<Instant>,
    /// When each recent peer last contributed, and whether that was in this round.
    peers: FxHashMap<NodeId, (Instant, bool)>,
    contributor_count: usize,
}

impl Batching {
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// A second frame on every link costs more the more links there are, and so is worth a longer
    /// wait.
    pub fn get_transmit_delay(&self) -> Duration {
        let peer_count = self.arrivals.peers.len() as f64;
        self.delay.mul_f64((peer_count / PEERS_PER_TRANSMIT_DELAY).clamp(1.0, 3.0))
    }

    /// `delivery_count` is the total that the node has sent and received.
    pub fn handle_tick(&mut self, now: Instant, delivery_count: u64) {
        let elapsed = now - self.rate_measured_at;
        if elapsed >= RATE_INTERVAL {
            let count = delivery_count - mem::replace(&mut self.measured_count, delivery_count);
            let rate = (count as f64 / elapsed.as_secs_f64()) as u64;
            let delay = Duration::from_nanos(rate * DELAY_NANOS_PER_DELIVERY_PER_SECOND);
            self.delay = if delay < MIN_DELAY { Duration::ZERO } else { delay.min(MAX_DELAY) };
            self.rate_measured_at = now;
        }
        self.arrivals.forget_silent_peers(now);
        self.updates.forget_silent_peers(now);
    }

    /// Returns when the waiting arrivals should go to their actors.
    pub fn get_arrival_deadline(&self) -> Instant {
        match self.arrivals.started_at {
            Some(since) if self.arrivals.is_complete() => since,
            Some(since) => since + self.delay,
            None => Instant::NEVER,
        }
    }

    /// Returns when timers may fire next. Those that are not aligned then share commits.
    pub fn get_timer_start(&self) -> Instant {
        self.timers_fired_at + self.delay
    }

    pub fn handle_timers_fired(&mut self, now: Instant) {
        self.timers_fired_at = now;
    }
}

impl Round {
    pub fn add_contribution(&mut self, now: Instant, peer: NodeId) {
        self.started_at.get_or_insert(now);
        let previous = self.peers.insert(peer, (now, true));
        self.contributor_count += usize::from(!matches!(previous, Some((_, true))));
    }

    pub fn is_complete(&self) -> bool {
        self.contributor_count == self.peers.len()
    }

    pub fn start_next(&mut self) {
        (self.started_at, self.contributor_count) = (None, 0);
        self.peers.values_mut().for_each(|(_, has_contributed)| *has_contributed = false);
    }

    fn forget_silent_peers(&mut self, now: Instant) {
        self.peers
            .retain(|_, (time, has_contributed)| *has_contributed || now - *time < PEER_MEMORY);
    }
}
