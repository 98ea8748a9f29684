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
use crate::thread_failure::report_thread_failure;

/// Bounds the age of the mark after a power loss.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

/// Dropping it writes and fsyncs the newest mark.
pub(super) struct HighWaterMark {
    file: Arc<MarkFile>,
    /// With the sender that stops it. `None` until the thread could be started.
    sync_thread: Option<(Sender<()>, JoinHandle<()>)>,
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
        Ok(Self { file, sync_thread: None })
    }

    /// Records that `write` is durable. This touches at most the page cache.
    pub fn record_write(&mut self, write: &JournalWrite) -> io::Result<()> {
        if self.sync_thread.is_none() {
            self.sync_thread = self.start_sync_thread().inspect_err(report_thread_failure).ok();
        }
        let MarkFile { path, file, is_dirty } = &*self.file;
        file.write_all_at(&write.encode_high_water_mark(), 0).with_path("write", path)?;
        is_dirty.store(true, Ordering::Release);
        Ok(())
    }

    fn start_sync_thread(&self) -> io::Result<(Sender<()>, JoinHandle<()>)> {
        let ((stop, stop_receiver), file) = (mpsc::channel(), Arc::clone(&self.file));
        let thread = thread::Builder::new().name("seqmail-mark".into()).spawn(move || {
            // An old mark detects less but is never wrong, so the node continues.
            if let Err(error) = file.sync_until_stopped(&stop_receiver) {
                tracing::warn!(%error, "the journal's high-water mark is no longer fsynced");
            }
        })?;
        Ok((stop, thread))
    }
}

impl Drop for HighWaterMark {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.sync_thread.take() {
            let _ = stop.send(());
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
