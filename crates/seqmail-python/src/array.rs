//! Direct access to the memory of NumPy arrays and scalars.

#![allow(unsafe_code)]

use std::ops::Range;
use std::{ptr, slice};

use numpy::npyffi::{self, NPY_TYPES, NpyTypes, PY_ARRAY_API, PyArrayObject_fields};
use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

pub type Array<'py> = Bound<'py, PyUntypedArray>;

/// Returns `object` if its type is `numpy.ndarray` itself, and not a subclass.
#[inline]
pub fn cast_plain_array<'a, 'py>(object: &'a Bound<'py, PyAny>) -> Option<&'a Array<'py>> {
    // SAFETY: the thread is attached, and the cast follows a check of the type.
    unsafe {
        let array_type = npyffi::get_type_object(object.py(), NpyTypes::PyArray_Type);
        (object.get_type_ptr() == array_type).then(|| object.cast_unchecked())
    }
}

/// Returns a new C-contiguous array whose bytes are the concatenation of `parts`.
///
/// # Panics
///
/// If `dtype` holds objects, or `parts` do not fill the array exactly.
pub fn concatenate_bytes<'a, 'py>(
    dtype: &Bound<'py, PyArrayDescr>,
    shape: &[usize],
    parts: impl IntoIterator<Item = &'a [u8]>,
) -> PyResult<Array<'py>> {
    assert!(!dtype.has_object());
    let py = dtype.py();
    // SAFETY: NumPy takes the reference to the dtype, and only reads the shape, whose elements it
    // checks. The new array owns `get_byte_count` bytes, and the copies stay within them.
    unsafe {
        let pointer = PY_ARRAY_API.PyArray_NewFromDescr(
            py,
            npyffi::get_type_object(py, NpyTypes::PyArray_Type),
            dtype.clone().into_dtype_ptr(),
            shape.len() as i32,
            shape.as_ptr().cast_mut().cast(),
            ptr::null_mut(),
            ptr::null_mut(),
            0,
            ptr::null_mut(),
        );
        let array: Array<'py> = Bound::from_owned_ptr_or_err(py, pointer)?.cast_into_unchecked();
        let (data, byte_count) = (get_fields(&array).data.cast::<u8>(), get_byte_count(&array));
        let end = parts.into_iter().fold(0, |offset, part| {
            assert!(part.len() <= byte_count - offset);
            ptr::copy_nonoverlapping(part.as_ptr(), data.add(offset), part.len());
            offset + part.len()
        });
        assert_eq!(end, byte_count);
        Ok(array)
    }
}

/// Returns a view of `owner`, for the dtypes that `numpy.ndarray` does not take with a buffer.
/// `axes` has the length and the stride of each.
#[pyfunction]
pub fn create_view<'py>(
    owner: &Array<'py>,
    dtype: Bound<'py, PyArrayDescr>,
    offset: usize,
    axes: Vec<(isize, isize)>,
    is_writeable: bool,
) -> PyResult<Array<'py>> {
    let (py, owner_extent) = (owner.py(), get_extent(owner));
    let (mut shape, mut strides): (Vec<_>, Vec<_>) = axes.into_iter().unzip();
    // SAFETY: NumPy takes the references to the dtype and to the base, which keeps the memory
    // alive. It reads no element, and a view that exceeds that memory is not returned.
    let view: Array<'py> = unsafe {
        let pointer = PY_ARRAY_API.PyArray_NewFromDescr(
            py,
            npyffi::get_type_object(py, NpyTypes::PyArray_Type),
            dtype.into_dtype_ptr(),
            shape.len() as i32,
            shape.as_mut_ptr(),
            strides.as_mut_ptr(),
            get_fields(owner).data.wrapping_add(offset).cast(),
            if is_writeable { npyffi::NPY_ARRAY_WRITEABLE } else { 0 },
            ptr::null_mut(),
        );
        let view = Bound::from_owned_ptr_or_err(py, pointer)?;
        if PY_ARRAY_API.PyArray_SetBaseObject(py, pointer.cast(), owner.clone().into_ptr()) != 0 {
            return Err(PyErr::fetch(py));
        }
        view.cast_into_unchecked()
    };
    let extent = get_extent(&view);
    if !extent.is_empty() && (extent.start < owner_extent.start || extent.end > owner_extent.end) {
        return Err(PyValueError::new_err(format!(
            "the view at offset {offset} exceeds its owner"
        )));
    }
    Ok(view)
}

/// Calls `read` with the bytes of a C-contiguous array. `read` must not run Python code.
#[inline]
pub fn read_contiguous<R>(array: &Array<'_>, read: impl FnOnce(&[u8]) -> R) -> R {
    assert!(array.is_c_contiguous());
    // SAFETY: the extent of a contiguous array is its own memory, which `array` keeps alive.
    read(unsafe { get_memory(get_extent(array)) })
}

/// # Safety
///
/// `extent` must lie in live buffers, and no Python code may run while the result is in use.
#[inline]
pub unsafe fn get_memory<'a>(extent: Range<usize>) -> &'a [u8] {
    if extent.is_empty() {
        return &[];
    }
    // SAFETY: the caller's promise.
    unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(extent.start), extent.len()) }
}

/// # Safety
///
/// As for `get_memory`. The buffers must also be writeable, and no other slice may overlap them.
#[inline]
pub unsafe fn get_memory_mut<'a>(extent: Range<usize>) -> &'a mut [u8] {
    if extent.is_empty() {
        return &mut [];
    }
    let start = ptr::with_exposed_provenance_mut(extent.start);
    // SAFETY: the caller's promise.
    unsafe { slice::from_raw_parts_mut(start, extent.len()) }
}

/// Returns the addresses from the array's lowest byte to its highest, for any strides.
#[inline]
pub fn get_extent(array: &Array<'_>) -> Range<usize> {
    let address = get_address(array);
    if array.is_empty() {
        return address..address;
    }
    let (mut start, mut end) = (address, address + array.dtype().itemsize());
    for (length, stride) in array.shape().iter().zip(array.strides()) {
        let distance = (length - 1) * stride.unsigned_abs();
        if *stride < 0 { start -= distance } else { end += distance }
    }
    start..end
}

#[inline]
pub fn get_address(array: &Array<'_>) -> usize {
    get_fields(array).data.expose_provenance()
}

#[inline]
pub fn is_writeable(array: &Array<'_>) -> bool {
    get_fields(array).flags & npyffi::NPY_ARRAY_WRITEABLE != 0
}

#[inline]
pub fn owns_memory(array: &Array<'_>) -> bool {
    get_fields(array).flags & npyffi::NPY_ARRAY_OWNDATA != 0
}

/// Returns the last array in the chain of `base` attributes.
#[inline]
pub fn find_root<'py>(array: &Array<'py>) -> Array<'py> {
    // SAFETY: `base` is null or a live object.
    let base = unsafe { Bound::from_borrowed_ptr_or_opt(array.py(), get_fields(array).base) };
    match base.and_then(|base| base.cast_into::<PyUntypedArray>().ok()) {
        Some(base) => find_root(&base),
        None => array.clone(),
    }
}

/// Returns the character that `numpy.dtype` turns into this very numeric dtype, if there is one.
#[inline]
pub fn get_type_code(dtype: &Bound<'_, PyArrayDescr>) -> Option<u8> {
    let (py, number) = (dtype.py(), dtype.num());
    if number > NPY_TYPES::NPY_CLONGDOUBLE as i32 && number != NPY_TYPES::NPY_HALF as i32 {
        return None;
    }
    // SAFETY: the number is that of a built-in type, and the call returns a new reference.
    let built_in =
        unsafe { Bound::from_owned_ptr(py, PY_ARRAY_API.PyArray_DescrFromType(py, number).cast()) };
    built_in.is(dtype).then(|| dtype.char())
}

/// Returns the type code and the bytes of a built-in numeric scalar such as a `numpy.float32`.
pub fn encode_scalar<'py>(object: &Bound<'py, PyAny>) -> Option<Bound<'py, PyBytes>> {
    let py = object.py();
    // SAFETY: the object is checked to be a NumPy scalar, and its value to fit `value`.
    unsafe {
        let scalar_type = npyffi::get_type_object(py, NpyTypes::PyGenericArrType_Type);
        if pyo3::ffi::PyObject_TypeCheck(object.as_ptr(), scalar_type) == 0 {
            return None;
        }
        let dtype = PY_ARRAY_API.PyArray_DescrFromScalar(py, object.as_ptr());
        let dtype = Bound::from_owned_ptr_or_err(py, dtype.cast()).ok()?;
        let dtype = dtype.cast_unchecked::<PyArrayDescr>();
        let (code, size, mut value) = (get_type_code(dtype)?, dtype.itemsize(), 0_u128);
        if size > size_of_val(&value) || dtype.typeobj().as_type_ptr() != object.get_type_ptr() {
            return None;
        }
        PY_ARRAY_API.PyArray_ScalarAsCtype(py, object.as_ptr(), (&raw mut value).cast());
        let mut bytes = [code; 17];
        bytes[1..].copy_from_slice(&value.to_ne_bytes());
        Some(PyBytes::new(py, &bytes[..=size]))
    }
}

#[inline]
pub fn has_buffer(object: &Bound<'_, PyAny>) -> bool {
    // SAFETY: any live object may be checked.
    unsafe { pyo3::ffi::PyObject_CheckBuffer(object.as_ptr()) != 0 }
}

fn get_byte_count(array: &Array<'_>) -> usize {
    array.len() * array.dtype().itemsize()
}

/// The caller copies a field at once, before any Python code can change it.
#[inline]
fn get_fields<'a>(array: &'a Array<'_>) -> &'a PyArrayObject_fields {
    // SAFETY: `array` is a live array, and the thread is attached.
    unsafe { &*npyffi::_PyArray_GET_ITEM_DATA(array.as_array_ptr()) }
}
