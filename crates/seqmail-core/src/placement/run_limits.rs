//! Which steps, timers and blocked senders may run.
//!
//! Tables spread asynchronously, so a step limit is set in three stages: hold all steps, read each
//! type's highest step from a cut, and set limits that are not below it. A node rolls back a turn
//! that its table does not allow when the turn ends, so no step commits after that cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::{ActorId, GroupId};
use crate::types::Pacing;

/// A number of steps for each actor type.
pub type StepCounts = BTreeMap<GroupId, u64>;

/// The limits of one owner, or those that are in effect. The default allows everything.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunLimits {
    /// For each actor type, the first step that does not run. A type without an entry runs no step.
    /// `None` allows every step.
    pub step_limits: Option<StepCounts>,
    /// It does not apply to `wake_when_room` timers, which complete the handling of a message.
    pub are_timers_held: bool,
    /// `None` unless the run is paused.
    pub held_senders: Option<Arc<HeldSenders>>,
}

/// The actors that waited for room at the start of a pause. A failover or a restore resets flow
/// control, and would let them continue for a time that depends on the host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldSenders {
    /// Each actor and recipient whose `wake_when_room` timers do not fire. `None` stands for every
    /// recipient, because a pause of format version 4 has recorded none.
    pub retries: BTreeSet<(ActorId, Option<ActorId>)>,
    /// They handle no message. Each has the sum of the last numbers of its queues from actors, by
    /// which any client can tell that the pause has caused a message to it.
    pub relays: BTreeMap<ActorId, u64>,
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
    #[serde(with = "crate::encoding::arc::map")]
    pub held_senders: BTreeMap<LimitOwner, Arc<HeldSenders>>,
    /// By a random id, the lease of each client that holds all steps while it checks a new limit.
    pub freezes: BTreeMap<u64, Duration>,
    /// The random id of the last `advance_steps` of a client. Two such calls can have one target.
    pub advance_id: u64,
}

impl RunLimits {
    pub const NONE: Self = Self::from_step_limits(None);
    /// Holds every step and timer.
    pub const FROZEN: Self =
        Self { step_limits: Some(BTreeMap::new()), are_timers_held: true, held_senders: None };

    /// Returns limits that hold only steps.
    pub const fn from_step_limits(step_limits: Option<StepCounts>) -> Self {
        Self { step_limits, are_timers_held: false, held_senders: None }
    }

    /// Whether they hold what `FROZEN` holds.
    pub fn is_frozen(&self) -> bool {
        self.are_timers_held && self.step_limits.as_ref().is_some_and(BTreeMap::is_empty)
    }

    /// `get_step` is called only if there is a limit.
    #[inline]
    pub fn allows_step(&self, group: GroupId, get_step: impl FnOnce() -> u64) -> bool {
        (self.step_limits.as_ref())
            .is_none_or(|limits| limits.get(&group).is_some_and(|limit| get_step() < *limit))
    }

    #[inline]
    pub fn allows_messages(&self, actor: ActorId) -> bool {
        self.held_senders.as_ref().is_none_or(|held| !held.relays.contains_key(&actor))
    }

    /// Whether all `wake_when_room` timers of `actor` may fire.
    pub fn allows_retries(&self, actor: ActorId) -> bool {
        let find_next =
            |held: &Arc<HeldSenders>| held.retries.range((actor, None)..).next().copied();
        self.held_senders.as_ref().and_then(find_next).is_none_or(|retry| retry.0 != actor)
    }

    #[inline]
    pub fn allows_retry(&self, actor: ActorId, recipient: ActorId) -> bool {
        self.held_senders.as_ref().is_none_or(|held| !held.has_retry(actor, Some(recipient)))
    }

    #[inline]
    pub(crate) fn allows_timer(&self, actor: ActorId, pacing: Pacing) -> bool {
        match pacing {
            Pacing::Recipient(recipient) => self.allows_retry(actor, recipient),
            _ => !self.are_timers_held,
        }
    }
}

impl HeldSenders {
    pub fn has_retry(&self, actor: ActorId, recipient: Option<ActorId>) -> bool {
        self.retries.contains(&(actor, recipient)) || self.retries.contains(&(actor, None))
    }

    /// Whether it holds all that `other` holds.
    pub fn includes(&self, other: &Self) -> bool {
        other.relays.keys().all(|relay| self.relays.contains_key(relay))
            && other.retries.iter().all(|&(actor, recipient)| self.has_retry(actor, recipient))
    }

    pub fn merge(mut self: Arc<Self>, other: Arc<Self>) -> Arc<Self> {
        if self != other {
            let Self { retries, relays } = Arc::make_mut(&mut self);
            retries.extend(&other.retries);
            relays.extend(&other.relays);
        }
        self
    }
}

impl VersionedRunLimits {
    #[inline]
    pub fn is_unlimited(&self) -> bool {
        self.step_limits.is_empty()
            && self.timer_holders.is_empty()
            && self.held_senders.is_empty()
            && self.freezes.is_empty()
    }

    pub fn get_limits(&self, owner: LimitOwner) -> RunLimits {
        RunLimits {
            step_limits: self.step_limits.get(&owner).cloned(),
            are_timers_held: self.timer_holders.contains(&owner),
            held_senders: self.held_senders.get(&owner).cloned(),
        }
    }

    /// Iterates over the limits of each owner, and that of the freezes.
    pub fn iter_limits(&self) -> impl Iterator<Item = RunLimits> {
        use LimitOwner::{Client, Hook, Launch, Snapshot, Stop};
        let freeze = RunLimits::from_step_limits((!self.freezes.is_empty()).then(StepCounts::new));
        let owners = [Launch, Client, Hook, Snapshot, Stop].into_iter();
        (owners.map(|owner| self.get_limits(owner)).chain([freeze]))
            .filter(|limits| *limits != RunLimits::NONE)
    }

    /// Returns the limits that are in effect.
    pub fn combine_limits(&self) -> RunLimits {
        let step_limits = self.iter_limits().flat_map(|it| it.step_limits).reduce(|left, right| {
            let find_minimum = |(group, limit)| Some((group, *right.get(&group)?.min(&limit)));
            left.into_iter().filter_map(find_minimum).collect()
        });
        RunLimits {
            step_limits,
            are_timers_held: !self.timer_holders.is_empty(),
            held_senders: self.held_senders.values().cloned().reduce(HeldSenders::merge),
        }
    }

    /// Returns a copy in which `owner` has `limits`.
    #[must_use]
    pub fn with_limits(&self, owner: LimitOwner, limits: &RunLimits) -> Self {
        let mut copy = self.clone();
        copy.step_limits.remove(&owner);
        copy.step_limits.extend(limits.step_limits.clone().map(|limits| (owner, limits)));
        copy.timer_holders.remove(&owner);
        copy.timer_holders.extend(limits.are_timers_held.then_some(owner));
        copy.held_senders.remove(&owner);
        copy.held_senders.extend(limits.held_senders.clone().map(|senders| (owner, senders)));
        copy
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
            held_senders: None,
        };
        let (limits, first) = (VersionedRunLimits::default(), [(1, 5), (2, 9), (3, 1)]);
        let limits = limits.with_limits(LimitOwner::Snapshot, &build_limits(&first, false));
        let limits = limits.with_limits(LimitOwner::Client, &build_limits(&[(1, 7), (2, 8)], true));
        assert_eq!(limits.combine_limits(), build_limits(&[(1, 5), (2, 8)], true));
        let mut limits = limits.with_limits(LimitOwner::Client, &RunLimits::NONE);
        assert_eq!(limits.combine_limits(), build_limits(&first, false));
        assert!(limits.with_limits(LimitOwner::Snapshot, &RunLimits::NONE).is_unlimited());
        limits.freezes.insert(1, Duration::ZERO);
        assert_eq!(limits.combine_limits(), build_limits(&[], false));
    }
}
