//! An array whose save costs what changed.

use std::borrow::Cow;
use std::fmt;
use std::ops::{Bound, Deref, Index, IndexMut, Range, RangeBounds};
use std::sync::{Mutex, PoisonError};

use bytemuck::Pod;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::collector::{self, Tracking};
use super::dirty_ranges::DirtyRanges;
use super::elements::Elements;
use super::source;
use crate::CodecError;
use crate::packed_array::serialize_elements;
use crate::schema::{TracedBuffer, is_tracing};

/// A smaller buffer is part of its owner's encoding, where comparison finds its changes.
pub(super) const MIN_TRACKED_BYTES: usize = 1024;

/// A `Vec` of plain data that records which elements are written, so that a commit costs what
/// changed, whatever the size.
///
/// Use it anywhere in an actor's state: as a field, or inside collections. Reads go through
/// `Deref` to a slice. Every element that is borrowed mutably counts as changed. A buffer that is
/// new to its actor, a clone included, is recorded whole once.
///
/// Outside an actor's saved state, as in a message, it serializes like a `Vec<T>`. Inside, its
/// elements are stored in the host's byte order, and it encodes as a reference, so bytes from
/// inside `State::save` can be decoded only inside the matching `load`.
///
/// ```
/// let mut weights = seqmail::TrackedBuffer::from(vec![0.0_f32; 1 << 20]);
/// weights[7] += 0.5;
/// weights.get_range_mut(100..104).fill(1.0);
/// assert_eq!(weights.iter().sum::<f32>(), 4.5);
/// ```
pub struct TrackedBuffer<T: Pod = u8> {
    elements: Elements<T>,
    /// A save resets it through a shared reference. Writes have `&mut self`, and do not lock.
    tracking: Mutex<Tracking>,
}

impl<T: Pod> TrackedBuffer<T> {
    pub fn new() -> Self {
        Vec::new().into()
    }

    /// Unlike a read of the elements, it does not make the verification of a save copy them.
    #[inline]
    pub fn len(&self) -> usize {
        self.elements.get_count()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the elements in `range`, which then count as changed.
    ///
    /// # Panics
    ///
    /// If `range` is out of bounds.
    #[inline]
    #[track_caller]
    pub fn get_range_mut(&mut self, range: impl RangeBounds<usize>) -> &mut [T] {
        let bounds = (range.start_bound().cloned(), range.end_bound().cloned());
        let length = self.elements[bounds].len();
        let start = match bounds.0 {
            Bound::Included(start) => start,
            Bound::Excluded(before) => before + 1,
            Bound::Unbounded => 0,
        };
        self.mark_changed(start..start + length);
        &mut self.elements[start..start + length]
    }

    /// Replaces the content with `elements`. Only the ranges that differ count as changed.
    pub fn assign(&mut self, elements: &[T]) {
        self.truncate(elements.len());
        let (common, added) = elements.split_at(self.len());
        self.assign_range(0, common);
        self.extend_from_slice(added);
    }

    /// Like [`Self::assign`], for the elements from `start` on.
    ///
    /// # Panics
    ///
    /// If `elements` do not fit.
    #[inline]
    pub fn assign_range(&mut self, start: usize, elements: &[T]) {
        let old = &mut self.elements[start..start + elements.len()];
        let (old, new) = (bytemuck::cast_slice_mut(old), bytemuck::cast_slice(elements));
        let tracking = self.tracking.get_mut().unwrap_or_else(PoisonError::into_inner);
        if tracking.origin.is_some() {
            copy_differences(old, new, start * size_of::<T>(), &mut tracking.dirty_ranges);
        } else {
            old.copy_from_slice(new);
        }
    }

    pub fn push(&mut self, element: T) {
        self.extend_from_slice(&[element]);
    }

    pub fn extend_from_slice(&mut self, elements: &[T]) {
        self.mark_changed(self.len()..self.len() + elements.len());
        self.elements.extend_from_slice(elements);
    }

    /// Truncates the buffer to `length`, or extends it with copies of `value`.
    pub fn resize(&mut self, length: usize, value: T) {
        let old_length = self.len();
        self.elements.resize(length, value);
        self.mark_changed(old_length.min(length)..length);
    }

    pub fn truncate(&mut self, length: usize) {
        self.elements.truncate(length);
    }

    /// Appends the buffer to `output`, for a hand-written [`State::save`](crate::State::save).
    #[inline]
    pub fn write_to(&self, output: &mut Vec<u8>) {
        let (header, inline_bytes) = self.encode();
        output.extend_from_slice(&header.to_le_bytes());
        output.extend_from_slice(inline_bytes);
    }

    /// Removes what [`Self::write_to`] wrote from the front of `input`, for a hand-written
    /// [`State::load`](crate::State::load).
    pub fn read_from(input: &mut &[u8]) -> Result<Self, CodecError> {
        let parts = input.split_first_chunk().and_then(|(header, rest)| {
            let header = u64::from_le_bytes(*header);
            let inline_length = if header % 2 == 0 { header / 2 } else { 0 };
            Some((header, rest.split_at_checked(inline_length.try_into().ok()?)?))
        });
        let (header, (inline_bytes, rest)) = parts.ok_or_else(|| {
            CodecError::new(format!("a TrackedBuffer is cut off after {} bytes", input.len()))
        })?;
        let buffer = Self::decode(header, inline_bytes)?;
        *input = rest;
        Ok(buffer)
    }

    /// Returns twice the length and the bytes, or twice the index in the running save plus one.
    #[inline]
    fn encode(&self) -> (u64, &[u8]) {
        let bytes: &[u8] = bytemuck::cast_slice(self);
        if bytes.len() < MIN_TRACKED_BYTES || !collector::is_saving() {
            return (2 * bytes.len() as u64, bytes);
        }
        let mut tracking = self.tracking.lock().unwrap_or_else(PoisonError::into_inner);
        (2 * collector::register_buffer(bytes, &mut tracking) as u64 + 1, &[])
    }

    fn decode(header: u64, inline_bytes: &[u8]) -> Result<Self, CodecError> {
        if header.is_multiple_of(2) {
            return Ok(source::copy_elements(inline_bytes)?.into());
        }
        let (elements, origin) = source::load_buffer((header / 2) as usize)?;
        Ok(Self { elements, tracking: Mutex::new(Tracking { origin, ..Tracking::default() }) })
    }

    #[inline]
    fn mark_changed(&mut self, range: Range<usize>) {
        let tracking = self.tracking.get_mut().unwrap_or_else(PoisonError::into_inner);
        if tracking.origin.is_some() && !range.is_empty() {
            tracking.dirty_ranges.insert(range.start * size_of::<T>()..range.end * size_of::<T>());
        }
    }
}

impl<T: Pod> From<Vec<T>> for TrackedBuffer<T> {
    fn from(elements: Vec<T>) -> Self {
        const { assert!(size_of::<T>() > 0, "the elements of a TrackedBuffer must have a size") };
        Self { elements: Elements::Present(elements), tracking: Mutex::default() }
    }
}

impl<T: Pod> From<TrackedBuffer<T>> for Vec<T> {
    fn from(mut buffer: TrackedBuffer<T>) -> Self {
        std::mem::take(&mut buffer.elements)
    }
}

impl<T: Pod> FromIterator<T> for TrackedBuffer<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        Vec::from_iter(elements).into()
    }
}

impl<T: Pod> Deref for TrackedBuffer<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.elements
    }
}

impl<T: Pod, I: std::slice::SliceIndex<[T]>> Index<I> for TrackedBuffer<T> {
    type Output = I::Output;

    #[inline]
    fn index(&self, index: I) -> &I::Output {
        &self.elements[index]
    }
}

impl<T: Pod> IndexMut<usize> for TrackedBuffer<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.get_range_mut(index..=index)[0]
    }
}

impl<T: Pod> Default for TrackedBuffer<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T: Pod> Clone for TrackedBuffer<T> {
    fn clone(&self) -> Self {
        self.to_vec().into()
    }
}

impl<T: Pod + PartialEq> PartialEq for TrackedBuffer<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Pod + Eq> Eq for TrackedBuffer<T> {}

impl<T: Pod + fmt::Debug> fmt::Debug for TrackedBuffer<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

impl<T: Pod + Serialize> Serialize for TrackedBuffer<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if is_tracing() {
            return serializer.serialize_unit();
        } else if !collector::is_saving() {
            return serialize_elements(self, serializer);
        }
        let (header, inline_bytes) = self.encode();
        (header, ByteString(inline_bytes)).serialize(serializer)
    }
}

impl<'de, T: Pod + Deserialize<'de>> Deserialize<'de> for TrackedBuffer<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if is_tracing() {
            return TracedBuffer::deserialize(deserializer).map(|it| it.tracked_elements.into());
        } else if !source::is_loading() {
            return Vec::deserialize(deserializer).map(Self::from);
        }
        let (header, inline_bytes) = <(u64, InlineBytes<'de>)>::deserialize(deserializer)?;
        Self::decode(header, &inline_bytes.0).map_err(D::Error::custom)
    }
}

/// Makes `old` equal to `new`, which has the same length. `start` is their offset in the buffer.
fn copy_differences(old: &mut [u8], new: &[u8], start: usize, dirty_ranges: &mut DirtyRanges) {
    const CELL_BYTES: usize = 16;
    const BLOCK_BYTES: usize = CELL_BYTES * u64::BITS as usize;
    let blocks = old.chunks_mut(BLOCK_BYTES).zip(new.chunks(BLOCK_BYTES)).enumerate();
    for (block_index, (old, new)) in blocks.filter(|(_, (old, new))| old != new) {
        let (old_cells, old_rest) = old.as_chunks::<CELL_BYTES>();
        let (new_cells, new_rest) = new.as_chunks::<CELL_BYTES>();
        // One bit for each cell that differs, so that a run of them costs one insertion.
        let cells = old_cells.iter().zip(new_cells).rev();
        let mut mask = cells
            .fold(u64::from(old_rest != new_rest), |mask, (a, b)| mask << 1 | u64::from(a != b));
        let offset = start + block_index * BLOCK_BYTES;
        while mask != 0 {
            let first_cell = mask.trailing_zeros();
            let end_cell = first_cell + (mask >> first_cell).trailing_ones();
            let end = new.len().min(end_cell as usize * CELL_BYTES);
            dirty_ranges.insert(offset + first_cell as usize * CELL_BYTES..offset + end);
            mask &= u64::MAX.unbounded_shl(end_cell);
        }
        old.copy_from_slice(new);
    }
}

/// Reads a `ByteString`, without a copy if the format allows that.
#[derive(Deserialize)]
#[serde(transparent)]
struct InlineBytes<'a>(#[serde(borrow)] Cow<'a, [u8]>);

/// Serializes in one copy, where a slice would serialize element by element.
struct ByteString<'a>(&'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}
