//! Byte-range differences between two versions of an actor's state.
//!
//! The encoding is the new length, then patches, then a zero. A patch is its length, its distance
//! from the previous patch, and its bytes.

use crate::config::MAX_STATE_BYTES;
use crate::format::DecodeError;
use crate::format::codec::{Reader, Writer};

/// Versions are compared in words. A finer comparison would save less than a patch header costs.
const WORD_BYTES: usize = 8;
/// Unchanged stretches are skipped a cache line at a time.
const BLOCK_BYTES: usize = 64;

/// Writes the patches that turn `old` into `new`.
pub(super) fn write_patches(buffer: &mut Vec<u8>, old: &[u8], new: &[u8]) {
    buffer.write_length(new.len());
    let mut previous_end = 0;
    while let Some(start) = find_difference(old, new, previous_end) {
        let end = find_equal_word(old, new, start);
        write_patch_header(buffer, end - start, start - previous_end);
        buffer.extend_from_slice(&new[start..end]);
        previous_end = end;
    }
    buffer.push(0);
}

/// The patch's bytes must follow.
pub(super) fn write_patch_header(buffer: &mut Vec<u8>, length: usize, distance: usize) {
    buffer.write_length(length);
    buffer.write_length(distance);
}

pub(super) fn apply_patches(
    state: &mut Vec<u8>,
    reader: &mut Reader<'_>,
) -> Result<(), DecodeError> {
    let length: usize = reader.read_integer()?;
    // Added bytes are always in a patch, so a short input cannot cause a large allocation.
    if length > MAX_STATE_BYTES || length > state.len() + reader.get_remainder().len() {
        return Err(DecodeError("state length exceeds its limit or its patches"));
    }
    if length > state.capacity() {
        state.reserve_exact(length + length / 16 - state.len());
    }
    state.resize(length, 0);
    if length < state.capacity() / 2 {
        state.shrink_to_fit();
    }
    let mut remainder = state.as_mut_slice();
    loop {
        let patch_length = reader.read_integer()?;
        if patch_length == 0 {
            return Ok(());
        }
        let target = remainder.get_mut(reader.read_integer::<usize>()?..);
        let target = target.and_then(|tail| tail.split_at_mut_checked(patch_length));
        let (range, tail) = target.ok_or(DecodeError("patch outside the state"))?;
        range.copy_from_slice(reader.read_exact(patch_length)?);
        remainder = tail;
    }
}

/// Returns the offset of the first word from `offset` on that differs or is new.
#[inline]
fn find_difference(old: &[u8], new: &[u8], mut offset: usize) -> Option<usize> {
    while is_equal::<BLOCK_BYTES>(old, new, offset) {
        offset += BLOCK_BYTES;
    }
    while is_equal::<WORD_BYTES>(old, new, offset) {
        offset += WORD_BYTES;
    }
    let tail = new.get(offset..).filter(|tail| !tail.is_empty())?;
    (tail.len() >= WORD_BYTES || old.get(offset..new.len()) != Some(tail)).then_some(offset)
}

#[inline]
fn find_equal_word(old: &[u8], new: &[u8], mut offset: usize) -> usize {
    while offset < old.len().min(new.len()) {
        if is_equal::<WORD_BYTES>(old, new, offset) {
            return offset;
        }
        offset += WORD_BYTES;
    }
    new.len()
}

#[inline(always)]
fn is_equal<const LENGTH: usize>(old: &[u8], new: &[u8], offset: usize) -> bool {
    match (old.get(offset..offset + LENGTH), new.get(offset..offset + LENGTH)) {
        (Some(old), Some(new)) => old == new,
        _ => false,
    }
}
