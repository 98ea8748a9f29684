//! Frames on a byte stream: a little-endian `u32` length, then that many bytes.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use bytes::Bytes;
use seqmail_core::io::{CloseReason, Frame, FrameBytes, MAX_FRAME_BYTES};

use super::MAX_IDLE_CAPACITY;

const HEADER_BYTES: usize = 4;
/// The most address space that a header reserves. A longer frame grows as its bytes arrive.
const MAX_RESERVATION_BYTES: usize = 1 << 20;
/// A longer frame gets its own buffer at once. It has messages or a record, which its receiver keeps.
const MAX_BORROWED_BYTES: usize = 1 << 10;

/// The outgoing frames of one connection, consumed as a byte stream.
#[derive(Default)]
pub struct FrameQueue {
    frames: VecDeque<Frame>,
    /// The length of the first frame has been popped.
    is_started: bool,
    /// The sum over the frames.
    length: usize,
    urgent_count: usize,
    drained_bytes: usize,
}

impl FrameQueue {
    pub fn push_frame(&mut self, frame: Frame) {
        self.length += frame.get_length();
        self.urgent_count += usize::from(!frame.is_bulk);
        self.frames.push_back(frame);
    }

    /// No byte of `newer` has been popped.
    pub fn append(&mut self, mut newer: Self) {
        self.length += newer.length;
        self.urgent_count += newer.urgent_count;
        self.frames.append(&mut newer.frames);
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Whether it has frames, and only bulk ones.
    pub fn is_bulk(&self) -> bool {
        self.urgent_count == 0 && !self.is_empty()
    }

    /// Moves the next bytes of the stream to the start of `output`, and returns their number.
    /// This is the only copy of an outgoing payload in user space: `output` is encrypted in place.
    /// Appends the frames that this empties to `spent_frames`.
    pub fn pop_bytes(
        &mut self,
        output: &mut [u8],
        spent_frames: &mut Vec<Frame>,
    ) -> Result<usize, CloseReason> {
        let mut offset = 0;
        while let Some(frame) = self.frames.front_mut() {
            if !self.is_started {
                let Some(header) = output[offset..].first_chunk_mut() else { break };
                check_frame_length(frame.get_length())
                    .inspect_err(|reason| tracing::error!(?reason, "cannot send a frame"))?;
                *header = (frame.get_length() as u32).to_le_bytes();
                (offset, self.is_started) = (offset + HEADER_BYTES, true);
            }
            let byte_count = frame.pop_bytes(&mut output[offset..]);
            offset += byte_count;
            self.length -= byte_count;
            self.drained_bytes += byte_count;
            if frame.get_length() > 0 {
                break;
            }
            self.is_started = false;
            self.urgent_count -= usize::from(!frame.is_bulk);
            spent_frames.extend(self.frames.pop_front());
        }
        Ok(offset)
    }

    /// The frame bytes, headers excluded, that were popped since the last call.
    pub fn take_drained_bytes(&mut self) -> usize {
        if self.frames.is_empty() {
            self.frames.shrink_to(MAX_IDLE_CAPACITY);
        }
        mem::take(&mut self.drained_bytes)
    }
}

/// The frames that one read has completed. The short ones share one buffer, which every read reuses.
#[derive(Default)]
pub struct FrameList {
    buffer: Vec<u8>,
    frames: Vec<FrameLocation>,
}

enum FrameLocation {
    Shared(Range<usize>),
    /// Of the frame's exact size, so that it pins no other bytes.
    Own(Bytes),
}

impl FrameList {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn iter_frames(&self) -> impl Iterator<Item = FrameBytes<'_>> {
        self.frames.iter().map(|frame| match frame {
            FrameLocation::Shared(range) => self.buffer[range.clone()].into(),
            FrameLocation::Own(bytes) => bytes.into(),
        })
    }

    /// Call it only after `FrameDecoder::finish_read`.
    pub fn clear(&mut self) {
        self.buffer.clear();
        self.frames.clear();
    }

    /// Empties the list, and appends its frames to `frames`.
    pub fn move_frames(&mut self, frames: &mut Vec<Bytes>) {
        frames.extend(self.iter_frames().map(FrameBytes::to_bytes));
        self.clear();
    }
}

/// Reassembles the frames of one connection.
#[derive(Default)]
pub struct FrameDecoder {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    /// Where the incomplete frame starts in the list's buffer, unless it is in `body`.
    shared_start: Option<usize>,
    body: Vec<u8>,
}

impl FrameDecoder {
    pub fn has_partial_frame(&self) -> bool {
        self.header_length > 0
    }

    /// Takes the next bytes of the stream, and adds the frames that they complete to `list`.
    pub fn decode(&mut self, mut input: &[u8], list: &mut FrameList) -> Result<(), CloseReason> {
        while !input.is_empty() {
            let header_part = take_prefix(&mut input, HEADER_BYTES - self.header_length);
            self.header[self.header_length..][..header_part.len()].copy_from_slice(header_part);
            self.header_length += header_part.len();
            if self.header_length < HEADER_BYTES {
                break;
            }
            let frame_bytes = self.get_frame_length();
            check_frame_length(frame_bytes)?;
            let frame = if frame_bytes <= MAX_BORROWED_BYTES && self.body.is_empty() {
                let start = *self.shared_start.get_or_insert(list.buffer.len());
                let end = start + frame_bytes;
                list.buffer.extend_from_slice(take_prefix(&mut input, end - list.buffer.len()));
                (list.buffer.len() == end).then_some(FrameLocation::Shared(start..end))
            } else {
                self.extend_body(take_prefix(&mut input, frame_bytes - self.body.len()));
                let is_complete = self.body.len() == frame_bytes;
                is_complete.then(|| FrameLocation::Own(mem::take(&mut self.body).into()))
            };
            if let Some(frame) = frame {
                (self.header_length, self.shared_start) = (0, None);
                list.frames.push(frame);
            }
        }
        Ok(())
    }

    /// Takes an incomplete frame out of `list`, which another connection may use next.
    pub fn finish_read(&mut self, list: &FrameList) {
        if let Some(start) = self.shared_start.take() {
            self.extend_body(&list.buffer[start..]);
        }
    }

    fn get_frame_length(&self) -> usize {
        u32::from_le_bytes(self.header) as usize
    }

    fn extend_body(&mut self, bytes: &[u8]) {
        let length = self.body.len() + bytes.len();
        if length > self.body.capacity() {
            let capacity = (2 * length).max(MAX_RESERVATION_BYTES).min(self.get_frame_length());
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(bytes);
    }

    /// Takes `parts` as the records of one read, and appends the completed frames to `frames`.
    #[cfg(any(test, feature = "fuzzing"))]
    pub fn decode_read<'a>(
        &mut self,
        parts: impl IntoIterator<Item = &'a [u8]>,
        frames: &mut Vec<Bytes>,
    ) -> Result<(), CloseReason> {
        let mut list = FrameList::default();
        let result = parts.into_iter().try_for_each(|part| self.decode(part, &mut list));
        self.finish_read(&list);
        list.move_frames(frames);
        result
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_bytes: usize) -> &'a [u8] {
    let prefix;
    (prefix, *input) = input.split_at(max_bytes.min(input.len()));
    prefix
}

fn check_frame_length(frame_bytes: usize) -> Result<(), CloseReason> {
    if frame_bytes > MAX_FRAME_BYTES {
        return Err(CloseReason::Failed(format!(
            "frame length {frame_bytes} exceeds the limit of {MAX_FRAME_BYTES} bytes"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::transport::records::RECORD_BYTES;
    use crate::transport::tests::generate_bytes;

    fn generate_part() -> impl Strategy<Value = Bytes> {
        let length = prop_oneof![0..9usize, RECORD_BYTES - 9..RECORD_BYTES + 9, 0..70_000usize];
        (0..1000usize, length).prop_map(|(seed, length)| generate_bytes(seed, length).into())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn decodes_what_was_queued(
            frames in vec(vec(generate_part(), 0..4), 1..6),
            read_bytes in prop_oneof![1..6usize, 1..50_000usize],
            record_bytes in prop_oneof![1..6usize, 1..RECORD_BYTES],
        ) {
            let mut queue = FrameQueue::default();
            frames.iter().for_each(|parts| queue.push_frame(parts.iter().cloned().collect()));
            let (mut decoder, mut decoded) = (FrameDecoder::default(), Vec::new());
            let mut spent_frames = Vec::new();
            while !queue.is_empty() {
                let mut output = [0; RECORD_BYTES];
                let length = queue.pop_bytes(&mut output, &mut spent_frames).unwrap();
                prop_assert!(length > 0);
                for input in output[..length].chunks(read_bytes) {
                    decoder.decode_read(input.chunks(record_bytes), &mut decoded).unwrap();
                }
            }
            let expected: Vec<Vec<u8>> = frames.iter().map(|parts| parts.concat()).collect();
            prop_assert!(decoded == expected);
            prop_assert_eq!(spent_frames.len(), frames.len());
            prop_assert_eq!(queue.take_drained_bytes(), expected.concat().len());
        }

        #[test]
        fn decodes_only_bytes_of_the_input(input in vec(prop_oneof![8 => Just(0), 1 => any::<u8>()], 0..400)) {
            let mut frames = Vec::new();
            let _ = FrameDecoder::default().decode_read([&input[..]], &mut frames);
            let encode = |frame: &Bytes| [&(frame.len() as u32).to_le_bytes(), &frame[..]].concat();
            prop_assert!(input.starts_with(&frames.iter().flat_map(encode).collect::<Vec<_>>()));
        }
    }

    #[test]
    fn allocates_exact_size_of_each_frame() {
        for length in [1, 50, 600_000, 3 * MAX_RESERVATION_BYTES + 1] {
            let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
            decoder.decode_read([&(length as u32).to_le_bytes()[..]], &mut frames).unwrap();
            for chunk in vec![1; length].chunks(RECORD_BYTES) {
                decoder.decode_read([chunk], &mut frames).unwrap();
            }
            assert_eq!(Vec::from(frames.remove(0)).capacity(), length);
        }
    }

    #[test]
    fn does_not_reserve_declared_length() {
        let mut decoder = FrameDecoder::default();
        decoder
            .decode_read([&(MAX_FRAME_BYTES as u32).to_le_bytes()[..]], &mut Vec::new())
            .unwrap();
        assert_eq!(decoder.body.capacity(), 0);
        decoder.decode_read([&[1; 100][..]], &mut Vec::new()).unwrap();
        assert_eq!(decoder.body.capacity(), MAX_RESERVATION_BYTES);
    }
}
