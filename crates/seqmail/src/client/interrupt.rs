//! Ends blocking calls early, as a language binding must after Ctrl-C.

use std::time::{Duration, Instant};

use scoped_tls_hkt::scoped_thread_local;

/// The longest that a blocking call sleeps between two checks.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Runs `body`. While a [`Client`](crate::Client) call in it blocks, `should_interrupt` is polled on
/// this thread. Once it has returned true, such calls fail with `ClientError::Interrupted`.
pub fn run_interruptibly<R>(
    should_interrupt: &mut dyn FnMut() -> bool,
    body: impl FnOnce() -> R,
) -> R {
    let mut scope = Scope { should_interrupt, checked_at: Instant::now(), is_interrupted: false };
    SCOPE.set(&mut scope, body)
}

pub(super) fn limit_sleep(duration: Duration) -> Duration {
    if SCOPE.is_set() { duration.min(CHECK_INTERVAL) } else { duration }
}

pub(super) fn is_check_due() -> bool {
    SCOPE.is_set() && SCOPE.with(|scope| scope.is_check_due())
}

/// It may run the caller's code, so no lock may be held.
pub(super) fn check_interrupted() -> bool {
    SCOPE.with(|scope| scope.check_interrupted())
}

trait Interruption {
    fn is_check_due(&self) -> bool;
    fn check_interrupted(&mut self) -> bool;
}

scoped_thread_local!(static mut SCOPE: for<'a> &'a mut dyn Interruption);

struct Scope<'a> {
    should_interrupt: &'a mut dyn FnMut() -> bool,
    checked_at: Instant,
    is_interrupted: bool,
}

impl Interruption for Scope<'_> {
    fn is_check_due(&self) -> bool {
        self.is_interrupted || self.checked_at.elapsed() >= CHECK_INTERVAL
    }

    fn check_interrupted(&mut self) -> bool {
        self.checked_at = Instant::now();
        self.is_interrupted = self.is_interrupted || (self.should_interrupt)();
        self.is_interrupted
    }
}
