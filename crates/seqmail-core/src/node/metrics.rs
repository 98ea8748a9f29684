//! Takes the node's measurements: a few additions for each turn, and nothing for each message.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use super::Node;
use super::turn_summary::TurnSummary;
use crate::format::peer::{LaneMessage, PeerMessage};
use crate::id::{ActorId, GroupId, NodeId, ShardId};
use crate::metrics::{Activity, Phase, PhaseClock, RefusalCounts, Work, WorkCounts};
use crate::metrics::{Counters, MAX_LISTED_ACTORS, MissingVote, NodeMetrics, SlowTurn};
use crate::metrics::{Delay, DelayCondition, GroupSummary};
use crate::replication::CommitTimes;
use crate::shard::{VoteWaiter, summarize_groups};
use crate::speed::RoundTimes;
use crate::time::Instant;
use crate::turn::TurnContext;

/// A timed turn is listed for one to two such periods.
const SLOW_TURN_PERIOD: Duration = Duration::from_secs(5);
/// A quicker turn is not listed.
const MIN_SLOW_TURN_DURATION: Duration = Duration::from_micros(100);
/// In each period, the first messages are all sampled. The stride then grows by one for every
/// `STRIDE_GROWTH_COUNT` messages, so that the cost is bounded and a quiet node still has samples.
const SAMPLING_PERIOD: Duration = Duration::from_millis(250);
const STRIDE_GROWTH_COUNT: u64 = 16;
const MAX_STRIDE: u64 = 509;
/// A survey takes up to a microsecond for each actor, during which no turn starts.
const SURVEY_LIFETIME_PER_ACTOR: Duration = Duration::from_micros(50);
/// A cheaper survey is never reused.
const MIN_SURVEY_LIFETIME: Duration = Duration::from_secs(1);

/// The metrics for which the node visits every actor.
#[derive(Clone)]
struct ActorSurvey {
    running_turns: Vec<SlowTurn>,
    missing_votes: Vec<MissingVote>,
    delays: Vec<Delay>,
    conditional_delays: Vec<(DelayCondition, Delay)>,
    groups: BTreeMap<GroupId, GroupSummary>,
}

#[derive(Default)]
pub(super) struct Meter {
    pub counters: Counters,
    pub work_counts: WorkCounts,
    /// The batches of turns that have started and not finished, apart from those under a loan.
    pub running_batch_count: usize,
    phases: PhaseClock,
    started_at: Instant,
    /// The `handled_count` of the next message to sample.
    next_sample_count: u64,
    /// When the sampling period began, and the `handled_count` then.
    sampling_start: (Instant, u64),
    /// The number of the current period since the start, and its turns.
    slow_turn_period: u64,
    slow_turns: Vec<SlowTurn>,
    previous_slow_turns: Vec<SlowTurn>,
    /// For each shard with a replica here, its last primary and that node's `join_version`.
    primaries: BTreeMap<ShardId, (NodeId, u64)>,
    /// With the time in which it is reused.
    last_survey: RefCell<Option<(ActorSurvey, Range<Instant>)>>,
}

impl Node {
    /// Reports how long a turn of `actor` ran. The driver may time only a sample of the turns.
    #[inline]
    pub fn record_turn_duration(&mut self, actor: ActorId, duration: Duration) {
        if duration >= MIN_SLOW_TURN_DURATION {
            let turn = SlowTurn { actor, duration, is_running: false };
            self.meter.add_slow_turn(self.now, turn);
        }
    }

    /// Reports that the driver has been writing output for `span`, which the next call may extend.
    pub fn record_output(&mut self, span: Range<Instant>, is_finished: bool) {
        self.tick_timer.record_flush_end(span.end);
        self.meter.phases.record_output(span, is_finished);
    }

    /// Call at the end of each flush.
    pub(super) fn record_activity(&mut self) {
        let activity = if self.meter.running_batch_count > 0 || self.is_busy() {
            Activity::Turns
        } else if self
            .shards
            .iter_active()
            .any(|local| local.replica.get_uncommitted_since().is_some())
            || self.shards.iter_idle().any(|summary| summary.uncommitted_since.is_some())
        {
            Activity::Commit
        } else if self.outbox.can_transmit(|peer| self.links.sender.get_backlog(peer)) {
            Activity::Sending
        } else {
            Activity::Waiting
        };
        self.meter.phases.start_activity(self.now, activity, self.meter.counters.step_count);
    }

    /// Call after each change of the table. A planned move leaves the old primary's run admitted.
    pub(super) fn count_failovers(&mut self) {
        let Some(table) = &self.tables.table else { return };
        let get_run = |node_id: NodeId| {
            let member = table.members.get(&node_id).filter(|member| member.is_up)?;
            Some((node_id, member.join_version))
        };
        let meter = &mut self.meter;
        let mut previous_runs = mem::take(&mut meter.primaries);
        for shard in self.shards.iter_ids() {
            let previous = previous_runs.remove(&shard);
            let current = table.get_assignment(shard).and_then(|entry| get_run(entry.primary?));
            let is_own = current.is_some_and(|run| run.0 == self.config.node_id);
            let has_failed = previous.is_some_and(|run| get_run(run.0) != Some(run));
            meter.counters.failover_count += u64::from(self.is_joined && is_own && has_failed);
            // A table from before this node's admission may be of an earlier run of the cluster.
            let run = current.or(previous).filter(|_| self.is_joined);
            meter.primaries.extend(run.map(|run| (shard, run)));
        }
    }

    pub fn get_work_counts(&self) -> WorkCounts {
        let mut work_counts = self.meter.work_counts;
        work_counts += self.schedule.counts;
        work_counts += self.outbox.get_work_counts();
        work_counts
    }

    pub(super) fn get_metrics(&self) -> NodeMetrics {
        let (meter, now) = (&self.meter, self.now);
        let ActorSurvey { running_turns, missing_votes, delays, conditional_delays, groups } =
            self.get_actor_survey();
        let mut slow_turns = [meter.list_slow_turns(now), running_turns].concat();
        keep_slowest_turns(&mut slow_turns);
        let (counters, uptime) = (meter.counters.clone(), now - meter.started_at);
        let work_counts = self.get_work_counts();
        NodeMetrics {
            uptime,
            counters,
            work_counts,
            phase_totals: meter.phases.get_totals(),
            recent_phases: meter.phases.get_recent_times(),
            speed: self.speed.get_own_speed(),
            slow_nodes: self.get_slow_nodes().iter().collect(),
            slow_turns,
            missing_votes,
            delays,
            conditional_delays,
            groups,
        }
    }

    /// Visits every actor, unless the node has many and has just done that.
    fn get_actor_survey(&self) -> ActorSurvey {
        let now = self.now;
        let mut last_survey = self.meter.last_survey.borrow_mut();
        if let Some((survey, lifetime)) = &*last_survey
            && lifetime.contains(&now)
            && lifetime.start > self.run_changed_at
        {
            return survey.clone();
        }
        let hosts =
            self.shards.iter().filter_map(|it| Some((it.host.as_deref()?, &it.replica.copy.log)));
        let hosts = Vec::from_iter(hosts);
        let hosts = hosts.iter().copied();
        let (delays, conditional_delays) = self.list_delays();
        let survey = ActorSurvey {
            running_turns: (hosts
                .clone()
                .flat_map(|(host, _)| host.iter_running_turns(self.wall_time)))
            .collect(),
            missing_votes: select_missing_votes(|| {
                hosts.clone().flat_map(|(host, log)| host.iter_vote_waiters(now, log))
            }),
            delays,
            conditional_delays,
            groups: summarize_groups(hosts.clone(), &self.application),
        };
        let actor_count: usize = hosts.map(|(_, log)| log.image.get_actor_count()).sum();
        let lifetime = SURVEY_LIFETIME_PER_ACTOR * actor_count as u32;
        *last_survey =
            (lifetime >= MIN_SURVEY_LIFETIME).then(|| (survey.clone(), now..now + lifetime));
        survey
    }
}

impl Meter {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, phases: PhaseClock::new(now), ..Self::default() }
    }

    /// Returns the total time in which the node has not waited for input.
    pub fn get_round_times(&self) -> RoundTimes {
        let durations = self.phases.get_totals().durations;
        RoundTimes {
            path_time: durations[..Phase::Waiting as usize].iter().sum(),
            turn_time: durations[Phase::Turns as usize],
        }
    }

    /// Returns the total time of the phases that wait for no other node.
    pub fn get_work_time(&self) -> Duration {
        let durations = self.phases.get_totals().durations;
        [Phase::Turns, Phase::Disk, Phase::Sending].map(|it| durations[it as usize]).iter().sum()
    }

    pub fn record_commit(&mut self, now: Instant, times: &CommitTimes) {
        self.counters.commit_latency.record(times.total, 1);
        let [backup, witness] = [times.backup, times.witness].map(|it| it.map(|(_, time)| time));
        let parts = [Some(times.own_disk), backup, witness].map(Option::unwrap_or_default);
        self.phases.record_commit(now, parts);
    }

    #[inline]
    pub(super) fn record_turn(&mut self, now: Instant, turn: &TurnSummary) {
        turn.refusal_counts.iter().for_each(|counts| self.count_refusals(counts));
        let counters = &mut self.counters;
        if turn.has_failed {
            return counters.failed_turn_count += 1;
        }
        counters.sent_count += turn.sent_count as u64;
        counters.turn_count += u64::from(turn.handled_count > 0 || turn.timer.is_some());
        counters.step_count += u64::from(turn.is_step);
        counters.handled_count += turn.handled_count as u64;
        if counters.handled_count > self.next_sample_count {
            self.sample_mailbox_latency(now, turn);
        }
    }

    /// Each sample stands for the messages up to the next one.
    #[cold]
    fn sample_mailbox_latency(&mut self, now: Instant, turn: &TurnSummary) {
        if now - self.sampling_start.0 >= SAMPLING_PERIOD {
            self.sampling_start = (now, self.counters.handled_count - turn.handled_count as u64);
        }
        while self.next_sample_count < self.counters.handled_count {
            let period_count = self.next_sample_count - self.sampling_start.1;
            let stride = (1 + period_count / STRIDE_GROWTH_COUNT).min(MAX_STRIDE);
            if let Some(arrival_time) = turn.arrival_time {
                self.counters.mailbox_latency.record(now - arrival_time, stride);
            }
            self.next_sample_count += stride;
        }
    }

    #[inline]
    pub fn count_sends(&mut self, context: &mut TurnContext) {
        self.counters.sent_count += context.recipients.len() as u64;
        context.refusal_counts.take().iter().for_each(|counts| self.count_refusals(counts));
    }

    pub fn count_frame(&mut self, floors: &[u8]) {
        self.work_counts[Work::ReceivedFrame] += 1;
        self.work_counts[Work::ReceivedFloorByte] += floors.len() as u64;
    }

    pub fn count_message(&mut self, message: &PeerMessage) {
        let work = match message {
            PeerMessage::Lane(LaneMessage::Ack(_)) => Work::ReceivedLaneAck,
            PeerMessage::Replication { .. } => Work::ReceivedReplicationMessage,
            PeerMessage::Evidence(_) => Work::ReceivedEvidenceMessage,
            _ => return,
        };
        self.work_counts[work] += 1;
    }

    fn count_refusals(&mut self, counts: &RefusalCounts) {
        let totals = self.counters.refusal_counts.iter_mut();
        totals.zip(counts).for_each(|(total, count)| *total += count);
    }

    #[cold]
    fn add_slow_turn(&mut self, now: Instant, turn: SlowTurn) {
        let period = self.get_slow_turn_period(now);
        match period - mem::replace(&mut self.slow_turn_period, period) {
            0 => {}
            1 => self.previous_slow_turns = mem::take(&mut self.slow_turns),
            _ => (self.previous_slow_turns, self.slow_turns) = Default::default(),
        }
        let last_listed = self.slow_turns.get(MAX_LISTED_ACTORS - 1);
        if last_listed.is_none_or(|last| turn.duration > last.duration) {
            self.slow_turns.push(turn);
            keep_slowest_turns(&mut self.slow_turns);
        }
    }

    fn list_slow_turns(&self, now: Instant) -> Vec<SlowTurn> {
        match self.get_slow_turn_period(now) - self.slow_turn_period {
            0 => [&self.slow_turns[..], &self.previous_slow_turns].concat(),
            1 => self.slow_turns.clone(),
            _ => Vec::new(),
        }
    }

    fn get_slow_turn_period(&self, now: Instant) -> u64 {
        (now - self.started_at).as_secs() / SLOW_TURN_PERIOD.as_secs()
    }
}

/// Keeps the longest turn of each of the slowest actors, longest first.
fn keep_slowest_turns(turns: &mut Vec<SlowTurn>) {
    turns.sort_unstable_by_key(|turn| (turn.actor, Reverse(turn.duration)));
    turns.dedup_by_key(|turn| turn.actor);
    turns.sort_by_key(|turn| Reverse(turn.duration));
    turns.truncate(MAX_LISTED_ACTORS);
}

/// Returns the first voters by rank, each with all its waiters. In a stall every pair is missing a
/// vote, so two passes over the waiters read the pairs of only a few.
fn select_missing_votes<I: Iterator<Item: VoteWaiter>>(
    iter_waiters: impl Fn() -> I,
) -> Vec<MissingVote> {
    let mut selected = Vec::<MissingVote>::new();
    let is_listed = |selected: &[MissingVote], vote: &MissingVote| {
        selected.get(MAX_LISTED_ACTORS - 1).is_none_or(|last| vote.get_rank() < last.get_rank())
    };
    for waiter in iter_waiters() {
        if !is_listed(&selected, &waiter.get_rank_bound()) {
            continue;
        }
        for vote in waiter.iter_missing_votes() {
            if is_listed(&selected, &vote) {
                match selected.iter_mut().find(|other| other.voter == vote.voter) {
                    Some(other) => other.merge(&vote),
                    None => selected.push(vote),
                }
                selected.sort_unstable_by_key(MissingVote::get_rank);
                selected.truncate(MAX_LISTED_ACTORS);
            }
        }
    }
    selected.iter_mut().for_each(|vote| vote.waiter_count = 0);
    for waiter in iter_waiters() {
        for sum in &mut selected {
            waiter.find_missing_vote(sum.voter).iter().for_each(|vote| sum.merge(vote));
        }
    }
    selected.sort_unstable_by_key(MissingVote::get_rank);
    selected
}

#[cfg(test)]
mod tests {
    use super::*;

    impl VoteWaiter for MissingVote {
        fn get_rank_bound(&self) -> MissingVote {
            MissingVote { voter: ActorId::default(), ..*self }
        }

        fn iter_missing_votes(&self) -> impl Iterator<Item = MissingVote> {
            [*self].into_iter()
        }

        fn find_missing_vote(&self, voter: ActorId) -> Option<MissingVote> {
            Some(*self).filter(|vote| vote.voter == voter)
        }
    }

    fn build_actor(key: u64) -> ActorId {
        ActorId { group: 1, key }
    }

    #[test]
    fn the_selected_voters_owe_the_lowest_votes_and_have_all_their_waiters() {
        // Each of 100 voters has 5 waiters, and voter 99 owes the lowest vote.
        let build_vote = |index: u64| MissingVote {
            voter: build_actor(index % 100),
            sequence: 100 - index % 100,
            waiter_count: 1,
            waiter: build_actor(index),
            wait_time: Duration::from_secs(index),
        };
        let expected =
            (492..500).rev().map(|index| MissingVote { waiter_count: 5, ..build_vote(index) });
        let selected = select_missing_votes(|| (0..500).map(build_vote));
        assert_eq!(selected, expected.collect::<Vec<_>>());
    }

    #[test]
    fn an_actors_longest_turn_is_listed_for_one_to_two_periods() {
        let at_second = |seconds: u64| Instant(seconds * 1_000_000);
        let mut meter = Meter::default();
        for (seconds, key, milliseconds) in [(1, 1, 30), (2, 1, 10), (6, 2, 20)] {
            let duration = Duration::from_millis(milliseconds);
            let turn = SlowTurn { actor: build_actor(key), duration, is_running: false };
            meter.add_slow_turn(at_second(seconds), turn);
        }
        for (seconds, expected) in [(9, &[20, 30][..]), (10, &[20]), (15, &[])] {
            let turns = meter.list_slow_turns(at_second(seconds));
            let durations: Vec<_> = turns.iter().map(|turn| turn.duration.as_millis()).collect();
            assert_eq!(durations, expected);
        }
    }
}
