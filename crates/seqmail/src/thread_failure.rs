//! Reports a thread that a running node cannot start. Each caller tries again later.

use std::io;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) fn report_thread_failure(error: &io::Error) {
    static WARNING_TIME: Mutex<Option<Instant>> = Mutex::new(None);
    let mut warning_time = WARNING_TIME.lock().unwrap_or_else(PoisonError::into_inner);
    if warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
        *warning_time = Some(Instant::now());
        tracing::warn!(
            %error,
            "cannot start a thread; retrying. If this lasts, raise `ulimit -u` or the cgroup's pids.max"
        );
    }
}
