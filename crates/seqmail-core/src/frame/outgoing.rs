//! An outgoing frame: a list of ranges, which the transport gathers into its encryption buffer.

use std::mem;

use bytes::Bytes;

use crate::prefetch::prefetch;

/// How many ranges ahead of the copy their bytes are loaded.
const PREFETCH_DISTANCE: usize = 8;
/// Fewer bytes are copied, which costs less than a reference count and a cache miss.
const MIN_SHARED_BYTES: usize = 1024;
/// A round of 1,000 peers needs about 2 MiB.
const MAX_POOL_BYTES: usize = 4 << 20;
/// The `BufferRange::buffer` of the bytes that a frame holds itself.
const COPIED_BUFFER: u32 = u32::MAX;

#[derive(Clone, Debug, Default)]
pub struct Frame {
    /// No commit waits for it, so the frames of other connections may go first.
    pub is_bulk: bool,
    copied: Vec<u8>,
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

/// Appends to a frame.
#[derive(Default)]
pub(crate) struct FrameWriter {
    frame: Frame,
    /// The copied bytes from here onward have no range yet.
    open_start: usize,
}

/// The storage of sent frames, for the next ones.
#[derive(Default)]
pub(crate) struct FramePool {
    /// Empty. The last one is the most likely to be in the cache.
    frames: Vec<Frame>,
    capacity_bytes: usize,
}

/// A position in a frame for bytes that are known only later, such as a length.
#[must_use]
pub(crate) struct Placeholder(usize);

impl Frame {
    /// Returns the bytes that have not been popped.
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Moves as many bytes as fit to the start of `output`, and returns their number.
    pub fn pop_bytes(&mut self, output: &mut [u8]) -> usize {
        let (byte_count, mut offset) = (self.length.min(output.len()), 0);
        self.consume_bytes(byte_count, |bytes| {
            output[offset..][..bytes.len()].copy_from_slice(bytes);
            offset += bytes.len();
        });
        byte_count
    }

    pub fn into_bytes(mut self) -> Bytes {
        self.pop_all_bytes()
    }

    pub(crate) fn pop_all_bytes(&mut self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.length);
        self.consume_bytes(self.length, |slice| bytes.extend_from_slice(slice));
        bytes.into()
    }

    fn get_capacity_bytes(&self) -> usize {
        size_of::<Self>()
            + self.copied.capacity()
            + self.buffers.capacity() * size_of::<Bytes>()
            + self.ranges.capacity() * size_of::<BufferRange>()
    }

    #[inline]
    fn consume_bytes(&mut self, mut byte_count: usize, mut consume: impl FnMut(&[u8])) {
        self.length -= byte_count;
        let get_bytes = |range: &BufferRange| {
            let buffer = self.buffers.get(range.buffer as usize).map_or(&*self.copied, |it| it);
            &buffer[range.start as usize..][..range.length as usize]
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

impl FrameWriter {
    pub fn get_length(&self) -> usize {
        self.frame.length + self.frame.copied.len() - self.open_start
    }

    /// Copies `bytes`.
    pub fn write_slice(&mut self, bytes: &[u8]) {
        self.frame.copied.extend_from_slice(bytes);
    }

    /// Takes what `encode` appends to its argument.
    pub fn write_encoded(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.frame.copied);
    }

    /// Refers to `bytes`, unless they are short.
    pub fn write_shared(&mut self, bytes: &Bytes) {
        if bytes.len() < MIN_SHARED_BYTES {
            return self.write_slice(bytes);
        }
        for part in bytes.chunks(u32::MAX as usize) {
            let range = BufferRange { buffer: 0, start: 0, length: part.len() as u32 };
            self.write_ranges([bytes.slice_ref(part)], [range]);
        }
    }

    /// Refers to `ranges`, whose `buffer` is an index into `buffers`.
    #[inline]
    pub fn write_ranges(
        &mut self,
        buffers: impl IntoIterator<Item = Bytes>,
        ranges: impl IntoIterator<Item = BufferRange>,
    ) {
        self.close_range();
        let (first_buffer, mut length) = (self.frame.buffers.len() as u32, 0);
        self.frame.buffers.extend(buffers);
        self.frame.ranges.extend(ranges.into_iter().map(|range| {
            length += range.length as usize;
            BufferRange { buffer: first_buffer + range.buffer, ..range }
        }));
        self.frame.length += length;
    }

    pub fn add_placeholder(&mut self) -> Placeholder {
        self.close_range();
        self.frame.ranges.push(BufferRange { buffer: COPIED_BUFFER, start: 0, length: 0 });
        Placeholder(self.frame.ranges.len() - 1)
    }

    /// Inserts what `encode` appends to its argument.
    pub fn fill_placeholder(
        &mut self,
        Placeholder(index): Placeholder,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        self.close_range();
        self.write_encoded(encode);
        self.frame.ranges[index] = self.take_open_range();
    }

    pub fn finish(mut self) -> Frame {
        self.close_range();
        self.frame
    }

    fn close_range(&mut self) {
        if self.open_start < self.frame.copied.len() {
            let range = self.take_open_range();
            self.frame.ranges.push(range);
        }
    }

    fn take_open_range(&mut self) -> BufferRange {
        let end = u32::try_from(self.frame.copied.len()).expect("a frame copies less than 4 GiB");
        let start = mem::replace(&mut self.open_start, end as usize) as u32;
        self.frame.length += (end - start) as usize;
        BufferRange { buffer: COPIED_BUFFER, start, length: end - start }
    }
}

impl FramePool {
    pub fn take_writer(&mut self) -> FrameWriter {
        let frame = self.frames.pop().inspect(|it| self.capacity_bytes -= it.get_capacity_bytes());
        FrameWriter { frame: frame.unwrap_or_default(), open_start: 0 }
    }

    pub fn recycle_frame(&mut self, mut frame: Frame) {
        if self.capacity_bytes + frame.get_capacity_bytes() <= MAX_POOL_BYTES {
            self.capacity_bytes += frame.get_capacity_bytes();
            frame.copied.clear();
            frame.buffers.clear();
            frame.ranges.clear();
            self.frames.push(Frame { is_bulk: false, next_index: 0, length: 0, ..frame });
        }
    }
}

impl From<Vec<u8>> for Frame {
    fn from(bytes: Vec<u8>) -> Self {
        Self::from_iter([bytes.into()])
    }
}

/// Concatenates the parts.
impl FromIterator<Bytes> for Frame {
    fn from_iter<T: IntoIterator<Item = Bytes>>(parts: T) -> Self {
        let mut writer = FrameWriter::default();
        parts.into_iter().for_each(|part| writer.write_shared(&part));
        writer.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_are_the_same_in_steps_of_any_size() {
        let buffers = [&b"abcdef"[..], b"", b"uvwxyz"].map(Bytes::from_static);
        let ranges = [(2, 1, 4), (0, 0, 1), (0, 2, 4), (2, 0, 6)]
            .map(|(buffer, start, length)| BufferRange { buffer, start, length });
        let mut writer = FrameWriter::default();
        let first = writer.add_placeholder();
        writer.write_slice(b"12");
        let second = writer.add_placeholder();
        writer.write_ranges(buffers.clone(), ranges);
        writer.write_slice(b"3");
        writer.fill_placeholder(second, |bytes| bytes.extend(b"<>"));
        writer.write_ranges(buffers.into_iter().rev(), ranges.into_iter().take(2));
        writer.fill_placeholder(first, |bytes| bytes.push(b'^'));
        let expected = b"^12<>vwxyacdefuvwxyz3bcdeu";
        assert_eq!(writer.get_length(), expected.len());
        let whole = writer.finish();
        for max_bytes in 1..=expected.len() + 1 {
            let (mut frame, mut output) = (whole.clone(), vec![0; max_bytes]);
            for expected_bytes in expected.chunks(max_bytes) {
                let byte_count = frame.pop_bytes(&mut output);
                assert_eq!(&output[..byte_count], expected_bytes);
            }
            assert_eq!(frame.get_length(), 0);
        }
    }

    #[test]
    fn pool_releases_shared_bytes_and_keeps_a_bounded_capacity() {
        let (mut pool, shared) = (FramePool::default(), Bytes::from(vec![1; MIN_SHARED_BYTES]));
        for _ in 0..10 {
            let mut writer = FrameWriter::default();
            writer.write_slice(&vec![2; MAX_POOL_BYTES / 3]);
            writer.write_shared(&shared);
            pool.recycle_frame(writer.finish());
        }
        assert!(shared.is_unique());
        assert_eq!(pool.frames.len(), 2);
        let mut writer = pool.take_writer();
        writer.write_slice(b"new");
        assert_eq!(writer.frame.copied.capacity(), MAX_POOL_BYTES / 3);
        assert_eq!(writer.finish().into_bytes(), b"new"[..]);
    }
}
