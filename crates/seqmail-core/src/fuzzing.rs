//! Entry points for `fuzz/` into decoders that are private to this crate.

use bytes::Bytes;

use crate::checkpoint::{Record, decode_records};
use crate::consensus::format::Envelope;
use crate::format::client::SnapshotContent;
use crate::format::decode_value;
use crate::id::{Epoch, Position, Slot};
use crate::image::{ShardImage, ShardLog, ShardSnapshot, StagedCopy};

pub fn is_consensus_message(bytes: &[u8]) -> bool {
    decode_value::<Envelope>(bytes).is_ok()
}

/// Applies each update as a backup would. What is accepted must also transfer to another replica,
/// as a delta and as a full copy, with the same result.
pub fn apply_updates(updates: impl Iterator<Item = Bytes>) {
    let mut log = ShardLog::new(ShardImage::default());
    let mut standby = ShardLog::new(ShardImage::default());
    for (index, operations) in (1..).zip(updates) {
        let (base, end) = (log.image.position, Position { epoch: Epoch(1), index });
        let _ = StagedCopy::new(end).push(&operations);
        if log.image.apply_update(Some(base), end, &operations).is_err() {
            return;
        }
        let _ = log.image.validate_chunks();
        let (base, delta) = build_transfer(&mut log, standby.image.position);
        standby.image.apply_update(base, end, &delta).expect("a delta applies");
    }
    let mut staged = StagedCopy::new(log.image.position);
    staged.push(&build_transfer(&mut log, Position::default()).1).expect("a full copy applies");
    let copy = staged.finish().expect("a full copy is whole");
    let list_states = |mut image: ShardImage| -> Vec<_> {
        let slots = Slot::iter_range(0..image.get_actor_count());
        slots
            .map(|slot| (image.get_actor(slot).id, image.get_actor_mut(slot).share_state()))
            .collect()
    };
    let expected = list_states(log.image);
    assert_eq!(list_states(standby.image), expected);
    assert_eq!(list_states(copy), expected);
}

/// Imports `records` into one shard, replicates it, and returns the records of the replica's
/// snapshot. Its actors must be the imported ones.
pub fn import_and_snapshot(records: &[Record]) -> Vec<Record> {
    let mut primary = ShardLog::new(ShardImage::default());
    primary.import_records(records);
    let (header, body) = primary.seal_record(Epoch(1)).take_fragment(usize::MAX);
    let mut backup = ShardLog::new(ShardImage::default());
    backup
        .image
        .apply_update(header.base, header.end, &body.concat().into())
        .expect("a record applies");
    assert_eq!(backup.image.count_items(), records.iter().map(Record::get_item_count).sum());
    let (mut snapshot, mut copies) =
        (ShardSnapshot::start(&mut backup, SnapshotContent::Everything), Vec::new());
    snapshot.copy_actors(usize::MAX, &mut backup);
    while !snapshot.is_empty() {
        copies.extend(
            decode_records(&snapshot.take_part()).map(|copy| copy.expect("a snapshot is valid")),
        );
    }
    let is_actor = |record: &&Record| matches!(record, Record::Actor(_));
    assert!(copies.iter().filter(is_actor).eq(records.iter().filter(is_actor)));
    copies
}

fn build_transfer(log: &mut ShardLog, position: Position) -> (Option<Position>, Bytes) {
    let (header, body) = log.build_transfer(position).take_fragment(usize::MAX);
    (header.base, body.concat().into())
}
