//! Why a node, an operation or a session fails.

use crate::format::DecodeError;
use crate::format::code::CodeMismatch;
use crate::format::handshake::HandshakeError;
use crate::id::{CreationId, ShardId};
use crate::placement::{CopyCount, GenesisError};
use crate::turn::VoterGroupMismatch;

/// Why one node did not answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeFailure {
    #[error("connection refused")]
    Refused,
    #[error("no response")]
    Silent,
    #[error("connection failed: {0}")]
    Disconnected(String),
    #[error("the peer does not use this cluster file's key: {0}")]
    Unauthenticated(String),
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

impl NodeFailure {
    /// Whether the two ends are configured differently, so that retrying does not help.
    pub fn is_mismatch(&self) -> bool {
        matches!(self, Self::Unauthenticated(_) | Self::Handshake(_))
    }

    /// Whether the peer belongs to another cluster, as it may after a machine has left this one.
    pub(super) fn is_other_cluster(&self) -> bool {
        use HandshakeError::{ClusterId, Creation};
        matches!(
            self,
            Self::Unauthenticated(_) | Self::Handshake(ClusterId { .. } | Creation { .. })
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationError {
    #[error("node {address}: {failure}")]
    Node { address: String, failure: NodeFailure },
    #[error(transparent)]
    Creation(#[from] CreationError),
    #[error(transparent)]
    Session(#[from] SessionError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CreationError {
    #[error("the cluster already exists: node {address} has table version {table_version}")]
    AlreadyExists { address: String, table_version: u64 },
    #[error(
        "the cluster file has already served creation {creation_id}, whose data no listed node has; \
         start the nodes on that data, or run `init` for a new cluster file and start them with \
         that on empty data directories"
    )]
    ClusterFileUsed { creation_id: CreationId },
    #[error("node {} rejects node {}: {error}", addresses[0], addresses[1])]
    OtherCode { addresses: Box<[String; 2]>, error: Box<CodeMismatch> },
    #[error(
        "node {address} has group {} with the voter groups {:?} instead of {:?}; start every node \
         with one program, and run `restore` with the nodes' program",
        mismatch.group, mismatch.found, mismatch.expected
    )]
    OtherVoterGroups { address: String, mismatch: Box<VoterGroupMismatch> },
    #[error(
        "the cluster already exists with {actual} copies instead of {expected}; to change that, \
         take a checkpoint and restore it on empty data directories"
    )]
    OtherCopyCount { expected: CopyCount, actual: CopyCount },
    #[error(transparent)]
    Genesis(#[from] GenesisError),
}

/// Why a named client can no longer send or receive. Final for that client object.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    #[error("client name {name:?} is fenced: another client has connected under it or its hash")]
    Fenced { name: String },
    /// Possible only beyond the fault guarantee, for example after all disks were restored.
    #[error(
        "the cluster reports {reported} accepted sends of client {name:?}, \
         which has had {confirmed} confirmed and has transmitted {transmitted}"
    )]
    Diverged { name: String, reported: u64, confirmed: u64, transmitted: u64 },
    /// Likewise. The next messages would repeat numbers that the client has already received.
    #[error(
        "the cluster reports {reported} acknowledged messages of client {name:?}, \
         which has had {confirmed} confirmed"
    )]
    InboxDiverged { name: String, reported: u64, confirmed: u64 },
    /// Likewise. The cluster has repeated a number with another message.
    #[error(
        "client {name:?} has received message {number} from a history that the cluster does not continue"
    )]
    MessageDiverged { name: String, number: u64 },
    /// Follows the discard of a generation, and fails reads too, also those of an anonymous client.
    #[error(
        "this client has seen shard {shard} in a history that the cluster does not continue; \
         connect again"
    )]
    HistoryDiverged { shard: ShardId },
}
