//! With both complete copies of a shard gone, it stops. It never continues from older state.

use std::time::Duration;

use seqmail_core::id::{ActorId, ShardId};
use seqmail_core::placement::ShardHealth;
use seqmail_sim::{Fault, Violation, World, WorldConfig, assert_scenario};

const SHARD: ShardId = ShardId(0);

/// Five machines keep their controller quorum through the loss of two.
fn build_config(seed: u64) -> WorldConfig {
    WorldConfig::new(seed, 5)
}

/// Runs under load until the standby has a copy, and returns the primary and the backup.
fn run_load(world: &mut World) -> Result<[usize; 2], Violation> {
    world.set_load(true);
    world.run_for(Duration::from_secs(3))?;
    let [primary, backup, _] = world.get_replicas(SHARD);
    Ok([primary.unwrap(), backup.unwrap()])
}

/// Checks that the shard is reported as stopped, and that a read of `actor` stays unanswered.
fn assert_stopped(world: &mut World, actor: ActorId) -> Result<(), Violation> {
    let is_stopped =
        |world: &World| world.get_assignment(SHARD).get_health() == ShardHealth::Stopped;
    world.run_until("the shard is stopped", is_stopped)?;
    world.start_read(0, actor);
    let has_continued =
        world.run_for_at_most(Duration::from_secs(10), |world| !is_stopped(world))?;
    assert!(!has_continued && !world.is_client_idle(0));
    Ok(())
}

#[test]
fn shard_stops_when_both_copies_are_wiped() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = world.add_actor(SHARD);
        for node in run_load(world)? {
            world.inject(Fault::PowerLoss(node))?;
            world.wipe_disk(node);
        }
        world.lift_all()?;
        assert_stopped(world, actor)
    });
}

#[test]
fn shard_stops_on_an_old_copy_and_resumes_when_the_current_one_returns() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        // A copy that is not behind the standby cannot be told from a current one, so every shard
        // gets a change that the copy lacks.
        let shard_count = world.get_table().shard_map.shard_count;
        let actors: Vec<_> =
            (0..shard_count).map(|shard| world.add_actor(ShardId(shard))).collect();
        let copies = [0, 1, 2, 3, 4].map(|node| world.copy_disk(node));
        world.send_and_wait(0, &actors)?;
        let [primary, backup] = run_load(world)?;
        world.inject(Fault::PowerLoss(primary))?;
        world.inject(Fault::PowerLoss(backup))?;
        world.restore_disk(backup, copies[backup].clone());
        world.lift(&Fault::PowerLoss(backup))?;
        assert_stopped(world, actors[SHARD.to_index()])?;
        world.check_convergence()
    });
}
