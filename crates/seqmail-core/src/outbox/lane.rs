//! The sender's end of a lane: this node's deliveries to one shard, in commit order.
//!
//! A lane is transmitted in sections, and one ack covers all sections so far. There is no
//! retransmission timer: a lane that reopens starts again from its first unacknowledged delivery.
//! While its deliveries travel in its peer's parts, a lane is only counters.

use super::chunks::{ChunkSet, Delivery};
use super::data_message::DataMessageWriter;
use super::lane_queue::LaneQueue;
use crate::format::data::SectionHeader;
use crate::format::peer::{LaneAck, LaneId, LaneMessage};
use crate::id::{Epoch, ShardId};
use crate::time::Instant;

pub(super) struct Lane {
    pub shard: ShardId,
    counters: LaneCounters,
    pub acked_at: Instant,
    /// The receiver takes no data until this node has that table. 0 once it has.
    pub awaited_table_version: u64,
    /// The expanded deliveries, if there are any.
    queue: Option<Box<LaneQueue>>,
    /// The epoch in which the shard's primary started.
    pub primary_epoch: Epoch,
}

/// One opening of a lane. All are 0 while it is closed.
#[derive(Clone, Copy, Default)]
struct LaneCounters {
    id: LaneId,
    /// The costs of all sections so far, and of the acknowledged ones.
    sent_bytes: u64,
    acked_bytes: u64,
    window_bytes: u64,
    /// Like that of `LaneMessage::Extend`.
    extension_bytes: u64,
    /// Numbers of the peer's data messages: the last with a section, the last before the unacknowledged
    /// sections, and the last that an `AckRequest` has covered.
    sent_message: u64,
    acked_message: u64,
    requested_message: u64,
}

impl Lane {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            counters: LaneCounters::default(),
            acked_at: Instant::default(),
            awaited_table_version: 0,
            queue: None,
            primary_epoch: Epoch::default(),
        }
    }

    /// Returns `None` while the lane is closed.
    #[inline(always)]
    pub fn get_id(&self) -> Option<LaneId> {
        Some(self.counters.id).filter(|id| *id != 0)
    }

    #[inline(always)]
    pub fn get_acked_message(&self) -> u64 {
        self.counters.acked_message
    }

    /// Whether the receiver owes an acknowledgement.
    #[inline(always)]
    pub fn is_waiting(&self) -> bool {
        self.counters.acked_message < self.counters.sent_message
    }

    pub fn has_unrequested_section(&self) -> bool {
        self.is_waiting() && self.counters.requested_message < self.counters.sent_message
    }

    pub fn build_ack_request(&mut self) -> LaneMessage {
        self.counters.requested_message = self.counters.sent_message;
        let LaneCounters { id: lane_id, extension_bytes, .. } = self.counters;
        LaneMessage::AckRequest { shard: self.shard, lane_id, extension_bytes }
    }

    #[inline(always)]
    pub fn get_queue(&self) -> Option<&LaneQueue> {
        self.queue.as_deref()
    }

    pub fn get_queue_mut(&mut self) -> &mut LaneQueue {
        self.queue.get_or_insert_default()
    }

    pub fn iter_deliveries_mut(&mut self) -> impl Iterator<Item = &mut Delivery> {
        self.queue.iter_mut().flat_map(|queue| queue.iter_mut())
    }

    #[inline(always)]
    pub fn get_unsent_bytes(&self) -> usize {
        self.get_queue().map_or(0, LaneQueue::get_unsent_bytes)
    }

    #[inline(always)]
    pub fn get_queued_bytes(&self) -> usize {
        (self.counters.sent_bytes - self.counters.acked_bytes) as usize + self.get_unsent_bytes()
    }

    /// Returns the bytes that count against `Limits::lane_queue_bytes`.
    #[inline(always)]
    pub fn get_backlog_bytes(&self) -> usize {
        self.get_queued_bytes().saturating_sub(self.counters.extension_bytes as usize)
    }

    /// The receiver has dropped every request so far.
    pub fn set_extension(&mut self, extension_bytes: u64) {
        self.counters.requested_message = 0;
        self.counters.extension_bytes = extension_bytes;
    }

    /// Whether `write_section` would write anything, once the lane is open.
    #[inline(always)]
    pub fn can_send(&self) -> bool {
        self.get_unsent_bytes() > 0 && self.awaited_table_version == 0 && self.get_room_bytes(1) > 0
    }

    /// Whether a part may have the lane's next deliveries.
    #[inline(always)]
    pub fn can_take_part(&self) -> bool {
        self.awaited_table_version == 0 && self.get_unsent_bytes() == 0
    }

    /// Returns what the next section may cost. A closed lane has `initial_window_bytes`.
    #[inline(always)]
    pub fn get_room_bytes(&self, initial_window_bytes: usize) -> usize {
        let LaneCounters { id, sent_bytes, acked_bytes, window_bytes, .. } = self.counters;
        let window_bytes = window_bytes.saturating_add(self.counters.extension_bytes);
        let room_bytes = window_bytes.saturating_sub(sent_bytes - acked_bytes);
        if id == 0 { initial_window_bytes } else { room_bytes.min(i32::MAX as u64) as usize }
    }

    /// Returns the message that must precede the lane's next section, if it was closed.
    #[inline(always)]
    pub fn open_if_closed(
        &mut self,
        last_lane_id: &mut LaneId,
        window_bytes: usize,
    ) -> Option<LaneMessage> {
        (self.counters.id == 0).then(|| {
            *last_lane_id += 1;
            (self.counters.id, self.counters.window_bytes) = (*last_lane_id, window_bytes as u64);
            let Self { shard, primary_epoch, .. } = *self;
            LaneMessage::Open { shard, primary_epoch, lane_id: *last_lane_id }
        })
    }

    /// No sent part may have the lane. Returns the number of deliveries that will be sent again.
    pub fn close(&mut self) -> usize {
        self.counters = LaneCounters::default();
        self.queue.as_mut().map_or(0, |queue| queue.rewind())
    }

    /// Adds a section with as many unsent deliveries as the window and `max_bytes` allow. The lane must be
    /// open and able to send, and have `index` at its peer.
    pub fn write_section(
        &mut self,
        (index, message_number): (usize, u64),
        writer: &mut DataMessageWriter,
        max_bytes: usize,
        chunks: &mut ChunkSet,
    ) {
        let section = writer.start_section(index, self.get_room_bytes(0), max_bytes);
        self.get_queue_mut().write_section(message_number, section, chunks);
    }

    #[inline(always)]
    pub fn record_section(
        &mut self,
        message_number: u64,
        delivery_count: u32,
        cost: usize,
    ) -> SectionHeader {
        if !self.is_waiting() {
            self.counters.acked_message = message_number - 1;
        }
        self.counters.sent_message = message_number;
        self.counters.sent_bytes += cost as u64;
        let cost = u32::try_from(cost).expect("a window limits the cost of a section");
        SectionHeader { shard: self.shard, lane_id: self.counters.id, delivery_count, cost }
    }

    /// Releases the expanded deliveries that `ack` covers, which is never more than has been sent.
    #[inline(always)]
    pub fn handle_ack(&mut self, ack: &LaneAck, chunks: &mut ChunkSet) {
        let counters = &mut self.counters;
        counters.window_bytes = ack.window_bytes;
        counters.acked_bytes = ack.byte_count.clamp(counters.acked_bytes, counters.sent_bytes);
        counters.acked_message =
            ack.message_number.clamp(counters.acked_message, counters.sent_message);
        if let Some(queue) = &mut self.queue {
            queue.release_sections(counters.acked_message, chunks);
            self.queue.take_if(|queue| queue.is_empty());
        }
    }
}
