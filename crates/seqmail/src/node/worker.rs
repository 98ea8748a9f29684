//! A worker thread: it runs the loop or one slow turn, as the scheduler decides, and otherwise parks.

use std::ops::ControlFlow;
use std::sync::{Arc, TryLockError};
use std::time::{Duration, Instant};

use seqmail_core::turn::Turn;

use super::runtime::{Runtime, StateGuard, Stopped};
use super::scheduler::{SLICE_DURATION, Task};
use super::turn_markers::{Marker, SignalScope};
use super::watchdog::WorkerMonitor;

/// A slice reads the clock around turns 1, 2, 4 and 8, and then once in this many turns.
const CLOCK_STRIDE: u32 = 16;

/// A busy node collects turns in a record for longer than this, so waking the I/O thread more often
/// would only add context switches.
const IO_WAKE_INTERVAL: Duration = Duration::from_millis(4);

pub(super) fn run_worker(runtime: &Arc<Runtime>, index: usize) -> Result<(), Stopped> {
    let marker = runtime.markers.get_worker_marker(index);
    let _signal_scope = SignalScope::enter(marker);
    let worker = Worker { runtime, index, monitor: &runtime.monitors[index], marker };
    worker.monitor.attach_current_thread();
    let mut state = runtime.lock_state()?;
    loop {
        let Some(task) = state.scheduler.take_task(index) else {
            state = runtime.wait_for_task(index, state)?;
            continue;
        };
        runtime.wake_workers(&mut state);
        state = match task {
            Task::Loop => worker.run_loop(state)?,
            Task::SlowTurn(turn, _) => worker.run_slow_turn(state, turn)?,
        };
        state.scheduler.end_task(index);
        runtime.interrupt_poll(&mut state);
    }
}

struct Worker<'a> {
    runtime: &'a Arc<Runtime>,
    index: usize,
    monitor: &'a WorkerMonitor,
    marker: &'a Marker,
}

impl<'a> Worker<'a> {
    /// Alternates I/O passes and slices of turns, until another thread can do that alone.
    fn run_loop(&self, mut state: StateGuard<'a>) -> Result<StateGuard<'a>, Stopped> {
        if state.scheduler.has_global_lock() {
            return self.run_turns(state);
        }
        let mut turn = Turn::default();
        loop {
            match self.runtime.io.try_lock() {
                Ok(mut io) => state = io.as_mut().ok_or(Stopped)?.run_pass(self.runtime, state)?,
                Err(TryLockError::WouldBlock) if state.can_start_turn() => {
                    self.runtime.interrupt_poll(&mut state);
                }
                Err(TryLockError::WouldBlock) => return Ok(state),
                Err(TryLockError::Poisoned(_)) => return Err(Stopped),
            }
            if state.can_start_turn() {
                match self.run_slice(state, &mut turn)? {
                    ControlFlow::Continue(guard) => state = guard,
                    ControlFlow::Break(guard) => return Ok(guard),
                }
            }
        }
    }

    /// Runs slices while turns are ready, beside the thread that does the I/O.
    fn run_turns(&self, mut state: StateGuard<'a>) -> Result<StateGuard<'a>, Stopped> {
        let (mut turn, mut woken_at) = (Turn::default(), Instant::now());
        while state.can_start_turn() {
            if woken_at.elapsed() >= IO_WAKE_INTERVAL {
                self.runtime.interrupt_poll(&mut state);
                woken_at = Instant::now();
            }
            match self.run_slice(state, &mut turn)? {
                ControlFlow::Continue(guard) => state = guard,
                ControlFlow::Break(guard) => return Ok(guard),
            }
        }
        Ok(state)
    }

    /// Runs ready turns for up to `SLICE_DURATION`. Breaks if this thread must leave the loop.
    fn run_slice(
        &self,
        mut state: StateGuard<'a>,
        turn: &mut Turn,
    ) -> Result<ControlFlow<StateGuard<'a>, StateGuard<'a>>, Stopped> {
        let start_time = Instant::now();
        let mut turn_count = 0_u32;
        let mut last_actor = None;
        // Only handlers run in parallel. Counting the waits for the lock would make every added
        // loop thread a reason for another.
        let (mut sampled_duration, mut sample_count) = (Duration::ZERO, 0);
        self.monitor.begin_slice(self.runtime, &mut state);
        let is_timed = self.monitor.is_slice_timed();
        while state.scheduler.allows_loop_turns() && state.core.start_turn(turn) {
            let actor = turn.get_actor();
            if let Some(workload) = state.scheduler.get_workload(actor) {
                state.scheduler.defer_turn(Box::new(std::mem::take(turn)), workload);
                continue;
            }
            drop(state);
            turn_count += 1;
            last_actor = Some(actor);
            let is_clock_due =
                turn_count.is_power_of_two() || turn_count.is_multiple_of(CLOCK_STRIDE);
            let turn_start = (is_timed || is_clock_due).then(Instant::now);
            self.run_turn(turn);
            let mut is_over = false;
            let duration = match turn_start {
                Some(turn_start) => {
                    let now = Instant::now();
                    sampled_duration += now - turn_start;
                    sample_count += 1;
                    is_over = now - start_time >= SLICE_DURATION;
                    Some(now - turn_start)
                }
                // The slice's duration is also that of a turn that stalled it.
                None => self.monitor.should_yield().then(|| start_time.elapsed()),
            };
            state = self.runtime.lock_state()?;
            if let Some(duration) = duration {
                state.core.record_turn_duration(actor, duration);
            }
            if is_over || self.monitor.should_yield() {
                state.core.set_time(self.runtime.clock.get_now());
                state.finish_turn(turn);
                break;
            }
            state.finish_turn(turn);
        }
        self.monitor.end_slice(self.runtime, &mut state);
        turn.release_buffers();
        state = self.runtime.check_turns(state)?;
        let stays_in_loop = last_actor.is_none_or(|actor| {
            let mean_duration = sampled_duration / sample_count;
            let has_ready_turn = state.core.has_ready_turn();
            state.scheduler.handle_slice_end(self.index, actor, mean_duration, has_ready_turn)
        });
        self.runtime.wake_workers(&mut state);
        Ok(if stays_in_loop { ControlFlow::Continue(state) } else { ControlFlow::Break(state) })
    }

    #[inline]
    fn run_turn(&self, turn: &mut Turn) {
        self.marker.begin_turn(turn.get_actor(), turn.get_source());
        turn.run(&self.runtime.application, self.monitor.get_yield_flag());
        self.marker.end_turn();
    }

    fn run_slow_turn(
        &self,
        mut state: StateGuard<'a>,
        mut turn: Box<Turn>,
    ) -> Result<StateGuard<'a>, Stopped> {
        let actor = turn.get_actor();
        self.monitor.begin_slice(self.runtime, &mut state);
        drop(state);
        let start_time = Instant::now();
        self.run_turn(&mut turn);
        let duration = start_time.elapsed();
        state = self.runtime.lock_state()?;
        self.monitor.end_slice(self.runtime, &mut state);
        state.core.set_time(self.runtime.clock.get_now());
        state.core.record_turn_duration(actor, duration);
        state.finish_turn(&mut turn);
        state.scheduler.handle_slow_turn_end(self.index, actor, duration);
        Ok(state)
    }
}
