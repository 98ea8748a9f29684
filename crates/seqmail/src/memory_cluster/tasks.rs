//! Blocking code as coroutines: a task's thread runs only while the thread that resumed it waits.
//!
//! One task may have *helpers*: threads of its own, such as those of a pool. It counts as suspended
//! once any of its threads waits for the cluster, since the others may be waiting for that one.

use std::cell::OnceCell;
use std::mem;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle, ThreadId};
use std::time::Duration;

use seqmail_core::time::Instant;
use seqmail_core::turn::get_panic_message;

use super::lock_mutex;
use crate::ClientError;

/// For how long simulated time stands still for a resumed thread while another one of its task waits.
const COMPUTATION_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Tasks {
    suspended_tasks: Mutex<Vec<Task>>,
    /// That of the task with helpers, until it ends.
    helper_sender: Mutex<Option<Sender<Option<Waiter>>>>,
    /// Those that no call has reported yet.
    errors: Mutex<Vec<String>>,
    has_ended: AtomicBool,
}

struct Task {
    /// Empty only while it runs.
    waiters: Vec<Waiter>,
    /// `None` once `thread` ends.
    suspensions: Receiver<Option<Waiter>>,
    thread: JoinHandle<Result<(), String>>,
    has_helpers: bool,
}

struct Waiter {
    deadline: Instant,
    thread_id: ThreadId,
    resumption: Sender<()>,
}

/// Reports the end of a task's thread, also after a panic.
struct EndGuard(Sender<Option<Waiter>>);

impl Drop for EndGuard {
    fn drop(&mut self) {
        // `end_tasks` does not listen.
        let _ = self.0.send(None);
    }
}

thread_local!(static CURRENT_TASK: OnceCell<Sender<Option<Waiter>>> = const { OnceCell::new() });

impl Tasks {
    pub fn spawn_task(
        &self,
        has_helpers: bool,
        run: impl FnOnce() -> Result<(), String> + Send + 'static,
    ) {
        let ((start, started), (sender, suspensions)) = (channel(), channel());
        let guard = EndGuard(sender.clone());
        let builder = thread::Builder::new().name("seqmail-task".to_owned());
        let thread = builder.stack_size(STACK_BYTES).spawn(move || {
            let guard = guard;
            if started.recv().is_err() {
                return Ok(());
            }
            CURRENT_TASK.with(|task| drop(task.set(guard.0.clone())));
            run()
        });
        match thread {
            Ok(thread) => {
                let thread_id = thread.thread().id();
                let waiters = vec![Waiter { deadline: Instant(0), thread_id, resumption: start }];
                if has_helpers {
                    *lock_mutex(&self.helper_sender) = Some(sender);
                }
                let task = Task { waiters, suspensions, thread, has_helpers };
                lock_mutex(&self.suspended_tasks).push(task);
            }
            Err(error) => lock_mutex(&self.errors).push(format!("cannot start a thread: {error}")),
        }
    }

    /// Returns `None` unless the thread is a task's, or `may_be_helper` and that task has not ended.
    pub fn suspend_current_task(
        &self,
        deadline: Instant,
        may_be_helper: bool,
    ) -> Option<Result<(), ClientError>> {
        let sender = CURRENT_TASK.with(|task| task.get().cloned());
        let sender =
            sender.or_else(|| lock_mutex(&self.helper_sender).clone().filter(|_| may_be_helper))?;
        let ((resumption, resumed), thread_id) = (channel(), thread::current().id());
        if sender.send(Some(Waiter { deadline, thread_id, resumption })).is_ok() {
            // It fails once the task or the cluster has ended.
            let _ = resumed.recv();
        }
        Some(if self.has_ended() { Err(ClientError::Closed) } else { Ok(()) })
    }

    pub fn get_deadline(&self) -> Instant {
        let tasks = lock_mutex(&self.suspended_tasks);
        let waiters = tasks.iter().flat_map(|task| &task.waiters);
        waiters.map(|waiter| waiter.deadline).min().unwrap_or(Instant::NEVER)
    }

    /// Runs each task that may have something to do until it waits again, and returns an error of one.
    pub fn resume_tasks(&self, now: Instant, has_client_event: bool) -> Option<String> {
        let is_due = |waiter: &Waiter| has_client_event || waiter.deadline <= now;
        let may_run = |task: &mut Task| task.has_helpers || task.waiters.iter().any(is_due);
        let tasks: Vec<_> = lock_mutex(&self.suspended_tasks).extract_if(.., may_run).collect();
        for mut task in tasks {
            if task.resume_threads(is_due) {
                lock_mutex(&self.suspended_tasks).push(task);
                continue;
            }
            lock_mutex(&self.helper_sender).take_if(|_| task.has_helpers);
            lock_mutex(&self.errors).extend(join_thread(task.thread).err());
        }
        lock_mutex(&self.errors).pop()
    }

    /// Fails the current and every later wait of each task, and waits until they have returned.
    pub fn end_tasks(&self) {
        self.has_ended.store(true, Ordering::Relaxed);
        let tasks = mem::take(&mut *lock_mutex(&self.suspended_tasks));
        for Task { waiters, suspensions, thread, .. } in tasks {
            drop((waiters, suspensions));
            // The error is the one that this function has caused.
            let _ = join_thread(thread);
        }
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }
}

impl Task {
    /// Returns false once the task has ended.
    fn resume_threads(&mut self, is_due: impl Fn(&Waiter) -> bool) -> bool {
        let mut running_ids = Vec::new();
        for waiter in self.waiters.extract_if(.., |waiter| is_due(waiter)) {
            running_ids.extend(waiter.resumption.send(()).map(|()| waiter.thread_id));
        }
        loop {
            let suspension = match (self.waiters.is_empty(), running_ids.is_empty()) {
                (true, _) => Some(self.suspensions.recv().unwrap_or_default()),
                (false, false) => self.suspensions.recv_timeout(COMPUTATION_TIMEOUT).ok(),
                (false, true) => self.suspensions.try_recv().ok(),
            };
            let Some(suspension) = suspension else { return true };
            let Some(mut waiter) = suspension else { return false };
            match running_ids.iter().position(|id| *id == waiter.thread_id) {
                Some(index) => _ = running_ids.swap_remove(index),
                // It may have run during a pass, and missed an event.
                None => waiter.deadline = Instant(0),
            }
            self.waiters.push(waiter);
        }
    }
}

/// That of a main thread, on which `launch` runs the same code.
const STACK_BYTES: usize = 8 << 20;

fn join_thread(thread: JoinHandle<Result<(), String>>) -> Result<(), String> {
    thread.join().unwrap_or_else(|panic| Err(format!("panicked: {}", get_panic_message(&*panic))))
}
