//! The type-erased actor types that a node runs.

use std::any::Any;
use std::collections::BTreeMap;

use super::{Call, Messages, Timer, TurnContext};
use crate::id::GroupId;
use crate::types::VoterGroups;

/// One live actor. An error or a panic rolls it back to its last recorded state.
pub trait Behavior: Any + Send {
    /// Handles at least one of `messages`.
    fn handle_messages(
        &mut self,
        context: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String>;

    fn handle_timer(&mut self, context: &mut TurnContext, timer: Timer) -> Result<(), String>;

    /// Handles one step: one vote from each voter, sorted by sender.
    fn handle_step(
        &mut self,
        _context: &mut TurnContext,
        _votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        Err("the actor has voters and no step handler".into())
    }

    /// Writes the state to the empty `buffer`.
    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String>;
}

/// What `Behavior::save_state` wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SaveFormat {
    /// The whole state. The node finds what changed by comparison.
    #[default]
    Whole,
    /// The output of a `PatchWriter`, relative to what this object last saved or was loaded from.
    Patches,
}

type LoadFunction = dyn Fn(u64, Option<&[u8]>) -> Result<Box<dyn Behavior>, String> + Send + Sync;

type StepCountFunction = dyn Fn(&[u8]) -> Option<u64> + Send + Sync;

pub struct Group {
    pub placement: Placement,
    /// Messages from these groups are votes, and wait for a step. Empty unless the group's actors
    /// are step actors.
    pub voter_groups: Vec<GroupId>,
    /// Those of `voter_groups` whose votes have a format of their own. Ascending and distinct.
    pub typed_voter_groups: Vec<GroupId>,
    /// Its actors are the built-in reducers.
    pub is_reduction: bool,
    /// Builds the actor with a key from its saved state, or a new one if it has none.
    pub load: Box<LoadFunction>,
    /// Returns the number of completed steps, if a saved state has it. Only a migration calls it.
    pub read_step_count: Option<Box<StepCountFunction>>,
    /// If present, it replaces the handlers of [`Behavior`].
    pub batch_handler: Option<BatchHandler>,
}

type BatchFunction = dyn Fn(&mut [Call<'_>]) -> Result<(), String> + Send + Sync;

/// Runs the turns of several actors of one shard in one call.
pub struct BatchHandler {
    /// The most turns in one call.
    pub max_length: usize,
    /// Gets at least one call, and all have the same kind of input. After an error or a panic, they
    /// run again in halves.
    pub handle: Box<BatchFunction>,
}

/// How a group's keys map to shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// By a hash of the key.
    Hash,
    /// By a partition of a graph that a client declares once. Until then, sends are refused.
    Graph,
}

pub struct Application {
    /// The name and version. Nodes and clients with another value are rejected.
    pub version: String,
    /// Must not contain `CLIENT_GROUP`.
    pub groups: BTreeMap<GroupId, Group>,
}

impl Application {
    pub fn list_voter_groups(&self) -> VoterGroups {
        self.groups.iter().map(|(id, group)| (*id, &group.voter_groups[..])).collect()
    }

    /// Whether the actors of `group` are step actors, or can vote for some.
    pub(crate) fn takes_step_input(&self, group: GroupId) -> bool {
        !self.get_voter_groups(group).is_empty()
            || self.groups.values().any(|other| other.voter_groups.contains(&group))
    }

    /// Returns no groups unless the actors of `group` are step actors.
    pub fn get_voter_groups(&self, group: GroupId) -> &[GroupId] {
        self.groups.get(&group).map_or(&[], |group| &group.voter_groups)
    }

    pub fn is_vote(&self, sender_group: GroupId, recipient_group: GroupId) -> bool {
        self.get_voter_groups(recipient_group).contains(&sender_group)
    }

    pub fn is_reduction(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|group| group.is_reduction)
    }
}
