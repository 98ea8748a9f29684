//! Which steps and timers may run. Messages and `wake_when_room` timers always may.
//!
//! Tables spread asynchronously, so a step limit is set in three stages: hold all steps, read each
//! type's highest step from a cut, and set limits that are not below it. A node rolls back a turn
//! that its table does not allow when the turn ends, so no step commits after that cut.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::id::GroupId;
use crate::types::Pacing;

/// Part of the table, so it outlasts failovers, pauses and stops. The default allows everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunLimits {
    /// For each actor type, the first step that does not run. A type without an entry runs no step.
    /// `None` allows every step.
    pub step_limits: Option<BTreeMap<GroupId, u64>>,
    pub are_timers_held: bool,
}

/// The limits change only by compare-and-swap of `version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionedRunLimits {
    pub version: u64,
    pub value: RunLimits,
}

impl RunLimits {
    pub const NONE: Self = Self { step_limits: None, are_timers_held: false };
    /// Holds every step and timer.
    pub const FROZEN: Self = Self { step_limits: Some(BTreeMap::new()), are_timers_held: true };

    #[inline]
    pub fn is_unlimited(&self) -> bool {
        self.step_limits.is_none() && !self.are_timers_held
    }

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
