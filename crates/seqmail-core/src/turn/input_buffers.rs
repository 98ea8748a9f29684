//! The buffers that a batch's messages are in.

use bytes::Bytes;

use super::prefetch_message;
use crate::format::message::Message;
use crate::prefetch::prefetch_line;

/// The key of `InputBuffers::copies`.
const COPIES_KEY: u32 = u32::MAX;
const MAX_IDLE_COPY_BYTES: usize = 4 << 20;

/// Consecutive turns mostly read the same buffers, so each is retained across turns. A clone and a
/// drop for every turn would cost two atomic operations a buffer.
#[derive(Default)]
pub(crate) struct InputBuffers {
    /// By section key. Empty where no buffer is retained.
    buffers: Vec<Bytes>,
    retained_keys: Vec<u32>,
    /// The batch's messages from rows, in the order of its turns. Those of one size have one stride.
    copies: Vec<u8>,
    /// The addresses of the next turn's messages, which are only prefetched. The handler loads one
    /// with each message that it takes, so that their misses overlap with its work.
    next_addresses: Vec<usize>,
}

impl InputBuffers {
    /// Makes index `key` refer to `buffer`.
    #[inline(always)]
    pub fn retain(&mut self, key: u32, buffer: &Bytes) {
        // A retained buffer is never freed, so an equal address and length mean equal content.
        let is_retained = |retained: &Bytes| std::ptr::eq(&retained[..], &buffer[..]);
        if !self.buffers.get(key as usize).is_some_and(is_retained) {
            self.insert(key, buffer);
        }
    }

    /// Returns the key and the offset of the copy, which lasts until `clear_copies`.
    #[inline(always)]
    pub fn copy_message(&mut self, encoded: &[u8]) -> (u32, u32) {
        let offset = self.copies.len() as u32;
        self.copies.extend_from_slice(encoded);
        (COPIES_KEY, offset)
    }

    #[inline(always)]
    pub fn read_message(&self, (key, offset): (u32, u32)) -> Message<'_> {
        let buffer = self.buffers.get(key as usize).map_or(&self.copies[..], |buffer| buffer);
        Message::read_validated(buffer, offset)
    }

    /// A copy is in the cache already.
    #[inline(always)]
    pub fn prefetch_message(&self, (key, offset): (u32, u32)) {
        self.buffers.get(key as usize).into_iter().for_each(|it| prefetch_message(it, offset));
    }

    #[inline(always)]
    pub fn clear_next_messages(&mut self) {
        self.next_addresses.clear();
    }

    #[inline(always)]
    pub fn add_next_message(&mut self, encoded: &[u8]) {
        self.next_addresses.push(encoded.as_ptr().addr());
    }

    /// Loads as much of the next turn's message `index` as a typical one fills.
    #[inline(always)]
    pub fn prefetch_next_message(&self, index: usize) {
        if let Some(address) = self.next_addresses.get(index) {
            for distance in [0, 64, 128, 192] {
                prefetch_line(std::ptr::without_provenance(address + distance));
            }
        }
    }

    #[inline]
    pub fn clear_copies(&mut self) {
        self.copies.clear();
    }

    pub fn clear(&mut self) {
        self.copies.clear();
        self.copies.shrink_to(MAX_IDLE_COPY_BYTES);
        for key in self.retained_keys.drain(..) {
            self.buffers[key as usize] = Bytes::new();
        }
    }

    #[cold]
    fn insert(&mut self, key: u32, buffer: &Bytes) {
        let index = key as usize;
        self.buffers.resize(self.buffers.len().max(index + 1), Bytes::new());
        if std::mem::replace(&mut self.buffers[index], buffer.clone()).is_empty() {
            self.retained_keys.push(key);
        }
    }
}
