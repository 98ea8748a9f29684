//! Writes the journal's high-water mark, and fsyncs it off the commit path.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use seqmail_core::journal::{HIGH_WATER_MARK_BYTES, JournalWrite};

use crate::data_directory::{HIGH_WATER_MARK_FILE, PathContext, sync_path};

/// Bounds how far the mark lags when the process is killed. A write after every batch costs too much
/// CPU (`journal/journal-format.md`).
const WRITE_INTERVAL_BATCHES: u32 = 32;

/// Bounds the age of the mark, also after a power loss.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

/// Dropping it writes and fsyncs the newest mark.
pub(super) struct HighWaterMark {
    file: Arc<MarkFile>,
    batch_count: u32,
    stop: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

struct MarkFile {
    path: PathBuf,
    file: File,
    /// The newest mark, until an fsync of it starts. The lock also orders the writes.
    unsynced_mark: Mutex<Option<[u8; HIGH_WATER_MARK_BYTES]>>,
}

impl HighWaterMark {
    /// Opens or creates the mark in the directory of `segment_path`.
    pub fn open(segment_path: &Path) -> io::Result<Self> {
        let path = segment_path.with_file_name(HIGH_WATER_MARK_FILE);
        let result = File::options().write(true).create(true).truncate(false).open(&path);
        let file = result.with_path("open", &path)?;
        let file = Arc::new(MarkFile { path, file, unsynced_mark: Mutex::new(None) });
        let (stop, stop_receiver) = mpsc::channel();
        let thread_file = Arc::clone(&file);
        let thread = thread::Builder::new().name("seqmail-mark".into()).spawn(move || {
            // An old mark detects less but is never wrong, so the node continues.
            if let Err(error) = thread_file.sync_until_stopped(&stop_receiver) {
                tracing::warn!(%error, "the journal's high-water mark is no longer fsynced");
            }
        })?;
        Ok(Self { file, batch_count: 0, stop, thread: Some(thread) })
    }

    /// Records that `write` is durable. This touches at most the page cache.
    pub fn record_write(&mut self, write: &JournalWrite) -> io::Result<()> {
        let mut unsynced_mark = self.file.lock_mark();
        let mark = unsynced_mark.insert(write.encode_high_water_mark());
        let is_due = self.batch_count == 0;
        self.batch_count = (self.batch_count + 1) % WRITE_INTERVAL_BATCHES;
        if is_due { self.file.write_mark(mark) } else { Ok(()) }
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
    fn lock_mark(&self) -> MutexGuard<'_, Option<[u8; HIGH_WATER_MARK_BYTES]>> {
        self.unsynced_mark.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn write_mark(&self, mark: &[u8]) -> io::Result<()> {
        self.file.write_all_at(mark, 0).with_path("write", &self.path)
    }

    fn sync_until_stopped(&self, stop: &Receiver<()>) -> io::Result<()> {
        sync_path(self.path.parent().expect("a file path has a parent"))?;
        loop {
            let is_stopped = stop.recv_timeout(SYNC_INTERVAL) != Err(RecvTimeoutError::Timeout);
            let result = self.lock_mark().take().map(|mark| self.write_mark(&mark));
            if result.transpose()?.is_some() {
                self.file.sync_data().with_path("fdatasync", &self.path)?;
            }
            if is_stopped {
                return Ok(());
            }
        }
    }
}
