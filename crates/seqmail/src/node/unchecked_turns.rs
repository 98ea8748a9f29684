//! Holds turns that have run until the application's [`TurnCheck`] has covered them.

use std::sync::Arc;
use std::time::Instant;

use seqmail_core::id::ActorId;
use seqmail_core::turn::TurnBatch;

use super::lock_wait::get_total_lock_wait;
use super::runtime::{Runtime, State, StateGuard, Stopped};

/// While other turns can run, the node waits this many times a check's duration before the next.
const CHECK_INTERVAL_FACTOR: u32 = 30;
/// So many batches keep their buffers after a check of fewer: one for each shard of a node.
const MIN_FREE_BATCH_COUNT: usize = 8;

/// A check that must precede the commit of a turn, and is too slow to run after each one.
pub trait TurnCheck: Send + Sync {
    /// Whether the turn of `actor` that has just returned needs [`Self::check_turns`].
    fn is_pending(&self, actor: ActorId) -> bool;

    /// Returns the result of the last turn of each of `actors`. An error fails that turn. The
    /// turns of a batch come together, even if only some are pending.
    fn check_turns(&self, actors: &[ActorId]) -> Vec<Result<(), String>>;
}

pub(super) struct UncheckedTurns {
    check: Option<Arc<dyn TurnCheck>>,
    turns: Vec<TurnBatch>,
    /// Finished turns, whose buffers are reused.
    free_turns: Vec<TurnBatch>,
    due_time: Instant,
}

impl UncheckedTurns {
    pub fn new(check: Option<Arc<dyn TurnCheck>>) -> Self {
        Self { check, turns: Vec::new(), free_turns: Vec::new(), due_time: Instant::now() }
    }

    pub fn has_check(&self) -> bool {
        self.check.is_some()
    }
}

impl State {
    /// Records the effects of `batch`, or moves it to the unchecked turns.
    #[inline]
    pub fn finish_turns(&mut self, batch: &mut TurnBatch) {
        let UncheckedTurns { check, turns, free_turns, .. } = &mut self.unchecked_turns;
        if check
            .as_ref()
            .is_some_and(|check| batch.iter_actors().any(|actor| check.is_pending(actor)))
        {
            turns.push(std::mem::replace(batch, free_turns.pop().unwrap_or_default()));
        } else {
            self.core.finish_turns(batch);
        }
    }

    #[inline]
    pub fn is_turn_check_due(&self) -> bool {
        let has_other_turns = || self.core.has_ready_turn() || self.scheduler.has_deferred_turn();
        let UncheckedTurns { turns, due_time, .. } = &self.unchecked_turns;
        !turns.is_empty() && (!has_other_turns() || *due_time <= Instant::now())
    }
}

impl Runtime {
    /// Releases the lock for the check, if one is due, and then finishes the unchecked turns.
    pub fn check_turns<'a>(&'a self, mut state: StateGuard<'a>) -> Result<StateGuard<'a>, Stopped> {
        let is_due = state.is_turn_check_due();
        let Some(check) = state.unchecked_turns.check.as_ref().filter(|_| is_due).cloned() else {
            return Ok(state);
        };
        let mut turns = std::mem::take(&mut state.unchecked_turns.turns);
        drop(state);
        let actors: Vec<_> = turns.iter().flat_map(TurnBatch::iter_actors).collect();
        let (start_time, earlier_lock_wait) = (Instant::now(), get_total_lock_wait());
        let results = check.check_turns(&actors);
        let duration =
            start_time.elapsed().saturating_sub(get_total_lock_wait() - earlier_lock_wait);
        assert_eq!(
            results.len(),
            actors.len(),
            "check_turns must return one result for each actor"
        );
        let mut state = self.lock_state()?;
        state.core.set_time(self.clock.get_now());
        let mut results = results.into_iter();
        for batch in &mut turns {
            batch.apply_results(&mut results);
            state.core.finish_turns(batch);
            batch.release_buffers();
        }
        let (max_count, free_turns) =
            (turns.len().max(MIN_FREE_BATCH_COUNT), &mut state.unchecked_turns.free_turns);
        free_turns.append(&mut turns);
        free_turns.drain(..free_turns.len().saturating_sub(max_count));
        state.unchecked_turns.due_time = Instant::now() + duration * CHECK_INTERVAL_FACTOR;
        Ok(state)
    }
}
