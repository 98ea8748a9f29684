//! A primary's records from their seal to their commit, and the time that each stage takes.

use std::collections::VecDeque;
use std::time::Duration;

use super::CommitIndex;
use crate::id::{NodeId, RecordIndex};
use crate::time::Instant;

/// How long one record has waited for each machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct CommitTimes {
    /// From the seal to the commit.
    pub total: Duration,
    /// From the seal, like `backup`. The two run in parallel.
    pub own_disk: Duration,
    pub backup: Option<(NodeId, Duration)>,
    /// From the later of those two. `None` if the record has needed no witness.
    pub witness: Option<(NodeId, Duration)>,
}

#[derive(Default)]
pub(super) struct UncommittedRecords {
    records: VecDeque<Record>,
    byte_count: usize,
}

struct Record {
    index: RecordIndex,
    byte_count: usize,
    sealed_at: Instant,
    /// When the primary's disk had it, and when the backup's did.
    synced_at: [Option<Instant>; 2],
}

impl UncommittedRecords {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_oldest_seal_time(&self) -> Option<Instant> {
        self.records.front().map(|record| record.sealed_at)
    }

    /// Returns the seal time of the oldest record that a replica has yet to sync.
    pub fn get_unreplicated_since(&self) -> Option<Instant> {
        let index = self.records.partition_point(|record| !record.synced_at.contains(&None));
        self.records.get(index).map(|record| record.sealed_at)
    }

    /// Returns the time since the seal of record `index`, or zero if it is not here.
    pub fn get_age(&self, now: Instant, index: RecordIndex) -> Duration {
        let found = self.records.binary_search_by_key(&index, |record| record.index);
        found.map_or(Duration::ZERO, |offset| now - self.records[offset].sealed_at)
    }

    pub fn push(&mut self, now: Instant, index: RecordIndex, byte_count: usize) {
        self.byte_count += byte_count;
        self.records.push_back(Record { index, byte_count, sealed_at: now, synced_at: [None; 2] });
    }

    /// `ends` has the last record on the primary's disk, and the last on every backup's.
    pub fn record_synced(&mut self, now: Instant, ends: [RecordIndex; 2]) {
        for (disk, end) in ends.into_iter().enumerate() {
            let start = self.records.partition_point(|record| record.synced_at[disk].is_some());
            let synced = self.records.range_mut(start..).take_while(|record| record.index <= end);
            synced.for_each(|record| record.synced_at[disk] = Some(now));
        }
    }

    /// Removes the oldest record if it has committed, through `backup` and `witness`.
    pub fn pop_committed(
        &mut self,
        now: Instant,
        commit_index: CommitIndex,
        backup: Option<NodeId>,
        witness: Option<NodeId>,
    ) -> Option<CommitTimes> {
        self.records.front().filter(|record| commit_index.covers(record.index))?;
        let record = self.records.pop_front()?;
        self.byte_count -= record.byte_count;
        let [own_at, backup_at] = record.synced_at.map(|time| time.unwrap_or(now));
        Some(CommitTimes {
            total: now - record.sealed_at,
            own_disk: own_at - record.sealed_at,
            backup: backup.map(|node_id| (node_id, backup_at - record.sealed_at)),
            witness: witness.map(|node_id| (node_id, now - own_at.max(backup_at))),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::{Epoch, Position};

    #[test]
    fn each_stage_is_timed_separately() {
        let mut records = UncommittedRecords::default();
        records.push(Instant(10), RecordIndex(1), 100);
        records.push(Instant(20), RecordIndex(2), 50);
        records.record_synced(Instant(30), [2, 0].map(RecordIndex));
        records.record_synced(Instant(70), [2, 1].map(RecordIndex));
        let mut commit_index = CommitIndex::INITIAL;
        commit_index.advance_to(Position { epoch: Epoch(1), index: 1 });
        let [backup, witness] = [NodeId(2), NodeId(3)];
        let mut pop =
            || records.pop_committed(Instant(75), commit_index, Some(backup), Some(witness));
        let expected = CommitTimes {
            total: Duration::from_micros(65),
            own_disk: Duration::from_micros(20),
            backup: Some((backup, Duration::from_micros(60))),
            witness: Some((witness, Duration::from_micros(5))),
        };
        assert_eq!([pop(), pop()], [Some(expected), None]);
        assert_eq!(records.get_byte_count(), 50);
        assert_eq!(records.get_oldest_seal_time(), Some(Instant(20)));
    }
}
