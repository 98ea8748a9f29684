//! The planner raises the failure tolerance without a delay, and never lowers it.

use super::*;
use crate::placement::{CopyCount, Mobility, Relief, build_genesis_table_with_copies};

impl Cluster {
    fn find_missing_separation(&self) -> Option<String> {
        self.table.compute_failure_tolerance().describe_missing_separation()
    }

    /// Checks each table, from the first at which `wait_until_redundant` would return.
    fn run_and_check_tolerance(&mut self, tick_count: usize, context: &str) {
        let mut promised = None;
        for _ in 0..tick_count {
            let version = self.table.version;
            self.run_ticks(1);
            if self.table.version == version && promised.is_some() {
                continue;
            }
            // These tables have the witnesses of each shard's previous replicas.
            let mut table = self.table.clone();
            table.assignments.iter_mut().for_each(|entry| entry.witnesses = Witnesses::default());
            let current = table.compute_failure_tolerance();
            if promised.is_none() && current.describe_missing_separation().is_some() {
                continue;
            }
            let previous = promised.replace(current.clone()).unwrap_or_else(|| current.clone());
            assert!(
                current.machine_count >= previous.machine_count
                    && current.adjacent_machine_count >= previous.adjacent_machine_count
                    && current.critical_racks.iter().all(|it| previous.critical_racks.contains(it)),
                "{context}: {previous:?}, then {current:?}"
            );
        }
        assert_eq!(self.find_missing_separation(), None, "{context}");
    }
}

#[test]
fn no_move_for_speed_or_to_a_new_home_lowers_the_tolerance() {
    check_random_moves(Mobility::Stepwise);
}

#[test]
fn no_move_of_a_portable_shard_lowers_the_tolerance() {
    check_random_moves(Mobility::Portable);
}

fn check_random_moves(mobility: Mobility) {
    let mut random = fastrand::Rng::with_seed(1);
    for trial in 0..40 {
        let machine_count = random.u64(6..=22);
        let rack_count = random.bool().then(|| random.u64(2..=4));
        let copy_count = [CopyCount::Two, CopyCount::Three][trial % 2];
        let mut cluster = Cluster::new(machine_count, rack_count);
        let hellos = Vec::from_iter((0..machine_count).map(|it| build_hello(it, rack_count)));
        cluster
            .update_table(|it| *it = build_genesis_table_with_copies(&hellos, copy_count).unwrap());
        cluster.table.assignments.iter_mut().for_each(|entry| entry.mobility = mobility);
        cluster.is_separated = false;
        let context = format!("trial {trial}: {machine_count} machines, {rack_count:?} racks");
        for _ in 0..2 {
            let numbers = random.choose_multiple(0..machine_count, machine_count as usize / 3);
            cluster.factor_percents = numbers.iter().map(|number| (*number, 300)).collect();
            cluster.run_and_check_tolerance(40, &context);
            cluster.table.assignments.iter_mut().for_each(|entry| {
                (entry.home, entry.substitute) = (get_node_id(random.u64(..machine_count)), None);
            });
            cluster.run_and_check_tolerance(40, &context);
        }
        cluster.factor_percents.clear();
        cluster.run_and_check_tolerance(400, &context);
        for entry in &cluster.table.assignments {
            assert_eq!(entry.primary, Some(entry.get_planned_primary()), "{context}: {entry:?}");
        }
    }
}

/// Every other shard has an optional step, which is skipped while a node is slow.
#[test]
fn optional_steps_leave_room_for_the_last_shard_to_leave_its_rack() {
    let mut cluster = Cluster::new(24, Some(4));
    cluster.is_separated = false;
    cluster.update_table(|table| {
        let relief = Relief { resource: SlowResource::Cpu, slowdown_percent: 300 };
        let hello = build_hello(24, Some(4));
        let member = Member { relief: Some(relief), ..Member::new(&hello, 1) };
        table.members.insert(hello.node_id, member);
    });
    let moves = MoveDecision { may_move: true, is_membership_stable: true, ..Default::default() };
    let ring = Ring::new(&cluster.table);
    let mut assignments = cluster.table.assignments.clone();
    for (shard, entry) in (0..).map(ShardId).zip(&mut assignments) {
        let [primary, backup, _, standby] =
            ring.choose_replicas(shard, entry.home, None, |_, _| true);
        let is_last = shard.to_index() == cluster.table.assignments.len() - 1;
        let other = if is_last { Some(NodeId(primary.unwrap().0 - 4)) } else { standby };
        (entry.primary, entry.backup, entry.standby) = (primary, other, backup);
        entry.complete = entry.get_current_replicas().unwrap();
    }
    let moved_shards = move_replicas(&mut assignments, &ring, &moves);
    assert_eq!(moved_shards, [ShardId(assignments.len() as u16 - 1)]);
}

#[test]
fn copies_and_controller_members_leave_a_shared_rack_while_the_members_change() {
    let mut cluster = Cluster::new(9, Some(3));
    cluster.is_separated = false;
    cluster.update_table(|table| {
        table.members.get_mut(&get_node_id(8)).unwrap().join_version = 2;
        table.controllers = [0, 1, 2, 3, 6].map(get_node_id).into();
        let entry = &mut table.assignments[0];
        entry.standby = entry.backup.replace(get_node_id(3));
    });
    let tolerance = cluster.table.compute_failure_tolerance();
    assert_eq!((tolerance.unseparated_shard_count, tolerance.is_controller_unseparated), (1, true));
    let moves = MoveDecision { may_move: true, ..Default::default() };
    let (table, decision) = (&cluster.table, EvictionDecision::default());
    let (next, _) = plan_table(table, &[], &decision, &[], &table.controllers, &moves);
    cluster.update_table(|table| *table = next);
    assert_eq!(cluster.find_missing_separation(), None);
    assert_eq!(cluster.table.compute_failure_tolerance().critical_racks, [""; 0]);
}
