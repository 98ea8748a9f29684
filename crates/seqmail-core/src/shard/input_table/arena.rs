//! Memory that is written without being loaded into the cache.
//!
//! A message is read a whole round after it arrives. An ordinary store would first read its line
//! from memory, which takes three to five times as long.

use bytemuck::{Pod, Zeroable};

use crate::prefetch::prefetch;

pub(super) const LINE_BYTES: usize = 64;
pub(super) const SEGMENT_LINES: usize = 512;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; LINE_BYTES]);

/// It grows by segments, since moving it would touch as much new memory as it has.
#[derive(Default)]
pub(super) struct Arena {
    segments: Vec<Box<[Line; SEGMENT_LINES]>>,
}

/// Streaming stores are unordered. This type has the only access to the arena until it has fenced them.
pub(super) struct ArenaWriter<'a>(&'a mut Arena);

impl Arena {
    #[cfg(test)]
    pub fn get_line_count(&self) -> usize {
        self.segments.len() * SEGMENT_LINES
    }

    /// The lines must be in one segment.
    #[inline(always)]
    pub fn get_lines(&self, first_line: usize, line_count: usize) -> &[u8] {
        let segment = &self.segments[first_line / SEGMENT_LINES];
        bytemuck::cast_slice(&segment[first_line % SEGMENT_LINES..][..line_count])
    }

    /// Frees the segments after the first `line_count` lines.
    pub fn truncate(&mut self, line_count: usize) {
        self.segments.truncate(line_count.div_ceil(SEGMENT_LINES));
    }

    #[inline]
    pub fn start_writing(&mut self) -> ArenaWriter<'_> {
        prefetch(&self.segments[..]);
        ArenaWriter(self)
    }
}

impl ArenaWriter<'_> {
    pub fn reserve_lines(&mut self, line_count: usize) {
        self.0.segments.resize_with(line_count.div_ceil(SEGMENT_LINES), bytemuck::zeroed_box);
    }

    /// Fills `line_count` lines of one segment from the start of `source`, which may end within the
    /// last of them.
    #[inline(always)]
    pub fn write_lines(&mut self, first_line: usize, line_count: usize, source: &[u8]) {
        let segment = &mut self.0.segments[first_line / SEGMENT_LINES];
        let targets = &mut segment[first_line % SEGMENT_LINES..][..line_count];
        let (lines, remainder) = source.as_chunks();
        stream_lines(targets, lines);
        if let Some(last @ [_]) = targets.get_mut(lines.len()..) {
            let mut padded = [0; LINE_BYTES];
            padded[..remainder.len()].copy_from_slice(remainder);
            stream_lines(last, &[padded]);
        }
    }
}

impl Drop for ArenaWriter<'_> {
    #[inline]
    fn drop(&mut self) {
        fence_stores();
    }
}

#[inline(always)]
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn stream_lines(targets: &mut [Line], sources: &[[u8; LINE_BYTES]]) {
    use std::arch::x86_64::{__m128i, _mm_stream_si128};
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the feature.
        return unsafe { stream_whole_lines(targets, sources) };
    }
    let targets: &mut [__m128i] = bytemuck::cast_slice_mut(targets);
    for (target, source) in targets.iter_mut().zip(sources.as_flattened().as_chunks::<16>().0) {
        // SAFETY: `target` is aligned and exclusive. `ArenaWriter` fences before any other access.
        unsafe { _mm_stream_si128(target, bytemuck::cast(*source)) }
    }
}

/// One store for each line takes 0.6 of the time of four.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
#[allow(unsafe_code)]
fn stream_whole_lines(targets: &mut [Line], sources: &[[u8; LINE_BYTES]]) {
    use std::arch::x86_64::{_mm512_loadu_si512, _mm512_stream_si512};
    for (target, source) in targets.iter_mut().zip(sources) {
        // SAFETY: as in `stream_lines`. `source` has 64 bytes, and the load needs no alignment.
        unsafe {
            let line = _mm512_loadu_si512(source.as_ptr().cast());
            _mm512_stream_si512(std::ptr::from_mut(target).cast(), line);
        }
    }
}

#[inline(always)]
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn fence_stores() {
    // SAFETY: every x86-64 processor has SSE.
    unsafe { std::arch::x86_64::_mm_sfence() }
}

#[inline(always)]
#[cfg(not(target_arch = "x86_64"))]
fn stream_lines(targets: &mut [Line], sources: &[[u8; LINE_BYTES]]) {
    targets.iter_mut().zip(sources).for_each(|(target, source)| target.0 = *source);
}

#[inline(always)]
#[cfg(not(target_arch = "x86_64"))]
fn fence_stores() {}
