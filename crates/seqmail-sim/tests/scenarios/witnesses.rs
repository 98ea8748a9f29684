//! A commit needs either of two witnesses, and no floor in the frames of other shards.

use std::time::Duration;

use seqmail_core::placement::ShardHealth;
use seqmail_sim::{Fault, World, WorldConfig, assert_scenario};

use super::support::*;

fn build_config(seed: u64) -> WorldConfig {
    let mut config = WorldConfig::new(seed, 8);
    config.timeouts.standby_interval = seconds(30);
    config
}

/// Returns an actor, and its first witness, which is no replica of it or of client 0.
fn add_subject_with_witness(world: &mut World) -> (Subject, usize) {
    let subject = world.add_subject_where(|world, shard| {
        let witness = world.list_witnesses(shard)[0];
        !world.get_replicas(shard).contains(&Some(witness))
            && !world.list_client_nodes().contains(&witness)
    });
    (subject, world.list_witnesses(subject.shard)[0])
}

/// Calls the actor again and again for `duration`. Returns the number of calls and the longest one.
fn measure_calls(
    world: &mut World,
    subject: Subject,
    duration: Duration,
) -> Outcome<(usize, Duration)> {
    let (end, mut count, mut max_duration) = (world.get_time() + duration, 0, Duration::ZERO);
    while world.get_time() < end {
        let start = world.get_time();
        world.call_actor(subject.actor)?;
        (count, max_duration) = (count + 1, max_duration.max(world.get_time() - start));
    }
    Ok((count, max_duration))
}

#[test]
fn witness_that_stops_for_half_of_the_time_does_not_lower_the_rate() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let (subject, witness) = add_subject_with_witness(world);
        let mut counts = [0; 2];
        for (count, is_stopping) in counts.iter_mut().zip([false, true]) {
            for _ in 0..5 {
                world.inject_all(is_stopping.then_some(Fault::Pause(witness)))?;
                *count += measure_calls(world, subject, millis(100))?.0;
                world.lift_all()?;
                *count += measure_calls(world, subject, millis(100))?.0;
            }
        }
        assert!(counts[1] * 10 >= counts[0] * 9, "{counts:?} calls");
        world.check_convergence()
    });
}

#[test]
fn silent_witness_is_replaced_without_a_stall() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let (subject, witness) = add_subject_with_witness(world);
        world.call_actor(subject.actor)?;
        world.inject(Fault::PowerLoss(witness))?;
        let (_, max_duration) = measure_calls(world, subject, millis(1500))?;
        assert!(max_duration < millis(100), "{max_duration:?}");
        let witnesses = &world.get_assignment(subject.shard).witnesses;
        assert!(witnesses.has_current() && witnesses.is_complete);
        assert!(witnesses.iter_all().all(|node_id| node_id != world.get_node_id(witness)));
        world.check_convergence()
    });
}

#[test]
fn commit_that_only_the_second_witness_has_is_not_lost() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let (subject, first) = add_subject_with_witness(world);
        let absent = [subject.primary, world.list_witnesses(subject.shard)[1]];
        let copies = [subject.backup, subject.standby].map(|node| (node, world.copy_disk(node)));
        world.inject(Fault::Pause(first))?;
        world.call_actor(subject.actor)?;
        world.inject_all((0..8).map(Fault::PowerLoss))?;
        for (node, copy) in copies.into_iter().filter(|(node, _)| !absent.contains(node)) {
            world.restore_disk(node, copy);
        }
        world.lift(&Fault::Pause(first))?;
        let mut returning = (0..8).filter(|node| !absent.contains(node));
        returning.try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
        world.run_for(seconds(20))?;
        assert!(world.get_assignment(subject.shard).forks.is_empty());
        world.check_convergence()
    });
}

#[test]
fn witness_shows_that_every_copy_is_old() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let (subject, _) = add_subject_with_witness(world);
        let copies = subject.list_replicas().map(|node| (node, world.copy_disk(node)));
        world.call_actor(subject.actor)?;
        world.inject_all(subject.list_replicas().map(Fault::PowerLoss))?;
        copies.into_iter().for_each(|(node, copy)| world.restore_disk(node, copy));
        world.lift_all()?;
        world.run_for(seconds(15))?;
        assert_eq!(world.get_assignment(subject.shard).get_health(), ShardHealth::Stopped);
        Ok(())
    });
}
