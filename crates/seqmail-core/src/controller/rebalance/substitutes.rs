//! Turns a plan's primary counts into a *substitute* for each shard that leaves its home.

use super::shares::Candidates;
use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, Table};

/// The nodes that have a copy, in the order of the steps that it takes to make them the primary.
const REPLICA_ROLES: [fn(&Assignment) -> Option<NodeId>; 3] =
    [|entry| entry.primary, |entry| entry.backup, |entry| entry.standby];

/// Returns each shard's substitute. `capacities` is indexed like `candidates`.
pub(super) fn choose_substitutes(
    table: &Table,
    candidates: &Candidates,
    capacities: Vec<usize>,
) -> Vec<Option<NodeId>> {
    // Negative for a node that gives up shards.
    let mut surpluses: Vec<_> = (candidates.nodes.iter().zip(capacities))
        .map(|(node, count)| count as isize - node.home_count as isize)
        .collect();
    // A slow node that is down does not get its shards back by returning.
    let get_kept = |it: &Assignment| it.substitute.filter(|_| !table.is_eligible(it.home));
    let mut substitutes: Vec<_> = table.assignments.iter().map(get_kept).collect();
    let mut assign = |shard: ShardId, choices: &mut dyn Iterator<Item = NodeId>| {
        let (entry, substitute) = (&table.assignments[shard.to_index()], shard.to_index());
        if let Some(home) = candidates.find_index(entry.home)
            && surpluses[home] < 0
            && substitutes[substitute].is_none()
            && let Some(index) =
                choices.filter_map(|id| candidates.find_index(id)).find(|it| surpluses[*it] > 0)
        {
            surpluses[home] += 1;
            surpluses[index] -= 1;
            substitutes[substitute] = Some(candidates.nodes[index].node_id);
        }
    };
    for get_role in REPLICA_ROLES {
        for (shard, entry) in table.iter_assignments() {
            assign(shard, &mut get_role(entry).into_iter());
        }
    }
    let ring = Ring::new(table);
    // A shard that is away already moves before one that is at home.
    for is_away in [true, false] {
        for (shard, entry) in table.iter_assignments() {
            if entry.substitute.is_some() == is_away {
                let preferences = [shard].into_iter();
                assign(
                    shard,
                    &mut preferences.flat_map(|it| ring.iter_preferences(it, entry.home)),
                );
            }
        }
    }
    substitutes
}
