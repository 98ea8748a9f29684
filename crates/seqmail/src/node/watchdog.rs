//! Notices a turn that runs long, so that another thread takes over the loop.
//!
//! It samples the workers without the node's mutex. While one thread runs short slices it sleeps:
//! each slice arms a timer and disarms it, which costs far less than a wake-up.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU16, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use seqmail_core::id::ShardId;

use super::runtime::{Runtime, State, Stopped};
use super::scheduler::{SLICE_DURATION, Workload};

/// A slice that lasts this long wakes the watchdog, which notices the stall one period later.
const LONG_SLICE_DURATION: Duration = SLICE_DURATION.saturating_mul(2);

/// While the watchdog is awake, a stall is noticed after one to two periods.
pub(super) const PERIOD: Duration = Duration::from_millis(4);

/// A runnable thread is in a slow turn only once it has had this much CPU time in one slice. Until then
/// it waits for a core, or its machine was stopped, and another thread would do no better.
const MIN_STALL_CPU_TIME: Duration = SLICE_DURATION;

/// After this many periods it counts as stalled anyway, so that the node's I/O continues.
const MAX_PREEMPTED_PERIOD_COUNT: u32 = 16;

/// After about 0.5 s, a kill from outside is no longer an unlikely end of a turn.
const LONG_TURN_PERIOD_COUNT: u32 = 125;

/// After about 2 s, a turn that still computes no longer counts as the occupant of a core.
const OVERDUE_PERIOD_COUNT: u32 = 500;

/// Turns that count as computing are blocked once none of them was runnable in this many periods.
const SLEEP_PERIOD_COUNT: u32 = 4;

/// Timing a turn takes two clock readings. A prime does not stay in phase with a periodic load.
const TIMED_SLICE_STRIDE: u64 = 31;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WatchdogState {
    /// It samples the workers, or will when its timer expires.
    Awake,
    /// No slice is running, apart from overdue ones.
    Asleep,
    /// Its timer expires unless the slice of `worker` ends first.
    Armed { worker: usize },
}

/// What the watchdog sees of one worker. Aligned so that workers share no cache line.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct WorkerMonitor {
    index: usize,
    /// Odd during a slice or a slow turn. Changes only while the state is locked, or under a loan.
    slice_number: AtomicU64,
    /// Of the last loan.
    lent_shard: AtomicU16,
    should_yield: AtomicBool,
    /// Whether the last call has several turns.
    pub is_batched: AtomicBool,
    /// Set only in turns outside the loop.
    pub is_waiting_for_lock: Arc<AtomicBool>,
    /// Of the thread that has the index now.
    stat_path: Mutex<PathBuf>,
    cpu_clock: AtomicI32,
}

impl WorkerMonitor {
    pub fn new(index: usize) -> Self {
        Self { index, ..Self::default() }
    }

    #[allow(unsafe_code)]
    pub fn attach_current_thread(&self) {
        let mut clock = 0;
        // SAFETY: the calling thread is alive, and `clock` is valid for a write.
        unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
        self.cpu_clock.store(clock, Relaxed);
        if let Ok(directory) = fs::read_link("/proc/thread-self")
            && let Ok(mut path) = self.stat_path.lock()
        {
            *path = Path::new("/proc").join(directory).join("stat");
        }
    }

    pub fn begin_slice(&self, runtime: &Runtime, state: &mut State) {
        self.clear_yield_request();
        self.slice_number.fetch_add(1, Relaxed);
        match state.watchdog {
            WatchdogState::Asleep => {
                state.watchdog = WatchdogState::Armed { worker: self.index };
                runtime.set_watchdog_timer(Some(LONG_SLICE_DURATION));
            }
            // The timer covers one slice at a time.
            WatchdogState::Armed { .. } => state.watchdog = WatchdogState::Awake,
            WatchdogState::Awake => {}
        }
    }

    /// It needs no timer, because the watchdog stays awake while a shard is lent.
    pub fn begin_loan_slice(&self, shard: ShardId) {
        self.lent_shard.store(shard.0, Relaxed);
        self.slice_number.fetch_add(1, SeqCst);
    }

    pub fn end_loan_slice(&self) {
        self.slice_number.fetch_add(1, SeqCst);
    }

    /// It is true if the watchdog has reported a stall of a slice that has ended, or is about to.
    pub fn should_yield_after_loan(&self) -> bool {
        self.should_yield.load(SeqCst)
    }

    /// Call it with the state locked.
    pub fn clear_yield_request(&self) {
        self.should_yield.store(false, Relaxed);
    }

    /// Returns false if slice `slice_number` may have ended without seeing the request.
    fn try_request_yield(&self, slice_number: u64) -> bool {
        self.should_yield.store(true, SeqCst);
        self.slice_number.load(SeqCst) == slice_number
    }

    /// Whether the current slice is one of those that time each of their turns.
    pub fn is_slice_timed(&self) -> bool {
        (self.slice_number.load(Relaxed) / 2).is_multiple_of(TIMED_SLICE_STRIDE)
    }

    pub fn end_slice(&self, runtime: &Runtime, state: &mut State) {
        self.slice_number.fetch_add(1, Relaxed);
        if state.watchdog == (WatchdogState::Armed { worker: self.index }) {
            state.watchdog = WatchdogState::Asleep;
            runtime.set_watchdog_timer(None);
        }
    }

    #[inline]
    pub fn get_yield_flag(&self) -> &AtomicBool {
        &self.should_yield
    }

    #[inline]
    pub fn should_yield(&self) -> bool {
        self.should_yield.load(Relaxed)
    }

    pub fn request_yield(&self) {
        self.should_yield.store(true, Relaxed);
    }

    /// Returns zero once the thread has ended.
    #[allow(unsafe_code)]
    fn read_cpu_time(&self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is valid for a write. An unknown clock is an error, which leaves it unchanged.
        unsafe { libc::clock_gettime(self.cpu_clock.load(Relaxed), &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    /// Asks the kernel whether the thread is runnable. Unlike its CPU time, that does not depend on
    /// how many threads share the core. Without `/proc`, every slow turn counts as blocking.
    fn sample_workload(&self) -> Workload {
        let stat = self.stat_path.lock().ok().and_then(|path| fs::read_to_string(&*path).ok());
        let fields = stat.as_deref().and_then(|stat| stat.rsplit_once(") "));
        let is_runnable = fields.is_some_and(|(_, fields)| fields.starts_with('R'));
        if is_runnable { Workload::Computing } else { Workload::Blocking }
    }
}

impl Runtime {
    /// Call after lending a shard, whose slices arm no timer.
    pub fn wake_watchdog_for_loans(&self, state: &mut State) {
        if std::mem::replace(&mut state.watchdog, WatchdogState::Awake) == WatchdogState::Asleep {
            self.set_watchdog_timer(Some(LONG_SLICE_DURATION));
        }
    }
}

/// The body of the watchdog thread. It also shuts the node down, so that peers see a failed node's
/// port close even if nothing calls `Node::wait`.
pub(super) fn run_watchdog(runtime: &Arc<Runtime>) -> Result<(), Stopped> {
    let result = watch_workers(runtime);
    runtime.shut_down();
    result
}

fn watch_workers(runtime: &Arc<Runtime>) -> Result<(), Stopped> {
    let (mut samples, mut sleep_count) = (Vec::new(), 0);
    while !runtime.is_stopping() {
        samples.resize(runtime.used_monitor_count.load(Relaxed), Sample::default());
        for (index, sample) in samples.iter_mut().enumerate() {
            check_worker(runtime, index, sample)?;
        }
        check_computing_workers(runtime, &samples, &mut sleep_count)?;
        runtime.retry_missing_workers()?;
        if try_fall_asleep(runtime, &samples)? {
            runtime.wait_for_watchdog_timer()?;
            runtime.lock_state()?.watchdog = WatchdogState::Awake;
        } else {
            thread::sleep(PERIOD);
        }
    }
    Ok(())
}

#[derive(Clone, Copy, Default)]
struct Sample {
    slice_number: u64,
    /// For how many periods `slice_number` has stayed odd and unchanged.
    period_count: u32,
    /// The periods before those, in which the thread has had too little CPU time since `cpu_time`.
    preempted_count: u32,
    cpu_time: Duration,
}

fn check_worker(runtime: &Arc<Runtime>, index: usize, sample: &mut Sample) -> Result<(), Stopped> {
    let monitor = &runtime.monitors[index];
    let slice_number = monitor.slice_number.load(Relaxed);
    if slice_number != sample.slice_number {
        let is_running = !slice_number.is_multiple_of(2);
        let cpu_time = if is_running { monitor.read_cpu_time() } else { Duration::ZERO };
        *sample = Sample { slice_number, cpu_time, ..Sample::default() };
        return Ok(());
    }
    if slice_number.is_multiple_of(2) || sample.period_count == OVERDUE_PERIOD_COUNT {
        return Ok(());
    }
    // The wait would pass for blocking. Blocked turns all get threads, and would then keep each other
    // waiting for good. So the turn is sampled a whole period after it has got the lock.
    if sample.period_count == 0 && monitor.is_waiting_for_lock.load(Relaxed) {
        *sample = Sample::default();
        return Ok(());
    }
    sample.period_count += 1;
    if sample.period_count == LONG_TURN_PERIOD_COUNT {
        runtime.markers.get_worker_marker(index).mark_long();
    }
    let workload = match sample.period_count {
        1 => Some(monitor.sample_workload()),
        OVERDUE_PERIOD_COUNT => None,
        _ => return Ok(()),
    };
    // Under a global lock, a second thread would only alternate with the first, on another core.
    let is_serialized_batch = || {
        Ok(monitor.is_batched.load(Relaxed) && runtime.lock_state()?.scheduler.has_global_lock())
    };
    if workload == Some(Workload::Computing)
        && sample.preempted_count < MAX_PREEMPTED_PERIOD_COUNT
        && (monitor.read_cpu_time() < sample.cpu_time + MIN_STALL_CPU_TIME
            || is_serialized_batch()?)
    {
        (sample.period_count, sample.preempted_count) = (0, sample.preempted_count + 1);
        return Ok(());
    }
    let mut state = runtime.lock_state()?;
    if monitor.slice_number.load(SeqCst) != slice_number {
        return Ok(());
    }
    // A worker that is accessing its shard is in no handler, and a recall would wait for it.
    if state.scheduler.is_loan_worker(index)
        && !state.core.try_recall_shard(ShardId(monitor.lent_shard.load(Relaxed)))
    {
        sample.period_count = 0;
    } else if monitor.try_request_yield(slice_number) {
        if let Some(actor) = runtime.markers.get_worker_marker(index).get_actor() {
            state.scheduler.record_stalled_group(index, actor.group);
        }
        match workload {
            Some(workload) => state.scheduler.handle_stall(index, workload),
            None => state.scheduler.handle_overdue(index),
        }
        runtime.wake_workers(&mut state);
        runtime.interrupt_poll(&mut state);
    }
    Ok(())
}

/// A turn that was runnable at its stall may block later, and must then not hold up other turns.
fn check_computing_workers(
    runtime: &Arc<Runtime>,
    samples: &[Sample],
    sleep_count: &mut u32,
) -> Result<(), Stopped> {
    let is_stalled = |sample: &Sample| (1..OVERDUE_PERIOD_COUNT).contains(&sample.period_count);
    let workers = match samples.iter().any(is_stalled) {
        true => runtime.lock_state()?.scheduler.list_computing_workers(),
        false => Vec::new(),
    };
    let is_asleep =
        |index: &usize| runtime.monitors[*index].sample_workload() == Workload::Blocking;
    *sleep_count =
        if !workers.is_empty() && workers.iter().all(is_asleep) { *sleep_count + 1 } else { 0 };
    if *sleep_count < SLEEP_PERIOD_COUNT {
        return Ok(());
    }
    *sleep_count = 0;
    let mut state = runtime.lock_state()?;
    for (index, sample) in samples.iter().enumerate() {
        if sample.period_count >= SLEEP_PERIOD_COUNT
            && runtime.monitors[index].slice_number.load(Relaxed) == sample.slice_number
        {
            state.scheduler.handle_sleep(index);
        }
    }
    runtime.wake_workers(&mut state);
    runtime.interrupt_poll(&mut state);
    Ok(())
}

/// Asks the next slice to arm the timer, unless one that is not overdue is running or a task has no thread.
fn try_fall_asleep(runtime: &Runtime, samples: &[Sample]) -> Result<bool, Stopped> {
    let are_all_idle = || {
        !runtime.is_worker_missing.load(Relaxed)
            && samples.len() == runtime.used_monitor_count.load(Relaxed)
            && samples.iter().zip(&runtime.monitors).all(|(sample, monitor)| {
                let slice_number = monitor.slice_number.load(Relaxed);
                slice_number.is_multiple_of(2)
                    || (slice_number == sample.slice_number
                        && sample.period_count == OVERDUE_PERIOD_COUNT)
            })
    };
    // The first check spares a busy node's mutex.
    if !are_all_idle() {
        return Ok(false);
    }
    let mut state = runtime.lock_state()?;
    if !state.core.has_loan() && are_all_idle() {
        state.watchdog = WatchdogState::Asleep;
    }
    Ok(state.watchdog == WatchdogState::Asleep)
}
