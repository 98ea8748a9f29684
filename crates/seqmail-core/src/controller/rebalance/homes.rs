//! A shard's *home* is the node that runs it while all nodes are up and equally fast.
//!
//! Homes change only for a new node, a replaced disk or an overloaded node, so a placed graph
//! regains its locality after any fault.

use std::collections::BTreeMap;

use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, Table};

/// Gives a replaced disk's shards to its successor, and each node without a shard an equal share.
pub(in crate::controller) fn update_homes(
    assignments: &mut [Assignment],
    table: &Table,
    ring: &Ring,
) {
    let by_address: BTreeMap<_, _> =
        ring.get_homes().iter().map(|id| (&table.members[id].address, *id)).collect();
    let mut homes: BTreeMap<NodeId, Vec<usize>> =
        ring.get_homes().iter().map(|id| (*id, Vec::new())).collect();
    for (index, assignment) in assignments.iter_mut().enumerate() {
        if ring.get_index(assignment.home).is_none()
            && let Some(member) = table.members.get(&assignment.home)
        {
            assignment.home = by_address[&member.address];
        }
        homes.entry(assignment.home).or_default().push(index);
    }
    let is_new = |node_id: &NodeId| homes[node_id].is_empty() && ring.is_eligible(*node_id);
    let new_nodes: Vec<_> = ring.get_homes().iter().copied().filter(is_new).collect();
    while let Some((count, recipient)) = new_nodes.iter().map(|id| (homes[id].len(), *id)).min()
        && let Some(largest) = homes.values_mut().max_by_key(|shards| shards.len())
        && largest.len() > count + 1
        && let Some(index) = largest.pop()
    {
        (assignments[index].home, assignments[index].substitute) = (recipient, None);
        homes.entry(recipient).or_default().push(index);
    }
}

/// Makes `target` the home of `shard`, whose primary is overloaded, unless either node is part of
/// another move. A node keeps one home, or it would count as new.
pub(in crate::controller) fn accept_overload_report(
    table: &mut Table,
    shard: ShardId,
    target: NodeId,
) {
    let Assignment { primary, home, .. } = table.assignments[shard.to_index()];
    if primary.into_iter().chain([target]).all(|node_id| table.can_start_load_move(node_id))
        && table.assignments.iter().filter(|entry| entry.home == home).count() > 1
    {
        let entry = &mut table.assignments[shard.to_index()];
        (entry.home, entry.substitute) = (target, None);
    }
}
