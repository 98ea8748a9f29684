//! The bytes of a received frame.

use std::ops::Deref;

use bytes::Bytes;

/// A received frame, or a part of one. It usually borrows a buffer that the next read reuses.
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

    /// Whether `to_bytes` copies nothing.
    pub fn has_own_buffer(self) -> bool {
        self.owner.is_some()
    }

    /// Returns bytes that outlast the call. They are a copy unless the frame has its own buffer.
    pub fn to_bytes(self) -> Bytes {
        match self.owner {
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
