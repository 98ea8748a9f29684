//! Sorts the deliveries of many sections by recipient, so that each actor is loaded once for all.
//!
//! In the order of a section, every delivery waits for the memory of another actor, and reading the
//! senders makes the processor stream the whole frame through its cache.

use std::mem;

use super::routes::Target;
use crate::id::Slot;

/// A larger batch would not stay in the cache.
const MAX_LENGTH: usize = 1 << 14;

/// It is empty between passes, and keeps its buffers.
#[derive(Default)]
pub(super) struct DeliveryBatch {
    deliveries: Vec<StagedDelivery>,
    /// Indexes of `deliveries`, by recipient and then in the order of arrival.
    order: Vec<u32>,
    /// By slot: the number of its deliveries, and after `sort` their end in `order`.
    counts: Vec<u32>,
    recipients: Vec<Slot>,
}

#[derive(Clone, Copy)]
pub(super) struct StagedDelivery {
    /// Its `message_index` is replaced by the message's offset.
    pub target: Target,
    /// The index of its section in the pass.
    pub section: u32,
}

/// The deliveries of a batch, by recipient.
#[derive(Clone, Copy)]
pub(super) struct SortedBatch<'a> {
    pub deliveries: &'a [StagedDelivery],
    pub order: &'a [u32],
    /// They ascend.
    pub recipients: &'a [Slot],
    ends: &'a [u32],
}

impl DeliveryBatch {
    pub fn is_full(&self) -> bool {
        self.deliveries.len() >= MAX_LENGTH
    }

    #[inline(always)]
    pub fn extend(&mut self, deliveries: impl IntoIterator<Item = StagedDelivery>) {
        self.deliveries.extend(deliveries);
    }

    /// Every slot must be below `slot_count`. `clear` must follow.
    pub fn sort(&mut self, slot_count: usize) -> SortedBatch<'_> {
        let Self { deliveries, order, counts, recipients } = self;
        counts.resize(slot_count, 0);
        if deliveries.len() >= slot_count / 4 {
            deliveries.iter().for_each(|delivery| counts[delivery.target.slot] += 1);
            recipients
                .extend(Slot::enumerate(&*counts).filter(|item| *item.1 > 0).map(|item| item.0));
        } else {
            for slot in deliveries.iter().map(|delivery| delivery.target.slot) {
                recipients.extend((counts[slot] == 0).then_some(slot));
                counts[slot] += 1;
            }
            recipients.sort_unstable();
        }
        let mut start = 0;
        for slot in &*recipients {
            start += mem::replace(&mut counts[*slot], start);
        }
        order.resize(deliveries.len(), 0);
        for (index, delivery) in (0..).zip(&*deliveries) {
            let end = &mut counts[delivery.target.slot];
            order[*end as usize] = index;
            *end += 1;
        }
        SortedBatch { deliveries, order, recipients, ends: counts }
    }

    pub fn clear(&mut self) {
        self.recipients.drain(..).for_each(|slot| self.counts[slot] = 0);
        self.deliveries.clear();
        if self.deliveries.capacity() > 4 * MAX_LENGTH {
            *self = Self::default();
        }
    }
}

impl SortedBatch<'_> {
    /// Returns the end of a recipient's deliveries in `order`. They start at its predecessor's end.
    #[inline(always)]
    pub fn get_end(self, slot: Slot) -> usize {
        self.ends[slot] as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::tag::DeliveryTag;

    #[test]
    fn sparse_and_dense_batches_keep_the_order_of_each_recipient() {
        let mut batch = DeliveryBatch::default();
        for slot_count in [10, 1000, 10] {
            batch.extend([7, 2, 7, 9, 2, 7].map(|slot| StagedDelivery {
                target: Target::new(Slot(slot), 0, DeliveryTag::default()),
                section: 0,
            }));
            let sorted = batch.sort(slot_count);
            assert_eq!(
                (sorted.recipients, sorted.order),
                (&[2, 7, 9].map(Slot)[..], &[1, 4, 0, 2, 5, 3][..])
            );
            assert_eq!([2, 7, 9].map(|slot| sorted.get_end(Slot(slot))), [2, 5, 6]);
            batch.clear();
        }
    }
}
