//! What a replica asks of its node.

use bytes::Bytes;

use super::CommitTimes;
use crate::format::peer::{FragmentHeader, ReplicationMessage};
use crate::id::{Epoch, NodeId, Position};
use crate::image::Update;
use crate::storage::Priority;

/// The node executes these in order, and before the replica's next input.
pub(crate) enum Effect {
    Send(Transmit),
    /// Pass the entry's LSN to `Replica::handle_appended`.
    AppendUpdate {
        update: Update,
        priority: Priority,
    },
    /// Part of a full copy from another replica. Pass the last one's LSN to `handle_appended`.
    AppendCopyFragment {
        header: FragmentHeader,
        body: Bytes,
    },
    /// The remaining fragments of a full copy will not come.
    DiscardCopyFragments,
    /// Ask `witness` to sync `position` as the shard's floor.
    StoreFloor {
        witness: NodeId,
        position: Position,
    },
    /// The commit position has risen.
    Committed(Position),
    /// One for each committed record.
    CommitLatency(CommitTimes),
}

/// A message for another replica of the shard.
pub(crate) struct Transmit {
    pub peer: NodeId,
    pub epoch: Epoch,
    pub message: ReplicationMessage,
    pub body: Vec<Bytes>,
    /// No commit or takeover waits for it.
    pub is_background: bool,
}
