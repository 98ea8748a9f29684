//! Drains that leave no machine for the node's controller role.

use std::time::Duration;

use seqmail_core::id::NodeId;
use seqmail_sim::{Fault, Violation, World, WorldConfig, assert_scenario};

/// Runs until the node has no replica, and the controller has `member_count` members without it.
fn drain_node(world: &mut World, node: usize, member_count: usize) -> Result<(), Violation> {
    world.inject(Fault::Drain(node))?;
    let node_id = world.get_node_id(node);
    world.run_until("the node is drained", |world| {
        let table = world.get_table();
        let mut replicas = table.assignments.iter().flat_map(|entry| entry.iter_replicas());
        let has_new_voters = |member: &NodeId| {
            let status = world.find_node(*member).and_then(|index| world.get_status(index));
            status.is_some_and(|status| status.controller_voters == table.controllers)
        };
        replicas.all(|other| other != node_id)
            && table.controllers.len() == member_count
            && !table.controllers.contains(&node_id)
            && table.controllers.iter().all(has_new_voters)
    })
}

#[test]
fn five_machines_drain_to_three_and_still_survive_a_failure() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 5),
        |world| {
            world.create_cluster()?;
            world.set_load(true);
            for member_count in [4, 3] {
                let leader = world.find_leader().unwrap();
                drain_node(world, leader, member_count)?;
                world.inject(Fault::Kill(leader))?;
                world.run_until("there is a leader", |world| world.find_leader().is_some())?;
            }
            world.inject(Fault::Kill(world.find_leader().unwrap()))?;
            world.wait_until_delivered()?;
            world.check_convergence()?;
            assert_eq!(world.get_table().controllers.len(), 5);
            Ok(())
        },
    );
}

#[test]
fn group_shrinks_to_four_after_an_eviction_and_drains_to_three() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 5),
        |world| {
            world.create_cluster()?;
            world.set_load(true);
            world.inject(Fault::Kill(0))?;
            let failed = world.get_node_id(0);
            world.run_until("the node is evicted", |world| !world.get_table().is_up(failed))?;
            assert_eq!(world.get_table().controllers.len(), 4);
            drain_node(world, 1, 3)?;
            for node in [1, 2] {
                world.inject(Fault::Kill(node))?;
            }
            world.wait_until_delivered()?;
            world.check_convergence()
        },
    );
}

#[test]
fn drain_finishes_while_another_node_is_in_a_crash_loop() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 5),
        |world| {
            world.create_cluster()?;
            let interval =
                Duration::from_millis(500).min(world.get_config().timeouts.rebalance_delay / 2);
            for restart_count in 0..20 {
                world.inject(Fault::Kill(1))?;
                world.lift(&Fault::Kill(1))?;
                world.run_for(interval)?;
                if restart_count == 0 {
                    world.inject(Fault::Drain(0))?;
                }
            }
            let mut replicas =
                world.get_table().assignments.iter().flat_map(|it| it.iter_replicas());
            assert!(replicas.all(|node_id| node_id != world.get_node_id(0)));
            drop(replicas);
            world.check_convergence()
        },
    );
}
