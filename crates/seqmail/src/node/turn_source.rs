//! Where a slice gets its turns: from the node, under its lock, or from a shard that it has lent.

use std::time::Duration;

use seqmail_core::node::ShardLoan;
use seqmail_core::turn::Turn;

use super::runtime::{Runtime, StateGuard, Stopped};
use super::scheduler::SlowActors;

/// No lock is held from a successful `start_turn` until `finish_turn`.
pub(super) trait TurnSource {
    /// Returns false if no turn can start. The turns of slow actors go to other threads.
    fn start_turn(&mut self, turn: &mut Turn) -> Result<bool, Stopped>;

    /// `is_late` is set if much time may have passed since the slice began.
    fn finish_turn(
        &mut self,
        turn: &mut Turn,
        duration: Option<Duration>,
        is_late: bool,
    ) -> Result<(), Stopped>;
}

pub(super) struct NodeSource<'a> {
    runtime: &'a Runtime,
    state: Option<StateGuard<'a>>,
}

pub(super) struct LoanSource<'a> {
    runtime: &'a Runtime,
    pub loan: ShardLoan,
    slow_actors: SlowActors,
}

impl<'a> NodeSource<'a> {
    pub fn new(runtime: &'a Runtime, state: StateGuard<'a>) -> Self {
        Self { runtime, state: Some(state) }
    }

    pub fn into_state(self) -> Result<StateGuard<'a>, Stopped> {
        self.state.ok_or(Stopped)
    }
}

impl TurnSource for NodeSource<'_> {
    #[inline(always)]
    fn start_turn(&mut self, turn: &mut Turn) -> Result<bool, Stopped> {
        let state = self.state.as_mut().ok_or(Stopped)?;
        while state.scheduler.allows_loop_turns() && state.core.start_turn(turn) {
            if !state.scheduler.try_defer_turn(turn) {
                self.state = None;
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[inline(always)]
    fn finish_turn(
        &mut self,
        turn: &mut Turn,
        duration: Option<Duration>,
        is_late: bool,
    ) -> Result<(), Stopped> {
        let state = self.state.insert(self.runtime.lock_state()?);
        if let Some(duration) = duration {
            state.core.record_turn_duration(turn.get_actor(), duration);
        }
        if is_late {
            state.core.set_time(self.runtime.clock.get_now());
        }
        state.finish_turn(turn);
        Ok(())
    }
}

impl<'a> LoanSource<'a> {
    pub fn new(runtime: &'a Runtime, loan: ShardLoan, slow_actors: SlowActors) -> Self {
        Self { runtime, loan, slow_actors }
    }
}

impl TurnSource for LoanSource<'_> {
    #[inline(always)]
    fn start_turn(&mut self, turn: &mut Turn) -> Result<bool, Stopped> {
        while !self.runtime.is_stopping() && self.loan.start_turn(turn) {
            let may_be_slow =
                !self.slow_actors.is_empty() && self.slow_actors.contains_key(&turn.get_actor());
            if !(may_be_slow && self.runtime.lock_state()?.scheduler.try_defer_turn(turn)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[inline(always)]
    fn finish_turn(
        &mut self,
        turn: &mut Turn,
        duration: Option<Duration>,
        _is_late: bool,
    ) -> Result<(), Stopped> {
        if let Some(duration) = duration {
            self.loan.record_turn_duration(turn.get_actor(), duration);
        }
        if !self.loan.finish_turn(turn) {
            let mut state = self.runtime.lock_state()?;
            state.core.set_time(self.runtime.clock.get_now());
            state.finish_turn(turn);
        }
        Ok(())
    }
}
