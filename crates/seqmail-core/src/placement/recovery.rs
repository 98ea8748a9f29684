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
/// The index of a generation's fork is beyond every record. It is this one while the history is idle.
const IDLE_FORK_INDEX: u64 = u64::MAX - 1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecoveryState {
    /// Names the current request for floor reports. Reports for an earlier one are void.
    pub query_version: u64,
    /// The table version that last added a [`Fork`]. A node is admitted only once it has checked
    /// its data against that version.
    pub fork_version: u64,
    /// The nodes that returned with records beyond a fork. See [`Table::is_excluded`].
    pub diverged_nodes: BTreeMap<NodeId, Divergence>,
    /// The lost voters without which the current generation began.
    pub excluded_voters: Vec<NodeId>,
}

/// A shard continued without a node that may have had more of its history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    /// The end of the restarted replica's copy, or of the last epoch with commits before a new generation.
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

pub fn get_generation(version: u64) -> u64 {
    version >> GENERATION_SHIFT
}

pub(crate) fn get_first_version(generation: u64) -> u64 {
    generation << GENERATION_SHIFT
}

impl Fork {
    /// Returns the fork of a generation that starts in `epoch`. Only another history can have a commit
    /// of a later epoch than `floor`.
    pub(crate) fn for_generation(floor: Position, epoch: Epoch) -> Self {
        Self { position: Position { index: IDLE_FORK_INDEX, ..floor }, epoch, declared_peer: None }
    }

    /// Whether it starts a generation, and no send has been confirmed to a client since.
    fn is_idle(&self) -> bool {
        self.position.index == IDLE_FORK_INDEX
    }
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
    /// Rises by a random amount after a commit that relied on a lost voter.
    pub fn get_generation(&self) -> u64 {
        get_generation(self.version)
    }

    /// Returns the number of changes since table `version`, or since the generation began.
    pub fn count_changes_since(&self, version: u64) -> u64 {
        self.version - version.max(get_first_version(self.get_generation()))
    }

    /// Whether a node keeps this table although `other` is of a later generation: `other` has branched
    /// off before some commits of this history, and has none of its own. If both have commits, as
    /// after any takeover, only this one may have confirmed sends that the other lacks.
    pub fn is_ahead_of(&self, other: &Table) -> bool {
        other.get_generation() > self.get_generation()
            && other.lacks_commits_of(self)
            && (!self.lacks_commits_of(other)
                || (other.lacks_sends_of(self)
                    && !self.lacks_sends_of(other)
                    && !self.has_replica_in(other)))
    }

    /// Whether a complete replica may hold a copy of the history of `other`. A takeover would prefer
    /// that copy for its later epoch, and overwrite this history.
    fn has_replica_in(&self, other: &Table) -> bool {
        self.assignments
            .iter()
            .flat_map(|entry| entry.complete)
            .any(|node_id| !other.is_lost(node_id))
    }

    /// Whether no send has been confirmed to a client since the generation began. None may be,
    /// until [`Table::end_idleness`] has committed.
    pub fn is_idle(&self) -> bool {
        self.assignments.iter().any(|entry| entry.forks.iter().any(Fork::is_idle))
    }

    pub(crate) fn end_idleness(&mut self) {
        let forks = self.assignments.iter_mut().flat_map(|entry| &mut entry.forks);
        forks.filter(|fork| fork.is_idle()).for_each(|fork| fork.position.index = u64::MAX);
    }

    /// Iterates over the floors of `other` that this table's history lacks.
    pub(crate) fn iter_lacking_floors(&self, other: &Table) -> impl Iterator<Item = LostRecords> {
        let assignments = self.iter_assignments().zip(&other.assignments);
        assignments
            .filter(|((_, own), other)| own.lacks_position(other.floor))
            .map(|((shard, _), other)| LostRecords { shard, end: other.floor, is_committed: true })
    }

    /// Whether `other` may have confirmed a send in an epoch that this table's history has not.
    fn lacks_sends_of(&self, other: &Table) -> bool {
        self.assignments.iter().zip(&other.assignments).any(|(own, other)| {
            let idle_fork = other.forks.iter().find(|fork| fork.is_idle());
            let epoch = idle_fork.map_or(other.floor.epoch, |fork| fork.position.epoch);
            own.lacks_position(Position { epoch, index: 0 })
        })
    }

    /// Whether `other` has recorded a pair of replicas or a graph that this table's history has not.
    pub(crate) fn lacks_commits_of(&self, other: &Table) -> bool {
        // No actor has used a graph while no shard commits.
        let is_committing = other.assignments.iter().any(Assignment::is_active);
        let mut graphs = other.shard_map.graphs.iter().filter(|_| is_committing);
        self.iter_lacking_floors(other).next().is_some()
            || graphs.any(|(group, graph)| self.shard_map.graphs.get(group) != Some(graph))
    }

    /// Whether the node stays out, and sets its journal aside at its next start. It knows of a commit
    /// beyond a fork, and no shard has its copy as a complete replica.
    pub fn is_excluded(&self, node_id: NodeId) -> bool {
        let divergence = self.recovery.diverged_nodes.get(&node_id);
        divergence.is_some_and(Divergence::has_lost_commit)
            && !self.is_up(node_id)
            && !self.assignments.iter().any(|entry| entry.complete.contains(&node_id))
    }

    /// Whether a shard cannot commit without the node's copy.
    pub(crate) fn is_copy_needed(&self, node_id: NodeId) -> bool {
        self.assignments.iter().any(|entry| {
            let is_stopped = entry.primary.is_none() || entry.backup.is_none() || entry.is_halted;
            is_stopped && entry.complete.contains(&node_id)
        })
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

    fn lacks_position(&self, position: Position) -> bool {
        position.epoch > self.epoch || self.find_excluding_fork(position).is_some()
    }

    /// Returns the fork that left `position` out of the shard's history.
    pub fn find_excluding_fork(&self, position: Position) -> Option<&Fork> {
        self.forks.iter().find(|fork| position > fork.position && position.epoch < fork.epoch)
    }
}
