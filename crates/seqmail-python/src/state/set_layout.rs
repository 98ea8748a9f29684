//! Saves and restores the hash table of a `set` or `frozenset`.
//!
//! A set's order, now and after later changes, depends on its table's size, on the slots of its
//! elements and of removed ones, and on where `pop` continues. Python has no API for those, so this
//! uses `PySetObject` of `cpython/setobject.h`, which is outside the stable ABI.
//!
//! A layout is the `pop` position as a little-endian `u64`, and then one byte for each slot.

#![allow(unsafe_code)]

use std::{mem, ptr, slice};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyFrozenSet, PySet, PyTuple};

use crate::errors::StateError;

/// Returns the layout of `set`, whose occupied slots are in its iteration order.
#[pyfunction]
pub fn encode_set_layout<'py>(set: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    let removed_key = get_removed_key(set.py())?;
    let fields = get_fields(set)?;
    // SAFETY: the set is alive, and no Python code runs while its table is borrowed.
    let (entries, finger) = unsafe { (get_entries(fields), (*fields).finger) };
    let get_state = |entry: &Entry| match entry.key {
        key if key.is_null() => EMPTY,
        key if key == removed_key => REMOVED,
        _ => OCCUPIED,
    };
    let mut layout = (finger as u64).to_le_bytes().to_vec();
    layout.extend(entries.iter().map(get_state));
    Ok(PyBytes::new(set.py(), &layout))
}

/// Replaces the content of `set` with `elements`, in the slots of `layout`. They get other slots if
/// a lookup would miss one of them, because its hash has changed, as one that is an address does.
#[pyfunction]
pub fn apply_set_layout(
    set: &Bound<'_, PyAny>,
    elements: &Bound<'_, PyTuple>,
    layout: &[u8],
) -> PyResult<()> {
    let fields = get_fields(set)?;
    let mut arranged = build_set(elements, layout)?;
    for element in elements {
        if !arranged.contains(element)? {
            arranged = PySet::new(set.py(), elements)?;
            break;
        }
    }
    // SAFETY: both are live sets, and no Python code runs during the exchange.
    unsafe {
        swap_tables(fields, get_fields(&arranged)?);
        (*fields).hash = UNKNOWN_HASH;
    }
    Ok(())
}

/// From Python 3.14 a tuple keeps its hash, in the one field between its length and its items.
#[pyfunction]
pub fn clear_tuple_hashes(py: Python<'_>, tuples: Vec<Bound<'_, PyTuple>>) -> PyResult<()> {
    if has_tuple_hash_field(py)? {
        for tuple in tuples {
            // SAFETY: the tuple is alive and has that field, and the thread is attached.
            unsafe { (*tuple.as_ptr().cast::<TupleFields>()).hash = UNKNOWN_HASH };
        }
    }
    Ok(())
}

const UNKNOWN_HASH: isize = -1;
const EMPTY: u8 = 0;
const OCCUPIED: u8 = 1;
const REMOVED: u8 = 2;
const INLINE_SLOT_COUNT: usize = 8;

#[repr(C)]
struct SetFields {
    header: ffi::PyObject,
    /// The slots that are occupied or removed.
    fill: isize,
    used: isize,
    mask: isize,
    table: *mut Entry,
    hash: isize,
    finger: isize,
    inline_table: [Entry; INLINE_SLOT_COUNT],
    weak_references: *mut ffi::PyObject,
}

/// Its items follow.
#[repr(C)]
struct TupleFields {
    header: ffi::PyVarObject,
    hash: isize,
}

#[repr(C)]
struct Entry {
    key: *mut ffi::PyObject,
    hash: isize,
}

fn build_set<'py>(elements: &Bound<'py, PyTuple>, layout: &[u8]) -> PyResult<Bound<'py, PySet>> {
    let (finger, states) = layout.split_first_chunk().unwrap_or((&[0; 8], &[]));
    let [empty_count, occupied_count, removed_count] = [EMPTY, OCCUPIED, REMOVED]
        .map(|state| states.iter().filter(|other| **other == state).count());
    // A lookup ends only at an empty slot.
    if !(states.len() >= INLINE_SLOT_COUNT && states.len().is_power_of_two())
        || empty_count == 0
        || occupied_count != elements.len()
        || empty_count + occupied_count + removed_count != states.len()
    {
        return Err(StateError::new_err(format!(
            "a saved set of {} elements has an invalid layout of {} bytes",
            elements.len(),
            layout.len()
        )));
    }
    let hashes = elements.iter().map(|element| element.hash()).collect::<PyResult<Vec<_>>>()?;
    let mut hashed_elements = elements.iter().zip(hashes);
    let removed_key = get_removed_key(elements.py())?;
    let set = PySet::empty(elements.py())?;
    let fields = get_fields(&set)?;
    // SAFETY: the set is new and empty, and no Python code runs until it is consistent again. It
    // frees a table that is not inline with `PyMem_Free`, and owns each key except `removed_key`.
    unsafe {
        if states.len() > INLINE_SLOT_COUNT {
            let table = ffi::PyMem_Calloc(states.len(), size_of::<Entry>());
            if table.is_null() {
                return Err(pyo3::exceptions::PyMemoryError::new_err("cannot allocate a set"));
            }
            ((*fields).table, (*fields).mask) = (table.cast(), states.len() as isize - 1);
        }
        for (index, state) in states.iter().enumerate() {
            let slot = (*fields).table.add(index);
            if *state == REMOVED {
                slot.write(Entry { key: removed_key, hash: -1 });
            } else if *state == OCCUPIED
                && let Some((element, hash)) = hashed_elements.next()
            {
                slot.write(Entry { key: element.into_ptr(), hash });
            }
        }
        (*fields).used = occupied_count as isize;
        (*fields).fill = (occupied_count + removed_count) as isize;
        (*fields).finger = i64::from_le_bytes(*finger) as isize;
    }
    Ok(set)
}

/// # Safety
/// `left` and `right` are distinct live sets.
unsafe fn swap_tables(left: *mut SetFields, right: *mut SetFields) {
    // SAFETY: by the contract. A table that was inline is inline in the other set afterwards.
    unsafe {
        mem::swap(&mut (*left).fill, &mut (*right).fill);
        mem::swap(&mut (*left).used, &mut (*right).used);
        mem::swap(&mut (*left).mask, &mut (*right).mask);
        mem::swap(&mut (*left).table, &mut (*right).table);
        mem::swap(&mut (*left).finger, &mut (*right).finger);
        mem::swap(&mut (*left).inline_table, &mut (*right).inline_table);
        for (set, other) in [(left, right), (right, left)] {
            if (*set).table == (&raw mut (*other).inline_table).cast() {
                (*set).table = (&raw mut (*set).inline_table).cast();
            }
        }
    }
}

/// The pointer is valid to use once `get_removed_key` has checked the interpreter.
fn get_fields(set: &Bound<'_, PyAny>) -> PyResult<*mut SetFields> {
    if !set.is_instance_of::<PyFrozenSet>() {
        set.cast::<PySet>()?;
    }
    Ok(set.as_ptr().cast())
}

/// # Safety
/// `fields` is a live set that does not change while the result is in use.
unsafe fn get_entries<'a>(fields: *const SetFields) -> &'a [Entry] {
    // SAFETY: a set's table has `mask + 1` slots.
    unsafe { slice::from_raw_parts((*fields).table, (*fields).mask as usize + 1) }
}

/// Returns an error if this interpreter's tuples have other fields than those of `TupleFields`.
fn has_tuple_hash_field(py: Python<'_>) -> PyResult<bool> {
    static HAS_FIELD: PyOnceLock<bool> = PyOnceLock::new();
    let has_field = HAS_FIELD.get_or_try_init(py, || {
        let tuple = PyTuple::new(py, [1, 2])?;
        let byte_count: usize = tuple.get_type().getattr("__basicsize__")?.extract()?;
        if byte_count == size_of::<ffi::PyVarObject>() {
            return Ok(false);
        }
        // SAFETY: the tuple is alive, and its size is checked before each call.
        let read_hash = || unsafe { (*tuple.as_ptr().cast::<TupleFields>()).hash };
        let is_expected = byte_count == size_of::<TupleFields>()
            && read_hash() == UNKNOWN_HASH
            && tuple.hash()? == read_hash();
        is_expected.then_some(true).ok_or_else(|| {
            StateError::new_err(format!(
                "keys with their own __hash__ cannot be loaded in Python {}, whose tuples have an \
                 unknown layout; use an earlier version",
                Python::version_str()
            ))
        })
    })?;
    Ok(*has_field)
}

/// Returns the static object that marks the slot of a removed element, or an error if this
/// interpreter's sets do not match `SetFields`.
fn get_removed_key(py: Python<'_>) -> PyResult<*mut ffi::PyObject> {
    static ADDRESS: PyOnceLock<usize> = PyOnceLock::new();
    let address = ADDRESS.get_or_try_init(py, || {
        let set = PySet::new(py, [0, 1])?;
        set.pop();
        let byte_count: usize = set.get_type().getattr("__basicsize__")?.extract()?;
        let fields = get_fields(&set)?;
        // SAFETY: the size is checked before any field is read, and no pointer is followed.
        let fields = (byte_count == size_of::<SetFields>()).then(|| unsafe { &*fields });
        let is_expected = |fields: &&SetFields| {
            (fields.fill, fields.used, fields.mask, fields.finger) == (2, 1, 7, 1)
                && ptr::eq(fields.table, fields.inline_table.as_ptr())
                && (fields.inline_table[0].hash, fields.inline_table[1].hash) == (-1, 1)
        };
        let key = fields.filter(is_expected).map(|fields| fields.inline_table[0].key);
        key.map(|key| key.expose_provenance()).ok_or_else(|| {
            StateError::new_err(format!(
                "the order of a set cannot be saved in Python {}; use a dict",
                Python::version_str()
            ))
        })
    })?;
    Ok(ptr::with_exposed_provenance_mut(*address))
}
