//! An append-only log of opaque entries on recycled segment files.
//!
//! One write is one checksummed batch, and one is outstanding at a time. A write never touches a
//! block that recovery needs, so a crash can tear only the newest batch; any other invalid batch is
//! damage. `docs/internals/journal-format.md` has the layout and `journal/design/journal-format.md` the
//! reasons.

mod batch;
mod body;
mod error;
mod high_water_mark;
mod queue;
mod scan;
mod segments;
mod source;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use bytes::Bytes;

pub use self::batch::JournalWrite;
use self::batch::{HEADER_BYTES, Header, ReleaseMark};
pub use self::error::{Damage, JournalError};
pub use self::high_water_mark::HIGH_WATER_MARK_BYTES;
use self::queue::EntryQueue;
use self::scan::Scan;
pub use self::scan::{BatchChain, JournalSummary, summarize_journal};
use self::segments::SegmentAllocator;
pub use self::source::SegmentSource;
use crate::format::FORMAT_VERSION;
pub use crate::id::Lsn;
use crate::id::NodeId;

/// The alignment of every write's offset and length.
pub const BLOCK_BYTES: usize = 4096;
/// The largest write. It bounds the disk thread's buffer.
pub const MAX_WRITE_BYTES: usize = 16 << 20;
/// The largest segment file.
pub const MAX_SEGMENT_BYTES: usize = 1 << 30;

pub struct Journal {
    node_id: NodeId,
    queue: EntryQueue,
    allocator: SegmentAllocator,
    /// The batches from the newest written release mark onward.
    batches: VecDeque<BatchPosition>,
    next_batch_number: u64,
    /// The sum of the sizes of all batches that `batches` has held.
    end_position: u64,
    /// Releases that wait for earlier entries. Both fields ascend.
    pending_releases: VecDeque<PendingRelease>,
    /// The mark in the newest write. It is durable whenever no write is outstanding.
    release: ReleaseMark,
    durable_end: Lsn,
    /// What the outstanding write has taken from `queue`.
    outstanding_bytes: Option<u64>,
    max_write_bytes: usize,
    max_file_bytes: u64,
    has_torn_tail: bool,
}

impl Journal {
    /// Like [`Self::recover_streaming`], with all entries in memory.
    pub fn recover(
        node_id: NodeId,
        segment_bytes: usize,
        source: impl SegmentSource,
    ) -> Result<(Self, Vec<(Lsn, Bytes)>), JournalError> {
        let mut entries = Vec::new();
        let (journal, _) =
            Self::recover_streaming(node_id, segment_bytes, &source, |lsn, entry| {
                entries.push((lsn, entry));
                Ok::<_, JournalError>(())
            })?;
        Ok((journal, entries))
    }

    /// Calls `handle_entry` with the entries from the last durable release mark onward, in order.
    /// An entry inside one batch shares that batch's buffer, so copy what stays in memory.
    ///
    /// `segment_bytes` is the size of files that are created from now on.
    pub fn recover_streaming<E: From<JournalError>>(
        node_id: NodeId,
        segment_bytes: usize,
        source: &impl SegmentSource,
        handle_entry: impl FnMut(Lsn, Bytes) -> Result<(), E>,
    ) -> Result<(Self, BatchChain), E> {
        if !(BLOCK_BYTES..=MAX_SEGMENT_BYTES).contains(&segment_bytes)
            || !segment_bytes.is_multiple_of(BLOCK_BYTES)
        {
            return Err(JournalError::InvalidSegmentBytes(segment_bytes).into());
        }
        let scan = Scan::run(node_id, source, handle_entry)?;
        let segment_blocks = (segment_bytes / BLOCK_BYTES) as u32;
        let mut journal = Self {
            node_id,
            queue: EntryQueue::new(scan.next_lsn),
            allocator: SegmentAllocator::new(scan.segments, segment_blocks, scan.current_segment),
            batches: VecDeque::new(),
            next_batch_number: scan.chain.release.batch_number,
            end_position: 0,
            pending_releases: VecDeque::new(),
            release: scan.chain.release,
            durable_end: scan.next_lsn,
            outstanding_bytes: None,
            max_write_bytes: MAX_WRITE_BYTES,
            max_file_bytes: u64::MAX,
            has_torn_tail: scan.has_torn_tail,
        };
        scan.chain.headers.iter().for_each(|header| journal.record_batch(header));
        Ok((journal, scan.chain))
    }

    /// Queues one entry, the concatenation of `parts`, without copying it. Recovery returns all of
    /// it or none of it, whatever its size.
    pub fn append(&mut self, parts: impl IntoIterator<Item = Bytes>) -> Lsn {
        self.append_with_checksum(parts, None)
    }

    /// Like [`append`](Self::append). `checksum` is the entry's CRC32C, which spares the write a pass
    /// over a long entry.
    pub fn append_with_checksum(
        &mut self,
        parts: impl IntoIterator<Item = Bytes>,
        checksum: Option<u32>,
    ) -> Lsn {
        let lsn = self.get_next_lsn();
        self.queue.push_entry(parts, checksum);
        lsn
    }

    /// Returns what the next [`append`](Self::append) returns.
    pub fn get_next_lsn(&self) -> Lsn {
        self.queue.get_next_lsn()
    }

    /// Entries below the result are fsynced.
    pub fn get_durable_end(&self) -> Lsn {
        self.durable_end
    }

    /// Returns whether recovery dropped a last batch with a bad checksum or an unfinished entry.
    /// Without a high-water mark, corruption of the last batch looks like a crash during its write,
    /// and a destroyed header like no write at all, so even `false` does not exclude a loss.
    pub fn has_torn_tail(&self) -> bool {
        self.has_torn_tail
    }

    /// Gives up the entries below `lsn`, which is at most [`get_next_lsn`](Self::get_next_lsn).
    ///
    /// On disk this takes effect no earlier than every entry appended so far is durable, so those
    /// may replace the released ones. It causes no write of its own.
    pub fn release_before(&mut self, lsn: Lsn) {
        let required_end = self.get_next_lsn();
        assert!(lsn <= required_end, "release of {lsn:?} beyond the end, {required_end:?}");
        if lsn <= self.get_requested_release() {
            return;
        }
        match self.pending_releases.back_mut() {
            Some(pending) if pending.required_end == required_end => pending.lsn = lsn,
            _ => self.pending_releases.push_back(PendingRelease { lsn, required_end }),
        }
    }

    /// Returns the disk space, with padding and queued entries, from the start of the batch that
    /// holds the first unreleased entry. It reflects `release_before` at once.
    pub fn get_retained_bytes(&self) -> u64 {
        self.get_bytes_from(self.get_requested_release())
    }

    /// Returns the same from the batch that holds entry `lsn`, which is not released.
    pub fn get_bytes_from(&self, lsn: Lsn) -> u64 {
        self.queue.get_bytes_from(lsn).unwrap_or_else(|| {
            self.end_position - self.batches[self.find_batch(lsn)].position + self.queue.get_bytes()
        })
    }

    /// Returns the size of what is appended and not yet durable, with 4 bytes of prefix an entry.
    pub fn get_queued_bytes(&self) -> usize {
        (self.queue.get_bytes() + self.outstanding_bytes.unwrap_or(0)) as usize
    }

    /// Limits later writes to `byte_count`, rounded up to a block, and to [`MAX_WRITE_BYTES`].
    pub fn set_max_write_bytes(&mut self, byte_count: usize) {
        self.max_write_bytes = byte_count.clamp(1, MAX_WRITE_BYTES).next_multiple_of(BLOCK_BYTES);
    }

    /// Later writes empty released files while all files together exceed `byte_count`.
    pub fn set_max_file_bytes(&mut self, byte_count: u64) {
        self.max_file_bytes = byte_count;
    }

    /// Returns whether the queued entries fill the next write.
    pub fn is_write_full(&self) -> bool {
        self.queue.get_bytes() >= self.max_write_bytes as u64
    }

    /// Returns whether an entry, or the rest of one, is not part of any write yet.
    pub fn has_unwritten_entry(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Returns the next write, unless one is outstanding or no entry is queued.
    pub fn poll_write(&mut self) -> Option<JournalWrite> {
        if self.outstanding_bytes.is_some() || self.queue.is_empty() {
            return None;
        }
        let (segment_index, segment) = self.allocator.select_segment(self.release.batch_number);
        let free_bytes = (segment.block_count - segment.end_block) as usize * BLOCK_BYTES;
        let first_lsn = self.queue.get_first_lsn();
        let is_continuation = self.queue.is_first_started();
        let queued_bytes = self.queue.get_bytes();
        let body = self.queue.pop_body(free_bytes.min(self.max_write_bytes) - HEADER_BYTES);
        self.outstanding_bytes = Some(queued_bytes - self.queue.get_bytes());
        let header = Header {
            version: FORMAT_VERSION,
            node_id: self.node_id,
            segment: segment_index,
            block: segment.end_block,
            segment_blocks: segment.block_count,
            number: self.next_batch_number,
            release: self.release,
            first_lsn,
            is_continuation,
            body_bytes: body.length as u32,
            body_checksum: 0,
        };
        segment.record_batch(&header);
        self.record_batch(&header);
        // Only the mark before `advance_release` is durable.
        let emptied_segments = (self.allocator)
            .empty_segments(self.release.batch_number, self.max_file_bytes / BLOCK_BYTES as u64);
        self.advance_release();
        let mut write = JournalWrite::new(Header { release: self.release, ..header }, body);
        write.emptied_segments = emptied_segments;
        Some(write)
    }

    /// Reports that the outstanding write is durable.
    pub fn handle_synced(&mut self) {
        self.outstanding_bytes.take().expect("handle_synced requires an outstanding write");
        self.durable_end = self.queue.get_first_lsn();
    }

    fn get_requested_release(&self) -> Lsn {
        self.pending_releases.back().map_or(self.release.lsn, |pending| pending.lsn)
    }

    fn record_batch(&mut self, header: &Header) {
        let start_lsn = header.get_start_lsn();
        // The batches of a dropped, unfinished entry are ahead of the one that reuses its number.
        for batch in self.batches.iter_mut().rev().take_while(|batch| batch.start_lsn > start_lsn) {
            batch.start_lsn = start_lsn;
        }
        self.batches.push_back(BatchPosition { start_lsn, position: self.end_position });
        self.end_position += header.get_batch_bytes() as u64;
        self.next_batch_number += 1;
    }

    /// Applies the releases whose required entries are complete in the newest batch. The mark is in
    /// that batch's header, so it and those entries become durable together.
    fn advance_release(&mut self) {
        while let Some(pending) = self.pending_releases.front()
            && pending.required_end <= self.queue.get_first_lsn()
        {
            self.release.lsn = pending.lsn;
            self.pending_releases.pop_front();
        }
        self.batches.drain(..self.find_batch(self.release.lsn));
        self.release.batch_number = self.next_batch_number - self.batches.len() as u64;
    }

    /// Returns the index in `batches` of the last batch before which entry `lsn` does not start.
    fn find_batch(&self, lsn: Lsn) -> usize {
        self.batches.partition_point(|batch| batch.start_lsn <= lsn) - 1
    }
}

struct BatchPosition {
    /// No entry from this one onward starts in an earlier batch.
    start_lsn: Lsn,
    position: u64,
}

struct PendingRelease {
    lsn: Lsn,
    /// The release waits for the entries below this.
    required_end: Lsn,
}
