//! The messages with which shards find and resolve a cycle of waiting actors.

use serde::{Deserialize, Serialize};

use crate::id::ActorId;

/// For the primary of `get_actor`'s shard. Losing one is harmless, since probes are repeated.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum WaitMessage {
    Probe(Probe),
    /// `queue` must grow. Unless `is_certain` is set, the waits might also end by themselves.
    Grow {
        queue: FullQueue,
        is_certain: bool,
    },
}

/// Follows one wait of each actor, until it reaches an actor that can run or repeats a wait.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// The wait that its target must confirm next.
    pub wait: Wait,
    /// The wait after the last power of two of hops, as in Brent's cycle detection.
    pub anchor: Wait,
    pub hop_count: u32,
    /// Selects among several waits of one actor.
    pub seed: u32,
    /// Among the waits for room since `anchor`.
    pub shortest_queue: Option<FullQueue>,
    /// No actor since `anchor` could continue in another way than by the selected wait.
    pub is_certain: bool,
    /// Of the latest wait for room.
    pub last_queue: Option<FullQueue>,
    /// A step actor after `last_queue` has waited for `GROWTH_DELAY`.
    pub is_overdue: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: ActorId,
    pub target: ActorId,
    /// The waiter needs room at the target. Otherwise it needs a vote or a message from it.
    pub is_for_room: bool,
    /// The number of the last message that the waiter has sent to the target, or received from it.
    pub sequence: u64,
}

/// A pair that its recipient has paused or held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FullQueue {
    pub length: u32,
    pub recipient: ActorId,
    pub sender: ActorId,
}

impl WaitMessage {
    pub(crate) fn get_actor(&self) -> ActorId {
        match self {
            Self::Probe(probe) => probe.wait.target,
            Self::Grow { queue, .. } => queue.recipient,
        }
    }
}
