//! The body of a data message: its sections, the offsets of its messages, then the messages.
//!
//! A section is a header and runs of deliveries. A delivery is a tag and the index of its message,
//! so a multicast payload crosses each link once. A run that repeats is installed at the receiver
//! as a route, and is then only named. The headers let a receiver set a section aside unread.

use std::ops::Range;

use super::DecodeError;
use super::codec::{Reader, Writer, write_varints};
use super::peer::LaneId;
use super::tag::{DeliveryTag, TagCodec};
use crate::id::ShardId;

const OFFSET_BYTES: usize = 4;

/// One lane's part of a data message.
pub(crate) struct DataSection {
    pub shard: ShardId,
    pub lane_id: LaneId,
    pub delivery_count: u32,
    /// What the deliveries are charged against the lane's window.
    pub cost: u32,
    pub layout: SectionLayout,
}

/// Ranges of the data message's body.
#[derive(Clone)]
pub(crate) struct SectionLayout {
    runs: Range<u32>,
    /// The messages follow it.
    offsets: Range<u32>,
}

/// Finds the messages of a body by their indexes.
#[derive(Clone, Copy)]
pub(crate) struct MessageOffsets<'a> {
    offsets: &'a [[u8; OFFSET_BYTES]],
    messages_start: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RunHeader {
    pub form: RunForm,
    /// Is added to each delivery's message index.
    pub first_message: u32,
    /// Is added to each delivery's sequence number.
    pub shift: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RunForm {
    /// Deliveries follow to the end of the section.
    Remainder,
    /// This many deliveries follow.
    Listed(u32),
    /// Like `Listed`. The receiver keeps the deliveries, in place of the lane's route with that key.
    Installed(u32, RouteName),
    /// The deliveries of a route that this opening of the lane has installed.
    Repeated(RouteName),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RouteName {
    /// A sender reuses few keys, which bounds the routes that a receiver keeps.
    pub key: u32,
    /// Unique in the sender's process.
    pub id: u64,
}

/// The fields of a section that are known only at its end.
pub(crate) struct SectionStart(usize);

pub(crate) fn start_sections(data: &mut Vec<u8>) {
    data.extend_from_slice(&[0; 4]);
}

/// The messages must follow. `offsets` count from the first of them.
pub(crate) fn finish_sections(data: &mut Vec<u8>, offsets: &[u32]) {
    let (length, sections) = data.split_at_mut(4);
    length.copy_from_slice(&(sections.len() as u32).to_le_bytes());
    data.extend_from_slice(&(offsets.len() as u32).to_le_bytes());
    data.extend(offsets.iter().flat_map(|offset| offset.to_le_bytes()));
}

pub(crate) fn start_section(data: &mut Vec<u8>, shard: ShardId, lane_id: LaneId) -> SectionStart {
    write_varints(data, [shard.0.into(), lane_id]);
    data.extend_from_slice(&[0; 12]);
    SectionStart(data.len())
}

pub(crate) fn finish_section(
    data: &mut [u8],
    SectionStart(start): SectionStart,
    delivery_count: usize,
    cost: usize,
) {
    let fields =
        [delivery_count, cost, data.len() - start].map(|field| (field as u32).to_le_bytes());
    data[start - 12..start].copy_from_slice(fields.as_flattened());
}

/// `tags` starts anew with each run.
#[inline(always)]
pub(crate) fn write_delivery(
    data: &mut Vec<u8>,
    tags: &mut TagCodec,
    tag: DeliveryTag,
    message_index: u32,
) {
    tags.write_tag(data, tag);
    data.write_varint(message_index.into());
}

/// Returns the tag and the index of its message.
#[inline(always)]
pub(crate) fn read_delivery(
    reader: &mut Reader<'_>,
    tags: &mut TagCodec,
) -> Result<(DeliveryTag, u32), DecodeError> {
    Ok((tags.read_tag(reader)?, reader.read_integer()?))
}

impl RunHeader {
    #[inline]
    pub fn write(self, data: &mut Vec<u8>) {
        let (kind, count, name) = match self.form {
            RunForm::Remainder => (0, 0, None),
            RunForm::Listed(count) => (1, count, None),
            RunForm::Installed(count, name) => (2, count, Some(name)),
            RunForm::Repeated(name) => (3, 0, Some(name)),
        };
        write_varints(data, [u64::from(count) << 2 | kind, self.first_message.into(), self.shift]);
        if let Some(RouteName { key, id }) = name {
            write_varints(data, [key.into(), id]);
        }
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (code, first_message, shift) =
            (reader.read_varint()?, reader.read_integer()?, reader.read_varint()?);
        let mut read_name =
            || Ok(RouteName { key: reader.read_integer()?, id: reader.read_varint()? });
        let count = (code >> 2) as u32;
        let form = match code & 3 {
            0 => RunForm::Remainder,
            1 => RunForm::Listed(count),
            2 => RunForm::Installed(count, read_name()?),
            _ => RunForm::Repeated(read_name()?),
        };
        Ok(Self { form, first_message, shift })
    }
}

impl SectionLayout {
    #[inline]
    pub fn get_runs<'a>(&self, body: &'a [u8]) -> &'a [u8] {
        &body[self.runs.start as usize..self.runs.end as usize]
    }

    #[inline]
    pub fn get_offsets<'a>(&self, body: &'a [u8]) -> MessageOffsets<'a> {
        let offsets = &body[self.offsets.start as usize..self.offsets.end as usize];
        MessageOffsets { offsets: offsets.as_chunks().0, messages_start: self.offsets.end }
    }
}

impl MessageOffsets<'_> {
    /// Returns the message's offset in the body. No message is at the offset of an unknown index.
    #[inline(always)]
    pub fn get_offset(self, index: u32) -> u32 {
        let offset = self.offsets.get(index as usize).copied().map(u32::from_le_bytes);
        offset.unwrap_or(u32::MAX).saturating_add(self.messages_start)
    }
}

/// Calls `visit` with each section, up to the first error.
pub(crate) fn visit_sections(
    body: &[u8],
    mut visit: impl FnMut(DataSection),
) -> Result<(), DecodeError> {
    let mut outer = Reader::new(body);
    let sections_length = outer.read_u32()?;
    outer.read_exact(sections_length as usize)?;
    let mut reader = Reader::with_offset(&body[..outer.get_offset()], 4);
    let message_count = outer.read_u32()?;
    let offsets = read_range(&mut outer, message_count as usize * OFFSET_BYTES)?;
    while !reader.is_empty() {
        let (shard, lane_id) = (ShardId(reader.read_integer()?), reader.read_varint()?);
        let (delivery_count, cost, length) =
            (reader.read_u32()?, reader.read_u32()?, reader.read_u32()?);
        let runs = read_range(&mut reader, length as usize)?;
        let layout = SectionLayout { runs, offsets: offsets.clone() };
        visit(DataSection { shard, lane_id, delivery_count, cost, layout });
    }
    Ok(())
}

fn read_range(reader: &mut Reader<'_>, length: usize) -> Result<Range<u32>, DecodeError> {
    let start = reader.get_offset() as u32;
    reader.read_exact(length)?;
    Ok(start..reader.get_offset() as u32)
}
