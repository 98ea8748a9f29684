//! A hash of an input message's value, which the next driver compares instead of its bytes.
//!
//! Pickles of equal values differ in which objects they share, in the order of sets, and in padding.
//! Run directories store digests of these hashes, so a change needs a new version of that format.

use crc_fast::{CrcAlgorithm, checksum};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{
    PyBool, PyBytes, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PySet, PyString, PyTuple,
};
use rustc_hash::FxHashMap;

use crate::interpreter::import_cached;

pub fn compute_fingerprint(value: &Bound<'_, PyAny>) -> PyResult<u64> {
    if let Some(hash) = hash_scalar(value) {
        return Ok(hash);
    }
    let mut containers = list_containers(value)?;
    let (hash, has_cycle) = hash_containers(&containers);
    // The hashes within a cycle depend on where it is entered, and so on the order of a set.
    if has_cycle && containers.iter().any(Container::has_arbitrary_order) {
        return hash_with_sorted_sets(&mut containers).ok_or_else(|| {
            PyValueError::new_err(
                "the input message has a set of objects that refer to each other and differ only in \
                 those references, so the next driver could not compare it. Send a list, or give \
                 each object an attribute that identifies it",
            )
        });
    }
    Ok(hash)
}

/// The orders of a set's equal items that must give the same hash.
const TIE_ORDER_COUNT: u64 = 16;

/// Items of a set that are equal to this depth keep their order, which limits the time to sort them.
const MAX_SORT_DEPTH: usize = 32;

struct Container {
    tag: u8,
    is_ordered: bool,
    items: Vec<Item>,
}

#[derive(Clone, Copy)]
enum Item {
    Scalar { hash: u64 },
    Container { index: usize },
}

impl Container {
    fn has_arbitrary_order(&self) -> bool {
        !self.is_ordered && self.items.len() > 1
    }

    fn compute_hash(&self, mut item_hashes: Vec<u64>) -> u64 {
        if !self.is_ordered {
            item_hashes.sort_unstable();
        }
        item_hashes.into_iter().fold(combine_hashes(self.tag, 0), combine_hashes)
    }
}

/// Returns `root`, and then each value within it that is not a scalar.
fn list_containers(root: &Bound<'_, PyAny>) -> PyResult<Vec<Container>> {
    // These references keep a temporary object's address from being reused.
    let mut values = vec![root.clone()];
    let mut indices = FxHashMap::from_iter([(root.as_ptr(), 0)]);
    let mut containers = Vec::new();
    while let Some(value) = values.get(containers.len()) {
        let (tag, parts, is_ordered) = if value.is_exact_instance_of::<PyTuple>() {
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
        let mut items = Vec::new();
        for part in parts.try_iter()? {
            let part = part?;
            items.push(match hash_scalar(&part) {
                Some(hash) => Item::Scalar { hash },
                None => Item::Container {
                    index: *indices.entry(part.as_ptr()).or_insert_with(|| {
                        values.push(part);
                        values.len() - 1
                    }),
                },
            });
        }
        containers.push(Container { tag, is_ordered, items });
    }
    Ok(containers)
}

/// Returns the hash of the first container, and whether it has a cycle.
fn hash_containers(containers: &[Container]) -> (u64, bool) {
    // Each with whether it is final. Until then, a cyclic reference counts as its target's depth.
    let mut hashes = vec![None; containers.len()];
    hashes[0] = Some((combine_hashes(b'^', 0), false));
    // Recursion would overflow the native stack at a depth that pickle handles.
    let mut stack = vec![(0, Vec::new())];
    let (mut hash, mut has_cycle) = (0, false);
    while let Some((index, item_hashes)) = stack.last_mut() {
        let container = &containers[*index];
        match container.items.get(item_hashes.len()) {
            Some(&Item::Scalar { hash }) => item_hashes.push(hash),
            Some(&Item::Container { index }) => {
                if let Some((hash, is_final)) = hashes[index] {
                    has_cycle |= !is_final;
                    item_hashes.push(hash);
                } else {
                    hashes[index] = Some((combine_hashes(b'^', stack.len() as u64), false));
                    stack.push((index, Vec::new()));
                }
            }
            None => {
                hash = container.compute_hash(std::mem::take(item_hashes));
                hashes[*index] = Some((hash, true));
                stack.pop();
            }
        }
    }
    (hash, has_cycle)
}

/// Sorts each set by hashes of its items to a limited depth, which no order of visits affects.
/// Unique items come first, so that a cycle is entered at one of them. Returns `None` if the order
/// of equal items changes the result.
fn hash_with_sorted_sets(containers: &mut [Container]) -> Option<u64> {
    let get_hash = |item: &Item, hashes: &[u64]| match *item {
        Item::Scalar { hash } => hash,
        Item::Container { index } => hashes[index],
    };
    let mut hashes = vec![0; containers.len()];
    for _ in 0..MAX_SORT_DEPTH {
        let compute_hash = |container: &Container| {
            container
                .compute_hash(container.items.iter().map(|item| get_hash(item, &hashes)).collect())
        };
        hashes = containers.iter().map(compute_hash).collect();
    }
    let mut first_hash = None;
    for seed in 0..TIE_ORDER_COUNT {
        let mut has_ties = false;
        for container in containers.iter_mut().filter(|container| !container.is_ordered) {
            let mut hash_counts = FxHashMap::<u64, usize>::default();
            for item in &container.items {
                *hash_counts.entry(get_hash(item, &hashes)).or_default() += 1;
            }
            has_ties |= hash_counts.len() < container.items.len();
            container.items.sort_by_cached_key(|item| {
                let hash = get_hash(item, &hashes);
                let tie_breaker = match *item {
                    Item::Container { index } => combine_hashes(seed, index as u64),
                    Item::Scalar { .. } => 0,
                };
                (hash_counts[&hash], hash, tie_breaker)
            });
        }
        let (hash, _) = hash_containers(containers);
        if *first_hash.get_or_insert(hash) != hash {
            return None;
        } else if !has_ties {
            break;
        }
    }
    first_hash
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
