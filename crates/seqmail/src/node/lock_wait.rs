//! How long a thread has waited for the handlers' global lock, which does not make its actor slow.

use std::cell::Cell;
use std::time::Duration;

thread_local! {
    static TOTAL_WAIT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Reports that this thread has waited for the lock of [`crate::App::declare_global_lock`].
pub fn record_lock_wait(duration: Duration) {
    TOTAL_WAIT.set(TOTAL_WAIT.get() + duration);
}

/// Returns the sum of this thread's waits.
#[inline]
pub(super) fn get_total_lock_wait() -> Duration {
    TOTAL_WAIT.get()
}
