//! Properties of the placement, from 2 to 1,000 machines.

use std::collections::{BTreeMap, BTreeSet};

use super::failure_domains::compare_names;
use super::ring::Ring;
use super::{FailureDomains, SHARDS_PER_NODE, Table, Witnesses, build_genesis_table};
use crate::controller::generation::start_generation;
use crate::failure_detector::find_partners;
use crate::format::handshake::NodeHello;
use crate::id::{Incarnation, NodeId};

/// The nodes of machine `m` have the ids from `10 * m + 1`. Addresses are not in that order.
fn build_hellos(
    machine_count: usize,
    nodes_per_machine: usize,
    name_width: usize,
    get_rack: impl Fn(usize) -> Option<usize>,
) -> Vec<NodeHello> {
    let ids = (0..machine_count).flat_map(|m| (1..=nodes_per_machine).map(move |n| 10 * m + n));
    let hellos = ids.map(|id| NodeHello {
        node_id: NodeId(id as u64),
        incarnation: Incarnation(0),
        address: format!("host{id}:1"),
        machine: format!("node{:0name_width$}.lab", id / 10),
        rack: get_rack(id / 10).map(|rack| format!("rack{rack}")),
        table_version: 0,
    });
    hellos.collect()
}

fn get_machine(node_id: NodeId) -> usize {
    node_id.0 as usize / 10
}

fn iter_machine_counts() -> impl Iterator<Item = usize> {
    (2..=70).chain([99, 100, 101, 128, 199, 200, 202, 333, 500, 998, 999, 1000])
}

fn build_labeled_table(racks: &[usize]) -> Table {
    build_genesis_table(&build_hellos(racks.len(), 1, 0, |m| Some(racks[m]))).unwrap()
}

fn list_racks(rack_sizes: &[usize]) -> Vec<usize> {
    rack_sizes.iter().zip(0..).flat_map(|(size, rack)| vec![rack; *size]).collect()
}

fn list_replicas(table: &Table) -> Vec<Vec<NodeId>> {
    let ring = Ring::new(table);
    let replicas = table.iter_assignments().map(|(shard, entry)| {
        ring.choose_replicas(shard, entry.home, None, |_, _| true).into_iter().flatten().collect()
    });
    replicas.collect()
}

/// Returns the most replicas on one node, as a multiple of the mean.
fn compute_imbalance(table: &Table) -> f64 {
    let mut counts = BTreeMap::<_, usize>::new();
    for node_id in list_replicas(table).into_iter().flatten() {
        *counts.entry(node_id).or_default() += 1;
    }
    let node_count = table.members.values().filter(|member| member.is_up).count();
    (counts.values().max().unwrap() * node_count) as f64 / counts.values().sum::<usize>() as f64
}

fn count_max_partners(table: &Table) -> usize {
    let partners = find_partners(table, table.members.keys().copied());
    partners.values().map(BTreeSet::len).max().unwrap()
}

fn compute_min_distance(node_ids: &[NodeId]) -> usize {
    let mut machines: Vec<_> = node_ids.iter().copied().map(get_machine).collect();
    machines.sort();
    machines.windows(2).map(|pair| pair[1] - pair[0]).min().unwrap()
}

#[test]
fn many_nodes_without_a_role_are_not_monitored_by_the_controller_members() {
    // Every second machine has the roles.
    let hellos = build_hellos(200, 1, 0, |_| None);
    let mut table =
        build_genesis_table(&Vec::from_iter(hellos.iter().step_by(2).cloned())).unwrap();
    let initial_count = count_max_partners(&table);
    table.members = build_genesis_table(&hellos).unwrap().members;
    assert!(count_max_partners(&table) <= initial_count + 5);
    let partners = find_partners(&table, table.members.keys().copied());
    for hello in hellos.iter().skip(1).step_by(2) {
        let monitors = &find_partners(&table, [hello.node_id])[&hello.node_id];
        assert_eq!(monitors.len(), 5);
        assert!(monitors.iter().all(|monitor| partners[monitor].contains(&hello.node_id)));
    }
}

#[test]
fn names_are_in_natural_order() {
    let names = ["10.0.0.9", "10.0.0.10", "a", "n-2", "n01", "n1", "n1a", "n2", "n010", "na"];
    for (index, left) in names.iter().enumerate() {
        for (other_index, right) in names.iter().enumerate() {
            assert_eq!(compare_names(left, right), index.cmp(&other_index), "{left}, {right}");
        }
    }
    assert!(compare_names(&"9".repeat(40), &format!("1{}", "0".repeat(40))).is_lt());
}

#[test]
fn roles_without_labels_are_a_fifth_of_the_cluster_apart() {
    for machine_count in iter_machine_counts() {
        for (nodes_per_machine, name_width) in [(1, 0), (1, 4), (2, 0)] {
            let hellos = build_hellos(machine_count, nodes_per_machine, name_width, |_| None);
            let table = build_genesis_table(&hellos).unwrap();
            let context = format!("{machine_count} machines of {nodes_per_machine} nodes");
            let fifth = machine_count.div_ceil(5);
            for replicas in list_replicas(&table) {
                assert_eq!(replicas.len(), machine_count.min(3), "{context}");
                assert!(compute_min_distance(&replicas) >= fifth, "{context}: {replicas:?}");
            }
            assert_eq!(table.controllers.len(), machine_count.min(5), "{context}");
            if machine_count >= 17 {
                assert!(compute_min_distance(&table.controllers) >= fifth, "{context}");
            }
            let survived_count = table.compute_failure_tolerance().adjacent_machine_count;
            assert!(survived_count >= fifth || machine_count == 2, "{context}: {survived_count}");
            let (imbalance, partner_count) =
                (compute_imbalance(&table), count_max_partners(&table));
            assert!(imbalance <= 1.25, "{context}: imbalance {imbalance}");
            assert!(partner_count <= 28, "{context}: {partner_count} partners");
        }
    }
}

#[test]
fn roles_are_in_different_racks_whatever_the_names() {
    let mut random = fastrand::Rng::with_seed(1);
    for machine_count in iter_machine_counts().filter(|count| *count >= 3) {
        for rack_count in [3, 4, 5, 7, 10, 50].into_iter().filter(|count| *count <= machine_count) {
            let mut racks: Vec<_> = (0..machine_count).map(|index| index % rack_count).collect();
            random.shuffle(&mut racks);
            let table = build_labeled_table(&racks);
            let context = format!("{machine_count} machines in {rack_count} racks");
            for replicas in list_replicas(&table) {
                let used: BTreeSet<_> = replicas.iter().map(|id| racks[get_machine(*id)]).collect();
                assert_eq!(used.len(), 3, "{context}: {replicas:?}");
            }
            let tolerance = table.compute_failure_tolerance();
            assert_eq!((tolerance.rack_count, tolerance.critical_racks), (rack_count, vec![]));
            let (imbalance, partner_count) =
                (compute_imbalance(&table), count_max_partners(&table));
            // Each of three racks holds a third of the replicas, whatever its size.
            let smallest_share = (machine_count / rack_count * 3) as f64 / machine_count as f64;
            let min_imbalance = if rack_count == 3 { 1.0 / smallest_share } else { 1.0 };
            assert!(imbalance <= 1.5 * min_imbalance, "{context}: imbalance {imbalance}");
            assert!(partner_count <= 28, "{context}: {partner_count} partners");
        }
    }
}

#[test]
fn racks_of_any_sizes_overload_no_node_and_keep_their_controllers() {
    let mut random = fastrand::Rng::with_seed(2);
    for _ in 0..500 {
        let sizes: Vec<_> = (0..random.usize(1..8))
            .map(|_| 1 + (random.usize(..60) >> random.usize(..6)))
            .chain([1])
            .collect();
        let table = build_labeled_table(&list_racks(&sizes));
        let imbalance = compute_imbalance(&table);
        // The racks may force a factor of 3, and the windows of small racks add to it.
        assert!(imbalance <= 4.5, "{sizes:?}: imbalance {imbalance}");
        let controllers = Ring::new(&table).choose_controllers(&table.controllers, true);
        assert_eq!(controllers, table.controllers, "{sizes:?}");
        let (total, largest) = (sizes.iter().sum::<usize>(), sizes.iter().max().unwrap());
        if sizes.len() >= 3 && largest * 6 <= total * 5 {
            let critical_racks = table.compute_failure_tolerance().critical_racks;
            assert!(critical_racks.is_empty(), "{sizes:?}: {critical_racks:?}");
        }
    }
}

#[test]
fn two_racks_separate_the_pair_and_one_holds_the_controller_majority() {
    let racks = list_racks(&[12, 8]);
    let table = build_labeled_table(&racks);
    for entry in &table.assignments {
        let [primary, backup] = [0, 1].map(|index| racks[get_machine(entry.complete[index])]);
        assert_ne!(primary, backup);
    }
    assert_eq!(table.compute_failure_tolerance().critical_racks.len(), 1);
}

#[test]
fn one_label_for_all_machines_is_like_none() {
    let unlabeled = build_genesis_table(&build_hellos(40, 1, 0, |_| None)).unwrap();
    let labeled = build_labeled_table(&[0; 40]);
    assert_eq!(labeled.assignments, unlabeled.assignments);
    assert_eq!(labeled.compute_failure_tolerance().critical_racks, ["rack0"]);
}

#[test]
fn homes_follow_racks_and_names_so_that_adjacent_graph_parts_are_close() {
    let table = build_genesis_table(&build_hellos(12, 1, 0, |m| Some(m % 3))).unwrap();
    let homes = table.assignments.chunks(SHARDS_PER_NODE).map(|entries| {
        assert!(entries.iter().all(|entry| entry.primary == Some(entries[0].home)));
        get_machine(entries[0].home)
    });
    assert_eq!(Vec::from_iter(homes), [0, 3, 6, 9, 1, 4, 7, 10, 2, 5, 8, 11]);
}

#[test]
fn lost_fifth_moves_only_its_own_roles_and_leaves_the_rest_separated() {
    for machine_count in [20, 25, 50, 200, 1000] {
        let mut table = build_genesis_table(&build_hellos(machine_count, 1, 0, |_| None)).unwrap();
        let fifth = machine_count / 5;
        let is_lost = |node_id: &NodeId| (3..3 + fifth).contains(&get_machine(*node_id));
        let previous = list_replicas(&table);
        table.members.iter_mut().for_each(|(node_id, member)| member.is_up = !is_lost(node_id));
        for (mut old, new) in previous.into_iter().zip(list_replicas(&table)) {
            old.retain(|node_id| !is_lost(node_id));
            assert!(old.len() >= 2 && new.starts_with(&old), "{old:?}, then {new:?}");
            assert!(compute_min_distance(&new) >= fifth, "{machine_count} machines: {new:?}");
        }
        let imbalance = compute_imbalance(&table);
        assert!(imbalance <= 1.75, "{machine_count} machines: imbalance {imbalance}");
    }
}

#[test]
fn tolerance_describes_the_current_copies() {
    let mut table = build_labeled_table(&list_racks(&[4, 4, 4, 4]));
    table.assignments[0].complete = [41, 61].map(NodeId).into();
    let tolerance = table.compute_failure_tolerance();
    assert_eq!(tolerance.critical_racks, ["rack1"]);
    assert!(tolerance.adjacent_machine_count <= 2);
    table.members.get_mut(&NodeId(41)).unwrap().is_up = false;
    assert_eq!(table.compute_failure_tolerance().adjacent_machine_count, 0);
}

#[test]
fn ignored_rack_with_a_replica_and_its_witness_is_not_survived() {
    let mut table = build_labeled_table(&list_racks(&[2, 38]));
    assert!(!FailureDomains::new(&table).has_separate_racks());
    assert_eq!(table.compute_failure_tolerance().critical_racks, ["rack1"]);
    table.assignments[0].complete = [1, 201].map(NodeId).into();
    table.assignments[0].witnesses = Witnesses::new([Some(NodeId(11)), None]);
    assert_eq!(table.compute_failure_tolerance().critical_racks, ["rack0", "rack1"]);
}

#[test]
fn slow_machine_stays_a_controller_member_if_its_rack_is_one_of_three() {
    for (rack_sizes, is_member) in [(&[1, 3, 3][..], true), (&[1, 3, 3, 3], false)] {
        let mut table = build_labeled_table(&list_racks(rack_sizes));
        let relief =
            super::Relief { resource: crate::metrics::SlowResource::Disk, slowdown_percent: 300 };
        table.members.get_mut(&NodeId(1)).unwrap().relief = Some(relief);
        table.controllers = Ring::new(&table).choose_controllers(&table.controllers, true);
        assert_eq!(table.controllers.contains(&NodeId(1)), is_member);
        assert_eq!(table.compute_failure_tolerance().critical_racks, [""; 0]);
    }
}

#[test]
fn nodes_of_one_machine_have_one_rack_in_the_quorum_and_the_placement() {
    let mut table = build_genesis_table(&build_hellos(4, 2, 0, |m| Some(m / 2))).unwrap();
    for (labels, expected) in [
        ([Some("rack0"), None], Some("rack0")),
        ([None, Some("rack0")], Some("rack0")),
        ([Some("rack0"), Some("other")], Some("other")),
        ([None, None], None),
    ] {
        for (id, label) in (1..).zip(labels) {
            let member = table.members.get_mut(&NodeId(id)).unwrap();
            (member.rack, member.join_version) = (label.map(str::to_owned), id);
        }
        for node_id in [1, 2].map(NodeId) {
            assert_eq!(crate::consensus::StateMachine::get_rack(&table, node_id), expected);
            let is_same_rack = FailureDomains::new(&table).is_same_rack(node_id, NodeId(11));
            assert_eq!(is_same_rack, expected == Some("rack0"));
        }
    }
}

#[test]
fn adjacent_machines_with_a_replica_and_a_trusted_witness_are_not_survived() {
    let mut table = build_genesis_table(&build_hellos(20, 1, 0, |_| None)).unwrap();
    table.assignments[0].complete = [1, 101].map(NodeId).into();
    table.assignments[0].witnesses = Witnesses::new([Some(NodeId(21)), None]);
    assert_eq!(table.compute_failure_tolerance().adjacent_machine_count, 2);
    table.assignments[0].witnesses.unconfirmable_replicas.push(NodeId(1));
    assert_eq!(table.compute_failure_tolerance().adjacent_machine_count, 4);
}

#[test]
fn machine_with_two_labels_is_reported_and_neither_rack_is_survived() {
    let mut table = build_genesis_table(&build_hellos(8, 2, 0, |m| Some(m % 4))).unwrap();
    table.members.get_mut(&NodeId(1)).unwrap().rack = Some("rack1".to_owned());
    let tolerance = table.compute_failure_tolerance();
    assert_eq!(tolerance.critical_racks, ["rack0", "rack1"]);
    let text = tolerance.describe_missing_separation().unwrap();
    assert!(text.starts_with("the nodes of node0.lab have different racks"), "{text}");
}

#[test]
fn label_of_a_node_that_is_down_or_removed_does_not_override_a_running_one() {
    for (label, is_draining, expected) in [
        (Some("rack0"), false, Some("rack0")),
        (Some("rack0"), true, Some("rack0")),
        (None, false, Some("rack1")),
        (None, true, None),
    ] {
        let mut table = build_genesis_table(&build_hellos(4, 2, 0, |m| Some(m / 2))).unwrap();
        table.members.get_mut(&NodeId(1)).unwrap().rack = label.map(str::to_owned);
        let member = table.members.get_mut(&NodeId(2)).unwrap();
        (member.rack, member.join_version) = (Some("rack1".to_owned()), 9);
        (member.is_up, member.is_draining) = (false, is_draining);
        assert_eq!(table.get_rack(NodeId(1)), expected);
        let is_same_rack = FailureDomains::new(&table).is_same_rack(NodeId(1), NodeId(11));
        assert_eq!(is_same_rack, expected == Some("rack0"));
    }
}

#[test]
fn removed_machines_separate_no_copies() {
    for is_drained in [false, true] {
        let mut table = build_genesis_table(&build_hellos(15, 1, 0, |_| None)).unwrap();
        for node_id in [61, 81].map(NodeId) {
            let member = table.members.get_mut(&node_id).unwrap();
            (member.is_up, member.is_draining, member.is_lost) = (false, is_drained, !is_drained);
        }
        let get_rank =
            |id| get_machine(id) - [6, 8].iter().filter(|it| **it < get_machine(id)).count();
        for (index, replicas) in list_replicas(&table).into_iter().enumerate() {
            assert!(get_rank(replicas[0]).abs_diff(get_rank(replicas[1])) >= 3, "{replicas:?}");
            table.assignments[index].complete = [replicas[0], replicas[1]].into();
        }
        table.controllers = Ring::new(&table).choose_controllers(&table.controllers, true);
        assert_eq!(table.compute_failure_tolerance().adjacent_machine_count, 3);
        table.assignments[0].complete = [51, 91].map(NodeId).into();
        assert_eq!(table.compute_failure_tolerance().adjacent_machine_count, 2);
        assert!(FailureDomains::new(&table).may_fail_together(NodeId(51), NodeId(91)));
    }
}

#[test]
fn delta_has_only_the_new_forks() {
    let mut table = build_labeled_table(&[0, 1, 2]);
    for generation in 1..100 {
        let next = start_generation(&table, generation, Vec::new());
        let delta = table.compute_delta(&next).unwrap();
        assert!(delta.assignments.iter().all(|(_, entry)| entry.forks.len() == 1));
        assert!(table.apply_delta(&delta));
        assert_eq!(table, next);
    }
    assert_eq!(table.assignments[0].forks.len(), 99);
}
