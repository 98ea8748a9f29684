//! Shards that move, by drain or by restart, under load.

use std::time::Duration;

use seqmail_core::id::ActorId;
use seqmail_sim::{
    DiskCondition, Fault, Reaction, Slowdown, World, WorldConfig, assert_scenario, run_scenario,
};

use super::support::*;

/// Six machines keep five controller members while one is drained.
fn build_config(seed: u64) -> WorldConfig {
    let mut config = WorldConfig::new(seed, 6);
    config.timeouts.rebalance_delay = millis(100);
    config.timeouts.standby_interval = millis(100);
    config
}

/// Runs until `condition`, while each of `senders` keeps sending to `recipient`.
fn stream_until(
    world: &mut World,
    senders: &[ActorId],
    recipient: ActorId,
    condition: impl Fn(&World) -> bool,
) -> Outcome {
    for _ in 0..2000 {
        for sender in senders {
            world.send_reaction(0, *sender, Reaction::Multicast(vec![vec![recipient]; 2]));
        }
        if world.run_for_at_most(millis(20), &condition)? {
            return Ok(());
        }
    }
    panic!("the condition does not hold after 40 s");
}

fn is_served_by(world: &World, subject: Subject, is_home: bool) -> bool {
    world.get_assignment(subject.shard).is_active()
        && (world.get_replicas(subject.shard)[0] == Some(subject.primary)) == is_home
}

fn count_retransmissions(world: &World) -> u64 {
    let statuses = world.iter_surviving_nodes().filter_map(|node| world.get_status(node));
    statuses.map(|status| status.retransmitted_count).sum()
}

#[test]
fn order_holds_through_slow_disks_refusals_resets_and_moves() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        (config.limits.lane_queue_bytes, config.limits.shard_outbox_bytes) = (2 << 10, 8 << 10);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let client_nodes = world.list_client_nodes();
        let sender = world.add_subject(|nodes| nodes[..2] == client_nodes);
        let recipient = world.add_subject_apart(&client_nodes);
        world.inject(Fault::Disk(recipient.backup, DiskCondition::Slow(seconds(4))))?;
        let is_refused =
            |world: &World| world.get_pair_totals(sender.actor, recipient.actor).refused_count > 0;
        stream_until(world, &[sender.actor], recipient.actor, is_refused)?;
        world.reset_link(sender.primary, recipient.primary);
        stream_until(world, &[sender.actor], recipient.actor, |world| {
            !is_up(world, recipient.backup)
        })?;
        for subject in [recipient, sender] {
            world.inject(Fault::Drain(subject.primary))?;
            stream_until(world, &[sender.actor], recipient.actor, |world| {
                is_served_by(world, subject, false)
            })?;
            world.reset_link(world.get_primary(sender.actor), world.get_primary(recipient.actor));
            world.lift(&Fault::Drain(subject.primary))?;
        }
        assert!(count_retransmissions(world) > 0);
        world.check_convergence()
    });
}

#[test]
fn shard_moves_back_and_forth_while_tables_arrive_late() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        let subject = world.add_subject_apart(&[leader]);
        let local = world.add_subject(|[primary, backup, _]| {
            primary == subject.primary && backup != subject.backup
        });
        let remote = world.add_subject(|[primary, ..]| {
            primary != leader && !subject.list_replicas().contains(&primary)
        });
        let senders = [world.add_actor(subject.shard), local.actor, remote.actor];
        // The delays differ by link, so a node gets tables from several peers, out of order.
        for node in [subject.primary, remote.primary] {
            world.inject(Fault::PacketLoss(world.get_node_host(node)))?;
        }
        let mut is_table_late = false;
        // Packet loss is random, so some timings need more than two rounds to delay a table.
        for round in 0..10 {
            if round >= 2 && is_table_late && count_retransmissions(world) > 0 {
                break;
            }
            for is_home in [false, true] {
                let drain = Fault::Drain(subject.primary);
                if is_home {
                    world.lift(&drain)?
                } else {
                    world.inject(drain)?
                }
                stream_until(world, &senders, subject.actor, |world| {
                    is_served_by(world, subject, is_home)
                })?;
                is_table_late |= world.get_status(remote.primary).unwrap().table_version
                    < world.get_table().version;
                world.lift(&Fault::PacketLoss(world.get_node_host(subject.primary)))?;
            }
        }
        assert!(is_table_late && count_retransmissions(world) > 0);
        world.check_convergence()?;
        assert!(
            senders
                .iter()
                .all(|sender| world.get_pair_totals(*sender, subject.actor).handled_count > 0)
        );
        Ok(())
    });
}

#[derive(Clone, Copy, Debug)]
enum FailingNode {
    Source,
    Target,
    Other,
    Leader,
}

/// Drains a shard's primary, or with `is_return` ends its drain, and injects a fault after the
/// shard's `step`-th change. Returns false if the move ends in fewer steps.
fn interrupt_move(
    world: &mut World,
    step: usize,
    failing_node: FailingNode,
    [is_delay, is_return, is_portable]: [bool; 3],
) -> Outcome<bool> {
    world.create_cluster()?;
    let leader = world.find_leader().unwrap();
    let subject = world.add_subject_apart(&[leader]);
    if !is_portable {
        let state = vec![1; world.get_config().limits.repair_bytes_per_second / 40];
        let actor = world.add_actor(subject.shard);
        world.send_reaction(0, actor, Reaction::Store(state));
        world.run_until("the shard is large", |it| {
            !it.get_assignment(subject.shard).is_portable()
        })?;
    }
    world.run_load(millis(200))?;
    world.inject(Fault::Drain(subject.primary))?;
    let has_left = |world: &World| {
        let assignment = world.get_assignment(subject.shard);
        assignment.iter_replicas().all(|node_id| node_id != world.get_node_id(subject.primary))
    };
    if is_return {
        world.run_until("the shard leaves", has_left)?;
        world.wait_until_redundant()?;
        world.lift(&Fault::Drain(subject.primary))?;
    }
    assert_eq!(world.get_assignment(subject.shard).is_portable(), is_portable);
    let has_ended = |world: &World| match is_return {
        true => is_served_by(world, subject, true),
        false => has_left(world),
    };
    let mut has_had_incoming_primary = false;
    for _ in 0..=step {
        has_had_incoming_primary |= world.get_assignment(subject.shard).has_incoming_primary();
        if has_ended(world) {
            assert!(!is_return || has_had_incoming_primary == is_portable);
            return Ok(false);
        }
        let previous = world.get_assignment(subject.shard).clone();
        world.run_until("the move advances", |world| {
            *world.get_assignment(subject.shard) != previous
        })?;
    }
    let replicas = world.get_replicas(subject.shard);
    let node = match failing_node {
        FailingNode::Source => subject.primary,
        FailingNode::Target => subject.backup,
        FailingNode::Other => (0..6)
            .find(|node| {
                *node != leader && *node != subject.primary && !replicas.contains(&Some(*node))
            })
            .unwrap(),
        FailingNode::Leader => leader,
    };
    if is_delay {
        // Whatever the node reports about this step arrives after it has been evicted.
        let block = world.build_block(&[node], &[0, 1, 2, 3, 4, 5]);
        world.inject(block.clone())?;
        world.run_until("the node is evicted", |world| !is_up(world, node))?;
        world.lift(&block)?;
    } else {
        world.inject(Fault::Kill(node))?;
    }
    if is_return && node == subject.primary && !is_delay {
        world.call_actor(subject.actor)?;
        world.lift(&Fault::Kill(node))?;
    }
    world.run_until("the move ends", has_ended)?;
    world.call_actor(subject.actor)?;
    world.check_convergence()?;
    Ok(true)
}

#[test]
fn move_ends_whichever_node_dies_or_answers_late_at_whichever_step() {
    for failing_node in
        [FailingNode::Source, FailingNode::Target, FailingNode::Other, FailingNode::Leader]
    {
        for (seed, is_portable) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
            let (is_delay, is_return) = (seed % 2 == 1, seed >= 4);
            let has_step = |step: &usize| {
                let mut has_step = false;
                let mut config = build_config(seed);
                if !is_portable {
                    config.limits.repair_bytes_per_second = 3 << 20;
                }
                let report = run_scenario(config, |world| {
                    interrupt_move(world, *step, failing_node, [is_delay, is_return, is_portable])
                        .map(|result| has_step = result)
                });
                assert!(report.result.is_ok(), "{failing_node:?}, step {step}: {report}");
                has_step
            };
            // The node leaves at once, and returns as the standby, the backup and the primary. The
            // table starts each of these and records its end, and the last starts with the previous record.
            // A portable shard also returns at once.
            let step_count = (0..).take_while(has_step).count();
            let min_count = if is_return && !is_portable { 5 } else { 2 };
            assert!(step_count >= min_count, "the move has {step_count} steps");
        }
    }
}

#[test]
fn restarts_faster_than_recovery_cause_no_storm_and_evict_no_healthy_node() {
    const CLUSTER_SIZE: usize = 24;
    for (seed, is_loaded) in [(0, false), (1, true), (2, true)] {
        let mut config = WorldConfig::new(seed, CLUSTER_SIZE);
        config.network.bytes_per_second = 256 << 10;
        config.workload.actor_count = 200;
        let report = run_scenario(config, |world| {
            world.create_cluster()?;
            world.set_load(is_loaded);
            world.run_for(seconds(1))?;
            let restarted: Vec<_> = (0..CLUSTER_SIZE).step_by(2).collect();
            for (rank, &node) in restarted.iter().enumerate() {
                assert_eq!(world.find_missing_redundancy().is_some(), rank > 0);
                world.inject(Fault::Kill(node))?;
                world.run_for(millis(150))?;
                world.lift(&Fault::Kill(node))?;
            }
            world.wait_until_redundant()?;
            world.wait_until_delivered()?;
            // A delivery is sent again only if it is unacknowledged when its lane reopens.
            assert!(count_retransmissions(world) <= world.get_totals().delivery_count as u64 / 2);
            let mut healthy = (0..CLUSTER_SIZE).filter(|node| !restarted.contains(node));
            assert!(healthy.all(|node| get_join_version(world, node) == 1));
            world.check_convergence()
        });
        assert!(report.result.is_ok(), "{report}");
    }
}

#[test]
fn long_turn_commits_although_its_home_keeps_failing() {
    let report = seqmail_sim::run_scenario(build_five_machines(1), |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart_from_client();
        world.inject(Fault::SlowActor(subject.actor, seconds(38)))?;
        let message = world.send(0, &[subject.actor, world.get_client_actor(0)]);
        for _ in 0..3 {
            world.run_for(seconds(15))?;
            world.inject(Fault::Pause(subject.primary))?;
            world.run_for(seconds(1))?;
            world.lift(&Fault::Pause(subject.primary))?;
        }
        world.run_for(seconds(10))?;
        assert_eq!(
            list_handlers(world, message),
            [(subject.primary, false), (subject.backup, true)]
        );
        world.run_until("the shard returns", |it| {
            it.get_primary(subject.actor) == subject.primary
        })?;
        world.check_convergence()
    });
    assert!(report.result.is_ok(), "{report}");
}

#[test]
fn shards_that_outgrow_portability_together_share_a_table_change() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 8);
        // Only a shard without actors is portable.
        config.limits.repair_bytes_per_second = 48 * 16;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        // The nodes then check their shards in different ticks.
        world.inject_all((0..8).map(|machine| Fault::ClockStep(machine, 7000 * machine as i64)))?;
        world.run_for(seconds(5))?;
        let shards: Vec<_> = world.get_table().iter_assignments().map(|(shard, _)| shard).collect();
        let recipients = Vec::from_iter(shards.into_iter().map(|shard| world.add_actor(shard)));
        let start_version = world.get_table().version;
        world.submit_command(recipients[0], Reaction::Multicast(vec![recipients]));
        world.run_until("no shard is portable", |world| {
            world.get_table().assignments.iter().all(|entry| !entry.is_portable())
        })?;
        assert_eq!(world.get_table().version - start_version, 1);
        Ok(())
    });
}

#[test]
fn return_over_a_slow_link_pauses_no_shard_for_its_copy() {
    const STATE_BYTES: usize = 64 << 10;
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 6);
        (config.workload.max_state_bytes, config.limits.part_bytes) = (STATE_BYTES, 4 << 10);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let node = world.add_subject_apart(&[world.find_leader().unwrap()]).primary;
        let home_table = world.get_table().clone();
        for (shard, _) in home_table.iter_assignments() {
            let actor = world.add_actor(shard);
            world.send_reaction(0, actor, Reaction::Store(vec![1; STATE_BYTES]));
        }
        world.run_for(seconds(5))?;
        world.inject(Fault::Drain(node))?;
        world.run_for(seconds(10))?;
        assert!(world.get_table().assignments.iter().all(|entry| entry.is_portable()));
        // The node's roles take about 12 s to arrive.
        world.inject(Fault::SlowMachine(node, Slowdown::Link(2 * STATE_BYTES)))?;
        world.lift(&Fault::Drain(node))?;
        let mut served_times = vec![world.get_time(); home_table.assignments.len()];
        let mut max_pause = Duration::ZERO;
        for _ in 0..400 {
            world.run_for(millis(50))?;
            for (entry, served_at) in world.get_table().assignments.iter().zip(&mut served_times) {
                if entry.is_active() {
                    *served_at = world.get_time();
                }
                max_pause = max_pause.max(world.get_time() - *served_at);
            }
        }
        assert!(max_pause < seconds(3), "a shard has paused for {max_pause:?}");
        world.lift_all()?;
        world.run_until("every shard is at home", |world| {
            world.get_table().assignments.iter().all(|entry| entry.primary == Some(entry.home))
        })?;
        world.check_convergence()
    });
}
