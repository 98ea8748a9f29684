//! Finds a long turn that a new primary has probably inherited.
//!
//! A move discards the running turns, and the next primary starts them again at once. If moves then
//! wait for those, a turn that is longer than the time between two moves still ends.

use std::mem;
use std::time::Duration;

use super::ShardHost;
use crate::id::Slot;
use crate::time::{Instant, WallTime};

/// A turn is long if two checks find it running.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the retransmission of the turn's messages to the new primary.
const SEARCH_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LongTurns {
    /// The actor and the start of each turn that the last check has found.
    running_turns: Vec<(Slot, WallTime)>,
    has_long_turn: bool,
    next_check_at: Instant,
}

impl ShardHost {
    /// Whether a turn from the primary's first seconds is still running.
    pub fn has_inherited_long_turn(&self) -> bool {
        self.long_turns.has_long_turn
    }

    /// Call once for each tick.
    pub fn check_long_turns(&mut self, now: Instant) {
        if now < self.long_turns.next_check_at {
            return;
        }
        let mut running_turns = mem::take(&mut self.long_turns.running_turns);
        let find_running_turn = |slot: Slot| {
            self.has_own_turn(slot).then_some((slot, self.runtimes[slot].schedule.started_at))
        };
        running_turns.retain(|turn| find_running_turn(turn.0) == Some(*turn));
        let has_long_turn = !running_turns.is_empty();
        if now - self.started_at < SEARCH_DURATION {
            let slots = Slot::enumerate(&self.runtimes).map(|(slot, _)| slot);
            running_turns = slots.filter_map(find_running_turn).collect();
        }
        let next_check_at = now + CHECK_INTERVAL;
        self.long_turns = LongTurns { running_turns, has_long_turn, next_check_at };
    }
}
