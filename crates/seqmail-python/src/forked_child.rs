//! Ends a forked child when it leaves the handler or hook that has forked it. It would otherwise go
//! on as a second copy of the node or the driver, with the same files.

use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering};

use pyo3::prelude::*;

use crate::interpreter::import_cached;

/// Returns the result of `call` only in the process that has started it.
#[inline]
pub fn call_in_parent<T>(py: Python<'_>, call: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(register_fork_handler);
    let depth = FORK_DEPTH.load(Ordering::Relaxed);
    let result = call();
    if FORK_DEPTH.load(Ordering::Relaxed) != depth {
        let exit_child = import_cached!(py, "seqmail._process", "exit_forked_child");
        let _ = exit_child.and_then(|exit_child| exit_child.call1((result.err(),)));
        std::process::abort();
    }
    result
}

static FORK_DEPTH: AtomicU32 = AtomicU32::new(0);

#[allow(unsafe_code)]
fn register_fork_handler() {
    extern "C" fn count_fork() {
        FORK_DEPTH.fetch_add(1, Ordering::Relaxed);
    }
    // SAFETY: the handler is async-signal-safe.
    let code = unsafe { libc::pthread_atfork(None, None, Some(count_fork)) };
    assert_eq!(code, 0, "pthread_atfork fails only without memory");
}
