//! Cache prefetch hints.
//!
//! A node touches each actor about twice a tick, so nearly every first access misses the cache.
//! Hints issued a few actors ahead let those misses overlap.

const LINE_BYTES: usize = 64;
/// Beyond this the hardware prefetcher has picked up the stream.
const MAX_LINE_COUNT: usize = 24;

#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The range need not be valid memory. No branch depends on its alignment.
#[inline(always)]
pub fn prefetch_range(start: *const u8, length: usize) {
    let Some(last) = length.min(MAX_LINE_COUNT * LINE_BYTES).checked_sub(1) else { return };
    (0..last).step_by(LINE_BYTES).for_each(|offset| prefetch_line(start.wrapping_add(offset)));
    prefetch_line(start.wrapping_add(last));
}

#[inline(always)]
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub(crate) fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch never faults and changes no memory, and every x86-64 processor has SSE.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[inline(always)]
#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch_line(_address: *const u8) {}
