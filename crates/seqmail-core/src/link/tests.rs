use std::ops::Range;

use bytes::Bytes;

use super::dial_queue::MAX_DIAL_COUNT;
use super::*;
use crate::config::{Limits, Timeouts};
use crate::format::peer::{LaneMessage, PeerMessage, decode_frame};
use crate::frame::BufferRange;
use crate::io::NetworkCommand;
use crate::placement::build_genesis_table;

const LOCAL: NodeId = NodeId(2);
const PEER: NodeId = NodeId(1);
const REPLACED: NodeId = NodeId(3);

#[test]
fn dial_for_a_replaced_node_neither_opens_nor_replaces_a_link() {
    let (mut links, _) = build_links();
    let mut accept_dial = |expected_node_id| {
        let connection = links.accept_connection(Instant(0));
        let frame = build_hello(PEER, Some(expected_node_id)).encode();
        links.identify_frame(Instant(0), connection, &frame, None);
        let established = links.get_link(PEER).and_then(|link| link.established.as_ref());
        (connection, established.map(|established| established.connection))
    };
    assert_eq!(accept_dial(REPLACED).1, None);
    let (connection, link_connection) = accept_dial(LOCAL);
    assert_eq!(link_connection, Some(connection));
    assert_eq!(accept_dial(REPLACED).1, Some(connection));
}

pub(crate) fn build_hello(node_id: NodeId, expected_node_id: Option<NodeId>) -> Hello {
    let (address, machine) = (format!("{node_id}:1"), node_id.to_string());
    let incarnation = Incarnation(1);
    Hello {
        cluster_id: 1,
        creation_id: None,
        application: None,
        node: Some(NodeHello {
            node_id,
            incarnation,
            address,
            machine,
            rack: None,
            table_version: 0,
        }),
        code: None,
        is_control: false,
        is_joined: false,
        expected_node_id,
        last_join_version: 0,
        seed_addresses: Vec::new(),
        formats: Default::default(),
    }
}

pub(crate) fn build_links() -> (Links, NodeConfig) {
    let config = NodeConfig {
        cluster_id: 1,
        node_id: LOCAL,
        incarnation: Incarnation(1),
        address: "local:1".into(),
        machine: "local".into(),
        rack: None,
        seed_addresses: Vec::new(),
        limits: Limits::default(),
        timeouts: Timeouts::default(),
        controller_timeouts: Default::default(),
    };
    (Links::new(build_hello(LOCAL, None), &config), config)
}

#[test]
fn steady_frames_allocate_nothing() {
    let (mut links, _) = build_links();
    let connection = accept_link(&mut links, PEER);
    let (chunk, mut output) = (Bytes::from(vec![7; 4000]), vec![0; 1 << 16]);
    let mut run_round = |round: u64| {
        let now = Instant(round * 100_000);
        links.sender.send_with_next_frame(PEER, PeerMessage::Consensus { generation: 1 });
        links.pace_frames(|links| {
            let data = PeerMessage::Consensus { generation: 0 };
            links.sender.send_with_body(PEER, data, |writer| {
                let build_range =
                    |index: u32| BufferRange { buffer: 0, start: index * 40, length: 20 };
                writer.write_slice(b"head");
                writer.write_ranges([chunk.clone()], (0..100).map(build_range));
            });
        });
        links.flush(now, None, false, |_| Vec::new());
        let Some(NetworkCommand::Send { mut frame, .. }) = links.sender.poll_command() else {
            panic!("round {round} has no frame");
        };
        assert!(links.sender.poll_command().is_none(), "round {round} has a second command");
        let length = frame.pop_bytes(&mut output);
        assert!(!links.sender.handle_drained(connection, length));
        links.sender.recycle_frame(frame);

        // The frame comes back as if the peer had sent it.
        let origin = links.identify_frame(now, connection, &output[..length], None);
        assert!(matches!(origin, Some(Origin::Peer(PEER))));
        let (header, _, messages) = decode_frame(output[..length].into()).unwrap();
        links.handle_header(now, PEER, &header);
        assert!(messages.map(|result| result.unwrap().1.len()).eq([0, 4 + 100 * 20]));
    };
    (1..200).for_each(&mut run_round);
    assert_eq!(allocation_counter::measure(|| (200..300).for_each(run_round)).count_total, 0);
}

#[test]
fn a_drain_needs_a_flush_exactly_if_it_changes_the_reported_backlog() {
    let (mut links, config) = build_links();
    let connection = accept_link(&mut links, PEER);
    links.sender.send_with_body(PEER, PeerMessage::Consensus { generation: 0 }, |writer| {
        writer.write_slice(&vec![0; config.limits.part_bytes]);
    });
    links.flush(Instant(1), None, false, |_| Vec::new());
    assert!(links.sender.get_backlog(PEER) > config.limits.part_bytes);
    for _ in 0..20 {
        let previous_backlog = links.sender.get_backlog(PEER);
        let is_flush_due = links.sender.handle_drained(connection, config.limits.part_bytes / 16);
        assert_eq!(is_flush_due, links.sender.get_backlog(PEER) != previous_backlog);
    }
    assert_eq!(links.sender.get_backlog(PEER), 0);
}

#[test]
fn a_reused_index_has_nothing_of_its_previous_peer() {
    let (mut links, _) = build_links();
    let connection = accept_link(&mut links, REPLACED);
    let index = links.sender.find_index(REPLACED);
    links.sender.send_paced(REPLACED, PeerMessage::Consensus { generation: 0 });
    links.get_link_mut(REPLACED).has_exited = true;
    links.close_connection(connection);
    links.handle_tick(Instant(1), None);
    assert!(links.get_link(REPLACED).is_none());

    assert!(!links.get_link_mut(PEER).has_exited);
    assert_eq!(links.sender.find_index(PEER), index);
    assert_eq!((links.sender.get_backlog(PEER), links.get_deadline()), (0, Instant::NEVER));
}

#[test]
fn link_is_deferrable_unless_its_peer_is_a_partner() {
    let (mut links, _) = build_links();
    let expected_connection = accept_link(&mut links, PEER);
    for (partner, expected) in [(PEER, false), (REPLACED, true)] {
        links.sender.set_partners([partner].into());
        let command = links.sender.poll_command();
        let Some(NetworkCommand::SetDeferrable { connection, is_deferrable }) = command else {
            panic!("unexpected command {command:?}");
        };
        assert_eq!((connection, is_deferrable), (expected_connection, expected));
    }
}

/// Returns the dials of a minute in which `PEER` answers none. Its host may accept them.
fn count_unanswered_dials(is_accepted: bool) -> usize {
    let (mut links, _) = build_links();
    let table = build_table(&[PEER, LOCAL]);
    links.sender.set_partners([PEER].into());
    let mut dial_count = 0;
    for now in (0..60_000_000).step_by(50_000).map(Instant) {
        links.handle_tick(now, Some(&table));
        links.flush(now, Some(&table), false, |_| Vec::new());
        while let Some(command) = links.sender.poll_command() {
            if let NetworkCommand::Connect { connection, .. } = command {
                dial_count += 1;
                if is_accepted {
                    links.handle_connected(connection);
                }
            }
        }
    }
    dial_count
}

#[test]
fn redials_back_off_only_while_the_host_accepts_them() {
    assert_eq!([true, false].map(count_unanswered_dials), [6, 25]);
}

fn send_data(links: &mut Links, peers: &[NodeId]) {
    let data = PeerMessage::Lane(LaneMessage::Data { table_version: 1 });
    links.pace_frames(|links| peers.iter().for_each(|peer| links.sender.send(*peer, data.clone())));
}

/// Runs the tick at `millis`, and returns its commands.
fn run_tick(links: &mut Links, millis: u64, table: &Table) -> Vec<NetworkCommand> {
    let now = Instant(millis * 1000);
    links.handle_tick(now, Some(table));
    links.flush(now, Some(table), false, |_| Vec::new());
    std::iter::from_fn(|| links.sender.poll_command()).collect()
}

fn build_peers(count: u64) -> (Vec<NodeId>, Table) {
    let peers = Vec::from_iter((10..10 + count).map(NodeId));
    let table = build_table(&peers);
    (peers, table)
}

/// Returns 1,000 links whose peers have answered a first sweep, with the local node's load factor.
fn build_links_with_data(machine_node_count: usize) -> (Links, Vec<NodeId>, Table) {
    let ((mut links, _), (peers, table)) = (build_links(), build_peers(1000));
    links.machine_node_count = machine_node_count;
    peers.iter().for_each(|peer| _ = accept_link(&mut links, *peer));
    links.sender.pacer.allow_sweep(Instant(0));
    send_data(&mut links, &peers);
    (0..2).for_each(|_| drop(run_tick(&mut links, 0, &table)));
    let header = FrameHeader { echo: 1, load_factor: links.load_factor, ..Default::default() };
    peers.iter().for_each(|peer| links.handle_header(Instant(0), *peer, &header));
    (links, peers, table)
}

#[test]
fn heartbeats_are_rarer_only_between_machines_with_thousands_of_links() {
    let frame_counts = [(1, 4), (5, 1), (5, 4)].map(|(machine_node_count, load_factor)| {
        let (mut links, peers, table) = build_links_with_data(machine_node_count);
        links.handle_header(
            Instant(0),
            peers[0],
            &FrameHeader { load_factor, ..Default::default() },
        );
        links.sender.set_partners([peers[0]].into());
        let commands =
            (0..2000).step_by(50).flat_map(|millis| run_tick(&mut links, millis, &table));
        commands.filter(|command| matches!(command, NetworkCommand::Send { .. })).count()
    });
    assert_eq!(frame_counts, [14, 14, 4]);
}

#[test]
fn data_on_many_links_causes_no_heartbeat_within_a_slow_step() {
    let (mut links, peers, table) = build_links_with_data(1);
    send_data(&mut links, &peers);
    let mut count_commands = |times: Range<u64>| {
        let commands = times.step_by(50).flat_map(|millis| run_tick(&mut links, millis, &table));
        commands.fold([0, 0], |[sent, closed], command| match command {
            NetworkCommand::Send { .. } => [sent + 1, closed],
            NetworkCommand::Close { .. } => [sent, closed + 1],
            _ => [sent, closed],
        })
    };
    assert_eq!(count_commands(50..4000), [1000, 0]);
    // A link that stays silent is still probed and closed.
    assert_eq!(count_commands(4000..8000)[1], 1000);
}

#[test]
fn dials_for_data_are_limited_and_wait_for_no_unreachable_peer() {
    let (mut links, _) = build_links();
    let (peers, table) = build_peers(100);
    let list_dials = |links: &mut Links, millis| {
        let commands = run_tick(links, millis, &table).into_iter();
        Vec::from_iter(commands.filter_map(|command| match command {
            NetworkCommand::Connect { connection, address } => Some((connection, address)),
            _ => None,
        }))
    };
    send_data(&mut links, &peers);
    let dials = list_dials(&mut links, 0);
    assert_eq!([dials.len(), list_dials(&mut links, 50).len()], [MAX_DIAL_COUNT, 0]);
    let (connection, address) = &dials[0];
    let peer = peers.iter().find(|peer| table.members[peer].address == *address).unwrap();
    links.identify_frame(Instant(60_000), *connection, &build_hello(*peer, None).encode(), None);
    assert_eq!(list_dials(&mut links, 100).len(), 1);
    links.sender.send(peers[99], PeerMessage::Consensus { generation: 0 });
    assert_eq!(list_dials(&mut links, 150).len(), 1);
    assert_eq!(list_dials(&mut links, 550).len(), MAX_DIAL_COUNT);
}

/// Returns the dials of each tick of 4 s in which none of `peer_count` partners is reachable.
fn count_stalled_dials(
    peer_count: u64,
    mut on_tick: impl FnMut(&mut Links, Instant),
) -> Vec<usize> {
    let (mut links, _) = build_links();
    let (peers, table) = build_peers(peer_count);
    links.sender.set_partners(peers.into_iter().collect());
    let count_dials = |millis| {
        on_tick(&mut links, Instant(millis * 1000));
        let commands = run_tick(&mut links, millis, &table).into_iter();
        commands.filter(|command| matches!(command, NetworkCommand::Connect { .. })).count()
    };
    (0..4000).step_by(50).map(count_dials).collect()
}

#[test]
fn each_tick_restarts_one_dial_only_while_many_peers_are_unreachable() {
    assert_eq!(count_stalled_dials(40, |_, _| {})[20..40], [1; 20]);
    assert_eq!(count_stalled_dials(8, |_, _| {})[1..40], [0; 39]);
}

#[test]
fn handshake_of_an_unreachable_peer_restarts_the_other_dials_once() {
    let dial_counts = count_stalled_dials(4, |links, now| {
        if now == Instant(3_000_000) {
            let (peer, connection) = (NodeId(10), links.accept_connection(now));
            links.identify_frame(now, connection, &build_hello(peer, Some(LOCAL)).encode(), None);
            assert_eq!(links.get_link(peer).unwrap().dial, None);
        }
    });
    assert_eq!((dial_counts[60], dial_counts[61..].iter().sum()), (3, 0));
}

pub(crate) fn build_table(node_ids: &[NodeId]) -> Table {
    let hellos = node_ids.iter().filter_map(|node_id| build_hello(*node_id, None).node);
    build_genesis_table(&Vec::from_iter(hellos)).unwrap()
}

/// Returns the connection of a new link, whose first frames have been written.
fn accept_link(links: &mut Links, peer: NodeId) -> ConnectionId {
    let connection = links.accept_connection(Instant(0));
    links.identify_frame(Instant(0), connection, &build_hello(peer, Some(LOCAL)).encode(), None);
    links.flush(Instant(0), None, false, |_| Vec::new());
    while let Some(command) = links.sender.poll_command() {
        if let NetworkCommand::Send { frame, .. } = command {
            links.sender.handle_drained(connection, frame.get_length());
        }
    }
    connection
}
