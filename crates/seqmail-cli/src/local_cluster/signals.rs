//! The signals that end a run.

use std::ffi::c_int;
use std::sync::OnceLock;

use nix::sys::pthread::{Pthread, pthread_kill, pthread_self};
use nix::sys::signal::{SigHandler, SigSet, Signal, signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};

/// Blocks the termination signals and reads them from a descriptor. Handlers would not do: the
/// graph partitioner replaces the one for SIGTERM while it runs.
pub struct TerminationSignals(SignalFd);

impl TerminationSignals {
    /// Call it before any other thread starts, so that every thread inherits the mask, and poll on
    /// the same thread. Older threads, as NumPy starts on import, forward their signals to it.
    pub fn block() -> nix::Result<Self> {
        let mut signals = Signal::SIGINT | Signal::SIGTERM | Signal::SIGQUIT;
        if !is_hangup_ignored() {
            signals.add(Signal::SIGHUP);
        }
        SigSet::thread_block(&signals)?;
        POLLING_THREAD.get_or_init(pthread_self);
        for blocked_signal in &signals {
            #[allow(unsafe_code)]
            // SAFETY: the handler reads an initialized cell and calls `pthread_kill`, which is
            // async-signal-safe.
            unsafe { signal(blocked_signal, SigHandler::Handler(forward_signal)) }?;
        }
        SignalFd::with_flags(&signals, SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC).map(Self)
    }

    pub fn poll_signal(&self) -> nix::Result<Option<u8>> {
        Ok(self.0.read_signal()?.map(|signal| signal.ssi_signo as u8))
    }
}

static POLLING_THREAD: OnceLock<Pthread> = OnceLock::new();

extern "C" fn forward_signal(number: c_int) {
    if let Some(thread) = POLLING_THREAD.get() {
        // The polling thread outlives the run, and a handler has no way to report an error.
        let _ = pthread_kill(*thread, Signal::try_from(number).ok());
    }
}

/// True under `nohup`. Linux queues a blocked signal even if it is ignored.
fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or_default();
    mask >> (Signal::SIGHUP as u32 - 1) & 1 == 1
}
