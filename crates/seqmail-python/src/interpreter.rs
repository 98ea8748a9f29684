//! Taking and releasing the interpreter's lock, and calling the package's Python half.

use std::cell::OnceCell;
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyFloat, PyInt};

use crate::allocator::align_new_arrays;
use crate::simulation::check_simulated_failure;
use crate::turn_lock::run_exclusively;

/// Returns the attribute `$name` of the module `$module`, which is imported once.
macro_rules! import_cached {
    ($py:expr, $module:literal, $name:literal) => {{
        static CELL: pyo3::sync::PyOnceLock<pyo3::Py<pyo3::PyAny>> = pyo3::sync::PyOnceLock::new();
        CELL.import($py, $module, $name)
    }};
}
pub(crate) use import_cached;

/// Like `Python::attach`, for a worker thread of the node, which keeps its Python thread state.
/// Creating one for each turn costs microseconds, and would reset `threading.local` values.
/// It also takes the turn lock.
#[inline]
pub fn attach_worker<R>(run: impl FnOnce(Python<'_>) -> R) -> R {
    thread_local!(static RETAINED: OnceCell<RetainedThreadState> = const { OnceCell::new() });
    let align_and_run = |py: Python<'_>| {
        align_new_arrays(py).unwrap_or_else(|error| error.write_unraisable(py, None));
        run(py)
    };
    RETAINED.with(|retained| {
        // Python deletes the state of its own thread before a thread-local's destructor runs.
        if retained.get().is_none() && !has_thread_state() {
            retained.get_or_init(|| Python::attach(|_| RetainedThreadState::new()));
        }
    });
    run_exclusively(|| Python::attach(align_and_run))
}

#[allow(unsafe_code)]
fn has_thread_state() -> bool {
    // SAFETY: it only reads a thread-local value, and needs no lock.
    !unsafe { ffi::PyGILState_GetThisThreadState() }.is_null()
}

/// Runs a blocking client call without the lock. An exception from a signal handler, such as
/// `KeyboardInterrupt`, ends it.
pub fn run_blocking<R: Send>(py: Python<'_>, call: impl FnOnce() -> R + Send) -> PyResult<R> {
    run_blocking_with_check(py, || Ok(()), call)
}

/// Like `run_blocking`. An error from `check`, which is polled, also ends the call.
pub fn run_blocking_with_check<R: Send>(
    py: Python<'_>,
    mut check: impl FnMut() -> PyResult<()> + Send,
    call: impl FnOnce() -> R + Send,
) -> PyResult<R> {
    py.detach(|| {
        let mut check_result = Ok(());
        let mut should_interrupt = || {
            let signal_result = Python::try_attach(|py| py.check_signals()).unwrap_or(Ok(()));
            check_result = signal_result.and_then(|()| check());
            check_result.is_err()
        };
        let value = seqmail::run_interruptibly(&mut should_interrupt, call);
        check_simulated_failure().and(check_result).map(|()| value)
    })
}

/// Fails if `result`, of the user's function `name`, is a coroutine or a generator.
#[inline]
pub fn check_call_result<'py>(
    name: impl IntoPyObject<'py>,
    result: Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    if result.is_none() {
        return Ok(result);
    }
    import_cached!(result.py(), "seqmail._deferred_calls", "check_result")?.call1((name, result))
}

/// Converts the argument `name`, unless that would drop a physical unit.
#[inline]
pub fn extract_plain_number(name: &str, value: &Bound<'_, PyAny>) -> PyResult<f64> {
    if !(value.is_exact_instance_of::<PyFloat>() || value.is_exact_instance_of::<PyInt>()) {
        import_cached!(value.py(), "seqmail._plain_numbers", "check_plain_numbers")?
            .call1((name, value))?;
    }
    value.extract()
}

/// Converts the argument `name`. Infinity becomes a duration that never passes.
pub fn convert_seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    const MAX_SECONDS: f64 = 1e11;
    if seconds >= 0.0 {
        Ok(Duration::from_micros((seconds.min(MAX_SECONDS) * 1e6).round() as u64))
    } else {
        Err(PyValueError::new_err(format!("{name} must be at least 0 seconds, not {seconds}")))
    }
}

/// One more use of the thread's Python state, until the thread exits.
struct RetainedThreadState(ffi::PyGILState_STATE);

#[allow(unsafe_code)]
impl RetainedThreadState {
    /// The thread must be attached, so that the lock's state does not change here or in `drop`.
    fn new() -> Self {
        // SAFETY: the interpreter is running, because the thread is attached.
        Self(unsafe { ffi::PyGILState_Ensure() })
    }
}

#[allow(unsafe_code)]
impl Drop for RetainedThreadState {
    fn drop(&mut self) {
        // SAFETY: it matches the call in `new`, on the same thread and attached as then.
        Python::try_attach(|_| unsafe { ffi::PyGILState_Release(self.0) });
    }
}
