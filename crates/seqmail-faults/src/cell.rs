//! The test application's step actors. They are deterministic, so a serial computation gives each
//! cell's state after any number of steps.

use std::time::Duration;

use seqmail::{
    Actor, ActorId, Address, Context, Placement, StepActor, Timer, TrackedBuffer, Votes,
};
use serde::{Deserialize, Serialize};

use crate::worker::extend_chain;

pub const CELL_COUNT: u64 = 48;

/// Returns a cell's voters, which also get its votes, in address order. They include the cell.
pub fn list_neighbors(key: u64) -> [u64; 5] {
    let mut keys = [-5, -1, 0, 1, 5].map(|offset| (key + CELL_COUNT).wrapping_add_signed(offset));
    keys.iter_mut().for_each(|key| *key %= CELL_COUNT);
    keys.sort_unstable();
    keys
}

#[derive(Serialize, Deserialize)]
pub struct Cell {
    pub step_count: u64,
    pub value: u64,
    /// Each step changes one word, so that a lost or misapplied state change stays visible.
    memory: TrackedBuffer<u64>,
}

impl Cell {
    /// Takes each voter's key and vote. Their order changes the result.
    pub fn apply_votes(&mut self, votes: impl Iterator<Item = (u64, u64)>) {
        for (key, vote) in votes {
            self.value = extend_chain(extend_chain(self.value, key), vote);
        }
        self.memory[self.value as usize % WORD_COUNT] ^= self.value;
        self.step_count += 1;
    }

    /// Weighs each word by its index, so that a change that lands at a wrong offset shows.
    pub fn compute_fingerprint(&self) -> u64 {
        let terms =
            self.memory.iter().zip(0..).map(|(word, index)| word.wrapping_mul(2 * index + 1));
        self.value ^ terms.fold(0, u64::wrapping_add)
    }

    fn send_vote(&self, context: &mut Context) {
        let recipients = list_neighbors(context.get_key()).map(Address::<Self>::new);
        context.send_vote(recipients, &self.value).expect("a paced send is never refused");
    }
}

impl Actor for Cell {
    const GROUP: u16 = 2;
    const PLACEMENT: Placement = Placement::Graph;
    const MAX_BATCH_TURNS: Option<usize> = Some(8);

    /// Starts the cell.
    type Message = ();

    fn create(key: u64) -> Self {
        Self { step_count: 0, value: key, memory: vec![0; WORD_COUNT].into() }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.set_voters(list_neighbors(context.get_key()).map(Address::<Self>::new));
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        self.send_vote(context);
    }
}

impl StepActor for Cell {
    type Vote = u64;

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, u64>) {
        self.apply_votes(votes.map(|(voter, vote)| (voter.key, vote.expect("no cell abstains"))));
        // The next step needs this cell's own vote, so it cannot replace the timer.
        if context.get_key().is_multiple_of(8) {
            context.set_paced_timer(0, STEP_INTERVAL);
        } else {
            self.send_vote(context);
        }
    }
}

const WORD_COUNT: usize = 2048;
const STEP_INTERVAL: Duration = Duration::from_millis(20);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fingerprint_depends_on_the_index_of_each_word() {
        let [first, second] = [0, 512].map(|index| {
            let mut cell = Cell::create(0);
            cell.memory[index] = 7;
            cell.compute_fingerprint()
        });
        assert_ne!(first, second);
    }
}
