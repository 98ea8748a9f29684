//! Measures the share of time in which the node could not have run, and its packet loss.
//!
//! Three sources cover different causes, and the largest share counts. A thread that sleeps until
//! fixed times finds stops and throttling, whatever the node's load. The kernel's run queue times
//! find other processes on the node's cores, and its steal time finds other virtual machines.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use seqmail_core::speed::{CpuSample, SPEED_PERIOD};

use super::runtime::{Runtime, Stopped};
use super::spare_cores::{CoreTicks, has_spare_cores};
use crate::transport::SegmentTotals;

/// A prime does not stay in phase with a periodic stop.
const WAKE_INTERVAL: Duration = Duration::from_micros(9_973);
/// A later wake-up was due while the node could not run.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(1);
/// A demand for fewer cores counts as this many: the waits of a nearly idle process are noise.
const MIN_DEMAND_CORES: f64 = 0.25;
/// The unit of `/proc/stat`, which is `USER_HZ` on every architecture that seqmail supports.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// For how long something has run, and has been runnable without running.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct CpuTimes {
    run_time: Duration,
    wait_time: Duration,
}

/// Totals at one time. A missing or unreadable file under `/proc` leaves its part empty.
struct KernelTimes {
    read_at: Instant,
    threads: BTreeMap<OsString, CpuTimes>,
    machine: CpuTimes,
    segments: SegmentTotals,
    cores: CoreTicks,
}

/// The body of the sampler's thread. Returns when the node stops.
pub(super) fn run_cpu_sampler(runtime: &Arc<Runtime>) -> Result<(), Stopped> {
    let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (mut previous, mut is_spare) = (None, false);
    loop {
        let sample = match previous.take() {
            Some(earlier) => {
                let (sample, times) = measure_period(&earlier, core_count);
                let idle_share = times.cores.compute_idle_share(earlier.cores);
                is_spare = has_spare_cores(is_spare, core_count, idle_share);
                previous = Some(times);
                sample
            }
            None => {
                thread::sleep(SPEED_PERIOD);
                CpuSample { duration: SPEED_PERIOD, ..CpuSample::default() }
            }
        };
        let mut state = runtime.lock_state()?;
        state.core.record_cpu_sample(sample);
        state.scheduler.has_spare_cores = is_spare;
        let is_active = state.core.is_cluster_active();
        drop(state);
        previous = is_active.then(|| previous.unwrap_or_else(KernelTimes::read));
    }
}

fn measure_period(earlier: &KernelTimes, core_count: usize) -> (CpuSample, KernelTimes) {
    let (late_share, wake_delay) = measure_wake_delays();
    let later = KernelTimes::read();
    let duration = later.read_at - earlier.read_at;
    let stolen_share =
        later.machine.subtract(earlier.machine).compute_wait_share(duration, usize::MAX);
    let stop_time = duration.mul_f64(late_share.max(stolen_share));
    let queued_share = later.sum_threads(earlier).compute_wait_share(duration, core_count);
    let [segment_count, retransmission_count] = later.segments.count_since(&earlier.segments);
    let wait_time = duration.mul_f64(queued_share).max(stop_time);
    (
        CpuSample {
            duration,
            wait_time,
            stop_time,
            wake_delay,
            segment_count,
            retransmission_count,
        },
        later,
    )
}

/// Sleeps for about one period. Returns the share of late wake-ups, and the mean delay.
fn measure_wake_delays() -> (f64, Duration) {
    let start_time = Instant::now();
    let (mut wake_count, mut late_count, mut total_delay) = (0, 0, Duration::ZERO);
    loop {
        let (due_at, now) = (start_time + WAKE_INTERVAL * (wake_count + 1), Instant::now());
        // Every wake-up that a stop has covered counts, also beyond the period.
        if due_at > now.max(start_time + SPEED_PERIOD) {
            return (f64::from(late_count) / f64::from(wake_count), total_delay / wake_count);
        }
        thread::sleep(due_at - now);
        let delay = due_at.elapsed();
        wake_count += 1;
        late_count += u32::from(delay > MAX_PROMPT_DELAY);
        total_delay += delay;
    }
}

impl KernelTimes {
    fn read() -> Self {
        let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let threads = tasks.filter_map(|task| {
            let text = fs::read_to_string(task.path().join("schedstat")).ok()?;
            Some((task.file_name(), parse_thread_times(&text)?))
        });
        let threads = threads.collect();
        let [stat, status] = ["/proc/stat", "/proc/self/status"]
            .map(|it| fs::read_to_string(it).unwrap_or_default());
        let machine = parse_machine_times(&stat).unwrap_or_default();
        let cores = CoreTicks::parse(&stat, &status).unwrap_or_default();
        let segments = SegmentTotals::read();
        Self { read_at: Instant::now(), threads, machine, segments, cores }
    }

    /// Returns the process's times since `earlier`.
    fn sum_threads(&self, earlier: &Self) -> CpuTimes {
        let mut process = CpuTimes::default();
        for (id, times) in &self.threads {
            let added = times.subtract(earlier.threads.get(id).copied().unwrap_or_default());
            process.run_time += added.run_time;
            process.wait_time += added.wait_time;
        }
        process
    }
}

impl CpuTimes {
    fn subtract(self, earlier: Self) -> Self {
        Self {
            run_time: self.run_time.saturating_sub(earlier.run_time),
            wait_time: self.wait_time.saturating_sub(earlier.wait_time),
        }
    }

    /// Returns the share of the demand in `duration` that was denied. A demand beyond `core_count`
    /// is not: those threads have waited for each other.
    fn compute_wait_share(self, duration: Duration, core_count: usize) -> f64 {
        let used_cores = self.run_time.div_duration_f64(duration);
        let demand =
            (used_cores + self.wait_time.div_duration_f64(duration)).min(core_count as f64);
        (demand - used_cores).max(0.0) / demand.max(MIN_DEMAND_CORES)
    }
}

/// `text` is a thread's `schedstat`: its run time and its run queue time, in nanoseconds.
fn parse_thread_times(text: &str) -> Option<CpuTimes> {
    let mut fields = text.split(' ').map(|field| field.parse().ok().map(Duration::from_nanos));
    Some(CpuTimes { run_time: fields.next()??, wait_time: fields.next()?? })
}

/// `text` is `/proc/stat`. The waiting time is what the hypervisor has stolen.
fn parse_machine_times(text: &str) -> Option<CpuTimes> {
    let fields = text.lines().next()?.split_whitespace().skip(1);
    let ticks: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let [user, nice, system, _idle, _io_wait, irq, soft_irq, steal, ..] = ticks[..] else {
        return None;
    };
    let to_duration = |ticks: u64| Duration::from_millis(ticks * CLOCK_TICK.as_millis() as u64);
    let run_time = to_duration(user + nice + system + irq + soft_irq);
    Some(CpuTimes { run_time, wait_time: to_duration(steal) })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_times(run_millis: u64, wait_millis: u64) -> CpuTimes {
        let [run_time, wait_time] = [run_millis, wait_millis].map(Duration::from_millis);
        CpuTimes { run_time, wait_time }
    }

    #[test]
    fn the_kernels_files_give_run_and_wait_times() {
        assert_eq!(parse_thread_times("3000000 5000000 17\n"), Some(build_times(3, 5)));
        let stat = "cpu  1 2 3 400 500 6 7 8 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n";
        assert_eq!(parse_machine_times(stat), Some(build_times(190, 80)));
        assert_eq!(parse_machine_times("cpu 1 2\n"), None);
    }

    #[test]
    fn threads_that_wait_for_each_other_or_rarely_run_are_not_denied_their_cores() {
        let compute_share = |times: CpuTimes| times.compute_wait_share(Duration::from_secs(1), 2);
        assert_eq!(compute_share(build_times(250, 750)), 0.75);
        assert_eq!(compute_share(build_times(2000, 6000)), 0.0);
        assert!(compute_share(build_times(1, 9)) < 0.05);
    }
}
