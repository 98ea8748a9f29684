//! Numbers the sends of an actor that sends to the same recipients in each turn, without reading or
//! writing a counter for each pair.
//!
//! A pattern is volatile. The record has the same bytes with and without it.

use std::ops::Range;

use super::pair_counters::OutboundPairs;
use crate::format::chunk::ChunkWriter;
use crate::format::tag::{DeliveryKind, DeliveryTag, ShortTag};
use crate::id::ActorId;
use crate::prefetch::prefetch;

/// Fewer pairs share a cache line or two, so a pattern would save nothing.
const MIN_PATTERN_LENGTH: usize = 4;

/// The recipients of an actor's last turn, if they were consecutive pairs.
#[derive(Default)]
pub(super) struct SendPattern {
    indexes: Range<u32>,
    /// One for each of `indexes`, or empty until two turns in a row have had them. `ShortTag::NONE` for a pair
    /// whose group or number differs from its predecessor's.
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
        if self.tags.is_empty() {
            pairs.prefetch();
        } else {
            prefetch(&*self.tags);
            pairs.prefetch_pair(self.indexes.start as usize);
        }
    }

    /// Call after a turn that `try_repeat` has refused, with its pairs if they were consecutive.
    #[inline]
    pub fn record_turn(&mut self, indexes: Option<Range<u32>>, pairs: &mut OutboundPairs) {
        let indexes = indexes.filter(|it| it.len() >= MIN_PATTERN_LENGTH).unwrap_or_default();
        if indexes.is_empty() || indexes != self.indexes {
            *self = Self { indexes, ..Self::default() };
        } else {
            self.encode_tags(pairs);
        }
    }

    /// If `sends` match, counts them, writes their directory entries, and returns their pairs.
    #[inline]
    pub fn try_repeat(
        &mut self,
        sends: TurnSends<'_>,
        pairs: &mut OutboundPairs,
        chunk: &mut ChunkWriter,
    ) -> Option<Range<u32>> {
        if !self.has_recipients(sends.recipients, pairs) {
            return None;
        }
        self.repeat_count = self.repeat_count.wrapping_add(1);
        // The check takes a vanishing share of a release build's turns.
        let expected = (cfg!(debug_assertions) || self.repeat_count.is_power_of_two())
            .then(|| encode_expected_directory(sends, pairs, chunk));
        let (first_index, old_length) = (self.indexes.start as usize, chunk.get_directory().len());
        pairs.increment_range(first_index..self.indexes.end as usize);
        for (length, positions) in sends.iter_messages() {
            chunk.write_entry(length, positions.len());
            let mut position = positions.start;
            while position < positions.end {
                if self.tags[position] == ShortTag::NONE {
                    chunk.write_tag(get_last_tag(pairs, first_index + position));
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
        Some(self.indexes.clone())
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
        let has_peer = |position| {
            pairs.has_peer_at(self.indexes.start as usize + position, recipients[position])
        };
        let is_equal = |position: usize| match self.tags[position] {
            ShortTag::NONE => {
                group = recipients[position].group;
                has_peer(position)
            }
            tag => recipients[position] == ActorId { group, key: tag.get_key() },
        };
        has_short_tags && has_peer(0) && (end..recipients.len()).all(is_equal)
    }

    fn encode_tags(&mut self, pairs: &mut OutboundPairs) {
        let indexes = self.indexes.start as usize..self.indexes.end as usize;
        pairs.set_pending_range(indexes.clone());
        let mut previous = None;
        let encode_tag = |index| {
            let tag = get_last_tag(pairs, index);
            previous.replace(tag).and_then(|it| tag.shorten_after(it)).unwrap_or(ShortTag::NONE)
        };
        self.tags = indexes.map(encode_tag).collect();
        self.short_count =
            self.tags[1..].iter().take_while(|tag| **tag != ShortTag::NONE).count() as u32;
        (self.version, self.repeat_count) = (pairs.get_version(), 0);
    }
}

impl TurnSends<'_> {
    /// Iterates over each message's encoded length and its range in `recipients`.
    #[inline(always)]
    pub fn iter_messages(self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.send_ends.iter().scan((0, 0), |starts, &ends| {
            let (message_start, recipient_start) = std::mem::replace(starts, ends);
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
