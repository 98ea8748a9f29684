//! Copies a node's output to the run directory through a pipe, so that the node never waits for it.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use super::shared_file::create_directory;
use crate::background_log::BackgroundLog;
use crate::process::format_log_tail;

pub struct NodeLog {
    pub path: PathBuf,
    log: BackgroundLog,
    /// Gets the end of the current process's output, once its pipe is closed.
    tail: Option<mpsc::Receiver<Vec<u8>>>,
}

impl NodeLog {
    pub fn start(path: PathBuf) -> io::Result<Self> {
        let log_path = path.clone();
        let log = BackgroundLog::start(move || {
            log_path.parent().map_or(Ok(()), create_directory).map_err(io::Error::other)?;
            File::options().create(true).append(true).open(&log_path)
        })?;
        Ok(Self { path, log, tail: None })
    }

    /// Returns the output file for one process.
    pub fn open_pipe(&mut self) -> io::Result<File> {
        let ((mut reader, writer), (sender, receiver)) = (io::pipe()?, mpsc::channel());
        let log = self.log.clone();
        thread::Builder::new().name("seqmail-output".to_owned()).spawn(move || {
            let (mut buffer, mut tail) = (vec![0; TAIL_BYTES], Vec::new());
            loop {
                match reader.read(&mut buffer) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    Ok(0) | Err(_) => break,
                    Ok(count) => {
                        log.push_bytes(&buffer[..count]);
                        tail.extend(&buffer[..count]);
                        if tail.len() >= 2 * TAIL_BYTES {
                            tail.drain(..tail.len() - TAIL_BYTES);
                        }
                    }
                }
            }
            let _ = sender.send(tail);
        })?;
        self.tail = Some(receiver);
        Ok(OwnedFd::from(writer).into())
    }

    /// Returns the last lines of a process that has ended.
    pub fn take_tail(&mut self, line_count: usize) -> String {
        let bytes = self.tail.take().and_then(|tail| tail.recv_timeout(CLOSE_TIMEOUT).ok());
        format_log_tail(&bytes.unwrap_or_default(), line_count)
    }

    /// Call it after the process has ended.
    pub fn wait_until_written(&mut self) {
        self.take_tail(0);
        self.log.wait_until_written();
    }
}

const TAIL_BYTES: usize = 64 << 10;
/// A daemon that a handler has started may keep the pipe open.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
