//! One seed's life of two clusters: checkpoints under faults, a stop, and a restore under faults.

use crate::checker::Violation;
use crate::config::WorldConfig;
use crate::fault_schedule::{inject_random_faults, run_random_faults};
use crate::random::{Draw, Rng, millis};
use crate::runner::{SeedReport, run_scenario};
use crate::world::{Fault, World};

/// Like `run_seed`, with checkpoints, and with a move to other machines in the middle.
pub fn run_checkpoint_seed(seed: u64) -> SeedReport {
    SeedReport { seed, ..run_scenario(WorldConfig::draw(seed), run_two_clusters) }
}

pub(crate) fn run_two_clusters(world: &mut World) -> Result<(), Violation> {
    let mut rng = Rng::with_seed(world.get_config().seed.rotate_left(32));
    world.start_checkpoints();
    inject_random_faults(world)?;
    // These leave parked and held messages in the final checkpoint.
    let client = rng.usize(..world.get_config().client_count);
    let mut backlogs = vec![
        Fault::FailingActor(world.draw_actor()),
        Fault::SlowActor(world.draw_actor(), millis(3000)),
        Fault::KillClient(client),
    ];
    backlogs.retain(|_| rng.bool());
    world.inject_all(backlogs.clone())?;
    world.run_for(rng.draw_duration(millis(1), millis(4000)))?;
    // The schedule's last faults are still active.
    world.request_stop();
    if !world.run_for_at_most(rng.draw_duration(millis(1), millis(4000)), World::is_stopped)? {
        world.lift_all()?;
        world.inject_all(backlogs)?;
        world.run_until("the cluster has stopped", World::is_stopped)?;
    }
    // Whatever the clients are told from now on must also hold in the next cluster.
    world.lift_all()?;
    world.run_for(rng.draw_duration(millis(1), millis(3000)))?;
    let mut node_counts = WorldConfig::draw(rng.u64(..)).node_counts;
    let min_machine_count = world.get_config().copy_count.get_min_machine_count();
    node_counts.resize(node_counts.len().max(min_machine_count), 1);
    world.move_to_new_machines(node_counts);
    run_random_faults(world)
}
