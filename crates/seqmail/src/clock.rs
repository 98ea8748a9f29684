//! The clocks of clients and handlers. On a thread that uses a `MemoryCluster`, they follow its time.

use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use seqmail_core::time::WallTime;

use crate::context::to_wall_time;

thread_local! {
    /// The simulated and the real duration of all of the thread's simulated waits.
    static WAIT_TOTALS: Cell<(Duration, Duration)> =
        const { Cell::new((Duration::ZERO, Duration::ZERO)) };
    static SIMULATED_WALL_TIME: Cell<Option<WallTime>> = const { Cell::new(None) };
}

/// Like `Instant::now`, for timeouts. Compare only the results of one thread.
pub(crate) fn get_instant() -> Instant {
    let (simulated_duration, real_duration) = WAIT_TOTALS.get();
    Instant::now() - real_duration + simulated_duration
}

pub(crate) fn measure_elapsed(start: Instant) -> Duration {
    get_instant().saturating_duration_since(start)
}

/// Makes a wait that has begun at the real time `start` count as `simulated_duration`.
pub(crate) fn record_simulated_wait(start: Instant, simulated_duration: Duration) {
    let (simulated_total, real_total) = WAIT_TOTALS.get();
    WAIT_TOTALS.set((simulated_total + simulated_duration, real_total + start.elapsed()));
}

/// Returns the time from which a handler's relative timers count.
pub(crate) fn get_wall_time() -> WallTime {
    SIMULATED_WALL_TIME.get().unwrap_or_else(|| to_wall_time(SystemTime::now()))
}

pub(crate) fn run_at_wall_time(time: WallTime, run: impl FnOnce()) {
    let outer_time = SIMULATED_WALL_TIME.replace(Some(time));
    run();
    SIMULATED_WALL_TIME.set(outer_time);
}
