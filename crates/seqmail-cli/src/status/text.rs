//! The readable form of the status report.

use std::cmp::Reverse;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use super::actors::{BlockingVoter, SlowActor};
use super::monitor::{Latency, Rates, Totals};
use super::report::{NodeRow, NodeState, Report, SuspendedActor};
use super::tolerance::describe_tolerance;
use super::verdict::format_names;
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
/// The most details of one finding on a screen.
const MAX_SCREEN_DETAIL_COUNT: usize = 2;
/// The mean node, and the one that holds the others up.
const SCREEN_TIMELINE_ROW_COUNT: usize = 2;
const LISTED_ACTOR_COUNT: usize = 3;

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let sections = [
            self.format_summary(),
            self.verdict.format_findings(usize::MAX),
            self.format_step_timeline(usize::MAX),
            format_table(&self.list_rows(self.nodes.iter()), FIRST_NUMERIC_COLUMN),
            self.format_first_traceback(),
            self.history.format_lines(format_names),
        ];
        join_sections(sections).iter().try_for_each(|line| writeln!(formatter, "{line}"))
    }
}

impl Report {
    /// Returns fewer than `height` lines. If the nodes do not all fit, the troubled ones come first.
    pub(super) fn format_screen(&self, height: usize) -> Vec<String> {
        let summary = self.format_summary();
        let problems = self.verdict.format_findings(MAX_SCREEN_DETAIL_COUNT);
        let history = self.history.take_last(1).format_lines(format_names);
        let timeline = self.format_step_timeline(SCREEN_TIMELINE_ROW_COUNT);
        let timeline_height = timeline.len() + usize::from(!timeline.is_empty());
        // Three empty lines, the header, the count of omitted nodes and the cursor.
        let row_count = height
            .saturating_sub(summary.len() + problems.len() + timeline_height + history.len() + 6);
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        if nodes.len() > row_count {
            nodes.sort_by_key(|node| {
                let load = node.load.as_ref();
                let backlog = load.map(|load| {
                    (load.is_late, load.standby_lag_seconds as u64, load.mailbox_count)
                });
                (node.state == NodeState::Up, node.slow_cause.is_none(), Reverse(backlog))
            });
        }
        let mut rows = self.list_rows(nodes.into_iter());
        rows.iter_mut().for_each(|row| drop(row.drain(IDENTITY_COLUMNS)));
        let table = format_table(&rows, FIRST_NUMERIC_COLUMN - IDENTITY_COLUMNS.len()).into_iter();
        let table = limit_entries(table, row_count + 1, "nodes");
        let mut lines = join_sections([summary, problems, timeline, history, table]);
        lines.truncate(height.saturating_sub(1));
        lines
    }

    fn format_step_timeline(&self, max_row_count: usize) -> Vec<String> {
        self.step_timeline.as_ref().map_or_else(Vec::new, |it| it.format_lines(max_row_count))
    }

    /// Returns the first error that its summary cuts to one line. `inspect` shows the others.
    fn format_first_traceback(&self) -> Vec<String> {
        let entry = self.suspended_actors.iter().find(|entry| entry.error.lines().count() > 2);
        let Some(SuspendedActor { actor, error, .. }) = entry else { return Vec::new() };
        let lines = error.lines().map(|line| format!("  {line}"));
        let lines = [format!("error of {actor}:")].into_iter().chain(lines);
        lines.map(|line| escape_controls(&line)).collect()
    }

    fn format_summary(&self) -> Vec<String> {
        let mut entries = vec![("health", self.verdict.headline.clone())];
        entries.extend(self.time.map(|time| ("time", time.to_string())));
        if let Some(version) = self.table_version.filter(|_| self.has_answers()) {
            let leader = self.controller_leader.as_deref().unwrap_or("none");
            let note = if self.is_controller_settled { "" } else { " (membership not settled)" };
            let counts = (self.shard_counts.iter())
                .map(|(state, count)| format!("{count} {}", format_variant(state)));
            entries.push(("shards", join_list(counts)));
            entries.extend(self.survives.iter().map(|it| ("survives", describe_tolerance(it))));
            entries.push(("controller leader", format!("{leader}{note}")));
            entries.push(("table version", version.to_string()));
        }
        entries.extend(self.rates.iter().flat_map(describe_rates));
        let expected_count = self.count_expected_nodes();
        if let Some(Rates { node_count, .. }) =
            self.rates.filter(|it| it.node_count < expected_count)
        {
            entries.push(("rates cover", format!("{node_count} of {expected_count} nodes")));
        }
        entries.extend(self.totals.iter().flat_map(describe_totals));
        let slow_machines = self.slow_machines.iter();
        let names = slow_machines.map(|it| format!("{} ({})", it.machine, it.cause.get_name()));
        entries.push(("slow machines", format_names(&names.collect::<Vec<_>>())));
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
        if self.has_ended() {
            return Vec::new();
        }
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

fn describe_totals(totals: &Totals) -> [(&'static str, String); 2] {
    let refusals = totals.refusal_counts.iter().filter(|(_, count)| **count > 0);
    let refusals = join_list(refusals.map(|(cause, count)| format!("{count} {cause}")));
    let failovers = (totals.failover_count > 0).then(|| totals.failover_count.to_string());
    [("refusals", refusals), ("shard failovers", failovers.unwrap_or_default())].map(
        |(label, value)| {
            let period = format!(" since the nodes started, the first at {}", totals.since);
            (label, if value.is_empty() { value } else { value + &period })
        },
    )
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

fn join_list(entries: impl Iterator<Item = String>) -> String {
    entries.collect::<Vec<_>>().join(", ")
}

fn join_sections<const COUNT: usize>(sections: [Vec<String>; COUNT]) -> Vec<String> {
    let sections: Vec<_> = sections.into_iter().filter(|lines| !lines.is_empty()).collect();
    sections.join(&String::new())
}
