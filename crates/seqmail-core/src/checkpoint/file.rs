//! The checkpoint file: a header, then blocks that each end with a checksum of all before them.
//!
//! A block can announce an extent, which follows it and is outside that chain of checksums.

use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::sync::Arc;
use std::vec;

use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

use super::extent::{
    CHECKSUM_BYTES, MAX_PADDING_BYTES, get_min_length, read_extent, validate_extent,
};
use super::migration::{ManifestVersion3, ManifestVersion4};
use super::{Record, RunDescription};
use crate::format::client::{Extent, ExtentSize, SnapshotContent};
use crate::format::codec::Reader;
use crate::format::{DecodeError, decode_value, encode_value};
use crate::io::MAX_FRAME_BYTES;
use crate::placement::{HeldSenders, ShardMap};
use crate::time::WallTime;

const MAGIC: [u8; 8] = *b"SEQMAILC";
/// The version of the blocks, the manifest and the records.
const FILE_VERSION: u32 = 5;

const MANIFEST_BLOCK: u8 = 1;
const RECORDS_BLOCK: u8 = 2;
const END_BLOCK: u8 = 3;
const EXTENT_BLOCK: u8 = 4;
/// The kind and the length.
const BLOCK_HEADER_BYTES: usize = 5;
/// The number of padding bytes before the extent, its length, and its `ExtentSize`.
const EXTENT_BLOCK_BYTES: usize = 16;

/// What a checkpoint says about its run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Random. It ties an interrupted restore to its checkpoint.
    pub checkpoint_id: u64,
    pub created_at: WallTime,
    pub description: RunDescription,
    pub shard_map: ShardMap,
    /// `None` unless the steps were paused.
    #[serde(with = "crate::encoding::arc::option")]
    pub held_senders: Option<Arc<HeldSenders>>,
}

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it is not a checkpoint file")]
    NotCheckpoint,
    #[error("it has format version {0}, and this program reads versions 1 to {FILE_VERSION}")]
    Version(u32),
    #[error("it is truncated in the block at byte {offset}")]
    Truncated { offset: u64 },
    #[error("the block at byte {offset} is damaged: {}", cause.0)]
    Damaged { offset: u64, cause: DecodeError },
}

pub struct CheckpointWriter<W> {
    output: W,
    digest: Digest,
    offset: u64,
}

/// What follows the manifest, in order.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "one exists at a time")]
pub enum Entry {
    Record(Record),
    Extent(Extent),
}

/// Iterates over the records. The file is intact only if the iteration ends without an error.
pub struct CheckpointReader<R> {
    input: R,
    digest: Digest,
    block_offset: u64,
    offset: u64,
    content: Vec<u8>,
    content_offset: usize,
    is_finished: bool,
    checkpoint_id: u64,
    /// What the iterator has yet to return of an extent.
    extent_records: vec::IntoIter<Record>,
}

impl<W: Write> CheckpointWriter<W> {
    pub fn new(output: W, manifest: &Manifest) -> io::Result<Self> {
        let mut writer = Self { output, digest: Digest::new(CrcAlgorithm::Crc64Nvme), offset: 0 };
        writer.write_bytes(&MAGIC)?;
        writer.write_bytes(&FILE_VERSION.to_le_bytes())?;
        writer.write_block(MANIFEST_BLOCK, &encode_value(manifest))?;
        Ok(writer)
    }

    /// `records` are whole, encoded records.
    pub fn write_records(&mut self, records: &[u8]) -> io::Result<()> {
        self.write_block(RECORDS_BLOCK, records)
    }

    pub fn get_output(&mut self) -> &mut W {
        &mut self.output
    }

    /// Marks the file as complete, and returns the output, which the caller flushes.
    pub fn finish(mut self) -> io::Result<W> {
        self.write_block(END_BLOCK, &[])?;
        Ok(self.output)
    }

    fn write_block(&mut self, kind: u8, content: &[u8]) -> io::Result<()> {
        let length = u32::try_from(content.len()).map_err(io::Error::other)?;
        self.write_bytes(&[kind])?;
        self.write_bytes(&length.to_le_bytes())?;
        self.write_bytes(content)?;
        self.offset += CHECKSUM_BYTES as u64;
        self.output.write_all(&self.digest.finalize().to_le_bytes())
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.digest.update(bytes);
        self.offset += bytes.len() as u64;
        self.output.write_all(bytes)
    }
}

impl<W: Write + Seek> CheckpointWriter<W> {
    /// Skips a range for another writer. Its ends are multiples of `alignment`, at most 1 MiB.
    pub fn reserve_extent(&mut self, size: ExtentSize, alignment: u64) -> io::Result<Extent> {
        let block_end =
            self.offset + (BLOCK_HEADER_BYTES + EXTENT_BLOCK_BYTES + CHECKSUM_BYTES) as u64;
        let length = get_min_length(size).next_multiple_of(alignment);
        let length = length.try_into().map_err(io::Error::other)?;
        let extent = Extent { offset: block_end.next_multiple_of(alignment), length, size };
        let fields =
            [(extent.offset - block_end) as u32, length, size.record_bytes, size.state_bytes];
        self.write_block(EXTENT_BLOCK, fields.map(u32::to_le_bytes).as_flattened())?;
        self.offset = self.output.seek(SeekFrom::Start(extent.offset + u64::from(length)))?;
        Ok(extent)
    }
}

/// Returns whether `input` starts like the checkpoint with that id. It reads only a few bytes.
pub fn has_checkpoint_id(input: impl Read, checkpoint_id: u64) -> io::Result<bool> {
    let mut start = Vec::new();
    input.take(64).read_to_end(&mut start)?;
    // The id is the manifest's first field.
    let manifest = start.get(MAGIC.len() + size_of_val(&FILE_VERSION) + BLOCK_HEADER_BYTES..);
    Ok(start.starts_with(&MAGIC)
        && manifest.is_some_and(|manifest| manifest.starts_with(&encode_value(&checkpoint_id))))
}

impl<R: Read + Seek> CheckpointReader<R> {
    /// Like `next`, but returns an extent in place of its records, and does not read it.
    pub fn skip_to_entry(&mut self) -> Result<Option<Entry>, FileError> {
        if self.content_offset == self.content.len() {
            self.input.seek(SeekFrom::Start(self.offset))?;
        }
        let entry = self.read_entry()?;
        if let Some(Entry::Extent(extent)) = entry {
            self.offset = extent.offset + u64::from(extent.length);
        }
        Ok(entry)
    }

    /// See [`read_extent`]. Use it only with [`Self::skip_to_entry`].
    pub fn read_extent(
        &mut self,
        extent: Extent,
        content: SnapshotContent,
    ) -> Result<Vec<Record>, FileError> {
        self.input.seek(SeekFrom::Start(extent.offset))?;
        read_extent(self.checkpoint_id, extent, content, &mut self.input)
    }

    /// Returns the last field of an extent. Use it only with [`Self::skip_to_entry`].
    pub fn read_extent_checksum(&mut self, extent: Extent) -> Result<u64, FileError> {
        let end = extent.offset + u64::from(extent.length);
        self.input.seek(SeekFrom::Start(end - CHECKSUM_BYTES as u64))?;
        let mut checksum = [0; CHECKSUM_BYTES];
        self.input.read_exact(&mut checksum)?;
        Ok(u64::from_le_bytes(checksum))
    }
}

impl<R: Read> CheckpointReader<R> {
    pub fn new(input: R) -> Result<(Self, Manifest), FileError> {
        let digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        let mut reader = Self {
            input,
            digest,
            block_offset: 0,
            offset: 0,
            content: Vec::new(),
            content_offset: 0,
            is_finished: false,
            checkpoint_id: 0,
            extent_records: vec::IntoIter::default(),
        };
        match reader.read_array() {
            Ok(MAGIC) => reader.digest.update(&MAGIC),
            Err(FileError::Io(error)) => return Err(error.into()),
            _ => return Err(FileError::NotCheckpoint),
        }
        let version = reader.read_array()?;
        reader.digest.update(&version);
        let version = u32::from_le_bytes(version);
        if !(1..=FILE_VERSION).contains(&version) {
            return Err(FileError::Version(version));
        }
        if reader.read_block()? != MANIFEST_BLOCK {
            return Err(reader.describe_damage(DecodeError("it is not the manifest")));
        }
        let manifest = match version {
            ..=3 => decode_value::<ManifestVersion3>(&reader.content).map(Manifest::from),
            4 => decode_value::<ManifestVersion4>(&reader.content).map(Manifest::from),
            _ => decode_value(&reader.content),
        };
        let manifest =
            manifest.and_then(Manifest::validate).map_err(|cause| reader.describe_damage(cause))?;
        reader.content.clear();
        reader.checkpoint_id = manifest.checkpoint_id;
        Ok((reader, manifest))
    }

    /// Returns `None` after the last block.
    fn read_record(&mut self) -> Result<Option<Record>, FileError> {
        loop {
            if let Some(record) = self.extent_records.next() {
                return Ok(Some(record));
            }
            let extent = match self.read_entry()? {
                None => return Ok(None),
                Some(Entry::Record(record)) => return Ok(Some(record)),
                Some(Entry::Extent(extent)) => extent,
            };
            let mut padding = Vec::new();
            self.input.by_ref().take(extent.offset - self.offset).read_to_end(&mut padding)?;
            if padding.iter().any(|byte| *byte != 0) {
                return Err(self.describe_damage(DecodeError("its padding is not zero")));
            }
            let content = SnapshotContent::Everything;
            self.extent_records =
                read_extent(self.checkpoint_id, extent, content, &mut self.input)?.into_iter();
            self.offset = extent.offset + u64::from(extent.length);
        }
    }

    fn decode_extent_block(&self) -> Result<Extent, DecodeError> {
        let (&[padding_bytes, length, record_bytes, state_bytes], []) = self.content.as_chunks()
        else {
            return Err(DecodeError("its length is not that of an extent block"));
        };
        let [padding_bytes, length, record_bytes, state_bytes] =
            [padding_bytes, length, record_bytes, state_bytes].map(u32::from_le_bytes);
        if u64::from(padding_bytes) >= MAX_PADDING_BYTES {
            return Err(DecodeError("its padding exceeds the limit"));
        }
        let size = ExtentSize { record_bytes, state_bytes };
        let extent = Extent { offset: self.offset + u64::from(padding_bytes), length, size };
        validate_extent(extent).map(|()| extent)
    }

    /// After an extent, `input` and `offset` are at the start of its padding.
    fn read_entry(&mut self) -> Result<Option<Entry>, FileError> {
        while self.content_offset == self.content.len() {
            match self.read_block()? {
                RECORDS_BLOCK => self.content_offset = 0,
                EXTENT_BLOCK => {
                    self.content_offset = self.content.len();
                    let extent =
                        self.decode_extent_block().map_err(|cause| self.describe_damage(cause))?;
                    return Ok(Some(Entry::Extent(extent)));
                }
                END_BLOCK => {
                    return match self.read_array::<1>() {
                        Ok(_) => Err(self.describe_damage(DecodeError("bytes follow the end"))),
                        Err(FileError::Truncated { .. }) => Ok(None),
                        Err(error) => Err(error),
                    };
                }
                _ => return Err(self.describe_damage(DecodeError("its kind is unknown"))),
            }
        }
        let mut reader = Reader::with_offset(&self.content, self.content_offset);
        let record = Record::read(&mut reader).map_err(|cause| self.describe_damage(cause))?;
        self.content_offset = reader.get_offset();
        Ok(Some(Entry::Record(record)))
    }

    /// Fills `content`, and returns the block's kind.
    fn read_block(&mut self) -> Result<u8, FileError> {
        self.block_offset = self.offset;
        let header: [u8; BLOCK_HEADER_BYTES] = self.read_array()?;
        let [kind, length @ ..] = header;
        let length = u32::from_le_bytes(length);
        if length as usize > MAX_FRAME_BYTES {
            return Err(self.describe_damage(DecodeError("its length exceeds the limit")));
        }
        self.content.clear();
        // The buffer grows with the bytes that exist, whatever length a damaged header claims.
        self.offset +=
            self.input.by_ref().take(length.into()).read_to_end(&mut self.content)? as u64;
        self.digest.update(&header);
        self.digest.update(&self.content);
        if u64::from_le_bytes(self.read_array()?) != self.digest.finalize() {
            return Err(self.describe_damage(DecodeError("its checksum does not match")));
        }
        Ok(kind)
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], FileError> {
        let mut bytes = [0; LENGTH];
        self.input.read_exact(&mut bytes).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => FileError::Truncated { offset: self.block_offset },
            _ => error.into(),
        })?;
        self.offset += LENGTH as u64;
        Ok(bytes)
    }

    fn describe_damage(&self, cause: DecodeError) -> FileError {
        FileError::Damaged { offset: self.block_offset, cause }
    }
}

impl<R: Read> Iterator for CheckpointReader<R> {
    type Item = Result<Record, FileError>;

    fn next(&mut self) -> Option<Self::Item> {
        let item = if self.is_finished { None } else { self.read_record().transpose() };
        self.is_finished = !matches!(item, Some(Ok(_)));
        item
    }
}

impl Manifest {
    fn validate(self) -> Result<Self, DecodeError> {
        let map = &self.shard_map;
        let is_valid =
            map.shard_count > 0 && map.graphs.values().all(|graph| map.is_valid_graph(graph));
        if is_valid { Ok(self) } else { Err(DecodeError("its shard map is inconsistent")) }
    }
}
