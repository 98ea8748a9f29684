//! A chunk: the stored form of outgoing or parked messages.
//!
//! It is the messages, a directory with each message's delivery tags, and the length of the
//! messages. A multicast payload is therefore stored once, and routing reads only the directory.

use super::DecodeError;
use super::codec::{Reader, Writer};
use super::message::Message;
use super::tag::{DeliveryTag, ShortTag, TagCodec};

/// Copying a shorter parked payload costs about as much as the chunks that sharing it would add.
pub(crate) const MIN_SHARED_BYTES: usize = 1024;
const TRAILER_BYTES: usize = 4;
/// The most directory capacity that a writer keeps for its next chunk.
const MAX_RETAINED_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
pub(crate) struct ChunkView<'a> {
    messages: &'a [u8],
    directory: &'a [u8],
}

/// One message's part of the directory.
#[derive(Clone, Copy)]
pub(crate) struct DirectoryEntry {
    /// The range of the encoded message in the chunk.
    pub start: u32,
    pub length: u32,
    pub delivery_count: u32,
}

/// Reads each entry, and then exactly its `delivery_count` tags.
#[derive(Clone)]
pub(crate) struct DirectoryReader<'a> {
    reader: Reader<'a>,
    tags: TagCodec,
    next_start: u32,
}

#[derive(Default)]
pub(crate) struct ChunkWriter {
    /// Each message needs one call of `write_entry`, in order.
    pub messages: Vec<u8>,
    directory: Vec<u8>,
    tags: TagCodec,
}

impl<'a> ChunkView<'a> {
    pub fn parse(chunk: &'a [u8]) -> Result<Self, DecodeError> {
        let parts = chunk
            .split_last_chunk::<TRAILER_BYTES>()
            .and_then(|(body, length)| body.split_at_checked(u32::from_le_bytes(*length) as usize));
        let (messages, directory) = parts.ok_or(DecodeError("a chunk is truncated"))?;
        Ok(Self { messages, directory })
    }

    /// For a chunk that the primary wrote itself or checked at its takeover.
    pub fn parse_valid(chunk: &'a [u8]) -> Self {
        expect_valid(Self::parse(chunk))
    }

    pub fn read_directory(self) -> DirectoryReader<'a> {
        let (reader, tags) = (Reader::new(self.directory), TagCodec::default());
        DirectoryReader { reader, tags, next_start: 0 }
    }

    pub fn get_directory_length(self) -> usize {
        self.directory.len()
    }

    pub fn validate(self) -> Result<(), DecodeError> {
        self.try_visit_deliveries(|_, _, _| {})
    }

    /// Calls `visit` with each delivery of a valid chunk, in order, and its message's offset.
    #[inline(always)]
    pub fn visit_deliveries(self, visit: impl FnMut(Message<'a>, u32, DeliveryTag)) {
        expect_valid(self.try_visit_deliveries(visit));
    }

    #[inline(always)]
    fn try_visit_deliveries(
        self,
        mut visit: impl FnMut(Message<'a>, u32, DeliveryTag),
    ) -> Result<(), DecodeError> {
        let (mut directory, mut messages) = (self.read_directory(), Reader::new(self.messages));
        while let Some(entry) = directory.read_entry()? {
            let message = Message::read(&mut messages)?;
            if messages.get_offset() != entry.start as usize + entry.length as usize {
                return Err(DecodeError("a chunk's directory does not match its messages"));
            }
            for _ in 0..entry.delivery_count {
                visit(message, entry.start, directory.read_tag()?);
            }
        }
        messages.is_empty().then_some(()).ok_or(DecodeError("a chunk's directory ends early"))
    }
}

impl DirectoryReader<'_> {
    #[inline(always)]
    pub fn read_entry(&mut self) -> Result<Option<DirectoryEntry>, DecodeError> {
        if self.reader.is_empty() {
            return Ok(None);
        }
        let code: u32 = self.reader.read_integer()?;
        let delivery_count = if code & 1 == 0 { 1 } else { self.reader.read_integer()? };
        let entry = DirectoryEntry { start: self.next_start, length: code >> 1, delivery_count };
        self.next_start = entry.start.wrapping_add(entry.length);
        Ok(Some(entry))
    }

    #[inline(always)]
    pub fn read_tag(&mut self) -> Result<DeliveryTag, DecodeError> {
        self.tags.read_tag(&mut self.reader)
    }

    /// Skips the next tags and returns true, if they are `tags`. None of those may be `ShortTag::NONE`.
    #[inline(always)]
    pub fn skip_short_tags(&mut self, tags: &[ShortTag]) -> bool {
        let bytes = bytemuck::cast_slice(tags);
        self.reader.get_remainder().starts_with(bytes)
            && self.reader.read_exact(bytes.len()).is_ok()
    }

    pub fn is_finished(&self) -> bool {
        self.reader.is_empty()
    }
}

impl ChunkWriter {
    #[inline]
    pub fn get_length(&self) -> usize {
        self.messages.len() + self.directory.len()
    }

    pub fn get_view(&self) -> ChunkView<'_> {
        ChunkView { messages: &self.messages, directory: &self.directory }
    }

    /// Exactly `delivery_count` calls of `write_tag` must follow.
    #[inline(always)]
    pub fn write_entry(&mut self, encoded_length: usize, delivery_count: usize) {
        self.directory.write_length(encoded_length << 1 | usize::from(delivery_count != 1));
        if delivery_count != 1 {
            self.directory.write_length(delivery_count);
        }
    }

    #[inline(always)]
    pub fn write_tag(&mut self, tag: DeliveryTag) {
        self.tags.write_tag(&mut self.directory, tag);
    }

    /// `tags` must have been shortened after a tag like the last one written.
    #[inline(always)]
    pub fn write_short_tags(&mut self, tags: &[ShortTag]) {
        match tags {
            [tag] => self.directory.extend_from_slice(bytemuck::bytes_of(tag)),
            _ => self.directory.extend_from_slice(bytemuck::cast_slice(tags)),
        }
    }

    #[inline]
    pub fn get_directory(&self) -> &[u8] {
        &self.directory
    }

    /// Returns an empty writer that encodes the next entries as this one would.
    pub fn fork_directory(&self) -> Self {
        Self { tags: self.tags, ..Self::default() }
    }

    /// Adds a message with its deliveries, and returns its offset.
    pub fn write_message(
        &mut self,
        message: Message<'_>,
        tags: impl IntoIterator<Item = DeliveryTag, IntoIter: ExactSizeIterator>,
    ) -> u32 {
        let (start, tags) = (self.messages.len(), tags.into_iter());
        message.write(&mut self.messages);
        self.write_entry(self.messages.len() - start, tags.len());
        tags.for_each(|tag| self.write_tag(tag));
        start as u32
    }

    /// Returns the chunk, or no bytes if it has no message, and leaves the writer empty.
    pub fn finish(&mut self) -> Vec<u8> {
        let mut chunk = std::mem::take(&mut self.messages);
        if !chunk.is_empty() {
            let trailer = (chunk.len() as u32).to_le_bytes();
            chunk.reserve_exact(self.directory.len() + TRAILER_BYTES);
            chunk.append(&mut self.directory);
            chunk.extend_from_slice(&trailer);
        }
        self.directory.shrink_to(MAX_RETAINED_BYTES);
        self.tags = TagCodec::default();
        chunk
    }
}

#[inline(always)]
pub(crate) fn expect_valid<T>(result: Result<T, DecodeError>) -> T {
    result.expect("a primary's chunks are valid")
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::format::tag::DeliveryKind;
    use crate::id::ActorId;
    use crate::id::SequenceNumber;

    /// Has keys on both sides of each limit of a short form.
    fn generate_actor() -> impl Strategy<Value = ActorId> {
        let key = (prop::sample::select(&[1_u64, 1 << 31, 1 << 32, u64::MAX][..]), 0..2_u64);
        (prop::sample::select(&[0, 1, u16::MAX][..]), key)
            .prop_map(|(group, (limit, distance))| ActorId { group, key: limit - distance })
    }

    fn generate_tag() -> impl Strategy<Value = DeliveryTag> {
        let kinds = &[DeliveryKind::Next, DeliveryKind::First, DeliveryKind::Close][..];
        let sequence = prop_oneof![0..2_u64, Just((1 << 46) - 1)];
        (generate_actor(), sequence, prop::sample::select(kinds)).prop_map(
            |(recipient, sequence, kind)| {
                DeliveryTag::new(recipient, SequenceNumber(sequence), kind)
            },
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn visits_what_was_written(
            sends in vec((generate_actor(), prop_oneof![0..3_usize, 32_767..32_769_usize], vec(generate_tag(), 1..30)), 1..6),
        ) {
            let (mut writer, mut expected, payload) = (ChunkWriter::default(), Vec::new(), vec![7; 32_769]);
            for (actor, length, tags) in sends {
                let message = Message { actor, payload: &payload[..length] };
                let offset = writer.write_message(message, tags.iter().copied());
                expected.extend(tags.into_iter().map(|tag| (message, offset, tag)));
            }
            let (chunk, mut actual) = (writer.finish(), Vec::new());
            ChunkView::parse_valid(&chunk).visit_deliveries(|message, offset, tag| actual.push((message, offset, tag)));
            prop_assert!(actual == expected);
        }
    }

    #[test]
    fn rejects_a_directory_that_does_not_match_the_messages() {
        let message = Message { actor: ActorId::default(), payload: b"vote" };
        for (length_error, message_count) in [(1, 1), (0, 2)] {
            let mut writer = ChunkWriter::default();
            (0..message_count).for_each(|_| message.write(&mut writer.messages));
            writer.write_entry(writer.messages.len() / message_count + length_error, 1);
            writer.write_tag(DeliveryTag::default());
            assert!(writer.get_view().validate().is_err());
        }
    }
}
