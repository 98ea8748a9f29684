//! The sender's end of a lane: this node's deliveries to one shard, in commit order.
//!
//! A lane is transmitted in sections, and one number acknowledges all sections so far. There is no
//! retransmission timer: a lane that reopens starts again from its first unacknowledged delivery.

use std::collections::VecDeque;
use std::{mem, ptr};

use super::chunks::{ChunkKey, ChunkSet, Delivery, Room};
use crate::format::data::{finish_section, start_section};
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
    pub fn push(&mut self, delivery: Delivery, cost: usize) {
        self.queue.push_back(delivery);
        // There are more lanes than the hardware prefetcher tracks streams.
        prefetch_line(self.queue.back().map_or(ptr::null(), ptr::from_ref).wrapping_add(8).cast());
        self.queued_bytes += cost;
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
    pub fn retain_deliveries(&mut self, chunks: &ChunkSet, keep: impl FnMut(&Delivery) -> bool) {
        self.queue.retain(keep);
        self.queued_bytes = self.queue.iter().map(|delivery| chunks.get_cost(delivery)).sum();
    }

    /// Appends unsent deliveries to `data`. The last may overshoot the window or `max_bytes`, so
    /// that a message larger than either still moves.
    pub fn write_section(
        &mut self,
        shard: ShardId,
        data: &mut Vec<u8>,
        max_bytes: usize,
        chunks: &mut ChunkSet,
    ) {
        let Some(id) = self.id.filter(|_| self.can_send()) else { return };
        let start = start_section(data, shard, id);
        let max_cost = (self.window_bytes - self.in_flight_bytes).min(i32::MAX as usize);
        let max_end = data.len() + chunks.get_message_bytes() + max_bytes;
        let mut section = Section { run_count: 0, delivery_count: 0, cost: 0 };
        let (front, back) = self.queue.as_slices();
        let unsent = [
            front.get(self.sent_count..).unwrap_or_default(),
            &back[self.sent_count.saturating_sub(front.len())..],
        ];
        prefetch(unsent[0]);
        let mut is_full = false;
        for mut deliveries in unsent {
            while let Some(first) = deliveries.first().filter(|_| !is_full) {
                let room = Room { cost: max_cost - section.cost, end: max_end };
                let (count, cost) = chunks.write_run(deliveries, data, room);
                self.chunk_runs.push_back((first.chunk, count as u32));
                section.run_count += 1;
                section.delivery_count += count;
                section.cost += cost;
                is_full =
                    section.cost >= max_cost || data.len() + chunks.get_message_bytes() >= max_end;
                deliveries = &deliveries[count..];
            }
        }
        finish_section(data, start, section.delivery_count, section.cost);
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
