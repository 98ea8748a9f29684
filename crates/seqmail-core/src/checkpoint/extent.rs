//! Extents: the ranges of a checkpoint file that nodes write and read in parallel.
//!
//! Large states follow the records and have their own checksum, so a restore can audit and route
//! the records without reading them. Both checksums cover the checkpoint's id and the extent's offset.

use std::io::{self, ErrorKind, Read, Write};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};

use super::{ActorRecord, FileError, Record, decode_records};
use crate::config::MAX_STATE_BYTES;
use crate::format::client::{Extent, ExtentSize, SnapshotContent};
use crate::format::codec::Reader;
use crate::format::{DecodeError, append_value, encode_value};
use crate::id::CLIENT_GROUP;
use crate::io::MAX_FRAME_BYTES;

/// A smaller state stays in its record.
const MIN_DETACHED_STATE_BYTES: usize = 1 << 10;
/// Bounds the padding before and in an extent.
pub(super) const MAX_PADDING_BYTES: u64 = 1 << 20;
pub(super) const CHECKSUM_BYTES: usize = 8;

/// What a node writes. It shares the states with the snapshot.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExtentContent {
    records: Vec<u8>,
    record_count: u32,
    /// For each of `states`, the index of its record and its length.
    state_index: Vec<(u32, u32)>,
    states: Vec<Bytes>,
    state_bytes: usize,
}

impl ExtentContent {
    pub fn add_record(&mut self, record: &Record) {
        match record {
            // An audit needs the name in a client's state.
            Record::Actor(actor @ ActorRecord { state: Some(state), .. })
                if state.len() >= MIN_DETACHED_STATE_BYTES && actor.id.group != CLIENT_GROUP =>
            {
                let actor = ActorRecord { state: Some(Bytes::new()), ..actor.clone() };
                append_value(&mut self.records, &Record::Actor(actor));
                self.state_index.push((self.record_count, state.len() as u32));
                self.states.push(state.clone());
                self.state_bytes += state.len();
            }
            _ => append_value(&mut self.records, record),
        }
        self.record_count += 1;
    }

    pub fn get_record_bytes(&self) -> usize {
        self.records.len()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.records.len() + self.state_bytes
    }

    pub fn get_size(&self) -> ExtentSize {
        let record_bytes = encode_value(&self.state_index).len() + self.records.len();
        ExtentSize { record_bytes: record_bytes as u32, state_bytes: self.state_bytes as u32 }
    }

    /// `extent` must be valid, and have this size. Returns its last checksum.
    pub fn write(
        &self,
        checkpoint_id: u64,
        extent: Extent,
        output: &mut impl Write,
    ) -> io::Result<u64> {
        let mut digest = start_digest(checkpoint_id, extent);
        let mut write_section = |parts: &[&[u8]]| {
            for part in parts {
                digest.update(part);
                output.write_all(part)?;
            }
            output.write_all(&digest.finalize().to_le_bytes()).map(|()| digest.finalize())
        };
        write_section(&[&encode_value(&self.state_index), &self.records])?;
        let padding = vec![0; (u64::from(extent.length) - get_min_length(extent.size)) as usize];
        let states = self.states.iter().map(|state| &state[..]);
        write_section(&states.chain([&padding[..]]).collect::<Vec<_>>())
    }
}

pub(super) fn get_min_length(size: ExtentSize) -> u64 {
    u64::from(size.record_bytes) + u64::from(size.state_bytes) + 2 * CHECKSUM_BYTES as u64
}

pub(crate) fn validate_extent(extent: Extent) -> Result<(), DecodeError> {
    let padding_bytes = u64::from(extent.length).checked_sub(get_min_length(extent.size));
    let is_valid = padding_bytes.is_some_and(|byte_count| byte_count < MAX_PADDING_BYTES)
        && extent.length as usize <= MAX_FRAME_BYTES
        && extent.offset < 1 << 62;
    is_valid.then_some(()).ok_or(DecodeError("an extent has an invalid length or offset"))
}

/// Reads `extent` from `input`, which is at its offset. With `SnapshotContent::Counters`, large
/// states are not read, and are empty.
pub fn read_extent(
    checkpoint_id: u64,
    extent: Extent,
    content: SnapshotContent,
    input: &mut impl Read,
) -> Result<Vec<Record>, FileError> {
    let offset = extent.offset;
    let describe = |cause| FileError::Damaged { offset, cause };
    validate_extent(extent).map_err(describe)?;
    let mut digest = start_digest(checkpoint_id, extent);
    let mut read_section = |length: usize| {
        let mut bytes = vec![0; length + CHECKSUM_BYTES];
        input.read_exact(&mut bytes).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => FileError::Truncated { offset },
            _ => error.into(),
        })?;
        digest.update(&bytes[..length]);
        if bytes[length..] != digest.finalize().to_le_bytes() {
            return Err(describe(DecodeError("its checksum does not match")));
        }
        Ok(Bytes::from(bytes).slice(..length))
    };
    let record_bytes = extent.size.record_bytes as usize;
    let section = read_section(record_bytes)?;
    let mut reader = Reader::new(&section);
    let state_index: Vec<(u32, u32)> = reader.read_value().map_err(describe)?;
    let records = decode_records(reader.get_remainder()).collect::<Result<Vec<_>, _>>();
    let mut records = records.map_err(describe)?;
    if content == SnapshotContent::Everything {
        let mut states = read_section(extent.length as usize - record_bytes - 2 * CHECKSUM_BYTES)?;
        states.truncate(extent.size.state_bytes as usize);
        for (index, length) in state_index {
            match records.get_mut(index as usize) {
                Some(Record::Actor(ActorRecord { state: Some(state), .. }))
                    if state.is_empty() && length as usize <= states.len().min(MAX_STATE_BYTES) =>
                {
                    *state = states.split_to(length as usize);
                }
                _ => return Err(describe(DecodeError("a state does not fit its record"))),
            }
        }
    }
    Ok(records)
}

fn start_digest(checkpoint_id: u64, extent: Extent) -> Digest {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(&checkpoint_id.to_le_bytes());
    digest.update(&extent.offset.to_le_bytes());
    digest
}
