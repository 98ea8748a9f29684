//! Tells a partner that is gone from one that is busy, long before the failure timeout.
//!
//! A ping is a datagram that a thread of the peer answers without the node's lock, so it waits for no
//! turn, no backlog and no retransmission. Pings are sent only while the link is unusually silent.
//! Where they never get through, the failure timeout alone applies.

use std::time::Duration;

use super::recent_max::RecentMax;
use crate::time::Instant;

/// This many must be unanswered, so a lossy network or a node that is late itself takes longer.
const PING_COUNT: u32 = 8;
/// An answer within this many pings shows no stop of the process.
const MAX_PROMPT_PING_COUNT: u32 = 2;
/// The part of the failure timeout that only a peer that answers pings gets, at most three quarters.
const BUSY_PEER_ALLOWANCE: Duration = Duration::from_millis(600);
/// The longest stop of any healthy machine grows with their number, and so does the timeout.
const TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(1);
const MAX_MEMBER_COUNT: usize = 200;
/// The timeout is at least this multiple of this node's recent delay, and of the peer's.
const DELAY_FACTOR: u32 = 2;
/// A series starts with a tick. Up to this fraction of its timeout counts from when it was due.
const BACKDATING_DIVISOR: u32 = 4;
/// Several heartbeats.
const GAP_PERIOD_TICK_COUNT: u32 = 8;
/// Until a partner has answered once, it is pinged at this interval.
const TEST_INTERVAL: Duration = Duration::from_secs(2);

/// The pings of one partner.
#[derive(Default)]
pub(super) struct Pings {
    /// Its last silence, or its last test, has ended with an answer.
    is_reachable: bool,
    next_test_at: Instant,
    series: Option<Series>,
    /// The silence in which its process did not answer pings either.
    delay: RecentMax,
    /// The longest gap between echoes in the current period, and in the previous one.
    gaps: [Duration; 2],
    tick_count: u32,
}

/// The pings since the peer's last sign of life.
struct Series {
    silent_since: Instant,
    started_at: Instant,
    /// How long before `started_at` the silence became unusual.
    overdue_time: Duration,
    sent_count: u32,
    /// `Instant::NEVER` once the series has expired.
    next_at: Instant,
}

/// Returns for how long pings must be unanswered. `own_delay` is this node's recent lateness.
pub(super) fn get_timeout(
    failure_timeout: Duration,
    own_delay: Duration,
    member_count: usize,
) -> Duration {
    let timeout = failure_timeout.saturating_sub(BUSY_PEER_ALLOWANCE).max(failure_timeout / 4);
    (timeout + TIMEOUT_PER_MEMBER * member_count.min(MAX_MEMBER_COUNT) as u32)
        .max(own_delay * DELAY_FACTOR)
}

impl Pings {
    /// Returns whether to send a ping now. The link's last sign of life was at `last_progress_at`.
    /// Pings start after its longest recent gap, or after `max_gap`.
    pub fn poll_ping(
        &mut self,
        now: Instant,
        last_progress_at: Instant,
        max_gap: Duration,
        timeout: Duration,
    ) -> bool {
        if let Some(series) = self.series.take_if(|series| last_progress_at > series.started_at) {
            self.record_stop(last_progress_at, &series);
            // The link works and the pings do not, unless their answers are about to arrive.
            self.is_reachable &= series.sent_count == 1;
        }
        if !self.is_reachable {
            let is_due = now >= self.next_test_at;
            if is_due {
                self.next_test_at = now + TEST_INTERVAL;
            }
            return is_due;
        }
        let usual_gap = self.gaps[0].max(self.gaps[1]).min(max_gap);
        if self.series.is_none() && now - last_progress_at > usual_gap {
            self.series = Some(Series {
                silent_since: last_progress_at,
                started_at: now,
                overdue_time: now - (last_progress_at + usual_gap),
                sent_count: 0,
                next_at: now,
            });
        }
        let Some(series) = self.series.as_mut().filter(|series| now >= series.next_at) else {
            return false;
        };
        let timeout = timeout.max(self.delay.get() * DELAY_FACTOR);
        let timeout = timeout - series.overdue_time.min(timeout / BACKDATING_DIVISOR);
        if series.sent_count >= PING_COUNT && now - series.started_at >= timeout {
            series.next_at = Instant::NEVER;
            return false;
        }
        series.sent_count += 1;
        let even_time = series.started_at + timeout * series.sent_count / PING_COUNT;
        series.next_at = even_time.max(now + timeout / PING_COUNT / 2);
        true
    }

    pub fn handle_pong(&mut self, now: Instant) {
        if let Some(series) = self.series.take() {
            self.record_stop(now, &series);
        }
        (self.is_reachable, self.next_test_at) = (true, now);
    }

    /// Returns when the series continues. A new one starts with a tick.
    pub fn get_deadline(&self) -> Instant {
        self.series.as_ref().map_or(Instant::NEVER, |series| series.next_at)
    }

    pub fn has_expired(&self, last_progress_at: Instant) -> bool {
        self.series.as_ref().is_some_and(|series| {
            series.next_at == Instant::NEVER && last_progress_at <= series.started_at
        })
    }

    /// `gap` is the longest time between two echoes since the previous tick.
    pub fn handle_tick(&mut self, gap: Duration) {
        self.tick_count = (self.tick_count + 1) % GAP_PERIOD_TICK_COUNT;
        if self.tick_count == 0 {
            self.gaps = [Duration::ZERO, self.gaps[0]];
        }
        self.gaps[0] = self.gaps[0].max(gap);
        self.delay.decay();
    }

    fn record_stop(&mut self, end: Instant, series: &Series) {
        if series.sent_count > MAX_PROMPT_PING_COUNT {
            self.delay.record(end - series.silent_since);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL_GAP: Duration = Duration::from_millis(100);
    const TIMEOUT: Duration = Duration::from_millis(200);

    fn to_instant(milliseconds: u64) -> Instant {
        Instant(milliseconds * 1000)
    }

    fn build_reachable() -> Pings {
        let mut pings = Pings::default();
        pings.handle_pong(Instant(0));
        pings.handle_tick(USUAL_GAP);
        pings
    }

    /// The link is silent from `start`, and the node checks every `step` ms. Returns the ms until the
    /// pings expire, if they do within 2 s.
    fn measure_expiry(
        pings: &mut Pings,
        start: u64,
        step: usize,
        is_answering: bool,
    ) -> Option<u64> {
        (0..2000).step_by(step).find(|elapsed| {
            let now = to_instant(start + elapsed);
            if pings.poll_ping(now, to_instant(start), USUAL_GAP, TIMEOUT) && is_answering {
                pings.handle_pong(now);
            }
            pings.has_expired(to_instant(start))
        })
    }

    #[test]
    fn only_a_peer_that_has_answered_and_then_stops_expires() {
        assert_eq!(measure_expiry(&mut build_reachable(), 0, 1, false), Some(300));
        assert_eq!(measure_expiry(&mut build_reachable(), 0, 1, true), None);
        assert_eq!(measure_expiry(&mut Pings::default(), 0, 1, false), None);
    }

    #[test]
    fn node_that_is_late_itself_waits_longer() {
        assert_eq!(measure_expiry(&mut build_reachable(), 0, 150, false), Some(1350));
        let failure_timeout = Duration::from_millis(800);
        assert_eq!(get_timeout(failure_timeout, Duration::ZERO, 0), TIMEOUT);
        assert_eq!(get_timeout(failure_timeout, TIMEOUT, 0), TIMEOUT * 2);
    }

    #[test]
    fn timeout_counts_from_the_end_of_the_usual_gap() {
        let mut pings = build_reachable();
        let is_expired = |time: &u64| {
            pings.poll_ping(to_instant(*time), Instant(0), USUAL_GAP, TIMEOUT);
            pings.has_expired(Instant(0))
        };
        assert_eq!((140..400).find(is_expired), Some(300));
    }

    #[test]
    fn timeout_grows_with_the_cluster_up_to_a_limit() {
        let get_millis = |count| get_timeout(TIMEOUT * 4, Duration::ZERO, count).as_millis();
        assert_eq!([8, 200, 2000].map(get_millis), [208, 400, 400]);
    }

    #[test]
    fn peer_that_has_stopped_recently_gets_twice_that_time() {
        let mut pings = build_reachable();
        for milliseconds in [101, 126, 151] {
            assert!(pings.poll_ping(to_instant(milliseconds), Instant(0), USUAL_GAP, TIMEOUT));
        }
        pings.handle_pong(to_instant(281));
        assert_eq!(measure_expiry(&mut pings, 281, 1, false), Some(662));
    }

    #[test]
    fn pings_that_fail_while_the_link_works_no_longer_count() {
        let mut pings = build_reachable();
        assert!(measure_expiry(&mut pings, 0, 1, false).is_some());
        assert!(!pings.has_expired(to_instant(400)));
        assert_eq!(measure_expiry(&mut pings, 400, 1, false), None);
    }

    #[test]
    fn longer_failure_timeout_keeps_its_meaning() {
        let timeout = get_timeout(Duration::from_secs(20), Duration::ZERO, 0);
        assert_eq!(timeout, Duration::from_millis(19_400));
    }
}
