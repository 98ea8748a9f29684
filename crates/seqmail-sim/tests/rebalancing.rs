//! Shards move off an overloaded node, and only when that helps.

use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_core::id::{ActorId, ShardId};
use seqmail_sim::{Fault, Violation, World, WorldConfig, assert_scenario};

const CLUSTER_SIZE: usize = 3;
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(1);
const INTERVAL: Duration = Duration::from_millis(100);

/// One worker on each node, with time for about 30 turns in an interval.
fn build_config(seed: u64) -> WorldConfig {
    let mut config = WorldConfig::new(seed, CLUSTER_SIZE);
    config.timeouts.overload = OVERLOAD_TIMEOUT;
    config.timeouts.rebalance_delay = OVERLOAD_TIMEOUT;
    config.process.worker_count = 1;
    config.process.max_turn_time = Duration::from_millis(12);
    config
}

/// Returns `actor_count` new actors in each of the node's first `shard_count` shards.
fn add_actors(
    world: &mut World,
    node: usize,
    shard_count: usize,
    actor_count: usize,
) -> Vec<ActorId> {
    let shards = (0..world.get_table().shard_map.shard_count).map(ShardId);
    let shards: Vec<_> =
        shards.filter(|shard| world.get_replicas(*shard)[0] == Some(node)).collect();
    let shards = shards[..shard_count].iter().flat_map(|shard| [*shard].repeat(actor_count));
    shards.map(|shard| world.add_actor(shard)).collect()
}

/// Sends each actor one message in each interval, and returns the shard of each change of primary.
fn run_load(
    world: &mut World,
    actors: &[ActorId],
    seconds: u32,
) -> Result<Vec<ShardId>, Violation> {
    let mut moves = Vec::new();
    for _ in 0..seconds * 10 {
        let previous = world.get_table().assignments.clone();
        actors.iter().for_each(|actor| _ = world.send(0, &[*actor]));
        world.run_for(INTERVAL)?;
        let moved = (world.get_table().iter_assignments())
            .filter(|(shard, entry)| entry.primary != previous[shard.to_index()].primary);
        moves.extend(moved.map(|(shard, _)| shard));
    }
    Ok(moves)
}

fn count_actors(world: &World, actors: &[ActorId]) -> [usize; CLUSTER_SIZE] {
    let mut counts = [0; CLUSTER_SIZE];
    actors.iter().for_each(|actor| counts[world.get_primary(*actor)] += 1);
    counts
}

#[test]
fn an_overloaded_node_gives_up_shards_until_it_keeps_up() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actors = add_actors(world, 0, 8, 5);
        let moves = run_load(world, &actors, 30)?;
        assert_eq!(
            BTreeSet::from_iter(&moves).len(),
            moves.len(),
            "a shard moved twice: {moves:?}"
        );
        let counts = count_actors(world, &actors);
        assert!((20..=25).contains(&counts[0]), "{counts:?}");

        // The moves outlast a restart of the node that took a shard, and give way to its drain.
        let target = if counts[1] > 0 { 1 } else { 2 };
        world.inject(Fault::Kill(target))?;
        world.run_for(3 * OVERLOAD_TIMEOUT)?;
        world.lift_all()?;
        world.run_until("the shards return", |world| count_actors(world, &actors) == counts)?;
        world.inject(Fault::Drain(target))?;
        world.run_until("the shards leave", |world| count_actors(world, &actors)[target] == 0)?;
        world.check_convergence()
    });
}

#[test]
fn one_hot_shard_stays_where_it_is() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actors = add_actors(world, 0, 1, 50);
        assert_eq!(run_load(world, &actors, 15)?, []);
        world.check_convergence()
    });
}

#[test]
fn two_hot_shards_are_separated_once() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actors = add_actors(world, 0, 2, 50);
        assert_eq!(run_load(world, &actors, 20)?.len(), 1);
        assert_eq!(count_actors(world, &actors)[0], 50);
        world.check_convergence()
    });
}

#[test]
fn two_overloaded_nodes_do_not_both_fill_the_idle_one() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actors = [0, 1].map(|node| add_actors(world, node, 2, 30)).concat();
        assert_eq!(run_load(world, &actors, 10)?.len(), 1);
        world.check_convergence()
    });
}

#[test]
fn a_balanced_or_uniformly_overloaded_cluster_moves_nothing() {
    for actor_count in [2, 6] {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let actors = (0..CLUSTER_SIZE).flat_map(|node| add_actors(world, node, 8, actor_count));
            let actors: Vec<_> = actors.collect();
            assert_eq!(run_load(world, &actors, 8)?, []);
            world.check_convergence()
        });
    }
}

#[test]
fn handlers_that_sleep_are_not_load() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actors = add_actors(world, 0, 8, 1);
        for actor in &actors {
            world.inject(Fault::SlowActor(*actor, 2 * INTERVAL))?;
        }
        assert_eq!(run_load(world, &actors, 8)?, []);
        world.check_convergence()
    });
}
