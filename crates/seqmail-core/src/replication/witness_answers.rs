//! A witness's side of a commit: it answers each request once its floors are on disk.
//!
//! A node serves a few primaries, whose rounds coincide. A request waits briefly for those that came
//! with its primary's previous one and have not come since, so that they share a journal write.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::witness_requests::FloorList;
use crate::id::NodeId;
use crate::journal::Lsn;
use crate::time::Instant;

/// The requests that arrive within this time of the first are a *group*.
const GROUP_DURATION: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct WitnessAnswers {
    unsynced: VecDeque<(Lsn, NodeId, FloorList)>,
    /// A request has arrived since the last write was asked for.
    needs_write: bool,
    group_start: Instant,
    /// The primaries that the current group still expects.
    missing: BTreeSet<NodeId>,
    /// The start of each primary's last group.
    last_groups: BTreeMap<NodeId, Instant>,
}

impl WitnessAnswers {
    /// The journal entry `lsn` has `floors`.
    pub fn add_request(&mut self, now: Instant, lsn: Lsn, primary: NodeId, floors: FloorList) {
        self.unsynced.push_back((lsn, primary, floors));
        self.needs_write = true;
        if now - self.group_start >= GROUP_DURATION {
            let previous = self.last_groups.get(&primary);
            let members = self.last_groups.iter().filter(|(_, group)| Some(*group) == previous);
            self.missing = members.map(|(node_id, _)| *node_id).collect();
            self.group_start = now;
        }
        self.last_groups.insert(primary, self.group_start);
        self.missing.remove(&primary);
    }

    /// Returns when to start a write, which counts as started if that is not after `now`.
    pub fn poll_write_time(&mut self, now: Instant, max_wait: Duration) -> Instant {
        if !self.needs_write || self.unsynced.is_empty() {
            return Instant::NEVER;
        }
        let end = self.group_start + max_wait.min(GROUP_DURATION);
        self.needs_write = !self.missing.is_empty() && now < end;
        if self.needs_write { end } else { now }
    }

    /// Returns the next request that the entries before `durable_end` cover, with its primary.
    pub fn poll_answer(&mut self, durable_end: Lsn) -> Option<(NodeId, FloorList)> {
        self.unsynced.front().filter(|(lsn, ..)| *lsn < durable_end)?;
        self.unsynced.pop_front().map(|(_, primary, floors)| (primary, floors))
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.unsynced.retain(|(_, primary, _)| *primary != peer);
        self.last_groups.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each request has its time in milliseconds and its primary. Returns how long each write would wait.
    fn list_waits(requests: &[(u64, u64)]) -> Vec<u128> {
        let mut answers = WitnessAnswers::default();
        let add_request = |&(milliseconds, primary): &(u64, u64)| {
            let now = Instant(milliseconds * 1000);
            answers.add_request(now, Lsn(milliseconds), NodeId(primary), Vec::new());
            (answers.poll_write_time(now, Duration::MAX) - now).as_millis()
        };
        requests.iter().map(add_request).collect()
    }

    #[test]
    fn request_waits_for_the_primary_that_came_with_it_and_for_a_silent_one_once() {
        let waits = list_waits(&[(100, 1), (101, 2), (200, 2), (202, 1), (300, 1), (400, 1)]);
        assert_eq!(waits, [0, 0, 4, 0, 4, 0]);
    }

    #[test]
    fn primaries_that_are_out_of_phase_do_not_wait_for_each_other() {
        assert_eq!(list_waits(&[(100, 1), (106, 2), (200, 1), (206, 2)]), [0; 4]);
    }

    #[test]
    fn late_primary_does_not_wait_for_those_that_have_come() {
        assert_eq!(list_waits(&[(100, 1), (101, 2), (200, 1), (220, 2)]), [0, 0, 4, 0]);
    }

    #[test]
    fn request_is_answered_only_once_it_is_durable() {
        let mut answers = WitnessAnswers::default();
        answers.add_request(Instant(0), Lsn(5), NodeId(1), Vec::new());
        assert_eq!(answers.poll_answer(Lsn(5)), None);
        assert_eq!(answers.poll_answer(Lsn(6)), Some((NodeId(1), Vec::new())));
    }
}
