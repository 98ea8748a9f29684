//! Builds the data message for one peer: a section for each lane, then each payload once.

use std::hint::select_unpredictable;
use std::{mem, ptr};

use bytes::Bytes;

use super::chunks::{ChunkSet, Delivery};
use crate::format::data::{
    SectionStart, finish_section, finish_sections, start_section, start_sections, write_delivery,
};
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
    /// Indexed by chunk key. Empty unless `ranges` refers to the chunk.
    chunks: Vec<Bytes>,
    /// The messages so far.
    ranges: Vec<BufferRange>,
}

/// The last delivery may overshoot either limit, so that a message larger than both still moves.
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

    #[inline]
    fn retain_chunk(&mut self, index: usize, bytes: &Bytes) {
        self.chunks.resize(self.chunks.len().max(index + 1), Bytes::new());
        if self.chunks[index].is_empty() {
            self.chunks[index] = bytes.clone();
        }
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
        self.message.retain_chunk(chunk as usize, chunks.get_bytes(chunk));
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
            ranges.push(BufferRange { buffer: chunk, start: delivery.start, length });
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
