use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::Outbox;
use super::chunks::{ChunkKey, ChunkSet, Delivery};
use super::data_message::DataMessageWriter;
use super::holds::Holds;
use super::lane::Lane;
use crate::config::{Limits, MAX_MESSAGE_BYTES};
use crate::format::chunk::{ChunkView, ChunkWriter};
use crate::format::data::RunForm;
use crate::format::message::{DELIVERY_OVERHEAD_BYTES, Message};
use crate::format::peer::{Hold, LaneMessage};
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::frame::FrameWriter;
use crate::id::{ActorId, Epoch, NodeId, RecordIndex, SequenceNumber, ShardId};
use crate::image::ChunkId;
use crate::io::MAX_FRAME_BYTES;
use crate::link::tests::build_links;
use crate::placement::ShardMap;
use crate::time::Instant;

const PART_BYTES: usize = 4096;
const HEADER_BYTES: usize = 8;

/// A payload length, and each recipient's key and sequence number.
type Send = (usize, Vec<(u64, u64)>);

struct Fixture {
    chunks: ChunkSet,
    shard_map: ShardMap,
}

impl Fixture {
    /// Every two shards share a peer.
    fn new(shard_count: u16) -> Self {
        let mut chunks = ChunkSet::new(8);
        for shard in 0..shard_count {
            chunks.routes.set_peer(ShardId(shard), u32::from(shard / 2 + 1));
        }
        Self { chunks, shard_map: ShardMap { shard_count, graphs: Default::default() } }
    }

    fn insert_chunk(&mut self, sends: &[Send]) -> ChunkKey {
        let mut writer = ChunkWriter::default();
        for (number, (length, recipients)) in sends.iter().enumerate() {
            let tags = recipients.iter().map(|&(key, sequence)| {
                DeliveryTag::new(
                    ActorId { group: 1, key },
                    SequenceNumber(sequence),
                    DeliveryKind::Next,
                )
            });
            let payload = &vec![number as u8; *length];
            writer.write_message(Message { actor: ActorId::default(), payload }, tags);
        }
        let origin = (ShardId(0), ChunkId { index: RecordIndex(1), ordinal: 0 });
        self.chunks.insert(Instant(0), origin, writer.finish().into(), &self.shard_map)
    }

    /// Returns the deliveries of a multicast whose encoded message has `length` bytes.
    fn expand_multicast(&mut self, length: usize, recipient_count: u64) -> Vec<Delivery> {
        let header_bytes = if length < 1 << 15 { HEADER_BYTES } else { 2 * HEADER_BYTES };
        let recipients = (0..recipient_count).map(|key| (key, 1)).collect();
        let chunk = self.insert_chunk(&[(length - header_bytes, recipients)]);
        self.chunks.iter_deliveries(chunk, 0).collect()
    }

    /// Checks that each segment expands to its shard's deliveries, in the order of the chunk.
    fn check_route(&self, chunk: ChunkKey) {
        let mut expected = Vec::new();
        let view = ChunkView::parse_valid(self.chunks.get_bytes(chunk));
        view.visit_deliveries(|_, start, tag| {
            expected.push((self.shard_map.get_shard(tag.get_recipient()), tag, start))
        });
        let mut actual = Vec::new();
        for (index, segment) in (0..).zip(&self.chunks.get_route(chunk).segments) {
            let deliveries = self.chunks.iter_deliveries(chunk, index);
            actual.extend(deliveries.map(|delivery| (segment.shard, delivery.tag, delivery.start)));
        }
        [&mut expected, &mut actual].into_iter().for_each(|list| list.sort_by_key(|item| item.0));
        assert_eq!(actual, expected);
    }
}

fn open_lane(window_bytes: usize) -> Lane {
    let mut lane = Lane::default();
    lane.target = Some((NodeId(1), Epoch(1)));
    lane.open_if_closed(ShardId(0), &mut 0, window_bytes).unwrap();
    lane
}

fn generate_sends() -> impl Strategy<Value = Vec<Send>> {
    let key = prop_oneof![9 => 0..40_u64, 1 => Just(u64::MAX)];
    let sequence = prop_oneof![9 => Just(5_u64), 1 => 1..9_u64];
    vec((0..300_usize, vec((key, sequence), 1..12)), 8..20)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn route_is_reused_exactly_when_all_sequence_numbers_shift_together(
        mut sends in generate_sends(),
        shift in 0..1000_u64,
        change in prop::option::of((any::<prop::sample::Index>(), 0..4_u8)),
    ) {
        let mut fixture = Fixture::new(6);
        let first = fixture.insert_chunk(&sends);
        for (length, recipients) in &mut sends {
            *length += shift as usize % 3;
            recipients.iter_mut().for_each(|(_, sequence)| *sequence += shift);
        }
        if let Some((index, kind)) = change {
            let index = index.index(sends.len());
            let recipients = &mut sends[index].1;
            match (kind, recipients.last_mut().unwrap()) {
                (0, (key, _)) => *key ^= 1,
                (1, (_, sequence)) => *sequence += 1,
                (2, &mut last) => recipients.push(last),
                _ => drop(sends.remove(index)),
            }
        }
        let second = fixture.insert_chunk(&sends);
        prop_assert_eq!(fixture.chunks.get_route(second).name.is_some(), change.is_none());
        [first, second].into_iter().for_each(|chunk| fixture.check_route(chunk));
    }
}

#[test]
fn repeated_segment_is_installed_once_for_each_opening_of_its_lane() {
    let mut fixture = Fixture::new(1);
    let mut encode_round = |sequence, lane_id| {
        let chunk = fixture.insert_chunk(&[(10, (0..20).map(|key| (key, sequence)).collect())]);
        let (form, deliveries) = fixture.chunks.get_route_mut(chunk).encode_segment(0, lane_id);
        (form, deliveries.is_empty())
    };
    assert!(matches!(encode_round(1, 1), (RunForm::Listed(20), false)));
    assert!(matches!(encode_round(2, 1), (RunForm::Installed(20, _), false)));
    assert!(matches!(encode_round(3, 1), (RunForm::Repeated(_), true)));
    assert!(matches!(encode_round(4, 2), (RunForm::Installed(20, _), false)));
}

#[test]
fn closed_lane_queues_compiled_and_expanded_sections_in_their_order() {
    let (mut fixture, mut lane) = (Fixture::new(1), open_lane(1 << 20));
    let mut writer = DataMessageWriter::default();
    for sequence in 1..=5 {
        let chunk = fixture.insert_chunk(&[(10, vec![(7, sequence), (8, sequence)])]);
        writer.start_message();
        if sequence % 2 == 0 {
            lane.push_segment(chunk, 0, 2, 0, 100);
            lane.write_compiled_section(ShardId(0), &mut writer, &mut fixture.chunks);
        } else {
            fixture.chunks.iter_deliveries(chunk, 0).for_each(|delivery| lane.push(delivery));
            if sequence < 5 {
                lane.write_section(ShardId(0), &mut writer, PART_BYTES, &mut fixture.chunks);
            }
        }
    }
    lane.handle_ack(1, 1 << 20, &mut fixture.chunks);
    assert_eq!(lane.close(&fixture.chunks), 6);
    let sequences: Vec<_> =
        lane.queue.iter().map(|delivery| delivery.tag.get_sequence().0).collect();
    assert_eq!(sequences, [2, 2, 3, 3, 4, 4, 5, 5]);
    assert_eq!(lane.get_queued_bytes(), 4 * (HEADER_BYTES + 10 + 2 * DELIVERY_OVERHEAD_BYTES));
}

/// An unreachable recipient pins many chunks, which must not slow the other lanes.
#[test]
fn message_has_only_the_chunks_that_it_refers_to() {
    let (mut fixture, mut writer) = (Fixture::new(1), DataMessageWriter::default());
    let deliveries: Vec<_> =
        (0..1000).flat_map(|index| fixture.expand_multicast(HEADER_BYTES + index, 1)).collect();
    for indexes in [[999, 7, 999], [7, 500, 500]] {
        writer.start_message();
        let mut section = writer.start_section(ShardId(0), 1, 10_000, 10_000);
        for index in indexes {
            section.write_run(&deliveries[index..][..1], &mut fixture.chunks);
        }
        section.finish();
        let messages = finish_messages(&mut writer);
        let get_message = |index: usize| -> Bytes {
            fixture.chunks.get_bytes(deliveries[index].chunk).slice(..HEADER_BYTES + index)
        };
        assert_eq!(messages, [get_message(indexes[0]), get_message(indexes[1])].concat());
    }
}

#[test]
fn multicast_bytes_are_linear_in_message_length_plus_recipient_count() {
    const RECIPIENT_COUNT: usize = 1000;
    for length in [100, PART_BYTES - 10, PART_BYTES + 1, 100 * PART_BYTES] {
        for window_bytes in [1, PART_BYTES, 1 << 20] {
            let (mut fixture, mut lane) = (Fixture::new(1), open_lane(window_bytes));
            let deliveries = fixture.expand_multicast(length, RECIPIENT_COUNT as u64);
            deliveries.into_iter().for_each(|delivery| lane.push(delivery));
            let (mut writer, mut total_bytes, mut section_count) =
                (DataMessageWriter::default(), 0, 0);
            while lane.can_send() {
                writer.start_message();
                lane.write_section(ShardId(0), &mut writer, PART_BYTES, &mut fixture.chunks);
                let message_bytes = finish_messages(&mut writer).len();
                let in_flight_bytes = lane.get_queued_bytes() - lane.get_unsent_bytes();
                assert!(message_bytes <= in_flight_bytes, "the window is charged for each copy");
                total_bytes += message_bytes;
                section_count += 1;
                lane.handle_ack(section_count, window_bytes, &mut fixture.chunks);
            }
            assert_eq!((lane.queue.len(), lane.get_queued_bytes()), (0, 0));
            let max_bytes = length + RECIPIENT_COUNT * DELIVERY_OVERHEAD_BYTES;
            assert!(total_bytes <= max_bytes, "{length}, {window_bytes}: {total_bytes}");
        }
    }
}

#[test]
fn message_is_charged_when_its_first_delivery_is_held_or_released() {
    let (mut fixture, mut lane) = (Fixture::new(1), Lane::default());
    let [first, second] = [1000, 2000].map(|length| fixture.expand_multicast(length, 2));
    first.into_iter().for_each(|delivery| lane.push(delivery));
    lane.retain_deliveries(Delivery::is_shared);
    assert_eq!(lane.get_queued_bytes(), 1000 + DELIVERY_OVERHEAD_BYTES);
    lane.push(second[1].with_shared_flag(true));
    lane.push(second[0]);
    assert_eq!(lane.get_queued_bytes(), 3000 + 3 * DELIVERY_OVERHEAD_BYTES);
}

#[test]
fn route_that_opens_or_closes_pairs_is_never_named() {
    for kind in [DeliveryKind::Next, DeliveryKind::First, DeliveryKind::Close] {
        let Fixture { mut chunks, shard_map } = Fixture::new(1);
        let [_, repeated] = [1, 2].map(|index| {
            let mut writer = ChunkWriter::default();
            let tags = (0..20_u32).map(|key| {
                DeliveryTag::new(ActorId { group: 1, key: key.into() }, SequenceNumber(index), kind)
            });
            writer.write_message(Message { actor: ActorId::default(), payload: &[] }, tags);
            let origin = (ShardId(0), ChunkId { index: RecordIndex(index), ordinal: 0 });
            chunks.insert(Instant(0), origin, writer.finish().into(), &shard_map)
        });
        assert_eq!(chunks.get_route(repeated).name.is_some(), kind == DeliveryKind::Next);
    }
}

#[test]
fn largest_messages_to_many_shards_of_a_node_fit_frames() {
    const SHARD_COUNT: u16 = 17;
    let (_, config) = build_links();
    let (mut outbox, shard_map) = (Outbox::new(&config), Fixture::new(SHARD_COUNT).shard_map);
    for shard in (0..SHARD_COUNT).map(ShardId) {
        outbox.lanes.push(Lane::default());
        outbox.retarget_lane(shard, Some((config.node_id, Epoch(1))));
    }
    let message = Message { actor: ActorId::default(), payload: &vec![0; MAX_MESSAGE_BYTES] };
    for shard in (0..SHARD_COUNT).map(ShardId) {
        let mut actors = (0..).map(|key| ActorId { group: 1, key });
        let recipient = actors.find(|actor| shard_map.get_shard(*actor) == shard).unwrap();
        let mut writer = ChunkWriter::default();
        writer.write_message(
            message,
            [DeliveryTag::new(recipient, SequenceNumber(1), DeliveryKind::Next)],
        );
        let origin = (shard, ChunkId { index: RecordIndex(1), ordinal: 0 });
        outbox.add_chunk(Instant(0), origin, &writer.finish().into(), &shard_map);
    }
    let mut message_count = 0;
    while outbox.can_transmit(|_| 0) {
        for body in run_sweep(&mut outbox) {
            assert!(body.len() < MAX_FRAME_BYTES / 2, "a data message has {} bytes", body.len());
            message_count += body.len() / MAX_MESSAGE_BYTES;
        }
    }
    assert_eq!(message_count, usize::from(SHARD_COUNT));
}

#[test]
fn only_bytes_held_for_whole_recipients_shrink_the_reserve() {
    // Returns the room beyond `chunk_count` held chunks, of which two fill the outbox.
    let measure_room_bytes = |chunk_count: usize, sender| {
        let (mut fixture, mut holds) = (Fixture::new(1), Holds::default());
        let queue: Vec<_> =
            (0..chunk_count).flat_map(|_| fixture.expand_multicast(1000, 1)).collect();
        let (source, chunk_bytes, _) = fixture.chunks.get_usage(queue[0].chunk);
        let hold = Hold { recipient: queue[0].tag.get_recipient(), sender };
        holds.queues.insert((ShardId(0), hold), queue);
        let limits = Limits { shard_outbox_bytes: 2 * chunk_bytes, ..Limits::default() };
        assert!(holds.update_exempt_bytes(&fixture.chunks, &limits));
        let reserve_bytes = limits.get_outbox_reserve_bytes();
        (reserve_bytes + holds.exempt_bytes[&source] - chunk_count * chunk_bytes, reserve_bytes)
    };
    for (chunk_count, divisor) in [(1, 1), (2, 1), (4, 4), (8, 16), (200, 10_000)] {
        let (room_bytes, reserve_bytes) = measure_room_bytes(chunk_count, None);
        assert_eq!(room_bytes, (reserve_bytes / divisor).max(1), "{chunk_count} chunks");
        assert_eq!(measure_room_bytes(chunk_count, Some(ActorId::default())).0, reserve_bytes);
    }
}

#[test]
fn ack_counts_only_for_its_own_opening_of_the_lane() {
    let (_, config) = build_links();
    let (mut outbox, shard) = (Outbox::new(&config), ShardId(0));
    outbox.lanes.push(Lane::default());
    outbox.retarget_lane(shard, Some((config.node_id, Epoch(1))));
    let mut writer = ChunkWriter::default();
    let tag = DeliveryTag::new(ActorId { group: 1, key: 0 }, SequenceNumber(1), DeliveryKind::Next);
    writer.write_message(Message { actor: ActorId::default(), payload: &[0] }, [tag]);
    let origin = (shard, ChunkId { index: RecordIndex(1), ordinal: 0 });
    outbox.add_chunk(Instant(0), origin, &writer.finish().into(), &Fixture::new(1).shard_map);
    run_sweep(&mut outbox);
    let open_id = outbox.lanes[0].id.unwrap();
    for lane_id in [open_id.wrapping_sub(1), open_id] {
        let ack = LaneMessage::Ack { shard, lane_id, section_count: 1, window_bytes: 1 << 20 };
        outbox.handle_message(Instant(0), config.node_id, ack);
        assert_eq!(outbox.lanes[0].get_oldest_chunk().is_none(), lane_id == open_id);
    }
}

#[test]
#[cfg(feature = "planted-bugs")]
fn planted_bugs_are_caught() {
    use crate::planted_bugs::PlantedBug;
    PlantedBug::AcknowledgementOfOldLane
        .assert_caught_by(ack_counts_only_for_its_own_opening_of_the_lane);
}

/// Returns what follows the sections and the offsets in the writer's data message.
fn finish_messages(writer: &mut DataMessageWriter) -> Bytes {
    let mut frame = FrameWriter::default();
    writer.finish_message(&mut frame);
    let body = frame.finish().into_bytes();
    let mut reader = crate::format::codec::Reader::new(&body);
    for item_bytes in [1, 4] {
        let item_count = reader.read_u32().unwrap();
        reader.read_exact(item_count as usize * item_bytes).unwrap();
    }
    body.slice(reader.get_offset()..)
}

/// Returns the bodies of one sweep's data messages.
fn run_sweep(outbox: &mut Outbox) -> Vec<Bytes> {
    outbox.start_sweep(|_| 0);
    let poll_body = || {
        let mut frame = FrameWriter::default();
        outbox.poll_data()?.write_body(&mut frame);
        Some(frame.finish().into_bytes())
    };
    std::iter::from_fn(poll_body).collect()
}
