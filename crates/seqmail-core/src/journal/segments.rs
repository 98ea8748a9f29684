//! Allocation of space in the segment files.

use super::batch::Header;

/// What a segment file holds.
#[derive(Clone, Copy)]
pub(super) struct Segment {
    /// A file keeps its size until it is emptied, even if the configuration changes.
    pub block_count: u32,
    /// The block after the file's newest batch.
    pub end_block: u32,
    /// The number of the file's newest batch, complete or torn.
    pub last_batch_number: Option<u64>,
}

impl Segment {
    pub fn new(block_count: u32) -> Self {
        Self { block_count, end_block: 0, last_batch_number: None }
    }

    pub fn record_batch(&mut self, header: &Header) {
        self.end_block = header.get_end_block() as u32;
        self.last_batch_number = Some(header.number);
    }

    fn is_released(&self, released_batch_end: u64) -> bool {
        self.last_batch_number.is_none_or(|number| number < released_batch_end)
    }

    fn is_emptied(&self) -> bool {
        self.block_count == 1 && self.last_batch_number.is_none()
    }
}

/// Fills one segment from start to end, then recycles a released one or adds a file.
pub(super) struct SegmentAllocator {
    segments: Vec<Segment>,
    new_segment_blocks: u32,
    current_index: Option<usize>,
}

impl SegmentAllocator {
    pub fn new(
        segments: Vec<Segment>,
        new_segment_blocks: u32,
        current_index: Option<usize>,
    ) -> Self {
        Self { segments, new_segment_blocks, current_index }
    }

    /// Returns the segment for the next batch, with its index. It has at least one free block.
    /// Batches below `released_batch_end` may be overwritten.
    pub fn select_segment(&mut self, released_batch_end: u64) -> (u32, &mut Segment) {
        let index = self
            .current_index
            .filter(|&index| self.segments[index].end_block < self.segments[index].block_count)
            .unwrap_or_else(|| self.start_segment(released_batch_end));
        self.current_index = Some(index);
        (index as u32, &mut self.segments[index])
    }

    /// Reduces released segments to one block each, until all have at most `max_block_count` blocks
    /// beyond their first. Returns their indexes. The files stay, so a missing one is still damage.
    pub fn empty_segments(&mut self, released_batch_end: u64, max_block_count: u64) -> Vec<u32> {
        let mut block_count: u64 =
            self.segments.iter().map(|it| u64::from(it.block_count - 1)).sum();
        let mut indexes = Vec::new();
        for (index, segment) in self.segments.iter_mut().enumerate().rev() {
            if block_count <= max_block_count {
                break;
            } else if segment.block_count > 1 && segment.is_released(released_batch_end) {
                block_count -= u64::from(segment.block_count - 1);
                *segment = Segment::new(1);
                indexes.push(index as u32);
            }
        }
        indexes
    }

    fn start_segment(&mut self, released_batch_end: u64) -> usize {
        let released = (0..self.segments.len())
            .filter(|index| self.segments[*index].is_released(released_batch_end));
        let index =
            released.min_by_key(|index| self.segments[*index].is_emptied()).unwrap_or_else(|| {
                self.segments.push(Segment::new(self.new_segment_blocks));
                self.segments.len() - 1
            });
        let segment = &mut self.segments[index];
        if segment.is_emptied() {
            segment.block_count = self.new_segment_blocks;
        }
        segment.end_block = 0;
        index
    }
}
