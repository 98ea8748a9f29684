//! The sender's end of a lane: this node's deliveries to one shard, in commit order.
//!
//! A lane is transmitted in sections, and one number acknowledges all sections so far. There is no
//! retransmission timer: a lane that reopens starts again from its first unacknowledged delivery.

use std::collections::VecDeque;
use std::{mem, ptr};

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use crate::format::codec::Writer;
use crate::format::data::{finish_section, start_section};
use crate::format::peer::LaneId;
use crate::id::{Epoch, NodeId, ShardId};
use crate::prefetch::prefetch_line;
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
    /// that a message larger than either still moves. A section's messages are all in one buffer.
    /// Returns true if it ended at a message in another one.
    pub fn write_section(
        &mut self,
        shard: ShardId,
        data: &mut Vec<u8>,
        (max_bytes, route_version): (usize, u64),
        chunks: &mut ChunkSet,
    ) -> bool {
        let Some(id) = self.id.filter(|_| self.can_send()) else { return false };
        let (batch, share) = chunks.find_share(&self.queue[self.sent_count], route_version).unzip();
        let mut has_other_buffer = false;
        let start = start_section(data, shard, id, share);
        let max_cost = (self.window_bytes - self.in_flight_bytes).min(i32::MAX as usize);
        let max_end = data.len() + chunks.get_message_bytes() + max_bytes;
        let mut section = Section { run_count: 0, delivery_count: 0, cost: 0 };
        let (front, back) = self.queue.as_slices();
        let unsent = [
            front.get(self.sent_count..).unwrap_or_default(),
            &back[self.sent_count.saturating_sub(front.len())..],
        ];
        for run in unsent
            .into_iter()
            .flat_map(|part| part.chunk_by(|left, right| left.chunk == right.chunk))
        {
            has_other_buffer =
                chunks.find_share(&run[0], route_version).map(|(batch, _)| batch) != batch;
            if has_other_buffer {
                break;
            }
            let mut placer = chunks.start_run(run[0].chunk, batch.is_some());
            let mut is_full = false;
            let mut count = 0;
            for delivery in run {
                prefetch_line(ptr::from_ref(delivery).wrapping_add(32).cast());
                let (offset, cost) = placer.place_message(delivery);
                delivery.tag.write(data);
                data.write_length(offset);
                section.cost += cost;
                count += 1;
                is_full =
                    section.cost >= max_cost || data.len() + placer.get_message_bytes() >= max_end;
                if is_full {
                    break;
                }
            }
            self.chunk_runs.push_back((run[0].chunk, count));
            section.run_count += 1;
            section.delivery_count += count as usize;
            if is_full {
                break;
            }
        }
        finish_section(data, start, section.delivery_count, section.cost);
        self.sent_count += section.delivery_count;
        self.in_flight_bytes += section.cost;
        self.sections.push_back(section);
        has_other_buffer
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
