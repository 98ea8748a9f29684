//! Divides a committed chunk into rounds of its source's route, and each round into a part for each peer.
//!
//! A round has at most one *routed* delivery for each pair of the route, and that is the pair's first in
//! the round. All others are *listed*, and follow the routed ones, so each pair stays in order.

use std::mem;
use std::ops::Range;

use super::chunks::ChunkKey;
use super::lane_set::{LaneKey, LaneSet, PeerIndex};
use super::link_route::Share;
use super::source_route::SourceRoute;
use crate::format::chunk::{ChunkView, DirectoryEntry, DirectoryReader, expect_valid};
use crate::format::data::RouteId;
use crate::format::message::Message;
use crate::format::reply::is_transient_reply;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{ActorId, CLIENT_GROUP, ShardId};
use crate::placement::{ShardLookup, ShardMap};
use crate::prefetch::{prefetch, prefetch_line};

pub(super) const ABSENT_MESSAGE: u32 = u32::MAX;
/// The `Round::sequences` of a pair without a delivery, and of one whose first is listed.
const ABSENT: u64 = u64::MAX;
const LISTED: u64 = u64::MAX - 1;
/// A round reads the whole route, so a chunk with under about 1/32 of its pairs is listed instead.
const MAX_PAIRS_PER_DIRECTORY_BYTE: usize = 8;
/// How many messages ahead their senders are loaded, if all have one length.
const MESSAGE_PREFETCH_DISTANCE: usize = 24;
/// A message that opens this many pairs for each of its others is not learned.
const MIN_OPENED_PAIR_FACTOR: usize = 3;
const LINK_PREFETCH_DISTANCE: usize = 4;
/// The most deliveries for which a builder keeps memory.
const MAX_RETAINED_COUNT: usize = 1 << 13;

pub(super) type RoundKey = u32;

#[derive(Default)]
pub(super) struct Round {
    pub chunk: ChunkKey,
    /// These are set if a delivery is routed. A *complete* round has every pair of the route. A *repeat*
    /// is one whose predecessor in number was too, with sequence numbers that are all lower by 1.
    pub number: u64,
    pub is_complete: bool,
    pub is_repeat: bool,
    /// By pair of the route, as far as it then went. Empty if no delivery is routed.
    pub sequences: Vec<u64>,
    /// By send of the route: the number of its message in the chunk, or `ABSENT_MESSAGE`.
    pub send_messages: Vec<u32>,
    /// By peer, and then in the order of the chunk.
    pub listed: Vec<ListedDelivery>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ListedDelivery {
    pub tag: DeliveryTag,
    pub message: u32,
    pub lane: LaneKey,
}

/// One peer's share of a round.
#[derive(Clone, Default)]
pub(super) struct Part {
    pub round: RoundKey,
    /// The peer's index in the route's links, if a delivery is routed.
    pub link: Option<u32>,
    pub listed: Range<u32>,
    /// The lanes with deliveries that are neither acknowledged nor expanded.
    pub lane_set: LaneSet,
    /// Those that are not expanded.
    pub delivery_count: u32,
    /// At least the length of its messages, before any expansion.
    pub message_bytes: u32,
}

/// The position in a chunk, and what places its recipients.
pub(super) struct ChunkCursor<'a> {
    bytes: &'a [u8],
    directory: DirectoryReader<'a>,
    directory_bytes: usize,
    shard_lookup: ShardLookup<'a>,
    lane_keys: &'a [LaneKey],
    /// The offset of each message that has been read, and of the last one's end.
    pub message_offsets: Vec<u32>,
}

/// Scratch space that is empty between rounds.
#[derive(Default)]
pub(super) struct RoundBuilder {
    /// By `PeerIndex`.
    totals: Vec<PeerTotals>,
    peers: Vec<PeerIndex>,
    /// In the order of the chunk.
    listed: Vec<ListedDelivery>,
    new_pairs: Vec<NewPair>,
    routed_count: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct PeerTotals {
    lane_set: LaneSet,
    delivery_count: u32,
    listed_count: u32,
    message_bytes: u32,
    link: Option<u32>,
    /// The number of the last listed message, plus 1.
    message_end: u32,
}

/// A listed delivery whose pair the route will learn.
#[derive(Clone, Copy)]
struct NewPair {
    message: u32,
    recipient: ActorId,
    shard: ShardId,
}

/// How one message has matched the route so far.
struct MessageMatch {
    number: u32,
    length: u32,
    sender: ActorId,
    send: Option<u32>,
    /// The rest of the send's pairs. The next delivery is expected for the first.
    expected_pairs: Range<u32>,
}

/// Whether an item of `Round::sequences` is that of a routed delivery.
#[inline(always)]
pub(super) fn is_routed(sequence: u64) -> bool {
    sequence < LISTED
}

impl<'a> ChunkCursor<'a> {
    pub fn new(bytes: &'a [u8], shard_map: &'a ShardMap, lane_keys: &'a [LaneKey]) -> Self {
        let view = ChunkView::parse_valid(bytes);
        Self {
            bytes,
            directory: view.read_directory(),
            directory_bytes: view.get_directory_length(),
            shard_lookup: ShardLookup::new(shard_map, CLIENT_GROUP),
            lane_keys,
            message_offsets: vec![0],
        }
    }

    pub fn is_finished(&self) -> bool {
        self.directory.is_finished()
    }

    fn is_reply(&self, recipient: ActorId, message: u32) -> bool {
        let offset = self.message_offsets[message as usize];
        recipient.group == CLIENT_GROUP
            && is_transient_reply(Message::read_validated(self.bytes, offset).payload)
    }

    #[inline(always)]
    fn read_sender(&self, message: u32) -> ActorId {
        Message::read_validated(self.bytes, self.message_offsets[message as usize]).actor
    }
}

impl RoundBuilder {
    pub fn set_peer_count(&mut self, peer_count: usize) {
        self.totals.resize(peer_count, PeerTotals::default());
    }

    /// Reads the cursor's next round into `round`, which is empty, and adds its new sends to `route`.
    /// `drain_parts` must follow.
    pub fn read_round(
        &mut self,
        cursor: &mut ChunkCursor<'_>,
        route: &mut SourceRoute,
        round: &mut Round,
        last_route_id: &mut RouteId,
    ) {
        if route.pairs.len() > MAX_PAIRS_PER_DIRECTORY_BYTE * cursor.directory_bytes {
            return self.list_messages(cursor);
        }
        round.sequences.resize(route.pairs.len(), ABSENT);
        round.send_messages.resize(route.sends.len(), ABSENT_MESSAGE);
        self.match_messages(cursor, route, round);
        if let routed_count @ 1.. = mem::take(&mut self.routed_count) {
            route.add_round(round, routed_count);
            self.count_routed_deliveries(route, round, &cursor.message_offsets);
        } else {
            round.sequences.clear();
            round.send_messages.clear();
        }
        for pairs in self.new_pairs.chunk_by(|left, right| left.message == right.message) {
            let recipients = pairs.iter().map(|pair| (pair.recipient, pair.shard));
            let sender = cursor.read_sender(pairs[0].message);
            route.add_send(sender, recipients, cursor.lane_keys, last_route_id);
        }
        self.new_pairs.clear();
        self.new_pairs.shrink_to(MAX_RETAINED_COUNT);
    }

    /// Calls `add_part` with each part of the round that `read_round` has read.
    pub fn drain_parts(
        &mut self,
        (key, round): (RoundKey, &mut Round),
        mut add_part: impl FnMut(PeerIndex, Part),
    ) {
        let mut listed_end = 0;
        for &peer in &self.peers {
            let totals = &mut self.totals[peer as usize];
            let PeerTotals { lane_set, delivery_count, listed_count, message_bytes, link, .. } =
                *totals;
            let listed = listed_end..listed_end + listed_count;
            // The field now has the index of the peer's next listed delivery.
            (totals.listed_count, listed_end) = (listed.start, listed.end);
            add_part(
                peer,
                Part { round: key, link, listed, lane_set, delivery_count, message_bytes },
            );
        }
        round.listed.resize(self.listed.len(), ListedDelivery::default());
        for delivery in self.listed.drain(..) {
            let index = &mut self.totals[delivery.lane.get_peer() as usize].listed_count;
            round.listed[*index as usize] = delivery;
            *index += 1;
        }
        self.listed.shrink_to(MAX_RETAINED_COUNT);
        self.peers.drain(..).for_each(|peer| self.totals[peer as usize] = PeerTotals::default());
    }

    fn list_messages(&mut self, cursor: &mut ChunkCursor<'_>) {
        while let Some(entry) = expect_valid(cursor.directory.read_entry()) {
            let number = cursor.message_offsets.len() as u32 - 1;
            cursor.message_offsets.push(entry.start + entry.length);
            for _ in 0..entry.delivery_count {
                let tag = expect_valid(cursor.directory.read_tag());
                self.list_delivery(tag, (number, entry.length), cursor);
            }
        }
    }

    /// Reads messages up to the end of the chunk, or to the start of another round.
    fn match_messages(
        &mut self,
        cursor: &mut ChunkCursor<'_>,
        route: &mut SourceRoute,
        round: &mut Round,
    ) {
        let (mut directory, mut next_send, mut last_sender) = (cursor.directory.clone(), 0, None);
        loop {
            let message_start = directory.clone();
            let Some(entry) = expect_valid(directory.read_entry()) else { break };
            let DirectoryEntry { start, length, delivery_count } = entry;
            let number = cursor.message_offsets.len() as u32 - 1;
            let distance = MESSAGE_PREFETCH_DISTANCE * length as usize;
            prefetch_line(cursor.bytes.as_ptr().wrapping_add(start as usize + distance));
            let sender = Message::read_validated(cursor.bytes, start).actor;
            let mut message =
                MessageMatch { number, length, sender, send: None, expected_pairs: 0..0 };
            let is_new_sender = last_sender.replace(sender) != Some(sender);
            if delivery_count > 0 {
                let recipient = expect_valid(directory.clone().read_tag()).get_recipient();
                let is_expected = route.sends.get(next_send as usize).is_some_and(|send| {
                    send.sender == sender
                        && route.pairs[send.pairs.start as usize].get_recipient() == recipient
                        && round.send_messages[next_send as usize] == ABSENT_MESSAGE
                });
                if is_expected {
                    message.select_send(next_send, route, round);
                } else if is_new_sender && self.starts_round(sender, recipient, route, round) {
                    directory = message_start;
                    break;
                }
            }
            cursor.message_offsets.push(start + length);
            let (old_routed_count, old_new_count) = (self.routed_count, self.new_pairs.len());
            let is_whole_send = delivery_count > 1
                && delivery_count as usize == message.expected_pairs.len()
                && self.match_whole_send(&message, &mut directory, route, round);
            for _ in 0..if is_whole_send { 0 } else { delivery_count } {
                let tag = expect_valid(directory.read_tag());
                let pair = message.expected_pairs.start as usize;
                let is_expected = !message.expected_pairs.is_empty()
                    && tag.get_kind() == DeliveryKind::Next
                    && (route.pairs[pair].get_recipient() == tag.get_recipient()
                        || planted_bug!(RouteIgnoresRecipient))
                    && round.sequences[pair] == ABSENT;
                if is_expected || self.search_pair(tag, &mut message, cursor, route, round) {
                    let pair = message.expected_pairs.start as usize;
                    message.expected_pairs.start += 1;
                    round.sequences[pair] = tag.get_sequence().0;
                    self.routed_count += 1;
                }
            }
            if let Some(send) = message.send {
                let routed_count = self.routed_count - old_routed_count;
                route.difference_count += route.sends[send as usize].pairs.len() - routed_count;
                next_send = send + 1;
                // A message has one send, so a few new recipients wait for the next route.
                if self.new_pairs.len() - old_new_count < routed_count {
                    route.difference_count += self.new_pairs.len() - old_new_count;
                    self.new_pairs.truncate(old_new_count);
                }
            } else if self.new_pairs.len() > old_new_count {
                self.skip_partial_send(old_new_count, delivery_count as usize);
            }
        }
        cursor.directory = directory;
    }

    /// Forgets the new pairs from `start` onward, if their message of `delivery_count` listed deliveries
    /// has opened many more. Its next one is then learned whole. Otherwise a few pairs that an earlier
    /// message has opened would be a send of their own, and no later round would be complete.
    #[inline(never)]
    fn skip_partial_send(&mut self, start: usize, delivery_count: usize) {
        let deliveries = self.listed.iter().rev().take(delivery_count);
        let opened_count = deliveries.filter(|it| it.tag.get_kind() == DeliveryKind::First).count();
        if opened_count >= MIN_OPENED_PAIR_FACTOR * (self.new_pairs.len() - start) {
            self.new_pairs.truncate(start);
        }
    }

    /// Routes all of a message's deliveries with one comparison, if they are those of its send and have
    /// one sequence number. The first one's recipient and the number of the others must match.
    #[inline(always)]
    fn match_whole_send(
        &mut self,
        message: &MessageMatch,
        directory: &mut DirectoryReader<'_>,
        route: &SourceRoute,
        round: &mut Round,
    ) -> bool {
        let pairs = message.expected_pairs.start as usize..message.expected_pairs.end as usize;
        let (sequences, mut reader) = (&mut round.sequences[pairs.clone()], directory.clone());
        let tag = expect_valid(reader.read_tag());
        // Only a listed delivery can have come before those of an unused send.
        let is_match = tag.get_kind() == DeliveryKind::Next
            && message.send.is_some_and(|send| route.sends[send as usize].has_short_tags)
            && (self.listed.is_empty() || sequences.iter().all(|sequence| *sequence == ABSENT))
            && reader.skip_short_tags(&route.short_tags[pairs.start + 1..pairs.end]);
        if is_match {
            sequences.fill(tag.get_sequence().0);
            (*directory, self.routed_count) = (reader, self.routed_count + pairs.len());
        }
        is_match
    }

    /// Adds each link's share of `round` to its peer's totals.
    fn count_routed_deliveries(&mut self, route: &SourceRoute, round: &Round, offsets: &[u32]) {
        let get_length = |number: &u32| offsets[*number as usize + 1] - offsets[*number as usize];
        // If the messages have about one length, the longest stands for all, and no target is read.
        let uniform_length = round.is_complete.then(|| {
            let lengths = round.send_messages.iter().map(get_length);
            let (max_length, sum) =
                lengths.fold((0, 0), |(max, sum), it| (it.max(max), sum + it as usize));
            (max_length as usize * route.sends.len() <= sum + sum / 4).then_some(max_length)
        });
        for (index, link) in (0..).zip(&route.links) {
            if let Some(next) = route.links.get(index as usize + LINK_PREFETCH_DISTANCE) {
                match uniform_length.flatten() {
                    Some(_) => prefetch(next),
                    None => next.prefetch_targets(),
                }
            }
            let share = match uniform_length.flatten() {
                Some(length) => link.get_complete_share(length),
                None => link.measure_share(round, get_length),
            };
            if share.delivery_count > 0 {
                self.add_share(link.peer, share).link = Some(index);
            }
        }
    }

    /// Whether a message to `recipient` repeats a send after most of a round, as in a record of two ticks.
    #[inline(never)]
    fn starts_round(
        &self,
        sender: ActorId,
        recipient: ActorId,
        route: &SourceRoute,
        round: &Round,
    ) -> bool {
        2 * self.routed_count >= route.pairs.len().max(1)
            && (route.find_pair(sender, recipient))
                .is_some_and(|(pair, _)| round.sequences[pair as usize] != ABSENT)
    }

    /// Makes the pair of `tag` the expected one if its delivery can be routed. Otherwise it lists the
    /// delivery and returns false.
    #[inline(never)]
    fn search_pair(
        &mut self,
        tag: DeliveryTag,
        message: &mut MessageMatch,
        cursor: &mut ChunkCursor<'_>,
        route: &mut SourceRoute,
        round: &mut Round,
    ) -> bool {
        let (recipient, is_next) = (tag.get_recipient(), tag.get_kind() == DeliveryKind::Next);
        let found = route.find_pair(message.sender, recipient);
        if let Some((pair, send)) = found.filter(|it| round.sequences[it.0 as usize] == ABSENT) {
            if is_next
                && message.send.is_none()
                && round.send_messages[send as usize] == ABSENT_MESSAGE
            {
                message.select_send(send, route, round);
            }
            if is_next && message.send == Some(send) {
                message.expected_pairs.start = pair;
                return true;
            }
            if !planted_bug!(RoutedDeliveryOvertakesListed) {
                round.sequences[pair as usize] = LISTED;
            }
            route.difference_count += usize::from(is_next);
        }
        let shard = self.list_delivery(tag, (message.number, message.length), cursor);
        // A pair's first delivery is often its only one.
        // A routed reply would overtake the listed outputs of its round, which have another pair.
        if is_next && found.is_none() && !cursor.is_reply(recipient, message.number) {
            self.new_pairs.push(NewPair { message: message.number, recipient, shard });
        }
        false
    }

    /// Returns the recipient's shard.
    #[inline(always)]
    fn list_delivery(
        &mut self,
        tag: DeliveryTag,
        (message, length): (u32, u32),
        cursor: &mut ChunkCursor<'_>,
    ) -> ShardId {
        let shard = cursor.shard_lookup.get_shard(tag.get_recipient());
        let lane = cursor.lane_keys[shard.to_index()];
        let share =
            Share { lane_set: LaneSet(1 << lane.get_lane()), delivery_count: 1, message_bytes: 0 };
        let totals = self.add_share(lane.get_peer(), share);
        let is_new_message = mem::replace(&mut totals.message_end, message + 1) != message + 1;
        totals.message_bytes += length * u32::from(is_new_message);
        totals.listed_count += 1;
        self.listed.push(ListedDelivery { tag, message, lane });
        shard
    }

    #[inline(always)]
    fn add_share(&mut self, peer: PeerIndex, share: Share) -> &mut PeerTotals {
        let totals = &mut self.totals[peer as usize];
        if totals.delivery_count == 0 {
            self.peers.push(peer);
        }
        totals.message_bytes += share.message_bytes;
        totals.delivery_count += share.delivery_count;
        totals.lane_set |= share.lane_set;
        totals
    }
}

impl MessageMatch {
    #[inline(always)]
    fn select_send(&mut self, index: u32, route: &mut SourceRoute, round: &mut Round) {
        let send = &mut route.sends[index as usize];
        (self.send, self.expected_pairs, send.is_used) = (Some(index), send.pairs.clone(), true);
        round.send_messages[index as usize] = self.number;
    }
}
