//! The signals that end a run.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};

/// Records the termination signals, so that the process can remove its cluster before it exits.
pub struct TerminationSignals(Arc<AtomicUsize>);

impl TerminationSignals {
    pub fn install() -> io::Result<Self> {
        let last_signal = Arc::<AtomicUsize>::default();
        let hangup = (!is_hangup_ignored()).then_some(SIGHUP);
        for signal in [SIGINT, SIGTERM, SIGQUIT].into_iter().chain(hangup) {
            signal_hook::flag::register_usize(signal, last_signal.clone(), signal as usize)?;
        }
        Ok(Self(last_signal))
    }

    /// Returns the latest signal, from its arrival on.
    pub fn poll_signal(&self) -> Option<u8> {
        Some(self.0.load(Ordering::Relaxed) as u8).filter(|signal| *signal != 0)
    }
}

/// True under `nohup`.
fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or_default();
    mask >> (SIGHUP - 1) & 1 == 1
}
