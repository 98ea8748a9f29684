//! How long a thread has waited for the handlers' global lock, which does not make its actor slow.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

thread_local! {
    static TOTAL_WAIT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static IS_WAITING: RefCell<Option<Arc<AtomicBool>>> = const { RefCell::new(None) };
}

/// Reports that this thread starts the wait that its next [`record_lock_wait`] ends.
pub fn begin_lock_wait() {
    set_waiting(true);
}

/// Reports that this thread has waited for the lock of [`crate::App::declare_global_lock`].
pub fn record_lock_wait(duration: Duration) {
    TOTAL_WAIT.set(TOTAL_WAIT.get() + duration);
    set_waiting(false);
}

/// Sets `flag` during each of the lock waits in `run`.
pub(super) fn publish_lock_waits(flag: &Arc<AtomicBool>, run: impl FnOnce()) {
    IS_WAITING.set(Some(flag.clone()));
    run();
    IS_WAITING.set(None);
}

fn set_waiting(is_waiting: bool) {
    IS_WAITING.with_borrow(|flag| flag.iter().for_each(|flag| flag.store(is_waiting, Relaxed)));
}

/// Returns the sum of this thread's waits.
#[inline]
pub(super) fn get_total_lock_wait() -> Duration {
    TOTAL_WAIT.get()
}
