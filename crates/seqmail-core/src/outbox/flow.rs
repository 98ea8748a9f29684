//! The sender's side of flow control: acknowledgements, paused pairs and held recipients.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::Outbox;
use super::lane::Lane;
use super::lane_set::LaneKey;
use super::peer_lanes::PeerLanes;
use crate::format::peer::{Hold, LaneAck, LaneId, LaneMessage};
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
        let heavy_pairs = self.paused_pairs.keys().copied().chain(self.holds.iter_heavy_pairs());
        let pairs =
            held_pairs.map(|pair| (pair, false)).chain(heavy_pairs.map(|pair| (pair, true)));
        Backlogs {
            shards: self.backlogged_shards.clone(),
            recipients: holds
                .filter(|hold| hold.sender.is_none())
                .map(|hold| hold.recipient)
                .collect(),
            pairs: pairs.collect(),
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
            .chain(self.iter_used_peers().map(PeerLanes::get_unsent_bytes))
            .sum()
    }

    /// Iterates over the lanes in recent use: how long the oldest delivery of each has waited.
    pub fn iter_lane_waits(&self, now: Instant) -> impl Iterator<Item = Duration> {
        let lanes =
            self.iter_used_peers().flat_map(|peer| peer.iter_lanes().map(move |it| (peer, it)));
        lanes.filter_map(move |(peer, (index, lane))| {
            let sent = peer.iter_sent_parts(index).next().map(|(_, it)| self.rounds.get_chunk(it));
            let queued = lane.get_queue().and_then(|it| it.iter().next()).map(|it| it.chunk);
            let waits =
                sent.into_iter().chain(queued).map(|it| now - self.chunks.get_written_at(it));
            waits.max().or((now - lane.acked_at < STALLED_LANE_AGE).then_some(Duration::ZERO))
        })
    }

    /// Handles a message from the receiving end of a lane. One that is about an earlier opening of
    /// the lane, or is from an earlier primary, is ignored.
    pub fn handle_message(&mut self, now: Instant, peer: NodeId, message: LaneMessage) {
        match message {
            LaneMessage::Ack(acks) => self.handle_acks(now, peer, &acks),
            LaneMessage::Rewind { shard, lane_id, holds, min_table_version } => {
                let Some(key) = self.find_open_lane(peer, shard, lane_id) else { return };
                self.get_lane_mut(key).awaited_table_version =
                    if min_table_version > self.table_version { min_table_version } else { 0 };
                self.close_lane(shard);
                self.hold_deliveries(shard, &holds);
            }
            LaneMessage::Extend { shard, lane_id, extension_bytes } => {
                let Some(key) = self.find_open_lane(peer, shard, lane_id) else { return };
                self.get_lane_mut(key).set_extension(extension_bytes);
                self.has_dropped_request = true;
                self.update_shrunk_lane(key);
            }
            LaneMessage::Release { shard, hold } if self.find_lane(peer, shard).is_some() => {
                self.release_deliveries(shard, hold)
            }
            LaneMessage::Pause { shard, primary_epoch, sender, recipient, is_paused }
                if self
                    .find_lane(peer, shard)
                    .is_some_and(|it| it.1.primary_epoch == primary_epoch) =>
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

    /// Call when a lane has more queued or unacknowledged bytes.
    #[inline(always)]
    pub(super) fn update_grown_lane(&mut self, key: LaneKey) {
        let lane = &self.peers[key.get_peer() as usize].lanes[key.get_lane()];
        if lane.get_backlog_bytes() > self.limits.lane_queue_bytes {
            self.is_admission_changed |= self.backlogged_shards.insert(lane.shard);
        }
        self.schedule_lane(key);
    }

    /// Admits sends again at three quarters of the limit, so that the snapshot changes rarely.
    #[inline(always)]
    pub(super) fn update_shrunk_lane(&mut self, key: LaneKey) {
        let lane = &self.peers[key.get_peer() as usize].lanes[key.get_lane()];
        if !self.backlogged_shards.is_empty()
            && lane.get_backlog_bytes() <= self.limits.lane_queue_bytes / 4 * 3
        {
            self.is_admission_changed |= self.backlogged_shards.remove(&lane.shard);
        }
        self.schedule_lane(key);
    }

    #[inline(always)]
    fn find_lane(&self, node: NodeId, shard: ShardId) -> Option<(LaneKey, &Lane)> {
        let key = *self.lane_keys.get(shard.to_index())?;
        let peer = &self.peers[key.get_peer() as usize];
        (peer.node == Some(node)).then(|| (key, &peer.lanes[key.get_lane()]))
    }

    #[inline(always)]
    fn find_open_lane(&self, node: NodeId, shard: ShardId, lane_id: LaneId) -> Option<LaneKey> {
        let (key, lane) = self.find_lane(node, shard)?;
        (lane.get_id()? == lane_id || planted_bug!(AcknowledgementOfOldLane)).then_some(key)
    }

    fn handle_acks(&mut self, now: Instant, node: NodeId, acks: &[LaneAck]) {
        if let Some((key, _)) = acks.first().and_then(|ack| self.find_lane(node, ack.shard)) {
            self.peers[key.get_peer() as usize].prefetch_acked_state();
        }
        for ack in acks {
            let Some(key) = self.find_open_lane(node, ack.shard, ack.lane_id) else { continue };
            let peer = &mut self.peers[key.get_peer() as usize];
            peer.handle_ack(key.get_lane(), ack, &mut self.rounds, &mut self.chunks);
            peer.lanes[key.get_lane()].acked_at = now;
            self.update_shrunk_lane(key);
        }
    }

    /// The lane must be closed, so that all of a pair's deliveries move together, in order.
    fn hold_deliveries(&mut self, shard: ShardId, holds: &[Hold]) {
        if holds.is_empty() {
            return;
        }
        for hold in holds {
            self.holds.queues.entry((shard, *hold)).or_default();
        }
        // No earlier hold names a delivery of the lane, and there can be far more of those.
        let added: FxHashSet<_> = holds.iter().map(|hold| (hold.recipient, hold.sender)).collect();
        let recipients: FxHashSet<_> = holds.iter().map(|hold| hold.recipient).collect();
        let key = self.get_lane_key(shard);
        let lane = &mut self.peers[key.get_peer() as usize].lanes[key.get_lane()];
        lane.get_queue_mut().retain_deliveries(|delivery| {
            let recipient = delivery.tag.get_recipient();
            let is_named = recipients.contains(&recipient)
                && (added.contains(&(recipient, None))
                    || added.contains(&(recipient, Some(self.chunks.get_sender(delivery)))));
            !(is_named && self.holds.try_hold(shard, *delivery, &self.chunks))
        });
        self.is_admission_changed = true;
        self.update_shrunk_lane(key);
    }

    fn release_deliveries(&mut self, shard: ShardId, hold: Hold) {
        let Some(queue) = self.holds.remove_queue(shard, hold, &self.chunks) else { return };
        let key = self.get_lane_key(shard);
        let lane = self.peers[key.get_peer() as usize].lanes[key.get_lane()].get_queue_mut();
        for delivery in queue {
            let written_at = self.chunks.get_written_at(delivery.chunk);
            lane.released_chunk_time = lane.released_chunk_time.max(written_at);
            lane.push(delivery);
        }
        self.is_admission_changed = true;
        self.schedule_lane(key);
    }
}
