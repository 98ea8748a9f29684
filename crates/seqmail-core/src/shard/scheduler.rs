//! Decides which actor runs next, when its timers fire and when its receipts are recorded.

use std::collections::VecDeque;
use std::time::Duration;

use super::ActorRuntime;
use super::resaves::Resave;
use super::timer_queue::TimerQueue;
use crate::id::{ActorId, Slot};
use crate::image::TimerSet;
use crate::prefetch::prefetch;
use crate::time::{Instant, WallTime};

const TIMER_PREFETCH_DISTANCE: usize = 12;
/// The timer queue is rebuilt once it has this many entries beyond two for each actor.
const MAX_SPARE_TIMER_COUNT: usize = 64;
/// How long a round waits for its last turns, once all have started. An actor whose last turn took
/// longer is not awaited.
const MAX_STRAGGLER_WAIT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Scheduler {
    run_queue: VecDeque<Slot>,
    /// The actors that have left `run_queue`, and that number once it has none of the round's.
    popped_count: usize,
    round_end_count: usize,
    /// Includes each actor whose turn of the round is running.
    started: Vec<Slot>,
    /// Since when only running turns have been left of the round.
    straggling_since: Option<Instant>,
    /// An entry is stale unless it equals the actor's `watched_due`.
    timers: TimerQueue,
    /// Actors whose next timer was due before their last turn ended.
    late: Vec<Slot>,
    /// Actors by the time of their oldest unrecorded receipt. An entry is stale unless it equals
    /// the actor's `unrecorded_since`.
    unrecorded: VecDeque<(Instant, Slot)>,
}

/// The scheduling state of one actor.
#[derive(Default)]
#[repr(C)]
pub(super) struct Schedule {
    pub state: TurnState,
    pub is_timer_due: bool,
    /// The next turn must be recorded, even if it only saves.
    pub is_save_due: bool,
    /// Unlike `is_save_due`, it outlasts a rollback and a turn that was already running.
    pub resave: Resave,
    /// Timers and messages alternate, so that neither starves.
    pub was_timer_turn: bool,
    /// The last batch left messages waiting: it ran long, or had the maximum length.
    pub is_behind: bool,
    pub is_waiting_for_room: bool,
    /// The actor's ordinary messages wait for room.
    pub has_blocked_messages: bool,
    is_late: bool,
    was_slow_turn: bool,
    /// The bit length of the size of the last recorded turn's outputs, if the actor is batched.
    pub output_bit_length: u8,
    /// A copy, so that starting a turn does not touch the actor's image.
    pub id: ActorId,
    pub unrecorded_since: Option<Instant>,
    watched_due: Option<WallTime>,
    /// When the last turn started.
    pub started_at: WallTime,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum TurnState {
    #[default]
    Idle,
    Queued,
    Running,
    Suspended,
}

impl Schedule {
    pub fn new(id: ActorId) -> Self {
        Self { id, ..Self::default() }
    }

    #[inline]
    pub fn finish_turn(&mut self, now: WallTime) {
        self.state = TurnState::Idle;
        self.was_slow_turn =
            Duration::from_micros(now.saturating_sub(self.started_at)) > MAX_STRAGGLER_WAIT;
    }

    /// Whether a round would end without the actor's turn, if that is like its last one.
    #[inline]
    pub fn is_straggler(&self) -> bool {
        self.was_slow_turn
    }
}

impl Scheduler {
    #[inline]
    pub fn has_ready_actor(&self) -> bool {
        !self.run_queue.is_empty()
    }

    pub fn count_ready_actors(&self) -> usize {
        self.run_queue.len()
    }

    #[inline]
    pub fn pop_ready_actor(&mut self, runtimes: &[ActorRuntime]) -> Option<Slot> {
        let slot = self.run_queue.pop_front()?;
        if self.popped_count < self.round_end_count && !runtimes[slot].schedule.is_straggler() {
            self.remove_finished_turns(runtimes);
            self.started.push(slot);
        }
        self.popped_count += 1;
        Some(slot)
    }

    /// Makes all queued actors a part of the round.
    pub fn extend_round(&mut self) {
        self.round_end_count = self.popped_count + self.run_queue.len();
        self.straggling_since = None;
    }

    pub fn poll_round_end(&mut self, now: Instant, runtimes: &[ActorRuntime]) -> Instant {
        if self.popped_count < self.round_end_count {
            return Instant::NEVER;
        }
        self.remove_finished_turns(runtimes);
        let end = *self.straggling_since.get_or_insert(now) + MAX_STRAGGLER_WAIT;
        if end <= now {
            self.started.clear();
        }
        if self.started.is_empty() { now } else { end }
    }

    /// Looks only at the last entries, which suffices to tell whether any turn is running.
    #[inline]
    fn remove_finished_turns(&mut self, runtimes: &[ActorRuntime]) {
        let is_finished = |slot: &mut Slot| runtimes[*slot].schedule.state != TurnState::Running;
        while self.started.pop_if(is_finished).is_some() {}
    }

    /// Undoes the calls of `pop_ready_actor` that have returned `slots`.
    pub fn restore_ready_actors(&mut self, slots: &[Slot]) {
        slots.iter().rev().for_each(|slot| self.run_queue.push_front(*slot));
        self.popped_count -= slots.len();
    }

    /// Returns the actor that runs `distance` turns after the next one.
    #[inline]
    pub fn peek_ready_actor(&self, distance: usize) -> Option<Slot> {
        self.run_queue.get(distance).copied()
    }

    /// Puts the actors after the first `start` in memory order.
    pub fn sort_ready_actors(&mut self, start: usize) {
        if self.run_queue.len() > start {
            self.run_queue.make_contiguous()[start..].sort_unstable();
        }
    }

    pub fn get_next_timer(&self) -> Option<WallTime> {
        self.timers.get_next_due()
    }

    #[inline(always)]
    pub fn wake_actor(&mut self, slot: Slot, schedule: &mut Schedule) {
        if schedule.state == TurnState::Idle {
            schedule.state = TurnState::Queued;
            self.run_queue.push_back(slot);
        }
    }

    /// Makes sure that the actor is looked at no later than its earliest timer.
    pub fn watch_timers(&mut self, slot: Slot, schedule: &mut Schedule, timers: &TimerSet) {
        self.watch_due_time(slot, schedule, timers.find_next_due(0));
    }

    pub fn watch_due_time(&mut self, slot: Slot, schedule: &mut Schedule, due: Option<WallTime>) {
        if let Some(due) = due
            && schedule.watched_due.is_none_or(|watched| due < watched)
        {
            schedule.watched_due = Some(due);
            self.timers.push(due, slot);
        }
    }

    /// Returns the number of actors with a due timer, also those that messages have queued already. If a
    /// timer has been replaced, its turn does nothing.
    pub fn wake_due_timers(&mut self, now: WallTime, runtimes: &mut [ActorRuntime]) -> usize {
        self.remove_stale_timers(runtimes);
        let (queued_count, mut due_count) = (self.run_queue.len(), 0);
        while let Some((due, slot)) = self.timers.pop_due(now) {
            if let Some(next) = self.timers.peek_slot(TIMER_PREFETCH_DISTANCE) {
                prefetch(&runtimes[next].schedule);
            }
            let schedule = &mut runtimes[slot].schedule;
            if schedule.watched_due.take_if(|watched| *watched == due).is_some() {
                schedule.is_timer_due = true;
                self.wake_actor(slot, schedule);
                due_count += 1;
            }
        }
        self.sort_ready_actors(queued_count);
        if due_count > 0 {
            self.extend_round();
        }
        due_count
    }

    /// A distant timer gets another entry after each earlier timer of its actor.
    fn remove_stale_timers(&mut self, runtimes: &[ActorRuntime]) {
        if self.timers.get_length() > 2 * runtimes.len() + MAX_SPARE_TIMER_COUNT {
            self.timers = TimerQueue::default();
            for (slot, runtime) in Slot::enumerate(runtimes) {
                runtime
                    .schedule
                    .watched_due
                    .into_iter()
                    .for_each(|due| self.timers.push(due, slot));
            }
        }
    }

    pub fn has_late_actor(&self) -> bool {
        !self.late.is_empty()
    }

    pub fn push_late_actor(&mut self, slot: Slot, schedule: &mut Schedule) {
        if !std::mem::replace(&mut schedule.is_late, true) {
            self.late.push(slot);
        }
    }

    pub fn wake_late_actors(&mut self, runtimes: &mut [ActorRuntime]) {
        for slot in std::mem::take(&mut self.late) {
            let schedule = &mut runtimes[slot].schedule;
            (schedule.is_late, schedule.is_timer_due) = (false, true);
            self.wake_actor(slot, schedule);
        }
    }

    #[inline]
    pub fn watch_receipts(&mut self, now: Instant, slot: Slot, schedule: &mut Schedule) {
        if schedule.unrecorded_since.is_none() {
            schedule.unrecorded_since = Some(now);
            self.unrecorded.push_back((now, slot));
        }
    }

    /// Schedules a save of each actor that has had an unrecorded receipt since `cutoff` or earlier.
    pub fn wake_unrecorded(&mut self, cutoff: Instant, runtimes: &mut [ActorRuntime]) {
        let queued_count = self.run_queue.len();
        while let Some(&(since, slot)) = self.unrecorded.front()
            && since <= cutoff
        {
            self.unrecorded.pop_front();
            let schedule = &mut runtimes[slot].schedule;
            if schedule.unrecorded_since == Some(since) {
                schedule.is_save_due = true;
                self.wake_actor(slot, schedule);
            }
        }
        self.sort_ready_actors(queued_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timer_of_an_actor_that_is_queued_already_is_part_of_the_round() {
        let (mut scheduler, mut runtimes) = (Scheduler::default(), [ActorRuntime::default()]);
        scheduler.watch_due_time(Slot(0), &mut runtimes[0].schedule, Some(5));
        scheduler.wake_actor(Slot(0), &mut runtimes[0].schedule);
        assert_eq!(scheduler.wake_due_timers(5, &mut runtimes), 1);
        assert_eq!(scheduler.poll_round_end(Instant(5), &runtimes), Instant::NEVER);
    }

    #[test]
    fn short_timers_leave_no_entries_of_a_distant_one() {
        const DISTANT_DUE: WallTime = 1 << 40;
        let (mut scheduler, mut runtimes) = (Scheduler::default(), [ActorRuntime::default()]);
        for now in 1..10_000 {
            scheduler.watch_due_time(Slot(0), &mut runtimes[0].schedule, Some(DISTANT_DUE));
            scheduler.watch_due_time(Slot(0), &mut runtimes[0].schedule, Some(now));
            assert_eq!(scheduler.wake_due_timers(now, &mut runtimes), 1);
            assert_eq!(scheduler.pop_ready_actor(&runtimes), Some(Slot(0)));
            runtimes[0].schedule.state = TurnState::Idle;
            assert!(scheduler.timers.get_length() < 100);
        }
        scheduler.watch_due_time(Slot(0), &mut runtimes[0].schedule, Some(DISTANT_DUE));
        assert_eq!(scheduler.wake_due_timers(DISTANT_DUE, &mut runtimes), 1);
    }
}
