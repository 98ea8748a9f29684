//! One poll of the cluster, with the recent points that the page's charts show.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use seqmail::metrics::Counters;
use seqmail::{App, ClusterStatus};
use serde::Serialize;

use super::plots::{RunCurves, read_curves};
use crate::format::Timestamp;
use crate::launch::RunRecord;
use crate::status::{
    BlockingVoter, Monitor, NodeRow, Poll, Rates, Report, ShardCounts, SlowActor, SlowMachine,
    StepTimeline, Totals, Verdict,
};

const MAX_POINT_COUNT: usize = 300;
const MAX_DETAIL_COUNT: usize = 4;
/// A poll that takes longer makes the last snapshot stale.
const MAX_POLL_TIME: Duration = Duration::from_secs(15);

pub(super) struct Snapshot {
    pub cluster: ClusterStatus,
    pub report: Report,
    pub totals: Counters,
    /// A `PageData`.
    pub page_json: Bytes,
    /// A `Timeline`. The page fetches it when its revision changes.
    pub timeline_json: Bytes,
    pub created_at: Instant,
    pub max_age: Duration,
}

pub(super) struct Recorder {
    monitor: Monitor,
    interval: Duration,
    start_time: Instant,
    points: VecDeque<ChartPoint>,
    compared_runs: Vec<PathBuf>,
}

/// The report without its unbounded lists of faults, which `finding_lines` summarizes.
#[derive(Serialize)]
struct PageData<'a> {
    application: Option<&'a str>,
    time: Option<Timestamp>,
    verdict: &'a Verdict,
    finding_lines: Vec<String>,
    has_ended: bool,
    event_summary: String,
    /// A hash, so that it stays right when the server restarts.
    timeline_revision: String,
    expected_node_count: usize,
    controller_leader: Option<&'a str>,
    shard_counts: &'a ShardCounts,
    totals: Option<&'a Totals>,
    slow_actors: &'a [SlowActor],
    blocking_voters: &'a [BlockingVoter],
    slow_machines: &'a [SlowMachine],
    step_timeline: Option<&'a StepTimeline>,
    nodes: &'a [NodeRow],
    recorded_runs: Vec<RunCurves>,
    interval_seconds: f64,
    /// Oldest first. The last point is the present.
    points: &'a VecDeque<ChartPoint>,
}

#[derive(Serialize)]
struct ChartPoint {
    /// Since the dashboard started.
    seconds: f64,
    rates: Option<Rates>,
    delay_cause: Option<&'static str>,
    /// Each the worst of any node, or `None` if no node answered.
    delay_seconds: Option<f64>,
    standby_lag_seconds: Option<f64>,
    disk_free_bytes: Option<u64>,
}

impl Recorder {
    pub fn new(app: &App, interval: Duration) -> Self {
        let (monitor, start_time) = (Monitor::new(app), Instant::now());
        Self { monitor, interval, start_time, points: VecDeque::new(), compared_runs: Vec::new() }
    }

    pub fn compare_runs(self, compared_runs: Vec<PathBuf>) -> Self {
        Self { compared_runs, ..self }
    }

    pub fn build_snapshot(&mut self, poll: Poll) -> Snapshot {
        let report = self.monitor.build_report(&poll);
        if self.points.len() == MAX_POINT_COUNT {
            self.points.pop_front();
        }
        let loads = report.nodes.iter().flat_map(|node| &node.load);
        let slowest =
            loads.clone().max_by(|left, right| left.delay_seconds.total_cmp(&right.delay_seconds));
        self.points.push_back(ChartPoint {
            seconds: self.start_time.elapsed().as_secs_f64(),
            rates: report.rates,
            delay_cause: slowest.and_then(|load| load.delay_cause),
            delay_seconds: slowest.map(|load| load.delay_seconds),
            standby_lag_seconds: loads
                .clone()
                .map(|load| load.standby_lag_seconds)
                .reduce(f64::max),
            disk_free_bytes: loads.filter_map(|load| load.disk_free_bytes).min(),
        });
        let timeline_json = encode_json(&self.monitor.timeline);
        let timeline_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(&timeline_json);
        let run_directory = poll.run.as_ref().map(RunRecord::get_run_directory);
        let page = PageData {
            application: report.application.as_deref(),
            time: report.time,
            verdict: &report.verdict,
            finding_lines: report.verdict.format_findings(MAX_DETAIL_COUNT),
            has_ended: report.has_ended(),
            event_summary: report.history.describe_totals(),
            timeline_revision: timeline_hash.to_string(),
            expected_node_count: report.count_expected_nodes(),
            controller_leader: report.controller_leader.as_deref(),
            shard_counts: &report.shard_counts,
            totals: report.totals.as_ref(),
            slow_actors: &report.slow_actors,
            blocking_voters: &report.blocking_voters,
            slow_machines: &report.slow_machines,
            step_timeline: report.step_timeline.as_ref(),
            nodes: &report.nodes,
            recorded_runs: read_curves(run_directory, &self.compared_runs),
            interval_seconds: self.interval.as_secs_f64(),
            points: &self.points,
        };
        Snapshot {
            page_json: encode_json(&page),
            cluster: poll.cluster,
            report,
            totals: self.monitor.totals.clone(),
            timeline_json,
            created_at: Instant::now(),
            max_age: self.interval + MAX_POLL_TIME,
        }
    }
}

fn encode_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("every key is a string").into()
}
