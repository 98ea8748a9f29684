//! Polls the nodes during a run. A poll that fails is skipped: a node's counters are cumulative, and
//! its latency samples wait for the next one.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use seqmail::{Client, ClusterStatus, LinkTraffic, NodeId, ShardHealth};

use super::failures::FailureLog;
use super::faults::FaultTargets;
use super::redundancy::RedundancyTimer;
use super::samples::SampleLog;
use super::slowdowns::report::SlowdownLog;
use super::timeline::{Footprint, Timeline};
use super::usage::UsageMeter;
use crate::mesh::latency::SampleKey;
use crate::mesh::workload::read_clock;

#[derive(Default)]
pub struct Monitor {
    metrics: Mutex<Metrics>,
    should_stop: AtomicBool,
}

#[derive(Default)]
pub struct Metrics {
    pub usage: UsageMeter,
    pub redundancy: RedundancyTimer,
    pub timeline: Timeline,
    /// Since each node last started.
    pub link_traffic: BTreeMap<NodeId, LinkTraffic>,
    pub samples: SampleLog,
    pub failures: FailureLog,
    pub slowdowns: SlowdownLog,
    pub cluster: ClusterSummary,
    pub poll_count: u64,
}

impl Metrics {
    pub fn get_fault_targets(&self) -> FaultTargets {
        FaultTargets {
            has_recovered: self.redundancy.is_redundant() && self.cluster.is_controller_settled,
            leader_address: self.cluster.leader_address.clone(),
            node_usage: self.usage.node_totals.clone(),
        }
    }
}

/// The result of the latest status poll.
#[derive(Clone, Debug, Default)]
pub struct ClusterSummary {
    pub node_count: usize,
    pub reachable_count: usize,
    pub table_version: u64,
    pub leader_address: Option<String>,
    /// Every shard has all its copies, on nodes that answer.
    pub is_redundant: bool,
    pub is_controller_settled: bool,
    /// Every shard has a running primary, and none has a message in flight.
    pub is_idle: bool,
    pub actor_faults: Vec<String>,
}

impl Monitor {
    pub fn lock_metrics(&self) -> MutexGuard<'_, Metrics> {
        self.metrics.lock().expect("no thread panics while it holds the metrics")
    }

    /// Polls status and usage until `stop`, and calls `on_evictions` with newly evicted addresses.
    pub fn watch_status(
        &self,
        client: &Client,
        window: &Range<u64>,
        expects_faults: bool,
        on_evictions: impl Fn(&[String]),
    ) {
        while !self.should_stop.load(Ordering::Relaxed) {
            let evicted = self.poll_status(client, window);
            if !evicted.is_empty() {
                on_evictions(&evicted);
            }
            // A node visits every actor to answer, so frequent polls are only for timing a recovery.
            let ClusterSummary { node_count, is_redundant, .. } = self.lock_metrics().cluster;
            let is_steady = !expects_faults && is_redundant && window.contains(&read_clock());
            let is_frequent = node_count <= SMALL_CLUSTER_NODES && !is_steady;
            sleep_until_poll(window, if is_frequent { 100_000 } else { self.get_round_interval() });
        }
    }

    /// Collects samples until `stop`, and calls `on_collection` with each collection's.
    pub fn watch_latency(
        &self,
        client: &Client,
        window: &Range<u64>,
        mut on_collection: impl FnMut(&SampleLog),
    ) {
        while !self.should_stop.load(Ordering::Relaxed) {
            on_collection(&self.collect_samples(client));
            sleep_until_poll(window, self.get_round_interval());
        }
        self.collect_samples(client);
    }

    /// Returns the microseconds between two rounds of requests to every node.
    pub fn get_round_interval(&self) -> u64 {
        let node_count = self.lock_metrics().cluster.node_count;
        node_count.div_ceil(MAX_NODES_PER_SECOND).max(1) as u64 * 1_000_000
    }

    pub fn stop(&self) {
        self.should_stop.store(true, Ordering::Relaxed);
    }

    /// Returns the newly evicted addresses.
    fn poll_status(&self, client: &Client, window: &Range<u64>) -> Vec<String> {
        let request_time = read_clock();
        let status = client.get_status().ok();
        let summary = status.as_ref().map(summarize_status).unwrap_or_default();
        let table_bytes = status.as_ref().map_or(0, |status| {
            postcard::to_stdvec(&status.table).expect("a decoded table can be encoded").len() as u64
        });
        let mut metrics = self.lock_metrics();
        for node in status.iter().flat_map(|status| &status.nodes) {
            if let Some(usage) = node.usage {
                let work_counts = node.status.as_ref().map(|status| status.metrics.work_counts);
                let sample = (usage, work_counts.unwrap_or_default());
                metrics.usage.add_sample(&node.address, request_time, sample, window);
            }
            if let Some((status, usage)) = node.status.as_ref().zip(node.usage) {
                let footprint = Footprint::new(status, usage, table_bytes);
                metrics.timeline.add_sample(request_time, footprint, window);
                metrics.link_traffic.insert(status.node_id, status.link_traffic);
            }
        }
        let (now, is_redundant) = (read_clock(), summary.is_redundant);
        metrics.redundancy.record_poll(request_time, now, is_redundant);
        metrics.cluster = summary;
        metrics.poll_count += 1;
        status.map_or_else(Vec::new, |status| {
            let seconds = request_time.saturating_sub(window.start) as f64 / 1e6;
            metrics.slowdowns.record_poll(seconds, &status);
            metrics.failures.record_poll(request_time..now, status, is_redundant)
        })
    }

    fn collect_samples(&self, client: &Client) -> SampleLog {
        let answers = client.query_nodes(&[]).unwrap_or_default();
        let mut collected = SampleLog::default();
        for (_, answer) in answers {
            let samples: Vec<(SampleKey, u64)> = postcard::from_bytes(&answer).unwrap_or_default();
            let mut metrics = self.lock_metrics();
            for (key, count) in samples {
                collected.add(key, count);
                metrics.samples.add(key, count);
            }
        }
        collected
    }
}

/// A larger cluster is polled less often, because each poll is a request to every node.
const SMALL_CLUSTER_NODES: usize = 32;
const MAX_NODES_PER_SECOND: usize = 500;

/// Sleeps until the next multiple of `interval` from the window's start, or until its end. Both
/// ends of the window thus fall on a poll, and usage needs no interpolation.
fn sleep_until_poll(window: &Range<u64>, interval: u64) {
    let now = read_clock();
    let delay = interval - (now + interval - window.start % interval) % interval;
    let until_end = window.end.checked_sub(now + 1).map_or(delay, |remaining| remaining + 1);
    std::thread::sleep(Duration::from_micros(delay.min(until_end)));
}

fn summarize_status(status: &ClusterStatus) -> ClusterSummary {
    let reachable: Vec<_> = (status.nodes.iter())
        .filter_map(|node| Some((&node.address, node.status.as_ref()?)))
        .collect();
    let joined: HashSet<_> =
        reachable.iter().filter(|(_, node)| node.is_joined).map(|(_, node)| node.node_id).collect();
    let shards = || reachable.iter().flat_map(|(_, node)| &node.shards);
    let leaders = reachable.iter().filter(|(_, node)| node.is_controller_leader);
    // A table can look healthy only because the controller has not noticed a failure yet.
    let is_redundant = status.table.as_ref().is_some_and(|table| {
        table.assignments.iter().all(|assignment| {
            table.get_shard_health(assignment) == ShardHealth::Redundant
                && assignment.iter_replicas().all(|node_id| joined.contains(&node_id))
        }) && table.compute_failure_tolerance().describe_missing_separation().is_none()
    });
    let shard_count = status.table.as_ref().map(|table| table.assignments.len());
    ClusterSummary {
        node_count: status.nodes.len(),
        reachable_count: reachable.len(),
        table_version: status.table.as_ref().map_or(0, |table| table.version),
        leader_address: (leaders.max_by_key(|(_, node)| node.table_version))
            .map(|(address, _)| (*address).clone()),
        is_redundant,
        is_controller_settled: status.is_controller_settled(),
        is_idle: shard_count == Some(shards().count())
            && shards().all(|shard| shard.mailbox_count == 0 && shard.outbox_bytes == 0),
        actor_faults: shards().flat_map(|shard| &shard.faults).map(|f| format!("{f:?}")).collect(),
    }
}
