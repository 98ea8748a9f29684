//! The global allocator.

use std::time::Duration;
use std::{env, fs, thread};

/// It keeps the heap in huge pages and reuses large buffers. An application with its own global
/// allocator turns off this crate's default features.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_DELAY_MS: std::ffi::c_long = 10_000;
/// A smaller process keeps its free memory, and is checked less often.
const MIN_PEAK_BYTES: u64 = 256 << 20;
const SMALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const LARGE_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// Free memory may raise the peak by this fraction.
const PEAK_MARGIN_DIVISOR: u64 = 64;

/// Keeps freed memory for longer than mimalloc's 1 s, because each burst of traffic would otherwise
/// fault it in again.
pub(crate) fn configure_allocator() {
    if env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }
}

/// Starts a thread that keeps free memory from raising the process's peak.
pub(crate) fn start_peak_limiter() -> std::io::Result<()> {
    let run = || {
        let mut limiter = PeakLimiter { peak_bytes: MIN_PEAK_BYTES };
        while let Some(resident_bytes) = limiter.check_peak() {
            let is_large = resident_bytes > MIN_PEAK_BYTES;
            thread::sleep(if is_large { LARGE_CHECK_INTERVAL } else { SMALL_CHECK_INTERVAL });
        }
    };
    thread::Builder::new().name("seqmail-purge".into()).spawn(run).map(drop)
}

/// Large buffers of changing sizes do not fit into each other's free blocks, which stay resident for
/// `PURGE_DELAY_MS`. So this purges them at each new peak. Bursts below an earlier peak keep their memory.
struct PeakLimiter {
    /// The most that has been resident after a purge.
    peak_bytes: u64,
}

impl PeakLimiter {
    /// Returns the resident bytes, if the system reports them.
    fn check_peak(&mut self) -> Option<u64> {
        let mut resident_bytes = measure_resident_bytes()?;
        if resident_bytes > self.peak_bytes + self.peak_bytes / PEAK_MARGIN_DIVISOR {
            mimalloc::collect(true);
            resident_bytes = measure_resident_bytes()?;
            self.peak_bytes = self.peak_bytes.max(resident_bytes);
        }
        Some(resident_bytes)
    }
}

fn measure_resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(field.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::process::Command;

    use super::*;

    fn measure_resident_mib() -> u64 {
        measure_resident_bytes().unwrap() >> 20
    }

    /// Repeats the current test in a process that runs no other, and returns false. There it returns true.
    fn enter_child_process(purge_delay_ms: &str) -> bool {
        const CHILD_VARIABLE: &str = "SEQMAIL_TEST_PURGE_CHILD";
        if env::var_os(CHILD_VARIABLE).is_some() {
            return true;
        }
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", thread::current().name().unwrap()]);
        command.env(CHILD_VARIABLE, "1").env("MIMALLOC_PURGE_DELAY", purge_delay_ms);
        let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
        assert!(output.contains("ok. 1 passed"), "{output}");
        false
    }

    #[test]
    fn free_memory_is_purged_at_a_new_peak_and_kept_below_it() {
        if !enter_child_process("1000000") {
            return;
        }
        let mut limiter = PeakLimiter { peak_bytes: 0 };
        let mut check_peak = || {
            thread::scope(|scope| scope.spawn(|| limiter.check_peak()).join().unwrap()).unwrap()
                >> 20
        };
        let allocate_backlog = || black_box(vec![vec![1_u8; 8 << 20]; 16]);
        let initial_mib = check_peak();
        drop(allocate_backlog());
        let purged_mib = check_peak();
        assert!(purged_mib < initial_mib + 32, "grew from {initial_mib} to {purged_mib} MiB");
        let backlog = allocate_backlog();
        let peak_mib = check_peak();
        drop(backlog);
        let kept_mib = check_peak();
        assert!(kept_mib + 32 > peak_mib, "fell from {peak_mib} to {kept_mib} MiB");
    }

    #[test]
    fn purge_returns_the_memory_of_a_backlog() {
        if !enter_child_process("0") {
            return;
        }
        configure_allocator();
        let initial_mib = measure_resident_mib();
        let backlog = black_box(vec![vec![1_u8; 8 << 20]; 16]);
        let peak_mib = measure_resident_mib();
        assert!(peak_mib > initial_mib + 100, "grew only from {initial_mib} to {peak_mib} MiB");
        drop(backlog);
        let final_mib = measure_resident_mib();
        assert!(final_mib < initial_mib + 16, "grew from {initial_mib} to {final_mib} MiB");
    }
}
