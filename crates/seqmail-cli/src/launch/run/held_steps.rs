//! Decides at which call of the hooks the held steps of a continued run are released.

use std::collections::HashSet;
use std::mem;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use seqmail::ActorId;

use super::Run;
use super::recorder::check_not_skippable;

/// The driver's side of the hold. Each method may be called when the steps are not held.
pub trait StepGate: Send + Sync {
    /// The hook of an earlier run has passed the end of its accepted input, and needs steps.
    fn release_for_earlier_input(&self) -> Result<()>;

    /// If any driver has made that call, lets those steps end, and holds the later ones.
    fn hold_after_earlier_input(&self) -> Result<()>;

    /// Releases the steps once the input to `recipients`, and all that it causes, is handled.
    fn release_after_messages(&self, recipients: &HashSet<ActorId>) -> Result<()>;
}

#[derive(Default)]
pub(super) enum HeldSteps {
    /// The run holds no steps, or `on_continue` has released them.
    #[default]
    None,
    /// The hooks of the earlier runs are being repeated.
    EarlierHooks { gate: Arc<dyn StepGate>, has_new_input: bool, is_released: bool },
    /// `on_continue` has sent to `recipients`.
    OwnHook { gate: Arc<dyn StepGate>, recipients: HashSet<ActorId> },
}

/// Measures for how long the hook has been waiting for one of its messages to be accepted.
#[derive(Default)]
pub struct SendWait {
    start_time: Mutex<Option<Instant>>,
}

impl SendWait {
    pub fn has_lasted(&self, duration: Duration) -> bool {
        self.lock_start_time().is_some_and(|time| time.elapsed() >= duration)
    }

    pub(super) fn measure_call<T>(&self, call: impl FnOnce() -> T) -> T {
        *self.lock_start_time() = Some(Instant::now());
        let result = call();
        *self.lock_start_time() = None;
        result
    }

    fn lock_start_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.start_time.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Run {
    /// For `on_continue`: waits until its messages so far are handled, and lets the steps run. So
    /// those messages precede the same step in every launch. A wait, a request and the end of the
    /// hook do the same. Anywhere else, it has no effect.
    pub fn release_steps(&self) -> Result<()> {
        check_not_skippable()?;
        self.prepare_wait()
    }

    /// Call before each wait, also one that is skipped.
    pub(super) fn prepare_wait(&self) -> Result<()> {
        let mut held_steps = self.lock_held_steps();
        if let HeldSteps::OwnHook { gate, recipients } = &mut *held_steps {
            self.lock_input().flush_sends()?;
            // Input from after this call is queued behind those messages, and may need steps.
            if self.has_earlier_input() {
                recipients.clear();
            }
            gate.release_after_messages(recipients)?;
            *held_steps = HeldSteps::None;
        }
        Ok(())
    }

    pub(in crate::launch) fn get_send_wait(&self) -> Arc<SendWait> {
        self.lock_input().send_wait.clone()
    }

    /// Call before the hooks of the earlier runs.
    pub(in crate::launch) fn set_step_gate(&self, gate: Arc<dyn StepGate>) {
        *self.lock_held_steps() =
            HeldSteps::EarlierHooks { gate, has_new_input: false, is_released: false };
    }

    /// Call before this run's own hook.
    pub(in crate::launch) fn end_earlier_hooks(&self) -> Result<()> {
        let mut held_steps = self.lock_held_steps();
        let HeldSteps::EarlierHooks { gate, has_new_input, .. } = mem::take(&mut *held_steps)
        else {
            return Ok(());
        };
        // Otherwise an earlier driver has passed this point.
        if !self.has_earlier_input() {
            if has_new_input {
                gate.release_for_earlier_input()?;
            }
            self.lock_input().flush_sends()?;
            gate.hold_after_earlier_input()?;
        }
        *held_steps = HeldSteps::OwnHook { gate, recipients: HashSet::new() };
        Ok(())
    }

    pub(super) fn prepare_send(&self, recipient: ActorId) -> Result<()> {
        let is_past_accepted_input = match &mut *self.lock_held_steps() {
            HeldSteps::None => false,
            HeldSteps::EarlierHooks { has_new_input, .. } => {
                *has_new_input |= !self.lock_input().skip_counts.contains_key(&recipient);
                *has_new_input
            }
            HeldSteps::OwnHook { recipients, .. } => {
                recipients.insert(recipient);
                false
            }
        };
        if is_past_accepted_input { self.release_for_earlier_hook() } else { Ok(()) }
    }

    /// Call when a hook needs steps. It has an effect only in the hook of an earlier run, and only
    /// once the accepted input is repeated, so that a hook with other input changes nothing.
    pub(super) fn release_for_earlier_hook(&self) -> Result<()> {
        if let HeldSteps::EarlierHooks { gate, is_released, .. } = &mut *self.lock_held_steps()
            && !*is_released
            && !self.has_earlier_input()
        {
            gate.release_for_earlier_input()?;
            *is_released = true;
        }
        Ok(())
    }

    fn lock_held_steps(&self) -> MutexGuard<'_, HeldSteps> {
        self.shared.held_steps.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
