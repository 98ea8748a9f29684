//! The survey of table versions, before an election that relies on a lost voter or on one rack.

use seqmail_core::placement::CopyCount;
use seqmail_sim::declaration_schedule::commit_to_every_shard;
use seqmail_sim::{Fault, World, WorldConfig, assert_scenario};

use super::support::*;

fn build_config(seed: u64, racks: &[usize]) -> WorldConfig {
    WorldConfig { racks: racks.to_vec(), ..WorldConfig::new(seed, racks.len()) }
}

fn cut_all_power(world: &mut World) -> Outcome {
    world.create_cluster()?;
    world.run_load(seconds(1))?;
    world.inject_all((0..world.get_node_count()).map(Fault::PowerLoss))
}

fn restore_power(world: &mut World, machines: impl IntoIterator<Item = usize>) -> Outcome {
    machines.into_iter().try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))
}

#[test]
fn majority_rack_restarts_beside_a_node_at_a_new_address() {
    assert_scenario(
        |seed| build_config(seed, &[0, 0, 1]),
        |world| {
            cut_all_power(world)?;
            world.change_address(2);
            world.check_convergence()
        },
    );
}

#[test]
fn empty_disk_joins_beside_a_node_at_a_new_address() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            cut_all_power(world)?;
            world.change_address(1);
            world.wipe_disk(2);
            world.check_convergence()
        },
    );
}

#[test]
fn absent_machine_with_two_addresses_counts_once() {
    assert_scenario(build_five_machines, |world| {
        cut_all_power(world)?;
        world.change_address(4);
        restore_power(world, 0..4)?;
        world.run_until("a leader is elected", |world| world.find_leader().is_some())
    });
}

/// Machine 5 replaces machine 3, and joins the rack of machine 4. The others have not heard of that.
#[test]
fn new_machine_of_another_rack_does_not_pass_for_a_retired_one_of_the_majority_rack() {
    assert_scenario(
        |seed| WorldConfig { racks: vec![0, 0, 0, 0, 1, 1], ..WorldConfig::new(seed, 5) },
        |world| {
            world.create_cluster()?;
            world.wait_until_redundant()?;
            world.inject(Fault::PowerLoss(4))?;
            let copies = [0, 1, 2].map(|node| (node, world.copy_disk(node)));
            let new_node = world.add_node(5)?;
            world.inject(Fault::Drain(3))?;
            world.run_for(seconds(5))?;
            world.destroy_machine(3)?;
            world.unlist_node(3);

            world.inject_all([0, 1, 2, 5].map(Fault::PowerLoss))?;
            copies.into_iter().for_each(|(node, copy)| world.restore_disk(node, copy));
            restore_power(world, [0, 1, 2, 4])?;
            assert!(!world.run_for_at_most(seconds(10), |world| world.find_leader().is_some())?);
            assert!(world.list_awaited_addresses().contains(&new_node));
            Ok(())
        },
    );
}

/// The cluster file lists a machine that never starts, and that the survey may omit.
#[test]
fn survey_that_needs_no_operator_names_no_address() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 4),
        |world| {
            world.create_cluster()?;
            world.destroy_machine(3)?;
            world.run_for(seconds(5))?;
            world.inject_all((0..3).map(Fault::PowerLoss))?;
            restore_power(world, 0..3)?;
            world.run_until("a leader is elected", |world| {
                assert_eq!(world.list_awaited_addresses(), [].into());
                world.find_leader().is_some()
            })
        },
    );
}

#[test]
fn one_declaration_suffices_with_three_copies_and_a_majority_rack() {
    assert_scenario(
        |seed| WorldConfig { copy_count: CopyCount::Three, ..build_config(seed, &[0, 0, 0, 0, 1]) },
        |world| {
            cut_all_power(world)?;
            let node_id = world.get_node_id(4);
            world.destroy_machine(4)?;
            restore_power(world, 0..4)?;
            world.run_until("the voter is awaited", |it| {
                it.list_awaited_nodes().contains(&node_id)
            })?;
            world.declare_lost(node_id);
            world.run_until("the loss is recorded", |world| world.get_table().is_lost(node_id))?;
            world.wait_until_delivered()?;
            world.run_for(seconds(3))?;
            assert_eq!(world.list_awaited_addresses(), [].into());
            Ok(())
        },
    );
}

/// Node 0 finishes its survey and is paused. The others continue, and three return on old disks.
#[test]
fn finished_survey_does_not_cover_later_restarts() {
    assert_scenario(
        |seed| build_config(seed, &[0, 0, 0, 0, 1]),
        |world| {
            world.create_cluster()?;
            world.inject_all((0..4).map(Fault::PowerLoss).chain([Fault::Pause(4)]))?;
            restore_power(world, 0..4)?;
            let is_waiting =
                |world: &World| !world.get_status(0).unwrap().awaited_addresses.is_empty();
            world.run_for(seconds(3))?;
            assert_eq!(world.list_awaited_addresses(), [4].into());
            let copies = [1, 2, 3].map(|node| (node, world.copy_disk(node)));
            let block = world.build_block(&[4], &[1, 2, 3]);
            world.inject(block.clone())?;
            world.lift(&Fault::Pause(4))?;
            world.run_until("the survey has ended", |world| !is_waiting(world))?;
            world.inject(Fault::Pause(0))?;
            world.lift(&block)?;
            world.run_load(seconds(3))?;
            world.wait_until_delivered()?;

            world.inject_all((1..5).map(Fault::PowerLoss))?;
            copies.into_iter().for_each(|(node, copy)| world.restore_disk(node, copy));
            restore_power(world, 1..4)?;
            world.lift(&Fault::Pause(0))?;
            assert!(!world.run_for_at_most(seconds(10), |world| world.find_leader().is_some())?);
            world.check_convergence()
        },
    );
}

/// An expected failure: the controller has one member in each rack, and needs all three.
#[test]
#[should_panic(expected = "no leader without the absent machine")]
fn five_machines_in_three_racks_continue_after_a_power_loss_without_one_of_the_large_rack() {
    assert_scenario(
        |seed| build_config(seed, &[0, 0, 0, 1, 2]),
        |world| {
            cut_all_power(world)?;
            let is_voter =
                |node: &usize| world.get_table().controllers.contains(&world.get_node_id(*node));
            let absent = (0..3).find(is_voter).unwrap();
            restore_power(world, (0..5).filter(|machine| *machine != absent))?;
            let has_leader = world.run_for_at_most(seconds(10), |it| it.find_leader().is_some())?;
            assert!(has_leader, "no leader without the absent machine");
            Ok(())
        },
    );
}

/// Machines 0 to 3 start on the disks of one instant, exactly as after a total power loss. Machine 4
/// is the only one with the later commits.
#[test]
fn five_machines_in_three_racks_must_wait_for_the_machine_of_a_small_rack() {
    assert_scenario(
        |seed| build_config(seed, &[0, 0, 0, 1, 2]),
        |world| {
            world.create_cluster()?;
            world.wait_until_redundant()?;
            world.inject_all((0..3).map(Fault::PowerLoss))?;
            let copy = world.copy_disk(3);
            commit_to_every_shard(world)?;
            world.inject_all([3, 4].map(Fault::PowerLoss))?;
            world.restore_disk(3, copy);
            restore_power(world, 0..4)?;
            assert!(!world.run_for_at_most(seconds(10), |world| world.find_leader().is_some())?);
            world.check_convergence()
        },
    );
}

/// An expected failure: the leader has the longest log, and surveys the cluster file of its own start.
#[test]
#[should_panic(expected = "the survey waits for removed machines")]
fn leader_that_has_kept_running_waits_for_no_removed_machine() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 6),
        |world| {
            world.create_cluster()?;
            for machine in [4, 5] {
                world.inject(Fault::Drain(machine))?;
                world.run_for(seconds(10))?;
                world.destroy_machine(machine)?;
                world.unlist_node(machine);
            }
            world.inject(Fault::PowerLoss(3))?;
            world.run_for(seconds(20))?;
            let leader = world.find_leader().unwrap();
            let others = (0..3).filter(|machine| *machine != leader);
            // Only the leader logs the admission of machine 3.
            world.inject_all(others.clone().map(Fault::Pause))?;
            restore_power(world, [3])?;
            world.run_for(seconds(1))?;
            world.inject_all(others.clone().map(Fault::PowerLoss))?;
            others.clone().try_for_each(|machine| world.lift(&Fault::Pause(machine)))?;
            world.run_for(seconds(5))?;
            restore_power(world, others)?;
            world.run_for(seconds(20))?;
            assert_eq!(
                world.list_awaited_addresses().len(),
                0,
                "the survey waits for removed machines"
            );
            Ok(())
        },
    );
}

/// An expected failure: machines 6 to 9 take the addresses of the four nodes of machine 5, and so the
/// old table takes them for one silent machine.
#[test]
#[should_panic(expected = "old disks have elected a leader")]
fn machines_at_the_addresses_of_one_former_machine_count_separately() {
    assert_scenario(
        |seed| WorldConfig { node_counts: vec![1, 1, 1, 1, 1, 4], ..WorldConfig::new(seed, 6) },
        |world| {
            world.create_cluster()?;
            world.inject(Fault::PowerLoss(4))?;
            world.run_for(seconds(15))?;
            let copies = [2, 3].map(|node| (node, world.copy_disk(node)));
            world.inject_all([0, 1].map(Fault::PowerLoss))?;
            for former in 5..9 {
                world.inject(Fault::Drain(former))?;
                world.run_for(seconds(10))?;
                world.inject_all([Fault::Kill(former), Fault::PowerLoss(former + 1)])?;
                let node = world.add_node(former + 1)?;
                world.reuse_address(node, former);
                restore_power(world, [former + 1])?;
                world.run_for(seconds(10))?;
            }
            world.inject_all([2, 3, 6, 7, 8, 9].map(Fault::PowerLoss))?;
            copies.into_iter().for_each(|(node, copy)| world.restore_disk(node, copy));
            restore_power(world, 0..5)?;
            let has_leader = world.run_for_at_most(seconds(10), |it| it.find_leader().is_some())?;
            assert!(!has_leader, "old disks have elected a leader");
            Ok(())
        },
    );
}
