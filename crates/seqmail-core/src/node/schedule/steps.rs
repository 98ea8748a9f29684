//! Decides when a cohort of step actors runs: once it is complete, or one timeout after its first
//! actor was ready. `shard/cohorts.rs` says what is complete. Under overload, and after a step's
//! first split, the timeout restarts with each further ready actor: it then means that the votes have stopped.
//!
//! A split gains nothing if the early actors depend on the late ones, and costs every peer a second
//! frame. So the timeout covers the jitter that the cohort's steps have shown, and a split lasts only
//! as long as the graph keeps causing it.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::MAX_ROUND_INTERVAL;
use crate::id::StepNumber;
use crate::shard::{CohortId, CohortState, Rank};
use crate::time::{Instant, Now};

/// The timeout is this multiple of `History::step_interval`.
const TIMEOUT_INTERVAL_COUNT: u32 = 4;
/// The share of `History::step_interval` that is forgotten in each step.
const INTERVAL_DECAY_DIVISOR: u32 = 32;
/// A timeout that recurs when the ranks expire multiplies their lifetime by this, up to the maximum.
const RANK_LIFETIME_FACTOR: u64 = 4;
const MAX_RANK_LIFETIME: u64 = 1024;
/// In one step of this many, every node's first round has the least timeout. Actors that do not depend
/// on the late ones then get ahead, into a cohort of their own. No long lifetime of ranks ends there.
const PROBE_PERIOD: u64 = 64;
const PROBE_PHASE: u64 = 33;

#[derive(Default)]
pub(super) struct StepWaits {
    /// When each cohort's timeout started or its step period began, and how many actors it last held.
    held_since: BTreeMap<CohortId, (Instant, usize)>,
    /// For the members that have run their last step together, the node's count of received
    /// deliveries before which they cannot all be ready, and when that was known.
    thresholds: BTreeMap<(CohortId, Rank), (u64, Instant)>,
    histories: BTreeMap<CohortId, History>,
    /// Of the last round. It is also that of a cohort without a history, such as a new shard's.
    pub step_interval: Duration,
    /// Counts the first round of each cohort's step.
    pub step_count: u64,
    /// The node has recovered replicas from its disk, and has run no round since.
    pub is_resuming: bool,
}

/// The range of a cohort's timeout.
#[derive(Clone, Copy)]
pub(super) struct TimeoutRange {
    pub min: Duration,
    pub max: Duration,
    /// For the first round after a restart. No interval is known then, and votes arrive as links open.
    pub resumption: Duration,
    /// Most peers are late, so a late vote shows no slow actor.
    pub is_overloaded: bool,
}

/// What a cohort inherits from the first round of the step before.
#[derive(Clone, Copy)]
struct History {
    /// When that round started. `None` once the cohort has run a round of its own.
    started_at: Option<Instant>,
    /// The longest recent time between two steps, and the last one.
    step_interval: Duration,
    last_interval: Duration,
    /// Ranks return to 0 at each multiple of this many steps.
    rank_lifetime: u64,
    timeout_step: Option<StepNumber>,
}

impl History {
    fn record_round(&mut self, now: Instant, step: StepNumber, is_timeout: bool) {
        let timeout_age = self.timeout_step.map(|it| step.0.saturating_sub(it.0));
        let is_within = |step_count| timeout_age.is_some_and(|age| age <= step_count);
        if let Some(started_at) = self.started_at.take() {
            self.step_interval -= self.step_interval / INTERVAL_DECAY_DIVISOR;
            self.last_interval = (now - started_at).min(MAX_ROUND_INTERVAL);
            // A layered model's timeouts would otherwise lengthen each other.
            if !is_timeout && !is_within(1) {
                self.step_interval = self.step_interval.max(self.last_interval);
            }
        }
        if !is_within(self.rank_lifetime) {
            self.rank_lifetime = 1;
        }
        if !is_timeout || is_probe(step) || is_within(0) {
            return;
        }
        if !step.0.is_multiple_of(self.rank_lifetime) {
            // The ranks were in force, so the late actors vary, as they do under jitter.
            (self.step_interval, self.rank_lifetime) =
                (self.step_interval.max(self.last_interval), 1);
        } else if is_within(self.rank_lifetime) {
            self.rank_lifetime = (self.rank_lifetime * RANK_LIFETIME_FACTOR).min(MAX_RANK_LIFETIME);
        }
        self.timeout_step = Some(step);
    }
}

impl StepWaits {
    pub fn add_cohort(&mut self, now: Instant, id: CohortId) {
        self.held_since.entry(id).or_insert((now, 0));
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
        range: TimeoutRange,
    ) -> Instant {
        // A round that has run across the end of a period must not be split in the next one. A
        // clock that steps back also leaves the period.
        let deferred_time = state.deferred_until.saturating_sub(now.wall);
        let is_split = self.histories.get(&id).is_some_and(|it| it.started_at.is_none());
        let (since, held_count) = self.held_since.entry(id).or_insert((now.monotonic, 0));
        if mem::replace(held_count, state.held_count) < state.held_count
            && (range.is_overloaded || is_split || self.is_resuming)
        {
            *since = now.monotonic;
        }
        if (1..=id.period).contains(&deferred_time) {
            *since = now.monotonic + Duration::from_micros(deferred_time);
            return *since;
        }
        *since = now.monotonic.min(*since);
        if state.is_complete() {
            now.monotonic
        } else if self.is_resuming {
            *since + range.resumption
        } else {
            *since
                + (self.get_expected_wait(id) * TIMEOUT_INTERVAL_COUNT)
                    .min(range.max)
                    .max(range.min)
        }
    }

    /// Call when the held actors of cohort `id` run, or it has none.
    pub fn remove_cohort(&mut self, id: CohortId, state: CohortState) {
        self.held_since.remove(&id);
        let ranks = (id, 0)..(id, state.missing_rank);
        while let Some((&key, _)) = self.thresholds.range(ranks.clone()).next() {
            self.thresholds.remove(&key);
        }
    }

    /// Call before the held actors of cohort `id` run. Returns their rank in the next cohort.
    pub fn record_round(
        &mut self,
        now: Instant,
        id: CohortId,
        rank: Rank,
        is_timeout: bool,
    ) -> Rank {
        self.is_resuming = false;
        let history = self.histories.entry(id).or_insert(History {
            started_at: None,
            step_interval: self.step_interval,
            last_interval: Duration::ZERO,
            rank_lifetime: 1,
            timeout_step: None,
        });
        self.step_count += u64::from(history.started_at.is_some());
        history.record_round(now, id.step, is_timeout);
        let (history, next_id) = (History { started_at: Some(now), ..*history }, id.get_next());
        self.step_interval = history.step_interval;
        let next = self.histories.entry(next_id).or_insert(history);
        if history.timeout_step > next.timeout_step {
            *next = History { started_at: next.started_at, ..history };
        }
        if next_id.step.0.is_multiple_of(history.rank_lifetime) { 0 } else { rank }
    }

    pub fn add_threshold(&mut self, now: Instant, id: CohortId, rank: Rank, received_count: u64) {
        self.thresholds.entry((id, rank)).or_insert((received_count, now));
    }

    /// Whether the node awaits steps, and `received_count` deliveries are too few for any of them.
    pub fn are_votes_missing(&self, received_count: u64) -> bool {
        !self.thresholds.is_empty()
            && self.thresholds.values().all(|(threshold, _)| received_count < *threshold)
    }

    /// Whether `received_count` deliveries may be enough for a step that the node awaits.
    pub fn may_have_all_votes(&self, received_count: u64) -> bool {
        self.thresholds.values().any(|(threshold, _)| received_count >= *threshold)
    }

    pub fn get_last_awaited_step(&self) -> StepNumber {
        self.thresholds.keys().map(|(id, _)| id.step).max().unwrap_or(StepNumber::FIRST)
    }

    pub fn remove_old_thresholds(&mut self, now: Instant) {
        self.thresholds.retain(|_, (_, added_at)| now - *added_at < MAX_ROUND_INTERVAL);
    }

    pub fn retain_histories(&mut self, has_members: impl Fn(CohortId) -> bool) {
        self.histories.retain(|id, _| has_members(*id));
    }

    fn get_expected_wait(&self, id: CohortId) -> Duration {
        match self.histories.get(&id) {
            Some(history) if is_probe(id.step) && history.started_at.is_some() => Duration::ZERO,
            Some(history) => history.step_interval,
            None => self.step_interval,
        }
    }
}

fn is_probe(step: StepNumber) -> bool {
    step.0 % PROBE_PERIOD == PROBE_PHASE
}
