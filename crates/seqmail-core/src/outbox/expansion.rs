//! The fallback from parts: *expansion* moves one lane's share of them to its queue, as single deliveries.

use super::Outbox;
use super::chunks::{ChunkKey, ChunkSet};
use super::lane_set::{LaneKey, LaneSet, PeerIndex};
use super::round::Part;
use crate::id::ShardId;

impl Outbox {
    /// Takes the fallback that `random_bits` selects, which changes only the cost of the deliveries.
    pub fn force_fallback(&mut self, random_bits: u64) {
        let choice = (random_bits >> 2) as usize;
        match random_bits & 3 {
            0 => self.sweep.forced_lanes = LaneSet(random_bits >> 2),
            1 => self.expand_chunks(|_, chunk| choice >> (chunk % 16) & 1 == 1),
            2 => {
                let sources: Vec<ShardId> = self.rounds.iter_sources().collect();
                let source = choice.checked_rem(sources.len()).map(|index| sources[index]);
                source.into_iter().for_each(|source| self.rounds.remove_route(source));
            }
            _ => {
                let peer = choice.checked_rem(self.peers.len()).map(|index| index as PeerIndex);
                self.rounds.relink_peers(peer.as_slice(), &self.lane_keys);
            }
        }
    }

    /// Moves the deliveries of the peer's unsent parts to their lanes' queues, or to their holds.
    pub(super) fn expand_unsent_parts(&mut self, peer: PeerIndex) {
        while let Some(mut part) = self.peers[peer as usize].pop_unsent_part() {
            self.expand_part(peer, &mut part, LaneSet::ALL);
        }
    }

    /// Removes `lane_set` from an unsent part, and releases it if it has no other lane. No earlier unsent
    /// part may have those lanes.
    #[inline(never)]
    pub(super) fn expand_part(&mut self, peer: PeerIndex, part: &mut Part, lane_set: LaneSet) {
        let (lanes, lane_set) = (&mut self.peers[peer as usize].lanes, lane_set & part.lane_set);
        let held_set = lane_set.filter(|lane| self.holds.has_holds(lanes[lane].shard));
        let (chunk, mut count) = (self.rounds.get_chunk(part), 0);
        let deliveries = self.rounds.iter_deliveries(part);
        deliveries.filter(|(lane, ..)| lane_set.contains(*lane)).for_each(
            |(lane, tag, message)| {
                let delivery = self.chunks.build_delivery(chunk, tag, message);
                count += 1;
                if !(held_set.contains(lane)
                    && self.holds.try_hold(lanes[lane].shard, delivery, &self.chunks))
                {
                    lanes[lane].get_queue_mut().push(delivery);
                }
            },
        );
        (part.lane_set, part.delivery_count) =
            (part.lane_set & !lane_set, part.delivery_count - count);
        if part.lane_set.is_empty() {
            assert_eq!(part.delivery_count, 0, "an expanded part must have no delivery left");
            self.rounds.release_part(part);
        }
        lane_set.iter().for_each(|lane| self.update_grown_lane(LaneKey::new(peer, lane)));
    }

    /// Expands every part, sent or not, of the chunks that `is_selected` names.
    pub(super) fn expand_chunks(&mut self, is_selected: impl Fn(&ChunkSet, ChunkKey) -> bool) {
        for index in self.used_peers.clone() {
            let peer = &mut self.peers[index as usize];
            let is_selected = |part: &&Part| is_selected(&self.chunks, self.rounds.get_chunk(part));
            let has_unsent_part = peer.iter_unsent_parts().any(|part| is_selected(&part));
            let mut lane_set = LaneSet::default();
            peer.iter_unacked_parts().filter(is_selected).for_each(|it| lane_set |= it.lane_set);
            for lane in lane_set.iter() {
                peer.expand_sent_parts(lane, &mut self.rounds, &mut self.chunks);
            }
            if has_unsent_part {
                self.expand_unsent_parts(index);
            }
        }
    }
}
