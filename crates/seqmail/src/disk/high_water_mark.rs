//! Writes the journal's high-water mark, and fsyncs it off the commit path.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use seqmail_core::journal::JournalWrite;

use crate::data_directory::{HIGH_WATER_MARK_FILE, PathContext, sync_path};

/// Bounds the age of the mark after a power loss.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

/// Dropping it writes and fsyncs the newest mark.
pub(super) struct HighWaterMark {
    file: Arc<MarkFile>,
    stop: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

struct MarkFile {
    path: PathBuf,
    file: File,
    /// A mark has been written since the last fsync started.
    is_dirty: AtomicBool,
}

impl HighWaterMark {
    /// Opens or creates the mark in the directory of `segment_path`.
    pub fn open(segment_path: &Path) -> io::Result<Self> {
        let path = segment_path.with_file_name(HIGH_WATER_MARK_FILE);
        let result = File::options().write(true).create(true).truncate(false).open(&path);
        let file = result.with_path("open", &path)?;
        let file = Arc::new(MarkFile { path, file, is_dirty: AtomicBool::new(false) });
        let (stop, stop_receiver) = mpsc::channel();
        let thread_file = Arc::clone(&file);
        let thread = thread::Builder::new().name("seqmail-mark".into()).spawn(move || {
            // An old mark detects less but is never wrong, so the node continues.
            if let Err(error) = thread_file.sync_until_stopped(&stop_receiver) {
                tracing::warn!(%error, "the journal's high-water mark is no longer fsynced");
            }
        })?;
        Ok(Self { file, stop, thread: Some(thread) })
    }

    /// Records that `write` is durable. This touches at most the page cache.
    pub fn record_write(&self, write: &JournalWrite) -> io::Result<()> {
        let MarkFile { path, file, is_dirty } = &*self.file;
        file.write_all_at(&write.encode_high_water_mark(), 0).with_path("write", path)?;
        is_dirty.store(true, Ordering::Release);
        Ok(())
    }
}

impl Drop for HighWaterMark {
    fn drop(&mut self) {
        let _ = self.stop.send(());
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

impl MarkFile {
    fn sync_until_stopped(&self, stop: &Receiver<()>) -> io::Result<()> {
        sync_path(self.path.parent().expect("a file path has a parent"))?;
        loop {
            let is_stopped = stop.recv_timeout(SYNC_INTERVAL) != Err(RecvTimeoutError::Timeout);
            if self.is_dirty.swap(false, Ordering::Acquire) {
                self.file.sync_data().with_path("fdatasync", &self.path)?;
            }
            if is_stopped {
                return Ok(());
            }
        }
    }
}
