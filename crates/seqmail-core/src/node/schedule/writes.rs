//! Decides when a journal write starts: once it has the round's records, the node's own and its
//! primaries'. `journal/design/wake-ups.md` has the measurements.
//!
//! Timers fire at common wall-clock instants and steps follow the same votes, so the nodes seal their
//! records at about the same time. A round waits only for the shards whose records were on time in
//! the previous round, so a primary that is dead, idle or out of phase costs one wait.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use crate::id::ShardId;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct WriteWait {
    /// Until when the round waits for records.
    end: Instant,
    /// The round has started with another node's record, and the node's own turns have not.
    is_early: bool,
    arrived: BTreeSet<ShardId>,
    missing: BTreeSet<ShardId>,
}

impl WriteWait {
    pub fn handle_round_start(&mut self, now: Instant, timeout: Duration) {
        if !mem::take(&mut self.is_early) || now >= self.end {
            self.start_round(now, timeout);
        }
    }

    /// Call for each update of a shard whose backup is this node. `is_round_imminent` says that the
    /// node's own turns are about to start.
    pub fn handle_record(
        &mut self,
        now: Instant,
        shard: ShardId,
        is_round_imminent: bool,
        timeout: Duration,
    ) {
        if is_round_imminent && !self.is_early {
            self.is_early = true;
            self.start_round(now, timeout);
        }
        if now < self.end {
            self.arrived.insert(shard);
            self.missing.remove(&shard);
        }
    }

    /// Returns until when a journal write waits for the rest of the round, which may be in the past.
    pub fn get_deadline(&self, has_ready_turn: bool) -> Instant {
        if has_ready_turn || self.is_early || !self.missing.is_empty() {
            self.end
        } else {
            Instant(0)
        }
    }

    fn start_round(&mut self, now: Instant, timeout: Duration) {
        self.end = now + timeout;
        self.missing = mem::take(&mut self.arrived);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::schedule::tests::to_instant;

    const TIMEOUT: Duration = Duration::from_millis(16);
    const NO_WAIT: Instant = Instant(0);

    /// Returns a round in which shards 1 and 2 were on time, and shard 3 was out of phase.
    fn build_first_round() -> WriteWait {
        let mut wait = WriteWait::default();
        wait.handle_round_start(to_instant(100), TIMEOUT);
        for (milliseconds, shard) in [(103, 1), (104, 2), (150, 3)] {
            wait.handle_record(to_instant(milliseconds), ShardId(shard), false, TIMEOUT);
            assert_eq!(wait.get_deadline(false), NO_WAIT);
        }
        wait
    }

    #[test]
    fn a_write_waits_for_ready_turns_and_for_the_shards_that_were_on_time() {
        let mut wait = build_first_round();
        wait.handle_round_start(to_instant(200), TIMEOUT);
        wait.handle_record(to_instant(203), ShardId(1), false, TIMEOUT);
        assert_eq!(wait.get_deadline(false), to_instant(216));
        wait.handle_record(to_instant(204), ShardId(2), false, TIMEOUT);
        assert_eq!(wait.get_deadline(true), to_instant(216));
        assert_eq!(wait.get_deadline(false), NO_WAIT);
    }

    #[test]
    fn a_silent_primary_costs_one_wait() {
        let mut wait = build_first_round();
        for (milliseconds, expected) in [(200, to_instant(216)), (300, NO_WAIT)] {
            wait.handle_round_start(to_instant(milliseconds), TIMEOUT);
            wait.handle_record(to_instant(milliseconds + 3), ShardId(1), false, TIMEOUT);
            assert_eq!(wait.get_deadline(false), expected);
        }
    }

    #[test]
    fn records_just_before_the_nodes_own_turns_belong_to_their_round() {
        let mut wait = build_first_round();
        wait.handle_record(to_instant(198), ShardId(1), true, TIMEOUT);
        wait.handle_record(to_instant(199), ShardId(2), true, TIMEOUT);
        assert_eq!(wait.get_deadline(false), to_instant(214));
        wait.handle_round_start(to_instant(200), TIMEOUT);
        assert_eq!(wait.get_deadline(false), NO_WAIT);
    }
}
