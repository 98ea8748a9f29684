//! Connections that fail or are late while their nodes keep running.

use std::time::Duration;

use seqmail_core::config::Timeouts;
use seqmail_core::placement::Assignment;
use seqmail_sim::{Fault, World, WorldConfig, assert_scenario, run_scenario};

use super::support::*;

/// Blocks the connection between two nodes, and returns whether one is evicted within `timeout`.
fn block_connection(world: &mut World, nodes: [usize; 2], timeout: Duration) -> Outcome<bool> {
    world.inject(world.build_block(&nodes, &nodes))?;
    world.run_for_at_most(timeout, |world| nodes.iter().any(|node| !is_up(world, *node)))
}

#[test]
fn blocked_connection_between_replicas_is_not_taken_for_congestion() {
    let build_config = |seed| WorldConfig { node_counts: vec![3; 3], ..WorldConfig::new(seed, 3) };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        assert!(block_connection(world, [subject.primary, subject.backup], seconds(5))?);
        world.call_actor(subject.actor)?;
        world.check_convergence()
    });
}

#[test]
fn blocked_connection_between_other_nodes_is_not_taken_for_congestion() {
    let build_config = |seed| WorldConfig { node_counts: vec![12; 3], ..WorldConfig::new(seed, 3) };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let sender = world.add_subject_apart_from_client();
        let table = world.get_table();
        let shards: Vec<_> =
            table.iter_assignments().map(|(shard, _)| world.get_replicas(shard)).collect();
        let is_unmonitored = |node: &usize| {
            let pair = [Some(*node), Some(sender.primary)];
            world.get_machine(*node) != world.get_machine(sender.primary)
                && !table.controllers.contains(&world.get_node_id(*node))
                && !shards.iter().any(|replicas| pair.iter().all(|it| replicas.contains(it)))
        };
        let peer = world.iter_surviving_nodes().find(is_unmonitored).unwrap();
        let recipient = world.add_subject(|[primary, ..]| primary == peer);
        world.send(0, &[sender.actor, recipient.actor]);
        let is_evicted = block_connection(world, [sender.primary, peer], seconds(8))?;
        assert!(is_evicted, "the blocked connection still stalls its messages");
        world.wait_until_delivered()
    });
}

#[test]
fn lasting_cut_returns_the_shards_of_its_evicted_machine_ever_later() {
    for rebalance_delay in [Duration::ZERO, Timeouts::default().rebalance_delay] {
        let mut config = WorldConfig { node_counts: vec![2, 2, 1, 2], ..WorldConfig::new(1, 4) };
        config.timeouts.rebalance_delay = rebalance_delay;
        let report = run_scenario(config, |world| {
            world.create_cluster()?;
            world.wait_until_redundant()?;
            world.inject(world.build_block(&[5, 6], &[4]))?;
            world.run_load(seconds(30))?;
            let mut stall_count = 0;
            for _ in 0..60 {
                world.run_for(seconds(1))?;
                let is_stalled = |entry: &Assignment| {
                    let pair = [entry.primary, entry.backup].map(|it| world.find_node(it?));
                    pair.contains(&Some(4)) && (pair.contains(&Some(5)) || pair.contains(&Some(6)))
                };
                stall_count += usize::from(world.get_table().assignments.iter().any(is_stalled));
            }
            assert!(stall_count <= 20, "a pair spans the cut in {stall_count} of 60 samples");
            world.wait_until_delivered()?;
            world.check_convergence()
        });
        assert!(report.result.is_ok(), "{rebalance_delay:?}: {report}");
    }
}

#[test]
fn lasting_cut_keeps_one_of_its_ends_out() {
    let build_config =
        |seed| WorldConfig { node_counts: vec![2, 2, 1, 2], ..WorldConfig::new(seed, 4) };
    // Nodes 5 and 6 share a machine.
    for (sources, destination) in [(&[5, 6][..], 4), (&[6], 5)] {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            world.inject(world.build_block(sources, &[destination]))?;
            world.run_load(seconds(8))?;
            assert!(!(4..7).all(|node| is_up(world, node)));
            assert!((0..7).all(|node| get_join_version(world, node) == 1));
            world.check_convergence()
        });
    }
}

/// A link that carries any bytes counts as slow, and evicts no node.
#[test]
fn node_with_lasting_packet_loss_loses_its_replicas() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.inject(Fault::PacketLoss(world.get_node_host(4)))?;
        world.set_load(true);
        let is_relieved = world.run_for_at_most(seconds(15), |world| {
            let mut replicas =
                world.get_table().assignments.iter().flat_map(|it| it.iter_replicas());
            replicas.all(|node_id| node_id != world.get_node_id(4))
        })?;
        assert!(is_relieved, "the node with packet loss still delays its shards");
        world.check_convergence()
    });
}

#[test]
fn leader_is_elected_with_round_trips_above_the_election_timeout() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 4);
        (config.network.min_delay, config.network.max_delay) = (millis(350), millis(360));
        config.timeouts.failure = seconds(5);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        world.inject(Fault::Kill(leader))?;
        assert!(world.run_for_at_most(seconds(15), |world| !is_up(world, leader))?);
        Ok(())
    });
}
