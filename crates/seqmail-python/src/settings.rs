//! Runs a turn with the script's and the actor's library settings, whichever thread it is on.
//! `seqmail/_turn_settings.py` is the other half.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::hint::black_box;
use std::sync::{Mutex, PoisonError};

use pyo3::prelude::*;
use pyo3::{ffi, intern};

use crate::interpreter::import_cached;

// These are public since Python 3.7, but not in the stable ABI.
unsafe extern "C" {
    fn PyContext_Copy(context: *mut ffi::PyObject) -> *mut ffi::PyObject;
    fn PyContext_Enter(context: *mut ffi::PyObject) -> c_int;
    fn PyContext_Exit(context: *mut ffi::PyObject) -> c_int;
}

/// Exceeds the `fenv_t` of each architecture.
type FloatEnvironment = [u64; 16];

/// `FE_DFL_ENV` of glibc and musl.
const DEFAULT_FLOAT_ENVIRONMENT: *const FloatEnvironment = std::ptr::without_provenance(usize::MAX);

unsafe extern "C" {
    fn fegetenv(environment: *mut FloatEnvironment) -> c_int;
    fn fesetenv(environment: *const FloatEnvironment) -> c_int;
}

/// The arguments of `set_turn_context`. No Python code may run while it is locked.
static TEMPLATE: Mutex<Option<(Py<PyAny>, bool)>> = Mutex::new(None);

/// Each turn gets a copy of the `contextvars.Context`. Without `needs_hooks`, a turn that leaves
/// its copy unchanged calls no Python code. With `None`, turns use the settings of their thread.
#[pyfunction]
pub fn set_turn_context(context: Option<Py<PyAny>>, needs_hooks: bool) {
    let template = context.map(|context| (context, needs_hooks));
    let _old =
        std::mem::replace(&mut *TEMPLATE.lock().unwrap_or_else(PoisonError::into_inner), template);
}

#[inline]
pub fn run_with_settings<R>(
    py: Python<'_>,
    has_own_settings: bool,
    run: impl FnOnce() -> PyResult<R>,
) -> PyResult<R> {
    let Some((template, needs_hooks)) = get_template(py) else {
        return run();
    };
    let needs_hooks = needs_hooks || has_own_settings;
    let context = EnteredContext::enter_copy(&template)?;
    if needs_hooks {
        import_cached!(py, "seqmail._turn_settings", "apply_settings")?.call0()?;
    }
    let result = run();
    if needs_hooks || context.0.ne(&template).unwrap_or(true) {
        import_cached!(py, "seqmail._turn_settings", "collect_settings")?.call0()?;
    }
    result
}

/// Suspends the settings of the running actor or of the caller. The argument of `run` is false if a
/// library is in a mode that cannot be suspended, so that a replay may give another result.
pub fn run_with_script_settings<R>(
    py: Python<'_>,
    run: impl FnOnce(bool) -> PyResult<R>,
) -> PyResult<R> {
    let (template, needs_hooks) = match get_template(py) {
        Some(template) => template,
        None => {
            (import_cached!(py, "seqmail._turn_settings", "get_script_context")?.call0()?, true)
        }
    };
    let _context = EnteredContext::enter_copy(&template)?;
    if !needs_hooks {
        return run(true);
    }
    let enter = import_cached!(py, "seqmail._turn_settings", "enter_event_settings")?;
    let (exit_stack, is_reproducible): (Bound<'_, PyAny>, bool) = enter.call0()?.extract()?;
    let result = run(is_reproducible);
    exit_stack.call_method0(intern!(py, "close"))?;
    result
}

/// Runs `run` with rounding to nearest and with denormal numbers, whatever the thread has set.
#[inline]
pub fn run_with_default_float_mode<R>(run: impl FnOnce() -> R) -> R {
    let outer = (!has_default_float_mode()).then(|| {
        let mut environment = FloatEnvironment::default();
        // SAFETY: the buffer holds a `fenv_t`, and Rust code assumes the default environment.
        unsafe { (fegetenv(&mut environment), fesetenv(DEFAULT_FLOAT_ENVIRONMENT)) };
        environment
    });
    let result = run();
    if outer.is_some() || !has_default_float_mode() {
        // SAFETY: `fegetenv` has filled the buffer.
        unsafe { fesetenv(outer.as_ref().map_or(DEFAULT_FLOAT_ENVIRONMENT, std::ptr::from_ref)) };
    }
    result
}

/// Tests the mode by its results, because saving and restoring the environment takes 400 ns.
#[inline]
fn has_default_float_mode() -> bool {
    let add = |left: f64, right: f64| black_box(black_box(left) + right).to_bits();
    let (one, denormal) = (1_f64.to_bits(), f64::from_bits(1));
    add(denormal, denormal) == 2
        && add(1.0, 0.25 * f64::EPSILON) == one
        && add(1.0, 0.75 * f64::EPSILON) == one + 1
}

#[inline]
fn get_template(py: Python<'_>) -> Option<(Bound<'_, PyAny>, bool)> {
    let template = TEMPLATE.lock().unwrap_or_else(PoisonError::into_inner);
    template.as_ref().map(|(context, needs_hooks)| (context.bind(py).clone(), *needs_hooks))
}

struct EnteredContext<'py>(Bound<'py, PyAny>);

impl<'py> EnteredContext<'py> {
    #[inline]
    fn enter_copy(template: &Bound<'py, PyAny>) -> PyResult<Self> {
        let py = template.py();
        // SAFETY: the thread is attached, and both functions check the type of their argument.
        unsafe {
            let context = Bound::from_owned_ptr_or_err(py, PyContext_Copy(template.as_ptr()))?;
            match PyContext_Enter(context.as_ptr()) {
                0 => Ok(Self(context)),
                _ => Err(PyErr::fetch(py)),
            }
        }
    }
}

impl Drop for EnteredContext<'_> {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: the thread is attached, and the context is alive.
        if unsafe { PyContext_Exit(self.0.as_ptr()) } != 0 {
            PyErr::fetch(self.0.py()).write_unraisable(self.0.py(), Some(&self.0));
        }
    }
}
