//! Copies what the hooks print to the launcher's output, so that a stalled reader does not stop them.
//!
//! The reader of a pipe or a socket may be `srun` or `ssh` on a host that has failed. A file or a
//! terminal is inherited instead, so that a program can still detect its terminal.

use std::fs::File;
use std::io::{self, ErrorKind, PipeWriter, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::process::Command;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::signals::StopSignals;
use crate::background_log::BackgroundLog;

/// Serves all drivers of one launcher.
#[derive(Default)]
pub struct DriverOutput {
    /// One serves both streams if they have the same destination, which keeps their order.
    relays: Vec<Relay>,
    stdout_index: Option<usize>,
    stderr_index: Option<usize>,
}

struct Relay {
    /// The device and the inode of the destination.
    file_id: (u64, u64),
    pipe: PipeWriter,
    reader_thread: JoinHandle<()>,
    log: BackgroundLog,
}

impl DriverOutput {
    pub fn start() -> io::Result<Self> {
        let mut output = Self::default();
        output.stdout_index = output.add_relay(io::stdout().as_fd())?;
        output.stderr_index = output.add_relay(io::stderr().as_fd())?;
        Ok(output)
    }

    pub fn redirect_command(&self, command: &mut Command) -> io::Result<()> {
        if let Some(index) = self.stdout_index {
            command.stdout(self.relays[index].pipe.try_clone()?);
        }
        if let Some(index) = self.stderr_index {
            command.stderr(self.relays[index].pipe.try_clone()?);
        }
        Ok(())
    }

    /// Call it after the last driver has ended. A stalled reader gets `EXIT_TIMEOUT`, or until a stop signal.
    pub fn wait_until_written(self, signals: &StopSignals) {
        for Relay { pipe, reader_thread, log, .. } in self.relays {
            drop(pipe);
            let start_time = Instant::now();
            let is_recent = |time: Instant| time.max(start_time).elapsed() < EXIT_TIMEOUT;
            while !reader_thread.is_finished() && start_time.elapsed() < CLOSE_TIMEOUT
                || log.get_progress_time().is_some_and(is_recent) && signals.poll_signal().is_none()
            {
                thread::sleep(Duration::from_millis(5));
            }
            log.wait_until_written();
        }
    }

    /// Returns the index of the relay to `destination`, if it needs one.
    fn add_relay(&mut self, destination: BorrowedFd) -> io::Result<Option<usize>> {
        // A closed stream stays closed.
        let Ok(file) = destination.try_clone_to_owned().map(File::from) else { return Ok(None) };
        let metadata = file.metadata()?;
        if !metadata.file_type().is_fifo() && !metadata.file_type().is_socket() {
            return Ok(None);
        }
        let file_id = (metadata.dev(), metadata.ino());
        if self.relays.iter().all(|relay| relay.file_id != file_id) {
            self.relays.push(Relay::start(file, file_id)?);
        }
        Ok(self.relays.iter().position(|relay| relay.file_id == file_id))
    }
}

impl Relay {
    fn start(destination: File, file_id: (u64, u64)) -> io::Result<Self> {
        let destination = Arc::new(destination);
        let log = BackgroundLog::start(move || Ok(destination.clone()))?;
        let ((mut reader, pipe), thread_log) = (io::pipe()?, log.clone());
        let reader_thread =
            thread::Builder::new().name("seqmail-output".to_owned()).spawn(move || {
                let mut buffer = vec![0; READ_BYTES];
                loop {
                    match reader.read(&mut buffer) {
                        Err(error) if error.kind() == ErrorKind::Interrupted => {}
                        Ok(0) | Err(_) => return,
                        Ok(count) => {
                            thread_log.push_bytes_with_timeout(&buffer[..count], STALL_TIMEOUT)
                        }
                    }
                }
            })?;
        Ok(Self { file_id, pipe, reader_thread, log })
    }
}

const READ_BYTES: usize = 64 << 10;
/// Longer than a log's, because a hook's output may be the input of a slow program.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A reader on a failed host never continues, and must not keep the launcher from exiting.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
/// A daemon that a hook has started may keep the pipe open.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
