//! Journal writes through io_uring: the loop encodes a batch and submits a linked write and
//! fdatasync. Only the first use of a segment, which may create its file, runs on another thread.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, Mutex};
use std::thread;

use io_uring::types::{Fd, FsyncFlags};
use io_uring::{IoUring, opcode, squeue};
use rustix::fs::OFlags;
use rustix::io::Errno;
use seqmail_core::journal::{BLOCK_BYTES, JournalWrite, MAX_WRITE_BYTES};

use crate::data_directory::{DataDirectory, PathContext};

const WRITE_TAG: u64 = 0;
const SYNC_TAG: u64 = 1;

/// Dropping it waits for the submitted write, then unlocks the data directory.
pub(crate) struct Disk {
    ring: IoUring,
    directory: Arc<Mutex<DataDirectory>>,
    segment_bytes: usize,
    segments: BTreeMap<u32, OpenSegment>,
    /// One block longer than the largest write, so that it contains an aligned range of that size.
    buffer: Vec<u8>,
    state: State,
    wake: Arc<dyn Fn() + Send + Sync>,
    bytes_written: u64,
}

enum State {
    Idle,
    Opening(JournalWrite, Receiver<io::Result<OpenSegment>>),
    /// The kernel may read `range` of the buffer.
    Writing {
        segment: u32,
        offset: u64,
        range: Range<usize>,
    },
    /// Linux marks pages clean when their fsync fails, so a retry would prove nothing.
    Failed(io::Error),
}

struct OpenSegment {
    path: PathBuf,
    file: File,
}

impl Disk {
    /// `poll_completion` can make progress after `wake` is called or the ring becomes readable.
    pub fn start(
        directory: DataDirectory,
        segment_bytes: usize,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Ok(Self {
            ring: IoUring::new(4)?,
            directory: Arc::new(Mutex::new(directory)),
            segment_bytes,
            segments: BTreeMap::new(),
            buffer: vec![0; MAX_WRITE_BYTES + BLOCK_BYTES],
            state: State::Idle,
            wake: Arc::new(wake),
            bytes_written: 0,
        })
    }

    pub fn get_ring_descriptor(&self) -> RawFd {
        self.ring.as_raw_fd()
    }

    pub fn submit(&mut self, write: JournalWrite) {
        assert!(matches!(self.state, State::Idle), "one journal write is outstanding at a time");
        if let Err(error) = self.start_write(write) {
            self.state = State::Failed(error);
            (self.wake)();
        }
    }

    /// Returns `Ok` once for each write that is durable. An error is final: the node must stop.
    pub fn poll_completion(&mut self) -> Option<io::Result<()>> {
        match self.advance_write() {
            Ok(is_durable) => is_durable.then_some(Ok(())),
            Err(error) => {
                self.state = State::Failed(copy_error(&error));
                Some(Err(error))
            }
        }
    }

    /// Returns the size of all durable writes since the start, with headers and padding.
    pub fn get_bytes_written(&self) -> u64 {
        self.bytes_written
    }

    fn start_write(&mut self, write: JournalWrite) -> io::Result<()> {
        if !self.segments.contains_key(&write.segment) {
            let receiver = self.open_segment(write.segment)?;
            self.state = State::Opening(write, receiver);
            return Ok(());
        }
        let address = self.buffer.as_ptr().addr();
        let start = address.next_multiple_of(BLOCK_BYTES) - address;
        let range = start..start + write.get_length();
        write.encode_into(&mut self.buffer[range.clone()]);
        self.submit_range(write.segment, write.offset, range)
    }

    fn open_segment(&self, index: u32) -> io::Result<Receiver<io::Result<OpenSegment>>> {
        let (sender, receiver) = mpsc::channel();
        let (directory, wake) = (self.directory.clone(), self.wake.clone());
        let segment_bytes = self.segment_bytes;
        thread::Builder::new().name("seqmail-segment".into()).spawn(move || {
            let path = directory.lock().unwrap().prepare_segment(index, segment_bytes);
            drop(directory);
            let _ = sender.send(path.and_then(|path| {
                Ok(OpenSegment { file: open_direct(&path).with_path("open", &path)?, path })
            }));
            wake();
        })?;
        Ok(receiver)
    }

    fn submit_range(&mut self, segment: u32, offset: u64, range: Range<usize>) -> io::Result<()> {
        let file = Fd(self.segments[&segment].file.as_raw_fd());
        let batch = &self.buffer[range.clone()];
        let write = opcode::Write::new(file, batch.as_ptr(), batch.len() as u32).offset(offset);
        let sync = opcode::Fsync::new(file).flags(FsyncFlags::DATASYNC);
        let entries = [
            write
                .build()
                .flags(squeue::Flags::IO_LINK | squeue::Flags::SKIP_SUCCESS)
                .user_data(WRITE_TAG),
            sync.build().user_data(SYNC_TAG),
        ];
        #[allow(unsafe_code)]
        // SAFETY: the buffer is neither changed nor freed in `State::Writing`, which lasts until
        // the completion.
        unsafe { self.ring.submission().push_multiple(&entries) }.map_err(io::Error::other)?;
        self.ring.submit()?;
        self.state = State::Writing { segment, offset, range };
        Ok(())
    }

    /// Returns whether the write has become durable.
    fn advance_write(&mut self) -> io::Result<bool> {
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Failed(error) => return Err(error),
            State::Opening(write, receiver) => match receiver.try_recv() {
                Ok(segment) => {
                    self.segments.insert(write.segment, segment?);
                    self.start_write(write)?;
                }
                Err(TryRecvError::Empty) => self.state = State::Opening(write, receiver),
                Err(TryRecvError::Disconnected) => {
                    return Err(io::Error::other("the segment thread panicked"));
                }
            },
            State::Writing { segment, offset, range } if !self.ring.completion().is_empty() => {
                // With `SKIP_SUCCESS` there is one completion: of the write if it failed or was
                // short, and otherwise of the fdatasync.
                let entry = self.ring.completion().next().expect("the queue is not empty");
                let result = usize::try_from(entry.result())
                    .map_err(|_| io::Error::from_raw_os_error(-entry.result()));
                let path = &self.segments[&segment].path;
                if entry.user_data() == SYNC_TAG {
                    result.with_path("fdatasync", path)?;
                    self.bytes_written += range.len() as u64;
                    return Ok(true);
                }
                let length = result.with_path("write", path)?;
                self.bytes_written += length as u64;
                if length == 0 {
                    return Err(io::Error::from(io::ErrorKind::WriteZero)).with_path("write", path);
                }
                // A short write cancels the linked fdatasync.
                self.submit_range(
                    segment,
                    offset + length as u64,
                    range.start + length..range.end,
                )?;
            }
            state => self.state = state,
        }
        Ok(false)
    }

    /// Blocks until the outstanding write, if there is one, is durable.
    fn wait_until_durable(&mut self) -> io::Result<()> {
        while !matches!(self.state, State::Idle) {
            if matches!(self.state, State::Writing { .. }) {
                // An interrupted wait is repeated.
                let _ = self.ring.submit_and_wait(1);
            } else {
                thread::yield_now();
            }
            self.poll_completion().transpose()?;
        }
        Ok(())
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = self.wait_until_durable();
    }
}

fn copy_error(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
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
