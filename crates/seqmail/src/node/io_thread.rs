//! A thread for I/O alone, for applications whose handlers share a global lock.
//!
//! The wait for such a lock is not bounded, so the thread that polls must not run turns.

use std::sync::Arc;

use super::runtime::{Runtime, Stopped};

pub(super) fn run_io_thread(runtime: &Arc<Runtime>) -> Result<(), Stopped> {
    let mut io = runtime.io.lock().map_err(|_| Stopped)?;
    let io = io.as_mut().ok_or(Stopped)?;
    let mut state = runtime.lock_state()?;
    loop {
        state = io.run_pass(runtime, state)?;
        if state.must_skip_poll() {
            state.scheduler.dispatch_loop();
            runtime.wake_workers(&mut state);
        }
    }
}
