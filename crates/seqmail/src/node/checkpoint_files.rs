//! The thread that reads and writes this node's parts of checkpoint files, and loads states outside
//! any turn.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use seqmail_core::checkpoint::{Extent, SharedFile, read_extent};
use seqmail_core::format::client::{RequestId, SnapshotContent};
use seqmail_core::format::encode_value;
use seqmail_core::id::ConnectionId;
use seqmail_core::node::{ConversionJob, FileJob};

use super::replay_checks::Replayer;
use super::runtime::{Runtime, Stopped};
use crate::query::SampleQuery;

/// Joins small states into one write.
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// It outlasts the time from the last `Query::ReplaceEvents` to the pause of a final checkpoint.
const EVENT_SUSPENSION_TIME: Duration = Duration::from_secs(30);

pub(super) enum FileWork {
    Job(Box<FileJob>),
    Convert(Box<ConversionJob>),
    Check {
        connection: ConnectionId,
        request_id: RequestId,
        file: SharedFile,
        extents: Vec<Extent>,
    },
    CheckReplay {
        connection: ConnectionId,
        request_id: RequestId,
        sample: SampleQuery,
    },
    CheckEvents {
        connection: ConnectionId,
        request_id: RequestId,
    },
    ReplaceEvents {
        connection: ConnectionId,
        request_id: RequestId,
    },
}

/// Its `flush` makes the written bytes durable.
struct DurableFile(BufWriter<File>);

/// Returns when the node stops.
pub(super) fn serve_files(
    runtime: &Arc<Runtime>,
    queue: Receiver<FileWork>,
    replayer: &Replayer,
) -> Result<(), Stopped> {
    for work in queue {
        let mut state = match work {
            FileWork::Job(job) => {
                let file = open_file(job.get_path(), job.needs_write_access());
                let file = file.map(|file| BufWriter::with_capacity(WRITE_BUFFER_BYTES, file));
                let finished = job.run(file.map(DurableFile));
                let mut state = runtime.lock_state()?;
                state.core.handle_finished_file_job(finished);
                state
            }
            FileWork::Convert(mut job) => {
                replayer.convert_states(&mut job);
                let mut state = runtime.lock_state()?;
                state.core.handle_finished_conversion(*job);
                state
            }
            FileWork::Check { connection, request_id, file, extents } => {
                let answer = encode_value(&check_extents(&file, &extents).is_some());
                let mut state = runtime.lock_state()?;
                state.core.answer_query(connection, request_id, answer.into());
                state
            }
            FileWork::CheckReplay { connection, request_id, sample } => {
                let answer = encode_value(&replayer.load_sample(runtime, &sample));
                let mut state = runtime.lock_state()?;
                state.core.answer_query(connection, request_id, answer.into());
                state
            }
            FileWork::CheckEvents { connection, request_id } => {
                let states = runtime.lock_state()?.core.collect_filtered_states();
                let answer = encode_value(&replayer.check_live_states(&states));
                let mut state = runtime.lock_state()?;
                state.core.answer_query(connection, request_id, answer.into());
                state
            }
            FileWork::ReplaceEvents { connection, request_id } => {
                replayer.checks.suspend_events(Instant::now() + EVENT_SUSPENSION_TIME);
                let mut state = runtime.lock_state()?;
                let answer = encode_value(&Ok::<_, String>(state.core.save_filtered_actors()));
                state.core.answer_query(connection, request_id, answer.into());
                state
            }
        };
        runtime.interrupt_poll(&mut state);
    }
    Ok(())
}

/// The client repeats a failed check, and so finds its error.
fn check_extents(file: &SharedFile, extents: &[Extent]) -> Option<()> {
    let mut input = open_file(&file.path, false).ok()?;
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
