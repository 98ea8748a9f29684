//! Tells an operator's or a scheduler's kill of a node from one for its memory.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::Signal;
use nix::sys::sysinfo::sysinfo;

/// A process with this fraction of the host's memory can be the victim of a killer in user space.
const LARGE_PROCESS_DIVISOR: u64 = 16;

/// Create one when a node starts.
#[derive(Default)]
pub struct KillClassifier {
    out_of_memory_count: Option<u64>,
}

impl KillClassifier {
    pub fn new() -> Self {
        Self { out_of_memory_count: read_out_of_memory_count() }
    }

    /// Returns false in doubt.
    pub fn is_outside_kill(&self, status: ExitStatus) -> bool {
        status.signal() == Some(Signal::SIGKILL as i32)
            && self.out_of_memory_count.is_some()
            && self.out_of_memory_count == read_out_of_memory_count()
            && has_had_large_child().is_ok_and(|is_large| !is_large)
    }
}

/// Includes the kills at the limit of any cgroup.
fn read_out_of_memory_count() -> Option<u64> {
    let counters = fs::read_to_string("/proc/vmstat").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

fn has_had_large_child() -> nix::Result<bool> {
    let peak_bytes = getrusage(UsageWho::RUSAGE_CHILDREN)?.max_rss() as u64 * 1024;
    Ok(peak_bytes >= sysinfo()?.ram_total() / LARGE_PROCESS_DIVISOR)
}
