//! The bytes of a received frame.

use std::ops::Deref;

use bytes::Bytes;

/// Retained bytes keep at most this multiple of their length in memory.
const MAX_PINNED_FACTOR: usize = 16;

/// A received frame, or a part of one. A short one borrows a buffer that the next read reuses.
#[derive(Clone, Copy, Debug)]
pub struct FrameBytes<'a> {
    bytes: &'a [u8],
    /// The frame, if it has a buffer of its own.
    owner: Option<&'a Bytes>,
}

impl<'a> FrameBytes<'a> {
    pub fn as_slice(self) -> &'a [u8] {
        self.bytes
    }

    /// `subset` must be a part of `self`.
    pub fn slice_ref(self, subset: &'a [u8]) -> Self {
        Self { bytes: subset, ..self }
    }

    /// Returns bytes that outlast the call. They are a copy unless the frame has its own buffer, and
    /// they are a large enough part of it.
    pub fn to_bytes(self) -> Bytes {
        match self.owner.filter(|owner| owner.len() / MAX_PINNED_FACTOR <= self.bytes.len()) {
            Some(owner) => owner.slice_ref(self.bytes),
            None => Bytes::copy_from_slice(self.bytes),
        }
    }
}

impl<'a> From<&'a [u8]> for FrameBytes<'a> {
    fn from(bytes: &'a [u8]) -> Self {
        Self { bytes, owner: None }
    }
}

impl<'a> From<&'a Bytes> for FrameBytes<'a> {
    fn from(owner: &'a Bytes) -> Self {
        Self { bytes: owner, owner: Some(owner) }
    }
}

impl Deref for FrameBytes<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_part_does_not_keep_its_frame() {
        for (length, is_copied) in [(99, true), (100, false)] {
            let frame = Bytes::from(vec![1; 100 * MAX_PINNED_FACTOR]);
            let part = FrameBytes::from(&frame).slice_ref(&frame[..length]).to_bytes();
            assert_eq!((part.len(), frame.is_unique()), (length, is_copied));
        }
    }
}
