//! Writes a fatal signal into the marker of the thread that raised it, and then lets it act.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::io::{Cursor, Write};
use std::marker::PhantomData;
use std::sync::OnceLock;
use std::{mem, process, ptr};

use seqmail_core::format::crash::OUTSIDE_KILL;

use super::Marker;
use super::signal_stack::SignalStack;

const SIGNALS: [(c_int, &str); 6] = [
    (libc::SIGSEGV, "SIGSEGV"),
    (libc::SIGABRT, "SIGABRT"),
    (libc::SIGBUS, "SIGBUS"),
    (libc::SIGILL, "SIGILL"),
    (libc::SIGFPE, "SIGFPE"),
    (libc::SIGTRAP, "SIGTRAP"),
];

struct Installation {
    /// Not a `thread_local!`, whose first use on a thread can allocate in a shared library.
    marker_key: libc::pthread_key_t,
    /// A forked child shares the markers, and its crash is not the node's.
    process_id: u32,
    /// Rust reports a stack overflow in one of these, and Python's `faulthandler` a traceback.
    previous_actions: [libc::sigaction; SIGNALS.len()],
}

static INSTALLATION: OnceLock<Installation> = OnceLock::new();

/// While it exists, the fatal signals of this thread are written to a marker.
pub(in crate::node) struct SignalScope<'a> {
    _marker: PhantomData<*const &'a Marker>,
    _stack: Option<SignalStack>,
}

impl<'a> SignalScope<'a> {
    pub fn enter(marker: &'a Marker) -> Self {
        set_thread_marker(marker);
        Self { _marker: PhantomData, _stack: SignalStack::install() }
    }
}

impl Drop for SignalScope<'_> {
    fn drop(&mut self) {
        set_thread_marker(ptr::null());
    }
}

pub(super) fn get_name(signal: u8) -> Option<&'static str> {
    let mut signals = SIGNALS.into_iter().chain([(libc::SIGKILL, OUTSIDE_KILL)]);
    signals.find(|(number, _)| *number == c_int::from(signal)).map(|(_, name)| name)
}

fn set_thread_marker(marker: *const Marker) {
    let key = INSTALLATION.get_or_init(install_handlers).marker_key;
    // SAFETY: the key is never deleted. If the call fails, a crash counts as one without a signal.
    unsafe { libc::pthread_setspecific(key, marker.cast()) };
}

fn install_handlers() -> Installation {
    let mut marker_key = 0;
    // SAFETY: the pointers are valid, and zeros are a valid `sigaction` with an empty mask.
    unsafe {
        assert_eq!(libc::pthread_key_create(&mut marker_key, None), 0, "no thread key is free");
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        let previous_actions = SIGNALS.map(|(signal, _)| {
            let mut previous = mem::zeroed();
            libc::sigaction(signal, &action, &mut previous);
            previous
        });
        Installation { marker_key, process_id: process::id(), previous_actions }
    }
}

/// It neither allocates nor locks.
extern "C" fn handle_signal(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    let (installation, index) = (INSTALLATION.get(), SIGNALS.iter().position(|s| s.0 == signal));
    // SAFETY: the kernel passes a valid `info`. A marker outlives its thread's `SignalScope`. Each
    // call is async-signal-safe, in the case of `pthread_getspecific` as glibc and musl have it.
    unsafe {
        let default_action = mem::zeroed();
        let previous = installation.zip(index).map(|(state, index)| &state.previous_actions[index]);
        libc::sigaction(signal, previous.unwrap_or(&default_action), ptr::null_mut());
        let is_fault = (*info).si_code > 0;
        if let Some(state) = installation.filter(|state| state.process_id == process::id())
            && (is_fault || (*info).si_pid() as u32 == state.process_id)
            && let Some(marker) =
                libc::pthread_getspecific(state.marker_key).cast::<Marker>().as_ref()
            && let Some((actor, is_batch)) = marker.record_signal(signal as u8)
        {
            let mut line = Cursor::new([0; 128]);
            let name = get_name(signal as u8).unwrap_or_default();
            let subject = if is_batch { "the batch that starts with" } else { "the handler of" };
            let _ = writeln!(line, "error: {subject} actor {actor} raised {name}");
            libc::write(2, line.get_ref().as_ptr().cast(), line.position() as usize);
        }
        // A faulting instruction runs again, and so gives the previous action its true address.
        if !is_fault || signal == libc::SIGTRAP {
            libc::raise(signal);
        }
    }
}
