//! Decides which shards are *portable*: they move to nodes without a copy in one takeover.
//!
//! A copy of such a shard takes about as long as a standby's delta, and any node can load its states.
//! The table's flag may be outdated, so the incoming primary checks the states again.

use std::time::Duration;

use super::Node;
use super::shards::LocalShard;
use super::state_conversions::build_actor_filter;
use crate::config::Limits;
use crate::id::Slot;
use crate::image::{ActorMut, ShardLog};

/// All nodes check at the same wall time, so that their reports share a table change.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// In units of `Limits::part_bytes`: the largest copy with which a shard becomes portable, and stays so.
const MAX_INITIAL_PART_COUNT: usize = 2;
const MAX_PART_COUNT: usize = 4;

impl Node {
    /// Call once for each tick.
    pub(super) fn check_portability(&mut self) {
        let period = self.wall_time / CHECK_INTERVAL.as_micros() as u64;
        if std::mem::replace(&mut self.portability_period, period) == period {
            return;
        }
        let has_events = build_actor_filter(&self.application, self.state_filter);
        for local in self.shards.iter_mut().filter(|local| local.host.is_some()) {
            local.update_portability(&self.config.limits, &has_events);
        }
    }
}

impl LocalShard {
    /// Call only on the running primary. `has_events` selects the states that may not load on another node.
    pub(super) fn update_portability(
        &mut self,
        limits: &Limits,
        has_events: impl Fn(ActorMut<'_>) -> bool,
    ) {
        let copy = &mut self.replica.copy;
        let was_portable = copy.get_assignment().is_portable();
        let part_count = if was_portable { MAX_PART_COUNT } else { MAX_INITIAL_PART_COUNT };
        self.is_portable = copy.log.image.is_copy_within(limits.part_bytes * part_count)
            && !has_matching_actor(&mut copy.log, has_events);
    }
}

pub(super) fn has_matching_actor(
    log: &mut ShardLog,
    is_match: impl Fn(ActorMut<'_>) -> bool,
) -> bool {
    Slot::iter_range(0..log.image.get_actor_count())
        .any(|slot| is_match(log.image.get_actor_mut(slot)))
}
