//! METIS's recursive bisection, without its signal handling.
//!
//! `METIS_PartGraphRecursive` reports errors by raising `SIGTERM` or `SIGABRT`, so it replaces the
//! process's handlers for both with one that calls `longjmp`. This module makes the five calls that
//! it wraps. They are not in `metis.h`, so `Cargo.toml` pins the exact vendored source.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::{Mutex, PoisonError};

pub(super) use metis_sys::idx_t as Idx;
use metis_sys::{
    METIS_NOPTIONS, moptions_et_METIS_OPTION_SEED, moptions_et_METIS_OPTION_UFACTOR, moptype_et,
    moptype_et_METIS_OP_PMETIS, real_t,
};

const SEED: Idx = 1;
/// The excess of a part over the mean that METIS aims for in each bisection, in thousandths.
const TARGET_IMBALANCE: Idx = 2;

/// Returns the part of each vertex of a graph in compressed sparse rows. Like any allocation, it
/// aborts the process if memory runs out.
///
/// # Safety
///
/// `offsets` ascends from 0 to `neighbors.len()`. Each neighbor is the index of another vertex, and
/// each edge is listed at both of its ends.
pub(super) unsafe fn bisect_recursively(
    offsets: &[Idx],
    neighbors: &[Idx],
    part_count: usize,
) -> Vec<Idx> {
    // METIS seeds and uses the process's `rand` state.
    static RANDOM_STATE: Mutex<()> = Mutex::new(());
    let vertex_count = offsets.len() - 1;
    assert!((1..=vertex_count).contains(&part_count), "{part_count} parts of {vertex_count}");
    let mut parts = vec![0; vertex_count];
    if part_count == 1 {
        return parts;
    }
    let mut options = [-1; METIS_NOPTIONS as usize];
    options[moptions_et_METIS_OPTION_SEED as usize] = SEED;
    options[moptions_et_METIS_OPTION_UFACTOR as usize] = TARGET_IMBALANCE;
    let mut weights = vec![(1.0 / part_count as f64) as real_t; part_count];
    let (vertex_count, part_count) = (vertex_count as Idx, part_count as Idx);
    let _lock = RANDOM_STATE.lock().unwrap_or_else(PoisonError::into_inner);
    // SAFETY: this is the body of `METIS_PartGraphRecursive`, for one constraint and no weights.
    // The graph is valid by this function's contract and is only read. `parts` has an entry for
    // each vertex and `weights` for each part. The bisection frees `graph`.
    unsafe {
        let operation = moptype_et_METIS_OP_PMETIS;
        let mut control = libmetis__SetupCtrl(
            operation,
            options.as_mut_ptr(),
            1,
            part_count,
            null_mut(),
            null_mut(),
        );
        assert!(!control.is_null(), "METIS rejected the options for {part_count} parts");
        let (offsets, neighbors, none) = (offsets.as_ptr(), neighbors.as_ptr(), null_mut());
        let graph =
            libmetis__SetupGraph(control, vertex_count, 1, offsets, neighbors, none, none, none);
        libmetis__AllocateWorkSpace(control, graph);
        let (parts, weights) = (parts.as_mut_ptr(), weights.as_mut_ptr());
        libmetis__MlevelRecursiveBisection(control, graph, part_count, parts, weights, 0);
        libmetis__FreeCtrl(&mut control);
    }
    parts
}

// From `libmetis/proto.h`, under the names of `libmetis/rename.h`.
unsafe extern "C" {
    fn libmetis__SetupCtrl(
        operation: moptype_et,
        options: *mut Idx,
        constraint_count: Idx,
        part_count: Idx,
        part_weights: *mut real_t,
        imbalances: *mut real_t,
    ) -> *mut c_void;
    fn libmetis__SetupGraph(
        control: *mut c_void,
        vertex_count: Idx,
        constraint_count: Idx,
        offsets: *const Idx,
        neighbors: *const Idx,
        vertex_weights: *mut Idx,
        vertex_sizes: *mut Idx,
        edge_weights: *mut Idx,
    ) -> *mut c_void;
    fn libmetis__AllocateWorkSpace(control: *mut c_void, graph: *mut c_void);
    fn libmetis__MlevelRecursiveBisection(
        control: *mut c_void,
        graph: *mut c_void,
        part_count: Idx,
        parts: *mut Idx,
        part_weights: *mut real_t,
        first_part: Idx,
    ) -> Idx;
    fn libmetis__FreeCtrl(control: *mut *mut c_void);
}
