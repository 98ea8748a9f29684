//! One disk fault beside machines that are only away. No absence, however long, may cost a commit.

use std::time::Duration;

use seqmail_core::placement::ShardHealth;
use seqmail_sim::{Fault, Reaction, World, WorldConfig, assert_scenario};

use super::support::*;

/// Far longer than any timeout.
const ABSENCE: Duration = seconds(20);

fn build_lagging_standbys(seed: u64, machine_count: usize) -> WorldConfig {
    let mut config = WorldConfig::new(seed, machine_count);
    config.timeouts.standby_interval = seconds(30);
    if seed % 2 == 1 {
        config.timeouts.cold_start = Duration::ZERO;
    }
    config
}

fn commit_state(world: &mut World, subject: Subject) -> Outcome {
    let message = world.send_reaction(0, subject.actor, Reaction::Store(b"state".to_vec()));
    world.run_until("the state is committed", |world| is_confirmed(world, message))
}

fn list_machines(world: &World) -> std::ops::Range<usize> {
    0..world.get_config().node_counts.len()
}

/// Returns the new actor of the shard that journals the sends of client 0.
fn add_subject_beside_client(world: &mut World) -> Subject {
    let shard = world.get_table().shard_map.get_shard(world.get_client_actor(0));
    let [primary, backup, standby] = world.get_replicas(shard).map(Option::unwrap);
    Subject { actor: world.add_actor(shard), shard, primary, backup, standby }
}

fn assert_waits_for(world: &mut World, node: usize) -> Outcome {
    world.run_for(ABSENCE)?;
    assert!(world.list_awaited_nodes().contains(&world.get_node_id(node)));
    Ok(())
}

/// Returns the time from now until every shard commits.
fn measure_recovery(world: &mut World) -> Outcome<Duration> {
    let (start, version) = (world.get_time(), world.get_table().version);
    world.run_until("every shard commits", |world| {
        let table = world.get_table();
        let is_serving = |node| {
            let member = world.find_node(node).map(|node| get_join_version(world, node));
            member.is_some_and(|join_version| join_version > version)
        };
        (table.assignments.iter())
            .all(|entry| entry.is_active() && entry.complete.into_iter().all(is_serving))
    })?;
    Ok(world.get_time() - start)
}

#[test]
pub(super) fn corrupt_last_write_beside_a_paused_peer_loses_no_accepted_send() {
    for machine_count in [3, 5] {
        assert_scenario(
            |seed| build_lagging_standbys(seed, machine_count),
            |world| {
                world.create_cluster()?;
                let subject = add_subject_beside_client(world);
                world.run_for(seconds(1))?;
                let copy = world.copy_disk(subject.primary);
                world.send_and_wait(0, &[subject.actor])?;
                world.inject_all([Fault::Kill(subject.primary), Fault::Pause(subject.backup)])?;
                // A corrupt last write is dropped like a torn one, which leaves this copy.
                world.restore_disk(subject.primary, copy);
                world.lift(&Fault::Kill(subject.primary))?;
                assert_waits_for(world, subject.backup)?;
                world.check_convergence()
            },
        );
    }
}

#[test]
fn old_primary_and_returning_standby_do_not_overwrite_a_paused_backup() {
    for machine_count in [3, 4, 5] {
        assert_scenario(
            |seed| build_lagging_standbys(seed, machine_count),
            |world| {
                world.create_cluster()?;
                let subject = add_subject_beside_client(world);
                let copy = world.copy_disk(subject.primary);
                world.inject(Fault::Kill(subject.standby))?;
                world.run_for(seconds(2))?;
                commit_state(world, subject)?;
                world.inject_all([Fault::Kill(subject.primary), Fault::Pause(subject.backup)])?;
                world.restore_disk(subject.primary, copy);
                world.lift(&Fault::Kill(subject.primary))?;
                world.lift(&Fault::Kill(subject.standby))?;
                world.start_read(0, subject.actor);
                assert_waits_for(world, subject.backup)?;
                world.check_convergence()
            },
        );
    }
}

#[test]
pub(super) fn old_disk_whose_partners_all_boot_late_waits_for_them() {
    assert_scenario(
        |seed| WorldConfig { client_count: 1, ..build_lagging_standbys(seed, 24) },
        |world| {
            world.create_cluster()?;
            let table = world.get_table().clone();
            let is_controller = |node| table.controllers.contains(&world.get_node_id(node));
            let controllers: Vec<_> =
                list_machines(world).filter(|node| is_controller(*node)).collect();
            let subject = world.add_subject_apart(&controllers);
            let copy = world.copy_disk(subject.primary);
            commit_state(world, subject)?;
            world.inject_all(list_machines(world).map(Fault::PowerLoss))?;
            world.restore_disk(subject.primary, copy);
            for node in controllers.into_iter().chain([subject.primary]) {
                world.lift(&Fault::PowerLoss(node))?;
            }
            world.start_read(0, subject.actor);
            assert_waits_for(world, subject.backup)?;
            world.check_convergence()
        },
    );
}

/// No client has seen the sender's commit, but the recipient has journaled its message.
#[test]
pub(super) fn commit_that_only_another_shard_depends_on_is_not_lost() {
    assert_scenario(
        |seed| build_lagging_standbys(seed, 8),
        |world| {
            world.create_cluster()?;
            let sender = world.add_subject_apart(&world.list_client_nodes());
            let recipient = world.add_subject_apart(&sender.list_replicas());
            let copy = world.copy_disk(sender.backup);
            let message =
                world.send(0, &[sender.actor, recipient.actor, world.get_client_actor(1)]);
            let forwarded = world.wait_for_attempt(message)?.expect("the sender forwards it");
            let output = world.wait_for_attempt(forwarded)?.expect("the recipient forwards it");
            world.run_until("the receipt is on a disk", |world| {
                !world.list_durable_machines(output).is_empty()
            })?;
            world.inject_all(list_machines(world).map(Fault::PowerLoss))?;
            world.restore_disk(sender.backup, copy);
            let mut returning = list_machines(world).filter(|node| *node != sender.primary);
            returning.try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
            assert_waits_for(world, sender.primary)?;
            assert_eq!(world.get_assignment(sender.shard).get_health(), ShardHealth::Stopped);
            world.check_convergence()
        },
    );
}

#[test]
fn old_disk_does_not_elect_a_leader_with_a_node_that_missed_the_commit() {
    assert_scenario(
        |seed| build_lagging_standbys(seed, 3),
        |world| {
            world.create_cluster()?;
            let subject = world.add_subject(|[primary, backup, _]| primary != 2 && backup != 2);
            let copy = world.copy_disk(0);
            world.inject(Fault::PowerLoss(2))?;
            world.run_for(seconds(5))?;
            commit_state(world, subject)?;
            world.inject_all([0, 1].map(Fault::PowerLoss))?;
            world.restore_disk(0, copy);
            [0, 2].into_iter().try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
            assert_waits_for(world, 1)?;
            assert_eq!(world.find_leader(), None);
            world.start_read(0, subject.actor);
            world.check_convergence()
        },
    );
}

#[test]
fn restart_of_all_machines_waits_for_no_timer() {
    for (machine_count, is_stop_staggered) in [(2, false), (3, true), (8, false), (8, true)] {
        assert_scenario(
            |seed| {
                let mut config = WorldConfig::new(seed, machine_count);
                config.timeouts.cold_start = seconds(60);
                config
            },
            |world| {
                world.create_cluster()?;
                world.run_load(seconds(1))?;
                for node in list_machines(world) {
                    world.inject(Fault::Kill(node))?;
                    world.run_for(if is_stop_staggered { millis(200) } else { Duration::ZERO })?;
                }
                world.lift_all()?;
                let duration = measure_recovery(world)?;
                assert!(duration < millis(700), "{duration:?}");
                world.check_convergence()
            },
        );
    }
}

#[test]
fn total_power_loss_under_load_with_one_machine_gone_needs_no_operator() {
    for machine_count in [4, 5, 8] {
        assert_scenario(
            |seed| WorldConfig::new(seed, machine_count),
            |world| {
                world.create_cluster()?;
                world.run_load(seconds(2))?;
                world.inject_all(list_machines(world).map(Fault::PowerLoss))?;
                world.destroy_machine(world.get_config().seed as usize % machine_count)?;
                world.lift_all()?;
                let duration = measure_recovery(world)?;
                assert!(duration < seconds(4), "{duration:?}");
                world.check_convergence()
            },
        );
    }
}

#[test]
fn three_machines_wait_for_the_one_that_is_gone_until_it_is_declared_lost() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            world.create_cluster()?;
            world.run_load(seconds(2))?;
            world.inject_all(list_machines(world).map(Fault::PowerLoss))?;
            world.destroy_machine(0)?;
            world.lift_all()?;
            assert_waits_for(world, 0)?;
            world.declare_lost(world.get_node_id(0));
            world.check_convergence()
        },
    );
}

#[test]
fn two_machines_recover_from_one_wiped_disk() {
    for (wiped_node, is_power_loss_total) in [(0, false), (1, false), (0, true), (1, true)] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 2),
            |world| {
                world.create_cluster()?;
                world.run_load(seconds(2))?;
                let is_failing = |node: &usize| is_power_loss_total || *node == wiped_node;
                world.inject_all(list_machines(world).filter(is_failing).map(Fault::PowerLoss))?;
                world.wipe_disk(wiped_node);
                world.check_convergence()
            },
        );
    }
}

#[test]
fn machine_is_lost_while_one_of_two_votes_moves_between_its_nodes() {
    for delay in (0..8).map(millis) {
        assert_scenario(
            |seed| WorldConfig { node_counts: vec![2, 1], ..WorldConfig::new(seed, 2) },
            |world| {
                world.create_cluster()?;
                let is_voter = |world: &World, node| {
                    world.get_table().controllers.contains(&world.get_node_id(node))
                };
                let voter = if is_voter(world, 0) { 0 } else { 1 };
                let successor_id = world.get_node_id(1 - voter);
                world.inject(Fault::Drain(voter))?;
                world.run_until("the vote moves", |world| {
                    world.get_status(2).unwrap().controller_voters.contains(&successor_id)
                })?;
                world.run_for(delay / 4)?;
                world.inject(Fault::PowerLoss(0))?;
                (0..2).for_each(|node| world.wipe_disk(node));
                world.check_convergence()
            },
        );
    }
}

#[test]
fn declaration_does_not_override_a_known_commit() {
    assert_scenario(
        |seed| build_lagging_standbys(seed, 5),
        |world| {
            world.create_cluster()?;
            let subject = add_subject_beside_client(world);
            let copy = world.copy_disk(subject.primary);
            commit_state(world, subject)?;
            world.inject_all([subject.primary, subject.backup].map(Fault::PowerLoss))?;
            world.restore_disk(subject.primary, copy);
            world.lift(&Fault::PowerLoss(subject.primary))?;
            world.declare_lost(world.get_node_id(subject.backup));
            world.run_for(ABSENCE)?;
            assert!(world.get_table().is_lost(world.get_node_id(subject.backup)));
            assert_eq!(world.get_assignment(subject.shard).get_health(), ShardHealth::Stopped);
            world.check_convergence()
        },
    );
}

/// Calls `check` once the subject's shard continues on an old disk, after a wrong declaration of its
/// backup. No other machine has seen the backup's commits. It gets the fault that keeps the backup
/// away. An early copy also lacks table versions, epochs and Raft terms.
fn assert_after_wrong_declaration(
    is_copy_early: bool,
    check: impl Fn(&mut World, Subject, Fault) -> Outcome,
) {
    for outage in [Fault::Kill as fn(usize) -> Fault, Fault::Pause] {
        assert_scenario(
            |seed| build_lagging_standbys(seed, 3),
            |world| {
                world.create_cluster()?;
                let subject = add_subject_beside_client(world);
                let early_copy = world.copy_disk(subject.primary);
                world.inject(Fault::Kill(subject.standby))?;
                for _ in 0..3 {
                    world.run_for(seconds(2))?;
                    world.restart_machine(subject.backup)?;
                }
                world.run_for(seconds(3))?;
                let copy =
                    if is_copy_early { early_copy } else { world.copy_disk(subject.primary) };
                commit_state(world, subject)?;
                world.run_for(seconds(1))?;
                let mut faults = vec![Fault::KillClient(0), Fault::KillClient(1)];
                faults.extend([Fault::Kill(subject.primary), outage(subject.backup)]);
                world.inject_all(faults)?;
                world.restore_disk(subject.primary, copy);
                world.lift(&Fault::Kill(subject.primary))?;
                world.lift(&Fault::Kill(subject.standby))?;
                let backup_id = world.get_node_id(subject.backup);
                world.allow_branches();
                world.declare_lost(backup_id);
                world.run_until("the shard continues", |world| {
                    let assignment = world.get_assignment(subject.shard);
                    assignment.is_active() && !assignment.complete.contains(&backup_id)
                })?;
                check(world, subject, outage(subject.backup))
            },
        );
    }
}

/// The backup's commits are lost to the run, but only on the operator's command.
#[test]
fn replica_that_returns_with_lost_commits_keeps_them_and_is_reported() {
    for is_copy_early in [false, true] {
        assert_after_wrong_declaration(is_copy_early, |world, subject, outage| {
            let backup_id = world.get_node_id(subject.backup);
            world.lift(&outage)?;
            world.check_conflict()?;
            let divergence = &world.get_table().recovery.diverged_nodes[&backup_id];
            assert!(divergence.is_failure());
            assert!(divergence.records.iter().any(|records| records.shard == subject.shard));
            world.discard_generation(world.get_generation(subject.backup))?;
            world.run_for(seconds(10))?;
            assert!(!world.get_status(subject.backup).unwrap().is_joined);
            // Its next start leaves that journal as it is, and takes a new one.
            world.restart_machine(subject.backup)?;
            assert_ne!(world.get_node_id(subject.backup), backup_id);
            world.wait_until_redundant()
        });
    }
}

/// The old disk is a complete replica of the backup's table, and its copies have the later epochs.
#[test]
fn replica_that_returns_with_accepted_sends_continues_once_the_branch_is_discarded() {
    for is_copy_early in [false, true] {
        assert_after_wrong_declaration(is_copy_early, |world, subject, outage| {
            let backup_id = world.get_node_id(subject.backup);
            world.cancel_declarations();
            world.lift(&outage)?;
            world.check_conflict()?;
            world.discard_generation(world.get_generation(subject.primary))?;
            world.set_operator(true);
            world.wait_until_redundant()?;
            world.check_convergence()?;
            assert_eq!(world.get_node_id(subject.backup), backup_id);
            Ok(())
        });
    }
}

/// The controller keeps its quorum, so the shard forks within the backup's generation. That takes two
/// old disks, the primary's and the witness's.
#[test]
fn replica_with_commits_beyond_a_fork_of_its_own_generation_stops_the_run() {
    assert_scenario(
        |seed| build_lagging_standbys(seed, 8),
        |world| {
            world.create_cluster()?;
            let subject = add_subject_beside_client(world);
            world.run_for(seconds(1))?;
            let witness = world.list_witnesses(subject.shard)[0];
            let copies = [subject.primary, witness].map(|it| (it, world.copy_disk(it)));
            let replicas = [subject.primary, subject.backup, witness];
            let others: Vec<_> =
                list_machines(world).filter(|node| !replicas.contains(node)).collect();
            world.inject_all(others.iter().copied().map(Fault::PowerLoss))?;
            commit_state(world, subject)?;
            world.run_for(seconds(1))?;
            world.inject_all([Fault::KillClient(0), Fault::KillClient(1)])?;
            world.inject_all(replicas.map(Fault::PowerLoss))?;
            others.iter().try_for_each(|node| world.lift(&Fault::PowerLoss(*node)))?;
            for (node, copy) in copies {
                world.restore_disk(node, copy);
                world.lift(&Fault::PowerLoss(node))?;
            }
            world.run_until("the other machines continue", |world| {
                world.find_missing_redundancy_without(&[subject.backup].into()).is_none()
            })?;
            assert_eq!(world.get_table().get_generation(), 0);
            world.lift(&Fault::PowerLoss(subject.backup))?;
            world.check_conflict()?;
            assert_eq!(world.get_generation(subject.backup), 0);
            world.discard_generation(0)?;
            world.set_operator(true);
            world.wait_until_redundant()
        },
    );
}

/// The replicas hear the other machines and reach none, so an old disk could undo their records.
#[test]
fn record_that_only_two_machines_know_of_has_no_effect() {
    for isolation in [millis(300), ABSENCE] {
        assert_scenario(
            |seed| build_lagging_standbys(seed, 5),
            |world| {
                world.create_cluster()?;
                let subject = world.add_subject_apart_from_client();
                let neighbor = world.add_actor(subject.shard);
                world.call_actor(subject.actor)?;
                world.run_for(seconds(2))?;
                let copy = world.copy_disk(subject.primary);
                let replicas = [subject.primary, subject.backup];
                let others: Vec<_> =
                    list_machines(world).filter(|node| !replicas.contains(node)).collect();
                let block = world.build_block(&replicas, &others);
                world.inject(block.clone())?;
                let message = world.send(0, &[subject.actor, neighbor, world.get_client_actor(0)]);
                let forwarded = world.wait_for_attempt(message)?.expect("the actor forwards it");
                world.run_for(isolation)?;
                assert_eq!(world.list_durable_machines(forwarded).len(), 2);
                assert_eq!(list_handlers(world, forwarded), []);
                world.inject_all(replicas.map(Fault::PowerLoss))?;
                world.restore_disk(subject.primary, copy);
                world.run_for(seconds(3))?;
                world.lift(&block)?;
                world.lift(&Fault::PowerLoss(subject.primary))?;
                world.run_until("the shard continues", |world| {
                    !world.get_assignment(subject.shard).forks.is_empty()
                })?;
                world.lift(&Fault::PowerLoss(subject.backup))?;
                world.run_for(seconds(10))?;
                assert!(world.get_table().recovery.diverged_nodes.is_empty());
                assert!(is_up(world, subject.backup));
                world.check_convergence()
            },
        );
    }
}

#[test]
fn partners_report_a_disk_that_has_lost_synced_writes() {
    for is_power_loss_total in [false, true] {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            world.run_load(seconds(1))?;
            let copy = world.copy_disk(0);
            world.run_for(seconds(2))?;
            let failing = list_machines(world).filter(|node| is_power_loss_total || *node == 0);
            world.inject_all(failing.map(Fault::PowerLoss))?;
            world.restore_disk(0, copy);
            world.check_convergence()?;
            let is_reported = |node: &usize| world.get_status(*node).unwrap().has_lost_writes;
            assert_eq!(list_machines(world).filter(is_reported).collect::<Vec<_>>(), [0]);
            Ok(())
        });
    }
}

/// The lost machine is still a voter, and restarted members cannot tell how old their record of it is.
#[test]
fn declaration_is_requested_again_after_a_power_loss_just_after_its_commit() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            world.create_cluster()?;
            world.inject_all(list_machines(world).map(Fault::PowerLoss))?;
            world.destroy_machine(0)?;
            world.lift_all()?;
            world.declare_lost(world.get_node_id(0));
            world.run_until("the loss commits", |world| world.get_table().get_generation() > 0)?;
            world.cancel_declarations();
            world.inject_all([1, 2].map(Fault::PowerLoss))?;
            world.lift_all()?;
            assert_waits_for(world, 0)?;
            assert_eq!(world.list_awaited_addresses(), [0].into());
            world.declare_address_lost(0);
            world.declare_lost(world.get_node_id(0));
            world.check_convergence()
        },
    );
}

/// The former member has missed its removal, and most of the voters that it knows are gone.
#[test]
fn former_controller_member_awaits_no_machine() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 8),
        |world| {
            world.create_cluster()?;
            let members = world.get_table().controllers.iter();
            let members: Vec<_> = members.filter_map(|id| world.find_node(*id)).collect();
            for (rank, &member) in members[..3].iter().enumerate() {
                world.inject(Fault::Kill(member))?;
                world.run_for(seconds(3))?;
                if rank > 0 {
                    world.destroy_machine(member)?;
                }
            }
            world.lift_all()?;
            world.wait_until_redundant()?;
            world.run_for(seconds(1))?;
            assert!(!world.get_table().controllers.contains(&world.get_node_id(members[0])));
            assert_eq!(world.list_awaited_nodes(), [].into());
            world.check_convergence()
        },
    );
}

#[test]
fn node_in_a_crash_loop_does_not_prolong_a_cold_start() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.inject(Fault::Kill(4))?;
        world.run_for(seconds(5))?;
        world.inject_all((0..4).map(Fault::PowerLoss))?;
        (0..3).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        for _ in 0..7 {
            world.lift(&Fault::Kill(4))?;
            world.run_for(millis(150))?;
            world.inject(Fault::Kill(4))?;
            world.run_for(seconds(1))?;
        }
        assert!((0..3).all(|node| get_join_version(world, node) > 1));
        world.check_convergence()
    });
}
