//! The files of a journal, as recovery reads them.

use std::ops::Range;

use bytes::Bytes;

use super::JournalError;

/// The durable content of a journal's files. Recovery holds only a few megabytes of it at a time,
/// and reads it several times.
pub trait SegmentSource {
    /// Returns the length of each segment file, by index. That of a missing file is 0.
    fn list_segment_lengths(&self) -> Vec<usize>;

    /// `range` is inside the file.
    fn read_range(&self, segment: u32, range: Range<usize>) -> Result<Bytes, JournalError>;

    /// Returns the content of the high-water mark's file. An empty or invalid mark is ignored.
    fn get_high_water_mark(&self) -> &[u8] {
        &[]
    }
}

/// The content of each segment file.
impl SegmentSource for Vec<Bytes> {
    fn list_segment_lengths(&self) -> Vec<usize> {
        self.iter().map(Bytes::len).collect()
    }

    fn read_range(&self, segment: u32, range: Range<usize>) -> Result<Bytes, JournalError> {
        Ok(self[segment as usize].slice(range))
    }
}

/// The same, and the content of the high-water mark's file.
impl SegmentSource for (Vec<Bytes>, Vec<u8>) {
    fn list_segment_lengths(&self) -> Vec<usize> {
        self.0.list_segment_lengths()
    }

    fn read_range(&self, segment: u32, range: Range<usize>) -> Result<Bytes, JournalError> {
        self.0.read_range(segment, range)
    }

    fn get_high_water_mark(&self) -> &[u8] {
        &self.1
    }
}
