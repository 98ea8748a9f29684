//! The received buffers that a turn's messages are in.

use bytes::Bytes;

/// Consecutive turns mostly read the same buffers, so each is retained across turns. A clone and a
/// drop for every turn would cost two atomic operations a buffer.
#[derive(Default)]
pub(crate) struct InputBuffers {
    /// By section key. Empty where no buffer is retained.
    buffers: Vec<Bytes>,
    retained_keys: Vec<u32>,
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

    #[inline]
    pub fn as_slice(&self) -> &[Bytes] {
        &self.buffers
    }

    pub fn clear(&mut self) {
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
