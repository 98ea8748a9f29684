//! What each node measures, and the report of `seqmail bench` that follows from it.

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use seqmail_bench::mesh::latency::{SampleKey, take_samples};
use seqmail_bench::mesh::meter::Meter;
use seqmail_bench::mesh::workload::Workload;
use seqmail_bench::run::{Metrics, Outcome, Report};
use serde::{Deserialize, Serialize};

use crate::model::MeshActor;

#[derive(Default, Serialize, Deserialize)]
pub struct NodeReport {
    /// In key order.
    states: Vec<Vec<u8>>,
    meter: Meter,
    latency_samples: Vec<(SampleKey, u64)>,
    /// At the start and at the end of the measured window.
    usage_samples: Vec<Usage>,
    /// Of all its actors.
    measured_step_count: u64,
    max_commit_gap: u64,
    peak_rss_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Usage {
    cpu_seconds: f64,
    network_bytes: u64,
    disk_bytes: u64,
}

pub struct NodeMeter {
    workload: Workload,
    report: NodeReport,
    last_commit_time: u64,
    last_step_time: u64,
}

impl NodeMeter {
    pub fn new(workload: Workload) -> Self {
        let last_commit_time = workload.get_measured_window().start;
        Self { workload, report: NodeReport::default(), last_commit_time, last_step_time: 0 }
    }

    pub fn get_next_sample_time(&self) -> Option<u64> {
        let window = self.workload.get_measured_window();
        [window.start, window.end].get(self.report.usage_samples.len()).copied()
    }

    pub fn sample_usage(&mut self, now: u64, network_bytes: u64, disk_bytes: u64) {
        if self.get_next_sample_time().is_some_and(|time| time <= now) {
            let time = clock_gettime(ClockId::ProcessCPUTime);
            let cpu_seconds = time.tv_sec as f64 + time.tv_nsec as f64 / 1e9;
            self.report.usage_samples.push(Usage { cpu_seconds, network_bytes, disk_bytes });
        }
    }

    pub fn record_commit(&mut self, now: u64) {
        let gap = now.saturating_sub(self.last_commit_time);
        self.report.max_commit_gap = self.report.max_commit_gap.max(gap);
        self.last_commit_time += gap;
    }

    pub fn record_votes(&mut self, due_time: u64, now: u64, vote_count: u32) {
        self.report.meter.record_votes(&self.workload, due_time, now, vote_count);
    }

    pub fn record_step(&mut self, now: u64, vote_count: u32, actor_count: usize) {
        let previous_time = std::mem::replace(&mut self.last_step_time, now);
        self.record_votes(previous_time, now, vote_count);
        if self.workload.get_measured_window().contains(&now) {
            self.report.measured_step_count += actor_count as u64;
        }
    }

    pub fn finish(self, states: Vec<Vec<u8>>) -> Result<NodeReport> {
        let status = std::fs::read_to_string("/proc/self/status")?;
        let peak_kib = status.lines().find_map(|line| {
            line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")?.parse::<u64>().ok()
        });
        let peak_rss_bytes = peak_kib.context("/proc/self/status has no VmHWM")? << 10;
        Ok(NodeReport { states, peak_rss_bytes, latency_samples: take_samples(), ..self.report })
    }
}

/// Verifies the run. `nodes` are in index order.
pub fn build_report<A: MeshActor>(workload: Workload, nodes: &[NodeReport]) -> Result<Report> {
    let (mut totals, violations) =
        A::audit_states(workload, nodes.iter().flat_map(|node| &node.states))?;
    let mut metrics = Metrics::default();
    for node in nodes {
        totals.add_meter(node.meter);
        totals.measured_steps += node.measured_step_count;
        totals.max_vote_gap = totals.max_vote_gap.max(node.max_commit_gap);
        node.latency_samples.iter().for_each(|(key, count)| metrics.samples.add(*key, *count));
        let (usage, first, last) =
            (&mut metrics.usage.totals, &node.usage_samples[0], &node.usage_samples[1]);
        usage.cpu_seconds += last.cpu_seconds - first.cpu_seconds;
        usage.network_bytes += (last.network_bytes - first.network_bytes) as f64;
        usage.disk_bytes += (last.disk_bytes - first.disk_bytes) as f64;
        usage.peak_rss_bytes = usage.peak_rss_bytes.max(node.peak_rss_bytes);
    }
    let node_count = nodes.len();
    let outcome =
        Outcome { workload, group: 0, node_count, totals, violations, probe_reply_count: 0 };
    Ok(Report::new(outcome, &metrics, Vec::new()))
}
