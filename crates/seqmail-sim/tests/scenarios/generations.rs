//! Disks that return after the cluster has replaced, retired or declared machines.

use std::cell::Cell;
use std::time::Duration;

use seqmail_core::id::ShardId;
use seqmail_core::placement::{ShardHealth, get_generation};
use seqmail_sim::declaration_schedule::{
    LastObservation, commit_to_every_shard, replace_disk_repeatedly, run_branch_with_stopped_shard,
    run_cut_off_member, run_old_disk_branch,
};
use seqmail_sim::{Fault, SendOutcome, World, WorldConfig, assert_scenario};

use super::support::*;

fn replace_disk(world: &mut World, node: usize) -> Outcome {
    world.inject(Fault::PowerLoss(node))?;
    world.wipe_disk(node);
    world.lift(&Fault::PowerLoss(node))?;
    world.wait_until_redundant()
}

fn declare_and_wait(world: &mut World, node: usize) -> Outcome {
    let node_id = world.get_node_id(node);
    world.declare_lost(node_id);
    world.run_until("the loss is recorded", |world| world.get_table().is_lost(node_id))?;
    world.run_for(seconds(1))
}

/// Node 0 has the old disk. A paused node may still believe that it leads.
fn assert_no_election(world: &mut World) -> Outcome {
    let has_elected = |world: &World| world.find_leader() == Some(0);
    assert!(!world.run_for_at_most(seconds(8), has_elected)?);
    Ok(())
}

#[test]
fn old_disk_does_not_rely_on_a_loss_that_it_has_recorded() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            world.create_cluster()?;
            world.inject(Fault::PowerLoss(2))?;
            world.run_for(seconds(4))?;
            world.inject(Fault::PowerLoss(1))?;
            world.declare_lost(world.get_node_id(1));
            world.run_until("node 2 is awaited", |world| {
                world.list_awaited_addresses().contains(&2)
            })?;
            world.declare_address_lost(2);
            declare_and_wait(world, 1)?;
            let copy = world.copy_disk(0);
            world.wipe_disk(1);
            world.lift(&Fault::PowerLoss(1))?;
            world.run_until("the new disk starts another wait for node 2", |world| {
                world.list_awaited_addresses().contains(&2)
            })?;
            world.declare_address_lost(2);
            world.run_until("the new disk has replaced the lost voter", |world| {
                let voters = world.get_status(1).unwrap().controller_voters;
                voters.len() == 2 && voters.contains(&world.get_node_id(1))
            })?;
            commit_to_every_shard(world)?;
            world.inject_all([0, 1].map(Fault::PowerLoss))?;
            world.restore_disk(0, copy);
            [0, 2].into_iter().try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
            assert_no_election(world)?;
            assert_eq!(world.list_awaited_addresses(), [1].into());
            world.check_convergence()
        },
    );
}

/// Node 1 answers the old disk's dials under a new id, and then pauses.
#[test]
fn old_disk_does_not_take_a_repaired_peer_for_a_new_loss() {
    for machine_count in [2, 3] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 2),
            |world| {
                world.create_cluster()?;
                let copy = world.copy_disk(0);
                if machine_count == 3 {
                    world.add_node(2)?;
                    world.wait_until_redundant()?;
                }
                replace_disk(world, 1)?;
                replace_disk(world, 0)?;
                commit_to_every_shard(world)?;
                world.inject_all((2..machine_count).map(Fault::Pause))?;
                world.inject(Fault::Kill(0))?;
                world.restore_disk(0, copy);
                world.lift(&Fault::Kill(0))?;
                world.run_for(millis(5 + 5 * world.get_config().seed))?;
                world.inject(Fault::Pause(1))?;
                assert_no_election(world)?;
                world.check_convergence()
            },
        );
    }
}

#[test]
fn declaration_of_a_retired_voter_waits_for_the_machines_that_replaced_it() {
    for is_drained in [true, false] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 2),
            |world| {
                world.create_cluster()?;
                let (copy, retired_id) = (world.copy_disk(0), world.get_node_id(1));
                if !is_drained {
                    world.destroy_machine(1)?;
                    declare_and_wait(world, 1)?;
                }
                (2..4).try_for_each(|machine| world.add_node(machine).map(drop))?;
                world.wait_until_redundant()?;
                if is_drained {
                    world.inject(Fault::Drain(1))?;
                    world.run_for(seconds(10))?;
                    world.destroy_machine(1)?;
                    world.wait_until_redundant()?;
                }
                commit_to_every_shard(world)?;
                world.inject_all([0, 2, 3].map(Fault::PowerLoss))?;
                world.restore_disk(0, copy);
                world.lift(&Fault::PowerLoss(0))?;
                world.run_for(seconds(2))?;
                world.declare_lost(retired_id);
                world.declare_address_lost(1);
                assert_no_election(world)?;
                assert_eq!(world.list_awaited_addresses(), [2, 3].into());
                world.check_convergence()
            },
        );
    }
}

#[test]
fn two_machines_that_were_each_declared_lost_continue_together() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            world.create_cluster()?;
            commit_to_every_shard(world)?;
            world.allow_branches();
            world.inject(Fault::PowerLoss(1))?;
            declare_and_wait(world, 1)?;
            world.inject(Fault::PowerLoss(0))?;
            world.lift(&Fault::PowerLoss(1))?;
            world.declare_lost(world.get_node_id(0));
            world.run_until("node 1 has a generation too", |world| {
                world.get_status(1).is_some_and(|status| status.table_version >= 1 << 32)
            })?;
            world.cancel_declarations();
            world.check_convergence()?;
            world.inject_all([0, 1].map(Fault::PowerLoss))?;
            world.check_convergence()
        },
    );
}

/// Node 0 starts a generation on an old disk, after a wrong declaration. Alone it commits nothing.
#[test]
fn generation_without_commits_does_not_replace_a_history_with_commits() {
    for machine_count in [2, 4] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 2),
            |world| {
                world.create_cluster()?;
                let copy = world.copy_disk(0);
                (2..machine_count).try_for_each(|machine| world.add_node(machine).map(drop))?;
                world.restart_machine(1)?;
                world.wait_until_redundant()?;
                commit_to_every_shard(world)?;
                world.inject_all((0..machine_count).map(Fault::PowerLoss))?;
                world.restore_disk(0, copy);
                world.lift(&Fault::PowerLoss(0))?;
                world.run_for(seconds(2))?;
                world.allow_branches();
                world.declare_lost(world.get_node_id(1));
                (2..machine_count).for_each(|node| world.declare_address_lost(node));
                world.run_until("node 0 starts a generation", |world| {
                    world.get_table().get_generation() > 0
                })?;
                let generation = world.get_table().get_generation();
                world.run_for(seconds(1))?;
                world.cancel_declarations();
                world.check_convergence()?;
                assert!(world.get_table().get_generation() > generation);
                assert_eq!(world.get_table().recovery.diverged_nodes, [].into());
                Ok(())
            },
        );
    }
}

/// Nodes 1 and 2 lose power last, so they have uncommitted records of shards that continue without them.
#[test]
fn disks_that_return_after_a_declaration_or_an_empty_mount_resume_their_shards() {
    for is_mount_empty in [false, true] {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            let stopped = world.add_subject(|[primary, backup, _]| [primary, backup] == [1, 2]);
            let continued = world.add_subject(|[primary, backup, _]| [primary, backup] == [2, 3]);
            world.call_actor(stopped.actor)?;
            world.call_actor(continued.actor)?;
            world.inject(Fault::Pause(continued.backup))?;
            let message = world.send(0, &[continued.actor, stopped.actor]);
            world.run_load(millis(200))?;
            world.inject_all((0..5).map(Fault::PowerLoss))?;
            world.lift(&Fault::Pause(continued.backup))?;
            [0, 3, 4].into_iter().try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
            let disks = [1, 2].map(|node| (node, world.get_node_id(node), world.copy_disk(node)));
            for (node, node_id, _) in &disks {
                if is_mount_empty {
                    world.wipe_disk(*node);
                    world.lift(&Fault::PowerLoss(*node))?;
                } else {
                    world.declare_lost(*node_id);
                }
            }
            world.run_until("the other shards continue", |world| {
                world.get_assignment(continued.shard).forks.len() > 1
            })?;
            world.run_for(seconds(3))?;
            assert_eq!(world.get_assignment(stopped.shard).get_health(), ShardHealth::Stopped);
            for (node, _, disk) in disks.clone() {
                if is_mount_empty {
                    world.inject(Fault::PowerLoss(node))?;
                    world.restore_disk(node, disk);
                }
                world.lift(&Fault::PowerLoss(node))?;
                world.run_for(seconds(5))?;
            }
            world.check_convergence()?;
            assert!(is_confirmed(world, message) || world.list_attempts(message).is_empty());
            assert!(!world.get_table().recovery.diverged_nodes.is_empty(), "no node had a tail");
            assert!(disks.iter().all(|(node, node_id, _)| world.get_node_id(*node) == *node_id));
            Ok(())
        });
    }
}

/// The table still lists the first disk, as lost, when that returns in place of the second.
#[test]
fn disk_that_is_mounted_late_replaces_the_empty_one_of_two_machines() {
    for delay in [50, 400, 1000, 5000].map(millis) {
        assert_scenario(
            |seed| WorldConfig::new(seed, 2),
            |world| {
                world.create_cluster()?;
                world.run_load(seconds(1))?;
                world.inject_all([0, 1].map(Fault::PowerLoss))?;
                let disk = world.copy_disk(1);
                world.wipe_disk(1);
                world.lift_all()?;
                world.run_for(delay)?;
                world.inject(Fault::PowerLoss(1))?;
                world.restore_disk(1, disk);
                world.check_convergence()
            },
        );
    }
}

fn return_declared_member(world: &mut World) -> Outcome {
    world.create_cluster()?;
    replace_running_member(world)
}

/// Node 0 keeps running while node 2, which is new or was killed, replaces it. Then it returns, node 2
/// is cut off, and node 1 is down with an empty disk.
fn replace_running_member(world: &mut World) -> Outcome {
    let blocks = world.isolate_node(0)?;
    if world.get_node_count() == 2 {
        declare_and_wait(world, 0)?;
        world.inject(Fault::Kill(2))?;
        world.add_node(2)?;
    }
    world.inject(world.build_block(&[0, 2], &[0, 2]))?;
    world.lift(&Fault::Kill(2))?;
    declare_and_wait(world, 0)?;
    world.cancel_declarations();
    commit_to_every_shard(world)?;
    world.run_for(seconds(4))?;
    world.inject_all([Fault::PowerLoss(1), world.build_block(&[1, 2], &[1, 2])])?;
    world.wipe_disk(1);
    // Node 0 closes its silent connections, whose frames in flight show a newer table.
    world.run_for(seconds(4))?;
    blocks.iter().try_for_each(|block| world.lift(block))
}

/// Only the cluster file of the new disk lists node 2.
#[test]
fn declared_member_does_not_elect_itself_when_the_disk_of_its_peer_is_replaced() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            return_declared_member(world)?;
            world.lift(&Fault::PowerLoss(1))?;
            assert_no_election(world)?;
            assert!(world.list_awaited_addresses().contains(&2));
            world.check_convergence()
        },
    );
}

/// Only the operator's cluster file lists node 2.
#[test]
fn declared_member_does_not_elect_itself_when_its_peer_is_declared() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            let peer = world.get_node_id(1);
            return_declared_member(world)?;
            world.declare_lost(peer);
            assert_no_election(world)?;
            assert!(world.list_awaited_addresses().contains(&2));
            world.check_convergence()
        },
    );
}

/// The table on the first disk of node 1 lists that disk, and not node 2.
#[test]
fn declared_member_does_not_elect_itself_when_its_peer_starts_on_an_earlier_disk() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            world.create_cluster()?;
            let first_disk = world.copy_disk(1);
            replace_disk(world, 1)?;
            replace_running_member(world)?;
            world.restore_disk(1, first_disk);
            world.lift(&Fault::PowerLoss(1))?;
            assert_no_election(world)?;
            assert!(world.list_awaited_addresses().contains(&2));
            world.check_convergence()
        },
    );
}

/// Leaves nodes 0 and 1 as the voters.
fn remove_third_machine(world: &mut World, is_declared: bool) -> Outcome {
    world.create_cluster()?;
    world.inject(Fault::Kill(2))?;
    if is_declared {
        declare_and_wait(world, 2)?;
    }
    world.run_until("two voters remain", |world| {
        (0..2).all(|node| world.get_status(node).unwrap().controller_voters.len() == 2)
    })
}

/// The table of node 0 lists node 2 as down or lost, although it has rejoined and has the only current copy.
#[test]
fn declared_member_waits_for_a_machine_that_has_rejoined_without_it() {
    for (was_declared, is_peer_declared) in [(false, true), (true, true), (true, false)] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 3),
            |world| {
                let peer = world.get_node_id(1);
                remove_third_machine(world, was_declared)?;
                replace_running_member(world)?;
                if is_peer_declared {
                    world.declare_lost(peer);
                } else {
                    world.lift(&Fault::PowerLoss(1))?;
                }
                assert_no_election(world)?;
                assert!(world.list_awaited_addresses().contains(&2));
                world.check_convergence()
            },
        );
    }
}

/// A limit: node 0 cannot tell this from the last case of the test above.
#[test]
fn disk_replacement_waits_until_a_listed_lost_machine_is_declared_again() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            remove_third_machine(world, true)?;
            world.inject(Fault::PowerLoss(1))?;
            world.wipe_disk(1);
            world.lift(&Fault::PowerLoss(1))?;
            assert!(!world.run_for_at_most(seconds(10), |world| is_up(world, 1))?);
            assert_eq!(world.list_awaited_addresses(), [2].into());
            world.declare_address_lost(2);
            world.run_until("the new disk joins", |world| is_up(world, 1))
        },
    );
}

#[test]
fn replacement_or_declaration_does_not_excuse_an_address_from_a_later_survey() {
    use LastObservation::*;
    for observation in [Absence, EmptyDisk, Declaration] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 3),
            |world| {
                world.create_cluster()?;
                run_cut_off_member(world, observation, seconds(8))
            },
        );
    }
}

/// Each disk replacement adds two forks to every shard, so the last count exceeds the 64 of format version 4.
#[test]
fn disk_with_lost_commits_stops_the_run_after_any_number_of_forks() {
    for (is_copy_early, replacement_count) in [(false, 0), (true, 0), (false, 9), (false, 32)] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 2),
            |world| {
                world.create_cluster()?;
                run_old_disk_branch(world, is_copy_early, replacement_count)
            },
        );
    }
}

#[test]
fn machine_without_lost_commits_rejoins_after_any_number_of_forks() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            remove_third_machine(world, true)?;
            world.unlist_node(2);
            replace_disk_repeatedly(world, [0, 1], 36)?;
            let fork_counts = world.get_table().assignments.iter().map(|it| it.forks.len());
            assert_eq!(fork_counts.max(), Some(72));
            world.lift(&Fault::Kill(2))?;
            world.check_convergence()
        },
    );
}

/// Declares the peer of `survivor` lost, and gives it the new machine `survivor + 2`.
fn replace_peer(world: &mut World, survivor: usize) -> Outcome {
    let (peer, new_node) = (1 - survivor, survivor + 2);
    world.declare_lost(world.get_node_id(peer));
    world.run_for(seconds(6))?;
    world.list_awaited_addresses().into_iter().for_each(|node| world.declare_address_lost(node));
    world.run_until("the survivor starts a generation", |world| {
        world.get_status(survivor).is_some_and(|status| get_generation(status.table_version) > 0)
    })?;
    world.cancel_declarations();
    // The checkers accept a lost commit only beside a changed disk. This one is still empty.
    world.restore_disk(new_node, world.copy_disk(new_node));
    world.lift(&Fault::Kill(new_node))
}

fn continue_without_peer(world: &mut World, survivor: usize) -> Outcome {
    replace_peer(world, survivor)?;
    let new_node = survivor + 2;
    world.run_until("the new machine is a voter", |world| {
        world
            .get_status(new_node)
            .is_some_and(|status| status.controller_voters.contains(&status.node_id))
    })?;
    world.run_for(seconds(2))
}

/// Separates nodes 0 and 2 from nodes 1 and 3. Nodes 2 and 3 are new, and have not started.
fn partition_cluster(world: &mut World) -> Outcome {
    world.allow_branches();
    world.inject_all([2, 3].map(Fault::Kill))?;
    (2..4).try_for_each(|machine| world.add_node(machine).map(drop))?;
    world.inject(world.build_block(&[0, 2], &[1, 3]))?;
    world.inject(world.build_block(&[1, 3], &[0, 2]))
}

fn reconnect_halves(world: &mut World) -> Outcome {
    world.lift(&world.build_block(&[0, 2], &[1, 3]))?;
    world.lift(&world.build_block(&[1, 3], &[0, 2]))
}

/// Each history has two machines, and so needs no node of the other.
#[test]
fn histories_with_separate_commits_meet_and_stop() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            world.create_cluster()?;
            partition_cluster(world)?;
            (0..2).try_for_each(|survivor| continue_without_peer(world, survivor))?;
            // The last dials of the declared peers expire.
            world.run_for(seconds(10))?;
            world.lift_all()?;
            world.check_conflict()
        },
    );
}

/// The primary of client 0, which is returned, starts a generation. That client reaches only this half,
/// and sends there. Client 1, which has earlier sends, reaches only the other half.
///
/// An early send is in the primary's journal before the generation starts, and commits in it.
fn continue_half_with_send(world: &mut World, is_send_early: bool) -> Outcome<usize> {
    world.create_cluster()?;
    commit_to_every_shard(world)?;
    let actor = world.add_actor(ShardId(0));
    let message = world.send(1, &[actor]);
    world.wait_for_outcome(message)?;
    world.wait_until_delivered()?;
    world.run_for(seconds(5))?;
    let [writer, _] = world.list_client_nodes();
    partition_cluster(world)?;
    for (client, node) in [(0, 1 - writer), (1, writer)] {
        let clients = vec![world.get_client_host(client)];
        let nodes = [node, node + 2].map(|node| world.get_node_host(node)).to_vec();
        world.inject(Fault::Block { sources: clients.clone(), destinations: nodes.clone() })?;
        world.inject(Fault::Block { sources: nodes, destinations: clients })?;
    }
    let early_message = is_send_early.then(|| world.send(0, &[actor]));
    let message = if let Some(message) = early_message {
        replace_peer(world, writer)?;
        message
    } else {
        continue_without_peer(world, writer)?;
        world.send(0, &[actor])
    };
    assert_eq!(world.wait_for_outcome(message)?, SendOutcome::Accepted);
    Ok(writer)
}

/// The other half starts a generation too.
fn fork_cluster_with_send(world: &mut World, is_send_early: bool) -> Outcome<usize> {
    let writer = continue_half_with_send(world, is_send_early)?;
    world.run_for(seconds(2))?;
    continue_without_peer(world, 1 - writer)?;
    world.run_for(seconds(10))?;
    Ok(writer)
}

#[test]
fn accepted_sends_survive_whichever_generation_is_later() {
    for is_send_early in [false, true] {
        let later_counts = [0, 0].map(Cell::new);
        assert_scenario(
            |seed| WorldConfig::new(seed, 2),
            |world| {
                let writer = fork_cluster_with_send(world, is_send_early)?;
                let [kept, discarded] = [writer, 1 - writer].map(|node| world.get_generation(node));
                later_counts[usize::from(kept > discarded)].update(|count| count + 1);
                reconnect_halves(world)?;
                world.check_conflict()?;
                let actor = world.add_actor(ShardId(0));
                let messages = [0, 1].map(|client| world.send(client, &[actor]));
                world.run_for(seconds(5))?;
                assert_eq!(messages.map(|it| world.get_outcome(it)), [SendOutcome::Unknown; 2]);

                world.discard_generation(discarded)?;
                let is_excluded =
                    |world: &World, node| world.get_table().is_excluded(world.get_node_id(node));
                world.run_until("all nodes have one generation, which excludes two", |world| {
                    let generation = world.get_table().get_generation();
                    (0..4).all(|node| world.get_generation(node) == generation)
                        && (0..4).filter(|node| is_excluded(world, *node)).count() == 2
                })?;
                assert!(!is_excluded(world, writer) && !is_excluded(world, writer + 2));
                world.set_operator(true);
                world.check_convergence()
            },
        );
        assert!(later_counts.iter().all(|count| count.get() > 0), "{later_counts:?}");
    }
}

/// One node of the half with sends is down, so the other has no quorum.
#[test]
fn node_without_a_quorum_stops_the_other_generation() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            let writer = fork_cluster_with_send(world, false)?;
            world.inject_all([writer, writer + 2].map(Fault::PowerLoss))?;
            reconnect_halves(world)?;
            world.lift(&Fault::PowerLoss(writer))?;
            world.check_conflict()?;
            world.lift(&Fault::PowerLoss(writer + 2))?;
            world.discard_generation(world.get_generation(1 - writer))?;
            world.set_operator(true);
            world.wait_until_redundant()?;
            world.check_convergence()
        },
    );
}

/// The command fails because the other half has no quorum. That half later gets one.
#[test]
fn failed_discard_has_no_effect_later() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            let writer = fork_cluster_with_send(world, false)?;
            let (other, absent) = (1 - writer, Fault::PowerLoss(3 - writer));
            world.inject(absent.clone())?;
            reconnect_halves(world)?;
            world.check_conflict()?;
            let generations = [writer, other].map(|node| world.get_generation(node));
            world.request_discard(generations[0], seconds(5))?;
            // Either member may win an election.
            for _ in 0..4 {
                world.lift(&absent)?;
                world.run_for(seconds(4))?;
                world.inject(absent.clone())?;
            }
            assert_eq!([writer, other].map(|node| world.get_generation(node)), generations);
            world.lift(&absent)?;
            world.discard_generation(generations[1])?;
            world.set_operator(true);
            world.wait_until_redundant()?;
            world.check_convergence()
        },
    );
}

/// The last requests wait in the socket buffer of a paused node until the command has failed.
#[test]
fn failed_discard_has_no_effect_after_a_pause() {
    // An election then takes less than a tick.
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 2);
        let delay = Duration::from_micros(100);
        (config.network.min_delay, config.network.max_delay) = (delay, delay);
        (config.network.max_wake_delay, config.process.max_sync_time) = (delay, delay);
        config
    };
    for is_reversed in [false, true] {
        assert_scenario(build_config, |world| {
            let writer = fork_cluster_with_send(world, false)?;
            let mut pauses = [1 - writer, 3 - writer].map(Fault::Pause);
            pauses.rotate_left(usize::from(is_reversed));
            reconnect_halves(world)?;
            world.check_conflict()?;
            let generations = [writer, 1 - writer].map(|node| world.get_generation(node));
            world.inject(pauses[0].clone())?;
            world.run_for(seconds(5))?;
            world.request_discard_during(generations[0], |world| {
                world.run_for(seconds(3))?;
                world.inject(pauses[1].clone())?;
                world.run_for(seconds(1))
            })?;
            pauses.iter().try_for_each(|pause| world.lift(pause))?;
            world.run_for(seconds(10))?;
            assert_eq!([writer, 1 - writer].map(|it| world.get_generation(it)), generations);
            Ok(())
        });
    }
}

/// The administrator has only the table of the later generation.
#[test]
fn either_generation_is_kept_after_the_declaration_of_its_lost_voter() {
    let later_counts = [0, 0].map(Cell::new);
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            let writer = fork_cluster_with_send(world, false)?;
            let [kept, discarded] = [writer, 1 - writer].map(|node| world.get_generation(node));
            later_counts[usize::from(kept > discarded)].update(|count| count + 1);
            let lost_id = world.get_node_id(writer + 2);
            world.destroy_machine(writer + 2)?;
            reconnect_halves(world)?;
            world.check_conflict()?;
            // It fails, and brings the administrator's table up to date.
            world.request_discard(discarded, seconds(3))?;
            assert!(world.get_status(writer).unwrap().conflict_members.contains_key(&lost_id));
            world.declare_lost(lost_id);
            world.run_until("the kept generation waits for nothing", |world| {
                let status = world.get_status(writer).unwrap();
                status.awaited_voters.is_empty() && status.awaited_addresses.is_empty()
            })?;
            world.cancel_declarations();
            assert_eq!(world.get_generation(writer), kept);
            world.discard_generation(discarded)?;
            world.set_operator(true);
            world.run_until("the kept generation serves", |world| {
                world.get_table().assignments.iter().all(|entry| entry.is_active())
            })
        },
    );
    assert!(later_counts.iter().all(|count| count.get() > 0), "{later_counts:?}");
}

/// Only one node of the half with sends has met the other generation, and had no quorum then.
#[test]
fn conflict_that_no_table_records_stops_a_generation_that_restarts_alone() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            let writer = fork_cluster_with_send(world, false)?;
            world.inject_all([writer, writer + 2].map(Fault::PowerLoss))?;
            reconnect_halves(world)?;
            world.lift(&Fault::PowerLoss(writer))?;
            world.run_until("the lone node reports the conflict", |world| {
                world.get_status(writer).is_some_and(|it| !it.conflicting_generations.is_empty())
            })?;
            world.run_for(seconds(1))?;
            world.inject_all([writer, 1 - writer, 3 - writer].map(Fault::PowerLoss))?;
            let actor = world.add_actor(ShardId(0));
            let message = world.send(0, &[actor]);
            // Its election would wait while the declared peer is listed beside another silent address.
            world.unlist_node(1 - writer);
            [writer, writer + 2].iter().try_for_each(|it| world.lift(&Fault::PowerLoss(*it)))?;
            world.run_for(seconds(15))?;
            assert_eq!(world.get_outcome(message), SendOutcome::Unknown);
            for status in [writer, writer + 2].map(|node| world.get_status(node).unwrap()) {
                assert!(status.is_joined && !status.conflicting_generations.is_empty());
            }
            Ok(())
        },
    );
}

#[test]
fn stopped_shard_does_not_continue_from_a_copy_of_a_discarded_generation() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        run_branch_with_stopped_shard(world, ShardId(0))
    });
}

/// The first half loses power as it confirms its send, before its nodes have journaled their floors.
#[test]
fn generation_keeps_a_send_that_it_confirmed_just_before_a_power_loss() {
    let later_count = Cell::new(0);
    assert_scenario(
        |seed| WorldConfig::new(seed, 2),
        |world| {
            let writer = continue_half_with_send(world, true)?;
            let generation = world.get_generation(writer);
            world.inject_all([writer, writer + 2].map(Fault::PowerLoss))?;
            continue_without_peer(world, 1 - writer)?;
            // The checkers know only the replicas of the later generation.
            if generation > world.get_generation(1 - writer) {
                return Ok(());
            }
            later_count.update(|count| count + 1);
            let actor = world.add_actor(ShardId(0));
            let message = world.send(1, &[actor]);
            assert_eq!(world.wait_for_outcome(message)?, SendOutcome::Accepted);
            // Client 0 would fail in the history without its accepted send.
            let (sources, destinations) = (
                vec![world.get_client_host(0)],
                (0..4).map(|node| world.get_node_host(node)).collect(),
            );
            world.inject(Fault::Block { sources, destinations })?;
            reconnect_halves(world)?;
            world.lift(&Fault::PowerLoss(writer))?;
            world.check_conflict()
        },
    );
    assert!(later_count.get() > 0, "the second generation never had the higher number");
}
