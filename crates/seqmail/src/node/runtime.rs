//! What the threads of one node share, and how they start and stop.

use std::io;
use std::num::NonZeroUsize;
use std::os::fd::OwnedFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use rustix::io::{read, retry_on_intr};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use seqmail_core::node::Node as Core;
use seqmail_core::time::{self, Now};
use seqmail_core::turn::{Application, get_panic_message};

use super::NodeError;
use super::io_pass::Io;
use super::lending::{LoanJob, Loans};
use super::loan_queue::LoanQueue;
use super::pool::{IDLE_TIMEOUT, WorkerPool};
use super::scheduler::{MAX_WORKER_COUNT, Scheduler};
use super::turn_markers::TurnMarkers;
use super::unchecked_turns::UncheckedTurns;
use super::watchdog::{WatchdogState, WorkerMonitor};
use super::worker::run_worker;
use crate::App;
use crate::context::{to_microseconds, to_wall_time};
use crate::thread_failure::report_thread_failure;

/// Handler code may be written for a main thread's 8 MiB, and Python's checks of a cached function
/// more than double the stack of its recursion. Unused pages take no memory.
const STACK_BYTES: usize = 32 << 20;

const SPAWN_RETRY_DELAY: Duration = Duration::from_millis(20);

/// A delay of zero disarms a `timerfd`.
const MIN_TIMER_DELAY: Duration = Duration::from_nanos(1);

pub(super) struct Runtime {
    pub application: Arc<Application>,
    pub clock: Clock,
    /// Held for one I/O pass. Its holder may wait for `state`, so a holder of `state` may only try
    /// to lock it. `None` after the stop.
    pub io: Mutex<Option<Io>>,
    /// Indexed by worker.
    pub monitors: Box<[WorkerMonitor]>,
    pub markers: TurnMarkers,
    pub loan_queue: Arc<LoanQueue<LoanJob>>,
    /// The monitors that have ever had a worker. Changes only while `state` is locked.
    pub used_monitor_count: AtomicUsize,
    /// A task has no thread, because none could start. Changes only while `state` is locked.
    pub is_worker_missing: AtomicBool,
    /// The I/O passes so far.
    pub pass_count: AtomicU64,
    /// A `timerfd`, because setting it wakes no thread.
    watchdog_timer: OwnedFd,
    /// Never held during a wait for sockets, TLS or a handler.
    state: Mutex<State>,
    /// Indexed by worker.
    unpark_signals: Box<[Condvar]>,
    poll_waker: Arc<mio::Waker>,
    is_stopping: AtomicBool,
    error: Mutex<Option<NodeError>>,
}

pub(super) struct State {
    pub core: Core,
    pub scheduler: Scheduler,
    pub unchecked_turns: UncheckedTurns,
    pool: WorkerPool,
    spawn_failure_time: Option<Instant>,
    /// Whether a thread may be waiting in a poll, and so does not see changes to `core`.
    pub is_poll_blocking: bool,
    pub loans: Loans,
    pub watchdog: WatchdogState,
}

pub(super) type StateGuard<'a> = MutexGuard<'a, State>;

/// The thread must end: the node is stopping, or does not need it.
pub(super) struct Stopped;

#[derive(Clone, Copy)]
pub(super) struct Clock {
    origin: Instant,
}

impl Runtime {
    pub fn new(
        mut core: Core,
        application: Arc<Application>,
        io: Io,
        markers: TurnMarkers,
        clock: Clock,
        app: &App,
    ) -> io::Result<Self> {
        core.enable_prompt_saves();
        let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let scheduler = if app.has_global_lock {
            Scheduler::with_global_lock()
        } else {
            Scheduler::new(core_count)
        };
        let pool = WorkerPool::default();
        let state = State {
            core,
            scheduler,
            unchecked_turns: UncheckedTurns::new(app.turn_check.clone()),
            pool,
            spawn_failure_time: None,
            is_poll_blocking: false,
            loans: Loans::default(),
            watchdog: WatchdogState::Awake,
        };
        Ok(Self {
            application,
            clock,
            poll_waker: io.get_waker(),
            io: Mutex::new(Some(io)),
            monitors: (0..MAX_WORKER_COUNT).map(WorkerMonitor::new).collect(),
            markers,
            loan_queue: state.loans.queue.clone(),
            used_monitor_count: AtomicUsize::new(0),
            is_worker_missing: AtomicBool::new(false),
            pass_count: AtomicU64::new(0),
            watchdog_timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            state: Mutex::new(state),
            unpark_signals: (0..MAX_WORKER_COUNT).map(|_| Condvar::new()).collect(),
            is_stopping: AtomicBool::new(false),
            error: Mutex::new(None),
        })
    }

    /// Fails after a panic under the lock, which may have left the core inconsistent.
    #[inline]
    pub fn lock_state(&self) -> Result<StateGuard<'_>, Stopped> {
        self.state.lock().ok().filter(|_| !self.is_stopping()).ok_or(Stopped)
    }

    /// Parks worker `index` until a task is dispatched. Fails after `IDLE_TIMEOUT` without one, except for
    /// the last worker, so that turns still run while no thread can start.
    pub fn wait_for_task<'a>(
        &self,
        index: usize,
        mut state: StateGuard<'a>,
    ) -> Result<StateGuard<'a>, Stopped> {
        state.pool.park_worker(index);
        let is_parked = |state: &mut State| state.pool.is_parked(index) && !self.is_stopping();
        let (mut state, _) = self.unpark_signals[index]
            .wait_timeout_while(state, IDLE_TIMEOUT, is_parked)
            .map_err(|_| Stopped)?;
        if state.pool.is_parked(index) && state.pool.get_thread_count() == 1 {
            state.pool.unpark_worker();
        }
        if state.pool.is_parked(index) || self.is_stopping() {
            state.pool.remove_worker(index);
            return Err(Stopped);
        }
        Ok(state)
    }

    #[inline]
    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Acquire)
    }

    /// Makes the polling thread, if any, start another I/O pass.
    pub fn interrupt_poll(&self, state: &mut State) {
        if std::mem::take(&mut state.is_poll_blocking) {
            self.wake_poll();
        }
    }

    /// Ends the current poll, or the next one.
    pub fn wake_poll(&self) {
        if let Err(source) = self.poll_waker.wake() {
            self.fail(NodeError::Network(source));
        }
    }

    /// Gives each dispatched task a thread. Call it after anything that can dispatch one.
    pub fn wake_workers(self: &Arc<Self>, state: &mut State) {
        while state.pool.get_awake_count() < state.scheduler.get_busy_count() {
            if let Some(index) = state.pool.unpark_worker() {
                self.unpark_signals[index].notify_one();
            } else if !self.try_add_worker(state) {
                return self.request_worker_retry(state);
            }
        }
    }

    /// The watchdog calls it until every task has a thread.
    pub fn retry_missing_workers(self: &Arc<Self>) -> Result<(), Stopped> {
        if self.is_worker_missing.load(Ordering::Relaxed) {
            let mut state = self.lock_state()?;
            self.is_worker_missing.store(false, Ordering::Relaxed);
            self.wake_workers(&mut state);
        }
        Ok(())
    }

    fn try_add_worker(self: &Arc<Self>, state: &mut State) -> bool {
        if state.spawn_failure_time.is_none_or(|time| time.elapsed() >= SPAWN_RETRY_DELAY) {
            let result = self.spawn_worker(state).inspect_err(report_thread_failure);
            state.spawn_failure_time = result.is_err().then(Instant::now);
        }
        state.spawn_failure_time.is_none()
    }

    #[cold]
    fn request_worker_retry(&self, state: &mut State) {
        self.is_worker_missing.store(true, Ordering::Relaxed);
        if std::mem::replace(&mut state.watchdog, WatchdogState::Awake) != WatchdogState::Awake {
            self.set_watchdog_timer(Some(MIN_TIMER_DELAY));
        }
    }

    pub fn spawn_worker(self: &Arc<Self>, state: &mut State) -> io::Result<()> {
        let index = state.pool.add_worker();
        self.spawn_thread("seqmail-worker", move |runtime| run_worker(runtime, index))
            .inspect_err(|_| state.pool.remove_worker(index))?;
        self.used_monitor_count.fetch_max(index + 1, Ordering::Relaxed);
        Ok(())
    }

    /// Starts a thread whose panic stops the node.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &'static str,
        body: impl FnOnce(&Arc<Self>) -> Result<(), Stopped> + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let runtime = self.clone();
        thread::Builder::new().name(name.to_owned()).stack_size(STACK_BYTES).spawn(move || {
            if let Err(panic) = catch_unwind(AssertUnwindSafe(|| body(&runtime))) {
                runtime.fail(NodeError::Panicked(get_panic_message(&*panic).to_owned()));
            }
        })
    }

    /// Stops the node. The first error is the one that `Node::wait` returns.
    pub fn fail(&self, error: NodeError) -> Stopped {
        tracing::error!("{error}");
        self.error.lock().unwrap_or_else(PoisonError::into_inner).get_or_insert(error);
        self.request_stop();
        Stopped
    }

    pub fn request_stop(&self) {
        self.is_stopping.store(true, Ordering::Release);
        self.set_watchdog_timer(Some(MIN_TIMER_DELAY));
    }

    /// Replaces the timer's expiry. `None` disarms it.
    pub fn set_watchdog_timer(&self, delay: Option<Duration>) {
        let set_timer = |delay: Duration| {
            let it_value = delay.try_into().expect("the watchdog's delay fits a timespec");
            let value = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.watchdog_timer, TimerfdTimerFlags::empty(), &value)
                .expect("timerfd_settime fails only for invalid arguments");
        };
        set_timer(delay.unwrap_or_default());
        // That may have replaced the expiry that a concurrent `request_stop` had set.
        if self.is_stopping() {
            set_timer(MIN_TIMER_DELAY);
        }
    }

    pub fn wait_for_watchdog_timer(&self) -> Result<(), Stopped> {
        retry_on_intr(|| read(&self.watchdog_timer, &mut [0; 8]))
            .map(drop)
            .map_err(|error| self.fail(NodeError::Network(error.into())))
    }

    /// Ends the threads that are not in a handler, and releases the port and the data directory.
    /// The others end when their handlers return, without touching the core.
    pub fn shut_down(&self) {
        self.is_stopping.store(true, Ordering::Release);
        // Taking the lock orders the flag before any later wait on a condition variable.
        drop(self.state.lock());
        self.unpark_signals.iter().for_each(Condvar::notify_one);
        self.loan_queue.close();
        self.monitors.iter().for_each(WorkerMonitor::request_yield);
        self.markers.end_all_turns();
        // If the wake-up fails, the poll still ends at the core's next deadline.
        let _ = self.poll_waker.wake();
        drop(self.io.lock().unwrap_or_else(PoisonError::into_inner).take());
    }

    /// Returns the error that stopped the node.
    pub fn take_result(&self) -> Result<(), NodeError> {
        match self.error.lock().unwrap_or_else(PoisonError::into_inner).take() {
            Some(error) => Err(error),
            // The thread that poisoned the lock has not finished unwinding.
            None if self.state.is_poisoned() || self.io.is_poisoned() => {
                Err(NodeError::Panicked("see the panic message on standard error".to_owned()))
            }
            None => Ok(()),
        }
    }
}

impl State {
    #[inline]
    pub fn can_start_turn(&self) -> bool {
        (self.core.has_ready_turn() || self.loans.has_offered_job() || self.is_turn_check_due())
            && self.scheduler.allows_loop_turns()
    }

    /// Whether a ready turn would wait for the polling thread.
    #[inline]
    pub fn must_skip_poll(&self) -> bool {
        self.can_start_turn() && !self.scheduler.has_loop_without_io()
    }
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    /// Read it with the state locked, so that the core never sees time go back.
    pub fn get_now(self) -> Now {
        loop {
            let now =
                Now { monotonic: self.get_monotonic(), wall: to_wall_time(SystemTime::now()) };
            // A preemption between the two readings would look like a jump of the wall clock.
            if self.get_monotonic() - now.monotonic < Duration::from_millis(1) {
                return now;
            }
        }
    }

    pub fn get_monotonic(self) -> time::Instant {
        time::Instant(to_microseconds(self.origin.elapsed()))
    }
}
