//! The record of which messages are votes.
//!
//! A delivery does not store its kind, so the relation is frozen for the life of a cluster, like
//! placement. Only a restore changes it: see `checkpoint/voter_group_change.rs`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::id::GroupId;

/// The voter groups of each known actor type. A type without steps has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterGroups(BTreeMap<GroupId, BTreeSet<GroupId>>);

/// Two records give one actor type different voter groups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoterGroupMismatch {
    pub group: GroupId,
    pub expected: Vec<GroupId>,
    pub found: Vec<GroupId>,
}

impl VoterGroups {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn has_all_types(&self, other: &Self) -> bool {
        other.0.keys().all(|group| self.0.contains_key(group))
    }

    /// Adds the types that only `other` has.
    pub fn add_missing_types(&mut self, other: &Self) {
        for (group, voter_groups) in &other.0 {
            self.0.entry(*group).or_insert_with(|| voter_groups.clone());
        }
    }

    /// Fails unless `other` agrees on each type that both have. `self` has the expected groups.
    pub fn check_agreement(&self, other: &Self) -> Result<(), VoterGroupMismatch> {
        let Some((_, group)) = self.iter_differences(other).next() else { return Ok(()) };
        let [expected, found] = [self, other].map(|it| it.0[&group].iter().copied().collect());
        Err(VoterGroupMismatch { group, expected, found })
    }

    /// Iterates over the (sender, recipient) groups whose messages are votes in only one of the two.
    pub(crate) fn iter_differences<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (GroupId, GroupId)> {
        let types =
            self.0.iter().filter_map(|(group, own)| Some((group, own, other.0.get(group)?)));
        types.flat_map(|(group, own, other)| {
            own.symmetric_difference(other).map(|sender_group| (*sender_group, *group))
        })
    }

    /// Returns `None` for an unknown type.
    pub(crate) fn has_steps(&self, group: GroupId) -> Option<bool> {
        self.0.get(&group).map(|voter_groups| !voter_groups.is_empty())
    }

    pub(crate) fn add_type(&mut self, group: GroupId) {
        self.0.entry(group).or_default();
    }

    /// Has no effect if the type `recipient_group` is unknown.
    pub(crate) fn set_kind(
        &mut self,
        sender_group: GroupId,
        recipient_group: GroupId,
        is_vote: bool,
    ) {
        match self.0.get_mut(&recipient_group) {
            Some(voter_groups) if is_vote => _ = voter_groups.insert(sender_group),
            Some(voter_groups) => _ = voter_groups.remove(&sender_group),
            None => {}
        }
    }
}

impl<'a> FromIterator<(GroupId, &'a [GroupId])> for VoterGroups {
    fn from_iter<T: IntoIterator<Item = (GroupId, &'a [GroupId])>>(types: T) -> Self {
        let types = types.into_iter();
        Self(types.map(|(group, voters)| (group, voters.iter().copied().collect())).collect())
    }
}

impl<const LENGTH: usize> From<[(GroupId, &[GroupId]); LENGTH]> for VoterGroups {
    fn from(types: [(GroupId, &[GroupId]); LENGTH]) -> Self {
        types.into_iter().collect()
    }
}
