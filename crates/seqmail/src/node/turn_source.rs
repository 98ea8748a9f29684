//! Where a slice gets its turns: from the node, under its lock, or from a shard that it has lent.

use std::sync::Arc;
use std::time::Duration;

use seqmail_core::node::ShardLoan;
use seqmail_core::turn::TurnBatch;

use super::runtime::{Runtime, StateGuard, Stopped};
use super::scheduler::SlowActors;

/// No lock is held from a successful `start_turns` until `finish_turns`.
pub(super) trait TurnSource {
    /// Returns false if no turn can start. The turns of slow actors go to other threads.
    fn start_turns(&mut self, batch: &mut TurnBatch) -> Result<bool, Stopped>;

    /// `duration` is the mean of the turns. `is_late` is set if much time may have passed since the
    /// slice began.
    fn finish_turns(
        &mut self,
        batch: &mut TurnBatch,
        duration: Option<Duration>,
        is_late: bool,
    ) -> Result<(), Stopped>;
}

pub(super) struct NodeSource<'a> {
    runtime: &'a Arc<Runtime>,
    state: Option<StateGuard<'a>>,
}

pub(super) struct LoanSource<'a> {
    runtime: &'a Arc<Runtime>,
    loan: &'a mut ShardLoan,
    slow_actors: &'a SlowActors,
}

impl<'a> NodeSource<'a> {
    pub fn new(runtime: &'a Arc<Runtime>, state: StateGuard<'a>) -> Self {
        Self { runtime, state: Some(state) }
    }

    pub fn into_state(self) -> Result<StateGuard<'a>, Stopped> {
        self.state.map_or_else(|| self.runtime.lock_state(), Ok)
    }
}

impl TurnSource for NodeSource<'_> {
    #[inline(always)]
    fn start_turns(&mut self, batch: &mut TurnBatch) -> Result<bool, Stopped> {
        let state = self.state.as_mut().ok_or(Stopped)?;
        while state.scheduler.allows_loop_turns() && state.core.start_turns(batch) {
            if state.scheduler.try_defer_turns(batch) {
                continue;
            }
            if state.scheduler.try_offload_turns(batch) {
                self.runtime.wake_workers(state);
            } else {
                self.state = None;
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[inline(always)]
    fn finish_turns(
        &mut self,
        batch: &mut TurnBatch,
        duration: Option<Duration>,
        is_late: bool,
    ) -> Result<(), Stopped> {
        let state = self.state.insert(self.runtime.lock_state()?);
        if let Some(duration) = duration {
            state.core.record_turn_duration(batch.get_first_actor(), duration);
        }
        if is_late {
            state.core.set_time(self.runtime.clock.get_now());
        }
        state.finish_turns(batch);
        Ok(())
    }
}

impl<'a> LoanSource<'a> {
    pub fn new(
        runtime: &'a Arc<Runtime>,
        loan: &'a mut ShardLoan,
        slow_actors: &'a SlowActors,
    ) -> Self {
        Self { runtime, loan, slow_actors }
    }
}

impl TurnSource for LoanSource<'_> {
    #[inline(always)]
    fn start_turns(&mut self, batch: &mut TurnBatch) -> Result<bool, Stopped> {
        while !self.runtime.is_stopping() && self.loan.start_turns(batch) {
            let may_be_slow = !self.slow_actors.is_empty()
                && self.slow_actors.contains_key(&batch.get_first_actor());
            if !may_be_slow {
                return Ok(true);
            }
            let mut state = self.runtime.lock_state()?;
            if !state.scheduler.try_defer_turns(batch) {
                return Ok(true);
            }
            self.runtime.wake_workers(&mut state);
        }
        Ok(false)
    }

    #[inline(always)]
    fn finish_turns(
        &mut self,
        batch: &mut TurnBatch,
        duration: Option<Duration>,
        _is_late: bool,
    ) -> Result<(), Stopped> {
        if let Some(duration) = duration {
            self.loan.record_turn_duration(batch.get_first_actor(), duration);
        }
        if !self.loan.finish_turns(batch) {
            let mut state = self.runtime.lock_state()?;
            state.core.set_time(self.runtime.clock.get_now());
            state.finish_turns(batch);
        }
        Ok(())
    }
}
