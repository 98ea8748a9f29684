//! A worker thread: it runs the loop or one slow turn, as the scheduler decides, and otherwise parks.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use std::sync::{Arc, TryLockError};
use std::time::{Duration, Instant};

use seqmail_core::id::ActorId;
use seqmail_core::turn::TurnBatch;

use super::lending::LoanJob;
use super::lock_wait::{get_total_lock_wait, publish_lock_waits};
use super::pool::IDLE_TIMEOUT;
use super::runtime::{Runtime, StateGuard, Stopped};
use super::scheduler::{SLICE_DURATION, Task};
use super::turn_hold::{are_turns_held, leak_turns, receive_pending_signals};
use super::turn_markers::{Marker, SignalScope};
use super::turn_source::{LoanSource, NodeSource, TurnSource};
use super::watchdog::{PERIOD, WorkerMonitor};

/// A slice reads the clock around turns 1, 2, 4 and 8, and then once in this many turns.
const CLOCK_STRIDE: u32 = 16;

/// A busy node collects turns in a record for longer than this, so waking the I/O thread more often
/// would only add context switches.
const IO_WAKE_INTERVAL: Duration = Duration::from_millis(4);

/// A lent shard commits and releases nothing, so one with more turns returns after this many slices.
const MAX_LOAN_SLICE_COUNT: u32 = 4;

pub(super) fn run_worker(runtime: &Arc<Runtime>, index: usize) -> Result<(), Stopped> {
    let marker = runtime.markers.get_worker_marker(index);
    let _signal_scope = SignalScope::enter(marker);
    let worker = Worker { runtime, index, monitor: &runtime.monitors[index], marker };
    worker.monitor.attach_current_thread();
    // It outlives each task, so that the buffers of a long batch are allocated once.
    let mut batch = TurnBatch::default();
    let mut state = runtime.lock_state()?;
    loop {
        let Some(task) = state.scheduler.take_task(index) else {
            state = runtime.wait_for_task(index, state)?;
            continue;
        };
        runtime.wake_workers(&mut state);
        state = match task {
            Task::Loop => worker.run_loop(state, &mut batch)?,
            Task::Loans => worker.run_loans(state, &mut batch)?,
            Task::SlowTurn(batch, _) | Task::OffloadedTurn(batch) => {
                worker.run_slow_turn(state, batch)?
            }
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

/// A slice that has run a turn.
pub(super) struct Slice {
    pub last_actor: ActorId,
    pub turn_count: u32,
    pub duration: Duration,
    /// Only handlers count. The waits for a lock would make every added thread a reason for another.
    pub mean_turn_duration: Duration,
    /// It has waited for the global lock, and without that wait it was too short to stall.
    pub is_only_contended: bool,
}

impl<'a> Worker<'a> {
    /// Alternates I/O passes and slices of turns, until another thread can do that alone.
    fn run_loop(
        &self,
        mut state: StateGuard<'a>,
        batch: &mut TurnBatch,
    ) -> Result<StateGuard<'a>, Stopped> {
        if state.scheduler.has_global_lock() {
            return self.run_turns(state, batch);
        }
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
                match self.run_slice(state, batch)? {
                    ControlFlow::Continue(guard) => state = guard,
                    ControlFlow::Break(guard) => return Ok(guard),
                }
            }
        }
    }

    /// Runs slices while turns are ready, beside the thread that does the I/O.
    fn run_turns(
        &self,
        mut state: StateGuard<'a>,
        batch: &mut TurnBatch,
    ) -> Result<StateGuard<'a>, Stopped> {
        let mut woken_at = Instant::now();
        while state.can_start_turn() {
            if woken_at.elapsed() >= IO_WAKE_INTERVAL {
                self.runtime.interrupt_poll(&mut state);
                woken_at = Instant::now();
            }
            match self.run_slice(state, batch)? {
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
        batch: &mut TurnBatch,
    ) -> Result<ControlFlow<StateGuard<'a>, StateGuard<'a>>, Stopped> {
        state.take_offered_shard();
        self.monitor.begin_slice(self.runtime, &mut state);
        let mut source = NodeSource::new(self.runtime, state);
        let slice = self.run_source(&mut source, batch)?;
        let mut state = source.into_state()?;
        self.monitor.end_slice(self.runtime, &mut state);
        state = self.runtime.check_turns(state)?;
        let stays_in_loop = slice.is_none_or(|slice| {
            let has_ready_turn = state.core.has_ready_turn();
            let stays_in_loop =
                state.scheduler.handle_slice_end(self.index, &slice, has_ready_turn);
            if !stays_in_loop && slice.is_only_contended {
                state.scheduler.forget_slow_actor(slice.last_actor);
            }
            stays_in_loop
        });
        self.runtime.wake_workers(&mut state);
        Ok(if stays_in_loop { ControlFlow::Continue(state) } else { ControlFlow::Break(state) })
    }

    /// Runs one lent shard after another without the node's lock, until it stalls or has long been idle.
    fn run_loans(
        &self,
        state: StateGuard<'a>,
        batch: &mut TurnBatch,
    ) -> Result<StateGuard<'a>, Stopped> {
        self.monitor.clear_yield_request();
        drop(state);
        while let Some(mut job) = self.runtime.loan_queue.wait_for_item(IDLE_TIMEOUT) {
            self.run_loan(&mut job, batch)?;
            let last_actor = job.last_slice.as_ref().map(|slice| slice.last_actor);
            if self.runtime.loan_queue.return_item(job) {
                self.runtime.wake_poll();
            }
            if self.monitor.should_yield_after_loan() {
                let mut state = self.runtime.lock_state()?;
                if !state.scheduler.handle_loan_end(self.index, last_actor) {
                    return Ok(state);
                }
                self.monitor.clear_yield_request();
            }
        }
        self.runtime.lock_state()
    }

    fn run_loan(&self, job: &mut LoanJob, batch: &mut TurnBatch) -> Result<(), Stopped> {
        let start_time = Instant::now();
        for _ in 0..MAX_LOAN_SLICE_COUNT {
            job.loan.advance_time(self.runtime.clock.get_monotonic());
            self.monitor.begin_loan_slice(job.loan.get_shard());
            let mut source = LoanSource::new(self.runtime, &mut job.loan, &job.slow_actors);
            let slice = self.run_source(&mut source, batch)?;
            self.monitor.end_loan_slice();
            let is_unfinished = slice.as_ref().is_some_and(|it| it.duration >= SLICE_DURATION);
            job.last_slice = slice.or(job.last_slice.take());
            if !is_unfinished || self.monitor.should_yield() {
                break;
            }
        }
        job.duration = start_time.elapsed();
        Ok(())
    }

    /// Runs the source's turns for up to `SLICE_DURATION`.
    #[inline(always)]
    fn run_source(
        &self,
        source: &mut impl TurnSource,
        batch: &mut TurnBatch,
    ) -> Result<Option<Slice>, Stopped> {
        let (start_time, is_timed) = (Instant::now(), self.monitor.is_slice_timed());
        let (mut turn_count, mut last_actor, mut is_over) = (0_u32, None, false);
        let (mut sampled_duration, mut sample_count) = (Duration::ZERO, 0);
        let earlier_lock_wait = get_total_lock_wait();
        while !is_over && source.start_turns(batch)? {
            let length = batch.get_length() as u32;
            turn_count += length;
            last_actor = Some(batch.get_first_actor());
            let is_clock_due = length > 1
                || turn_count.is_power_of_two()
                || turn_count.is_multiple_of(CLOCK_STRIDE);
            let turn_start = (is_timed || is_clock_due).then(Instant::now);
            self.run_batch(batch);
            if are_turns_held() {
                leak_turns(batch);
                return Ok(None);
            }
            is_over = self.monitor.should_yield();
            let duration = match turn_start {
                Some(turn_start) => {
                    let now = Instant::now();
                    sampled_duration += now - turn_start;
                    sample_count += length;
                    is_over |= now - start_time >= SLICE_DURATION;
                    Some((now - turn_start) / length)
                }
                // The slice's duration is also that of a turn that stalled it.
                None => is_over.then(|| start_time.elapsed()),
            };
            source.finish_turns(batch, duration, is_over)?;
        }
        batch.release_buffers();
        let lock_wait = get_total_lock_wait() - earlier_lock_wait;
        let duration = start_time.elapsed();
        Ok(last_actor.map(|last_actor| Slice {
            last_actor,
            turn_count,
            duration,
            mean_turn_duration: sampled_duration / sample_count,
            is_only_contended: !lock_wait.is_zero() && duration < lock_wait + PERIOD,
        }))
    }

    #[inline]
    fn run_batch(&self, batch: &mut TurnBatch) {
        if are_turns_held() {
            return;
        }
        self.monitor.is_batched.store(batch.get_length() > 1, Ordering::Relaxed);
        match batch.get_length() {
            1 => self.marker.begin_turn(batch.get_first_actor(), batch.get_source()),
            _ => self.marker.begin_batch(batch.get_first_actor()),
        }
        batch.run(&self.runtime.application, self.monitor.get_yield_flag());
        self.marker.end_turn();
        receive_pending_signals();
    }

    fn run_slow_turn(
        &self,
        mut state: StateGuard<'a>,
        mut batch: Box<TurnBatch>,
    ) -> Result<StateGuard<'a>, Stopped> {
        let (actor, is_save_only) = (batch.get_first_actor(), batch.is_first_turn_save_only());
        self.monitor.begin_slice(self.runtime, &mut state);
        drop(state);
        let (start_time, earlier_lock_wait) = (Instant::now(), get_total_lock_wait());
        publish_lock_waits(&self.monitor.is_waiting_for_lock, || self.run_batch(&mut batch));
        let duration = start_time.elapsed();
        let own_duration = duration.saturating_sub(get_total_lock_wait() - earlier_lock_wait);
        state = self.runtime.lock_state()?;
        self.monitor.end_slice(self.runtime, &mut state);
        state.core.set_time(self.runtime.clock.get_now());
        state.core.record_turn_duration(actor, duration / batch.get_length() as u32);
        match are_turns_held() {
            true => leak_turns(&mut batch),
            false => state.finish_turns(&mut batch),
        }
        state.scheduler.handle_slow_turn_end(self.index, actor, own_duration, is_save_only);
        Ok(state)
    }
}
