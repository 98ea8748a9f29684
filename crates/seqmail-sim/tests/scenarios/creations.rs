//! The end of a creation, and disk replacements beside a machine with the disks of an earlier one.

use std::collections::BTreeSet;

use seqmail_core::id::ShardId;
use seqmail_sim::{Fault, World, WorldConfig, assert_scenario};

use super::support::*;

const LEFTOVER_MACHINE: usize = 1;

#[test]
fn creation_ends_after_an_unlisted_node_has_become_a_voter() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            world.start_creation()?;
            world.run_until("a founder has the table", |world| {
                world.get_status(0).is_some_and(|status| status.table_version > 0)
            })?;
            let block = Fault::Block {
                sources: vec![world.get_node_host(0), world.get_node_host(1)],
                destinations: vec![world.get_administrator_host()],
            };
            world.inject(block.clone())?;
            // The administrator has started, and so does not list it.
            let unlisted = world.add_node(2)?;
            world.wait_until_redundant()?;
            assert!(world.get_table().controllers.contains(&world.get_node_id(unlisted)));
            assert!(!world.is_administrator_idle());
            world.lift(&block)?;
            world.finish_creation()?;
            world.check_convergence()
        },
    );
}

#[test]
fn leftover_machine_with_most_addresses_does_not_block_a_disk_replacement() {
    assert_scenario(
        |seed| build_config(seed, 2),
        |world| {
            let added = start_leftover_machine(world)?;
            for node in [0, added] {
                replace_disk(world, node)?;
                world.run_until("the empty disk has a table", |world| {
                    world.get_status(node).is_some_and(|status| status.table_version > 0)
                })?;
                wait_until_repaired(world)?;
            }
            check_convergence_after_wipe(world)
        },
    );
}

#[test]
fn disk_replacement_continues_when_the_leftover_machine_stops() {
    assert_scenario(
        |seed| build_config(seed, 2),
        |world| {
            start_leftover_machine(world)?;
            replace_disk(world, 0)?;
            world.run_for(seconds(10))?;
            world.inject(Fault::PowerLoss(LEFTOVER_MACHINE))?;
            wait_until_repaired(world)?;
            check_convergence_after_wipe(world)
        },
    );
}

#[test]
fn successive_disk_replacements_do_not_revive_an_earlier_creation() {
    assert_scenario(
        |seed| build_config(seed, 1),
        |world| {
            let added = start_leftover_machine(world)?;
            replace_disk(world, 0)?;
            wait_until_repaired(world)?;
            replace_disk_beside_paused_node(world, added)?;
            wait_until_repaired(world)?;
            check_convergence_after_wipe(world)
        },
    );
}

/// The second empty disk sees only the leftover machine, as after a disk replacement in a cluster of
/// two. Only the recorded creation tells the difference.
#[test]
fn earlier_creation_that_is_cut_off_from_the_current_one_is_not_revived() {
    assert_scenario(
        |seed| build_config(seed, 1),
        |world| {
            let added = start_leftover_machine(world)?;
            world.inject(Fault::Pause(added))?;
            replace_disk(world, 0)?;
            world.run_for(seconds(2))?;
            world.inject_all([world.build_block(&[0], &[1]), world.build_block(&[1], &[0])])?;
            world.lift(&Fault::Pause(added))?;
            wait_until_repaired(world)?;
            replace_disk_beside_paused_node(world, added)?;
            wait_until_repaired(world)?;
            check_convergence_after_wipe(world)
        },
    );
}

fn build_config(seed: u64, leftover_node_count: usize) -> WorldConfig {
    WorldConfig { node_counts: vec![1, leftover_node_count], ..WorldConfig::new(seed, 2) }
}

/// Returns an added node. It and node 0 are then the whole current creation.
fn start_leftover_machine(world: &mut World) -> Outcome<usize> {
    let config = world.get_config();
    let mut earlier = World::new(WorldConfig { seed: !config.seed, ..config.clone() });
    earlier.create_cluster()?;
    earlier.wait_until_redundant()?;
    world.create_cluster()?;
    world.distribute_creation_record()?;
    assert_ne!(earlier.get_table().creation_id, world.get_table().creation_id);
    let added = world.add_node(world.get_node_count())?;
    world.wait_until_redundant()?;
    world.run_load(seconds(1))?;
    world.wait_until_delivered()?;
    world.inject(Fault::PowerLoss(LEFTOVER_MACHINE))?;
    (1..added).for_each(|node| world.mount_leftover_disk(node, earlier.copy_disk(node)));
    world.lift(&Fault::PowerLoss(LEFTOVER_MACHINE))?;
    wait_until_repaired(world)?;
    Ok(added)
}

fn replace_disk(world: &mut World, node: usize) -> Outcome {
    let power_loss = Fault::PowerLoss(world.get_machine(node));
    world.inject(power_loss.clone())?;
    world.wipe_disk(node);
    world.lift(&power_loss)
}

/// Only the leftover machine answers the new disk until node 0 resumes.
fn replace_disk_beside_paused_node(world: &mut World, node: usize) -> Outcome {
    world.inject(Fault::Pause(0))?;
    replace_disk(world, node)?;
    world.run_for(seconds(8))?;
    assert!(!world.get_status(node).unwrap().is_joined);
    world.lift(&Fault::Pause(0))
}

fn wait_until_repaired(world: &mut World) -> Outcome {
    let absent_machines = BTreeSet::from([LEFTOVER_MACHINE]);
    let is_repaired =
        |world: &World| world.find_missing_redundancy_without(&absent_machines).is_none();
    for _ in 0..30 {
        if !world.run_for_at_most(seconds(1), is_repaired)? {
            // The survivor of two gets no table version from the leftover addresses.
            for node in world.list_awaited_addresses() {
                assert_eq!(world.get_machine(node), LEFTOVER_MACHINE);
                world.declare_address_lost(node);
            }
        }
    }
    assert_eq!(world.find_missing_redundancy_without(&absent_machines), None);
    let actor = world.add_actor(ShardId(0));
    world.call_actor(actor)?;
    world.run_for(seconds(2))
}

fn check_convergence_after_wipe(world: &mut World) -> Outcome {
    world.inject(Fault::PowerLoss(LEFTOVER_MACHINE))?;
    (1..world.get_node_count() - 1).for_each(|node| world.wipe_disk(node));
    world.check_convergence()
}

/// Most addresses run an earlier creation before the administrator's first change.
#[test]
pub(super) fn administrator_keeps_the_creation_that_it_has_made() {
    assert_scenario(
        |seed| build_config(seed, 2),
        |world| {
            let config = world.get_config();
            let mut earlier = World::new(WorldConfig { seed: !config.seed, ..config.clone() });
            earlier.create_cluster()?;
            world.create_cluster()?;
            // They have no record of the creation, and would stop at the conflict.
            world.inject_all([0, 1].map(Fault::KillClient))?;
            let power_loss = Fault::PowerLoss(LEFTOVER_MACHINE);
            world.inject(power_loss.clone())?;
            let disks = [1, 2].map(|node| (node, world.copy_disk(node)));
            (1..3).for_each(|node| world.mount_leftover_disk(node, earlier.copy_disk(node)));
            world.lift(&power_loss)?;
            world.run_for(seconds(8))?;
            world.place_graph();
            world.run_for(seconds(2))?;
            world.inject(power_loss.clone())?;
            disks.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
            world.lift(&power_loss)?;
            world.run_until("the graph is placed", |world| {
                !world.get_table().shard_map.graphs.is_empty()
            })?;
            world.check_convergence()
        },
    );
}
