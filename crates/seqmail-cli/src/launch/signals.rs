//! The signals that ask for a checkpoint and an exit.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::sys::signal::{SigHandler, Signal, signal};
use signal_hook::iterator::Signals;

/// Handlers, not a signal mask: an interpreter's libraries have started threads before this runs.
pub struct StopSignals {
    signals: Signals,
    first_signal: Option<Signal>,
    interrupt_count: usize,
}

impl StopSignals {
    pub fn install() -> io::Result<Self> {
        let signals = Signals::new(STOP_SIGNALS.map(|signal| signal as i32))?;
        Ok(Self { signals, first_signal: None, interrupt_count: 0 })
    }

    /// Returns the first signal, from its arrival on.
    pub fn poll_signal(&mut self) -> Option<Signal> {
        for signal in self.signals.pending().filter_map(|number| Signal::try_from(number).ok()) {
            self.first_signal.get_or_insert(signal);
            self.interrupt_count += usize::from(signal == Signal::SIGINT);
        }
        self.first_signal
    }

    /// Whether Ctrl-C was pressed twice. A scheduler may repeat the other signals.
    pub fn is_forced(&self) -> bool {
        self.interrupt_count > 1
    }
}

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

const STOP_SIGNALS: [Signal; 4] =
    [Signal::SIGINT, Signal::SIGTERM, Signal::SIGUSR1, Signal::SIGUSR2];
