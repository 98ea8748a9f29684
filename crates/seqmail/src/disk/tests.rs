use std::fs;
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use seqmail_core::journal::{Damage, Journal, JournalError, Lsn, summarize_journal};
use tempfile::tempdir;

use super::*;
use crate::data_directory::{DataDirectoryError, HIGH_WATER_MARK_FILE, verify_journal};

const CLUSTER_ID: u64 = 1;

#[test]
fn entries_survive_restarts_recycling_and_a_new_segment_size() {
    let root = tempdir().unwrap();
    let mut expected: Vec<(Lsn, Bytes)> = Vec::new();
    for segment_blocks in [4, 2, 16, 4] {
        let (mut fixture, entries) = Fixture::open(root.path(), segment_blocks * BLOCK_BYTES);
        assert!(entries == expected);
        for index in 0..20 {
            let entry = Bytes::from(vec![index; 1500 * usize::from(index)]);
            expected.push((fixture.journal.append([entry.clone()]), entry));
            expected.drain(..expected.len().saturating_sub(3));
            fixture.journal.release_before(expected[0].0);
            fixture.sync_journal().unwrap();
        }
    }
    let summary = verify_journal(root.path()).unwrap();
    assert_eq!((summary.entry_count, summary.entry_bytes), (3, 1500 * (17 + 18 + 19)));
    assert!(summary.file_bytes < 256 << 10, "{summary:?}");
}

#[test]
fn emptied_files_are_reused_across_restarts_and_a_missing_one_is_damage() {
    let root = tempdir().unwrap();
    let mut expected = Vec::new();
    for segment_blocks in [4, 8, 2, 4] {
        let (mut fixture, entries) = Fixture::open(root.path(), segment_blocks * BLOCK_BYTES);
        assert!(entries == expected);
        fixture.journal.set_max_file_bytes(0);
        // A long entry needs files while those of the previous one are being emptied.
        for (index, length) in (0..).zip([200_000, 1, 1].repeat(4)) {
            let entry = Bytes::from(vec![index; length]);
            expected = vec![(fixture.journal.append([entry.clone()]), entry)];
            fixture.journal.release_before(expected[0].0);
            fixture.sync_journal().unwrap();
        }
    }
    let (mut fixture, _) = Fixture::open(root.path(), 4 * BLOCK_BYTES);
    fixture.journal.set_max_file_bytes(0);
    fixture.journal.append([Bytes::from("entry")]);
    fixture.sync_journal().unwrap();
    let list_paths = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let journal_path = list_paths(root.path()).find(|path| path.is_dir()).unwrap();
    let get_length = |path: &PathBuf| path.metadata().map_or(0, |it| it.len() as usize);
    crate::testing::wait_until("only the files of the last two entries are not emptied", || {
        let paths = list_paths(&journal_path).filter(|path| get_length(path) > BLOCK_BYTES);
        (paths.count() <= 2).then_some(())
    });
    drop(fixture);
    assert_eq!(verify_journal(root.path()).unwrap().entry_count, 2);

    let emptied_paths = list_paths(&journal_path).filter(|path| get_length(path) == BLOCK_BYTES);
    let emptied_path = emptied_paths.max().unwrap();
    assert_eq!(emptied_path.metadata().unwrap().blocks(), 0, "a full disk has no block for it");
    fs::remove_file(emptied_path).unwrap();
    let message = verify_journal(root.path()).unwrap_err().to_string();
    assert!(message.contains("missing"), "{message}");
}

#[test]
fn the_largest_write_is_stored_and_counted() {
    let root = tempdir().unwrap();
    let (mut fixture, _) = Fixture::open(root.path(), MAX_WRITE_BYTES);
    let entry: Bytes = (0..MAX_WRITE_BYTES).map(|offset| (offset % 251) as u8).collect();
    fixture.journal.append([entry.clone()]);
    fixture.sync_journal().unwrap();
    assert!(fixture.disk.poll_completion().is_none());
    assert_eq!(fixture.disk.get_bytes_written(), (MAX_WRITE_BYTES + BLOCK_BYTES) as u64);
    drop(fixture);
    assert!(Fixture::open(root.path(), MAX_WRITE_BYTES).1 == [(Lsn(0), entry)]);
}

#[test]
fn long_entries_are_stored_from_any_address() {
    let root = tempdir().unwrap();
    let (mut fixture, _) = Fixture::open(root.path(), MAX_WRITE_BYTES);
    let source: Bytes = (0..30_000).map(|offset| (offset % 251) as u8).collect();
    // More than the number of buffers that one system call takes.
    let entries = (0..1100).map(|index| source.slice(index..17_000 + 2 * index));
    let expected: Vec<_> =
        entries.map(|entry| (fixture.journal.append([entry.clone()]), entry)).collect();
    fixture.sync_journal().unwrap();
    drop(fixture);
    assert!(Fixture::open(root.path(), MAX_WRITE_BYTES).1 == expected);
}

#[test]
fn the_next_segment_is_created_before_a_write_needs_it() {
    let root = tempdir().unwrap();
    let segment_bytes = 4 * BLOCK_BYTES;
    for (entry_count, expected_segment_count) in [(1, 1), (2, 2), (3, 2), (4, 2), (5, 2), (6, 3)] {
        let (mut fixture, _) = Fixture::open(root.path(), segment_bytes);
        fixture.journal.append([Bytes::from("entry")]);
        fixture.sync_journal().unwrap();
        drop(fixture);
        let summary = verify_journal(root.path()).unwrap();
        assert_eq!(summary.entry_count, entry_count);
        assert_eq!(summary.file_bytes as usize, expected_segment_count * segment_bytes);
    }
}

#[test]
fn drop_finishes_the_submitted_write_and_unlocks_the_directory() {
    let root = tempdir().unwrap();
    let (mut fixture, _) = Fixture::open(root.path(), BLOCK_BYTES);
    fixture.journal.append([Bytes::from("entry")]);
    fixture.disk.submit(fixture.journal.poll_write().unwrap());
    drop(fixture);
    assert_eq!(Fixture::open(root.path(), BLOCK_BYTES).1, [(Lsn(0), Bytes::from("entry"))]);
}

#[test]
fn an_error_is_final_and_loses_no_durable_entry() {
    let root = tempdir().unwrap();
    let (mut fixture, _) = Fixture::open(root.path(), BLOCK_BYTES);
    fixture.journal.append([Bytes::from("durable")]);
    fixture.sync_journal().unwrap();

    // A directory under this name makes the creation of the next segment fail.
    let blocking_path = root.path().join("identity.tmp");
    fs::create_dir(&blocking_path).unwrap();
    fixture.journal.append([Bytes::from("failed")]);
    let message = fixture.sync_journal().unwrap_err().to_string();
    assert!(message.contains(root.path().to_str().unwrap()), "{message}");
    fs::remove_dir(&blocking_path).unwrap();

    // The thread has stopped, although the cause is gone, and the directory is still locked.
    assert!(fixture.wakeups.recv().is_err());
    assert!(matches!(verify_journal(root.path()), Err(DataDirectoryError::Locked { .. })));
    drop(fixture);

    let (mut fixture, entries) = Fixture::open(root.path(), BLOCK_BYTES);
    assert_eq!(entries, [(Lsn(0), Bytes::from("durable"))]);
    fixture.journal.append([Bytes::from("after the restart")]);
    fixture.sync_journal().unwrap();
    drop(fixture);
    assert_eq!(verify_journal(root.path()).unwrap().entry_count, 2);
}

#[test]
fn zeroed_last_batches_are_damage() {
    for zeroed_count in [1, 50, 60] {
        let root = tempdir().unwrap();
        let segment_path = write_batches(root.path(), 60).join("segment-000000");
        let mut bytes = fs::read(&segment_path).unwrap();
        bytes[(60 - zeroed_count) * BLOCK_BYTES..].fill(0);
        fs::write(segment_path, bytes).unwrap();
        let first_number = 60 - zeroed_count as u64;
        assert_damage(root.path(), Damage::LostBatches { first_number, last_number: 59 });
    }
}

/// A killed process leaves the mark as it is while the node runs.
#[test]
fn the_mark_of_a_running_node_reveals_one_zeroed_batch() {
    let root = tempdir().unwrap();
    let journal_path = write_batches(root.path(), 50);
    let node_id = DataDirectory::open(root.path(), CLUSTER_ID).unwrap().get_node_id();
    let (mut fixture, _) = Fixture::open(root.path(), 256 * BLOCK_BYTES);
    for batch_count in 51..=150 {
        fixture.journal.append([Bytes::from("entry")]);
        fixture.sync_journal().unwrap();
        let mut segment = fs::read(journal_path.join("segment-000000")).unwrap();
        segment[(batch_count - 1) * BLOCK_BYTES..].fill(0);
        let mark = fs::read(journal_path.join(HIGH_WATER_MARK_FILE)).unwrap();
        let result = summarize_journal(node_id, (vec![segment.into()], mark));
        assert!(matches!(result, Err(JournalError::Damaged(Damage::LostBatches { .. }))));
    }
}

#[test]
fn a_corrupt_last_batch_is_damage_only_if_its_write_had_completed() {
    let root = tempdir().unwrap();
    let mark_path = write_batches(root.path(), 2).join(HIGH_WATER_MARK_FILE);
    let previous_mark = fs::read(&mark_path).unwrap();
    let segment_path = write_batches(root.path(), 1).join("segment-000000");
    let mut bytes = fs::read(&segment_path).unwrap();
    let offset = 2 * BLOCK_BYTES;
    bytes[offset + 80] ^= 1;
    fs::write(segment_path, bytes).unwrap();
    assert_damage(
        root.path(),
        Damage::CorruptBatch { number: 2, segment: 0, offset: offset as u64 },
    );

    fs::write(mark_path, previous_mark).unwrap();
    assert!(verify_journal(root.path()).unwrap().has_torn_tail);
    write_batches(root.path(), 1);
    assert_eq!(verify_journal(root.path()).unwrap().entry_count, 3);
}

#[test]
fn an_old_torn_foreign_or_missing_mark_accuses_no_journal() {
    let (root, other_root) = (tempdir().unwrap(), tempdir().unwrap());
    let foreign_mark = fs::read(write_batches(other_root.path(), 9).join(HIGH_WATER_MARK_FILE));
    let mark_path = write_batches(root.path(), 1).join(HIGH_WATER_MARK_FILE);
    let old_mark = fs::read(&mark_path).unwrap();
    write_batches(root.path(), 2);
    let new_mark = fs::read(&mark_path).unwrap();
    let mut marks = vec![foreign_mark.unwrap(), vec![0; new_mark.len()]];
    for index in 0..new_mark.len() {
        let mut flipped_mark = new_mark.clone();
        flipped_mark[index] ^= 0x40;
        let torn_mark = [&new_mark[..index], &old_mark[index..]].concat();
        marks.extend([flipped_mark, torn_mark, new_mark[..index].to_vec()]);
    }
    for mark in marks {
        fs::write(&mark_path, mark).unwrap();
        assert_eq!(verify_journal(root.path()).unwrap().entry_count, 3);
    }
    fs::remove_file(mark_path).unwrap();
    assert_eq!(verify_journal(root.path()).unwrap().entry_count, 3);
}

/// Appends batches of one block each, and returns the journal's directory.
fn write_batches(path: &Path, batch_count: usize) -> PathBuf {
    let node_id = DataDirectory::open(path, CLUSTER_ID).unwrap().get_node_id();
    let (mut fixture, _) = Fixture::open(path, 256 * BLOCK_BYTES);
    for _ in 0..batch_count {
        fixture.journal.append([Bytes::from("entry")]);
        fixture.sync_journal().unwrap();
    }
    path.join(format!("journal-{node_id}"))
}

#[track_caller]
fn assert_damage(path: &Path, expected: Damage) {
    match verify_journal(path) {
        Err(DataDirectoryError::Journal { error, .. }) => {
            assert_eq!(error, JournalError::Damaged(expected));
        }
        result => panic!("expected {expected:?}, got {result:?}"),
    }
}

/// A journal on real files.
struct Fixture {
    journal: Journal,
    disk: Disk,
    wakeups: Receiver<()>,
}

impl Fixture {
    fn open(path: &Path, segment_bytes: usize) -> (Self, Vec<(Lsn, Bytes)>) {
        let directory = DataDirectory::open(path, CLUSTER_ID).unwrap();
        let segments = directory.open_segments().unwrap();
        let (journal, entries) =
            Journal::recover(directory.get_node_id(), segment_bytes, segments).unwrap();
        let (sender, wakeups) = mpsc::channel();
        let disk = Disk::start(directory, segment_bytes, move || sender.send(()).unwrap()).unwrap();
        (Self { journal, disk, wakeups }, entries)
    }

    fn sync_journal(&mut self) -> io::Result<()> {
        while let Some(write) = self.journal.poll_write() {
            self.disk.submit(write);
            self.wakeups.recv().unwrap();
            self.disk.poll_completion().expect("a wakeup follows a completion")?;
            self.journal.handle_synced();
        }
        Ok(())
    }
}
