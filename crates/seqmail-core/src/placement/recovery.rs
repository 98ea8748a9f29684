//! What the table records about shards that continue without one of their complete replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Assignment, Table};
use crate::id::{Epoch, NodeId, Position, ShardId};

/// The bits of a table version above these are its *generation*.
const GENERATION_SHIFT: u32 = 32;
/// Older forks of a shard are forgotten. Each takes a restart of one replica without the other.
const MAX_FORK_COUNT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecoveryState {
    /// Names the current request for floor reports. Reports for an earlier one are void.
    pub query_version: u64,
    /// The table version that last added a [`Fork`]. A node is admitted only once it has checked
    /// its data against that version.
    pub fork_version: u64,
    /// The nodes that returned with records beyond a fork. They are never admitted again.
    pub diverged_nodes: BTreeMap<NodeId, Divergence>,
    /// The lost voters without which the current generation began. Their Raft logs may conflict.
    pub excluded_voters: Vec<NodeId>,
}

/// A shard continued without a node that may have had more of its history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    /// The end of the restarted replica's copy, or of the last epoch before a new generation.
    pub position: Position,
    /// The first epoch of the continued history.
    pub epoch: Epoch,
    /// The other replica, if the evidence was incomplete and it had been declared lost instead.
    pub declared_peer: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    pub machine: String,
    pub records: Vec<LostRecords>,
}

/// Records of one shard that its current history lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRecords {
    pub shard: ShardId,
    pub end: Position,
    /// If false, they may also be records that never committed.
    pub is_committed: bool,
}

impl Divergence {
    pub fn has_lost_commit(&self) -> bool {
        self.records.iter().any(|records| records.is_committed)
    }
}

impl fmt::Display for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.has_lost_commit() { "commits" } else { "possibly committed records" };
        write!(formatter, "machine {} has {kind} that the run's history lacks:", self.machine)?;
        for (index, LostRecords { shard, end, .. }) in self.records.iter().enumerate() {
            let separator = if index == 0 { "" } else { "," };
            write!(formatter, "{separator} shard {shard} up to record {}", end.index)?;
        }
        Ok(())
    }
}

impl Table {
    /// Rises after an election that relied on a declared loss.
    pub fn get_generation(&self) -> u64 {
        self.version >> GENERATION_SHIFT
    }

    /// Returns the number of changes since table `version`, or since the generation began.
    pub fn count_changes_since(&self, version: u64) -> u64 {
        self.version - version.max(self.get_generation() << GENERATION_SHIFT)
    }

    pub(crate) fn get_next_generation_version(&self) -> u64 {
        (self.get_generation() + 1) << GENERATION_SHIFT
    }

    /// Whether a restarted replica waits for the floors of all nodes.
    pub fn has_unconfirmed_replica(&self) -> bool {
        self.assignments.iter().any(|assignment| assignment.unconfirmed_position.is_some())
    }

    pub fn is_lost(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_none_or(|member| member.is_lost)
    }

    /// Returns the nodes that stopped shards wait for: each must return or be declared lost.
    pub fn list_awaited_nodes(&self) -> BTreeSet<NodeId> {
        let is_stopped = |entry: &&Assignment| entry.primary.is_none() || entry.is_halted;
        let replicas = self.assignments.iter().filter(is_stopped).flat_map(|entry| entry.complete);
        replicas.filter(|node_id| !self.is_up(*node_id) && !self.is_lost(*node_id)).collect()
    }
}

impl Assignment {
    pub(crate) fn add_fork(&mut self, fork: Fork) {
        if self.forks.len() == MAX_FORK_COUNT {
            self.forks.remove(0);
        }
        self.forks.push(fork);
    }

    /// Returns the fork that left `position` out of the shard's history.
    pub fn find_excluding_fork(&self, position: Position) -> Option<&Fork> {
        self.forks.iter().find(|fork| position > fork.position && position.epoch < fork.epoch)
    }
}
