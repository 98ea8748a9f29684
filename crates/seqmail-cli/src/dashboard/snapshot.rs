//! One poll of the cluster, with the recent history that the page's charts show.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use seqmail::metrics::Counters;
use seqmail::{App, ClusterStatus};
use serde::Serialize;

use crate::status::{
    BlockingVoter, Monitor, NodeRow, Rates, Report, ShardCounts, SlowActor, Totals,
};

const MAX_HISTORY_LENGTH: usize = 300;
const MAX_PROBLEM_COUNT: usize = 5;

pub(super) struct Snapshot {
    pub cluster: ClusterStatus,
    pub report: Report,
    pub totals: Counters,
    /// A `PageData`.
    pub page_json: Bytes,
}

pub(super) struct Recorder {
    monitor: Monitor,
    interval: Duration,
    start_time: Instant,
    history: VecDeque<HistoryPoint>,
}

/// The report without its unbounded lists of faults, which `problems` summarizes.
#[derive(Serialize)]
struct PageData<'a> {
    application: Option<&'a str>,
    is_serving: bool,
    controller_leader: Option<&'a str>,
    shard_counts: &'a ShardCounts,
    problems: Vec<String>,
    fault_count: usize,
    totals: &'a Totals,
    slow_actors: &'a [SlowActor],
    blocking_voters: &'a [BlockingVoter],
    nodes: &'a [NodeRow],
    interval_seconds: f64,
    /// Oldest first. The last point is the present.
    history: &'a VecDeque<HistoryPoint>,
}

#[derive(Serialize)]
struct HistoryPoint {
    /// Since the dashboard started.
    seconds: f64,
    rates: Option<Rates>,
    failover_count: u64,
    /// Each the worst of any node, or `None` if no node answered.
    standby_lag_seconds: Option<f64>,
    disk_free_bytes: Option<u64>,
}

impl Recorder {
    pub fn new(app: &App, interval: Duration) -> Self {
        let (monitor, start_time) = (Monitor::new(app), Instant::now());
        Self { monitor, interval, start_time, history: VecDeque::new() }
    }

    pub fn build_snapshot(&mut self, cluster: ClusterStatus) -> Snapshot {
        let report = self.monitor.build_report(&cluster);
        if self.history.len() == MAX_HISTORY_LENGTH {
            self.history.pop_front();
        }
        let loads = report.nodes.iter().flat_map(|node| &node.load);
        self.history.push_back(HistoryPoint {
            seconds: self.start_time.elapsed().as_secs_f64(),
            rates: report.rates,
            failover_count: report.totals.failover_count,
            standby_lag_seconds: loads
                .clone()
                .map(|load| load.standby_lag_seconds)
                .reduce(f64::max),
            disk_free_bytes: loads.filter_map(|load| load.disk_free_bytes).min(),
        });
        let page = PageData {
            application: report.application.as_deref(),
            is_serving: report.is_serving,
            controller_leader: report.controller_leader.as_deref(),
            shard_counts: &report.shard_counts,
            problems: report.describe_problems(MAX_PROBLEM_COUNT),
            fault_count: report.suspended_actors.len() + report.sequence_gaps.len(),
            totals: &report.totals,
            slow_actors: &report.slow_actors,
            blocking_voters: &report.blocking_voters,
            nodes: &report.nodes,
            interval_seconds: self.interval.as_secs_f64(),
            history: &self.history,
        };
        let page_json = serde_json::to_vec(&page).expect("every key is a string").into();
        Snapshot { cluster, report, totals: self.monitor.totals.clone(), page_json }
    }
}
