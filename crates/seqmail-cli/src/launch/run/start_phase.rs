//! Keeps a snapshot from preceding the start of a component that is not connected to the first one.
//!
//! The input hook is *starting* the model until one of its threads waits or reads, or until it returns
//! or streams input. No cut shows that another component follows, so a snapshot waits for that point.
//! A later start can still miss the snapshot, and a fork with changed parameters then refuses it.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError, TryLockError};
use std::thread::{self, ThreadId};
use std::time::Instant;

use anyhow::Result;
use seqmail::{ActorId, PauseWait};

use super::step_waits::WATCH_INTERVAL;
use super::{Run, poll_until};
use crate::launch::parameters::find_changed_parameter;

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
    /// In a fork, as of the last cut of `check_start`.
    started_actors: Mutex<HashSet<ActorId>>,
    /// In a fork, a parameter that differs from the origin's.
    changed_key: OnceLock<Option<String>>,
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
    fn follows_wait(&self) -> bool {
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

    /// Call before each input message. It fails in a fork if the message may start an actor that the
    /// snapshot has not waited for, since the changed parameters would apply to that from step 0.
    pub(super) fn check_start(&self, recipient: ActorId) -> Result<()> {
        let Some(step) = self.get_fork_step().filter(|step| *step > 0) else { return Ok(()) };
        let (app, phase) = (&self.shared.app, &self.shared.recorder.start_phase);
        let has_steps =
            app.get_group(recipient.group).is_some_and(|it| !it.voter_groups.is_empty());
        if !has_steps || phase.follows_wait() {
            return Ok(());
        }
        let find_key = || find_changed_parameter(self.earlier_configs.last()?, &self.config);
        let Some(key) = phase.changed_key.get_or_init(find_key) else { return Ok(()) };
        if self.lock_input().skip_counts.contains_key(&recipient) {
            return Ok(());
        }
        let mut started_actors =
            phase.started_actors.lock().unwrap_or_else(PoisonError::into_inner);
        if !started_actors.contains(&recipient) {
            started_actors.extend(self.get_live_client().measure_backlog(app)?.started_actors);
        }
        if started_actors.contains(&recipient) {
            return Ok(());
        }
        Err(self.shared.fail_launch(format!(
            "the snapshot of step {step} precedes the start of actor {}, which would have the new \
             application.{key} from step 0. Call run.pause_steps before the hook's first message and \
             run.release_steps after its last start, and run the origin again",
            app.format_address(recipient)
        )))
    }
}
