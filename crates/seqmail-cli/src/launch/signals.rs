//! The signals that ask for a checkpoint and an exit.

use std::os::unix::process::CommandExt;
use std::process::{self, Command};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use nix::sys::signal::{SigHandler, Signal, signal};
use signal_hook::iterator::Signals;

use super::outcome::DATA_ON_DISKS;
use super::records::Status;
use crate::background_log::get_standard_error;

/// Handlers, not a signal mask: an interpreter's libraries have started threads before this runs.
///
/// A stop needs the run directory, and a call to it can hang. So a thread exits the process if the
/// launcher makes no progress after SIGTERM or SIGINT. The other signals are an advance warning,
/// after which the checkpoint is worth the wait.
pub struct StopSignals(Arc<Mutex<State>>);

impl StopSignals {
    pub fn install() -> io::Result<Self> {
        let state = Arc::new(Mutex::new(State {
            signals: Signals::new(STOP_SIGNALS.map(|signal| signal as i32))?,
            first_signal: None,
            interrupt_count: 0,
            progress_time: None,
            has_outcome: false,
        }));
        let weak_state = Arc::downgrade(&state);
        thread::Builder::new().name("seqmail-signals".to_owned()).spawn(move || {
            while let Some(state) = weak_state.upgrade() {
                Self(state).exit_if_stalled();
                thread::sleep(Duration::from_millis(50));
            }
        })?;
        Ok(Self(state))
    }

    /// Returns the first signal, from its arrival on.
    pub fn poll_signal(&self) -> Option<Signal> {
        self.update_state().first_signal
    }

    /// Call it when a write to the run directory has succeeded.
    pub fn report_progress(&self) {
        self.update_state().progress_time.iter_mut().for_each(|time| *time = Instant::now());
    }

    /// The launcher then ends by itself, which may take long if it removes large journals.
    pub fn report_outcome(&self) {
        self.update_state().has_outcome = true;
    }

    /// Call it before the same process joins another launch.
    pub fn clear_outcome(&self) {
        self.update_state().has_outcome = false;
    }

    fn exit_if_stalled(&self) {
        let state = self.update_state();
        if state.has_outcome {
            return;
        }
        // A scheduler may repeat the other signals.
        let (status, reason) = if state.interrupt_count > 1 {
            (Status::Interrupted, "by a second SIGINT".to_owned())
        } else if state.progress_time.is_some_and(|time| time.elapsed() >= STOP_TIMEOUT) {
            let cause = format!("the run directory could not be written for {STOP_TIMEOUT:?}");
            (Status::Failed, format!("without a checkpoint, because {cause}"))
        } else {
            return;
        };
        let text = format!("error: this host was stopped {reason}\n{DATA_ON_DISKS}");
        get_standard_error().push_bytes(text.as_bytes());
        get_standard_error().wait_until_written();
        process::exit(status.get_exit_status().into())
    }

    fn update_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        for signal in state.signals.pending().filter_map(|number| Signal::try_from(number).ok()) {
            state.first_signal.get_or_insert(signal);
            state.interrupt_count += usize::from(signal == Signal::SIGINT);
            if matches!(signal, Signal::SIGINT | Signal::SIGTERM) {
                state.progress_time.get_or_insert_with(Instant::now);
            }
        }
        state
    }
}

struct State {
    signals: Signals,
    first_signal: Option<Signal>,
    interrupt_count: usize,
    /// `None` before SIGTERM or SIGINT.
    progress_time: Option<Instant>,
    has_outcome: bool,
}

/// Slurm sends SIGKILL 30 s after SIGTERM.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// Slurm signals every process of a step, and the checkpoint needs the nodes and the driver alive.
pub fn ignore_stop_signals(command: &mut Command) {
    #[allow(unsafe_code)]
    // SAFETY: the closure only calls `signal`, which is async-signal-safe, and installs no handler.
    unsafe {
        command.pre_exec(|| {
            for stop_signal in STOP_SIGNALS {
                signal(stop_signal, SigHandler::SigIgn)?;
            }
            Ok(())
        });
    }
}

pub(super) const STOP_SIGNALS: [Signal; 4] =
    [Signal::SIGINT, Signal::SIGTERM, Signal::SIGUSR1, Signal::SIGUSR2];
