//! Aligns the memory of every new NumPy array. A kernel that peels its loop by address would
//! otherwise round differently after a load, or on another node.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::{mem, ptr};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

/// The width of the largest vector registers.
const ALIGNMENT_BYTES: usize = 64;
/// In NumPy's table of C functions. The `numpy` crate lacks both.
const SET_HANDLER_INDEX: usize = 304;
const GET_HANDLER_INDEX: usize = 305;

type SetHandler = unsafe extern "C" fn(*mut ffi::PyObject) -> *mut ffi::PyObject;
type GetHandler = unsafe extern "C" fn() -> *mut ffi::PyObject;

/// NumPy's `PyDataMem_Handler`.
#[repr(C)]
struct Handler {
    name: [u8; 127],
    version: u8,
    context: *mut c_void,
    malloc: unsafe extern "C" fn(*mut c_void, usize) -> *mut u8,
    calloc: unsafe extern "C" fn(*mut c_void, usize, usize) -> *mut u8,
    realloc: unsafe extern "C" fn(*mut c_void, *mut u8, usize) -> *mut u8,
    free: unsafe extern "C" fn(*mut c_void, *mut u8, usize),
}

struct Allocator {
    set_handler: SetHandler,
    get_handler: GetHandler,
    capsule: Py<PyAny>,
}

/// NumPy keeps its allocator in a context variable, so this lasts as long as the current context.
#[pyfunction]
pub fn align_new_arrays(py: Python<'_>) -> PyResult<()> {
    static ALLOCATOR: PyOnceLock<Allocator> = PyOnceLock::new();
    let allocator = ALLOCATOR.get_or_try_init(py, || create_allocator(py))?;
    // SAFETY: the thread is attached, and both functions return a new reference or null.
    unsafe {
        if !Bound::from_owned_ptr_or_err(py, (allocator.get_handler)())?.is(&allocator.capsule) {
            Bound::from_owned_ptr_or_err(py, (allocator.set_handler)(allocator.capsule.as_ptr()))?;
        }
    }
    Ok(())
}

/// It wraps the current one, which has a cache of small blocks, and requests huge pages.
fn create_allocator(py: Python<'_>) -> PyResult<Allocator> {
    let api = py.import("numpy")?.getattr("empty")?.getattr("__self__")?.getattr("_ARRAY_API")?;
    let mut name = [0; 127];
    name[..7].copy_from_slice(b"seqmail");
    // SAFETY: the table has had both functions since NumPy 1.22. Neither handler is ever freed.
    unsafe {
        let table = ffi::PyCapsule_GetPointer(api.as_ptr(), ptr::null()).cast::<*const c_void>();
        if table.is_null() {
            return Err(PyErr::fetch(py));
        }
        let set_handler =
            mem::transmute::<*const c_void, SetHandler>(*table.add(SET_HANDLER_INDEX));
        let get_handler =
            mem::transmute::<*const c_void, GetHandler>(*table.add(GET_HANDLER_INDEX));
        let inner = Bound::from_owned_ptr_or_err(py, get_handler())?.into_ptr();
        let context = ffi::PyCapsule_GetPointer(inner, c"mem_handler".as_ptr());
        let handler = Handler { name, version: 1, context, malloc, calloc, realloc, free };
        let handler = Box::into_raw(Box::new(handler)).cast();
        let capsule = ffi::PyCapsule_New(handler, c"mem_handler".as_ptr(), None);
        let capsule = Bound::from_owned_ptr_or_err(py, capsule)?.unbind();
        Ok(Allocator { set_handler, get_handler, capsule })
    }
}

// In each function, `inner` is the wrapped `Handler`, whose blocks have `ALIGNMENT_BYTES` to spare.
// The byte before the data holds their offset in the block. A saturated size fails to allocate.

unsafe extern "C" fn malloc(inner: *mut c_void, size: usize) -> *mut u8 {
    // SAFETY: see above.
    unsafe {
        let inner = &*inner.cast::<Handler>();
        align_block((inner.malloc)(inner.context, size.saturating_add(ALIGNMENT_BYTES)))
    }
}

unsafe extern "C" fn calloc(inner: *mut c_void, count: usize, item_size: usize) -> *mut u8 {
    let size = count.saturating_mul(item_size).saturating_add(ALIGNMENT_BYTES);
    // SAFETY: see above.
    unsafe {
        let inner = &*inner.cast::<Handler>();
        align_block((inner.calloc)(inner.context, size, 1))
    }
}

unsafe extern "C" fn realloc(inner: *mut c_void, data: *mut u8, size: usize) -> *mut u8 {
    // SAFETY: see above. Both offsets leave `size` bytes of the new block.
    unsafe {
        if data.is_null() {
            return malloc(inner, size);
        }
        let (inner, old_offset) = (&*inner.cast::<Handler>(), usize::from(*data.sub(1)));
        let block_size = size.saturating_add(ALIGNMENT_BYTES);
        let block = (inner.realloc)(inner.context, data.sub(old_offset), block_size);
        if !block.is_null() && get_data_offset(block) != old_offset {
            ptr::copy(block.add(old_offset), block.add(get_data_offset(block)), size);
        }
        align_block(block)
    }
}

unsafe extern "C" fn free(inner: *mut c_void, data: *mut u8, size: usize) {
    if !data.is_null() {
        // SAFETY: see above.
        unsafe {
            let inner = &*inner.cast::<Handler>();
            (inner.free)(
                inner.context,
                data.sub(usize::from(*data.sub(1))),
                size + ALIGNMENT_BYTES,
            );
        }
    }
}

/// # Safety
///
/// `block` must be null, or have at least `ALIGNMENT_BYTES`.
unsafe fn align_block(block: *mut u8) -> *mut u8 {
    if block.is_null() {
        return block;
    }
    let offset = get_data_offset(block);
    // SAFETY: the offset is from 1 to `ALIGNMENT_BYTES`.
    unsafe {
        *block.add(offset - 1) = offset as u8;
        block.add(offset)
    }
}

fn get_data_offset(block: *mut u8) -> usize {
    ALIGNMENT_BYTES - block.addr() % ALIGNMENT_BYTES
}
