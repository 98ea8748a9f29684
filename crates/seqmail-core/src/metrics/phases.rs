//! Divides a node's time among the phases of a round, by what held its output at each moment.

use std::ops::Range;
use std::time::Duration;
use std::{array, mem};

use serde::{Deserialize, Serialize};

use crate::time::Instant;

/// The log target of the events that `benchmarks/step_table.py` reads.
pub(crate) const STEP_TRACE: &str = "step_trace";
/// A shorter output is not traced.
const MIN_TRACED_OUTPUT: Duration = Duration::from_micros(300);

/// `PhaseClock::get_recent_times` covers one to two such periods.
const PERIOD: Duration = Duration::from_secs(1);

/// In the order of a round. Where several overlap, the earliest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// A turn is ready or running.
    Turns,
    /// A record waits for this node's disk.
    Disk,
    /// A record waits for its backup.
    Backup,
    Witness,
    /// The node encodes and writes its output, or a committed message waits for its frame.
    Sending,
    /// The node has nothing to do, so it waits for other nodes or for a timer.
    Waiting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhaseTimes {
    /// Indexed by [`Phase`].
    pub durations: [Duration; Phase::ALL.len()],
    /// The steps that the node's actors have run in that time.
    pub step_count: u64,
}

/// What a node does after a flush. A commit is divided among its phases once it is over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Activity {
    Turns,
    Commit,
    Sending,
    #[default]
    Waiting,
}

#[derive(Default)]
pub(crate) struct PhaseClock {
    activity: Activity,
    accounted_until: Instant,
    undivided_commit_time: Duration,
    totals: PhaseTimes,
    /// `totals` at the start of the previous period and of the current one.
    snapshots: [PhaseTimes; 2],
    period_end: Instant,
}

impl Phase {
    pub const ALL: [Self; 6] =
        [Self::Turns, Self::Disk, Self::Backup, Self::Witness, Self::Sending, Self::Waiting];

    pub fn get_name(self) -> &'static str {
        ["turns", "disk", "backup", "witness", "sending", "waiting"][self as usize]
    }
}

impl PhaseClock {
    pub fn new(now: Instant) -> Self {
        Self { accounted_until: now, ..Self::default() }
    }

    pub fn get_totals(&self) -> PhaseTimes {
        self.totals
    }

    pub fn get_recent_times(&self) -> PhaseTimes {
        let (later, earlier) = (&self.totals, &self.snapshots[0]);
        PhaseTimes {
            durations: array::from_fn(|index| later.durations[index] - earlier.durations[index]),
            step_count: later.step_count - earlier.step_count,
        }
    }

    /// Ends the previous activity at `now`. `step_count` is the node's total.
    pub fn start_activity(&mut self, now: Instant, activity: Activity, step_count: u64) {
        let previous = mem::replace(&mut self.activity, activity);
        if previous != activity {
            tracing::trace!(target: STEP_TRACE, now = now.0, ?activity, "activity");
        }
        self.account_time(now, previous);
        self.totals.step_count = step_count;
        if now >= self.period_end {
            (self.snapshots, self.period_end) = ([self.snapshots[1], self.totals], now + PERIOD);
        }
    }

    /// The driver has been writing output from the start of `span` until its end.
    pub fn record_output(&mut self, span: Range<Instant>, is_finished: bool) {
        let (end, duration) = (span.end, span.end - span.start);
        if is_finished && duration >= MIN_TRACED_OUTPUT {
            tracing::trace!(target: STEP_TRACE, end = end.0, micros = duration.as_micros(), "output");
        }
        self.account_time(span.start, self.activity);
        self.account_time(end, Activity::Sending);
    }

    /// Divides the time since the previous commit as this record's was. `own_disk` and `backup` ran
    /// in parallel, and `witness` after both.
    pub fn record_commit(&mut self, now: Instant, [own_disk, backup, witness]: [Duration; 3]) {
        tracing::trace!(
            target: STEP_TRACE,
            now = now.0,
            disk = own_disk.as_micros(),
            backup = backup.as_micros(),
            witness = witness.as_micros(),
            "commit"
        );
        self.account_time(now, self.activity);
        let total = own_disk.max(backup) + witness;
        if self.undivided_commit_time.is_zero() || total.is_zero() {
            return;
        }
        let scale = mem::take(&mut self.undivided_commit_time).div_duration_f64(total);
        let parts = [own_disk, backup.saturating_sub(own_disk), witness];
        for (phase, part) in [Phase::Disk, Phase::Backup, Phase::Witness].into_iter().zip(parts) {
            self.totals.durations[phase as usize] += part.mul_f64(scale);
        }
    }

    fn account_time(&mut self, end: Instant, activity: Activity) {
        let durations = &mut self.totals.durations;
        *match activity {
            Activity::Turns => &mut durations[Phase::Turns as usize],
            Activity::Commit => &mut self.undivided_commit_time,
            Activity::Sending => &mut durations[Phase::Sending as usize],
            Activity::Waiting => &mut durations[Phase::Waiting as usize],
        } += end - self.accounted_until;
        self.accounted_until = self.accounted_until.max(end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_is_divided_among_its_phases_and_only_recent_rounds_count() {
        let mut clock = PhaseClock::default();
        for round in 0..50 {
            let at_millis = |millis: u64| Instant((round * 100 + millis) * 1000);
            clock.start_activity(at_millis(0), Activity::Turns, round);
            clock.start_activity(at_millis(20), Activity::Commit, round + 1);
            clock.record_commit(at_millis(50), [10, 25, 5].map(Duration::from_millis));
            clock.start_activity(at_millis(50), Activity::Waiting, round + 1);
            clock.record_output(at_millis(50)..at_millis(51), true);
            // This output follows a partial flush, which starts no activity.
            clock.record_output(at_millis(70)..at_millis(71), true);
        }
        clock.start_activity(Instant(5_000_000), Activity::Waiting, 50);
        let durations = [20, 10, 15, 5, 2, 48].map(|millis| Duration::from_millis(10 * millis));
        assert_eq!(clock.get_recent_times(), PhaseTimes { durations, step_count: 10 });
        assert_eq!(clock.get_totals().durations, durations.map(|duration| duration * 5));
    }
}
