//! Identifies each thread's waits, so that the next driver skips only those that have ended.

use std::collections::{HashMap, HashSet};
use std::thread::{self, ThreadId};

use super::file::{Entry, WaitCounts};

/// In a worker thread, a wait counts under the digests of its task and of its function. In the
/// hook's own thread, its key is the number of messages that this thread has sent.
#[derive(Default)]
pub struct WaitCounter {
    /// By key, with the first thread that has used it.
    counts: HashMap<u64, (WaitCounts, ThreadId)>,
    pub main_thread_key: u64,
}

impl WaitCounter {
    pub fn count_main_thread_message(&mut self) {
        self.counts.remove(&self.main_thread_key);
        self.main_thread_key += 1;
    }

    pub fn start_wait(&mut self, key: u64) -> WaitCounts {
        let thread = thread::current().id();
        let (counts, first_thread) =
            self.counts.entry(key).or_insert((WaitCounts::default(), thread));
        counts.started_count += 1;
        counts.has_several_threads |= thread != *first_thread;
        *counts
    }

    pub fn get_counts(&self, key: u64) -> WaitCounts {
        self.counts[&key].0
    }

    pub fn end_wait(&mut self, key: u64) -> Entry<'static> {
        let (counts, _) = self.counts.get_mut(&key).expect("the wait has started");
        counts.ended_count += 1;
        Entry::WaitCounts(key, *counts)
    }
}

/// What the earlier drivers' files say about a wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WaitStatus {
    Ended,
    Open,
    /// It may be a new task's, or have ended under another description.
    Unknown,
}

impl From<bool> for WaitStatus {
    fn from(has_ended: bool) -> Self {
        if has_ended { Self::Ended } else { Self::Open }
    }
}

#[derive(Default)]
pub struct WaitMatcher {
    earlier: HashMap<u64, WaitCounts>,
    /// The keys of the functions whose tasks have other descriptions in each driver.
    unstable_keys: HashSet<u64>,
}

impl WaitMatcher {
    pub fn new(earlier: HashMap<u64, WaitCounts>) -> Self {
        Self { earlier, ..Self::default() }
    }

    pub fn has_key(&self, key: u64) -> bool {
        self.earlier.contains_key(&key)
    }

    /// `counts` has each key of the wait, with this driver's counts that include it. `is_awaited`
    /// says whether a wait has ended after the messages that the thread has repeated since its
    /// previous wait, if there are any. In a pool, that may have been another task's wait.
    pub fn match_wait(
        &mut self,
        counts: &[(u64, WaitCounts)],
        is_awaited: Option<bool>,
    ) -> WaitStatus {
        let (key, own) = counts[0];
        match (self.earlier.get(&key), is_awaited, counts.get(1)) {
            (Some(earlier), Some(true), _) => (earlier.ended_count > 0).into(),
            (Some(earlier), Some(false), _) if earlier.started_count > 1 => WaitStatus::Open,
            (Some(earlier), ..) => earlier.has_ended(own.started_count).into(),
            (None, Some(true), _) => WaitStatus::Ended,
            (None, None, Some(&(key, own))) if self.has_ended_wait(key, own) => {
                match self.unstable_keys.contains(&key) {
                    true => WaitStatus::Ended,
                    false => WaitStatus::Unknown,
                }
            }
            (None, ..) => WaitStatus::Open,
        }
    }

    /// Assigns a left-over wait to one of status `Unknown`. Returns false if there is none.
    pub fn take_ended_wait(&mut self, function_key: u64, own: WaitCounts) -> bool {
        let is_taken = self.has_ended_wait(function_key, own);
        if is_taken {
            self.unstable_keys.insert(function_key);
        }
        is_taken
    }

    fn has_ended_wait(&self, function_key: u64, own: WaitCounts) -> bool {
        let number = own.ended_count + 1;
        self.earlier.get(&function_key).is_some_and(|earlier| earlier.has_ended(number))
    }
}

impl WaitCounts {
    /// Whether wait `number`, counted from 1, has ended.
    fn has_ended(&self, number: u64) -> bool {
        // The counts do not say which of several threads was still waiting.
        let is_ambiguous = self.has_several_threads && self.started_count > self.ended_count;
        number <= self.ended_count && !is_ambiguous
    }
}
