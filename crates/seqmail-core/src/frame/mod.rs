//! An outgoing frame. It refers to the node's buffers, so that the transport's copy is the only one.

use bytes::{Buf, Bytes};

use crate::prefetch::prefetch;

/// How many ranges ahead of the copy their bytes are loaded.
const PREFETCH_DISTANCE: usize = 8;

/// The receiver gets the parts concatenated in one buffer.
#[derive(Clone, Debug, Default)]
pub struct Frame {
    pub parts: Vec<FramePart>,
}

#[derive(Clone, Debug)]
pub enum FramePart {
    Contiguous(Bytes),
    Scattered(ScatteredBytes),
}

/// Many short ranges of a few buffers.
#[derive(Clone, Debug)]
pub struct ScatteredBytes {
    buffers: Vec<Bytes>,
    ranges: Vec<BufferRange>,
    next_index: usize,
    /// The sum over the ranges from `next_index` onward.
    length: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BufferRange {
    pub buffer: u32,
    pub start: u32,
    pub length: u32,
}

impl Frame {
    pub fn get_length(&self) -> usize {
        self.parts.iter().map(FramePart::get_length).sum()
    }

    pub fn into_bytes(mut self) -> Bytes {
        if let [FramePart::Contiguous(bytes)] = &mut self.parts[..] {
            return std::mem::take(bytes);
        }
        let mut bytes = Vec::with_capacity(self.get_length());
        for part in &mut self.parts {
            part.consume_bytes(usize::MAX, |slice| bytes.extend_from_slice(slice));
        }
        bytes.into()
    }
}

impl FramePart {
    /// Returns the bytes that have not been consumed.
    pub fn get_length(&self) -> usize {
        match self {
            Self::Contiguous(bytes) => bytes.len(),
            Self::Scattered(scattered) => scattered.length,
        }
    }

    /// Removes the first `max_bytes`, or all if there are fewer, and passes them to `consume`.
    #[inline]
    pub fn consume_bytes(&mut self, max_bytes: usize, mut consume: impl FnMut(&[u8])) {
        let byte_count = max_bytes.min(self.get_length());
        match self {
            Self::Contiguous(bytes) => {
                consume(&bytes[..byte_count]);
                bytes.advance(byte_count);
            }
            Self::Scattered(scattered) => scattered.consume_bytes(byte_count, consume),
        }
    }
}

impl ScatteredBytes {
    /// `length` is the sum over `ranges`.
    pub(crate) fn new(buffers: Vec<Bytes>, ranges: Vec<BufferRange>, length: usize) -> Self {
        debug_assert_eq!(length, ranges.iter().map(|range| range.length as usize).sum());
        Self { buffers, ranges, next_index: 0, length }
    }

    #[inline]
    fn consume_bytes(&mut self, mut byte_count: usize, mut consume: impl FnMut(&[u8])) {
        self.length -= byte_count;
        let get_bytes = |range: &BufferRange| {
            &self.buffers[range.buffer as usize][range.start as usize..][..range.length as usize]
        };
        while byte_count > 0 {
            let later = self.ranges.get(self.next_index + PREFETCH_DISTANCE);
            later.map(get_bytes).into_iter().for_each(prefetch);
            let range = &mut self.ranges[self.next_index];
            let bytes = get_bytes(range);
            if bytes.len() > byte_count {
                range.start += byte_count as u32;
                range.length -= byte_count as u32;
                return consume(&bytes[..byte_count]);
            }
            consume(bytes);
            byte_count -= bytes.len();
            self.next_index += 1;
        }
    }
}

impl From<Vec<u8>> for Frame {
    fn from(bytes: Vec<u8>) -> Self {
        Self { parts: vec![bytes.into()] }
    }
}

impl<T: Into<Bytes>> From<T> for FramePart {
    fn from(bytes: T) -> Self {
        Self::Contiguous(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_bytes_are_the_same_in_steps_of_any_size() {
        let buffers =
            vec![Bytes::from_static(b"abcdef"), Bytes::new(), Bytes::from_static(b"uvwxyz")];
        let ranges = [(2, 1, 4), (0, 0, 1), (0, 2, 4), (2, 0, 6)]
            .map(|(buffer, start, length)| BufferRange { buffer, start, length });
        let whole = FramePart::Scattered(ScatteredBytes::new(buffers, ranges.into(), 15));
        for max_bytes in 1..=16 {
            let (mut part, mut actual) = (whole.clone(), Vec::new());
            while part.get_length() > 0 {
                let expected_length = actual.len() + max_bytes.min(part.get_length());
                part.consume_bytes(max_bytes, |bytes| actual.extend_from_slice(bytes));
                assert_eq!(actual.len(), expected_length);
            }
            assert_eq!(actual, b"vwxyacdefuvwxyz");
        }
    }
}
