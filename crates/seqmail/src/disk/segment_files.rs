//! Creates the journal's next segment file ahead of time, so that its four fsyncs delay no commit.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use seqmail_core::journal::JournalWrite;

use super::file_emptier::FileEmptier;
use crate::data_directory::{DataDirectory, PathContext, write_zeros};
use crate::thread_failure::report_thread_failure;

/// Dropping it waits for a creation in progress, then unlocks the data directory.
pub(super) struct SegmentFiles {
    directory: Arc<Mutex<DataDirectory>>,
    segment_bytes: usize,
    /// The highest segment that has been prepared since the start, or is being prepared.
    last_index: u32,
    creation: Option<JoinHandle<io::Result<PathBuf>>>,
    emptier: FileEmptier,
}

impl SegmentFiles {
    pub fn new(directory: DataDirectory, segment_bytes: usize) -> Self {
        let directory = Arc::new(Mutex::new(directory));
        let emptier = FileEmptier::new(directory.clone());
        Self { directory, segment_bytes, last_index: 0, creation: None, emptier }
    }

    /// Returns the path of the segment of `write`, ready for it.
    pub fn prepare_segment(&mut self, write: &JournalWrite) -> io::Result<PathBuf> {
        match self.creation.take().map(JoinHandle::join) {
            Some(Err(_)) => return Err(build_panic_error()),
            // The journal may never need that file. After any other error a retry proves nothing.
            Some(Ok(Err(error))) if !is_out_of_space(&error) => return Err(error),
            _ => {}
        }
        self.last_index = self.last_index.max(write.segment);
        self.emptier.cancel_segment(write.segment)?;
        let path = prepare_file(&self.directory, write.segment, self.segment_bytes)?;
        let length = path.metadata().with_path("access", &path)?.len();
        if write.offset == 0 && length != write.get_segment_bytes() as u64 {
            write_zeros(&path, write.get_segment_bytes())?;
        }
        Ok(path)
    }

    /// Starts to prepare the next segment once a quarter of the last one is used, and to empty
    /// the segments that `write` names.
    pub fn handle_write(&mut self, write: &JournalWrite) -> io::Result<()> {
        if write.segment == self.last_index && write.offset >= self.segment_bytes as u64 / 4 {
            self.last_index += 1;
            let (directory, index, segment_bytes) =
                (self.directory.clone(), self.last_index, self.segment_bytes);
            let builder = thread::Builder::new().name("seqmail-segment".into());
            // Without the thread, the file is created when a write needs it.
            self.creation = builder
                .spawn(move || prepare_file(&directory, index, segment_bytes))
                .inspect_err(report_thread_failure)
                .ok();
        }
        self.emptier.add_segments(&write.emptied_segments)
    }
}

impl Drop for SegmentFiles {
    fn drop(&mut self) {
        if let Some(creation) = self.creation.take() {
            let _ = creation.join();
        }
    }
}

fn prepare_file(
    directory: &Mutex<DataDirectory>,
    index: u32,
    segment_bytes: usize,
) -> io::Result<PathBuf> {
    directory.lock().map_err(|_| build_panic_error())?.prepare_segment(index, segment_bytes)
}

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(super) fn build_panic_error() -> io::Error {
    io::Error::other("the creation of a journal segment panicked")
}
