//! The readable form of the status report.

use std::collections::BTreeMap;
use std::fmt::{self, Debug, Display, Formatter};

use super::report::{NodeRow, Replica, Report, SequenceGap, ShardState, SuspendedActor};

const HEADER: [&str; 9] =
    ["ADDRESS", "NODE", "MACHINE", "STATE", "SHARDS", "ACTORS", "MAILBOX", "OUTBOX", "JOURNAL"];
/// The columns from this index on are numbers, and are aligned right.
const FIRST_NUMERIC_COLUMN: usize = 4;

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let verdict = if self.is_serving { "serving" } else { "NOT SERVING" };
        writeln!(formatter, "cluster:            {verdict}")?;
        if let Some(version) = self.table_version {
            let leader = self.controller_leader.as_deref().unwrap_or("none");
            let counts: Vec<_> = (self.shard_counts.iter())
                .map(|(state, count)| format!("{count} {}", format_state(state)))
                .collect();
            writeln!(formatter, "shards:             {}", counts.join(", "))?;
            let note = if self.is_controller_settled { "" } else { " (seats not settled)" };
            writeln!(formatter, "controller leader:  {leader}{note}")?;
            writeln!(formatter, "table version:      {version}")?;
        }
        writeln!(formatter)?;
        write_nodes(formatter, &self.nodes)?;
        let problems = self.describe_problems();
        if !problems.is_empty() {
            writeln!(formatter, "\n{}", problems.join("\n"))?;
        }
        Ok(())
    }
}

impl Report {
    fn describe_problems(&self) -> Vec<String> {
        let mut groups: BTreeMap<(ShardState, String), Vec<String>> = BTreeMap::new();
        for entry in &self.unavailable_shards {
            let replicas = entry.replicas.each_ref().map(format_replica).join(" and ");
            groups.entry((entry.state, replicas)).or_default().push(entry.shard.to_string());
        }
        let shards = groups.into_iter().map(|((state, replicas), shards)| {
            let (state, shards) = (format_state(&state), shards.join(", "));
            format!("{state} shards {shards}: committed data is on {replicas}")
        });
        let actors = self.suspended_actors.iter().map(|SuspendedActor { actor, error }| {
            format!("suspended actor {actor}: {}", escape_controls(error))
        });
        let gaps = self.sequence_gaps.iter().map(|gap| {
            let SequenceGap { sender, recipient, expected, received } = gap;
            format!(
                "sequence gap from {sender} to {recipient}: message {expected} is lost, and message \
                 {received} waits for it"
            )
        });
        let nodes = self.nodes.iter().filter_map(|NodeRow { address, failure, .. }| {
            Some(format!("no answer from {address}: {}", escape_controls(failure.as_ref()?)))
        });
        nodes.chain(shards).chain(actors).chain(gaps).collect()
    }
}

fn write_nodes(formatter: &mut Formatter<'_>, nodes: &[NodeRow]) -> fmt::Result {
    let rows: Vec<_> = [HEADER.map(str::to_owned).to_vec()]
        .into_iter()
        .chain(nodes.iter().map(format_row))
        .collect();
    let get_width = |column: usize| {
        rows.iter().filter_map(|row| row.get(column)).map(|cell| cell.chars().count()).max()
    };
    let widths: Vec<_> = (0..HEADER.len()).filter_map(get_width).collect();
    for row in &rows {
        let pad_cell = |(column, cell): (usize, &String)| match widths[column] {
            width if column < FIRST_NUMERIC_COLUMN => format!("{cell:<width$}"),
            width => format!("{cell:>width$}"),
        };
        let cells: Vec<_> = row.iter().enumerate().map(pad_cell).collect();
        writeln!(formatter, "{}", cells.join("  ").trim_end())?;
    }
    Ok(())
}

fn format_row(node: &NodeRow) -> Vec<String> {
    let format_name = |name: &Option<String>| escape_controls(name.as_deref().unwrap_or("-"));
    let mut cells = vec![
        node.address.clone(),
        format_name(&node.node_id),
        format_name(&node.machine),
        format_state(&node.state),
    ];
    if let Some(load) = &node.load {
        cells.extend([
            load.shard_count.to_string(),
            load.actor_count.to_string(),
            load.mailbox_count.to_string(),
            format_mebibytes(load.outbox_bytes),
            format_mebibytes(load.journal_bytes),
        ]);
    }
    cells
}

fn format_replica(Replica { node_id, address }: &Replica) -> String {
    format!("{node_id} ({})", address.as_deref().unwrap_or("removed"))
}

fn format_state(state: &impl Debug) -> String {
    format!("{state:?}").to_lowercase()
}

fn format_mebibytes(byte_count: u64) -> String {
    format!("{:.1} MiB", byte_count as f64 / f64::from(1 << 20))
}

/// Keeps text from an application on one line, and away from the terminal's escape sequences.
fn escape_controls(text: &str) -> String {
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}
