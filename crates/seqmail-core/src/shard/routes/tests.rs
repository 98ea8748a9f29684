//! Runs an outbox against the receiving ends of its lanes, with nothing between them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;

use super::*;
use crate::config::{Limits, NodeConfig};
use crate::format::chunk::ChunkWriter;
use crate::format::data::{DataSection, visit_sections};
use crate::format::message::Message;
use crate::format::peer::{Hold, LaneAck, LaneMessage};
use crate::frame::FrameWriter;
use crate::id::{ActorId, Epoch, NodeId, RecordIndex};
use crate::image::ChunkId;
use crate::link::tests::build_links;
use crate::metrics::Work;
use crate::outbox::Outbox;
use crate::placement::ShardMap;
use crate::time::Instant;

const TICK: Duration = Duration::from_millis(100);
const SOURCE_COUNT: u64 = 2;

/// A sender's key, and the keys of one message's recipients.
type Send = (u64, Vec<u64>);
/// The recipient's key, the offset and the sequence number of each delivery.
type Deliveries = Vec<(u64, u32, u64)>;
/// The keys of a sender and a recipient.
type PairKey = (u64, u64);

struct Cluster {
    now: Instant,
    config: NodeConfig,
    outbox: Outbox,
    shard_map: ShardMap,
    targets: Vec<Option<(NodeId, Epoch)>>,
    table_version: u64,
    lanes: BTreeMap<ShardId, Receiver>,
    pairs: BTreeMap<PairKey, PairState>,
    /// The pairs of each chunk that the outbox has not released, with their sequence numbers.
    chunks: BTreeMap<RecordIndex, Vec<(PairKey, u64)>>,
    chunk_count: u64,
    window_bytes: u64,
    rewind_count: usize,
}

#[derive(Default)]
struct PairState {
    /// The payload of each message.
    sent: Vec<u64>,
    received_count: u64,
    acked_count: u64,
}

struct Receiver {
    node: NodeId,
    lane_id: u64,
    routes: InstalledRoutes,
    byte_count: u64,
    /// The deliveries have their senders' keys in place of their offsets.
    unacked: VecDeque<(LaneAck, Deliveries)>,
}

impl DeliverySink for Deliveries {
    fn find_slot(&mut self, tag: DeliveryTag) -> Slot {
        Slot(tag.get_recipient().key as u32)
    }

    fn add_listed(&mut self, tag: DeliveryTag, offset: u32) -> Result<(), DecodeError> {
        self.push((tag.get_recipient().key, offset, tag.get_sequence().0));
        Ok(())
    }

    fn add_routed(&mut self, slot: Slot, offset: u32, sequence: SequenceNumber, _: TargetIndex) {
        self.push((slot.0.into(), offset, sequence.0));
    }
}

fn build_actor(key: u64) -> ActorId {
    ActorId { group: 1, key }
}

impl Cluster {
    fn new(node_count: u16, shard_count: u16, limits: Limits) -> Self {
        let config = NodeConfig { limits, ..build_links().1 };
        let get_target = |shard: u16| Some((NodeId((shard % node_count).into()), Epoch(1)));
        let mut cluster = Self {
            now: Instant(0),
            outbox: Outbox::new(&config),
            config,
            shard_map: ShardMap { shard_count, graphs: Default::default() },
            targets: (0..shard_count).map(get_target).collect(),
            table_version: 0,
            lanes: BTreeMap::new(),
            pairs: BTreeMap::new(),
            chunks: BTreeMap::new(),
            chunk_count: 0,
            window_bytes: 1 << 20,
            rewind_count: 0,
        };
        cluster.publish_targets();
        cluster
    }

    fn publish_targets(&mut self) {
        self.table_version += 1;
        self.outbox.set_targets(self.table_version, self.targets.iter().copied());
    }

    fn move_shard(&mut self, shard: ShardId, node: Option<NodeId>) {
        self.targets[shard.to_index()] = node.map(|node| (node, Epoch(self.table_version + 1)));
        self.lanes.remove(&shard);
        self.publish_targets();
    }

    /// Commits one chunk for each source. `is_first` says whether a delivery opens its pair again.
    fn commit_sends(&mut self, sends: &[Send], mut is_first: impl FnMut() -> bool) {
        for source in 0..SOURCE_COUNT {
            let (mut writer, mut deliveries) = (ChunkWriter::default(), Vec::new());
            self.chunk_count += 1;
            for (number, (sender, keys)) in
                (0..).zip(sends).filter(|it| it.1.0 % SOURCE_COUNT == source)
            {
                let value: u64 = self.chunk_count << 32 | number;
                let tags: Vec<_> = (keys.iter())
                    .map(|&key| {
                        let sent = &mut self.pairs.entry((*sender, key)).or_default().sent;
                        sent.push(value);
                        deliveries.push(((*sender, key), sent.len() as u64));
                        let is_first = sent.len() == 1 || is_first();
                        let kind = if is_first { DeliveryKind::First } else { DeliveryKind::Next };
                        DeliveryTag::new(build_actor(key), SequenceNumber(sent.len() as u64), kind)
                    })
                    .collect();
                let payload = &value.to_le_bytes().repeat(1 + (value % 7) as usize);
                writer.write_message(Message { actor: build_actor(*sender), payload }, tags);
            }
            if !deliveries.is_empty() {
                let id = ChunkId { index: RecordIndex(self.chunk_count), ordinal: 0 };
                let bytes = Bytes::from(writer.finish());
                self.outbox.add_chunk(
                    self.now,
                    (ShardId(source as u16), id),
                    &bytes,
                    &self.shard_map,
                );
                self.chunks.insert(id.index, deliveries);
            }
        }
    }

    fn transmit(&mut self) {
        self.outbox.start_sweep(self.now, |_| 0);
        let mut rewinds = Vec::new();
        while let Some(mut data) = self.outbox.poll_data() {
            let (node, mut frame) = (data.peer, FrameWriter::default());
            for opening in data.lane_openings.drain(..) {
                let LaneMessage::Open { shard, lane_id, .. } = opening else { unreachable!() };
                let (routes, unacked) = Default::default();
                self.lanes
                    .insert(shard, Receiver { node, lane_id, routes, byte_count: 0, unacked });
            }
            data.write_body(&mut frame);
            rewinds.extend(self.receive_data(node, &frame.finish().into_bytes()));
        }
        self.rewind_count += rewinds.len();
        rewinds.into_iter().for_each(|shard| self.rewind_lane(shard, Vec::new()));
    }

    /// Checks that each delivery is its pair's next or a duplicate. Returns the lanes that lack a route.
    fn receive_data(&mut self, node: NodeId, body: &[u8]) -> Vec<ShardId> {
        let mut outdated_shards = Vec::new();
        let visit = |section: DataSection| {
            let header = section.header;
            let lane = self.lanes.get_mut(&header.shard).expect("the lane is open");
            assert_eq!((lane.node, lane.lane_id), (node, header.lane_id));
            let mut deliveries = Vec::new();
            // The rest of such a lane is sent again.
            if lane.byte_count == u64::MAX {
                return;
            }
            match lane.routes.read_section(section.read_runs(body), &mut deliveries) {
                Ok(()) => assert_eq!(deliveries.len(), header.delivery_count as usize),
                Err(SectionError::Malformed(error)) => panic!("{error}"),
                Err(SectionError::Outdated) => {
                    lane.byte_count = u64::MAX;
                    return outdated_shards.push(header.shard);
                }
            }
            for (key, offset, sequence) in &mut deliveries {
                assert_eq!(self.shard_map.get_shard(build_actor(*key)), header.shard);
                let message = Message::read_validated(body, *offset);
                let pair = self.pairs.get_mut(&(message.actor.key, *key)).expect("the pair exists");
                assert!(*sequence <= pair.received_count + 1, "a delivery is early");
                assert_eq!(message.payload[..8], pair.sent[*sequence as usize - 1].to_le_bytes());
                pair.received_count = pair.received_count.max(*sequence);
                *offset = message.actor.key as u32;
            }
            lane.byte_count += u64::from(header.cost);
            let ack = LaneAck {
                shard: header.shard,
                lane_id: lane.lane_id,
                message_number: section.message_number,
                byte_count: lane.byte_count,
                window_bytes: self.window_bytes,
            };
            lane.unacked.push_back((ack, deliveries));
        };
        visit_sections(body, visit).unwrap();
        outdated_shards
    }

    fn rewind_lane(&mut self, shard: ShardId, holds: Vec<Hold>) {
        let Some(Receiver { node, lane_id, .. }) = self.lanes.remove(&shard) else { return };
        let rewind = LaneMessage::Rewind { shard, lane_id, holds, min_table_version: 0 };
        self.outbox.handle_message(self.now, node, rewind);
    }

    /// Acknowledges the sections that `is_committed` selects, and checks the chunks that this releases.
    fn acknowledge(&mut self, mut is_committed: impl FnMut() -> bool) {
        let mut acks = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (shard, lane) in &mut self.lanes {
            while is_committed()
                && let Some((ack, deliveries)) = lane.unacked.pop_front()
            {
                acks.entry(lane.node).or_default().insert(*shard, ack);
                for (key, sender, sequence) in deliveries {
                    let pair = self.pairs.get_mut(&(sender.into(), key)).unwrap();
                    pair.acked_count = pair.acked_count.max(sequence);
                }
            }
        }
        for (node, acks) in acks {
            self.outbox.handle_message(
                self.now,
                node,
                LaneMessage::Ack(acks.into_values().collect()),
            );
        }
        for change in self.outbox.take_chunk_changes().into_iter().filter(|it| it.bytes.is_none()) {
            for (pair, sequence) in self.chunks.remove(&change.id.index).unwrap() {
                assert!(sequence <= self.pairs[&pair].acked_count, "a chunk is released early");
            }
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.outbox.compact_chunks(self.now, self.config.timeouts.park_delay);
    }

    fn run_tick(&mut self, sends: &[Send]) {
        self.commit_sends(sends, || false);
        self.transmit();
        self.acknowledge(|| true);
        self.advance_time(TICK);
    }

    /// Returns the share of the listed deliveries in `tick_count` ticks.
    fn measure_listed_share(
        &mut self,
        tick_count: usize,
        mut get_sends: impl FnMut() -> Vec<Send>,
    ) -> f64 {
        let old_counts = self.outbox.get_work_counts();
        (0..tick_count).for_each(|_| self.run_tick(&get_sends()));
        let get_count = |work| (self.outbox.get_work_counts()[work] - old_counts[work]) as f64;
        1.0 - get_count(Work::RoutedDelivery) / get_count(Work::SentDelivery)
    }

    fn check_drain(&mut self) {
        while !self.chunks.is_empty() {
            let is_unacked = self.lanes.values().any(|lane| !lane.unacked.is_empty());
            assert!(is_unacked || self.outbox.can_transmit(|_| 0), "the outbox is stuck");
            self.transmit();
            self.acknowledge(|| true);
        }
        assert!(self.pairs.values().all(|pair| pair.acked_count == pair.sent.len() as u64));
        assert!(self.outbox.is_idle());
    }
}

/// Each sender has a multicast, or with `is_distinct` a message for each recipient.
fn build_graph(rng: &mut Rng, sender_count: u64, fan_out: usize, is_distinct: bool) -> Vec<Send> {
    let build_sends = |sender| {
        let mut keys = rng.choose_multiple(0..40 * fan_out as u64, fan_out);
        rng.shuffle(&mut keys);
        let groups = keys.chunks(if is_distinct { 1 } else { fan_out });
        groups.map(|keys| (sender, keys.to_vec())).collect::<Vec<_>>()
    };
    (0..sender_count).flat_map(build_sends).collect()
}

/// Skips, repeats, refuses and rewires `share` of the sends and of their deliveries.
fn vary_sends(rng: &mut Rng, graph: &[Send], share: f64) -> Vec<Send> {
    let mut sends = Vec::new();
    for (sender, keys) in graph {
        for _ in 0..if rng.f64() < share { rng.usize(..3) } else { 1 } {
            let mut keys = keys.clone();
            keys.retain(|_| rng.f64() >= share);
            for key in &mut keys {
                *key = if rng.f64() < share { rng.u64(..60) } else { *key };
            }
            sends.extend((!keys.is_empty()).then_some((*sender, keys)));
        }
    }
    sends
}

fn run_random_history(seed: u64) {
    let rng = &mut Rng::with_seed(seed);
    let part_bytes = [100, 1 << 20][rng.usize(..2)];
    let (node_count, shard_count) = (rng.u16(1..4), [1, 5, 12, 70][rng.usize(..4)]);
    let mut cluster =
        Cluster::new(node_count, shard_count, Limits { part_bytes, ..Limits::default() });
    let (sender_count, fan_out, is_distinct) = (rng.u64(1..50), rng.usize(1..7), rng.bool());
    let graph = build_graph(rng, sender_count, fan_out, is_distinct);
    let (share, mut holds) = ([0.0, 0.02, 0.2][rng.usize(..3)], Vec::new());
    for _ in 0..150 {
        let (shard, node) = (ShardId(rng.u16(..shard_count)), NodeId(rng.u16(..node_count).into()));
        match rng.u8(..60) {
            0 => cluster.move_shard(shard, (rng.u8(..4) > 0).then_some(node)),
            1 => {
                cluster.lanes.retain(|_, lane| lane.node != node);
                cluster.outbox.handle_link_reset(node);
            }
            2 => cluster.rewind_lane(shard, Vec::new()),
            3 => {
                let (sender, keys) = &graph[rng.usize(..graph.len())];
                let recipient = build_actor(keys[0]);
                let hold = Hold { recipient, sender: Some(build_actor(*sender)) };
                holds.push((cluster.shard_map.get_shard(recipient), hold));
                cluster.rewind_lane(holds[holds.len() - 1].0, vec![hold]);
            }
            4 | 5 => release_holds(&mut cluster, &mut holds),
            6 => cluster.lanes.values_mut().for_each(|lane| lane.routes.remove_unused()),
            7 => cluster.window_bytes = [1, 500, 1 << 20, 1 << 20][rng.usize(..4)],
            8 => cluster.advance_time(Duration::from_millis(rng.u64(..3000))),
            9..13 => cluster.outbox.force_fallback(rng.u64(..)),
            13..30 => {
                let ticks = (0..rng.usize(1..3)).flat_map(|_| vary_sends(rng, &graph, share));
                let sends: Vec<_> = ticks.collect();
                cluster.commit_sends(&sends, || rng.f64() < share / 2.0);
            }
            30..48 => cluster.transmit(),
            _ => cluster.acknowledge(|| rng.u8(..8) > 0),
        }
    }
    for shard in (0..shard_count).map(ShardId) {
        if cluster.targets[shard.to_index()].is_none() {
            cluster.move_shard(shard, Some(NodeId(0)));
        }
    }
    release_holds(&mut cluster, &mut holds);
    cluster.check_drain();
}

fn release_holds(cluster: &mut Cluster, holds: &mut Vec<(ShardId, Hold)>) {
    for (shard, hold) in holds.drain(..) {
        if let Some((node, _)) = cluster.targets[shard.to_index()] {
            cluster.outbox.handle_message(cluster.now, node, LaneMessage::Release { shard, hold });
        }
    }
}

/// Returns a cluster with one or two votes for each pair of shards, whose routes are installed.
fn build_sparse_cluster(is_distinct: bool) -> (Cluster, Vec<Send>) {
    let mut cluster = Cluster::new(100, 800, Limits::default());
    let graph = build_graph(&mut Rng::with_seed(1), 100, 25, is_distinct);
    (0..3).for_each(|_| cluster.run_tick(&graph));
    (cluster, graph)
}

#[test]
fn every_pair_stays_in_order_through_all_fallbacks() {
    (0..300).for_each(run_random_history);
}

#[test]
fn regular_traffic_is_routed_from_its_fourth_round() {
    for is_distinct in [false, true] {
        let (mut cluster, graph) = build_sparse_cluster(is_distinct);
        assert_eq!(cluster.measure_listed_share(80, || graph.clone()), 0.0);
        let mut reversed = graph.clone();
        reversed.reverse();
        assert_eq!(cluster.measure_listed_share(1, || reversed.clone()), 0.0);
        assert_eq!(cluster.measure_listed_share(1, || [&graph[..]; 3].concat()), 0.0);
        assert_eq!(cluster.rewind_count, 0);
    }
}

#[test]
fn earlier_message_to_one_recipient_does_not_split_a_multicast() {
    let (mut cluster, graph) =
        (Cluster::new(4, 8, Limits::default()), build_graph(&mut Rng::with_seed(1), 20, 25, false));
    cluster.run_tick(&Vec::from_iter(graph.iter().map(|(sender, keys)| (*sender, vec![keys[3]]))));
    (0..3).for_each(|_| cluster.run_tick(&graph));
    assert_eq!(cluster.measure_listed_share(2, || graph.clone()), 0.0);
}

#[test]
fn skipped_sends_and_split_rounds_are_absent_and_not_listed() {
    let (mut cluster, graph) = build_sparse_cluster(false);
    let rng = &mut Rng::with_seed(2);
    for share in [0.99, 0.9, 0.3] {
        let get_sends = || graph.iter().filter(|_| rng.f64() < share).cloned().collect();
        assert_eq!(cluster.measure_listed_share(30, get_sends), 0.0, "{share}");
    }
}

#[test]
fn only_the_rewired_edges_are_listed() {
    let (mut cluster, mut graph) = build_sparse_cluster(false);
    let mut new_keys = 1000..;
    let rewire_edges = || {
        graph.iter_mut().step_by(4).for_each(|(_, keys)| keys[7] = new_keys.next().unwrap());
        graph.clone()
    };
    let share = cluster.measure_listed_share(50, rewire_edges);
    assert!((share - 0.01).abs() < 1e-9, "{share}");
}

#[test]
fn lasting_change_of_edges_gets_a_new_route() {
    let (mut cluster, mut graph) = build_sparse_cluster(false);
    graph.iter_mut().for_each(|(_, keys)| keys[..4].iter_mut().for_each(|key| *key += 1000));
    assert!(cluster.measure_listed_share(20, || graph.clone()) > 0.15);
    assert_eq!(cluster.measure_listed_share(60, || graph.clone()), 0.0);
}

#[test]
fn full_window_hold_and_move_list_only_their_own_lanes() {
    let (mut cluster, graph) = build_sparse_cluster(false);
    let recipient = build_actor(graph[0].1[0]);
    let shard = cluster.shard_map.get_shard(recipient);
    let measure_share = |cluster: &Cluster, is_listed: &dyn Fn(ShardId) -> bool| {
        let keys = graph.iter().flat_map(|(_, keys)| keys);
        let shards = keys.map(|key| cluster.shard_map.get_shard(build_actor(*key)));
        shards.filter(|shard| is_listed(*shard)).count() as f64 / 2500.0
    };
    let check_tick = |cluster: &mut Cluster, is_listed: &dyn Fn(ShardId) -> bool| {
        let actual = cluster.measure_listed_share(1, || graph.clone());
        assert!((actual - measure_share(cluster, is_listed)).abs() < 1e-9, "{actual}");
    };
    let hold = Hold { recipient, sender: Some(build_actor(1000)) };
    cluster.rewind_lane(shard, vec![hold]);
    (0..2).for_each(|_| check_tick(&mut cluster, &|other| other == shard));
    release_holds(&mut cluster, &mut vec![(shard, hold)]);
    check_tick(&mut cluster, &|other| other == shard);
    check_tick(&mut cluster, &|_| false);

    let nodes = [shard.0 % 100, (shard.0 + 1) % 100];
    cluster.move_shard(shard, Some(NodeId(nodes[1].into())));
    check_tick(&mut cluster, &|other| nodes.contains(&(other.0 % 100)));
    check_tick(&mut cluster, &|_| false);

    cluster.commit_sends(&graph, || false);
    cluster.transmit();
    cluster.lanes.get_mut(&shard).unwrap().unacked[0].0.window_bytes = 1 << 10;
    cluster.acknowledge(|| true);
    let old_count = cluster.outbox.get_work_counts()[Work::RoutedDelivery];
    for _ in 0..100 {
        cluster.commit_sends(&graph, || false);
        cluster.transmit();
    }
    let routed_count = cluster.outbox.get_work_counts()[Work::RoutedDelivery] - old_count;
    let min_count = 250_000.0 * (1.0 - measure_share(&cluster, &|other| other == shard));
    assert!((min_count.round() as u64..250_000).contains(&routed_count), "{routed_count}");
    cluster.check_drain();
}

#[test]
fn idle_route_is_installed_again_without_a_rewind() {
    let (mut cluster, graph) = build_sparse_cluster(false);
    for _ in 0..2 {
        cluster.lanes.values_mut().for_each(|lane| lane.routes.remove_unused());
    }
    assert!(cluster.lanes.values().all(|lane| lane.routes.targets.capacity() == 0));
    cluster.now = cluster.now + cluster.config.timeouts.idle_pair;
    assert_eq!(
        [1, 1].map(|count| cluster.measure_listed_share(count, || graph.clone())),
        [1.0, 0.0]
    );
    assert_eq!(cluster.rewind_count, 0);
}

#[test]
fn multicast_payload_crosses_a_link_once_with_routed_and_listed_recipients() {
    let mut cluster = Cluster::new(1, 8, Limits::default());
    let keys: Vec<_> = (0..20).collect();
    (0..4).for_each(|_| cluster.run_tick(&[(0, keys.clone())]));
    cluster.commit_sends(&[(0, [&keys, &keys[..5]].concat())], || false);
    cluster.outbox.start_sweep(cluster.now, |_| 0);
    let mut frame = FrameWriter::default();
    cluster.outbox.poll_data().unwrap().write_body(&mut frame);
    let (body, mut deliveries) = (frame.finish().into_bytes(), Vec::new());
    let read_section = |section: DataSection| {
        let routes = &mut cluster.lanes.get_mut(&section.header.shard).unwrap().routes;
        routes.read_section(section.read_runs(&body), &mut deliveries).unwrap();
    };
    visit_sections(&body, read_section).unwrap();
    assert_eq!(deliveries.len(), 25);
    assert!(deliveries.iter().all(|(_, offset, _)| *offset == deliveries[0].1));
}

#[test]
fn run_is_rejected_if_a_target_differs_from_the_senders_copy() {
    let changes: [fn(&mut Target); 3] =
        [|target| target.fields -= 1 << 16, |target| target.rank ^= 1, |target| *target = UNBOUND];
    for change in changes {
        let mut cluster = Cluster::new(1, 1, Limits::default());
        let graph = [(0, vec![1, 2]), (2, vec![1])];
        (0..4).for_each(|_| cluster.run_tick(&graph));
        let routes = &mut cluster.lanes.get_mut(&ShardId(0)).unwrap().routes;
        change(&mut routes.targets[1]);
        let mut routes = mem::take(routes);
        cluster.commit_sends(&graph, || false);
        cluster.outbox.start_sweep(cluster.now, |_| 0);
        let mut frame = FrameWriter::default();
        cluster.outbox.poll_data().unwrap().write_body(&mut frame);
        let (body, mut results) = (frame.finish().into_bytes(), Vec::new());
        visit_sections(&body, |it| {
            results.push(routes.read_section(it.read_runs(&body), &mut vec![]))
        })
        .unwrap();
        assert!(matches!(results[..], [Err(SectionError::Malformed(_))]), "{results:?}");
    }
}

#[test]
#[cfg(feature = "planted-bugs")]
fn planted_bugs_are_caught() {
    use crate::planted_bugs::PlantedBug;
    PlantedBug::RunChecksumIgnored
        .assert_caught_by(run_is_rejected_if_a_target_differs_from_the_senders_copy);
    for bug in [
        PlantedBug::FirstAckReleasesPart,
        PlantedBug::ForgottenRouteCountsAsEmpty,
        PlantedBug::NewRouteKeepsTargets,
        PlantedBug::PartOvertakesQueue,
        PlantedBug::RepeatIgnoresSequences,
        PlantedBug::RepeatSkipsRound,
        PlantedBug::RouteIgnoresListedDelivery,
        PlantedBug::RouteIgnoresRecipient,
        PlantedBug::RouteOmitsAbsence,
        PlantedBug::RouteOutlastsMove,
        PlantedBug::RoutedDeliveryOvertakesListed,
    ] {
        let result = bug.run_enabled(every_pair_stays_in_order_through_all_fallbacks);
        assert!(result.is_err(), "the random histories pass with {bug:?}");
    }
}
