//! The commit schedule: when a node delivers arrivals, runs timers and steps, seals records, writes
//! its journal and transmits. `journal/design/commit-schedule.md` has the measurements.
//!
//! A *round* is a pass over the due timers or over a cohort of step actors. Each stage waits until it
//! has the whole round, so a round costs one record for each shard, one journal write and one frame
//! for each link. Every wait has a timeout that grows with the node's load. A quiet node never waits.

mod arrivals;
mod delay;
mod steps;
mod writes;

use std::mem;
use std::time::Duration;

use self::arrivals::ArrivalWait;
use self::delay::BatchDelay;
use self::steps::StepWait;
use self::writes::WriteWait;
use crate::config::Limits;
use crate::id::{NodeId, ShardId};
use crate::metrics::{Work, WorkCounts};
use crate::node::turn_summary::TurnSummary;
use crate::shard::CohortId;
use crate::storage::Priority;
use crate::time::{Instant, Now};

/// While turns keep coming, a record collects them for at least this long.
const MIN_BUSY_SEAL_DELAY: Duration = Duration::from_millis(5);
/// A record that holds only cleanup waits this long for a turn to share it with.
const CLEANUP_SEAL_DELAY: Duration = Duration::from_millis(500);
/// How long a busy node's background entries wait for a commit's write.
const BACKGROUND_WRITE_DELAY: Duration = Duration::from_millis(120);
/// A commit older than this is stalled, and other shards' data does not wait for it.
const STALLED_COMMIT_AGE: Duration = Duration::from_millis(100);
/// A round that splits costs a second frame on every link, so its timeouts grow with the links.
const PEERS_PER_DELAY: f64 = 64.0;
const MAX_DELAY_FACTOR: f64 = 3.0;
/// Steps that cross this many links are costly even at a low rate.
const MIN_BUSY_PEER_COUNT: usize = 16;
/// A record belongs to the next round of timers if that is due within this fraction of their delay.
const TIMER_LEAD_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct CommitSchedule {
    delay: BatchDelay,
    arrivals: ArrivalWait,
    steps: StepWait,
    writes: WriteWait,
    /// When timers may fire next, and when the next one will.
    timer_start: Instant,
    next_timer_at: Instant,
    /// When the last round's turns ended. `Instant::NEVER` while they run.
    round_ended_at: Instant,
    /// Since when the outbox has had something to transmit.
    transmit_pending_since: Option<Instant>,
    pub counts: WorkCounts,
}

impl CommitSchedule {
    /// Whether the node has enough traffic to wait for larger batches.
    pub fn is_batching(&self) -> bool {
        !self.delay.get_delay().is_zero()
    }

    /// Returns the number of peers that have sent data recently.
    pub fn get_peer_count(&self) -> usize {
        self.arrivals.get_peer_count()
    }

    /// `delivery_count` is the total that the node has sent and received.
    pub fn handle_tick(&mut self, now: Instant, delivery_count: u64, limits: &Limits) {
        self.delay.handle_tick(now, delivery_count, limits);
        self.arrivals.handle_tick(now);
    }

    /// Call at the start of each flush.
    pub fn handle_flush(&mut self, now: Instant, has_ready_turn: bool) {
        self.counts[Work::Flush] += 1;
        if !has_ready_turn {
            self.round_ended_at = self.round_ended_at.min(now);
        }
    }

    #[inline]
    pub fn record_turn(&mut self, now: Instant, turn: &TurnSummary) {
        self.delay.record_turn(turn);
        if turn.is_step {
            self.steps.record_step(now, (turn.owner.shard, turn.owner.slot));
        }
    }

    pub fn handle_data(&mut self, now: Instant, peer: NodeId) {
        self.arrivals.handle_data(now, peer);
    }

    /// Call for each update of a shard whose backup is this node.
    pub fn handle_record(&mut self, now: Instant, shard: ShardId) {
        let is_round_imminent = self.next_timer_at
            <= now + self.delay.get_timer_delay() / TIMER_LEAD_DIVISOR
            || self.steps.get_deadline() != Instant::NEVER;
        self.writes.handle_record(now, shard, is_round_imminent, self.get_write_timeout());
    }

    /// Returns when the waiting arrivals go to their actors. On a saturated machine, whose
    /// `commit_latency` is long, the frames of many peers take longer to arrive.
    pub fn get_arrival_deadline(&self, commit_latency: Duration) -> Instant {
        let timeout = commit_latency.clamp(self.delay.get_delay(), self.get_round_timeout());
        self.arrivals.get_deadline(timeout)
    }

    pub fn handle_arrivals_released(&mut self, now: Instant) {
        self.counts[Work::ArrivalPass] += 1;
        self.arrivals.handle_release(now);
    }

    /// Returns when timers may fire next. Those that are not aligned then share rounds.
    pub fn get_timer_start(&self) -> Instant {
        self.timer_start
    }

    pub fn set_next_timer(&mut self, next_timer_at: Instant) {
        self.next_timer_at = next_timer_at;
    }

    /// The next timers wait for a multiple of a power of two on the wall clock. Nodes with similar
    /// loads therefore fire together, and their records share journal writes and wake-ups.
    pub fn handle_timers_fired(&mut self, now: Now, timer_count: usize) {
        self.counts[Work::TimerRound] += 1;
        self.delay.count_timers(timer_count);
        let period = self.delay.get_timer_period();
        if let Some(phase) = now.wall.checked_rem(period) {
            self.timer_start = now.monotonic + Duration::from_micros(period - phase);
        }
        self.arrivals.handle_timers_fired(now.monotonic);
        self.start_round(now.monotonic);
    }

    /// Returns how long a ready step actor may wait for its cohort. Zero if it may not.
    pub fn get_step_timeout(&self, now: Instant) -> Duration {
        if !self.is_batching() && self.get_peer_count() < MIN_BUSY_PEER_COUNT {
            return Duration::ZERO;
        }
        self.steps.get_timeout(now, self.get_peer_count())
    }

    /// Call when a shard holds its first actor of cohort `id`.
    pub fn add_cohort(&mut self, now: Instant, id: CohortId) {
        self.steps.add_cohort(id, now + self.get_step_timeout(now));
    }

    /// Returns the cohorts to release, whose turns are a round.
    pub fn take_due_cohorts(
        &mut self,
        now: Instant,
        timeout: Duration,
        has_missing_actor: impl Fn(CohortId) -> bool,
    ) -> Vec<CohortId> {
        let cohorts = self.steps.take_due_cohorts(now, timeout, has_missing_actor);
        self.counts[Work::StepTimeout] += mem::take(&mut self.steps.timeout_count);
        if !cohorts.is_empty() {
            self.counts[Work::StepRound] += 1;
            self.arrivals.handle_cohort_released(now);
            self.start_round(now);
        }
        cohorts
    }

    pub fn get_step_deadline(&self) -> Instant {
        self.steps.get_deadline()
    }

    /// Returns how long a shard's open record waits for more turns. `is_awaited` is false while it
    /// holds only cleanup.
    pub fn get_seal_delay(&self, is_awaited: bool, has_ready_turn: bool) -> Duration {
        match (is_awaited, has_ready_turn, self.round_ended_at) {
            (false, ..) => CLEANUP_SEAL_DELAY,
            (true, false, _) => Duration::ZERO,
            (true, true, Instant::NEVER) => MIN_BUSY_SEAL_DELAY.max(self.get_round_timeout()),
            (true, true, _) => MIN_BUSY_SEAL_DELAY.max(self.delay.get_delay()),
        }
    }

    /// Returns when to start a journal write that has had `priority` from `since`.
    pub fn get_write_deadline(
        &self,
        priority: Priority,
        since: Instant,
        has_ready_turn: bool,
    ) -> Instant {
        match priority {
            Priority::Background if self.is_batching() => since + BACKGROUND_WRITE_DELAY,
            Priority::Commit => {
                self.writes.get_deadline(has_ready_turn).min(since + self.get_write_timeout())
            }
            _ => since,
        }
    }

    /// Returns when to transmit the outbox's data. It waits for the running round, and for the
    /// commits that started before it was ready. `commit_starts` has each shard's oldest one.
    pub fn poll_transmit_deadline(
        &mut self,
        now: Instant,
        commit_starts: impl Iterator<Item = Instant>,
    ) -> Instant {
        let pending_since = *self.transmit_pending_since.get_or_insert(now);
        let is_awaited = |start: &Instant| *start < pending_since || *start <= self.round_ended_at;
        let commits_end = commit_starts.filter(is_awaited).map(|start| start + STALLED_COMMIT_AGE);
        let round_end = match self.round_ended_at {
            Instant::NEVER => Instant::NEVER,
            _ => commits_end.max().unwrap_or_default(),
        };
        let timeout = match self.arrivals.is_stepping() {
            true => self.get_step_timeout(now).min(STALLED_COMMIT_AGE),
            false => Duration::ZERO,
        };
        round_end.min(pending_since + timeout.max(self.get_round_timeout()))
    }

    /// Call when the outbox has transmitted, or has nothing to transmit.
    pub fn finish_transmit_wait(&mut self) {
        self.transmit_pending_since = None;
    }

    fn start_round(&mut self, now: Instant) {
        self.round_ended_at = Instant::NEVER;
        self.writes.handle_round_start(now, self.get_write_timeout());
    }

    fn get_round_timeout(&self) -> Duration {
        let factor = (self.get_peer_count() as f64 / PEERS_PER_DELAY).clamp(1.0, MAX_DELAY_FACTOR);
        self.delay.get_delay().mul_f64(factor)
    }

    fn get_write_timeout(&self) -> Duration {
        match self.arrivals.is_stepping() {
            true => self.delay.get_delay(),
            false => self.delay.get_timer_delay(),
        }
    }
}

#[cfg(test)]
mod tests;
