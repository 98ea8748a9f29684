//! Timers that send more than the cluster carries, and timers beside a peer that is cut off.

use std::time::Duration;

use seqmail_core::id::ActorId;
use seqmail_sim::{PairTotals, Reaction, World, WorldConfig, assert_scenario};

use super::support::*;

const LANE_QUEUE_BYTES: usize = 32 << 10;
const TICK_COUNT: u32 = 20;

fn build_config(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    (config.limits.lane_queue_bytes, config.limits.part_bytes) = (LANE_QUEUE_BYTES, 1024);
    config
}

/// Shards move away from the saturated link of node 0.
fn build_slow_network(seed: u64) -> WorldConfig {
    let mut config = build_config(seed);
    config.network.bytes_per_second = 48 << 10;
    config
}

fn build_slow_network_without_moves(seed: u64) -> WorldConfig {
    let mut config = build_slow_network(seed);
    config.timeouts.overload = Duration::MAX;
    config
}

/// Returns the bytes in the largest outbox of any node.
fn get_max_outbox_bytes(world: &World) -> u64 {
    let statuses = (0..5).map(|node| world.get_status(node).unwrap());
    statuses.map(|status| status.shards.iter().map(|it| it.outbox_bytes).sum()).max().unwrap()
}

/// Adds one recipient to each shard, and has `sender` send to all of them every 100 ms.
fn start_ticks(world: &mut World, sender: ActorId) -> Vec<ActorId> {
    let shards: Vec<_> = world.get_table().iter_assignments().map(|(shard, _)| shard).collect();
    let recipients: Vec<_> = shards.into_iter().map(|shard| world.add_actor(shard)).collect();
    let (period, tick_count) = (millis(100), TICK_COUNT);
    let reaction = Reaction::Tick { recipients: recipients.clone(), period, tick_count };
    world.submit_command(sender, reaction);
    recipients
}

/// Runs until each pair has had exactly the messages of `tick_count` periods. Returns that time and the
/// peak outbox bytes.
fn run_ticks(
    world: &mut World,
    pairs: &[(ActorId, ActorId)],
    tick_count: u32,
) -> Outcome<(Duration, u64)> {
    let (start_time, mut outbox_bytes, mut peak_bytes) = (world.get_time(), 0, 0);
    let list_counts = |world: &World, select: fn(PairTotals) -> usize| {
        Vec::from_iter(
            pairs.iter().map(|pair| select(world.get_pair_totals(pair.0, pair.1)) as u32),
        )
    };
    // These include the uncommitted turns that have run again after a move.
    let list_admitted_counts = |world: &World| list_counts(world, |it| it.admitted_count);
    while outbox_bytes > 0 || list_admitted_counts(world).iter().any(|count| *count < tick_count) {
        assert!(world.get_time() - start_time < tick_count * seconds(3), "a tick is missing");
        world.run_for(millis(50))?;
        outbox_bytes = get_max_outbox_bytes(world);
        peak_bytes = peak_bytes.max(outbox_bytes);
    }
    let (duration, admitted_counts) = (world.get_time() - start_time, list_admitted_counts(world));
    // This sends one more message on each pair.
    world.check_convergence()?;
    let expected = Vec::from_iter(admitted_counts.iter().map(|count| count + 1));
    assert_eq!(list_admitted_counts(world), expected, "a tick has followed the measurement");
    assert_eq!(list_counts(world, |it| it.handled_count), vec![tick_count + 1; pairs.len()]);
    Ok((duration, peak_bytes))
}

#[test]
fn overloaded_network_delays_timers_and_keeps_the_outbox_small() {
    assert_overload_keeps_the_outbox_small(build_slow_network);
}

#[test]
fn overloaded_network_keeps_the_outbox_small_without_moves() {
    assert_overload_keeps_the_outbox_small(build_slow_network_without_moves);
}

fn assert_overload_keeps_the_outbox_small(build_config: fn(u64) -> WorldConfig) {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let shards = world.get_status(0).unwrap().shards;
        let mut pairs = Vec::new();
        for status in shards {
            let sender = world.add_actor(status.shard);
            pairs.push((sender, start_ticks(world, sender)[0]));
        }
        let (duration, peak_bytes) = run_ticks(world, &pairs, TICK_COUNT)?;
        assert!(duration > 2 * TICK_COUNT * millis(100), "no overload");
        // All ticks together take about 700 KiB.
        assert!(peak_bytes < 320 << 10, "the outbox reached {peak_bytes} bytes");
        Ok(())
    });
}

#[test]
fn backlog_for_one_peer_delays_no_timer() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let sender = world.add_subject(|_| true);
        let peer = (0..5).find(|node| !sender.list_replicas().contains(node)).unwrap();
        let recipients = start_ticks(world, sender.actor);
        let is_local = |recipient: &ActorId| world.get_primary(*recipient) == sender.primary;
        let local_recipient = recipients.into_iter().find(is_local).unwrap();
        let count_ticks =
            |world: &World| world.get_pair_totals(sender.actor, local_recipient).admitted_count;
        world.run_until("a tick has fired", |world| count_ticks(world) > 0)?;
        let block = world.build_block(&[sender.primary], &[peer]);
        world.inject(block.clone())?;
        world.run_for(millis(700))?;
        assert!(world.get_subject_status(sender).outbox_bytes as usize > LANE_QUEUE_BYTES / 2);
        assert!(count_ticks(world) >= 6, "{} ticks have fired", count_ticks(world));
        world.lift(&block)?;
        world.check_convergence()
    });
}

/// Returns the seconds for each tick and the peak outbox bytes of a node that can fire under half of its ticks on time.
fn measure_overload(config: WorldConfig, tick_count: u32) -> (f64, u64) {
    let mut world = World::new(config);
    world.create_cluster().unwrap();
    let shards: Vec<_> = world.get_table().iter_assignments().map(|(shard, _)| shard).collect();
    let recipients: Vec<_> = shards.into_iter().map(|shard| world.add_actor(shard)).collect();
    let statuses = world.get_status(0).unwrap().shards;
    let senders: Vec<_> = statuses.iter().map(|status| world.add_actor(status.shard)).collect();
    for sender in &senders {
        let recipients = recipients.clone();
        world.submit_command(
            *sender,
            Reaction::Tick { recipients, period: millis(100), tick_count },
        );
    }
    let pairs: Vec<_> = senders.iter().map(|sender| (*sender, recipients[0])).collect();
    let (duration, peak_bytes) = run_ticks(&mut world, &pairs, tick_count).unwrap();
    (duration.as_secs_f64() / f64::from(tick_count), peak_bytes)
}

#[test]
fn longer_overload_costs_neither_throughput_nor_memory() {
    (0..4).for_each(|seed| assert_cost_of_longer_overload(build_slow_network(seed)));
}

#[test]
fn longer_overload_costs_neither_throughput_nor_memory_without_moves() {
    assert_cost_of_longer_overload(build_slow_network_without_moves(1));
}

fn assert_cost_of_longer_overload(config: WorldConfig) {
    let results @ [(short_seconds, short_bytes), (long_seconds, long_bytes)] =
        [TICK_COUNT, 10 * TICK_COUNT].map(|count| measure_overload(config.clone(), count));
    assert!(short_seconds > 0.2, "no overload: {results:?}");
    assert!(long_seconds < 1.1 * short_seconds && long_bytes < short_bytes * 3 / 2, "{results:?}");
}
