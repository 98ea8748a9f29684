//! Tells whether any of many globals may have changed, without running Python code.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::hash::BuildHasher;
use std::ops::Range;
use std::{mem, slice};

use crc_fast::crc32_iscsi;
use numpy::{PyUntypedArray, PyUntypedArrayMethods};
use pyo3::ffi;
use pyo3::prelude::*;
use rustc_hash::FxBuildHasher;

use crate::array::{self, Array};
use crate::interpreter::import_cached;
use crate::write_protection::{get_inner_pages, get_write_count, has_fault_handler, protect_pages};

/// The whole pages of a smaller array are not worth two memory mappings.
pub const MIN_PROTECTED_BYTES: usize = 16 << 10;

/// A snapshot of which objects `containers` refer to, and of the memory of `arrays`.
#[pyclass(module = "seqmail._native", frozen)]
pub struct ChangeDetector {
    containers: Vec<(Py<PyAny>, ffi::traverseproc)>,
    references: Vec<Py<PyAny>>,
    arrays: Vec<ArraySnapshot>,
    /// `None` if no pages are protected.
    write_count: Option<u64>,
    /// Whether it precedes the first turn, before which no pages can be protected.
    is_provisional: bool,
}

struct ArraySnapshot {
    array: Py<PyUntypedArray>,
    layout_hash: u64,
    /// The memory before and after the protected pages, each with its checksum.
    unprotected: [(Range<usize>, u32); 2],
}

#[pymethods]
impl ChangeDetector {
    #[new]
    fn new(py: Python<'_>, containers: Vec<Py<PyAny>>, arrays: Vec<Array<'_>>) -> PyResult<Self> {
        let arguments = pyo3::types::PyTuple::new(py, &containers)?;
        let references = import_cached!(py, "gc", "get_referents")?.call1(arguments)?.extract()?;
        let containers = containers.into_iter().filter_map(|container| {
            // SAFETY: the type is alive, and this slot holds a `traverseproc` or null.
            let traverse: Option<ffi::traverseproc> = unsafe {
                let container_type = container.bind(py).get_type_ptr();
                mem::transmute(ffi::PyType_GetSlot(container_type, ffi::Py_tp_traverse))
            };
            Some((container, traverse?))
        });
        let write_count = get_write_count();
        let arrays: Vec<_> = arrays.into_iter().map(ArraySnapshot::new).collect();
        let has_protection =
            arrays.iter().any(|array| array.unprotected[0].0.end < array.unprotected[1].0.start);
        Ok(Self {
            containers: containers.collect(),
            references,
            arrays,
            write_count: has_protection.then_some(write_count),
            is_provisional: !has_fault_handler(),
        })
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
    fn has_changed_references(&self, _: Python<'_>) -> bool {
        unsafe extern "C" fn compare_next(object: *mut ffi::PyObject, rest: *mut c_void) -> c_int {
            // SAFETY: it is the iterator below.
            let expected = unsafe { &mut *rest.cast::<slice::Iter<'_, Py<PyAny>>>() };
            c_int::from(expected.next().map(Py::as_ptr) != Some(object))
        }
        let mut expected = self.references.iter();
        // SAFETY: the thread is attached, each container is alive, and a traversal runs no Python code.
        let has_difference = self.containers.iter().any(|(container, traverse)| unsafe {
            traverse(container.as_ptr(), compare_next, (&raw mut expected).cast()) != 0
        });
        has_difference || expected.next().is_some()
    }
}

impl ArraySnapshot {
    fn new(array: Array<'_>) -> Self {
        let extent = array::get_extent(&array);
        let pages = Some(get_inner_pages(&extent))
            .filter(|pages| pages.len() >= MIN_PROTECTED_BYTES && protect_pages(pages))
            .unwrap_or(extent.end..extent.end);
        let unprotected = [extent.start..pages.start, pages.end..extent.end].map(|range| {
            // SAFETY: the range is inside the live array.
            (range.clone(), crc32_iscsi(unsafe { array::get_memory(range) }))
        });
        Self { layout_hash: hash_layout(&array), array: array.unbind(), unprotected }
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
