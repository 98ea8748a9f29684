//! Chooses each shard's witnesses.
//!
//! They are the first suitable nodes after the primary in the ring. So a node's shards share them, one
//! request covers most of a round, and each node serves equally many primaries.

use std::collections::BTreeSet;

use crate::id::NodeId;
use crate::placement::ring::Ring;
use crate::placement::{Assignment, CopyCount, FailureDomains, ReplicaSet, Witnesses};

/// Later witnesses are at most this far after the first suitable node, which bounds a plan's time.
const SEARCH_WIDTH: usize = 16;

/// `assignment` follows `previous` in table `version`, which admits the nodes in `joined`.
pub(super) fn update_witnesses(
    previous: &Assignment,
    assignment: &mut Assignment,
    ring: &Ring,
    joined: &BTreeSet<NodeId>,
    version: u64,
) {
    // The third copy shows an old disk as a witness would.
    if assignment.get_copy_count() == CopyCount::Three {
        return;
    }
    // Nothing commits in a pair's epoch before its primary has this table.
    if assignment.complete_epoch != previous.complete_epoch {
        assignment.witnesses = Witnesses::new(choose_witnesses(assignment.complete, ring));
    } else if assignment.is_active() {
        let next = choose_witnesses(assignment.complete, ring);
        assignment.witnesses.replace(next, |node_id| joined.contains(&node_id), version);
    }
    record_unconfirmable_replicas(previous, assignment, ring.get_domains());
}

/// Where labels are ignored, as with one rack, no replica is added: every power loss with a lost
/// machine would need an operator. `compute_failure_tolerance` then lists the rack as critical.
///
/// A replica stays until the shard has a new floor and no witness in its rack, or a new pair.
fn record_unconfirmable_replicas(
    previous: &Assignment,
    assignment: &mut Assignment,
    domains: &FailureDomains,
) {
    let has_same_pair = assignment.complete_epoch == previous.complete_epoch;
    let witnesses = &mut assignment.witnesses;
    for replica in assignment.complete {
        let was_recorded =
            has_same_pair && previous.witnesses.unconfirmable_replicas.contains(&replica);
        if (domains.has_separate_racks() || was_recorded)
            && !witnesses.unconfirmable_replicas.contains(&replica)
            && witnesses.iter_all().any(|witness| domains.is_same_rack(witness, replica))
        {
            witnesses.unconfirmable_replicas.push(replica);
        }
    }
}

/// A confirmation needs both witnesses, so the second is as well separated from `replicas` as the
/// first. The two may share a rack, whose loss leaves both replicas.
///
/// Old disks on a replica and a witness lose a commit, so their distance ranks above speed.
fn choose_witnesses(replicas: ReplicaSet, ring: &Ring) -> [Option<NodeId>; 2] {
    let choose = |is_suitable: &dyn Fn(&NodeId) -> bool| {
        let mut successors = ring.iter_successors(replicas[0]);
        let first = successors.find(is_suitable)?;
        let mut others = successors.take(SEARCH_WIDTH).filter(is_suitable);
        Some([Some(first), others.find(|node_id| !ring.is_same_machine(*node_id, first))])
    };
    let is_distant = |node_id: &NodeId| {
        replicas.into_iter().all(|replica| ring.get_domains().is_outside_fifth(*node_id, replica))
    };
    let choose_distant =
        |is_suitable: &dyn Fn(&NodeId) -> bool| choose(&|id| is_suitable(id) && is_distant(id));
    (ring.find_best(replicas.into_iter(), |_| true, choose_distant))
        .or_else(|| ring.find_best(replicas.into_iter(), |_| true, choose))
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::format::handshake::NodeHello;
    use crate::id::Incarnation;
    use crate::placement::{SHARDS_PER_NODE, Separation, Table, build_genesis_table};

    fn build_table(machine_count: u64, rack_count: Option<u64>) -> Table {
        let hellos = (1..=machine_count).map(|id| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("host{id}:1"),
            machine: format!("machine{id}"),
            rack: rack_count.map(|count| (id % count).to_string()),
            table_version: 0,
        });
        build_genesis_table(&Vec::from_iter(hellos)).unwrap()
    }

    /// Returns each shard's witnesses, after checking that they are independent of its replicas.
    fn choose_all(machine_count: u64, rack_count: Option<u64>) -> Vec<[Option<NodeId>; 2]> {
        let table = build_table(machine_count, rack_count);
        let ring = Ring::new(&table);
        let choose = |entry: &Assignment| {
            let witnesses = choose_witnesses(entry.complete, &ring);
            for node_id in witnesses.into_iter().flatten() {
                let separation = ring.get_domains().get_separation(node_id, entry.complete);
                assert_eq!(separation, Separation::Independent);
            }
            witnesses
        };
        table.assignments.iter().map(choose).collect()
    }

    #[test]
    fn shards_of_a_node_prefer_two_witnesses_and_each_witness_serves_few_nodes() {
        for (machine_count, rack_count) in [(4, None), (60, Some(3)), (200, Some(10)), (200, None)]
        {
            let witnesses = choose_all(machine_count, rack_count);
            assert!(witnesses.iter().flatten().all(Option::is_some));
            let mut primary_counts = BTreeMap::<_, usize>::new();
            for shards in witnesses.chunks(SHARDS_PER_NODE) {
                let preferred: BTreeSet<_> = shards.iter().map(|entry| entry[0]).collect();
                assert!(preferred.len() <= 2, "{preferred:?} of {machine_count} machines");
                preferred.into_iter().for_each(|id| *primary_counts.entry(id).or_default() += 1);
            }
            assert!(primary_counts.values().all(|count| *count <= 3), "{primary_counts:?}");
        }
    }

    #[test]
    fn witnesses_stay_a_fifth_from_the_replicas_while_a_fifth_is_down() {
        let mut random = fastrand::Rng::with_seed(1);
        for machine_count in (10..=32).flat_map(|count| [count; 8]) {
            let mut table = build_table(machine_count, None);
            for node_id in random.choose_multiple(1..=machine_count, machine_count as usize / 5) {
                table.members.get_mut(&NodeId(node_id)).unwrap().is_up = false;
            }
            let ring = Ring::new(&table);
            for entry in &table.assignments {
                let witnesses = choose_witnesses(entry.complete, &ring);
                assert!(witnesses[0].is_some());
                for witness in witnesses.into_iter().flatten() {
                    let distance =
                        Vec::from_iter(entry.complete.iter().map(|id| id.0.abs_diff(witness.0)));
                    assert!(
                        distance.iter().all(|distance| *distance >= machine_count / 5),
                        "{distance:?} among {machine_count} machines"
                    );
                }
            }
        }
    }

    #[test]
    fn small_clusters_have_as_many_witnesses_as_further_machines() {
        for (machine_count, expected_count) in [(2, 0), (3, 1), (4, 2)] {
            let witnesses = choose_all(machine_count, None);
            assert!(witnesses.iter().all(|it| it.iter().flatten().count() == expected_count));
        }
    }
}
