//! Idle pairs are forgotten at both ends, and nothing of their earlier life is delivered again.

use seqmail_core::format::peer::LaneMessage;
use seqmail_sim::{Fault, MessageId, World, WorldConfig, assert_scenario};

use super::steps::{build_graph, get_vertex};
use super::support::*;

fn build_config(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    config.timeouts.idle_pair = millis(200);
    config
}

/// Counts the pair counters of the shard at its current primary.
fn count_pairs(world: &World, subject: Subject) -> Option<u64> {
    let primary = world.get_replicas(subject.shard)[0]?;
    Some(world.get_shard_status(primary, subject.shard)?.pair_count)
}

#[test]
fn pair_is_reclaimed_and_reused_across_takeovers_at_either_end() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let sender = world.add_subject_apart(&world.list_client_nodes());
        let recipient = world.add_subject(|[primary, ..]| primary == sender.backup);
        for restarted in [None, Some(sender), Some(recipient), None] {
            let request = world.send(0, &[sender.actor, recipient.actor]);
            let message = world.wait_for_attempt(request)?.unwrap();
            world.wait_for_attempt(message)?;
            // The sender also has its pair with the client, which stays.
            let count_both = |world: &World| [sender, recipient].map(|end| count_pairs(world, end));
            assert_eq!(count_both(world), [Some(2), Some(1)]);
            if let Some(restarted) = restarted {
                world.run_for(millis(50) * world.get_config().seed as u32)?;
                world.restart_machine(world.get_primary(restarted.actor))?;
            }
            world.run_until("the pair is reclaimed", |world| {
                count_both(world) == [Some(1), Some(0)]
            })?;
            world.wait_until_redundant()?;
        }
        world.check_convergence()
    });
}

#[test]
fn pair_that_is_closed_while_its_message_waits_is_reclaimed_after_a_takeover() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.timeouts.park_delay = millis(50);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let sender = world.add_subject(|nodes| nodes[0] == 1);
        let recipient = world.add_subject_apart(&[sender.primary, sender.backup]);
        world.inject(Fault::FailingActor(recipient.actor))?;
        world.send_and_wait(0, &[sender.actor, recipient.actor])?;
        world.run_for(seconds(2))?;
        assert_eq!([sender, recipient].map(|end| count_pairs(world, end)), [Some(1); 2]);
        assert_eq!(world.get_subject_status(sender).outbox_bytes, 0);
        world.destroy_machine(recipient.primary)?;
        world.wait_for_takeover(recipient)?;
        world.lift_all()?;
        world
            .run_until("the pair is reclaimed", |world| count_pairs(world, recipient) == Some(0))?;
        world.check_convergence()
    });
}

/// Holds a message on its link while `fault` moves the sender's shard, and runs until the next primary
/// has delivered it and the pair is reclaimed. Returns the message and the fault that holds it.
fn reclaim_pair_with_copy_in_flight(
    world: &mut World,
    sender: Subject,
    recipient: Subject,
    fault: Fault,
) -> Outcome<(MessageId, Fault)> {
    world.start_capture();
    let request = world.send(0, &[sender.actor, recipient.actor]);
    let message = world.wait_for_attempt(request)?.unwrap();
    let block = world.build_block(&[sender.primary], &[recipient.primary]);
    world.inject(block.clone())?;
    world.run_until("the message is sent", |world| {
        world.count_transmissions(sender.primary, recipient.primary, message) == 1
    })?;
    world.inject(fault)?;
    world.wait_for_takeover(sender)?;
    world.wait_for_attempt(message)?;
    world.run_until("the pair is reclaimed", |world| count_pairs(world, recipient) == Some(0))?;
    Ok((message, block))
}

#[test]
fn replaced_primary_resends_a_message_of_a_reclaimed_pair() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        let sender = world.add_subject(|[primary, ..]| primary != leader);
        let recipient = world.add_subject_apart(&[sender.primary]);
        // The old primary gets no acknowledgement and no table, and so keeps the message.
        let (message, block) = reclaim_pair_with_copy_in_flight(
            world,
            sender,
            recipient,
            Fault::Pause(sender.primary),
        )?;
        assert!(world.get_subject_status(sender).outbox_bytes > 0);
        world.start_capture();
        world.lift(&block)?;
        world.run_for(millis(100))?;
        world.lift(&Fault::Pause(sender.primary))?;
        world.run_for(millis(500))?;
        world.check_convergence()?;
        assert_eq!(world.list_attempts(message).len(), 1);
        Ok(())
    });
}

/// An evicted node's frames are dropped as a whole. These are from a node that stays up.
#[test]
pub(super) fn frame_of_a_moved_primary_arrives_after_its_pair_is_reclaimed() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.timeouts.failure = seconds(15);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        let sender = world.add_subject(|[primary, ..]| primary != leader);
        let client_nodes = world.list_client_nodes();
        let recipient = world.add_subject(|nodes| {
            !nodes.contains(&sender.primary)
                && nodes[..2] != client_nodes
                && nodes[0] != leader
                && !sender.list_replicas().contains(&nodes[0])
        });
        let (message, block) = reclaim_pair_with_copy_in_flight(
            world,
            sender,
            recipient,
            Fault::Drain(sender.primary),
        )?;
        world.start_capture();
        world.lift(&block)?;
        world.run_for(millis(500))?;
        let is_rewind =
            |lane: &_| matches!(lane, LaneMessage::Rewind { holds, .. } if holds.is_empty());
        assert!(world.count_lane_messages(is_rewind) > 0, "the stale copy never arrived");
        world.check_convergence()?;
        assert_eq!(world.list_attempts(message).len(), 1);
        Ok(())
    });
}

#[test]
fn lane_within_a_node_waits_for_the_table_that_a_close_requires() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 8);
        (config.timeouts.idle_pair, config.timeouts.failure) = (seconds(2), seconds(15));
        config.timeouts.rebalance_delay = seconds(15);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        // The leader pushes tables, so it must be neither of the sender's primaries.
        let leader = world.find_leader().unwrap();
        // Four controller members remain, which a restart of one of them needs.
        let controllers = &world.get_table().controllers;
        let members: Vec<_> = controllers.iter().filter_map(|id| world.find_node(*id)).collect();
        // So does the root of the tree, which has the lowest id.
        let root = (0..8).min_by_key(|node| world.get_node_id(*node)).unwrap();
        let sender = world.add_subject(|[_, backup, standby]| standby == leader && backup != root);
        let recipient = world.add_subject(|nodes| {
            !nodes[..2].iter().all(|node| members.contains(node))
                && !nodes[..2].iter().any(|node| sender.list_replicas().contains(node))
        });
        let [slow, neighbor] = [(); 2].map(|()| world.add_actor(recipient.shard));
        world.inject(Fault::SlowActor(slow, seconds(12)))?;
        world.send_and_wait(0, &[sender.actor, recipient.actor])?;
        let request = world.send(0, &[slow, neighbor]);
        let message = world.wait_for_attempt(request)?.unwrap();
        world.run_for(millis(3500))?;
        // The recipient's node gets the new primary's close, and cannot ask for its table.
        let minority = [recipient.primary, recipient.backup];
        let mut majority: Vec<_> = (0..8).filter(|node| !minority.contains(node)).collect();
        world.inject(world.build_block(&minority, &majority))?;
        majority.retain(|node| *node != sender.backup);
        world.inject(world.build_block(&majority, &minority))?;
        world.restart_machine(sender.primary)?;
        world.wait_for_takeover(sender)?;
        world.run_for(seconds(10))?;
        assert!(world.list_attempts(message).is_empty(), "the node's table is not too old");
        world.check_convergence()
    });
}

/// The close fills the lane's window, and its ack needs a record that no turn is about to start.
#[test]
fn close_that_blocks_a_lane_does_not_wait_for_a_slow_step() {
    let build_config = |seed| {
        // A standby's delta would seal the record.
        let mut config = WorldConfig::new(seed, 2);
        config.timeouts.idle_pair = millis(200);
        config.limits.receive_window_bytes = 1;
        // The votes of the fast source are parked, and extend no window.
        config.workload.step_graph = build_graph(&[&[1, 2], &[], &[]], 14);
        config.workload.step_graph.vertices[1].step_time = seconds(7);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        world.run_for(seconds(22))?;
        let vertex = get_vertex(world, 0);
        let (shard, primary) =
            (world.get_table().shard_map.get_shard(vertex), world.get_primary(vertex));
        let [first_sender, recipient] = [(); 2].map(|()| world.add_actor(shard));
        let shards = world.get_status(primary).unwrap().shards;
        let empty_shard = shards.iter().find(|it| it.actor_count == 0).unwrap().shard;
        let second_sender = world.add_actor(empty_shard);
        for sender in [first_sender, second_sender] {
            let (start_time, request) = (world.get_time(), world.send(0, &[sender, recipient]));
            let message = world.wait_for_attempt(request)?.unwrap();
            world.wait_for_attempt(message)?;
            let duration = world.get_time() - start_time;
            assert!(duration < seconds(2), "the message of {sender} has taken {duration:?}");
            world.run_for(seconds(2))?;
        }
        world.check_convergence()
    });
}
