//! Decides which shards are *portable*: they move to nodes without a copy in one takeover.
//!
//! A copy of such a shard takes about as long as a standby's delta, and any node can load its states.
//! The table's `Mobility` may be outdated, so the incoming primary checks the states again.

use std::time::Duration;

use super::Node;
use super::shards::LocalShard;
use super::state_conversions::build_actor_filter;
use crate::config::Limits;
use crate::id::Slot;
use crate::image::{ActorMut, ShardLog};
use crate::time::Instant;

/// All nodes check at the same wall time, so that their reports share a table change.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A shard whose size varies around the limit causes at most two table changes in this time.
const MIN_STEPWISE_DURATION: Duration = Duration::from_secs(30);
/// A portable shard's actors have at most this fraction of `Limits::repair_bytes_per_second`. A node's
/// primaries and backups then arrive within a third of a second at that rate.
const REPAIR_RATE_DIVISOR: usize = 48;
/// Its messages may have this many times as much. One late receiver keeps seconds of them in every outbox,
/// and a standby lacks those too.
const CHUNK_FACTOR: usize = 4;

impl Node {
    /// Call once for each tick.
    pub(super) fn check_portability(&mut self) {
        let period = self.wall_time / CHECK_INTERVAL.as_micros() as u64;
        if std::mem::replace(&mut self.portability_period, period) == period {
            return;
        }
        let has_events = build_actor_filter(&self.application, self.state_filter);
        let is_behind = self.schedule.timer_credit.is_behind();
        for local in self.shards.iter_mut().filter(|local| local.host.is_some()) {
            // A copy would wait behind the node's backlog during the pause, and outboxes would gather on few nodes.
            if is_behind {
                local.stepwise_until = Some(self.now + MIN_STEPWISE_DURATION);
            }
            local.check_portability(self.now, &self.config.limits, &has_events);
        }
    }
}

impl LocalShard {
    /// `has_events` selects the states that may not load on another node.
    pub(super) fn check_portability(
        &mut self,
        now: Instant,
        limits: &Limits,
        has_events: impl Fn(ActorMut<'_>) -> bool,
    ) {
        let assignment = self.replica.copy.get_assignment();
        // A move that an incoming primary has refused is not repeated at once, whatever the reason.
        let is_refused =
            !assignment.is_portable() && !assignment.is_active() && !assignment.is_next_epoch();
        let log = &mut self.replica.copy.log;
        let max_actor_bytes = limits.repair_bytes_per_second / REPAIR_RATE_DIVISOR;
        if is_refused
            || !log.image.is_copy_within(max_actor_bytes, CHUNK_FACTOR * max_actor_bytes)
            || has_matching_actor(log, has_events)
        {
            self.stepwise_until = Some(now + MIN_STEPWISE_DURATION);
        }
        self.stepwise_until.take_if(|time| now >= *time);
    }

    /// Only a primary with a host has checked its shard.
    pub(super) fn is_portable(&self) -> bool {
        self.host.is_some() && self.stepwise_until.is_none()
    }
}

pub(super) fn has_matching_actor(
    log: &mut ShardLog,
    is_match: impl Fn(ActorMut<'_>) -> bool,
) -> bool {
    Slot::iter_range(0..log.image.get_actor_count())
        .any(|slot| is_match(log.image.get_actor_mut(slot)))
}
