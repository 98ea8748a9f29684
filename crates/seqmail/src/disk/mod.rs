//! The disk thread, which encodes, writes and fsyncs the journal's batches.

mod file_emptier;
mod fork_exclusion;
mod high_water_mark;
mod segment_files;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};

use rustix::fs::OFlags;
use rustix::io::{Errno, pwritev, retry_on_intr};
use seqmail_core::journal::{BLOCK_BYTES, JournalWrite, MAX_WRITE_BYTES};

use self::fork_exclusion::exclude_forks;
use self::high_water_mark::HighWaterMark;
use self::segment_files::SegmentFiles;
use crate::data_directory::{DataDirectory, PathContext};

/// The handle of the disk thread. Dropping it waits for the submitted write, then unlocks the data
/// directory.
pub(crate) struct Disk {
    /// `None` stops the thread.
    writes: Sender<Option<JournalWrite>>,
    completions: Receiver<io::Result<()>>,
    bytes_written: Arc<AtomicU64>,
    /// The result holds the directory's lock until the join, also after an error.
    thread: Option<JoinHandle<SegmentFiles>>,
}

impl Disk {
    /// Starts the thread. It calls `wake` whenever `poll_completion` has a new result.
    pub fn start(
        directory: DataDirectory,
        segment_bytes: usize,
        wake: impl Fn() + Send + 'static,
    ) -> io::Result<Self> {
        let (writes, write_receiver) = mpsc::channel();
        let (completion_sender, completions) = mpsc::channel();
        let bytes_written = Arc::new(AtomicU64::new(0));
        let mut writer = SegmentWriter {
            files: SegmentFiles::new(directory, segment_bytes),
            segment: None,
            mark: None,
            buffer: vec![0; MAX_WRITE_BYTES + BLOCK_BYTES],
            accepts_slices: true,
            bytes_written: Arc::clone(&bytes_written),
        };
        let thread = thread::Builder::new().name("seqmail-disk".into()).spawn(move || {
            while let Ok(Some(write)) = write_receiver.recv() {
                // A panic must wake the node too, or it would wait for this write forever.
                let result = panic::catch_unwind(AssertUnwindSafe(|| writer.execute_write(&write)))
                    .unwrap_or_else(|_| Err(io::Error::other("the disk thread panicked")));
                let has_failed = result.is_err();
                let _ = completion_sender.send(result);
                wake();
                // Linux marks pages clean when their fsync fails, so a retry would prove nothing.
                if has_failed {
                    break;
                }
            }
            writer.files
        })?;
        Ok(Self { writes, completions, bytes_written, thread: Some(thread) })
    }

    pub fn submit(&self, write: JournalWrite) {
        // If the thread has stopped, `poll_completion` reports it.
        let _ = self.writes.send(Some(write));
    }

    /// Returns `Ok` once for each write that is durable. An error is final: the node must stop.
    pub fn poll_completion(&self) -> Option<io::Result<()>> {
        match self.completions.try_recv() {
            Ok(result) => Some(result),
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => {
                Some(Err(io::Error::other("the disk thread has stopped after an error")))
            }
        }
    }

    /// Returns the counter behind `get_bytes_written`.
    pub fn share_bytes_written(&self) -> Arc<AtomicU64> {
        Arc::clone(&self.bytes_written)
    }

    /// Returns the size of all durable writes since the start, with headers and padding.
    pub fn get_bytes_written(&self) -> u64 {
        self.bytes_written.load(Ordering::Relaxed)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = self.writes.send(None);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

struct SegmentWriter {
    files: SegmentFiles,
    segment: Option<OpenSegment>,
    /// Opened by the first write, because the journal's directory may not exist before.
    mark: Option<HighWaterMark>,
    /// One block longer than the largest write, so that it contains an aligned range of that size.
    buffer: Vec<u8>,
    /// False once the disk has refused buffers that are aligned only to 512 bytes.
    accepts_slices: bool,
    bytes_written: Arc<AtomicU64>,
}

impl SegmentWriter {
    fn execute_write(&mut self, write: &JournalWrite) -> io::Result<()> {
        let segment = match &mut self.segment {
            Some(segment) if segment.index == write.segment => segment,
            slot => {
                let path = self.files.prepare_segment(write)?;
                let file = open_direct(&path).with_path("open", &path)?;
                slot.insert(OpenSegment { index: write.segment, path, file })
            }
        };
        let address = self.buffer.as_ptr().addr();
        let start = address.next_multiple_of(BLOCK_BYTES) - address;
        let batch = &mut self.buffer[start..start + write.get_length()];
        if self.accepts_slices {
            match write_slices(&segment.file, &mut write.encode_slices(batch), write.offset) {
                Err(Errno::INVAL) => self.accepts_slices = false,
                result => result.map_err(io::Error::from).with_path("write", &segment.path)?,
            }
        }
        if !self.accepts_slices {
            write.encode_into(batch);
            let _fork_guard = exclude_forks();
            segment.file.write_all_at(batch, write.offset).with_path("write", &segment.path)?;
        }
        segment.file.sync_data().with_path("fdatasync", &segment.path)?;
        let mark = match &mut self.mark {
            Some(mark) => mark,
            slot => slot.insert(HighWaterMark::open(&segment.path)?),
        };
        mark.record_write(write)?;
        self.files.handle_write(write)?;
        self.bytes_written.fetch_add(batch.len() as u64, Ordering::Relaxed);
        Ok(())
    }
}

struct OpenSegment {
    index: u32,
    path: PathBuf,
    file: File,
}

/// Continues after a short or interrupted write.
fn write_slices(file: &File, mut slices: &mut [IoSlice<'_>], mut offset: u64) -> Result<(), Errno> {
    let _fork_guard = exclude_forks();
    while !slices.is_empty() {
        let length = retry_on_intr(|| pwritev(file, slices, offset))?;
        if length == 0 {
            return Err(Errno::IO);
        }
        IoSlice::advance_slices(&mut slices, length);
        offset += length as u64;
    }
    Ok(())
}

/// Opens `path` for writes that bypass the page cache, if its file system supports them.
fn open_direct(path: &Path) -> io::Result<File> {
    let direct_flag = OFlags::DIRECT.bits().cast_signed();
    match File::options().write(true).custom_flags(direct_flag).open(path) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
            File::options().write(true).open(path)
        }
        result => result,
    }
}
