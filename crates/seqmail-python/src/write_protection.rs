//! Detects a write to a large global array in constant time, by making its pages read-only.
//!
//! The first write raises `SIGSEGV`. The handler counts it and makes the range writable again, so
//! the write succeeds. `journal/python-failover-state.md` has the alternatives.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{mem, ptr};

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

/// Returns whether `pages`, which must be writable memory of a live array, are now protected.
pub fn protect_pages(pages: &Range<usize>) -> bool {
    has_fault_handler()
        && RANGES.iter().any(|range| range.get_or_init(|| pages.clone()) == pages)
        && set_access(pages, libc::PROT_READ)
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
