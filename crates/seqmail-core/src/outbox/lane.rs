//! The sender's end of a lane: this node's deliveries to one shard, in commit order.
//!
//! A lane is transmitted in sections, and one number acknowledges all sections so far. There is no
//! retransmission timer: a lane that reopens starts again from its first unacknowledged delivery.

use std::collections::VecDeque;
use std::{mem, ptr};

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use super::data_message::DataMessageWriter;
use crate::format::peer::LaneId;
use crate::id::{Epoch, NodeId, ShardId};
use crate::prefetch::{prefetch, prefetch_line};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Lane {
    /// The shard's primary and the epoch in which it started.
    pub target: Option<(NodeId, Epoch)>,
    /// `None` while the lane is closed.
    pub id: Option<LaneId>,
    pub is_ready: bool,
    pub is_used: bool,
    /// The receiver takes no data until this node has that table.
    pub awaited_table_version: Option<u64>,
    /// Every unacknowledged delivery. The first `sent_count` are in `sections`.
    pub queue: VecDeque<Delivery>,
    pub queued_bytes: usize,
    pub acked_at: Instant,
    /// The number of the last message that was routed here, among all that the outbox has routed.
    pub last_message_number: u64,
    sent_count: usize,
    sections: VecDeque<Section>,
    /// The chunks of the sent deliveries, as runs, so that an ack does not read the queue.
    chunk_runs: VecDeque<(ChunkKey, u32)>,
    acked_section_count: u64,
    in_flight_bytes: usize,
    window_bytes: usize,
}

struct Section {
    run_count: usize,
    delivery_count: usize,
    cost: usize,
}

impl Lane {
    pub fn get_peer(&self) -> Option<NodeId> {
        self.target.map(|(peer, _)| peer)
    }

    /// Whether the receiver owes an acknowledgement.
    pub fn is_waiting(&self) -> bool {
        !self.sections.is_empty()
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.queued_bytes - self.in_flight_bytes
    }

    pub fn can_send(&self) -> bool {
        self.target.is_some()
            && self.awaited_table_version.is_none()
            && self.sent_count < self.queue.len()
            && (self.id.is_none() || self.in_flight_bytes < self.window_bytes)
    }

    #[inline(always)]
    pub fn push(&mut self, delivery: Delivery) {
        self.queue.push_back(delivery);
        // There are more lanes than the hardware prefetcher tracks streams.
        prefetch_line(self.queue.back().map_or(ptr::null(), ptr::from_ref).wrapping_add(8).cast());
        self.queued_bytes += delivery.get_cost();
    }

    /// Like `push`, for a delivery that was queued elsewhere.
    pub fn push_released(&mut self, delivery: Delivery) {
        self.push(delivery.with_predecessor(self.queue.back()));
    }

    pub fn open(&mut self, id: LaneId, window_bytes: usize) {
        self.id = Some(id);
        self.acked_section_count = 0;
        self.window_bytes = window_bytes;
    }

    /// Returns the number of deliveries that will be sent again.
    pub fn close(&mut self) -> usize {
        self.id = None;
        self.sections.clear();
        self.chunk_runs.clear();
        self.in_flight_bytes = 0;
        mem::take(&mut self.sent_count)
    }

    /// The lane must be closed.
    pub fn retain_deliveries(&mut self, keep: impl FnMut(&Delivery) -> bool) {
        self.queue.retain(keep);
        let mut previous = None;
        for delivery in &mut self.queue {
            *delivery = delivery.with_predecessor(previous.as_ref());
            previous = Some(*delivery);
        }
        self.queued_bytes = self.queue.iter().map(Delivery::get_cost).sum();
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
            self.queued_bytes += first.get_length() as usize;
        }
        let max_cost = (self.window_bytes - self.in_flight_bytes).min(i32::MAX as usize);
        let mut section = writer.start_section(shard, id, max_cost, max_bytes);
        let previous_run_count = self.chunk_runs.len();
        let (front, back) = self.queue.as_slices();
        let unsent = [
            front.get(self.sent_count..).unwrap_or_default(),
            &back[self.sent_count.saturating_sub(front.len())..],
        ];
        prefetch(unsent[0]);
        for mut deliveries in unsent {
            while let Some(first) = deliveries.first().filter(|_| !section.is_full()) {
                let count = section.write_run(deliveries, chunks);
                self.chunk_runs.push_back((first.chunk, count as u32));
                deliveries = &deliveries[count..];
            }
        }
        let (delivery_count, cost) = section.finish();
        let run_count = self.chunk_runs.len() - previous_run_count;
        let section = Section { run_count, delivery_count, cost };
        self.sent_count += section.delivery_count;
        self.in_flight_bytes += section.cost;
        self.sections.push_back(section);
    }

    pub fn handle_ack(&mut self, section_count: u64, window_bytes: usize, chunks: &mut ChunkSet) {
        self.window_bytes = window_bytes;
        while self.acked_section_count < section_count
            && let Some(section) = self.sections.pop_front()
        {
            self.acked_section_count += 1;
            self.sent_count -= section.delivery_count;
            self.in_flight_bytes -= section.cost;
            self.queued_bytes -= section.cost;
            self.queue.drain(..section.delivery_count);
            for (chunk, count) in self.chunk_runs.drain(..section.run_count) {
                chunks.release(chunk, count as usize);
            }
        }
        if self.queue.capacity() > 1024.max(8 * self.queue.len()) && !self.queue.is_empty() {
            self.queue.shrink_to(4 * self.queue.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::format::chunk::DirectoryEntry;
    use crate::format::message::DELIVERY_OVERHEAD_BYTES;
    use crate::frame::FramePart;
    use crate::image::ChunkId;

    const PART_BYTES: usize = 4096;
    const RECIPIENT_COUNT: usize = 1000;

    /// Returns the first delivery of a multicast with a message of `length` bytes.
    fn insert_multicast(chunks: &mut ChunkSet, length: usize) -> Delivery {
        let id = ChunkId { index: 1, ordinal: 0 };
        let chunk = chunks.insert(Instant(0), ShardId(0), id, Bytes::from(vec![0; length]));
        chunks.set_counts(chunk, RECIPIENT_COUNT, 1);
        let delivery_count = RECIPIENT_COUNT as u32;
        Delivery::new(
            chunk,
            DirectoryEntry { start: 0, length: length as u32, delivery_count },
            &mut 0,
        )
    }

    /// Transmits and acknowledges the whole queue, and returns the message bytes that were sent.
    fn drain_lane(lane: &mut Lane, window_bytes: usize, chunks: &mut ChunkSet) -> usize {
        let (mut writer, mut total_bytes) = (DataMessageWriter::default(), 0);
        lane.target = Some((NodeId(1), Epoch(1)));
        lane.open(1, window_bytes);
        while lane.can_send() {
            writer.start_message();
            lane.write_section(ShardId(0), &mut writer, PART_BYTES, chunks);
            let message_bytes =
                writer.finish_message().unwrap().last().map_or(0, FramePart::get_length);
            assert!(message_bytes <= lane.in_flight_bytes, "the window is charged for each copy");
            total_bytes += message_bytes;
            lane.handle_ack(lane.acked_section_count + 1, window_bytes, chunks);
        }
        assert_eq!((lane.queue.len(), lane.queued_bytes), (0, 0));
        total_bytes
    }

    #[test]
    fn multicast_bytes_are_linear_in_message_length_plus_recipient_count() {
        for length in [100, PART_BYTES - 10, PART_BYTES + 1, 100 * PART_BYTES] {
            for window_bytes in [1, PART_BYTES, 1 << 20] {
                let (mut lane, mut chunks) = (Lane::default(), ChunkSet::default());
                let delivery = insert_multicast(&mut chunks, length);
                (0..RECIPIENT_COUNT)
                    .for_each(|index| lane.push(delivery.with_shared_flag(index > 0)));
                let total_bytes = drain_lane(&mut lane, window_bytes, &mut chunks);
                let max_bytes = length + RECIPIENT_COUNT * DELIVERY_OVERHEAD_BYTES;
                assert!(total_bytes <= max_bytes, "{length}, {window_bytes}: {total_bytes}");
            }
        }
    }

    #[test]
    fn message_is_charged_when_its_first_delivery_is_held_or_released() {
        let (mut lane, mut chunks) = (Lane::default(), ChunkSet::default());
        let [first, second] = [1000, 2000].map(|length| insert_multicast(&mut chunks, length));
        lane.push(first);
        lane.push(first.with_shared_flag(true));
        lane.retain_deliveries(Delivery::is_shared);
        assert_eq!(lane.queued_bytes, 1000 + DELIVERY_OVERHEAD_BYTES);
        lane.push_released(second.with_shared_flag(true));
        lane.push_released(second);
        assert_eq!(lane.queued_bytes, 3000 + 3 * DELIVERY_OVERHEAD_BYTES);
    }
}
