//! Keeps `fork` and direct writes apart.
//!
//! open(2) forbids `O_DIRECT` I/O from private memory during a `fork`, and handlers may fork. A
//! shared mapping would not suffice, because long entries are written from the heap without a copy.

use std::cell::Cell;
use std::sync::{Once, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Each direct write holds it shared, and a fork holds it exclusively.
static LOCK: RwLock<()> = RwLock::new(());

thread_local! {
    static FORK_GUARD: Cell<Option<RwLockWriteGuard<'static, ()>>> = const { Cell::new(None) };
}

/// Makes every thread's `fork` wait until the result is dropped.
pub(super) fn exclude_forks() -> RwLockReadGuard<'static, ()> {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(install_fork_handlers);
    LOCK.read().unwrap_or_else(PoisonError::into_inner)
}

#[allow(unsafe_code)]
fn install_fork_handlers() {
    extern "C" fn prepare_fork() {
        let lock_exclusively = || LOCK.write().unwrap_or_else(PoisonError::into_inner);
        // A thread that forks in a destructor of its thread-local values does not wait.
        let _ = FORK_GUARD.try_with(|guard| guard.set(Some(lock_exclusively())));
    }
    extern "C" fn finish_fork() {
        let _ = FORK_GUARD.try_with(Cell::take);
    }
    // SAFETY: the child's handler does not allocate, and releases only the lock that it holds.
    let result =
        unsafe { libc::pthread_atfork(Some(prepare_fork), Some(finish_fork), Some(finish_fork)) };
    assert_eq!(result, 0, "pthread_atfork fails only without memory");
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::CommandExt;
    use std::process::Command;
    use std::thread;

    use super::*;
    use crate::testing::wait_until;

    #[test]
    #[allow(unsafe_code)]
    fn fork_waits_for_a_direct_write() {
        let write_guard = exclude_forks();
        let mut command = Command::new("true");
        // SAFETY: the hook does nothing. It makes `status` call `fork` instead of `posix_spawn`.
        unsafe { command.pre_exec(|| Ok(())) };
        let forking_thread = thread::spawn(move || command.status().unwrap());
        // A waiting writer blocks new readers.
        wait_until("the fork waits for the lock", || LOCK.try_read().err().map(drop));
        assert!(!forking_thread.is_finished());
        drop(write_guard);
        assert!(forking_thread.join().unwrap().success());
    }
}
