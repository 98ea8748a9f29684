use std::time::Duration;

use bytes::Bytes;

use super::Outbox;
use super::chunks::{ChunkSet, Delivery};
use super::data_message::DataMessageWriter;
use super::holds::Holds;
use super::lane::Lane;
use crate::config::{Limits, MAX_MESSAGE_BYTES};
use crate::format::chunk::ChunkWriter;
use crate::format::codec::Reader;
use crate::format::message::{DELIVERY_OVERHEAD_BYTES, Message};
use crate::format::peer::{Hold, LaneAck, LaneMessage};
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::frame::FrameWriter;
use crate::id::{ActorId, Epoch, GroupId, NodeId, RecordIndex, SequenceNumber, ShardId};
use crate::image::ChunkId;
use crate::io::MAX_FRAME_BYTES;
use crate::link::tests::build_links;
use crate::metrics::Work;
use crate::placement::ShardMap;
use crate::time::Instant;
use crate::turn::{Application, Group, Placement};

const PART_BYTES: usize = 4096;
const HEADER_BYTES: usize = 8;
const PEER: NodeId = NodeId(7);
const ORIGIN: (ShardId, ChunkId) = (ShardId(0), ChunkId { index: RecordIndex(1), ordinal: 0 });

#[derive(Default)]
struct Fixture {
    chunks: ChunkSet,
}

impl Fixture {
    /// Returns the deliveries of a multicast whose encoded message has `length` bytes.
    fn expand_multicast(&mut self, length: usize, recipient_count: u64) -> Vec<Delivery> {
        let header_bytes = if length < 1 << 15 { HEADER_BYTES } else { 2 * HEADER_BYTES };
        let tags: Vec<_> = (0..recipient_count).map(|key| build_tag(key, 1)).collect();
        let (chunk, bytes) =
            (self.chunks.get_vacant_key(), build_chunk(length - header_bytes, &tags));
        self.chunks.insert(Instant(0), ORIGIN, bytes, vec![0, length as u32], tags.len());
        tags.into_iter().map(|tag| self.chunks.build_delivery(chunk, tag, 0)).collect()
    }
}

fn build_tag(key: u64, sequence: u64) -> DeliveryTag {
    DeliveryTag::new(ActorId { group: 1, key }, SequenceNumber(sequence), DeliveryKind::Next)
}

fn build_chunk(payload_bytes: usize, tags: &[DeliveryTag]) -> Bytes {
    let (mut writer, payload) = (ChunkWriter::default(), &vec![payload_bytes as u8; payload_bytes]);
    writer.write_message(Message { actor: ActorId::default(), payload }, tags.iter().copied());
    writer.finish().into()
}

/// `PEER` runs every shard.
fn build_outbox(shard_count: u16) -> (Outbox, ShardMap) {
    let mut outbox = Outbox::new(&build_links().1);
    outbox.set_targets(1, (0..shard_count).map(|_| Some((PEER, Epoch(1)))));
    (outbox, ShardMap { shard_count, graphs: Default::default() })
}

fn build_ack(lane_id: u64, message_number: u64, byte_count: usize, window_bytes: usize) -> LaneAck {
    let (byte_count, window_bytes) = (byte_count as u64, window_bytes as u64);
    LaneAck { shard: ShardId(0), lane_id, message_number, byte_count, window_bytes }
}

fn open_lane(window_bytes: usize) -> Lane {
    let mut lane = Lane::new(ShardId(0));
    lane.open_if_closed(&mut 0, window_bytes).unwrap();
    lane
}

#[test]
fn closed_lane_queues_the_deliveries_of_parts_and_of_its_queue_in_their_order() {
    let (mut outbox, shard_map) = build_outbox(1);
    for sequence in 1..=7 {
        let chunk = build_chunk(10, &[build_tag(7, sequence), build_tag(8, sequence)]);
        outbox.add_chunk(Instant(0), ORIGIN, &chunk, &shard_map);
        if sequence % 2 == 1 {
            outbox.expand_unsent_parts(0);
        }
        if sequence < 7 {
            assert_eq!(run_sweep(&mut outbox).len(), 1);
        }
    }
    let cost = HEADER_BYTES + 10 + 2 * DELIVERY_OVERHEAD_BYTES;
    outbox.handle_message(Instant(0), PEER, LaneMessage::Ack(vec![build_ack(1, 1, cost, 1 << 20)]));
    outbox.close_lane(ShardId(0));
    assert_eq!(outbox.get_retransmitted_count(), 10);
    let lane = &outbox.peers[0].lanes[0];
    let queue = lane.get_queue().unwrap().iter();
    let sequences: Vec<_> = queue.map(|delivery| delivery.tag.get_sequence().0).collect();
    assert_eq!(sequences, [2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7]);
    assert_eq!(lane.get_queued_bytes(), 6 * cost);
}

#[test]
fn message_that_was_sent_with_a_vote_is_no_delay() {
    const STEP_GROUP: GroupId = 2;
    let group = Group {
        placement: Placement::Hash,
        voter_groups: vec![STEP_GROUP],
        typed_voter_groups: Vec::new(),
        is_reduction: false,
        load: Box::new(|_, _| unreachable!()),
        read_step_count: None,
        batch_handler: None,
    };
    let application = Application { version: String::new(), groups: [(STEP_GROUP, group)].into() };
    let step_actor = ActorId { group: STEP_GROUP, key: 0 };
    let vote = DeliveryTag::new(step_actor, SequenceNumber(1), DeliveryKind::Next);
    let cases = [(vote, true, 0), (vote, false, 1), (build_tag(8, 1), true, 1)];
    for (second_tag, is_sent, expected_count) in cases {
        let (mut outbox, shard_map) = build_outbox(1);
        for tag in [build_tag(7, 1), second_tag] {
            outbox.add_chunk(Instant(0), ORIGIN, &build_chunk(10, &[tag]), &shard_map);
        }
        outbox.expand_unsent_parts(0);
        if is_sent {
            run_sweep(&mut outbox);
        }
        let (now, park_delay, mut delay_count) = (Instant(15_000_000), Duration::from_secs(2), 0);
        outbox.visit_delays(now, park_delay, &application, &mut |_, _, _| delay_count += 1);
        assert_eq!(delay_count, expected_count, "is_sent: {is_sent}");
    }
}

/// An unreachable recipient pins many chunks, which must not slow the other lanes.
#[test]
fn message_has_only_the_chunks_that_it_refers_to() {
    let (mut fixture, mut writer) = (Fixture::default(), DataMessageWriter::default());
    let deliveries: Vec<_> =
        (0..1000).flat_map(|index| fixture.expand_multicast(HEADER_BYTES + index, 1)).collect();
    for indexes in [[999, 7, 999], [7, 500, 500]] {
        let mut lanes = [open_lane(10_000)];
        writer.start_message(1);
        let mut section = writer.start_section(0, 10_000, 10_000);
        for index in indexes {
            section.write_run(&deliveries[index..][..1], &mut fixture.chunks);
        }
        writer.finish_sections(&mut lanes);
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
            let (mut fixture, mut lane) = (Fixture::default(), open_lane(window_bytes));
            let deliveries = fixture.expand_multicast(length, RECIPIENT_COUNT as u64);
            deliveries.into_iter().for_each(|delivery| lane.get_queue_mut().push(delivery));
            let (mut writer, mut total_bytes, mut number) = (DataMessageWriter::default(), 0, 0);
            while lane.can_send() {
                number += 1;
                writer.start_message(number);
                lane.write_section((0, number), &mut writer, PART_BYTES, &mut fixture.chunks);
                writer.finish_sections(std::slice::from_mut(&mut lane));
                let message_bytes = finish_messages(&mut writer).len();
                let in_flight_bytes = lane.get_queued_bytes() - lane.get_unsent_bytes();
                assert!(message_bytes <= in_flight_bytes, "the window is charged for each copy");
                total_bytes += message_bytes;
                lane.handle_ack(
                    &build_ack(1, number, usize::MAX, window_bytes),
                    &mut fixture.chunks,
                );
            }
            assert_eq!((lane.get_queue().is_none(), lane.get_queued_bytes()), (true, 0));
            let max_bytes = length + RECIPIENT_COUNT * DELIVERY_OVERHEAD_BYTES;
            assert!(total_bytes <= max_bytes, "{length}, {window_bytes}: {total_bytes}");
        }
    }
}

#[test]
fn message_is_charged_when_its_first_delivery_is_held_or_released() {
    let (mut fixture, mut lane) = (Fixture::default(), Lane::new(ShardId(0)));
    let [first, second] = [1000, 2000].map(|length| fixture.expand_multicast(length, 2));
    first.into_iter().for_each(|delivery| lane.get_queue_mut().push(delivery));
    lane.get_queue_mut().retain_deliveries(Delivery::is_shared);
    assert_eq!(lane.get_queued_bytes(), 1000 + DELIVERY_OVERHEAD_BYTES);
    lane.get_queue_mut().push(second[1].with_shared_flag(true));
    lane.get_queue_mut().push(second[0]);
    assert_eq!(lane.get_queued_bytes(), 3000 + 3 * DELIVERY_OVERHEAD_BYTES);
}

#[test]
fn delivery_that_opens_or_closes_its_pair_is_never_routed() {
    for kind in [DeliveryKind::Next, DeliveryKind::First, DeliveryKind::Close] {
        let (mut outbox, shard_map) = build_outbox(1);
        for (sequence, kind) in (1..).zip([DeliveryKind::Next, DeliveryKind::Next, kind]) {
            let tag =
                DeliveryTag::new(ActorId { group: 1, key: 0 }, SequenceNumber(sequence), kind);
            outbox.add_chunk(Instant(0), ORIGIN, &build_chunk(0, &[tag]), &shard_map);
        }
        run_sweep(&mut outbox);
        let routed_count = outbox.get_work_counts()[Work::RoutedDelivery];
        assert_eq!(routed_count, u64::from(kind == DeliveryKind::Next));
    }
}

#[test]
fn largest_messages_to_many_shards_of_a_node_fit_frames() {
    const SHARD_COUNT: u16 = 17;
    let (mut outbox, shard_map) = build_outbox(SHARD_COUNT);
    for shard in (0..SHARD_COUNT).map(ShardId) {
        let mut tags = (0..).map(|key| build_tag(key, 1));
        let tag = tags.find(|tag| shard_map.get_shard(tag.get_recipient()) == shard).unwrap();
        let chunk = build_chunk(MAX_MESSAGE_BYTES, &[tag]);
        outbox.add_chunk(Instant(0), (shard, ORIGIN.1), &chunk, &shard_map);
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
        let (mut fixture, mut holds) = (Fixture::default(), Holds::default());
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
    let (mut outbox, shard_map) = build_outbox(1);
    outbox.add_chunk(Instant(0), ORIGIN, &build_chunk(1, &[build_tag(0, 1)]), &shard_map);
    run_sweep(&mut outbox);
    let open_id = outbox.peers[0].lanes[0].get_id().unwrap();
    for lane_id in [open_id.wrapping_sub(1), open_id + 1, open_id] {
        let ack = LaneMessage::Ack(vec![build_ack(lane_id, 1, usize::MAX, 1 << 20)]);
        outbox.handle_message(Instant(0), PEER, ack);
        assert_eq!(outbox.is_idle(), lane_id == open_id);
    }
}

#[test]
fn old_chunk_without_acks_is_expanded_only_if_its_source_lacks_room() {
    for has_room in [true, false] {
        let (mut outbox, shard_map) = build_outbox(1);
        outbox.limits.shard_outbox_bytes = if has_room { 1 << 20 } else { 2 };
        outbox.add_chunk(Instant(0), ORIGIN, &build_chunk(1, &[build_tag(0, 1)]), &shard_map);
        run_sweep(&mut outbox);
        outbox.compact_chunks(Instant(10_000_000), Duration::from_secs(2));
        assert_eq!(outbox.peers[0].lanes[0].get_queue().is_none(), has_room);
    }
}

#[test]
fn extended_lane_repeats_its_ack_request_only_while_it_is_backlogged() {
    let (mut outbox, shard_map) = build_outbox(1);
    outbox.limits.lane_queue_bytes = 100;
    outbox.add_chunk(Instant(0), ORIGIN, &build_chunk(1000, &[build_tag(0, 1)]), &shard_map);
    run_sweep(&mut outbox);
    let (shard, lane_id) = (ShardId(0), outbox.peers[0].lanes[0].get_id().unwrap());
    assert_eq!([(); 2].map(|()| outbox.take_ack_requests(&[]).len()), [1, 0]);
    let request_counts = [500, 2000].map(|extension_bytes| {
        outbox.clear_admission_change();
        let extension = LaneMessage::Extend { shard, lane_id, extension_bytes };
        outbox.handle_message(Instant(0), PEER, extension);
        assert!(outbox.may_need_ack_request());
        outbox.take_ack_requests(&[]).len()
    });
    assert_eq!(request_counts, [1, 0]);
}

#[test]
fn stalled_lane_keeps_only_its_own_chunks() {
    let (mut outbox, shard_map) = build_outbox(2);
    for shard in [1, 0].map(ShardId) {
        let mut tags = (0..).map(|key| build_tag(key, 1));
        let tag = tags.find(|tag| shard_map.get_shard(tag.get_recipient()) == shard).unwrap();
        outbox.add_chunk(Instant(0), (shard, ORIGIN.1), &build_chunk(1, &[tag]), &shard_map);
    }
    assert_eq!(run_sweep(&mut outbox).len(), 1);
    let ack = build_ack(outbox.peers[0].lanes[0].get_id().unwrap(), 1, usize::MAX, 1 << 20);
    outbox.handle_message(Instant(0), PEER, LaneMessage::Ack(vec![ack]));
    let changes = outbox.take_chunk_changes();
    assert_eq!(changes.iter().map(|change| change.shard).collect::<Vec<_>>(), [ShardId(0)]);
}

#[test]
fn acks_of_all_lanes_leave_with_the_data_unless_their_link_is_reset() {
    for is_reset in [false, true] {
        let (mut outbox, shard_map) = build_outbox(1);
        for (shard, message_number) in [(0, 1), (1, 1), (0, 2)] {
            let ack = LaneAck { shard: ShardId(shard), ..build_ack(1, message_number, 0, 0) };
            outbox.get_pending_acks().add_ack(Instant(0), PEER, ack);
        }
        if is_reset {
            outbox.handle_link_reset(PEER);
        }
        outbox.add_chunk(Instant(0), ORIGIN, &build_chunk(1, &[build_tag(0, 1)]), &shard_map);
        outbox.start_sweep(Instant(0), |_| 0);
        let numbers: Vec<_> = match outbox.poll_data().unwrap().acks {
            Some(LaneMessage::Ack(acks)) => acks.iter().map(|ack| ack.message_number).collect(),
            _ => Vec::new(),
        };
        assert_eq!(numbers, if is_reset { &[][..] } else { &[2, 1] });
    }
}

#[test]
#[cfg(feature = "planted-bugs")]
fn planted_bugs_are_caught() {
    use crate::planted_bugs::PlantedBug;
    PlantedBug::AcknowledgementOfOldLane
        .assert_caught_by(ack_counts_only_for_its_own_opening_of_the_lane);
    PlantedBug::AcknowledgementOutlastsLink
        .assert_caught_by(acks_of_all_lanes_leave_with_the_data_unless_their_link_is_reset);
}

/// Returns what follows the sections and the offsets in the writer's data message.
fn finish_messages(writer: &mut DataMessageWriter) -> Bytes {
    let mut frame = FrameWriter::default();
    writer.write_body(&mut frame);
    let body = frame.finish().into_bytes();
    let mut reader = Reader::new(&body);
    reader.read_varint().unwrap();
    reader.read_bytes().unwrap();
    let [0, 0, offset_count] = [(); 3].map(|()| reader.read_integer::<usize>().unwrap()) else {
        panic!("a queue's section needs no part")
    };
    reader.read_exact(4 * offset_count).unwrap();
    body.slice(reader.get_offset()..)
}

/// Returns the bodies of one sweep's data messages.
fn run_sweep(outbox: &mut Outbox) -> Vec<Bytes> {
    outbox.start_sweep(Instant(0), |_| 0);
    let poll_body = || {
        let mut frame = FrameWriter::default();
        outbox.poll_data()?.write_body(&mut frame);
        Some(frame.finish().into_bytes())
    };
    std::iter::from_fn(poll_body).collect()
}
