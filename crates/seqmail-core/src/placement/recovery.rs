//! What the table records about shards that continue without one of their complete replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Assignment, Table};
use crate::id::{Epoch, NodeId, Position, ShardId};

/// The bits of a table version above these are its *generation*.
const GENERATION_SHIFT: u32 = 32;
/// The bits of an epoch above these are its generation, which has room for more epochs than a shard
/// can have in it.
pub(crate) const EPOCH_SHIFT: u32 = 20;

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
    /// The generations that have commits that this one lacks, and lack some of its own. While there
    /// is one, no send is accepted and no turn runs.
    pub conflicting_generations: BTreeSet<u64>,
    /// The generations whose commits beyond this history an operator has given up.
    pub discarded_generations: BTreeSet<u64>,
}

/// A shard continued without a node that may have had more of its history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    /// The end of the restarted replica's copy, or of the last epoch with commits before a new generation.
    pub position: Position,
    /// The first epoch of the continued history.
    pub epoch: Epoch,
    /// The absent replicas, if the evidence was incomplete and they had been declared lost instead.
    pub declared_peers: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    pub machine: String,
    pub records: Vec<LostRecords>,
    /// The node's generation, if it has rejected this history.
    #[serde(default)]
    pub generation: Option<u64>,
    /// An operator has discarded `generation`.
    #[serde(default)]
    pub is_discarded: bool,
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
        Self { position: Position { index: u64::MAX, ..floor }, epoch, declared_peers: Vec::new() }
    }
}

impl Divergence {
    pub fn has_lost_commit(&self) -> bool {
        self.records.iter().any(|records| records.is_committed)
    }

    /// Whether the history lacks a commit that no operator has discarded.
    pub fn is_failure(&self) -> bool {
        self.has_lost_commit() && !self.is_discarded
    }
}

impl fmt::Display for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.has_lost_commit() { "commits" } else { "possibly committed records" };
        let prefix = if self.is_discarded { "discarded " } else { "" };
        write!(
            formatter,
            "machine {} has {prefix}{kind} that the run's history lacks:",
            self.machine
        )?;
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

    /// Whether the node stays out, and sets its journal aside at its next start. Any of its copies may
    /// depend on a commit that this history lacks.
    pub fn is_excluded(&self, node_id: NodeId) -> bool {
        let Some(divergence) = self.recovery.diverged_nodes.get(&node_id) else { return false };
        // A stored table can report a loss of a node that was then admitted, and has current copies.
        let is_unused = || {
            !self.is_up(node_id)
                && self.assignments.iter().all(|it| !it.complete.contains(&node_id))
        };
        match divergence.generation {
            Some(_) => divergence.is_discarded,
            None => divergence.has_lost_commit() && is_unused(),
        }
    }

    /// Whether the node has rejected this history. No shard uses its journal again.
    pub(crate) fn has_rejected_history(&self, node_id: NodeId) -> bool {
        self.recovery.diverged_nodes.get(&node_id).is_some_and(|entry| entry.generation.is_some())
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
        let stopped = self.assignments.iter().filter(is_stopped);
        let unconfirmed = stopped.clone().filter(|entry| entry.unconfirmed_position.is_some());
        let witnesses = unconfirmed.flat_map(|entry| entry.witnesses.iter_all());
        let node_ids = stopped.flat_map(|entry| entry.complete).chain(witnesses);
        node_ids.filter(|node_id| !self.is_up(*node_id) && !self.is_lost(*node_id)).collect()
    }
}

impl Assignment {
    /// Whether a fork that `earlier` has not seen may have been dropped. A disk with that assignment
    /// then cannot be shown to have no commit that this history lacks.
    pub(super) fn may_have_dropped_fork_since(&self, earlier: &Assignment) -> bool {
        self.has_dropped_forks
            && self.complete_epoch != earlier.complete_epoch
            && self
                .forks
                .first()
                .is_none_or(|first| earlier.forks.iter().all(|it| it.epoch != first.epoch))
    }

    /// Whether `position` is of a generation that this history has not passed through.
    pub(super) fn is_from_other_history(&self, position: Position) -> bool {
        let generation = position.epoch.0 >> EPOCH_SHIFT;
        let is_known = |epoch: Epoch| epoch.0 >> EPOCH_SHIFT == generation;
        generation > 0
            && self.find_excluding_fork(position).is_some()
            && !self.forks.iter().any(|fork| is_known(fork.epoch) || is_known(fork.position.epoch))
    }

    pub(super) fn lacks_position(&self, position: Position) -> bool {
        position.epoch > self.epoch || self.find_excluding_fork(position).is_some()
    }

    /// Returns the fork that left `position` out of the shard's history.
    pub fn find_excluding_fork(&self, position: Position) -> Option<&Fork> {
        self.forks.iter().find(|fork| position > fork.position && position.epoch < fork.epoch)
    }
}
