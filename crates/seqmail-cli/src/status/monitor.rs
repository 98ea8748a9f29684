//! Turns the nodes' counters into rates, and into totals that outlive a node.
//!
//! A rate is divided by its node's own uptime difference, so a late answer does not distort it.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use seqmail::metrics::{Counters, Histogram, RefusalCause};
use seqmail::{App, NodeId, NodeReport};
use serde::Serialize;

use super::actors::select_app;
use super::findings::assess_cluster;
use super::poller::Poll;
use super::report::Report;
use super::timeline::Timeline;
use crate::format::Timestamp;

const RECENT_EVENT_COUNT: usize = 5;

pub(crate) struct Monitor {
    app: App,
    previous_samples: BTreeMap<NodeId, Sample>,
    /// Everything that the nodes have reported to this monitor. It never decreases during a run.
    pub totals: Counters,
    /// The earliest start of a process that `totals` cover.
    totals_start_time: Option<SystemTime>,
    /// When the run's first launch began, which tells it from a later run in the same directory.
    run_start_time: Option<Timestamp>,
    /// The whole history, as of the last report.
    pub timeline: Timeline,
}

/// Since the previous report.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Rates {
    /// The nodes that the rates cover: those that answered both times.
    pub node_count: usize,
    pub sent_per_second: f64,
    pub handled_per_second: f64,
    pub turns_per_second: f64,
    pub steps_per_second: f64,
    /// `None` without step actors.
    pub steps_per_actor_second: Option<f64>,
    pub refusals_per_second: f64,
    /// `None` if the interval has no value.
    pub commit_latency: Option<Latency>,
    pub mailbox_latency: Option<Latency>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Latency {
    pub p50_seconds: f64,
    pub p99_seconds: f64,
}

#[derive(Debug, Serialize)]
pub(crate) struct Totals {
    /// Each node counts from its own start. This is the earliest.
    pub since: Timestamp,
    pub sent_count: u64,
    pub handled_count: u64,
    pub turn_count: u64,
    pub step_count: u64,
    pub failed_turn_count: u64,
    pub failover_count: u64,
    pub refusal_counts: BTreeMap<&'static str, u64>,
}

struct Sample {
    incarnation: u64,
    uptime: Duration,
    counters: Counters,
}

impl Monitor {
    pub fn new(app: &App) -> Self {
        Self {
            app: app.clone(),
            previous_samples: BTreeMap::new(),
            totals: Counters::default(),
            totals_start_time: None,
            run_start_time: None,
            timeline: Timeline::default(),
        }
    }

    /// The first report has no rates, and neither has a node's first row after its start.
    pub fn build_report(&mut self, Poll { time, cluster, history, run }: &Poll) -> Report {
        if let Some(first_row) = run.as_ref().and_then(|run| run.rows.first()) {
            if self.run_start_time.is_some_and(|time| time != first_row.time) {
                *self = Self::new(&self.app);
            }
            self.run_start_time = Some(first_row.time);
        }
        let app = select_app(&self.app, cluster);
        let mut report = Report::build(cluster, &app);
        report.time = Some(Timestamp(*time));
        report.verdict = assess_cluster(&report, cluster, run.as_ref().map(|run| &run.launch));
        let earlier_histories = run.iter().flat_map(|run| &*run.earlier_histories);
        let launch_rows = run.as_ref().map_or(&[][..], |run| &run.rows);
        self.timeline = Timeline::build(earlier_histories.chain([history]), launch_rows, &app);
        report.history = self.timeline.take_last(RECENT_EVENT_COUNT);
        let statuses = cluster.nodes.iter().flat_map(|node| &node.status);
        let start_times =
            statuses.clone().filter_map(|status| time.checked_sub(status.metrics.uptime));
        self.totals_start_time = self.totals_start_time.or(start_times.min());
        let (mut sum, mut increase_sum) = (None::<Rates>, Counters::default());
        let mut step_actor_sum = 0;
        let uptime = statuses.map(|status| status.metrics.uptime).max().unwrap_or_default();
        for (row, node) in report.nodes.iter_mut().zip(&cluster.nodes) {
            let Some((interval, increase)) = self.add_sample(node) else { continue };
            let step_actor_count = row.load.as_ref().map_or(0, |load| load.step_actor_count);
            let mut rates = Rates::default();
            rates.add_node(interval, &increase);
            row.rates = Some(rates.finish(&increase, step_actor_count, uptime));
            sum.get_or_insert_default().add_node(interval, &increase);
            increase_sum.add_difference(&increase, &Counters::default());
            step_actor_sum += step_actor_count;
        }
        report.rates = sum.map(|sum| sum.finish(&increase_sum, step_actor_sum, uptime));
        report.totals = self.totals_start_time.map(|time| Totals::new(time, &self.totals));
        report
    }

    /// Returns the time and the increase since the previous sample of the same process.
    fn add_sample(&mut self, node: &NodeReport) -> Option<(Duration, Counters)> {
        let status = node.status.as_ref()?;
        let (incarnation, uptime) = (status.incarnation.0, status.metrics.uptime);
        let counters = &status.metrics.counters;
        let sample = Sample { incarnation, uptime, counters: counters.clone() };
        let previous = self.previous_samples.insert(status.node_id, sample);
        let Some(previous) = previous.filter(|previous| previous.incarnation == incarnation) else {
            self.totals.add_difference(counters, &Counters::default());
            return None;
        };
        self.totals.add_difference(counters, &previous.counters);
        let mut increase = Counters::default();
        increase.add_difference(counters, &previous.counters);
        (uptime > previous.uptime).then(|| (uptime - previous.uptime, increase))
    }
}

impl Rates {
    fn add_node(&mut self, interval: Duration, increase: &Counters) {
        let to_rate = |count: u64| count as f64 / interval.as_secs_f64();
        self.node_count += 1;
        self.sent_per_second += to_rate(increase.sent_count);
        self.handled_per_second += to_rate(increase.handled_count);
        self.turns_per_second += to_rate(increase.turn_count);
        self.steps_per_second += to_rate(increase.step_count);
        self.refusals_per_second += to_rate(increase.refusal_counts.iter().sum());
    }

    /// Sets the fields that are not sums over nodes.
    fn finish(self, increase: &Counters, step_actor_count: u64, uptime: Duration) -> Self {
        Self {
            steps_per_actor_second: (step_actor_count > 0)
                .then(|| self.steps_per_second / step_actor_count as f64),
            commit_latency: Latency::estimate(&increase.commit_latency, uptime),
            mailbox_latency: Latency::estimate(&increase.mailbox_latency, uptime),
            ..self
        }
    }
}

impl Latency {
    /// Interpolation within a wide bucket could exceed the `uptime` of the nodes.
    fn estimate(histogram: &Histogram, uptime: Duration) -> Option<Self> {
        Some(Self {
            p50_seconds: histogram.estimate_quantile(0.5)?.min(uptime).as_secs_f64(),
            p99_seconds: histogram.estimate_quantile(0.99)?.min(uptime).as_secs_f64(),
        })
    }
}

impl Totals {
    fn new(start_time: SystemTime, counters: &Counters) -> Self {
        let get_entry = |cause: RefusalCause| (cause.get_name(), counters.get_refusal_count(cause));
        Self {
            since: Timestamp(start_time),
            sent_count: counters.sent_count,
            handled_count: counters.handled_count,
            turn_count: counters.turn_count,
            step_count: counters.step_count,
            failed_turn_count: counters.failed_turn_count,
            failover_count: counters.failover_count,
            refusal_counts: RefusalCause::ALL.map(get_entry).into(),
        }
    }
}
