//! The memory of a large saved state.
//!
//! The allocator rounds a large buffer up by as much as an eighth, and its huge pages keep that and
//! the gaps between buffers resident. A mapping of its own costs a state only its pages.

use std::mem;
use std::ops::Deref;

use memmap2::{MmapMut, MmapOptions};

use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::patch::{apply_patches, visit_patches};

/// Linux's default limit of 65,530 mappings then allows at least 32 GiB of states.
const MIN_MAPPED_BYTES: usize = 512 << 10;
/// A mapping has room for growth by this fraction of its state.
const SPARE_DIVISOR: usize = 128;

pub(super) enum StateBytes {
    Heap(Vec<u8>),
    Mapped { mapping: MmapMut, length: usize },
}

impl StateBytes {
    /// After an error the content is unspecified.
    #[inline]
    pub fn apply_patches(&mut self, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        let new_length: usize = reader.clone().read_integer()?;
        let mut bytes = match self {
            Self::Heap(bytes) => mem::take(bytes),
            Self::Mapped { mapping, length }
                if (mapping.len() / 2..=mapping.len()).contains(&new_length) =>
            {
                *length = visit_patches(*length, reader, |_, offset, bytes| {
                    mapping[offset..offset + bytes.len()].copy_from_slice(bytes);
                })?;
                return Ok(());
            }
            Self::Mapped { .. } => self.to_vec(),
        };
        apply_patches(&mut bytes, reader)?;
        *self = bytes.into();
        Ok(())
    }

    /// Returns `None` for a state that is too small, or if the process has too many mappings.
    #[inline]
    fn copy_to_mapping(bytes: &[u8]) -> Option<Self> {
        let length = Some(bytes.len()).filter(|length| *length >= MIN_MAPPED_BYTES)?;
        let capacity = length + length / SPARE_DIVISOR;
        let mut mapping = MmapOptions::new().len(capacity).populate().map_anon().ok()?;
        mapping[..length].copy_from_slice(bytes);
        Some(Self::Mapped { mapping, length })
    }
}

impl From<Vec<u8>> for StateBytes {
    #[inline]
    fn from(bytes: Vec<u8>) -> Self {
        Self::copy_to_mapping(&bytes).unwrap_or(Self::Heap(bytes))
    }
}

impl Clone for StateBytes {
    fn clone(&self) -> Self {
        Self::copy_to_mapping(self).unwrap_or_else(|| Self::Heap(self.to_vec()))
    }
}

impl Deref for StateBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped { mapping, length } => &mapping[..*length],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::patch::PatchWriter;

    #[test]
    fn state_keeps_its_content_while_it_moves_between_the_heap_and_mappings() {
        const SIZE: usize = MIN_MAPPED_BYTES;
        let (mut state, mut expected) = (StateBytes::from(Vec::new()), Vec::new());
        let lengths = [SIZE - 1, SIZE, SIZE + 9, SIZE - 9, SIZE + 5, 4 * SIZE, SIZE, 9, 0];
        for (index, length) in lengths.into_iter().enumerate() {
            let (old, mut patches) = (state.clone(), Vec::new());
            assert!(*old == *expected);
            expected.resize(length, index as u8);
            expected.iter_mut().step_by(70_001).for_each(|byte| *byte ^= 0x80);
            let mut writer = PatchWriter::new(&mut patches, length);
            writer.write_differences(0, &old, &expected);
            writer.finish();
            state.apply_patches(&mut Reader::new(&patches)).unwrap();
            assert!(*state == *expected, "the content differs at length {length}");
            assert_eq!(matches!(state, StateBytes::Mapped { .. }), (1..7).contains(&index));
        }
    }
}
