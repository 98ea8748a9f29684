//! One actor's saved state.
//!
//! A large state keeps a log of its recent patches. The log is what a standby's delta ships, and it
//! is applied in bulk, so a commit costs what changed and causes no scattered cache misses.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::patch::{apply_patches, validate_patches};
use crate::prefetch::{prefetch, prefetch_range};

/// A smaller state is patched at once, and is copied whole into a delta.
pub(super) const MIN_LOGGED_STATE_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct SavedState {
    /// Shared, copy-on-write, with turns that load it and transfers in progress.
    bytes: Arc<Vec<u8>>,
    log: Option<Box<PatchLog>>,
}

struct PatchLog {
    /// Encoded patch lists, oldest first.
    patches: Vec<u8>,
    /// The record index and the length of each list.
    entries: VecDeque<(u64, u32)>,
    /// The lists before this offset are applied to `bytes`.
    applied_offset: usize,
    /// The log has every change after this record.
    floor_index: u64,
    state_length: usize,
}

/// The records that an update covers: those after `base_index`, up to `end_index`.
#[derive(Clone, Copy)]
pub(super) struct IndexRange {
    pub base_index: u64,
    pub end_index: u64,
}

impl SavedState {
    #[inline]
    pub(super) fn prefetch_header(&self) {
        match &self.log {
            // The reference counts precede the vector.
            None => prefetch_range(Arc::as_ptr(&self.bytes).cast::<u8>().wrapping_sub(16), 40),
            Some(log) => prefetch(&**log),
        }
    }

    #[inline]
    pub(super) fn prefetch_content(&self) {
        match &self.log {
            None => prefetch(self.bytes.as_slice()),
            Some(log) => prefetch_range(log.patches.as_ptr_range().end, 256),
        }
    }

    pub fn get_length(&self) -> usize {
        self.log.as_ref().map_or(self.bytes.len(), |log| log.state_length)
    }

    #[inline]
    pub fn get_bytes(&mut self) -> &Arc<Vec<u8>> {
        if let Some(log) = self.log.as_mut().filter(|log| log.applied_offset < log.patches.len()) {
            let mut reader = Reader::with_offset(&log.patches, log.applied_offset);
            let bytes = Arc::make_mut(&mut self.bytes);
            while !reader.is_empty() {
                apply_patches(bytes, &mut reader).expect("logged patches are validated");
            }
            log.applied_offset = log.patches.len();
        }
        &self.bytes
    }

    /// Returns bytes and the patch lists that make them current, without applying anything.
    pub(super) fn get_parts(&self) -> (&Arc<Vec<u8>>, &[u8]) {
        (&self.bytes, self.log.as_ref().map_or(&[], |log| &log.patches[log.applied_offset..]))
    }

    /// Returns the patch lists of the records after `base_index`, if the log still has them.
    pub(super) fn get_patches_after(&self, base_index: u64) -> Option<&[u8]> {
        let log = self.log.as_ref().filter(|log| log.floor_index <= base_index)?;
        let newer = log.entries.iter().rev().take_while(|(index, _)| *index > base_index);
        Some(
            &log.patches
                [log.patches.len() - newer.map(|(_, length)| *length as usize).sum::<usize>()..],
        )
    }

    /// Takes one patch list. `jitter` spreads the bulk work of similar actors over time.
    #[inline]
    pub(super) fn patch(
        &mut self,
        range: IndexRange,
        jitter: u32,
        reader: &mut Reader<'_>,
    ) -> Result<(), DecodeError> {
        if self.log.is_none() && self.bytes.len() < MIN_LOGGED_STATE_BYTES {
            return apply_patches(Arc::make_mut(&mut self.bytes), reader);
        }
        let (old_length, input) = (self.get_length(), reader.get_remainder());
        let state_length = validate_patches(old_length, reader)?;
        let patches = &input[..input.len() - reader.get_remainder().len()];
        let log = self.log.get_or_insert_with(|| {
            let (patches, entries) = Default::default();
            // The state may have changed earlier in the same record, while it was small.
            Box::new(PatchLog {
                patches,
                entries,
                applied_offset: 0,
                floor_index: range.end_index,
                state_length,
            })
        });
        log.patches.extend_from_slice(patches);
        log.entries.push_back((range.end_index, patches.len() as u32));
        log.state_length = state_length;
        if range.base_index + 1 != range.end_index {
            // A delta does not say which of its records made which change.
            log.floor_index = range.end_index;
        }
        let max_log_bytes = (state_length / 128 + 512) * (8 + jitter as usize % 8);
        if log.patches.len() > max_log_bytes {
            self.trim_log(max_log_bytes / 2);
        }
        Ok(())
    }

    fn trim_log(&mut self, retained_bytes: usize) {
        self.get_bytes();
        let Some(log) = &mut self.log else { return };
        let mut removed_bytes = 0;
        while log.patches.len() - removed_bytes > retained_bytes
            && let Some((index, length)) = log.entries.pop_front()
        {
            log.floor_index = log.floor_index.max(index);
            removed_bytes += length as usize;
        }
        log.patches.drain(..removed_bytes);
        log.patches.shrink_to(4 * retained_bytes);
        log.applied_offset = log.patches.len();
    }
}
