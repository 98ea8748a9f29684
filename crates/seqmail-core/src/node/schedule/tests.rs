//! The stages of a whole round. Times are in milliseconds.

use std::ops::Range;

use super::*;
use crate::id::StepNumber;
use crate::node::turn_summary::TimerSummary;
use crate::turn::TurnOwner;

const COHORT: CohortId = CohortId { group: 1, layer: 0, period: 0, step: StepNumber(1) };
const COMPLETE: CohortState = CohortState { held_rank: 0, ..CohortState::EMPTY };
const INCOMPLETE: CohortState = CohortState { missing_rank: 0, ..COMPLETE };
const SHARD: ShardId = ShardId(0);
/// With 8 peers and commits of 6 ms.
const TIMEOUT: u64 = 30;

fn to_instant(milliseconds: u64) -> Instant {
    Instant(milliseconds * 1000)
}

fn to_now(milliseconds: u64) -> Now {
    Now { monotonic: to_instant(milliseconds), wall: milliseconds * 1000 }
}

fn build_schedule() -> Schedule {
    let mut schedule = Schedule::new(&Limits::default(), Duration::from_millis(800));
    schedule.handle_flush(Duration::from_millis(6));
    receive_frames(&mut schedule, 900, 0..8);
    schedule.handle_arrivals_released();
    schedule
}

/// Returns when the frames go to their actors.
fn receive_frames(schedule: &mut Schedule, time: u64, peers: impl Iterator<Item = u64>) -> u64 {
    peers.for_each(|peer| schedule.handle_data(to_instant(time), NodeId(peer)));
    (schedule.get_arrival_deadline(0, true).0 / 1000).max(time)
}

fn run_timers(schedule: &mut Schedule, time: u64, sent_count: usize) {
    schedule.start_timer_round(to_now(time), 1, &[SHARD]);
    record_turn(schedule, sent_count, false);
}

fn record_turn(schedule: &mut Schedule, sent_count: usize, is_step: bool) {
    schedule.record_turn(&TurnSummary {
        owner: TurnOwner::default(),
        has_failed: false,
        is_step,
        handled_count: 0,
        sent_count,
        timer: (!is_step).then_some(TimerSummary { sent_bytes: 0, min_interval: Some(100_000) }),
        arrival_time: None,
        refusal_counts: None,
    });
}

fn start_step(schedule: &mut Schedule, time: u64, threshold: u64) {
    schedule.start_step_round(to_instant(time), COHORT, 0, threshold, &[SHARD]);
}

fn get_cohort(step: u64) -> CohortId {
    CohortId { step: StepNumber(step), ..COHORT }
}

/// Runs `steps` without a timeout, `interval` apart, and returns the cohort of the next one.
fn run_steps(schedule: &mut Schedule, steps: Range<u64>, interval: u64) -> CohortId {
    for step in steps.clone() {
        schedule.record_cohort(to_instant(1000 + step * interval), get_cohort(step), 0, false);
    }
    get_cohort(steps.end)
}

fn end_round(schedule: &mut Schedule, time: u64) {
    assert!(schedule.poll_turns_finished(|_| false));
    schedule.end_round(to_instant(time));
}

fn poll_transmit_time(schedule: &mut Schedule, time: u64, commit_starts: &[u64]) -> u64 {
    let commit_starts = commit_starts.iter().map(|time| (SHARD, to_instant(*time)));
    (schedule.poll_transmit_deadline(to_instant(time), true, commit_starts).0 / 1000).max(time)
}

fn get_write_time(schedule: &Schedule, time: u64, priority: Priority) -> u64 {
    (schedule.get_write_deadline(to_instant(time), priority, to_instant(time)).0 / 1000).max(time)
}

fn poll_cohort_time(schedule: &mut Schedule, time: u64, id: CohortId, state: CohortState) -> u64 {
    schedule.poll_cohort_start(to_now(time), id, state).0 / 1000
}

#[test]
fn work_outside_a_round_waits_at_no_stage() {
    let mut schedule = build_schedule();
    assert_eq!(receive_frames(&mut schedule, 1000, 0..1), 1000);
    assert!(schedule.get_seal_delay(to_instant(1000), SHARD, true, false).is_zero());
    for priority in [Priority::Background, Priority::Record, Priority::Commit] {
        assert_eq!(get_write_time(&schedule, 1000, priority), 1000);
    }
    assert_eq!(poll_transmit_time(&mut schedule, 1010, &[1009]), 1010);
}

#[test]
fn under_overload_a_cohort_times_out_only_once_no_further_actor_becomes_ready() {
    let mut schedule = build_schedule();
    schedule.overload_time = Duration::from_secs(1);
    let starts = [(1000, 1), (1020, 2), (1040, 5), (1060, 5)].map(|(time, held_count)| {
        let state = CohortState { held_count, ..INCOMPLETE };
        schedule.poll_cohort_start(to_now(time), COHORT, state)
    });
    assert_eq!(starts, [1000, 1020, 1040, 1040].map(|time| to_instant(time + TIMEOUT)));
}

#[test]
fn first_round_after_a_restart_waits_for_the_links_to_open() {
    let mut schedule = build_schedule();
    schedule.handle_restart();
    assert_eq!(poll_cohort_time(&mut schedule, 1000, COHORT, INCOMPLETE), 1400);
    schedule.record_cohort(to_instant(1400), COHORT, 0, true);
    assert_eq!(poll_cohort_time(&mut schedule, 1500, get_cohort(2), INCOMPLETE), 1500 + TIMEOUT);
}

#[test]
fn small_round_of_timers_waits_at_no_stage_without_pending_commits() {
    let mut schedule = build_schedule();
    run_timers(&mut schedule, 1010, 10);
    end_round(&mut schedule, 1010);
    assert!(schedule.poll_timer_start(to_instant(1010)) <= to_instant(1010));
    assert!(schedule.get_seal_delay(to_instant(1010), SHARD, true, false).is_zero());
    for priority in [Priority::Background, Priority::Record, Priority::Commit] {
        assert_eq!(get_write_time(&schedule, 1010, priority), 1010);
    }
    assert_eq!(poll_transmit_time(&mut schedule, 1010, &[]), 1010);
}

#[test]
fn frames_wait_for_every_peer_only_after_a_large_round_of_timers() {
    for (sent_count, expected) in [(10, 1110), (50_000, 1126)] {
        let mut schedule = build_schedule();
        run_timers(&mut schedule, 1000, sent_count);
        receive_frames(&mut schedule, 1010, 0..8);
        schedule.handle_arrivals_released();
        run_timers(&mut schedule, 1100, sent_count);
        assert_eq!(receive_frames(&mut schedule, 1110, 0..7), expected);
        assert_eq!(receive_frames(&mut schedule, 1110, 7..8), 1110);
    }
}

#[test]
fn steps_are_rate_limited_for_two_periods_after_a_wait_for_one() {
    let mut schedule = build_schedule();
    start_step(&mut schedule, 1000, 0);
    assert!(!schedule.is_step_rate_limited(to_instant(1000)));
    let state = CohortState { deferred_until: 1_100_000, ..COMPLETE };
    poll_cohort_time(&mut schedule, 1050, CohortId { period: 100_000, ..COHORT }, state);
    let times = [1100, 1300].map(to_instant);
    assert_eq!(times.map(|time| schedule.is_step_rate_limited(time)), [true, false]);
}

#[test]
fn step_that_is_complete_when_its_period_starts_is_rate_limited() {
    for (time, state, expected) in
        [(1101, COMPLETE, true), (1101, INCOMPLETE, false), (1120, COMPLETE, false)]
    {
        let mut schedule = build_schedule();
        start_step(&mut schedule, 1000, 0);
        let state = CohortState { deferred_until: 1_100_000, ..state };
        poll_cohort_time(&mut schedule, time, CohortId { period: 100_000, ..COHORT }, state);
        assert_eq!(schedule.is_step_rate_limited(to_instant(time)), expected, "at {time}");
    }
}

#[test]
fn large_record_of_a_step_is_sealed_once_its_own_shard_has_finished() {
    let (mut schedule, other) = (build_schedule(), ShardId(1));
    schedule.start_step_round(to_instant(1000), COHORT, 0, 100, &[SHARD, other]);
    assert!(!schedule.poll_turns_finished(|shard| *shard == other));
    let results = [(other, 1 << 20), (SHARD, 1000), (SHARD, 1 << 20)].map(|(shard, byte_count)| {
        schedule.poll_early_seal(to_instant(1002), shard, byte_count, 0)
    });
    assert_eq!(results, [false, false, true]);
    assert_eq!(schedule.get_early_seals(), Some(to_instant(1002)..=to_instant(1002 + TIMEOUT)));
    end_round(&mut schedule, 1004);
    assert_eq!(schedule.get_early_seals(), Some(to_instant(1002)..=to_instant(1004)));
}

#[test]
fn step_waits_for_a_shared_write_for_two_of_the_fastest_recent_ones() {
    let mut schedule = build_schedule();
    start_step(&mut schedule, 1000, 0);
    [9, 2, 30].into_iter().for_each(|it| schedule.record_write_duration(Duration::from_millis(it)));
    assert_eq!(schedule.get_sharing_wait(), Duration::from_micros(4500));
}

#[test]
fn timers_wait_for_the_end_of_a_round_of_timers() {
    let mut schedule = build_schedule();
    run_timers(&mut schedule, 1000, 10);
    assert_eq!(schedule.poll_timer_start(to_instant(1001)), to_instant(1016));
    end_round(&mut schedule, 1002);
    assert!(schedule.poll_timer_start(to_instant(1002)) <= to_instant(1002));
}

#[test]
fn votes_wait_until_they_can_complete_a_step_and_ordinary_messages_do_not() {
    let mut schedule = build_schedule();
    run_steps(&mut schedule, 0..2, 500);
    start_step(&mut schedule, 1000, 500);
    assert_eq!(receive_frames(&mut schedule, 1010, 0..1), 1010);
    assert_eq!(schedule.get_arrival_deadline(499, false), to_instant(1026));
    assert_eq!(schedule.get_arrival_deadline(500, false), to_instant(1010));
}

#[test]
fn cohort_runs_when_it_is_complete_or_after_one_timeout() {
    let mut schedule = build_schedule();
    assert_eq!(poll_cohort_time(&mut schedule, 1000, COHORT, INCOMPLETE), 1000 + TIMEOUT);
    assert_eq!(poll_cohort_time(&mut schedule, 1010, COHORT, INCOMPLETE), 1000 + TIMEOUT);
    assert_eq!(poll_cohort_time(&mut schedule, 1011, COHORT, COMPLETE), 1011);
}

#[test]
fn step_timeout_follows_the_steps_up_to_the_cost_of_a_split() {
    for (interval, expected) in [(5, TIMEOUT), (25, 100), (500, 400)] {
        let mut schedule = build_schedule();
        let id = run_steps(&mut schedule, 1..3, interval);
        assert_eq!(poll_cohort_time(&mut schedule, 3000, id, INCOMPLETE), 3000 + expected);
    }
}

#[test]
fn step_timeout_grows_with_the_peers() {
    // The first three have the lower bound, and the others the upper bound.
    let cases =
        [(5, 8, TIMEOUT), (10, 40, 46), (10, 199, 125), (1000, 40, 2000), (3000, 199, 9950)];
    for (interval, peer_count, expected) in cases {
        let mut schedule = build_schedule();
        receive_frames(&mut schedule, 900, 0..peer_count);
        let id = run_steps(&mut schedule, 1..3, interval);
        assert_eq!(poll_cohort_time(&mut schedule, 8000, id, INCOMPLETE), 8000 + expected);
    }
}

#[test]
fn one_step_in_64_has_the_least_timeout() {
    let get_timeout = |step: u64| {
        let mut schedule = build_schedule();
        let id = run_steps(&mut schedule, step - 2..step, 50);
        poll_cohort_time(&mut schedule, 9000, id, INCOMPLETE) - 9000
    };
    assert_eq!([32, 33, 34, 97].map(get_timeout), [200, TIMEOUT, 200, TIMEOUT]);

    let mut schedule = build_schedule();
    let id = run_steps(&mut schedule, 31..33, 50);
    schedule.record_cohort(to_instant(8000), id, 0, true);
    assert!(poll_cohort_time(&mut schedule, 9000, id, INCOMPLETE) > 9190, "the late actors wait");
}

#[test]
fn timeouts_lengthen_the_next_one_only_if_ranks_have_not_prevented_them() {
    for (timeout_steps, expected) in [(4..6, TIMEOUT), (4..7, 240)] {
        let mut schedule = build_schedule();
        for step in 4..7 {
            let (now, is_timeout) = (to_instant(step * 60), timeout_steps.contains(&step));
            schedule.record_cohort(now, get_cohort(step), 0, is_timeout);
        }
        let start = poll_cohort_time(&mut schedule, 9000, get_cohort(7), INCOMPLETE);
        assert_eq!(start, 9000 + expected);
    }
}

/// Runs steps of two layers, of which the second is late in the steps that `is_split`. Returns the
/// steps in which the first layer has waited for the timeout.
fn list_timeouts(step_count: u64, is_split: impl Fn(u64) -> bool) -> Vec<u64> {
    let (mut schedule, mut late_rank) = (build_schedule(), 0);
    let run_step = |step: &u64| {
        let (now, id) = (to_instant(*step), get_cohort(*step));
        let is_timeout = is_split(*step) && late_rank == 0;
        schedule.record_cohort(now, id, 0, is_timeout);
        late_rank = schedule.record_cohort(now, id, late_rank.max(is_timeout.into()), false);
        is_timeout
    };
    (0..step_count).filter(run_step).collect()
}

#[test]
fn ranks_last_longer_only_while_their_timeout_recurs() {
    assert_eq!(list_timeouts(2100, |_| true), [0, 1, 4, 16, 64, 256, 1024, 2048]);
    assert_eq!(list_timeouts(100, |step| step % 5 == 0), Vec::from_iter((0..100).step_by(5)));
    assert_eq!(list_timeouts(100, |step| !(10..80).contains(&step)), [0, 1, 4, 80, 81, 84, 96]);
}

#[test]
fn cohort_with_a_step_rate_starts_in_one_period() {
    let (mut schedule, id) = (build_schedule(), CohortId { period: 100_000, ..COHORT });
    let state = CohortState { deferred_until: 1_100_000, ..INCOMPLETE };
    assert_eq!(poll_cohort_time(&mut schedule, 1010, id, state), 1100);
    assert_eq!(poll_cohort_time(&mut schedule, 1100, id, state), 1100 + TIMEOUT);
}

#[test]
fn record_is_sealed_at_the_end_of_its_round_even_if_other_turns_are_ready() {
    let mut schedule = build_schedule();
    let get_delay = |schedule: &Schedule, time| {
        schedule.get_seal_delay(to_instant(time), SHARD, true, true).as_millis()
    };
    start_step(&mut schedule, 1000, 0);
    assert_eq!(get_delay(&schedule, 1001), 100);
    end_round(&mut schedule, 1002);
    assert_eq!([get_delay(&schedule, 1002), get_delay(&schedule, 1003)], [0, 5]);
}

#[test]
fn next_step_delays_neither_the_write_nor_the_frames_of_the_last_one() {
    let mut schedule = build_schedule();
    start_step(&mut schedule, 1000, 0);
    end_round(&mut schedule, 1002);
    start_step(&mut schedule, 1002, 0);
    assert_eq!(get_write_time(&schedule, 1002, Priority::Record), 1002);
    assert_eq!(poll_transmit_time(&mut schedule, 1003, &[1002]), 1003 + TIMEOUT);
    end_round(&mut schedule, 1004);
    assert_eq!(poll_transmit_time(&mut schedule, 1005, &[1004]), 1005);
}

#[test]
fn timeout_of_a_round_of_timers_starts_at_its_first_commit() {
    let mut schedule = build_schedule();
    schedule.handle_flush(Duration::from_millis(20));
    run_timers(&mut schedule, 1000, 4000);
    end_round(&mut schedule, 1002);
    assert_eq!(poll_transmit_time(&mut schedule, 1020, &[1002]), 1036);
    assert_eq!(poll_transmit_time(&mut schedule, 1024, &[]), 1024);
}

#[test]
fn step_whose_first_commit_is_late_waits_one_timeout_for_the_others() {
    let mut schedule = build_schedule();
    start_step(&mut schedule, 1000, 0);
    end_round(&mut schedule, 1002);
    let commit_starts = [(SHARD, to_instant(1002))].into_iter();
    schedule.poll_transmit_deadline(to_instant(1500), false, commit_starts);
    for time in [1501, 1502, 1501 + TIMEOUT] {
        assert_eq!(poll_transmit_time(&mut schedule, time, &[1002]), 1501 + TIMEOUT);
    }
    assert!(schedule.has_unsent_step_round());
}

#[test]
fn data_does_not_wait_for_a_stalled_commit_of_an_earlier_round() {
    let mut schedule = build_schedule();
    start_step(&mut schedule, 1000, 0);
    end_round(&mut schedule, 1002);
    assert_eq!(poll_transmit_time(&mut schedule, 1006, &[905]), 1006);
}

#[test]
fn data_does_not_wait_for_a_shard_that_has_no_turn_in_its_round() {
    let mut schedule = build_schedule();
    run_timers(&mut schedule, 1000, 10);
    end_round(&mut schedule, 1001);
    let commit_starts = [(ShardId(1), to_instant(999))].into_iter();
    let now = to_instant(1005);
    assert_eq!(schedule.poll_transmit_deadline(now, true, commit_starts), now);
}

#[test]
fn only_a_short_round_takes_the_next_step_and_only_if_its_votes_may_be_complete() {
    let mut schedule = build_schedule();
    start_step(&mut schedule, 1000, 500);
    let should_extend = |(time, count)| schedule.should_extend_round(to_instant(time), count);
    assert_eq!([(1001, 500), (1001, 499), (1100, 500)].map(should_extend), [true, false, false]);
}

#[test]
fn large_round_does_not_take_the_next_step() {
    for (sent_count, expected) in [(5000, true), (37_500, false)] {
        let mut schedule = build_schedule();
        start_step(&mut schedule, 1000, 500);
        record_turn(&mut schedule, sent_count, true);
        assert_eq!(schedule.should_extend_round(to_instant(1001), 500), expected);
    }
}

#[test]
fn records_of_overlapping_steps_belong_to_their_own_rounds() {
    let mut schedule = build_schedule();
    for time in [1000, 1004] {
        start_step(&mut schedule, time, 0);
        end_round(&mut schedule, time + 4);
    }
    start_step(&mut schedule, 1008, 0);
    let ends = [1002, 1004, 1006, 1009].map(|time| schedule.find_step_end(to_instant(time)));
    assert_eq!(ends, [to_instant(1004), to_instant(1004), to_instant(1008), Instant::NEVER]);
}

#[test]
fn write_waits_for_the_records_of_its_round_and_never_with_a_witness_entry() {
    let mut schedule = build_schedule();
    for (time, expected) in [(1000, 1002), (1100, 1116)] {
        run_timers(&mut schedule, time, 50_000);
        assert_eq!(get_write_time(&schedule, time, Priority::Record), time + 16);
        assert_eq!(get_write_time(&schedule, time, Priority::Commit), time);
        end_round(&mut schedule, time + 2);
        assert_eq!(get_write_time(&schedule, time + 2, Priority::Record), expected);
        schedule.handle_record(to_instant(time + 3), ShardId(9), None);
        assert_eq!(get_write_time(&schedule, time + 3, Priority::Record), time + 3);
        schedule.handle_write_started();
    }
}

#[test]
fn last_frames_of_a_round_are_not_deferred() {
    let is_deferring = |schedule: &Schedule, time, received_count| {
        !schedule.get_deferral_time(to_instant(time), received_count).is_zero()
    };
    let mut schedule = build_schedule();
    run_timers(&mut schedule, 1000, 4000);
    end_round(&mut schedule, 1001);
    receive_frames(&mut schedule, 1010, 0..40);
    assert!(!is_deferring(&schedule, 1010, 0));
    run_timers(&mut schedule, 1100, 4000);
    end_round(&mut schedule, 1101);
    receive_frames(&mut schedule, 1110, 0..24);
    assert!(is_deferring(&schedule, 1110, 0) && !is_deferring(&schedule, 2000, 0));
    receive_frames(&mut schedule, 1111, 24..25);
    assert!(!is_deferring(&schedule, 1111, 0));

    // A frame has 100 votes.
    start_step(&mut schedule, 1200, 4000);
    assert!(is_deferring(&schedule, 1210, 2399) && !is_deferring(&schedule, 1210, 2400));
}

#[test]
fn only_a_committed_round_of_steps_bypasses_the_pacer() {
    for is_step in [false, true] {
        let mut schedule = build_schedule();
        match is_step {
            true => start_step(&mut schedule, 1000, 0),
            false => run_timers(&mut schedule, 1000, 4000),
        }
        end_round(&mut schedule, 1001);
        poll_transmit_time(&mut schedule, 1002, &[1001]);
        assert!(!schedule.has_unsent_step_round());
        poll_transmit_time(&mut schedule, 1003, &[]);
        assert_eq!(schedule.has_unsent_step_round(), is_step);
        schedule.handle_transmitted(false);
        assert!(!schedule.has_unsent_step_round());
    }
}
