//! Gathers the changes of a state's large buffers, assigns their regions, and writes the patches.
//!
//! A buffer keeps its region, and contributes only its dirty ranges, if the actor's previous save
//! or load was the last to see that very object. Any other buffer is written whole. That one rule
//! covers clones, swaps, moves between actors and reordered collections.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::mem;
use std::ops::Range;

use scoped_tls_hkt::scoped_thread_local;
use seqmail_core::config::MAX_STATE_BYTES;
use seqmail_core::format::patch::PatchWriter;

use super::dirty_ranges::DirtyRanges;
use super::layout::{Layout, LayoutId, PLAIN_FORMAT, Region, append_trailer, get_trailer_length};
use super::source::Content;
use crate::State;
use crate::codec::MAX_SCRATCH_BYTES;

/// Gaps below this size are never worth writing every buffer again.
const MIN_COMPACTED_GAP_BYTES: usize = 64 << 10;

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
    /// Whether it copies every buffer whole, and leaves its `Tracking` unchanged.
    is_copying: bool,
}

struct Entry {
    region: Region,
    /// Whether the region is where the buffer already is. If not, one change covers the buffer.
    is_retained: bool,
    changes: Range<usize>,
}

scoped_thread_local!(static mut COLLECTOR: Collector);

pub(super) fn is_saving() -> bool {
    COLLECTOR.is_set()
}

/// Adds a buffer to the save in progress, and returns its index.
pub(super) fn register_buffer(bytes: &[u8], tracking: &mut Tracking) -> usize {
    COLLECTOR.with(|collector| match collector.is_copying {
        true => collector.add_buffer(bytes, &mut Tracking::default()),
        false => collector.add_buffer(bytes, tracking),
    })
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
        self.entries.clear();
        self.changes.clear();
        self.bytes.clear();
        self.order.clear();
        encoding.clear();
        (COLLECTOR.set(self, || state.save(encoding)))
            .map_err(|error| format!("the state was not saved: {error}"))
    }

    /// Like `collect`, with all contents, and without any effect on the next save.
    pub fn copy_state(state: &impl State, encoding: &mut Vec<u8>) -> Result<Self, String> {
        let mut collector = Self { is_copying: true, ..Self::default() };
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
        let used_bytes: usize = self.entries.iter().map(|entry| entry.region.length).sum();
        self.previous.is_none()
            || (self.get_tail_offset() <= 2 * used_bytes + MIN_COMPACTED_GAP_BYTES
                && self.get_state_length(encoding_length) <= MAX_STATE_BYTES)
    }

    #[inline]
    pub fn get_state_length(&self, encoding_length: usize) -> usize {
        self.get_tail_offset() + encoding_length + get_trailer_length(self.entries.len())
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
        append_trailer(&mut self.encoding, &layout.regions);
        self.write_patches(&mut layout, output);
        Some(layout)
    }

    fn add_buffer(&mut self, bytes: &[u8], tracking: &mut Tracking) -> usize {
        let (index, length, first_change) = (self.entries.len(), bytes.len(), self.changes.len());
        let (region, is_retained) = match self.claim_region(tracking.origin) {
            None => (Region { offset: 0, length, capacity: length }, false),
            Some(old) => resize_region(old, length, old.get_end() == self.previous_regions_end),
        };
        let mut add_change = |range: Range<usize>| {
            self.changes.push((range.start, self.bytes.len()..self.bytes.len() + range.len()));
            self.bytes.extend_from_slice(&bytes[range]);
        };
        if is_retained {
            tracking.dirty_ranges.iter_merged(length).for_each(add_change);
        } else {
            add_change(0..length);
        }
        self.entries.push(Entry { region, is_retained, changes: first_change..self.changes.len() });
        let layout = *self.id.get_or_insert_with(LayoutId::allocate);
        tracking.origin = Some(Origin { layout, index });
        tracking.dirty_ranges.clear();
        index
    }

    fn claim_region(&mut self, origin: Option<Origin>) -> Option<Region> {
        let (origin, previous) = origin.zip(self.previous.as_mut())?;
        let region =
            previous.regions.get_mut(origin.index).filter(|_| previous.id == origin.layout);
        region.map(mem::take).filter(|region| region.capacity > 0)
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
