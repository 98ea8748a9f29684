//! Memory that is written without being loaded into the cache.
//!
//! A message is read a whole round after it arrives. An ordinary store would first read its line
//! from memory, which takes four times as long as the copy.

use bytemuck::{Pod, Zeroable};

pub(super) const LINE_BYTES: usize = 64;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; LINE_BYTES]);

#[derive(Default)]
pub(super) struct Arena {
    lines: Vec<Line>,
}

/// Streaming stores are unordered. This type has the only access to the arena until it has fenced them.
pub(super) struct ArenaWriter<'a>(&'a mut Arena);

impl Arena {
    #[inline(always)]
    pub fn get_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.lines)
    }

    pub fn truncate(&mut self, line_count: usize) {
        self.lines.truncate(line_count);
        if line_count <= self.lines.capacity() / 4 {
            self.lines.shrink_to_fit();
        }
    }

    #[inline]
    pub fn start_writing(&mut self) -> ArenaWriter<'_> {
        ArenaWriter(self)
    }
}

impl ArenaWriter<'_> {
    pub fn add_lines(&mut self, count: usize) {
        fence_stores();
        self.0.lines.resize(self.0.lines.len() + count, Line::zeroed());
    }

    /// Fills `line_count` lines from the start of `source`, which may end within the last of them.
    #[inline(always)]
    pub fn write_lines(&mut self, first_line: usize, line_count: usize, source: &[u8]) {
        let targets = &mut self.0.lines[first_line..first_line + line_count];
        let (lines, remainder) = source.as_chunks();
        targets.iter_mut().zip(lines).for_each(|(target, line)| stream_line(target, line));
        if let Some(target) = targets.get_mut(lines.len()) {
            let mut padded = [0; LINE_BYTES];
            padded[..remainder.len()].copy_from_slice(remainder);
            stream_line(target, &padded);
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
fn stream_line(target: &mut Line, source: &[u8; LINE_BYTES]) {
    use std::arch::x86_64::{__m128i, _mm_stream_si128};
    let targets: &mut [__m128i; 4] = bytemuck::cast_mut(target);
    for (target, source) in targets.iter_mut().zip(source.as_chunks::<16>().0) {
        // SAFETY: `target` is aligned and exclusive. `ArenaWriter` fences before any other access.
        unsafe { _mm_stream_si128(target, bytemuck::cast(*source)) }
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
fn stream_line(target: &mut Line, source: &[u8; LINE_BYTES]) {
    target.0 = *source;
}

#[inline(always)]
#[cfg(not(target_arch = "x86_64"))]
fn fence_stores() {}
