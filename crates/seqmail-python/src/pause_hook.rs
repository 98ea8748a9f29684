//! Makes another thread call `pause_turn` before its next Python statement, and reads its CPU time.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{mem, process, ptr};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::interpreter::import_cached;
use crate::turn_lock::pause_turn;

type TraceFunction = extern "C" fn(*mut c_void, *mut c_void, c_int, *mut c_void) -> c_int;

/// It must not outlive the thread's Python state.
pub struct PauseHook {
    thread_state: usize,
    /// As `threading.get_ident` returns it.
    thread_id: libc::pthread_t,
    process_id: u32,
    is_installed: AtomicBool,
}

impl PauseHook {
    pub fn new(_: Python<'_>) -> Self {
        // SAFETY: the thread is attached.
        let (state, thread_id) = unsafe { (ffi::PyThreadState_Get(), libc::pthread_self()) };
        Self {
            thread_state: state.expose_provenance(),
            thread_id,
            process_id: process::id(),
            is_installed: AtomicBool::new(false),
        }
    }

    #[inline]
    pub fn is_installed(&self) -> bool {
        self.is_installed.load(Ordering::Relaxed)
    }

    /// Returns false if the thread runs no Python function.
    pub fn install(&self, py: Python<'_>) -> bool {
        self.is_installed.store(true, Ordering::Relaxed);
        if py.version_info() < (3, 12) {
            self.trace_opcodes(py);
            return self.set_trace_function(py, Some(handle_trace_event));
        }
        import_cached!(py, "seqmail._pause_hook", "monitor_thread")
            .and_then(|monitor| monitor.call1((self.thread_id,))?.is_truthy())
            .unwrap_or(false)
    }

    /// Call it on the hook's thread. Returns whether it was installed by this process.
    pub fn remove(&self, py: Python<'_>) -> bool {
        if !self.is_installed.swap(false, Ordering::Relaxed) {
            return false;
        }
        if py.version_info() < (3, 12) {
            self.set_trace_function(py, None);
        } else if let Ok(release) = import_cached!(py, "seqmail._pause_hook", "release_thread") {
            // A failure leaves a callback that does nothing.
            let _ = release.call1((self.thread_id,));
        }
        self.process_id == process::id()
    }

    /// A loop of one instruction, such as `while True: pass`, has no other event. Any other frame
    /// runs only after a call or a return, which is one.
    fn trace_opcodes(&self, py: Python<'_>) {
        let state = ptr::with_exposed_provenance_mut(self.thread_state);
        // SAFETY: the thread state is alive, this thread is attached, and the reference is new.
        let frame =
            unsafe { Bound::from_owned_ptr_or_opt(py, ffi::PyThreadState_GetFrame(state).cast()) };
        // A failure leaves the other events.
        let _ = frame.map(|frame| frame.setattr("f_trace_opcodes", true));
    }

    /// Python 3.11 has no `sys.monitoring`, and only this function for another thread.
    fn set_trace_function(&self, _: Python<'_>, function: Option<TraceFunction>) -> bool {
        type SetTrace = extern "C" fn(*mut c_void, Option<TraceFunction>, *mut c_void) -> c_int;
        // SAFETY: that is its signature in Python 3.11. The thread state is alive, and this thread
        // is attached.
        let set_trace: Option<SetTrace> = unsafe {
            mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"_PyEval_SetTrace".as_ptr()))
        };
        let state = ptr::with_exposed_provenance_mut(self.thread_state);
        set_trace.is_some_and(|set_trace| set_trace(state, function, ptr::null_mut()) == 0)
    }
}

extern "C" fn handle_trace_event(
    _: *mut c_void,
    _: *mut c_void,
    _: c_int,
    _: *mut c_void,
) -> c_int {
    Python::attach(|py| pause_turn(py, &PyTuple::empty(py)));
    0
}

pub struct CpuClock(libc::clockid_t);

impl CpuClock {
    pub fn of_current_thread() -> Self {
        let mut clock = 0;
        // SAFETY: the pointer is valid, and the call cannot fail for the calling thread.
        unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
        Self(clock)
    }

    /// Returns `None` once the thread has exited.
    pub fn read(&self) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is valid.
        let is_read = unsafe { libc::clock_gettime(self.0, &mut time) } == 0;
        is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}
