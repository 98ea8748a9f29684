//! The pickler asks for the persistent id of every number and string. A PyO3 method takes longer to
//! say no than `pickle` takes to write one, so a bare C function answers for the built-in types.

#![allow(unsafe_code)]

use std::ptr;

use pyo3::ffi;
use pyo3::prelude::*;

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
        let built_in_types = [
            &raw mut ffi::PyLong_Type,
            &raw mut ffi::PyUnicode_Type,
            &raw mut ffi::PyTuple_Type,
            &raw mut ffi::PyList_Type,
            &raw mut ffi::PyDict_Type,
            &raw mut ffi::PyBool_Type,
        ];
        let value_type = ffi::Py_TYPE(value);
        let is_number =
            value_type == &raw mut ffi::PyFloat_Type && !ffi::PyFloat_AsDouble(value).is_nan();
        if is_number || built_in_types.contains(&value_type) || value == ffi::Py_None() {
            ffi::Py_NewRef(ffi::Py_None())
        } else {
            ffi::PyObject_CallFunctionObjArgs(function, value, ptr::null_mut::<ffi::PyObject>())
        }
    }
}
