//! Whether the cluster is ready for its next fault, according to the nodes that have answered.

use std::collections::BTreeSet;

use super::NodeStatus;
use crate::id::{NodeId, ShardId};
use crate::placement::{CopyCount, FailureDomains, ShardHealth, Table};

#[derive(Debug, PartialEq, Eq)]
pub enum MissingRedundancy {
    /// These shards are not `ShardHealth::Redundant`.
    Replicas(Vec<ShardId>),
    /// These nodes are needed, and have not answered or not joined.
    Nodes(BTreeSet<NodeId>),
    /// The description of a fault that the cluster does not survive yet.
    Tolerance(String),
}

/// Returns what `wait_until_redundant` waits for. `table` is the newest of the nodes with `statuses`.
pub fn find_missing_redundancy<'a>(
    table: &Table,
    statuses: impl Iterator<Item = &'a NodeStatus> + Clone,
) -> Option<MissingRedundancy> {
    let degraded = table
        .iter_assignments()
        .filter(|(_, assignment)| table.get_shard_health(assignment) != ShardHealth::Redundant);
    let degraded: Vec<_> = degraded.map(|(shard, _)| shard).collect();
    if !degraded.is_empty() {
        return Some(MissingRedundancy::Replicas(degraded));
    }
    let tolerance = table.compute_failure_tolerance();
    let may_gain_tolerance = !tolerance.critical_racks.is_empty()
        || tolerance.adjacent_machine_count < FailureDomains::new(table).get_max_adjacent_count();
    let mut absent: BTreeSet<_> = (table.assignments.iter())
        .flat_map(|entry| entry.iter_replicas().chain(entry.witnesses.iter_all()))
        .collect();
    for status @ NodeStatus { node_id, .. } in statuses.clone() {
        let may_join = !table.is_excluded(*node_id) && !table.has_rejected_history(*node_id);
        // An evicted process may stay out for long, as with a hung disk.
        let is_new_process =
            table.members.get(node_id).is_none_or(|it| it.incarnation != status.incarnation);
        if status.is_joined && status.table_version <= table.version && table.is_up(*node_id) {
            absent.remove(node_id);
        } else if table.controllers.len() < 3
            || (may_join && (is_new_process || may_gain_tolerance))
        {
            // Two machines tolerate no loss, and any join can start further repairs.
            absent.insert(*node_id);
        }
    }
    if !absent.is_empty() {
        return Some(MissingRedundancy::Nodes(absent));
    }
    // A replacement that does not listen yet is in no answer, and may be needed as a voter.
    let description = if table.copy_count == CopyCount::Three && tolerance.machine_count < 2 {
        format!(
            "the cluster has 3 copies and survives {} lost machines; it needs 5 machines that are \
             up to survive 2",
            tolerance.machine_count
        )
    } else if !is_controller_settled(table, statuses) {
        "a controller member is unreachable, or the membership is changing".to_owned()
    } else {
        tolerance.describe_missing_separation()?
    };
    Some(MissingRedundancy::Tolerance(description))
}

/// A member that is down stays in the table only to keep the least size, and its voter may be an earlier disk.
pub fn is_controller_settled<'a>(
    table: &Table,
    statuses: impl Iterator<Item = &'a NodeStatus>,
) -> bool {
    let members: Vec<_> = table.controllers.iter().filter(|id| table.is_up(**id)).collect();
    let settled = statuses.filter(|NodeStatus { node_id, controller_voters: voters, .. }| {
        members.contains(&node_id)
            && voters.len() == table.controllers.len()
            && members.iter().all(|member| voters.contains(member))
    });
    settled.count() == members.len()
}
