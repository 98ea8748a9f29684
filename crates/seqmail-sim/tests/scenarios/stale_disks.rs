//! A disk has lost a commit that the standby lacks too, and the other replica stays away.

use std::time::Duration;

use seqmail_core::id::ShardId;
use seqmail_core::placement::ShardHealth;
use seqmail_sim::{DiskImage, Fault, Reaction, World, WorldConfig, assert_scenario};

use super::support::*;

const STATE_PATTERN: [u8; 16] = *b"committed state.";

fn build_lagging_standbys(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    config.timeouts.standby_interval = seconds(30);
    config
}

/// Commits a state with `STATE_PATTERN`, and writes nothing after it.
fn store_pattern(world: &mut World, subject: Subject) -> Outcome {
    let message = world.send_reaction(0, subject.actor, Reaction::Store(STATE_PATTERN.to_vec()));
    world.run_until("the state is committed", |world| is_confirmed(world, message))
}

/// Commits `STATE_PATTERN`, and returns the disks of `nodes` from before that.
fn copy_disks_before_commit<const N: usize>(
    world: &mut World,
    subject: Subject,
    nodes: [usize; N],
) -> Outcome<[DiskImage; N]> {
    let copies = nodes.map(|node| world.copy_disk(node));
    store_pattern(world, subject)?;
    world.run_for(millis(500))?;
    Ok(copies)
}

/// Returns a new subject whose primary is down, and whose backup is booting from an old disk.
fn start_old_backup_alone(world: &mut World) -> Outcome<Subject> {
    world.create_cluster()?;
    let subject = world.add_subject_apart(&world.list_client_nodes());
    let [copy] = copy_disks_before_commit(world, subject, [subject.backup])?;
    world.inject_all([subject.primary, subject.backup].map(Fault::PowerLoss))?;
    world.restore_disk(subject.backup, copy);
    world.lift(&Fault::PowerLoss(subject.backup))?;
    Ok(subject)
}

fn restart_after_readmission(world: &mut World, node: usize, delay: Duration) -> Outcome {
    let join_version = get_join_version(world, node);
    world
        .run_until("the node is admitted", |world| get_join_version(world, node) > join_version)?;
    world.run_for(delay)?;
    world.restart_machine(node)
}

fn build_random_config(seed: u64) -> WorldConfig {
    WorldConfig { node_counts: vec![1; 5], ..WorldConfig::draw(seed) }
}

/// Under load, stops both complete replicas of a shard, and returns the one that boots an old disk.
fn roll_back_random_replica(world: &mut World, rng: &mut fastrand::Rng) -> Outcome<usize> {
    world.create_cluster()?;
    world.start_steps();
    world.run_load(millis(rng.u64(..2000)))?;
    world.wait_until_redundant()?;
    let shard = ShardId(rng.u16(..world.get_table().shard_map.shard_count));
    let [primary, backup, _] = world.get_replicas(shard).map(Option::unwrap);
    let (old, partner) = if rng.bool() { (primary, backup) } else { (backup, primary) };
    // The copy lacks more than the node's last 200 ms, which no other node need have seen.
    let (copy, write_count) = (world.copy_disk(old), world.get_write_count(old));
    world.run_until("the node writes", |world| world.get_write_count(old) > write_count + 1)?;
    world.run_for(millis(rng.u64(300..1500)))?;
    world.inject_all([Fault::PowerLoss(partner), Fault::PowerLoss(old)])?;
    world.restore_disk(old, copy);
    world.run_for(millis(rng.u64(..3000)))?;
    world.lift(&Fault::PowerLoss(old))?;
    Ok(old)
}

/// Runs for much longer than `cold_start`, and checks that the shard has not continued.
fn assert_stopped(world: &mut World, subject: Subject) -> Outcome {
    world.start_read(0, subject.actor);
    world.run_for(seconds(15))?;
    assert_eq!(world.get_assignment(subject.shard).get_health(), ShardHealth::Stopped);
    Ok(())
}

/// After a total power loss, starts every machine except the primary's.
fn assert_stopped_until_primary_returns(world: &mut World, subject: Subject) -> Outcome {
    let mut returning = (0..5).filter(|machine| *machine != subject.primary);
    returning.try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
    world.run_for(seconds(10))?;
    assert_stopped(world, subject)?;
    world.check_convergence()
}

#[test]
fn old_disk_that_other_nodes_have_seen_ahead_stops_until_its_partner_returns() {
    for is_primary_old in [true, false] {
        assert_scenario(build_lagging_standbys, |world| {
            world.create_cluster()?;
            let subject = world.add_subject_apart(&world.list_client_nodes());
            let (old, partner) = match is_primary_old {
                true => (subject.primary, subject.backup),
                false => (subject.backup, subject.primary),
            };
            let copy = world.copy_disk(old);
            store_pattern(world, subject)?;
            world.run_for(millis(300))?;
            world.inject_all([Fault::PowerLoss(partner), Fault::PowerLoss(old)])?;
            world.restore_disk(old, copy);
            world.lift(&Fault::PowerLoss(old))?;
            assert_stopped(world, subject)?;
            world.restart_machine(old)?;
            assert_stopped(world, subject)?;
            world.check_convergence()
        });
    }
}

#[test]
fn old_disk_that_restarts_again_after_each_admission_stops() {
    for delay in [millis(10), millis(40)] {
        assert_scenario(build_lagging_standbys, |world| {
            let subject = start_old_backup_alone(world)?;
            for _ in 0..3 {
                restart_after_readmission(world, subject.backup, delay)?;
            }
            assert_stopped(world, subject)?;
            world.check_convergence()
        });
    }
}

#[test]
fn old_disk_stops_after_a_total_power_loss_from_which_its_partner_does_not_return() {
    assert_scenario(build_lagging_standbys, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart(&world.list_client_nodes());
        let [copy] = copy_disks_before_commit(world, subject, [subject.backup])?;
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        world.restore_disk(subject.backup, copy);
        assert_stopped_until_primary_returns(world, subject)
    });
}

#[test]
fn old_disk_stops_while_its_partner_and_the_standby_are_away() {
    let build_config =
        |seed| WorldConfig { node_counts: vec![1; 9], ..build_lagging_standbys(seed) };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let (clients, table) = (world.list_client_nodes(), world.get_table());
        let controllers: Vec<_> =
            table.controllers.iter().filter_map(|node_id| world.find_node(*node_id)).collect();
        let subject = world.add_subject(|nodes| {
            nodes.iter().all(|node| !clients.contains(node))
                && nodes.iter().any(|node| !controllers.contains(node))
        });
        let [copy] = copy_disks_before_commit(world, subject, [subject.backup])?;
        world.inject_all(subject.list_replicas().map(Fault::PowerLoss))?;
        world.restore_disk(subject.backup, copy);
        world.lift(&Fault::PowerLoss(subject.backup))?;
        assert_stopped(world, subject)?;
        world.check_convergence()
    });
}

#[test]
fn two_old_disks_stop() {
    assert_scenario(build_lagging_standbys, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart(&world.list_client_nodes());
        let pair = [subject.primary, subject.backup];
        let copies = copy_disks_before_commit(world, subject, pair)?;
        world.inject_all(pair.map(Fault::PowerLoss))?;
        pair.into_iter().zip(copies).for_each(|(node, copy)| world.restore_disk(node, copy));
        world.lift_all()?;
        assert_stopped(world, subject)
    });
}

#[test]
fn old_disk_stops_a_shard_whose_only_lost_commit_was_never_announced() {
    for is_power_loss_total in [false, true] {
        assert_scenario(build_lagging_standbys, |world| {
            world.create_cluster()?;
            let subject = world.add_subject_apart(&world.list_client_nodes());
            let other = world.add_subject(|[primary, backup, _]| {
                primary == subject.backup && backup != subject.primary
            });
            world.run_for(seconds(2))?;
            let [copy] = copy_disks_before_commit(world, other, [subject.backup])?;
            store_pattern(world, subject)?;
            let is_failing = |node: &usize| is_power_loss_total || *node == subject.backup;
            world.inject(Fault::PowerLoss(subject.primary))?;
            let failing = (0..5).filter(|node| *node != subject.primary).filter(is_failing);
            world.inject_all(failing.clone().map(Fault::PowerLoss))?;
            world.restore_disk(subject.backup, copy);
            failing.into_iter().try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
            restart_after_readmission(world, subject.backup, millis(40))?;
            assert_stopped(world, subject)?;
            world.check_convergence()
        });
    }
}

#[test]
fn repaired_old_disk_continues_alone_after_a_power_loss() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart(&world.list_client_nodes());
        let copy = world.copy_disk(subject.primary);
        world.run_load(seconds(2))?;
        world.set_load(false);
        world.inject(Fault::PowerLoss(subject.primary))?;
        world.restore_disk(subject.primary, copy);
        world.lift_all()?;
        world.run_for(seconds(5))?;
        world.wait_until_redundant()?;
        // The other nodes have seen more entries on this disk than it has even now.
        let [primary, backup, _] = world.get_replicas(subject.shard).map(Option::unwrap);
        assert_eq!(primary, subject.primary);
        world.destroy_machine(backup)?;
        world.restart_machine(primary)?;
        world.check_convergence()
    });
}

#[test]
fn bit_flip_in_the_last_commit_before_a_total_power_loss_is_not_taken_for_a_torn_write() {
    assert_scenario(build_lagging_standbys, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart(&world.list_client_nodes());
        world.run_for(seconds(1))?;
        store_pattern(world, subject)?;
        world.run_for(millis(200))?;
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        assert_eq!(world.corrupt_pattern(subject.backup, &STATE_PATTERN), 1);
        let backup_id = world.get_node_id(subject.backup);
        let mut returning = (0..5).filter(|machine| *machine != subject.primary);
        returning.try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        assert_ne!(world.get_node_id(subject.backup), backup_id, "the damage is not detected");
        // Three restarted voters of five wait for the primary, which may have a newer table.
        world.start_read(0, subject.actor);
        world.run_for(seconds(25))?;
        assert!(!world.is_client_idle(0));
        assert_eq!(world.list_awaited_nodes(), [world.get_node_id(subject.primary)].into());
        world.check_convergence()
    });
}

#[test]
fn old_disk_without_its_partner_loses_nothing_under_random_load_and_timing() {
    assert_scenario(build_random_config, |world| {
        let mut rng = fastrand::Rng::with_seed(world.get_config().seed);
        let old = roll_back_random_replica(world, &mut rng)?;
        for _ in 0..8 {
            world.run_for(millis(rng.u64(..3000)))?;
            let node = (old + rng.usize(1..5)) % 5;
            if rng.u8(..3) == 0 {
                world.reset_link(old, node);
            } else {
                world.inject(Fault::Pause(node))?;
                world.run_for(millis(rng.u64(..1500)))?;
                world.lift(&Fault::Pause(node))?;
            }
        }
        world.check_convergence()
    });
}

#[test]
fn old_disk_without_its_partner_loses_nothing_under_random_restarts() {
    assert_scenario(build_random_config, |world| {
        let mut rng = fastrand::Rng::with_seed(world.get_config().seed);
        let old = roll_back_random_replica(world, &mut rng)?;
        for _ in 0..8 {
            let max_delay = if rng.bool() { 300 } else { 3000 };
            world.run_for(millis(rng.u64(..max_delay)))?;
            let node = if rng.bool() { old } else { rng.usize(..5) };
            if rng.u8(..4) == 0 {
                world.inject(Fault::Pause(node))?;
                world.run_for(millis(rng.u64(..6000)))?;
                world.lift(&Fault::Pause(node))?;
            } else if world.get_status(node).is_some() {
                world.restart_machine(node)?;
            }
        }
        world.run_for(seconds(10))?;
        world.check_convergence()
    });
}

/// The copy shows its node as the survivor of two controller members.
#[test]
fn old_disk_from_the_repair_of_an_earlier_loss_does_not_elect_itself() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            world.create_cluster()?;
            world.inject(Fault::PowerLoss(1))?;
            world.declare_lost(world.get_node_id(1));
            world.run_until("the loss commits", |world| world.get_table().get_generation() > 0)?;
            world.run_for(seconds(1))?;
            let copy = world.copy_disk(0);
            world.wipe_disk(1);
            world.lift_all()?;
            world.wait_until_redundant()?;
            world.run_load(seconds(1))?;
            world.inject_all([0, 1].map(Fault::PowerLoss))?;
            world.restore_disk(0, copy);
            world.lift(&Fault::PowerLoss(0))?;
            world.run_for(seconds(5))?;
            assert_eq!(world.find_leader(), None);
            world.check_convergence()
        },
    );
}
