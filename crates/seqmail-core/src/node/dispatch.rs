//! When waiting work starts: arrivals, timers and transmission.

use std::time::Duration;

use super::Node;
use super::shards::LocalShard;
use crate::replication::Environment;
use crate::shard::Room;
use crate::time::{Instant, WallTime};

/// A commit older than this is stalled, and other shards' data does not wait for it.
const STALLED_COMMIT_AGE: Duration = Duration::from_millis(100);

impl Node {
    /// Queues the actors that have arrivals, due timers or the room that they waited for.
    pub(super) fn wake_actors(&mut self, throttled_until: Instant) {
        let now = self.get_now();
        let is_congested = (self.shards.iter())
            .any(|local| local.host.as_ref().is_some_and(|host| host.is_congested()));
        let deliver_at = self.batching.get_arrival_deadline(self.frame_budget.get_commit_latency());
        let should_deliver = is_congested || deliver_at <= now.monotonic;
        if should_deliver {
            self.batching.finish_gathering();
        } else {
            self.deadline = self.deadline.min(deliver_at);
        }
        let may_fire_timers = self.batching.get_timer_start().max(throttled_until) <= now.monotonic;
        let mut next_timer = WallTime::MAX;
        for (host, log) in self.shards.iter_mut().filter_map(LocalShard::get_host) {
            if should_deliver {
                host.release_arrivals();
            }
            if may_fire_timers {
                self.batching.handle_timers_fired(now, host.wake_due_timers(now.wall));
            }
            next_timer = next_timer.min(host.get_next_timer().unwrap_or(WallTime::MAX));
            if let Some(admission) = &self.admission {
                let room = Room::new(admission, &self.environment.config.limits, host.shard, log);
                self.deadline = self.deadline.min(host.wake_room_waiters(now, room, log));
            }
        }
        let timer_due = now.monotonic + Duration::from_micros(next_timer.saturating_sub(now.wall));
        self.deadline =
            self.deadline.min(timer_due.max(self.batching.get_timer_start()).max(throttled_until));
    }

    /// Data waits for the commits that started before it was ready, so that one frame per link
    /// carries a whole round of turns.
    pub(super) fn transmit_data(&mut self) {
        let now = self.environment.now;
        if !self.outbox.can_transmit(&self.environment.links) {
            self.transmit_pending_since = None;
            return;
        }
        let pending_since = *self.transmit_pending_since.get_or_insert(now);
        let mut commits = self
            .shards
            .iter()
            .filter(|local| local.is_committing)
            .filter_map(|local| local.replica.get_uncommitted_since());
        let is_round_incomplete =
            commits.any(|since| since < pending_since && now - since < STALLED_COMMIT_AGE);
        let round_end = if is_round_incomplete {
            pending_since + self.batching.get_transmit_delay()
        } else {
            Instant(0)
        };
        let transmit_at = round_end.max(self.frame_budget.get_ready_at());
        if now < transmit_at {
            self.deadline = self.deadline.min(transmit_at);
            return;
        }
        self.transmit_pending_since = None;
        let frame_count = self.outbox.transmit(
            &mut self.environment.links,
            self.environment.config.node_id,
            self.tables.get_version(),
        );
        self.frame_budget.charge(now, frame_count);
        if self.outbox.can_transmit(&self.environment.links) {
            self.deadline = now;
        }
    }

    /// Sends the acknowledgements that a sender is waiting for, where no data has carried them.
    pub(super) fn transmit_urgent_acks(&mut self) {
        let Environment { now, links, .. } = &mut self.environment;
        if !links.has_paced_frames() {
            return;
        }
        let ready_at = self.frame_budget.get_ready_at();
        if *now < ready_at {
            self.deadline = self.deadline.min(ready_at);
        } else {
            self.frame_budget.charge(*now, links.release_paced());
        }
    }
}
