//! Crashes that store any subset of the sectors of the outstanding write.

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

proptest! {
    #![proptest_config(build_proptest_config(2000))]

    #[test]
    fn recovery_matches_the_model(operations in vec(generate_operation(), 1..120)) {
        let mut model = Model::new();
        for operation in operations {
            model.apply_operation(operation);
        }
        model.apply_operation(Operation::Crash { lost_sectors: u64::MAX, segment_blocks: 1 });
    }
}

#[test]
fn a_second_torn_write_does_not_complete_a_dropped_batch() {
    let (mut disk, mut journal) = MemoryDisk::create(8);
    let durable_entry = disk.commit_entry(&mut journal, build_entry(0, 100));
    let shared_suffix = build_entry(1, 2 * BLOCK_BYTES);
    journal.append([Bytes::from("dropped"), shared_suffix.clone()]);
    disk.store_sectors(&journal.poll_write().unwrap(), |sector| sector == 0);

    let (mut journal, _) = disk.recover().unwrap();
    assert!(journal.has_torn_tail());
    journal.append([Bytes::from("current"), shared_suffix]);
    disk.store_sectors(&journal.poll_write().unwrap(), |sector| sector != 0);
    assert_eq!(disk.recover_entries().unwrap(), [durable_entry]);
}

#[test]
fn an_unfinished_entry_is_replaced_and_its_space_released() {
    let (mut disk, mut journal) = MemoryDisk::create(1);
    let first_entry = disk.commit_entry(&mut journal, build_entry(0, 100));
    journal.append([build_entry(1, 10 * BLOCK_BYTES)]);
    for _ in 0..5 {
        let write = journal.poll_write().unwrap();
        disk.complete_write(&mut journal, &write);
    }

    let (mut journal, _) = disk.recover().unwrap();
    assert!(journal.has_torn_tail());
    let second_entry = disk.commit_entry(&mut journal, build_entry(2, 100));
    assert_eq!(second_entry.0, Lsn(1));

    let (mut journal, entries) = disk.recover().unwrap();
    assert!(!journal.has_torn_tail());
    assert_eq!(entries, [first_entry, second_entry]);
    journal.release_before(Lsn(1));
    assert_eq!(journal.get_retained_bytes(), BLOCK_BYTES as u64);
}

#[test]
fn repeated_torn_writes_share_one_segment() {
    let (mut disk, _) = MemoryDisk::create(8);
    for seed in 0..8 {
        let (mut journal, entries) = disk.recover().unwrap();
        assert_eq!(entries, []);
        journal.append([build_entry(seed, 2 * SECTOR_BYTES)]);
        disk.store_sectors(&journal.poll_write().unwrap(), |sector| sector == 0);
    }
    assert_eq!(disk.files.len(), 1);
}

#[derive(Clone, Debug)]
enum Operation {
    Append {
        seed: u8,
        length: usize,
        part_bytes: usize,
    },
    /// Releases all but the newest `kept_count` entries.
    Release {
        kept_count: u64,
    },
    /// Makes writes empty every released file, until the next crash.
    EmptyFiles,
    StartWrite,
    CompleteWrite,
    /// Sector `i` of the write is lost if bit `i % 64` is set. The restart changes the segment size.
    Crash {
        lost_sectors: u64,
        segment_blocks: usize,
    },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let length = prop_oneof![3 => 0..200_usize, 2 => 0..6000_usize, 1 => 0..40_000_usize];
    let lost_sectors = prop_oneof![
        Just(0),
        any::<u64>(),
        (0..16).prop_map(|sector| 1_u64 << sector),
        (0..16).prop_map(|sector| u64::MAX << sector),
    ];
    prop_oneof![
        // Few seeds, so that stale sectors often equal the sectors that a crash loses.
        4 => (0..2_u8, length, 1..9000_usize)
            .prop_map(|(seed, length, part_bytes)| Operation::Append { seed, length, part_bytes }),
        2 => (0..6_u64).prop_map(|kept_count| Operation::Release { kept_count }),
        1 => Just(Operation::EmptyFiles),
        2 => Just(Operation::StartWrite),
        5 => Just(Operation::CompleteWrite),
        2 => (lost_sectors, 1..7_usize).prop_map(|(lost_sectors, segment_blocks)| {
            Operation::Crash { lost_sectors, segment_blocks }
        }),
    ]
}

struct Release {
    lsn: u64,
    /// The next entry at the time of the call.
    required_end: u64,
    /// The number of writes that had started at the time of the call.
    write_count: usize,
}

/// A journal, and the history from which its recovered state is predicted.
struct Model {
    disk: MemoryDisk,
    journal: Journal,
    write: Option<JournalWrite>,
    write_count: usize,
    entries: Vec<Bytes>,
    releases: Vec<Release>,
    durable_release: u64,
}

impl Model {
    fn new() -> Self {
        let (disk, journal) = MemoryDisk::create(4);
        let (entries, releases) = Default::default();
        Self { disk, journal, write: None, write_count: 0, entries, releases, durable_release: 0 }
    }

    fn apply_operation(&mut self, operation: Operation) {
        let entry_count = self.entries.len() as u64;
        match operation {
            Operation::Append { seed, length, part_bytes } => {
                let entry = build_entry(seed, length);
                let parts = entry.chunks(part_bytes).map(|part| entry.slice_ref(part));
                assert_eq!(self.journal.append(parts), Lsn(entry_count));
                self.entries.push(entry);
            }
            Operation::Release { kept_count } => {
                let lsn = entry_count.saturating_sub(kept_count);
                self.journal.release_before(Lsn(lsn));
                let write_count = self.write_count;
                self.releases.push(Release { lsn, required_end: entry_count, write_count });
            }
            Operation::EmptyFiles => self.journal.set_max_file_bytes(0),
            Operation::StartWrite => self.start_write(),
            Operation::CompleteWrite => {
                self.start_write();
                if let Some(write) = self.write.take() {
                    self.disk.complete_write(&mut self.journal, &write);
                    self.durable_release = self.predict_release();
                }
            }
            Operation::Crash { lost_sectors, segment_blocks } => {
                self.crash_and_recover(lost_sectors, segment_blocks);
            }
        }
        let release = self.releases.iter().map(|r| r.lsn).fold(self.durable_release, u64::max);
        let live_bytes: usize = self.entries[release as usize..].iter().map(Bytes::len).sum();
        assert!(self.journal.get_retained_bytes() >= live_bytes as u64);
        let is_durable = self.journal.get_durable_end() == self.journal.get_next_lsn();
        assert_eq!(self.journal.get_queued_bytes() == 0, is_durable);
    }

    fn start_write(&mut self) {
        if let Some(write) = self.journal.poll_write() {
            assert!(self.write.replace(write).is_none());
            self.write_count += 1;
        }
    }

    /// Returns the release mark of the write that has just completed.
    fn predict_release(&self) -> u64 {
        self.releases
            .iter()
            .filter(|release| release.write_count < self.write_count)
            .filter(|release| release.required_end <= self.journal.get_durable_end().0)
            .fold(self.durable_release, |lsn, release| lsn.max(release.lsn))
    }

    fn crash_and_recover(&mut self, lost_sectors: u64, segment_blocks: usize) {
        self.start_write();
        let durable_range = self.durable_release..self.journal.get_durable_end().0;
        let mut valid_ranges = vec![durable_range];
        if let Some(write) = self.write.take() {
            self.disk.store_sectors(&write, |sector| lost_sectors >> (sector % 64) & 1 == 0);
            self.journal.handle_synced();
            valid_ranges.push(self.predict_release()..self.journal.get_durable_end().0);
        }
        self.disk.segment_bytes = segment_blocks * BLOCK_BYTES;
        let (journal, entries) = self.disk.recover().unwrap();

        let end = journal.get_next_lsn().0;
        let range = end - entries.len() as u64..end;
        assert!(valid_ranges.contains(&range), "recovered {range:?}, expected {valid_ranges:?}");
        assert!(lost_sectors != 0 || valid_ranges.last() == Some(&range));
        let expected = range.clone().map(|lsn| (Lsn(lsn), self.entries[lsn as usize].clone()));
        assert!(entries.into_iter().eq(expected), "entries {range:?} differ");
        assert_eq!(journal.get_durable_end(), Lsn(end));

        self.journal = journal;
        self.entries.truncate(end as usize);
        self.releases.clear();
        self.durable_release = range.start;
    }
}
