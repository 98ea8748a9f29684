//! Seeds in which step actors keep returning early votes, which ordinary seeds rarely reach.

use std::time::Duration;

use crate::checker::Violation;
use crate::config::WorldConfig;
use crate::fault_schedule::run_random_faults;
use crate::random::{Draw, Rng, millis};
use crate::runner::{SeedReport, run_scenario};
use crate::workload::Reaction;
use crate::workload::steps::{STEP_GROUP, StepGraph};
use crate::world::World;

/// Like `run_seed`, with fast voters, tiny inboxes, and step actors that have timers and long turns.
pub fn run_step_seed(seed: u64) -> SeedReport {
    SeedReport { seed, ..run_scenario(draw_config(seed), run_with_timers) }
}

fn draw_config(seed: u64) -> WorldConfig {
    let mut config = WorldConfig::draw(seed);
    let rng = &mut Rng::with_seed(config.seed.rotate_left(16));
    let graph = &mut config.workload.step_graph;
    while graph.vertices.len() < 3 {
        *graph = StepGraph::draw(rng);
    }
    graph.step_count = 40;
    graph.step_period /= 8;
    for vertex in &mut graph.vertices {
        vertex.step_time /= 8;
        if rng.draw_bool(0.4) {
            (vertex.voters, vertex.step_time) = (Vec::new(), Duration::ZERO);
        }
    }
    config.limits.shard_inbox_bytes = rng.draw_scaled(1, 2000);
    config.limits.actor_backlog_bytes = rng.draw_scaled(1, 1000);
    config.timeouts.park_delay = rng.draw_duration(millis(1), millis(200));
    config.workload.actor_count = config.workload.actor_count.min(6);
    config.workload.slow_turn_probability = 0.03;
    config
}

fn run_with_timers(world: &mut World) -> Result<(), Violation> {
    let vertices = world.get_config().workload.step_graph.iter_actors();
    for actor in vertices.filter(|actor| actor.group == STEP_GROUP).collect::<Vec<_>>() {
        let ticks = Reaction::Tick { recipients: Vec::new(), period: millis(60), tick_count: 100 };
        world.submit_command(actor, ticks);
    }
    run_random_faults(world)
}
