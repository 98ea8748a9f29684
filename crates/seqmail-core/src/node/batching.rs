//! How long a busy node waits to make its batches larger. A quiet node never waits.
//!
//! A pass over the actors costs mostly cache misses, and a commit or a frame mostly system calls,
//! however few messages each carries. Every wait is bounded by a delay that is proportional to the
//! node's message rate, and ends as soon as nothing more is expected.

use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::config::Limits;
use crate::id::NodeId;
use crate::time::{Instant, Now};
use crate::turn::Turn;

/// A timer's turn saves and replicates its actor, so it counts as this many deliveries.
const DELIVERIES_PER_TIMER: u64 = 24;
const MAX_DELAY: Duration = Duration::from_millis(16);
/// A shorter wait is below the resolution of the driver's poll.
const MIN_DELAY: Duration = Duration::from_millis(1);
/// Timers wait up to this multiple of their part of the delay, and up to this fraction of their
/// shortest interval.
const TIMER_DELAY_FACTOR: u32 = 8;
const TIMER_INTERVAL_DIVISOR: u64 = 6;
const PEERS_PER_TRANSMIT_DELAY: f64 = 64.0;
const RATE_INTERVAL: Duration = Duration::from_millis(200);
/// A peer that has sent no data for this long is not waited for.
const PEER_MEMORY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Batching {
    delay: Duration,
    timer_delay: Duration,
    rate_measured_at: Instant,
    measured_count: u64,
    /// Since when arrivals have been waiting for those of other peers.
    gathering_since: Option<Instant>,
    /// When each recent peer last sent data, and whether that was during the current wait.
    peers: FxHashMap<NodeId, (Instant, bool)>,
    gathered_count: usize,
    /// The timers that have fired since `rate_measured_at`.
    timer_count: u64,
    /// The deliveries that timers have sent since `rate_measured_at`.
    timer_delivery_count: u64,
    /// The least time from one of them to a timer that its turn has set, in microseconds.
    min_timer_interval: Option<u64>,
    /// In microseconds. Zero or a power of two.
    timer_period: u64,
    timer_start: Instant,
    /// Since when late timers have been waiting for the node to drain.
    pub late_since: Option<Instant>,
}

impl Batching {
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Returns the part of the delay that timers cause. They fire whether or not their last
    /// messages have arrived, so this wait lowers no rate, as it would for requests or steps.
    pub fn get_timer_delay(&self) -> Duration {
        self.timer_delay
    }

    #[inline]
    pub fn record_turn(&mut self, turn: &Turn) {
        let Some(fired) = &turn.timer else { return };
        self.timer_delivery_count += turn.context.recipients.len() as u64;
        for next in turn.context.timer_changes.iter().filter_map(|(_, timer)| timer.as_ref()) {
            let interval = next.due.saturating_sub(fired.due);
            self.min_timer_interval =
                Some(self.min_timer_interval.unwrap_or(interval).min(interval));
        }
    }

    /// Returns the number of peers that have sent data recently.
    pub fn get_peer_count(&self) -> usize {
        self.peers.len()
    }

    /// A second frame on every link costs more the more links there are, and so is worth a longer
    /// wait.
    pub fn get_transmit_delay(&self) -> Duration {
        self.delay.mul_f64((self.peers.len() as f64 / PEERS_PER_TRANSMIT_DELAY).clamp(1.0, 3.0))
    }

    /// `delivery_count` is the total that the node has sent and received.
    pub fn handle_tick(&mut self, now: Instant, delivery_count: u64, limits: &Limits) {
        let elapsed = now - self.rate_measured_at;
        if elapsed >= RATE_INTERVAL {
            let timer_cost = mem::take(&mut self.timer_count) * DELIVERIES_PER_TIMER;
            let count = delivery_count - mem::replace(&mut self.measured_count, delivery_count);
            // Each delivery is counted once as sent and once as received.
            let timer_share = (2 * mem::take(&mut self.timer_delivery_count)).min(count);
            self.delay = compute_delay(timer_cost + count, elapsed, limits);
            self.timer_delay = compute_delay(timer_cost + timer_share, elapsed, limits);
            self.update_timer_period();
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
    /// has contributed, so that an actor gets a round's messages in one turn. On a saturated
    /// machine, whose `commit_latency` is long, the frames of many peers take longer to arrive.
    pub fn get_arrival_deadline(&self, commit_latency: Duration) -> Instant {
        let delay = commit_latency.clamp(self.delay, self.get_transmit_delay().max(self.delay));
        match self.gathering_since {
            Some(since) if self.gathered_count < self.peers.len() => since + delay,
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
        self.timer_start
    }

    /// The next timers wait for a multiple of a power of two on the wall clock. Nodes with similar
    /// loads therefore fire together, and their records share journal writes and wake-ups.
    pub fn handle_timers_fired(&mut self, now: Now, timer_count: usize) {
        self.timer_count += timer_count as u64;
        if let Some(phase) = now.wall.checked_rem(self.timer_period) {
            self.timer_start = now.monotonic + Duration::from_micros(self.timer_period - phase);
        }
    }

    /// Each round of timers costs three frames on every link, however few timers it has. So timers
    /// wait longer than the batching delay, if that is little compared with their own intervals.
    fn update_timer_period(&mut self) {
        let max_wait = self.min_timer_interval.take().unwrap_or(0) / TIMER_INTERVAL_DIVISOR;
        let timer_wait =
            (self.timer_delay * TIMER_DELAY_FACTOR).min(Duration::from_micros(max_wait));
        let wait = timer_wait.clamp(self.delay, MAX_DELAY).as_micros() as u64;
        self.timer_period = if wait == 0 { 0 } else { (wait * 3 / 4).next_power_of_two() };
    }
}

fn compute_delay(delivery_count: u64, elapsed: Duration, limits: &Limits) -> Duration {
    let rate = delivery_count as f64 / elapsed.as_secs_f64();
    let delay = MAX_DELAY.mul_f64((rate / limits.batching_messages_per_second as f64).min(1.0));
    if delay < MIN_DELAY { Duration::ZERO } else { delay }
}
