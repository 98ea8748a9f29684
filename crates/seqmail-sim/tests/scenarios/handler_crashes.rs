//! An actor that has crashed nodes stays suspended until `resume`, and no longer.

use seqmail_core::id::ShardId;
use seqmail_sim::{Fault, Reaction, World, assert_scenario};

use super::support::*;

fn is_suspended(world: &World, shard: ShardId) -> bool {
    let primary = world.get_replicas(shard)[0];
    let status = primary.and_then(|node| world.get_shard_status(node, shard));
    status.is_some_and(|status| !status.faults.is_empty())
}

/// Returns an actor that has crashed nodes and is now suspended, in a redundant cluster.
fn suspend_subject(world: &mut World) -> Outcome<Subject> {
    world.create_cluster()?;
    let subject = world.add_subject(|_| true);
    world.inject(Fault::CrashingActor(subject.actor))?;
    world.submit_command(subject.actor, Reaction::Multicast(Vec::new()));
    wait_for_suspension(world, subject.shard)?;
    assert!(world.get_handler_crash_count() >= 2);
    Ok(subject)
}

fn wait_for_suspension(world: &mut World, shard: ShardId) -> Outcome {
    world.wait_until_redundant()?;
    world.run_until("the actor is suspended", |world| is_suspended(world, shard))?;
    world.wait_until_redundant()
}

fn restart_all_machines(world: &mut World) -> Outcome {
    let faults: Vec<_> = (0..world.get_node_count()).map(Fault::PowerLoss).collect();
    world.inject_all(faults.clone())?;
    faults.iter().try_for_each(|fault| world.lift(fault))
}

/// Calls `disturb` with each original replica, and restarts all machines after each call.
fn assert_no_further_crash(disturb: impl Fn(&mut World, Subject, usize) -> Outcome) {
    assert_scenario(build_five_machines, |world| {
        let subject = suspend_subject(world)?;
        let crash_count = world.get_handler_crash_count();
        for node in subject.list_replicas() {
            disturb(world, subject, node)?;
            wait_for_suspension(world, subject.shard)?;
            restart_all_machines(world)?;
            wait_for_suspension(world, subject.shard)?;
            assert_eq!(world.get_handler_crash_count(), crash_count);
        }
        world.lift_all()?;
        world.check_convergence()
    });
}

#[test]
fn suspension_survives_restarts_of_its_primary_and_of_all_nodes() {
    assert_no_further_crash(|world, subject, _| {
        world.restart_machine(world.get_primary(subject.actor))
    });
}

#[test]
fn suspension_survives_the_loss_of_every_original_replica() {
    assert_no_further_crash(|world, _, node| {
        world.inject(Fault::Kill(node))?;
        world.wipe_disk(node);
        world.lift(&Fault::Kill(node))
    });
}

#[test]
fn node_that_was_down_during_resume_does_not_suspend_the_actor_again() {
    assert_scenario(build_five_machines, |world| {
        let subject = suspend_subject(world)?;
        let absences = [subject.primary, subject.backup].map(Fault::Kill);
        for absence in &absences {
            world.inject(absence.clone())?;
            world.run_for(seconds(5))?;
        }
        world.lift(&Fault::CrashingActor(subject.actor))?;
        world.call_actor(subject.actor)?;
        // Keeps the administrator from resuming the actor a second time.
        world.inject(Fault::CrashingActor(subject.actor))?;
        restart_all_machines(world)?;
        absences.iter().try_for_each(|absence| world.lift(absence))?;
        world.wait_until_redundant()?;
        world.run_for(seconds(2))?;

        let crash_count = world.get_handler_crash_count();
        world.submit_command(subject.actor, Reaction::Multicast(Vec::new()));
        world
            .run_until("the handler runs", |world| world.get_handler_crash_count() > crash_count)?;
        world.lift_all()?;
        world.check_convergence()
    });
}
