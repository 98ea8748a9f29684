//! Builds the data message for one peer: a section for each lane, then each payload once.

use std::{mem, ptr};

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use super::lane::Lane;
use super::lane_set::{LaneSet, MAX_LANE_COUNT};
use super::link_route::RunTotals;
use super::round::ListedDelivery;
use crate::format::data::{DataHead, RouteId, RunWriter};
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::frame::{BufferRange, FrameWriter};
use crate::id::ShardId;
use crate::metrics::{Work, WorkCounts};
use crate::prefetch::prefetch_line;

/// How many deliveries ahead of the encoder a lane's queue is loaded.
const QUEUE_PREFETCH_DISTANCE: usize = 48;
/// The most deliveries that one part or one queue adds to a section. A receiver takes a whole section
/// in one pass, and each delivery may create an actor.
pub(super) const MAX_SECTION_DELIVERY_COUNT: usize = 1 << 14;

pub(super) struct DataMessageWriter {
    messages: MessageList,
    /// By lane. Only those of `lane_set` have deliveries.
    sections: Box<[Section; MAX_LANE_COUNT]>,
    lane_set: LaneSet,
    message_number: u64,
    /// The index of each chunk of an expanded delivery in `MessageList::chunks`. Keys are sparse,
    /// because a backlog of any lane raises them.
    chunk_indexes: FxHashMap<ChunkKey, u32>,
    /// By message of the current part's chunk: its position, if that exceeds the part's first.
    part_positions: Vec<u64>,
    run_totals: Box<[RunTotals; MAX_LANE_COUNT]>,
    routed_messages: Vec<RoutedMessage>,
    counts: WorkCounts,
}

#[derive(Default)]
struct MessageList {
    head: DataHead,
    /// The messages of all earlier data messages. A message's *position* counts them all, so it is in
    /// the current one exactly if its position is higher.
    previous_count: u64,
    byte_count: u32,
    /// The chunks that `ranges` refers to.
    chunks: Vec<Bytes>,
    ranges: Vec<BufferRange>,
}

#[derive(Default)]
pub(super) struct Section {
    pub runs: RunWriter,
    pub delivery_count: u32,
    /// A message is charged to the first lane that has a delivery of it in its part.
    pub cost: usize,
}

/// A message of a part that has a routed delivery, and the lane of the first.
#[derive(Clone, Copy, Default)]
pub(super) struct RoutedMessage {
    pub send: u32,
    pub rank: u32,
    pub lane: u32,
}

/// Writes one part: first its routed runs, if any, and then its listed deliveries.
pub(super) struct PartWriter<'a> {
    messages: &'a mut MessageList,
    pub sections: &'a mut [Section; MAX_LANE_COUNT],
    pub run_totals: &'a mut [RunTotals; MAX_LANE_COUNT],
    pub routed_messages: &'a mut Vec<RoutedMessage>,
    pub counts: &'a mut WorkCounts,
    positions: &'a mut [u64],
    first_position: u64,
    buffer: u32,
    chunk_offsets: &'a [u32],
}

/// Writes expanded deliveries. The last message may overshoot either limit, so that one larger than
/// both still moves.
///
/// Each section carries its messages anew. A multicast is therefore split only after deliveries
/// that cost as much as its message, which keeps the copies linear in the number of recipients.
pub(super) struct SectionWriter<'a> {
    messages: &'a mut MessageList,
    chunk_indexes: &'a mut FxHashMap<ChunkKey, u32>,
    section: &'a mut Section,
    max_cost: usize,
    /// The limit of the bytes of all messages and of this section's runs.
    max_length: usize,
}

impl Default for DataMessageWriter {
    fn default() -> Self {
        Self {
            messages: MessageList::default(),
            sections: Box::new(std::array::from_fn(|_| Section::default())),
            lane_set: LaneSet::default(),
            message_number: 0,
            chunk_indexes: FxHashMap::default(),
            part_positions: Vec::new(),
            run_totals: Box::new([RunTotals::default(); MAX_LANE_COUNT]),
            routed_messages: Vec::new(),
            counts: WorkCounts::default(),
        }
    }
}

impl DataMessageWriter {
    pub fn start_message(&mut self, message_number: u64) {
        let messages = &mut self.messages;
        messages.previous_count = messages.get_last_position();
        messages.head.clear();
        messages.ranges.clear();
        messages.chunks.clear();
        messages.byte_count = 0;
        self.chunk_indexes.clear();
        self.message_number = message_number;
    }

    pub fn get_counts(&self) -> WorkCounts {
        self.counts
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        let run_bytes = self.lane_set.iter().map(|lane| self.sections[lane].runs.get_length());
        self.messages.byte_count as usize + run_bytes.sum::<usize>()
    }

    /// Returns what the lane's section costs so far.
    #[inline(always)]
    pub fn get_cost(&self, lane: usize) -> usize {
        self.sections[lane].cost
    }

    /// Each lane of `lane_set` must get a delivery.
    #[inline]
    pub fn start_part<'a>(
        &'a mut self,
        chunk: ChunkKey,
        lane_set: LaneSet,
        chunks: &'a ChunkSet,
    ) -> PartWriter<'a> {
        self.lane_set |= lane_set;
        let chunk_offsets = chunks.get_message_offsets(chunk);
        self.part_positions.resize(self.part_positions.len().max(chunk_offsets.len()), 0);
        PartWriter {
            buffer: self.messages.add_chunk(chunks.get_bytes(chunk)),
            first_position: self.messages.get_last_position(),
            messages: &mut self.messages,
            sections: &mut self.sections,
            run_totals: &mut self.run_totals,
            routed_messages: &mut self.routed_messages,
            counts: &mut self.counts,
            positions: &mut self.part_positions,
            chunk_offsets,
        }
    }

    /// The lane must have no section yet, and must get a delivery.
    pub fn start_section(
        &mut self,
        lane: usize,
        max_cost: usize,
        max_bytes: usize,
    ) -> SectionWriter<'_> {
        self.lane_set.insert(lane);
        SectionWriter {
            max_length: self.messages.byte_count as usize + max_bytes,
            messages: &mut self.messages,
            chunk_indexes: &mut self.chunk_indexes,
            section: &mut self.sections[lane],
            max_cost,
        }
    }

    /// Counts each section as sent on its lane, and returns the lanes that have one.
    #[inline]
    pub fn finish_sections(&mut self, lanes: &mut [Lane]) -> LaneSet {
        for lane in self.lane_set.iter() {
            let Section { runs, delivery_count, cost } = &mut self.sections[lane];
            let (delivery_count, cost) = (mem::take(delivery_count), mem::take(cost));
            let header = lanes[lane].record_section(self.message_number, delivery_count, cost);
            self.messages.head.add_section(header, runs);
            self.counts[Work::SentSection] += 1;
            self.counts[Work::SentDelivery] += u64::from(delivery_count);
        }
        mem::take(&mut self.lane_set)
    }

    /// Call after `finish_sections`.
    pub fn write_body(&mut self, frame: &mut FrameWriter) {
        let MessageList { head, chunks, ranges, .. } = &mut self.messages;
        frame.write_encoded(|body| head.write(self.message_number, body));
        frame.write_ranges(chunks.drain(..), ranges.iter().copied());
    }
}

impl MessageList {
    #[inline(always)]
    fn get_last_position(&self) -> u64 {
        self.previous_count + self.head.offsets.len() as u64
    }

    #[inline(always)]
    fn get_index(&self, position: u64) -> u32 {
        (position - self.previous_count) as u32 - 1
    }

    #[inline]
    fn add_chunk(&mut self, bytes: &Bytes) -> u32 {
        self.chunks.push(bytes.clone());
        self.chunks.len() as u32 - 1
    }

    /// Returns the message's position.
    #[inline(always)]
    fn add_message(&mut self, range: BufferRange) -> u64 {
        match self.ranges.last_mut() {
            Some(last)
                if last.start + last.length == range.start && last.buffer == range.buffer =>
            {
                last.length += range.length
            }
            _ => self.ranges.push(range),
        }
        self.head.offsets.push(self.byte_count);
        self.byte_count += range.length;
        self.get_last_position()
    }
}

impl PartWriter<'_> {
    /// Adds the routed `messages` of a route that has `rank_count`. Returns the part's index.
    #[inline]
    pub fn add_routed_messages(
        &mut self,
        route: (ShardId, RouteId),
        messages: &[RoutedMessage],
        rank_count: u32,
        send_messages: &[u32],
    ) -> u32 {
        let ranks = messages.iter().map(|message| message.rank);
        let part_index = self.messages.head.add_part(route, ranks, rank_count);
        for &RoutedMessage { send, lane, .. } in messages {
            self.add_message(send_messages[send as usize], lane as usize % MAX_LANE_COUNT);
        }
        part_index
    }

    #[inline]
    pub fn write_listed_delivery(&mut self, ListedDelivery { tag, message, lane }: ListedDelivery) {
        if self.positions[message as usize] <= self.first_position {
            self.add_message(message, lane.get_lane());
        }
        let section = &mut self.sections[lane.get_lane()];
        let index = self.messages.get_index(self.positions[message as usize]);
        section.runs.write_listed_delivery(tag, index);
        section.add_deliveries(1);
    }

    #[inline(always)]
    fn add_message(&mut self, message: u32, lane: usize) {
        let [start, end] = [0, 1].map(|it| self.chunk_offsets[message as usize + it]);
        let range = BufferRange { buffer: self.buffer, start, length: end - start };
        self.positions[message as usize] = self.messages.add_message(range);
        self.sections[lane].cost += range.length as usize;
    }
}

impl Section {
    #[inline(always)]
    pub fn add_deliveries(&mut self, count: u32) {
        self.delivery_count += count;
        self.cost += count as usize * DELIVERY_OVERHEAD_BYTES;
    }
}

impl SectionWriter<'_> {
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.section.cost >= self.max_cost
            || self.messages.byte_count as usize + self.section.runs.get_length() >= self.max_length
            || self.section.delivery_count as usize >= MAX_SECTION_DELIVERY_COUNT
    }

    pub fn get_cost(&self) -> usize {
        self.section.cost
    }

    /// Adds the first of `deliveries` and, while the section has room, those after it from the
    /// same chunk. Returns their number.
    #[inline]
    pub fn write_run(&mut self, deliveries: &[Delivery], chunks: &mut ChunkSet) -> usize {
        let chunk = deliveries[0].chunk;
        let buffer = *(self.chunk_indexes.entry(chunk))
            .or_insert_with(|| self.messages.add_chunk(chunks.get_bytes(chunk)));
        let positions = chunks.get_message_positions(chunk);
        let mut count = 0;
        for delivery in deliveries.iter().take_while(|delivery| delivery.chunk == chunk) {
            prefetch_line(ptr::from_ref(delivery).wrapping_add(QUEUE_PREFETCH_DISTANCE).cast());
            let (start, length) = (delivery.start, delivery.get_length());
            let position = &mut positions[delivery.message as usize];
            if *position <= self.messages.previous_count {
                *position = self.messages.add_message(BufferRange { buffer, start, length });
            }
            let message_index = self.messages.get_index(*position);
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
        self.section.runs.write_listed_delivery(delivery.tag, message_index);
        self.section.cost += delivery.get_cost();
        self.section.delivery_count += 1;
    }
}
