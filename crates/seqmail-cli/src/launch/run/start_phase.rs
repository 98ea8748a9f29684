//! Keeps a snapshot from preceding the start of a component that is not connected to the first one.
//!
//! The input hook is *starting* the model until one of its threads waits or reads, or until it returns
//! or streams input. No cut shows that another component follows, so a snapshot waits for that point.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};
use std::thread::{self, ThreadId};
use std::time::Instant;

use anyhow::Result;
use seqmail::PauseWait;

use super::step_waits::WATCH_INTERVAL;
use super::{Run, poll_until};

/// More messages to one recipient are a stream, and not its start and its parameters.
pub(super) const MAX_START_MESSAGE_COUNT: u64 = 16;

#[derive(Default)]
pub struct StartPhase {
    /// Whether any thread has waited. It may need the steps, and the others may wait for it.
    pub has_waited: AtomicBool,
    has_hook_thread_waited: AtomicBool,
    /// The other threads that have waited before the hook's own.
    waited_threads: Mutex<HashSet<ThreadId>>,
    /// It is set once the phase has ended and its messages are accepted.
    pub is_accepted: AtomicBool,
}

impl StartPhase {
    pub fn record_wait(&self, is_hook_thread: impl FnOnce() -> bool) {
        self.has_waited.store(true, Ordering::Relaxed);
        if self.follows_wait() {
            return;
        }
        match is_hook_thread() {
            true => self.has_hook_thread_waited.store(true, Ordering::Relaxed),
            false => drop(self.lock_waited_threads().insert(thread::current().id())),
        }
    }

    /// Whether the current thread or the hook's own has waited.
    pub fn follows_wait(&self) -> bool {
        self.has_hook_thread_waited.load(Ordering::Relaxed)
            || self.lock_waited_threads().contains(&thread::current().id())
    }

    fn lock_waited_threads(&self) -> MutexGuard<'_, HashSet<ThreadId>> {
        self.waited_threads.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Run {
    /// Whether the hook has started the model, and those messages are accepted. It never blocks.
    pub(in crate::launch) fn has_started_model(&self) -> bool {
        match self.shared.input.try_lock() {
            // The hook gets the error too.
            Ok(mut input) => drop(input.poll_sends()),
            Err(TryLockError::Poisoned(_)) => return true,
            Err(TryLockError::WouldBlock) => {}
        }
        self.shared.recorder.start_phase.is_accepted.load(Ordering::Relaxed)
    }

    /// Call when the steps are at the goal of `wait`. The hook may be waiting for them in a way that it
    /// has not told, so this has a timeout.
    pub(in crate::launch) fn wait_for_model_start(&self, mut wait: PauseWait) -> Result<()> {
        let (start_time, phase) = (Instant::now(), &self.shared.recorder.start_phase);
        poll_until(|| {
            // Input that waits for the steps is a stream, however few its messages are.
            if start_time.elapsed() >= WATCH_INTERVAL
                && self.shared.find_blocked_input(&mut wait)?.is_some()
            {
                phase.is_accepted.store(true, Ordering::Relaxed);
            }
            Ok(self.has_started_model() || start_time.elapsed() >= self.get_stall_timeout())
        })?;
        if !phase.is_accepted.swap(true, Ordering::Relaxed) {
            tracing::warn!(
                "the steps have waited for launch.client_timeout, and the input hook has neither \
                 returned nor called the run; the snapshot lacks any actors that it starts later"
            );
        }
        Ok(())
    }
}
