//! Builds the data message for one peer: a section for each lane, then each payload once.

use std::hint::select_unpredictable;
use std::{mem, ptr};

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use crate::format::data::{
    SectionStart, finish_section, finish_sections, start_section, start_sections, write_delivery,
};
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::format::peer::LaneId;
use crate::format::tag::TagCodec;
use crate::frame::{BufferRange, FramePart, ScatteredBytes};
use crate::id::ShardId;
use crate::prefetch::prefetch_line;

/// How many deliveries ahead of the encoder a lane's queue is loaded.
const QUEUE_PREFETCH_DISTANCE: usize = 48;

/// Positions count every message byte that was ever added, so a message is in the current data
/// message exactly if it ends after `start_position`.
#[derive(Default)]
pub(super) struct DataMessageWriter {
    sections: Vec<u8>,
    start_position: u64,
    end_position: u64,
    /// The chunks that `ranges` refers to.
    chunks: Vec<Bytes>,
    /// The index of each in `chunks`. Keys are sparse, because a backlog of any lane raises them.
    chunk_indexes: FxHashMap<ChunkKey, u32>,
    /// The messages so far.
    ranges: Vec<BufferRange>,
}

/// The last message may overshoot either limit, so that one larger than both still moves.
///
/// Each section carries its messages anew. A multicast is therefore split only after deliveries
/// that cost as much as its message, which keeps the copies linear in the number of recipients.
pub(super) struct SectionWriter<'a> {
    message: &'a mut DataMessageWriter,
    start: SectionStart,
    tags: TagCodec,
    delivery_count: usize,
    cost: usize,
    max_cost: usize,
    /// The limit of `DataMessageWriter::get_length`.
    max_length: usize,
}

impl DataMessageWriter {
    pub fn start_message(&mut self) {
        self.sections.clear();
        self.ranges.clear();
        self.chunk_indexes.clear();
        self.start_position = self.end_position;
        start_sections(&mut self.sections);
    }

    pub fn start_section(
        &mut self,
        shard: ShardId,
        lane_id: LaneId,
        max_cost: usize,
        max_bytes: usize,
    ) -> SectionWriter<'_> {
        SectionWriter {
            start: start_section(&mut self.sections, shard, lane_id),
            tags: TagCodec::default(),
            delivery_count: 0,
            cost: 0,
            max_cost,
            max_length: self.get_length() + max_bytes,
            message: self,
        }
    }

    /// Returns `None` if there is no delivery.
    pub fn finish_message(&mut self) -> Option<Vec<FramePart>> {
        if self.ranges.is_empty() {
            return None;
        }
        finish_sections(&mut self.sections);
        let length = (self.end_position - self.start_position) as usize;
        let messages =
            ScatteredBytes::new(mem::take(&mut self.chunks), self.ranges.clone(), length);
        Some(vec![self.sections.clone().into(), FramePart::Scattered(messages)])
    }

    /// Returns the chunk's index in `chunks`.
    #[inline]
    fn retain_chunk(&mut self, key: ChunkKey, bytes: &Bytes) -> u32 {
        *self.chunk_indexes.entry(key).or_insert_with(|| {
            self.chunks.push(bytes.clone());
            self.chunks.len() as u32 - 1
        })
    }

    #[inline(always)]
    fn get_length(&self) -> usize {
        self.sections.len() + (self.end_position - self.start_position) as usize
    }
}

impl SectionWriter<'_> {
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.cost >= self.max_cost || self.message.get_length() >= self.max_length
    }

    /// Adds the first of `deliveries` and, while the section has room, those after it from the
    /// same chunk. Returns their number.
    #[inline]
    pub fn write_run(&mut self, deliveries: &[Delivery], chunks: &mut ChunkSet) -> usize {
        let chunk = deliveries[0].chunk;
        let buffer = self.message.retain_chunk(chunk, chunks.get_bytes(chunk));
        let multicast_positions = chunks.get_multicast_positions(chunk);
        // Local copies stay in registers.
        let DataMessageWriter {
            start_position,
            mut end_position,
            ref mut sections,
            ref mut ranges,
            ..
        } = *self.message;
        let (mut tags, mut cost, mut count) = (self.tags, self.cost, 0);
        for delivery in deliveries.iter().take_while(|delivery| delivery.chunk == chunk) {
            prefetch_line(ptr::from_ref(delivery).wrapping_add(QUEUE_PREFETCH_DISTANCE).cast());
            let length = delivery.get_length();
            ranges.push(BufferRange { buffer, start: delivery.start, length });
            let mut position = end_position + u64::from(length);
            if let Some(number) = delivery.multicast_number {
                // Whether the message is there already is not predictable, so nothing branches on it.
                let last_position = &mut multicast_positions[number.get() as usize - 1];
                let is_new = *last_position <= start_position;
                position = select_unpredictable(is_new, position, *last_position);
                *last_position = position;
                ranges.truncate(ranges.len() - usize::from(!is_new));
            }
            end_position = end_position.max(position);
            let offset = (position - start_position) as u32 - length;
            write_delivery(sections, &mut tags, delivery.tag, offset);
            cost += delivery.get_cost();
            count += 1;
            let message_length = sections.len() + (end_position - start_position) as usize;
            if cost >= self.max_cost || message_length >= self.max_length {
                let max_count = (length as usize).div_ceil(DELIVERY_OVERHEAD_BYTES);
                let others = deliveries[count..].iter().take(max_count);
                for other in others.take_while(|other| other.is_shared()) {
                    write_delivery(sections, &mut tags, other.tag, offset);
                    cost += other.get_cost();
                    count += 1;
                }
                break;
            }
        }
        (self.message.end_position, self.tags, self.cost) = (end_position, tags, cost);
        self.delivery_count += count;
        count
    }

    /// Returns the number of deliveries and their cost.
    pub fn finish(self) -> (usize, usize) {
        finish_section(&mut self.message.sections, self.start, self.delivery_count, self.cost);
        (self.delivery_count, self.cost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::chunk::DirectoryEntry;
    use crate::frame::Frame;
    use crate::image::ChunkId;
    use crate::time::Instant;

    /// An unreachable recipient pins many chunks, which must not slow the other lanes.
    #[test]
    fn message_holds_only_the_chunks_that_it_refers_to() {
        let (mut chunks, mut writer) = (ChunkSet::default(), DataMessageWriter::default());
        let deliveries: Vec<_> = (0..100_000_u32)
            .map(|index| {
                let id = ChunkId { index: index.into(), ordinal: 0 };
                let bytes = Bytes::copy_from_slice(&index.to_le_bytes());
                let chunk = chunks.insert(Instant(0), ShardId(0), id, bytes);
                let entry = DirectoryEntry { start: 0, length: 4, delivery_count: 1 };
                Delivery::new(chunk, entry, &mut 0)
            })
            .collect();
        for indexes in [[99_999_u32, 7, 99_999], [7, 50_000, 50_000]] {
            writer.start_message();
            let mut section = writer.start_section(ShardId(0), 1, 1000, 1000);
            for index in indexes {
                section.write_run(&deliveries[index as usize..][..1], &mut chunks);
            }
            section.finish();
            assert_eq!(writer.chunks.len(), 2);
            let messages = Frame { parts: writer.finish_message().unwrap().split_off(1) };
            assert_eq!(messages.into_bytes(), indexes.map(u32::to_le_bytes).as_flattened());
        }
    }
}
