//! Combines the placement table with what the nodes say about themselves.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use anyhow::{Result, ensure};
use seqmail::metrics::{DelayCause, Severity, SlowResource, Slowness};
use seqmail::{
    ActorFault, App, Assignment, ClusterStatus, DiskSpace, FailureTolerance, NodeId, NodeReport,
    NodeStatus, RunPhase, ShardHealth, ShardId, ShardStatus, Table,
};
use serde::Serialize;

use super::actors::{BlockingVoter, SlowActor, list_blocking_voters, list_slow_actors};
use super::delays::{DelayRow, find_longest_delay, list_delays};
use super::monitor::{Rates, Totals};
use super::slow_machines::{SlowMachine, SpeedRow, StepTimeline, list_slow_machines};
use super::step_limits::{StepLimitRow, list_step_limits};
use super::timeline::Timeline;
use super::verdict::{Health, Verdict};
use crate::format::Timestamp;

/// With a longer standby lag, a shard is not shown as redundant.
const MAX_STANDBY_LAG: Duration = Duration::from_secs(2);

/// The output of `status`. Its field names are the `--json` keys.
#[derive(Debug, Serialize)]
pub(crate) struct Report {
    /// When the nodes answered. The `Monitor` sets it, `verdict`, and the fields from `totals` on.
    pub time: Option<Timestamp>,
    pub verdict: Verdict,
    /// The name and version that the first reachable node runs.
    pub application: Option<String>,
    pub step_limits: Vec<StepLimitRow>,
    /// Whether every shard commits.
    pub is_serving: bool,
    /// `running`, or why no actor runs: `paused`, `stopped` or `restoring`.
    pub run_phase: &'static str,
    /// `None` if no reachable node belongs to a created cluster.
    pub table_version: Option<u64>,
    /// An address.
    pub controller_leader: Option<String>,
    /// False while a controller member is unreachable or the membership is changing.
    pub is_controller_settled: bool,
    /// The failures that the current placement survives. `None` without a table.
    pub survives: Option<FailureTolerance>,
    pub nodes: Vec<NodeRow>,
    pub shard_counts: ShardCounts,
    /// The shards that do not commit.
    pub unavailable_shards: Vec<UnavailableShard>,
    pub suspended_actors: Vec<SuspendedActor>,
    /// The actors whose step an earlier release has not stored.
    pub unknown_steps: Vec<String>,
    pub sequence_gaps: Vec<SequenceGap>,
    pub slow_actors: Vec<SlowActor>,
    /// The likeliest origin of a stall is first.
    pub blocking_voters: Vec<BlockingVoter>,
    /// The one that delays the most shards is first.
    pub slow_machines: Vec<SlowMachine>,
    pub step_timeline: Option<StepTimeline>,
    /// The worst of each cause.
    pub delays: Vec<DelayRow>,
    /// `None` until a node has answered.
    pub totals: Option<Totals>,
    pub rates: Option<Rates>,
    /// With only the latest events.
    pub history: Timeline,
}

pub(crate) type ShardCounts = BTreeMap<ShardState, usize>;

#[derive(Debug, Serialize)]
pub(crate) struct NodeRow {
    pub address: String,
    pub node_id: Option<String>,
    pub machine: Option<String>,
    pub state: NodeState,
    /// Why the node did not answer.
    pub failure: Option<String>,
    /// The resource in which the node is slower than the others.
    pub slow_cause: Option<SlowResource>,
    pub speed: Option<SpeedRow>,
    /// The totals of the shards of which the node is the primary. `None` if it is unreachable.
    pub load: Option<NodeLoad>,
    pub rates: Option<Rates>,
}

#[derive(Debug, Serialize)]
pub(crate) struct NodeLoad {
    pub shard_count: usize,
    pub actor_count: u64,
    pub step_actor_count: u64,
    pub mailbox_count: u64,
    pub outbox_bytes: u64,
    pub journal_bytes: u64,
    pub disk_free_bytes: Option<u64>,
    pub disk_total_bytes: Option<u64>,
    /// The longest of any shard.
    pub standby_lag_seconds: f64,
    /// The longest that the node's work has waited, and why.
    pub delay_seconds: f64,
    pub delay_cause: Option<&'static str>,
    /// Whether the node alone would make the run behind or stalled.
    pub is_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum NodeState {
    Up,
    /// Running, and not admitted by the controller.
    Joining,
    Draining,
    /// Holds no replica and is no controller member, so it may be stopped.
    Drained,
    /// Did not answer, and the controller has not evicted it.
    Unreachable,
    Down,
    /// Declared to be gone for good.
    Lost,
}

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum ShardState {
    Redundant,
    /// Commits, and its standby is far behind, so a failover would take longer.
    Lagging,
    Repairing,
    Recovering,
    /// The table says that it commits, and its replicas do not confirm that. Without a controller
    /// quorum, the table does not change when nodes fail.
    Unreachable,
    Stopped,
}

#[derive(Debug, Serialize)]
pub(crate) struct UnavailableShard {
    pub shard: ShardId,
    pub state: ShardState,
    /// The two disks that hold everything that it has committed.
    pub replicas: Vec<Replica>,
}

#[derive(Debug, Serialize)]
pub(crate) struct Replica {
    pub node_id: String,
    pub address: Option<String>,
}

#[derive(Debug, Serialize)]
pub(crate) struct SuspendedActor {
    pub actor: String,
    pub machine: Option<String>,
    pub error: String,
}

#[derive(Debug, Serialize)]
pub(crate) struct SequenceGap {
    pub sender: String,
    pub recipient: String,
    pub expected: u64,
    pub received: u64,
}

impl Report {
    /// `app` names the actors.
    pub(super) fn build(cluster: &ClusterStatus, app: &App) -> Self {
        let (table, nodes) = (cluster.table.as_ref(), &cluster.nodes);
        let statuses = nodes.iter().flat_map(|node| &node.status);
        // A deposed leader may not know it yet, and has the older table.
        let leader = (nodes.iter().filter_map(|node| Some((&node.address, node.status.as_ref()?))))
            .filter(|(_, status)| status.is_controller_leader)
            .max_by_key(|(_, status)| status.table_version);
        let slow_nodes = cluster.list_slow_nodes();
        let mut report = Self {
            time: None,
            verdict: Verdict::default(),
            application: statuses.clone().next().map(|status| status.application.clone()),
            step_limits: list_step_limits(cluster, app),
            is_serving: false,
            run_phase: match table.map(|table| table.run.phase).unwrap_or_default() {
                RunPhase::Running => "running",
                RunPhase::Paused { .. } => "paused",
                RunPhase::Stopped => "stopped",
                RunPhase::Restoring { .. } => "restoring",
            },
            table_version: table.map(|table| table.version),
            controller_leader: leader.map(|(address, _)| address.to_string()),
            is_controller_settled: cluster.is_controller_settled(),
            survives: table.map(Table::compute_failure_tolerance),
            nodes: nodes.iter().map(|node| build_row(cluster, node, &slow_nodes)).collect(),
            shard_counts: BTreeMap::new(),
            unavailable_shards: Vec::new(),
            suspended_actors: Vec::new(),
            unknown_steps: Vec::new(),
            sequence_gaps: Vec::new(),
            slow_actors: list_slow_actors(cluster, app),
            blocking_voters: list_blocking_voters(cluster, app),
            slow_machines: list_slow_machines(cluster),
            step_timeline: StepTimeline::build(cluster),
            delays: list_delays(cluster, app),
            totals: None,
            rates: None,
            history: Timeline::default(),
        };
        if let Some(table) = table {
            report.add_shards(table, list_shard_states(cluster));
            report.is_serving = report.unavailable_shards.is_empty();
        }
        for status in statuses {
            let member = table.and_then(|table| table.members.get(&status.node_id));
            let machine = member.map(|member| &member.machine);
            let faults = iter_current_shards(status, table).flat_map(|shard| &shard.faults);
            faults.for_each(|fault| report.add_fault(fault, machine, app));
        }
        report
    }

    pub fn check_serving(&self) -> Result<()> {
        ensure!(self.has_answers(), "no node is reachable");
        ensure!(
            self.table_version.is_some(),
            "no reachable node belongs to a cluster; for a new cluster, run `create`"
        );
        let unavailable_count = self.unavailable_shards.len();
        let shard_count: usize = self.shard_counts.values().sum();
        ensure!(self.is_serving, "{unavailable_count} of {shard_count} shards are not serving");
        Ok(())
    }

    pub fn has_answers(&self) -> bool {
        self.nodes.iter().any(|node| node.load.is_some())
    }

    /// Whether no node is expected to answer, so that there are no figures to show.
    pub fn has_ended(&self) -> bool {
        !self.has_answers() && self.verdict.state != Health::Unknown
    }

    /// A node that is drained or lost need not answer.
    pub fn count_expected_nodes(&self) -> usize {
        let is_expected = |node: &&NodeRow| {
            node.load.is_some() || !matches!(node.state, NodeState::Drained | NodeState::Lost)
        };
        self.nodes.iter().filter(is_expected).count()
    }

    fn add_shards(&mut self, table: &Table, states: Vec<ShardState>) {
        for ((shard, assignment), state) in table.iter_assignments().zip(states) {
            *self.shard_counts.entry(state).or_default() += 1;
            if state > ShardState::Repairing {
                let replicas = assignment.complete.into_iter().map(|node_id| Replica {
                    node_id: node_id.to_string(),
                    address: table.members.get(&node_id).map(|member| member.address.clone()),
                });
                self.unavailable_shards.push(UnavailableShard {
                    shard,
                    state,
                    replicas: replicas.collect(),
                });
            }
        }
    }

    fn add_fault(&mut self, fault: &ActorFault, machine: Option<&String>, app: &App) {
        self.sequence_gaps.extend(SequenceGap::from_fault(fault, app));
        if let ActorFault::Suspended { actor, error } = fault {
            let (actor, error) = (app.format_address(*actor), error.clone());
            self.suspended_actors.push(SuspendedActor { actor, machine: machine.cloned(), error });
        } else if let ActorFault::UnknownStep { actor } = fault {
            self.unknown_steps.push(app.format_address(*actor));
        }
    }
}

impl ShardState {
    pub const ALL: [Self; 6] = [
        Self::Redundant,
        Self::Lagging,
        Self::Repairing,
        Self::Recovering,
        Self::Unreachable,
        Self::Stopped,
    ];
}

pub(crate) fn describe_unknown_step(actor: &str) -> String {
    format!(
        "actor {actor} has an unknown step, which an earlier release has not stored; call \
         skip_to_step with its next step in a message or timer handler"
    )
}

impl SequenceGap {
    pub fn from_fault(fault: &ActorFault, app: &App) -> Option<Self> {
        let &ActorFault::SequenceGap { sender, recipient, expected, received } = fault else {
            return None;
        };
        let [sender, recipient] = [sender, recipient].map(|actor| app.format_address(actor));
        Some(Self { sender, recipient, expected, received })
    }
}

impl Display for SequenceGap {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { sender, recipient, expected, received } = self;
        write!(
            formatter,
            "sequence gap from {sender} to {recipient}: message {expected} is lost, and message \
             {received} waits for it"
        )
    }
}

/// Indexed by shard. Empty without a table.
pub(crate) fn list_shard_states(cluster: &ClusterStatus) -> Vec<ShardState> {
    let statuses = cluster.nodes.iter().flat_map(|node| &node.status);
    let statuses = statuses.map(|status| (status.node_id, status)).collect();
    let Some(table) = &cluster.table else { return Vec::new() };
    table
        .iter_assignments()
        .map(|(shard, assignment)| get_shard_state(table, shard, assignment, &statuses))
        .collect()
}

fn get_shard_state(
    table: &Table,
    shard: ShardId,
    assignment: &Assignment,
    statuses: &BTreeMap<NodeId, &NodeStatus>,
) -> ShardState {
    let have_all_answered = assignment.iter_backups().all(|backup| statuses.contains_key(&backup));
    let primary = assignment.primary.filter(|_| have_all_answered).and_then(|id| statuses.get(&id));
    let confirmed = primary.and_then(|node| node.shards.iter().find(|entry| entry.shard == shard));
    match (table.get_shard_health(assignment), confirmed.map(|entry| entry.standby_lag)) {
        (ShardHealth::Stopped, _) => ShardState::Stopped,
        (ShardHealth::Recovering, _) => ShardState::Recovering,
        (_, None) => ShardState::Unreachable,
        (ShardHealth::Repairing, _) => ShardState::Repairing,
        (ShardHealth::Redundant, Some(lag)) if lag > MAX_STANDBY_LAG => ShardState::Lagging,
        (ShardHealth::Redundant, _) => ShardState::Redundant,
    }
}

fn build_row(
    cluster: &ClusterStatus,
    node: &NodeReport,
    slow_nodes: &BTreeMap<NodeId, Slowness>,
) -> NodeRow {
    let table = cluster.table.as_ref();
    let (address, status) = (node.address.as_str(), node.status.as_ref());
    // After a disk was replaced, the table can list two nodes at one address.
    let entry = table.and_then(|table| match status {
        Some(status) => table.members.get_key_value(&status.node_id),
        None => (table.members.iter().filter(|(_, member)| member.address == address))
            .max_by_key(|(_, member)| member.join_version),
    });
    let member = entry.map(|(_, member)| member);
    let is_drained = entry.is_some_and(|(id, member)| {
        member.is_draining && (cluster.is_drained(*id) || cluster.is_retired(*id))
    });
    let state = match (status, member) {
        _ if is_drained => NodeState::Drained,
        (None, Some(member)) if member.is_lost => NodeState::Lost,
        (None, Some(member)) if !member.is_up => NodeState::Down,
        (None, _) => NodeState::Unreachable,
        (Some(status), Some(member)) if status.is_joined && member.is_draining => {
            NodeState::Draining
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
        slow_cause: node_id.and_then(|id| slow_nodes.get(&id)).map(|slowness| slowness.resource),
        speed: status.map(|status| status.metrics.speed.into()),
        load: status
            .map(|status| sum_load(status, table, node.usage.and_then(|usage| usage.disk_space))),
        rates: None,
    }
}

/// Leaves out the shards that a newer `table` than the node's own has given to others.
fn iter_current_shards<'a>(
    status: &'a NodeStatus,
    table: Option<&'a Table>,
) -> impl Iterator<Item = &'a ShardStatus> + Clone {
    let newer_table = table.filter(|table| table.version > status.table_version);
    status.shards.iter().filter(move |entry| {
        let assignment = newer_table.and_then(|table| table.get_assignment(entry.shard));
        assignment.is_none_or(|assignment| assignment.primary == Some(status.node_id))
    })
}

fn sum_load(status: &NodeStatus, table: Option<&Table>, disk_space: Option<DiskSpace>) -> NodeLoad {
    let shards = iter_current_shards(status, table);
    let standby_lag = shards.clone().map(|shard| shard.standby_lag).max();
    let sum = |get_value: fn(&ShardStatus) -> u64| shards.clone().map(get_value).sum();
    let delay = find_longest_delay(&status.metrics.delays);
    NodeLoad {
        delay_seconds: delay.map_or(0.0, |delay| delay.duration.as_secs_f64()),
        delay_cause: delay.map(|delay| DelayCause::NAMES[delay.cause.get_index()]),
        is_late: delay.is_some_and(|delay| delay.severity > Severity::Normal),
        shard_count: shards.clone().count(),
        actor_count: sum(|shard| shard.actor_count),
        step_actor_count: sum(|shard| shard.step_actor_count),
        mailbox_count: sum(|shard| shard.mailbox_count),
        outbox_bytes: sum(|shard| shard.outbox_bytes),
        journal_bytes: status.journal_bytes,
        disk_free_bytes: disk_space.map(|space| space.free_bytes),
        disk_total_bytes: disk_space.map(|space| space.total_bytes),
        standby_lag_seconds: standby_lag.unwrap_or_default().as_secs_f64(),
    }
}
