//! The pickler asks for the persistent id of every number and string. A PyO3 method takes longer to
//! say no than `pickle` takes to write one, so a bare C function answers for the built-in types.

#![allow(unsafe_code)]

use std::collections::HashSet;
use std::ptr;
use std::sync::{PoisonError, RwLock};

use pyo3::ffi;
use pyo3::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashSet};

static GLOBAL_CONTAINERS: RwLock<FxHashSet<usize>> =
    RwLock::new(HashSet::with_hasher(FxBuildHasher));

/// A save refers to these built-in containers by their paths. The caller keeps them alive.
#[pyfunction]
pub fn add_global_containers(addresses: Vec<usize>) {
    GLOBAL_CONTAINERS.write().unwrap_or_else(PoisonError::into_inner).extend(addresses);
}

#[inline]
pub fn is_global_container(address: usize) -> bool {
    GLOBAL_CONTAINERS.read().unwrap_or_else(PoisonError::into_inner).contains(&address)
}

/// Returns a function of one argument: `None` for a plain built-in value, else `function`'s result.
pub fn add_type_filter<'py>(function: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    static mut DEFINITION: ffi::PyMethodDef = ffi::PyMethodDef {
        ml_name: c"persistent_id".as_ptr(),
        ml_meth: ffi::PyMethodDefPointer { PyCFunction: call_unless_built_in },
        ml_flags: ffi::METH_O,
        ml_doc: ptr::null(),
    };
    // SAFETY: Python only reads the definition, which is static, and returns a new reference.
    unsafe {
        let filter = ffi::PyCFunction_New(&raw mut DEFINITION, function.as_ptr());
        Bound::from_owned_ptr_or_err(function.py(), filter)
    }
}

unsafe extern "C" fn call_unless_built_in(
    function: *mut ffi::PyObject,
    value: *mut ffi::PyObject,
) -> *mut ffi::PyObject {
    // SAFETY: Python calls it while attached, with two live objects, and takes a new reference.
    unsafe {
        let built_in_types =
            [&raw mut ffi::PyLong_Type, &raw mut ffi::PyUnicode_Type, &raw mut ffi::PyBool_Type];
        let value_type = ffi::Py_TYPE(value);
        let container_types =
            [&raw mut ffi::PyTuple_Type, &raw mut ffi::PyList_Type, &raw mut ffi::PyDict_Type];
        let is_container =
            container_types.contains(&value_type) && !is_global_container(value.addr());
        let is_number =
            value_type == &raw mut ffi::PyFloat_Type && !ffi::PyFloat_AsDouble(value).is_nan();
        if is_number
            || is_container
            || built_in_types.contains(&value_type)
            || value == ffi::Py_None()
        {
            ffi::Py_NewRef(ffi::Py_None())
        } else {
            ffi::PyObject_CallFunctionObjArgs(function, value, ptr::null_mut::<ffi::PyObject>())
        }
    }
}
