//! Blocking code as coroutines: a task's thread runs only while the thread that resumed it waits.

use std::cell::OnceCell;
use std::mem;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};

use seqmail_core::time::Instant;
use seqmail_core::turn::get_panic_message;

use super::lock_mutex;
use crate::ClientError;

#[derive(Default)]
pub(super) struct Tasks {
    suspended_tasks: Mutex<Vec<Task>>,
    /// Those that no call has reported yet.
    errors: Mutex<Vec<String>>,
    has_ended: AtomicBool,
}

struct Task {
    deadline: Instant,
    resumptions: Sender<()>,
    /// Each has the next deadline. It closes when the thread ends.
    suspensions: Receiver<Instant>,
    thread: JoinHandle<Result<(), String>>,
}

thread_local!(static CURRENT_TASK: OnceCell<(Sender<Instant>, Receiver<()>)> = const { OnceCell::new() });

impl Tasks {
    pub fn spawn_task(&self, run: impl FnOnce() -> Result<(), String> + Send + 'static) {
        let ((resumptions, resumed), (suspended, suspensions)) = (channel(), channel());
        let builder = thread::Builder::new().name("seqmail-task".to_owned());
        let thread = builder.stack_size(STACK_BYTES).spawn(move || {
            if resumed.recv().is_err() {
                return Ok(());
            }
            CURRENT_TASK.with(|task| drop(task.set((suspended, resumed))));
            run()
        });
        match thread {
            Ok(thread) => {
                let task = Task { deadline: Instant(0), resumptions, suspensions, thread };
                lock_mutex(&self.suspended_tasks).push(task);
            }
            Err(error) => lock_mutex(&self.errors).push(format!("cannot start a thread: {error}")),
        }
    }

    /// Returns `None` on any thread but a task's.
    pub fn suspend_current_task(deadline: Instant) -> Option<Result<(), ClientError>> {
        CURRENT_TASK.with(|task| {
            let (suspended, resumed) = task.get()?;
            let is_resumed = suspended.send(deadline).is_ok() && resumed.recv().is_ok();
            Some(if is_resumed { Ok(()) } else { Err(ClientError::Closed) })
        })
    }

    pub fn get_deadline(&self) -> Instant {
        let tasks = lock_mutex(&self.suspended_tasks);
        tasks.iter().map(|task| task.deadline).min().unwrap_or(Instant::NEVER)
    }

    /// Runs each task that may have something to do until it waits again, and returns an error of one.
    pub fn resume_tasks(&self, now: Instant, has_client_event: bool) -> Option<String> {
        let is_due = |task: &mut Task| has_client_event || task.deadline <= now;
        let tasks: Vec<_> = lock_mutex(&self.suspended_tasks).extract_if(.., is_due).collect();
        for task in tasks {
            match task.resumptions.send(()).ok().and_then(|()| task.suspensions.recv().ok()) {
                Some(deadline) => lock_mutex(&self.suspended_tasks).push(Task { deadline, ..task }),
                None => lock_mutex(&self.errors).extend(join_thread(task.thread).err()),
            }
        }
        lock_mutex(&self.errors).pop()
    }

    /// Fails the current and every later wait of each task, and waits until they have returned.
    pub fn end_tasks(&self) {
        self.has_ended.store(true, Ordering::Relaxed);
        let tasks = mem::take(&mut *lock_mutex(&self.suspended_tasks));
        for Task { resumptions, thread, .. } in tasks {
            drop(resumptions);
            // The error is the one that this function has caused.
            let _ = join_thread(thread);
        }
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }
}

/// That of a main thread, on which `launch` runs the same code.
const STACK_BYTES: usize = 8 << 20;

fn join_thread(thread: JoinHandle<Result<(), String>>) -> Result<(), String> {
    thread.join().unwrap_or_else(|panic| Err(format!("panicked: {}", get_panic_message(&*panic))))
}
