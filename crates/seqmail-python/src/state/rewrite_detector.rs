//! Finds the segments that change everywhere in each save. Comparing those with a copy saves nothing,
//! so they keep only a sample of it. A wrong guess costs one larger record.

const MIN_SEGMENT_BYTES: usize = 4 << 10;
const SAMPLE_CELL_COUNT: usize = 32;
/// A rewritten segment has at most this many sampled cells unchanged.
const MAX_UNCHANGED_COUNT: usize = 2;
/// Saves that alternate between few changes and many keep the copy.
const MIN_REWRITE_COUNT: u8 = 2;

type Cell = [u8; 8];

#[derive(Default)]
pub struct RewriteDetector {
    /// The consecutive saves that have written the whole segment.
    rewrite_count: u8,
    /// The content at the last save, while there is no copy.
    sample: Option<Box<[Cell; SAMPLE_CELL_COUNT]>>,
}

impl RewriteDetector {
    /// Call before `copy` is made equal to `memory`.
    #[inline]
    pub fn compare_memory(&mut self, copy: &[u8], memory: &[u8]) {
        let sample = self.sample.take();
        let is_unchanged = |index: &usize| {
            let old_cell = match &sample {
                Some(sample) => Some(sample[*index]),
                None => (copy.len() == memory.len()).then(|| read_cell(copy, *index)),
            };
            old_cell == Some(read_cell(memory, *index))
        };
        // A segment that has been resized may only have been appended to.
        let is_rewritten = memory.len() >= MIN_SEGMENT_BYTES
            && (copy.is_empty() || copy.len() == memory.len())
            && (0..SAMPLE_CELL_COUNT).filter(is_unchanged).nth(MAX_UNCHANGED_COUNT).is_none();
        self.rewrite_count = if is_rewritten { self.rewrite_count.saturating_add(1) } else { 0 };
    }

    /// Call once `copy` is saved. Returns true if it can be dropped.
    #[inline]
    pub fn replace_copy(&mut self, copy: &[u8]) -> bool {
        let is_useless = self.rewrite_count >= MIN_REWRITE_COUNT && copy.len() >= MIN_SEGMENT_BYTES;
        if is_useless {
            self.sample = Some(Box::new(std::array::from_fn(|index| read_cell(copy, index))));
        }
        is_useless
    }
}

/// The cells follow the golden ratio, so that they are not all in one column of a matrix.
fn read_cell(bytes: &[u8], index: usize) -> Cell {
    let (cells, _) = bytes.as_chunks();
    let fraction = (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    cells[((u128::from(fraction) * cells.len() as u128) >> 64) as usize]
}
