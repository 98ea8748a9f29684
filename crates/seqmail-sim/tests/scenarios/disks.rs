//! Disks that are corrupt, full, old or empty, power loss, and truncation.

use std::cell::Cell;
use std::collections::BTreeSet;

use seqmail_core::id::ShardId;
use seqmail_sim::{
    DiskCondition, Fault, Reaction, SendOutcome, World, WorldConfig, assert_scenario, run_scenario,
};

use super::support::*;

/// The smallest journal, so that it is truncated all the time.
fn build_small_journal(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    (config.limits.journal_target_bytes, config.limits.journal_segment_bytes) = (1, 16 << 10);
    config
}

/// Gives the actor a state that can be found on disks, and returns part of it.
fn store_pattern(world: &mut World, subject: Subject, value: u8) -> Outcome<Vec<u8>> {
    let data: Vec<_> = (0..200).map(|index| (index % 8) ^ value).collect();
    let message = world.send_reaction(0, subject.actor, Reaction::Store(data.clone()));
    world.wait_for_attempt(message)?;
    world.run_until("the state is committed", |world| is_confirmed(world, message))?;
    Ok(data[..32].to_vec())
}

fn set_all_power(world: &mut World, is_on: bool) -> Outcome {
    (0..world.get_node_count()).map(Fault::PowerLoss).try_for_each(|fault| match is_on {
        true => world.lift(&fault),
        false => world.inject(fault),
    })
}

#[test]
fn bit_flip_at_the_start_middle_or_end_of_a_journal_is_repaired_from_the_other_replica() {
    for (record_index, role) in (0..3).flat_map(|index| [(index, 0), (index, 1)]) {
        let undetected_count = Cell::new(0);
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            // The replicas and the witness of the client's shard write after the subject's last record.
            let client_shard = world.get_table().shard_map.get_shard(world.get_client_actor(0));
            let [primary, backup] = world.list_client_nodes();
            let client_nodes = [primary, backup, world.list_witnesses(client_shard)[0]];
            let subject = world
                .add_subject(|nodes| !nodes[..2].iter().any(|node| client_nodes.contains(node)));
            let node = subject.list_replicas()[role];
            let node_id = world.get_node_id(node);
            let mut patterns = Vec::new();
            for value in [0x50, 0x60, 0x70] {
                patterns.push(store_pattern(world, subject, value)?);
            }
            world.run_until("the disk is idle", |world| world.get_last_write(node).is_some())?;
            let pattern = &patterns[record_index];
            let mut windows = world.get_last_write(node).unwrap().windows(pattern.len());
            let is_in_last_write = windows.any(|window| window == pattern);
            // All stop, so that the damaged replica is not just replaced. It also boots first.
            set_all_power(world, false)?;
            assert!(world.corrupt_pattern(node, pattern) > 0);
            world.lift(&Fault::PowerLoss(node))?;
            // Damage to the last write looks like a crash, so the node keeps its id and its role.
            assert_eq!(world.get_node_id(node) == node_id, is_in_last_write);
            undetected_count.update(|count| count + u32::from(is_in_last_write));
            world.run_for(seconds(1))?;
            world.check_convergence()?;
            assert_eq!(world.get_primary(subject.actor), subject.primary);
            Ok(())
        });
        // The last record is in the last write, unless the node has stored a floor since.
        assert_eq!(undetected_count.get() > 0, record_index == 2);
    }
}

#[test]
fn bit_flip_in_a_checkpoint_is_repaired_from_the_other_replica() {
    assert_scenario(build_small_journal, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart(&world.list_client_nodes());
        let neighbor = world.add_actor(subject.shard);
        let node_id = world.get_node_id(subject.primary);
        let pattern = store_pattern(world, subject, 0x50)?;
        // Once more was written than the disk holds, only checkpoints have the state.
        let first_count = world.get_write_count(subject.primary);
        while (world.get_write_count(subject.primary) - first_count) as usize * 4096
            < 2 * world.get_disk_bytes(subject.primary)
        {
            world.call_actor(neighbor)?;
        }
        set_all_power(world, false)?;
        assert!(world.corrupt_pattern(subject.primary, &pattern) > 0);
        world.check_convergence()?;
        assert_eq!(world.get_primary(subject.actor), subject.primary);
        assert_ne!(world.get_node_id(subject.primary), node_id);
        Ok(())
    });
}

#[test]
fn power_loss_of_one_replica_while_the_other_is_paused_keeps_one_history() {
    for (is_swapped, is_total) in [(false, false), (true, false), (false, true), (true, true)] {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            let subject = world.add_subject_apart_from_client();
            let [mut lost, mut paused, _] = subject.list_replicas();
            if is_swapped {
                (lost, paused) = (paused, lost);
            }
            world.run_load(millis(300))?;
            world.inject(Fault::Disk(lost, DiskCondition::Hung))?;
            let request = world.send(0, &[subject.actor, world.get_client_actor(0)]);
            let reply = world.wait_for_attempt(request)?.unwrap();
            world.run_for(millis(10))?;
            world.inject(Fault::Pause(paused))?;
            assert_eq!(world.list_durable_machines(reply), [paused]);
            world.inject(Fault::PowerLoss(lost))?;
            world.lift(&Fault::Disk(lost, DiskCondition::Hung))?;
            if is_total {
                set_all_power(world, false)?;
                set_all_power(world, true)?;
            }
            world.lift(&Fault::PowerLoss(lost))?;
            // The pause ends before the eviction, before `cold_start`, or after both.
            world.run_for(millis([300, 2500, 8000][world.get_config().seed as usize % 3]))?;
            world.lift(&Fault::Pause(paused))?;
            world.run_for(seconds(1))?;
            world.check_convergence()
        });
    }
}

#[test]
fn power_loss_of_the_leader_while_another_voter_is_paused_keeps_one_table() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            world.create_cluster()?;
            world.run_load(millis(300))?;
            let leader = world.find_leader().unwrap();
            let (paused, other) = ((leader + 1) % 3, (leader + 2) % 3);
            world.inject(Fault::Pause(paused))?;
            // This change is on the disks of the leader and of one follower.
            world.place_graph();
            world.run_until("the graph is placed", |world| {
                !world.get_table().shard_map.graphs.is_empty()
            })?;
            let version = world.get_table().version;
            assert!(world.get_status(paused).unwrap().table_version < version);
            world.inject(Fault::Pause(other))?;
            world.restart_machine(leader)?;
            world.lift(&Fault::Pause(paused))?;
            world.run_for(seconds(6))?;
            world.check_convergence()
        },
    );
}

#[test]
fn node_resumes_after_a_short_write_a_full_disk_or_a_failed_sync() {
    // Inside the batch header, inside the first fragment's prefix, and inside its bytes.
    let short_writes = [2, 40, 78, 90].map(DiskCondition::ShortWrite);
    for condition in short_writes.into_iter().chain([DiskCondition::Full, DiskCondition::Failing]) {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            let subject = world.add_subject(|_| true);
            let node = subject.list_replicas()[world.get_config().seed as usize % 2];
            let node_id = world.get_node_id(node);
            world.run_load(millis(200))?;
            world.inject(Fault::Disk(node, condition))?;
            world
                .run_until("the error stops the node", |world| world.get_status(node).is_none())?;
            world.run_for(millis(200))?;
            world.lift_all()?;
            let write_count = world.get_write_count(node);
            world.run_until("it appends", |world| world.get_write_count(node) > write_count + 3)?;
            world.restart_machine(node)?;
            world.check_convergence()?;
            assert_eq!(world.get_node_id(node), node_id, "the journal was taken for damaged");
            Ok(())
        });
    }
}

#[test]
fn wiped_or_old_disk_that_boots_first_neither_leads_nor_starts_a_cluster() {
    for (is_wiped, machine_count) in [(true, 3), (false, 3), (true, 5), (false, 5)] {
        assert_scenario(
            |seed| WorldConfig::new(seed, machine_count),
            |world| {
                world.create_cluster()?;
                let node = world.find_leader().unwrap();
                let subject = world.add_subject(|[primary, ..]| primary == node);
                let copy = world.copy_disk(node);
                world.place_graph();
                world.run_load(millis(500))?;
                world.call_actor(subject.actor)?;
                set_all_power(world, false)?;
                if is_wiped {
                    world.wipe_disk(node)
                } else {
                    world.restore_disk(node, copy)
                }
                world.lift(&Fault::PowerLoss(node))?;
                let has_acted = world.run_for_at_most(seconds(20), |world| {
                    let status = world.get_status(node).unwrap();
                    status.is_controller_leader || status.is_joined || !status.shards.is_empty()
                })?;
                assert!(!has_acted);
                assert!(world.get_status(node).unwrap().table_version < world.get_table().version);
                world.check_convergence()
            },
        );
    }
}

#[test]
fn cluster_with_a_wiped_quorum_does_not_start() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 3),
        |world| {
            world.create_cluster()?;
            let subject = world.add_subject(|_| true);
            world.call_actor(subject.actor)?;
            set_all_power(world, false)?;
            world.wipe_disk(subject.primary);
            world.wipe_disk(subject.standby);
            set_all_power(world, true)?;
            let version = world.get_table().version;
            let message = world.send(0, &[subject.actor]);
            world.run_for(seconds(30))?;
            // This is what `seqmail status` reports as a cluster without a controller.
            for status in (0..3).map(|node| world.get_status(node).unwrap()) {
                assert!(
                    !status.is_joined && !status.is_controller_leader && status.shards.is_empty()
                );
            }
            assert_eq!(world.get_table().version, version);
            assert_eq!(world.get_outcome(message), SendOutcome::Unknown);
            Ok(())
        },
    );
}

#[test]
pub(super) fn receiver_crashes_before_it_replicates_while_the_sender_truncates() {
    assert_scenario(build_small_journal, |world| {
        world.create_cluster()?;
        let client_nodes = world.list_client_nodes();
        let sender = world.add_subject(|nodes| nodes[..2] == client_nodes);
        let recipient = world.add_subject_apart(&client_nodes);
        world.inject(world.build_block(&[recipient.primary], &[recipient.backup]))?;
        let request = world.send(0, &[sender.actor, recipient.actor]);
        let message = world.wait_for_attempt(request)?.unwrap();
        world.wait_for_attempt(message)?;
        world.run_for(millis(250))?;
        assert_eq!(world.get_subject_status(recipient).uncommitted_records, 1);
        // Nothing can resend the message now, until the sender's journal has wrapped around.
        world.inject(Fault::Pause(recipient.backup))?;
        world.destroy_machine(recipient.primary)?;
        let first_count = world.get_write_count(sender.primary);
        while (world.get_write_count(sender.primary) - first_count) as usize * 4096
            < 2 * world.get_disk_bytes(sender.primary)
        {
            world.call_actor(sender.actor)?;
        }
        assert_eq!(world.list_attempts(message).len(), 1);
        client_nodes.into_iter().try_for_each(|machine| world.restart_machine(machine))?;
        world.lift(&Fault::Pause(recipient.backup))?;
        world.wait_for_takeover(recipient)?;
        world.check_convergence()?;
        assert_eq!(
            list_handlers(world, message),
            [(recipient.primary, false), (recipient.backup, true)]
        );
        Ok(())
    });
}

/// Each write is one step: a part of a checkpoint, its end, or the release of what it replaces.
#[test]
fn power_fails_at_each_write_between_a_checkpoint_and_its_truncation() {
    let build_config = |seed| {
        let mut config = build_small_journal(seed);
        config.node_counts = vec![1; 3];
        (config.limits.part_bytes, config.workload.max_state_bytes) = (512, 2000);
        config
    };
    for write_count in 0..12 {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            world.set_load(true);
            let get_journal_bytes = |world: &World| world.get_status(0).unwrap().journal_bytes;
            // Truncations then follow each other, so the next writes belong to one.
            let mut previous_bytes = 0;
            world.run_until("the journal is truncated", |world| {
                std::mem::replace(&mut previous_bytes, get_journal_bytes(world)) > previous_bytes
            })?;
            let end_count = world.get_write_count(0) + write_count;
            world.run_until("the node writes", |world| world.get_write_count(0) >= end_count)?;
            let node_id = world.get_node_id(0);
            set_all_power(world, false)?;
            // Node 0 has the only complete copy of some shards. Two of three need the operator.
            world.set_operator(true);
            world.destroy_machine(world.get_replicas(ShardId(0))[1].unwrap())?;
            world.check_convergence()?;
            assert_eq!(world.get_node_id(0), node_id);
            Ok(())
        });
    }
}

#[test]
fn journal_at_its_target_still_drains_full_queues() {
    let build_config = |seed| {
        let mut config = build_small_journal(seed);
        (config.limits.shard_outbox_bytes, config.limits.shard_inbox_bytes) = (16 << 10, 16 << 10);
        config.limits.actor_backlog_bytes = 8 << 10;
        config.timeouts.park_delay = millis(100);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let sender = world.add_subject(|_| true);
        let recipient = world.add_subject(|[primary, ..]| primary != sender.primary);
        world.inject(Fault::FailingActor(recipient.actor))?;
        for _ in 0..4 {
            world.submit_command(
                sender.actor,
                Reaction::Multicast(vec![vec![recipient.actor]; 200]),
            );
            world.run_for(millis(500))?;
        }
        assert!(world.get_pair_totals(sender.actor, recipient.actor).refused_count > 0);
        assert!(world.get_subject_status(recipient).parked_bytes > 8 << 10);
        let limits = &world.get_config().limits;
        let journal_bytes = world.get_status(recipient.primary).unwrap().journal_bytes;
        assert!(journal_bytes as usize > limits.journal_target_bytes);
        // Draining needs journal space, and this node can get no more.
        world.inject(Fault::Disk(recipient.primary, DiskCondition::Full))?;
        world.lift(&Fault::FailingActor(recipient.actor))?;
        world.run_until("the queues drain", |world| {
            world
                .get_shard_status(world.get_primary(sender.actor), sender.shard)
                .is_some_and(|status| status.outbox_bytes == 0)
        })?;
        // The outbox can be empty while the sender still has refused sends to retry.
        let mut handled_count = 0;
        while handled_count < 800 {
            world.run_for(millis(100))?;
            world.wait_until_delivered()?;
            let totals = world.get_pair_totals(sender.actor, recipient.actor);
            assert!(std::mem::replace(&mut handled_count, totals.handled_count) < handled_count);
        }
        assert_eq!(handled_count, 800);
        world.check_convergence()
    });
}

/// Old disks for all three replicas and both witnesses are beyond the guarantee, and no takeover detects them.
#[test]
fn pair_that_has_lost_a_message_halts_and_is_reported() {
    // The copies know nothing of the pair, or have its first message.
    let mut gap_counts = [0; 2];
    for seed in 0..6 {
        let copied_count = seed as usize % 2;
        let mut config = WorldConfig::new(seed, 40);
        (config.timeouts.standby_interval, config.timeouts.failure) = (seconds(60), seconds(3));
        let report = run_scenario(config, |world| {
            world.create_cluster()?;
            let client_nodes = world.list_client_nodes();
            let sender = world.add_subject(|nodes| nodes[..2] == client_nodes);
            let leader = world.find_leader().unwrap();
            let mut excluded = list_partners(world, leader);
            excluded.extend(client_nodes);
            let list_holders = |world: &World, shard| {
                let replicas = world.get_replicas(shard).into_iter().flatten();
                BTreeSet::from_iter(replicas.chain(world.list_witnesses(shard)))
            };
            let recipient = world.add_subject_where(|world, shard| {
                list_holders(world, shard).iter().all(|node| !excluded.contains(node))
            });
            let replicas = Vec::from_iter(list_holders(world, recipient.shard));
            let mut copies = Vec::new();
            for count in 0..2 {
                if count == copied_count {
                    copies.extend(replicas.iter().map(|&node| (node, world.copy_disk(node))));
                }
                world.send_and_wait(0, &[sender.actor, recipient.actor])?;
                world.run_for(seconds(2))?;
            }
            for (node, copy) in copies {
                world.inject(Fault::PowerLoss(node))?;
                world.restore_disk(node, copy);
            }
            // Any of their partners would show that all these disks are old.
            let others = (0..40).filter(|node| *node != leader && !replicas.contains(node));
            let epoch = world.get_assignment(recipient.shard).epoch;
            world.inject(world.build_block(&others.collect::<Vec<_>>(), &replicas))?;
            replicas.into_iter().try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
            // In some seeds the controller still learns that the disks are old.
            let is_halted = |world: &World| world.get_assignment(recipient.shard).is_halted;
            world.run_until("the shard continues or halts", |world| {
                world.get_assignment(recipient.shard).complete_epoch > epoch || is_halted(world)
            })?;
            world.lift_all()?;
            world.send_and_wait(0, &[sender.actor, recipient.actor])?;
            world.run_for(seconds(20))?;
            assert!(is_halted(world), "neither the shard nor the pair has halted");
            Ok(())
        });
        if report.result.is_ok() {
            continue;
        }
        gap_counts[copied_count] += 1;
        let gap = format!("expected: {}, received: 3 }}", copied_count + 1);
        assert!(
            report.to_string().contains("SequenceGap") && report.to_string().ends_with(&gap),
            "{report}"
        );
    }
    assert!(!gap_counts.contains(&0), "{gap_counts:?}");
}

/// Returns the controller members, and the nodes that share a shard with `node`.
fn list_partners(world: &World, node: usize) -> Vec<usize> {
    let table = world.get_table();
    let shards = table.iter_assignments().map(|(shard, _)| world.get_replicas(shard));
    let partners = shards.filter(|replicas| replicas.contains(&Some(node))).flatten().flatten();
    partners.chain(table.controllers.iter().filter_map(|id| world.find_node(*id))).collect()
}
