//! Threads that run jobs and hand them back. They start as jobs need them, and end with the pool.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::{io, mem};

use super::sync::{Arc, Condvar, Mutex, MutexGuard, thread};

pub trait Job: Send + 'static {
    /// What each thread keeps from job to job.
    type Scratch: Default;

    fn run(&mut self, scratch: &mut Self::Scratch);
}

/// Dropping it waits for the running jobs, and drops every job.
pub struct JobPool<J: Job> {
    shared: Arc<Shared<J>>,
    threads: Vec<thread::JoinHandle<()>>,
    max_thread_count: usize,
    /// The jobs that were submitted and have not been taken back.
    outstanding_count: usize,
}

struct Shared<J> {
    queues: Mutex<Queues<J>>,
    has_job: Condvar,
    wake_owner: Box<dyn Fn() + Send + Sync>,
}

struct Queues<J> {
    waiting: VecDeque<J>,
    finished: Vec<std::thread::Result<J>>,
    /// The sleeping threads that no wake-up is on its way to, and the wake-ups that are.
    idle_count: usize,
    wake_count: usize,
    is_closed: bool,
}

impl<J: Job> JobPool<J> {
    /// Like `new`, and starts the first thread, so that every job runs even if no other can start.
    pub fn start(
        max_thread_count: usize,
        wake_owner: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let mut pool = Self::new(max_thread_count, wake_owner);
        pool.add_thread()?;
        Ok(pool)
    }

    /// A thread calls `wake_owner` when `take_finished` gets something to return.
    pub fn new(max_thread_count: usize, wake_owner: impl Fn() + Send + Sync + 'static) -> Self {
        let (waiting, finished) = Default::default();
        let queues = Mutex::new(Queues {
            waiting,
            finished,
            idle_count: 0,
            wake_count: 0,
            is_closed: false,
        });
        let shared = Shared { queues, has_job: Condvar::new(), wake_owner: Box::new(wake_owner) };
        Self {
            shared: Arc::new(shared),
            threads: Vec::new(),
            max_thread_count,
            outstanding_count: 0,
        }
    }

    pub fn has_outstanding_job(&self) -> bool {
        self.outstanding_count > 0
    }

    pub fn has_waiting_job(&self) -> bool {
        self.has_outstanding_job() && !self.shared.lock_queues().waiting.is_empty()
    }

    pub fn submit(&mut self, job: J) {
        self.submit_all([job], 1);
    }

    /// Wakes or starts up to `thread_count` threads, which is at least 1.
    pub fn submit_all(&mut self, jobs: impl IntoIterator<Item = J>, thread_count: usize) {
        let mut queues = self.shared.lock_queues();
        let earlier_count = queues.waiting.len();
        queues.waiting.extend(jobs);
        self.outstanding_count += queues.waiting.len() - earlier_count;
        let wake_count = thread_count.min(queues.waiting.len());
        let idle_count = queues.idle_count.min(wake_count);
        (queues.idle_count, queues.wake_count) =
            (queues.idle_count - idle_count, queues.wake_count + idle_count);
        drop(queues);
        (0..idle_count).for_each(|_| self.shared.has_job.notify_one());
        for _ in 0..(wake_count - idle_count).min(self.max_thread_count - self.threads.len()) {
            // Without it, the jobs wait for a running thread.
            let _ = self.add_thread();
        }
    }

    /// Returns the first job that has not started and that `is_match` accepts.
    pub fn take_waiting(&mut self, is_match: impl Fn(&J) -> bool) -> Option<J> {
        let waiting = &mut self.shared.lock_queues().waiting;
        let job = waiting.remove(waiting.iter().position(is_match)?);
        self.outstanding_count -= 1;
        job
    }

    /// A job's panic continues here.
    pub fn take_finished(&mut self) -> impl Iterator<Item = J> + use<J> {
        let finished = mem::take(&mut self.shared.lock_queues().finished);
        self.outstanding_count -= finished.len();
        finished.into_iter().map(|result| result.unwrap_or_else(|panic| resume_unwind(panic)))
    }

    fn add_thread(&mut self) -> io::Result<()> {
        let shared = self.shared.clone();
        let builder = thread::Builder::new().name("seqmail-socket".to_owned());
        self.threads.push(builder.spawn(move || shared.run_jobs())?);
        Ok(())
    }
}

impl<J: Job> Drop for JobPool<J> {
    fn drop(&mut self) {
        self.shared.lock_queues().is_closed = true;
        self.shared.has_job.notify_all();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl<J: Job> Shared<J> {
    fn lock_queues(&self) -> MutexGuard<'_, Queues<J>> {
        self.queues.lock().expect("no job runs under the lock")
    }

    fn run_jobs(&self) {
        let mut scratch = J::Scratch::default();
        let mut queues = self.lock_queues();
        while !queues.is_closed {
            let Some(mut job) = queues.waiting.pop_front() else {
                queues.idle_count += 1;
                while queues.wake_count == 0 && !queues.is_closed {
                    queues = self.has_job.wait(queues).expect("no job runs under the lock");
                }
                queues.wake_count = queues.wake_count.saturating_sub(1);
                continue;
            };
            drop(queues);
            let result = catch_unwind(AssertUnwindSafe(|| job.run(&mut scratch))).map(|()| job);
            queues = self.lock_queues();
            queues.finished.push(result);
            if queues.finished.len() == 1 {
                drop(queues);
                (self.wake_owner)();
                queues = self.lock_queues();
            }
        }
    }
}
