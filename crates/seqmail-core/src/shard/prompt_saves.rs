//! Lets a shard with few turns record each at once, also those without outputs.
//!
//! A delayed record needs a turn that saves the actor. That one waits for the actor's next turn if
//! it has begun, and under a global lock for any turn of the node.

/// The credit for one tick, the most that accumulates, and the debt of a busy shard.
const TICK_CREDIT: i32 = 2;
const MAX_CREDIT: i32 = 16;
const BUSY_CREDIT: i32 = -20 * TICK_CREDIT;
/// A save costs one credit, and one more for each of this many bytes of the state.
const BYTES_PER_CREDIT: usize = 16 << 10;
const MAX_SAVE_COST: usize = 200 * TICK_CREDIT as usize;

/// The default allows no prompt save.
#[derive(Default)]
pub(crate) struct PromptSaves {
    credit: i32,
    tick_credit: i32,
}

impl PromptSaves {
    pub fn new() -> Self {
        Self { credit: MAX_CREDIT, tick_credit: TICK_CREDIT }
    }

    pub(super) fn handle_tick(&mut self) {
        self.credit = MAX_CREDIT.min(self.credit + self.tick_credit);
    }

    /// Returns whether a turn saves although it need not. The others are charged too, so that a busy
    /// shard makes no such save at all.
    #[inline]
    pub(super) fn try_charge_turn(&mut self, get_state_bytes: impl FnOnce() -> usize) -> bool {
        if self.credit <= 0 {
            self.credit -= i32::from(self.credit > BUSY_CREDIT);
            return false;
        }
        self.credit -= MAX_SAVE_COST.min(1 + get_state_bytes() / BYTES_PER_CREDIT) as i32;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_shards_and_large_states_make_few_prompt_saves() {
        for (turn_count, state_bytes, expected) in [(4, 100, 2000), (25, 100, 16), (1, 1 << 30, 5)]
        {
            let (mut saves, mut save_count) = (PromptSaves::new(), 0);
            for tick in 0..1000 {
                // A round in every second tick.
                let turns = 0..turn_count * (tick % 2);
                save_count += turns.filter(|_| saves.try_charge_turn(|| state_bytes)).count();
                saves.handle_tick();
            }
            assert!(save_count.abs_diff(expected) <= 1, "{turn_count} turns: {save_count} saves");
        }
    }
}
