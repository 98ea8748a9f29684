//! A hash of an input message's value, which the next driver compares instead of its bytes.
//!
//! Pickles of equal values differ in which objects they share, in the order of sets, and in padding.
//! Run directories store digests of these hashes, so a change needs a new version of that format.

use crc_fast::{CrcAlgorithm, checksum};
use pyo3::prelude::*;
use pyo3::types::{
    PyBool, PyBytes, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PySet, PyString, PyTuple,
};
use rustc_hash::FxHashMap;

use crate::interpreter::import_cached;

/// `value` must have been pickled, which bounds its depth.
pub fn compute_fingerprint(value: &Bound<'_, PyAny>) -> PyResult<u64> {
    ValueHasher::default().hash_value(value, 0)
}

#[derive(Default)]
struct ValueHasher<'py> {
    /// By address. The reference keeps a temporary object's address from being reused.
    visited: FxHashMap<usize, (Bound<'py, PyAny>, u64)>,
}

impl<'py> ValueHasher<'py> {
    fn hash_value(&mut self, value: &Bound<'py, PyAny>, depth: u64) -> PyResult<u64> {
        let address = value.as_ptr() as usize;
        let find_visited = || self.visited.get(&address).map(|(_, hash)| *hash);
        if let Some(hash) = hash_scalar(value).or_else(find_visited) {
            return Ok(hash);
        }
        // A cyclic reference counts as the depth of its target.
        self.visited.insert(address, (value.clone(), combine_hashes(b'^', depth)));
        let hash = self.hash_container(value, depth + 1)?;
        self.visited.insert(address, (value.clone(), hash));
        Ok(hash)
    }

    fn hash_container(&mut self, value: &Bound<'py, PyAny>, depth: u64) -> PyResult<u64> {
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
        let hashes = items.try_iter()?.map(|item| self.hash_value(&item?, depth));
        let mut hashes = hashes.collect::<PyResult<Vec<_>>>()?;
        if !is_ordered {
            hashes.sort_unstable();
        }
        Ok(hashes.into_iter().fold(combine_hashes(tag, 0), combine_hashes))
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
