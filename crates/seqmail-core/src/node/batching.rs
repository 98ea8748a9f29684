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
/// A peer that has sent no data for this long is not waited for.
const PEER_MEMORY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Batching {
    delay: Duration,
    rate_measured_at: Instant,
    measured_count: u64,
    /// Since when arrivals have been waiting for those of other peers.
    gathering_since: Option<Instant>,
    /// When each recent peer last sent data, and whether that was during the current wait.
    peers: FxHashMap<NodeId, (Instant, bool)>,
    gathered_count: usize,
    timers_fired_at: Instant,
    /// Since when late timers have been waiting for the node to drain.
    pub late_since: Option<Instant>,
}

impl Batching {
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// A second frame on every link costs more the more links there are, and so is worth a longer
    /// wait.
    pub fn get_transmit_delay(&self) -> Duration {
        self.delay.mul_f64((self.peers.len() as f64 / PEERS_PER_TRANSMIT_DELAY).clamp(1.0, 3.0))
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
        self.peers.retain(|_, (data_at, is_gathered)| *is_gathered || now - *data_at < PEER_MEMORY);
    }

    pub fn handle_data(&mut self, now: Instant, peer: NodeId) {
        self.gathering_since.get_or_insert(now);
        let was_gathered =
            self.peers.insert(peer, (now, true)).is_some_and(|(_, is_gathered)| is_gathered);
        self.gathered_count += usize::from(!was_gathered);
    }

    /// Returns when the waiting arrivals should go to their actors: as soon as every recent peer
    /// has contributed, so that an actor gets a round's messages in one turn.
    pub fn get_arrival_deadline(&self) -> Instant {
        match self.gathering_since {
            Some(since) if self.gathered_count < self.peers.len() => since + self.delay,
            Some(since) => since,
            None => Instant::NEVER,
        }
    }

    pub fn finish_gathering(&mut self) {
        (self.gathering_since, self.gathered_count) = (None, 0);
        self.peers.values_mut().for_each(|(_, is_gathered)| *is_gathered = false);
    }

    /// Returns when timers may fire next. Those that are not aligned then share commits.
    pub fn get_timer_start(&self) -> Instant {
        self.timers_fired_at + self.delay
    }

    pub fn handle_timers_fired(&mut self, now: Instant) {
        self.timers_fired_at = now;
    }
}
