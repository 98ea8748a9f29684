//! What a replica asks of its node.

use std::time::Duration;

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
    /// `position` has reached both disks, `replication_time` after its seal. Have a witness sync it.
    RequestWitness {
        position: Position,
        replication_time: Duration,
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

impl Transmit {
    /// The reply of a witness that has no copy. It only carries the witness's floors.
    pub fn for_witness_probe(peer: NodeId, epoch: Epoch, nonce: u64) -> Self {
        let (applied, durable, next_fragment, has_every_commit) = Default::default();
        let message = ReplicationMessage::ProbeReply {
            nonce,
            applied,
            durable,
            next_fragment,
            has_every_commit,
        };
        Self { peer, epoch, message, body: Vec::new(), is_background: false }
    }
}
