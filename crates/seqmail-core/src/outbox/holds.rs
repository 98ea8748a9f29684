//! Deliveries that their recipient has no room for. They wait outside their lane, so that the
//! lane keeps moving.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::chunks::{ChunkKey, ChunkSet, Delivery};
use crate::config::{Limits, PAIR_ALLOWANCE};
use crate::format::peer::Hold;
use crate::id::{ActorId, ShardId};

#[derive(Default)]
pub(super) struct Holds {
    /// By the recipient's shard. The deliveries of one pair are in one queue, in order.
    pub queues: BTreeMap<(ShardId, Hold), Vec<Delivery>>,
    /// By source shard, the bytes of the chunks whose remaining deliveries are all held.
    pub exempt_bytes: FxHashMap<ShardId, usize>,
    /// By recipient and sender, the deliveries in the queues of whole recipients.
    pair_counts: FxHashMap<ActorId, FxHashMap<ActorId, u32>>,
    /// `iter_heavy_pairs` has gained a pair.
    pub has_new_heavy_pair: bool,
}

impl Holds {
    /// Queues `delivery` if a hold names it. Otherwise returns false, and it goes to `shard`'s lane.
    #[cold]
    pub fn try_hold(&mut self, shard: ShardId, delivery: Delivery, chunks: &ChunkSet) -> bool {
        let recipient = delivery.tag.get_recipient();
        let first = self.queues.range((shard, Hold { recipient, sender: None })..).next();
        let Some((&(_, first), _)) = first.filter(|((_, hold), _)| hold.recipient == recipient)
        else {
            return false;
        };
        let sender = chunks.get_sender(&delivery);
        let hold = Hold { recipient, sender: first.sender.and(Some(sender)) };
        let Some(queue) = self.queues.get_mut(&(shard, hold)) else { return false };
        queue.push(delivery);
        if hold.sender.is_none() {
            let count = self.pair_counts.entry(recipient).or_default().entry(sender).or_default();
            *count = count.saturating_add(1);
            self.has_new_heavy_pair |= *count == PAIR_ALLOWANCE + 1;
        } else {
            self.has_new_heavy_pair |= queue.len() == PAIR_ALLOWANCE as usize + 1;
        }
        true
    }

    /// Iterates over the (sender, recipient) pairs that their recipient would have paused, had it
    /// taken their held messages. They pace their senders however long ago these sent.
    pub fn iter_heavy_pairs(&self) -> impl Iterator<Item = (ActorId, ActorId)> {
        let queues = self.queues.iter().filter(|(_, queue)| queue.len() > PAIR_ALLOWANCE as usize);
        let single_pairs = queues.filter_map(|((_, hold), _)| Some((hold.sender?, hold.recipient)));
        single_pairs.chain(self.pair_counts.iter().flat_map(|(recipient, counts)| {
            let heavy = counts.iter().filter(|(_, count)| **count > PAIR_ALLOWANCE);
            heavy.map(|(sender, _)| (*sender, *recipient))
        }))
    }

    /// Forgets the deliveries of `source`. The holds stay.
    pub fn remove_source(&mut self, source: ShardId, chunks: &ChunkSet) {
        for ((_, hold), queue) in &mut self.queues {
            let mut counts = self.pair_counts.get_mut(&hold.recipient);
            for delivery in queue.extract_if(.., |it| chunks.get_source(it.chunk) == source) {
                counts
                    .iter_mut()
                    .for_each(|counts| _ = counts.remove(&chunks.get_sender(&delivery)));
            }
        }
    }

    #[inline(always)]
    pub fn has_holds(&self, shard: ShardId) -> bool {
        !self.queues.is_empty()
            && self
                .queues
                .range((shard, Hold::default())..)
                .next()
                .is_some_and(|((other, _), _)| *other == shard)
    }

    /// Ends a hold. Its chunks count against their outboxes before any new send is admitted. That
    /// may revoke too much of `exempt_bytes`, until the next update.
    pub fn remove_queue(
        &mut self,
        shard: ShardId,
        hold: Hold,
        chunks: &ChunkSet,
    ) -> Option<Vec<Delivery>> {
        let queue = self.queues.remove(&(shard, hold))?;
        if hold.sender.is_none() {
            self.pair_counts.remove(&hold.recipient);
        }
        for run in queue.chunk_by(|left, right| left.chunk == right.chunk) {
            let (source, byte_count, _) = chunks.get_usage(run[0].chunk);
            if let Some(exempt_bytes) = self.exempt_bytes.get_mut(&source) {
                *exempt_bytes = exempt_bytes.saturating_sub(byte_count);
            }
        }
        Some(queue)
    }

    /// Recomputes `exempt_bytes`, and returns whether it changed.
    ///
    /// All held chunks count, since they may wait for a turn that needs the same outbox. Once those
    /// for whole recipients exceed the outbox's limit, they shrink its reserve, but never to nothing.
    /// So what stalled actors can have held grows only with the cube root of their number.
    pub fn update_exempt_bytes(&mut self, chunks: &ChunkSet, limits: &Limits) -> bool {
        let (max_bytes, reserve_bytes) =
            (limits.shard_outbox_bytes, limits.get_outbox_reserve_bytes());
        // An exemption adds room only to an outbox that is nearly full, and costs a read of every queue.
        if self.queues.is_empty() || chunks.get_max_source_bytes() < max_bytes / 2 {
            return !std::mem::take(&mut self.exempt_bytes).is_empty();
        }
        let mut counts = FxHashMap::<ChunkKey, (usize, bool)>::default();
        for ((_, hold), queue) in &self.queues {
            for run in queue.chunk_by(|left, right| left.chunk == right.chunk) {
                let (held_count, is_whole) = counts.entry(run[0].chunk).or_default();
                *held_count += run.len();
                *is_whole |= hold.sender.is_none();
            }
        }
        let mut totals = FxHashMap::<ShardId, [usize; 2]>::default();
        for (key, (held_count, is_whole)) in counts {
            let (source, byte_count, unacked_count) = chunks.get_usage(key);
            if held_count == unacked_count {
                totals.entry(source).or_default()[usize::from(is_whole)] += byte_count;
            }
        }
        let exempt_bytes = (totals.into_iter())
            .map(|(source, [pair_bytes, whole_bytes])| {
                if planted_bug!(HeldInputDeadlock) {
                    return (source, pair_bytes + whole_bytes.min(max_bytes));
                }
                let share = (max_bytes as f64 / whole_bytes.max(max_bytes) as f64).powi(2);
                let remaining_bytes = ((reserve_bytes as f64 * share) as usize).max(1);
                (source, pair_bytes + whole_bytes - (reserve_bytes - remaining_bytes))
            })
            .collect();
        std::mem::replace(&mut self.exempt_bytes, exempt_bytes) != self.exempt_bytes
    }
}
