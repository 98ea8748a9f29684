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
    running_count: usize,
    is_closed: bool,
}

impl<J: Job> JobPool<J> {
    /// A thread calls `wake_owner` when `take_finished` gets something to return.
    pub fn start(
        max_thread_count: usize,
        wake_owner: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (waiting, finished) = Default::default();
        let queues = Mutex::new(Queues { waiting, finished, running_count: 0, is_closed: false });
        let shared = Shared { queues, has_job: Condvar::new(), wake_owner: Box::new(wake_owner) };
        let mut pool = Self {
            shared: Arc::new(shared),
            threads: Vec::new(),
            max_thread_count,
            outstanding_count: 0,
        };
        pool.add_thread()?;
        Ok(pool)
    }

    pub fn has_outstanding_job(&self) -> bool {
        self.outstanding_count > 0
    }

    pub fn submit(&mut self, job: J) {
        self.outstanding_count += 1;
        let mut queues = self.shared.lock_queues();
        queues.waiting.push_back(job);
        let unfinished_count = queues.waiting.len() + queues.running_count;
        drop(queues);
        if unfinished_count <= self.threads.len() {
            self.shared.has_job.notify_one();
        } else if self.threads.len() < self.max_thread_count {
            // Without it, the job waits for a running thread.
            let _ = self.add_thread();
        }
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
                queues = self.has_job.wait(queues).expect("no job runs under the lock");
                continue;
            };
            queues.running_count += 1;
            drop(queues);
            let result = catch_unwind(AssertUnwindSafe(|| job.run(&mut scratch))).map(|()| job);
            queues = self.lock_queues();
            queues.running_count -= 1;
            queues.finished.push(result);
            if queues.finished.len() == 1 {
                drop(queues);
                (self.wake_owner)();
                queues = self.lock_queues();
            }
        }
    }
}
