//! Keeps every running and later turn of this process from taking effect.
//!
//! The core takes these turns for hung ones, which delay no commit and no checkpoint.

use std::mem;
use std::sync::atomic::{AtomicBool, Ordering};

use seqmail_core::turn::TurnBatch;

static IS_HELD: AtomicBool = AtomicBool::new(false);
static HAS_SIGNAL_CHECKS: AtomicBool = AtomicBool::new(false);

/// Holds the turns until the process ends. Async-signal-safe.
#[doc(hidden)]
pub fn hold_turns() {
    IS_HELD.store(true, Ordering::SeqCst);
}

/// From now on, [`receive_pending_signals`] costs two system calls.
#[doc(hidden)]
pub fn enable_signal_checks() {
    HAS_SIGNAL_CHECKS.store(true, Ordering::Relaxed);
}

/// Runs the handlers of the process's pending signals on this thread, after [`enable_signal_checks`].
/// The thread that the kernel has chosen for them may still wait for a core.
#[doc(hidden)]
#[inline]
pub fn receive_pending_signals() {
    if HAS_SIGNAL_CHECKS.load(Ordering::Relaxed) {
        toggle_signal_mask();
    }
}

/// POSIX delivers a pending signal before the call that unblocks it returns.
#[cold]
#[allow(unsafe_code)]
fn toggle_signal_mask() {
    // SAFETY: zero is a valid `sigset_t`, and each pointer is valid or null.
    unsafe {
        let (mut all_signals, mut old_mask) = (mem::zeroed(), mem::zeroed());
        libc::sigfillset(&mut all_signals);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all_signals, &mut old_mask);
        libc::pthread_sigmask(libc::SIG_SETMASK, &old_mask, std::ptr::null_mut());
    }
}

#[inline]
pub(super) fn are_turns_held() -> bool {
    IS_HELD.load(Ordering::SeqCst)
}

/// Empties `batch` without finishing its turns. A drop would run the actors' destructors.
#[cold]
pub(super) fn leak_turns(batch: &mut TurnBatch) {
    mem::forget(mem::take(batch));
}
