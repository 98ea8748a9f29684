//! Gathers the records of one round of timers, the node's own and its primaries', into one journal
//! write. `journal/wake-ups.md` has the measurements.
//!
//! Timers fire at common wall-clock instants, so the nodes seal their records at about the same
//! time. A round waits only for the shards whose records were on time in the previous round, so a
//! primary that is dead, idle or out of phase costs one wait.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use crate::id::ShardId;
use crate::time::Instant;

/// A record belongs to the next round if that is due within this fraction of the delay.
const LEAD_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct Round {
    /// When the node's next timers fire.
    pub next_timer_at: Instant,
    /// Until when the round waits for records.
    end: Instant,
    /// The round has started with another node's record, and the node's timers have not fired yet.
    is_early: bool,
    arrived: BTreeSet<ShardId>,
    missing: BTreeSet<ShardId>,
}

impl Round {
    pub fn handle_timers_fired(&mut self, now: Instant, delay: Duration) {
        if !mem::take(&mut self.is_early) {
            self.start(now, delay);
        }
    }

    /// Call for each update of a shard whose backup is this node.
    pub fn handle_record(&mut self, now: Instant, shard: ShardId, delay: Duration) {
        let is_timer_imminent = self.next_timer_at <= now + delay / LEAD_DIVISOR;
        if is_timer_imminent && !self.is_early {
            self.is_early = true;
            self.start(now, delay);
        }
        if now < self.end {
            self.arrived.insert(shard);
            self.missing.remove(&shard);
        }
    }

    /// Returns until when a journal write waits for the rest of the round, which may be in the past.
    pub fn get_write_deadline(&self, has_ready_turn: bool) -> Instant {
        if has_ready_turn || self.is_early || !self.missing.is_empty() {
            self.end
        } else {
            Instant(0)
        }
    }

    fn start(&mut self, now: Instant, delay: Duration) {
        self.end = now + delay;
        self.missing = mem::take(&mut self.arrived);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(16);
    const NO_WAIT: Instant = Instant(0);

    fn to_instant(milliseconds: u64) -> Instant {
        Instant(milliseconds * 1000)
    }

    fn fire_timers(round: &mut Round, milliseconds: u64) {
        round.handle_timers_fired(to_instant(milliseconds), DELAY);
        round.next_timer_at = to_instant(milliseconds + 100);
    }

    /// Returns a round in which shards 1 and 2 were on time, and shard 3 was out of phase.
    fn build_first_round() -> Round {
        let mut round = Round::default();
        fire_timers(&mut round, 100);
        for (milliseconds, shard) in [(103, 1), (104, 2), (150, 3)] {
            round.handle_record(to_instant(milliseconds), ShardId(shard), DELAY);
            assert_eq!(round.get_write_deadline(false), NO_WAIT);
        }
        round
    }

    #[test]
    fn a_write_waits_for_ready_turns_and_for_the_shards_that_were_on_time() {
        let mut round = build_first_round();
        fire_timers(&mut round, 200);
        round.handle_record(to_instant(203), ShardId(1), DELAY);
        assert_eq!(round.get_write_deadline(false), to_instant(216));
        round.handle_record(to_instant(204), ShardId(2), DELAY);
        assert_eq!(round.get_write_deadline(true), to_instant(216));
        assert_eq!(round.get_write_deadline(false), NO_WAIT);
    }

    #[test]
    fn a_silent_primary_costs_one_wait() {
        let mut round = build_first_round();
        for (milliseconds, expected) in [(200, to_instant(216)), (300, NO_WAIT)] {
            fire_timers(&mut round, milliseconds);
            round.handle_record(to_instant(milliseconds + 3), ShardId(1), DELAY);
            assert_eq!(round.get_write_deadline(false), expected);
        }
    }

    #[test]
    fn records_just_before_the_timers_belong_to_their_round() {
        let mut round = build_first_round();
        round.handle_record(to_instant(198), ShardId(1), DELAY);
        round.handle_record(to_instant(199), ShardId(2), DELAY);
        assert_eq!(round.get_write_deadline(false), to_instant(214));
        fire_timers(&mut round, 200);
        assert_eq!(round.get_write_deadline(false), NO_WAIT);
    }
}
