//! Gathers the changes of a state's large buffers, assigns their regions, and writes the patches.
//!
//! A buffer keeps its region, and contributes only its dirty ranges, if the actor's previous save
//! or load was the last to see that very object. Any other buffer is written whole. That one rule
//! covers clones, swaps, moves between actors and reordered collections.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use scoped_tls_hkt::scoped_thread_local;
use seqmail_core::config::MAX_STATE_BYTES;
use seqmail_core::format::patch::PatchWriter;

use super::dirty_ranges::DirtyRanges;
use super::layout::{Layout, LayoutId, PLAIN_FORMAT, Region, append_trailer, get_trailer_length};
use super::replay_checks::FunctionCheck;
use super::source::Content;
use crate::codec::MAX_SCRATCH_BYTES;
use crate::{CodecError, State};

/// Gaps below this size are never worth writing every buffer again.
const MIN_COMPACTED_GAP_BYTES: usize = 64 << 10;
/// A larger state gets room for events only once, and only for a large value.
const MAX_EXTENDED_STATE_BYTES: usize = MAX_STATE_BYTES / 4 * 3;

/// The region that held a buffer's bytes, apart from those written since.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub layout: LayoutId,
    pub index: usize,
}

#[derive(Default)]
pub(super) struct Tracking {
    /// `None` until the buffer is saved or loaded as a large one.
    pub origin: Option<Origin>,
    pub dirty_ranges: DirtyRanges,
}

/// Only a `Save` has an effect on the next save. The others copy every buffer whole.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Purpose {
    #[default]
    Save,
    Copy,
    /// The first event-sourced value that has a sample is written as that.
    Sample,
}

/// One save's buffers. A buffer may be a temporary of its owner's `Serialize`, so bytes are copied.
#[derive(Default)]
pub(super) struct Collector {
    /// The regions that a buffer has claimed have no capacity left here.
    previous: Option<Box<Layout>>,
    previous_regions_end: usize,
    id: Option<LayoutId>,
    entries: Vec<Entry>,
    /// Each changed range's offset in its buffer, and its bytes in `bytes`.
    changes: Vec<(usize, Range<usize>)>,
    bytes: Vec<u8>,
    /// Indexes of `entries`, by ascending offset.
    order: Vec<usize>,
    encoding: Vec<u8>,
    /// The bytes that this save has added for events.
    reserved_log_bytes: usize,
    pub purpose: Purpose,
    pub allows_event_logs: bool,
    pub sample_count: usize,
    pub sampled_function: Option<Arc<FunctionCheck>>,
    /// `postcard` drops the text of a serializer's error.
    pub failure: Option<CodecError>,
}

struct Entry {
    region: Region,
    /// Whether the region is where the buffer already is. If not, one change covers the buffer.
    is_retained: bool,
    changes: Range<usize>,
    /// Whether the region has capacity for events.
    has_event_log: bool,
}

scoped_thread_local!(static mut COLLECTOR: Collector);

pub(super) fn is_saving() -> bool {
    COLLECTOR.is_set()
}

/// Adds a buffer to the save in progress, and returns its index.
pub(super) fn register_buffer(bytes: &[u8], tracking: &mut Tracking) -> usize {
    COLLECTOR.with(|collector| match collector.purpose {
        Purpose::Save => collector.add_buffer(bytes, tracking),
        Purpose::Copy | Purpose::Sample => collector.add_copy(bytes),
    })
}

pub(super) fn with_collector<R>(run: impl FnOnce(&mut Collector) -> R) -> R {
    COLLECTOR.with(run)
}

impl Collector {
    /// Lends the thread's collector, whose allocations are reused.
    #[inline]
    pub fn with_thread_local<R>(run: impl FnOnce(&mut Self) -> R) -> R {
        thread_local! {
            static IDLE: Cell<Option<Box<Collector>>> = const { Cell::new(None) };
        }
        let mut collector = IDLE.take().unwrap_or_default();
        let result = run(&mut collector);
        if collector.bytes.capacity().max(collector.encoding.capacity()) <= MAX_SCRATCH_BYTES {
            IDLE.set(Some(collector));
        }
        result
    }

    /// Replaces `encoding` with that of `state`, and gathers its buffers' changes since `previous`.
    #[inline]
    pub fn collect(
        &mut self,
        state: &impl State,
        previous: Option<Box<Layout>>,
        encoding: &mut Vec<u8>,
    ) -> Result<(), String> {
        self.previous_regions_end = previous.as_ref().map_or(0, |layout| layout.tail_offset);
        (self.previous, self.id) = (previous, None);
        (self.reserved_log_bytes, self.sample_count) = (0, 0);
        self.entries.clear();
        self.changes.clear();
        self.bytes.clear();
        self.order.clear();
        encoding.clear();
        COLLECTOR.set(self, || state.save(encoding)).map_err(|error| {
            format!("the state was not saved: {}", self.failure.take().unwrap_or(error))
        })
    }

    /// Like `collect`, with all contents, and without any effect on the next save.
    pub fn copy_state(
        state: &impl State,
        purpose: Purpose,
        encoding: &mut Vec<u8>,
    ) -> Result<Self, String> {
        let mut collector = Self { purpose, ..Self::default() };
        collector.collect(state, None, encoding).map(|()| collector)
    }

    /// Gives each new buffer the smallest gap that fits, or else the end. Returns false if the
    /// result has too much unused space.
    #[inline]
    pub fn assign_regions(&mut self, encoding_length: usize) -> bool {
        if self.entries.is_empty() {
            return true;
        }
        self.order.extend(0..self.entries.len());
        self.order.sort_unstable_by_key(|index| self.entries[*index].region.offset);
        if self.entries.iter().any(|entry| !entry.is_retained) {
            self.allocate_new_regions();
            self.order.sort_unstable_by_key(|index| self.entries[*index].region.offset);
        }
        self.previous.is_none()
            || (self.get_tail_offset() <= 2 * self.count_used_bytes() + MIN_COMPACTED_GAP_BYTES
                && self.get_state_length(encoding_length) <= MAX_STATE_BYTES)
    }

    #[inline]
    pub fn get_state_length(&self, encoding_length: usize) -> usize {
        self.get_tail_offset() + encoding_length + get_trailer_length(self.entries.len())
    }

    /// Returns the length of the state without the gaps among its regions.
    pub fn get_compacted_length(&self, encoding_length: usize) -> usize {
        self.count_used_bytes() + encoding_length + get_trailer_length(self.entries.len())
    }

    pub fn has_all_contents(&self) -> bool {
        self.entries.iter().all(|entry| !entry.is_retained)
    }

    pub fn get_contents(&self) -> Vec<Content<'_>> {
        let get_content = |entry: &Entry| match entry.is_retained {
            true => Content::Omitted(entry.region.length),
            false => Content::Bytes(&self.bytes[self.changes[entry.changes.start].1.clone()]),
        };
        self.entries.iter().map(get_content).collect()
    }

    /// Turns the encoding in `output` into patches, and returns their layout. Without large
    /// buffers, turns it into the whole saved form.
    #[inline]
    pub fn write_state(&mut self, output: &mut Vec<u8>) -> Option<Box<Layout>> {
        let previous = self.previous.take();
        let Some(id) = self.id else {
            output.push(PLAIN_FORMAT);
            return None;
        };
        let mut layout = previous.unwrap_or_else(|| {
            Box::new(Layout { id, regions: Vec::new(), tail_offset: 0, tail: Vec::new() })
        });
        layout.id = id;
        layout.regions.clear();
        layout.regions.extend(self.entries.iter().map(|entry| entry.region));
        self.encoding.clear();
        self.encoding.append(output);
        let has_event_log = self.entries.iter().any(|entry| entry.has_event_log);
        append_trailer(&mut self.encoding, &layout.regions, has_event_log);
        self.write_patches(&mut layout, output);
        Some(layout)
    }

    pub fn add_copy(&mut self, bytes: &[u8]) -> usize {
        self.add_buffer(bytes, &mut Tracking::default())
    }

    /// Keeps the region `old` of an event-sourced value, which has capacity for `events`.
    pub fn append_events(&mut self, old: Region, value_bytes: usize, events: &[u8]) -> Origin {
        let region = Region { length: old.length + events.len(), ..old };
        let (first_change, has_event_log) = (self.changes.len(), old.capacity > value_bytes);
        if !events.is_empty() {
            self.add_change(old.length, events);
        }
        let changes = first_change..self.changes.len();
        self.add_entry(Entry { region, is_retained: true, changes, has_event_log })
    }

    /// Writes an event-sourced value whole, with `log_capacity` bytes after it.
    pub fn add_snapshot(
        &mut self,
        old: Option<Region>,
        value: &[u8],
        log_capacity: usize,
    ) -> Origin {
        let (length, capacity) = (value.len(), value.len() + log_capacity);
        let old = old
            .filter(|old| capacity <= old.capacity || old.get_end() == self.previous_regions_end);
        let region = Region { offset: old.map_or(0, |old| old.offset), length, capacity };
        let (changes, has_event_log) =
            (self.changes.len()..self.changes.len() + 1, log_capacity > 0);
        self.add_change(0, value);
        self.add_entry(Entry { region, is_retained: old.is_some(), changes, has_event_log })
    }

    /// Returns how many of `byte_count` more bytes the state has room for, after a value of
    /// `value_bytes` whose log has `capacity`.
    pub fn reserve_log_bytes(
        &mut self,
        byte_count: usize,
        value_bytes: usize,
        capacity: usize,
    ) -> usize {
        let used_bytes = self.previous_regions_end + self.reserved_log_bytes;
        let mut room_bytes = MAX_EXTENDED_STATE_BYTES.saturating_sub(used_bytes);
        // Near the limit, that may rewrite the whole state, which such a value soon repays.
        if capacity == 0 && value_bytes >= used_bytes / 8 {
            let tail_bytes = self.previous.as_ref().map_or(0, |layout| layout.tail.len());
            room_bytes =
                room_bytes.max(MAX_STATE_BYTES.saturating_sub(used_bytes + tail_bytes) / 2);
        }
        let byte_count = byte_count.min(room_bytes);
        self.reserved_log_bytes += byte_count;
        byte_count
    }

    pub fn claim_region(&mut self, origin: Option<Origin>) -> Option<Region> {
        let (origin, previous) = origin.zip(self.previous.as_mut())?;
        let region =
            previous.regions.get_mut(origin.index).filter(|_| previous.id == origin.layout);
        region.map(mem::take).filter(|region| region.capacity > 0)
    }

    fn add_buffer(&mut self, bytes: &[u8], tracking: &mut Tracking) -> usize {
        let (length, first_change) = (bytes.len(), self.changes.len());
        let (region, is_retained) = match self.claim_region(tracking.origin) {
            None => (Region { offset: 0, length, capacity: length }, false),
            Some(old) => resize_region(old, length, old.get_end() == self.previous_regions_end),
        };
        let mut add_change = |range: Range<usize>| self.add_change(range.start, &bytes[range]);
        if is_retained {
            tracking.dirty_ranges.iter_merged(length).for_each(add_change);
        } else {
            add_change(0..length);
        }
        let changes = first_change..self.changes.len();
        let origin = self.add_entry(Entry { region, is_retained, changes, has_event_log: false });
        tracking.origin = Some(origin);
        tracking.dirty_ranges.clear();
        origin.index
    }

    #[inline]
    fn add_change(&mut self, offset: usize, bytes: &[u8]) {
        self.changes.push((offset, self.bytes.len()..self.bytes.len() + bytes.len()));
        self.bytes.extend_from_slice(bytes);
    }

    #[inline]
    fn add_entry(&mut self, entry: Entry) -> Origin {
        self.entries.push(entry);
        let layout = *self.id.get_or_insert_with(LayoutId::allocate);
        Origin { layout, index: self.entries.len() - 1 }
    }

    #[inline]
    fn count_used_bytes(&self) -> usize {
        let count_bytes = |entry: &Entry| match entry.has_event_log {
            true => entry.region.capacity,
            false => entry.region.length,
        };
        self.entries.iter().map(count_bytes).sum()
    }

    fn allocate_new_regions(&mut self) {
        // As (length, offset).
        let mut gaps = BTreeSet::new();
        let mut end = 0;
        let sorted = self.order.iter().map(|index| &self.entries[*index]);
        for entry in sorted.filter(|entry| entry.is_retained) {
            gaps.insert((entry.region.offset - end, end));
            end = entry.region.get_end();
        }
        gaps.insert((usize::MAX - end, end));
        for Entry { region, .. } in self.entries.iter_mut().filter(|entry| !entry.is_retained) {
            let gap =
                *gaps.range((region.capacity, 0)..).next().expect("the last gap is unbounded");
            gaps.remove(&gap);
            region.offset = gap.1;
            gaps.insert((gap.0 - region.capacity, region.get_end()));
        }
    }

    #[inline]
    fn get_tail_offset(&self) -> usize {
        self.order.last().map_or(0, |index| self.entries[*index].region.get_end())
    }

    /// `layout` still has the previous tail, and gets the new one.
    fn write_patches(&self, layout: &mut Layout, output: &mut Vec<u8>) {
        let (tail_offset, tail) = (self.get_tail_offset(), &self.encoding);
        let mut patches = PatchWriter::new(output, tail_offset + tail.len());
        let mut defined_end = layout.tail_offset + layout.tail.len();
        let mut write = |offset: usize, bytes: &[u8]| {
            // Every byte that a state gains must be written, unused capacity included.
            if offset > defined_end {
                patches.write(defined_end, &vec![0; offset - defined_end]);
            }
            patches.write(offset, bytes);
            defined_end = defined_end.max(offset + bytes.len());
        };
        for entry in self.order.iter().map(|index| &self.entries[*index]) {
            for (offset, range) in &self.changes[entry.changes.clone()] {
                write(entry.region.offset + offset, &self.bytes[range.clone()]);
            }
        }
        if tail_offset == layout.tail_offset {
            patches.write_differences(tail_offset, &layout.tail, tail);
        } else {
            write(tail_offset, tail);
        }
        patches.finish();
        layout.tail_offset = tail_offset;
        layout.tail.clone_from(tail);
    }
}

/// Returns the region of a buffer that was in `old`, and whether it stays at its offset.
fn resize_region(old: Region, length: usize, is_last: bool) -> (Region, bool) {
    // Capacity grows geometrically, so appending has an amortized cost that follows the change.
    let spare_capacity = length + length / 4;
    if length <= old.capacity {
        let capacity = if length < old.capacity / 2 { spare_capacity } else { old.capacity };
        (Region { length, capacity, ..old }, true)
    } else if is_last {
        // Only the tail moves.
        (Region { length, capacity: length + (length / 4).min(64 << 10), ..old }, true)
    } else {
        (Region { offset: 0, length, capacity: spare_capacity }, false)
    }
}
