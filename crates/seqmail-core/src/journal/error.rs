//! Why a journal cannot be recovered.

use super::{BLOCK_BYTES, MAX_SEGMENT_BYTES};
use crate::format::FORMAT_VERSION;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JournalError {
    /// Durable entries may be lost. The node must not continue under the same `NodeId`.
    #[error("the journal is damaged: {0}")]
    Damaged(Damage),
    /// The files are intact; run the version of seqmail that wrote them.
    #[error(
        "journal segment {segment} has format version {version}, but this program reads versions \
         up to {FORMAT_VERSION}"
    )]
    UnsupportedVersion { segment: u32, version: u32 },
    #[error(
        "journal_segment_bytes is {0}, but must be a multiple of {BLOCK_BYTES} from {BLOCK_BYTES} \
         to {MAX_SEGMENT_BYTES}"
    )]
    InvalidSegmentBytes(usize),
    /// An I/O error, which proves no damage. The message names the path.
    #[error("{0}")]
    Unreadable(String),
}

impl JournalError {
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged(_))
    }
}

impl From<Damage> for JournalError {
    fn from(damage: Damage) -> Self {
        Self::Damaged(damage)
    }
}

/// A state of the files that no crash can produce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("segment {segment} is missing or empty")]
    MissingSegment { segment: u32 },
    #[error("segment {segment} is truncated to {length} bytes")]
    TruncatedSegment { segment: u32, length: u64 },
    #[error("segment {segment} was written by another node or under another file name")]
    ForeignSegment { segment: u32 },
    #[error("batch {number} at offset {offset} of segment {segment} is corrupt")]
    CorruptBatch { number: u64, segment: u32, offset: u64 },
    #[error(
        "batch {number} is missing; the next valid header is at offset {offset} of segment \
         {segment}"
    )]
    MissingBatch { number: u64, segment: u32, offset: u64 },
    #[error("batches {first_number} to {last_number} were durable and are missing")]
    LostBatches { first_number: u64, last_number: u64 },
    #[error("two valid batches have the number {number}")]
    DuplicateBatch { number: u64 },
}
