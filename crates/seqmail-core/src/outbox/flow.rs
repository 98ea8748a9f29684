//! The sender's side of flow control: acknowledgements, paused pairs and held recipients.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::Outbox;
use super::lane::Lane;
use crate::format::peer::{Hold, LaneMessage};
use crate::id::{ActorId, NodeId, ShardId};
use crate::time::Instant;
use crate::turn::Backlogs;

/// A lane without an ack for this long is stalled, and not merely behind.
const STALLED_LANE_AGE: Duration = Duration::from_millis(500);
/// The most holds, held deliveries and chunks that are measured between ticks.
const MAX_PROMPT_COUNT: usize = 512;

impl Outbox {
    /// Returns the destinations to which new sends are refused.
    pub fn get_backlogs(&self) -> Backlogs {
        let holds = self.holds.queues.keys().map(|(_, hold)| hold);
        let held_pairs = holds.clone().filter_map(|hold| Some((hold.sender?, hold.recipient)));
        let held_pairs = held_pairs.chain(self.holds.iter_heavy_pairs());
        Backlogs {
            shards: self.backlogged_shards.clone(),
            recipients: holds
                .filter(|hold| hold.sender.is_none())
                .map(|hold| hold.recipient)
                .collect(),
            pairs: self.paused_pairs.keys().copied().chain(held_pairs).collect(),
            held_bytes: self.holds.exempt_bytes.clone(),
        }
    }

    /// A recipient is repeated for each of its held pairs.
    pub fn iter_held_recipients(&self) -> impl Iterator<Item = ActorId> {
        self.holds.queues.keys().map(|(_, hold)| hold.recipient)
    }

    /// Call once for each tick of the node, after compaction.
    pub fn measure_held_bytes(&mut self) {
        self.is_admission_changed |= self.holds.update_exempt_bytes(&self.chunks, &self.limits)
            | std::mem::take(&mut self.holds.has_new_heavy_pair);
    }

    /// Call while an outbox is full. A small one would otherwise lose a tick to each new hold.
    pub fn measure_few_held_bytes(&mut self) {
        let queues = &self.holds.queues;
        if (1..=MAX_PROMPT_COUNT).contains(&queues.len())
            && self.chunks.get_capacity() <= MAX_PROMPT_COUNT
            && queues.values().map(Vec::len).sum::<usize>() <= MAX_PROMPT_COUNT
        {
            self.measure_held_bytes();
        }
    }

    /// Returns the bytes that wait for a window or a link. Stalled lanes do not count.
    pub fn get_unsent_bytes(&self, now: Instant) -> usize {
        self.iter_used_lanes()
            .filter(|lane| now - lane.acked_at < STALLED_LANE_AGE)
            .map(Lane::get_unsent_bytes)
            .chain(self.peer_queues.iter().map(|queue| queue.queued_bytes))
            .sum()
    }

    /// Iterates over the lanes in recent use: how long the oldest delivery of each has waited.
    pub fn iter_lane_waits(&self, now: Instant) -> impl Iterator<Item = Duration> {
        self.iter_used_lanes().filter_map(move |lane| match lane.get_oldest_chunk() {
            Some(chunk) => Some(now - self.chunks.get_written_at(chunk)),
            None => (now - lane.acked_at < STALLED_LANE_AGE).then_some(Duration::ZERO),
        })
    }

    /// Handles a message from the receiving end of a lane. One that is about an earlier opening of
    /// the lane, or is from an earlier primary, is ignored.
    pub fn handle_message(&mut self, now: Instant, peer: NodeId, message: LaneMessage) {
        let find_lane = |shard: ShardId| {
            self.lanes.get(shard.to_index()).filter(|lane| lane.get_peer() == Some(peer))
        };
        let is_open = |shard, lane_id| {
            find_lane(shard).is_some_and(|lane| {
                lane.id.is_some_and(|id| id == lane_id || planted_bug!(AcknowledgementOfOldLane))
            })
        };
        match message {
            LaneMessage::Ack { shard, lane_id, section_count, window_bytes }
                if is_open(shard, lane_id) =>
            {
                let peer_index = self.lanes[shard.to_index()].peer_index;
                if std::mem::replace(&mut self.last_acked_peer, peer_index) != peer_index {
                    self.prefetch_lanes(peer_index);
                }
                self.lanes[shard.to_index()].handle_ack(
                    section_count,
                    window_bytes as usize,
                    &mut self.chunks,
                );
                self.lanes[shard.to_index()].acked_at = now;
                self.schedule_lane(shard);
                self.update_backlog(shard);
            }
            LaneMessage::Rewind { shard, lane_id, holds, min_table_version }
                if is_open(shard, lane_id) =>
            {
                self.lanes[shard.to_index()].awaited_table_version =
                    Some(min_table_version).filter(|version| *version > self.table_version);
                self.close_lane(shard);
                self.hold_deliveries(shard, &holds);
            }
            LaneMessage::Release { shard, hold } if find_lane(shard).is_some() => {
                self.release_deliveries(shard, hold)
            }
            LaneMessage::Pause { shard, primary_epoch, sender, recipient, is_paused }
                if find_lane(shard)
                    .is_some_and(|lane| lane.target == Some((peer, primary_epoch))) =>
            {
                match is_paused {
                    true => self.paused_pairs.insert((sender, recipient), shard),
                    false => self.paused_pairs.remove(&(sender, recipient)),
                };
                self.is_admission_changed = true;
            }
            _ => {}
        }
    }

    /// Closes the lane and forgets what its receiver asked for. The receiver asks again if it must.
    pub(super) fn reset_lane(&mut self, shard: ShardId) {
        self.close_lane(shard);
        let paused_count = self.paused_pairs.len();
        self.paused_pairs.retain(|_, paused_shard| *paused_shard != shard);
        self.is_admission_changed |= self.paused_pairs.len() != paused_count;
        while let Some((&(held_shard, hold), _)) =
            self.holds.queues.range((shard, Hold::default())..).next()
            && held_shard == shard
        {
            self.release_deliveries(shard, hold);
        }
    }

    /// Admits sends again at three quarters of the limit, so that the snapshot changes rarely.
    pub(super) fn update_backlog(&mut self, shard: ShardId) {
        if self.lanes[shard.to_index()].get_queued_bytes() <= self.limits.lane_queue_bytes / 4 * 3 {
            self.is_admission_changed |= self.backlogged_shards.remove(&shard);
        }
    }

    /// The lane must be closed, so that all of a pair's deliveries move together, in order.
    fn hold_deliveries(&mut self, shard: ShardId, holds: &[Hold]) {
        if holds.is_empty() {
            return;
        }
        self.expand_parts(self.lanes[shard.to_index()].peer_index);
        for hold in holds {
            self.holds.queues.entry((shard, *hold)).or_default();
        }
        // No earlier hold names a delivery of the lane, and there can be far more of those.
        let added: FxHashSet<_> = holds.iter().map(|hold| (hold.recipient, hold.sender)).collect();
        let recipients: FxHashSet<_> = holds.iter().map(|hold| hold.recipient).collect();
        self.lanes[shard.to_index()].retain_deliveries(|delivery| {
            let recipient = delivery.tag.get_recipient();
            let is_named = recipients.contains(&recipient)
                && (added.contains(&(recipient, None))
                    || added.contains(&(recipient, Some(self.chunks.get_sender(delivery)))));
            !(is_named && self.holds.try_hold(shard, *delivery, &self.chunks))
        });
        self.is_admission_changed = true;
        self.update_backlog(shard);
    }

    fn release_deliveries(&mut self, shard: ShardId, hold: Hold) {
        let Some(queue) = self.holds.remove_queue(shard, hold, &self.chunks) else { return };
        let lane = &mut self.lanes[shard.to_index()];
        for delivery in queue {
            let written_at = self.chunks.get_written_at(delivery.chunk);
            lane.released_chunk_time = lane.released_chunk_time.max(written_at);
            lane.push(delivery);
        }
        self.is_admission_changed = true;
        self.schedule_lane(shard);
    }
}
