//! The readable form of the status report.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use seqmail::summarize_error;

use super::actors::{BlockingVoter, SlowActor};
use super::monitor::{Latency, Rates};
use super::report::{NodeRow, NodeState, Replica, Report, SequenceGap, ShardState, SuspendedActor};
use crate::format::{
    escape_controls, format_bytes, format_rate, format_seconds, format_table, format_variant,
    limit_entries,
};

const HEADER: [&str; 11] = [
    "ADDRESS", "NODE", "MACHINE", "STATE", "SHARDS", "ACTORS", "MAILBOX", "OUTBOX", "JOURNAL",
    "FREE", "LAG",
];
const RATE_HEADER: [&str; 2] = ["HANDLED/S", "P99"];
/// `NODE` and `MACHINE`, which a screen omits to make room for the rates.
const IDENTITY_COLUMNS: Range<usize> = 1..3;
const FIRST_NUMERIC_COLUMN: usize = 4;
/// The most problems of one kind, in the whole report and on a screen. `--json` has all.
const MAX_PROBLEM_COUNT: usize = 20;
const MAX_SCREEN_PROBLEM_COUNT: usize = 2;
const LISTED_ACTOR_COUNT: usize = 3;

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let sections = [
            self.format_summary(),
            format_table(&self.list_rows(self.nodes.iter()), FIRST_NUMERIC_COLUMN),
            self.describe_problems(MAX_PROBLEM_COUNT),
            self.format_first_traceback(),
        ];
        join_sections(sections).iter().try_for_each(|line| writeln!(formatter, "{line}"))
    }
}

impl Report {
    /// Returns fewer than `height` lines. If the nodes do not all fit, the troubled ones come first.
    pub(super) fn format_screen(&self, height: usize) -> Vec<String> {
        let summary = self.format_summary();
        let problems = self.describe_problems(MAX_SCREEN_PROBLEM_COUNT);
        // Two empty lines, the header, the count of omitted nodes and the cursor.
        let row_count = height.saturating_sub(summary.len() + problems.len() + 5);
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        if nodes.len() > row_count {
            nodes.sort_by_key(|node| {
                let load = node.load.as_ref();
                let backlog =
                    load.map(|load| (load.standby_lag_seconds as u64, load.mailbox_count));
                (node.state == NodeState::Up, Reverse(backlog))
            });
        }
        let mut rows = self.list_rows(nodes.into_iter());
        rows.iter_mut().for_each(|row| drop(row.drain(IDENTITY_COLUMNS)));
        let table = format_table(&rows, FIRST_NUMERIC_COLUMN - IDENTITY_COLUMNS.len()).into_iter();
        let table = limit_entries(table, row_count + 1, "nodes");
        let mut lines = join_sections([summary, problems, table]);
        lines.truncate(height.saturating_sub(1));
        lines
    }

    /// Returns one line for each problem, and at most `max_count` for each kind.
    pub(crate) fn describe_problems(&self, max_count: usize) -> Vec<String> {
        let failures = self.nodes.iter().filter_map(|NodeRow { address, failure, .. }| {
            Some(format!("no answer from {address}: {}", failure.as_ref()?))
        });
        let failures = failures.collect::<Vec<_>>().into_iter();
        let mut groups: BTreeMap<(ShardState, String), Vec<String>> = BTreeMap::new();
        for entry in &self.unavailable_shards {
            let replicas = entry.replicas.each_ref().map(format_replica).join(" and ");
            groups.entry((entry.state, replicas)).or_default().push(entry.shard.to_string());
        }
        let shards = groups.into_iter().map(|((state, replicas), shards)| {
            let (state, shards) = (format_variant(&state), shards.join(", "));
            format!("{state} shards {shards}: committed data is on {replicas}")
        });
        let actors = self.suspended_actors.iter().map(|SuspendedActor { actor, error }| {
            format!("suspended actor {actor}: {}", summarize_error(error))
        });
        let gaps = self.sequence_gaps.iter().map(SequenceGap::to_string);
        let lists = [
            self.describe_run_phase().map(str::to_owned).into_iter().collect(),
            limit_entries(failures, max_count, "nodes without an answer"),
            limit_entries(shards, max_count, "sets of shards"),
            limit_entries(actors, max_count, "suspended actors"),
            limit_entries(gaps, max_count, "sequence gaps"),
        ];
        lists.iter().flatten().map(|line| escape_controls(line)).collect()
    }

    /// Returns the first error that its summary cuts to one line. `inspect` shows the others.
    fn format_first_traceback(&self) -> Vec<String> {
        let entry = self.suspended_actors.iter().find(|entry| entry.error.lines().count() > 2);
        let Some(SuspendedActor { actor, error }) = entry else { return Vec::new() };
        let lines = error.lines().map(|line| format!("  {line}"));
        let lines = [format!("error of {actor}:")].into_iter().chain(lines);
        lines.map(|line| escape_controls(&line)).collect()
    }

    fn format_summary(&self) -> Vec<String> {
        let state = if self.is_serving { "serving" } else { "NOT SERVING" };
        let mut entries = vec![("cluster", state.to_owned())];
        if let Some(version) = self.table_version {
            let leader = self.controller_leader.as_deref().unwrap_or("none");
            let note = if self.is_controller_settled { "" } else { " (membership not settled)" };
            let counts = (self.shard_counts.iter())
                .map(|(state, count)| format!("{count} {}", format_variant(state)));
            entries.push(("shards", join_list(counts)));
            entries.push(("controller leader", format!("{leader}{note}")));
            entries.push(("table version", version.to_string()));
        }
        entries.extend(self.rates.iter().flat_map(describe_rates));
        let refusals = self.totals.refusal_counts.iter().filter(|(_, count)| **count > 0);
        let refusals = refusals.map(|(cause, count)| format!("{count} {cause}"));
        entries.push(("refusals", join_list(refusals)));
        if self.totals.failover_count > 0 {
            entries.push(("shard failovers", self.totals.failover_count.to_string()));
        }
        let slow_actors = self.slow_actors.iter().take(LISTED_ACTOR_COUNT);
        entries.push(("slowest actors", join_list(slow_actors.map(describe_slow_actor))));
        entries.extend(
            self.blocking_voters.first().map(|voter| ("waiting for", describe_voter(voter))),
        );
        (entries.into_iter().filter(|(_, value)| !value.is_empty()))
            .map(|(label, value)| format!("{:20}{}", format!("{label}:"), escape_controls(&value)))
            .collect()
    }

    fn list_rows<'a>(&self, nodes: impl Iterator<Item = &'a NodeRow>) -> Vec<Vec<String>> {
        let header = HEADER.iter().chain(RATE_HEADER.iter().filter(|_| self.rates.is_some()));
        let mut rows = vec![header.map(ToString::to_string).collect()];
        rows.extend(nodes.map(format_row));
        rows
    }
}

fn describe_rates(rates: &Rates) -> [(&'static str, String); 4] {
    let [sent, handled, turns, steps] = [
        rates.sent_per_second,
        rates.handled_per_second,
        rates.turns_per_second,
        rates.steps_per_second,
    ]
    .map(format_rate);
    let describe_steps = |rate| format!("{} Hz for each step actor, {steps}/s", format_rate(rate));
    let describe_latency = |Latency { p50_seconds, p99_seconds }| {
        format!("p50 {}, p99 {}", format_seconds(p50_seconds), format_seconds(p99_seconds))
    };
    [
        ("messages", format!("{sent}/s sent, {handled}/s handled in {turns} turns/s")),
        ("steps", rates.steps_per_actor_second.map(describe_steps).unwrap_or_default()),
        ("commit latency", rates.commit_latency.map_or("-".to_owned(), describe_latency)),
        ("mailbox latency", rates.mailbox_latency.map_or("-".to_owned(), describe_latency)),
    ]
}

fn describe_slow_actor(SlowActor { actor, turn_seconds, is_running, .. }: &SlowActor) -> String {
    let note = if *is_running { ", still running" } else { "" };
    format!("{actor} ({}{note})", format_seconds(*turn_seconds))
}

fn describe_voter(entry: &BlockingVoter) -> String {
    let BlockingVoter { voter, sequence, waiter_count, .. } = entry;
    let (node, time) = (entry.node.as_deref().unwrap_or("no node"), entry.wait_seconds);
    format!(
        "vote {sequence} of {voter} on {node} ({}, waiters: {waiter_count})",
        format_seconds(time)
    )
}

fn format_row(node: &NodeRow) -> Vec<String> {
    let format_name = |name: &Option<String>| escape_controls(name.as_deref().unwrap_or("-"));
    let mut cells = vec![
        escape_controls(&node.address),
        format_name(&node.node_id),
        format_name(&node.machine),
        format_variant(&node.state),
    ];
    if let Some(load) = &node.load {
        cells.extend([
            load.shard_count.to_string(),
            load.actor_count.to_string(),
            load.mailbox_count.to_string(),
            format_bytes(load.outbox_bytes),
            format_bytes(load.journal_bytes),
            load.disk_free_bytes.map_or("-".to_owned(), format_bytes),
            format!("{:.1} s", load.standby_lag_seconds),
        ]);
    }
    if let Some(rates) = &node.rates {
        let latency = rates.mailbox_latency.map(|latency| format_seconds(latency.p99_seconds));
        cells.extend([format_rate(rates.handled_per_second), latency.unwrap_or("-".to_owned())]);
    }
    cells
}

fn format_replica(Replica { node_id, address }: &Replica) -> String {
    format!("{node_id} ({})", address.as_deref().unwrap_or("removed"))
}

fn join_list(entries: impl Iterator<Item = String>) -> String {
    entries.collect::<Vec<_>>().join(", ")
}

fn join_sections<const COUNT: usize>(sections: [Vec<String>; COUNT]) -> Vec<String> {
    let sections: Vec<_> = sections.into_iter().filter(|lines| !lines.is_empty()).collect();
    sections.join(&String::new())
}
