//! Matches the hook's calls between two messages with those that an earlier driver has recorded.

use std::collections::{BTreeMap, HashMap, VecDeque};

use super::earlier::{CallSource, EarlierCall, EarlierCalls};
use super::file::CallKey;

/// A poll that waits for another value must reach the cluster in the end.
const MAX_REUSE_COUNT: u32 = 16;

#[derive(Default)]
pub struct CallMatcher {
    code: u64,
    /// By their argument digest, in the recorded order.
    candidates: HashMap<u64, VecDeque<Candidate>>,
    /// For each inexact match, the checksum of its values, or `None` if they differ.
    inexact_matches: HashMap<(CallKey, Similarity), Option<u32>>,
    /// For each argument digest, the last call of version 2 that was matched, and its reuses.
    last_matches: HashMap<u64, (EarlierCall, u32)>,
}

struct Candidate {
    call: EarlierCall,
    /// Returned to another call from its site. An exact match can still take it.
    is_borrowed: bool,
}

/// Best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Similarity {
    Exact,
    /// The code has changed, so only the waits before both can be compared.
    SameWaitCount,
    SameSite,
    /// Version 2 has nothing else.
    SameOrder,
    SameArguments,
}

impl CallMatcher {
    /// Also returns whether the earlier driver had sent other messages before its calls.
    pub fn new(earlier: EarlierCalls, set_digest: u64, code: u64) -> (Self, bool) {
        let mut set_digests = earlier.waits;
        // A later file overrides an earlier one, and a failed call has left a gap.
        let (mut version_2_calls, mut calls) = (BTreeMap::new(), Vec::new());
        for call in earlier.calls {
            match call.source {
                CallSource::Version2 { repeat_count } => {
                    version_2_calls.insert((call.key.argument_digest, repeat_count), call);
                }
                CallSource::Current { set_digest: digest, .. } => {
                    set_digests.push(digest);
                    calls.extend((digest == set_digest).then_some(call));
                }
            }
        }
        let mut matcher = Self { code, ..Self::default() };
        for call in version_2_calls.into_values().chain(calls) {
            let candidates = matcher.candidates.entry(call.key.argument_digest).or_default();
            candidates.push_back(Candidate { call, is_borrowed: false });
        }
        (matcher, !set_digests.is_empty() && !set_digests.contains(&set_digest))
    }

    pub fn take_match(&mut self, key: CallKey, is_read: bool) -> Option<EarlierCall> {
        let candidates = self.candidates.get_mut(&key.argument_digest)?;
        let mut best: Option<(Similarity, usize)> = None;
        for (index, candidate) in candidates.iter().enumerate() {
            let Some(similarity) = candidate.compare_key(key, self.code) else { continue };
            best = best.filter(|(other, _)| *other <= similarity).or(Some((similarity, index)));
            if !matches!(similarity, Similarity::SameSite | Similarity::SameArguments) {
                break;
            }
        }
        let Some((similarity, index)) = best else {
            // In version 2, a progress report may have taken the value of this read.
            let (call, reuse_count) = self.last_matches.get_mut(&key.argument_digest)?;
            *reuse_count += 1;
            return (is_read && *reuse_count <= MAX_REUSE_COUNT).then_some(*call);
        };
        let call = candidates[index].call;
        if similarity == Similarity::SameSite {
            candidates[index].is_borrowed = true;
        } else {
            candidates.remove(index);
        }
        if similarity == Similarity::SameOrder {
            self.last_matches.insert(key.argument_digest, (call, 0));
        }
        if similarity != Similarity::Exact {
            let checksum = self.inexact_matches.entry((key, similarity));
            checksum.or_insert(Some(call.checksum)).take_if(|value| *value != call.checksum);
        }
        Some(call)
    }

    /// Whether a value is left over that fits a call as well as the different one that it got.
    pub fn is_ambiguous(&self) -> bool {
        self.inexact_matches.iter().any(|(&(key, similarity), checksum)| {
            self.candidates[&key.argument_digest].iter().any(|candidate| {
                candidate.compare_key(key, self.code) == Some(similarity)
                    && Some(candidate.call.checksum) != *checksum
            })
        })
    }
}

impl Candidate {
    fn compare_key(&self, key: CallKey, own_code: u64) -> Option<Similarity> {
        let CallSource::Current { code, .. } = self.call.source else {
            return Some(Similarity::SameOrder);
        };
        if code != own_code && self.call.key.wait_count == key.wait_count {
            Some(Similarity::SameWaitCount)
        } else if code != own_code {
            Some(Similarity::SameArguments)
        } else if self.call.key == key {
            Some(Similarity::Exact)
        } else {
            (self.call.key.site_digest == key.site_digest && !self.is_borrowed)
                .then_some(Similarity::SameSite)
        }
    }
}
