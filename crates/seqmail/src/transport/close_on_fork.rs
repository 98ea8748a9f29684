//! Descriptors that a forked child does not keep.
//!
//! `O_CLOEXEC` does not help a child that never calls `exec`, such as a worker of Python's
//! `multiprocessing`. Its copies would keep the node's port, connections and lock after the node
//! has closed them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

/// In a forked child, the descriptor refers to `/dev/null`, so its owner can still be dropped.
pub struct CloseOnFork<T: AsRawFd>(Option<T>);

impl<T: AsRawFd> CloseOnFork<T> {
    /// No thread forks during `open`, so it must not block.
    pub fn open(open: impl FnOnce() -> io::Result<T>) -> io::Result<Self> {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(install_fork_handlers);
        let mut descriptors = lock_descriptors();
        let owner = open()?;
        descriptors.insert(owner.as_raw_fd());
        Ok(Self(Some(owner)))
    }
}

impl<T: AsRawFd> Deref for CloseOnFork<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("only `drop` takes the owner")
    }
}

impl<T: AsRawFd> DerefMut for CloseOnFork<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect("only `drop` takes the owner")
    }
}

impl<T: AsRawFd> Drop for CloseOnFork<T> {
    fn drop(&mut self) {
        let mut descriptors = lock_descriptors();
        descriptors.remove(&self.as_raw_fd());
        // Under the lock, or a child could inherit it unlisted.
        self.0 = None;
    }
}

type Descriptors = MutexGuard<'static, BTreeSet<RawFd>>;

thread_local! {
    /// The lock, while this thread forks.
    static FORK_GUARD: Cell<Option<Descriptors>> = const { Cell::new(None) };
}

/// Each listed descriptor stays open while the result is held.
pub(super) fn lock_descriptors() -> Descriptors {
    static DESCRIPTORS: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

#[allow(unsafe_code)]
fn install_fork_handlers() {
    extern "C" fn prepare_fork() {
        // A thread that forks in a destructor of its thread-local values gets no protection.
        let _ = FORK_GUARD.try_with(|guard| guard.set(Some(lock_descriptors())));
    }
    extern "C" fn resume_parent() {
        let _ = FORK_GUARD.try_with(Cell::take);
    }
    extern "C" fn start_child() {
        let Ok(Some(descriptors)) = FORK_GUARD.try_with(Cell::take) else { return };
        // SAFETY: the calls are async-signal-safe, and each listed descriptor stays open.
        unsafe {
            let null = libc::open(c"/dev/null".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC);
            for descriptor in descriptors.iter() {
                libc::dup3(null, *descriptor, libc::O_CLOEXEC);
            }
            libc::close(null);
        }
    }
    // SAFETY: the child's handler does not allocate, and releases only the lock that it holds.
    let result =
        unsafe { libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(start_child)) };
    assert_eq!(result, 0, "pthread_atfork fails only without memory");
}
