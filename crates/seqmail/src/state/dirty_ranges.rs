//! The byte ranges of a buffer that were written since its last save.

use std::ops::Range;

/// Ranges this close are merged: a patch header costs about as much as the bytes between them.
const MAX_MERGED_GAP_BYTES: usize = 4;
const MIN_MERGE_COUNT: usize = 64;
/// A longer list is freed after a save, so that one burst of writes does not pin memory.
const MAX_RETAINED_COUNT: usize = 1024;

/// Unordered and possibly overlapping, so that a write costs one push.
#[derive(Default)]
pub(super) struct DirtyRanges(Vec<Range<usize>>);

impl DirtyRanges {
    #[inline]
    pub fn insert(&mut self, range: Range<usize>) {
        match self.0.last_mut() {
            Some(last) if (last.start..=last.end).contains(&range.start) => {
                last.end = last.end.max(range.end);
            }
            _ => {
                if self.0.len() == self.0.capacity() && self.0.len() >= MIN_MERGE_COUNT {
                    self.merge();
                    // Room for as many again keeps the cost of merging amortized.
                    self.0.reserve(self.0.len());
                }
                self.0.push(range);
            }
        }
    }

    /// Returns the ranges below `length`, disjoint and ascending.
    #[inline]
    pub fn iter_merged(&mut self, length: usize) -> impl Iterator<Item = Range<usize>> {
        self.merge();
        let clipped = self.0.iter().map(move |range| range.start..range.end.min(length));
        clipped.filter(|range| !range.is_empty())
    }

    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
        self.0.shrink_to(MAX_RETAINED_COUNT);
    }

    fn merge(&mut self) {
        self.0.sort_unstable_by_key(|range| range.start);
        self.0.dedup_by(|next, previous| {
            let is_near = next.start <= previous.end + MAX_MERGED_GAP_BYTES;
            if is_near {
                previous.end = previous.end.max(next.end);
            }
            is_near
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_writes_do_not_grow_the_list() {
        let mut ranges = DirtyRanges::default();
        for offset in (0..100_000).map(|index| index % 10 * 100) {
            ranges.insert(offset..offset + 8);
        }
        assert!(ranges.0.capacity() <= MIN_MERGE_COUNT);
        assert_eq!(ranges.iter_merged(204).collect::<Vec<_>>(), [0..8, 100..108, 200..204]);
    }
}
