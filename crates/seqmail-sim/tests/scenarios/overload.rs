//! Late answers from an overloaded machine or a congested link, which are not failures.

use seqmail_core::config::Limits;
use seqmail_core::id::ActorId;
use seqmail_sim::{
    DiskCondition, Fault, PingBehavior, Reaction, World, WorldConfig, assert_scenario,
};

use super::support::*;

fn assert_no_eviction(world: &World) {
    assert!((0..5).all(|node| is_up(world, node) && get_join_version(world, node) == 1));
}

fn inject_for(world: &mut World, fault: Fault, duration_ms: u64) -> Outcome {
    world.inject(fault.clone())?;
    world.run_for(millis(duration_ms))?;
    world.lift(&fault)
}

#[test]
fn node_whose_answers_come_later_and_later_is_not_evicted() {
    let loop_pauses = [500, 700, 1000, 1400, 1400];
    // A process that stops entirely has less time at first.
    let process_pauses = [180, 220, 270, 340, 420, 520, 700, 1000, 1400];
    for (pings, pauses) in [
        (PingBehavior::AnsweredInPause, &loop_pauses[..]),
        (PingBehavior::Blocked, &loop_pauses),
        (PingBehavior::Normal, &process_pauses),
    ] {
        let build_config = |seed| WorldConfig { pings, ..build_five_machines(seed) };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            world.run_load(millis(500))?;
            for &pause_ms in pauses {
                inject_for(world, Fault::Pause(2), pause_ms)?;
                world.run_for(millis(300))?;
            }
            assert_no_eviction(world);
            world.check_convergence()
        });
    }
}

#[test]
fn links_that_stall_one_after_another_evict_no_node() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.run_load(millis(500))?;
        for peer in [0, 1, 3, 4] {
            inject_for(world, world.build_block(&[2], &[peer]), 2500)?;
        }
        world.run_for(millis(500))?;
        assert_no_eviction(world);
        world.check_convergence()
    });
}

#[test]
fn kill_after_a_hung_disk_evicts_no_healthy_node_of_a_slow_host() {
    assert_kill_after_a_hung_disk_evicts_no_paused_node(PingBehavior::AnsweredInPause, 400);
}

#[test]
fn kill_after_a_hung_disk_evicts_no_healthy_node_if_pings_are_blocked() {
    assert_kill_after_a_hung_disk_evicts_no_paused_node(PingBehavior::Blocked, 400);
}

#[test]
fn kill_after_a_hung_disk_evicts_no_process_that_stops_briefly() {
    assert_kill_after_a_hung_disk_evicts_no_paused_node(PingBehavior::Normal, 180);
}

fn assert_kill_after_a_hung_disk_evicts_no_paused_node(pings: PingBehavior, max_pause_ms: u64) {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.node_counts = vec![1 + seed as usize % 2; 5];
        config.process.max_sync_time = millis(100);
        config.pings = pings;
        config
    };
    assert_scenario(build_config, |world| {
        let mut rng = fastrand::Rng::with_seed(world.get_config().seed);
        world.create_cluster()?;
        world.run_load(millis(500))?;
        let mut nodes: Vec<_> = world.iter_surviving_nodes().collect();
        rng.shuffle(&mut nodes);
        let (hung, killed, healthy) = (nodes[0], nodes[1], &nodes[2..]);
        let faults = [Fault::Disk(hung, DiskCondition::Hung), Fault::Kill(killed)];
        let mut changes = [0, 0, 1, 1];
        rng.shuffle(&mut changes[1..]);
        let mut is_injected = [false; 2];
        for index in changes {
            is_injected[index] ^= true;
            match is_injected[index] {
                true => world.inject(faults[index].clone())?,
                false => world.lift(&faults[index])?,
            }
            for _ in 0..rng.u8(..10) {
                let node = healthy[rng.usize(..healthy.len())];
                inject_for(world, Fault::Pause(node), rng.u64(..max_pause_ms))?;
                world.run_for(millis(rng.u64(20..200)))?;
            }
        }
        world.wait_until_redundant()?;
        assert!(
            healthy.iter().all(|node| is_up(world, *node) && get_join_version(world, *node) == 1)
        );
        world.check_convergence()
    });
}

#[test]
fn silent_node_is_evicted_while_the_others_stall_repeatedly() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.run_load(millis(500))?;
        let silent = (world.find_leader().unwrap() + 1) % 5;
        let mut others = (0..5).filter(|node| *node != silent);
        world.inject(Fault::Pause(silent))?;
        for _ in 0..15 {
            world.inject_all(others.clone().map(Fault::Pause))?;
            world.run_for(millis(260))?;
            others.clone().try_for_each(|node| world.lift(&Fault::Pause(node)))?;
            world.run_for(millis(400))?;
        }
        assert!(!is_up(world, silent), "the silent node is still a member");
        assert!(others.all(|node| is_up(world, node) && get_join_version(world, node) == 1));
        world.check_convergence()
    });
}

/// A node sends no heartbeat during a pass, so a long one gets it evicted. The test
/// counts the work of a pass, since a pass takes no simulated time for it.
#[test]
fn burst_of_new_actors_is_created_in_bounded_passes() {
    const ACTOR_COUNT: u64 = 50_000;
    let mut world = World::new(WorldConfig { limits: Limits::default(), ..build_five_machines(1) });
    world.create_cluster().unwrap();
    let sender = world.add_subject(|_| true);
    let count_actors = |world: &World| -> u64 {
        let shards = world.get_status(sender.primary).unwrap().shards;
        shards.iter().map(|shard| shard.actor_count).sum()
    };
    let recipients = (1_000_000..)
        .map(|key| ActorId { key, ..sender.actor })
        .filter(|actor| world.get_primary(*actor) == sender.primary);
    let reaction = Reaction::Multicast(vec![recipients.take(ACTOR_COUNT as usize).collect()]);
    world.send_reaction(0, sender.actor, reaction);
    let mut count = count_actors(&world);
    let result = world.run_until("the actors exist", |world| {
        let created_count = count_actors(world) - count;
        assert!(created_count <= ACTOR_COUNT / 2, "created {created_count} actors in one pass");
        count += created_count;
        count > ACTOR_COUNT
    });
    result.unwrap();
}

const PAIR_COUNT: u64 = 80_000;

/// Has one actor send to `PAIR_COUNT` new ones on other shards. Returns the most pairs that one pass
/// has added to its shard, and the most that one has removed.
fn measure_pair_changes() -> (u64, u64) {
    let mut config = WorldConfig { limits: Limits::default(), ..build_five_machines(1) };
    config.timeouts.idle_pair = millis(200);
    let mut world = World::new(config);
    world.create_cluster().unwrap();
    let sender = world.add_subject(|_| true);
    let recipients = (1_000_000..)
        .map(|key| ActorId { key, ..sender.actor })
        .filter(|actor| world.get_primary(*actor) != sender.primary);
    let reaction = Reaction::Multicast(vec![recipients.take(PAIR_COUNT as usize).collect()]);
    world.send_reaction(0, sender.actor, reaction);
    let (mut count, mut added_count, mut removed_count) = (0, 0, 0);
    let result = world.run_until("the pairs are reclaimed", |world| {
        let previous_count =
            std::mem::replace(&mut count, world.get_subject_status(sender).pair_count);
        added_count = added_count.max(count.saturating_sub(previous_count));
        removed_count = removed_count.max(previous_count.saturating_sub(count));
        removed_count > 0 && count < 100
    });
    result.unwrap();
    (added_count, removed_count)
}

#[test]
fn idle_pairs_of_one_actor_are_closed_in_bounded_passes() {
    let (_, removed_count) = measure_pair_changes();
    assert!(removed_count <= PAIR_COUNT / 2, "removed {removed_count} pairs in one pass");
}

/// A known issue: a turn's sends are recorded in one call.
#[test]
#[should_panic(expected = "pairs in one pass")]
fn pairs_of_one_turn_are_added_in_bounded_passes() {
    let (added_count, _) = measure_pair_changes();
    assert!(added_count <= PAIR_COUNT / 2, "added {added_count} pairs in one pass");
}
