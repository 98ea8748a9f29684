//! Exact orders of events, each of which breaks a simpler version of the protocol.

use seqmail_core::format::peer::LaneMessage;
use seqmail_sim::{
    DiskCondition, Fault, Reaction, SendOutcome, World, WorldConfig, assert_scenario,
};

use super::support::*;

/// Stalls of a few hundred milliseconds then evict nobody.
fn build_config(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    config.timeouts.failure = seconds(3);
    config
}

/// Returns a sender beside client 0, and a recipient that shares no node with their commits.
fn add_sender_and_recipient(world: &mut World) -> [Subject; 2] {
    let client_nodes = world.list_client_nodes();
    let sender = world.add_subject(|nodes| nodes[..2] == client_nodes);
    [sender, world.add_subject_apart(&client_nodes)]
}

#[test]
pub(super) fn duplicate_is_not_acknowledged_before_its_original_commits() {
    // The original's turn is either still running, or recorded and not on the backup.
    for is_recorded in [false, true] {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let [sender, recipient] = add_sender_and_recipient(world);
            world.inject(match is_recorded {
                true => world.build_block(&[recipient.primary], &[recipient.backup]),
                false => Fault::SlowActor(recipient.actor, seconds(1)),
            })?;
            world.start_capture();
            let request = world.send(0, &[sender.actor, recipient.actor]);
            let message = world.wait_for_attempt(request)?.unwrap();
            world.wait_for_attempt(message)?;
            world.run_for(millis(300))?;
            let uncommitted_count = world.get_subject_status(recipient).uncommitted_records;
            assert_eq!(uncommitted_count > 0, is_recorded);
            world.reset_link(sender.primary, recipient.primary);
            world.run_for(millis(600))?;
            assert!(world.count_transmissions(sender.primary, recipient.primary, message) >= 2);
            assert!(!world.has_acknowledged(recipient, sender.primary));
            world.destroy_machine(recipient.primary)?;
            world.wait_for_takeover(recipient)?;
            world.check_convergence()?;
            assert_eq!(
                list_handlers(world, message),
                [(recipient.primary, false), (recipient.backup, true)]
            );
            Ok(())
        });
    }
}

#[test]
fn primary_dies_before_the_controller_records_its_new_backup() {
    let build_config = |seed| WorldConfig::new(seed, 8);
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        let subject = world.add_subject(|nodes| !nodes.contains(&leader));
        let Subject { shard, primary, backup, standby, .. } = subject;
        world.call_actor(subject.actor)?;
        world.inject(Fault::Kill(backup))?;
        world.run_until("the backup is replaced", |world| {
            world.get_replicas(shard)[1] == Some(standby)
        })?;
        world.inject(world.build_block(&[primary], &[leader]))?;
        world.start_capture();
        world.start_read(1, subject.actor);
        world.run_for(millis(400))?;
        // The new pair holds every record, and still releases nothing.
        assert!(
            world
                .iter_captured(standby, primary)
                .any(|captured| is_durable_report(captured, shard))
        );
        assert!(!world.get_assignment(shard).is_active() && !world.is_client_idle(1));
        let message = world.send(0, &[subject.actor, world.get_client_actor(0)]);
        world.run_for(millis(200))?;
        assert!(!is_confirmed(world, message) && !world.get_assignment(shard).is_active());
        world.destroy_machine(primary)?;
        world.lift(&Fault::Kill(backup))?;
        // In the other runs, the dead primary's report may still arrive first.
        if world.get_config().seed % 2 == 0 {
            world.wait_for_takeover(subject)?;
            assert_eq!(world.get_primary(subject.actor), backup);
        }
        world.check_convergence()
    });
}

#[test]
fn state_returns_to_its_committed_value_while_a_change_is_in_flight() {
    // The runtime patches a small state at once, and logs the patches of a large one.
    for length in [64, 8 << 10] {
        let build_config = |seed| {
            let mut config = build_config(seed);
            config.workload.max_state_bytes = length;
            config
        };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let subject = world.add_subject_apart(&world.list_client_nodes());
            let store = |world: &mut World, value| {
                let mut data = vec![0; length];
                data[length / 2] = value;
                let message = world.send_reaction(0, subject.actor, Reaction::Store(data));
                world.wait_for_attempt(message).and_then(|_| world.run_for(millis(50)))
            };
            store(world, 0)?;
            let block = world.build_block(&[subject.primary], &[subject.backup]);
            world.inject(block.clone())?;
            store(world, 1)?;
            store(world, 0)?;
            assert_eq!(world.get_subject_status(subject).uncommitted_records, 2);
            world.lift(&block)?;
            world.run_until("all commit", |world| {
                world.get_confirmed_turn_count(subject.actor) == 3
            })?;
            world.destroy_machine(subject.primary)?;
            world.check_convergence()
        });
    }
}

#[test]
fn send_between_shards_of_one_node_waits_for_the_commit_of_its_sender() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let sender = world.add_subject_apart(&world.list_client_nodes());
        let recipient = world.add_subject(|[primary, backup, _]| {
            primary == sender.primary && backup != sender.backup
        });
        world.inject(world.build_block(&[sender.primary], &[sender.backup]))?;
        let request = world.send(0, &[sender.actor, recipient.actor]);
        let message = world.wait_for_attempt(request)?.unwrap();
        // The recipient's shard commits meanwhile, and would have replicated the receipt.
        world.call_actor(recipient.actor)?;
        world.run_for(millis(300))?;
        assert_eq!(world.list_durable_machines(message), [sender.primary]);
        assert!(world.list_attempts(message).is_empty());
        world.destroy_machine(sender.primary)?;
        world.wait_for_takeover(sender)?;
        world.check_convergence()?;
        assert_eq!(list_handlers(world, request), [(sender.primary, false), (sender.backup, true)]);
        assert!(world.list_attempts(message).is_empty());
        Ok(())
    });
}

#[test]
fn acknowledgement_is_in_flight_while_the_sender_gains_or_loses_a_shard() {
    for is_gain in [true, false] {
        let build_config = |seed| {
            let mut config = WorldConfig::new(seed, 20);
            config.timeouts.failure = seconds(20);
            config.timeouts.park_delay = seconds(60);
            config
        };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let leader = world.find_leader().unwrap();
            let client_nodes = world.list_client_nodes();
            let first = world.add_subject(|[primary, backup, _]| {
                [primary, backup].iter().all(|node| *node != leader && !client_nodes.contains(node))
            });
            let node = first.primary;
            let second = world.add_subject(|[primary, backup, _]| match is_gain {
                true => backup == node && primary != leader,
                false => primary == node && backup != first.backup,
            });
            // The two nodes share no shard, so no move needs the link that is about to be blocked.
            let shards = world.get_table().iter_assignments().map(|(shard, _)| shard);
            let replica_sets = shards.map(|shard| world.get_replicas(shard));
            let partners: Vec<_> = (replica_sets.filter(|nodes| nodes.contains(&Some(node))))
                .flat_map(|nodes| nodes.into_iter().flatten())
                .collect();
            let recipient = world.add_subject(|[primary, backup, _]| {
                primary != leader && !partners.contains(&primary) && backup != second.primary
            });
            let slow_recipient = world.add_actor(recipient.shard);
            world.inject(Fault::SlowActor(slow_recipient, seconds(15)))?;
            world.inject(Fault::SlowActor(recipient.actor, millis(300)))?;
            world.start_capture();
            // The acknowledgement is for the first message, which does not stay first in the lane.
            let request = world.send(0, &[first.actor, recipient.actor]);
            world.wait_for_attempt(request)?;
            world.run_for(millis(50))?;
            world.send_and_wait(0, &[second.actor, slow_recipient])?;
            world.run_for(millis(50))?;
            let block = world.build_block(&[recipient.primary], &[node]);
            world.inject(block.clone())?;
            world
                .run_until("it is acknowledged", |world| world.has_acknowledged(recipient, node))?;
            assert!(world.get_subject_status(first).outbox_bytes > 0);
            world.inject(if is_gain { Fault::Kill(second.primary) } else { Fault::Drain(node) })?;
            world.wait_for_takeover(if is_gain { second } else { first })?;
            world.run_for(millis(50))?;
            assert_eq!(world.get_shard_status(node, first.shard).is_some(), is_gain);
            assert!(!is_gain || world.get_shard_status(node, second.shard).is_some());
            world.lift(&block)?;
            world.run_for(seconds(1))?;
            assert_eq!(world.get_pair_totals(second.actor, slow_recipient).handled_count, 0);
            world.inject(Fault::Kill(recipient.primary))?;
            world.check_convergence()?;
            assert!(world.count_lane_messages(|lane| matches!(lane, LaneMessage::Open { .. })) > 2);
            Ok(())
        });
    }
}

#[test]
fn standby_is_never_ahead_of_the_backup_when_the_primary_dies() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart(&world.list_client_nodes());
        let Subject { primary, backup, standby, .. } = subject;
        world.inject(world.build_block(&[primary], &[backup]))?;
        world.start_capture();
        let request = world.send(0, &[subject.actor, world.get_client_actor(0)]);
        let reply = world.wait_for_attempt(request)?.unwrap();
        world.run_for(2 * world.get_config().timeouts.standby_interval)?;
        // Two deltas were due, and both would have ended beyond the backup.
        assert!(
            world.is_replicated(primary, backup, reply)
                && !world.is_replicated(primary, standby, reply)
        );
        assert_eq!(world.list_durable_machines(reply), [primary]);
        world.destroy_machine(primary)?;
        world.wait_for_takeover(subject)?;
        world.check_convergence()?;
        assert_eq!(list_handlers(world, request), [(primary, false), (backup, true)]);
        Ok(())
    });
}

#[test]
fn primary_restarts_without_a_record_that_is_in_the_socket_of_its_backup() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart_from_client();
        let Subject { shard, primary, backup, .. } = subject;
        world.call_actor(subject.actor)?;
        world.run_for(millis(100))?;
        let copy = world.copy_disk(primary);
        world.inject(Fault::Disk(primary, DiskCondition::Hung))?;
        world.inject(Fault::Pause(backup))?;
        world.start_capture();
        let request = world.send(0, &[subject.actor, world.get_client_actor(0)]);
        let reply = world.wait_for_attempt(request)?.unwrap();
        world.run_for(millis(20))?;
        assert!(
            world.is_replicated(primary, backup, reply)
                && world.list_durable_machines(reply).is_empty()
        );
        // The copy is the one outcome of the crash in which nothing of the write survives.
        world.inject(Fault::PowerLoss(primary))?;
        world.restore_disk(primary, copy);
        world.lift(&Fault::Disk(primary, DiskCondition::Hung))?;
        world.lift(&Fault::PowerLoss(primary))?;
        world.run_until("the epoch rises", |world| !world.get_assignment(shard).is_active())?;
        world.run_for(millis(20))?;
        assert!(!world.list_durable_machines(reply).contains(&backup));
        world.check_convergence()
    });
}

#[test]
fn client_send_times_out_and_its_retry_is_refused_while_the_first_copy_is_pending() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.limits.shard_outbox_bytes = 1;
        // The recipient cannot park the first message, which therefore stays in that outbox.
        (config.limits.actor_backlog_bytes, config.limits.shard_inbox_bytes) = (1, 1);
        config.timeouts.park_delay = seconds(60);
        config
    };
    // The first copy is in the socket of the old primary, or is a record on its way to the backup.
    for is_recorded in [false, true] {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let client_nodes = world.list_client_nodes();
            let [primary, backup] = client_nodes;
            let recipient = world.add_subject_apart(&client_nodes);
            world.call_actor(recipient.actor)?;
            world.run_for(seconds(1))?;
            world.inject(Fault::SlowActor(recipient.actor, seconds(20)))?;
            if !is_recorded {
                world.inject(Fault::Pause(primary))?;
            }
            world.isolate_node(primary)?;
            // The outbox has room for one, so the new primary refuses the second.
            let messages = [(); 2].map(|()| world.send(0, &[recipient.actor]));
            world.run_for(millis(100))?;
            assert_eq!(world.list_durable_machines(messages[0]).contains(&primary), is_recorded);
            assert_eq!(world.wait_for_outcome(messages[0])?, SendOutcome::Accepted);
            assert_eq!(world.wait_for_outcome(messages[1])?, SendOutcome::Refused);
            assert_eq!(world.get_primary(world.get_client_actor(0)), backup);
            world.check_convergence()?;
            assert_eq!(messages.map(|message| world.list_attempts(message).len()), [1, 0]);
            Ok(())
        });
    }
}

#[test]
fn only_the_link_between_a_primary_and_its_backup_fails() {
    for (is_forward_lost, is_reverse_lost) in [(true, false), (false, true), (true, true)] {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            let Subject { actor, shard, primary, backup, .. } = world.add_subject(|_| true);
            world.run_load(millis(500))?;
            if is_forward_lost {
                world.inject(world.build_block(&[primary], &[backup]))?;
            }
            if is_reverse_lost {
                world.inject(world.build_block(&[backup], &[primary]))?;
            }
            world.call_actor(actor)?;
            let pair = &world.get_replicas(shard)[..2];
            assert!(!pair.contains(&Some(primary)) || !pair.contains(&Some(backup)));
            world.wait_until_delivered()?;
            world.check_convergence()
        });
    }
}

#[test]
fn disk_hangs_while_the_sockets_of_its_node_work() {
    for role in 0..3 {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            let subject = world.add_subject(|_| true);
            let node = subject.list_replicas()[role];
            world.run_load(millis(500))?;
            world.inject(Fault::Disk(node, DiskCondition::Hung))?;
            world.start_capture();
            world.run_until("the node is evicted", |world| !is_up(world, node))?;
            assert!(world.get_status(node).is_some());
            assert!((0..5).any(|peer| world.iter_captured(node, peer).next().is_some()));
            world.call_actor(subject.actor)?;
            world.wait_until_delivered()?;
            assert!((0..5).all(|other| other == node || get_join_version(world, other) == 1));
            world.check_convergence()
        });
    }
}
