//! Nodes that restart at other addresses.

use seqmail_sim::{DiskCondition, Fault, World, WorldConfig, assert_scenario, run_scenario};

use super::support::*;

const MACHINE_COUNT: usize = 5;
const NODES_PER_MACHINE: usize = 12;

#[test]
fn nodes_find_each_other_soon_after_all_addresses_are_exchanged() {
    for seed in 0..2 {
        let node_counts = vec![NODES_PER_MACHINE; MACHINE_COUNT];
        let config = WorldConfig { node_counts, ..WorldConfig::new(seed, MACHINE_COUNT) };
        let report = run_scenario(config, |world| {
            world.create_cluster()?;
            world.inject_all((0..MACHINE_COUNT).map(Fault::PowerLoss))?;
            let mut disks: Vec<_> =
                world.iter_surviving_nodes().map(|node| world.copy_disk(node)).collect();
            disks.chunks_mut(NODES_PER_MACHINE).for_each(|disks| disks.rotate_left(5));
            disks.into_iter().enumerate().for_each(|(node, disk)| world.restore_disk(node, disk));
            let start = world.get_time();
            world.lift_all()?;
            world.wait_until_redundant()?;
            let duration = world.get_time() - start;
            assert!(duration < seconds(6), "the recovery took {duration:?}");
            world.run_load(millis(200))?;
            world.wait_until_delivered()
        });
        assert!(report.result.is_ok(), "{report}");
    }
}

/// The node that runs on a copy of the disk of node 0, on its machine.
const COPY: usize = 3;

fn start_copy(world: &mut World, is_same_address: bool) -> Outcome<[Fault; 2]> {
    world.create_cluster()?;
    replace_original(world, is_same_address)
}

/// Cuts node 0 off and starts its copy. Returns the faults that isolate node 0.
fn replace_original(world: &mut World, is_same_address: bool) -> Outcome<[Fault; 2]> {
    let blocks = world.isolate_node(0)?;
    // At another address, the peers accept the copy only after a silence of the original.
    world.run_for(seconds(if is_same_address { 0 } else { 4 }))?;
    world.inject(Fault::Kill(COPY))?;
    world.add_node(0)?;
    world.restore_disk(COPY, world.copy_disk(0));
    if is_same_address {
        world.assign_address(COPY, 0);
    }
    world.lift(&Fault::Kill(COPY))?;
    Ok(blocks)
}

/// Lets the copy and a peer run without `absent`, and then `absent` and the original without them.
/// Returns whether the first pair has kept a leader, and whether the second has elected one.
fn run_both_pairs(
    world: &mut World,
    absent: usize,
    original_blocks: [Fault; 2],
) -> Outcome<[bool; 2]> {
    let first_pair = [3 - absent, COPY];
    let blocks = world.isolate_node(absent)?;
    world.run_for(seconds(5))?;
    let has_first_leader = world.find_leader().is_some_and(|node| first_pair.contains(&node));
    world.inject_all(first_pair.map(Fault::Kill))?;
    // Frames in flight would tell `absent` what it has missed.
    world.inject(world.build_block(&first_pair, &[0, absent]))?;
    world.assign_address(0, 0);
    original_blocks.iter().chain(&blocks).try_for_each(|block| world.lift(block))?;
    let has_leader = |world: &World| world.find_leader().is_some();
    Ok([has_first_leader, world.run_for_at_most(seconds(10), has_leader)?])
}

fn restart_original(world: &mut World) -> Outcome {
    world.wipe_disk(COPY);
    world.assign_address(COPY, COPY);
    // The checkers must know that the original is now an old disk.
    world.inject(Fault::Kill(0))?;
    world.restore_disk(0, world.copy_disk(0));
    world.check_convergence()
}

fn is_confirmed_voter(world: &World, node: usize) -> bool {
    world.get_status(node).is_some_and(|it| it.controller_voters.contains(&it.node_id))
}

fn assert_joined_copy_supersedes_original(is_same_address: bool) {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            let blocks = start_copy(world, is_same_address)?;
            world.run_until("the copy is admitted", |world| get_join_version(world, COPY) > 1)?;
            world.run_for(seconds(3))?;
            assert_eq!(run_both_pairs(world, 2, blocks)?, [true, false]);
            assert!(!is_up(world, 2), "the copy and node 1 have committed nothing");
            restart_original(world)
        },
    );
}

#[test]
fn process_whose_copy_has_joined_elects_no_leader() {
    assert_joined_copy_supersedes_original(false);
}

#[test]
fn process_whose_copy_has_joined_at_the_same_address_elects_no_leader() {
    assert_joined_copy_supersedes_original(true);
}

fn find_follower(world: &World) -> usize {
    if world.find_leader() == Some(2) { 1 } else { 2 }
}

#[test]
fn voter_that_misses_the_admission_of_a_copy_gives_no_second_quorum() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            let blocks = start_copy(world, true)?;
            world.run_until("the copy is admitted", |world| get_join_version(world, COPY) > 1)?;
            assert_ne!(run_both_pairs(world, find_follower(world), blocks)?, [true, true]);
            restart_original(world)
        },
    );
}

#[test]
fn copy_is_confirmed_only_once_the_other_voters_reject_the_original() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            let blocks = start_copy(world, true)?;
            world.run_until("the copy is confirmed", |world| is_confirmed_voter(world, COPY))?;
            assert_eq!(run_both_pairs(world, find_follower(world), blocks)?, [true, false]);
            restart_original(world)
        },
    );
}

#[test]
fn new_disk_joins_the_copy_although_it_meets_the_original_first() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            world.create_cluster()?;
            let blocks = world.isolate_node(0)?;
            world.run_for(seconds(4))?;
            world.inject(Fault::Kill(2))?;
            let copy = world.add_node(0)?;
            world.restore_disk(copy, world.copy_disk(0));
            world.inject(world.build_block(&[0, copy], &[0, copy]))?;
            world.lift(&Fault::Kill(copy))?;
            world.run_until("the copy is admitted", |world| get_join_version(world, copy) > 1)?;
            world.run_for(seconds(3))?;
            let copy_block = world.build_block(&[1, copy], &[1, copy]);
            world.inject_all([Fault::PowerLoss(1), copy_block])?;
            world.wipe_disk(1);
            blocks.iter().try_for_each(|block| world.lift(block))?;
            world.lift(&Fault::PowerLoss(1))?;
            assert!(!world.run_for_at_most(seconds(8), |world| is_up(world, 1))?);
            assert!(world.get_status(1).unwrap().table_version > 0, "node 1 has met no original");
            world.lift_all()?;
            world.run_until("the new disk is admitted", |world| is_up(world, 1))?;
            assert_eq!(world.find_leader(), Some(copy));
            Ok(())
        },
    );
}

/// While a voter's disk hangs, a poll confirms the copy before its admission.
#[test]
fn copy_that_starts_beside_a_hung_disk_gives_no_second_quorum() {
    for absent in [1, 2] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 3),
            |world| {
                let blocks = start_copy(world, true)?;
                let hang = Fault::Disk(1, DiskCondition::Hung);
                world.inject(hang.clone())?;
                world
                    .run_until("the copy is confirmed", |world| is_confirmed_voter(world, COPY))?;
                world.lift(&hang)?;
                assert_eq!(run_both_pairs(world, absent, blocks)?, [true, false]);
                restart_original(world)
            },
        );
    }
}

/// No table supersedes the original, because it is cut off between its poll and its admission.
#[test]
fn original_that_restarted_beside_a_hung_disk_gives_no_second_quorum() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            world.create_cluster()?;
            let hang = Fault::Disk(1, DiskCondition::Hung);
            world.inject_all([Fault::Kill(0), hang.clone()])?;
            // The checkers must know that the copy makes this an old disk.
            world.restore_disk(0, world.copy_disk(0));
            world.lift(&Fault::Kill(0))?;
            world.run_until("the original is confirmed", |world| is_confirmed_voter(world, 0))?;
            let blocks = replace_original(world, true)?;
            assert_eq!(get_join_version(world, 0), 1, "the original has been admitted");
            world.lift(&hang)?;
            world.run_until("the copy is confirmed", |world| is_confirmed_voter(world, COPY))?;
            assert_eq!(run_both_pairs(world, find_follower(world), blocks)?, [true, false]);
            restart_original(world)
        },
    );
}
