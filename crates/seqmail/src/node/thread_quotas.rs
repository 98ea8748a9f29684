//! Keeps the hung turns of one actor type from taking the threads of the others.
//!
//! A type may have `QUOTA_FACTOR` threads for each that is still free. So one type gets 16/17 of all,
//! a second 16/17 of the rest, and a type without long turns is not held while any is free.

use std::collections::BTreeMap;

use seqmail_core::id::GroupId;

const QUOTA_FACTOR: usize = 16;

pub(super) struct ThreadQuotas<T> {
    max_thread_count: usize,
    groups: BTreeMap<GroupId, GroupThreads<T>>,
}

struct GroupThreads<T> {
    thread_count: usize,
    held_turns: Vec<T>,
}

impl<T> ThreadQuotas<T> {
    pub fn new(max_thread_count: usize) -> Self {
        Self { max_thread_count, groups: BTreeMap::new() }
    }

    /// Whether any type can be at its quota while `busy_count` threads are in use.
    #[inline]
    pub fn is_binding(&self, busy_count: usize) -> bool {
        busy_count >= self.get_quota(busy_count)
    }

    pub fn is_exhausted(&self, group: GroupId, busy_count: usize) -> bool {
        self.groups
            .get(&group)
            .is_some_and(|it| it.thread_count >= self.get_quota(busy_count).max(1))
    }

    pub fn add_thread(&mut self, group: GroupId) {
        let new_group = || GroupThreads { thread_count: 0, held_turns: Vec::new() };
        self.groups.entry(group).or_insert_with(new_group).thread_count += 1;
    }

    pub fn remove_thread(&mut self, group: GroupId) {
        self.get_group(group).thread_count -= 1;
    }

    /// The quota of `group` must be exhausted.
    pub fn hold_turn(&mut self, group: GroupId, turn: T) {
        self.get_group(group).held_turns.push(turn);
    }

    /// Returns the turns of each type that is down to half its quota. Most may be held again, so an
    /// earlier release would visit all of them for each free thread.
    pub fn release_turns(&mut self, busy_count: usize) -> impl Iterator<Item = T> {
        let max_count = self.get_quota(busy_count) / 2;
        let groups = self.groups.values_mut().filter(move |it| it.thread_count <= max_count);
        groups.flat_map(|group| group.held_turns.drain(..))
    }

    #[inline]
    fn get_quota(&self, busy_count: usize) -> usize {
        QUOTA_FACTOR * self.max_thread_count.saturating_sub(busy_count)
    }

    fn get_group(&mut self, group: GroupId) -> &mut GroupThreads<T> {
        self.groups.get_mut(&group).expect("the group has had a thread")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_hung_type_leaves_threads_and_is_released_by_its_own_turns() {
        let (mut quotas, mut busy_count) = (ThreadQuotas::new(1700), 0);
        for (group, expected) in [(1, 1600), (2, 1695)] {
            while !quotas.is_exhausted(group, busy_count) {
                quotas.add_thread(group);
                busy_count += 1;
            }
            quotas.hold_turn(group, group);
            assert_eq!((busy_count, quotas.is_binding(busy_count)), (expected, true));
        }
        assert_eq!(quotas.release_turns(busy_count).count(), 0);
        (0..95).for_each(|_| quotas.remove_thread(2));
        assert_eq!(Vec::from_iter(quotas.release_turns(1600)), [2]);
    }
}
