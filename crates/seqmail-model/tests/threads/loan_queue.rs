//! The queue through which workers get lent shards. Its timeouts never expire here, so a lost wake-up is a deadlock.

use std::time::Duration;

use crate::explore_schedules;
use crate::queue::LoanQueue;
use crate::sync::thread::{self, JoinHandle};
use crate::sync::{Arc, Condvar, Mutex};

const WORKER_COUNT: usize = 2;

/// Stands for the poll and its waker.
#[derive(Default)]
struct Poll {
    is_woken: Mutex<bool>,
    signal: Condvar,
}

impl Poll {
    fn wake(&self) {
        *self.is_woken.lock().unwrap() = true;
        self.signal.notify_one();
    }

    fn wait(&self) {
        *self.signal.wait_while(self.is_woken.lock().unwrap(), |it| !*it).unwrap() = false;
    }
}

fn spawn_worker(queue: Arc<LoanQueue<u32>>, poll: Arc<Poll>) -> JoinHandle<()> {
    thread::spawn(move || {
        while let Some(item) = queue.wait_for_item(Duration::MAX) {
            if queue.return_item(item) {
                poll.wake();
            }
        }
    })
}

/// In each of two rounds, the polling thread wakes `wakeup_count` workers and takes up to `own_count` items.
fn run_rounds(wakeup_count: usize, own_count: usize) {
    let (queue, poll) = (Arc::new(LoanQueue::default()), Arc::new(Poll::default()));
    let workers = [(); WORKER_COUNT].map(|()| spawn_worker(queue.clone(), poll.clone()));
    for items in [vec![0, 1, 2], vec![3, 4]] {
        let awake_count = WORKER_COUNT - queue.offer_items(items.clone());
        let missing_count = wakeup_count.saturating_sub(awake_count);
        assert_eq!(queue.wake_workers(missing_count), missing_count);
        let mut finished: Vec<_> =
            (0..own_count).map_while(|_| queue.take_offered_item()).collect();
        while finished.len() < items.len() {
            poll.wait();
            finished.extend(queue.take_returned_items());
        }
        finished.sort_unstable();
        assert_eq!(finished, items);
        assert!(!queue.has_offered_item() && !queue.has_returned_item());
    }
    queue.close();
    workers.into_iter().for_each(|worker| worker.join().unwrap());
}

#[test]
fn each_item_returns_once_after_one_wakeup_of_the_workers() {
    explore_schedules(|| run_rounds(1, 0));
    explore_schedules(|| run_rounds(WORKER_COUNT, 1));
}

#[test]
fn polling_thread_waits_for_no_sleeping_worker() {
    explore_schedules(|| run_rounds(0, 3));
}
