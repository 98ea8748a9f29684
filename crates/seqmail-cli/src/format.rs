//! Numbers, tables and applications' text, for a terminal.

use std::fmt::{self, Debug, Display, Formatter};
use std::time::{Duration, SystemTime};

use serde::{Serialize, Serializer};

/// Shown as RFC 3339 in UTC: to the second as text, and to the millisecond in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timestamp(pub SystemTime);

impl Timestamp {
    /// RFC 3339 ends with the year 9999.
    pub fn clamp_to_calendar(self) -> SystemTime {
        let epoch = SystemTime::UNIX_EPOCH;
        self.0.clamp(epoch, epoch + Duration::from_secs(253_402_300_799))
    }
}

impl Display for Timestamp {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        Display::fmt(&humantime::format_rfc3339_seconds(self.clamp_to_calendar()), formatter)
    }
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&humantime::format_rfc3339_millis(self.clamp_to_calendar()))
    }
}

/// Keeps text from an application on one line, and away from the terminal's escape sequences and
/// its bidirectional overrides.
pub(crate) fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_override = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || is_override {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Returns the lines of a table. The columns from `first_numeric_column` on are aligned right.
pub(crate) fn format_table(rows: &[Vec<String>], first_numeric_column: usize) -> Vec<String> {
    let get_width = |column: usize| {
        rows.iter().filter_map(|row| row.get(column)).map(|cell| cell.chars().count()).max()
    };
    let widths: Vec<_> = (0..).map_while(get_width).collect();
    let pad_cell = |(column, cell): (usize, &String)| {
        let padding = " ".repeat(widths[column] - cell.chars().count());
        if column < first_numeric_column { format!("{cell}{padding}") } else { padding + cell }
    };
    let format_row = |row: &Vec<String>| {
        let cells: Vec<_> = row.iter().enumerate().map(pad_cell).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect()
}

/// Takes at most `max_count` of `entries`, and ends with an entry that counts the rest.
pub(crate) fn limit_entries(
    entries: impl ExactSizeIterator<Item = String>,
    max_count: usize,
    plural_noun: &str,
) -> Vec<String> {
    let omitted_count = entries.len().saturating_sub(max_count);
    let note = (omitted_count > 0).then(|| format!("and {omitted_count} more {plural_noun}"));
    entries.take(max_count).chain(note).collect()
}

/// Returns at most `max_length` characters. A line that was cut ends in an ellipsis.
pub(crate) fn cut_line(line: &str, max_length: usize) -> String {
    if line.chars().nth(max_length).is_none() {
        return line.to_owned();
    }
    line.chars().take(max_length.saturating_sub(1)).chain(['\u{2026}']).collect()
}

pub(crate) fn format_variant(variant: &impl Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

pub(crate) fn format_bytes(byte_count: u64) -> String {
    match byte_count as f64 / f64::from(1 << 20) {
        mebibytes if mebibytes < 1024.0 => format!("{mebibytes:.1} MiB"),
        mebibytes => format!("{:.1} GiB", mebibytes / 1024.0),
    }
}

pub(crate) fn format_seconds(seconds: f64) -> String {
    match seconds {
        ..1.0 => format!("{:.1} ms", seconds * 1e3),
        ..180.0 => format!("{seconds:.1} s"),
        ..10_800.0 => format!("{:.1} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    }
}

pub(crate) fn format_rate(rate: f64) -> String {
    match rate {
        ..100.0 => format!("{rate:.1}"),
        ..1e4 => format!("{rate:.0}"),
        ..1e6 => format!("{:.1} k", rate / 1e3),
        _ => format!("{:.2} M", rate / 1e6),
    }
}
