//! Delays a node's `fdatasync` calls by tracing its disk thread, as `strace -e inject` does.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::ptrace::{self, Options};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

const DISK_THREAD_NAME: &str = "seqmail-disk";

/// Dropping it ends the delay at the thread's next system call.
pub struct SyncDelay {
    should_detach: Arc<AtomicBool>,
}

impl SyncDelay {
    pub fn attach(process_id: u32, delay: Duration) -> Result<Self> {
        let thread_id = find_disk_thread(process_id)
            .with_context(|| format!("process {process_id} has no thread {DISK_THREAD_NAME}"))?;
        let should_detach = Arc::new(AtomicBool::new(false));
        let (result_sender, result) = mpsc::channel();
        // Only the thread that has attached can trace.
        std::thread::spawn({
            let should_detach = should_detach.clone();
            move || {
                let result = ptrace::seize(thread_id, Options::PTRACE_O_TRACESYSGOOD);
                let _ = result_sender.send(result.and_then(|()| ptrace::interrupt(thread_id)));
                trace_thread(thread_id, delay, &should_detach);
            }
        });
        result.recv()?.context("--fault slow-disk cannot trace a node; see ptrace_scope")?;
        Ok(Self { should_detach })
    }
}

impl Drop for SyncDelay {
    fn drop(&mut self) {
        self.should_detach.store(true, Ordering::Relaxed);
    }
}

fn find_disk_thread(process_id: u32) -> Option<Pid> {
    let mut tasks = fs::read_dir(format!("/proc/{process_id}/task")).ok()?.flatten();
    let task = tasks.find(|task| {
        fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.trim() == DISK_THREAD_NAME)
    })?;
    task.file_name().to_str()?.parse().ok().map(Pid::from_raw)
}

/// Returns once the thread has ended or is detached.
fn trace_thread(thread_id: Pid, delay: Duration, should_detach: &AtomicBool) {
    loop {
        let signal = match waitpid(thread_id, Some(WaitPidFlag::__WALL)) {
            // The thread stops both before and after each call.
            Ok(WaitStatus::PtraceSyscall(_)) if is_in_sync(thread_id) => {
                std::thread::sleep(delay / 2);
                None
            }
            Ok(WaitStatus::PtraceSyscall(_) | WaitStatus::PtraceEvent(..)) => None,
            Ok(WaitStatus::Stopped(_, signal)) => Some(signal),
            Ok(_) | Err(_) => return,
        };
        if should_detach.load(Ordering::Relaxed) && ptrace::detach(thread_id, signal).is_ok() {
            return;
        }
        // It fails if the node was killed meanwhile, which the next wait reports.
        let _ = ptrace::syscall(thread_id, signal);
    }
}

fn is_in_sync(thread_id: Pid) -> bool {
    let text = fs::read_to_string(format!("/proc/{thread_id}/syscall")).unwrap_or_default();
    text.split(' ').next().and_then(|number| number.parse().ok()) == Some(nix::libc::SYS_fdatasync)
}
