//! The body of a data message: the length of its sections, the sections, then the messages.
//!
//! A section is a header and its deliveries. A delivery is a tag and the offset of its message, so
//! a multicast payload crosses each link once. The headers let a receiver set the deliveries aside
//! without reading them.

use bytes::Bytes;

use super::DecodeError;
use super::codec::{Reader, Writer};
use super::peer::LaneId;
use super::tag::{DeliveryTag, TagCodec};
use crate::id::ShardId;

/// One lane's part of a data message.
pub(crate) struct DataSection {
    pub shard: ShardId,
    pub lane_id: LaneId,
    pub delivery_count: u32,
    /// What the deliveries are charged against the lane's window.
    pub cost: u32,
    pub deliveries: Bytes,
    /// All messages of the data message.
    pub messages: Bytes,
}

/// The fields of a section that are known only at its end.
pub(crate) struct SectionStart(usize);

pub(crate) fn start_sections(data: &mut Vec<u8>) {
    data.extend_from_slice(&[0; 4]);
}

/// The messages must follow.
pub(crate) fn finish_sections(data: &mut [u8]) {
    let (length, sections) = data.split_at_mut(4);
    length.copy_from_slice(&(sections.len() as u32).to_le_bytes());
}

pub(crate) fn start_section(data: &mut Vec<u8>, shard: ShardId, lane_id: LaneId) -> SectionStart {
    data.write_varint(shard.0.into());
    data.write_varint(lane_id);
    data.extend_from_slice(&[0; 12]);
    SectionStart(data.len())
}

/// `tags` starts anew with each section.
#[inline(always)]
pub(crate) fn write_delivery(
    data: &mut Vec<u8>,
    tags: &mut TagCodec,
    tag: DeliveryTag,
    offset: u32,
) {
    tags.write_tag(data, tag);
    data.extend_from_slice(&offset.to_le_bytes());
}

/// Returns the tag and the offset of its message.
#[inline(always)]
pub(crate) fn read_delivery(
    reader: &mut Reader<'_>,
    tags: &mut TagCodec,
) -> Result<(DeliveryTag, u32), DecodeError> {
    Ok((tags.read_tag(reader)?, reader.read_u32()?))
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

pub(crate) fn read_sections(data: &Bytes) -> Result<Vec<DataSection>, DecodeError> {
    let mut outer = Reader::new(data);
    let length = outer.read_u32()?;
    let mut reader = Reader::new(outer.read_exact(length as usize)?);
    let messages = data.slice(outer.get_offset()..);
    let mut sections = Vec::new();
    while !reader.is_empty() {
        let (shard, lane_id) = (ShardId(reader.read_integer()?), reader.read_varint()?);
        let (delivery_count, cost, length) =
            (reader.read_u32()?, reader.read_u32()?, reader.read_u32()?);
        let deliveries = data.slice_ref(reader.read_exact(length as usize)?);
        sections.push(DataSection {
            shard,
            lane_id,
            delivery_count,
            cost,
            deliveries,
            messages: messages.clone(),
        });
    }
    Ok(sections)
}
