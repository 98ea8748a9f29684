//! Groups arrays whose memory overlaps, and finds the previous copy of each group.
//!
//! Overlap is decided by address, so it covers every kind of view, whatever its `base` says.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::snapshot::Segment;

#[derive(Default)]
pub struct SegmentPlan {
    /// The addresses of each segment, in the order of their first objects.
    pub extents: Vec<Range<usize>>,
    /// The segment of each object.
    pub segments: Vec<usize>,
    /// The objects that may share a segment, with their indexes, by ascending address.
    sorted: Vec<(Range<usize>, usize)>,
    /// For each object, the extent of its segment and the segment's first object.
    groups: Vec<(Range<usize>, usize)>,
}

impl SegmentPlan {
    /// `objects` gives each one's addresses, and whether it may share a segment.
    pub fn rebuild(&mut self, objects: impl Iterator<Item = (Range<usize>, bool)>) {
        self.sorted.clear();
        self.groups.clear();
        for (index, (extent, may_share)) in objects.enumerate() {
            if may_share && !extent.is_empty() {
                self.sorted.push((extent.clone(), index));
            }
            self.groups.push((extent, index));
        }
        self.sorted.sort_unstable_by_key(|(extent, _)| extent.start);
        let mut rest = &self.sorted[..];
        while let Some((first_extent, first_index)) = rest.first() {
            let (mut extent, mut leader, mut count) = (first_extent.clone(), *first_index, 1);
            while let Some((other, index)) =
                rest.get(count).filter(|next| next.0.start < extent.end)
            {
                (extent.end, leader, count) =
                    (extent.end.max(other.end), leader.min(*index), count + 1);
            }
            for (_, index) in rest.split_off(..count).unwrap_or_default() {
                self.groups[*index] = (extent.clone(), leader);
            }
        }
        self.extents.clear();
        self.segments.clear();
        for (index, (extent, leader)) in self.groups.iter().enumerate() {
            if *leader == index {
                self.segments.push(self.extents.len());
                self.extents.push(extent.clone());
            } else {
                self.segments.push(self.segments[*leader]);
            }
        }
    }

    pub fn overlaps(&self, extent: &Range<usize>) -> bool {
        self.sorted
            .iter()
            .any(|(other, _)| other.start.max(extent.start) < other.end.min(extent.end))
    }
}

/// Reorders `segments` so that each is the likeliest previous copy of its counterpart in `extents`.
/// A wrong guess costs only a larger record.
pub fn match_segments(extents: &[Range<usize>], segments: &mut Vec<Segment>) {
    let has_same_lengths = extents.len() == segments.len()
        && extents.iter().zip(&*segments).all(|(extent, old)| extent.len() == old.bytes.len());
    // Small segments are compared by position in any case.
    let is_moved = |(extent, old): (&Range<usize>, &Segment)| {
        extent.start != old.address && extent.len() >= MIN_MATCHED_BYTES
    };
    if !has_same_lengths || extents.iter().zip(&*segments).any(is_moved) {
        let mut unmatched: Vec<_> = mem::take(segments).into_iter().map(Some).collect();
        let mut matched: Vec<_> = extents.iter().map(|_| None).collect();
        // The same memory, then a replacement of the same size, then the rest in order.
        let keys: [KeyFunction; 3] =
            [|address, length| (address, length), |_, length| (0, length), |_, _| (0, 0)];
        for get_key in keys {
            match_by_key(extents, &mut unmatched, &mut matched, get_key);
        }
        segments.extend(matched.into_iter().map(Option::unwrap_or_default));
    }
    for (segment, extent) in segments.iter_mut().zip(extents) {
        segment.address = extent.start;
    }
}

const MIN_MATCHED_BYTES: usize = 1024;

/// Takes an address and a length.
type KeyFunction = fn(usize, usize) -> (usize, usize);

fn match_by_key(
    extents: &[Range<usize>],
    unmatched: &mut [Option<Segment>],
    matched: &mut [Option<Segment>],
    get_key: KeyFunction,
) {
    let mut candidates = FxHashMap::<_, VecDeque<_>>::default();
    for slot in unmatched {
        if let Some(old) = slot {
            candidates.entry(get_key(old.address, old.bytes.len())).or_default().push_back(slot);
        }
    }
    for (extent, slot) in extents.iter().zip(matched).filter(|(_, slot)| slot.is_none()) {
        let queue = candidates.get_mut(&get_key(extent.start, extent.len()));
        *slot = queue.and_then(VecDeque::pop_front).and_then(Option::take);
    }
}
