//! Decides whether other threads should read and write the sockets.
//!
//! A hand-off costs wake-ups and cache misses, so it pays only when the polling thread is the limit
//! and the machine has cores to spare. `journal/design/socket-threads.md` has the measurements.

use std::mem;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(100);
/// The polling thread is saturated above this share of its time.
const START_BUSY_SHARE: f64 = 0.9;
/// It takes the work back if it would be no busier than this.
const STOP_BUSY_SHARE: f64 = 0.75;
/// A busy thread that gets less of a core than this is competing with other processes.
const MIN_CORE_SHARE: f64 = 0.8;
const MIN_SPARE_CORES: f64 = 0.5;

pub struct Saturation {
    core_count: usize,
    started_at: Instant,
    start_cpu_time: Duration,
    /// Since `started_at`, how long the polling thread has waited, and the other threads worked.
    pub blocked_time: Duration,
    pub offloaded_time: Duration,
    pub should_offload: bool,
}

impl Saturation {
    pub fn new(core_count: usize, now: Instant, cpu_time: Duration) -> Self {
        Self {
            core_count,
            started_at: now,
            start_cpu_time: cpu_time,
            blocked_time: Duration::ZERO,
            offloaded_time: Duration::ZERO,
            should_offload: false,
        }
    }

    pub fn get_core_count(&self) -> usize {
        self.core_count
    }

    /// `read_cpu_time` returns the process's total.
    pub fn update(&mut self, now: Instant, read_cpu_time: impl FnOnce() -> Duration) {
        let elapsed = now - self.started_at;
        if elapsed < INTERVAL {
            return;
        }
        let next = Self::new(self.core_count, now, read_cpu_time());
        let last = mem::replace(self, next);
        let busy_share = 1.0 - last.blocked_time.div_duration_f64(elapsed);
        let used_cores = (self.start_cpu_time - last.start_cpu_time).div_duration_f64(elapsed);
        let demand = busy_share + last.offloaded_time.div_duration_f64(elapsed);
        let gets_cores = used_cores >= MIN_CORE_SHARE * demand;
        self.should_offload = gets_cores
            && match last.should_offload {
                true => demand > STOP_BUSY_SHARE,
                false => {
                    busy_share > START_BUSY_SHARE
                        && used_cores + MIN_SPARE_CORES <= self.core_count as f64
                }
            };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sample is the milliseconds of an interval that were blocked, offloaded and CPU time.
    fn decide<const N: usize>(core_count: usize, samples: [[u64; 3]; N]) -> [bool; N] {
        let (mut now, mut cpu_time) = (Instant::now(), Duration::ZERO);
        let mut saturation = Saturation::new(core_count, now, cpu_time);
        samples.map(|sample| {
            let [blocked_time, offloaded_time, used_time] = sample.map(Duration::from_millis);
            (saturation.blocked_time, saturation.offloaded_time) = (blocked_time, offloaded_time);
            (now, cpu_time) = (now + INTERVAL, cpu_time + used_time);
            saturation.update(now, || cpu_time);
            saturation.should_offload
        })
    }

    #[test]
    fn offloads_from_saturation_until_one_thread_would_have_time_to_spare() {
        let samples = [[20, 0, 85], [2, 0, 100], [40, 30, 95], [60, 20, 65], [20, 0, 85]];
        assert_eq!(decide(4, samples), [false, true, true, false, false]);
    }

    #[test]
    fn does_not_offload_without_a_free_core() {
        assert_eq!(decide(1, [[0, 0, 100]]), [false]);
        assert_eq!(decide(4, [[0, 0, 390], [0, 0, 50]]), [false, false]);
        assert_eq!(decide(4, [[0, 0, 100], [0, 80, 100]]), [true, false]);
    }
}
