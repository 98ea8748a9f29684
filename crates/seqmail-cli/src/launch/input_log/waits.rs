//! Identifies each thread's waits, so that the next driver skips only those that have ended.

use std::collections::{BTreeSet, HashMap, HashSet};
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
    /// It has ended, unless the thread has gone on to another task.
    PresumedEnded,
    /// It may be a new task's, or one that has ended. Its condition is polled, which is right in
    /// both cases, and it is skipped only if the replay cannot go on otherwise.
    Unknown(WaitId),
}

/// What the time without a repeated message says about the replay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stall {
    None,
    /// Above the timeout, but a thread of an earlier driver has been about as slow.
    Suspected,
    Permanent,
}

/// The key of a wait's function, and its number among this driver's waits with that key.
pub type WaitId = (u64, u64);

impl From<bool> for WaitStatus {
    fn from(has_ended: bool) -> Self {
        if has_ended { Self::Ended } else { Self::Open }
    }
}

#[derive(Default)]
pub struct WaitMatcher {
    earlier: HashMap<u64, WaitCounts>,
    unknown_waits: BTreeSet<WaitId>,
    /// The keys of the functions whose conditions have stalled the replay before.
    stalled_keys: HashSet<u64>,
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
    /// previous wait, if there are any. In a pool, that may have been another task's wait, unless
    /// the thread's last recipient has further accepted input (`has_remaining_input`).
    pub fn match_wait(
        &mut self,
        counts: &[(u64, WaitCounts)],
        is_awaited: Option<bool>,
        has_remaining_input: bool,
    ) -> WaitStatus {
        let (task_key, own) = counts[0];
        let task = self.earlier.get(&task_key);
        let &(key, own) = match (task, is_awaited, counts.get(1)) {
            (Some(task), ..) if task.ended_count == 0 => return WaitStatus::Open,
            (Some(task), Some(false), _) if task.started_count > 1 => return WaitStatus::Open,
            (Some(task), ..) if !task.has_several_threads => {
                let has_ended = is_awaited == Some(true) || own.started_count <= task.ended_count;
                let is_doubtful = has_ended && is_awaited == Some(false) && counts.len() > 1;
                return if is_doubtful { WaitStatus::PresumedEnded } else { has_ended.into() };
            }
            (None, Some(false), _) => return WaitStatus::Open,
            (.., None) => return (is_awaited == Some(true)).into(),
            (.., Some(function)) => function,
        };
        let may_have_ended = task.is_some()
            || is_awaited == Some(true)
            || self.earlier.get(&key).is_some_and(|function| function.ended_count > 0);
        // Without a record of the function, either no driver has reached it or the code has changed.
        let is_recorded = task.is_some() || self.has_key(key);
        if !may_have_ended {
            WaitStatus::Open
        } else if has_remaining_input
            && is_recorded
            && (is_awaited == Some(true) || self.has_ended_wait(key, own))
        {
            WaitStatus::PresumedEnded
        } else {
            self.add_unknown_wait(key, own)
        }
    }

    pub fn add_unknown_wait(&mut self, key: u64, own: WaitCounts) -> WaitStatus {
        self.unknown_waits.insert((key, own.started_count));
        WaitStatus::Unknown((key, own.started_count))
    }

    /// Returns whether to skip a wait whose condition does not hold. Only the oldest of its
    /// function is skipped, since a pool starts its tasks in the same order in each driver.
    pub fn skip_unknown_wait(&mut self, id: WaitId, own: WaitCounts, stall: Stall) -> bool {
        let (key, _) = id;
        let is_due = match stall {
            Stall::None => self.stalled_keys.contains(&key) && self.has_ended_wait(key, own),
            Stall::Suspected => self.has_ended_wait(key, own),
            // `own` may include open waits that have ended since.
            Stall::Permanent => true,
        };
        let is_skipped = is_due && self.unknown_waits.range((key, 0)..).next() == Some(&id);
        self.stalled_keys.extend(is_skipped.then_some(key));
        is_skipped
    }

    /// Whether every wait with this key has ended, also each one that this driver has reached.
    pub fn have_all_ended(&self, function_key: u64, own: WaitCounts) -> bool {
        self.earlier.get(&function_key).is_some_and(|earlier| {
            earlier.started_count.max(own.started_count) <= earlier.ended_count
        })
    }

    pub fn remove_unknown_wait(&mut self, id: WaitId) {
        self.unknown_waits.remove(&id);
    }

    /// Whether an ended wait may be left over. An edit of the code can change `function_key`.
    fn has_ended_wait(&self, function_key: u64, own: WaitCounts) -> bool {
        self.earlier.get(&function_key).is_none_or(|earlier| own.ended_count < earlier.ended_count)
    }
}
