use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;
use crate::config::{NodeConfig, Timeouts};
use crate::id::{ActorId, Epoch, Incarnation, NodeId};
use crate::image::ShardLog;
use crate::journal::{JournalError, MAX_WRITE_BYTES, SegmentSource};

fn build_config() -> NodeConfig {
    NodeConfig {
        cluster_id: 1,
        node_id: NodeId(1),
        incarnation: Incarnation(1),
        address: String::new(),
        machine: String::new(),
        rack: None,
        seed_addresses: Vec::new(),
        limits: Limits { journal_segment_bytes: 1 << 30, ..Limits::default() },
        timeouts: Timeouts::default(),
        controller_timeouts: Default::default(),
    }
}

fn build_storage() -> Storage {
    Storage::recover(&build_config(), Vec::new()).unwrap().0
}

fn append_record(storage: &mut Storage, byte_count: usize, priority: Priority) {
    let [base, end] = [1, 2].map(|index| Position { epoch: Epoch(1), index });
    let update = Update::new(Some(base), end, [Bytes::from(vec![0; byte_count])]);
    storage.append_update(ShardId(0), update, priority);
}

#[test]
fn a_write_has_the_highest_priority_of_its_entries() {
    let mut storage = build_storage();
    assert_eq!(storage.poll_priority(Instant(1)), None);
    append_record(&mut storage, 100, Priority::Background);
    assert_eq!(storage.poll_priority(Instant(2)), Some((Priority::Background, Instant(2))));
    append_record(&mut storage, 100, Priority::Commit);
    assert_eq!(storage.poll_priority(Instant(3)), Some((Priority::Commit, Instant(3))));
    append_record(&mut storage, 100, Priority::Background);
    assert_eq!(storage.poll_priority(Instant(4)), Some((Priority::Commit, Instant(3))));
    storage.append_consensus(vec![0], false);
    assert_eq!(storage.poll_priority(Instant(5)), Some((Priority::Immediate, Instant(5))));

    assert!(storage.poll_write(Instant(5)).is_some());
    append_record(&mut storage, 100, Priority::Background);
    assert_eq!(storage.poll_priority(Instant(6)), None);
    storage.handle_synced(Instant(7));
    assert_eq!(storage.poll_priority(Instant(7)), Some((Priority::Background, Instant(6))));
}

#[test]
fn the_write_size_follows_the_rate_of_the_disk() {
    let mut storage = build_storage();
    append_record(&mut storage, 3 * MAX_WRITE_BYTES, Priority::Commit);
    let mebibytes = [0, 100, 900, 1].map(|milliseconds| {
        let write = storage.poll_write(Instant(0)).unwrap();
        storage.handle_synced(Instant(milliseconds * 1000));
        write.get_length() >> 20
    });
    assert_eq!(mebibytes, [4, 16, 8, 4]);
}

#[test]
fn live_bytes_are_estimated_again_once_the_journal_is_idle() {
    let mut storage = build_storage();
    storage.target_bytes = 0;
    append_record(&mut storage, 100, Priority::Commit);
    assert!(storage.poll_write(Instant(0)).is_some());
    storage.handle_synced(Instant(1));
    let is_due = [2, 3, 4].map(|time| {
        storage.append_sync_marker_if_idle();
        storage.poll_estimate_due(Instant(time))
    });
    assert_eq!(is_due, [true, true, false]);
}

#[test]
fn journal_of_rewritten_states_holds_three_times_their_size() {
    const SHARD_COUNT: usize = 24;
    const STATE_BYTES: usize = 256 << 10;
    const ROUND_COUNT: usize = 30;
    let mut config = build_config();
    let limits = &mut config.limits;
    (limits.journal_target_bytes, limits.part_bytes) = (1 << 20, STATE_BYTES / 2);
    let mut storage = Storage::recover(&config, Vec::new()).unwrap().0;
    let mut logs = Vec::from_iter((0..SHARD_COUNT).map(|_| ShardLog::default()));
    let slot = logs.iter_mut().map(|log| log.create_actor(ActorId::default())).max().unwrap();
    let (mut peak_bytes, mut written_bytes) = (0, 0);
    for index in 0..ROUND_COUNT * SHARD_COUNT {
        let (shard, log) = (ShardId((index % SHARD_COUNT) as u16), &mut logs[index % SHARD_COUNT]);
        log.record_state(slot, &vec![1 + (index / SHARD_COUNT) as u8; STATE_BYTES]);
        storage.append_update(shard, log.seal_record(Epoch(1)), Priority::Commit);
        if let Some(Owner::Shard(shard)) = storage.get_overdue_owner() {
            storage.force_checkpoint(shard, &mut logs[shard.to_index()]);
        }
        peak_bytes = peak_bytes.max(storage.get_retained_bytes() as usize);
        written_bytes += storage.poll_write(Instant(0)).unwrap().get_length();
        storage.handle_synced(Instant(1));
    }
    let [peak_percent, written_percent] = [peak_bytes, written_bytes / ROUND_COUNT]
        .map(|byte_count| 100 * byte_count / (SHARD_COUNT * STATE_BYTES));
    assert!(peak_percent <= 300, "the journal has held {peak_percent}% of the states");
    assert!(written_percent <= 175, "each round has written {written_percent}% of the states");
}

/// Counts the bytes that recovery has read and still holds.
struct CountingSource {
    files: Vec<Bytes>,
    /// Each buffer has one clone for each of its kibibytes.
    token: Arc<()>,
    max_held_kibibytes: Arc<AtomicUsize>,
}

struct CountedBuffer {
    bytes: Bytes,
    _tokens: Vec<Arc<()>>,
}

impl AsRef<[u8]> for CountedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl SegmentSource for CountingSource {
    fn list_segment_lengths(&self) -> Vec<usize> {
        self.files.list_segment_lengths()
    }

    fn read_range(&self, segment: u32, range: Range<usize>) -> Result<Bytes, JournalError> {
        let _tokens = vec![self.token.clone(); range.len() >> 10];
        self.max_held_kibibytes.fetch_max(Arc::strong_count(&self.token), Ordering::Relaxed);
        Ok(Bytes::from_owner(CountedBuffer {
            bytes: self.files.read_range(segment, range)?,
            _tokens,
        }))
    }
}

#[test]
fn recovery_holds_only_a_few_batches_of_a_long_journal() {
    let mut config = build_config();
    (config.limits.journal_segment_bytes, config.limits.part_bytes) = (1 << 20, 16 << 10);
    let (mut storage, mut log) =
        (Storage::recover(&config, Vec::new()).unwrap().0, ShardLog::default());
    let (shard, slot) = (ShardId(0), log.create_actor(ActorId { group: 1, key: 0 }));
    let mut files = Vec::<Vec<u8>>::new();
    for value in 0..100 {
        log.record_state(slot, &vec![value; 256 << 10]);
        storage.append_update(shard, log.seal_record(Epoch(1)), Priority::Commit);
        storage.append_evidence(vec![vec![value].into()], value == 0);
        // Later updates lie between the fragments of each. The last one is not finished.
        if value == 10 || value == 99 {
            storage.force_checkpoint(shard, &mut log);
        }
        let write = storage.poll_write(Instant(0)).unwrap();
        files.resize(files.len().max(write.segment as usize + 1), vec![0; 1 << 20]);
        write.encode_into(&mut files[write.segment as usize][write.offset as usize..]);
        storage.handle_synced(Instant(1));
    }
    let max_held_kibibytes = Arc::new(AtomicUsize::new(0));
    let source = CountingSource {
        files: files.into_iter().map(Bytes::from).collect(),
        token: Arc::default(),
        max_held_kibibytes: max_held_kibibytes.clone(),
    };
    let (_, mut recovered) = Storage::recover(&config, source).unwrap();
    let image = recovered.images.get_mut(&shard).unwrap();
    let last_value = image.position.index as u8 - 1;
    assert!(last_value > 90);
    assert!(image.get_actor_mut(slot).load_state().unwrap() == vec![last_value; 256 << 10]);
    assert!(max_held_kibibytes.load(Ordering::Relaxed) < 3 << 10);
}
