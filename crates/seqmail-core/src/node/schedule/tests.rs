//! The waits of a whole round. The submodules test each wait by itself.

use super::*;
use crate::id::StepNumber;

const COHORT: CohortId = CohortId { group: 1, step: StepNumber(1) };

pub(super) fn to_instant(milliseconds: u64) -> Instant {
    Instant(milliseconds * 1000)
}

/// Returns the schedule, at 1 s, of a node that has had `delivery_count` deliveries from 8 peers.
fn build_schedule(delivery_count: u64) -> CommitSchedule {
    let (mut schedule, now) = (CommitSchedule::default(), to_instant(1000));
    (0..8).for_each(|peer| schedule.handle_data(now, NodeId(peer)));
    schedule.handle_tick(now, delivery_count, &Limits::default());
    schedule.handle_arrivals_released(now);
    schedule
}

fn fire_timers(schedule: &mut CommitSchedule, milliseconds: u64) {
    schedule.handle_timers_fired(Now { monotonic: to_instant(milliseconds), wall: 0 }, 1);
}

/// `commit_starts` and the result are in milliseconds.
fn poll_transmit_time(schedule: &mut CommitSchedule, now: u64, commit_starts: &[u64]) -> u64 {
    let commit_starts = commit_starts.iter().copied().map(to_instant);
    (schedule.poll_transmit_deadline(to_instant(now), commit_starts).0 / 1000).max(now)
}

#[test]
fn quiet_node_waits_at_no_stage() {
    let (mut schedule, now) = (build_schedule(1000), to_instant(1010));
    schedule.handle_data(now, NodeId(0));
    assert_eq!(schedule.get_arrival_deadline(Duration::from_millis(50)), now);
    fire_timers(&mut schedule, 1010);
    assert!(schedule.get_timer_start() <= now && schedule.get_step_timeout(now).is_zero());
    assert!(schedule.get_seal_delay(true, false).is_zero());
    for priority in [Priority::Background, Priority::Commit] {
        assert!(schedule.get_write_deadline(priority, now, true) <= now);
    }
    assert_eq!(poll_transmit_time(&mut schedule, 1010, &[1009]), 1010);
}

#[test]
fn data_waits_for_the_turns_and_commits_of_its_round_and_not_for_later_ones() {
    let mut schedule = build_schedule(1_000_000);
    fire_timers(&mut schedule, 1000);
    assert_eq!(poll_transmit_time(&mut schedule, 1002, &[]), 1018);
    schedule.handle_flush(to_instant(1005), false);
    assert_eq!(poll_transmit_time(&mut schedule, 1006, &[1005]), 1018);
    assert_eq!(poll_transmit_time(&mut schedule, 1008, &[1007]), 1008);
}

#[test]
fn data_does_not_wait_for_a_stalled_commit() {
    let mut schedule = build_schedule(1_000_000);
    assert_eq!(poll_transmit_time(&mut schedule, 1000, &[905]), 1005);
    assert_eq!(poll_transmit_time(&mut schedule, 1006, &[905]), 1006);
}

#[test]
fn complete_cohort_starts_a_round_whose_write_waits_for_its_turns() {
    let (mut schedule, now) = (build_schedule(1_000_000), to_instant(1000));
    let timeout = schedule.get_step_timeout(now);
    schedule.add_cohort(now, COHORT);
    assert_eq!(schedule.take_due_cohorts(now, timeout, |_| true), []);
    assert_eq!(schedule.get_step_deadline(), to_instant(1024));
    assert_eq!(schedule.take_due_cohorts(now, timeout, |_| false), [COHORT]);
    assert_eq!(schedule.get_write_deadline(Priority::Commit, now, true), to_instant(1016));
    assert!(schedule.get_write_deadline(Priority::Commit, now, false) <= now);
    assert_eq!(schedule.get_write_deadline(Priority::Immediate, now, true), now);
}
