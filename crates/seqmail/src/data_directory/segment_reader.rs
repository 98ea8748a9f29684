//! Reads a journal's files for recovery.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use seqmail_core::journal::{JournalError, SegmentSource};

use super::PathContext;

/// The first pass reads from the device, and later ones from the page cache if it has room.
pub(crate) struct SegmentReader {
    /// Each with its length, which is 0 for a missing file.
    segments: Vec<(PathBuf, usize)>,
    high_water_mark: Vec<u8>,
}

impl SegmentReader {
    /// After a failed fsync, Linux can keep clean pages in its cache that were never written.
    /// Recovery must not take those for durable, so this evicts them.
    pub(super) fn open(
        paths: impl Iterator<Item = PathBuf>,
        high_water_mark: Vec<u8>,
    ) -> io::Result<Self> {
        let open_segment = |path: PathBuf| match evict_cached_pages(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok((path, 0)),
            result => result.with_path("read", &path).map(|length| (path, length)),
        };
        Ok(Self { segments: paths.map(open_segment).collect::<Result<_, _>>()?, high_water_mark })
    }
}

impl SegmentSource for SegmentReader {
    fn list_segment_lengths(&self) -> Vec<usize> {
        self.segments.iter().map(|(_, length)| *length).collect()
    }

    fn read_range(&self, segment: u32, range: Range<usize>) -> Result<Bytes, JournalError> {
        let (path, _) = &self.segments[segment as usize];
        let mut bytes = vec![0; range.len()];
        let result =
            File::open(path).and_then(|file| file.read_exact_at(&mut bytes, range.start as u64));
        result
            .with_path("read", path)
            .map_err(|error| JournalError::Unreadable(error.to_string()))?;
        Ok(bytes.into())
    }

    fn get_high_water_mark(&self) -> &[u8] {
        &self.high_water_mark
    }
}

impl Drop for SegmentReader {
    /// Direct writes would otherwise have to invalidate the pages on the commit path.
    fn drop(&mut self) {
        self.segments.iter().for_each(|(path, _)| drop(evict_cached_pages(path)));
    }
}

/// Returns the file's length.
fn evict_cached_pages(path: &Path) -> io::Result<usize> {
    let file = File::open(path)?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    Ok(file.metadata()?.len() as usize)
}
