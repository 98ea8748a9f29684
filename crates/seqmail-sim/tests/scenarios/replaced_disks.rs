//! A cluster of two machines, of which one starts on an empty disk.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_sim::{Fault, WorldConfig, assert_scenario};

use super::support::*;

/// The survivor keeps dialing the old disk's address, and each dial displaces the new disk's link.
#[test]
fn survivor_of_two_admits_a_new_disk_that_it_keeps_dialing() {
    for wiped_node in 0..2 {
        assert_scenario(
            |seed| WorldConfig::new(seed, 2),
            |world| {
                world.create_cluster()?;
                world.run_load(millis(500))?;
                let old_id = world.get_node_id(wiped_node);
                world.inject(Fault::Kill(wiped_node))?;
                world.wipe_disk(wiped_node);
                world.run_for(millis(200 * world.get_config().seed))?;
                world.lift(&Fault::Kill(wiped_node))?;
                world.run_until("the new disk is admitted", |world| {
                    world.get_node_id(wiped_node) != old_id && is_up(world, wiped_node)
                })?;
                assert!(world.get_table().is_lost(old_id));
                world.check_convergence()
            },
        );
    }
}

/// With fast disks, the survivor commits several tables between two ticks.
#[test]
pub(super) fn readmitted_voter_is_not_excluded_repeatedly() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 2);
        config.process.max_sync_time = Duration::from_micros(200);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        let own_id = world.get_node_id(1);
        world.inject(Fault::Kill(1))?;
        let own_disk = world.copy_disk(1);
        world.wipe_disk(1);
        world.lift(&Fault::Kill(1))?;
        world.run_until("the disk counts as lost", |world| world.get_table().is_lost(own_id))?;
        world.run_for(millis(3 * world.get_config().seed))?;
        world.inject(Fault::Kill(1))?;
        world.restore_disk(1, own_disk);
        world.lift(&Fault::Kill(1))?;
        let generations = RefCell::new(BTreeSet::new());
        let has_many_generations = world.run_for_at_most(seconds(10), |world| {
            let mut generations = generations.borrow_mut();
            generations.insert(world.get_table().get_generation());
            generations.len() > 4
        })?;
        assert!(!has_many_generations, "the survivor keeps starting generations");
        assert!(is_up(world, 1) && world.get_node_id(1) == own_id);
        world.check_convergence()
    });
}
