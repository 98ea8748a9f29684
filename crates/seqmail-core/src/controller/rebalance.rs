//! Moves shards toward their preferred replicas, one safe step at a time. Rejoin, drain, adding
//! a node, relieving an overloaded one and separating replicas by rack all work this way.
//!
//! A node enters as the standby, becomes the backup once it is filled, and becomes the primary once
//! it is complete. Each step is an ordinary takeover, so a fault at any point is an ordinary fault.

use std::collections::BTreeMap;
use std::mem;

use super::plan::start_epoch;
use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, ShardHealth, Table};

/// The most shards in motion that one node takes part in.
const MAX_MOVES_PER_NODE: usize = 4;

/// Gives a replaced disk's shards to its successor, and a new node an equal share.
pub(super) fn balance_homes(assignments: &mut [Assignment], table: &Table, ring: &Ring) {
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
        assignment.load_home.take_if(|node_id| !table.members.contains_key(node_id));
        homes.entry(assignment.home).or_default().push(index);
    }
    // A shard that was moved for load is the last to be given away.
    for shards in homes.values_mut() {
        shards.sort_by_key(|index| assignments[*index].load_home.is_none());
    }
    loop {
        let eligible = homes.iter().filter(|(node_id, _)| ring.is_eligible(**node_id));
        let smallest = eligible.map(|(node_id, shards)| (shards.len(), *node_id)).min();
        let Some((smallest_count, recipient)) = smallest else { return };
        let largest = homes.values_mut().max_by_key(|shards| shards.len());
        let Some(index) =
            largest.filter(|shards| shards.len() > smallest_count + 1).and_then(Vec::pop)
        else {
            return;
        };
        (assignments[index].home, assignments[index].load_home) = (recipient, None);
        homes.entry(recipient).or_default().push(index);
    }
}

pub(super) fn move_replicas(
    assignments: &mut [Assignment],
    ring: &Ring,
    may_move: impl Fn(&Assignment) -> bool,
) {
    let list_nodes =
        |entry: &Assignment| [entry.primary, entry.backup, entry.standby].into_iter().flatten();
    let mut move_counts = BTreeMap::<NodeId, usize>::new();
    let is_moving = |entry: &&Assignment| {
        matches!(entry.get_health(), ShardHealth::Repairing | ShardHealth::Recovering)
    };
    for node_id in assignments.iter().filter(is_moving).flat_map(list_nodes) {
        *move_counts.entry(node_id).or_default() += 1;
    }
    for (index, assignment) in assignments.iter_mut().enumerate() {
        if assignment.get_health() != ShardHealth::Redundant || !may_move(assignment) {
            continue;
        }
        let preferred =
            ring.choose_replicas(ShardId(index as u16), assignment.home, assignment.load_home);
        let Some(next) = choose_step(assignment, preferred, ring) else { continue };
        if list_nodes(&next).all(|node_id| {
            move_counts.get(&node_id).is_none_or(|count| *count < MAX_MOVES_PER_NODE)
        }) {
            list_nodes(&next).for_each(|node_id| *move_counts.entry(node_id).or_default() += 1);
            *assignment = next;
        }
    }
}

/// Returns the assignment one step closer to `preferred`, or `None` if there is nothing to do.
fn choose_step(
    current: &Assignment,
    preferred: [Option<NodeId>; 3],
    ring: &Ring,
) -> Option<Assignment> {
    let [primary, backup, standby] = preferred;
    // With one eligible machine left, a draining node keeps the second copy.
    backup?;
    let mut next = current.clone();
    let incoming = if current.primary != primary {
        primary
    } else if current.backup != backup {
        backup
    } else {
        (next.standby, next.is_standby_ready) = (standby, false);
        return (current.standby != standby).then_some(next);
    };
    let get_separation = |other| Some(ring.get_domains().get_separation(primary?, other));
    // An incoming primary replaces the replica that it is closer to, so the pair stays separated.
    let replaces_primary =
        incoming == primary && get_separation(current.primary) < get_separation(current.backup);
    if current.backup != incoming && current.standby != incoming {
        (next.standby, next.is_standby_ready) = (incoming, false);
    } else if current.backup == incoming || replaces_primary {
        mem::swap(&mut next.primary, &mut next.backup);
        start_epoch(&mut next, true);
    } else {
        mem::swap(&mut next.backup, &mut next.standby);
        start_epoch(&mut next, false);
    }
    Some(next)
}
