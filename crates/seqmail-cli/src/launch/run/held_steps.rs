//! Decides at which calls of the hooks the held steps of a continued run are released.
//!
//! Each `on_continue` of the chain has a *held part*, up to the first wait, request, `release_steps`
//! or return of its own thread. After it, the run's own hook releases the steps. An earlier run's hook does so only if
//! it needs them: for a new message, or for a wait that the checkpoint does not satisfy.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use seqmail::StepCounts;

use super::{ReplayStall, Run};
use crate::launch::hook_gate::extend_timeout;

/// The driver's side of the hold. `hook_index` is 0 for `on_start`, and counts the continuations.
/// Each method may be called when the steps are not held.
pub trait StepGate: Send + Sync {
    /// `is_repeated` says that input of this hook or a later one has been accepted.
    fn start_held_part(&self, hook_index: usize, is_repeated: bool) -> Result<()>;

    /// Waits until the messages of that part, and all that they cause, are handled.
    fn end_held_part(&self, hook_index: usize) -> Result<()>;

    /// Waits until each message is handled or waits for the held steps.
    fn wait_for_messages(&self) -> Result<()>;

    /// Releases the steps, which must then end before the next hook starts.
    fn release_until_next_hook(&self, hook_index: usize) -> Result<()>;

    fn release_steps(&self) -> Result<()>;

    /// Call at the end of a pause at `limits` that has ended the held part. It lets the retries that the
    /// pause has kept held run before the steps.
    fn release_paused_retries(&self, limits: &StepCounts) -> Result<()>;

    /// Returns how many messages the hooks can receive in total, unless the steps are released.
    fn get_output_count(&self) -> u64;
}

pub(super) struct HeldSteps {
    gate: Arc<dyn StepGate>,
    /// The hook that is in its held part, and whether it is the run's own.
    held_hook: Option<(usize, bool)>,
}

/// A wait of another thread than the hook's, within a held part.
#[derive(Default)]
pub(super) struct HeldWait {
    stall: ReplayStall,
    /// Whether the messages have been handled since its start.
    is_drained: bool,
}

/// Measures for how long a thread of the hook has been waiting for room, or for a message to be accepted.
#[derive(Default)]
pub struct SendWait {
    start_times: Mutex<Vec<Instant>>,
}

impl HeldSteps {
    fn get_held_gate(&self) -> Option<Arc<dyn StepGate>> {
        self.held_hook.map(|_| self.gate.clone())
    }
}

impl SendWait {
    pub fn has_lasted(&self, duration: Duration) -> bool {
        self.lock_start_times().iter().any(|time| time.elapsed() >= duration)
    }

    pub(super) fn measure_call<T>(&self, call: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        self.lock_start_times().push(start_time);
        let result = call();
        let mut start_times = self.lock_start_times();
        let index = start_times.iter().position(|time| *time == start_time);
        start_times.swap_remove(index.expect("this call has added it"));
        result
    }

    fn lock_start_times(&self) -> MutexGuard<'_, Vec<Instant>> {
        self.start_times.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Run {
    /// Ends the held part, on the hook's thread. Call before each wait, also one that is skipped.
    pub(in crate::launch) fn end_held_part(&self) -> Result<()> {
        self.shared.recorder.record_wait();
        if self.shared.recorder.is_hook_thread()
            && let Some(HeldSteps { gate, held_hook }) = &mut *self.lock_held_steps()
            && let Some((hook_index, is_own_hook)) = *held_hook
        {
            // Other threads' messages follow the held part.
            let mut input = self.lock_input();
            input.flush_sends()?;
            // Otherwise an earlier driver has passed this point.
            if input.skip_counts.is_empty() {
                gate.end_held_part(hook_index)?;
            }
            if is_own_hook {
                gate.release_steps()?;
            } else {
                input.pending_release = Some((gate.clone(), hook_index));
            }
            *held_hook = None;
        }
        Ok(())
    }

    /// Call while the call `name` waits. Fails the launch if that seems to need the held steps, because
    /// the hook's thread may wait for this one.
    pub(super) fn check_held_wait(&self, name: &str, wait: &mut HeldWait) -> Result<()> {
        let Some(gate) = self.find_held_gate() else { return Ok(()) };
        let timeout = self.config.get_launch_settings().client_timeout.0;
        if wait.stall.measure_idle_time(Some(wait.is_drained.into())) < extend_timeout(timeout / 2)
        {
            return Ok(());
        } else if !std::mem::replace(&mut wait.is_drained, true) {
            return gate.wait_for_messages();
        }
        Err(self.shared.fail_launch(format!(
            "another thread of on_continue has been in {name} for launch.client_timeout \
             ({timeout:?}), while the steps are held until the hook's own thread returns, waits or \
             calls run.release_steps(). Call that after the messages that must precede every step, \
             and start the thread then"
        )))
    }

    /// Returns the gate within a held part, unless another thread is using it.
    pub(super) fn find_held_gate(&self) -> Option<Arc<dyn StepGate>> {
        self.shared.held_steps.try_lock().ok()?.as_ref()?.get_held_gate()
    }

    /// Like `find_held_gate`, for the hook's own thread.
    pub(super) fn get_held_gate(&self) -> Option<Arc<dyn StepGate>> {
        self.lock_held_steps().as_ref().and_then(HeldSteps::get_held_gate)
    }

    pub(in crate::launch) fn get_send_wait(&self) -> Arc<SendWait> {
        self.shared.send_wait.clone()
    }

    /// Call before the hooks.
    pub(in crate::launch) fn set_step_gate(&self, gate: Arc<dyn StepGate>) {
        self.lock_input().pending_release = Some((gate.clone(), 0));
        *self.lock_held_steps() = Some(HeldSteps { gate, held_hook: None });
    }

    /// Call before each `on_continue`.
    pub(in crate::launch) fn start_held_part(
        &self,
        hook_index: usize,
        is_own_hook: bool,
    ) -> Result<()> {
        if let Some(HeldSteps { gate, held_hook }) = &mut *self.lock_held_steps() {
            let mut input = self.lock_input();
            input.flush_sends()?;
            input.pending_release = None;
            gate.start_held_part(hook_index, !input.skip_counts.is_empty())?;
            *held_hook = Some((hook_index, is_own_hook));
        }
        Ok(())
    }

    /// Call when the hook waits for a message after it has received `received_count`.
    pub(super) fn release_for_output(&self, received_count: u64) -> Result<()> {
        let mut input = self.lock_input();
        match &input.pending_release {
            Some((gate, _)) if received_count >= gate.get_output_count() => {
                input.release_for_earlier_hook()
            }
            _ => Ok(()),
        }
    }

    fn lock_held_steps(&self) -> MutexGuard<'_, Option<HeldSteps>> {
        self.shared.held_steps.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
