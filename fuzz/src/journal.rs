//! Journal files in memory, and the target for their framing.

use arbitrary::Arbitrary;
use bytes::Bytes;
use crc_fast::crc32_iscsi;
use seqmail_core::id::NodeId;
use seqmail_core::journal::{BLOCK_BYTES, Journal, JournalWrite, Lsn, summarize_journal};

use crate::parse_input;
use crate::workload::build_limits;

// The fields of a batch header that `docs/internals/journal-format.md` describes.
const BODY_LENGTH_OFFSET: usize = 64;
const BODY_CHECKSUM_OFFSET: usize = 68;
const HEADER_CHECKSUM_OFFSET: usize = 72;
const HEADER_BYTES: usize = 76;

const NODE_ID: NodeId = NodeId(1);

#[derive(Arbitrary, Debug)]
enum Step {
    Append {
        length: u16,
    },
    Release {
        retained_count: u8,
    },
    /// Sets a byte near the start of a block, and makes the block's checksums valid again.
    SetByte {
        block: u8,
        offset: u8,
        value: u8,
        should_repair: bool,
    },
    CopyBlock {
        source: u8,
        destination: u8,
    },
    Recover,
    /// Sets a byte of the high-water mark, makes its checksum valid again, and truncates it.
    CheckMark {
        offset: u8,
        value: u8,
        length: u8,
    },
}

/// After any damage, recovery fails or returns a journal that works.
pub fn fuzz_journal_files(input: &[u8]) {
    let mut disk = Disk::default();
    let (mut journal, _) = disk.recover(NODE_ID).expect("an empty disk recovers");
    for step in parse_input(input).into_iter().chain([Step::Recover]) {
        match step {
            Step::Append { length } => {
                journal.append([vec![1; usize::from(length) / 4].into()]);
                disk.write_all(&mut journal);
            }
            Step::Release { retained_count } => {
                let end = journal.get_next_lsn().0;
                journal.release_before(Lsn(end.saturating_sub(u64::from(retained_count % 4))));
            }
            Step::SetByte { block, offset, value, should_repair } => {
                let Some(bytes) = disk.get_bytes_from(block) else { continue };
                bytes[usize::from(offset) % (HEADER_BYTES + 8)] = value;
                if should_repair {
                    repair_checksums(bytes);
                }
            }
            Step::CopyBlock { source, destination } => {
                let Some(bytes) = disk.get_bytes_from(source) else { continue };
                let block = bytes[..BLOCK_BYTES].to_vec();
                let bytes = disk.get_bytes_from(destination).expect("the disk has a block");
                bytes[..BLOCK_BYTES].copy_from_slice(&block);
            }
            Step::CheckMark { offset, value, length } => {
                let mut mark = disk.high_water_mark.clone();
                let Some((fields, checksum)) = mark.split_last_chunk_mut() else { continue };
                fields[usize::from(offset) % fields.len()] = value;
                *checksum = crc32_iscsi(fields).to_le_bytes();
                mark.truncate(length.into());
                let _ = summarize_journal(NODE_ID, (disk.read_files(), mark));
            }
            Step::Recover => {
                let summary = summarize_journal(NODE_ID, disk.read_files()).ok();
                let recovered = disk.recover(NODE_ID);
                let entry_count = recovered.as_ref().map(|(_, entries)| entries.len());
                assert_eq!(summary.map(|summary| summary.entry_count), entry_count);
                let Some(recovered) = recovered else { return };
                journal = recovered.0;
            }
        }
        journal.get_retained_bytes();
    }
}

#[derive(Default)]
pub struct Disk {
    files: Vec<Vec<u8>>,
    high_water_mark: Vec<u8>,
}

impl Disk {
    pub fn read_files(&self) -> Vec<Bytes> {
        self.files.iter().cloned().map(Bytes::from).collect()
    }

    pub fn write(&mut self, write: &JournalWrite) {
        if write.segment as usize == self.files.len() {
            self.files.push(vec![0; build_limits().journal_segment_bytes]);
        }
        write.encode_into(&mut self.files[write.segment as usize][write.offset as usize..]);
        self.high_water_mark = write.encode_high_water_mark().to_vec();
    }

    /// Returns a disk with valid checksums that holds the edited entries.
    pub fn rewrite_entries(self, node_id: NodeId, mut edit: impl FnMut(Bytes) -> Bytes) -> Self {
        let (_, entries) = self.recover(node_id).expect("a node's own files are intact");
        let mut disk = Self::default();
        let (mut journal, _) = disk.recover(node_id).expect("an empty disk recovers");
        for (_, entry) in entries {
            journal.append([edit(entry)]);
        }
        disk.write_all(&mut journal);
        disk
    }

    fn recover(&self, node_id: NodeId) -> Option<(Journal, Vec<(Lsn, Bytes)>)> {
        Journal::recover(node_id, build_limits().journal_segment_bytes, self.read_files()).ok()
    }

    fn write_all(&mut self, journal: &mut Journal) {
        while let Some(write) = journal.poll_write() {
            self.write(&write);
            journal.handle_synced();
        }
    }

    /// Returns the rest of the file from `block`, which counts through all files and wraps.
    fn get_bytes_from(&mut self, block: u8) -> Option<&mut [u8]> {
        let file_bytes = self.files.first()?.len();
        let offset = usize::from(block) * BLOCK_BYTES % (file_bytes * self.files.len());
        Some(&mut self.files[offset / file_bytes][offset % file_bytes..])
    }
}

fn repair_checksums(batch: &mut [u8]) {
    let length = batch[BODY_LENGTH_OFFSET..].first_chunk().expect("a block holds a header");
    if let Some(body) = batch[HEADER_BYTES..].get(..u32::from_le_bytes(*length) as usize) {
        let checksum = crc32_iscsi(body).to_le_bytes();
        batch[BODY_CHECKSUM_OFFSET..HEADER_CHECKSUM_OFFSET].copy_from_slice(&checksum);
    }
    let checksum = crc32_iscsi(&batch[..HEADER_CHECKSUM_OFFSET]).to_le_bytes();
    batch[HEADER_CHECKSUM_OFFSET..HEADER_BYTES].copy_from_slice(&checksum);
}
