//! States of the files that no crash can produce.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::format::FORMAT_VERSION;
use crate::journal::batch::{HEADER_BYTES, Header};
use crate::journal::{Damage, summarize_journal};

proptest! {
    #![proptest_config(build_proptest_config(2000))]

    /// Every batch of a recycled journal is a candidate: stale, first, middle and last.
    #[test]
    fn a_bit_flip_is_damage_exactly_in_a_needed_batch_before_the_last(
        lengths in vec(0..9000_usize, 2..24),
        kept_count in 0..8_u64,
        (batch_index, byte_index, is_in_header, bit) in (any::<Index>(), any::<Index>(), any::<bool>(), 0..8_u8),
    ) {
        let (mut disk, mut journal) = MemoryDisk::create(4);
        let mut disk_before_last_write = disk.clone();
        for (index, &length) in lengths.iter().enumerate() {
            journal.append([build_entry(index as u8, length)]);
            journal.release_before(Lsn((index as u64).saturating_sub(kept_count)));
            while let Some(write) = journal.poll_write() {
                disk_before_last_write = disk.clone();
                disk.complete_write(&mut journal, &write);
            }
        }
        let intact_entries = disk.recover_entries();
        let headers = list_headers(&disk);
        let (head, header) = (headers.last().unwrap(), batch_index.get(&headers));
        let length = HEADER_BYTES + if is_in_header { 0 } else { header.body_bytes as usize };
        let offset = header.get_offset() as usize + byte_index.index(length);
        disk.files[header.segment as usize][offset] ^= 1_u8 << bit;

        let result = disk.recover_entries();
        if header.number == head.number {
            prop_assert!(result == disk_before_last_write.recover_entries());
        } else if header.number < head.release.batch_number {
            prop_assert!(result == intact_entries);
        } else {
            let Err(JournalError::Damaged(
                Damage::CorruptBatch { number, .. } | Damage::MissingBatch { number, .. },
            )) = result else {
                panic!("the flip in batch {} is not reported", header.number);
            };
            prop_assert_eq!(number, header.number);
        }
    }

    /// Fuzzes the decoder behind its checksums, which random bytes would never pass.
    #[test]
    fn a_journal_that_recovers_from_arbitrary_fields_stays_writable(
        mutations in vec((any::<Index>(), 4..HEADER_BYTES + 8, prop_oneof![0..8_u8, any::<u8>()]), 1..4),
    ) {
        let mut disk = build_disk(&[10, 5000, 0, 9000, 10, 10]);
        let headers = list_headers(&disk);
        for (batch_index, offset, value) in mutations {
            let header = batch_index.get(&headers);
            let batch = &mut disk.files[header.segment as usize][header.get_offset() as usize..];
            batch[offset] = value;
            repair_checksums(batch);
        }
        let summary = summarize_journal(NODE_ID, disk.read_files());
        match disk.recover() {
            Ok((mut journal, mut entries)) => {
                prop_assert_eq!(summary.unwrap().entry_count, entries.len());
                entries.push(disk.commit_entry(&mut journal, build_entry(0, 10)));
                // Reusing a segment can expose a contradiction, but never returns other entries.
                match disk.recover_entries() {
                    Ok(recovered_entries) => prop_assert!(recovered_entries == entries),
                    Err(error) => prop_assert!(error.is_damage()),
                }
            }
            Err(error) => prop_assert_eq!(summary, Err(error)),
        }
    }
}

#[test]
fn damage_names_the_segment_and_offset() {
    let mut disk = build_disk(&[10; 8]);
    disk.files[1][BLOCK_BYTES + HEADER_BYTES] ^= 1;
    assert_damage(&disk, Damage::CorruptBatch { number: 5, segment: 1, offset: 4096 });
    disk.files[1][BLOCK_BYTES] ^= 1;
    assert_damage(&disk, Damage::MissingBatch { number: 5, segment: 1, offset: 8192 });
}

#[test]
fn a_bad_batch_before_a_torn_one_is_damage() {
    let mut disk = build_disk(&[10; 3]);
    disk.files[0][BLOCK_BYTES + HEADER_BYTES] ^= 1;
    disk.files[0][2 * BLOCK_BYTES + HEADER_BYTES] ^= 1;
    assert_damage(&disk, Damage::CorruptBatch { number: 1, segment: 0, offset: 4096 });
}

#[test]
fn a_missing_or_truncated_file_is_damage() {
    let intact_disk = build_disk(&[10; 11]);
    for segment in 0..3 {
        for length in [0, 10, BLOCK_BYTES, BLOCK_BYTES + 1, 3 * BLOCK_BYTES] {
            let mut disk = intact_disk.clone();
            disk.files[segment as usize].truncate(length);
            let expected = match length {
                0 => Damage::MissingSegment { segment },
                _ => Damage::TruncatedSegment { segment, length: length as u64 },
            };
            assert_damage(&disk, expected);
        }
    }
}

#[test]
fn a_file_of_another_node_or_name_is_damage() {
    let mut disk = build_disk(&[10; 8]);
    let error = Journal::recover(NodeId(8), disk.segment_bytes, disk.read_files()).err();
    assert_eq!(error, Some(Damage::ForeignSegment { segment: 0 }.into()));
    disk.files[1] = disk.files[0].clone();
    assert_damage(&disk, Damage::ForeignSegment { segment: 1 });
}

#[test]
fn a_header_inside_an_entry_is_ignored() {
    let source_disk = build_disk(&[10; 8]);
    let (mut disk, mut journal) = MemoryDisk::create(8);
    // The copied headers are at block boundaries and have higher numbers than the real one.
    let entry = Bytes::copy_from_slice(&source_disk.files[1][HEADER_BYTES + 4..]);
    let expected = disk.commit_entry(&mut journal, entry);
    assert!(Header::decode(&disk.files[0][BLOCK_BYTES..]).is_some());
    assert!(disk.recover_entries().unwrap() == [expected]);
}

#[test]
fn another_format_version_is_not_damage() {
    let mut disk = build_disk(&[10]);
    let version = FORMAT_VERSION + 1;
    Header { version, ..list_headers(&disk)[0] }.encode_into(&mut disk.files[0]);
    let error = disk.recover_entries().unwrap_err();
    assert_eq!(error, JournalError::UnsupportedVersion { segment: 0, version });
    assert!(!error.is_damage());
}

/// Commits one entry of each length to segments of four blocks.
fn build_disk(lengths: &[usize]) -> MemoryDisk {
    let (mut disk, mut journal) = MemoryDisk::create(4);
    for (index, &length) in lengths.iter().enumerate() {
        disk.commit_entry(&mut journal, build_entry(index as u8, length));
    }
    disk
}

fn list_headers(disk: &MemoryDisk) -> Vec<Header> {
    let blocks = disk.files.iter().flat_map(|file| file.chunks(BLOCK_BYTES));
    let mut headers: Vec<_> = blocks.filter_map(Header::decode).collect();
    headers.sort_by_key(|header| header.number);
    headers
}

fn repair_checksums(batch: &mut [u8]) {
    let (covered, checksum) = batch[..HEADER_BYTES].split_at_mut(HEADER_BYTES - 4);
    checksum.copy_from_slice(&crc_fast::crc32_iscsi(covered).to_le_bytes());
    let header = Header::decode(batch).unwrap();
    if let Some(body) = batch[HEADER_BYTES..].get(..header.body_bytes as usize) {
        Header { body_checksum: crc_fast::crc32_iscsi(body), ..header }.encode_into(batch);
    }
}

#[track_caller]
fn assert_damage(disk: &MemoryDisk, expected: Damage) {
    assert_eq!(disk.recover_entries(), Err(expected.into()));
    assert_eq!(summarize_journal(NODE_ID, disk.read_files()), Err(expected.into()));
}
