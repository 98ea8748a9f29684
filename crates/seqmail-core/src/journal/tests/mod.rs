//! Tests of the journal against in-memory segment files.

mod crashes;
mod damage;
mod padding;
mod writing;

use bytes::Bytes;
use proptest::test_runner::{Config, RngSeed};

use super::{BLOCK_BYTES, Journal, JournalError, JournalWrite, Lsn};
use crate::id::NodeId;

const NODE_ID: NodeId = NodeId(7);
const SECTOR_BYTES: usize = 512;

type Entries = Vec<(Lsn, Bytes)>;

/// Segment files in memory.
#[derive(Clone)]
struct MemoryDisk {
    files: Vec<Vec<u8>>,
    segment_bytes: usize,
}

impl MemoryDisk {
    /// Returns an empty disk and its journal.
    fn create(segment_blocks: usize) -> (Self, Journal) {
        let disk = Self { files: Vec::new(), segment_bytes: segment_blocks * BLOCK_BYTES };
        let (journal, _) = disk.recover().unwrap();
        (disk, journal)
    }

    fn read_files(&self) -> Vec<Bytes> {
        self.files.iter().map(|file| Bytes::copy_from_slice(file)).collect()
    }

    fn recover(&self) -> Result<(Journal, Entries), JournalError> {
        Journal::recover(NODE_ID, self.segment_bytes, self.read_files())
    }

    fn recover_entries(&self) -> Result<Entries, JournalError> {
        self.recover().map(|(_, entries)| entries)
    }

    /// Stores the sectors of `write` for whose index `is_stored` holds. Index `32 + i` also decides
    /// whether file `i` is emptied.
    fn store_sectors(&mut self, write: &JournalWrite, is_stored: impl Fn(usize) -> bool) {
        if write.segment as usize == self.files.len() {
            self.files.push(vec![0; self.segment_bytes]);
        }
        if write.offset == 0
            && self.files[write.segment as usize].len() != write.get_segment_bytes()
        {
            self.files[write.segment as usize] = vec![0; write.get_segment_bytes()];
        }
        for index in write.emptied_segments.iter().filter(|index| is_stored(32 + **index as usize))
        {
            self.files[*index as usize] = vec![0; BLOCK_BYTES];
        }
        let mut buffer = vec![0xee; write.get_length()];
        write.encode_into(&mut buffer);
        let file = &mut self.files[write.segment as usize];
        let destination = &mut file[write.offset as usize..][..buffer.len()];
        let sectors = destination.chunks_mut(SECTOR_BYTES).zip(buffer.chunks(SECTOR_BYTES));
        for (index, (sector, content)) in sectors.enumerate() {
            if is_stored(index) {
                sector.copy_from_slice(content);
            }
        }
    }

    fn complete_write(&mut self, journal: &mut Journal, write: &JournalWrite) {
        self.store_sectors(write, |_| true);
        journal.handle_synced();
    }

    /// Makes everything durable and returns the writes.
    fn sync_journal(&mut self, journal: &mut Journal) -> Vec<JournalWrite> {
        let mut writes = Vec::new();
        while let Some(write) = journal.poll_write() {
            self.complete_write(journal, &write);
            writes.push(write);
        }
        writes
    }

    fn commit_entry(&mut self, journal: &mut Journal, entry: Bytes) -> (Lsn, Bytes) {
        let lsn = journal.append([entry.clone()]);
        self.sync_journal(journal);
        (lsn, entry)
    }
}

/// Returns `length` nonzero bytes that depend on `seed` and on their offset.
fn build_entry(seed: u8, length: usize) -> Bytes {
    (0..length).map(|offset| ((offset + usize::from(seed)) % 251) as u8 + 1).collect()
}

fn build_proptest_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
