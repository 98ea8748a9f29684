//! Byte-range differences between two versions of an actor's state.
//!
//! The encoding is the new length, then patches, then a zero. A patch is its length, its distance
//! from the previous patch, and its bytes.

use super::DecodeError;
use super::codec::{Reader, Writer};
use crate::config::MAX_STATE_BYTES;

/// Versions are compared in words. A finer comparison would save less than a patch header costs.
const WORD_BYTES: usize = 8;
/// Unchanged stretches are skipped a cache line at a time.
const BLOCK_BYTES: usize = 64;

/// Describes a state by what changed since its previous save. Offsets must ascend, and bytes
/// beyond the previous length must all be written.
pub struct PatchWriter<'a> {
    buffer: &'a mut Vec<u8>,
    previous_end: usize,
}

impl<'a> PatchWriter<'a> {
    pub fn new(buffer: &'a mut Vec<u8>, state_length: usize) -> Self {
        buffer.write_length(state_length);
        Self { buffer, previous_end: 0 }
    }

    #[inline]
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.write_header(offset, bytes.len());
            self.buffer.extend_from_slice(bytes);
        }
    }

    /// Writes the ranges in which `new` differs from `old`, both of which start at `offset`.
    #[inline]
    pub fn write_differences(&mut self, offset: usize, old: &[u8], new: &[u8]) {
        let mut end = 0;
        while let Some(start) = find_difference(old, new, end) {
            end = find_equal_word(old, new, start);
            self.write(offset + start, &new[start..end]);
        }
    }

    pub fn finish(self) {
        self.buffer.push(0);
    }

    /// The patch's bytes must follow.
    #[inline]
    pub(crate) fn write_header(&mut self, offset: usize, length: usize) {
        self.buffer.write_length(length);
        self.buffer.write_length(
            offset.checked_sub(self.previous_end).expect("patch offsets must ascend"),
        );
        self.previous_end = offset + length;
    }
}

/// Applies patches that may be malformed. After an error the content of `state` is unspecified.
pub fn apply_patches(state: &mut Vec<u8>, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
    let length = visit_patches(state.len(), reader, |length, offset, bytes| {
        match state.get_mut(offset..offset + bytes.len()) {
            Some(range) => range.copy_from_slice(bytes),
            None => {
                state.truncate(offset);
                if length > state.capacity() {
                    // Three replicas hold the spare capacity.
                    state.reserve_exact(length + length / 64 - offset);
                }
                state.extend_from_slice(bytes);
            }
        }
    })?;
    state.truncate(length);
    if length < state.capacity() / 2 {
        state.shrink_to_fit();
    }
    Ok(())
}

/// Checks that the patches fit a state of `old_length` bytes, and returns its new length.
pub(crate) fn validate_patches(
    old_length: usize,
    reader: &mut Reader<'_>,
) -> Result<usize, DecodeError> {
    visit_patches(old_length, reader, |_, _, _| {})
}

/// Calls `visit` with the new length and each patch's offset and bytes. Returns the new length.
#[inline(always)]
fn visit_patches(
    old_length: usize,
    reader: &mut Reader<'_>,
    mut visit: impl FnMut(usize, usize, &[u8]),
) -> Result<usize, DecodeError> {
    let length: usize = reader.read_integer()?;
    // Added bytes are always in a patch, so a short input cannot cause a large allocation.
    if length > MAX_STATE_BYTES || length > old_length + reader.get_remainder().len() {
        return Err(DecodeError("state length exceeds its limit or its patches"));
    }
    let mut end: usize = 0;
    loop {
        let patch_length = reader.read_integer()?;
        let defined_length = old_length.max(end);
        if patch_length == 0 {
            return if defined_length >= length {
                Ok(length)
            } else {
                Err(DecodeError("patches end early"))
            };
        }
        let offset = end.saturating_add(reader.read_integer()?);
        end = offset.saturating_add(patch_length);
        if offset > defined_length || end > length {
            return Err(DecodeError("patch outside the state"));
        }
        visit(length, offset, reader.read_exact(patch_length)?);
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
    let is_changed = tail.len() >= WORD_BYTES
        || old.get(offset..new.len()).is_none_or(|old_tail| !old_tail.iter().eq(tail));
    is_changed.then_some(offset)
}

#[inline]
fn find_equal_word(old: &[u8], new: &[u8], offset: usize) -> usize {
    let common_length = old.len().min(new.len());
    if offset >= common_length {
        return new.len();
    }
    let [old_words, new_words] =
        [old, new].map(|bytes| bytes[offset..common_length].as_chunks::<WORD_BYTES>().0);
    let index = old_words.iter().zip(new_words).position(|(old, new)| old == new);
    index.map_or(new.len(), |index| offset + index * WORD_BYTES)
}

#[inline(always)]
fn is_equal<const LENGTH: usize>(old: &[u8], new: &[u8], offset: usize) -> bool {
    match (old.get(offset..offset + LENGTH), new.get(offset..offset + LENGTH)) {
        // Comparing the slices would call `memcmp`.
        (Some(old), Some(new)) => {
            old.iter().zip(new).fold(0, |bits, (old, new)| bits | (old ^ new)) == 0
        }
        _ => false,
    }
}
