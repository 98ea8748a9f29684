//! How soon a silent machine is evicted, and that a busy or stuttering one is not.

use std::time::Duration;

use seqmail_sim::{DiskCondition, Fault, PingBehavior, World, WorldConfig, assert_scenario};

use super::support::*;

/// Pauses the nodes at `offsets` from the controller's leader. Returns the time until they are evicted.
fn measure_eviction(world: &mut World, offsets: &[usize]) -> Outcome<Duration> {
    world.create_cluster()?;
    world.run_load(seconds(1) + millis(world.get_config().seed * 19))?;
    let (leader, start) = (world.find_leader().unwrap(), world.get_time());
    let nodes = Vec::from_iter(offsets.iter().map(|it| (leader + it) % world.get_node_count()));
    world.inject_all(nodes.iter().copied().map(Fault::Pause))?;
    world.run_until("they are evicted", |world| nodes.iter().all(|node| !is_up(world, *node)))?;
    let duration = world.get_time() - start;
    world.check_convergence()?;
    Ok(duration)
}

#[test]
fn silent_machine_is_evicted_within_half_a_second_even_if_it_leads() {
    for offsets in [&[1][..], &[0], &[0, 1]] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 8),
            |world| {
                let duration = measure_eviction(world, offsets)?;
                assert!(duration < millis(500), "{duration:?} at {offsets:?}");
                Ok(())
            },
        );
    }
}

#[test]
fn election_follows_a_short_failure_timeout_without_pings() {
    let build_config = |seed| {
        let mut config = WorldConfig { pings: PingBehavior::Blocked, ..build_five_machines(seed) };
        config.timeouts.failure = millis(200);
        config
    };
    assert_scenario(build_config, |world| {
        let duration = measure_eviction(world, &[0])?;
        assert!(duration < millis(400), "{duration:?}");
        Ok(())
    });
}

#[test]
fn failure_timeout_applies_to_a_busy_node_and_without_pings() {
    for pings in [PingBehavior::AnsweredInPause, PingBehavior::Blocked] {
        assert_scenario(
            |seed| WorldConfig { pings, ..build_five_machines(seed) },
            |world| {
                let duration = measure_eviction(world, &[1])?;
                assert!((millis(650)..millis(1000)).contains(&duration), "{duration:?}");
                Ok(())
            },
        );
    }
}

#[test]
fn node_that_computes_one_pass_is_evicted_only_after_seven_failure_timeouts() {
    for offset in [0, 1] {
        assert_scenario(
            |seed| WorldConfig {
                pings: PingBehavior::ComputingInPause,
                ..WorldConfig::new(seed, 8)
            },
            |world| {
                let duration = measure_eviction(world, &[offset])?;
                assert!((seconds(5)..seconds(6)).contains(&duration), "{duration:?} at {offset}");
                Ok(())
            },
        );
    }
}

#[test]
fn machines_that_stop_briefly_or_all_together_are_not_evicted() {
    for (nodes, stop) in [(1..2, millis(180)), (0..5, millis(180)), (0..5, millis(600))] {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            world.run_load(seconds(1))?;
            for _ in 0..10 {
                world.inject_all(nodes.clone().map(Fault::Pause))?;
                world.run_for(stop)?;
                world.lift_all()?;
                world.run_for(millis(20))?;
            }
            world.run_for(seconds(1))?;
            assert!((0..5).all(|node| is_up(world, node) && get_join_version(world, node) == 1));
            world.check_convergence()
        });
    }
}

#[test]
fn past_stop_of_all_machines_does_not_delay_an_eviction() {
    let build_faults: [fn(usize) -> Fault; 2] =
        [Fault::Pause, |node| Fault::Disk(node, DiskCondition::Hung)];
    for build_fault in build_faults {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            world.run_for(seconds(1))?;
            world.inject_all((0..5).map(build_fault))?;
            world.run_load(seconds(30))?;
            world.lift_all()?;
            world.run_for(seconds(3))?;
            let (node, start) = ((world.find_leader().unwrap() + 1) % 5, world.get_time());
            world.inject(build_fault(node))?;
            world.run_until("it is evicted", |world| !is_up(world, node))?;
            let duration = world.get_time() - start;
            assert!(duration < seconds(4), "{duration:?} after {:?}", build_fault(node));
            world.check_convergence()
        });
    }
}
