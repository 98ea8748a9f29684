//! The survey of table versions, before an election that relies on a lost voter or on one rack.

use seqmail_core::placement::CopyCount;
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
fn five_machines_in_three_racks_continue_after_a_power_loss_without_one() {
    assert_scenario(
        |seed| build_config(seed, &[0, 0, 0, 1, 2]),
        |world| {
            cut_all_power(world)?;
            restore_power(world, 0..4)?;
            let has_leader = world.run_for_at_most(seconds(10), |it| it.find_leader().is_some())?;
            assert!(has_leader, "no leader without the absent machine");
            Ok(())
        },
    );
}
