//! Decides whether the events of a function may be recorded in place of its values' bytes.
//!
//! They may while the current process of every replica has replayed some samples, and until one
//! fails to. A sample is a whole saved state with the events of one save, which have changed the
//! value. `node/replay_checks.rs` sends them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use scoped_tls_hkt::scoped_thread_local;
use seqmail_core::id::{CLIENT_GROUP, GroupId, Incarnation};

/// The samples that each replica must pass before a function's events are recorded.
const INITIAL_SAMPLE_COUNT: u32 = 3;
/// The interval between later samples doubles up to the maximum.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(32);
/// If the pause of a final checkpoint comes later, events that do not load only refuse the stop.
const EVENT_SUSPENSION_TIME: Duration = Duration::from_secs(30);
const LOCAL_REPLICA: Incarnation = Incarnation(0);

/// What one node knows about event functions, as one of its actor types sees it.
#[derive(Clone)]
pub struct ReplayChecks {
    group: GroupId,
    functions: Arc<Mutex<Functions>>,
    samples: SyncSender<ReplaySample>,
}

struct Functions {
    checks: Vec<Arc<FunctionCheck>>,
    /// The processes that can take over a shard from this one. It is never empty.
    replicas: BTreeSet<Incarnation>,
    suspension_end_time: Option<Instant>,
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
    /// Since the replicas last changed.
    claimed_count: u32,
    /// For each replica. `None` if it has another CPU or other libraries.
    passed_counts: BTreeMap<Incarnation, Option<u32>>,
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
    /// It starts with one replica, which [`ReplaySample::confirm`] answers for.
    pub fn new(samples: SyncSender<ReplaySample>) -> Self {
        let functions = Functions {
            checks: Vec::new(),
            replicas: [LOCAL_REPLICA].into(),
            suspension_end_time: None,
            rejected_groups: BTreeSet::new(),
        };
        Self { group: CLIENT_GROUP, functions: Arc::new(functions.into()), samples }
    }

    /// A function is unverified until each new one of `replicas` has passed its samples.
    pub(crate) fn set_replicas(&self, replicas: BTreeSet<Incarnation>) {
        let mut functions = self.functions.lock().unwrap_or_else(PoisonError::into_inner);
        if functions.replicas != replicas {
            functions.checks.iter().for_each(|check| check.lock_results().set_replicas(&replicas));
            functions.replicas = replicas;
        }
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

    /// Makes all saves write plain values for `EVENT_SUSPENSION_TIME`, also those of a new function.
    pub(crate) fn suspend_events(&self) {
        let mut functions = self.functions.lock().unwrap_or_else(PoisonError::into_inner);
        functions.suspension_end_time = Some(Instant::now() + EVENT_SUSPENSION_TIME);
        for check in &functions.checks {
            check.lock_results().suspension_end_time = functions.suspension_end_time;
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
        let Functions { checks, replicas, suspension_end_time, rejected_groups } = &mut *functions;
        let index = checks.iter().position(|it| it.group == self.group && *it.name == *name);
        let index = index.unwrap_or_else(|| {
            let has_failed = rejected_groups.contains(&self.group);
            let suspension_end_time = *suspension_end_time;
            let mut results = Results { has_failed, suspension_end_time, ..Results::default() };
            results.set_replicas(replicas);
            let results = Mutex::new(results);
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

    /// This process has loaded the state, in place of the replicas that it lacks.
    pub fn confirm(self) {
        self.confirm_replica(LOCAL_REPLICA);
    }

    pub(crate) fn confirm_replica(&self, replica: Incarnation) {
        let mut results = self.check.lock_results();
        if let Some(Some(count)) = results.passed_counts.get_mut(&replica) {
            *count = count.saturating_add(1);
        }
    }

    /// No sample of `replica` counts. Returns whether that is new.
    pub(crate) fn exclude_replica(&self, replica: Incarnation) -> bool {
        self.check.lock_results().passed_counts.get_mut(&replica).and_then(Option::take).is_some()
    }

    /// Every replica has answered, so missing samples need not wait for the interval.
    pub(crate) fn finish_round(&self) {
        self.check.release_claim();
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
        match results.is_verified() {
            _ if results.has_failed || results.suspension_end_time.is_some() => Trust::Never,
            true => Trust::Verified,
            false => Trust::Unverified,
        }
    }

    /// Returns whether the event that starts `now` is to be a sample.
    pub fn claim_sample(&self, now: Instant) -> bool {
        let mut results = self.lock_results();
        if results.has_failed
            || results.next_sample_time.is_some_and(|time| now < time)
            || results.passed_counts.values().any(Option::is_none)
        {
            return false;
        }
        results.claimed_count = results.claimed_count.saturating_add(1);
        if results.claimed_count >= INITIAL_SAMPLE_COUNT {
            // It also grows while a replica does not answer.
            let exponent = results.claimed_count - INITIAL_SAMPLE_COUNT;
            let interval = MIN_SAMPLE_INTERVAL * 2_u32.saturating_pow(exponent);
            results.next_sample_time = Some(now + interval.min(MAX_SAMPLE_INTERVAL));
        }
        true
    }

    /// Lets the next event be a sample, if the function is unverified.
    pub fn release_claim(&self) {
        let mut results = self.lock_results();
        if !results.is_verified() {
            results.claimed_count =
                results.claimed_count.min(INITIAL_SAMPLE_COUNT).saturating_sub(1);
            results.next_sample_time = None;
        }
    }

    fn reject(&self) -> bool {
        !std::mem::replace(&mut self.lock_results().has_failed, true)
    }

    fn lock_results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Results {
    fn is_verified(&self) -> bool {
        self.passed_counts.values().all(|count| *count >= Some(INITIAL_SAMPLE_COUNT))
    }

    fn set_replicas(&mut self, replicas: &BTreeSet<Incarnation>) {
        self.passed_counts.retain(|replica, _| replicas.contains(replica));
        for &replica in replicas {
            self.passed_counts.entry(replica).or_insert(Some(0));
        }
        if !self.is_verified() {
            (self.claimed_count, self.next_sample_time) = (0, None);
        }
    }
}
