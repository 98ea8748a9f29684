//! Combines the placement table with what the nodes say about themselves.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use seqmail::{
    ActorFault, Assignment, ClusterStatus, NodeId, NodeReport, NodeStatus, ShardHealth, ShardId,
    ShardStatus, Table,
};
use serde::Serialize;

/// The output of `status`. Its field names are the `--json` keys.
#[derive(Debug, Serialize)]
pub(super) struct Report {
    /// Whether every shard commits.
    pub is_serving: bool,
    /// `None` if no reachable node belongs to a created cluster.
    pub table_version: Option<u64>,
    /// An address.
    pub controller_leader: Option<String>,
    /// False while a controller member is unreachable or its seat is moving.
    pub is_controller_settled: bool,
    pub nodes: Vec<NodeRow>,
    pub shard_counts: BTreeMap<ShardState, usize>,
    /// The shards that do not commit.
    pub unavailable_shards: Vec<UnavailableShard>,
    pub suspended_actors: Vec<SuspendedActor>,
    pub sequence_gaps: Vec<SequenceGap>,
}

#[derive(Debug, Serialize)]
pub(super) struct NodeRow {
    pub address: String,
    pub node_id: Option<String>,
    pub machine: Option<String>,
    pub state: NodeState,
    /// Why the node did not answer.
    pub failure: Option<String>,
    /// The totals of the shards of which the node is the primary. `None` if it is unreachable.
    pub load: Option<NodeLoad>,
}

#[derive(Debug, Serialize)]
pub(super) struct NodeLoad {
    pub shard_count: usize,
    pub actor_count: u64,
    pub mailbox_count: u64,
    pub outbox_bytes: u64,
    pub journal_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum NodeState {
    Up,
    /// Running, and not admitted by the controller.
    Joining,
    Draining,
    /// Holds no replica and no controller seat, so it can be stopped.
    Drained,
    /// Did not answer, and the controller has not evicted it.
    Unreachable,
    Down,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum ShardState {
    Redundant,
    Repairing,
    Recovering,
    /// The table says that it commits, and its replicas do not confirm that. Without a controller
    /// quorum, the table does not change when nodes fail.
    Unreachable,
    Stopped,
}

#[derive(Debug, Serialize)]
pub(super) struct UnavailableShard {
    pub shard: ShardId,
    pub state: ShardState,
    /// The two disks that hold everything that it has committed.
    pub replicas: [Replica; 2],
}

#[derive(Debug, Serialize)]
pub(super) struct Replica {
    pub node_id: String,
    pub address: Option<String>,
}

#[derive(Debug, Serialize)]
pub(super) struct SuspendedActor {
    /// `GROUP/KEY`.
    pub actor: String,
    pub error: String,
}

#[derive(Debug, Serialize)]
pub(super) struct SequenceGap {
    pub sender: String,
    pub recipient: String,
    pub expected: u64,
    pub received: u64,
}

impl Report {
    pub fn build(cluster: &ClusterStatus) -> Self {
        let (table, nodes) = (cluster.table.as_ref(), &cluster.nodes);
        let statuses: BTreeMap<NodeId, &NodeStatus> =
            nodes.iter().flat_map(|node| &node.status).map(|node| (node.node_id, node)).collect();
        // A deposed leader may not know it yet, and has the older table.
        let leader = (nodes.iter().filter_map(|node| Some((&node.address, node.status.as_ref()?))))
            .filter(|(_, status)| status.is_controller_leader)
            .max_by_key(|(_, status)| status.table_version);
        let mut report = Self {
            is_serving: false,
            table_version: table.map(|table| table.version),
            controller_leader: leader.map(|(address, _)| address.to_string()),
            is_controller_settled: cluster.is_controller_settled(),
            nodes: nodes.iter().map(|node| build_row(cluster, node)).collect(),
            shard_counts: BTreeMap::new(),
            unavailable_shards: Vec::new(),
            suspended_actors: Vec::new(),
            sequence_gaps: Vec::new(),
        };
        if let Some(table) = table {
            report.add_shards(table, &statuses);
            report.is_serving = report.unavailable_shards.is_empty();
        }
        let shards = statuses.values().flat_map(|status| &status.shards);
        shards.flat_map(|shard| &shard.faults).for_each(|fault| report.add_fault(fault));
        report
    }

    pub fn check_serving(&self) -> Result<()> {
        ensure!(self.nodes.iter().any(|node| node.load.is_some()), "no node is reachable");
        ensure!(
            self.table_version.is_some(),
            "no reachable node belongs to a cluster; for a new cluster, run `create`"
        );
        let unavailable_count = self.unavailable_shards.len();
        let shard_count: usize = self.shard_counts.values().sum();
        ensure!(self.is_serving, "{unavailable_count} of {shard_count} shards are not serving");
        Ok(())
    }

    /// Fails unless every accepted message can be handled without an operator.
    pub fn check_health(&self) -> Result<()> {
        self.check_serving()?;
        let (gap_count, suspended_count) = (self.sequence_gaps.len(), self.suspended_actors.len());
        ensure!(gap_count == 0, "data is lost; sequence gaps: {gap_count}");
        ensure!(suspended_count == 0, "suspended actors: {suspended_count}; see `resume`");
        Ok(())
    }

    fn add_shards(&mut self, table: &Table, statuses: &BTreeMap<NodeId, &NodeStatus>) {
        for (shard, assignment) in table.iter_assignments() {
            let state = get_shard_state(shard, assignment, statuses);
            *self.shard_counts.entry(state).or_default() += 1;
            if !matches!(state, ShardState::Redundant | ShardState::Repairing) {
                let replicas = assignment.complete.map(|node_id| Replica {
                    node_id: node_id.to_string(),
                    address: table.members.get(&node_id).map(|member| member.address.clone()),
                });
                self.unavailable_shards.push(UnavailableShard { shard, state, replicas });
            }
        }
    }

    fn add_fault(&mut self, fault: &ActorFault) {
        match fault.clone() {
            ActorFault::Suspended { actor, error } => {
                self.suspended_actors.push(SuspendedActor { actor: actor.to_string(), error });
            }
            ActorFault::SequenceGap { sender, recipient, expected, received } => {
                let (sender, recipient) = (sender.to_string(), recipient.to_string());
                self.sequence_gaps.push(SequenceGap { sender, recipient, expected, received });
            }
        }
    }
}

fn get_shard_state(
    shard: ShardId,
    assignment: &Assignment,
    statuses: &BTreeMap<NodeId, &NodeStatus>,
) -> ShardState {
    let [primary, backup] = [assignment.primary, assignment.backup].map(|id| statuses.get(&id?));
    let is_confirmed = backup.is_some()
        && primary.is_some_and(|status| status.shards.iter().any(|entry| entry.shard == shard));
    match assignment.get_health() {
        ShardHealth::Stopped => ShardState::Stopped,
        ShardHealth::Recovering => ShardState::Recovering,
        _ if !is_confirmed => ShardState::Unreachable,
        ShardHealth::Repairing => ShardState::Repairing,
        ShardHealth::Redundant => ShardState::Redundant,
    }
}

fn build_row(cluster: &ClusterStatus, node: &NodeReport) -> NodeRow {
    let table = cluster.table.as_ref();
    let (address, status) = (node.address.as_str(), node.status.as_ref());
    // After a disk was replaced, the table can list two nodes at one address.
    let entry = table.and_then(|table| match status {
        Some(status) => table.members.get_key_value(&status.node_id),
        None => (table.members.iter().filter(|(_, member)| member.address == address))
            .max_by_key(|(_, member)| member.join_version),
    });
    let member = entry.map(|(_, member)| member);
    let state = match (status, member) {
        (None, Some(member)) if !member.is_up => NodeState::Down,
        (None, _) => NodeState::Unreachable,
        (Some(status), Some(member)) if status.is_joined && member.is_draining => {
            if cluster.is_drained(status.node_id) {
                NodeState::Drained
            } else {
                NodeState::Draining
            }
        }
        (Some(status), _) if status.is_joined => NodeState::Up,
        (Some(_), _) => NodeState::Joining,
    };
    let node_id = status.map(|status| status.node_id).or(entry.map(|(node_id, _)| *node_id));
    NodeRow {
        address: address.to_owned(),
        node_id: node_id.map(|node_id| node_id.to_string()),
        machine: member.map(|member| member.machine.clone()),
        state,
        failure: node.failure.as_ref().map(ToString::to_string),
        load: status.map(sum_load),
    }
}

fn sum_load(status: &NodeStatus) -> NodeLoad {
    let sum = |get_value: fn(&ShardStatus) -> u64| status.shards.iter().map(get_value).sum();
    NodeLoad {
        shard_count: status.shards.len(),
        actor_count: sum(|shard| shard.actor_count),
        mailbox_count: sum(|shard| shard.mailbox_count),
        outbox_bytes: sum(|shard| shard.outbox_bytes),
        journal_bytes: status.journal_bytes,
    }
}
