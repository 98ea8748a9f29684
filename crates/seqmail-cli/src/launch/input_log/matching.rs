//! Matches the hook's calls between two messages with those that an earlier driver has recorded.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use super::earlier::{CallSource, EarlierCall, EarlierCalls};
use super::file::{CallKey, FEATURE_LIST_COUNT, Features};
use super::timed_reads::{SiteCall, SiteCalls};
use super::{CallDescription, FeatureTexts, compute_digest};

/// A poll that waits for another value must reach the cluster in the end.
const MAX_REUSE_COUNT: u32 = 16;

#[derive(Default)]
pub struct CallMatcher {
    /// The earlier driver had sent other messages before its calls and waits at this message count.
    pub has_other_order: bool,
    /// The calls whose values cannot be used for that reason.
    pub displaced_keys: Vec<CallKey>,
    code: u64,
    /// Those of all candidates. Any other differs in each driver, as a deadline does.
    known_features: HashSet<u64>,
    /// The function digests of the candidates that have a stack, which survive an edit elsewhere.
    known_functions: HashSet<u64>,
    /// Changed code has taken a value that is likely to be another call's.
    has_conflict: bool,
    /// By their argument digest, in the order of their starts.
    candidates: HashMap<u64, VecDeque<Candidate>>,
    /// The number of candidates for each argument digest and task digest.
    task_counts: HashMap<(u64, u64), usize>,
    /// For each inexact match, the checksum of its values, or `None` if they differ.
    inexact_matches: HashMap<(CallKey, Features, Rank), Option<u32>>,
    unmatched_keys: HashSet<CallKey>,
    /// For each recorded site that is a source location, in the hook's own thread.
    sites: HashMap<CallKey, SiteCalls>,
    has_split_sites: bool,
    /// For each argument digest, the last call of version 2 that was matched, and its reuses.
    last_matches: HashMap<u64, (EarlierCall, u32)>,
}

struct Candidate {
    call: EarlierCall,
    features: Option<Box<Features>>,
    /// If not, its task digest may stand for a worker, and not for a job.
    has_unique_task: bool,
    /// Returned to a similar call. An exact match can still take it.
    is_borrowed: bool,
    /// The same for a call of another thread, which must not affect the matches of its own.
    is_borrowed_by_other_thread: bool,
    /// A call has taken a later, different value instead, because of its wait count.
    is_skipped: bool,
}

/// The number of feature lists from the first that the candidate does not fit, whether it is another
/// task's, and its similarity. The lowest rank is the best, and then the earliest start.
type Rank = (usize, bool, Similarity);

/// Best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Similarity {
    Exact,
    /// The code has changed, so only the waits before both can be compared.
    SameWaitCount,
    SameSite,
    /// Only the stack differs, as under a wrapper that shows progress.
    SameFunction,
    /// Version 2 has nothing else.
    SameOrder,
    SameArguments,
    /// The call has moved, as from a pool to the hook's own thread.
    OtherThread,
}

impl CallMatcher {
    pub fn new(earlier: EarlierCalls, set_digest: u64, code: u64) -> Self {
        let mut matcher = Self { code, ..Self::default() };
        let mut set_digests = earlier.waits;
        // A later file overrides an earlier one, and a failed call has left a gap.
        let (mut version_2_calls, mut calls) = (BTreeMap::new(), BTreeMap::new());
        for (call, features) in earlier.calls {
            match call.source {
                CallSource::Version2 { repeat_count } => {
                    version_2_calls
                        .insert((call.key.argument_digest, repeat_count), (call, features));
                }
                CallSource::Current { set_digest: digest, start_index, .. } => {
                    set_digests.push(digest);
                    if digest == set_digest {
                        calls.insert((call.file_number, start_index), (call, features));
                    } else {
                        matcher.displaced_keys.push(call.key);
                    }
                }
            }
        }
        for (call, features) in version_2_calls.into_values().chain(calls.into_values()) {
            *matcher.task_counts.entry(get_task(call.key)).or_default() += 1;
            let candidates = matcher.candidates.entry(call.key.argument_digest).or_default();
            matcher.known_features.extend(features.iter().flat_map(|lists| lists.concat()));
            matcher.known_functions.extend(features.is_some().then_some(call.key.function_digest));
            if features.is_none() && call.key.thread_digest == compute_digest(&[]) {
                let site = matcher.sites.entry(get_site(call.key)).or_default();
                site.lacks_stack |= call.stack_digest.is_none()
                    || !matches!(call.source, CallSource::Current { code: own, .. } if own == code);
                site.recorded.push(SiteCall {
                    stack_digest: call.stack_digest.unwrap_or_default(),
                    wait_count: call.key.wait_count,
                    checksum: Some(call.checksum),
                });
            }
            candidates.push_back(Candidate { features, ..Candidate::new(call) });
        }
        for candidate in matcher.candidates.values_mut().flatten() {
            candidate.has_unique_task = matcher.task_counts[&get_task(candidate.call.key)] == 1;
        }
        matcher.has_other_order = !set_digests.is_empty() && !set_digests.contains(&set_digest);
        matcher.displaced_keys.retain(|_| matcher.has_other_order);
        matcher
    }

    /// `is_observer` says that the thread has sent nothing, so the number of its reads may vary.
    pub fn take_match(
        &mut self,
        mut key: CallKey,
        CallDescription { features, stack_digest, .. }: &CallDescription,
        is_read: bool,
        is_observer: bool,
    ) -> Option<EarlierCall> {
        let site_key = get_site(key);
        if let Some(site) = self.sites.get_mut(&site_key) {
            let (stack_digest, wait_count) = (stack_digest.unwrap_or_default(), key.wait_count);
            site.repeated.push(SiteCall { stack_digest, wait_count, checksum: None });
            if self.has_split_sites && !site.lacks_stack {
                key.site_digest ^= stack_digest;
            }
        }
        let features = features.as_ref().map(|lists| self.select_features(lists));
        let features = features.unwrap_or_default();
        let candidates = self.candidates.get_mut(&key.argument_digest)?;
        let has_task = self.task_counts.get(&get_task(key)).is_some_and(|count| *count > 0);
        let mut best: Option<(Rank, usize)> = None;
        for (index, candidate) in candidates.iter().enumerate() {
            let Some(rank) = candidate.compute_rank(key, &features, self.code) else { continue };
            best = best.filter(|(other, _)| *other <= rank).or(Some((rank, index)));
            let (mismatch_count, is_other_task, similarity) = rank;
            let is_final = matches!(
                similarity,
                Similarity::Exact | Similarity::SameWaitCount | Similarity::SameOrder
            );
            if is_final && mismatch_count == 0 && !(is_other_task && has_task) {
                break;
            }
        }
        let Some((mut rank, mut index)) = best else {
            self.unmatched_keys.extend((!is_observer).then_some(key));
            // In version 2, a progress report may have taken the value of this read.
            let (call, reuse_count) = self.last_matches.get_mut(&key.argument_digest)?;
            *reuse_count += 1;
            return (is_read && *reuse_count <= MAX_REUSE_COUNT).then_some(*call);
        };
        if let Some(similarity) = rank.2.ignore_wait_count() {
            // These candidates have started before the best one, and lack only its wait count.
            let fallback_rank = (rank.0, rank.1, similarity);
            let checksum = candidates[index].call.checksum;
            let may_skip = candidates[index].is_identified_by_wait_count(key, is_read);
            for (earlier_index, earlier) in candidates.iter_mut().enumerate().take(index) {
                if earlier.compute_rank(key, &features, self.code) != Some(fallback_rank) {
                    continue;
                } else if !may_skip || (!is_read && earlier.call.key.site_digest == key.site_digest)
                {
                    (rank, index) = (fallback_rank, earlier_index);
                    break;
                }
                earlier.is_skipped |= earlier.call.checksum != checksum;
            }
        }
        let (Candidate { call, is_skipped, .. }, (.., similarity)) = (&candidates[index], rank);
        let call = *call;
        if let Some(site) = self.sites.get_mut(&site_key)
            && let Some(repeated) = site.repeated.last_mut()
            && matches!(similarity, Similarity::Exact | Similarity::SameSite)
        {
            repeated.checksum = Some(call.checksum);
        }
        if matches!(similarity, Similarity::SameWaitCount | Similarity::SameArguments) {
            let is_other_function = call.key.function_digest != key.function_digest
                && self.known_functions.contains(&key.function_digest);
            self.has_conflict |= !is_observer && (*is_skipped || is_other_function);
        }
        if similarity == Similarity::OtherThread {
            candidates[index].is_borrowed_by_other_thread = true;
            // Both threads may report progress, with any number of reads.
            if is_read
                && matches!(call.source, CallSource::Current { code, .. } if code == self.code)
            {
                return Some(call);
            }
        } else if similarity == Similarity::SameFunction
            || (similarity == Similarity::SameSite && is_read)
        {
            candidates[index].is_borrowed = true;
        } else {
            candidates.remove(index);
            self.task_counts.entry(get_task(call.key)).and_modify(|count| *count -= 1);
        }
        if similarity == Similarity::SameOrder {
            self.last_matches.insert(key.argument_digest, (call, 0));
        }
        // Unchanged code repeats a read less often only by the clock, so no input depends on it.
        let is_timed = is_observer || (similarity == Similarity::SameSite && is_read);
        if similarity == Similarity::SameOrder || (similarity != Similarity::Exact && !is_timed) {
            let checksum = self.inexact_matches.entry((key, features, rank));
            checksum.or_insert(Some(call.checksum)).take_if(|value| *value != call.checksum);
        }
        Some(call)
    }

    /// Lets each machine stack count as its own site.
    pub fn split_sites_by_stack(&mut self) {
        self.has_split_sites = true;
        for Candidate { call, .. } in self.candidates.values_mut().flatten() {
            if self.sites.get(&get_site(call.key)).is_some_and(|site| !site.lacks_stack) {
                call.key.site_digest ^= call.stack_digest.unwrap_or_default();
            }
        }
    }

    pub fn get_site_with_stacks(&self, key: CallKey) -> Option<&SiteCalls> {
        self.sites.get(&get_site(key)).filter(|site| !site.lacks_stack)
    }

    /// Removes the sites whose calls have machine stacks, which `is_ambiguous` then ignores.
    pub fn take_sites_with_stacks(&mut self) -> Vec<SiteCalls> {
        self.sites.extract_if(|_, site| !site.lacks_stack).map(|(_, site)| site).collect()
    }

    /// Whether a value is left over that fits a call at least as well as the different one that it
    /// got, or a call has run although a value fits it as well as the call that got it.
    pub fn is_ambiguous(&self) -> bool {
        let list_candidates = |key: CallKey| self.candidates[&key.argument_digest].iter();
        // With equally many calls, a timed wait explains other wait counts as well as a timed read.
        if self.has_conflict || self.sites.values().any(SiteCalls::is_permuted) {
            return true;
        }
        self.inexact_matches.iter().any(|(&(key, ref features, rank), checksum)| {
            list_candidates(key).any(|candidate| {
                candidate.compute_rank(key, features, self.code).is_some_and(|other| other <= rank)
                    && Some(candidate.call.checksum) != *checksum
            })
        }) || self.unmatched_keys.iter().any(|&key| {
            list_candidates(key).any(|&Candidate { call, .. }| {
                Candidate::new(call).compare_key(key, self.code) == Some(Similarity::SameFunction)
            })
        })
    }

    /// Returns the digests of the features that can identify a candidate.
    fn select_features(&self, lists: &FeatureTexts) -> Features {
        let find_digest = |text: &str| self.known_features.get(&compute_digest(text.as_bytes()));
        lists.each_ref().map(|list| {
            (list.iter())
                .filter(|text| text.split('=').next().and_then(find_digest).is_none())
                .filter_map(|text| find_digest(text).copied())
                .collect()
        })
    }
}

impl Similarity {
    fn ignore_wait_count(self) -> Option<Self> {
        match self {
            Self::Exact => Some(Self::SameSite),
            Self::SameWaitCount => Some(Self::SameArguments),
            _ => None,
        }
    }
}

impl Candidate {
    fn new(call: EarlierCall) -> Self {
        Self {
            call,
            features: None,
            has_unique_task: false,
            is_borrowed: false,
            is_borrowed_by_other_thread: false,
            is_skipped: false,
        }
    }

    /// An edit or the clock can add a wait, so an equal wait count alone does not override the
    /// order. It needs an equal stack, or without stacks a read, which progress reports share.
    fn is_identified_by_wait_count(&self, key: CallKey, is_read: bool) -> bool {
        if self.features.is_some() { self.call.key.site_digest == key.site_digest } else { is_read }
    }

    fn compute_rank(&self, key: CallKey, features: &Features, own_code: u64) -> Option<Rank> {
        // A partial match says nothing: it may be the same worker's, with another job.
        let is_match = |index: &usize| {
            let recorded = self.features.as_ref().map_or(&[][..], |lists| &lists[*index]);
            features[*index].iter().all(|digest| recorded.binary_search(digest).is_ok())
        };
        let mismatch_count = (0..FEATURE_LIST_COUNT).skip_while(is_match).count();
        let is_same_task = self.call.key.task_digest == key.task_digest
            && (mismatch_count == 0 || self.has_unique_task);
        Some((mismatch_count, !is_same_task, self.compare_key(key, own_code)?))
    }

    fn compare_key(&self, key: CallKey, own_code: u64) -> Option<Similarity> {
        let CallSource::Current { code, .. } = self.call.source else {
            return Some(Similarity::SameOrder);
        };
        let recorded = self.call.key;
        let is_same_site = recorded.site_digest == key.site_digest;
        let is_same_function = recorded.function_digest == key.function_digest;
        let is_same_wait_count = recorded.wait_count == key.wait_count;
        if recorded.thread_digest != key.thread_digest {
            ((is_same_function || code != own_code) && !self.is_borrowed_by_other_thread)
                .then_some(Similarity::OtherThread)
        } else if code != own_code && is_same_wait_count {
            Some(Similarity::SameWaitCount)
        } else if code != own_code {
            Some(Similarity::SameArguments)
        } else if is_same_site && (is_same_wait_count || self.features.is_some()) {
            // A call with features has its whole stack as its site, and the waits may be timed.
            Some(Similarity::Exact)
        } else if self.is_borrowed {
            None
        } else if is_same_site {
            Some(Similarity::SameSite)
        } else {
            (is_same_function && is_same_wait_count).then_some(Similarity::SameFunction)
        }
    }
}

fn get_task(key: CallKey) -> (u64, u64) {
    (key.argument_digest, key.task_digest)
}

fn get_site(key: CallKey) -> CallKey {
    CallKey { wait_count: 0, ..key }
}
