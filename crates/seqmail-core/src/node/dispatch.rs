//! When waiting work starts: arrivals, timers, transmission and journal writes.

use std::time::Duration;

use super::shards::LocalShard;
use super::{Node, Output};
use crate::replication::Environment;
use crate::shard::Room;
use crate::storage::Priority;
use crate::time::{Instant, WallTime};

/// A commit older than this is stalled, and other shards' data does not wait for it.
const STALLED_COMMIT_AGE: Duration = Duration::from_millis(100);
/// Late timers wait no longer than this, so a node that never drains still fires them.
const MAX_CATCH_UP_DELAY: Duration = Duration::from_millis(200);
/// How long a busy node's background entries wait for a commit's write.
const BACKGROUND_WRITE_DELAY: Duration = Duration::from_millis(120);

impl Node {
    /// Queues the actors that have arrivals, due timers or the room that they waited for.
    pub(super) fn wake_actors(&mut self, throttled_until: Instant) {
        let now = self.get_now();
        let is_congested = (self.shards.iter())
            .any(|local| local.host.as_ref().is_some_and(|host| host.is_congested()));
        let deliver_at =
            self.batching.get_arrival_deadline(self.environment.frame_budget.get_commit_latency());
        let should_deliver = is_congested || deliver_at <= now.monotonic;
        if should_deliver {
            self.batching.finish_gathering();
        } else {
            self.deadline = self.deadline.min(deliver_at);
        }
        let may_fire_timers = self.batching.get_timer_start().max(throttled_until) <= now.monotonic;
        let (mut next_timer, mut timer_count) = (WallTime::MAX, 0);
        for (host, log) in self.shards.iter_mut().filter_map(LocalShard::get_host) {
            if should_deliver {
                host.release_arrivals();
            }
            if may_fire_timers {
                timer_count += host.wake_due_timers(now.wall);
            }
            next_timer = next_timer.min(host.get_next_timer().unwrap_or(WallTime::MAX));
            if let Some(admission) = &self.admission {
                let room = Room::new(admission, &self.environment.config.limits, host.shard, log);
                self.deadline = self.deadline.min(host.wake_room_waiters(now, room, log));
            }
        }
        if timer_count > 0 {
            self.batching.handle_timers_fired(now, timer_count);
            self.round.handle_timers_fired(now.monotonic, self.batching.get_timer_delay());
        }
        let timer_due = now.monotonic + Duration::from_micros(next_timer.saturating_sub(now.wall));
        self.round.next_timer_at =
            timer_due.max(self.batching.get_timer_start()).max(throttled_until);
        self.deadline = self.deadline.min(self.round.next_timer_at);
    }

    /// After an outage every actor has many ticks to catch up on. Firing them at once would fill
    /// the outboxes faster than receivers drain them, so each round waits until the node has
    /// handled, committed and transmitted what it has.
    pub(super) fn wake_late_timers(&mut self, throttled_until: Instant) {
        let now = self.environment.now;
        if !self
            .shards
            .iter()
            .filter_map(|local| local.host.as_ref())
            .any(|host| host.has_late_timers())
        {
            self.batching.late_since = None;
            return;
        }
        let latest = *self.batching.late_since.get_or_insert(now) + MAX_CATCH_UP_DELAY;
        if now < throttled_until {
            self.deadline = self.deadline.min(throttled_until);
            return;
        }
        let part_bytes = self.environment.config.limits.part_bytes;
        let committing = self.shards.iter().filter(|local| local.is_committing);
        let uncommitted_bytes: usize =
            committing.map(|local| local.replica.get_uncommitted_bytes()).sum();
        // With many peers, the frame budget merges several rounds into one frame for each.
        let max_unsent_bytes = part_bytes * (self.batching.get_peer_count() / 4).max(16);
        let is_drained = !self.has_ready_turn()
            && uncommitted_bytes < 4 * part_bytes
            && self.outbox.get_unsent_bytes(now) < max_unsent_bytes;
        if is_drained || now >= latest {
            self.batching.late_since = None;
            self.shards
                .iter_mut()
                .filter_map(LocalShard::get_host)
                .for_each(|(host, _)| host.wake_late_timers());
        } else {
            self.deadline = self.deadline.min(latest);
        }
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
        let transmit_at = round_end.max(self.environment.frame_budget.get_ready_at());
        if now < transmit_at {
            self.deadline = self.deadline.min(transmit_at);
            return;
        }
        self.transmit_pending_since = None;
        let frame_count =
            self.outbox.transmit(&mut self.environment.links, self.environment.config.node_id);
        self.environment.frame_budget.charge(now, frame_count);
        if self.outbox.can_transmit(&self.environment.links) {
            self.deadline = now;
        }
    }

    /// Starts the next journal write, unless its entries can share a later one.
    pub(super) fn write_journal(&mut self) {
        let has_ready_turn = self.has_ready_turn();
        let Environment { now, storage, .. } = &mut self.environment;
        let write_at = match storage.poll_priority(*now) {
            None => return,
            Some((Priority::Background, since)) if !self.batching.get_delay().is_zero() => {
                since + BACKGROUND_WRITE_DELAY
            }
            Some((Priority::Commit, since)) => {
                let latest = since + self.batching.get_timer_delay();
                self.round.get_write_deadline(has_ready_turn).min(latest)
            }
            Some(_) => *now,
        };
        if *now < write_at {
            self.deadline = self.deadline.min(write_at);
        } else {
            self.outputs.extend(storage.poll_write(*now).map(Output::Write));
        }
    }

    /// Sends the acknowledgements that a sender is waiting for, where no data has carried them.
    pub(super) fn transmit_urgent_acks(&mut self) {
        let Environment { now, links, frame_budget, .. } = &mut self.environment;
        if !links.has_paced_frames() {
            return;
        }
        let ready_at = frame_budget.get_ready_at();
        if *now < ready_at {
            self.deadline = self.deadline.min(ready_at);
        } else {
            frame_budget.charge(*now, links.release_paced());
        }
    }
}
