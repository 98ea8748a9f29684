//! The transport's job pool.

use shuttle::sync::mpsc::{self, Receiver};

use crate::explore_schedules;
use crate::pool::{Job, JobPool};
use crate::sync::Arc;

struct Call(usize, Option<Box<dyn FnOnce() + Send>>);

impl Job for Call {
    type Scratch = ();

    fn run(&mut self, _: &mut ()) {
        self.1.take().expect("a job runs once")();
    }
}

fn start_pool(max_thread_count: usize) -> (JobPool<Call>, Receiver<()>) {
    let (sender, wakeups) = mpsc::channel();
    (JobPool::start(max_thread_count, move || sender.send(()).unwrap_or(())).unwrap(), wakeups)
}

/// Sleeps before each look at the pool, so a lost wake-up is a deadlock.
fn wait_for_jobs(pool: &mut JobPool<Call>, wakeups: &Receiver<()>, count: usize) -> Vec<usize> {
    let mut ids = Vec::new();
    while ids.len() < count {
        wakeups.recv().unwrap();
        ids.extend(pool.take_finished().map(|call| call.0));
    }
    ids
}

#[test]
fn every_job_runs_once_and_wakes_the_owner() {
    explore_schedules(|| {
        let (mut pool, wakeups) = start_pool(2);
        (0..3).for_each(|id| pool.submit(Call(id, Some(Box::new(|| {})))));
        let mut ids = wait_for_jobs(&mut pool, &wakeups, 1);
        (3..5).for_each(|id| pool.submit(Call(id, Some(Box::new(|| {})))));
        ids.extend(wait_for_jobs(&mut pool, &wakeups, 5 - ids.len()));
        ids.sort_unstable();
        assert_eq!((ids, pool.has_outstanding_job()), (vec![0, 1, 2, 3, 4], false));
    });
}

#[test]
fn a_slow_job_does_not_delay_another_below_the_thread_limit() {
    explore_schedules(|| {
        let (mut pool, wakeups) = start_pool(2);
        for _ in 0..2 {
            let (sender, receiver) = mpsc::channel();
            pool.submit(Call(0, Some(Box::new(move || receiver.recv().unwrap()))));
            pool.submit(Call(1, Some(Box::new(move || sender.send(()).unwrap()))));
            assert_eq!(wait_for_jobs(&mut pool, &wakeups, 2).len(), 2);
        }
    });
}

#[test]
fn dropping_the_pool_drops_every_job() {
    explore_schedules(|| {
        let (socket, (mut pool, _wakeups)) = (Arc::new(()), start_pool(2));
        for id in 0..3 {
            let socket = socket.clone();
            pool.submit(Call(id, Some(Box::new(move || drop(socket)))));
        }
        drop(pool);
        assert_eq!(Arc::strong_count(&socket), 1);
    });
}
