//! A hash of an input message's value, which the next driver compares instead of its bytes.
//!
//! Pickles of equal values differ in which objects they share, in the order of sets, and in padding.
//! Run directories store digests of these hashes, so a change needs a new version of that format.

use crc_fast::{CrcAlgorithm, checksum};
use pyo3::prelude::*;
use pyo3::types::{
    PyBool, PyBytes, PyDict, PyFloat, PyFrozenSet, PyInt, PyIterator, PyList, PySet, PyString,
    PyTuple,
};
use rustc_hash::FxHashMap;

use crate::interpreter::import_cached;

pub fn compute_fingerprint(value: &Bound<'_, PyAny>) -> PyResult<u64> {
    let mut hasher = ValueHasher::default();
    let mut hash = hasher.visit_value(value)?;
    while let Some(container) = hasher.stack.last_mut() {
        container.hashes.extend(hash);
        hash = match container.items.next() {
            Some(item) => hasher.visit_value(&item?)?,
            None => hasher.pop_container(),
        };
    }
    Ok(hash.expect("the outermost value has been hashed"))
}

#[derive(Default)]
struct ValueHasher<'py> {
    /// By address. The reference keeps a temporary object's address from being reused.
    visited: FxHashMap<usize, (Bound<'py, PyAny>, u64)>,
    /// Recursion would overflow the native stack at a depth that pickle handles.
    stack: Vec<Container<'py>>,
}

struct Container<'py> {
    value: Bound<'py, PyAny>,
    tag: u8,
    is_ordered: bool,
    items: Bound<'py, PyIterator>,
    /// Of the items so far.
    hashes: Vec<u64>,
}

impl<'py> ValueHasher<'py> {
    /// Returns the hash of `value`, or `None` if it has pushed `value` on the stack.
    fn visit_value(&mut self, value: &Bound<'py, PyAny>) -> PyResult<Option<u64>> {
        let address = value.as_ptr() as usize;
        let find_visited = || self.visited.get(&address).map(|(_, hash)| *hash);
        if let Some(hash) = hash_scalar(value).or_else(find_visited) {
            return Ok(Some(hash));
        }
        // A cyclic reference counts as the depth of its target.
        let depth = self.stack.len() as u64;
        self.visited.insert(address, (value.clone(), combine_hashes(b'^', depth)));
        let (tag, items, is_ordered) = if value.is_exact_instance_of::<PyTuple>() {
            (b't', value.clone(), true)
        } else if value.is_exact_instance_of::<PyList>() {
            (b'l', value.clone(), true)
        } else if let Ok(dict) = value.cast_exact::<PyDict>() {
            (b'd', dict.items().into_any(), true)
        } else if value.is_exact_instance_of::<PySet>() {
            (b'e', value.clone(), false)
        } else if value.is_exact_instance_of::<PyFrozenSet>() {
            (b'z', value.clone(), false)
        } else {
            let list_parts = import_cached!(value.py(), "seqmail._input", "list_value_parts")?;
            (b'o', list_parts.call1((value,))?, true)
        };
        let (value, items) = (value.clone(), items.try_iter()?);
        self.stack.push(Container { value, tag, is_ordered, items, hashes: Vec::new() });
        Ok(None)
    }

    /// Returns the hash of the innermost container.
    fn pop_container(&mut self) -> Option<u64> {
        let Container { value, tag, is_ordered, mut hashes, .. } = self.stack.pop()?;
        if !is_ordered {
            hashes.sort_unstable();
        }
        let hash = hashes.into_iter().fold(combine_hashes(tag, 0), combine_hashes);
        self.visited.insert(value.as_ptr() as usize, (value, hash));
        Some(hash)
    }
}

fn hash_scalar(value: &Bound<'_, PyAny>) -> Option<u64> {
    let (tag, content) = if let Ok(number) = value.cast_exact::<PyFloat>() {
        (b'f', number.value().to_bits())
    } else if value.is_exact_instance_of::<PyInt>() {
        (b'i', value.extract::<i64>().ok()? as u64)
    } else if let Ok(text) = value.cast_exact::<PyString>() {
        (b's', checksum(CrcAlgorithm::Crc64Nvme, text.to_str().ok()?.as_bytes()))
    } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
        (b'b', checksum(CrcAlgorithm::Crc64Nvme, bytes.as_bytes()))
    } else if let Ok(flag) = value.cast_exact::<PyBool>() {
        (b'?', flag.is_true().into())
    } else {
        value.is_none().then_some((b'n', 0))?
    };
    Some(combine_hashes(tag, content))
}

/// Not linear, unlike a CRC, under which items of nested sequences could be exchanged.
fn combine_hashes(first: impl Into<u64>, second: u64) -> u64 {
    // The output function of SplitMix64.
    let mix = |mut bits: u64| {
        bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ bits >> 31
    };
    mix(mix(first.into()).wrapping_add(second))
}
