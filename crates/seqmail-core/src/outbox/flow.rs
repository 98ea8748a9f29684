//! The sender's side of flow control: acknowledgements, paused pairs and held recipients.

use std::time::Duration;

use super::Outbox;
use super::lane::Lane;
use crate::format::peer::LaneMessage;
use crate::id::{ActorId, NodeId, ShardId};
use crate::time::Instant;
use crate::turn::Backlogs;

/// A lane without an ack for this long is stalled, and not merely behind.
const STALLED_LANE_AGE: Duration = Duration::from_millis(500);

impl Outbox {
    /// Returns the destinations to which new sends are refused.
    pub fn get_backlogs(&self) -> Backlogs {
        Backlogs {
            shards: self.backlogged_shards.clone(),
            recipients: self.held.keys().map(|(_, recipient)| *recipient).collect(),
            pairs: self.paused_pairs.keys().copied().collect(),
        }
    }

    /// Returns the bytes that wait for a window or a link. Stalled lanes do not count.
    pub fn get_unsent_bytes(&self, now: Instant) -> usize {
        self.iter_used_lanes()
            .filter(|lane| now - lane.acked_at < STALLED_LANE_AGE)
            .map(Lane::get_unsent_bytes)
            .sum()
    }

    /// Handles a message from the receiving end of a lane. One that is about an earlier opening of
    /// the lane, or is from an earlier primary, is ignored.
    pub fn handle_message(&mut self, now: Instant, peer: NodeId, message: LaneMessage) {
        let find_lane = |shard: ShardId| {
            self.lanes.get(shard.to_index()).filter(|lane| lane.get_peer() == Some(peer))
        };
        let is_open =
            |shard, lane_id| find_lane(shard).is_some_and(|lane| lane.id == Some(lane_id));
        match message {
            LaneMessage::Ack { shard, lane_id, section_count, window_bytes }
                if is_open(shard, lane_id) =>
            {
                self.lanes[shard.to_index()].handle_ack(
                    section_count,
                    window_bytes as usize,
                    &mut self.chunks,
                );
                self.lanes[shard.to_index()].acked_at = now;
                self.schedule_lane(shard);
                self.update_backlog(shard);
            }
            LaneMessage::Rewind { shard, lane_id, held, min_table_version }
                if is_open(shard, lane_id) =>
            {
                self.lanes[shard.to_index()].awaited_table_version =
                    Some(min_table_version).filter(|version| *version > self.table_version);
                self.close_lane(shard);
                held.into_iter().for_each(|recipient| self.hold_recipient(shard, recipient));
            }
            LaneMessage::Release { shard, recipient } if find_lane(shard).is_some() => {
                self.release_recipient(shard, recipient)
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
        self.route_version += 1;
        self.close_lane(shard);
        let paused_count = self.paused_pairs.len();
        self.paused_pairs.retain(|_, paused_shard| *paused_shard != shard);
        self.is_admission_changed |= self.paused_pairs.len() != paused_count;
        while let Some((&(held_shard, recipient), _)) =
            self.held.range((shard, ActorId::default())..).next()
            && held_shard == shard
        {
            self.release_recipient(shard, recipient);
        }
    }

    /// Admits sends again at three quarters of the limit, so that the snapshot changes rarely.
    pub(super) fn update_backlog(&mut self, shard: ShardId) {
        if self.lanes[shard.to_index()].queued_bytes <= self.limits.lane_queue_bytes / 4 * 3 {
            self.is_admission_changed |= self.backlogged_shards.remove(&shard);
        }
    }

    /// The lane must be closed, so that all of the recipient's deliveries move together, in order.
    fn hold_recipient(&mut self, shard: ShardId, recipient: ActorId) {
        let held = self.held.entry((shard, recipient)).or_default();
        self.lanes[shard.to_index()].retain_deliveries(&self.chunks, |delivery| {
            let is_held = delivery.tag.get_recipient() == recipient;
            held.extend(is_held.then_some(*delivery));
            !is_held
        });
        self.is_admission_changed = true;
        self.update_backlog(shard);
    }

    fn release_recipient(&mut self, shard: ShardId, recipient: ActorId) {
        let Some(held) = self.held.remove(&(shard, recipient)) else { return };
        for delivery in held {
            self.lanes[shard.to_index()].push(delivery, self.chunks.get_cost(&delivery));
        }
        self.is_admission_changed = true;
        self.schedule_lane(shard);
    }
}
