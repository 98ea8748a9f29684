//! Decides whether a node may replace its table with one of a higher version.

use std::collections::BTreeMap;

use super::{Assignment, LostRecords, Table};
use crate::id::{NodeId, Position, ShardId};

/// What a node has beyond its table.
pub struct DiskPositions {
    pub node_id: NodeId,
    /// Positions that are known to have committed.
    pub floors: Vec<(ShardId, Position)>,
    /// The ends of the node's copies.
    pub copies: Vec<(ShardId, Position)>,
}

#[derive(Debug, PartialEq)]
pub enum Comparison {
    /// The table has every commit that the node knows of, or an operator has discarded the rest.
    Adopt,
    /// The table lacks commits, and has none of its own.
    Supersede,
    /// Each history has commits that the other lacks. These are the node's.
    Conflict(Vec<LostRecords>),
}

impl Table {
    /// `other` has a higher version.
    pub fn compare_with(&self, other: &Table, disk: &DiskPositions) -> Comparison {
        let generation = self.get_generation();
        let records = self.list_commits_missing_from(other, disk);
        let divergence = other.recovery.diverged_nodes.get(&disk.node_id);
        let is_discarded = !other.is_up(disk.node_id)
            && divergence.is_some_and(|it| it.is_discarded && it.generation == Some(generation));
        if is_discarded || (records.is_empty() && !other.lacks_graph_of(self)) {
            Comparison::Adopt
        } else if other.get_generation() == generation
            || other.recovery.conflicting_generations.contains(&generation)
            || other.recovery.discarded_generations.contains(&generation)
            || self.lacks_commits_of(other)
        {
            Comparison::Conflict(records)
        } else {
            Comparison::Supersede
        }
    }

    fn list_commits_missing_from(&self, other: &Table, disk: &DiskPositions) -> Vec<LostRecords> {
        let get_assignments = |shard| self.get_assignment(shard).zip(other.get_assignment(shard));
        let table_floors = self.iter_assignments().zip(&other.assignments);
        let table_floors = table_floors
            .filter(|((_, own), other)| {
                other.lacks_position(own.floor) || other.may_have_dropped_fork_since(own)
            })
            .map(|((shard, own), _)| (shard, own.floor));
        // A floor that `self` already excludes was discarded earlier.
        let floors = disk.floors.iter().filter(|(shard, floor)| {
            get_assignments(*shard).is_some_and(|(own, other)| {
                other.find_excluding_fork(*floor).is_some()
                    && own.find_excluding_fork(*floor).is_none()
            })
        });
        // A takeover would prefer such a copy for its epoch, even if its last record is uncommitted.
        let copies = disk.copies.iter().filter(|(shard, end)| {
            get_assignments(*shard).is_some_and(|(own, other)| {
                other.is_from_other_history(*end) && !own.is_from_other_history(*end)
            })
        });
        let mut ends = BTreeMap::<ShardId, Position>::new();
        for (shard, position) in table_floors.chain(floors.chain(copies).copied()) {
            let end = ends.entry(shard).or_default();
            *end = position.max(*end);
        }
        ends.into_iter()
            .map(|(shard, end)| LostRecords { shard, end, is_committed: true })
            .collect()
    }

    /// Whether `other` has recorded a pair of replicas or a graph that this table's history has not.
    fn lacks_commits_of(&self, other: &Table) -> bool {
        let mut assignments = self.assignments.iter().zip(&other.assignments);
        assignments.any(|(own, other)| own.lacks_position(other.floor))
            || self.lacks_graph_of(other)
    }

    fn lacks_graph_of(&self, other: &Table) -> bool {
        // No actor has used a graph while no shard commits.
        other.assignments.iter().any(Assignment::is_active)
            && (other.shard_map.graphs.iter())
                .any(|(group, graph)| self.shard_map.graphs.get(group) != Some(graph))
    }
}
