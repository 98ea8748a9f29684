//! The updates on their way to one replica, as fragments that can resume after a link reset.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::format::peer::{FragmentHeader, FragmentId};
use crate::id::Position;
use crate::image::Update;

/// More than a link's queue and both kernels hold. A transfer keeps no older fragment, so that it
/// stops sharing the states that it has sent.
const MAX_RETAINED_BYTES: usize = 32 << 20;
/// An ordinary record or delta travels whole, which saves its receiver a copy.
const MAX_WHOLE_PART_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct UpdateQueue {
    waiting: VecDeque<Update>,
    /// Precedes `waiting`.
    current: Option<Transfer>,
    /// Finished or interrupted transfers, of which the replica may hold only a part.
    unconfirmed: Vec<Transfer>,
}

#[derive(Clone)]
pub(super) struct Fragment {
    pub header: FragmentHeader,
    pub id: FragmentId,
    pub body: Vec<Bytes>,
}

/// An update that has several fragments.
struct Transfer {
    remainder: Update,
    /// The last fragments that were taken from `remainder`.
    retained: VecDeque<Fragment>,
    retained_bytes: usize,
    next_id: FragmentId,
}

impl UpdateQueue {
    pub fn is_empty(&self) -> bool {
        self.current.is_none() && self.waiting.is_empty()
    }

    pub fn push(&mut self, update: Update) {
        self.waiting.push_back(update);
    }

    /// Whether the next fragment is a whole delta.
    pub fn is_next_routine(&self, part_bytes: usize) -> bool {
        self.find_whole_update(part_bytes).is_some_and(|update| update.base.is_some())
    }

    /// Returns at least the length of the next fragment.
    pub fn get_next_length(&self, part_bytes: usize) -> usize {
        self.find_whole_update(part_bytes).map_or(part_bytes, Update::get_length)
    }

    /// The queue must not be empty. `next_nonce` names transfers uniquely within this replica.
    pub fn take_fragment(&mut self, part_bytes: usize, next_nonce: &mut u64) -> Fragment {
        let is_whole = self.find_whole_update(part_bytes).is_some();
        let mut transfer = match self.current.take() {
            Some(transfer) => transfer,
            None => {
                let mut update = self.waiting.pop_front().expect("the queue is not empty");
                if is_whole {
                    let (header, body) = update.take_fragment(usize::MAX);
                    return Fragment { header, id: FragmentId::default(), body };
                }
                *next_nonce += 1;
                Transfer::new(update, *next_nonce)
            }
        };
        let fragment = transfer.take_fragment(part_bytes);
        match fragment.header.is_last {
            true => self.unconfirmed.push(transfer),
            false => self.current = Some(transfer),
        }
        fragment
    }

    /// Call when the replica holds `position`.
    pub fn confirm(&mut self, position: Position) {
        self.unconfirmed.retain(|transfer| transfer.remainder.end > position);
    }

    /// Empties the queue, and keeps what `resume` needs.
    pub fn interrupt(&mut self) {
        self.waiting.clear();
        self.unconfirmed.extend(self.current.take());
    }

    /// Restarts the queue at the fragment that the replica needs next, and returns the end of its
    /// update. If there is no such fragment, it leaves the queue empty and returns `None`.
    pub fn resume(&mut self, next_id: Option<FragmentId>) -> Option<Position> {
        self.interrupt();
        let mut transfers = self.unconfirmed.drain(..);
        let next_id = next_id?;
        let transfer = transfers.find(|transfer| transfer.has_fragment(next_id))?;
        Some(self.current.insert(Transfer { next_id, ..transfer }).remainder.end)
    }

    fn find_whole_update(&self, part_bytes: usize) -> Option<&Update> {
        let next = self.waiting.front().filter(|_| self.current.is_none());
        next.filter(|update| update.get_length() <= MAX_WHOLE_PART_COUNT * part_bytes)
    }
}

impl Transfer {
    fn new(update: Update, number: u64) -> Self {
        let next_id = FragmentId { transfer: number, index: 0 };
        Self { remainder: update, retained: VecDeque::new(), retained_bytes: 0, next_id }
    }

    fn has_fragment(&self, id: FragmentId) -> bool {
        let is_before =
            |fragment: &Fragment| !fragment.header.is_last && fragment.id.get_next() == id;
        self.find_retained(id).is_some() || self.retained.back().is_some_and(is_before)
    }

    fn find_retained(&self, id: FragmentId) -> Option<&Fragment> {
        let index = id.index.checked_sub(self.retained.front()?.id.index)?;
        self.retained.get(usize::try_from(index).ok()?).filter(|fragment| fragment.id == id)
    }

    fn take_fragment(&mut self, part_bytes: usize) -> Fragment {
        let id = self.next_id;
        self.next_id = id.get_next();
        if let Some(fragment) = self.find_retained(id) {
            return fragment.clone();
        }
        while self.retained_bytes > MAX_RETAINED_BYTES
            && let Some(oldest) = self.retained.pop_front()
        {
            self.retained_bytes -= oldest.get_length();
        }
        let (header, body) = self.remainder.take_fragment(part_bytes);
        let fragment = Fragment { header, id, body };
        self.retained_bytes += fragment.get_length();
        self.retained.push_back(fragment.clone());
        fragment
    }
}

impl Fragment {
    fn get_length(&self) -> usize {
        self.body.iter().map(Bytes::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::Epoch;

    const END: Position = Position { epoch: Epoch(1), index: 1 };

    fn build_queue(bytes: Vec<u8>) -> UpdateQueue {
        let mut queue = UpdateQueue::default();
        queue.push(Update::new(None, END, [bytes.into()]));
        queue
    }

    fn take_fragments(queue: &mut UpdateQueue, count: usize, part_bytes: usize) -> Vec<Fragment> {
        let take = || (!queue.is_empty()).then(|| queue.take_fragment(part_bytes, &mut 0));
        std::iter::from_fn(take).take(count).collect()
    }

    #[test]
    fn transfer_resumes_at_any_fragment_that_the_replica_can_need() {
        let bytes: Vec<u8> = (0..60).collect();
        for sent_count in 1..=6 {
            for received_count in 1..=sent_count.min(5) {
                let mut queue = build_queue(bytes.clone());
                let mut fragments = take_fragments(&mut queue, sent_count, 10);
                fragments.truncate(received_count);
                queue.interrupt();
                assert!(queue.is_empty());
                let next_id = fragments.last().map(|fragment| fragment.id.get_next());
                assert_eq!(queue.resume(next_id), Some(END));
                fragments.extend(take_fragments(&mut queue, usize::MAX, 10));
                let actual = fragments.into_iter().flat_map(|fragment| fragment.body).flatten();
                assert_eq!(actual.collect::<Vec<_>>(), bytes);
            }
        }
    }

    #[test]
    fn transfer_does_not_resume_at_a_fragment_that_it_lacks() {
        const PART_BYTES: usize = MAX_RETAINED_BYTES / 4;
        for (transfer, index) in [(1, 1), (1, 8), (1, u64::MAX), (2, 6)] {
            let mut queue = build_queue(vec![0; 10 * PART_BYTES]);
            take_fragments(&mut queue, 7, PART_BYTES);
            assert_eq!(queue.resume(Some(FragmentId { transfer, index })), None);
            assert!(queue.is_empty() && queue.unconfirmed.is_empty());
        }
    }
}
