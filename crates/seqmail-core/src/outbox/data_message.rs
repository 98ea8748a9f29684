//! Builds the data message for one peer: a section for each lane, then each payload once.

use std::ptr;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use super::route::MessageRun;
use crate::format::data::{
    RunForm, RunHeader, SectionStart, finish_section, finish_sections, start_section,
    start_sections, write_delivery,
};
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::format::peer::LaneId;
use crate::format::tag::TagCodec;
use crate::frame::{BufferRange, FrameWriter};
use crate::id::ShardId;
use crate::metrics::{Work, WorkCounts};
use crate::prefetch::prefetch_line;

/// How many deliveries ahead of the encoder a lane's queue is loaded.
const QUEUE_PREFETCH_DISTANCE: usize = 48;
/// A receiver takes a whole section in one pass, and each delivery may create an actor.
pub(super) const MAX_SECTION_DELIVERY_COUNT: usize = 1 << 14;

#[derive(Default)]
pub(super) struct DataMessageWriter {
    sections: Vec<u8>,
    /// The messages of all earlier data messages. A message is in the current one exactly if its
    /// position, which counts them all, is higher.
    previous_count: u64,
    message_offsets: Vec<u32>,
    message_bytes: u32,
    /// The chunks that `ranges` refers to.
    chunks: Vec<Bytes>,
    /// The index of each in `chunks`. Keys are sparse, because a backlog of any lane raises them.
    chunk_indexes: FxHashMap<ChunkKey, u32>,
    /// The messages so far.
    ranges: Vec<BufferRange>,
    pub counts: WorkCounts,
}

/// Writes expanded deliveries. The last message may overshoot either limit, so that one larger than
/// both still moves.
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
        self.previous_count += self.message_offsets.len() as u64;
        self.message_offsets.clear();
        self.message_bytes = 0;
        start_sections(&mut self.sections);
    }

    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.sections.len() + self.message_bytes as usize
    }

    /// Adds the messages of a route's part, and returns the index of the first.
    pub fn add_messages(&mut self, chunk: ChunkKey, runs: &[MessageRun], chunks: &ChunkSet) -> u32 {
        let (first_index, buffer) = (self.message_offsets.len() as u32, self.chunks.len() as u32);
        self.chunks.push(chunks.get_bytes(chunk).clone());
        let chunk_offsets = chunks.get_message_offsets(chunk);
        for run in runs {
            let offsets = &chunk_offsets[run.start as usize..run.end as usize];
            let (start, length) = (offsets[0], chunk_offsets[run.end as usize] - offsets[0]);
            let distance = self.message_bytes.wrapping_sub(start);
            self.message_offsets.extend(offsets.iter().map(|offset| offset.wrapping_add(distance)));
            self.ranges.push(BufferRange { buffer, start, length });
            self.message_bytes += length;
        }
        first_index
    }

    /// `write_runs` appends the section's runs, and returns the number of their deliveries.
    pub fn write_compiled_section(
        &mut self,
        (shard, lane_id): (ShardId, LaneId),
        cost: usize,
        write_runs: impl FnOnce(&mut Vec<u8>) -> usize,
    ) {
        let start = start_section(&mut self.sections, shard, lane_id);
        let delivery_count = write_runs(&mut self.sections);
        self.finish_section(start, delivery_count, cost);
    }

    fn finish_section(&mut self, start: SectionStart, delivery_count: usize, cost: usize) {
        finish_section(&mut self.sections, start, delivery_count, cost);
        self.counts[Work::SentSection] += 1;
        self.counts[Work::SentDelivery] += delivery_count as u64;
    }

    pub fn start_section(
        &mut self,
        shard: ShardId,
        lane_id: LaneId,
        max_cost: usize,
        max_bytes: usize,
    ) -> SectionWriter<'_> {
        let start = start_section(&mut self.sections, shard, lane_id);
        RunHeader { form: RunForm::Remainder, first_message: 0, shift: 0 }
            .write(&mut self.sections);
        SectionWriter {
            start,
            tags: TagCodec::default(),
            delivery_count: 0,
            cost: 0,
            max_cost,
            max_length: self.get_length() + max_bytes,
            message: self,
        }
    }

    /// Whether there is no delivery.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn finish_message(&mut self, frame: &mut FrameWriter) {
        finish_sections(&mut self.sections, &self.message_offsets);
        frame.write_slice(&self.sections);
        frame.write_ranges(self.chunks.drain(..), self.ranges.iter().copied());
    }

    /// Returns the chunk's index in `chunks`.
    #[inline]
    fn retain_chunk(&mut self, key: ChunkKey, bytes: &Bytes) -> u32 {
        *self.chunk_indexes.entry(key).or_insert_with(|| {
            self.chunks.push(bytes.clone());
            self.chunks.len() as u32 - 1
        })
    }
}

impl SectionWriter<'_> {
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.cost >= self.max_cost
            || self.message.get_length() >= self.max_length
            || self.delivery_count >= MAX_SECTION_DELIVERY_COUNT
    }

    /// Adds the first of `deliveries` and, while the section has room, those after it from the
    /// same chunk. Returns their number.
    #[inline]
    pub fn write_run(&mut self, deliveries: &[Delivery], chunks: &mut ChunkSet) -> usize {
        let chunk = deliveries[0].chunk;
        let buffer = self.message.retain_chunk(chunk, chunks.get_bytes(chunk));
        let positions = chunks.get_message_positions(chunk);
        let mut count = 0;
        for delivery in deliveries.iter().take_while(|delivery| delivery.chunk == chunk) {
            prefetch_line(ptr::from_ref(delivery).wrapping_add(QUEUE_PREFETCH_DISTANCE).cast());
            let (message, length) = (&mut *self.message, delivery.get_length());
            let position = &mut positions[delivery.message as usize];
            if *position <= message.previous_count {
                message.ranges.push(BufferRange { buffer, start: delivery.start, length });
                message.message_offsets.push(message.message_bytes);
                message.message_bytes += length;
                *position = message.previous_count + message.message_offsets.len() as u64;
            }
            let message_index = (*position - message.previous_count) as u32 - 1;
            self.write_delivery(delivery, message_index);
            count += 1;
            if self.is_full() {
                let max_count = (length as usize).div_ceil(DELIVERY_OVERHEAD_BYTES);
                let others = deliveries[count..].iter().take(max_count);
                for other in others.take_while(|other| other.is_shared()) {
                    self.write_delivery(other, message_index);
                    count += 1;
                }
                break;
            }
        }
        count
    }

    #[inline(always)]
    fn write_delivery(&mut self, delivery: &Delivery, message_index: u32) {
        write_delivery(&mut self.message.sections, &mut self.tags, delivery.tag, message_index);
        self.cost += delivery.get_cost();
        self.delivery_count += 1;
    }

    /// Returns the number of deliveries and their cost.
    pub fn finish(self) -> (usize, usize) {
        self.message.finish_section(self.start, self.delivery_count, self.cost);
        (self.delivery_count, self.cost)
    }
}
