//! Pipes that make the kernel kill processes when their holder ends, even by SIGKILL.
//!
//! When one side of a pipe closes, the kernel signals the owner of the other side, if that has
//! `O_ASYNC`. Unlike the parent-death signal, this reaches a whole process group, and does not fire
//! when only a thread exits. The kernel also never confuses the owner with a later user of its id.

use std::cell::Cell;
use std::ffi::c_int;
use std::io::{self, PipeReader, PipeWriter, Write};
use std::os::fd::{AsFd, AsRawFd, IntoRawFd, RawFd};
use std::process;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, PoisonError};

use nix::errno::Errno;
use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

/// Kills a process group when it is dropped, or when this process ends.
pub struct GroupLifeline {
    _reader: PipeReader,
    writer: PipeWriter,
}

impl GroupLifeline {
    pub fn new(group_id: u32) -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        // Either side may close first.
        for descriptor in [reader.as_raw_fd(), writer.as_raw_fd()] {
            arm_descriptor(descriptor, -(group_id as c_int))?;
        }
        Ok(Self { _reader: reader, writer })
    }
}

impl Drop for GroupLifeline {
    fn drop(&mut self) {
        // Data sends the signal too, even while a forked child has copies of both sides.
        let _ = self.writer.write(&[0]);
    }
}

/// From now on, each child that this process forks is killed when this process ends, unless it has
/// called `exec`. This is for a process without a group of its own.
///
/// Each child has its own pipe: before Linux 5.6, one reader's exit signals all the others.
#[allow(unsafe_code)]
pub fn bind_forked_children() -> nix::Result<()> {
    static PROCESS_ID: AtomicU32 = AtomicU32::new(0);
    static WRITERS: Mutex<Vec<PipeWriter>> = Mutex::new(Vec::new());
    thread_local!(static NEW_PIPE: Cell<Option<(PipeReader, PipeWriter)>> = const { Cell::new(None) });

    extern "C" fn prepare_fork() {
        if process::id() == PROCESS_ID.load(Ordering::Relaxed) {
            let _ = NEW_PIPE.try_with(|pipe| pipe.set(io::pipe().ok()));
        }
    }
    extern "C" fn resume_parent() {
        let Ok(Some((_, writer))) = NEW_PIPE.try_with(Cell::take) else { return };
        let mut writers = WRITERS.lock().unwrap_or_else(PoisonError::into_inner);
        writers.retain(has_reader);
        writers.push(writer);
    }
    extern "C" fn start_child() {
        let Ok(Some((reader, _writer))) = NEW_PIPE.try_with(Cell::take) else { return };
        let _ = arm_descriptor(reader.into_raw_fd(), process::id() as c_int);
    }
    PROCESS_ID.store(process::id(), Ordering::Relaxed);
    // SAFETY: the child's handler makes only async-signal-safe calls.
    let code =
        unsafe { libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(start_child)) };
    if code == 0 { Ok(()) } else { Err(Errno::from_raw(code)) }
}

fn has_reader(writer: &PipeWriter) -> bool {
    // Without a reader, it reports an error event.
    poll(&mut [PollFd::new(writer.as_fd(), PollFlags::empty())], PollTimeout::ZERO) != Ok(1)
}

/// `owner` is a process id, or the negated id of a process group.
#[allow(unsafe_code)]
fn arm_descriptor(descriptor: RawFd, owner: c_int) -> nix::Result<()> {
    const F_SETSIG: c_int = 10;
    let commands =
        [(libc::F_SETOWN, owner), (F_SETSIG, libc::SIGKILL), (libc::F_SETFL, libc::O_ASYNC)];
    commands.into_iter().try_for_each(|(command, value)| {
        // SAFETY: each command takes an integer.
        Errno::result(unsafe { libc::fcntl(descriptor, command, value) }).map(drop)
    })
}
