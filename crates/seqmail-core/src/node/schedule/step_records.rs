//! Lets the records of one step share a journal write: the node's own, and those of the shards whose
//! backup it is.
//!
//! A wait is shorter than a commit, and is only for what has come within it in the step before. So a
//! record that depends on another's commit, as a later layer's does, is never awaited.

use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::id::{GroupId, ShardId, StepNumber};
use crate::time::Instant;

/// The group and the next step of a record's actors.
pub(crate) type StepKey = (GroupId, StepNumber);

#[derive(Default)]
pub(super) struct StepRecords {
    /// Of the node's last round of steps.
    own_key: Option<StepKey>,
    /// A later record of that step is late. `None` until the round has ended.
    end: Option<Instant>,
    /// When the first record of the node's next step has arrived.
    early_since: Option<Instant>,
    /// The node's last round has started within the wait after any such record.
    was_own_round_on_time: bool,
    /// Each shard's last step, if its record was on time.
    sources: FxHashMap<ShardId, StepKey>,
}

impl StepRecords {
    pub fn start_round(&mut self, now: Instant, key: StepKey, wait: Duration) {
        let early_since = mem::take(&mut self.early_since);
        self.was_own_round_on_time = early_since.is_none_or(|since| now <= since + wait);
        (self.own_key, self.end) = (Some(key), None);
    }

    pub fn end_round(&mut self, now: Instant, wait: Duration) {
        self.end.get_or_insert(now + wait);
    }

    pub fn handle_record(&mut self, now: Instant, shard: ShardId, key: StepKey) {
        let is_early = self.own_key.map(get_next_key) == Some(key);
        if is_early {
            self.early_since.get_or_insert(now);
        }
        if is_early || (self.own_key == Some(key) && self.end.is_none_or(|end| now <= end)) {
            self.sources.insert(shard, key);
        } else {
            self.sources.remove(&shard);
        }
    }

    /// Returns until when early records wait for the node's own round, which may be in the past.
    pub fn get_own_deadline(&self, wait: Duration) -> Instant {
        let since = self.early_since.filter(|_| self.was_own_round_on_time);
        since.map_or(Instant(0), |since| since + wait)
    }

    /// Returns until when the node's own round waits for the others' records, which may be in the past.
    pub fn get_source_deadline(&self) -> Instant {
        let is_missing = |key: &StepKey| Some(get_next_key(*key)) == self.own_key;
        self.end.filter(|_| self.sources.values().any(is_missing)).unwrap_or_default()
    }
}

fn get_next_key((group, step): StepKey) -> StepKey {
    (group, step.add_count(1_u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_micros(10);

    fn run_round(records: &mut StepRecords, time: u64, step: u64) {
        records.start_round(Instant(time), (1, StepNumber(step)), WAIT);
        records.end_round(Instant(time + 2), WAIT);
    }

    fn receive_record(records: &mut StepRecords, time: u64, shard: u16, step: u64) {
        records.handle_record(Instant(time), ShardId(shard), (1, StepNumber(step)));
    }

    #[test]
    fn round_awaits_the_shards_that_were_on_time_in_the_step_before() {
        let mut records = StepRecords::default();
        run_round(&mut records, 100, 1);
        for (time, shard) in [(103, 1), (104, 2), (150, 3)] {
            receive_record(&mut records, time, shard, 1);
        }
        receive_record(&mut records, 198, 1, 2);
        assert_eq!(records.get_own_deadline(WAIT), Instant(208));
        run_round(&mut records, 200, 2);
        assert_eq!(records.get_source_deadline(), Instant(212));
        receive_record(&mut records, 203, 2, 2);
        assert_eq!(records.get_source_deadline(), Instant(0));
    }

    #[test]
    fn records_do_not_wait_for_a_node_that_was_late_or_runs_another_group() {
        let mut records = StepRecords::default();
        run_round(&mut records, 100, 1);
        records.handle_record(Instant(140), ShardId(1), (2, StepNumber(2)));
        assert_eq!(records.get_own_deadline(WAIT), Instant(0));
        receive_record(&mut records, 150, 1, 2);
        run_round(&mut records, 200, 2);
        receive_record(&mut records, 250, 1, 3);
        assert_eq!(records.get_own_deadline(WAIT), Instant(0));
    }
}
