//! Notices a turn that runs long, so that another thread takes over the loop.
//!
//! It samples the workers without the node's mutex, and sleeps while none of them runs turns.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use super::runtime::{Runtime, State, Stopped};
use super::scheduler::Workload;

/// A stall is noticed after one to two periods.
const PERIOD: Duration = Duration::from_millis(4);

/// After about 2 s, a turn that still computes no longer counts as the occupant of a core.
const OVERDUE_PERIOD_COUNT: u32 = 500;

/// Timing a turn takes two clock readings. A prime does not stay in phase with a periodic load.
const TIMED_SLICE_STRIDE: u64 = 31;

/// What the watchdog sees of one worker. Aligned so that workers share no cache line.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct WorkerMonitor {
    /// Odd during a slice or a slow turn. Changes only while the state is locked.
    slice_number: AtomicU64,
    should_yield: AtomicBool,
    /// Of the thread that has the index now.
    stat_path: Mutex<PathBuf>,
}

impl WorkerMonitor {
    pub fn attach_current_thread(&self) {
        if let Ok(directory) = fs::read_link("/proc/thread-self")
            && let Ok(mut path) = self.stat_path.lock()
        {
            *path = Path::new("/proc").join(directory).join("stat");
        }
    }

    pub fn begin_slice(&self, runtime: &Runtime, state: &mut State) {
        self.should_yield.store(false, Relaxed);
        self.slice_number.fetch_add(1, Relaxed);
        if std::mem::take(&mut state.is_watchdog_asleep)
            && let Some(watchdog) = runtime.watchdog.get()
        {
            watchdog.unpark();
        }
    }

    /// Whether the current slice is one of those that time each of their turns.
    pub fn is_slice_timed(&self) -> bool {
        (self.slice_number.load(Relaxed) / 2).is_multiple_of(TIMED_SLICE_STRIDE)
    }

    pub fn end_slice(&self) {
        self.slice_number.fetch_add(1, Relaxed);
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

    /// Asks the kernel whether the thread is runnable. Unlike its CPU time, that does not depend on
    /// how many threads share the core. Without `/proc`, every slow turn counts as blocking.
    fn sample_workload(&self) -> Workload {
        let stat = self.stat_path.lock().ok().and_then(|path| fs::read_to_string(&*path).ok());
        let fields = stat.as_deref().and_then(|stat| stat.rsplit_once(") "));
        let is_runnable = fields.is_some_and(|(_, fields)| fields.starts_with('R'));
        if is_runnable { Workload::Computing } else { Workload::Blocking }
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
    let mut samples = Vec::new();
    while !runtime.is_stopping() {
        samples.resize(runtime.used_monitor_count.load(Relaxed), Sample::default());
        let mut is_active = false;
        for (index, sample) in samples.iter_mut().enumerate() {
            is_active |= check_worker(runtime, index, sample)?;
        }
        if !is_active && try_fall_asleep(runtime, &samples)? {
            thread::park();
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
}

/// Returns whether the worker needs another check after one period.
fn check_worker(
    runtime: &Arc<Runtime>,
    index: usize,
    sample: &mut Sample,
) -> Result<bool, Stopped> {
    let monitor = &runtime.monitors[index];
    let slice_number = monitor.slice_number.load(Relaxed);
    if slice_number != sample.slice_number {
        *sample = Sample { slice_number, period_count: 0 };
        return Ok(true);
    }
    if slice_number.is_multiple_of(2) || sample.period_count == OVERDUE_PERIOD_COUNT {
        return Ok(false);
    }
    sample.period_count += 1;
    let workload = match sample.period_count {
        1 => Some(monitor.sample_workload()),
        OVERDUE_PERIOD_COUNT => None,
        _ => return Ok(true),
    };
    let mut state = runtime.lock_state()?;
    if monitor.slice_number.load(Relaxed) == slice_number {
        monitor.request_yield();
        match workload {
            Some(workload) => state.scheduler.handle_stall(index, workload),
            None => state.scheduler.handle_overdue(index),
        }
        runtime.wake_workers(&mut state);
        runtime.interrupt_poll(&mut state);
    }
    Ok(true)
}

/// Asks the next slice to wake the watchdog, unless one has begun since `samples` were taken.
fn try_fall_asleep(runtime: &Runtime, samples: &[Sample]) -> Result<bool, Stopped> {
    let mut state = runtime.lock_state()?;
    state.is_watchdog_asleep = samples.len() == runtime.used_monitor_count.load(Relaxed)
        && (samples.iter().zip(&runtime.monitors))
            .all(|(sample, monitor)| sample.slice_number == monitor.slice_number.load(Relaxed));
    Ok(state.is_watchdog_asleep)
}
