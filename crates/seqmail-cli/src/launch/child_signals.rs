//! Keeps a stop signal that kills the children of a hook or a handler from changing the results.
//!
//! A scheduler signals every process. The children cannot ignore that, since `terminate()` of a process
//! pool would then do nothing. So their parent handles it, which `exec` and our fork handler reset,
//! and lets nothing take effect that may follow from their end.

use std::ffi::{c_int, c_long, c_void};
use std::sync::OnceLock;

use nix::errno::Errno;
use nix::libc::{self, siginfo_t};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, kill, sigaction};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::getpid;

use super::hook_gate;
use super::signals::STOP_SIGNALS;

#[derive(Clone, Copy)]
pub enum ProcessKind {
    Driver,
    Node,
}

struct SignalState {
    kind: ProcessKind,
    /// For each of `STOP_SIGNALS`, the launcher's `SigIgn` or a handler of the application.
    old_actions: [SigAction; STOP_SIGNALS.len()],
    /// Of the children that had ended by then, such as a script's commands.
    child_fault_count: c_long,
}

static STATE: OnceLock<SignalState> = OnceLock::new();

/// For a process that a launcher has started with `ignore_stop_signals`.
#[allow(unsafe_code)]
pub fn handle_stop_signals(kind: ProcessKind) -> nix::Result<()> {
    let ignoring = SigAction::new(SigHandler::SigIgn, SaFlags::empty(), SigSet::empty());
    let mut old_actions = [ignoring; STOP_SIGNALS.len()];
    for (signal, old_action) in STOP_SIGNALS.into_iter().zip(&mut old_actions) {
        // SAFETY: it installs no handler.
        *old_action = unsafe { sigaction(signal, &ignoring)? };
    }
    let child_fault_count = count_child_faults()?;
    STATE.get_or_init(|| SignalState { kind, old_actions, child_fault_count });
    for (signal, old_action) in STOP_SIGNALS.into_iter().zip(old_actions) {
        let flags = match old_action.handler() {
            SigHandler::SigIgn | SigHandler::SigDfl => SaFlags::SA_RESTART,
            _ => old_action.flags(),
        };
        let action = SigAction::new(SigHandler::SigAction(handle_signal), flags, old_action.mask());
        // SAFETY: `handle_signal` is async-signal-safe.
        unsafe { sigaction(signal, &action)? };
    }
    // SAFETY: `restore_actions` is async-signal-safe.
    match unsafe { libc::pthread_atfork(None, None, Some(restore_actions)) } {
        0 => Ok(()),
        code => Err(Errno::from_raw(code)),
    }
}

extern "C" fn handle_signal(number: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let (Some(state), error_number) = (STATE.get(), Errno::last_raw()) else { return };
    match state.kind {
        ProcessKind::Driver => hook_gate::report_stop_signal(),
        // As after any kill, the running turns are repeated, and start their children again.
        ProcessKind::Node if has_had_children(state) => _ = kill(getpid(), Signal::SIGKILL),
        ProcessKind::Node => {}
    }
    Errno::set_raw(error_number);
    let index = STOP_SIGNALS.iter().position(|signal| *signal as c_int == number);
    match index.map(|index| state.old_actions[index].handler()) {
        Some(SigHandler::Handler(handler)) => handler(number),
        Some(SigHandler::SigAction(handler)) => handler(number, info, context),
        _ => {}
    }
}

/// A child may have got the signal first, and have been waited for already.
fn has_had_children(state: &SignalState) -> bool {
    let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
    waitid(Id::All, flags) != Err(Errno::ECHILD)
        || count_child_faults() != Ok(state.child_fault_count)
}

/// It grows with each child that has been waited for.
fn count_child_faults() -> nix::Result<c_long> {
    getrusage(UsageWho::RUSAGE_CHILDREN).map(|usage| usage.minor_page_faults())
}

/// Gives a forked child the application's handlers, or the default actions.
#[allow(unsafe_code)]
extern "C" fn restore_actions() {
    let default = SigAction::new(SigHandler::SigDfl, SaFlags::empty(), SigSet::empty());
    for (signal, old_action) in
        STOP_SIGNALS.into_iter().zip(STATE.get().iter().flat_map(|it| it.old_actions))
    {
        let is_ignored = matches!(old_action.handler(), SigHandler::SigIgn);
        // SAFETY: each action is the default, or one that this process has had.
        unsafe {
            // The application may have replaced `handle_signal` since.
            if let Ok(action) = sigaction(signal, if is_ignored { &default } else { &old_action })
                && libc::sigaction::from(action).sa_sigaction != handle_signal as *const () as usize
            {
                _ = sigaction(signal, &action);
            }
        }
    }
}
