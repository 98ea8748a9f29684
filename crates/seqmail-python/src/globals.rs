//! Fails a turn that has changed a global. `seqmail/_global_watch.py` is the other half.

use std::ffi::{c_int, c_void};
use std::sync::{Mutex, PoisonError};
use std::{mem, slice};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use seqmail::ActorId;

use crate::address::Address;
use crate::budget::Budget;
use crate::interpreter::import_cached;

/// The containers that are compared after every turn. The interpreter's lock orders its uses.
static TURN_WATCH: Mutex<Option<TurnWatch>> = Mutex::new(None);

struct TurnWatch {
    containers: Vec<(Py<PyAny>, ffi::traverseproc)>,
    addresses: Vec<usize>,
    /// Keeps `addresses` unique.
    _references: Py<PyTuple>,
}

/// Each tier has its own budget, so that large globals do not delay the check of small ones.
#[inline]
pub fn check_globals(py: Python<'_>, actor: ActorId) -> PyResult<()> {
    static BUDGETS: [Budget; 4] =
        [Budget::new(100), Budget::new(500), Budget::new(1000), Budget::new(1000)];
    let first_tier = usize::from(!has_changed_references(py));
    let now = Budget::read_clock();
    BUDGETS.iter().enumerate().skip(first_tier).try_for_each(|(tier, budget)| {
        budget.run_if_due(py, now, || {
            let check = import_cached!(py, "seqmail._global_watch", "check_globals")?;
            check.call1((Address(actor), tier)).map(drop)
        })
    })
}

pub fn check_all_globals() -> Result<(), String> {
    Python::attach(|py| {
        let check = import_cached!(py, "seqmail._global_watch", "check_all_globals");
        check.and_then(|check| check.call0()).map(drop).map_err(|error| error.to_string())
    })
}

/// Tier 0 is checked after each turn after which `gc.get_referents(*containers)` is not `references`.
#[pyfunction]
#[allow(unsafe_code)]
pub fn watch_references(containers: Vec<Bound<'_, PyAny>>, references: Bound<'_, PyTuple>) {
    let containers = containers.into_iter().filter_map(|container| {
        // SAFETY: the type is alive, and this slot holds a `traverseproc` or null.
        let traverse: Option<ffi::traverseproc> = unsafe {
            mem::transmute(ffi::PyType_GetSlot(container.get_type_ptr(), ffi::Py_tp_traverse))
        };
        Some((container.unbind(), traverse?))
    });
    let watch = TurnWatch {
        containers: containers.collect(),
        addresses: references.iter().map(|reference| reference.as_ptr().addr()).collect(),
        _references: references.unbind(),
    };
    // Dropping the old one can run finalizers, so that follows the unlock.
    let _old = TURN_WATCH.lock().unwrap_or_else(PoisonError::into_inner).replace(watch);
}

#[inline]
#[allow(unsafe_code)]
fn has_changed_references(_: Python<'_>) -> bool {
    unsafe extern "C" fn compare_next(object: *mut ffi::PyObject, expected: *mut c_void) -> c_int {
        // SAFETY: it is the iterator below.
        let expected = unsafe { &mut *expected.cast::<slice::Iter<'_, usize>>() };
        c_int::from(expected.next() != Some(&object.addr()))
    }
    let watch = TURN_WATCH.lock().unwrap_or_else(PoisonError::into_inner);
    let Some(TurnWatch { containers, addresses, .. }) = &*watch else { return false };
    let mut expected = addresses.iter();
    // SAFETY: the thread is attached, each container is alive, and a traversal runs no Python code.
    let has_difference = containers.iter().any(|(container, traverse)| unsafe {
        traverse(container.as_ptr(), compare_next, (&raw mut expected).cast()) != 0
    });
    has_difference || expected.next().is_some()
}

/// A repeated turn may find the global already changed, so the actor fails as it did before.
pub fn raise_earlier_error(py: Python<'_>, actor: ActorId) -> PyResult<()> {
    let raise = import_cached!(py, "seqmail._global_watch", "raise_earlier_error")?;
    raise.call1((Address(actor),)).map(drop)
}
