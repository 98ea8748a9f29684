//! The schedule: when a node runs steps and timers, seals records, writes its journal and transmits.
//! `journal/design/rounds.md` has the measurements.
//!
//! A *round* is the turns of a cohort of step actors, or of the due timers. Each stage starts when it
//! has its whole input of the round, or after the timeout for a late peer. A round therefore costs one
//! record for each shard and one frame for each link. Other work is committed in one group when no turn
//! is ready, and waits for nothing else. With a vote delay, a small round also takes the next step if
//! that is ready, so a node that is behind does less work for each step.

mod barrier;
mod step_records;
mod steps;
mod timer_credit;
mod timer_slack;

use std::collections::VecDeque;
use std::mem;
use std::ops::RangeInclusive;
use std::time::Duration;

use smallvec::SmallVec;

use self::barrier::Barrier;
use self::step_records::{StepKey, StepRecords};
use self::steps::{StepWaits, TimeoutRange};
use self::timer_credit::TimerCredit;
use self::timer_slack::TimerSlack;
use crate::config::Limits;
use crate::id::{NodeId, ShardId, StepNumber};
use crate::metrics::{STEP_TRACE, Work, WorkCounts};
use crate::node::turn_summary::TurnSummary;
use crate::shard::{CohortId, CohortState, Rank};
use crate::storage::Priority;
use crate::time::{Instant, Now};

/// A peer is late after this many of the node's usual commits, and the time for a frame from each peer.
const TIMEOUT_COMMIT_COUNT: u32 = 4;
const TIMEOUT_PER_PEER: Duration = Duration::from_micros(500);
const MIN_TIMEOUT: Duration = Duration::from_millis(2);
/// A step waits no longer than a split would cost, which is a second frame on every link.
const MAX_STEP_TIMEOUT_PER_PEER: Duration = Duration::from_millis(50);
/// Votes wait at most this long for the count of their step. That count is too high once a shard has
/// left, or an actor has dropped a voter.
const MAX_VOTE_WAIT: Duration = Duration::from_millis(16);
/// Timers fire whether or not their last messages have arrived, so a wait in their round saves work and
/// costs latency. It lasts at most this long, or this long for each peer if that is more.
const MAX_TIMER_TIMEOUT: Duration = Duration::from_millis(16);
const MAX_TIMER_TIMEOUT_PER_PEER: Duration = Duration::from_micros(250);
/// A wait for a peer's round is also limited to this for each delivery that the node's own has sent.
const TIMER_WAIT_PER_DELIVERY: Duration = Duration::from_micros(2);
/// A turn saves and replicates its actor, so it counts as this many deliveries.
const DELIVERIES_PER_TURN: usize = 16;
/// A shorter wait is below the resolution of the driver's poll.
const MIN_WAIT: Duration = Duration::from_millis(1);
/// A journal write that waits for one primary delays the commits of the others.
const MAX_WRITE_WAIT: Duration = Duration::from_millis(16);
/// In a round of steps, this many bytes take longer to write than another sync does.
const MAX_WAITING_WRITE_BYTES: usize = 256 << 10;
/// A record of this size travels to its backup and the disks while the step's other shards run.
const MIN_EARLY_RECORD_BYTES: usize = 32 << 10;
/// `Schedule::sync_latency` rises by at most this fraction with each write.
const SYNC_GROWTH_DIVISOR: u32 = 8;
/// While turns keep coming, a record collects them for this long.
const GROUP_COMMIT_DELAY: Duration = Duration::from_millis(5);
/// The same while a shard's own turns of a round run.
const MAX_ROUND_SEAL_DELAY: Duration = Duration::from_millis(100);
/// A step that has all its votes within this fraction of its period has waited for that period.
const PUNCTUAL_PERIOD_DIVISOR: u64 = 16;
/// A record that holds only cleanup waits this long for a turn to share it with.
const CLEANUP_SEAL_DELAY: Duration = Duration::from_millis(500);
/// Once votes for a slower step have arrived, it waits for this many steps.
const CLEANUP_STEP_COUNT: u32 = 2;
/// A vote is acknowledged within two steps, which may be longer than the recent ones.
const VOTE_ACK_STEP_COUNT: u32 = 4;
/// How long background entries wait for the next round's write.
const BACKGROUND_WRITE_DELAY: Duration = Duration::from_millis(120);
/// A node that has run a round this recently expects another.
const ROUND_EXPECTATION_TIME: Duration = Duration::from_millis(250);
/// For each number of missing frames, how many milliseconds the transport may defer them. Handling them
/// takes about as long.
const DEFERRALS: [(usize, u64); 3] = [(64, 4), (32, 2), (16, 1)];
/// A round of this many deliveries takes no further step, whose turns overlap its commit instead.
const MAX_EXTENDED_ROUND_SIZE: usize = 16_000;
/// Nothing of an older round is remembered.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(10);

pub(super) type ShardList = SmallVec<[ShardId; 16]>;

/// A round whose records have not all committed.
struct UncommittedRound {
    opened_at: Instant,
    ended_at: Instant,
    shards: ShardList,
}

pub(super) struct Schedule {
    max_timeout: Duration,
    /// What overload has added to the failure timeout, and so adds to `max_timeout`.
    pub overload_time: Duration,
    commit_latency: Duration,
    /// The shortest recent journal write.
    sync_latency: Duration,
    steps: StepWaits,
    timer_slack: TimerSlack,
    pub timer_credit: TimerCredit,
    next_timer_at: Instant,
    /// The shards of the running round, and those that have turns of it left. Empty between rounds.
    round_shards: ShardList,
    unfinished_shards: ShardList,
    /// When the running round got its first turns, and its last.
    round_opened_at: Instant,
    round_started_at: Instant,
    is_step_round: bool,
    was_last_round_short: bool,
    /// Until when the steps count as waiting for their period.
    rate_limited_until: Instant,
    /// In deliveries: of the last round, and the one before.
    round_sizes: [usize; 2],
    /// The peers' frames for a round of timers.
    frames: Barrier<NodeId>,
    /// The records of the shards whose backup is this node, for a round of timers.
    records: Barrier<ShardId>,
    step_records: StepRecords,
    /// The seal times of the last round that had an early record. It ends at a timeout while that runs.
    early_seals: Option<RangeInclusive<Instant>>,
    /// When the oldest data arrived that has not gone to its actors.
    arrival_pending_since: Option<Instant>,
    /// A round has ended since the last journal write.
    has_unwritten_round: bool,
    uncommitted_rounds: VecDeque<UncommittedRound>,
    /// A round has committed since the last transmission.
    has_unsent_round: bool,
    transmit_pending_since: Option<Instant>,
    pub counts: WorkCounts,
}

impl Schedule {
    pub fn new(limits: &Limits, max_timeout: Duration) -> Self {
        Self {
            max_timeout,
            overload_time: Duration::ZERO,
            commit_latency: Duration::ZERO,
            sync_latency: MAX_WRITE_WAIT,
            steps: StepWaits::default(),
            timer_slack: TimerSlack::default(),
            timer_credit: TimerCredit::new(limits),
            next_timer_at: Instant::NEVER,
            round_shards: ShardList::new(),
            unfinished_shards: ShardList::new(),
            round_opened_at: Instant(0),
            round_started_at: Instant(0),
            is_step_round: false,
            was_last_round_short: false,
            rate_limited_until: Instant(0),
            round_sizes: [0; 2],
            frames: Barrier::default(),
            records: Barrier::default(),
            step_records: StepRecords::default(),
            early_seals: None,
            arrival_pending_since: None,
            has_unwritten_round: false,
            uncommitted_rounds: VecDeque::new(),
            has_unsent_round: false,
            transmit_pending_since: None,
            counts: WorkCounts::default(),
        }
    }

    /// Call if the node has recovered any replica.
    pub fn handle_restart(&mut self) {
        self.steps.is_resuming = true;
    }

    /// Whether a large round is about to bring a frame for each link and a journal write.
    pub fn is_running_rounds(&self, now: Instant) -> bool {
        now - self.round_started_at < ROUND_EXPECTATION_TIME && !self.get_timer_wait().is_zero()
    }

    pub fn is_step_rate_limited(&self, now: Instant) -> bool {
        now < self.rate_limited_until
    }

    pub fn has_unfinished_round(&self) -> bool {
        !self.unfinished_shards.is_empty()
    }

    /// Returns the number of peers that have sent data recently.
    pub fn get_peer_count(&self) -> usize {
        self.frames.get_source_count()
    }

    pub fn handle_tick(&mut self, now: Instant) {
        self.frames.remove_silent_sources(now);
        self.records.remove_silent_sources(now);
        self.steps.remove_old_thresholds(now);
    }

    /// Returns the number of steps that the node's cohorts have started.
    pub fn get_step_count(&self) -> u64 {
        self.steps.step_count
    }

    /// Call at the start of each flush, with the median time from a seal to its commit.
    pub fn handle_flush(&mut self, commit_latency: Duration) {
        self.counts[Work::Flush] += 1;
        self.commit_latency = commit_latency;
    }

    #[inline]
    pub fn record_turn(&mut self, turn: &TurnSummary) {
        if let Some(timer) = &turn.timer {
            self.timer_slack.record_interval(timer.min_interval);
            self.timer_credit.record_sent_bytes(timer.sent_bytes);
        }
        if turn.is_step || turn.timer.is_some() {
            self.round_sizes[0] += DELIVERIES_PER_TURN + turn.sent_count;
        }
    }

    pub fn handle_data(&mut self, now: Instant, peer: NodeId) {
        self.arrival_pending_since.get_or_insert(now);
        self.frames.handle_input(now, peer);
    }

    /// Call for each update of a shard whose backup is this node, with its last step if it has one.
    pub fn handle_record(&mut self, now: Instant, shard: ShardId, step: Option<StepKey>) {
        self.records.handle_input(now, shard);
        step.into_iter().for_each(|key| self.step_records.handle_record(now, shard, key));
    }

    /// Returns when the waiting arrivals go to their actors. A pass costs about as much for one frame
    /// as for a round's. `received_count` is the node's total of deliveries.
    pub fn get_arrival_deadline(&self, received_count: u64, has_ordinary_message: bool) -> Instant {
        let Some(since) = self.arrival_pending_since else { return Instant::NEVER };
        if !has_ordinary_message && self.steps.are_votes_missing(received_count) {
            since + self.get_peer_timeout().min(MAX_VOTE_WAIT)
        } else if self.is_step_round {
            since
        } else {
            self.frames.get_deadline().min(since + self.get_timer_wait())
        }
    }

    pub fn get_deferral_time(&self, now: Instant, received_count: u64) -> Duration {
        let deferral =
            DEFERRALS.iter().find(|it| self.is_missing_frames(now, received_count, it.0));
        Duration::from_millis(deferral.map_or(0, |(_, millis)| *millis))
    }

    /// Whether the round lacks `frame_count` frames, or the votes of as many average ones.
    fn is_missing_frames(&self, now: Instant, received_count: u64, frame_count: usize) -> bool {
        if !self.is_step_round {
            return self.frames.get_missing_count() >= frame_count
                && now < self.frames.get_deadline();
        }
        let frame_size =
            self.round_sizes[0].max(self.round_sizes[1]) / self.get_peer_count().max(1);
        self.steps.are_votes_missing(received_count + (frame_size * frame_count) as u64)
    }

    pub fn handle_arrivals_released(&mut self) {
        self.counts[Work::ArrivalPass] += 1;
        self.arrival_pending_since = None;
    }

    /// Returns when timers may fire next. They would keep a running round of timers from ending.
    pub fn poll_timer_start(&mut self, now: Instant) -> Instant {
        let start = self.timer_slack.get_next_start().max(self.timer_credit.poll_timer_start(now));
        match self.is_step_round || self.round_shards.is_empty() {
            true => start,
            false => start.max(self.round_started_at + MAX_TIMER_TIMEOUT),
        }
    }

    pub fn set_next_timer(&mut self, next_timer_at: Instant) {
        self.next_timer_at = next_timer_at;
    }

    pub fn start_timer_round(&mut self, now: Now, timer_count: usize, shards: &[ShardId]) {
        self.counts[Work::TimerRound] += 1;
        self.timer_slack.start_round(now, timer_count);
        let now = now.monotonic;
        let start = Instant(now.0.saturating_sub(self.get_lead().as_micros() as u64));
        self.frames.start_round(start, now + ROUND_EXPECTATION_TIME);
        if self.round_shards.is_empty() {
            self.records.start_round(start, now + MAX_WRITE_WAIT);
        }
        self.is_step_round = false;
        self.start_round(now, shards);
    }

    /// Call when a shard holds its first actor of cohort `id`.
    pub fn add_cohort(&mut self, now: Instant, id: CohortId) {
        self.steps.add_cohort(now, id);
    }

    pub fn find_next_cohort(&self, previous: Option<CohortId>) -> Option<CohortId> {
        self.steps.find_next_cohort(previous)
    }

    /// Returns when cohort `id` runs, if it stays in `state`.
    pub fn poll_cohort_start(&mut self, now: Now, id: CohortId, state: CohortState) -> Instant {
        // Actors that have their votes early are not held before their period, and then all at once.
        let tolerance = if state.is_complete() { id.period / PUNCTUAL_PERIOD_DIVISOR } else { 0 };
        if state.deferred_until.saturating_add(tolerance) > now.wall {
            self.rate_limited_until = now.monotonic + Duration::from_micros(id.period) * 2;
        }
        self.steps.poll_start(now, id, state, self.get_step_timeouts())
    }

    /// Call before the held actors of cohort `id` run. Returns their rank in the next cohort.
    pub fn record_cohort(
        &mut self,
        now: Instant,
        id: CohortId,
        rank: Rank,
        is_timeout: bool,
    ) -> Rank {
        self.counts[Work::StepTimeout] += u64::from(is_timeout);
        self.steps.record_round(now, id, rank, is_timeout)
    }

    /// Call when the held actors of cohort `id` run, or it has none.
    pub fn remove_cohort(&mut self, id: CohortId, get_state: impl Fn(CohortId) -> CohortState) {
        self.steps.remove_cohort(id, get_state(id));
        self.steps.retain_histories(|id| get_state(id) != CohortState::EMPTY);
    }

    /// The actors of the round have `next_rank` in the step after cohort `id`. They cannot all be ready
    /// for it before the node has received `threshold` deliveries in total.
    pub fn start_step_round(
        &mut self,
        now: Instant,
        id: CohortId,
        next_rank: Rank,
        threshold: u64,
        shards: &[ShardId],
    ) {
        self.counts[Work::StepRound] += u64::from(self.round_shards.is_empty());
        tracing::trace!(target: STEP_TRACE, now = now.0, step = id.step.0, "round");
        self.steps.add_threshold(now, id.get_next(), next_rank, threshold);
        self.is_step_round = true;
        self.step_records.start_round(now, (id.group, id.get_next().step), self.get_step_wait());
        self.start_round(now, shards);
    }

    pub fn get_last_awaited_step(&self) -> StepNumber {
        self.steps.get_last_awaited_step()
    }

    /// Returns true if a round is running, and none of its shards `has_turns` of it.
    pub fn poll_turns_finished(&mut self, has_turns: impl FnMut(&mut ShardId) -> bool) -> bool {
        self.unfinished_shards.retain(has_turns);
        self.unfinished_shards.is_empty() && !self.round_shards.is_empty()
    }

    /// Whether the round should also take the next step, which may be ready. That delays its frames by
    /// a step's work, and saves a commit and a frame on each link. A large step costs far more than those.
    pub fn should_extend_round(&self, now: Instant, received_count: u64) -> bool {
        // One long step among short ones was preempted, and the next will be short again.
        let is_first_step = self.round_started_at == self.round_opened_at;
        self.is_step_round
            && self.round_sizes[0] < MAX_EXTENDED_ROUND_SIZE
            && (self.is_round_short(now) || (is_first_step && self.was_last_round_short))
            && self.steps.may_have_all_votes(received_count)
    }

    pub fn end_round(&mut self, now: Instant) {
        (self.has_unwritten_round, self.was_last_round_short) = (true, self.is_round_short(now));
        self.step_records.end_round(now, self.get_step_wait());
        if let Some(seals) = self.early_seals.as_mut().filter(|it| it.contains(&now)) {
            *seals = *seals.start()..=now;
        }
        let (opened_at, shards) = (self.round_opened_at, mem::take(&mut self.round_shards));
        self.uncommitted_rounds.push_back(UncommittedRound { opened_at, ended_at: now, shards });
    }

    /// Returns how long the open record of `shard` waits for more turns. `is_awaited` is false while it
    /// holds only cleanup.
    pub fn get_seal_delay(
        &self,
        now: Instant,
        shard: ShardId,
        is_awaited: bool,
        has_ready_turn: bool,
    ) -> Duration {
        if !is_awaited {
            CLEANUP_SEAL_DELAY
        } else if self.unfinished_shards.contains(&shard) {
            MAX_ROUND_SEAL_DELAY.max(self.get_timeout())
        } else if !self.round_shards.is_empty() {
            GROUP_COMMIT_DELAY.max(self.get_timeout())
        } else if has_ready_turn
            && self.uncommitted_rounds.back().is_none_or(|it| it.ended_at != now)
        {
            GROUP_COMMIT_DELAY
        } else {
            Duration::ZERO
        }
    }

    /// Returns how long cleanup waits for the record of a step whose votes are arriving.
    pub fn get_cleanup_step_wait(&self) -> Duration {
        self.steps.step_interval * CLEANUP_STEP_COUNT
    }

    /// Returns for how long a vote may be unacknowledged while the steps continue.
    pub fn get_vote_ack_time(&self) -> Duration {
        self.steps.step_interval * VOTE_ACK_STEP_COUNT
    }

    /// Whether to seal the record of `shard`, with `byte_count` bytes, ahead of the rest of its round.
    pub fn poll_early_seal(
        &mut self,
        now: Instant,
        shard: ShardId,
        byte_count: usize,
        received_count: u64,
    ) -> bool {
        let is_due = self.is_step_round
            && !self.is_step_rate_limited(now)
            && byte_count >= MIN_EARLY_RECORD_BYTES
            && !self.unfinished_shards.is_empty()
            && !self.unfinished_shards.contains(&shard)
            && self.round_shards.contains(&shard)
            && !self.should_extend_round(now, received_count);
        if is_due && self.early_seals.as_ref().is_none_or(|it| *it.start() <= self.round_opened_at)
        {
            self.early_seals = Some(now..=now + self.get_timeout());
        }
        is_due
    }

    /// Returns the times at which a round seals its records, if they differ. Those share a witness request.
    pub fn get_early_seals(&self) -> Option<RangeInclusive<Instant>> {
        self.early_seals.clone()
    }

    /// Returns the time after which a record is of a later step than one that was sealed at `sealed_at`.
    pub fn find_step_end(&self, sealed_at: Instant) -> Instant {
        let mut ends = self.uncommitted_rounds.iter().map(|round| round.ended_at);
        ends.find(|end| self.is_step_round && *end >= sealed_at).unwrap_or(Instant::NEVER)
    }

    /// Whether records of `byte_count` bytes get a journal write without waiting for others.
    pub fn is_write_large(&self, byte_count: usize) -> bool {
        self.is_step_round && byte_count >= MAX_WAITING_WRITE_BYTES
    }

    pub fn record_write_duration(&mut self, duration: Duration) {
        let growth = (self.sync_latency / SYNC_GROWTH_DIVISOR).max(Duration::from_micros(1));
        self.sync_latency = duration.min(self.sync_latency + growth);
    }

    /// Returns how long a step's commit waits to share a write. A later entry would find the disk idle.
    pub fn get_sharing_wait(&self) -> Duration {
        if self.is_step_round { (self.sync_latency * 2).max(MIN_WAIT) } else { Duration::MAX }
    }

    /// Returns when to start a journal write that has had `priority` from `since`.
    pub fn get_write_deadline(&self, now: Instant, priority: Priority, since: Instant) -> Instant {
        match priority {
            Priority::Background if self.is_running_rounds(now) => since + BACKGROUND_WRITE_DELAY,
            Priority::Record => {
                let is_own_round_near =
                    !self.round_shards.is_empty() || self.next_timer_at <= since + self.get_lead();
                let round_end = match (self.has_unwritten_round, self.is_step_round) {
                    (false, _) if is_own_round_near => Instant::NEVER,
                    (false, true) => self.step_records.get_own_deadline(self.get_step_wait()),
                    (true, true) => self.step_records.get_source_deadline(),
                    (_, false) => self.records.get_deadline(),
                };
                round_end.min(since + self.get_write_wait())
            }
            _ => since,
        }
    }

    pub fn handle_write_started(&mut self) {
        self.has_unwritten_round = false;
    }

    /// Returns when to transmit the outbox's data, if it `has_data`. `commit_starts` has the time of
    /// each shard's oldest uncommitted record. Call it in each flush.
    pub fn poll_transmit_deadline(
        &mut self,
        now: Instant,
        has_data: bool,
        commit_starts: impl Iterator<Item = (ShardId, Instant)> + Clone,
    ) -> Instant {
        // A round of timers has a shorter timeout, which a usual commit can exceed.
        let (timeout, commit_timeout) = (self.get_timeout(), self.get_peer_timeout());
        let mut commit_deadline = None;
        let first_commit_at = self.transmit_pending_since.unwrap_or(now);
        while let Some(round) = self.uncommitted_rounds.front() {
            let oldest_starts = (commit_starts.clone())
                .filter(|(shard, start)| *start <= round.ended_at && round.shards.contains(shard))
                .map(|(_, start)| start);
            // If all of a step's commits are late, this node is, and each would cost a frame for each peer.
            let get_wait_start = |start: Instant| match self.is_step_round {
                true if start >= round.opened_at => start.max(first_commit_at),
                _ => start,
            };
            commit_deadline = (oldest_starts.max())
                .map(|start| get_wait_start(start) + commit_timeout)
                .filter(|deadline| *deadline > now);
            if commit_deadline.is_some() {
                break;
            }
            self.uncommitted_rounds.pop_front();
            self.has_unsent_round = true;
        }
        if !has_data {
            (self.has_unsent_round, self.transmit_pending_since) = (false, None);
            return Instant::NEVER;
        }
        let pending_since = *self.transmit_pending_since.get_or_insert(now);
        match commit_deadline {
            _ if self.has_unsent_round => now,
            Some(deadline) => deadline.min(pending_since + timeout),
            None if self.round_shards.is_empty() => now,
            None => pending_since + timeout,
        }
    }

    /// Whether a committed round of steps waits for its transmission.
    pub fn has_unsent_step_round(&self) -> bool {
        self.has_unsent_round && self.is_step_round
    }

    /// Whether a round of steps is about to send a frame on each link.
    pub fn has_uncommitted_step_round(&self) -> bool {
        self.is_step_round && !self.uncommitted_rounds.is_empty()
    }

    /// Call after a transmission. What it has left waits for no further round.
    pub fn handle_transmitted(&mut self, has_more_data: bool) {
        if !has_more_data {
            (self.has_unsent_round, self.transmit_pending_since) = (false, None);
        }
    }

    fn start_round(&mut self, now: Instant, shards: &[ShardId]) {
        if self.round_shards.is_empty() {
            (self.round_sizes, self.round_opened_at) = ([0, self.round_sizes[0]], now);
        }
        self.round_started_at = now;
        for list in [&mut self.round_shards, &mut self.unfinished_shards] {
            list.retain(|shard| !shards.contains(shard));
            list.extend_from_slice(shards);
        }
    }

    fn is_round_short(&self, now: Instant) -> bool {
        now - self.round_opened_at < TIMEOUT_PER_PEER * self.get_peer_count() as u32
    }

    /// Returns how long a stage of the last round waits for a late peer.
    fn get_timeout(&self) -> Duration {
        let peer_count = self.get_peer_count() as u32;
        let timeout = self.get_peer_timeout();
        match self.is_step_round {
            true => timeout,
            false => timeout.min(MAX_TIMER_TIMEOUT.max(MAX_TIMER_TIMEOUT_PER_PEER * peer_count)),
        }
    }

    fn get_peer_timeout(&self) -> Duration {
        let peer_time = TIMEOUT_PER_PEER * self.get_peer_count() as u32;
        (MIN_TIMEOUT + self.commit_latency * TIMEOUT_COMMIT_COUNT + peer_time)
            .min(self.max_timeout + self.overload_time)
    }

    fn get_step_timeouts(&self) -> TimeoutRange {
        let split_cost = MAX_STEP_TIMEOUT_PER_PEER * self.get_peer_count() as u32;
        let min = self.get_peer_timeout();
        let is_overloaded = !self.overload_time.is_zero() || min >= self.max_timeout;
        let resumption = split_cost.min(self.max_timeout).max(min);
        TimeoutRange { min, max: split_cost, resumption, is_overloaded }
    }

    /// Like `get_timeout`, for an input that may never come. It is zero after a small round.
    fn get_timer_wait(&self) -> Duration {
        let size = self.round_sizes[0].max(self.round_sizes[1]).min(u32::MAX as usize);
        let wait = TIMER_WAIT_PER_DELIVERY * size as u32;
        if wait < MIN_WAIT { Duration::ZERO } else { wait.min(self.get_timeout()) }
    }

    /// A wait for a step must be shorter than a commit: see `step_records.rs`.
    fn get_write_wait(&self) -> Duration {
        let max_wait = if self.is_step_round { self.commit_latency / 2 } else { Duration::MAX };
        self.get_timer_wait().min(max_wait).min(MAX_WRITE_WAIT)
    }

    fn get_step_wait(&self) -> Duration {
        self.get_write_wait().min(self.get_sharing_wait())
    }

    /// Returns how long before its own timers a peer's input belongs to their round.
    fn get_lead(&self) -> Duration {
        self.get_write_wait() / 4
    }
}

#[cfg(test)]
mod tests;
