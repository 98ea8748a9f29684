//! Audits and checkpoints: each is consistent, and lies between the reads before and after it.

use super::report::{Report, Violation};
use crate::history::{CutKind, History, Record};

pub fn check_cuts(history: &History, report: &mut Report) {
    for record in history.values().flatten().map(|entry| &entry.record) {
        report.add_count("cuts that timed out", matches!(record, Record::CutFailed).into());
        let Record::Cut { kind, before, totals, after, mismatches } = record else { continue };
        let name = match kind {
            CutKind::Audit => "cuts for an audit",
            CutKind::Checkpoint => "cuts for a checkpoint",
            CutKind::Stop => "cuts for a checkpoint and a stop",
        };
        report.add_count("cuts", 1);
        report.add_count(name, 1);
        let is_between = (before.accepted..=after.accepted).contains(&totals.accepted)
            && (before.handled..=after.handled).contains(&totals.handled);
        if !is_between || !mismatches.is_empty() {
            report.add_violation(Violation::InconsistentCut, format_args!("{record:?}"));
        } else if *kind == CutKind::Stop && totals != after {
            report.add_violation(Violation::RanAfterStop, format_args!("{record:?}"));
        }
    }
}
