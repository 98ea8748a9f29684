//! Decides whether a send is refused.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::id::{ActorId, GroupId, ShardId};
use crate::placement::{RunLimits, ShardMap};
use crate::types::SendError;

/// A snapshot of what the node accepts, so that a handler gets its refusal without a lock.
pub(crate) struct Admission {
    /// Differs between any two snapshots of one node.
    pub version: u64,
    pub shard_map: ShardMap,
    pub groups: Vec<GroupRule>,
    /// `None` while nothing is backlogged.
    pub backlogs: Option<Backlogs>,
    pub run_limits: RunLimits,
}

pub(crate) struct GroupRule {
    pub id: GroupId,
    /// Whether the group's actors have a shard.
    pub is_placed: bool,
    pub voter_groups: Vec<GroupId>,
    pub typed_voter_groups: Vec<GroupId>,
    /// `None` unless the group has a batch handler.
    pub max_batch_length: Option<usize>,
}

#[derive(Default, PartialEq)]
pub(crate) struct Backlogs {
    pub shards: FxHashSet<ShardId>,
    pub recipients: FxHashSet<ActorId>,
    /// By (sender, recipient).
    pub pairs: FxHashSet<(ActorId, ActorId)>,
    /// By source shard, the part of its outbox that only waits for holds to end.
    pub held_bytes: FxHashMap<ShardId, usize>,
}

impl Admission {
    #[inline]
    pub fn check_address(&self, recipient: ActorId) -> Result<(), SendError> {
        match self.find_rule(recipient.group) {
            None => Err(SendError::UnknownGroup(recipient.group)),
            Some(rule) if !rule.is_placed => Err(SendError::GraphNotPlaced(recipient.group)),
            Some(_) => Ok(()),
        }
    }

    #[inline]
    pub fn check_room(&self, sender: ActorId, recipient: ActorId) -> Result<(), SendError> {
        let Some(backlogs) = &self.backlogs else { return Ok(()) };
        if backlogs.pairs.contains(&(sender, recipient)) || backlogs.recipients.contains(&recipient)
        {
            return Err(SendError::RecipientBacklogged);
        }
        let shard = self.shard_map.get_shard(recipient);
        if backlogs.shards.contains(&shard) {
            Err(SendError::ShardBacklogged(shard))
        } else {
            Ok(())
        }
    }

    pub fn is_awaiting_graph(&self, group: GroupId) -> bool {
        self.find_rule(group).is_some_and(|rule| !rule.is_placed)
    }

    #[inline]
    pub fn get_max_batch_length(&self, group: GroupId) -> Option<usize> {
        self.find_rule(group)?.max_batch_length
    }

    #[inline]
    pub(super) fn find_rule(&self, group: GroupId) -> Option<&GroupRule> {
        self.groups.iter().find(|rule| rule.id == group)
    }
}
