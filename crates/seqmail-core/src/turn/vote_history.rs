//! What an actor's earlier votes and voters imply for later ones. Format version 3 has added it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::SendSources;
use crate::id::{ActorId, GroupId};

/// Present on each actor that has voted, or has a step handler.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteHistory {
    pub summary: VoteSummary,
    /// Only format version 3 has written them. See `checkpoint/migration/vote_kinds.rs`.
    pub send_sources: SendSources,
    pub initial_votes: InitialVotes,
    /// For each voter of an earlier set of voters, the step after the last one that named it. The
    /// oldest of those whose pairs are reclaimed become `EdgeHistory::forgotten_voter_end`.
    pub voter_ends: BTreeMap<ActorId, u64>,
    /// The number before that of a sender's counted vote for step 0, if its pair is older than the
    /// actor's step numbers or has not started at number 1.
    pub base_counts: BTreeMap<ActorId, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteSummary {
    /// The kind of the last turn that voted.
    pub source: Option<VoteSource>,
    /// The step after the highest one that a vote outside a step has named.
    pub vote_end: u64,
    /// Without voters, such an actor has been pruned. Any other one is not set up yet, or has
    /// skipped to a step at which it returns.
    pub has_set_voters: bool,
    pub step_origin: StepOrigin,
    /// The actor has had no voters for so long that it keeps only its newest votes.
    pub is_discarding: bool,
}

/// What `StepProgress::first_step` means. Format version 3 has the first two, as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepOrigin {
    /// The actor has started at that step, or has skipped to it.
    #[default]
    Started,
    /// An earlier format version has stored the actor, and its pairs' counts do not give its step.
    Unknown,
    /// The earlier steps have run without numbers. The pairs' counts gave the step and all leads.
    Derived,
    /// The earlier steps have run without numbers. `skip_to_step` gave the step, and no lead.
    Declared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VoteSource {
    Step,
    Timer,
    /// Only in format version 3, which distinguished the senders of the messages.
    ClientMessages,
    /// Likewise, with the senders' group.
    ActorMessages(GroupId),
    Messages,
}

/// A step actor's votes before its first step, by group and key. A vote without recipients has no key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitialVotes(BTreeMap<(GroupId, Option<u64>), RecipientVotes>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RecipientVotes {
    count: u64,
    /// The step after the highest one among them.
    end_step: u64,
    has_inferred_step: bool,
}

impl VoteHistory {
    /// Returns how many votes `voter` has sent, if `sequence` is the number of the last.
    pub(crate) fn count_votes(&self, voter: ActorId, sequence: u64) -> u64 {
        sequence.saturating_sub(*self.base_counts.get(&voter).unwrap_or(&0))
    }
}

impl InitialVotes {
    pub(crate) const fn new() -> Self {
        Self(BTreeMap::new())
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn get_count(&self, group: GroupId, key: Option<u64>) -> u64 {
        self.0.get(&(group, key)).map_or(0, |votes| votes.count)
    }

    /// Adds `count` votes, of which the last is for the step before `end_step`.
    pub(crate) fn add_votes(
        &mut self,
        recipient: (GroupId, Option<u64>),
        count: u64,
        end_step: u64,
        is_inferred: bool,
    ) {
        let votes = self.0.entry(recipient).or_default();
        votes.count += count;
        votes.end_step = votes.end_step.max(end_step);
        votes.has_inferred_step |= is_inferred;
    }

    pub(crate) fn has_inferred_step(&self, group: GroupId) -> bool {
        self.0.iter().any(|((other, _), votes)| *other == group && votes.has_inferred_step)
    }

    pub(crate) fn remove_groups(&mut self, is_removed: impl Fn(GroupId) -> bool) {
        self.0.retain(|(group, _), _| !is_removed(*group));
    }

    /// Forgets the votes for steps before `step`.
    pub(crate) fn skip_to_step(&mut self, step: u64) {
        self.0.retain(|_, votes| {
            votes.count = votes.count.min(votes.end_step.saturating_sub(step));
            votes.count > 0
        });
    }

    /// Returns each group's lead: the most votes of any one recipient. A recipient that got only
    /// explicit steps has an edge with its own delay, and counts only if all of its group do.
    pub(crate) fn into_leads(self) -> impl Iterator<Item = (GroupId, u64)> {
        let mut leads = BTreeMap::<GroupId, (bool, u64)>::new();
        for ((group, _), votes) in self.0 {
            let lead = leads.entry(group).or_default();
            *lead = (votes.has_inferred_step, votes.count).max(*lead);
        }
        leads.into_iter().map(|(group, (_, count))| (group, count))
    }
}
