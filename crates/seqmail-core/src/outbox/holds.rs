//! Deliveries that their recipient has no room for. They wait outside their lane, so that the
//! lane keeps moving.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use crate::format::peer::Hold;
use crate::id::ShardId;

#[derive(Default)]
pub(super) struct Holds {
    /// By the recipient's shard. The deliveries of one pair are in one queue, in order.
    pub queues: BTreeMap<(ShardId, Hold), Vec<Delivery>>,
    /// By source shard, the bytes of the chunks whose remaining deliveries are all held.
    pub exempt_bytes: FxHashMap<ShardId, usize>,
}

impl Holds {
    /// Queues `delivery` if a hold names it. Otherwise returns false, and it goes to `shard`'s lane.
    #[cold]
    pub fn try_hold(&mut self, shard: ShardId, delivery: Delivery, chunks: &ChunkSet) -> bool {
        self.find_queue(shard, &delivery, chunks).map(|queue| queue.push(delivery)).is_some()
    }

    pub fn has_holds(&self, shard: ShardId) -> bool {
        self.queues
            .range((shard, Hold::default())..)
            .next()
            .is_some_and(|((other, _), _)| *other == shard)
    }

    fn find_queue(
        &mut self,
        shard: ShardId,
        delivery: &Delivery,
        chunks: &ChunkSet,
    ) -> Option<&mut Vec<Delivery>> {
        let recipient = delivery.tag.get_recipient();
        let whole = (shard, Hold { recipient, sender: None });
        let (&first, _) = self.queues.range(whole..).next()?;
        if first == whole || first.1.recipient != recipient {
            return self.queues.get_mut(&whole);
        }
        self.queues.get_mut(&(shard, Hold { recipient, sender: Some(chunks.get_sender(delivery)) }))
    }

    /// Makes the chunks of a released queue count against their outboxes before any new send is
    /// admitted. It may revoke too much, until the next update.
    pub fn revoke_exemption(&mut self, queue: &[Delivery], chunks: &ChunkSet) {
        for run in queue.chunk_by(|left, right| left.chunk == right.chunk) {
            let (source, byte_count, _) = chunks.get_usage(run[0].chunk);
            if let Some(exempt_bytes) = self.exempt_bytes.get_mut(&source) {
                *exempt_bytes = exempt_bytes.saturating_sub(byte_count);
            }
        }
    }

    /// Recomputes `exempt_bytes`, and returns whether it changed.
    ///
    /// Chunks that are held for a whole recipient count up to `max_bytes`. Those held for a pair
    /// all count, since they may wait for a step that needs another vote from the same outbox.
    pub fn update_exempt_bytes(&mut self, chunks: &ChunkSet, max_bytes: usize) -> bool {
        // An exemption adds room only to an outbox that is nearly full, and costs a read of every queue.
        if self.queues.is_empty() || chunks.get_max_source_bytes() < max_bytes / 2 {
            return !std::mem::take(&mut self.exempt_bytes).is_empty();
        }
        let mut counts = FxHashMap::<ChunkKey, (usize, bool)>::default();
        for ((_, hold), queue) in &self.queues {
            for run in queue.chunk_by(|left, right| left.chunk == right.chunk) {
                let (held_count, is_capped) = counts.entry(run[0].chunk).or_default();
                *held_count += run.len();
                *is_capped |= hold.sender.is_none();
            }
        }
        let mut totals = FxHashMap::<ShardId, [usize; 2]>::default();
        for (key, (held_count, is_capped)) in counts {
            let (source, byte_count, unacked_count) = chunks.get_usage(key);
            if held_count == unacked_count {
                totals.entry(source).or_default()[usize::from(is_capped)] += byte_count;
            }
        }
        let exempt_bytes = (totals.into_iter())
            .map(|(source, [uncapped, capped])| (source, uncapped + capped.min(max_bytes)))
            .collect();
        std::mem::replace(&mut self.exempt_bytes, exempt_bytes) != self.exempt_bytes
    }
}
