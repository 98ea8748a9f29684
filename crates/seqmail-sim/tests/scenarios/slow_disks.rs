//! Failure detection beside disks that are slow or hang.

use std::time::Duration;

use seqmail_sim::{DiskCondition, Fault, Reaction, Slowdown, WorldConfig, assert_scenario};

use super::support::*;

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

#[test]
fn hung_disk_is_evicted_while_other_writes_exceed_the_failure_timeout() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.run_load(millis(500))?;
        let hung = (world.find_leader().unwrap() + 1) % 5;
        world.inject(Fault::Disk(hung, DiskCondition::Hung))?;
        let mut stalls = (0..5).map(|node| Fault::Disk(node, DiskCondition::Hung)).cycle();
        for _ in 0..10 {
            world.inject_all(stalls.by_ref().take(5))?;
            world.run_for(millis(900))?;
            stalls.by_ref().take(5).try_for_each(|stall| world.lift(&stall))?;
            world.run_for(Duration::from_micros(20))?;
        }
        assert!(!is_up(world, hung));
        assert!((0..5).all(|node| node == hung || is_up(world, node)));
        world.check_convergence()
    });
}

#[test]
fn hung_disk_of_the_leader_is_not_taken_for_congestion() {
    let build_config = |seed| WorldConfig { node_counts: vec![3; 3], ..WorldConfig::new(seed, 3) };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.run_load(seconds(1))?;
        let leader = world.find_leader().unwrap();
        world.inject(Fault::Disk(leader, DiskCondition::Hung))?;
        assert!(world.run_for_at_most(millis(2400), |world| !is_up(world, leader))?);
        world.wait_until_delivered()
    });
}

#[test]
fn leader_stays_while_the_journals_of_its_quorum_have_a_backlog() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 3);
        // A write ends with its file, so these limit the disk's rate and not its latency.
        config.limits.journal_segment_bytes = 4096;
        config.workload.max_state_bytes = STATE_BYTES;
        config
    };
    const STATE_BYTES: usize = 1_500_000;
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        let leader = world.find_leader().unwrap();
        let subject = world.add_subject(|[.., standby]| standby != leader);
        let message = world.send_reaction(0, subject.actor, Reaction::Store(vec![7; STATE_BYTES]));
        world.wait_for_attempt(message)?;
        let slow_disks = (0..3).map(|node| Fault::Disk(node, DiskCondition::Slow(millis(100))));
        world.inject_all(slow_disks.chain([Fault::Kill(subject.standby)]))?;
        let start = world.get_time();
        world.run_until("the standby is evicted", |world| {
            assert_eq!(world.find_leader(), Some(leader));
            !is_up(world, subject.standby)
        })?;
        assert!(world.get_time() - start > seconds(5), "the eviction did not wait for a backlog");
        world.check_convergence()
    });
}

const SLOW_SYNC: Slowdown = Slowdown::Disk(Duration::from_millis(1500));

#[test]
fn idle_nodes_report_no_partner_whose_disk_is_as_slow_as_theirs() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        world.run_for(seconds(3))?;
        world.inject_all((0..5).map(|machine| Fault::SlowMachine(machine, SLOW_SYNC)))?;
        world.send(0, &[subject.actor]);
        world.run_for(seconds(10))?;
        assert!((0..5).all(|node| is_up(world, node) && get_join_version(world, node) == 1));
        world.check_convergence()
    });
}

#[test]
fn leader_stays_while_all_disks_are_equally_slow() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.run_load(seconds(1))?;
        let leader = world.find_leader().unwrap();
        for machine in 0..5 {
            world.inject(Fault::SlowMachine(machine, SLOW_SYNC))?;
            world.run_for(millis(50))?;
        }
        world.run_for(seconds(3))?;
        world.inject(Fault::Kill((leader + 1) % 5))?;
        assert!(!world.run_for_at_most(seconds(15), |it| it.find_leader() != Some(leader))?);
        world.check_convergence()
    });
}
