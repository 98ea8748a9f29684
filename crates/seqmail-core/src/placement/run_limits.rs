//! Which steps and timers may run. Messages and `wake_when_room` timers always may.
//!
//! Tables spread asynchronously, so a step limit is set in three stages: hold all steps, read each
//! type's highest step from a cut, and set limits that are not below it. A node rolls back a turn
//! that its table does not allow when the turn ends, so no step commits after that cut.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::id::GroupId;
use crate::types::Pacing;

/// A number of steps for each actor type.
pub type StepCounts = BTreeMap<GroupId, u64>;

/// The limits of one owner, or those that are in effect. The default allows everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunLimits {
    /// For each actor type, the first step that does not run. A type without an entry runs no step.
    /// `None` allows every step.
    pub step_limits: Option<StepCounts>,
    pub are_timers_held: bool,
}

/// Each sets its own limits, and a turn runs only if all allow it. Stored, so only append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LimitOwner {
    /// The finish of a launch, and the hold of a continued run.
    Launch,
    /// Any client, such as that of the `pause` subcommand.
    Client,
    /// The input hook of a launch.
    Hook,
    /// `launch --snapshot-every`
    Snapshot,
    /// `launch --stop-at-step`
    Stop,
}

/// Part of the table, so it outlasts failovers, pauses and stops. It changes only by
/// compare-and-swap of `version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionedRunLimits {
    pub version: u64,
    pub step_limits: BTreeMap<LimitOwner, StepCounts>,
    pub timer_holders: BTreeSet<LimitOwner>,
}

impl RunLimits {
    pub const NONE: Self = Self { step_limits: None, are_timers_held: false };
    /// Holds every step and timer.
    pub const FROZEN: Self = Self { step_limits: Some(BTreeMap::new()), are_timers_held: true };

    /// `get_step` is called only if there is a limit.
    #[inline]
    pub fn allows_step(&self, group: GroupId, get_step: impl FnOnce() -> u64) -> bool {
        (self.step_limits.as_ref())
            .is_none_or(|limits| limits.get(&group).is_some_and(|limit| get_step() < *limit))
    }

    #[inline]
    pub(crate) fn allows_timer(&self, pacing: Pacing) -> bool {
        !self.are_timers_held || matches!(pacing, Pacing::Recipient(_))
    }
}

impl VersionedRunLimits {
    #[inline]
    pub fn is_unlimited(&self) -> bool {
        self.step_limits.is_empty() && self.timer_holders.is_empty()
    }

    pub fn get_limits(&self, owner: LimitOwner) -> RunLimits {
        RunLimits {
            step_limits: self.step_limits.get(&owner).cloned(),
            are_timers_held: self.timer_holders.contains(&owner),
        }
    }

    /// Returns the limits that are in effect.
    pub fn combine_limits(&self) -> RunLimits {
        let step_limits = self.step_limits.values().cloned().reduce(|left, right| {
            let find_minimum = |(group, limit)| Some((group, *right.get(&group)?.min(&limit)));
            left.into_iter().filter_map(find_minimum).collect()
        });
        RunLimits { step_limits, are_timers_held: !self.timer_holders.is_empty() }
    }

    pub(crate) fn set_limits(&mut self, owner: LimitOwner, limits: &RunLimits) {
        self.version = self.version.wrapping_add(1);
        self.step_limits.remove(&owner);
        self.step_limits.extend(limits.step_limits.clone().map(|limits| (owner, limits)));
        self.timer_holders.remove(&owner);
        self.timer_holders.extend(limits.are_timers_held.then_some(owner));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_of_any_owner_is_in_effect() {
        let build_limits = |entries: &[_], are_timers_held| RunLimits {
            step_limits: Some(entries.iter().copied().collect()),
            are_timers_held,
        };
        let (mut limits, first) = (VersionedRunLimits::default(), [(1, 5), (2, 9), (3, 1)]);
        limits.set_limits(LimitOwner::Snapshot, &build_limits(&first, false));
        limits.set_limits(LimitOwner::Client, &build_limits(&[(1, 7), (2, 8)], true));
        assert_eq!(limits.combine_limits(), build_limits(&[(1, 5), (2, 8)], true));
        limits.set_limits(LimitOwner::Client, &RunLimits::NONE);
        assert_eq!(limits.combine_limits(), build_limits(&first, false));
        limits.set_limits(LimitOwner::Snapshot, &RunLimits::NONE);
        assert_eq!(limits, VersionedRunLimits { version: 4, ..VersionedRunLimits::default() });
    }
}
