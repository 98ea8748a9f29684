//! The expanded deliveries of one lane: those that a full window, a hold, a closed lane or a long wait has
//! taken out of their parts. Any of them can be held or resent alone.

use std::collections::VecDeque;
use std::mem;

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use super::data_message::SectionWriter;
use crate::prefetch::prefetch;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct LaneQueue {
    /// They are unacknowledged. The first `sent_count` are in `runs`.
    deliveries: VecDeque<Delivery>,
    sent_count: usize,
    /// The sent deliveries by chunk, so that an ack does not read them.
    runs: VecDeque<Run>,
    unsent_bytes: usize,
    /// When the newest chunk was written that a hold has returned to the queue.
    pub released_chunk_time: Instant,
}

#[derive(Clone, Copy)]
struct Run {
    message_number: u64,
    chunk: ChunkKey,
    delivery_count: u32,
}

impl LaneQueue {
    pub fn is_empty(&self) -> bool {
        self.deliveries.is_empty()
    }

    /// It is 0 only if every delivery has been sent.
    #[inline(always)]
    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &Delivery> {
        self.deliveries.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Delivery> {
        self.deliveries.iter_mut()
    }

    pub fn iter_sent_chunks(&self) -> impl Iterator<Item = ChunkKey> {
        self.runs.iter().map(|run| run.chunk)
    }

    #[inline]
    pub fn push(&mut self, delivery: Delivery) {
        let delivery = delivery.with_predecessor(self.deliveries.back());
        self.deliveries.push_back(delivery);
        self.unsent_bytes += delivery.get_cost();
    }

    /// Adds deliveries that parts have carried, each with the number of its data message. Those ascend.
    pub fn insert_sent_deliveries(&mut self, sent: impl Iterator<Item = (u64, Delivery)>) {
        let (mut old_deliveries, mut old_runs) =
            (mem::take(&mut self.deliveries), mem::take(&mut self.runs));
        let mut move_old_runs = |queue: &mut Self, end_number: u64| {
            while let Some(&run) = old_runs.front().filter(|run| run.message_number < end_number) {
                old_runs.pop_front();
                queue.deliveries.extend(old_deliveries.drain(..run.delivery_count as usize));
                queue.runs.push_back(run);
            }
        };
        for (message_number, delivery) in sent {
            move_old_runs(self, message_number);
            self.deliveries.push_back(delivery);
            let chunk = delivery.chunk;
            match self.runs.back_mut() {
                Some(run) if (run.message_number, run.chunk) == (message_number, chunk) => {
                    run.delivery_count += 1
                }
                _ => self.runs.push_back(Run { message_number, chunk, delivery_count: 1 }),
            }
        }
        move_old_runs(self, u64::MAX);
        self.sent_count = self.deliveries.len();
        self.deliveries.append(&mut old_deliveries);
        self.update_costs();
    }

    /// Makes every delivery unsent, and returns how many had been sent.
    pub fn rewind(&mut self) -> usize {
        self.runs.clear();
        let sent_count = mem::take(&mut self.sent_count);
        let sent = self.deliveries.range(..sent_count);
        self.unsent_bytes += sent.map(Delivery::get_cost).sum::<usize>();
        sent_count
    }

    /// No delivery may be sent.
    pub fn retain_deliveries(&mut self, keep: impl FnMut(&Delivery) -> bool) {
        assert_eq!(self.sent_count, 0, "a lane must be closed before it loses deliveries");
        self.deliveries.retain(keep);
        self.update_costs();
    }

    /// Fills `section` with unsent deliveries, of which there must be one.
    pub fn write_section(
        &mut self,
        message_number: u64,
        mut section: SectionWriter<'_>,
        chunks: &mut ChunkSet,
    ) {
        let first = &mut self.deliveries[self.sent_count];
        if first.is_shared() {
            *first = first.with_shared_flag(false);
            self.unsent_bytes += first.get_length() as usize;
        }
        let (front, back) = self.deliveries.as_slices();
        let unsent = [
            front.get(self.sent_count..).unwrap_or_default(),
            &back[self.sent_count.saturating_sub(front.len())..],
        ];
        prefetch(unsent[0]);
        for mut deliveries in unsent {
            while let Some(first) = deliveries.first().filter(|_| !section.is_full()) {
                let count = section.write_run(deliveries, chunks);
                let (chunk, delivery_count) = (first.chunk, count as u32);
                self.runs.push_back(Run { message_number, chunk, delivery_count });
                self.sent_count += count;
                deliveries = &deliveries[count..];
            }
        }
        self.unsent_bytes -= section.get_cost();
    }

    /// Releases the deliveries of the data messages up to `message_number`.
    pub fn release_sections(&mut self, message_number: u64, chunks: &mut ChunkSet) {
        while let Some(&run) = self.runs.front().filter(|run| run.message_number <= message_number)
        {
            self.runs.pop_front();
            self.sent_count -= run.delivery_count as usize;
            self.deliveries.drain(..run.delivery_count as usize);
            chunks.release(run.chunk, run.delivery_count as usize);
        }
        if self.deliveries.capacity() > 1024.max(8 * self.deliveries.len()) {
            self.deliveries.shrink_to(4 * self.deliveries.len());
        }
    }

    /// Charges each message once for each of its runs in the queue.
    fn update_costs(&mut self) {
        let mut previous = None;
        for delivery in &mut self.deliveries {
            *delivery = delivery.with_predecessor(previous.as_ref());
            previous = Some(*delivery);
        }
        self.unsent_bytes = self.deliveries.range(self.sent_count..).map(Delivery::get_cost).sum();
    }
}
