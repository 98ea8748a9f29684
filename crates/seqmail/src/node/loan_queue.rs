//! Passes lent shards from the polling thread to the workers, and back.
//!
//! It has its own lock, so a worker never waits for the node's. No item is assigned to a thread: whichever
//! runs first takes it, so nothing waits for a worker that is slow to wake.

use std::collections::VecDeque;
use std::mem;
use std::sync::PoisonError;
use std::time::Duration;

use super::sync::{Condvar, Mutex, MutexGuard};

pub struct LoanQueue<T> {
    state: Mutex<QueueState<T>>,
    wakeup: Condvar,
}

struct QueueState<T> {
    offered: VecDeque<T>,
    returned: Vec<T>,
    /// The workers in `wait_for_item` that no wake-up has been sent for.
    sleeping_count: usize,
    /// The wake-ups that no worker has consumed yet.
    wakeup_count: usize,
    is_closed: bool,
}

impl<T> Default for LoanQueue<T> {
    fn default() -> Self {
        let state = QueueState {
            offered: VecDeque::new(),
            returned: Vec::new(),
            sleeping_count: 0,
            wakeup_count: 0,
            is_closed: false,
        };
        Self { state: Mutex::new(state), wakeup: Condvar::new() }
    }
}

impl<T> LoanQueue<T> {
    /// Wakes no worker. Returns the number of sleeping ones.
    pub fn offer_items(&self, items: Vec<T>) -> usize {
        let mut state = self.lock_state();
        state.offered.extend(items);
        state.sleeping_count
    }

    /// Returns how many of `count` workers were asleep.
    pub fn wake_workers(&self, count: usize) -> usize {
        let mut state = self.lock_state();
        let count = count.min(state.sleeping_count);
        state.sleeping_count -= count;
        state.wakeup_count += count;
        let wakes_all = state.sleeping_count == 0;
        drop(state);
        match count {
            2.. if wakes_all => self.wakeup.notify_all(),
            _ => (0..count).for_each(|_| self.wakeup.notify_one()),
        }
        count
    }

    pub fn has_offered_item(&self) -> bool {
        !self.lock_state().offered.is_empty()
    }

    pub fn take_offered_item(&self) -> Option<T> {
        self.lock_state().offered.pop_front()
    }

    /// Returns `None` after `timeout` without a wake-up, or once the queue is closed.
    pub fn wait_for_item(&self, timeout: Duration) -> Option<T> {
        let mut state = self.lock_state();
        while !state.is_closed {
            if let Some(item) = state.offered.pop_front() {
                return Some(item);
            }
            state.sleeping_count += 1;
            let is_asleep = |state: &mut QueueState<T>| state.wakeup_count == 0 && !state.is_closed;
            let result = self.wakeup.wait_timeout_while(state, timeout, is_asleep);
            state = result.unwrap_or_else(PoisonError::into_inner).0;
            if state.wakeup_count == 0 {
                state.sleeping_count -= 1;
                break;
            }
            state.wakeup_count -= 1;
        }
        None
    }

    /// Returns true if the caller must wake the polling thread, which no earlier item has done.
    #[must_use]
    pub fn return_item(&self, item: T) -> bool {
        let mut state = self.lock_state();
        state.returned.push(item);
        state.returned.len() == 1
    }

    pub fn has_returned_item(&self) -> bool {
        !self.lock_state().returned.is_empty()
    }

    pub fn take_returned_items(&self) -> Vec<T> {
        mem::take(&mut self.lock_state().returned)
    }

    pub fn close(&self) {
        self.lock_state().is_closed = true;
        self.wakeup.notify_all();
    }

    /// No code that can panic runs under the lock.
    fn lock_state(&self) -> MutexGuard<'_, QueueState<T>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
