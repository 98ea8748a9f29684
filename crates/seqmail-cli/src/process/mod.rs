//! Child processes, their ports and their logs, for the launcher and the local cluster.

mod child;
mod command_line;
pub mod lifeline;
pub mod ports;

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::Path;

pub use self::child::ChildProcess;
pub use self::command_line::CommandLine;

/// Enough for a panic message with its backtrace.
pub const CRASH_LOG_LINES: usize = 100;

/// Returns standard input, and leaves `/dev/null` in its place. A child that shared the launcher's
/// pipe would wait on it without end, or could make it non-blocking.
pub(crate) fn detach_stdin() -> io::Result<File> {
    let original = io::stdin().as_fd().try_clone_to_owned()?;
    nix::unistd::dup2_stdin(File::open("/dev/null")?)?;
    Ok(original.into())
}

pub fn read_log_tail(path: &Path, line_count: usize) -> String {
    match read_last_bytes(path) {
        Ok(bytes) => format_log_tail(&bytes, line_count),
        Err(error) => format!("cannot read {}: {error}", path.display()),
    }
}

pub fn format_log_tail(bytes: &[u8], line_count: usize) -> String {
    let text = String::from_utf8_lossy(bytes);
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(line_count)..].join("\n")
}

/// A log has everything that the handlers have printed, which can be gigabytes.
const MAX_TAIL_BYTES: u64 = 256 << 10;

fn read_last_bytes(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(MAX_TAIL_BYTES)))?;
    file.read_to_end(&mut bytes).map(|_| bytes)
}
