//! Measures all-to-all traffic in a large simulated cluster, with direct or relayed links:
//! `cargo run --release -p seqmail-sim --example mesh -- --nodes 200 --relay`.

use std::time::Duration;

use clap::Parser;
use seqmail_core::id::{ActorId, ShardId};
use seqmail_sim::{Fault, Reaction, Violation, World, WorldConfig};

const TICK: Duration = Duration::from_millis(100);

#[derive(Parser)]
#[command(about = "Makes one actor on each node send to one on every node, on each tick")]
struct Arguments {
    #[arg(long, default_value_t = 200)]
    nodes: usize,
    #[arg(long)]
    relay: bool,
    #[arg(long, default_value_t = 4)]
    ticks: u32,
    /// Also cuts a machine's power during the traffic, and later restores it.
    #[arg(long)]
    fault: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<(), Violation> {
    let Arguments { nodes, relay, ticks, fault, seed } = Arguments::parse();
    let mut config = WorldConfig::new(seed, nodes);
    config.limits.min_relay_members = if relay { 1 } else { usize::MAX };
    config.limits.journal_target_bytes = 64 << 20;
    config.timeouts.idle_pair = Duration::from_secs(1000);
    config.network.min_delay = Duration::from_micros(500);
    config.network.max_delay = Duration::from_millis(2);
    let mut world = World::new(config);
    world.create_cluster()?;
    world.wait_until_redundant()?;
    let mut shards = vec![ShardId(0); nodes];
    for (shard, assignment) in world.get_table().iter_assignments() {
        let mut indexes = 0..nodes;
        let index = indexes.find(|index| Some(world.get_node_id(*index)) == assignment.primary);
        shards[index.expect("each shard has a primary")] = shard;
    }
    let actors: Vec<_> = shards.iter().map(|shard| world.add_actor(*shard)).collect();
    run_ticks(&mut world, &actors, 3)?;
    let mut connections: Vec<_> =
        world.take_traffic().0.iter().map(|node| node.connection_count).collect();
    connections.sort();
    let latencies = run_ticks(&mut world, &actors, ticks)?;
    // Each frame is counted at both of its ends.
    let count = 2 * nodes as u64 * u64::from(ticks);
    let traffic = world.take_traffic().0;
    let frame_count = traffic.iter().map(|node| node.frame_count).sum::<u64>() / count;
    let byte_count = traffic.iter().map(|node| node.byte_count).sum::<u64>() / count;
    println!(
        "{nodes} nodes, relay {relay}: a node sends {frame_count} frames and {byte_count} bytes a \
         tick; median connections {}; a tick is handled after {latencies:?}",
        connections[nodes / 2],
    );
    if fault {
        let (fault, version) = (Fault::PowerLoss(seed as usize % nodes), world.get_table().version);
        world.inject(fault.clone())?;
        let latencies = run_ticks(&mut world, &actors, 2)?;
        let down_count = world.get_table().members.values().filter(|member| !member.is_up).count();
        let change_count = world.get_table().version - version;
        println!("after a power loss: {latencies:?}, {down_count} down, {change_count} tables");
        world.lift(&fault)?;
        run_ticks(&mut world, &actors, 30)?;
        world.wait_until_delivered()?;
    }
    Ok(())
}

/// Returns the time until each tick's last message was handled. A late tick delays the next one.
fn run_ticks(
    world: &mut World,
    actors: &[ActorId],
    count: u32,
) -> Result<Vec<Duration>, Violation> {
    let mut latencies = Vec::new();
    for _ in 0..count {
        let start = world.get_time();
        let expected_count = world.get_input_count() + actors.len() * (actors.len() + 1);
        for actor in actors {
            world.send_reaction(0, *actor, Reaction::Multicast(vec![actors.to_vec()]));
        }
        world.run_until("a tick is handled", |world| world.get_input_count() >= expected_count)?;
        latencies.push(world.get_time() - start);
        world.run_for(TICK.saturating_sub(world.get_time() - start))?;
    }
    Ok(latencies)
}
