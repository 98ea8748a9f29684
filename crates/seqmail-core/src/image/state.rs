//! One actor's saved state.
//!
//! A large state keeps a log of its recent patches. The log is what a standby's delta ships, and it
//! is applied in bulk, so a commit costs what changed and causes no scattered cache misses.
//! It reaches back to the standby's position, unless the whole state is about as cheap to send.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;

use super::ShardImage;
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::patch::{apply_patches, validate_patches};
use crate::id::{RecordIndex, Slot};
use crate::prefetch::{prefetch, prefetch_range};

/// A smaller state is patched at once, and is copied whole into a delta.
pub(super) const MIN_LOGGED_STATE_BYTES: usize = 4 << 10;
/// How far ahead of a patch its record is loaded: a few actors.
const RECORD_PREFETCH_BYTES: usize = 3 << 10;

pub(crate) enum SavedState {
    Small(Vec<u8>),
    /// Has had at least `MIN_LOGGED_STATE_BYTES`.
    Logged(Box<LoggedState>),
}

pub(crate) struct LoggedState {
    /// Shared, copy-on-write, with turns that load it and transfers in progress.
    bytes: Arc<Vec<u8>>,
    /// Encoded patch lists, oldest first.
    patches: Vec<u8>,
    /// The record index and the length of each list.
    entries: VecDeque<(RecordIndex, u32)>,
    /// The lists before this offset are applied to `bytes`.
    applied_offset: usize,
    /// The log has every change after this record.
    floor_index: RecordIndex,
    state_length: usize,
    /// The log is applied and trimmed once it is longer.
    max_log_bytes: usize,
}

/// The records that an update covers: those after `base_index`, up to `end_index`.
#[derive(Clone, Copy)]
pub(super) struct IndexRange {
    pub base_index: RecordIndex,
    pub end_index: RecordIndex,
    /// The shard's `standby_index`.
    pub standby_index: Option<RecordIndex>,
}

struct SharedBytes(Arc<Vec<u8>>);

impl Default for SavedState {
    fn default() -> Self {
        Self::Small(Vec::new())
    }
}

impl SavedState {
    #[inline]
    pub(super) fn prefetch_header(&self) {
        if let Self::Logged(state) = self {
            prefetch(&**state);
        }
    }

    #[inline]
    pub(super) fn prefetch_content(&self) {
        match self {
            Self::Small(bytes) => prefetch(bytes.as_slice()),
            Self::Logged(state) => prefetch_range(state.patches.as_ptr_range().end, 256),
        }
    }

    pub fn get_length(&self) -> usize {
        match self {
            Self::Small(bytes) => bytes.len(),
            Self::Logged(state) => state.state_length,
        }
    }

    #[inline]
    pub fn get_bytes(&mut self) -> &[u8] {
        if let Self::Logged(state) = self {
            state.apply_log();
        }
        self.get_parts().0
    }

    /// Like `get_bytes`, for use after the state has changed. Only a small state is copied.
    pub fn share_bytes(&mut self) -> Bytes {
        self.get_bytes();
        self.share_base()
    }

    /// Returns bytes and the patch lists that make them current, without applying anything.
    #[inline]
    pub(super) fn get_parts(&self) -> (&[u8], &[u8]) {
        match self {
            Self::Small(bytes) => (bytes, &[]),
            Self::Logged(state) => (&state.bytes, &state.patches[state.applied_offset..]),
        }
    }

    /// Returns the first of `get_parts`.
    pub(super) fn share_base(&self) -> Bytes {
        match self {
            Self::Small(bytes) => Bytes::copy_from_slice(bytes),
            Self::Logged(state) => Bytes::from_owner(SharedBytes(state.bytes.clone())),
        }
    }

    /// Returns the patch lists of the records after `base_index`, if the log still has them.
    pub(super) fn get_patches_after(&self, base_index: RecordIndex) -> Option<&[u8]> {
        let Self::Logged(state) = self else { return None };
        let newer = state.entries.iter().rev().take_while(|(index, _)| *index > base_index);
        let length: usize = newer.map(|(_, length)| *length as usize).sum();
        (state.floor_index <= base_index).then(|| &state.patches[state.patches.len() - length..])
    }

    /// Replaces a small state by `state` if that has its length, which costs less than its patches.
    #[inline]
    pub(super) fn try_overwrite(&mut self, state: &[u8]) -> bool {
        let Self::Small(bytes) = self else { return false };
        let has_length = bytes.len() == state.len();
        if has_length {
            bytes.copy_from_slice(state);
        }
        has_length
    }

    #[inline]
    pub(super) fn patch_valid(&mut self, range: IndexRange, slot: Slot, patches: &[u8]) {
        self.patch(range, slot.0, &mut Reader::new(patches)).expect("the patches are valid");
    }

    /// Takes one patch list. `jitter` spreads the bulk work of similar actors over time.
    #[inline]
    pub(super) fn patch(
        &mut self,
        range: IndexRange,
        jitter: u32,
        reader: &mut Reader<'_>,
    ) -> Result<(), DecodeError> {
        let bytes = match self {
            Self::Small(bytes) => bytes,
            Self::Logged(state) => {
                state.log_patches(range, jitter, reader)?;
                // A removed actor frees its memory on every replica.
                if state.state_length == 0 {
                    *self = Self::default();
                }
                return Ok(());
            }
        };
        // The hardware does not stream a record fast enough for the copies of its later patches.
        if let Some(later) = reader.get_remainder().get(RECORD_PREFETCH_BYTES..) {
            prefetch(&later[..later.len().min(bytes.len() + 64)]);
        }
        apply_patches(bytes, reader)?;
        if bytes.is_empty() {
            bytes.shrink_to_fit();
        } else if bytes.len() >= MIN_LOGGED_STATE_BYTES {
            *self = Self::Logged(Box::new(LoggedState {
                state_length: bytes.len(),
                bytes: Arc::new(mem::take(bytes)),
                patches: Vec::new(),
                entries: VecDeque::new(),
                applied_offset: 0,
                floor_index: range.end_index,
                max_log_bytes: 0,
            }));
        }
        Ok(())
    }
}

impl LoggedState {
    fn log_patches(
        &mut self,
        range: IndexRange,
        jitter: u32,
        reader: &mut Reader<'_>,
    ) -> Result<(), DecodeError> {
        let input = reader.get_remainder();
        self.state_length = validate_patches(self.state_length, reader)?;
        let patches = &input[..input.len() - reader.get_remainder().len()];
        if patches.len() > self.get_max_retained_bytes(jitter) {
            self.apply_unlogged(patches, range.end_index);
            return Ok(());
        }
        let log_bytes = self.patches.len() + patches.len();
        if log_bytes > self.patches.capacity() {
            // Plain doubling would waste up to the log's size, in three replicas.
            let capacity = (2 * log_bytes).min(self.max_log_bytes) + patches.len();
            self.patches.reserve_exact(capacity.max(log_bytes) - self.patches.len());
        }
        self.patches.extend_from_slice(patches);
        self.entries.push_back((range.end_index, patches.len() as u32));
        if range.base_index.get_next() != range.end_index {
            // A delta does not say which of its records made which change.
            self.floor_index = range.end_index;
        }
        if log_bytes > self.max_log_bytes {
            self.trim_log(range.standby_index, jitter);
        }
        Ok(())
    }

    fn apply_log(&mut self) {
        let mut reader = Reader::with_offset(&self.patches, self.applied_offset);
        if reader.is_empty() {
            return;
        }
        let bytes = Arc::make_mut(&mut self.bytes);
        while !reader.is_empty() {
            apply_patches(bytes, &mut reader).expect("logged patches are validated");
        }
        self.applied_offset = self.patches.len();
    }

    /// For a validated list that no trim would retain, so that logging it would only add a copy.
    fn apply_unlogged(&mut self, patches: &[u8], end_index: RecordIndex) {
        self.apply_log();
        apply_patches(Arc::make_mut(&mut self.bytes), &mut Reader::new(patches))
            .expect("the patches are validated");
        self.patches.clear();
        self.entries.clear();
        (self.applied_offset, self.floor_index) = (0, end_index);
    }

    /// Every log keeps this much, for a replica that lacks only the last few records.
    #[inline]
    fn get_batch_bytes(&self, jitter: u32) -> usize {
        (self.state_length / 2048 + 256) * (8 + jitter as usize % 8)
    }

    #[inline]
    fn get_max_retained_bytes(&self, jitter: u32) -> usize {
        self.get_batch_bytes(jitter).max(self.state_length / 2)
    }

    #[cold]
    fn trim_log(&mut self, standby_index: Option<RecordIndex>, jitter: u32) {
        let batch_bytes = self.get_batch_bytes(jitter);
        let max_retained_bytes = self.get_max_retained_bytes(jitter);
        let old_bytes = self.patches.len();
        // Applying the log to a state that a transfer or a snapshot shares would copy the state.
        if Arc::strong_count(&self.bytes) == 1 || self.patches.len() > max_retained_bytes {
            self.apply_log();
            let mut retained_bytes = self.patches.len();
            while let Some(&(index, length)) = self.entries.front() {
                let is_needed = standby_index.is_some_and(|standby_index| index > standby_index);
                let max_bytes = if is_needed { max_retained_bytes } else { batch_bytes };
                if index > self.floor_index && retained_bytes <= max_bytes {
                    break;
                }
                self.entries.pop_front();
                self.floor_index = self.floor_index.max(index);
                retained_bytes -= length as usize;
            }
            self.patches.drain(..self.patches.len() - retained_bytes);
            self.applied_offset = retained_bytes;
        }
        // A trim moves what it retains, so a long log is trimmed less often.
        self.max_log_bytes = self.patches.len() + batch_bytes.max(self.patches.len() / 4);
        // A log grows again in each standby interval, so it keeps the capacity that it has just used.
        let used_bytes = self.max_log_bytes.max(old_bytes);
        if self.patches.len() < old_bytes && self.patches.capacity() > 2 * used_bytes {
            self.patches.shrink_to(used_bytes);
            self.entries.shrink_to_fit();
        }
    }
}

impl ShardImage {
    /// Returns the range of an update from the image's position to `end_index`.
    #[inline]
    pub(super) fn get_index_range(&self, end_index: RecordIndex) -> IndexRange {
        let base_index = self.position.get_record_index();
        IndexRange { base_index, end_index, standby_index: self.standby_index }
    }
}

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
