//! Reductions and broadcasts: one value from each contributor in each step, combined for all recipients.
//!
//! A reduction is a group of built-in step actors, the *reducers*, so it has the guarantees of votes
//! and no protocol of its own. Their graph follows from the keys alone, and so does the rounding.
//! `journal/design/reductions.md` compares the designs.

mod reducer;
mod rewirable;
mod root;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::reducer::{CombineFunction, ReducerState, build_reducer_group};
use self::rewirable::{RewirableReducer, Settings};
use crate::format::encode_value;
use crate::id::{ActorId, GroupId};
use crate::turn::MAX_VOTE_DELAY;
use crate::types::is_combiner_key;
pub use crate::types::{BLOCK_LENGTH, get_combiner_key, get_distributor_key};

/// The root of a rewirable reduction votes for two reducers of each block below its key limit.
pub const MAX_KEY_LIMIT: u64 = 1 << 22;
const ROOT_KEY: u64 = u64::MAX;
/// Without a root, each block's value goes to every block. That saves a commit, and is chosen while
/// it takes at most one delivery for this many contributors and recipients.
const MIN_ACTORS_PER_DELIVERY: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReductionGroups {
    pub reducers: GroupId,
    pub contributors: GroupId,
    pub recipients: GroupId,
}

/// A reducer of a reduction with fixed members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReducerSetup {
    voter_group: GroupId,
    voter_keys: Vec<u64>,
    recipient_group: GroupId,
    recipient_keys: Vec<u64>,
    delay: u64,
}

/// Why a reduction cannot start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReductionError {
    #[error("a reduction needs at least one contributor and one recipient")]
    Empty,
    #[error("the reduction's delay is {0} steps; the limit is {MAX_VOTE_DELAY}")]
    LongDelay(u64),
    #[error("actor {0} is a contributor and a recipient, so the delay must be at least 1")]
    Cycle(ActorId),
    #[error("key_limit is {0}; it must be above every member's key, and at most {MAX_KEY_LIMIT}")]
    KeyLimit(u64),
}

impl ReductionGroups {
    /// Returns the first message of each reducer. Step `n + delay` gets the result of step `n`.
    pub fn plan_reducers(
        self,
        contributor_keys: impl IntoIterator<Item = u64>,
        recipient_keys: impl IntoIterator<Item = u64>,
        delay: u64,
    ) -> Result<Vec<(ActorId, ReducerSetup)>, ReductionError> {
        let combiners = collect_blocks(contributor_keys, get_combiner_key);
        let distributors = collect_blocks(recipient_keys, get_distributor_key);
        let is_contributor = |key: &&u64| {
            combiners.get(&get_combiner_key(**key)).is_some_and(|keys| keys.contains(key))
        };
        if combiners.is_empty() || distributors.is_empty() {
            return Err(ReductionError::Empty);
        } else if delay > MAX_VOTE_DELAY {
            return Err(ReductionError::LongDelay(delay));
        } else if (delay, self.contributors) == (0, self.recipients)
            && let Some(&key) = distributors.values().flatten().find(is_contributor)
        {
            return Err(ReductionError::Cycle(ActorId { group: self.recipients, key }));
        }
        let mut reducers = Vec::new();
        let mut add_reducer = |key, (voter_group, voter_keys), recipients, delay| {
            let (recipient_group, recipient_keys) = recipients;
            let setup =
                ReducerSetup { voter_group, voter_keys, recipient_group, recipient_keys, delay };
            reducers.push((ActorId { group: self.reducers, key }, setup));
        };
        let [mut sources, mut targets] = [&combiners, &distributors]
            .map(|blocks| (self.reducers, blocks.keys().copied().collect::<Vec<_>>()));
        let actor_count: usize =
            combiners.values().chain(distributors.values()).map(Vec::len).sum();
        if combiners.len().min(distributors.len()) > 1
            && combiners.len() * distributors.len() > actor_count / MIN_ACTORS_PER_DELIVERY
        {
            add_reducer(ROOT_KEY, sources, targets, 0);
            sources = (self.reducers, vec![ROOT_KEY]);
            targets = sources.clone();
        }
        for (key, keys) in combiners {
            add_reducer(key, (self.contributors, keys), targets.clone(), 0);
        }
        for (key, keys) in distributors {
            add_reducer(key, sources.clone(), (self.recipients, keys), delay);
        }
        Ok(reducers)
    }

    /// Like `plan_reducers`, for a reduction that actors with keys below `key_limit` can join and leave.
    pub fn plan_rewirable_reducers(
        self,
        contributor_keys: impl IntoIterator<Item = u64>,
        recipient_keys: impl IntoIterator<Item = u64>,
        delay: u64,
        key_limit: u64,
    ) -> Result<Vec<(ActorId, ReducerState)>, ReductionError> {
        let keys: [BTreeSet<_>; 2] =
            [contributor_keys.into_iter().collect(), recipient_keys.into_iter().collect()];
        let [contributors, recipients] = &keys;
        // The same plans are invalid.
        self.plan_reducers(contributors.iter().copied(), recipients.iter().copied(), delay)?;
        if key_limit > MAX_KEY_LIMIT || keys.iter().flatten().any(|key| *key >= key_limit) {
            return Err(ReductionError::KeyLimit(key_limit));
        }
        let member_digest = crc_fast::crc32_iscsi(&encode_value(&keys)).into();
        let settings = Settings { groups: self, delay, key_limit, member_digest };
        let reducers = RewirableReducer::build_all(settings, contributors, recipients);
        let group = self.reducers;
        Ok(reducers
            .map(|(key, it)| (ActorId { group, key }, ReducerState::Rewirable(it)))
            .collect())
    }
}

/// Returns 0 if reducer `key` is a combiner, 1 for the root and 2 for a distributor.
pub(crate) fn get_reducer_layer(key: u64) -> u8 {
    match key {
        ROOT_KEY => 1,
        _ if is_combiner_key(key) => 0,
        _ => 2,
    }
}

/// Returns the sorted, distinct keys of each reducer.
fn collect_blocks(
    keys: impl IntoIterator<Item = u64>,
    get_reducer_key: fn(u64) -> u64,
) -> BTreeMap<u64, Vec<u64>> {
    let mut keys: Vec<_> = keys.into_iter().collect();
    keys.sort_unstable();
    keys.dedup();
    let blocks = keys.chunk_by(|left, right| left / BLOCK_LENGTH == right / BLOCK_LENGTH);
    blocks.map(|block| (get_reducer_key(block[0]), block.to_vec())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUPS: ReductionGroups = ReductionGroups { reducers: 2, contributors: 1, recipients: 1 };

    #[test]
    fn reduction_takes_about_two_deliveries_for_each_actor_and_has_no_large_hub() {
        for (count, has_root) in [(1000, false), (12_000, false), (300_000, true)] {
            let reducers = GROUPS.plan_reducers(0..count, 0..count, 4).unwrap();
            let fan_outs = reducers.iter().map(|(_, setup)| setup.recipient_keys.len() as u64);
            assert!(fan_outs.clone().sum::<u64>() <= count + count / 4);
            assert!(fan_outs.max() <= Some(BLOCK_LENGTH.max(count.div_ceil(BLOCK_LENGTH))));
            assert_eq!(reducers[0].0.key == ROOT_KEY, has_root);
        }
    }

    #[test]
    fn reducer_votes_only_for_reducers_of_higher_layers() {
        for count in [1000, 300_000] {
            for (reducer, setup) in GROUPS.plan_reducers(0..count, 0..count, 2).unwrap() {
                let is_higher =
                    |key: &u64| get_reducer_layer(*key) > get_reducer_layer(reducer.key);
                if setup.recipient_group == GROUPS.reducers {
                    assert!(setup.recipient_keys.iter().all(is_higher), "{reducer}");
                }
            }
        }
    }

    #[test]
    fn plan_does_not_depend_on_the_order_or_repetition_of_keys() {
        let expected = GROUPS.plan_reducers([1, 300, u64::MAX], [1], 1);
        assert_eq!(GROUPS.plan_reducers([u64::MAX, 1, 300, 1], [1, 1], 1), expected);
    }

    #[test]
    fn plan_that_cannot_run_is_rejected() {
        let get_error = |keys, delay| GROUPS.plan_reducers(0..9, keys, delay).err();
        assert_eq!(get_error(0..0, 1), Some(ReductionError::Empty));
        assert_eq!(get_error(0..1, 1025), Some(ReductionError::LongDelay(1025)));
        assert_eq!(get_error(8..10, 0), Some(ReductionError::Cycle(ActorId { group: 1, key: 8 })));
        assert_eq!(get_error(9..10, 0), None);
    }
}
