//! Entry points for `fuzz/` into decoders that are private to this crate.

use bytes::Bytes;

use crate::checkpoint::{Record, decode_records};
use crate::consensus::format::Envelope;
use crate::format::DecodeError;
use crate::format::client::SnapshotContent;
use crate::format::data::{
    DataHead, Exception, RunChecksum, RunWriter, SectionHeader, visit_sections,
};
use crate::format::decode_value;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{ActorId, Epoch, Position, SequenceNumber, ShardId, Slot};
use crate::image::{ShardImage, ShardLog, ShardSnapshot, StagedCopy};
use crate::shard::{DeliverySink, InstalledRoutes, TargetIndex};

pub fn is_consensus_message(bytes: &[u8]) -> bool {
    decode_value::<Envelope>(bytes).is_ok()
}

/// Reads each body's sections through the routes of one lane, also after an error. An empty body is a
/// sweep for unused routes. Returns the number of deliveries in valid sections.
pub fn read_data_messages<'a>(bodies: impl Iterator<Item = &'a [u8]>) -> usize {
    struct DeliveryCounter(usize);

    impl DeliverySink for DeliveryCounter {
        fn find_slot(&mut self, tag: DeliveryTag) -> Slot {
            Slot(u32::from(tag.get_recipient().key as u8))
        }

        fn add_listed(&mut self, _: DeliveryTag, _: u32) -> Result<(), DecodeError> {
            self.0 += 1;
            Ok(())
        }

        fn add_routed(&mut self, slot: Slot, _: u32, _: SequenceNumber, _: TargetIndex) {
            assert!(slot.0 <= u8::MAX.into(), "a routed delivery must be for a bound target");
            self.0 += 1;
        }
    }

    let (mut routes, mut delivery_count) = (InstalledRoutes::default(), 0);
    for body in bodies {
        if body.is_empty() {
            routes.remove_unused();
        }
        let _ = visit_sections(body, |section| {
            let mut counter = DeliveryCounter(0);
            let result = routes.read_section(section.read_runs(body), &mut counter);
            delivery_count += if result.is_ok() { counter.0 } else { 0 };
        });
    }
    delivery_count
}

/// Returns the bodies of five rounds of a route, with bindings, absent deliveries and listed ones.
pub fn build_data_messages() -> Vec<Vec<u8>> {
    let build_body = |round: u32| {
        let (mut head, mut runs) = (DataHead::default(), RunWriter::default());
        let (mut checksum, mut body) = (RunChecksum::default(), Vec::new());
        let sequence = SequenceNumber(round.into());
        let build_tag =
            |key| DeliveryTag::new(ActorId { group: 1, key }, sequence, DeliveryKind::Next);
        // Target `n` has the message of rank `n`. The last round lacks message 0 and delivery 1.
        let first_rank = u32::from(round == 5);
        for rank in first_rank..3 {
            if round == 1 {
                runs.add_exception(rank, Exception::Binding(build_tag(rank.into()), rank));
            } else if round == 5 && rank == 1 {
                runs.add_exception(rank, Exception::Absent);
                continue;
            }
            checksum.add_delivery(sequence, rank - first_rank);
        }
        runs.write_routed_run(
            head.add_part((ShardId(0), 1), first_rank..3, 3),
            round == 1,
            checksum,
        );
        head.offsets.extend(first_rank..3);
        runs.write_listed_delivery(build_tag(9), 0);
        let header = SectionHeader { shard: ShardId(1), lane_id: 1, delivery_count: 4, cost: 1 };
        head.add_section(header, &mut runs);
        head.write(round.into(), &mut body);
        body
    };
    (1..=5).map(build_body).collect()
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
    primary.import_records(records, &mut Default::default(), |sender, _| sender % 2 == 0);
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
