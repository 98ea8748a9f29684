//! The checkpoint file: a header, then blocks that each end with a checksum of all before them.

use std::io::{self, ErrorKind, Read, Write};

use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

use super::migration::ManifestVersion3;
use super::{Record, RunDescription};
use crate::format::codec::Reader;
use crate::format::{DecodeError, decode_value, encode_value};
use crate::io::MAX_FRAME_BYTES;
use crate::placement::ShardMap;
use crate::time::WallTime;

const MAGIC: [u8; 8] = *b"SEQMAILC";
/// The version of the blocks, the manifest and the records.
const FILE_VERSION: u32 = 4;

const MANIFEST_BLOCK: u8 = 1;
const RECORDS_BLOCK: u8 = 2;
const END_BLOCK: u8 = 3;

/// What a checkpoint says about its run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Random. It ties an interrupted restore to its checkpoint.
    pub checkpoint_id: u64,
    pub created_at: WallTime,
    pub description: RunDescription,
    pub shard_map: ShardMap,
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
}

impl<W: Write> CheckpointWriter<W> {
    pub fn new(output: W, manifest: &Manifest) -> io::Result<Self> {
        let mut writer = Self { output, digest: Digest::new(CrcAlgorithm::Crc64Nvme) };
        writer.write_bytes(&MAGIC)?;
        writer.write_bytes(&FILE_VERSION.to_le_bytes())?;
        writer.write_block(MANIFEST_BLOCK, &encode_value(manifest))?;
        Ok(writer)
    }

    /// `records` are whole, encoded records.
    pub fn write_records(&mut self, records: &[u8]) -> io::Result<()> {
        self.write_block(RECORDS_BLOCK, records)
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
        self.output.write_all(&self.digest.finalize().to_le_bytes())
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.digest.update(bytes);
        self.output.write_all(bytes)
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
            _ => decode_value(&reader.content),
        };
        let manifest =
            manifest.and_then(Manifest::validate).map_err(|cause| reader.describe_damage(cause))?;
        reader.content.clear();
        Ok((reader, manifest))
    }

    /// Returns `None` after the last block.
    fn read_record(&mut self) -> Result<Option<Record>, FileError> {
        while self.content_offset == self.content.len() {
            match self.read_block()? {
                RECORDS_BLOCK => self.content_offset = 0,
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
        Ok(Some(record))
    }

    /// Fills `content`, and returns the block's kind.
    fn read_block(&mut self) -> Result<u8, FileError> {
        self.block_offset = self.offset;
        let header: [u8; 5] = self.read_array()?;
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
