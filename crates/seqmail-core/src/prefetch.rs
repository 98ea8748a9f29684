//! Cache prefetch hints.
//!
//! A node touches each actor about twice a tick, so nearly every first access misses the cache.
//! Hints issued a few actors ahead let those misses overlap.

const LINE_BYTES: usize = 64;
/// Beyond this the hardware prefetcher has picked up the stream.
const MAX_LINE_COUNT: usize = 24;
/// A pointee's length is unknown.
const POINTEE_BYTES: usize = 3 * LINE_BYTES + 1;
/// A word that differs from a heap address only in this many low bits is probably one too.
const HEAP_ADDRESS_BITS: u32 = 36;
/// One value in this many is searched for pointers.
const POINTER_SCAN_INTERVAL: u8 = 32;

/// Loads what boxed values of unknown types point to, such as the vectors in actors' states.
/// Consecutive values mostly have one type, so only some are searched for pointers.
#[derive(Default)]
pub(crate) struct PointeePrefetcher {
    /// A bit for each of the first 64 words of the last searched value that was a probable pointer.
    pointer_mask: u64,
    values_until_scan: u8,
}

impl PointeePrefetcher {
    #[inline]
    pub fn prefetch_pointees<T: ?Sized>(&mut self, value: &T) {
        let (is_scan, address) = (self.values_until_scan == 0, std::ptr::from_ref(value).addr());
        self.values_until_scan =
            self.values_until_scan.checked_sub(1).unwrap_or(POINTER_SCAN_INTERVAL - 1);
        let mut candidates = if is_scan { u64::MAX } else { self.pointer_mask };
        let mut pointer_mask = 0;
        while candidates != 0
            && let index = candidates.trailing_zeros()
            && let Some(word) = read_word(value, index as usize)
        {
            candidates &= candidates - 1;
            if (word ^ address) as u64 >> HEAP_ADDRESS_BITS == 0 {
                pointer_mask |= 1 << index;
                prefetch_range(std::ptr::without_provenance(word), POINTEE_BYTES);
            }
        }
        if is_scan {
            self.pointer_mask = pointer_mask;
        }
    }
}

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

/// Loads into the second-level cache, which has room for more outstanding misses than the first.
#[inline(always)]
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub(crate) fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    // SAFETY: a prefetch never faults and changes no memory, and every x86-64 processor has SSE.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

#[inline(always)]
#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch_line(_address: *const u8) {}

/// Returns the word of `value` at `index`, if it has one. That of its padding is arbitrary.
#[inline(always)]
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn read_word<T: ?Sized>(value: &T, index: usize) -> Option<usize> {
    (index < size_of_val(value) / size_of::<usize>()).then(|| {
        let (address, word);
        address = std::ptr::from_ref(value).cast::<usize>().wrapping_add(index);
        // SAFETY: the word is inside `value`. Unlike a read in Rust, the instruction needs no
        // alignment, and gives some integer for uninitialized or concurrently written bytes.
        unsafe {
            std::arch::asm!(
                "mov {word}, qword ptr [{address}]",
                word = lateout(reg) word,
                address = in(reg) address,
                options(nostack, preserves_flags, readonly),
            );
        }
        word
    })
}

#[inline(always)]
#[cfg(not(target_arch = "x86_64"))]
fn read_word<T: ?Sized>(_value: &T, _index: usize) -> Option<usize> {
    None
}

#[cfg(target_arch = "x86_64")]
#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scan_finds_the_words_with_nearby_addresses_and_reads_no_shorter_value_beyond_its_end() {
        let (mut prefetcher, mut words) = (PointeePrefetcher::default(), [7_usize; 70]);
        let address = words.as_ptr().addr();
        (words[1], words[63], words[64]) = (address, address ^ 4096, address);
        prefetcher.prefetch_pointees(&words);
        assert_eq!(prefetcher.pointer_mask, 1 << 63 | 1 << 1);
        (0..POINTER_SCAN_INTERVAL).for_each(|_| prefetcher.prefetch_pointees(&words[..2]));
        assert_eq!(prefetcher.pointer_mask, 1 << 1);
        assert_eq!([read_word(&[0_u8; 15], 0), read_word(&[0_u8; 15], 1)], [Some(0), None]);
    }
}
