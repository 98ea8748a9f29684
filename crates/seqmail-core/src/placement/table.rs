//! The placement table: membership, the replicas of each shard, and the map from actors to shards.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    CopyCount, Fork, GraphMap, RecoveryState, ReplicaSet, RunState, ShardLookup,
    VersionedRunLimits, Witnesses,
};
use crate::encoding::DecodeError;
use crate::id::{ActorId, CreationId, Epoch, GroupId, Incarnation, NodeId, Position, ShardId};
use crate::metrics::SlowResource;
use crate::types::{NodeHello, TypeFormats, VoterGroups};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// 1 at creation, and one higher with each delta that stays in the generation.
    pub version: u64,
    pub members: BTreeMap<NodeId, Member>,
    /// The nodes that receive controller requests: the Raft voters and their replacements.
    pub controllers: Vec<NodeId>,
    /// Indexed by shard. The length never changes.
    pub assignments: Vec<Assignment>,
    pub shard_map: ShardMap,
    pub run: RunState,
    pub limits: VersionedRunLimits,
    pub recovery: RecoveryState,
    pub creation_id: CreationId,
    /// Of every type that a node has run. Those of a type never change. Empty in the table of an
    /// earlier release, until every shard has restarted under this one.
    pub voter_groups: VoterGroups,
    /// The size of every shard's `complete`. It never changes.
    pub copy_count: CopyCount,
    /// Those of the restored checkpoint that the restoring program lacked. They never change.
    pub inherited_formats: TypeFormats,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    pub machine: String,
    pub rack: Option<String>,
    pub incarnation: Incarnation,
    pub is_up: bool,
    pub is_draining: bool,
    /// The node is down and its disk is gone: an operator said so, or another disk has replaced it.
    pub is_lost: bool,
    /// The table version that last admitted the node. Older reports about it are void.
    pub join_version: u64,
    /// The `sequence` of the last `SetDraining` request that the controller has decided.
    pub drain_sequence: u64,
    /// Present while the node is slow, or on probation after that.
    pub relief: Option<Relief>,
}

/// A slow node runs its own shards that have no substitute, and gets no other role that a faster node can take.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relief {
    pub resource: SlowResource,
    /// The time of a round with this node, as a percentage of that without, when it was relieved.
    pub slowdown_percent: u32,
}

/// The replicas of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// Raised whenever the primary or a backup changes or restarts.
    pub epoch: Epoch,
    /// The epoch in which the primary started. Lanes are bound to it.
    pub primary_epoch: Epoch,
    /// One of `complete`, unless `has_incoming_primary`. `None` while none of them is up.
    pub primary: Option<NodeId>,
    pub backup: Option<NodeId>,
    /// Only with three copies. The order of the two backups means nothing.
    pub second_backup: Option<NodeId>,
    pub standby: Option<NodeId>,
    /// Whether the standby holds a recent copy.
    pub is_standby_ready: bool,
    /// The disks that each hold everything that the shard has committed.
    pub complete: ReplicaSet,
    /// The epoch in which `complete` was recorded. No later epoch has released anything.
    pub complete_epoch: Epoch,
    /// A position known to be committed. A replica that is behind it is stale.
    pub floor: Position,
    /// Nothing depends on a commit beyond it, so a restarted replica that has it needs no peer. It is
    /// known before the first pair is recorded, and from a confirmation until the next pair is.
    pub confirmed_position: Option<Position>,
    /// No replica that is up is known to hold everything committed.
    pub is_halted: bool,
    /// The primary while every node is up and equally fast.
    pub home: NodeId,
    /// The primary while the home is too slow for this shard.
    pub substitute: Option<NodeId>,
    pub witnesses: Witnesses,
    /// The end of the primary's copy, while that has restarted and waits to be confirmed.
    pub unconfirmed_position: Option<Position>,
    /// Oldest first. None is ever removed, because a disk of any age may return.
    pub forks: Vec<Fork>,
    /// Format version 4 may have removed forks ahead of `forks`.
    pub has_dropped_forks: bool,
    pub mobility: Mobility,
}

/// How a planned move may replace a shard's primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mobility {
    /// By a backup, which has been filled as the standby.
    Stepwise,
    /// Not at all, since a state may have events that only the primary reproduces.
    Pinned,
    /// By any node, since the shard is small and has no state with events.
    Portable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardHealth {
    /// Commits, and has a ready standby if the cluster has a machine for one.
    Redundant,
    /// Commits while a standby is being filled, or a witness is replaced.
    Repairing,
    /// Waits for a takeover, or for a machine for each copy.
    Recovering,
    /// No reachable replica is known to have all committed data. Resumes if such a replica returns.
    Stopped,
}

/// Maps actors to shards. An actor's shard never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardMap {
    pub shard_count: u16,
    /// For each graph-placed group, the shards of keys `0..len`. Other keys are hashed.
    pub graphs: BTreeMap<GroupId, GraphMap>,
}

/// The change from one table version to the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableDelta {
    pub base_version: u64,
    /// The next version is then the `fork_version` of `recovery`.
    pub is_new_generation: bool,
    /// `None` removes the member.
    pub members: Vec<(NodeId, Option<Member>)>,
    pub controllers: Option<Vec<NodeId>>,
    pub assignments: Vec<(ShardId, Assignment)>,
    /// These entries of `assignments` have only their new forks, which follow the existing ones.
    pub shards_with_omitted_forks: BTreeSet<ShardId>,
    /// The floor and the witnesses of each shard in which nothing else changes. A failure causes many.
    pub witnesses: Vec<(ShardId, Position, Witnesses)>,
    pub graphs: Vec<(GroupId, GraphMap)>,
    pub run: Option<RunState>,
    pub limits: Option<VersionedRunLimits>,
    pub recovery: Option<RecoveryState>,
    pub voter_groups: Option<VoterGroups>,
}

impl Table {
    pub fn get_assignment(&self, shard: ShardId) -> Option<&Assignment> {
        self.assignments.get(shard.to_index())
    }

    pub fn iter_assignments(&self) -> impl Iterator<Item = (ShardId, &Assignment)> {
        self.assignments.iter().enumerate().map(|(index, entry)| (ShardId(index as u16), entry))
    }

    pub fn is_up(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_some_and(|member| member.is_up)
    }

    /// Whether the node is up and may be given replicas.
    pub fn is_eligible(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_some_and(|member| member.is_up && !member.is_draining)
    }

    /// Like [`Assignment::get_health`], for reports. A move can make a node the standby beside a replica
    /// of its machine, and the shard then lacks the third machine's copy.
    pub fn get_shard_health(&self, assignment: &Assignment) -> ShardHealth {
        let get_machine = |node_id| self.members.get(&node_id).map(|member| &member.machine);
        let shares_machine = |standby| {
            assignment.complete.into_iter().any(|id| get_machine(id) == get_machine(standby))
        };
        match assignment.get_health() {
            ShardHealth::Redundant
                if assignment.witnesses.has_current()
                    && assignment.standby.is_some_and(shares_machine) =>
            {
                ShardHealth::Repairing
            }
            ShardHealth::Redundant if assignment.is_pinned() && self.run.is_running() => {
                ShardHealth::Repairing
            }
            health => health,
        }
    }

    /// Counts the machines that have an eligible node other than `node_id`.
    pub fn count_machines_without(&self, node_id: NodeId) -> usize {
        let others = self
            .members
            .iter()
            .filter(|(other, _)| **other != node_id && self.is_eligible(**other));
        others.map(|(_, member)| &member.machine).collect::<BTreeSet<_>>().len()
    }

    /// Whether the node may give or take a shard for load, which it does one shard at a time.
    /// The load of a substitute, and of the home that has one, is decided by speed.
    pub(crate) fn can_start_load_move(&self, node_id: NodeId) -> bool {
        let is_usable = |id| self.is_eligible(id) && self.members[&id].relief.is_none();
        let is_moving = |entry: &Assignment| {
            (entry.home == node_id) != (entry.primary == Some(node_id))
                && (is_usable(entry.home) || entry.substitute.is_some())
        };
        is_usable(node_id) && !self.assignments.iter().any(is_moving)
    }

    /// Whether a complete replica of each shard has been admitted after table `version`.
    pub fn has_every_shard_restarted(&self, version: u64) -> bool {
        let has_restarted =
            |node_id| self.members.get(node_id).is_some_and(|member| member.join_version > version);
        self.assignments.iter().all(|entry| entry.complete.iter().any(has_restarted))
    }

    /// Checks the references that the rest of the code indexes by.
    pub fn validate(&self) -> Result<(), DecodeError> {
        let shard_count = self.shard_map.shard_count;
        let is_valid = self.version > 0
            && shard_count > 0
            && is_valid_controller_list(&self.controllers)
            && self.assignments.len() == usize::from(shard_count)
            && self.assignments.iter().all(|entry| entry.get_copy_count() == self.copy_count)
            && self.shard_map.graphs.values().all(|graph| self.shard_map.is_valid_graph(graph));
        if is_valid { Ok(()) } else { Err(DecodeError("inconsistent placement table")) }
    }

    /// Applies `delta` if it follows this version and refers to existing shards.
    pub fn apply_delta(&mut self, delta: &TableDelta) -> bool {
        let version = match delta.recovery.as_ref().filter(|_| delta.is_new_generation) {
            Some(recovery) => recovery.fork_version,
            None => self.version.saturating_add(1),
        };
        if delta.base_version != self.version
            || !(self.version.saturating_add(1)..=u64::MAX / 2).contains(&version)
            || delta.controllers.as_deref().is_some_and(|list| !is_valid_controller_list(list))
            || delta.assignments.iter().any(|(shard, _)| self.get_assignment(*shard).is_none())
            || delta.assignments.iter().any(|(_, entry)| entry.get_copy_count() != self.copy_count)
            || delta.witnesses.iter().any(|(shard, ..)| self.get_assignment(*shard).is_none())
            || !delta.graphs.iter().all(|(_, graph)| self.shard_map.is_valid_graph(graph))
        {
            return false;
        }
        self.version = version;
        for (node_id, member) in &delta.members {
            match member {
                Some(member) => self.members.insert(*node_id, member.clone()),
                None => self.members.remove(node_id),
            };
        }
        if let Some(controllers) = &delta.controllers {
            self.controllers.clone_from(controllers);
        }
        for (shard, assignment) in &delta.assignments {
            let entry = &mut self.assignments[shard.to_index()];
            let previous = std::mem::replace(entry, assignment.clone());
            if delta.shards_with_omitted_forks.contains(shard) {
                entry.forks.splice(..0, previous.forks);
            }
        }
        for (shard, floor, witnesses) in &delta.witnesses {
            let assignment = &mut self.assignments[shard.to_index()];
            (assignment.floor, assignment.witnesses) = (*floor, witnesses.clone());
        }
        self.shard_map.graphs.extend(delta.graphs.iter().cloned());
        self.run = delta.run.unwrap_or(self.run);
        if let Some(limits) = &delta.limits {
            self.limits.clone_from(limits);
        }
        if let Some(recovery) = &delta.recovery {
            self.recovery.clone_from(recovery);
        }
        if let Some(voter_groups) = &delta.voter_groups {
            self.voter_groups.clone_from(voter_groups);
        }
        true
    }

    /// Returns the delta that turns `self` into `next`, or `None` if they are equal.
    pub(crate) fn compute_delta(&self, next: &Table) -> Option<TableDelta> {
        let removed = self.members.keys().filter(|node_id| !next.members.contains_key(node_id));
        let changed = next.members.iter().filter(|(id, new)| self.members.get(id) != Some(new));
        let (mut assignments, mut witnesses) = (Vec::new(), Vec::new());
        let mut shards_with_omitted_forks = BTreeSet::new();
        for ((shard, new), old) in next.iter_assignments().zip(&self.assignments) {
            if new == old {
                continue;
            }
            let (floor, new_witnesses) = (new.floor, new.witnesses.clone());
            match (Assignment { floor, witnesses: new_witnesses, ..old.clone() }) {
                patched if patched == *new => witnesses.push((shard, floor, patched.witnesses)),
                _ => {
                    let mut assignment = new.clone();
                    if !old.forks.is_empty() && new.forks.starts_with(&old.forks) {
                        assignment.forks = new.forks[old.forks.len()..].to_vec();
                        shards_with_omitted_forks.insert(shard);
                    }
                    assignments.push((shard, assignment));
                }
            }
        }
        let delta = TableDelta {
            base_version: self.version,
            is_new_generation: next.get_generation() > self.get_generation(),
            members: (removed.map(|node_id| (*node_id, None)))
                .chain(changed.map(|(node_id, member)| (*node_id, Some(member.clone()))))
                .collect(),
            controllers: (self.controllers != next.controllers).then(|| next.controllers.clone()),
            assignments,
            shards_with_omitted_forks,
            witnesses,
            graphs: (next.shard_map.graphs.iter())
                .filter(|(group, _)| !self.shard_map.graphs.contains_key(group))
                .map(|(group, graph)| (*group, graph.clone()))
                .collect(),
            run: (self.run != next.run).then_some(next.run),
            limits: (self.limits != next.limits).then(|| next.limits.clone()),
            recovery: (self.recovery != next.recovery).then(|| next.recovery.clone()),
            voter_groups: (self.voter_groups != next.voter_groups)
                .then(|| next.voter_groups.clone()),
        };
        (delta != TableDelta { base_version: self.version, ..Default::default() }).then_some(delta)
    }
}

impl Member {
    /// Whether a copy of the data directory has been admitted since the process of `hello`
    /// was. That process lacks the copy's votes and commits, yet counts as having kept running.
    pub(crate) fn supersedes(&self, hello: &NodeHello, last_join_version: u64) -> bool {
        self.incarnation != hello.incarnation && (1..self.join_version).contains(&last_join_version)
    }
}

impl Assignment {
    /// Whether the current replicas are recorded as complete, and so may release its commits.
    pub fn is_active(&self) -> bool {
        self.complete_epoch == self.epoch
    }

    pub fn is_pinned(&self) -> bool {
        self.mobility == Mobility::Pinned
    }

    pub fn is_portable(&self) -> bool {
        self.mobility == Mobility::Portable
    }

    /// Whether the current epoch is the first after the recorded one.
    pub fn is_next_epoch(&self) -> bool {
        self.epoch.0 == self.complete_epoch.0 + 1
    }

    /// Whether a move has named a primary that is not complete, and so must fetch its copy.
    pub fn has_incoming_primary(&self) -> bool {
        self.primary.is_some_and(|primary| !self.complete.contains(&primary))
    }

    /// Returns the primary while every node is up.
    pub fn get_planned_primary(&self) -> NodeId {
        self.substitute.unwrap_or(self.home)
    }

    /// Returns the replicas of the current epoch, or `None` while it lacks one.
    pub fn get_current_replicas(&self) -> Option<ReplicaSet> {
        ReplicaSet::new(self.get_copy_count(), [self.primary, self.backup, self.second_backup])
    }

    pub fn get_copy_count(&self) -> CopyCount {
        self.complete.get_copy_count()
    }

    pub fn iter_backups(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.backup.into_iter().chain(self.second_backup)
    }

    /// Iterates over the primary and the backups, for which each commit waits.
    pub fn iter_synchronous_replicas(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.primary.into_iter().chain(self.iter_backups())
    }

    /// Returns the primary, the backup, the second backup and the standby.
    pub fn list_roles(&self) -> [Option<NodeId>; 4] {
        [self.primary, self.backup, self.second_backup, self.standby]
    }

    pub(crate) fn set_backups(&mut self, backups: &[NodeId]) {
        [self.backup, self.second_backup] = [0, 1].map(|index| backups.get(index).copied());
    }

    pub fn is_confirmed(&self, position: Position) -> bool {
        self.confirmed_position.is_some_and(|confirmed| position >= confirmed)
    }

    /// Returns the primary once it takes lanes. That includes a first takeover that
    /// needs no confirmation, since it is about to be recorded.
    pub fn get_receiving_primary(&self) -> Option<NodeId> {
        let is_prompt =
            self.is_next_epoch() && !self.is_halted && self.unconfirmed_position.is_none();
        if is_prompt { self.primary } else { self.get_serving_primary() }
    }

    /// Returns the primary once it has finished its takeover and serves clients.
    pub fn get_serving_primary(&self) -> Option<NodeId> {
        self.primary.filter(|_| self.complete_epoch >= self.primary_epoch)
    }

    /// Iterates over the nodes that must keep their copy. A node can appear twice.
    pub fn iter_replicas(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.list_roles().into_iter().flatten().chain(self.complete)
    }

    pub fn get_health(&self) -> ShardHealth {
        if self.primary.is_none() || self.is_halted {
            ShardHealth::Stopped
        } else if !self.is_active() {
            ShardHealth::Recovering
        } else if (self.standby.is_some() && !self.is_standby_ready)
            || self.witnesses.change_version.is_some()
        {
            ShardHealth::Repairing
        } else {
            ShardHealth::Redundant
        }
    }
}

impl ShardMap {
    #[inline]
    pub fn get_shard(&self, actor: ActorId) -> ShardId {
        ShardLookup::new(self, actor.group).get_shard(actor)
    }

    pub(crate) fn is_valid_graph(&self, graph: &GraphMap) -> bool {
        graph.get_max_shard().is_none_or(|shard| shard.0 < self.shard_count)
    }
}

/// Raft needs a voter, and takes the id 0 for none.
fn is_valid_controller_list(controllers: &[NodeId]) -> bool {
    !controllers.is_empty() && !controllers.contains(&NodeId(0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::build_genesis_table;

    #[test]
    fn controllers_that_raft_cannot_run_are_rejected() {
        let hellos = [1, 2].map(|id| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("node{id}:1"),
            machine: id.to_string(),
            rack: None,
            table_version: 0,
        });
        let mut table = build_genesis_table(&hellos).unwrap();
        table.validate().unwrap();
        for controllers in [vec![], vec![NodeId(0), NodeId(1)]] {
            let invalid = Table { controllers, ..table.clone() };
            assert!(invalid.validate().is_err());
            let delta = table.compute_delta(&invalid).unwrap();
            assert!(!table.apply_delta(&delta));
        }
    }

    #[test]
    fn standby_on_the_machine_of_a_replica_is_no_redundancy() {
        let hellos = [(1, "a"), (2, "a"), (3, "b"), (4, "c")].map(|(id, machine)| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("node{id}:1"),
            machine: machine.to_owned(),
            rack: None,
            table_version: 0,
        });
        let table = build_genesis_table(&hellos).unwrap();
        for (standby, expected) in [(2, ShardHealth::Repairing), (4, ShardHealth::Redundant)] {
            let assignment = Assignment {
                primary: Some(NodeId(1)),
                backup: Some(NodeId(3)),
                complete: [1, 3].map(NodeId).into(),
                complete_epoch: table.assignments[0].epoch,
                standby: Some(NodeId(standby)),
                is_standby_ready: true,
                witnesses: Witnesses::new([Some(NodeId(4)), None]),
                ..table.assignments[0].clone()
            };
            assert_eq!(table.get_shard_health(&assignment), expected);
        }
    }
}
