//! Decides whether a send is refused.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::config::MAX_MESSAGE_BYTES;
use crate::id::{ActorId, GroupId, ShardId};
use crate::placement::{RunLimits, ShardMap};

/// Why a send was refused. A refused message is never delivered and consumes no sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SendError {
    /// Retry after earlier sends have been acknowledged.
    #[error("the sender's outbox is full")]
    OutboxFull,
    /// Retry later. Sends to other shards are not affected.
    #[error("the queue to shard {0} is full: the shard is overloaded or unavailable")]
    ShardBacklogged(ShardId),
    /// Retry later. Sends to other recipients are not affected.
    #[error("the recipient's backlog is full: it is slow, suspended or a disconnected client")]
    RecipientBacklogged,
    /// Retrying does not help.
    #[error("the message has {0} bytes; the limit is {MAX_MESSAGE_BYTES}")]
    TooLarge(u64),
    /// Retrying does not help.
    #[error("the application has no group {0}")]
    UnknownGroup(GroupId),
    /// Retry after a client has declared the group's graph.
    #[error("group {0} is placed by a graph, and no graph has been declared")]
    GraphNotPlaced(GroupId),
    /// Retrying does not help.
    #[error("the sender's type votes for group {0}, so it can send that group only votes")]
    VoteExpected(GroupId),
    /// Retrying does not help.
    #[error("group {0} is not registered as a step actor with the sender's type as a voter")]
    NotAVoter(GroupId),
}

impl SendError {
    /// Whether the send can succeed once there is room.
    pub fn is_backlog(self) -> bool {
        matches!(self, Self::OutboxFull | Self::ShardBacklogged(_) | Self::RecipientBacklogged)
    }
}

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
