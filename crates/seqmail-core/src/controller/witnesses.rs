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
        request_floor_for_distant_replicas(&mut assignment.witnesses, ring.get_domains(), version);
    }
    record_unconfirmable_replicas(previous, assignment, ring.get_domains());
}

/// A change of the machines or labels can separate a replica from witnesses that stay. Without a new
/// floor, it would be unconfirmable until the shard's next change.
fn request_floor_for_distant_replicas(
    witnesses: &mut Witnesses,
    domains: &FailureDomains,
    version: u64,
) {
    let is_distant = |replica: &NodeId| {
        witnesses.iter_all().all(|witness| {
            !domains.may_fail_together(witness, *replica)
                && !domains.may_have_failed_together(witness, *replica)
        })
    };
    if witnesses.change_version.is_none() && witnesses.unconfirmable_replicas.iter().any(is_distant)
    {
        witnesses.change_version = Some(version);
    }
}

/// Where labels are ignored, as with one rack, only names count: every power loss with a lost
/// machine would need an operator. `compute_failure_tolerance` then lists the rack as critical.
///
/// A replica stays until the shard has a new floor and no witness in its domain, or a new pair.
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
        let shares_domain = |witness| {
            domains.may_fail_together(witness, replica)
                || (was_recorded && domains.may_have_failed_together(witness, replica))
        };
        if !witnesses.unconfirmable_replicas.contains(&replica)
            && witnesses.iter_all().any(shares_domain)
        {
            witnesses.unconfirmable_replicas.push(replica);
        }
    }
}

/// A confirmation needs both witnesses, so the second is as well separated from `replicas` as the
/// first. The two may share a rack, whose loss leaves both replicas.
///
/// A witness cannot confirm a replica that may fail with it. Such a one is chosen only if every
/// other is missing, or is slow and only apart by name.
fn choose_witnesses(replicas: ReplicaSet, ring: &Ring) -> [Option<NodeId>; 2] {
    let choose = |is_suitable: &dyn Fn(&NodeId) -> bool| {
        let mut successors = ring.iter_successors(replicas[0]);
        let first = successors.find(is_suitable)?;
        let mut others = successors.take(SEARCH_WIDTH).filter(is_suitable);
        Some([Some(first), others.find(|node_id| !ring.is_same_machine(*node_id, first))])
    };
    let is_distant = |node_id: &NodeId| {
        let domains = ring.get_domains();
        (!domains.separates_names() || !ring.is_slow(*node_id))
            && replicas.into_iter().all(|replica| !domains.may_fail_together(*node_id, replica))
    };
    // `find_best` keeps the first and last names apart too, which a confirmation does not need.
    let is_distant_witness = |node_id: &NodeId| ring.is_preferred(*node_id) && is_distant(node_id);
    let choose_distant = |is_suitable: &dyn Fn(&NodeId) -> bool| {
        let witnesses = choose(&|id| is_suitable(id) && is_distant(id))?;
        let pair = witnesses[1].is_none().then(|| choose(&is_distant_witness)).flatten();
        pair.filter(|pair| pair[1].is_some()).or(Some(witnesses))
    };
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
    fn witness_is_distrusted_exactly_if_no_machine_is_a_fifth_from_the_replicas() {
        let mut random = fastrand::Rng::with_seed(1);
        for machine_count in (6..=32).flat_map(|count| [count; 8]) {
            let mut table = build_table(machine_count, None);
            let down_count = random.usize(..=machine_count as usize / 5);
            for node_id in random.choose_multiple(1..=machine_count, down_count) {
                table.members.get_mut(&NodeId(node_id)).unwrap().is_up = false;
            }
            let ring = Ring::new(&table);
            let is_near =
                |left: NodeId, right: NodeId| left.0.abs_diff(right.0) < machine_count.div_ceil(5);
            for previous in &table.assignments {
                let mut entry = Assignment { complete_epoch: previous.epoch, ..previous.clone() };
                update_witnesses(previous, &mut entry, &ring, &BTreeSet::new(), 2);
                let Assignment { complete, witnesses, .. } = entry;
                let has_distant_machine = (table.members.keys())
                    .any(|id| table.is_up(*id) && !complete.iter().any(|it| is_near(*id, *it)));
                assert!(witnesses.has_current() && (has_distant_machine || down_count > 0));
                let exposed = complete
                    .into_iter()
                    .filter(|it| witnesses.iter_all().any(|id| is_near(id, *it)));
                assert_eq!(witnesses.unconfirmable_replicas, Vec::from_iter(exposed));
                assert_eq!(witnesses.unconfirmable_replicas.is_empty(), has_distant_machine);
            }
        }
    }

    #[test]
    fn four_remaining_machines_of_six_trust_an_adjacent_witness() {
        let mut table = build_table(6, None);
        [1, 4].iter().for_each(|id| table.members.get_mut(&NodeId(*id)).unwrap().is_up = false);
        let previous =
            Assignment { complete: [2, 6].map(NodeId).into(), ..table.assignments[0].clone() };
        let mut entry = Assignment { complete_epoch: previous.epoch, ..previous.clone() };
        update_witnesses(&previous, &mut entry, &Ring::new(&table), &BTreeSet::new(), 2);
        assert!(entry.witnesses.has_current() && entry.witnesses.unconfirmable_replicas.is_empty());
    }

    #[test]
    fn replica_becomes_confirmable_once_a_loss_has_ended_its_adjacency() {
        let mut table = build_table(6, None);
        let mut entry = table.assignments[0].clone();
        entry.complete = [2, 6].map(NodeId).into();
        let mut plan = |table: &Table, change: fn(&mut Assignment)| {
            let previous = entry.clone();
            change(&mut entry);
            update_witnesses(&previous, &mut entry, &Ring::new(table), &BTreeSet::new(), 2);
            (entry.witnesses.unconfirmable_replicas.is_empty(), entry.witnesses.change_version)
        };
        table.members.get_mut(&NodeId(4)).unwrap().is_up = false;
        assert_eq!(plan(&table, |entry| entry.complete_epoch = entry.epoch), (false, None));
        assert_eq!(plan(&table, |_| {}), (false, None));
        table.members.get_mut(&NodeId(4)).unwrap().is_lost = true;
        assert_eq!(plan(&table, |_| {}), (false, Some(2)));
        let record_floor =
            |it: &mut Assignment| it.witnesses = Witnesses::new(it.witnesses.current);
        assert_eq!(plan(&table, record_floor), (true, None));
    }

    #[test]
    fn shard_has_two_witnesses_if_two_machines_are_a_fifth_from_its_replicas() {
        for machine_count in 4..=32 {
            let table = build_table(machine_count, None);
            let ring = Ring::new(&table);
            for Assignment { complete, .. } in &table.assignments {
                let is_distant = |id: &&NodeId| {
                    complete.iter().all(|it| it.0.abs_diff(id.0) >= machine_count.div_ceil(5))
                };
                let expected_count = table.members.keys().filter(is_distant).count().min(2);
                let witnesses =
                    Vec::from_iter(choose_witnesses(*complete, &ring).into_iter().flatten());
                assert!(witnesses.iter().all(|id| is_distant(&id)));
                assert_eq!(
                    witnesses.len(),
                    expected_count,
                    "{machine_count} machines: {complete:?}"
                );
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
