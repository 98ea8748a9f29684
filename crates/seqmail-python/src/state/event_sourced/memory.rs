//! Memory that Python sees only through views, which cannot resize it or make themselves writeable.

#![allow(unsafe_code)]

use std::alloc::{self, Layout};
use std::ops::Range;
use std::ptr::{self, NonNull};

use numpy::npyffi::{self, NpyTypes, PY_ARRAY_API};
use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArrayMethods};
use pyo3::prelude::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::array::{Array, get_memory};
use crate::errors::StateError;
use crate::state::snapshot::ALIGNMENT_BYTES;

/// Without `longdouble`, whose padding bytes are arbitrary.
const NUMERIC_TYPE_CODES: &[u8] = b"?bBhHiIlLqQefdFD";

/// The dtype and the shape of a C-contiguous array.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayType {
    pub type_code: u8,
    pub shape: SmallVec<[usize; 4]>,
}

/// An allocation, or a part of one. An allocation is aligned, because the address can select a
/// library's order of summation.
#[pyclass(module = "seqmail._native", frozen)]
pub struct Memory {
    start: NonNull<u8>,
    length: usize,
    /// The allocation, unless it is `self`.
    owner: Option<Py<Self>>,
}

// SAFETY: it keeps its allocation alive, which it shares as any NumPy array does.
unsafe impl Send for Memory {}
// SAFETY: as above.
unsafe impl Sync for Memory {}

impl ArrayType {
    /// Returns `None` unless the elements are numbers in the host's byte order.
    #[inline]
    pub fn of_array(array: &Array<'_>) -> Option<Self> {
        let dtype = array.dtype();
        (NUMERIC_TYPE_CODES.contains(&dtype.char()) && dtype.is_native_byteorder() != Some(false))
            .then(|| Self { type_code: dtype.char(), shape: array.shape().into() })
    }

    pub fn stack_rows(&self, row_count: usize) -> Self {
        let shape = [row_count].into_iter().chain(self.shape.iter().copied()).collect();
        Self { shape, ..*self }
    }

    /// Returns `None` unless an array of this type has exactly `byte_count` bytes.
    #[inline]
    fn find_dtype<'py>(
        &self,
        py: Python<'py>,
        byte_count: usize,
    ) -> Option<Bound<'py, PyArrayDescr>> {
        NUMERIC_TYPE_CODES.contains(&self.type_code).then_some(())?;
        // SAFETY: the code is that of a built-in type, and the call returns a new reference.
        let dtype: Bound<'py, PyArrayDescr> = unsafe {
            let pointer = PY_ARRAY_API.PyArray_DescrFromType(py, self.type_code.into());
            Bound::from_owned_ptr(py, pointer.cast()).cast_into_unchecked()
        };
        let product =
            self.shape.iter().try_fold(dtype.itemsize(), |it, length| it.checked_mul(*length));
        (product == Some(byte_count)).then_some(dtype)
    }
}

impl Memory {
    #[inline]
    pub fn concatenate<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let parts: SmallVec<[_; 16]> = parts.into_iter().collect();
        let length = parts.iter().map(|part| part.len()).sum();
        let layout = get_layout(length);
        // SAFETY: the layout has a size, and the copies fill the first `length` bytes.
        unsafe {
            let start = NonNull::new(alloc::alloc(layout))
                .unwrap_or_else(|| alloc::handle_alloc_error(layout));
            parts.iter().fold(start, |end, part| {
                ptr::copy_nonoverlapping(part.as_ptr(), end.as_ptr(), part.len());
                end.add(part.len())
            });
            Self { start, length, owner: None }
        }
    }

    /// Returns the row `index` of the allocation `stack`.
    pub fn slice_row(stack: &Bound<'_, Self>, index: usize, row_bytes: usize) -> Self {
        let row = &stack.get().get_bytes()[index * row_bytes..][..row_bytes];
        // SAFETY: the slicing has checked the offset.
        let start = unsafe { stack.get().start.add(index * row_bytes) };
        Self { start, length: row.len(), owner: Some(stack.clone().unbind()) }
    }

    /// Returns the memory of all `rows`, if they are consecutive parts of one allocation.
    pub fn join_rows(rows: &[Bound<'_, Self>]) -> Option<Self> {
        let (py, first) = (rows.first()?.py(), rows[0].get());
        let owner = first.owner.as_ref()?;
        let extend = |length: usize, row: &Bound<'_, Self>| {
            let is_next = row.get().get_extent().start == first.get_extent().start + length;
            (is_next && row.get().owner.as_ref()?.is(owner)).then_some(length + row.get().length)
        };
        let length = rows.iter().try_fold(0, extend)?;
        Some(Self { start: first.start, length, owner: Some(owner.clone_ref(py)) })
    }

    /// Whether anything but one reference, such as a view, refers to `memory`.
    pub fn is_shared(_: Python<'_>, memory: &Py<Self>) -> bool {
        // SAFETY: the object is alive, and the thread is attached.
        unsafe { pyo3::ffi::Py_REFCNT(memory.as_ptr()) > 1 }
    }

    #[inline]
    pub fn get_extent(&self) -> Range<usize> {
        let address = self.start.as_ptr().expose_provenance();
        address..address + self.length
    }

    pub fn is_aligned(&self) -> bool {
        self.get_extent().start.is_multiple_of(ALIGNMENT_BYTES)
    }

    /// Gives each NaN the bits of `numpy.nan`. IEEE 754 leaves the sign and the payload of a result
    /// open, and they differ between kinds of CPU and between the loops of one library.
    pub fn canonicalize_nans(&self, array_type: &ArrayType) {
        match array_type.type_code {
            b'e' => self.replace_elements(|bits: u16| bits & 0x7fff > 0x7c00, 0x7e00),
            b'f' | b'F' => self.replace_elements(f32::is_nan, f32::from_bits(0x7fc0 << 16)),
            b'd' | b'D' => self.replace_elements(f64::is_nan, f64::from_bits(0x7ff8 << 48)),
            _ => {}
        }
    }

    /// `T` must be a number type, and no result of `get_bytes` may be in use.
    fn replace_elements<T: Copy>(&self, is_selected: impl Fn(T) -> bool, replacement: T) {
        assert!(self.get_extent().start.is_multiple_of(align_of::<T>()));
        let count = self.length / size_of::<T>();
        // SAFETY: the extent is aligned and alive, any bits are a `T`, and no Python code runs.
        let elements: &mut [T] =
            unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr().cast(), count) };
        // One instruction tests a vector of each half for NaN, and a mask of `u32` needs no packing.
        let (left, right) = (&elements[..count.div_ceil(2)], &elements[count / 2..]);
        let masks = left.iter().zip(right).map(|(left, right)| {
            u32::from(is_selected(*left) | is_selected(*right)).wrapping_neg()
        });
        if masks.fold(0, |bits, mask| bits | mask) != 0 {
            elements
                .iter_mut()
                .for_each(|it| *it = if is_selected(*it) { replacement } else { *it });
        }
    }

    /// This thread must run no Python code while the result is in use.
    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        // SAFETY: `self` keeps the extent alive, and only Python code writes to it meanwhile.
        unsafe { get_memory(self.get_extent()) }
    }

    /// `bytes` must be another allocation's, and no result of `get_bytes` may be in use.
    pub fn assign_bytes(&self, bytes: &[u8]) {
        assert_eq!(bytes.len(), self.length);
        // SAFETY: both have that length.
        unsafe { ptr::copy(bytes.as_ptr(), self.start.as_ptr(), self.length) }
    }

    #[inline]
    pub fn create_view<'py>(
        memory: &Bound<'py, Self>,
        array_type: &ArrayType,
        is_writeable: bool,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, Self { start, length, .. }) = (memory.py(), memory.get());
        let dtype = array_type.find_dtype(py, *length).ok_or_else(|| {
            let shape = &array_type.shape;
            StateError::new_err(format!("{length} bytes are not an array of the shape {shape:?}"))
        })?;
        // SAFETY: NumPy takes the references to the dtype and to the base, which keeps the memory
        // alive. It only reads the shape, and the view has exactly `length` bytes.
        unsafe {
            let pointer = PY_ARRAY_API.PyArray_NewFromDescr(
                py,
                npyffi::get_type_object(py, NpyTypes::PyArray_Type),
                dtype.into_dtype_ptr(),
                array_type.shape.len() as i32,
                array_type.shape.as_ptr().cast_mut().cast(),
                ptr::null_mut(),
                start.as_ptr().cast(),
                if is_writeable { npyffi::NPY_ARRAY_WRITEABLE } else { 0 },
                ptr::null_mut(),
            );
            let view = Bound::from_owned_ptr_or_err(py, pointer)?;
            match PY_ARRAY_API.PyArray_SetBaseObject(py, pointer.cast(), memory.clone().into_ptr())
            {
                0 => Ok(view),
                _ => Err(PyErr::fetch(py)),
            }
        }
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        if self.owner.is_none() {
            // SAFETY: `concatenate` has allocated it with this layout. Views and parts hold `self`.
            unsafe { alloc::dealloc(self.start.as_ptr(), get_layout(self.length)) }
        }
    }
}

fn get_layout(length: usize) -> Layout {
    Layout::from_size_align(length.max(1), ALIGNMENT_BYTES).expect("slices fit the address space")
}
