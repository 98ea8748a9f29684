//! The refusal of a send.

use serde::{Deserialize, Serialize};

use crate::config::MAX_MESSAGE_BYTES;
use crate::id::{GroupId, ShardId};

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

    /// Whether `message` has the `Debug` or `Display` form of an error that [`Self::is_backlog`].
    pub(crate) fn is_backlog_named_in(message: &str) -> bool {
        const EXCERPTS: [&str; 6] = [
            "OutboxFull",
            "ShardBacklogged",
            "RecipientBacklogged",
            "the sender's outbox is full",
            "the shard is overloaded or unavailable",
            "the recipient's backlog is full",
        ];
        EXCERPTS.iter().any(|excerpt| message.contains(excerpt))
    }
}

#[cfg(test)]
mod tests {
    use super::SendError::{self, *};
    use crate::id::ShardId;

    #[test]
    fn backlog_is_recognized_in_both_formats() {
        for error in [OutboxFull, ShardBacklogged(ShardId(3)), RecipientBacklogged, TooLarge(1)] {
            for message in [format!("unwrap: {error:?}"), format!("failed: {error}")] {
                assert_eq!(
                    SendError::is_backlog_named_in(&message),
                    error.is_backlog(),
                    "{message}"
                );
            }
        }
    }
}
