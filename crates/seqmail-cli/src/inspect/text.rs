//! The readable form of an actor's report. Long lists and large states are cut.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, SystemTime};

use serde_json::Value;

use super::report::{ActorReport, Details, Pair, Step, Timer};
use crate::format::{
    Timestamp, cut_line, escape_controls, format_seconds, format_table, format_variant,
    limit_entries,
};

const MAX_LIST_LENGTH: usize = 30;
const MAX_STATE_LINE_COUNT: usize = 40;
const MAX_STATE_LINE_LENGTH: usize = 160;

impl Display for ActorReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let second_backup =
            self.second_backup.as_ref().map(|it| format!(" and {it}")).unwrap_or_default();
        let [primary, backup, standby] = [&self.primary, &self.backup, &self.standby]
            .map(|address| address.as_deref().unwrap_or("none"));
        let mut entries = vec![
            ("actor", self.actor.clone()),
            ("shard", format!("{} ({})", self.shard, format_variant(&self.shard_state))),
            (
                "nodes",
                format!("primary {primary}, backup {backup}{second_backup}, standby {standby}"),
            ),
        ];
        entries.extend(self.details.iter().flat_map(Details::list_entries));
        for (label, value) in entries {
            writeln!(formatter, "{:12}{}", format!("{label}:"), escape_controls(&value))?;
        }
        let sections = self.details.iter().flat_map(Details::list_sections);
        for (title, lines) in sections.filter(|(_, lines)| !lines.is_empty()) {
            writeln!(formatter, "\n{title}:")?;
            lines.iter().try_for_each(|line| writeln!(formatter, "  {}", escape_controls(line)))?;
        }
        Ok(())
    }
}

impl Details {
    fn list_entries(&self) -> Vec<(&'static str, String)> {
        let Self { mailbox_count, parked_count, handled_total, accepted_total, .. } = self;
        let describe_time = |prefix: &str, seconds: Option<f64>| {
            seconds.map_or(String::new(), |seconds| format!("{prefix}{}", format_seconds(seconds)))
        };
        let activity = self.activity.replace('_', " ");
        let age = describe_time(", the oldest for ", self.mailbox_age_seconds);
        let mut entries = vec![
            ("activity", activity + &describe_time(" for ", self.running_seconds)),
            ("messages", format!("{handled_total} handled, {accepted_total} sent")),
            ("mailbox", format!("{mailbox_count} waiting{age}; {parked_count} parked")),
        ];
        entries.extend(self.step.iter().flat_map(describe_step));
        let timers =
            limit_entries(self.timers.iter().map(describe_timer), MAX_LIST_LENGTH, "timers");
        entries.extend(timers.into_iter().map(|timer| ("timer", timer)));
        entries.extend(self.sequence_gaps.iter().map(|gap| ("fault", gap.to_string())));
        let state = match (self.state_bytes, &self.state_error) {
            (None, _) => "none recorded".to_owned(),
            (Some(length), None) => format!("{length} bytes"),
            (Some(length), Some(error)) => format!("{length} bytes; {error}"),
        };
        entries.push(("state", state));
        entries
    }

    /// The error is last, where a terminal leaves it in view.
    fn list_sections(&self) -> [(&'static str, Vec<String>); 4] {
        let error_lines = self.error.iter().flat_map(|error| error.lines());
        [
            ("state", self.state.as_ref().map(format_state).unwrap_or_default()),
            ("senders", format_pairs(&self.senders, &["ACTOR", "SEQUENCE", "MAILBOX"])),
            ("recipients", format_pairs(&self.recipients, &["ACTOR", "SEQUENCE"])),
            ("error", error_lines.map(|line| line.replace('\t', "    ")).collect()),
        ]
    }
}

fn describe_step(step: &Step) -> Vec<(&'static str, String)> {
    let Some(sequence) = step.next_sequence else { return vec![("step", "no voters".to_owned())] };
    let Step { voter_count, missing_voters, .. } = step;
    let (vote_count, wait) =
        (voter_count - missing_voters.len(), format_seconds(step.wait_seconds));
    let mut entries = vec![(
        "step",
        format!("has vote {sequence} from {vote_count} of {voter_count} voters after {wait}"),
    )];
    if !missing_voters.is_empty() {
        let voters = limit_entries(missing_voters.iter().cloned(), MAX_LIST_LENGTH, "voters");
        entries.push(("missing", voters.join(", ")));
    }
    entries
}

fn describe_timer(&Timer { id, due_microseconds, is_paced }: &Timer) -> String {
    let due = SystemTime::UNIX_EPOCH + Duration::from_micros(due_microseconds);
    let due = Timestamp(due).clamp_to_calendar();
    let note = if is_paced { ", once its sends have room" } else { "" };
    format!("{id}, due at {}{note}", humantime::format_rfc3339_millis(due))
}

fn format_pairs(pairs: &[Pair], header: &[&str]) -> Vec<String> {
    if pairs.is_empty() {
        return Vec::new();
    }
    let format_row = |pair: &Pair| {
        let cells = [pair.actor.clone(), pair.sequence.to_string()].into_iter();
        cells.chain(pair.mailbox_count.map(|count| count.to_string())).collect()
    };
    let mut rows = vec![header.iter().map(ToString::to_string).collect()];
    rows.extend(pairs.iter().map(format_row));
    limit_entries(format_table(&rows, 1).into_iter(), MAX_LIST_LENGTH + 1, "pairs; see --json")
}

/// Gives each field of the state one line, so that a large array does not hide the next field.
fn format_state(state: &Value) -> Vec<String> {
    let cut_line = |line: String| cut_line(&line, MAX_STATE_LINE_LENGTH);
    let Value::Object(fields) = state else { return vec![cut_line(state.to_string())] };
    let lines = fields.iter().map(|(name, value)| cut_line(format!("{name}: {value}")));
    limit_entries(lines, MAX_STATE_LINE_COUNT, "fields; see --json")
}
