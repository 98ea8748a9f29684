//! Batching, release and recycling without faults.

use super::*;
use crate::journal::batch::HEADER_BYTES;
use crate::journal::body::FRAGMENT_PREFIX_BYTES;
use crate::journal::{JournalSummary, MAX_SEGMENT_BYTES, MAX_WRITE_BYTES, summarize_journal};

#[test]
fn entries_appended_during_a_write_share_the_next_write() {
    let (mut disk, mut journal) = MemoryDisk::create(8);
    assert!(journal.poll_write().is_none());
    assert_eq!(journal.append([build_entry(0, 30)]), Lsn(0));
    let write = journal.poll_write().unwrap();
    journal.append([Bytes::from("ab"), Bytes::new(), Bytes::from("c")]);
    journal.append([]);
    assert!(journal.poll_write().is_none());
    assert_eq!(journal.get_durable_end(), Lsn(0));
    assert_eq!(journal.get_queued_bytes(), 33 + 3 * FRAGMENT_PREFIX_BYTES);

    disk.complete_write(&mut journal, &write);
    assert_eq!(journal.get_durable_end(), Lsn(1));
    assert_eq!(disk.sync_journal(&mut journal).len(), 1);
    assert_eq!((journal.get_durable_end(), journal.get_queued_bytes()), (Lsn(3), 0));
    let expected = [(Lsn(0), build_entry(0, 30)), (Lsn(1), "abc".into()), (Lsn(2), Bytes::new())];
    assert_eq!(disk.recover_entries().unwrap(), expected);
}

#[test]
fn entries_that_end_near_a_segment_boundary_are_recovered() {
    let capacity = BLOCK_BYTES - HEADER_BYTES - FRAGMENT_PREFIX_BYTES;
    for length in capacity - 8..capacity + 8 {
        let (mut disk, mut journal) = MemoryDisk::create(1);
        let entries = [build_entry(0, length), Bytes::new(), build_entry(1, 3)];
        let expected = entries.map(|entry| (journal.append([entry.clone()]), entry));
        disk.sync_journal(&mut journal);
        assert_eq!(disk.recover_entries().unwrap(), expected, "length {length}");
    }
}

#[test]
fn an_entry_larger_than_a_segment_is_split_into_bounded_writes() {
    let (mut disk, mut journal) = MemoryDisk::create(2 * MAX_WRITE_BYTES / BLOCK_BYTES);
    let entry = build_entry(0, 3 * MAX_WRITE_BYTES);
    journal.append([entry.clone()]);
    let lengths: Vec<_> = disk.sync_journal(&mut journal).iter().map(|w| w.get_length()).collect();
    assert_eq!(lengths, [MAX_WRITE_BYTES, MAX_WRITE_BYTES, MAX_WRITE_BYTES, BLOCK_BYTES]);
    assert!(disk.recover_entries().unwrap() == [(Lsn(0), entry)]);
}

#[test]
fn a_release_waits_for_the_entries_appended_before_it() {
    let (mut disk, mut journal) = MemoryDisk::create(1);
    let old_entry = disk.commit_entry(&mut journal, build_entry(0, 100));
    let checkpoint = build_entry(1, 3 * BLOCK_BYTES);
    let checkpoint_lsn = journal.append([checkpoint.clone()]);
    journal.release_before(checkpoint_lsn);
    while let Some(write) = journal.poll_write() {
        assert_eq!(disk.recover_entries().unwrap(), std::slice::from_ref(&old_entry));
        disk.complete_write(&mut journal, &write);
    }
    assert_eq!(disk.recover_entries().unwrap(), [(checkpoint_lsn, checkpoint)]);
}

#[test]
fn a_release_lowers_retained_bytes_at_once_and_causes_no_write() {
    let (mut disk, mut journal) = MemoryDisk::create(8);
    for seed in 0..4 {
        disk.commit_entry(&mut journal, build_entry(seed, 100));
    }
    assert_eq!(journal.get_retained_bytes(), 4 * BLOCK_BYTES as u64);
    journal.release_before(Lsn(3));
    journal.release_before(Lsn(1));
    assert_eq!(journal.get_retained_bytes(), BLOCK_BYTES as u64);
    assert!(journal.poll_write().is_none());

    journal.append([build_entry(4, 100)]);
    let last_lsn = journal.append([build_entry(5, 60)]);
    assert_eq!(journal.get_retained_bytes(), BLOCK_BYTES as u64 + 168);
    journal.release_before(last_lsn);
    assert_eq!(journal.get_retained_bytes(), 64);
    disk.sync_journal(&mut journal);
    assert_eq!(journal.get_retained_bytes(), BLOCK_BYTES as u64);
    assert_eq!(disk.recover().unwrap().0.get_retained_bytes(), BLOCK_BYTES as u64);
}

#[test]
fn released_segments_are_recycled_across_restarts() {
    let (mut disk, mut journal) = MemoryDisk::create(4);
    for index in 0..500_u64 {
        journal.release_before(Lsn(index.saturating_sub(5)));
        disk.commit_entry(&mut journal, build_entry(index as u8, 100));
        if index % 7 == 0 {
            journal = disk.recover().unwrap().0;
        }
    }
    assert_eq!(disk.files.len(), 3);
    let expected = JournalSummary {
        segment_count: 3,
        file_bytes: 12 * BLOCK_BYTES as u64,
        batch_count: 6,
        entry_count: 6,
        entry_bytes: 600,
        has_torn_tail: false,
    };
    assert_eq!(summarize_journal(NODE_ID, disk.read_files()), Ok(expected));
}

#[test]
fn an_entry_inside_one_batch_is_recovered_without_a_copy() {
    let (mut disk, mut journal) = MemoryDisk::create(4);
    disk.commit_entry(&mut journal, build_entry(0, 100));
    let files = disk.read_files();
    let (_, entries) = Journal::recover(NODE_ID, BLOCK_BYTES, files.clone()).unwrap();
    assert!(files[0].as_ptr_range().contains(&entries[0].1.as_ptr()));
}

#[test]
fn an_invalid_segment_size_is_refused() {
    for segment_bytes in [0, BLOCK_BYTES + 1, MAX_SEGMENT_BYTES + BLOCK_BYTES] {
        let error = Journal::recover(NODE_ID, segment_bytes, Vec::new()).err().unwrap();
        assert_eq!(error, JournalError::InvalidSegmentBytes(segment_bytes));
        assert!(!error.is_damage());
    }
}
