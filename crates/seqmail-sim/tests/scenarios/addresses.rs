//! Nodes that restart at other addresses.

use seqmail_sim::{Fault, WorldConfig, assert_scenario, run_scenario};

use crate::support::*;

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

#[test]
fn process_whose_copy_has_joined_elects_no_leader() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            world.create_cluster()?;
            let original_blocks = world.isolate_node(0)?;
            world.run_for(seconds(4))?;
            world.inject(Fault::Kill(3))?;
            let copy = world.add_node(0)?;
            world.restore_disk(copy, world.copy_disk(0));
            world.lift(&Fault::Kill(copy))?;
            world.run_until("the copy is admitted", |world| get_join_version(world, copy) > 1)?;
            world.run_for(seconds(3))?;
            let blocks = world.isolate_node(2)?;
            world.run_until("the third machine is evicted", |world| !is_up(world, 2))?;
            world.inject_all([1, copy].map(Fault::Kill))?;
            original_blocks.iter().chain(&blocks).try_for_each(|block| world.lift(block))?;
            world.run_for(seconds(10))?;
            assert_eq!(world.find_leader(), None);

            world.wipe_disk(copy);
            // The checkers must know that the original is now an old disk.
            world.inject(Fault::Kill(0))?;
            world.restore_disk(0, world.copy_disk(0));
            world.check_convergence()
        },
    );
}
