//! Keeps a stop signal that kills the children of a hook or a handler from changing the results.
//!
//! A scheduler signals every process. The children cannot ignore that, since `terminate()` of a process
//! pool would then do nothing. So their parent handles it, which `exec` and our fork handler reset,
//! and lets nothing take effect that may follow from their end.

use std::cell::Cell;
use std::ffi::{c_int, c_long, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::time::Duration;
use std::{io, thread};

use nix::errno::Errno;
use nix::libc::{self, siginfo_t};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::{
    SaFlags, SigAction, SigHandler, SigSet, SigmaskHow, Signal, kill, sigaction,
};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::{Pid, getpid, getppid};

use super::hook_gate;
use super::signals::STOP_SIGNALS;

#[derive(Clone, Copy)]
pub enum ProcessKind {
    Driver,
    Node,
}

struct SignalState {
    kind: ProcessKind,
    process_id: Pid,
    launcher_id: Pid,
    /// For each of `STOP_SIGNALS`, null or a leaked box with the action that `handle_signal` replaces.
    old_actions: [AtomicPtr<SigAction>; STOP_SIGNALS.len()],
    /// Of the children that had ended by then, such as a script's commands.
    child_fault_count: c_long,
}

/// A process without children is spared the cost of `receive_pending_signals`.
const CHILD_POLL_INTERVAL: Duration = Duration::from_millis(50);

static STATE: OnceLock<SignalState> = OnceLock::new();

thread_local! {
    static MASK_BEFORE_FORK: Cell<Option<SigSet>> = const { Cell::new(None) };
}

/// For a process that a launcher has started with `ignore_stop_signals`.
#[allow(unsafe_code)]
pub fn handle_stop_signals(kind: ProcessKind) -> io::Result<()> {
    let child_fault_count = count_child_faults()?;
    let state = STATE.get_or_init(|| SignalState {
        kind,
        process_id: getpid(),
        launcher_id: getppid(),
        old_actions: Default::default(),
        child_fault_count,
    });
    STOP_SIGNALS.into_iter().try_for_each(|signal| wrap_signal_action(signal as c_int))?;
    thread::Builder::new().name("seqmail-children".to_owned()).spawn(|| {
        while !has_had_children(state) {
            thread::sleep(CHILD_POLL_INTERVAL);
        }
        seqmail::enable_signal_checks();
    })?;
    // SAFETY: all three are async-signal-safe.
    match unsafe {
        libc::pthread_atfork(Some(block_signals), Some(restore_mask), Some(start_child))
    } {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

/// For an interpreter: call it after replacing the action of signal `number`. If that is a stop signal
/// of a launched process, our handler takes its place again, and calls it.
#[doc(hidden)]
#[allow(unsafe_code)]
pub fn wrap_signal_action(number: c_int) -> nix::Result<()> {
    let state = STATE.get().filter(|state| state.process_id == getpid());
    let Some((state, index)) = state.zip(find_signal_index(number)) else { return Ok(()) };
    let install_handler = |flags, mask| {
        let action = SigAction::new(SigHandler::SigAction(handle_signal), flags, mask);
        // SAFETY: `handle_signal` is async-signal-safe.
        unsafe { sigaction(STOP_SIGNALS[index], &action) }
    };
    let old_action = install_handler(SaFlags::SA_RESTART, SigSet::empty())?;
    if !is_own_action(old_action) {
        state.old_actions[index].store(Box::into_raw(Box::new(old_action)), Ordering::SeqCst);
    }
    match old_action.handler() {
        SigHandler::SigIgn | SigHandler::SigDfl => Ok(()),
        _ => install_handler(old_action.flags(), old_action.mask()).map(drop),
    }
}

extern "C" fn handle_signal(number: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let (Some(state), error_number) = (STATE.get(), Errno::last_raw()) else { return };
    match state.kind {
        ProcessKind::Driver => hook_gate::report_stop_signal(),
        // Later turns are held too, since they could find a dead simulator or pool.
        ProcessKind::Node if has_had_children(state) => {
            seqmail::hold_turns();
            // Only a stop ends the hold. A second SIGINT would skip its checkpoint.
            let signal = Signal::try_from(number).ok().filter(|signal| *signal != Signal::SIGINT);
            _ = kill(state.launcher_id, signal.unwrap_or(Signal::SIGTERM));
        }
        ProcessKind::Node => {}
    }
    Errno::set_raw(error_number);
    match get_old_action(number).map(|action| action.handler()) {
        Some(SigHandler::Handler(handler)) => handler(number),
        Some(SigHandler::SigAction(handler)) => handler(number, info, context),
        _ => {}
    }
}

fn find_signal_index(number: c_int) -> Option<usize> {
    STOP_SIGNALS.iter().position(|signal| *signal as c_int == number)
}

#[allow(unsafe_code)]
fn get_old_action(number: c_int) -> Option<SigAction> {
    let pointer = STATE.get()?.old_actions[find_signal_index(number)?].load(Ordering::SeqCst);
    // SAFETY: the box is never changed or freed.
    unsafe { pointer.as_ref() }.copied()
}

fn is_own_action(action: SigAction) -> bool {
    libc::sigaction::from(action).sa_sigaction == handle_signal as *const () as usize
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

/// A forked child would discard a signal that arrives before `start_child`.
extern "C" fn block_signals() {
    let signals = SigSet::from_iter(STOP_SIGNALS);
    MASK_BEFORE_FORK.set(signals.thread_swap_mask(SigmaskHow::SIG_BLOCK).ok());
}

extern "C" fn restore_mask() {
    _ = MASK_BEFORE_FORK.take().map(|mask| mask.thread_set_mask());
}

/// Gives a forked child the application's handlers, or the default actions.
#[allow(unsafe_code)]
extern "C" fn start_child() {
    let default = SigAction::new(SigHandler::SigDfl, SaFlags::empty(), SigSet::empty());
    for signal in STOP_SIGNALS {
        let old_action = get_old_action(signal as c_int)
            .filter(|action| !matches!(action.handler(), SigHandler::SigIgn));
        // SAFETY: each action is the default, or one that this process has had.
        unsafe {
            // The application may have replaced `handle_signal` since.
            if let Ok(action) = sigaction(signal, &old_action.unwrap_or(default))
                && !is_own_action(action)
            {
                _ = sigaction(signal, &action);
            }
        }
    }
    restore_mask();
}
