//! The result of a run, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::driver::Outcome;
use super::failures::{FailureReport, merge_steady_latency};
use super::faults::InjectedFault;
use super::monitor::Metrics;
use super::slowdowns::report::SlowdownReport;
use super::timeline::{Footprint, Interval};
use crate::mesh::workload::Profile;

/// The field names are the JSON keys, which outside scripts rely on. A figure without samples is
/// `None`.
#[derive(Debug, Serialize)]
pub struct Report {
    pub verified: bool,
    sent: u64,
    handled: u64,
    refused: u64,
    refused_between_healthy: u64,
    refused_to_slow: u64,
    refused_to_healthy: u64,
    worst_share_to_hottest: Option<f64>,
    worst_share_to_slow: Option<f64>,
    steps_per_second: Option<f64>,
    votes_per_second: f64,
    votes_per_cpu_second: Option<f64>,
    latency_ms: Latency,
    max_stall_ms: Option<f64>,
    redundancy_recovery_ms: Option<f64>,
    network_bytes_per_vote: Option<f64>,
    disk_bytes_per_vote: Option<f64>,
    ack_share: Option<f64>,
    work_per_node_and_round: BTreeMap<&'static str, Option<f64>>,
    peak_rss_bytes: u64,
    timeline: Vec<Interval>,
    cpu_seconds: f64,
    profile: Profile,
    nodes: usize,
    actors: u32,
    duration_seconds: f64,
    seed: u64,
    faults: Vec<InjectedFault>,
    failures: Vec<FailureReport>,
    slowdowns: Vec<SlowdownReport>,
    table_changes: u64,
    is_redundant: bool,
    probe_replies: u64,
    violation_count: u64,
    errors: Vec<String>,
}

#[derive(Debug, Serialize)]
struct Latency {
    p50: Option<f64>,
    p99: Option<f64>,
    p9999: Option<f64>,
    worst_second_p99: Option<f64>,
    steady_p99: Option<f64>,
    steady_seconds: u32,
    limit: f64,
    max: f64,
    sample_count: u64,
}

impl Report {
    pub fn new(outcome: Outcome, metrics: &Metrics, faults: Vec<InjectedFault>) -> Self {
        let Outcome { workload, group, node_count, totals, violations, probe_reply_count } =
            outcome;
        let window = workload.get_measured_window();
        let duration_seconds = (window.end - window.start) as f64 / 1e6;
        let (usage, measured_votes) = (metrics.usage.totals, totals.measured as f64);
        let votes_per_round = f64::from(workload.actor_count) * f64::from(workload.fan_out);
        let round_count = measured_votes / votes_per_round;
        let samples = &metrics.samples;
        let failures = metrics.failures.build_reports(&workload, group, samples);
        let (steady_latency, steady_seconds) = merge_steady_latency(samples, &failures);
        let second_p99s =
            samples.latency_by_second.values().filter_map(|each| each.get_quantile_millis(0.99));
        // Only a fixed edge has a witness.
        let has_witnesses = workload.profile != Profile::Churn
            && (workload.rewire_share.is_zero() || totals.max_vote_gap > 0);
        let mut errors: Vec<_> = violations.examples.iter().map(ToString::to_string).collect();
        errors.extend(metrics.cluster.actor_faults.iter().take(MAX_LISTED_FAULTS).cloned());
        Self {
            verified: errors.is_empty(),
            sent: totals.sent,
            handled: totals.handled,
            refused: totals.refused,
            refused_between_healthy: totals.healthy_refused,
            refused_to_slow: totals.refused_to_slow,
            refused_to_healthy: totals.refused.saturating_sub(totals.refused_to_slow),
            worst_share_to_hottest: totals.worst_share_to_hottest,
            worst_share_to_slow: totals.worst_share_to_slow,
            steps_per_second: (!workload.is_ticking()).then(|| {
                totals.measured_steps as f64 / f64::from(workload.actor_count) / duration_seconds
            }),
            votes_per_second: measured_votes / duration_seconds,
            votes_per_cpu_second: compute_ratio(measured_votes, usage.cpu_seconds),
            latency_ms: Latency {
                p50: samples.latency.get_quantile_millis(0.5),
                p99: samples.latency.get_quantile_millis(0.99),
                p9999: samples.latency.get_quantile_millis(0.9999),
                worst_second_p99: second_p99s.reduce(f64::max),
                steady_p99: steady_latency.get_quantile_millis(0.99),
                steady_seconds,
                limit: f64::from(workload.latency_limit) / 1000.0,
                max: totals.max_latency as f64 / 1000.0,
                sample_count: samples.latency.count_samples(),
            },
            max_stall_ms: has_witnesses.then_some(totals.max_vote_gap as f64 / 1000.0),
            redundancy_recovery_ms: (metrics.redundancy.get_longest_outage())
                .map(|micros| micros as f64 / 1000.0),
            network_bytes_per_vote: compute_ratio(usage.network_bytes, measured_votes),
            disk_bytes_per_vote: compute_ratio(usage.disk_bytes, measured_votes),
            ack_share: compute_ratio(
                metrics.link_traffic.values().map(|traffic| traffic.ack_bytes as f64).sum(),
                metrics.link_traffic.values().map(|traffic| traffic.total_bytes as f64).sum(),
            ),
            work_per_node_and_round: (metrics.usage.work_totals.iter())
                .map(|(&name, &total)| {
                    (name, compute_ratio(total, round_count * node_count as f64))
                })
                .collect(),
            peak_rss_bytes: usage.peak_rss_bytes,
            timeline: metrics.timeline.0.clone(),
            cpu_seconds: usage.cpu_seconds,
            profile: workload.profile,
            nodes: node_count,
            actors: workload.actor_count,
            duration_seconds,
            seed: workload.seed,
            faults,
            failures,
            slowdowns: metrics.slowdowns.build_reports(&workload, samples),
            table_changes: metrics.failures.count_table_changes(),
            is_redundant: metrics.redundancy.is_redundant(),
            probe_replies: probe_reply_count,
            violation_count: violations.count,
            errors,
        }
    }

    fn list_rows(&self) -> Vec<(&'static str, String)> {
        let Latency { p50, p99, p9999, worst_second_p99, .. } = self.latency_ms;
        let [p50, p99, p9999, worst_p99] = [p50, p99, p9999, worst_second_p99].map(format_figure);
        let [sent, handled, refused] = [self.sent, self.handled, self.refused].map(format_count);
        let [network, disk] =
            [self.network_bytes_per_vote, self.disk_bytes_per_vote].map(format_figure);
        let [rate, cpu_rate] =
            [Some(self.votes_per_second), self.votes_per_cpu_second].map(format_figure);
        let (actors, nodes) = (format_count(self.actors.into()), self.nodes);
        let (profile, seconds) = (self.profile, self.duration_seconds);
        let mut rows = vec![
            ("Workload", format!("{profile}, {actors} actors on {nodes} nodes, {seconds} s")),
            ("Votes", format!("{sent} sent, {handled} handled, {refused} refused")),
            ("Throughput", format!("{rate} votes/s, {cpu_rate} votes per CPU-second")),
            ("Latency (ms)", format!("p50 {p50}, p99 {p99}, p99.99 {p9999}")),
            ("", format!("p99 of the worst second {worst_p99}")),
            (
                "Longest stall",
                format!("{} ms (never below one tick)", format_figure(self.max_stall_ms)),
            ),
            ("Bytes per vote", format!("{network} on the network, {disk} on disk")),
            ("Peak memory", format!("{} MiB on the largest node", self.peak_rss_bytes >> 20)),
        ];
        rows.extend(self.list_profile_rows());
        rows.extend(self.faults.iter().map(|f| ("Fault", format!("{f} at {:.1} s", f.seconds))));
        rows.extend(self.list_failure_rows());
        rows.extend(self.slowdowns.iter().flat_map(list_slowdown_rows));
        match self.redundancy_recovery_ms {
            Some(millis) => rows.push(("Redundancy", format!("regained after {millis:.0} ms"))),
            None if !self.is_redundant => rows.push(("Redundancy", "not regained".into())),
            None => {}
        }
        rows
    }

    fn list_failure_rows(&self) -> Vec<(&'static str, String)> {
        let mut rows = Vec::new();
        let Latency { steady_p99, steady_seconds, limit, .. } = self.latency_ms;
        for failure in &self.failures {
            let FailureReport { seconds, table_changes, .. } = failure;
            let addresses: Vec<_> = failure.evictions.iter().map(|it| it.address.clone()).collect();
            let late_percent = failure.late_share_unaffected.map(|share| 100.0 * share);
            let [stall, recovery, late_percent] =
                [failure.stall_ms, failure.latency_recovery_ms, late_percent].map(format_figure);
            rows.extend([
                ("Failure", format!("at {seconds} s, evicted {}", format_list(&addresses))),
                ("", format!("stall {stall} ms, p99 within {limit} ms after {recovery} ms")),
                (
                    "",
                    format!(
                        "{late_percent}% of unaffected votes late, {table_changes} table changes"
                    ),
                ),
            ]);
        }
        if !self.failures.is_empty() {
            let p99 = format_figure(steady_p99);
            rows.push(("Steady p99", format!("{p99} ms over {steady_seconds} s")));
        }
        rows
    }

    fn list_profile_rows(&self) -> Vec<(&'static str, String)> {
        let mut rows = Vec::new();
        if self.steps_per_second.is_some() {
            rows.push(("Steps", format!("{} a second", format_figure(self.steps_per_second))));
        }
        if self.refused > 0 {
            let [slow, healthy] = [self.refused_to_slow, self.refused_to_healthy].map(format_count);
            rows.push(("Refusals", format!("{slow} to slow actors, {healthy} to healthy ones")));
        }
        let shares = [
            (
                "the hottest actor",
                self.worst_share_to_hottest.filter(|_| self.profile == Profile::Skewed),
            ),
            ("a slow actor", self.worst_share_to_slow),
        ];
        for (recipient, share) in
            shares.into_iter().filter_map(|(name, share)| Some((name, share?)))
        {
            let text =
                format!("{:.1}% of one sender's votes to {recipient} were accepted", 100.0 * share);
            rows.push(("Worst share", text));
        }
        if self.profile == Profile::Churn || self.worst_share_to_slow.is_some() {
            let list_sizes = |get_bytes: fn(&Footprint) -> u64| {
                let sizes = self
                    .timeline
                    .iter()
                    .map(|interval| (get_bytes(&interval.maxima) >> 20).to_string());
                sizes.collect::<Vec<_>>().join(" ") + " (largest node, over time)"
            };
            rows.push(("Memory (MiB)", list_sizes(|maxima| maxima.rss_bytes)));
            rows.push(("Journal (MiB)", list_sizes(|maxima| maxima.journal_bytes)));
        }
        rows
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in self.list_rows() {
            writeln!(formatter, "{label:<16}{text}")?;
        }
        if self.verified && self.profile == Profile::LockStep {
            return write!(formatter, "\nVERIFIED: bit-identical to the single-process reference");
        } else if self.verified {
            return write!(formatter, "\nVERIFIED: every accepted vote was handled once, in order");
        }
        write!(formatter, "\nFAILED with {} violations:", format_count(self.violation_count))?;
        self.errors.iter().try_for_each(|error| write!(formatter, "\n  {error}"))
    }
}

fn list_slowdown_rows(report: &SlowdownReport) -> [(&'static str, String); 3] {
    let SlowdownReport { machine, rate_before, worst_rate, rate_after, .. } = *report;
    let [before, worst, after] = [rate_before, worst_rate, rate_after].map(format_figure);
    let format_delay =
        |millis: Option<f64>| millis.map_or("never".into(), |it| format!("after {it} ms"));
    let named_percent = format_figure(report.named_share.map(|share| 100.0 * share));
    [
        (
            "Slow machine",
            format!("{machine}: {before} votes/s before, {worst} at worst, {after} after"),
        ),
        ("", format!("85% of the rate regained {}", format_delay(report.recovery_ms))),
        (
            "",
            format!(
                "named {}, and in {named_percent}% of the readings",
                format_delay(report.named_after_ms)
            ),
        ),
    ]
}

/// Separates thousands with commas.
pub fn format_count(count: u64) -> String {
    match count {
        0..1000 => count.to_string(),
        _ => format!("{},{:03}", format_count(count / 1000), count % 1000),
    }
}

pub fn format_figure(figure: Option<f64>) -> String {
    match figure {
        None => "-".into(),
        Some(figure @ ..100.0) => format!("{figure:.1}"),
        Some(figure) => format_count(figure.round() as u64),
    }
}

/// Joins the first few items.
pub fn format_list(items: &[String]) -> String {
    match items.split_at_checked(MAX_LISTED_ITEMS) {
        Some((listed, rest @ [_, ..])) => format!("{} and {} more", listed.join(", "), rest.len()),
        _ => items.join(", "),
    }
}

const MAX_LISTED_ITEMS: usize = 8;
const MAX_LISTED_FAULTS: usize = 20;

fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| numerator / denominator)
}
