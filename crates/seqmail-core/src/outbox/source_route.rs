//! What one source shard sends repeatedly: its actors' *sends*, each a message to the same recipients.
//!
//! A route is learned from the chunks that the shard commits. It only grows, so the rounds that refer to it
//! stay valid, and a route that no longer fits its traffic is replaced as a whole.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::lane_set::{LaneKey, PeerIndex};
use super::link_route::LinkRoute;
use super::round::Round;
use crate::format::data::{MAX_TARGET_COUNT, RouteId};
use crate::format::tag::ShortTag;
use crate::id::{ActorId, GroupId, ShardId};
use crate::time::Instant;

/// A pair takes about 65 bytes here and 40 at its receiver.
const MAX_PAIR_COUNT: usize = 1 << 20;
/// A new route lists each pair twice. It replaces one whose differences have cost twice as much.
const MAX_DIFFERENCE_FACTOR: usize = 4;
/// A large shard's step outlasts the usual period, and must not learn its route again.
const MIN_PERIOD_PER_PAIR: Duration = Duration::from_micros(50);

pub(super) struct SourceRoute {
    pub source: ShardId,
    pub sends: Vec<Send>,
    /// Each send's are adjacent. A pair appears at most once.
    pub pairs: Vec<Pair>,
    /// For each pair, its tag after its send's first, if that has the same sequence number.
    pub short_tags: Vec<ShortTag>,
    /// Counts the rounds with a routed delivery.
    round_count: u64,
    /// The `Round::sequences` of the last of them, if it had every pair. Otherwise empty.
    last_sequences: Vec<u64>,
    /// For each pair, its send.
    pair_sends: Vec<u32>,
    /// Indexes of `pairs`, by sender and recipient.
    pair_indexes: HashTable<u32>,
    /// By the recipient's shard.
    pair_counts: FxHashMap<ShardId, u32>,
    pub links: Vec<LinkRoute>,
    link_indexes: FxHashMap<PeerIndex, u32>,
    /// Counts the deliveries that a new route would not have listed, or named as absent.
    pub difference_count: usize,
    period_started_at: Instant,
}

pub(super) struct Send {
    pub sender: ActorId,
    pub pairs: Range<u32>,
    /// No pair lacks a short tag.
    pub has_short_tags: bool,
    /// In the route's current period.
    pub is_used: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Pair {
    key: u64,
    group: GroupId,
    shard: ShardId,
    pub lane: LaneKey,
}

impl Pair {
    #[inline(always)]
    pub fn get_recipient(self) -> ActorId {
        ActorId { group: self.group, key: self.key }
    }
}

impl SourceRoute {
    pub fn new(now: Instant, source: ShardId) -> Self {
        Self {
            source,
            sends: Vec::new(),
            pairs: Vec::new(),
            short_tags: Vec::new(),
            round_count: 0,
            last_sequences: Vec::new(),
            pair_sends: Vec::new(),
            pair_indexes: HashTable::new(),
            pair_counts: FxHashMap::default(),
            links: Vec::new(),
            link_indexes: FxHashMap::default(),
            difference_count: 0,
            period_started_at: now,
        }
    }

    /// Returns the indexes of the pair and of its send.
    #[inline]
    pub fn find_pair(&self, sender: ActorId, recipient: ActorId) -> Option<(u32, u32)> {
        let is_match = |index: &u32| {
            self.pairs[*index as usize].get_recipient() == recipient
                && self.sends[self.pair_sends[*index as usize] as usize].sender == sender
        };
        let index =
            *self.pair_indexes.find(FxBuildHasher.hash_one((sender, recipient)), is_match)?;
        Some((index, self.pair_sends[index as usize]))
    }

    /// Numbers a round that has `routed_count` deliveries, and finds out whether it repeats the last.
    pub fn add_round(&mut self, round: &mut Round, routed_count: usize) {
        self.round_count += 1;
        (round.number, round.is_complete) = (self.round_count, routed_count == self.pairs.len());
        let pairs = round.sequences.iter().zip(&self.last_sequences);
        round.is_repeat = round.is_complete
            && self.last_sequences.len() == routed_count
            && (pairs.fold(0, |bits, (new, old)| bits | new ^ (old + 1)) == 0
                || planted_bug!(RepeatIgnoresSequences));
        self.last_sequences.clear();
        if round.is_complete {
            self.last_sequences.extend_from_slice(&round.sequences);
        }
    }

    /// Adds a send to those of `recipients` whose pairs are new, and within the limits.
    pub fn add_send(
        &mut self,
        sender: ActorId,
        recipients: impl Iterator<Item = (ActorId, ShardId)>,
        lane_keys: &[LaneKey],
        last_route_id: &mut RouteId,
    ) {
        let (send, start) = (self.sends.len() as u32, self.pairs.len() as u32);
        self.sends.push(Send { sender, pairs: start..start, has_short_tags: true, is_used: true });
        for (recipient, shard) in recipients {
            if self.pairs.len() == MAX_PAIR_COUNT || self.find_pair(sender, recipient).is_some() {
                continue;
            }
            let pair_count = self.pair_counts.entry(shard).or_default();
            if *pair_count == MAX_TARGET_COUNT {
                continue;
            }
            *pair_count += 1;
            let (index, lane) = (self.pairs.len() as u32, lane_keys[shard.to_index()]);
            self.pairs.push(Pair { key: recipient.key, group: recipient.group, shard, lane });
            self.pair_sends.push(send);
            let tag = ShortTag::new(recipient, self.pairs[start as usize].get_recipient());
            self.short_tags.push(tag);
            self.sends[send as usize].has_short_tags &= tag != ShortTag::NONE;
            self.sends[send as usize].pairs.end += 1;
            let hash = |index: &u32| {
                let sender = self.sends[self.pair_sends[*index as usize] as usize].sender;
                FxBuildHasher.hash_one((sender, self.pairs[*index as usize].get_recipient()))
            };
            self.pair_indexes.insert_unique(hash(&index), index, hash);
            self.link_pair(index, last_route_id);
        }
        self.sends.pop_if(|send| send.pairs.is_empty());
    }

    /// Compiles the links of `peers` again, after lanes have moved between them. The others stay
    /// installed, so a failover lists only the deliveries to the nodes that take over.
    pub fn relink_peers(
        &mut self,
        peers: &[PeerIndex],
        lane_keys: &[LaneKey],
        last_route_id: &mut RouteId,
    ) {
        for (peer, index) in peers.iter().filter_map(|peer| self.link_indexes.get_key_value(peer)) {
            self.links[*index as usize] = LinkRoute::new(*peer, last_route_id);
        }
        for index in 0..self.pairs.len() {
            let lane = lane_keys[self.pairs[index].shard.to_index()];
            if peers.binary_search(&lane.get_peer()).is_ok() {
                self.pairs[index].lane = lane;
                self.link_pair(index as u32, last_route_id);
            }
        }
    }

    /// Whether a new route would serve the source better. Under half of this one's pairs may have
    /// been used in a whole `period`, or too many deliveries have differed from it.
    pub fn poll_obsolescence(&mut self, now: Instant, period: Duration) -> bool {
        if now - self.period_started_at > period.max(MIN_PERIOD_PER_PAIR * self.pairs.len() as u32)
        {
            let used = self.sends.iter().filter(|send| send.is_used);
            if 2 * used.map(|send| send.pairs.len()).sum::<usize>() <= self.pairs.len() {
                return true;
            }
            self.period_started_at = now;
            self.sends.iter_mut().for_each(|send| send.is_used = false);
        }
        self.difference_count > MAX_DIFFERENCE_FACTOR * self.pairs.len()
    }

    fn link_pair(&mut self, index: u32, last_route_id: &mut RouteId) {
        let lane = self.pairs[index as usize].lane;
        let link = *self.link_indexes.entry(lane.get_peer()).or_insert_with(|| {
            self.links.push(LinkRoute::new(lane.get_peer(), last_route_id));
            self.links.len() as u32 - 1
        });
        self.links[link as usize].add_target(
            index,
            self.pair_sends[index as usize],
            lane.get_lane(),
        );
    }
}
