//! Detects a write to a large global array in constant time, by making its pages read-only.
//!
//! The first write raises `SIGSEGV`. The handler counts it and makes the range writable again, so
//! the write succeeds. `journal/design/python-failover-state.md` has the alternatives.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::{iter, mem, ptr};

/// Each range adds two memory mappings, of which a process has at most 65,530 by default.
const MAX_RANGE_COUNT: usize = 4096;

/// Every range that has ever been protected, without gaps. The handler reads it without a lock.
static RANGES: [OnceLock<Range<usize>>; MAX_RANGE_COUNT] = [const { OnceLock::new() }; _];
static WRITE_COUNT: AtomicU64 = AtomicU64::new(0);
static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

/// Call it on a worker thread. That has installed the node's handler, which takes any `SIGSEGV`
/// for a crash, and so must come second.
#[inline]
pub fn install_fault_handler() {
    // SAFETY: the pointers are valid, and zeros are a valid `sigaction` with an empty mask.
    PREVIOUS_ACTION.get_or_init(|| unsafe {
        let (mut action, mut previous): (libc::sigaction, _) = mem::zeroed();
        action.sa_sigaction = handle_fault as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGSEGV, &action, &mut previous);
        previous
    });
}

pub fn has_fault_handler() -> bool {
    PREVIOUS_ACTION.get().is_some()
}

/// It increases with any write to pages that were protected after an earlier call.
#[inline]
pub fn get_write_count() -> u64 {
    WRITE_COUNT.load(Ordering::SeqCst)
}

/// Protects `pages`, which must be the memory of a live array, until the result is dropped.
pub fn protect_pages(pages: &Range<usize>) -> Option<Protection> {
    let is_protected = has_fault_handler()
        && RANGES.iter().any(|range| range.get_or_init(|| pages.clone()) == pages)
        && set_access(pages, libc::PROT_READ);
    is_protected.then(|| {
        lock_live_ranges().push(pages.clone());
        Protection(pages.clone())
    })
}

/// Freed memory must be writable again, because a system call that writes to it raises no signal.
pub struct Protection(Range<usize>);

impl Drop for Protection {
    fn drop(&mut self) {
        let (mut ranges, Range { mut start, end }) = (lock_live_ranges(), self.0.clone());
        if let Some(index) = ranges.iter().position(|range| *range == self.0) {
            ranges.swap_remove(index);
        }
        let mut overlapping: Vec<_> =
            ranges.iter().filter(|other| other.start < end && start < other.end).cloned().collect();
        overlapping.sort_by_key(|other| other.start);
        for other in overlapping.into_iter().chain(iter::once(end..end)) {
            if start < other.start {
                set_access(&(start..other.start), libc::PROT_READ | libc::PROT_WRITE);
            }
            start = start.max(other.end);
        }
    }
}

/// The range of each `Protection`.
fn lock_live_ranges() -> MutexGuard<'static, Vec<Range<usize>>> {
    static LIVE_RANGES: Mutex<Vec<Range<usize>>> = Mutex::new(Vec::new());
    LIVE_RANGES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the whole pages inside `extent`.
pub fn get_inner_pages(extent: &Range<usize>) -> Range<usize> {
    let page_bytes = rustix::param::page_size();
    extent.start.next_multiple_of(page_bytes)..extent.end / page_bytes * page_bytes
}

fn set_access(pages: &Range<usize>, access: c_int) -> bool {
    // SAFETY: the pages hold only an array's elements, and `handle_fault` permits any write to them.
    unsafe {
        libc::mprotect(ptr::with_exposed_provenance_mut(pages.start), pages.len(), access) == 0
    }
}

/// It neither allocates nor locks.
extern "C" fn handle_fault(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    /// The `si_code` of an access that a mapping does not permit.
    const SEGV_ACCERR: c_int = 2;
    // SAFETY: the kernel passes a valid `info`.
    let (code, address) = unsafe { ((*info).si_code, (*info).si_addr().addr()) };
    let mut is_handled = false;
    for pages in RANGES.iter().map_while(OnceLock::get) {
        if code == SEGV_ACCERR && pages.contains(&address) {
            // Another thread can read the count, or protect the pages again, at any point.
            WRITE_COUNT.fetch_add(1, Ordering::SeqCst);
            is_handled |= set_access(pages, libc::PROT_READ | libc::PROT_WRITE);
            WRITE_COUNT.fetch_add(1, Ordering::SeqCst);
        }
    }
    if let Some(previous) = PREVIOUS_ACTION.get().filter(|_| !is_handled) {
        // SAFETY: both calls are async-signal-safe. A faulting instruction runs again.
        unsafe {
            libc::sigaction(signal, previous, ptr::null_mut());
            if code <= 0 {
                libc::raise(signal);
            }
        }
    }
}
