//! Paces late timers: those that were due again before their actor's turn ended.
//!
//! After a failover or an outage every affected actor has many ticks to catch up on. Firing them at
//! once would delay the first of them, and the traffic of unaffected actors, behind all the rest.

use std::time::Duration;

use super::Node;
use super::shards::LocalShard;
use crate::time::{Instant, WallTime};
use crate::turn::Turn;

/// Late timers wait no longer than this, so a node that never drains still fires them.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// Catching up starts at twice the timers' own rate, which doubles after each such interval.
const ACCELERATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u64 = 16;

#[derive(Default)]
pub(super) struct CatchUp {
    /// Since when timers have been late, and when the last round of them fired.
    started_at: Instant,
    last_round_at: Instant,
    /// Since when the next round has been waiting.
    waiting_since: Option<Instant>,
    /// The shortest step from a fired timer's due time to the next, among the waiting ones.
    min_period: Option<Duration>,
}

impl CatchUp {
    #[inline]
    pub fn record_turn(&mut self, now: WallTime, turn: &Turn) {
        let timers = turn.context.timer_changes.iter().filter_map(|(_, timer)| *timer);
        for timer in timers.filter(|timer| timer.due <= now) {
            let micros = turn.timer.map_or(0, |fired| timer.due.saturating_sub(fired.due));
            let period = Duration::from_micros(micros);
            self.min_period = Some(self.min_period.map_or(period, |other| other.min(period)));
        }
    }

    /// Returns the least time between two rounds.
    fn compute_interval(&self, now: Instant) -> Duration {
        let doublings = (now - self.started_at).div_duration_f32(ACCELERATION_INTERVAL) as u64;
        self.min_period.unwrap_or_default() / (2 << doublings.min(MAX_DOUBLINGS))
    }
}

impl Node {
    /// Each round waits until the node has handled, committed and transmitted what it has.
    pub(super) fn wake_late_timers(&mut self, throttled_until: Instant) {
        let now = self.environment.now;
        let is_late =
            |local: &LocalShard| local.host.as_ref().is_some_and(|host| host.has_late_timers());
        let catch_up = &mut self.catch_up;
        if !self.shards.iter().any(is_late) {
            (catch_up.waiting_since, catch_up.min_period) = (None, None);
            return;
        }
        if catch_up.waiting_since.is_none() && now - catch_up.last_round_at > MAX_DELAY {
            (catch_up.started_at, catch_up.last_round_at) = (now, now);
        }
        let latest = *catch_up.waiting_since.get_or_insert(now) + MAX_DELAY;
        let mut earliest = throttled_until;
        // A quiet node has no traffic to protect, and a shorter interval would only split a batch.
        let (interval, delay) = (catch_up.compute_interval(now), self.batching.get_delay());
        if !delay.is_zero() && interval > delay {
            earliest = earliest.max(latest.min(catch_up.last_round_at + interval));
        }
        if now < earliest {
            self.deadline = self.deadline.min(earliest);
        } else if now < latest && !self.is_drained() {
            self.deadline = self.deadline.min(latest);
        } else {
            let started_at = self.catch_up.started_at;
            self.catch_up = CatchUp { started_at, last_round_at: now, ..CatchUp::default() };
            let hosts = self.shards.iter_mut().filter_map(LocalShard::get_host);
            hosts.for_each(|(host, _)| host.wake_late_timers());
        }
    }

    fn is_drained(&self) -> bool {
        let part_bytes = self.environment.config.limits.part_bytes;
        let committing = self.shards.iter().filter(|local| local.is_committing);
        let uncommitted_bytes: usize =
            committing.map(|local| local.replica.get_uncommitted_bytes()).sum();
        // With many peers, the frame budget merges several rounds into one frame for each.
        let max_unsent_bytes = part_bytes * (self.batching.get_peer_count() / 4).max(16);
        !self.has_ready_turn()
            && uncommitted_bytes < 4 * part_bytes
            && self.outbox.get_unsent_bytes(self.environment.now) < max_unsent_bytes
    }
}
