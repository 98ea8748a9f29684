//! Limits the CPU time of a check that would be too slow after every turn.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use pyo3::prelude::*;

use crate::interpreter::import_cached;

/// What a check costs outside its measurement: the clock's system calls, and evicted cache lines.
const OVERHEAD_SECONDS: f64 = 10e-6;
/// The CPU time of the checks that a budget allows in a row after an idle period.
const MAX_CREDIT_MICROS: u64 = 30_000;

/// A token bucket. The interpreter's lock orders its uses.
pub struct Budget {
    /// Elapsed time for each unit of a check's CPU time.
    factor: u64,
    /// When the time of all earlier checks is paid for.
    due_micros: AtomicU64,
}

impl Budget {
    pub const fn new(factor: u64) -> Self {
        Self { factor, due_micros: AtomicU64::new(0) }
    }

    /// Makes the next check due at once.
    pub fn reset(&self) {
        self.due_micros.store(0, Ordering::Relaxed);
    }

    /// Returns the `now_micros` of `run_if_due`.
    #[inline]
    pub fn read_clock() -> u64 {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        START.elapsed().as_micros() as u64
    }

    #[inline]
    pub fn run_if_due(
        &self,
        py: Python<'_>,
        now_micros: u64,
        check: impl FnOnce() -> PyResult<()>,
    ) -> PyResult<()> {
        if now_micros + MAX_CREDIT_MICROS * self.factor < self.due_micros.load(Ordering::Relaxed) {
            return Ok(());
        }
        // The check's elapsed time would include other threads' turns, and a pause of the process.
        let get_cpu_time = import_cached!(py, "time", "thread_time")?;
        let start_seconds: f64 = get_cpu_time.call0()?.extract()?;
        let result = check();
        let seconds = get_cpu_time.call0()?.extract::<f64>()? - start_seconds + OVERHEAD_SECONDS;
        self.due_micros.fetch_max(now_micros, Ordering::Relaxed);
        self.due_micros.fetch_add((seconds * 1e6) as u64 * self.factor, Ordering::Relaxed);
        result
    }
}
