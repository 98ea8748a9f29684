//! Holds each step actor that has all its votes until its *cohort* is complete: the node's actors of
//! the same group, layer and step. The node decides when one runs (`node/schedule/steps.rs`).
//!
//! An actor waits only for the members of its own or a lower *rank*. Those that miss the timeout get a
//! higher rank, so a slow actor, or a layer that needs another's votes of the same step, costs one
//! timeout. Actors that run together take their lowest rank, so a split cohort merges again. One that a
//! slow peer keeps apart merges when the ranks expire.

use std::mem;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::ShardHost;
use super::resaves::Resave;
use super::scheduler::TurnState;
use crate::id::{GroupId, Slot, StepNumber};
use crate::image::{ActorImage, ShardLog};
use crate::time::WallTime;

pub(crate) type Rank = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct CohortId {
    pub group: GroupId,
    /// A reducer's layer, and otherwise 0. No reducer waits for one that needs its vote of that step.
    pub layer: u8,
    /// Like `StepProgress::step_period`.
    pub period: u64,
    pub step: StepNumber,
}

/// A cohort's state in one shard or, merged, on the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CohortState {
    /// The lowest of each kind of member, or `Rank::MAX`.
    pub held_rank: Rank,
    pub missing_rank: Rank,
    pub held_count: usize,
    /// The latest end of a period in which a member has run its last step.
    pub deferred_until: WallTime,
}

#[derive(Default)]
pub(crate) struct Cohorts {
    /// Indexed by slot. An actor is a member while it has voters.
    members: Vec<Option<Member>>,
    /// None is empty.
    cohorts: FxHashMap<CohortId, Cohort>,
    /// The cohorts that have got their first held actor since `take_started`.
    started: Vec<CohortId>,
}

#[derive(Clone, Copy)]
struct Member {
    cohort: CohortId,
    rank: Rank,
    state: MemberState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MemberState {
    /// The step before its cohort's may run, and is not recorded. The actor counts as missing, or
    /// with a vote delay the first actors of a round would be the whole next cohort.
    Released,
    Missing,
    Held,
}

#[derive(Default)]
struct Cohort {
    /// By rank. No count is zero.
    missing_counts: SmallVec<[(Rank, usize); 2]>,
    held: Vec<Slot>,
    held_rank: Rank,
    deferred_until: WallTime,
}

impl CohortId {
    pub const MIN: Self = Self { group: 0, layer: 0, period: 0, step: StepNumber::FIRST };

    pub fn get_next(self) -> Self {
        Self { step: self.step.add_count(1_u32), ..self }
    }
}

impl CohortState {
    pub const EMPTY: Self =
        Self { held_rank: Rank::MAX, missing_rank: Rank::MAX, held_count: 0, deferred_until: 0 };

    pub fn merge(self, other: Self) -> Self {
        Self {
            held_rank: self.held_rank.min(other.held_rank),
            missing_rank: self.missing_rank.min(other.missing_rank),
            held_count: self.held_count + other.held_count,
            deferred_until: self.deferred_until.max(other.deferred_until),
        }
    }

    pub fn has_held_actor(self) -> bool {
        self.held_rank < Rank::MAX
    }

    pub fn is_complete(self) -> bool {
        self.missing_rank > self.held_rank
    }
}

impl Cohort {
    #[inline]
    fn add_missing(&mut self, rank: Rank, count: usize) {
        match self.missing_counts.iter_mut().find(|entry| entry.0 == rank) {
            Some(entry) => entry.1 += count,
            None => self.missing_counts.push((rank, count)),
        }
    }

    #[inline]
    fn remove_missing(&mut self, rank: Rank) {
        let index = self.missing_counts.iter().position(|entry| entry.0 == rank);
        let index = index.expect("a member that is not held is counted");
        self.missing_counts[index].1 -= 1;
        if self.missing_counts[index].1 == 0 {
            self.missing_counts.swap_remove(index);
        }
    }
}

impl Cohorts {
    /// Whether any actor of the shard has had voters on this node.
    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn take_started(&mut self) -> Vec<CohortId> {
        mem::take(&mut self.started)
    }

    pub fn get_state(&self, id: CohortId) -> CohortState {
        let Some(cohort) = self.cohorts.get(&id) else { return CohortState::EMPTY };
        let missing_ranks = cohort.missing_counts.iter().map(|(rank, _)| *rank);
        CohortState {
            held_rank: if cohort.held.is_empty() { Rank::MAX } else { cohort.held_rank },
            missing_rank: missing_ranks.min().unwrap_or(Rank::MAX),
            held_count: cohort.held.len(),
            deferred_until: cohort.deferred_until,
        }
    }

    /// Stops the members of cohort `id` with `rank` from waiting for those that are missing now.
    pub fn demote_missing(&mut self, id: CohortId, rank: Rank) {
        let Some(cohort) = self.cohorts.get_mut(&id) else { return };
        for (old_rank, count) in mem::take(&mut cohort.missing_counts) {
            cohort.add_missing(old_rank.max(rank + 1), count);
        }
        for member in self.members.iter_mut().flatten() {
            if member.cohort == id && member.state != MemberState::Held {
                member.rank = member.rank.max(rank + 1);
            }
        }
    }

    /// `id` is the cohort of the actor's next step, if it has voters. `has_run_step` ends a release.
    #[inline]
    fn update_member(&mut self, slot: Slot, id: Option<CohortId>, has_run_step: bool) {
        if let Some(Some(member)) = self.members.get_mut(slot.to_index()) {
            let is_released = member.state == MemberState::Released && !has_run_step;
            if id.map(|id| if is_released { id.get_next() } else { id }) == Some(member.cohort) {
                if has_run_step {
                    member.state = MemberState::Missing;
                }
                return;
            }
        }
        self.move_member(slot, id);
    }

    fn move_member(&mut self, slot: Slot, id: Option<CohortId>) {
        let previous = self.members.get_mut(slot.to_index()).and_then(Option::take);
        if let Some(Member { cohort: previous_id, rank, state }) = previous {
            let cohort = self.cohorts.get_mut(&previous_id).expect("a member has a cohort");
            match state {
                MemberState::Held => cohort.held.retain(|held| *held != slot),
                _ => cohort.remove_missing(rank),
            }
            if cohort.missing_counts.is_empty() && cohort.held.is_empty() {
                self.cohorts.remove(&previous_id);
            }
        }
        let Some(id) = id else { return };
        let rank = previous.map_or(0, |member| member.rank);
        self.members.resize(self.members.len().max(slot.to_index() + 1), None);
        self.members[slot] = Some(Member { cohort: id, rank, state: MemberState::Missing });
        self.cohorts.entry(id).or_default().add_missing(rank, 1);
    }

    fn defer_cohort(&mut self, id: CohortId, until: WallTime) {
        let cohort = self.cohorts.get_mut(&id).expect("a member has a cohort");
        cohort.deferred_until = cohort.deferred_until.max(until);
    }

    /// Call when the next step of the actor in `slot` is ready. Returns false if it may run.
    #[inline]
    fn try_hold(&mut self, slot: Slot) -> bool {
        let Some(Some(member)) = self.members.get_mut(slot.to_index()) else { return false };
        if member.state == MemberState::Missing {
            member.state = MemberState::Held;
            let cohort = self.cohorts.get_mut(&member.cohort).expect("a member has a cohort");
            if cohort.held.is_empty() {
                self.started.push(member.cohort);
                cohort.held_rank = member.rank;
            }
            cohort.held_rank = cohort.held_rank.min(member.rank);
            cohort.remove_missing(member.rank);
            cohort.held.push(slot);
        }
        member.state == MemberState::Held
    }

    /// Moves the held actors of cohort `id` to the next one with `rank`, and returns them in slot order.
    /// The others do not wait for one that `is_slow`.
    fn release_held(
        &mut self,
        id: CohortId,
        rank: Rank,
        is_slow: impl Fn(Slot) -> bool,
    ) -> Vec<Slot> {
        let Some(cohort) = self.cohorts.get_mut(&id) else { return Vec::new() };
        let mut slots = mem::take(&mut cohort.held);
        if cohort.missing_counts.is_empty() {
            self.cohorts.remove(&id);
        }
        slots.sort_unstable();
        if slots.is_empty() {
            return slots;
        }
        let id = id.get_next();
        let next = self.cohorts.entry(id).or_default();
        for &slot in &slots {
            let rank = rank.max(is_slow(slot).into());
            self.members[slot] = Some(Member { cohort: id, rank, state: MemberState::Released });
            next.add_missing(rank, 1);
        }
        slots
    }
}

impl ShardHost {
    /// Returns the next actor of the run queue, after holding those that have only a step to run.
    #[inline]
    pub(super) fn pop_ready_actor(&mut self, log: &ShardLog) -> Option<Slot> {
        loop {
            let slot = self.scheduler.pop_ready_actor(&self.runtimes)?;
            if self.try_hold_step(slot, log) {
                self.runtimes[slot].schedule.state = TurnState::Idle;
            } else if !self.try_await_discarded_turn(slot) {
                return Some(slot);
            }
        }
    }

    /// Queues an idle actor that has a runnable message, unless its cohort holds it.
    #[inline(always)]
    pub(super) fn wake_runnable_actor(&mut self, slot: Slot, log: &ShardLog) {
        let runtime = &mut self.runtimes[slot];
        if runtime.schedule.state == TurnState::Idle
            && runtime.has_runnable_message(log.image.get_actor(slot))
            && !self.try_hold_step(slot, log)
        {
            self.scheduler.wake_actor(slot, &mut self.runtimes[slot].schedule);
        }
    }

    /// Call when the primary starts, and after each recorded turn of a step actor.
    #[inline]
    pub(super) fn update_cohort(&mut self, slot: Slot, has_run_step: bool, log: &ShardLog) {
        let Some(step) = &self.runtimes[slot].step else { return };
        let id = find_cohort(log.image.get_actor(slot), step.layer);
        self.cohorts.update_member(slot, id, has_run_step);
        if let Some((id, until)) = id.zip(step.deferred_until).filter(|_| has_run_step) {
            self.cohorts.defer_cohort(id, until);
        }
    }

    /// Makes the held actors of cohort `id` a part of the round, and gives them `rank` in the step after
    /// it. Returns the least number of deliveries that the awaited ones must yet accept for that step.
    pub fn release_cohort(&mut self, id: CohortId, rank: Rank, log: &ShardLog) -> usize {
        let mut missing_count = 0;
        let slots =
            self.cohorts.release_held(id, rank, |slot| self.runtimes[slot].schedule.is_straggler());
        for &slot in &slots {
            let runtime = &mut self.runtimes[slot];
            if !runtime.schedule.is_straggler() {
                // With a vote delay, fast voters are further ahead, which makes up for no missing vote.
                let vote_count = runtime.inputs.get_counts().message_count
                    - runtime.inputs.get_planes().count_deep_votes();
                missing_count +=
                    (2 * log.image.get_actor(slot).voters.len()).saturating_sub(vote_count);
            }
            self.scheduler.wake_actor(slot, &mut runtime.schedule);
        }
        if !slots.is_empty() {
            self.scheduler.extend_round();
        }
        missing_count
    }

    /// Returns true if the actor has only a step to run, and its cohort now holds it.
    #[inline]
    fn try_hold_step(&mut self, slot: Slot, log: &ShardLog) -> bool {
        let runtime = &mut self.runtimes[slot];
        let Some(step) = &mut runtime.step else { return false };
        let has_other_work = step.has_ordinary_message()
            || step.scan.is_due
            || runtime.schedule.is_timer_due
            || runtime.schedule.is_save_due
            || runtime.schedule.resave != Resave::None;
        !has_other_work
            && step.has_all_votes(&runtime.inputs, log.image.get_actor(slot))
            && self.cohorts.try_hold(slot)
    }
}

#[inline]
fn find_cohort(actor: &ActorImage, layer: u8) -> Option<CohortId> {
    let progress = actor.get_step_progress().filter(|_| !actor.voters.is_empty())?;
    let step = StepNumber(progress.next_step);
    Some(CohortId { group: actor.id.group, layer, period: progress.step_period, step })
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: CohortId = CohortId { group: 1, layer: 0, period: 0, step: StepNumber(1) };

    fn build_three_members() -> Cohorts {
        let mut cohorts = Cohorts::default();
        (0..3).for_each(|slot| cohorts.update_member(Slot(slot), Some(FIRST), false));
        cohorts
    }

    /// Returns whether cohort `id` is complete after each of `slots` has become ready.
    fn hold_actors(cohorts: &mut Cohorts, id: CohortId, slots: &[u32]) -> Vec<bool> {
        let hold_actor = |slot: &u32| {
            assert!(cohorts.try_hold(Slot(*slot)));
            cohorts.get_state(id).is_complete()
        };
        slots.iter().map(hold_actor).collect()
    }

    fn run_held_actors(cohorts: &mut Cohorts, id: CohortId) -> Vec<u32> {
        let slots = cohorts.release_held(id, cohorts.get_state(id).held_rank, |_| false);
        for &slot in &slots {
            assert!(!cohorts.try_hold(slot));
            cohorts.update_member(slot, Some(id.get_next()), true);
        }
        slots.into_iter().map(|slot| slot.0).collect()
    }

    /// Slot 0 has run step 1 after a timeout, and then the others have.
    fn build_split_cohort() -> Cohorts {
        let mut cohorts = build_three_members();
        hold_actors(&mut cohorts, FIRST, &[0]);
        cohorts.demote_missing(FIRST, 0);
        assert_eq!(run_held_actors(&mut cohorts, FIRST), [0]);
        assert_eq!(hold_actors(&mut cohorts, FIRST, &[1, 2]), [false, true]);
        assert_eq!(run_held_actors(&mut cohorts, FIRST), [1, 2]);
        cohorts
    }

    #[test]
    fn cohort_is_complete_once_each_member_is_held_and_runs_in_slot_order() {
        let mut cohorts = build_three_members();
        assert_eq!(hold_actors(&mut cohorts, FIRST, &[2, 0, 2, 1]), [false, false, false, true]);
        assert!(!cohorts.try_hold(Slot(3)), "an actor without voters is no member");
        assert_eq!(cohorts.take_started(), [FIRST]);
        assert_eq!(run_held_actors(&mut cohorts, FIRST), [0, 1, 2]);
        assert_eq!(Vec::from_iter(cohorts.cohorts.keys()), [&FIRST.get_next()]);
    }

    #[test]
    fn next_cohort_waits_for_the_actors_that_have_yet_to_run_the_released_step() {
        let (mut cohorts, second) = (build_three_members(), FIRST.get_next());
        hold_actors(&mut cohorts, FIRST, &[0, 1, 2]);
        cohorts.release_held(FIRST, 0, |_| false);
        cohorts.update_member(Slot(1), Some(FIRST), false);
        assert!(!cohorts.try_hold(Slot(1)), "another turn does not end the release");
        cohorts.update_member(Slot(0), Some(second), true);
        assert_eq!(hold_actors(&mut cohorts, second, &[0]), [false]);
    }

    #[test]
    fn member_with_slow_turns_is_not_awaited() {
        let (mut cohorts, second) = (build_three_members(), FIRST.get_next());
        hold_actors(&mut cohorts, FIRST, &[0, 1, 2]);
        cohorts.release_held(FIRST, 0, |slot| slot == Slot(2));
        (0..2).for_each(|slot| cohorts.update_member(Slot(slot), Some(second), true));
        assert_eq!(hold_actors(&mut cohorts, second, &[0, 1]), [false, true]);
    }

    #[test]
    fn members_that_stay_late_cost_one_timeout_until_the_ranks_expire() {
        let (mut cohorts, mut id) = (build_split_cohort(), FIRST);
        for _ in 0..5 {
            id = id.get_next();
            assert_eq!(hold_actors(&mut cohorts, id, &[0]), [true]);
            run_held_actors(&mut cohorts, id);
            assert_eq!(hold_actors(&mut cohorts, id, &[2, 1]), [false, true]);
            run_held_actors(&mut cohorts, id);
        }
        id = id.get_next();
        for slots in [&[0][..], &[1, 2]] {
            hold_actors(&mut cohorts, id, slots);
            for slot in cohorts.release_held(id, 0, |_| false) {
                cohorts.update_member(slot, Some(id.get_next()), true);
            }
        }
        assert_eq!(hold_actors(&mut cohorts, id.get_next(), &[0, 1, 2]), [false, false, true]);
    }

    #[test]
    fn late_members_that_are_on_time_once_are_awaited_again() {
        let (mut cohorts, second) = (build_split_cohort(), FIRST.get_next());
        assert_eq!(hold_actors(&mut cohorts, second, &[1, 2, 0]), [false, false, true]);
        assert_eq!(run_held_actors(&mut cohorts, second), [0, 1, 2]);
        assert_eq!(hold_actors(&mut cohorts, second.get_next(), &[0, 1, 2]), [false, false, true]);
    }

    #[test]
    fn member_leaves_its_cohort_when_it_skips_steps_or_loses_its_voters() {
        let (mut cohorts, later) = (build_three_members(), FIRST.get_next().get_next());
        cohorts.try_hold(Slot(0));
        cohorts.update_member(Slot(0), Some(later), false);
        (1..3).for_each(|slot| cohorts.update_member(Slot(slot), None, false));
        assert_eq!(Vec::from_iter(cohorts.cohorts.keys()), [&later]);
    }
}
