//! The signals that ask for a checkpoint and an exit.

use std::ffi::c_int;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::errno::Errno;
use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction, signal};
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

/// A child inherits an ignored signal, and then `terminate()` of a process pool does nothing. So this
/// process discards those signals in a handler instead, which `exec` and our fork handler reset.
#[allow(unsafe_code)]
pub fn restore_signals_in_children() -> nix::Result<()> {
    extern "C" fn discard_signal(_: c_int) {}
    const DISCARDING: SigHandler = SigHandler::Handler(discard_signal);
    extern "C" fn start_child() {
        let _ = replace_handlers(DISCARDING, SigHandler::SigDfl);
    }
    // SAFETY: the handler is async-signal-safe.
    match unsafe { libc::pthread_atfork(None, None, Some(start_child)) } {
        0 => replace_handlers(SigHandler::SigIgn, DISCARDING),
        code => Err(Errno::from_raw(code)),
    }
}

/// Async-signal-safe. A handler of the application stays in place.
#[allow(unsafe_code)]
fn replace_handlers(old_handler: SigHandler, new_handler: SigHandler) -> nix::Result<()> {
    let build_action = |handler| SigAction::new(handler, SaFlags::SA_RESTART, SigSet::empty());
    let get_address = |action: SigAction| libc::sigaction::from(action).sa_sigaction;
    for stop_signal in STOP_SIGNALS {
        let mut current = std::mem::MaybeUninit::<libc::sigaction>::zeroed();
        // SAFETY: the first call only fills `current`, and no handler that is passed does anything.
        unsafe {
            libc::sigaction(stop_signal as c_int, std::ptr::null(), current.as_mut_ptr());
            if current.assume_init().sa_sigaction == get_address(build_action(old_handler)) {
                sigaction(stop_signal, &build_action(new_handler))?;
            }
        }
    }
    Ok(())
}

const STOP_SIGNALS: [Signal; 4] =
    [Signal::SIGINT, Signal::SIGTERM, Signal::SIGUSR1, Signal::SIGUSR2];
