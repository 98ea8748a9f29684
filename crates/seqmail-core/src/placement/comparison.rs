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
        let is_discarded =
            divergence.is_some_and(|it| it.is_discarded && it.generation == Some(generation));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::generation::start_generation;
    use crate::format::client::ConflictReport;
    use crate::format::handshake::NodeHello;
    use crate::id::{Epoch, Incarnation};
    use crate::placement::build_genesis_table;

    const NODE_ID: NodeId = NodeId(1);
    const SHARD: ShardId = ShardId(0);

    fn build_table() -> Table {
        let hellos = [1, 2].map(|id| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("node{id}:1"),
            machine: id.to_string(),
            rack: None,
            table_version: 0,
        });
        let mut table = build_genesis_table(&hellos).unwrap();
        table.assignments.truncate(1);
        record_pair(table)
    }

    fn record_pair(mut table: Table) -> Table {
        let assignment = &mut table.assignments[0];
        let epoch = Epoch(assignment.epoch.0 + 1);
        (assignment.epoch, assignment.complete_epoch) = (epoch, epoch);
        assignment.floor = Position { epoch, index: 1 };
        table.version += 1;
        table
    }

    fn build_disk(copy_end: Position) -> DiskPositions {
        DiskPositions { node_id: NODE_ID, floors: Vec::new(), copies: vec![(SHARD, copy_end)] }
    }

    /// The node's takeover record has a later epoch than the other history's commits, and its base
    /// may be an old copy.
    #[test]
    fn uncommitted_record_of_another_generation_is_not_adopted_into_a_history() {
        let own = start_generation(&build_table(), 5, Vec::new());
        let end = Position { epoch: own.assignments[0].epoch, index: 2 };
        let mut other = start_generation(&record_pair(build_table()), 9, Vec::new());
        let records = vec![LostRecords { shard: SHARD, end, is_committed: true }];
        let conflict = Comparison::Conflict(records.clone());
        assert_eq!(own.compare_with(&other, &build_disk(end)), conflict);
        let successor = start_generation(&own, 9, Vec::new());
        assert_eq!(own.compare_with(&successor, &build_disk(end)), Comparison::Adopt);

        let (generation, rejected_generation, machine) = (5, 9, "1".to_owned());
        let report =
            ConflictReport { node_id: NODE_ID, generation, rejected_generation, machine, records };
        other.record_conflict(&report);
        assert_eq!(own.compare_with(&other, &build_disk(end)), conflict);
        assert!(!other.is_excluded(NODE_ID));
        other.discard_generation(5);
        assert_eq!(own.compare_with(&other, &build_disk(end)), Comparison::Adopt);
        assert!(other.is_excluded(NODE_ID));
    }

    /// Format 3 has this index in the fork of a generation that has accepted no send.
    #[test]
    fn stored_idle_fork_is_an_ordinary_one() {
        let own = record_pair(build_table());
        let mut idle = record_pair(start_generation(&build_table(), 5, Vec::new()));
        idle.assignments[0].forks[0].position.index = u64::MAX - 1;
        let disk = build_disk(Position::default());
        assert!(matches!(own.compare_with(&idle, &disk), Comparison::Conflict(_)));
        assert_eq!(build_table().compare_with(&idle, &disk), Comparison::Adopt);
    }
}
