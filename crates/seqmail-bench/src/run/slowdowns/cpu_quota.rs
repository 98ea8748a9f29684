//! A limit on the CPU time of some processes, like a cgroup's, which needs no privilege.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;

/// Unused CPU time is kept for this long, which is a cgroup's default period.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);

pub struct CpuQuota {
    clocks: Vec<ClockId>,
    core_share: f64,
    /// Negative after a burst.
    budget_seconds: f64,
    /// When the clocks were last read, and their sum.
    last_reading: (Instant, Duration),
}

impl CpuQuota {
    pub fn new(process_ids: &[u32], core_share: f64) -> Result<Self> {
        let clocks = process_ids.iter().map(|id| clock_getcpuclockid(Pid::from_raw(*id as i32)));
        let clocks: Vec<_> = clocks.collect::<Result<_, _>>()?;
        let last_reading = read_clocks(&clocks)?;
        Ok(Self { clocks, core_share, budget_seconds: 0.0, last_reading })
    }

    /// Returns whether the processes may run.
    pub fn poll_budget(&mut self) -> Result<bool> {
        let (time, cpu_time) = read_clocks(&self.clocks)?;
        let (last_time, last_cpu_time) =
            std::mem::replace(&mut self.last_reading, (time, cpu_time));
        self.budget_seconds += self.core_share * (time - last_time).as_secs_f64()
            - (cpu_time - last_cpu_time).as_secs_f64();
        self.budget_seconds = self.budget_seconds.min(self.core_share * QUOTA_PERIOD.as_secs_f64());
        Ok(self.budget_seconds > 0.0)
    }
}

fn read_clocks(clocks: &[ClockId]) -> Result<(Instant, Duration)> {
    let times = clocks.iter().map(|clock| clock.now().map(Duration::from));
    Ok((Instant::now(), times.sum::<Result<_, _>>().context("cannot read a node's CPU time")?))
}
