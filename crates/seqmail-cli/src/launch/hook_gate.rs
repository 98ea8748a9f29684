//! Lets a checkpoint hold the hooks' threads at their calls, so that it stores the result files
//! between two writes.
//!
//! During a hold, no call of a hook starts or returns. The hooks therefore neither send nor
//! acknowledge anything that follows a write which the stored files lack. A driver is a process, so
//! the gate is global.
//!
//! A stop signal starts a hold too. A scheduler sends it also to the hooks' child processes, whose
//! errors or partial outputs must not become input.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use nix::unistd::{Pid, gettid};

/// Holds the hooks until it is dropped. Holds may overlap.
#[must_use]
pub struct HookHold(());

struct GateState {
    hold_count: usize,
    hold_start_time: Option<Instant>,
    max_hold_time: Duration,
    /// The start of a stop signal's hold, which `hold_count` includes.
    signal_time: Option<Instant>,
    /// The `THREAD_ID` of each thread that has run a hook or made a call, and whether it is in a
    /// hook's code. A pool's idle thread is.
    threads: Vec<(Weak<Pid>, bool)>,
}

/// Sets the current thread's state at its end, also after a panic.
struct ThreadScope {
    final_state: ThreadState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ThreadState {
    /// In the code of a hook, or of a thread that it has started.
    Running,
    InCall,
    /// In the driver's code, which calls the hooks.
    BetweenHooks,
}

static STATE: Mutex<GateState> = Mutex::new(GateState {
    hold_count: 0,
    hold_start_time: None,
    max_hold_time: Duration::ZERO,
    signal_time: None,
    threads: Vec::new(),
});
static RELEASE: Condvar = Condvar::new();
/// `lock_state` turns it into a hold.
static HAS_NEW_SIGNAL: AtomicBool = AtomicBool::new(false);

thread_local! {
    static THREAD_ID: Arc<Pid> = Arc::new(gettid());
    static THREAD_STATE: Cell<ThreadState> = const { Cell::new(ThreadState::Running) };
}

impl HookHold {
    pub fn start() -> Self {
        lock_state().start_hold();
        Self(())
    }

    /// Returns the time since the start of the first of the overlapping holds.
    pub fn measure_duration(&self) -> Duration {
        lock_state().measure_hold_time()
    }

    /// Whether a thread that has run a hook or made a call has yet to reach its next call.
    pub fn has_running_thread(&self) -> bool {
        lock_state().threads.iter().any(|(id, is_running)| *is_running && id.strong_count() > 0)
    }

    /// Returns the threads that cannot return to a hook's code during the hold.
    pub fn list_held_threads(&self) -> Vec<Pid> {
        let state = lock_state();
        let threads = state.threads.iter().filter(|(_, is_running)| !is_running);
        threads.filter_map(|(id, _)| id.upgrade().as_deref().copied()).collect()
    }
}

impl Drop for HookHold {
    fn drop(&mut self) {
        lock_state().end_hold();
    }
}

/// Async-signal-safe.
pub fn report_stop_signal() {
    HAS_NEW_SIGNAL.store(true, Ordering::SeqCst);
}

/// Ends a signal's hold that has lasted for `timeout`, if `is_ignored` says that no stop follows it.
pub fn end_signal_hold(timeout: Duration, is_ignored: impl FnOnce() -> bool) {
    let is_overdue = lock_state().signal_time.is_some_and(|time| time.elapsed() >= timeout);
    if is_overdue && is_ignored() {
        let mut state = lock_state();
        state.signal_time = None;
        state.end_hold();
    }
}

/// Runs a hook, or a function that a hook has passed to a call.
pub fn run_hook<T>(hook: impl FnOnce() -> T) -> T {
    let final_state = if is_in_call() { ThreadState::InCall } else { ThreadState::BetweenHooks };
    let _scope = ThreadScope::enter(ThreadState::Running, final_state);
    hook()
}

/// Runs a hook's call. The caller must have no lock that another call needs.
pub fn run_call<T>(call: impl FnOnce() -> T) -> T {
    if THREAD_STATE.get() != ThreadState::Running {
        return call();
    }
    let _scope = ThreadScope::enter(ThreadState::InCall, ThreadState::Running);
    call()
}

/// For a thread of the driver that uses the run's clients. It is never held, or taken for a hook's.
pub fn exempt_current_thread() {
    THREAD_STATE.set(ThreadState::InCall);
}

/// Whether the current thread runs the code of a call, and not a function that a hook has passed to it.
pub fn is_in_call() -> bool {
    THREAD_STATE.get() == ThreadState::InCall
}

/// For a check of the hooks' progress: adds the longest hold so far, in which they could make none.
pub fn extend_timeout(timeout: Duration) -> Duration {
    timeout.saturating_add(lock_state().measure_max_hold_time())
}

impl GateState {
    fn start_hold(&mut self) {
        self.hold_count += 1;
        self.hold_start_time.get_or_insert_with(Instant::now);
    }

    fn end_hold(&mut self) {
        self.hold_count -= 1;
        if self.hold_count == 0 {
            self.max_hold_time = self.measure_max_hold_time();
            self.hold_start_time = None;
        }
        RELEASE.notify_all();
    }

    fn update_thread(&mut self, id: &Weak<Pid>, is_running: bool) {
        self.threads.retain(|(other, _)| other.strong_count() > 0 && !other.ptr_eq(id));
        self.threads.push((id.clone(), is_running));
    }

    fn measure_max_hold_time(&self) -> Duration {
        self.max_hold_time.max(self.measure_hold_time())
    }

    fn measure_hold_time(&self) -> Duration {
        self.hold_start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }
}

impl ThreadScope {
    fn enter(state: ThreadState, final_state: ThreadState) -> Self {
        set_thread_state(state, true);
        Self { final_state }
    }
}

impl Drop for ThreadScope {
    fn drop(&mut self) {
        // A hook's failure must reach the driver, unless a signal may have caused it.
        set_thread_state(self.final_state, self.final_state == ThreadState::Running);
    }
}

fn set_thread_state(next: ThreadState, should_wait: bool) {
    // A call from a thread-local value's destructor may find none.
    let id = THREAD_ID.try_with(Arc::downgrade).unwrap_or_default();
    seqmail::receive_pending_signals();
    let mut state = lock_state();
    state.update_thread(&id, false);
    let wait = RELEASE.wait_while(state, |state| {
        should_wait && state.hold_count > 0 || state.signal_time.is_some()
    });
    let mut state = wait.unwrap_or_else(PoisonError::into_inner);
    if next == ThreadState::Running {
        state.update_thread(&id, true);
    }
    THREAD_STATE.set(next);
}

fn lock_state() -> MutexGuard<'static, GateState> {
    let mut state = STATE.lock().unwrap_or_else(PoisonError::into_inner);
    if HAS_NEW_SIGNAL.swap(false, Ordering::SeqCst) && state.signal_time.is_none() {
        state.signal_time = Some(Instant::now());
        state.start_hold();
    }
    state
}
