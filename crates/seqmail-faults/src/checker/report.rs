//! The checker's findings.

use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// A client got an impossible error, or the cluster made no progress without faults.
    Failure,
    /// The history lacks a final state, or has no event.
    IncompleteHistory,
    Lost,
    Duplicated,
    Reordered,
    Misrouted,
    Corrupted,
    RefusedButDelivered,
    /// A client's later send arrived although an earlier one, not known to be refused, did not.
    SendGap,
    /// An accepted count disagrees with what the earlier sessions' sends led to.
    WrongAcceptedCount,
    /// A message, output or read shows a turn that is not in the final state.
    UncommittedTurn,
    StaleRead,
    WrongReply,
    /// A stream number was skipped, repeated within a session or given to two messages.
    StreamNumbering,
    AcknowledgedButRedelivered,
    TimerEarly,
    /// A timer fired twice, or after it was cancelled or replaced.
    TimerNotSet,
    TimerSkipped,
    /// A step actor's state differs from the serial computation.
    WrongStep,
    /// An audit has a mismatch, or its totals are not between those read before and after it.
    InconsistentCut,
    RanAfterStop,
}

#[derive(Default)]
pub struct Report {
    /// The count and the first examples of each kind.
    violations: BTreeMap<Violation, (u64, Vec<String>)>,
    statistics: BTreeMap<&'static str, u64>,
}

impl Report {
    pub fn add_violation(&mut self, violation: Violation, description: fmt::Arguments) {
        let (count, examples) = self.violations.entry(violation).or_default();
        *count += 1;
        if examples.len() < MAX_EXAMPLE_COUNT {
            examples.push(description.to_string());
        }
    }

    pub fn add_count(&mut self, name: &'static str, count: usize) {
        *self.statistics.entry(name).or_default() += count as u64;
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.statistics.get(name).copied().unwrap_or(0)
    }

    pub fn list_violations(&self) -> Vec<Violation> {
        self.violations.keys().copied().collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.statistics {
            writeln!(formatter, "{count:>10}  {name}")?;
        }
        for (violation, (count, examples)) in &self.violations {
            writeln!(formatter, "VIOLATION {violation:?}, {count} times:")?;
            examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        if self.violations.is_empty() {
            writeln!(formatter, "No violation.")?;
        }
        Ok(())
    }
}

const MAX_EXAMPLE_COUNT: usize = 8;
