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
    /// By (sender, recipient), whether the pair is known to have more than its allowance waiting.
    pub pairs: FxHashMap<(ActorId, ActorId), bool>,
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
        if backlogs.pairs.contains_key(&(sender, recipient))
            || backlogs.recipients.contains(&recipient)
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

    /// Whether the pair paces `sender` even if it has long been unused. A step actor holds a voter
    /// only beyond its allowance, and any other sender from its first message.
    pub fn is_paused(&self, sender: ActorId, recipient: ActorId) -> bool {
        let is_heavy = self.backlogs.as_ref().and_then(|it| it.pairs.get(&(sender, recipient)));
        let is_voter = |rule: &GroupRule| rule.voter_groups.contains(&sender.group);
        is_heavy.is_some_and(|&is_heavy| {
            is_heavy || self.find_rule(recipient.group).is_some_and(is_voter)
        })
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
