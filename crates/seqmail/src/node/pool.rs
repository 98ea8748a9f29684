//! Which worker threads exist, and which of them are parked.
//!
//! An allocator keeps pages for each thread, about 10 MiB for one that has run the loop. So the
//! most recently parked thread is woken first, and the surplus of a burst times out and exits.

use std::time::Duration;

/// A worker that has been parked for this long exits, unless it is the only one.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Workers are identified by their index in `Runtime::monitors`.
#[derive(Default)]
pub(super) struct WorkerPool {
    /// The most recently parked worker is last.
    parked: Vec<usize>,
    /// The indexes below `index_count` that have no thread.
    vacant: Vec<usize>,
    index_count: usize,
}

impl WorkerPool {
    /// Returns the number of threads that have a task, or will look for one before they park.
    #[inline]
    pub fn get_awake_count(&self) -> usize {
        self.index_count - self.parked.len() - self.vacant.len()
    }

    pub fn get_thread_count(&self) -> usize {
        self.index_count - self.vacant.len()
    }

    /// Returns the index for a new thread, which counts as awake.
    pub fn add_worker(&mut self) -> usize {
        self.vacant.pop().unwrap_or_else(|| {
            self.index_count += 1;
            self.index_count - 1
        })
    }

    pub fn remove_worker(&mut self, index: usize) {
        self.parked.retain(|parked| *parked != index);
        self.vacant.push(index);
    }

    pub fn park_worker(&mut self, index: usize) {
        self.parked.push(index);
    }

    /// Returns the worker to wake, if one is parked.
    pub fn unpark_worker(&mut self) -> Option<usize> {
        self.parked.pop()
    }

    pub fn is_parked(&self, index: usize) -> bool {
        self.parked.contains(&index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn occasional_tasks_reuse_one_worker_and_the_others_can_exit() {
        let mut pool = WorkerPool::default();
        let workers = [(); 3].map(|()| pool.add_worker());
        workers.into_iter().for_each(|index| pool.park_worker(index));
        for _ in 0..3 {
            assert_eq!((pool.unpark_worker(), pool.get_awake_count()), (Some(2), 1));
            pool.park_worker(2);
        }
        pool.remove_worker(0);
        assert_eq!(
            (pool.is_parked(0), pool.is_parked(1), pool.get_awake_count()),
            (false, true, 0)
        );
        assert_eq!((pool.add_worker(), pool.add_worker(), pool.get_awake_count()), (0, 3, 2));
    }
}
