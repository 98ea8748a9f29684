//! A commit needs either of two witnesses, and its floor reaches every node that has an effect of it.

use std::time::Duration;

use seqmail_core::metrics::Work;
use seqmail_core::placement::ShardHealth;
use seqmail_sim::{
    DiskCondition, Fault, SendOutcome, StepGraph, Vertex, World, WorldConfig, assert_scenario,
    run_scenario,
};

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

#[test]
fn round_costs_one_request_and_one_write_for_each_witness_and_spreads_its_floors() {
    const VERTEX_COUNT: usize = 400;
    let build_mesh = |seed| {
        let mut config = WorldConfig { racks: vec![0, 1, 2, 3], ..build_config(seed) };
        let build_vertex = |index: usize| Vertex {
            voters: [1, 7, 23].map(|offset| (index + offset) % VERTEX_COUNT).into(),
            step_time: Duration::ZERO,
        };
        let vertices = (0..VERTEX_COUNT).map(build_vertex).collect();
        let (step_count, step_period) = (30, millis(100));
        config.workload.step_graph =
            StepGraph { vertices, step_count, step_period, ..StepGraph::default() };
        config
    };
    for seed in 0..3 {
        let report = run_scenario(build_mesh(seed), |world| {
            world.create_cluster()?;
            world.start_steps();
            world.run_for(millis(1550))?;
            let start = world.get_totals().work_counts;
            world.run_for(seconds(1))?;
            let end = world.get_totals().work_counts;
            let count = |work| (end[work] - start[work]) as f64 / 80.0;
            assert!((0.9..1.1).contains(&count(Work::StepRound)));
            // A node has three witnesses, and asks the third only while another is late.
            assert!(count(Work::SentWitnessRequest) <= 3.0 && count(Work::WitnessWrite) < 1.5);
            // The backup and the standby alone would get at most four bytes each.
            assert!(count(Work::ReceivedFloorByte) > count(Work::Record) * 2.0 * 4.0);
            Ok(())
        });
        assert!(report.result.is_ok(), "{report}");
    }
}

/// The record never commits, so the confirmation is right to drop it, and the backup must not dispute that.
#[test]
fn position_that_no_witness_has_synced_causes_no_conflict() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let shard = world.get_table().shard_map.get_shard(world.get_client_actor(0));
        let ([primary, backup], witnesses) =
            (world.list_client_nodes(), world.list_witnesses(shard));
        let actor = world.add_actor(shard);
        world.call_actor(actor)?;
        world.run_for(seconds(2))?;
        let copy = world.copy_disk(primary);
        world.inject_all(witnesses.iter().map(|node| Fault::Disk(*node, DiskCondition::Hung)))?;
        let message = world.send(0, &[actor]);
        world.run_for(millis(100))?;
        // The probes of a new link carry all floors.
        witnesses.iter().for_each(|witness| world.reset_link(*witness, backup));
        world.run_for(millis(500))?;
        assert_eq!(world.get_outcome(message), SendOutcome::Unknown);
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        world.restore_disk(primary, copy);
        for node in (0..5).filter(|node| *node != backup) {
            world.lift(&Fault::Disk(node, DiskCondition::Hung))?;
            world.lift(&Fault::PowerLoss(node))?;
        }
        // If a witness's last write has survived the power loss, the shard waits for its backup.
        world.run_until("the controller decides", |world| {
            let entry = world.get_assignment(shard);
            entry.is_halted || !entry.forks.is_empty()
        })?;
        world.run_for(seconds(1))?;
        world.check_convergence()
    });
}
