//! Decides whether a send is refused.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::config::MAX_MESSAGE_BYTES;
use crate::id::{ActorId, GroupId, ShardId};
use crate::placement::ShardMap;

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
}

/// A snapshot of what the node accepts, so that a handler gets its refusal without a lock.
#[derive(Clone)]
pub(crate) struct Admission {
    pub shard_map: ShardMap,
    /// Each known group, and whether its actors have a shard.
    pub groups: Vec<(GroupId, bool)>,
    pub backlogged_shards: FxHashSet<ShardId>,
    pub backlogged_actors: FxHashSet<ActorId>,
}

impl Admission {
    #[inline]
    pub fn check_recipient(&self, recipient: ActorId) -> Result<(), SendError> {
        match self.groups.iter().find(|(group, _)| *group == recipient.group) {
            None => return Err(SendError::UnknownGroup(recipient.group)),
            Some((_, false)) => return Err(SendError::GraphNotPlaced(recipient.group)),
            Some((_, true)) => {}
        }
        if self.backlogged_actors.contains(&recipient) {
            return Err(SendError::RecipientBacklogged);
        }
        if !self.backlogged_shards.is_empty() {
            let shard = self.shard_map.get_shard(recipient);
            if self.backlogged_shards.contains(&shard) {
                return Err(SendError::ShardBacklogged(shard));
            }
        }
        Ok(())
    }
}
