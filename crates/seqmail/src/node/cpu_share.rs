//! Measures how much of a core a turn that also blocks would use on an idle machine.

use std::fs;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::scheduler::SLICE_DURATION;

/// The share of a turn that never sleeps.
pub(super) const FULL_CPU_SHARE: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct CpuUsage {
    pub duration: Duration,
    pub share: usize,
}

impl CpuUsage {
    pub fn new(cpu_time: Duration, duration: Duration) -> Self {
        let duration = duration.max(cpu_time);
        let fraction = cpu_time.div_duration_f64(duration);
        Self { duration, share: (fraction * FULL_CPU_SHARE as f64) as usize }
    }
}

/// Start and finish it on the turn's thread.
pub(super) struct CpuShareMeter {
    cpu_time: Duration,
    run_queue_time: Duration,
}

impl CpuShareMeter {
    pub fn start() -> Self {
        Self { cpu_time: read_cpu_time(), run_queue_time: read_run_queue_time() }
    }

    /// Returns `None` if the turn has hardly computed. `duration` excludes its waits for the global lock.
    pub fn finish(self, duration: Duration) -> Option<CpuUsage> {
        let cpu_time = read_cpu_time().saturating_sub(self.cpu_time);
        (cpu_time >= SLICE_DURATION).then(|| {
            let run_queue_time = read_run_queue_time().saturating_sub(self.run_queue_time);
            CpuUsage::new(cpu_time, duration.saturating_sub(run_queue_time))
        })
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Returns how long the thread has waited for a core, or zero if the kernel does not count that.
fn read_run_queue_time() -> Duration {
    let fields = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let nanoseconds = fields.split(' ').nth(1).and_then(|field| field.parse().ok());
    Duration::from_nanos(nanoseconds.unwrap_or(0))
}
