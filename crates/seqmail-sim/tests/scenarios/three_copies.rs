//! With three copies, a commit survives any two disk faults.

use seqmail_core::id::ShardId;
use seqmail_core::placement::{CopyCount, ShardHealth};
use seqmail_sim::{Fault, World, WorldConfig, assert_scenario};

use super::support::*;

fn build_config(seed: u64, machine_count: usize) -> WorldConfig {
    WorldConfig { copy_count: CopyCount::Three, ..WorldConfig::new(seed, machine_count) }
}

fn list_replicas(world: &World, shard: ShardId) -> Vec<usize> {
    let replicas = world.get_assignment(shard).iter_synchronous_replicas();
    replicas.map(|node_id| world.find_node(node_id).expect("the disk exists")).collect()
}

fn get_client_shard(world: &World) -> ShardId {
    world.get_table().shard_map.get_shard(world.get_client_actor(0))
}

fn count_tolerated_losses(world: &World) -> usize {
    world.get_table().compute_failure_tolerance().machine_count
}

#[test]
fn five_machines_lose_two_under_load_without_an_operator() {
    assert_scenario(
        |seed| build_config(seed, 5),
        |world| {
            world.create_cluster()?;
            assert_eq!(count_tolerated_losses(world), 2);
            world.set_load(true);
            world.run_for(millis(500))?;
            let seed = world.get_config().seed as usize;
            world.destroy_machine(seed % 5)?;
            world.destroy_machine((seed + 1 + seed / 5) % 5)?;
            world.run_for(millis(2000))?;
            world.wait_until_delivered()?;
            assert_eq!(count_tolerated_losses(world), 0);
            world.add_node(5)?;
            world.add_node(6)?;
            world.check_convergence()?;
            assert_eq!(count_tolerated_losses(world), 2);
            Ok(())
        },
    );
}

/// A controller that had shrunk to four members would have no majority left.
#[test]
fn two_disks_are_lost_while_a_third_machine_is_evicted() {
    assert_scenario(
        |seed| build_config(seed, 5),
        |world| {
            world.create_cluster()?;
            world.set_load(true);
            world.inject(Fault::Pause(0))?;
            world.run_until("the paused node is evicted", |world| !is_up(world, 0))?;
            world.run_for(millis(2000))?;
            assert_eq!(count_tolerated_losses(world), 1);
            world.destroy_machine(1)?;
            world.destroy_machine(2)?;
            world.run_for(millis(2000))?;
            world.set_operator(true);
            world.check_convergence()
        },
    );
}

#[test]
pub fn two_old_disks_wait_for_the_third_replica() {
    assert_scenario(
        |seed| build_config(seed, 12),
        |world| {
            world.create_cluster()?;
            let (shard, actor) = (get_client_shard(world), world.add_actor(ShardId(0)));
            world.send_and_wait(0, &[actor])?;
            let [primary, backups @ ..] = &list_replicas(world, shard)[..] else { unreachable!() };
            let copies = Vec::from_iter(backups.iter().map(|node| world.copy_disk(*node)));
            // Only the client and the three replicas learn of the next commit.
            let others = (0..12).filter(|node| node != primary && !backups.contains(node));
            let destinations = others.map(|node| world.get_node_host(node)).collect();
            world.inject(Fault::Block {
                sources: vec![world.get_node_host(*primary)],
                destinations,
            })?;
            world.send_and_wait(0, &[actor])?;
            world.inject(Fault::Pause(*primary))?;
            world.inject_all(backups.iter().copied().map(Fault::PowerLoss))?;
            for (node, copy) in backups.iter().zip(copies) {
                world.restore_disk(*node, copy);
                world.lift(&Fault::PowerLoss(*node))?;
            }
            world.run_for(seconds(5))?;
            assert!(world.list_awaited_nodes().contains(&world.get_node_id(*primary)));
            world.check_convergence()
        },
    );
}

#[test]
fn restart_without_two_machines_continues_once_both_are_declared_lost() {
    assert_scenario(
        |seed| build_config(seed, 8),
        |world| {
            world.create_cluster()?;
            world.set_load(true);
            world.run_for(millis(500))?;
            let shard = get_client_shard(world);
            let replicas = list_replicas(world, shard);
            replicas[..2].iter().try_for_each(|node| world.destroy_machine(*node))?;
            world.inject_all((0..8).map(Fault::PowerLoss))?;
            world.lift_all()?;
            world.run_for(seconds(5))?;
            assert!(!world.list_awaited_nodes().is_empty());
            world.set_operator(true);
            world.check_convergence()?;
            let assignment = world.get_assignment(shard);
            assert_eq!(assignment.get_health(), ShardHealth::Redundant);
            assert!(assignment.forks.iter().any(|fork| fork.declared_peers.len() == 2));
            Ok(())
        },
    );
}
