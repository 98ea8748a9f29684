//! Numbers the sends of an actor that sends to the same recipients in each turn, without reading or
//! writing a counter for each pair.
//!
//! A pattern is volatile. The record has the same bytes with and without it.

use std::hash::{Hash, Hasher};
use std::mem;
use std::ops::Range;

use rustc_hash::FxHasher;
use smallvec::SmallVec;

use super::pair_counters::OutboundPairs;
use super::pair_set::PairSet;
use crate::format::chunk::ChunkWriter;
use crate::format::tag::{DeliveryKind, DeliveryTag, ShortTag};
use crate::id::ActorId;
use crate::prefetch::prefetch;

/// Fewer pairs share a cache line or two, so a pattern would save nothing.
const MIN_PATTERN_LENGTH: u32 = 4;

/// The recipients of an actor's last turns, if their pairs were distinct and fit in a `PairSet`.
#[derive(Default)]
pub(super) struct SendPattern {
    /// Of the last turn's pair indexes. It only decides when the pattern is encoded.
    turn_hash: u32,
    first_index: u32,
    /// Each recipient's pair index, unless they are consecutive.
    scattered_indexes: Option<Box<SmallVec<[u32; 32]>>>,
    /// One for each recipient, or empty until two turns in a row have had them. `ShortTag::NONE` for a
    /// pair whose group or number differs from its predecessor's.
    tags: Box<[ShortTag]>,
    /// How many tags after the first are short. They take one comparison and one copy.
    short_count: u32,
    /// Of the pair table, when `tags` were encoded.
    version: u32,
    repeat_count: u32,
}

/// A turn's sends, as `TurnContext` has them.
#[derive(Clone, Copy)]
pub(super) struct TurnSends<'a> {
    pub recipients: &'a [ActorId],
    pub send_ends: &'a [(u32, u32)],
}

impl SendPattern {
    #[inline]
    pub fn prefetch(&self, pairs: &OutboundPairs) {
        prefetch(&*self.tags);
        self.scattered_indexes.as_deref().into_iter().for_each(prefetch);
        if self.tags.len() == self.short_count as usize + 1 {
            pairs.prefetch_pair(self.first_index as usize);
        } else {
            pairs.prefetch();
        }
    }

    /// Call after a turn that `try_repeat` has refused, with the runs of its pairs' indexes.
    #[inline]
    pub fn record_turn(&mut self, runs: &[Range<u32>], pairs: &mut OutboundPairs) {
        let mut hasher = FxHasher::default();
        runs.iter()
            .for_each(|run| (u64::from(run.start) << 32 | u64::from(run.end)).hash(&mut hasher));
        let turn_hash = hasher.finish() as u32;
        if mem::replace(self, Self { turn_hash, ..Self::default() }).turn_hash == turn_hash {
            self.encode_tags(runs, pairs);
        }
    }

    /// Calls `visit` with the runs of the pairs' indexes, in the order of the recipients.
    #[inline(always)]
    pub fn visit_runs(&self, mut visit: impl FnMut(Range<u32>)) {
        match &self.scattered_indexes {
            None => visit(self.first_index..self.first_index + self.tags.len() as u32),
            Some(indexes) => indexes.iter().for_each(|index| visit(*index..*index + 1)),
        }
    }

    /// If `sends` match, counts them, writes their directory entries, and returns true.
    #[inline]
    pub fn try_repeat(
        &mut self,
        sends: TurnSends<'_>,
        pairs: &mut OutboundPairs,
        chunk: &mut ChunkWriter,
    ) -> bool {
        if !self.has_recipients(sends.recipients, pairs) {
            return false;
        }
        self.repeat_count = self.repeat_count.wrapping_add(1);
        // The check takes a vanishing share of a release build's turns.
        let expected = (cfg!(debug_assertions) || self.repeat_count.is_power_of_two())
            .then(|| encode_expected_directory(sends, pairs, chunk));
        let old_length = chunk.get_directory().len();
        pairs.repeat_increment();
        for (length, positions) in sends.iter_messages() {
            chunk.write_entry(length, positions.len());
            let mut position = positions.start;
            while position < positions.end {
                if self.tags[position] == ShortTag::NONE {
                    chunk.write_tag(get_last_tag(pairs, self.get_pair_index(position)));
                    position += 1;
                } else {
                    let end = positions.end.min(position.max(self.short_count as usize) + 1);
                    chunk.write_short_tags(&self.tags[position..end]);
                    position = end;
                }
            }
        }
        if let Some(expected) = expected {
            assert_eq!(
                chunk.get_directory()[old_length..],
                *expected.get_directory(),
                "a send pattern must write the same directory as the general path"
            );
        }
        true
    }

    #[inline(always)]
    fn get_pair_index(&self, position: usize) -> usize {
        match &self.scattered_indexes {
            None => self.first_index as usize + position,
            Some(indexes) => indexes[position] as usize,
        }
    }

    #[inline]
    fn has_recipients(&self, recipients: &[ActorId], pairs: &OutboundPairs) -> bool {
        if self.tags.len() != recipients.len() || self.version != pairs.get_version() {
            return false;
        }
        let (mut group, end) = (recipients[0].group, self.short_count as usize + 1);
        let differences =
            (recipients[1..end].iter().zip(&self.tags[1..end])).map(|(recipient, tag)| {
                recipient.key ^ tag.get_key() | u64::from(recipient.group ^ group)
            });
        let has_short_tags = differences.fold(0, |bits, difference| bits | difference) == 0;
        let has_peer =
            |position| pairs.has_peer_at(self.get_pair_index(position), recipients[position]);
        let is_equal = |position: usize| match self.tags[position] {
            ShortTag::NONE => {
                group = recipients[position].group;
                has_peer(position)
            }
            tag => recipients[position] == ActorId { group, key: tag.get_key() },
        };
        has_short_tags && has_peer(0) && (end..recipients.len()).all(is_equal)
    }

    fn encode_tags(&mut self, runs: &[Range<u32>], pairs: &mut OutboundPairs) {
        let mut set = PairSet::default();
        if !runs.iter().all(|run| set.try_add(run.clone())) || set.get_length() < MIN_PATTERN_LENGTH
        {
            return;
        }
        pairs.set_pending_set(set);
        let indexes: SmallVec<[u32; 32]> = runs.iter().cloned().flatten().collect();
        let mut previous = None;
        let encode_tag = |index: &u32| {
            let tag = get_last_tag(pairs, *index as usize);
            previous.replace(tag).and_then(|it| tag.shorten_after(it)).unwrap_or(ShortTag::NONE)
        };
        self.tags = indexes.iter().map(encode_tag).collect();
        self.first_index = indexes[0];
        let is_consecutive = indexes.is_sorted_by(|left, right| left + 1 == *right);
        self.scattered_indexes = (!is_consecutive).then(|| Box::new(indexes));
        self.short_count =
            self.tags[1..].iter().take_while(|tag| **tag != ShortTag::NONE).count() as u32;
        self.version = pairs.get_version();
    }
}

impl TurnSends<'_> {
    /// Iterates over each message's encoded length and its range in `recipients`.
    #[inline(always)]
    pub fn iter_messages(self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.send_ends.iter().scan((0, 0), |starts, &ends| {
            let (message_start, recipient_start) = mem::replace(starts, ends);
            Some(((ends.0 - message_start) as usize, recipient_start as usize..ends.1 as usize))
        })
    }
}

#[inline(always)]
fn get_last_tag(pairs: &OutboundPairs, index: usize) -> DeliveryTag {
    DeliveryTag::new(pairs.get_peer(index), pairs.get_last_recorded(index), DeliveryKind::Next)
}

/// Looks up each recipient, as the general path does. None occurs twice in a pattern.
#[cold]
fn encode_expected_directory(
    sends: TurnSends<'_>,
    pairs: &OutboundPairs,
    chunk: &ChunkWriter,
) -> ChunkWriter {
    let mut expected = chunk.fork_directory();
    for (length, positions) in sends.iter_messages() {
        expected.write_entry(length, positions.len());
        for &recipient in &sends.recipients[positions] {
            let sequence = pairs.find_last_recorded(recipient).add_count(1_u32);
            expected.write_tag(DeliveryTag::new(recipient, sequence, DeliveryKind::Next));
        }
    }
    expected
}
