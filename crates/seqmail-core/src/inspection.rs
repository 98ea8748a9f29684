//! Everything that a primary knows about one actor.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::id::ActorId;
use crate::status::ActorFault;
use crate::turn::Timer;

/// The state, timers and counts are committed. The rest describes the primary when it was asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActorInspection {
    pub activity: Activity,
    /// `None` until a turn is recorded.
    pub state: Option<Bytes>,
    /// Received messages whose receipt is not recorded yet.
    pub mailbox_count: u64,
    /// Those of them that are in the inbox journal.
    pub parked_count: u64,
    /// Since the arrival of the oldest of them at this primary.
    pub mailbox_age: Option<Duration>,
    pub timers: Vec<Timer>,
    /// `None` unless it is a step actor.
    pub step: Option<StepInspection>,
    /// Over all pairs, reclaimed ones included.
    pub accepted_total: u64,
    pub handled_total: u64,
    /// The live pairs, sorted by peer.
    pub senders: Vec<InboundPair>,
    /// Each with the sequence number of its last accepted message.
    pub recipients: Vec<(ActorId, u64)>,
    pub faults: Vec<ActorFault>,
    /// Whether it is a client that acknowledges nothing, while its backlog restricts its senders.
    pub is_full_client: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    Idle,
    /// Ready, and waiting for a thread or for its shard's commits.
    Queued,
    /// In a turn, for this long.
    Running(Duration),
    /// A due step or timer waits until its sends have room.
    WaitingForRoom,
    Suspended,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepInspection {
    /// The number of the running or next step.
    pub next_step: u64,
    /// Sorted. Each is also in `ActorInspection::senders`.
    pub voters: Vec<ActorId>,
    /// The voters of which no vote is in the mailbox.
    pub missing_voters: Vec<ActorId>,
    /// Since the last step or change of voters, or since this primary started.
    pub wait_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InboundPair {
    pub sender: ActorId,
    /// The sequence number of the last message with a recorded receipt.
    pub sequence: u64,
    pub mailbox_count: u32,
}
