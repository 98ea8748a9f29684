//! Child processes, their ports and their logs, for the launcher and the local cluster.

mod child;
mod command_line;
pub mod ports;

use std::fs;
use std::path::Path;

pub use self::child::ChildProcess;
pub use self::command_line::CommandLine;

/// Enough for a panic message with its backtrace.
pub const CRASH_LOG_LINES: usize = 100;

pub fn read_log_tail(path: &Path, line_count: usize) -> String {
    match fs::read(path) {
        Ok(bytes) => {
            let text = String::from_utf8_lossy(&bytes);
            let lines: Vec<_> = text.lines().collect();
            lines[lines.len().saturating_sub(line_count)..].join("\n")
        }
        Err(error) => format!("cannot read {}: {error}", path.display()),
    }
}
