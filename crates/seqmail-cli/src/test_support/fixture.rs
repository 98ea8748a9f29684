//! The answers of a healthy cluster of any size, for a test to edit.

use std::time::{Duration, SystemTime};

use seqmail::metrics::{PhaseTimes, SlowResource, Slowness};
use seqmail::{
    ClusterStatus, DiskSpace, NodeFailure, NodeId, NodeReport, NodeStatus, ShardStatus, Table,
    Usage,
};
use seqmail_core::format::handshake::NodeHello;
use seqmail_core::id::Incarnation;
use seqmail_core::placement::build_genesis_table;

use crate::status::Poll;

/// Node `id` is at `host{id}:1` and has index `id - 1`.
pub struct Fixture {
    pub table: Table,
    pub statuses: Vec<Option<NodeStatus>>,
}

impl Fixture {
    pub fn new(node_count: u64) -> Self {
        let hellos: Vec<_> = (1..=node_count).map(build_hello).collect();
        let mut table = build_genesis_table(&hellos).unwrap();
        for assignment in &mut table.assignments {
            assignment.complete_epoch = assignment.epoch;
            assignment.is_standby_ready = true;
        }
        let statuses = hellos.iter().map(|node| Some(build_status(&table, node.node_id))).collect();
        Self { table, statuses }
    }

    pub fn get_node(&mut self, index: usize) -> &mut NodeStatus {
        self.statuses[index].as_mut().unwrap()
    }

    /// In each second, node `id` handles `1000 * id` messages and runs 8,000 steps.
    pub fn advance_time(&mut self, seconds: u64) {
        for status in self.statuses.iter_mut().flatten() {
            status.metrics.uptime += Duration::from_secs(seconds);
            let counters = &mut status.metrics.counters;
            counters.handled_count += seconds * 1000 * status.node_id.0;
            counters.step_count += seconds * 8000;
            counters.mailbox_latency.record(Duration::from_millis(12), seconds);
        }
    }

    /// A step takes 100 ms, of which the node at `index` waits 80 ms for its disk, and the others for it.
    pub fn slow_down_disk(&mut self, index: usize) {
        for (node_index, status) in self.statuses.iter_mut().enumerate() {
            let Some(status) = status else { continue };
            let is_slow = node_index == index;
            let millis = if is_slow { [10, 80, 0, 2, 3, 5] } else { [10, 1, 4, 2, 3, 80] };
            let durations = millis.map(|millis| Duration::from_millis(millis * 10));
            status.metrics.recent_phases = PhaseTimes { durations, step_count: 8000 };
            status.metrics.speed.write_latency = Duration::from_millis(millis[1]);
            status.metrics.speed.slowness = is_slow.then_some(Slowness {
                resource: SlowResource::Disk,
                factor_percent: 8000,
                added_delay: Duration::from_millis(79),
                duration: Duration::from_secs(30),
            });
        }
    }

    pub fn build_cluster(&self) -> ClusterStatus {
        let disk_space = Some(DiskSpace { total_bytes: 100 << 30, free_bytes: 40 << 30 });
        let build_node = |(id, status): (u64, &Option<NodeStatus>)| NodeReport {
            is_listed: true,
            has_sign_of_life: status.is_some(),
            blocked_file: None,
            storage_outage: None,
            address: build_hello(id).address,
            status: status.clone(),
            usage: status.as_ref().map(|_| Usage { disk_space, ..Usage::default() }),
            failure: status.is_none().then_some(NodeFailure::Silent),
        };
        let nodes = (1..).zip(&self.statuses).map(build_node).collect();
        ClusterStatus { table: Some(self.table.clone()), nodes, duplicate_nodes: Vec::new() }
    }
}

/// Returns a poll without a history, at 1970-01-02T00:00:00Z.
pub fn build_poll(cluster: ClusterStatus) -> Poll {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(86_400);
    Poll { time, cluster, history: Default::default(), run: None }
}

fn build_hello(id: u64) -> NodeHello {
    NodeHello {
        node_id: NodeId(id),
        incarnation: Incarnation(id),
        address: format!("host{id}:1"),
        machine: format!("host{id}"),
        rack: None,
        table_version: 0,
    }
}

fn build_status(table: &Table, node_id: NodeId) -> NodeStatus {
    let shards = table.iter_assignments().filter(|(_, entry)| entry.primary == Some(node_id));
    let shards = shards.map(|(shard, _)| ShardStatus {
        shard,
        actor_count: 100,
        step_actor_count: 100,
        mailbox_count: 2,
        outbox_bytes: 1 << 16,
        ..ShardStatus::default()
    });
    NodeStatus {
        awaited_voters: Vec::new(),
        awaited_addresses: Vec::new(),
        has_lost_commit: false,
        declared_addresses: Vec::new(),
        reachable_peers: Vec::new(),
        conflicting_generations: Default::default(),
        has_durable_conflict: false,
        is_table_durable: true,
        conflict_members: Default::default(),
        complete_shards: Vec::new(),
        has_lost_writes: false,
        node_id,
        incarnation: Incarnation(node_id.0),
        application: "fixture 1".to_owned(),
        is_joined: true,
        is_controller_leader: node_id == NodeId(2),
        controller_voters: table.controllers.clone(),
        table_version: 1,
        journal_bytes: 3 << 20,
        link_traffic: seqmail::LinkTraffic::default(),
        retransmitted_count: 0,
        metrics: Box::default(),
        shards: shards.collect(),
    }
}
