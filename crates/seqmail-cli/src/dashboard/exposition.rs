//! The Prometheus metrics. No label names an actor or a shard, so the number of series depends only
//! on the number of nodes. Histograms are for the whole cluster, since they would triple it.

use prometheus::TextEncoder;
use prometheus::proto::{self, Bucket, LabelPair, Metric, MetricFamily, MetricType};
use seqmail::NodeReport;
use seqmail::metrics::{Counters, DelayCause, Histogram, Phase, RefusalCause};

use super::snapshot::Snapshot;
use crate::format::format_variant;
use crate::status::{Health, NodeLoad, NodeRow, ShardState, SpeedRow};

/// A name, a help text and how to read the value. A name that ends in `_total` is a counter.
type Definition<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

#[rustfmt::skip]
const COUNTER_METRICS: [Definition<Counters>; 6] = [
    ("messages_sent_total", "Sends that were not refused, one for each recipient.", |node| Some(node.sent_count as f64)),
    ("messages_handled_total", "Messages that handlers took, votes included.", |node| Some(node.handled_count as f64)),
    ("turns_total", "Handler calls that succeeded.", |node| Some(node.turn_count as f64)),
    ("failed_turns_total", "Handler calls that failed.", |node| Some(node.failed_turn_count as f64)),
    ("steps_total", "Steps of step actors.", |node| Some(node.step_count as f64)),
    ("shard_failovers_total", "Shards taken over from a failed node.", |node| Some(node.failover_count as f64)),
];

#[rustfmt::skip]
const LOAD_METRICS: [Definition<NodeLoad>; 9] = [
    ("primary_shards", "Shards that the node runs.", |load| Some(load.shard_count as f64)),
    ("actors", "Actors in those shards.", |load| Some(load.actor_count as f64)),
    ("step_actors", "Step actors that have voters.", |load| Some(load.step_actor_count as f64)),
    ("mailbox_messages", "Received messages without a recorded receipt.", |load| Some(load.mailbox_count as f64)),
    ("outbox_bytes", "Sends that are not acknowledged.", |load| Some(load.outbox_bytes as f64)),
    ("standby_lag_seconds", "The longest that a change is overdue at a standby.", |load| Some(load.standby_lag_seconds)),
    ("journal_bytes", "Journal bytes that a recovery would read.", |load| Some(load.journal_bytes as f64)),
    ("disk_free_bytes", "Free space of the data directory's file system.", |load| Some(load.disk_free_bytes? as f64)),
    ("disk_size_bytes", "Size of the data directory's file system.", |load| Some(load.disk_total_bytes? as f64)),
];

#[rustfmt::skip]
const SPEED_METRICS: [Definition<SpeedRow>; 3] = [
    ("cpu_wait_ratio", "The share of the last 2 s in which the node could not have run.", |speed| Some(speed.cpu_wait_share)),
    ("write_latency_seconds", "The recent time of a journal write, apart from its transfer.", |speed| Some(speed.write_latency_seconds)),
    ("round_trip_seconds", "The recent round trip to the node's partners.", |speed| Some(speed.round_trip_seconds)),
];

#[rustfmt::skip]
const PROCESS_METRICS: [Definition<NodeReport>; 5] = [
    ("node_up", "Whether the node answered.", |node| Some(node.status.is_some().into())),
    ("cpu_seconds_total", "User and system time of the node's process.", |node| Some(node.usage?.cpu_time.as_secs_f64())),
    ("resident_memory_bytes", "Resident memory of the node's process.", |node| Some(node.usage?.rss_bytes as f64)),
    ("network_sent_bytes_total", "Bytes written to sockets.", |node| Some(node.usage?.network_bytes_sent as f64)),
    ("disk_written_bytes_total", "Bytes written to the journal.", |node| Some(node.usage?.disk_bytes_written as f64)),
];

pub(super) fn format_metrics(snapshot: &Snapshot) -> String {
    let (nodes, rows) = (&snapshot.cluster.nodes, &snapshot.report.nodes);
    let counters: Vec<_> = (nodes.iter())
        .filter_map(|node| Some((&*node.address, &node.status.as_ref()?.metrics.counters)))
        .collect();
    let loads = rows.iter().filter_map(|row| Some((&*row.address, row.load.as_ref()?)));
    let refusals = counters.iter().flat_map(|&(node, counters)| {
        RefusalCause::ALL.map(|cause| {
            let labels = build_labels(&[("node", node), ("cause", cause.get_name())]);
            (labels, counters.get_refusal_count(cause) as f64)
        })
    });
    let mut families = build_health_families(snapshot);
    if snapshot.report.has_answers() {
        families.extend(build_cluster_families(snapshot));
    }
    families.extend(build_node_families(&COUNTER_METRICS, counters.iter().copied()));
    families.push(build_family("refusals_total", "Refused sends, by cause.", refusals));
    families.extend(build_node_families(&LOAD_METRICS, loads));
    families.extend(build_speed_families(snapshot));
    let processes = nodes.iter().map(|node| (&*node.address, node));
    families.extend(build_node_families(&PROCESS_METRICS, processes));
    let identities = rows.iter().map(|row| (build_identity_labels(row), 1.0));
    families.push(build_family("node_info", "The node's machine and state.", identities));
    families.retain(|family| !family.get_metric().is_empty());
    TextEncoder::new().encode_to_string(&families).expect("each family has a name and a series")
}

fn build_speed_families(Snapshot { cluster, report, .. }: &Snapshot) -> Vec<MetricFamily> {
    let factors = report.slow_machines.iter().map(|entry| {
        let labels = [("machine", &*entry.machine), ("cause", entry.cause.get_name())];
        (build_labels(&labels), entry.factor)
    });
    let statuses = cluster.nodes.iter().filter_map(|node| Some((node, node.status.as_ref()?)));
    let phases = statuses.flat_map(|(node, status)| {
        Phase::ALL.map(|phase| {
            let labels = build_labels(&[("node", &node.address), ("phase", phase.get_name())]);
            (labels, status.metrics.phase_totals.durations[phase as usize].as_secs_f64())
        })
    });
    let speeds = report.nodes.iter().filter_map(|row| Some((&*row.address, row.speed.as_ref()?)));
    let mut families = vec![
        build_family("slow_machine_factor", "How many times slower than the median.", factors),
        build_family("phase_seconds_total", "The node's time, by phase of a step.", phases),
    ];
    families.extend(build_node_families(&SPEED_METRICS, speeds));
    families
}

/// These are known even if no node answers.
fn build_health_families(Snapshot { report, created_at, .. }: &Snapshot) -> Vec<MetricFamily> {
    let states = Health::ALL.map(|state| {
        let labels = build_labels(&[("state", &format_variant(&state))]);
        (labels, (state == report.verdict.state).into())
    });
    let age = created_at.elapsed().as_secs_f64();
    let mut families = vec![
        build_family("health", "1 for the state of the verdict that `status` shows.", states),
        build_gauge("poll_age_seconds", "The time since the nodes were polled.", age),
        build_gauge("serving", "Whether every shard commits.", report.is_serving.into()),
    ];
    if report.history.since.is_some() {
        let totals = report.history.totals;
        let [failure_count, stall_count] = [totals.node_failure_count, totals.stall_count];
        families.extend([
            build_gauge(
                "history_node_failures",
                "Node failures in the history.",
                failure_count as f64,
            ),
            build_gauge("history_stalls", "Stalls in the history.", stall_count as f64),
        ]);
    }
    families
}

fn build_cluster_families(
    Snapshot { cluster, report, totals, .. }: &Snapshot,
) -> Vec<MetricFamily> {
    let awaited_count = cluster.list_awaited_nodes().len();
    let diverged_count =
        cluster.table.as_ref().map_or(0, |table| table.recovery.diverged_nodes.len());
    let delays = DelayCause::NAMES.map(|cause| {
        let delay = report.delays.iter().find(|delay| delay.cause == cause);
        (build_labels(&[("cause", cause)]), delay.map_or(0.0, |delay| delay.seconds))
    });
    let shard_counts = ShardState::ALL.map(|state| {
        let count = report.shard_counts.get(&state).copied().unwrap_or(0);
        (build_labels(&[("state", &format_variant(&state))]), count as f64)
    });
    let longest_turn = report.slow_actors.first().map_or(0.0, |actor| actor.turn_seconds);
    let vote_wait = report.blocking_voters.first().map_or(0.0, |voter| voter.wait_seconds);
    let (suspended_count, gap_count) = (report.suspended_actors.len(), report.sequence_gaps.len());
    vec![
        build_family("delay_seconds", "The longest current delay, by cause.", delays),
        build_family("shards", "Shards, by state.", shard_counts),
        build_gauge(
            "awaited_nodes",
            "Nodes that must return or be declared lost.",
            awaited_count as f64,
        ),
        build_gauge(
            "diverged_nodes",
            "Nodes with records that the run lacks.",
            diverged_count as f64,
        ),
        build_gauge("suspended_actors", "Actors whose handler failed.", suspended_count as f64),
        build_gauge("sequence_gaps", "Pairs that have lost a message.", gap_count as f64),
        build_gauge("longest_turn_seconds", "The longest recent or running turn.", longest_turn),
        build_gauge("vote_wait_seconds", "The wait for the first blocking voter.", vote_wait),
        build_histogram(
            "commit_latency_seconds",
            "From the sealing of a record to its commit.",
            &totals.commit_latency,
        ),
        build_histogram(
            "mailbox_latency_seconds",
            "From a message's arrival at its node to the end of its turn. Sampled.",
            &totals.mailbox_latency,
        ),
    ]
}

fn build_node_families<'a, T: 'a>(
    definitions: &[Definition<T>],
    nodes: impl Iterator<Item = (&'a str, &'a T)> + Clone,
) -> impl Iterator<Item = MetricFamily> {
    definitions.iter().map(move |&(name, help, get_value)| {
        let build_series =
            |(node, value)| Some((build_labels(&[("node", node)]), get_value(value)?));
        build_family(name, help, nodes.clone().filter_map(build_series))
    })
}

fn build_gauge(name: &str, help: &str, value: f64) -> MetricFamily {
    build_family(name, help, [(Vec::new(), value)])
}

fn build_family(
    name: &str,
    help: &str,
    series: impl IntoIterator<Item = (Vec<LabelPair>, f64)>,
) -> MetricFamily {
    let is_counter = name.ends_with("_total");
    let build_metric = |(labels, value)| {
        let mut metric = Metric::from_label(labels);
        if is_counter {
            let mut counter = proto::Counter::default();
            counter.set_value(value);
            metric.set_counter(counter);
        } else {
            let mut gauge = proto::Gauge::default();
            gauge.set_value(value);
            metric.set_gauge(gauge);
        }
        metric
    };
    let metric_type = if is_counter { MetricType::COUNTER } else { MetricType::GAUGE };
    assemble_family(name, help, metric_type, series.into_iter().map(build_metric).collect())
}

fn build_histogram(name: &str, help: &str, source: &Histogram) -> MetricFamily {
    let buckets = source.iter_cumulative_counts().map(|(bound, count)| {
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(bound.as_secs_f64());
        bucket.set_cumulative_count(count);
        bucket
    });
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(source.get_count());
    histogram.set_sample_sum(source.get_sum().as_secs_f64());
    let mut metric = Metric::default();
    metric.set_histogram(histogram);
    assemble_family(name, help, MetricType::HISTOGRAM, vec![metric])
}

fn assemble_family(
    name: &str,
    help: &str,
    metric_type: MetricType,
    metrics: Vec<Metric>,
) -> MetricFamily {
    let mut family = MetricFamily::default();
    family.set_name(format!("seqmail_{name}"));
    family.set_help(help.to_owned());
    family.set_field_type(metric_type);
    family.set_metric(metrics);
    family
}

fn build_identity_labels(row: &NodeRow) -> Vec<LabelPair> {
    let (machine, state) = (row.machine.as_deref().unwrap_or_default(), format_variant(&row.state));
    build_labels(&[("node", &row.address), ("machine", machine), ("state", &state)])
}

fn build_labels(labels: &[(&str, &str)]) -> Vec<LabelPair> {
    let build_pair = |&(name, value): &(&str, &str)| {
        let mut pair = LabelPair::default();
        pair.set_name(name.to_owned());
        pair.set_value(value.to_owned());
        pair
    };
    labels.iter().map(build_pair).collect()
}
