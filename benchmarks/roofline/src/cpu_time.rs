//! CPU time, user plus system, in nanoseconds.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// How long each measurement repeats its operation.
pub const SAMPLE_DURATION: Duration = Duration::from_millis(400);

/// The cost of an operation as a linear function of its size.
#[derive(Clone, Copy, Debug)]
pub struct LinearCost {
    pub per_call: f64,
    pub per_byte: f64,
}

impl LinearCost {
    /// Fits a line through two `(bytes, cost)` points.
    pub fn fit_points(small: (usize, f64), large: (usize, f64)) -> Self {
        let per_byte = (large.1 - small.1) / (large.0 - small.0) as f64;
        Self { per_call: small.1 - per_byte * small.0 as f64, per_byte }
    }
}

/// Returns the mean cost of `operation`, which must take far longer than reading a clock.
pub fn measure_operation(mut operation: impl FnMut()) -> f64 {
    let (start, initial_cpu_time) = (Instant::now(), read_thread_cpu_time());
    let mut call_count = 0.0;
    while start.elapsed() < SAMPLE_DURATION {
        operation();
        call_count += 1.0;
    }
    (read_thread_cpu_time() - initial_cpu_time) / call_count
}

/// Returns the mean cost of `send` on this thread plus the blocking `receive` on another.
///
/// The sender waits for each `receive` and then for `IDLE_GAP`, so the receiver is asleep at every
/// `send`. That wait is not counted. `send` gets the receiver's thread.
pub fn measure_handoff(
    call_count: usize,
    mut send: impl FnMut(&Thread),
    mut receive: impl FnMut() + Send,
) -> f64 {
    let received_count = AtomicUsize::new(0);
    thread::scope(|scope| {
        let receiver = scope.spawn(|| {
            let initial_cpu_time = read_thread_cpu_time();
            for _ in 0..call_count {
                receive();
                received_count.fetch_add(1, Ordering::Release);
            }
            read_thread_cpu_time() - initial_cpu_time
        });
        let mut sender_cost = 0.0;
        for index in 0..call_count {
            while received_count.load(Ordering::Acquire) < index && !receiver.is_finished() {
                thread::yield_now();
            }
            let gap_start = Instant::now();
            while gap_start.elapsed() < IDLE_GAP {
                std::hint::spin_loop();
            }
            let [before_clock, before_send] = [(); 2].map(|()| read_thread_cpu_time());
            send(receiver.thread());
            sender_cost += read_thread_cpu_time() - before_send - (before_send - before_clock);
        }
        (sender_cost + receiver.join().expect("the receiver failed")) / call_count as f64
    })
}

pub fn read_thread_cpu_time() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// Longer than the 200 µs for which a virtual CPU polls before it halts.
const IDLE_GAP: Duration = Duration::from_micros(300);
