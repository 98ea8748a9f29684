//! The thread that reads and writes this node's parts of checkpoint files. Shared storage can hang,
//! so nothing else runs on it, and a client can do all of its work.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use seqmail_core::checkpoint::{Extent, SharedFile, has_checkpoint_id, read_extent};
use seqmail_core::format::client::{RequestId, SnapshotContent};
use seqmail_core::format::encode_value;
use seqmail_core::id::ConnectionId;
use seqmail_core::node::FileJob;

use super::runtime::{Runtime, Stopped};
use crate::BlockedFile;

/// Joins small states into one write.
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// A client has at most one job for each of the node's shards.
const MAX_QUEUED_WORK_COUNT: usize = 256;
/// After one job has taken this long, the node reports it, and takes no part in a new file.
const BLOCKED_DURATION: Duration = Duration::from_secs(10);

pub(super) enum FileWork {
    Job(Box<FileJob>),
    Check {
        connection: ConnectionId,
        request_id: RequestId,
        file: SharedFile,
        extents: Vec<Extent>,
    },
}

pub(super) struct FileQueue {
    sender: SyncSender<FileWork>,
    current_work: CurrentWork,
}

pub(super) struct FileServer {
    receiver: Receiver<FileWork>,
    current_work: CurrentWork,
}

/// The start time and the path of the work in progress.
type CurrentWork = Arc<Mutex<Option<(Instant, Vec<u8>)>>>;

/// Its `flush` makes the written bytes durable.
struct DurableFile(BufWriter<File>);

pub(super) fn create_file_queue() -> (FileQueue, FileServer) {
    let ((sender, receiver), current_work) =
        (sync_channel(MAX_QUEUED_WORK_COUNT), CurrentWork::default());
    (
        FileQueue { sender, current_work: current_work.clone() },
        FileServer { receiver, current_work },
    )
}

impl FileQueue {
    /// Work that is not queued fails at once, so that its client does the I/O. The caller must not
    /// hold the node's lock.
    pub fn submit_work(&self, runtime: &Runtime, work: FileWork) {
        let result = match work.is_probe() && self.find_blocked_file().is_some() {
            true => Err(TrySendError::Full(work)),
            false => self.sender.try_send(work),
        };
        if let Err(TrySendError::Full(work)) = result {
            let file = Err(io::Error::other("earlier I/O of this node has not returned"));
            // A node that is stopping answers nothing.
            let _: Result<(), Stopped> = work.run(runtime, file);
        }
    }

    pub fn find_blocked_file(&self) -> Option<BlockedFile> {
        let current_work = self.current_work.lock().unwrap_or_else(PoisonError::into_inner);
        let (start_time, path) = current_work.as_ref()?;
        let (path, duration) = (String::from_utf8_lossy(path).into_owned(), start_time.elapsed());
        (duration >= BLOCKED_DURATION).then_some(BlockedFile { path, duration })
    }
}

impl FileServer {
    /// Returns when the node stops.
    pub fn serve_files(self, runtime: &Runtime) -> Result<(), Stopped> {
        let set_current_work =
            |value| *self.current_work.lock().unwrap_or_else(PoisonError::into_inner) = value;
        for work in &self.receiver {
            let (path, is_written) = match &work {
                FileWork::Job(job) => (job.get_path(), job.needs_write_access()),
                FileWork::Check { file, .. } => (&file.path[..], false),
            };
            set_current_work(Some((Instant::now(), path.to_vec())));
            let file = open_file(path, is_written);
            work.run(runtime, file)?;
            set_current_work(None);
        }
        Ok(())
    }
}

impl FileWork {
    /// Whether its failure costs the client no work that is already done.
    fn is_probe(&self) -> bool {
        match self {
            Self::Job(job) => job.is_probe(),
            Self::Check { .. } => true,
        }
    }

    fn run(self, runtime: &Runtime, input: io::Result<File>) -> Result<(), Stopped> {
        let mut state = match self {
            Self::Job(job) => {
                let file = input.map(|file| BufWriter::with_capacity(WRITE_BUFFER_BYTES, file));
                let finished = job.run(file.map(DurableFile));
                let mut state = runtime.lock_state()?;
                state.core.handle_finished_file_job(finished);
                state
            }
            Self::Check { connection, request_id, file, extents } => {
                let result = input.ok().and_then(|input| check_extents(input, &file, &extents));
                let mut state = runtime.lock_state()?;
                let answer = encode_value(&result.is_some());
                state.core.answer_query(connection, request_id, answer.into());
                state
            }
        };
        runtime.interrupt_poll(&mut state);
        Ok(())
    }
}

/// The client repeats a failed check, and so finds its error.
fn check_extents(mut input: File, file: &SharedFile, extents: &[Extent]) -> Option<()> {
    has_checkpoint_id(&mut input, file.checkpoint_id).ok()?.then_some(())?;
    extents.iter().try_for_each(|extent| {
        input.seek(SeekFrom::Start(extent.offset)).ok()?;
        read_extent(file.checkpoint_id, *extent, SnapshotContent::Everything, &mut input)
            .ok()
            .map(drop)
    })
}

fn open_file(path: &[u8], is_written: bool) -> io::Result<File> {
    let path = OsStr::from_bytes(path);
    // Opening a pipe or a device could block, or have an effect.
    if !fs::metadata(path)?.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    File::options().read(true).write(is_written).open(path)
}

impl Read for DurableFile {
    /// A job reads only before it writes.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.get_mut().read(buffer)
    }
}

impl Seek for DurableFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}

impl Write for DurableFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()?;
        self.0.get_ref().sync_data()?;
        // The next extent then reuses these pages, and does not fill the host's memory.
        Ok(fadvise(self.0.get_ref(), 0, None, Advice::DontNeed)?)
    }
}
