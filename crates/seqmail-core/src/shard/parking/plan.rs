//! Divides the messages that one pass parks into chunks.
//!
//! Each actor has chunks of its own, so that it keeps no other actor's messages stored. A large
//! multicast is the exception: its recipients share one chunk that holds only that message. So do
//! the many recipients of a small vote, of which a stream can park hundreds for each.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::format::chunk::MIN_SHARED_BYTES;
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::format::tag::DeliveryTag;
use crate::id::Slot;
use crate::shard::mailbox::SectionKey;
use crate::time::Instant;

/// Bounds what one unhandled message keeps stored, and what the restart of its pair rewrites.
const MAX_CHUNK_BYTES: usize = 64 << 10;

/// Where a received message is. Ordered by arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct MessageKey {
    pub received_at: Instant,
    pub section: SectionKey,
    pub offset: u32,
}

#[derive(Clone, Copy)]
pub(super) struct PlannedDelivery {
    pub slot: Slot,
    pub tag: DeliveryTag,
    pub message: MessageKey,
    pub payload_bytes: usize,
    pub is_for_step_actor: bool,
}

#[derive(Default)]
pub(super) struct ParkingPlan {
    /// Each actor's are adjacent, in the order of its mailbox.
    deliveries: Vec<PlannedDelivery>,
    /// The deliveries of each message that may be shared.
    delivery_counts: FxHashMap<MessageKey, u32>,
    /// At least what the chunks will add to the inbox.
    pub byte_count: usize,
}

impl ParkingPlan {
    pub fn push(&mut self, delivery: PlannedDelivery) {
        self.byte_count += self.get_added_bytes(delivery.message, delivery.payload_bytes);
        if delivery.payload_bytes >= MIN_SHARED_BYTES || delivery.is_for_step_actor {
            *self.delivery_counts.entry(delivery.message).or_default() += 1;
        }
        self.deliveries.push(delivery);
    }

    /// Returns what one more delivery of `message` would add to `byte_count`.
    pub fn get_added_bytes(&self, message: MessageKey, payload_bytes: usize) -> usize {
        let is_stored =
            payload_bytes >= MIN_SHARED_BYTES && self.delivery_counts.contains_key(&message);
        DELIVERY_OVERHEAD_BYTES + if is_stored { 0 } else { payload_bytes }
    }

    /// Returns the content of each chunk. Every actor's deliveries stay in order across the chunks,
    /// which is the order in which a new primary loads them.
    pub fn into_chunks(self) -> Vec<Vec<PlannedDelivery>> {
        let is_shared = |delivery: &PlannedDelivery| {
            let count = self.delivery_counts.get(&delivery.message);
            count.is_some_and(|it| (*it as usize - 1) * delivery.payload_bytes >= MIN_SHARED_BYTES)
        };
        let mut chunks = Vec::new();
        let mut queues: Vec<_> =
            self.deliveries.chunk_by(|left, right| left.slot == right.slot).collect();
        // The queues whose next delivery is of a shared message.
        let mut waiting = BTreeMap::<MessageKey, Vec<&[PlannedDelivery]>>::new();
        loop {
            for queue in queues {
                let own_count = queue.iter().position(is_shared).unwrap_or(queue.len());
                let (own, others) = queue.split_at(own_count);
                let mut byte_count = 0;
                let ends_chunk = |delivery: &PlannedDelivery| {
                    byte_count += delivery.payload_bytes + DELIVERY_OVERHEAD_BYTES;
                    let is_full = byte_count >= MAX_CHUNK_BYTES;
                    if is_full {
                        byte_count = 0;
                    }
                    is_full
                };
                chunks.extend(own.split_inclusive(ends_chunk).map(<[_]>::to_vec));
                if let Some(next) = others.first() {
                    waiting.entry(next.message).or_default().push(others);
                }
            }
            let Some((message, ready)) = waiting.pop_first() else { return chunks };
            let mut chunk = Vec::new();
            queues = ready;
            for queue in &mut queues {
                let count = queue.iter().take_while(|other| other.message == message).count();
                chunk.extend_from_slice(&queue[..count]);
                *queue = &queue[count..];
            }
            chunks.push(chunk);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plans each actor's messages, of which those from offset 100 on are large.
    fn plan_chunks(mailboxes: &[&[u32]]) -> Vec<Vec<(u32, u32)>> {
        let mut plan = ParkingPlan::default();
        for (slot, offsets) in Slot::enumerate(mailboxes) {
            for &offset in *offsets {
                let message = MessageKey { received_at: Instant(0), section: 0, offset };
                let payload_bytes = if offset >= 100 { MAX_CHUNK_BYTES / 2 } else { 1 };
                plan.push(PlannedDelivery {
                    slot,
                    tag: DeliveryTag::default(),
                    message,
                    payload_bytes,
                    is_for_step_actor: false,
                });
            }
        }
        let describe = |delivery: &PlannedDelivery| (delivery.slot.0, delivery.message.offset);
        plan.into_chunks().iter().map(|chunk| chunk.iter().map(describe).collect()).collect()
    }

    #[test]
    fn only_large_multicasts_are_shared_and_each_mailbox_keeps_its_order() {
        let expected = [
            vec![(0, 1), (0, 300)],
            vec![(1, 1)],
            vec![(1, 100), (2, 100), (2, 100)],
            vec![(1, 2)],
            vec![(0, 200), (1, 200)],
            vec![(0, 3)],
        ];
        assert_eq!(plan_chunks(&[&[1, 300, 200, 3], &[1, 100, 2, 200], &[100, 100]]), expected);
    }

    #[test]
    fn small_vote_is_shared_if_that_saves_as_much_as_a_large_message() {
        let count_chunks = |recipient_count: usize, is_for_step_actor: bool| {
            let mut plan = ParkingPlan::default();
            for slot in Slot::iter_range(0..recipient_count) {
                let message = MessageKey { received_at: Instant(0), section: 0, offset: 0 };
                let (tag, payload_bytes) = (DeliveryTag::default(), MIN_SHARED_BYTES / 8);
                plan.push(PlannedDelivery { slot, tag, message, payload_bytes, is_for_step_actor });
            }
            plan.into_chunks().len()
        };
        assert_eq!(
            [count_chunks(9, true), count_chunks(8, true), count_chunks(9, false)],
            [1, 8, 9]
        );
    }

    #[test]
    fn long_mailbox_is_divided() {
        let expected = [vec![(0, 100), (0, 1), (0, 200)], vec![(0, 300)]];
        assert_eq!(plan_chunks(&[&[100, 1, 200, 300]]), expected);
    }

    #[test]
    fn mailboxes_with_opposite_orders_keep_them() {
        let expected = [vec![(0, 100)], vec![(1, 200), (0, 200)], vec![(1, 100)]];
        assert_eq!(plan_chunks(&[&[100, 200], &[200, 100]]), expected);
    }
}
