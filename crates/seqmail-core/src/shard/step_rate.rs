//! Limits a step actor to one step in each period of the wall clock.
//!
//! Periods start at multiples of their length, so all actors and nodes start a step together without
//! agreeing on anything. A period without a step is lost: see `journal/design/step-rate.md`.

use std::collections::BTreeMap;

use super::ShardHost;
use crate::id::{Slot, StepNumber};
use crate::image::ShardLog;
use crate::time::WallTime;

/// The actors that have run a step in a period, by that period's end and length.
pub(super) type RateWaiters = BTreeMap<(WallTime, u64), Vec<Slot>>;

impl ShardHost {
    /// Call when the primary starts. An earlier one may have run a step in the current period.
    pub fn defer_first_steps(&mut self, now: WallTime, log: &ShardLog) {
        for (slot, actor) in Slot::enumerate(log.image.iter_actors()) {
            let (runtime, period) = (&mut self.runtimes[slot], actor.get_step_period());
            if runtime.step.is_some()
                && period > 0
                && actor.get_next_step() > Some(StepNumber::FIRST)
            {
                runtime.schedule.started_at = now;
                self.defer_next_step(slot, period);
            }
        }
    }

    /// Call after each step of the actor in `slot`, if it has a `period`.
    pub(super) fn defer_next_step(&mut self, slot: Slot, period: u64) {
        let runtime = &mut self.runtimes[slot];
        let step = runtime.step.as_mut().expect("only a step actor has a step period");
        let due = (runtime.schedule.started_at / period + 1).saturating_mul(period);
        step.deferred_until = Some(due);
        self.rate_waiters.entry((due, period)).or_default().push(slot);
    }

    /// Returns the earliest end of a period that an actor waits for.
    pub fn get_period_end(&self) -> Option<WallTime> {
        self.rate_waiters.first_key_value().map(|((due, _), _)| *due)
    }

    /// Lets the actors whose period has ended run a step.
    pub fn wake_deferred_steps(&mut self, now: WallTime, log: &ShardLog) {
        while let Some(entry) = self.rate_waiters.first_entry() {
            let (due, period) = *entry.key();
            // A clock that steps back also leaves the period.
            if (due - period..due).contains(&now) {
                return;
            }
            for slot in entry.remove() {
                let runtime = &mut self.runtimes[slot];
                let step = runtime.step.as_mut().expect("only a step actor has a step period");
                if step.deferred_until.take_if(|until| *until == due).is_some() {
                    self.wake_runnable_actor(slot, log);
                }
            }
        }
    }
}
