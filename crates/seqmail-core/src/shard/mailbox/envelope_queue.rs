//! A queue whose envelopes are always one slice, which a turn reads in a plain loop.

use std::ops::{Deref, DerefMut};

use super::Envelope;

#[derive(Default)]
pub(super) struct EnvelopeQueue {
    items: Vec<Envelope>,
    /// The items before it are unused.
    start: usize,
}

impl EnvelopeQueue {
    pub fn get_capacity(&self) -> usize {
        self.items.capacity()
    }

    /// Returns the address of the next envelope, unless the buffer must grow for it.
    #[inline(always)]
    pub fn get_end_address(&self) -> *const Envelope {
        self.items.as_ptr_range().end
    }

    #[inline(always)]
    pub fn push_back(&mut self, envelope: Envelope) {
        self.items.push(envelope);
    }

    #[inline]
    pub fn remove_front(&mut self, count: usize) {
        self.start += count;
        // The removals since the last move pay for this one.
        if 2 * self.start >= self.items.len() {
            self.remove_unused();
        }
    }

    pub fn remove_after(&mut self, length: usize) -> impl Iterator<Item = Envelope> {
        self.items.drain(self.start + length..)
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&Envelope) -> bool) {
        self.remove_unused();
        self.items.retain(is_kept);
    }

    /// Moves the last `count` envelopes to the front, in amortized time for their number.
    pub fn move_to_front(&mut self, count: usize) {
        if count > self.start {
            let (added_count, first) = (count + self.len() / 4, self[0]);
            self.items.splice(..0, std::iter::repeat_n(first, added_count));
            self.start += added_count;
        }
        let end = self.items.len() - count;
        self.start -= count;
        self.items.copy_within(end.., self.start);
        self.items.truncate(end);
    }

    pub fn shrink_to_fit(&mut self) {
        self.remove_unused();
        self.items.shrink_to_fit();
    }

    #[inline]
    fn remove_unused(&mut self) {
        match std::mem::take(&mut self.start) {
            count if count == self.items.len() => self.items.clear(),
            count => drop(self.items.drain(..count)),
        }
    }
}

impl Deref for EnvelopeQueue {
    type Target = [Envelope];

    #[inline(always)]
    fn deref(&self) -> &[Envelope] {
        &self.items[self.start..]
    }
}

impl DerefMut for EnvelopeQueue {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [Envelope] {
        &mut self.items[self.start..]
    }
}

impl Extend<Envelope> for EnvelopeQueue {
    #[inline(always)]
    fn extend<I: IntoIterator<Item = Envelope>>(&mut self, envelopes: I) {
        self.items.extend(envelopes);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn queue_matches_a_deque_and_its_unused_items_stay_bounded() {
        let (mut queue, mut expected) = (EnvelopeQueue::default(), VecDeque::new());
        let rng = &mut fastrand::Rng::with_seed(1);
        for number in 0..20_000 {
            let count = rng.usize(..=expected.len());
            match rng.u8(..40) {
                0..4 => {
                    queue.remove_front(count / 2);
                    expected.drain(..count / 2);
                    assert!(queue.start <= expected.len());
                }
                4..8 => {
                    queue.move_to_front(count);
                    expected.rotate_right(count);
                }
                8 => assert!(
                    queue.remove_after(count).map(|it| it.offset).eq(expected.drain(count..))
                ),
                9 => {
                    queue.retain(|it| it.offset % 7 != 0);
                    expected.retain(|offset| offset % 7 != 0);
                }
                10 => queue.shrink_to_fit(),
                _ => {
                    queue.push_back(Envelope { section: 0, offset: number, pair_index: 0 });
                    expected.push_back(number);
                }
            }
            assert!(queue.iter().map(|it| &it.offset).eq(&expected));
        }
    }
}
