//! The buffers that a batch's messages are in.

use bytes::Bytes;

use crate::format::message::Message;

/// Consecutive turns mostly read the same buffers, so each is retained across turns. A clone and a
/// drop for every turn would cost two atomic operations a buffer.
#[derive(Default)]
pub(crate) struct InputBuffers {
    /// By section key. Empty where no buffer is retained.
    buffers: Vec<Bytes>,
    retained_keys: Vec<u32>,
}

impl InputBuffers {
    /// A retained buffer is never freed, so another with its address and length has its content.
    #[inline(always)]
    pub fn get_retained(&self, key: u32) -> &[u8] {
        self.buffers.get(key as usize).map_or(&[], |buffer| buffer)
    }

    #[inline(always)]
    pub fn read_message(&self, (key, offset): (u32, u32)) -> Message<'_> {
        Message::read_validated(&self.buffers[key as usize], offset)
    }

    /// Returns the argument of `prefetch_message`.
    #[inline(always)]
    pub fn get_address(&self, (key, offset): (u32, u32)) -> usize {
        self.buffers[key as usize].as_ptr().addr() + offset as usize
    }

    pub fn clear(&mut self) {
        for key in self.retained_keys.drain(..) {
            self.buffers[key as usize] = Bytes::new();
        }
    }

    /// Makes index `key` refer to `buffer`.
    #[cold]
    pub fn retain(&mut self, key: u32, buffer: &Bytes) {
        let index = key as usize;
        self.buffers.resize(self.buffers.len().max(index + 1), Bytes::new());
        if std::mem::replace(&mut self.buffers[index], buffer.clone()).is_empty() {
            self.retained_keys.push(key);
        }
    }
}
