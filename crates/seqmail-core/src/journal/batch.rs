//! The encoding of one batch, which is one write. See `docs/internals/journal-format.md`.

use std::fmt;
use std::io::IoSlice;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi;

use super::body::{Body, BodyEncoder, compute_body_checksum};
use super::high_water_mark::{HIGH_WATER_MARK_BYTES, encode_mark};
use super::{BLOCK_BYTES, Lsn, MAX_WRITE_BYTES};
use crate::id::NodeId;

pub(super) const HEADER_BYTES: usize = 76;

const MAGIC: [u8; 4] = *b"SQMJ";
const HEADER_CHECKSUM_OFFSET: usize = HEADER_BYTES - 4;

/// One batch to write at `offset` of file `segment`, followed by `fdatasync`.
pub struct JournalWrite {
    /// If `offset` is 0 and the file is missing or does not have [`Self::get_segment_bytes`] bytes,
    /// first create or replace it atomically, with that many zeros.
    pub segment: u32,
    /// A multiple of [`BLOCK_BYTES`]. The write ends inside the file.
    pub offset: u64,
    /// Files that recovery does not need. Replace each atomically with one block of zeros, at any
    /// time before the next write to it, or never.
    pub emptied_segments: Vec<u32>,
    header: Header,
    body: Body,
}

impl JournalWrite {
    pub fn get_segment_bytes(&self) -> usize {
        self.header.segment_blocks as usize * BLOCK_BYTES
    }

    /// Returns a multiple of [`BLOCK_BYTES`], at most [`MAX_WRITE_BYTES`].
    pub fn get_length(&self) -> usize {
        self.header.get_batch_bytes()
    }

    /// Overwrites the first [`get_length`](Self::get_length) bytes of `buffer` with the batch.
    pub fn encode_into(&self, buffer: &mut [u8]) {
        self.encode(buffer, false);
    }

    /// Returns the batch as slices of `buffer` and of its long entries, which are not copied.
    /// `buffer` has at least [`get_length`](Self::get_length) bytes. If its address is a multiple of
    /// 512, so are the address and length of each slice.
    pub fn encode_slices<'a>(&'a self, buffer: &'a mut [u8]) -> Vec<IoSlice<'a>> {
        let (length, borrowed) = self.encode(buffer, true);
        let (mut slices, mut start) = (Vec::with_capacity(2 * borrowed.len() + 1), 0);
        for (end, sectors) in borrowed {
            slices.extend([&buffer[start..end], sectors].map(IoSlice::new));
            start = end;
        }
        slices.push(IoSlice::new(&buffer[start..length]));
        slices
    }

    /// Returns what may replace the high-water mark once this write is durable.
    pub fn encode_high_water_mark(&self) -> [u8; HIGH_WATER_MARK_BYTES] {
        encode_mark(&self.header)
    }

    pub(super) fn new(header: Header, body: Body) -> Self {
        Self {
            segment: header.segment,
            offset: header.get_offset(),
            emptied_segments: Vec::new(),
            header,
            body,
        }
    }

    /// Returns the length of the result in `buffer`, and the sectors to insert into it.
    fn encode(&self, buffer: &mut [u8], can_borrow: bool) -> (usize, Vec<(usize, &[u8])>) {
        let mut encoder = BodyEncoder::new(buffer, HEADER_BYTES, can_borrow);
        let body_checksum = encoder.encode_body(&self.body);
        let BodyEncoder { end, borrowed, .. } = encoder;
        let borrowed_bytes: usize = borrowed.iter().map(|(_, sectors)| sectors.len()).sum();
        assert_eq!(end + borrowed_bytes, HEADER_BYTES + self.body.length, "wrong batch length");
        let length = self.get_length() - borrowed_bytes;
        buffer[end..length].fill(0);
        Header { body_checksum, ..self.header }.encode_into(buffer);
        (length, borrowed)
    }
}

impl fmt::Debug for JournalWrite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("JournalWrite").field(&self.header).finish()
    }
}

/// Where recovery starts.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ReleaseMark {
    /// The first entry to recover.
    pub lsn: Lsn,
    /// The batch in which that entry starts, or an earlier one.
    pub batch_number: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub version: u32,
    /// With `segment` and `block`, tells a header from a copy of one inside an entry.
    pub node_id: NodeId,
    pub segment: u32,
    pub block: u32,
    /// The size of the file, which exposes a truncation.
    pub segment_blocks: u32,
    pub number: u64,
    pub release: ReleaseMark,
    /// The entry to which the first fragment belongs.
    pub first_lsn: Lsn,
    /// Whether that entry started in an earlier batch.
    pub is_continuation: bool,
    pub body_bytes: u32,
    pub body_checksum: u32,
}

impl Header {
    /// Returns the header at the start of `block` if its magic number and checksum are valid.
    /// In another format version, only `version` and `node_id` are meaningful.
    pub fn decode(block: &[u8]) -> Option<Self> {
        let (covered, mut checksum) = block.get(..HEADER_BYTES)?.split_at(HEADER_CHECKSUM_OFFSET);
        let mut fields = covered.strip_prefix(&MAGIC)?;
        (checksum.get_u32_le() == crc32_iscsi(covered)).then(|| Self {
            version: fields.get_u32_le(),
            node_id: NodeId(fields.get_u64_le()),
            number: fields.get_u64_le(),
            first_lsn: Lsn(fields.get_u64_le()),
            release: ReleaseMark {
                lsn: Lsn(fields.get_u64_le()),
                batch_number: fields.get_u64_le(),
            },
            segment: fields.get_u32_le(),
            block: fields.get_u32_le(),
            segment_blocks: fields.get_u32_le(),
            is_continuation: fields.get_u32_le() != 0,
            body_bytes: fields.get_u32_le(),
            body_checksum: fields.get_u32_le(),
        })
    }

    pub fn encode_into(&self, buffer: &mut [u8]) {
        let (covered, mut checksum) = buffer[..HEADER_BYTES].split_at_mut(HEADER_CHECKSUM_OFFSET);
        let mut fields = &mut *covered;
        fields.put_slice(&MAGIC);
        fields.put_u32_le(self.version);
        fields.put_u64_le(self.node_id.0);
        fields.put_u64_le(self.number);
        fields.put_u64_le(self.first_lsn.0);
        fields.put_u64_le(self.release.lsn.0);
        fields.put_u64_le(self.release.batch_number);
        fields.put_u32_le(self.segment);
        fields.put_u32_le(self.block);
        fields.put_u32_le(self.segment_blocks);
        fields.put_u32_le(self.is_continuation.into());
        fields.put_u32_le(self.body_bytes);
        fields.put_u32_le(self.body_checksum);
        checksum.put_u32_le(crc32_iscsi(covered));
    }

    /// Returns whether the fields are in range, so that arithmetic on them cannot overflow.
    pub fn is_consistent(&self) -> bool {
        self.get_batch_bytes() <= MAX_WRITE_BYTES
            && self.get_end_block() <= self.segment_blocks.into()
            && self.release.batch_number <= self.number
            && self.number.max(self.first_lsn.0) < 1 << 63
    }

    pub fn get_offset(&self) -> u64 {
        u64::from(self.block) * BLOCK_BYTES as u64
    }

    /// Returns the size on disk, with header and padding.
    pub fn get_batch_bytes(&self) -> usize {
        (HEADER_BYTES + self.body_bytes as usize).next_multiple_of(BLOCK_BYTES)
    }

    pub fn get_end_block(&self) -> u64 {
        u64::from(self.block) + (self.get_batch_bytes() / BLOCK_BYTES) as u64
    }

    /// Returns the lowest entry that does not start before this batch.
    pub fn get_start_lsn(&self) -> Lsn {
        Lsn(self.first_lsn.0 + u64::from(self.is_continuation))
    }

    /// Returns where the body is in its file.
    pub fn get_body_range(&self) -> Range<usize> {
        let start = self.get_offset() as usize + HEADER_BYTES;
        start..start + self.body_bytes as usize
    }

    pub fn is_valid_body(&self, body: &Bytes) -> bool {
        compute_body_checksum(body) == Some(self.body_checksum)
    }
}
