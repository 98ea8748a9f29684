//! Holds ready step actors until the rest of their *cohort* is ready: the actors of one group whose
//! next step has the same number. The node decides when to release one (`node/schedule/steps.rs`).
//!
//! A cohort that runs in one pass needs one record for each shard and one frame for each link.

use std::collections::hash_map::Entry;
use std::mem;

use rustc_hash::FxHashMap;

use super::ShardHost;
use super::scheduler::TurnState;
use crate::id::{GroupId, Slot, StepNumber};
use crate::image::ShardLog;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct CohortId {
    pub group: GroupId,
    pub step: StepNumber,
}

#[derive(Default)]
pub(crate) struct StepCohorts {
    is_holding: bool,
    /// Indexed by slot. An actor is in no cohort before its first step here, and after a release.
    members: Vec<Option<Member>>,
    /// None is empty.
    cohorts: FxHashMap<CohortId, Cohort>,
    /// The cohorts that have got their first held actor since `take_started`.
    started: Vec<CohortId>,
}

#[derive(Clone, Copy)]
struct Member {
    cohort: CohortId,
    is_held: bool,
}

#[derive(Default)]
struct Cohort {
    missing_count: usize,
    held: Vec<Slot>,
}

impl StepCohorts {
    /// While `is_holding` is false, no further actor is held.
    pub fn set_holding(&mut self, is_holding: bool) {
        self.is_holding = is_holding;
    }

    /// Whether any actor of the shard has run a step on this node.
    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn take_started(&mut self) -> Vec<CohortId> {
        mem::take(&mut self.started)
    }

    /// Whether an actor of cohort `id` is not ready.
    pub fn has_missing_actor(&self, id: CohortId) -> bool {
        self.cohorts.get(&id).is_some_and(|cohort| cohort.missing_count > 0)
    }

    /// Call after each step of the actor in `slot`, with the cohort of its next step.
    fn join_cohort(&mut self, slot: Slot, id: CohortId) {
        if self.members.len() <= slot.to_index() {
            self.members.resize(slot.to_index() + 1, None);
        }
        let member = Member { cohort: id, is_held: false };
        if let Some(previous) = self.members[slot].replace(member)
            && let Entry::Occupied(mut entry) = self.cohorts.entry(previous.cohort)
        {
            let cohort = entry.get_mut();
            match previous.is_held {
                true => cohort.held.retain(|held| *held != slot),
                false => cohort.missing_count -= 1,
            }
            if cohort.missing_count == 0 && cohort.held.is_empty() {
                entry.remove();
            }
        }
        self.cohorts.entry(id).or_default().missing_count += 1;
    }

    /// Call when the next step of the actor in `slot` is ready. Returns false if it may run.
    fn try_hold(&mut self, slot: Slot) -> bool {
        let Some(Some(member)) = self.members.get_mut(slot.to_index()) else { return false };
        if self.is_holding && !mem::replace(&mut member.is_held, true) {
            let cohort = self.cohorts.get_mut(&member.cohort).expect("a member has a cohort");
            self.started.extend(cohort.held.is_empty().then_some(member.cohort));
            cohort.missing_count -= 1;
            cohort.held.push(slot);
        }
        member.is_held
    }

    /// Returns the held actors of cohort `id`, in slot order. Those that are not ready stay in it.
    fn release_cohort(&mut self, id: CohortId) -> Vec<Slot> {
        let Entry::Occupied(mut entry) = self.cohorts.entry(id) else { return Vec::new() };
        let mut slots = mem::take(&mut entry.get_mut().held);
        if entry.get().missing_count == 0 {
            entry.remove();
        }
        slots.sort_unstable();
        slots.iter().for_each(|slot| self.members[*slot] = None);
        slots
    }
}

impl ShardHost {
    /// Returns the next actor of the run queue, after holding those that have only a step to run.
    #[inline]
    pub(super) fn pop_ready_actor(&mut self, log: &ShardLog) -> Option<Slot> {
        loop {
            let slot = self.scheduler.pop_ready_actor()?;
            if !self.try_hold_step(slot, log) {
                return Some(slot);
            }
            self.runtimes[slot].schedule.state = TurnState::Idle;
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

    /// Returns true if the actor has only a step to run, and its cohort now holds it.
    #[inline]
    fn try_hold_step(&mut self, slot: Slot, log: &ShardLog) -> bool {
        let runtime = &mut self.runtimes[slot];
        let Some(step) = &mut runtime.step else { return false };
        let has_other_work = step.has_ordinary_message()
            || step.scan.is_due
            || runtime.schedule.is_timer_due
            || runtime.schedule.is_save_due;
        !has_other_work
            && step.has_all_votes(log.image.get_actor(slot))
            && self.step_cohorts.try_hold(slot)
    }

    /// Call after a step of the actor in `slot` is recorded.
    #[inline]
    pub(super) fn join_next_cohort(&mut self, slot: Slot, log: &ShardLog) {
        let actor = log.image.get_actor(slot);
        let id = CohortId { group: actor.id.group, step: actor.estimate_next_step() };
        self.step_cohorts.join_cohort(slot, id);
    }

    /// Queues the held actors of cohort `id`.
    pub fn release_cohort(&mut self, id: CohortId) {
        for slot in self.step_cohorts.release_cohort(id) {
            self.scheduler.wake_actor(slot, &mut self.runtimes[slot].schedule);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: CohortId = CohortId { group: 1, step: StepNumber(1) };
    const SECOND: CohortId = CohortId { group: 1, step: StepNumber(2) };

    fn build_three_members() -> StepCohorts {
        let mut cohorts = StepCohorts::default();
        cohorts.set_holding(true);
        (0..3).map(Slot).for_each(|slot| cohorts.join_cohort(slot, FIRST));
        cohorts
    }

    #[test]
    fn cohort_is_complete_once_each_member_is_held_and_is_released_in_slot_order() {
        let mut cohorts = build_three_members();
        for slot in [2, 0, 2].map(Slot) {
            assert!(cohorts.try_hold(slot) && cohorts.has_missing_actor(FIRST));
        }
        assert!(cohorts.try_hold(Slot(1)) && !cohorts.has_missing_actor(FIRST));
        assert!(!cohorts.try_hold(Slot(3)), "an actor's first step is not held");
        assert_eq!(cohorts.take_started(), [FIRST]);
        assert_eq!(cohorts.release_cohort(FIRST), [0, 1, 2].map(Slot));
        assert!(!cohorts.try_hold(Slot(0)) && cohorts.cohorts.is_empty());
    }

    #[test]
    fn late_members_form_a_cohort_of_their_own_and_then_rejoin_the_others() {
        let mut cohorts = build_three_members();
        cohorts.try_hold(Slot(0));
        assert_eq!(cohorts.release_cohort(FIRST), [Slot(0)]);
        cohorts.join_cohort(Slot(0), SECOND);
        assert!(
            cohorts.try_hold(Slot(1))
                && cohorts.try_hold(Slot(2))
                && !cohorts.has_missing_actor(FIRST)
        );
        assert_eq!(cohorts.take_started(), [FIRST, FIRST]);
        cohorts
            .release_cohort(FIRST)
            .into_iter()
            .for_each(|slot| cohorts.join_cohort(slot, SECOND));
        assert_eq!(cohorts.cohorts[&SECOND].missing_count, 3);
    }

    #[test]
    fn member_that_steps_without_a_release_leaves_its_cohort() {
        let mut cohorts = build_three_members();
        cohorts.try_hold(Slot(0));
        cohorts.set_holding(false);
        assert!(cohorts.try_hold(Slot(0)) && !cohorts.try_hold(Slot(1)));
        (0..3).map(Slot).for_each(|slot| cohorts.join_cohort(slot, SECOND));
        assert_eq!(Vec::from_iter(cohorts.cohorts.keys()), [&SECOND]);
    }
}
