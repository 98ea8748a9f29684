//! The history checker. It knows the guarantees and the test application, and nothing of the
//! protocol.

mod cuts;
mod deliveries;
mod events;
mod reads;
mod report;
mod sends;
mod steps;
mod streams;
#[cfg(test)]
mod tests;

use std::path::Path;

use anyhow::{Result, ensure};

use self::report::{Report, Violation};
use crate::history::{History, Record, load_history};

/// Prints the report, and fails if it has a violation.
pub fn check_directory(directory: &Path) -> Result<()> {
    let history = load_history(directory)?;
    ensure!(!history.is_empty(), "directory {} has no history files", directory.display());
    let report = check_history(&history);
    print!("{report}");
    let violations = report.list_violations();
    ensure!(violations.is_empty(), "the history has violations: {violations:?}");
    let missing_counts = list_missing_counts(&report);
    ensure!(missing_counts.is_empty(), "the history has none of these: {missing_counts:?}");
    Ok(())
}

/// Every load records each of these before it ends. Without one, its checks would pass vacuously.
fn list_missing_counts(report: &Report) -> Vec<&'static str> {
    let names = ["cuts", "reads", "requests answered", "steps"].into_iter();
    names.filter(|name| report.get_count(name) == 0).collect()
}

fn check_history(history: &History) -> Report {
    let mut report = Report::default();
    for (name, entries) in history {
        for entry in entries {
            if let Record::Failed { reason } = &entry.record {
                report.add_violation(Violation::Failure, format_args!("{name}: {reason}"));
            }
        }
    }
    steps::check_steps(history, &mut report);
    cuts::check_cuts(history, &mut report);
    let streams = streams::check_streams(history, &mut report);
    // Without the complete logs, every other check would report consequences.
    if let Some(logs) = events::rebuild_logs(history, &streams, &mut report) {
        events::check_timers(&logs, &mut report);
        let mut pairs = deliveries::collect_pairs(&logs, &streams, &mut report);
        sends::add_client_sends(history, &mut pairs, &mut report);
        deliveries::check_pairs(&pairs, &mut report);
        reads::check_reads(history, &logs, &mut report);
    }
    report
}
