//! One scenario for each bug in `journal/bugs/` that needs a cluster.

use std::time::Duration;

use seqmail_core::id::ShardId;
use seqmail_sim::{
    DiskCondition, Fault, PingBehavior, Reaction, World, WorldConfig, assert_scenario,
};

use super::support::*;

fn build_config(seed: u64) -> WorldConfig {
    WorldConfig::new(seed, 3)
}

fn find_shard_of_node(world: &World, node: usize) -> ShardId {
    let mut shards = world.get_table().iter_assignments().map(|(shard, _)| shard);
    shards.find(|shard| world.get_replicas(*shard)[0] == Some(node)).unwrap()
}

fn has_graph(world: &World) -> bool {
    !world.get_table().shard_map.graphs.is_empty()
}

#[test]
fn receipt_for_an_earlier_process_does_not_acknowledge_the_lane_of_its_successor() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.timeouts.park_delay = seconds(60);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        // The sender's node opens only one lane, so that lane has the same id in both processes.
        let client_node = world.get_primary(world.get_client_actor(0));
        let (sender_node, recipient_node) = ((client_node + 1) % 3, (client_node + 2) % 3);
        let sender = world.add_actor(find_shard_of_node(world, sender_node));
        let recipient_shard = find_shard_of_node(world, recipient_node);
        let [first, second] = [(); 2].map(|()| world.add_actor(recipient_shard));
        world.inject(Fault::SlowActor(first, seconds(10)))?;
        world.inject(Fault::SlowActor(second, seconds(30)))?;
        world.send_and_wait(0, &[sender, first])?;
        world.run_for(millis(100))?;
        world.inject(Fault::Kill(sender_node))?;
        world.send_and_wait(0, &[sender, second])?;
        world.lift(&Fault::Kill(sender_node))?;
        world.run_for(seconds(15))?;
        assert_eq!(world.get_primary(sender), sender_node);
        world.inject(Fault::Kill(recipient_node))?;
        world.check_convergence()
    });
}

#[test]
fn read_by_a_client_without_the_graph_map_sees_the_committed_state() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.inject(Fault::PauseClient(1))?;
        world.place_graph();
        world.run_until("the graph is placed", has_graph)?;
        world.run_for(millis(100))?;
        let actor = world.get_graph_actor();
        world.send_and_wait(0, &[actor, world.get_client_actor(0)])?;
        world.run_until("the actor replies", |world| world.get_confirmed_turn_count(actor) == 1)?;
        world.start_read(1, actor);
        world.check_convergence()
    });
}

#[test]
fn client_stream_continues_after_a_full_inbox() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.limits.shard_inbox_bytes = 1;
        config.timeouts.park_delay = millis(10);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let recipient = world.get_client_actor(1);
        world.inject(Fault::PauseClient(1))?;
        for _ in 0..2 {
            world.send_and_wait(0, &[recipient])?;
            world.run_for(millis(100))?;
        }
        // The node then handles the removal of the first message and a tick in one flush.
        world.inject(Fault::Pause(world.get_primary(recipient)))?;
        world.lift(&Fault::PauseClient(1))?;
        world.run_for(millis(400))?;
        world.check_convergence()
    });
}

#[test]
fn founders_that_hear_from_a_peer_before_the_table_elect_a_leader() {
    assert_scenario(build_config, |world| {
        world.start_creation()?;
        let has_table = |world: &World, node| world.get_status(node).unwrap().table_version > 0;
        world
            .run_until("a node has the table", |world| (0..3).any(|node| has_table(world, node)))?;
        let destinations = (0..3).map(|node| world.get_node_host(node)).collect();
        let block = Fault::Block { sources: vec![world.get_administrator_host()], destinations };
        world.inject(block.clone())?;
        world.run_for(millis(500))?;
        world.lift(&block)?;
        world.finish_creation()?;
        world.check_convergence()
    });
}

#[test]
fn creation_survives_power_loss_before_the_first_table_is_durable() {
    for victim_count in [2, 3] {
        assert_scenario(build_config, |world| {
            world.start_creation()?;
            for node in 0..victim_count {
                world.inject(Fault::Disk(node, DiskCondition::Hung))?;
            }
            world.run_for(millis(100))?;
            for machine in 0..victim_count {
                world.inject(Fault::PowerLoss(machine))?;
            }
            world.lift_all()?;
            world.finish_creation()?;
            world.check_convergence()
        });
    }
}

#[test]
fn new_cluster_survives_the_loss_of_a_machine_although_a_founder_missed_the_first_table() {
    assert_scenario(build_config, |world| {
        world.inject(Fault::Disk(1, DiskCondition::Hung))?;
        world.start_creation()?;
        world.run_for(millis(50))?;
        world.inject(Fault::PowerLoss(1))?;

        world.run_for(seconds(2))?;
        world.lift_all()?;
        world.finish_creation()?;
        world.destroy_machine(0)?;
        world.set_operator(true);
        (1..3).try_for_each(|machine| world.inject(Fault::PowerLoss(machine)))?;
        world.check_convergence()
    });
}

#[test]
fn administration_reaches_the_leader_past_a_node_that_cannot() {
    for (offset, is_isolated) in [(1, false), (2, false), (1, true), (2, true)] {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let leader = world.find_leader().unwrap();
            let sources = vec![world.get_node_host((leader + offset) % 3)];
            let peers = (0..3).filter(|node| is_isolated || *node == leader);
            let destinations = peers.map(|node| world.get_node_host(node)).collect();
            world.inject(Fault::Block { sources, destinations })?;
            world.run_for(seconds(4))?;
            world.place_graph();
            world.run_until("the graph is placed", has_graph)
        });
    }
}

#[test]
fn takeover_finishes_when_a_repeated_probe_and_the_fetch_arrive_together() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.timeouts.failure = seconds(5);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let shard = ShardId(0);
        let actor = world.add_actor(shard);
        let [primary, backup, _] = world.get_replicas(shard).map(Option::unwrap);
        // Only the backup keeps these records, so the primary has to fetch them.
        world.inject(Fault::Disk(primary, DiskCondition::Hung))?;
        for _ in 0..2 {
            world.start_read(0, actor);
            world.run_for(millis(50))?;
        }
        (0..3).try_for_each(|machine| world.inject(Fault::PowerLoss(machine)))?;
        world.lift_all()?;
        world.run_until("the takeover starts", |world| !world.get_assignment(shard).is_active())?;
        // The reply to the first probe is held until the second probe is in the backup's socket.
        let block = world.build_block(&[backup], &[primary]);
        world.inject(block.clone())?;
        world.run_for(millis(400))?;
        world.inject(Fault::Pause(backup))?;
        world.run_for(millis(400))?;
        world.lift(&block)?;
        world.run_for(millis(50))?;
        world.check_convergence()
    });
}

#[test]
fn old_disk_is_not_promoted_while_the_current_replica_is_wrongly_evicted() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 5);
        // The standby then cannot show that the disk is old.
        config.timeouts.standby_interval = seconds(20);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = world.add_actor(ShardId(0));
        let [primary, backup, _] = world.get_replicas(ShardId(0)).map(Option::unwrap);
        let copy = world.copy_disk(backup);
        world.send_and_wait(0, &[actor, world.get_client_actor(0)])?;
        world.run_until("the actor replies", |world| world.get_confirmed_turn_count(actor) == 1)?;
        world.inject(Fault::Pause(primary))?;
        world.inject(Fault::PowerLoss(backup))?;
        world.restore_disk(backup, copy);
        world.lift(&Fault::PowerLoss(backup))?;
        let node_id = world.get_node_id(primary);
        world.run_until("the primary is evicted", |world| !world.get_table().is_up(node_id))?;
        world.run_for(seconds(1))?;
        world.check_convergence()
    });
}

#[test]
fn sender_notices_a_half_open_link_to_a_node_that_is_not_its_partner() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 20),
        |world| {
            world.create_cluster()?;
            // Partners are at most 8 apart in the ring, and machines 1 and 19 are 10 apart in it.
            let (sender_node, recipient_node) = (1, 19);
            let [sender, recipient] = [sender_node, recipient_node]
                .map(|node| world.add_actor(find_shard_of_node(world, node)));
            world.inject(Fault::SlowActor(recipient, seconds(1)))?;
            world.send_and_wait(0, &[sender, recipient])?;
            world.run_for(millis(700))?;
            let peers = [world.get_node_host(sender_node)];
            world.reset_connections(world.get_node_host(recipient_node), &peers, true);
            world.check_convergence()
        },
    );
}

#[test]
fn leader_with_a_hung_disk_is_replaced_although_a_follower_has_restarted() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        world.inject(Fault::Disk(leader, DiskCondition::Hung))?;
        let restart = Fault::PowerLoss((leader + 1) % 3);
        world.inject(restart.clone())?;
        world.lift(&restart)?;
        world.set_load(true);
        world.run_for(seconds(1))?;
        world.wait_until_delivered()
    });
}

#[test]
fn large_transfer_does_not_hold_back_the_standbys_of_other_shards() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.limits.part_bytes = 1 << 10;
        config.limits.repair_bytes_per_second = 8 << 10;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let node = (world.get_primary(world.get_client_actor(0)) + 1) % 3;
        // The node's first shard is the first to ask for the repair budget.
        let shards = world.get_status(node).unwrap().shards;
        let (large, small) = (shards[0].shard, shards[1].shard);
        let get_lag =
            |world: &World, shard| world.get_shard_status(node, shard).unwrap().standby_lag;
        let [large_actor, small_actor] = [large, small].map(|shard| world.add_actor(shard));
        world.send_reaction(0, large_actor, Reaction::Store(vec![1; 100_000]));
        world.run_until("the large delta is under way", |world| {
            get_lag(world, large) > seconds(1)
        })?;
        world.send_reaction(0, small_actor, Reaction::Store(vec![2; 100]));
        world.run_for(seconds(3))?;
        assert!(get_lag(world, large) > seconds(3));
        assert!(get_lag(world, small) < millis(500));
        world.check_convergence()
    });
}

#[test]
fn every_standby_is_filled_while_one_shard_could_use_the_whole_repair_rate() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        (config.limits.part_bytes, config.limits.repair_bytes_per_second) = (128, 512);
        config.timeouts.standby_interval = millis(20);
        config.timeouts.receipt_delay = millis(1);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = world.add_actor(ShardId(0));
        let standby = world.get_replicas(ShardId(0))[2].unwrap();
        let restart = Fault::Kill(standby);
        world.inject(restart.clone())?;
        world.wipe_disk(standby);
        world.run_for(millis(500))?;
        world.lift(&restart)?;
        let end = world.get_time() + seconds(60);
        while let Some(obstacle) = world.find_missing_redundancy() {
            assert!(world.get_time() < end, "{obstacle}");
            world.send_reaction(0, actor, Reaction::Store(vec![world.get_time().0 as u8; 600]));
            world.run_for(millis(41))?;
        }
        Ok(())
    });
}

#[test]
fn new_primary_loads_large_states_before_it_copies_them_to_a_standby() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 4);
        config.limits.part_bytes = 1 << 10;
        config.limits.repair_bytes_per_second = 50 << 10;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let shard = find_shard_of_node(world, 0);
        let actor = world.add_actor(shard);
        world.send_reaction(0, actor, Reaction::Store(vec![1; 100_000]));
        world.run_for(seconds(10))?;
        world.inject(Fault::Kill(0))?;
        world.run_until("the shard has a new primary", |world| {
            world.get_assignment(shard).is_active() && world.get_primary(actor) != 0
        })?;
        let get_lag = |world: &World| {
            world.get_shard_status(world.get_primary(actor), shard).unwrap().standby_lag
        };
        world.run_for(millis(500))?;
        assert_eq!(get_lag(world), Duration::ZERO);
        world.run_until("the copy is under way", |world| get_lag(world) > millis(500))?;
        world.check_convergence()
    });
}

#[test]
fn bad_link_to_the_leader_is_reported_through_another_member() {
    let build_config = |seed| WorldConfig { node_counts: vec![2, 2, 2], ..build_config(seed) };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.run_for(seconds(3))?;
        // Nodes of one machine share no shard, so the leader has no reason to probe this link.
        let leader = world.find_leader().unwrap();
        let sibling = leader ^ 1;
        let route = [sibling, leader].map(|node| world.add_actor(find_shard_of_node(world, node)));
        world.inject(world.build_block(&[leader, sibling], &[leader, sibling]))?;
        world.send(0, &route);
        world.run_for(seconds(1))?;
        world.wait_until_delivered()
    });
}

#[test]
fn entry_that_only_a_hung_disk_is_writing_does_not_block_an_election() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        let (hung, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
        let temporary = [
            world.build_block(&[leader], &[lagging]),
            Fault::Disk(leader, DiskCondition::Hung),
            Fault::PowerLoss(leader),
        ];
        world.inject(Fault::Disk(hung, DiskCondition::Hung))?;
        world.inject_all(temporary[..2].to_vec())?;
        world.place_graph();
        world.run_for(millis(200))?;
        world.inject(temporary[2].clone())?;
        temporary.iter().try_for_each(|fault| world.lift(fault))?;
        world.run_until("the graph is placed", has_graph)
    });
}

#[test]
fn idle_anonymous_client_follows_the_cluster_to_new_machines() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        for machine in 0..3 {
            world.add_node(3 + machine)?;
            world.wait_until_redundant()?;
            world.run_for(seconds(2))?;
            world.destroy_machine(machine)?;
            world.wait_until_redundant()?;
        }
        world.check_convergence()
    });
}

#[test]
fn recovering_shard_takes_another_backup_when_the_link_to_its_own_fails() {
    for (left, right) in [(1, 2), (2, 3), (3, 4), (1, 4)] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 5),
            |world| {
                world.create_cluster()?;
                world.inject(world.build_block(&[left, right], &[left, right]))?;
                world.inject(Fault::Kill(0))?;
                world.run_until("every shard commits without the killed node", |world| {
                    let killed = world.get_node_id(0);
                    let mut assignments = world.get_table().assignments.iter();
                    assignments.all(|entry| entry.is_active() && !entry.complete.contains(&killed))
                })
            },
        );
    }
}

#[test]
fn delayed_open_of_a_crashed_client_does_not_fence_its_successor() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = world.add_actor(ShardId(0));
        let client = world.get_client_host(0);
        world.inject(Fault::PacketLoss(client))?;
        // Each client crashes at another point of its start, some while a lost `OpenSession` waits
        // for its retransmission. The simulator fails if any client is fenced.
        for index in 0..200 {
            for duration in [Duration::from_micros(100 * (index % 100)), millis(300)] {
                world.inject(Fault::KillClient(0))?;
                world.lift(&Fault::KillClient(0))?;
                world.run_for(duration)?;
            }
        }
        world.send_and_wait(0, &[actor])?;
        world.check_convergence()
    });
}

#[test]
fn leader_that_has_evicted_its_own_node_gets_the_reports_of_a_follower_that_cannot_reach_it() {
    // The order of the suspicions below follows from the failure timeout alone.
    let build_config = |seed| WorldConfig { pings: PingBehavior::Blocked, ..build_config(seed) };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        let follower = (leader + 1 + world.get_config().seed as usize % 2) % 3;
        let block = world.build_block(&[follower], &[leader]);
        // After repeated evictions the node waits long enough to suspect the follower, and stays out.
        for _ in 0..4 {
            world.lift(&block)?;
            world.run_until("the leader's node is a primary", |world| {
                world.get_status(leader).unwrap().shards.len() == 8
            })?;
            world.wait_until_redundant()?;
            world.inject(block.clone())?;
            // The leader echoes the follower's last probe, and a pause then restarts the leader's
            // timeouts, so the follower's suspicion is the older one.
            world.run_for(millis(200))?;
            world.inject(Fault::Pause(leader))?;
            world.run_for(millis(260))?;
            world.lift(&Fault::Pause(leader))?;
            world.run_until("the leader's node is evicted", |world| !is_up(world, leader))?;
        }
        world.run_until("every shard commits", |world| {
            world.get_table().assignments.iter().all(|assignment| assignment.is_active())
        })?;
        assert!(!is_up(world, leader));
        world.check_convergence()
    });
}

/// The restarted leader polls too, with a log that lacks its own last entry.
#[test]
fn follower_with_the_last_entry_is_elected_beside_a_hung_disk_and_a_restarted_leader() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.run_for(millis(100))?;
        let leader = world.find_leader().unwrap();
        world.inject(Fault::Disk((leader + 1) % 3, DiskCondition::Hung))?;
        let temporary = [Fault::Disk(leader, DiskCondition::Hung), Fault::PowerLoss(leader)];
        world.inject(temporary[0].clone())?;
        world.place_graph();
        world.run_for(millis(200))?;
        world.inject(temporary[1].clone())?;
        temporary.iter().try_for_each(|fault| world.lift(fault))?;
        world.run_until("the graph is placed", has_graph)
    });
}
