use super::*;
use crate::config::{NodeConfig, Timeouts};
use crate::id::{Epoch, Incarnation, NodeId};
use crate::journal::MAX_WRITE_BYTES;

fn build_storage() -> Storage {
    let config = NodeConfig {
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
    };
    Storage::recover(&config, Vec::new()).unwrap().0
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
