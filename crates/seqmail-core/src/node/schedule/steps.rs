//! Decides when a cohort of step actors runs: once it is complete, or one timeout after its first
//! actor was ready. `shard/cohorts.rs` says what is complete.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::MAX_ROUND_INTERVAL;
use crate::id::StepNumber;
use crate::shard::{CohortId, CohortState, Rank};
use crate::time::{Instant, Now};

/// The share of `StepWaits::round_interval` that is forgotten in each round.
const INTERVAL_DECAY_DIVISOR: u32 = 16;

#[derive(Default)]
pub(super) struct StepWaits {
    /// When each cohort got its first held actor, or its step period began.
    held_since: BTreeMap<CohortId, Instant>,
    /// For the members that have run their last step together, the node's count of received
    /// deliveries before which they cannot all be ready, and when that was known.
    thresholds: BTreeMap<(CohortId, Rank), (u64, Instant)>,
    /// The longest recent time between two rounds, of which neither has followed a timeout.
    round_interval: Duration,
    complete_round_at: Option<Instant>,
}

impl StepWaits {
    pub fn add_cohort(&mut self, now: Instant, id: CohortId) {
        self.held_since.entry(id).or_insert(now);
    }

    /// Returns the first cohort after `previous` that may have a held actor.
    pub fn find_next_cohort(&self, previous: Option<CohortId>) -> Option<CohortId> {
        let later = self.held_since.range(previous.unwrap_or(CohortId::MIN)..);
        later.map(|(id, _)| *id).find(|id| Some(*id) != previous)
    }

    /// Returns when cohort `id` runs, if it stays in `state`.
    pub fn poll_start(
        &mut self,
        now: Now,
        id: CohortId,
        state: CohortState,
        timeout: Duration,
    ) -> Instant {
        // A round that has run across the end of a period must not be split in the next one. A
        // clock that steps back also leaves the period.
        let deferred_time = state.deferred_until.saturating_sub(now.wall);
        let since = self.held_since.entry(id).or_insert(now.monotonic);
        if (1..=id.period).contains(&deferred_time) {
            *since = now.monotonic + Duration::from_micros(deferred_time);
            return *since;
        }
        *since = now.monotonic.min(*since);
        if state.is_complete() { now.monotonic } else { *since + timeout }
    }

    /// Call when the held actors of cohort `id` run, or it has none.
    pub fn remove_cohort(&mut self, id: CohortId, state: CohortState) {
        self.held_since.remove(&id);
        let ranks = (id, 0)..(id, state.missing_rank);
        while let Some((&key, _)) = self.thresholds.range(ranks.clone()).next() {
            self.thresholds.remove(&key);
        }
    }

    pub fn get_round_interval(&self) -> Duration {
        self.round_interval
    }

    pub fn record_round(&mut self, now: Instant, is_complete: bool) {
        let previous = mem::replace(&mut self.complete_round_at, is_complete.then_some(now));
        if let Some(previous) = previous.filter(|_| is_complete) {
            let decayed = self.round_interval - self.round_interval / INTERVAL_DECAY_DIVISOR;
            self.round_interval = decayed.max((now - previous).min(MAX_ROUND_INTERVAL));
        }
    }

    pub fn add_threshold(&mut self, now: Instant, id: CohortId, rank: Rank, received_count: u64) {
        self.thresholds.entry((id, rank)).or_insert((received_count, now));
    }

    /// Whether the node awaits steps, and `received_count` deliveries are too few for any of them.
    pub fn are_votes_missing(&self, received_count: u64) -> bool {
        !self.thresholds.is_empty()
            && self.thresholds.values().all(|(threshold, _)| received_count < *threshold)
    }

    pub fn get_last_awaited_step(&self) -> StepNumber {
        self.thresholds.keys().map(|(id, _)| id.step).max().unwrap_or(StepNumber::FIRST)
    }

    pub fn remove_old_thresholds(&mut self, now: Instant) {
        self.thresholds.retain(|_, (_, added_at)| now - *added_at < MAX_ROUND_INTERVAL);
    }
}
