//! Decides whether the events of a function may be recorded in place of its values' bytes.
//!
//! They may once the other replicas have replayed some samples, and until one fails to. A sample
//! is a whole saved state with the events of one save. `node/replay_checks.rs` sends them.

use std::collections::BTreeSet;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use scoped_tls_hkt::scoped_thread_local;
use seqmail_core::id::{CLIENT_GROUP, GroupId};

/// The samples that must pass before a function's events are recorded.
const INITIAL_SAMPLE_COUNT: u32 = 3;
/// The interval between later samples doubles up to the maximum.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(32);
/// It outlasts the time from the last `Query::ReplaceEvents` to the pause of a final checkpoint.
const EVENT_SUSPENSION_TIME: Duration = Duration::from_secs(30);

/// What one node knows about event functions, as one of its actor types sees it.
#[derive(Clone)]
pub struct ReplayChecks {
    group: GroupId,
    functions: Arc<Mutex<Functions>>,
    samples: SyncSender<ReplaySample>,
}

#[derive(Default)]
struct Functions {
    checks: Vec<Arc<FunctionCheck>>,
    /// Each of their functions has failed, also one that is not in `checks` yet.
    rejected_groups: BTreeSet<GroupId>,
}

/// A saved state that loads only where the events of one value give the same bits.
pub struct ReplaySample {
    pub state: Vec<u8>,
    check: Arc<FunctionCheck>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trust {
    Unverified,
    Verified,
    Never,
}

pub(super) struct FunctionCheck {
    group: GroupId,
    name: Box<str>,
    results: Mutex<Results>,
}

#[derive(Default)]
struct Results {
    has_failed: bool,
    claimed_count: u32,
    passed_count: u32,
    next_sample_time: Option<Instant>,
    suspension_end_time: Option<Instant>,
}

scoped_thread_local!(static CHECKS: ReplayChecks);

pub(super) fn has_checks() -> bool {
    CHECKS.is_set()
}

/// Sets `check` to that of the save in progress, if it has any.
pub(super) fn update_function_check(check: &mut Option<Arc<FunctionCheck>>, function_name: &str) {
    if !has_checks() {
        return *check = None;
    }
    *check = Some(CHECKS.with(|checks| checks.find_function(function_name)));
}

/// A sample that is dropped only delays the next result.
pub(super) fn submit_sample(state: Vec<u8>, check: Arc<FunctionCheck>) {
    CHECKS.with(|checks| drop(checks.samples.try_send(ReplaySample { state, check })));
}

impl ReplayChecks {
    pub fn new(samples: SyncSender<ReplaySample>) -> Self {
        Self { group: CLIENT_GROUP, functions: Arc::default(), samples }
    }

    pub(crate) fn select_group(&self, group: GroupId) -> Self {
        Self { group, ..self.clone() }
    }

    pub(crate) fn has_failed(&self, function_name: &str) -> bool {
        self.find_function(function_name).lock_results().has_failed
    }

    /// Returns whether that is new.
    pub(crate) fn reject_function(&self, function_name: &str) -> bool {
        self.find_function(function_name).reject()
    }

    /// Rejects every function of the group. Returns whether that is new.
    pub(crate) fn reject_group(&self) -> bool {
        let mut functions = self.functions.lock().unwrap_or_else(PoisonError::into_inner);
        functions.checks.iter().filter(|it| it.group == self.group).for_each(|it| _ = it.reject());
        functions.rejected_groups.insert(self.group)
    }

    /// Makes the saves of all groups write plain values for `EVENT_SUSPENSION_TIME`.
    pub(crate) fn suspend_events(&self) {
        let end_time = Instant::now() + EVENT_SUSPENSION_TIME;
        let functions = self.functions.lock().unwrap_or_else(PoisonError::into_inner);
        for check in &functions.checks {
            check.lock_results().suspension_end_time = Some(end_time);
        }
    }

    /// Lets `save` record events. Any other save writes plain values.
    #[inline]
    pub fn run_save<R>(checks: Option<&Self>, save: impl FnOnce() -> R) -> R {
        match checks {
            Some(checks) => CHECKS.set(checks, save),
            None => save(),
        }
    }

    fn find_function(&self, name: &str) -> Arc<FunctionCheck> {
        let mut functions = self.functions.lock().unwrap_or_else(PoisonError::into_inner);
        let Functions { checks, rejected_groups } = &mut *functions;
        let index = checks.iter().position(|it| it.group == self.group && *it.name == *name);
        let index = index.unwrap_or_else(|| {
            let has_failed = rejected_groups.contains(&self.group);
            let results = Mutex::new(Results { has_failed, ..Results::default() });
            checks.push(Arc::new(FunctionCheck { group: self.group, name: name.into(), results }));
            checks.len() - 1
        });
        checks[index].clone()
    }
}

impl ReplaySample {
    pub(crate) fn get_function(&self) -> (GroupId, &str) {
        (self.check.group, &self.check.name)
    }

    /// Every replica has loaded the state.
    pub fn confirm(self) {
        self.check.lock_results().passed_count += 1;
    }

    /// A replica could not load the state. Returns whether that is the function's first failure.
    pub fn reject(&self) -> bool {
        self.check.reject()
    }
}

impl FunctionCheck {
    pub fn get_trust(&self) -> Trust {
        let mut results = self.lock_results();
        results.suspension_end_time.take_if(|time| *time <= Instant::now());
        match results.passed_count >= INITIAL_SAMPLE_COUNT {
            _ if results.has_failed || results.suspension_end_time.is_some() => Trust::Never,
            true => Trust::Verified,
            false => Trust::Unverified,
        }
    }

    /// Returns whether the event that starts `now` is to be a sample.
    pub fn claim_sample(&self, now: Instant) -> bool {
        let mut results = self.lock_results();
        if results.has_failed || results.next_sample_time.is_some_and(|time| now < time) {
            return false;
        }
        results.claimed_count += 1;
        if results.claimed_count >= INITIAL_SAMPLE_COUNT {
            let exponent = results.passed_count.saturating_sub(INITIAL_SAMPLE_COUNT);
            let interval = MIN_SAMPLE_INTERVAL * 2_u32.saturating_pow(exponent);
            results.next_sample_time = Some(now + interval.min(MAX_SAMPLE_INTERVAL));
        }
        true
    }

    fn reject(&self) -> bool {
        !std::mem::replace(&mut self.lock_results().has_failed, true)
    }

    fn lock_results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
