//! Failure detection beside disks that are slow or hang.

use std::time::Duration;

use seqmail_sim::{DiskCondition, Fault, assert_scenario};

use crate::support::*;

#[test]
fn silent_machine_is_evicted_while_every_disk_is_slow() {
    check_eviction_beside_slow_disks(Fault::Pause, millis(2400));
}

#[test]
fn hung_disk_is_evicted_while_every_disk_is_slow() {
    check_eviction_beside_slow_disks(|node| Fault::Disk(node, DiskCondition::Hung), seconds(4));
}

fn check_eviction_beside_slow_disks(build_fault: fn(usize) -> Fault, max_delay: Duration) {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.inject_all((0..5).map(|node| Fault::Disk(node, DiskCondition::Slow(millis(600)))))?;
        world.run_load(seconds(2))?;
        let silent = (world.find_leader().unwrap() + 1) % 5;
        world.lift(&Fault::Disk(silent, DiskCondition::Slow(millis(600))))?;
        world.inject(build_fault(silent))?;
        assert!(world.run_for_at_most(max_delay, |world| !is_up(world, silent))?);
        world.check_convergence()
    });
}

#[test]
fn stalled_disk_does_not_extend_its_own_timeout() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.run_load(millis(500))?;
        let node = (world.find_leader().unwrap() + 1) % 5;
        world.inject(Fault::Disk(node, DiskCondition::Hung))?;
        assert!(world.run_for_at_most(millis(1400), |world| !is_up(world, node))?);
        world.check_convergence()
    });
}

#[test]
fn leader_tolerates_a_disk_stall_within_the_failure_timeout() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.timeouts.failure = seconds(20);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        world.inject_all((0..5).map(|node| Fault::Disk(node, DiskCondition::Hung)))?;
        world.inject(Fault::Kill((leader + 1) % 5))?;
        assert!(!world.run_for_at_most(seconds(5), |world| world.find_leader() != Some(leader))?);
        world.check_convergence()
    });
}
