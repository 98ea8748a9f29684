//! Lets one thread at a time run actors' code, also while native code releases the interpreter's
//! lock. Libraries keep state in their process during a call, such as liblinear's generator.
//!
//! So that no actor stops the others, a holder loses the lock while it sleeps or waits, and shares
//! it once it is overdue. It then pauses before its next Python statement, never in a native call.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::pause_hook::{CpuClock, PauseHook};

/// A holder that has used no CPU time for this long is blocked. It exceeds the switch interval, at
/// which a thread that waits for the interpreter's lock wakes up.
const POLL_INTERVAL: Duration = Duration::from_micros(500);
/// For so long, other threads may overtake the first waiter, and an overdue holder keeps the lock.
const SLICE_DURATION: Duration = Duration::from_millis(5);
/// A holder that has kept the lock for so long may never end.
const OVERDUE_DURATION: Duration = Duration::from_secs(2);

struct Worker {
    thread: Thread,
    hook: PauseHook,
    clock: CpuClock,
    stat_path: Option<PathBuf>,
    is_overdue: AtomicBool,
}

struct State {
    holder: Option<Arc<Worker>>,
    /// Counts the times that the lock has been taken.
    epoch: u64,
    /// With the start of each one's wait.
    waiters: VecDeque<(Arc<Worker>, Instant)>,
}

/// What the first waiter has seen of the holder.
struct Observation {
    epoch: u64,
    start: Instant,
    /// Its CPU time, and since when that has not changed.
    cpu_time: (Option<Duration>, Instant),
    is_asked_to_pause: bool,
}

thread_local! {
    static WORKER: OnceCell<Arc<Worker>> = const { OnceCell::new() };
    /// Whether the thread is in `run_exclusively`, and not in a wait for the lock.
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
}

/// The thread must have a Python thread state that lasts. Only a nested call may be attached.
#[inline]
pub fn run_exclusively<R>(run: impl FnOnce() -> R) -> R {
    struct Release<'a>(&'a Arc<Worker>);
    impl Drop for Release<'_> {
        fn drop(&mut self) {
            IS_RUNNING.set(false);
            self.0.is_overdue.store(false, Ordering::Relaxed);
            release_lock(self.0);
            if self.0.hook.is_installed() {
                Python::try_attach(|py| self.0.hook.remove(py));
            }
        }
    }
    if IS_RUNNING.get() {
        return run();
    }
    WORKER.with(|worker| {
        let worker = worker.get_or_init(|| Arc::new(Python::attach(Worker::new)));
        acquire_lock(worker, true);
        IS_RUNNING.set(true);
        let _release = Release(worker);
        run()
    })
}

/// The pause hook calls it, on any thread that runs the hooked code.
#[pyfunction]
#[pyo3(signature = (*_arguments))]
pub fn pause_turn(py: Python<'_>, _arguments: &Bound<'_, PyTuple>) {
    if !IS_RUNNING.replace(false) {
        return;
    }
    WORKER.with(|worker| {
        if let Some(worker) = worker.get().filter(|worker| worker.hook.remove(py)) {
            py.detach(|| {
                if worker.is_overdue.load(Ordering::Relaxed) {
                    release_lock(worker);
                }
                acquire_lock(worker, false);
            });
        }
    });
    IS_RUNNING.set(true);
}

impl Worker {
    fn new(py: Python<'_>) -> Self {
        let directory = fs::read_link("/proc/thread-self").ok();
        Self {
            thread: thread::current(),
            hook: PauseHook::new(py),
            clock: CpuClock::of_current_thread(),
            stat_path: directory.map(|directory| Path::new("/proc").join(directory).join("stat")),
            is_overdue: AtomicBool::new(false),
        }
    }

    /// A thread that uses no CPU time may also wait for a core, or for a page in a native call.
    fn is_sleeping(&self, is_overdue: bool) -> bool {
        let stat = self.stat_path.as_ref().and_then(|path| fs::read_to_string(path).ok());
        match stat.as_deref().and_then(|stat| stat.rsplit_once(") ")) {
            Some((_, fields)) => {
                fields.starts_with('S') || (is_overdue && !fields.starts_with('R'))
            }
            None => is_overdue,
        }
    }
}

impl State {
    fn is_held_by(&self, worker: &Arc<Worker>) -> bool {
        self.holder.as_ref().is_some_and(|holder| Arc::ptr_eq(holder, worker))
    }

    fn has_starving_waiter(&self) -> bool {
        self.waiters.front().is_some_and(|(_, start)| start.elapsed() >= SLICE_DURATION)
    }

    fn assign_holder(&mut self, worker: &Arc<Worker>) {
        self.holder = Some(worker.clone());
        self.epoch += 1;
    }
}

#[inline]
fn acquire_lock(worker: &Arc<Worker>, may_overtake: bool) {
    let mut state = lock_state();
    if state.is_held_by(worker) {
        return;
    }
    if state.holder.is_none()
        && (state.waiters.is_empty() || (may_overtake && !state.has_starving_waiter()))
    {
        return state.assign_holder(worker);
    }
    let start_time = Instant::now();
    state.waiters.push_back((worker.clone(), start_time));
    drop(state);
    seqmail::begin_lock_wait();
    wait_for_lock(worker);
    seqmail::record_lock_wait(start_time.elapsed());
}

#[inline]
fn release_lock(worker: &Arc<Worker>) {
    let mut state = lock_state();
    if state.is_held_by(worker) {
        state.holder = None;
        // An overdue waiter leaves the other turns their slice.
        let is_due = |(waiter, _): &&(Arc<Worker>, _)| {
            !waiter.is_overdue.load(Ordering::Relaxed) || state.has_starving_waiter()
        };
        if let Some((waiter, _)) = state.waiters.front().filter(is_due) {
            waiter.thread.unpark();
        }
    }
}

#[cold]
fn wait_for_lock(worker: &Arc<Worker>) {
    let mut observation = None;
    loop {
        let mut state = lock_state();
        if !Arc::ptr_eq(&state.waiters[0].0, worker) {
            drop(state);
            thread::park();
            continue;
        }
        let Some(holder) = state.holder.clone() else {
            state.assign_holder(worker);
            state.waiters.pop_front();
            state.waiters.front().inspect(|(next, _)| next.thread.unpark());
            return;
        };
        let epoch = state.epoch;
        drop(state);
        observation.take_if(|old: &mut Observation| old.epoch != epoch);
        let observation = observation.get_or_insert_with(|| Observation::new(epoch));
        if !observation.try_displace(&holder) {
            thread::park_timeout(POLL_INTERVAL);
        }
    }
}

impl Observation {
    fn new(epoch: u64) -> Self {
        let start = Instant::now();
        Self { epoch, start, cpu_time: (None, start), is_asked_to_pause: false }
    }

    /// Returns whether it has taken the lock from `holder`.
    fn try_displace(&mut self, holder: &Worker) -> bool {
        let was_overdue = holder.is_overdue.load(Ordering::Relaxed);
        let limit = if was_overdue { SLICE_DURATION } else { OVERDUE_DURATION };
        let (is_overdue, cpu_time) = (self.start.elapsed() >= limit, holder.clock.read());
        if cpu_time != self.cpu_time.0 {
            self.cpu_time = (cpu_time, Instant::now());
        }
        let is_blocked =
            self.cpu_time.1.elapsed() >= POLL_INTERVAL && holder.is_sleeping(is_overdue);
        if !is_blocked && (!is_overdue || self.is_asked_to_pause) {
            return false;
        }
        Python::attach(|py| {
            let is_held = |state: &State| state.epoch == self.epoch && state.holder.is_some();
            if !is_held(&lock_state()) {
                return false;
            }
            let is_hooked = holder.hook.install(py);
            // The holder may have run meanwhile. From here it cannot, as this thread is attached.
            let mut state = lock_state();
            if !is_held(&state) {
                return false;
            }
            let is_hooked = is_hooked && holder.hook.is_installed();
            if is_blocked && holder.clock.read() == cpu_time && (is_hooked || is_overdue) {
                state.holder = None;
                return true;
            }
            if is_overdue && is_hooked {
                holder.is_overdue.store(true, Ordering::Relaxed);
                self.is_asked_to_pause = true;
            }
            false
        })
    }
}

/// No Python code may run while it is locked.
#[inline]
fn lock_state() -> MutexGuard<'static, State> {
    static STATE: Mutex<State> =
        Mutex::new(State { holder: None, epoch: 0, waiters: VecDeque::new() });
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}
