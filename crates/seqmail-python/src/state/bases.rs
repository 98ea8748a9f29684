//! Describes the `base` of the views in a segment, on whose size SciPy decides whether to copy one.

use numpy::{PyArrayDescrMethods, PyUntypedArrayMethods};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use super::segments::SegmentPlan;
use crate::array::{self, Array};

/// `Base` in `seqmail/_state.py` is the other half.
pub struct Base {
    segment: usize,
    type_code: Option<u8>,
    item_bytes: usize,
    shape: Vec<usize>,
    /// Of the segment, in the base.
    offset: usize,
}

/// Returns the addresses of the array's lowest byte, and of the one after its highest.
#[pyfunction]
pub fn get_array_extent(array: &Array<'_>) -> (usize, usize) {
    let extent = array::get_extent(array);
    (extent.start, extent.end)
}

/// Omits the usual base, which is a vector of the elements of the segment's first view.
/// It runs no Python code.
#[inline]
pub fn describe_bases(py: Python<'_>, objects: &[Py<PyAny>], plan: &SegmentPlan) -> Vec<Base> {
    let (mut bases, mut segment_count) = (Vec::new(), 0);
    for (object, &segment) in objects.iter().zip(&plan.segments) {
        // Segments are numbered in the order of their first objects.
        if segment < segment_count {
            continue;
        }
        segment_count += 1;
        let view = array::cast_plain_array(object.bind(py));
        if let Some(view) = view.filter(|view| !array::owns_memory(view)) {
            bases.extend(describe_base(view, segment, plan));
        }
    }
    bases
}

fn describe_base(view: &Array<'_>, segment: usize, plan: &SegmentPlan) -> Option<Base> {
    let (root, extent) = (array::find_root(view), &plan.extents[segment]);
    let (root_extent, dtype) = (array::get_extent(&root), root.dtype());
    let (item_bytes, view_item_bytes) = (dtype.itemsize(), view.dtype().itemsize());
    let is_dense = root.len() * item_bytes == root_extent.len();
    let is_inside = root_extent.start <= extent.start && extent.end <= root_extent.end;
    let is_usual = root_extent == *extent && root.ndim() == 1 && item_bytes == view_item_bytes;
    if extent.is_empty() || !is_dense || !is_inside || is_usual {
        return None;
    }
    // Every view of the segment has less than half of this many elements. The rest of a larger
    // base, such as a global data set, would only take memory.
    let max_length = 2 * extent.len() / item_bytes.min(view_item_bytes).max(1) + 4;
    let (shape, offset) = match root.len() <= max_length {
        true => (root.shape().to_vec(), extent.start - root_extent.start),
        false => (vec![max_length], 0),
    };
    Some(Base { segment, type_code: array::get_type_code(&dtype), item_bytes, shape, offset })
}

/// Returns a dictionary by segment index.
pub fn convert_bases(py: Python<'_>, bases: Vec<Base>) -> PyResult<Bound<'_, PyAny>> {
    let dictionary = PyDict::new(py);
    for Base { segment, type_code, item_bytes, shape, offset } in bases {
        let dtype = match type_code {
            Some(code) => char::from(code).into_pyobject(py)?.into_any(),
            None => item_bytes.into_pyobject(py)?.into_any(),
        };
        dictionary.set_item(segment, (dtype, PyTuple::new(py, shape)?, offset))?;
    }
    Ok(dictionary.into_any())
}
