//! Tells whether any of many globals may have changed, without running Python code.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::hash::BuildHasher;
use std::ops::Range;
use std::{mem, ptr, slice};

use crc_fast::crc32_iscsi;
use numpy::{PyUntypedArray, PyUntypedArrayMethods};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use rustc_hash::FxBuildHasher;

use crate::array::{self, Array};
use crate::write_protection::{
    Protection, get_inner_pages, get_write_count, has_fault_handler, protect_pages,
};

/// The whole pages of a smaller array are not worth two memory mappings.
pub const MIN_PROTECTED_BYTES: usize = 16 << 10;

/// A snapshot of which objects `containers` refer to, and of the memory of `arrays`.
#[pyclass(module = "seqmail._native", frozen)]
pub struct ChangeDetector {
    containers: Vec<Container>,
    references: Vec<Py<PyAny>>,
    arrays: Vec<ArraySnapshot>,
    /// `None` if no pages are protected.
    write_count: Option<u64>,
    /// Whether it precedes the first turn, before which no pages can be protected.
    is_provisional: bool,
}

struct Container {
    object: Py<PyAny>,
    /// The traversal of a `dict` omits string keys, and on Python 3.13 some values.
    is_dictionary: bool,
    traverse: Option<ffi::traverseproc>,
}

struct ArraySnapshot {
    /// It is dropped first, while the memory is still the array's.
    protection: Option<Protection>,
    array: Py<PyUntypedArray>,
    layout_hash: u64,
    /// The memory before and after the protected pages, each with its checksum.
    unprotected: [(Range<usize>, u32); 2],
}

#[pymethods]
impl ChangeDetector {
    #[new]
    fn new(py: Python<'_>, containers: Vec<Bound<'_, PyAny>>, arrays: Vec<Array<'_>>) -> Self {
        unsafe extern "C" fn add_reference(object: *mut ffi::PyObject, list: *mut c_void) -> c_int {
            // SAFETY: it is the vector below. The thread is attached, and the object is alive.
            unsafe {
                let object = Bound::from_borrowed_ptr(Python::assume_attached(), object);
                (*list.cast::<Vec<Py<PyAny>>>()).push(object.unbind());
            }
            0
        }
        let containers: Vec<_> = containers.into_iter().map(Container::new).collect();
        let mut references = Vec::<Py<PyAny>>::new();
        for container in &containers {
            // SAFETY: the argument is what `add_reference` expects.
            unsafe { container.visit_references(py, add_reference, (&raw mut references).cast()) };
        }
        let write_count = get_write_count();
        let arrays: Vec<_> = arrays.into_iter().map(ArraySnapshot::new).collect();
        let has_protection = arrays.iter().any(|array| array.protection.is_some());
        Self {
            containers,
            references,
            write_count: has_protection.then_some(write_count),
            is_provisional: !arrays.is_empty() && !has_fault_handler(),
            arrays,
        }
    }

    /// It is true after any change, and can also be true without one.
    #[inline]
    pub fn has_changed(&self, py: Python<'_>) -> bool {
        self.is_provisional
            || self.write_count.is_some_and(|count| count != get_write_count())
            || self.has_changed_references(py)
            || self.arrays.iter().any(|array| array.has_changed(py))
    }
}

impl ChangeDetector {
    #[inline]
    fn has_changed_references(&self, py: Python<'_>) -> bool {
        unsafe extern "C" fn compare_next(object: *mut ffi::PyObject, rest: *mut c_void) -> c_int {
            // SAFETY: it is the iterator below.
            let expected = unsafe { &mut *rest.cast::<slice::Iter<'_, Py<PyAny>>>() };
            c_int::from(expected.next().map(Py::as_ptr) != Some(object))
        }
        let mut expected = self.references.iter();
        // SAFETY: the argument is what `compare_next` expects.
        let has_difference = self.containers.iter().any(|container| unsafe {
            container.visit_references(py, compare_next, (&raw mut expected).cast())
        });
        has_difference || expected.next().is_some()
    }
}

impl Container {
    fn new(object: Bound<'_, PyAny>) -> Self {
        // SAFETY: the type is alive, and this slot holds a `traverseproc` or null.
        let traverse: Option<ffi::traverseproc> = unsafe {
            mem::transmute(ffi::PyType_GetSlot(object.get_type_ptr(), ffi::Py_tp_traverse))
        };
        Self {
            is_dictionary: object.is_instance_of::<PyDict>(),
            traverse: traverse.filter(|_| !object.is_exact_instance_of::<PyDict>()),
            object: object.unbind(),
        }
    }

    /// Returns whether `visit` has ended it with a result other than 0. It runs no Python code.
    ///
    /// # Safety
    /// `visit` must accept `argument`.
    #[inline]
    unsafe fn visit_references(
        &self,
        _: Python<'_>,
        visit: ffi::visitproc,
        argument: *mut c_void,
    ) -> bool {
        let object = self.object.as_ptr();
        let (mut position, mut key, mut value) = (0, ptr::null_mut(), ptr::null_mut());
        // SAFETY: the thread is attached, and the container is alive.
        unsafe {
            while self.is_dictionary
                && ffi::PyDict_Next(object, &mut position, &mut key, &mut value) != 0
            {
                if visit(key, argument) != 0 || visit(value, argument) != 0 {
                    return true;
                }
            }
            // The container itself separates its references from those of the next one.
            self.traverse.is_some_and(|traverse| traverse(object, visit, argument) != 0)
                || visit(object, argument) != 0
        }
    }
}

impl ArraySnapshot {
    fn new(array: Array<'_>) -> Self {
        let extent = array::get_extent(&array);
        let pages = get_inner_pages(&extent);
        let protection =
            (pages.len() >= MIN_PROTECTED_BYTES).then(|| protect_pages(&pages)).flatten();
        let pages = if protection.is_some() { pages } else { extent.end..extent.end };
        let unprotected = [extent.start..pages.start, pages.end..extent.end].map(|range| {
            // SAFETY: the range is inside the live array.
            (range.clone(), crc32_iscsi(unsafe { array::get_memory(range) }))
        });
        Self { protection, layout_hash: hash_layout(&array), array: array.unbind(), unprotected }
    }

    #[inline]
    fn has_changed(&self, py: Python<'_>) -> bool {
        hash_layout(self.array.bind(py)) != self.layout_hash
            || self.unprotected.iter().any(|(range, checksum)| {
                // SAFETY: the array is alive and has the same extent, which contains the range.
                !range.is_empty()
                    && crc32_iscsi(unsafe { array::get_memory(range.clone()) }) != *checksum
            })
    }
}

#[inline]
fn hash_layout(array: &Array<'_>) -> u64 {
    let dtype = array.dtype().as_ptr();
    FxBuildHasher.hash_one((array::get_address(array), dtype, array.shape(), array.strides()))
}
