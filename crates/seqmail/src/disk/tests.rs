use std::fs;

use bytes::Bytes;
use seqmail_core::journal::{Journal, Lsn};
use tempfile::tempdir;

use super::*;
use crate::data_directory::{DataDirectoryError, verify_journal};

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

/// A journal on real files.
struct Fixture {
    journal: Journal,
    disk: Disk,
    wakeups: Receiver<()>,
}

impl Fixture {
    fn open(path: &Path, segment_bytes: usize) -> (Self, Vec<(Lsn, Bytes)>) {
        let directory = DataDirectory::open(path, CLUSTER_ID).unwrap();
        let segments = directory.read_segments().unwrap();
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
