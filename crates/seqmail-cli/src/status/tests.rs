use seqmail::{
    ActorFault, ActorId, ClusterStatus, NodeId, NodeReport, NodeStatus, ShardStatus, Table,
};
use seqmail_core::format::handshake::NodeHello;
use seqmail_core::id::Incarnation;
use seqmail_core::placement::build_genesis_table;

use super::report::{NodeState, Report, ShardState};

const ADDRESSES: [&str; 3] = ["a:1", "b:1", "c:1"];

/// A healthy cluster, in which node `index + 1` is at `ADDRESSES[index]`.
struct Fixture {
    table: Table,
    statuses: Vec<Option<NodeStatus>>,
}

impl Fixture {
    fn new() -> Self {
        let hellos: Vec<_> = (1..).zip(ADDRESSES).map(build_hello).collect();
        let mut table = build_genesis_table(&hellos).unwrap();
        for assignment in &mut table.assignments {
            assignment.complete_epoch = assignment.epoch;
            assignment.is_standby_ready = true;
        }
        let statuses = hellos.iter().map(|node| Some(build_status(&table, node.node_id))).collect();
        Self { table, statuses }
    }

    fn build_report(&self) -> Report {
        let nodes = ADDRESSES.iter().zip(self.statuses.clone()).map(|(address, status)| {
            NodeReport { address: address.to_string(), status, usage: None, failure: None }
        });
        Report::build(&ClusterStatus { table: Some(self.table.clone()), nodes: nodes.collect() })
    }
}

fn build_hello((id, address): (u64, &str)) -> NodeHello {
    NodeHello {
        node_id: NodeId(id),
        incarnation: Incarnation(id),
        address: address.to_owned(),
        machine: format!("host{id}"),
        table_version: 0,
    }
}

fn build_status(table: &Table, node_id: NodeId) -> NodeStatus {
    let shards = table.iter_assignments().filter(|(_, entry)| entry.primary == Some(node_id));
    let shards = shards.map(|(shard, _)| ShardStatus {
        shard,
        actor_count: 100,
        step_actor_count: 0,
        pair_count: 0,
        mailbox_count: 2,
        outbox_bytes: 1 << 16,
        parked_bytes: 0,
        standby_lag: std::time::Duration::ZERO,
        uncommitted_records: 0,
        faults: Vec::new(),
    });
    NodeStatus {
        node_id,
        incarnation: Incarnation(node_id.0),
        application: String::new(),
        metrics: Box::default(),
        is_joined: true,
        is_controller_leader: node_id == NodeId(2),
        controller_voters: table.controllers.clone(),
        table_version: 1,
        journal_bytes: 3 << 20,
        link_traffic: seqmail::LinkTraffic::default(),
        retransmitted_count: 0,
        shards: shards.collect(),
    }
}

#[test]
fn a_healthy_cluster_is_serving() {
    let expected = "\
cluster:            serving
shards:             24 redundant
controller leader:  b:1
table version:      1

ADDRESS  NODE              MACHINE  STATE  SHARDS  ACTORS  MAILBOX   OUTBOX  JOURNAL
a:1      0000000000000001  host1    up          8     800       16  0.5 MiB  3.0 MiB
b:1      0000000000000002  host2    up          8     800       16  0.5 MiB  3.0 MiB
c:1      0000000000000003  host3    up          8     800       16  0.5 MiB  3.0 MiB
";
    assert_eq!(Fixture::new().build_report().to_string(), expected);
}

#[test]
fn a_controller_seat_that_is_moving_is_shown() {
    let mut fixture = Fixture::new();
    fixture.statuses[0].as_mut().unwrap().controller_voters[2] = NodeId(9);
    let text = fixture.build_report().to_string();
    assert!(text.contains("controller leader:  b:1 (seats not settled)\n"), "{text}");
}

#[test]
fn a_table_that_the_nodes_do_not_confirm_is_not_serving() {
    let mut fixture = Fixture::new();
    fixture.statuses[1] = None;
    fixture.statuses[2] = None;
    let report = fixture.build_report();
    assert!(!report.is_serving);
    assert_eq!(report.shard_counts[&ShardState::Unreachable], 24);
    assert_eq!(report.nodes[1].state, NodeState::Unreachable);
    assert_eq!(report.controller_leader, None);
}

#[test]
fn every_problem_is_named() {
    let mut fixture = Fixture::new();
    fixture.table.assignments[5].is_halted = true;
    let [sender, actor] = [8, 9].map(|key| ActorId { group: 1, key });
    fixture.statuses[0].as_mut().unwrap().shards[0].faults = vec![
        ActorFault::Suspended { actor, error: "first\nsecond".to_owned() },
        ActorFault::SequenceGap { sender, recipient: actor, expected: 3, received: 5 },
    ];
    let report = fixture.build_report();
    let text = report.to_string();
    for expected in [
        "NOT SERVING",
        "23 redundant, 1 stopped",
        "stopped shards 5: committed data is on ",
        r"suspended actor 1/9: first\nsecond",
        "sequence gap from 1/8 to 1/9: message 3 is lost",
    ] {
        assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
    }
    let json = serde_json::to_value(&report).unwrap();
    assert_eq!(json["unavailable_shards"][0]["shard"], 5);
    assert_eq!(json["shard_counts"]["stopped"], 1);
    assert_eq!(json["suspended_actors"][0]["actor"], "1/9");
}

#[test]
fn a_suspended_actor_or_a_sequence_gap_fails_the_command() {
    let mut fixture = Fixture::new();
    fixture.build_report().check_health().unwrap();
    let [sender, actor] = [8, 9].map(|key| ActorId { group: 1, key });
    for (fault, expected) in [
        (ActorFault::Suspended { actor, error: String::new() }, "suspended actors: 1"),
        (ActorFault::SequenceGap { sender, recipient: actor, expected: 3, received: 5 }, "gaps: 1"),
    ] {
        fixture.statuses[0].as_mut().unwrap().shards[0].faults = vec![fault];
        let error = fixture.build_report().check_health().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_node_is_draining_until_every_controller_member_has_dropped_its_vote() {
    let mut fixture = Fixture::new();
    let [drained, remaining @ ..] = [1, 2, 3].map(NodeId);
    fixture.table.members.get_mut(&drained).unwrap().is_draining = true;
    fixture.table.controllers = remaining.to_vec();
    for entry in &mut fixture.table.assignments {
        entry.complete = remaining;
        [entry.primary, entry.backup, entry.standby] =
            [Some(remaining[0]), Some(remaining[1]), None];
    }
    for status in fixture.statuses.iter_mut().flatten() {
        status.controller_voters = [1, 2, 3].map(NodeId).to_vec();
    }
    for (index, expected) in [(1, NodeState::Draining), (2, NodeState::Drained)] {
        fixture.statuses[index].as_mut().unwrap().controller_voters = remaining.to_vec();
        assert_eq!(fixture.build_report().nodes[0].state, expected);
    }
}
