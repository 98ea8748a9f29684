//! The event history: what has failed, when, where, and what it cost.
//!
//! Each node records what it observes in its data directory, and a reader merges the nodes' records.
//! The protocol never reads them. `journal/design/health.md` explains the design.

mod episodes;
mod history;
mod log;
mod recorder;
mod sampler;
mod table_changes;
#[cfg(test)]
mod tests;

use std::time::{Duration, SystemTime};

use seqmail_core::placement::Divergence;
use serde::{Deserialize, Serialize};

pub use self::history::EventHistory;
pub(crate) use self::log::{EventCursor, EventUpdate};
pub(crate) use self::recorder::{Recorder, TableFeed};
use crate::metrics::{Delay, SlowResource};
use crate::{ActorFault, NodeId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// When it began, by the clock of the node that observed it.
    pub time: SystemTime,
    /// `None` if it concerns the whole cluster, or a shard without a primary.
    pub location: Option<Location>,
    pub kind: EventKind,
    /// Whether a node still observes it, so that its durations will grow.
    pub is_ongoing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location {
    pub machine: String,
    pub address: String,
}

/// It is stored as JSON, so a new variant or optional field leaves old files readable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Member(MemberEvent),
    /// The run was stopped after a final checkpoint, or continued.
    RunPhase {
        generation: u64,
        is_running: bool,
    },
    /// A period in which the run was behind or stalled, with its delay of the highest rank.
    Delay {
        worst: Delay,
        /// When `worst` was sampled. `None` in a file before version 4.
        sampled_at: Option<SystemTime>,
        duration: Duration,
        /// `None` in a file of version 1.
        observer: Option<Membership>,
    },
    /// `node_fault_count` is the most faults that the node had meanwhile, of which it records a few.
    Fault {
        fault: ActorFault,
        duration: Duration,
        node_fault_count: u64,
    },
    Disk {
        node_id: NodeId,
        change: DiskChange,
    },
    /// A period in which `node` did not answer a partner, and was not evicted.
    Unreachable {
        node: Membership,
        duration: Duration,
        observer: Membership,
    },
    /// The node has given up its roles for being slow, or has begun to get them back.
    Relief {
        node_id: NodeId,
        /// The first table that showed the change to the observer.
        table_version: u64,
        is_relieved: bool,
        /// `None` unless the table names it.
        resource: Option<SlowResource>,
    },
}

/// A node, from one admission until its eviction or restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Membership {
    pub node_id: NodeId,
    pub join_version: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskChange {
    /// An operator or a launcher said that it is gone for good.
    DeclaredLost { join_version: u64 },
    /// That run of the node started on a disk that had lost synced writes.
    LostWrites { incarnation: u64 },
    /// It returned with records that the run's history lacks.
    Diverged(Divergence),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberEvent {
    pub change: MemberChange,
    pub node_id: NodeId,
    /// Of the admission that the change began or ended.
    pub join_version: u64,
    /// The first table that showed the change to the observer.
    pub table_version: u64,
    /// After a restart, the time since the node was last a running member.
    pub downtime: Option<Duration>,
    /// Before an eviction, the time since the node last answered one that shared a shard with it.
    pub silence: Option<Duration>,
    /// `None` if the change interrupted no replica, or no controller member's record was read.
    pub recovery: Option<Recovery>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberChange {
    /// The controller evicted the node.
    Failed,
    /// The node stopped after it was drained.
    Removed,
    Added,
    /// The node has an empty disk, and the address of an earlier one.
    Replaced,
    Restarted,
    /// The same process was readmitted, after a partition or a pause.
    Reconnected,
}

/// The durations start at the table change, and are `None` until their end is observed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The shards whose primary or backup the node was.
    pub shard_count: u64,
    /// Until all of them committed again.
    pub outage: Option<Duration>,
    /// Until each shard with a replica on the node had a standby again. It stays `None` if too few
    /// machines remain for that.
    pub repair_time: Option<Duration>,
}

impl MemberChange {
    pub fn is_departure(self) -> bool {
        matches!(self, Self::Failed | Self::Removed)
    }
}

impl From<&crate::Member> for Location {
    fn from(member: &crate::Member) -> Self {
        Self { machine: member.machine.clone(), address: member.address.clone() }
    }
}
