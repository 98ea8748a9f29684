//! Decides when a cohort of step actors runs: once all its actors on the node are ready, or after a
//! timeout.
//!
//! The cohort with the lowest step number depends on no held actor, so only a slow or failed voter
//! causes a timeout. The exception is a model whose actors feed each other within one step, or are
//! driven at different times. Its timeouts repeat, and suspend the holding for longer and longer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::id::{ShardId, Slot};
use crate::shard::CohortId;
use crate::time::Instant;

/// The timeout is twice the usual time between steps. A cohort that splits costs a second frame on
/// every link, so its bounds grow with the number of peers.
const BASE_TIMEOUT: Duration = Duration::from_millis(16);
const MIN_TIMEOUT_PER_PEER: Duration = Duration::from_millis(1);
const MAX_TIMEOUT_PER_PEER: Duration = Duration::from_millis(8);
const MAX_TIMEOUT: Duration = Duration::from_millis(800);
/// The share of `StepWait::step_interval` that is forgotten in each step.
const INTERVAL_DECAY_DIVISOR: u32 = 16;
/// A step with a timeout adds this much to the penalty, and a complete cohort subtracts 1.
const TIMEOUT_PENALTY: u32 = 4;
const MAX_PENALTY: u32 = 24;
/// One stall times out the cohorts of this many consecutive steps again and again. It counts once.
const STALL_STEP_COUNT: u64 = 2;
/// The first and the longest suspension, as multiples of the timeout.
const MIN_SUSPENSION_FACTOR: u32 = 4;
const MAX_SUSPENSION_FACTOR: u32 = 512;

#[derive(Default)]
pub(super) struct StepWait {
    /// When each cohort with a held actor is released at the latest.
    deadlines: BTreeMap<CohortId, Instant>,
    /// The longest recent time between two steps of `sampled_actor` that had no timeout between them.
    step_interval: Duration,
    sampled_actor: Option<(ShardId, Slot)>,
    sampled_step_at: Instant,
    timed_out_at: Instant,
    penalized_cohort: Option<CohortId>,
    penalty: u32,
    /// Of the last suspension. Zero once the penalty has been paid off.
    suspension_factor: u32,
    suspended_until: Instant,
    pub timeout_count: u64,
}

impl StepWait {
    /// Returns zero while the holding is suspended.
    pub fn get_timeout(&self, now: Instant, peer_count: usize) -> Duration {
        if now < self.suspended_until {
            return Duration::ZERO;
        }
        let [min_timeout, max_timeout] = [MIN_TIMEOUT_PER_PEER, MAX_TIMEOUT_PER_PEER]
            .map(|per_peer| (BASE_TIMEOUT + per_peer * peer_count as u32).min(MAX_TIMEOUT));
        (self.step_interval * 2).clamp(min_timeout, max_timeout)
    }

    #[inline]
    pub fn record_step(&mut self, now: Instant, actor: (ShardId, Slot)) {
        let elapsed = now - self.sampled_step_at;
        if self.sampled_actor == Some(actor) {
            if self.timed_out_at <= self.sampled_step_at {
                let decayed = self.step_interval - self.step_interval / INTERVAL_DECAY_DIVISOR;
                self.step_interval = elapsed.min(MAX_TIMEOUT).max(decayed);
            }
            self.sampled_step_at = now;
        } else if self.sampled_actor.is_none() || elapsed > 2 * MAX_TIMEOUT {
            (self.sampled_actor, self.sampled_step_at) = (Some(actor), now);
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadlines.values().copied().min().unwrap_or(Instant::NEVER)
    }

    pub fn add_cohort(&mut self, id: CohortId, deadline: Instant) {
        self.deadlines.entry(id).or_insert(deadline);
    }

    /// Removes and returns the cohorts that may run. A `timeout` of zero releases all.
    pub fn take_due_cohorts(
        &mut self,
        now: Instant,
        timeout: Duration,
        has_missing_actor: impl Fn(CohortId) -> bool,
    ) -> Vec<CohortId> {
        let (mut due, mut timed_out) = (Vec::new(), None);
        self.deadlines.retain(|&id, deadline| {
            let is_waiting = !timeout.is_zero() && has_missing_actor(id);
            if is_waiting && now < *deadline {
                return true;
            }
            timed_out = is_waiting.then_some(id).or(timed_out);
            due.push(id);
            false
        });
        if let Some(id) = timed_out {
            self.record_timeout(now, id, timeout);
        } else if !due.is_empty() && !timeout.is_zero() {
            self.penalty = self.penalty.saturating_sub(1);
            self.suspension_factor *= u32::from(self.penalty > 0);
        }
        due
    }

    fn record_timeout(&mut self, now: Instant, id: CohortId, timeout: Duration) {
        self.timeout_count += 1;
        self.timed_out_at = now;
        let is_same_stall = |last: CohortId| {
            last.group == id.group && last.step.0.wrapping_sub(id.step.0) < STALL_STEP_COUNT
        };
        if self.penalized_cohort.is_some_and(is_same_stall) {
            return;
        }
        self.penalized_cohort = Some(id);
        self.penalty += TIMEOUT_PENALTY;
        if self.penalty >= MAX_PENALTY {
            self.penalty = MAX_PENALTY - 2 * TIMEOUT_PENALTY;
            self.suspension_factor =
                (self.suspension_factor * 2).clamp(MIN_SUSPENSION_FACTOR, MAX_SUSPENSION_FACTOR);
            self.suspended_until = now + timeout * self.suspension_factor;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::StepNumber;
    use crate::node::schedule::tests::to_instant;

    const TIMEOUT: Duration = Duration::from_millis(40);
    const STEP_DURATION: Duration = Duration::from_millis(10);

    /// Runs steps for 100 s. Returns the share of that time that ended in a timeout, and whether
    /// holding was ever suspended.
    fn run_steps(is_late: impl Fn(u64) -> bool) -> (f64, bool) {
        let (mut wait, mut now, mut was_suspended) = (StepWait::default(), Instant(0), false);
        let end = now + Duration::from_secs(100);
        for id in (0..).map(|step| CohortId { group: 1, step: StepNumber(step) }) {
            if now >= end {
                break;
            }
            now = now + STEP_DURATION;
            if wait.get_timeout(now, 0).is_zero() {
                was_suspended = true;
                continue;
            }
            wait.add_cohort(id, now + TIMEOUT);
            if is_late(id.step.0) {
                assert_eq!(wait.take_due_cohorts(now, TIMEOUT, |_| true), []);
                now = wait.get_deadline();
                assert_eq!(wait.take_due_cohorts(now, TIMEOUT, |_| true), [id]);
                wait.add_cohort(id, now + TIMEOUT);
            }
            assert_eq!(wait.take_due_cohorts(now, TIMEOUT, |_| false), [id]);
        }
        (wait.timeout_count as f64 * TIMEOUT.div_duration_f64(end - Instant(0)), was_suspended)
    }

    #[test]
    fn occasional_timeouts_do_not_suspend_the_holding() {
        assert!(!run_steps(|step| step % 5 == 0).1);
    }

    #[test]
    fn model_that_times_out_in_every_step_loses_about_a_hundredth_of_its_time() {
        let (timeout_share, was_suspended) = run_steps(|_| true);
        assert!(was_suspended && timeout_share < 0.02, "{timeout_share}");
    }

    #[test]
    fn repeated_timeouts_of_one_stall_do_not_suspend_the_holding() {
        let mut wait = StepWait::default();
        for step in [7, 8].repeat(20) {
            wait.record_timeout(Instant(0), CohortId { group: 1, step: StepNumber(step) }, TIMEOUT);
        }
        assert_eq!((wait.penalty, wait.suspended_until), (2 * TIMEOUT_PENALTY, Instant(0)));
    }

    #[test]
    fn timeout_follows_the_steps_that_had_no_timeout_within_bounds_that_grow_with_the_peers() {
        let mut wait = StepWait::default();
        let list_timeouts = |wait: &StepWait| {
            [3, 40, 199].map(|peer_count| wait.get_timeout(Instant(0), peer_count).as_millis())
        };
        assert_eq!(list_timeouts(&wait), [19, 56, 215]);
        for (milliseconds, slot) in [(0, 0), (10, 1), (50, 0), (60, 1)] {
            wait.record_step(to_instant(milliseconds), (ShardId(0), Slot(slot)));
        }
        assert_eq!(list_timeouts(&wait), [40, 100, 215]);
        wait.record_timeout(to_instant(400), CohortId { group: 1, step: StepNumber(2) }, TIMEOUT);
        wait.record_step(to_instant(400), (ShardId(0), Slot(0)));
        assert_eq!(list_timeouts(&wait), [40, 100, 215]);
        wait.record_step(to_instant(900), (ShardId(0), Slot(0)));
        assert_eq!(list_timeouts(&wait), [40, 336, 800]);
    }

    #[test]
    fn timeout_of_zero_releases_an_incomplete_cohort_without_a_penalty() {
        let (mut wait, id) = (StepWait::default(), CohortId { group: 1, step: StepNumber(7) });
        wait.add_cohort(id, Instant::NEVER);
        assert_eq!(wait.take_due_cohorts(Instant(0), Duration::ZERO, |_| true), [id]);
        assert_eq!((wait.penalty, wait.get_deadline()), (0, Instant::NEVER));
    }
}
