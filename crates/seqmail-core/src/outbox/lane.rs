//! The sender's end of a lane: this node's deliveries to one shard, in commit order.
//!
//! A lane is transmitted in sections, and one number acknowledges all sections so far. There is no
//! retransmission timer: a lane that reopens starts again from its first unacknowledged delivery.

use std::collections::VecDeque;
use std::mem;

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use super::data_message::DataMessageWriter;
use super::route::PeerIndex;
use crate::format::data::RunHeader;
use crate::format::peer::{LaneId, LaneMessage};
use crate::id::{Epoch, NodeId, ShardId};
use crate::metrics::Work;
use crate::prefetch::prefetch;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Lane {
    /// The shard's primary and the epoch in which it started.
    pub target: Option<(NodeId, Epoch)>,
    pub peer_index: PeerIndex,
    /// `None` while the lane is closed.
    pub id: Option<LaneId>,
    pub is_ready: bool,
    pub is_used: bool,
    /// The receiver takes no data until this node has that table.
    pub awaited_table_version: Option<u64>,
    /// The unacknowledged deliveries that are expanded. The first `sent_count` are in `sections`.
    pub queue: VecDeque<Delivery>,
    pub acked_at: Instant,
    /// When the newest chunk was written that a hold has returned to `queue`.
    pub released_chunk_time: Instant,
    sent_count: usize,
    sections: VecDeque<Section>,
    /// The sent deliveries by chunk, so that an ack does not read them.
    runs: VecDeque<Run>,
    /// The segments at the end of `runs` that are not written yet.
    open_section: Section,
    acked_section_count: u64,
    /// The lane's id and its number of sections at the last `AckRequest`.
    requested: (Option<LaneId>, u64),
    in_flight_bytes: usize,
    unsent_bytes: usize,
    window_bytes: usize,
}

/// Its runs are all compiled or all expanded.
#[derive(Clone, Copy, Default)]
struct Section {
    run_count: u32,
    expanded_count: u32,
    cost: usize,
}

#[derive(Clone, Copy)]
struct Run {
    chunk: ChunkKey,
    delivery_count: u32,
    /// Only in a compiled section: the segment of the chunk's route, and its `RunHeader`'s field.
    segment: u32,
    first_message: u32,
}

impl Lane {
    pub fn get_peer(&self) -> Option<NodeId> {
        self.target.map(|(peer, _)| peer)
    }

    /// Whether the receiver owes an acknowledgement.
    pub fn is_waiting(&self) -> bool {
        !self.sections.is_empty()
    }

    pub fn has_unrequested_section(&self) -> bool {
        self.is_waiting() && self.requested != (self.id, self.get_section_count())
    }

    pub fn mark_requested(&mut self) {
        self.requested = (self.id, self.get_section_count());
    }

    pub fn iter_sent_chunks(&self) -> impl Iterator<Item = ChunkKey> {
        self.runs.iter().map(|run| run.chunk)
    }

    fn get_section_count(&self) -> u64 {
        self.acked_section_count + self.sections.len() as u64
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.in_flight_bytes + self.unsent_bytes
    }

    pub fn get_oldest_chunk(&self) -> Option<ChunkKey> {
        let first_run = self.runs.front().map(|run| run.chunk);
        first_run.or_else(|| Some(self.queue.front()?.chunk))
    }

    /// Loads what an ack removes, which is near what a new section adds.
    #[inline]
    pub fn prefetch_sections(&self) {
        self.sections.front().into_iter().for_each(prefetch);
        prefetch(self.runs.as_slices().0);
    }

    pub fn can_send(&self) -> bool {
        self.target.is_some()
            && self.awaited_table_version.is_none()
            && self.sent_count < self.queue.len()
            && (self.id.is_none() || self.in_flight_bytes < self.window_bytes)
    }

    #[inline]
    pub fn push(&mut self, delivery: Delivery) {
        let delivery = delivery.with_predecessor(self.queue.back());
        self.queue.push_back(delivery);
        self.unsent_bytes += delivery.get_cost();
    }

    /// Returns the message that must precede the lane's next section, if it was closed.
    #[inline]
    pub fn open_if_closed(
        &mut self,
        shard: ShardId,
        last_lane_id: &mut LaneId,
        window_bytes: usize,
    ) -> Option<LaneMessage> {
        let (_, primary_epoch) = self.target.filter(|_| self.id.is_none())?;
        *last_lane_id += 1;
        (self.id, self.acked_section_count) = (Some(*last_lane_id), 0);
        self.window_bytes = window_bytes;
        Some(LaneMessage::Open { shard, primary_epoch, lane_id: *last_lane_id })
    }

    /// Returns the number of deliveries that will be sent again.
    pub fn close(&mut self, chunks: &ChunkSet) -> usize {
        self.expand_sections(chunks);
        self.id = None;
        self.sections.clear();
        self.runs.clear();
        self.in_flight_bytes = 0;
        let sent_count = mem::take(&mut self.sent_count);
        self.unsent_bytes += self.queue.range(..sent_count).map(Delivery::get_cost).sum::<usize>();
        sent_count
    }

    /// The lane must be closed.
    pub fn retain_deliveries(&mut self, keep: impl FnMut(&Delivery) -> bool) {
        self.queue.retain(keep);
        self.update_costs();
    }

    /// Whether a segment may be the lane's next deliveries. A closed lane has `initial_window_bytes`.
    #[inline]
    pub fn has_room_for_segment(&self, cost: usize, initial_window_bytes: usize) -> bool {
        let window_bytes = if self.id.is_some() { self.window_bytes } else { initial_window_bytes };
        self.awaited_table_version.is_none()
            && self.sent_count == self.queue.len()
            && self.in_flight_bytes + cost <= window_bytes.min(i32::MAX as usize)
    }

    /// Returns true for the first segment of a section. `write_compiled_section` must then follow.
    #[inline]
    pub fn push_segment(
        &mut self,
        chunk: ChunkKey,
        segment: u32,
        delivery_count: u32,
        first_message: u32,
        cost: usize,
    ) -> bool {
        self.runs.push_back(Run { chunk, delivery_count, segment, first_message });
        self.in_flight_bytes += cost;
        self.open_section.cost += cost;
        self.open_section.run_count += 1;
        self.open_section.run_count == 1
    }

    pub fn write_compiled_section(
        &mut self,
        shard: ShardId,
        writer: &mut DataMessageWriter,
        chunks: &mut ChunkSet,
    ) {
        let (id, section) = (self.id.expect("the lane is open"), mem::take(&mut self.open_section));
        let runs = self.runs.range(self.runs.len() - section.run_count as usize..);
        let mut routed_count = 0;
        writer.write_compiled_section((shard, id), section.cost, |data| {
            let write_run = |&Run { chunk, delivery_count, segment, first_message }| {
                let shift = chunks.get_shift(chunk);
                let (form, deliveries) = chunks.get_route_mut(chunk).encode_segment(segment, id);
                if deliveries.is_empty() {
                    routed_count += u64::from(delivery_count);
                }
                RunHeader { form, first_message, shift }.write(data);
                data.extend_from_slice(deliveries);
                delivery_count as usize
            };
            runs.map(write_run).sum()
        });
        writer.counts[Work::RoutedDelivery] += routed_count;
        self.sections.push_back(section);
    }

    /// Iterates over the chunks of the sent deliveries that are not expanded.
    pub fn iter_compiled_chunks(&self) -> impl Iterator<Item = ChunkKey> {
        let sections = self.sections.iter().flat_map(|section| {
            std::iter::repeat_n(section.expanded_count == 0, section.run_count as usize)
        });
        sections.zip(&self.runs).filter(|(is_compiled, _)| *is_compiled).map(|(_, run)| run.chunk)
    }

    /// Puts every sent delivery into `queue`.
    pub fn expand_sections(&mut self, chunks: &ChunkSet) {
        if self.sections.iter().all(|section| section.expanded_count > 0) {
            return;
        }
        let (mut old_queue, mut runs) = (mem::take(&mut self.queue).into_iter(), self.runs.iter());
        for section in &mut self.sections {
            let old_length = self.queue.len();
            self.queue.extend(old_queue.by_ref().take(section.expanded_count as usize));
            for run in runs.by_ref().take(section.run_count as usize) {
                if section.expanded_count == 0 {
                    self.queue.extend(chunks.iter_deliveries(run.chunk, run.segment));
                }
            }
            section.expanded_count = (self.queue.len() - old_length) as u32;
        }
        self.sent_count = self.queue.len();
        self.queue.extend(old_queue);
        self.update_costs();
    }

    /// Adds a section with as many unsent deliveries as the window and `max_bytes` allow.
    pub fn write_section(
        &mut self,
        shard: ShardId,
        writer: &mut DataMessageWriter,
        max_bytes: usize,
        chunks: &mut ChunkSet,
    ) {
        let Some(id) = self.id.filter(|_| self.can_send()) else { return };
        let first = &mut self.queue[self.sent_count];
        if first.is_shared() {
            *first = first.with_shared_flag(false);
            self.unsent_bytes += first.get_length() as usize;
        }
        let max_cost = (self.window_bytes - self.in_flight_bytes).min(i32::MAX as usize);
        let mut section = writer.start_section(shard, id, max_cost, max_bytes);
        let previous_run_count = self.runs.len();
        let (front, back) = self.queue.as_slices();
        let unsent = [
            front.get(self.sent_count..).unwrap_or_default(),
            &back[self.sent_count.saturating_sub(front.len())..],
        ];
        prefetch(unsent[0]);
        for mut deliveries in unsent {
            while let Some(first) = deliveries.first().filter(|_| !section.is_full()) {
                let count = section.write_run(deliveries, chunks);
                let (chunk, delivery_count) = (first.chunk, count as u32);
                self.runs.push_back(Run { chunk, delivery_count, segment: 0, first_message: 0 });
                deliveries = &deliveries[count..];
            }
        }
        let (delivery_count, cost) = section.finish();
        let run_count = (self.runs.len() - previous_run_count) as u32;
        self.sent_count += delivery_count;
        self.in_flight_bytes += cost;
        self.unsent_bytes -= cost;
        self.sections.push_back(Section { run_count, expanded_count: delivery_count as u32, cost });
    }

    pub fn handle_ack(&mut self, section_count: u64, window_bytes: usize, chunks: &mut ChunkSet) {
        self.window_bytes = window_bytes;
        while self.acked_section_count < section_count
            && let Some(section) = self.sections.pop_front()
        {
            self.acked_section_count += 1;
            self.sent_count -= section.expanded_count as usize;
            self.in_flight_bytes -= section.cost;
            self.queue.drain(..section.expanded_count as usize);
            for run in self.runs.drain(..section.run_count as usize) {
                chunks.release(run.chunk, run.delivery_count as usize);
            }
        }
        if self.queue.capacity() > 1024.max(8 * self.queue.len()) {
            self.queue.shrink_to(4 * self.queue.len());
        }
    }

    /// Charges each message once for each of its runs in the queue.
    fn update_costs(&mut self) {
        let mut previous = None;
        for delivery in &mut self.queue {
            *delivery = delivery.with_predecessor(previous.as_ref());
            previous = Some(*delivery);
        }
        self.unsent_bytes = self.queue.range(self.sent_count..).map(Delivery::get_cost).sum();
    }
}
