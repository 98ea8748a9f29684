use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::checkpoint::{ActorRecord, decode_records};
use crate::format::client::SnapshotContent;
use crate::format::encode_value;
use crate::id::{Epoch, GroupId};
use crate::image::{ImportedChunks, ShardLog, ShardSnapshot};

const SENDER: ActorId = ActorId { group: 2, key: 0 };
const VOTER_GROUP: GroupId = 3;
const ACTOR_COUNT: u64 = 40;
const VOTE_COUNT: u64 = 30;
const VOTE_BYTES: usize = 50_000;

fn build_shard_map(shard_count: u16) -> ShardMap {
    ShardMap { shard_count, graphs: Default::default() }
}

fn iter_actors() -> impl Iterator<Item = ActorId> {
    (0..ACTOR_COUNT).map(|key| ActorId { group: 1, key })
}

fn build_actor_records() -> Vec<Record> {
    iter_actors().map(|id| Record::Actor(ActorRecord { id, ..Default::default() })).collect()
}

/// Parks each vote for every actor, in records of `delivery_count` deliveries.
fn build_vote_records(delivery_count: usize) -> Vec<Record> {
    let mut records = build_actor_records();
    for sequence in 1..=VOTE_COUNT {
        let payload = Bytes::from(vec![sequence as u8; VOTE_BYTES]);
        let build_delivery = |recipient| Delivery { recipient, sequence, kind: DeliveryKind::Next };
        for deliveries in
            iter_actors().map(build_delivery).collect::<Vec<_>>().chunks(delivery_count)
        {
            let (payload, deliveries) = (payload.clone(), deliveries.to_vec());
            records.push(Record::Parked { sender: SENDER, payload, deliveries });
        }
    }
    records
}

/// Returns a checkpoint of the restored shards, and the largest size of their inboxes.
fn restore_records(records: &[Record], shard_count: u16) -> (Vec<Record>, usize) {
    let shard_map = build_shard_map(shard_count);
    let mut router = ImportRouter::new(1, shard_map.clone());
    records.iter().for_each(|record| router.add_record(record));
    let mut logs: Vec<_> = (0..shard_count).map(|_| ShardLog::new(Default::default())).collect();
    let mut chunks = BTreeMap::<_, ImportedChunks>::new();
    for batch in router.take_batches() {
        let log = &mut logs[batch.shard.to_index()];
        let ImportContent::Records(records) = &batch.content else { panic!("{batch:?}") };
        let records: Vec<_> = decode_records(records).map(Result::unwrap).collect();
        let mut owners = records.iter().flat_map(Record::iter_owners);
        assert!(owners.all(|owner| shard_map.get_shard(owner) == batch.shard));
        assert_eq!(batch.previous_item_count, log.image.count_items());
        let is_vote = |sender_group, _| sender_group == VOTER_GROUP;
        log.import_records(&records, chunks.entry(batch.shard).or_default(), is_vote);
        log.seal_record(Epoch(1));
    }
    let mut restored = Vec::new();
    for log in &mut logs {
        let mut snapshot = ShardSnapshot::start(log, SnapshotContent::Everything);
        snapshot.copy_actors(usize::MAX, log);
        while !snapshot.is_empty() {
            restored.extend(decode_records(&snapshot.take_part()).map(Result::unwrap));
        }
    }
    (restored, logs.iter().map(|log| log.image.get_inbox_bytes()).max().unwrap())
}

fn list_mailboxes(records: &[Record]) -> BTreeMap<ActorId, Vec<(ActorId, u64, Bytes)>> {
    let mut mailboxes = BTreeMap::<_, Vec<_>>::new();
    for record in records {
        let Record::Parked { sender, payload, deliveries } = record else { continue };
        for Delivery { recipient, sequence, .. } in deliveries {
            mailboxes.entry(*recipient).or_default().push((*sender, *sequence, payload.clone()));
        }
    }
    mailboxes
}

/// Restores `records` onto each of `shard_counts` in turn.
fn check_shared_votes(mut records: Vec<Record>, shard_counts: &[u16]) {
    let (expected, max_bytes) = (list_mailboxes(&records), (VOTE_COUNT as usize + 1) * VOTE_BYTES);
    for &shard_count in shard_counts {
        let inbox_bytes;
        (records, inbox_bytes) = restore_records(&records, shard_count);
        assert!(list_mailboxes(&records) == expected);
        assert!(inbox_bytes < max_bytes, "a shard has several copies: {inbox_bytes} bytes");
        let file_bytes: usize = records.iter().map(|record| encode_value(record).len()).sum();
        assert!(file_bytes < max_bytes * usize::from(shard_count), "file_bytes is {file_bytes}");
    }
}

#[test]
fn parked_multicast_stays_shared_through_checkpoints_and_restores() {
    check_shared_votes(build_vote_records(ACTOR_COUNT as usize), &[2, 2, 6]);
}

#[test]
fn restore_shares_the_copies_that_earlier_versions_wrote() {
    check_shared_votes(build_vote_records(1), &[2]);
}

#[test]
fn restore_onto_fewer_shards_stores_a_parked_multicast_once() {
    check_shared_votes(build_vote_records(ACTOR_COUNT as usize), &[3, 2]);
}

#[test]
fn restore_shares_the_votes_that_former_shards_have_parked_in_different_orders() {
    let mut records = build_actor_records();
    for (recipient, keys) in iter_actors().zip([[0, 1, 0, 1], [1, 1, 0, 0], [1, 0, 0, 1]]) {
        let mut sequences = [0; 2];
        records.extend(keys.map(|key| {
            sequences[key] += 1;
            let delivery =
                Delivery { recipient, sequence: sequences[key], kind: DeliveryKind::Next };
            let sender = ActorId { group: VOTER_GROUP, key: key as u64 };
            Record::Parked {
                sender,
                payload: vec![0; VOTE_BYTES].into(),
                deliveries: vec![delivery],
            }
        }));
    }
    let (restored, inbox_bytes) = restore_records(&records, 1);
    let [actual, expected] = [restored, records].map(|records| {
        let mut mailboxes = list_mailboxes(&records);
        mailboxes.values_mut().for_each(|mailbox| mailbox.sort_by_key(|(sender, ..)| *sender));
        mailboxes
    });
    assert!(actual == expected);
    assert_eq!(inbox_bytes / VOTE_BYTES, 4);
}

#[test]
fn restore_of_equal_messages_journals_no_more_than_their_payloads() {
    let (mut log, mut chunks) = (ShardLog::new(Default::default()), ImportedChunks::default());
    let (payload, mut journal_bytes) = (Bytes::from(vec![0; MIN_SHARED_BYTES]), 0);
    let message_count = 4000;
    for key in 0..message_count {
        let recipient = ActorId { group: 1, key: key as u64 };
        let deliveries = vec![Delivery { recipient, sequence: 1, kind: DeliveryKind::Next }];
        let record = Record::Parked { sender: SENDER, payload: payload.clone(), deliveries };
        log.import_records(&[record], &mut chunks, |_, _| false);
        journal_bytes += log.seal_record(Epoch(1)).get_length();
    }
    let (payload_bytes, inbox_bytes) = (message_count * payload.len(), log.image.get_inbox_bytes());
    assert_eq!(log.image.count_items(), message_count as u64);
    assert!(journal_bytes < payload_bytes, "journal_bytes is {journal_bytes}");
    assert!(inbox_bytes < payload_bytes / 20, "inbox_bytes is {inbox_bytes}");
}

/// A change of these bytes needs a new `FILE_VERSION`.
#[test]
fn encoding_of_a_parked_multicast_is_stable() {
    let bytes = [6, 2, 0, 1, 9, 2, 1, 3, 4, 0, 1, 5, 7, 0];
    let deliveries = [(3, 4), (5, 7)].map(|(key, sequence)| Delivery {
        recipient: ActorId { group: 1, key },
        sequence,
        kind: DeliveryKind::Next,
    });
    let record =
        Record::Parked { sender: SENDER, payload: vec![9].into(), deliveries: deliveries.into() };
    assert_eq!(encode_value(&record), bytes);
}

#[test]
fn repeated_import_skips_exactly_the_imported_deliveries() {
    let record = build_vote_records(2).pop().unwrap();
    let skip_items = |item_count| record.clone().skip_items(item_count);
    assert_eq!((skip_items(0), skip_items(2)), (Some(record.clone()), None));
    assert_eq!(skip_items(1).unwrap().get_deliveries(), &record.get_deliveries()[1..]);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn restore_keeps_the_order_of_each_mailbox(
        messages in vec((0..2_u64, 0..2_u8, MIN_SHARED_BYTES - 1..=MIN_SHARED_BYTES, vec(0..8_u64, 1..4)), 1..60),
        shard_counts in vec(1..6_u16, 3),
    ) {
        let mut records = build_actor_records();
        for (sequence, (key, byte, length, keys)) in (1..).zip(messages) {
            let build_delivery = |key| Delivery { recipient: ActorId { group: 1, key }, sequence, kind: DeliveryKind::Next };
            let deliveries = keys.into_iter().map(build_delivery).collect();
            records.push(Record::Parked { sender: ActorId { key, ..SENDER }, payload: vec![byte; length].into(), deliveries });
        }
        let expected = list_mailboxes(&records);
        for shard_count in shard_counts {
            records = restore_records(&records, shard_count).0;
            prop_assert!(list_mailboxes(&records) == expected);
        }
    }
}
