//! The machines that are slower than the others, and what the time of a step is spent on.

use std::collections::BTreeMap;
use std::time::Duration;

use seqmail::metrics::{NodeSpeed, Phase, SlowResource, Slowness, compute_median_speed};
use seqmail::{ClusterStatus, NodeId, NodeStatus, Table};
use serde::Serialize;

use crate::format::{escape_controls, format_seconds, format_table};

/// Beside the mean, a timeline has a row for this many nodes.
const TIMELINE_NODE_COUNT: usize = 4;
const BAR_LENGTH: usize = 24;

#[derive(Debug, Serialize)]
pub(crate) struct SlowMachine {
    pub machine: String,
    pub cause: SlowResource,
    /// The resource's time for the same work, over the median machine's.
    pub factor: f64,
    /// What it adds to one wake-up, journal write or round trip. Like `seconds`, it is zero for a
    /// relieved machine that no longer seems slow.
    pub added_delay_seconds: f64,
    /// For how long it has been slow.
    pub seconds: f64,
    /// The shards of which it is the primary or the backup, and which therefore wait for it.
    pub shard_count: usize,
    /// Whether the controller has taken its shards away, and has yet to return all of them.
    pub is_relieved: bool,
    pub text: String,
}

/// The figures that decide whether a node is slow.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct SpeedRow {
    pub cpu_wait_share: f64,
    pub write_latency_seconds: f64,
    pub round_trip_seconds: f64,
}

/// Covers the last 1 to 2 s.
#[derive(Debug, Serialize)]
pub(crate) struct StepTimeline {
    /// False if no step has run. The rows then divide one second.
    pub has_steps: bool,
    /// The names of each row's `seconds`, in the order of a step.
    pub phases: [&'static str; Phase::ALL.len()],
    /// The mean of the nodes that run shards, then the slow nodes and those that wait least.
    pub rows: Vec<TimelineRow>,
}

#[derive(Debug, Serialize)]
pub(crate) struct TimelineRow {
    /// `None` for the mean.
    pub machine: Option<String>,
    pub seconds: [f64; Phase::ALL.len()],
    /// The share of all those times in which the node could not have run.
    pub cpu_wait_share: f64,
}

/// Returns the machine that delays the most shards first. Its slowest node stands for a machine.
pub(super) fn list_slow_machines(cluster: &ClusterStatus) -> Vec<SlowMachine> {
    let Some(table) = &cluster.table else { return Vec::new() };
    let mut machines = BTreeMap::<_, (Slowness, bool)>::new();
    for (node_id, slowness) in cluster.list_slow_nodes() {
        let member = &table.members[&node_id];
        let (slowest, is_relieved) = machines.entry(&member.machine).or_insert((slowness, false));
        *slowest = std::cmp::max_by_key(*slowest, slowness, |it| (it.added_delay, it.duration));
        *is_relieved |= member.relief.is_some();
    }
    let median = compute_median_speed(iter_statuses(cluster).map(|status| status.metrics.speed));
    let shard_counts = count_awaited_shards(table);
    let build_entry = |(machine, (slowness, is_relieved)): (&String, (Slowness, bool))| {
        let shard_count = shard_counts.get(machine.as_str()).copied().unwrap_or(0);
        SlowMachine {
            machine: machine.clone(),
            cause: slowness.resource,
            factor: f64::from(slowness.factor_percent) / 100.0,
            added_delay_seconds: slowness.added_delay.as_secs_f64(),
            seconds: slowness.duration.as_secs_f64(),
            shard_count,
            is_relieved,
            text: describe_slowness(machine, slowness, &median, shard_count),
        }
    };
    let mut entries: Vec<_> = machines.into_iter().map(build_entry).collect();
    let get_cost = |entry: &SlowMachine| entry.added_delay_seconds * entry.shard_count as f64;
    entries.sort_by(|left, right| get_cost(right).total_cmp(&get_cost(left)));
    entries
}

impl From<NodeSpeed> for SpeedRow {
    fn from(speed: NodeSpeed) -> Self {
        Self {
            cpu_wait_share: f64::from(speed.cpu_wait_percent) / 100.0,
            write_latency_seconds: speed.write_latency.as_secs_f64(),
            round_trip_seconds: speed.round_trip.as_secs_f64(),
        }
    }
}

impl StepTimeline {
    /// Returns `None` while no node runs turns.
    pub(super) fn build(cluster: &ClusterStatus) -> Option<Self> {
        let table = cluster.table.as_ref()?;
        let statuses = iter_statuses(cluster).filter(|status| !status.shards.is_empty());
        let (mut step_count, mut step_actor_seconds, mut has_turns) = (0, 0.0, false);
        let mut nodes = Vec::new();
        for status in statuses {
            let times = &status.metrics.recent_phases;
            let duration: Duration = times.durations.iter().sum();
            let step_actor_count: u64 = status.shards.iter().map(|it| it.step_actor_count).sum();
            step_count += times.step_count;
            step_actor_seconds += step_actor_count as f64 * duration.as_secs_f64();
            has_turns |= !times.durations[Phase::Turns as usize].is_zero();
            let shares = times.durations.map(|part| part.div_duration_f64(duration));
            nodes.extend((!duration.is_zero()).then_some((status, shares)));
        }
        let has_steps = step_count > 0 && step_actor_seconds > 0.0;
        if !has_turns && !has_steps {
            return None;
        }
        let scale = if has_steps { step_actor_seconds / step_count as f64 } else { 1.0 };
        let get_rank = |(status, shares): &(&NodeStatus, [f64; Phase::ALL.len()])| {
            shares[Phase::Waiting as usize] - f64::from(status.metrics.speed.slowness.is_some())
        };
        nodes.sort_by(|left, right| get_rank(left).total_cmp(&get_rank(right)));
        let mut rows: Vec<_> = (nodes.into_iter())
            .map(|(status, shares)| TimelineRow {
                machine: table.members.get(&status.node_id).map(|member| member.machine.clone()),
                seconds: shares.map(|share| share * scale),
                cpu_wait_share: SpeedRow::from(status.metrics.speed).cpu_wait_share,
            })
            .collect();
        let compute_mean = |get_value: &dyn Fn(&TimelineRow) -> f64| {
            rows.iter().map(get_value).sum::<f64>() / rows.len() as f64
        };
        let mean = TimelineRow {
            machine: None,
            seconds: std::array::from_fn(|index| compute_mean(&|row| row.seconds[index])),
            cpu_wait_share: compute_mean(&|row| row.cpu_wait_share),
        };
        rows.truncate(TIMELINE_NODE_COUNT);
        rows.insert(0, mean);
        Some(Self { has_steps, phases: Phase::ALL.map(Phase::get_name), rows })
    }

    /// Returns a table of at most `max_row_count` rows. Its bars have each phase's initial, and dots for waiting.
    pub(super) fn format_lines(&self, max_row_count: usize) -> Vec<String> {
        let title = if self.has_steps { "A STEP ON" } else { "A SECOND ON" };
        let header = [title, "TIMELINE"].into_iter().chain(self.phases).chain(["no cpu"]);
        let mut cells = vec![header.map(str::to_uppercase).collect::<Vec<_>>()];
        cells.extend(self.rows.iter().take(max_row_count).map(|row| {
            let name = escape_controls(row.machine.as_deref().unwrap_or("the mean node"));
            let cpu_wait = format!("{:.0}%", 100.0 * row.cpu_wait_share);
            let times = row.seconds.map(format_seconds);
            [name, row.draw_bar()].into_iter().chain(times).chain([cpu_wait]).collect()
        }));
        format_table(&cells, 2)
    }
}

impl TimelineRow {
    fn draw_bar(&self) -> String {
        let (total, mut end, mut bar) = (self.seconds.iter().sum::<f64>(), 0.0, String::new());
        for (seconds, symbol) in self.seconds.into_iter().zip("TDBWS.".chars()) {
            end += seconds;
            let length = (end / total * BAR_LENGTH as f64).round() as usize;
            bar.extend(std::iter::repeat_n(symbol, length.saturating_sub(bar.len())));
        }
        bar
    }
}

fn iter_statuses(cluster: &ClusterStatus) -> impl Iterator<Item = &NodeStatus> {
    let statuses = cluster.nodes.iter().filter_map(|node| node.status.as_ref());
    statuses.filter(|status| cluster.table.as_ref().is_some_and(|it| it.is_up(status.node_id)))
}

/// Returns, for each machine, the shards of which it is the primary or the backup.
fn count_awaited_shards(table: &Table) -> BTreeMap<&str, usize> {
    let get_machine = |node_id: NodeId| table.members.get(&node_id).map(|it| it.machine.as_str());
    let nodes = table
        .assignments
        .iter()
        .flat_map(|entry| [entry.primary, entry.backup, entry.second_backup]);
    let mut counts = BTreeMap::new();
    nodes.flatten().filter_map(get_machine).for_each(|it| *counts.entry(it).or_default() += 1);
    counts
}

fn describe_slowness(
    machine: &str,
    slowness: Slowness,
    median: &NodeSpeed,
    shard_count: usize,
) -> String {
    let compare_latency = |operation: &str, median: Duration| {
        let [added, median] =
            [slowness.added_delay, median].map(|it| format_seconds(it.as_secs_f64()));
        format!("{operation} takes {added} longer than the median of {median}")
    };
    let (resource, figure) = match slowness.resource {
        SlowResource::Cpu => {
            let percent = 10_000 / slowness.factor_percent.max(1);
            let delay = format_seconds(slowness.added_delay.as_secs_f64());
            (
                "CPU",
                format!(
                    "it runs for at most {percent}% of the median's time, and wakes {delay} later"
                ),
            )
        }
        SlowResource::Disk => ("disk", compare_latency("a write", median.write_latency)),
        SlowResource::Network => ("network", compare_latency("a round trip", median.round_trip)),
    };
    let effect = match shard_count {
        0 if slowness.duration.is_zero() => {
            return format!("machine {machine} has lost its shards for a slow {resource}");
        }
        _ if slowness.duration.is_zero() => {
            return format!("machine {machine} runs fewer shards for a slow {resource}");
        }
        0 => "no shard waits for it".to_owned(),
        1 => "1 shard waits for it".to_owned(),
        count => format!("{count} shards wait for it"),
    };
    format!("machine {machine} has a slow {resource}: {figure}; {effect}")
}
