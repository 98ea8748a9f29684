//! Seeds that run a generated step model through faults, and check its progress, every step's value
//! and its finish.

mod finish;
mod generator;
mod interpreter;
mod program;
mod restore;
mod step_limit;
mod traffic;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use seqmail_core::config::Limits;
use seqmail_core::format::client::ReadKind;
use seqmail_core::format::decode_value;
use seqmail_core::inspection::ActorInspection;

use self::finish::{check_final_votes, check_step_limit};
pub(crate) use self::interpreter::{DRIVER, INJECTED_ERROR, ModelRun, is_model_actor};
use self::interpreter::{State, build_groups, decode_state, get_run};
pub use self::program::StepModel;
use self::restore::restore_with_other_voter_groups;
use self::step_limit::{RisingLimit, check_pause};
pub(crate) use self::step_limit::{raise_step_limit, set_first_step_limit};
pub(crate) use self::traffic::ModelTraffic;
use crate::checker::{Violation, violation};
use crate::config::WorldConfig;
use crate::fault_schedule::inject_random_faults;
use crate::random::{Draw, Rng, millis};
use crate::runner::{SeedReport, run_scenario};
use crate::workload::steps::StepGraph;
use crate::world::{Fault, WAIT_TIMEOUT, World};

const SAMPLE_INTERVAL: Duration = millis(500);
/// Only a restart of its node ends such a turn.
const ENDLESS_HANG: Duration = Duration::from_secs(86_400);
/// How long the model stands still before that restart.
const RESTART_DELAY: Duration = Duration::from_secs(4);

/// Runs `StepModel::draw(seed)` on the cluster and through the faults of `run_seed`.
pub fn run_step_model_seed(seed: u64) -> SeedReport {
    let model = Arc::new(StepModel::draw(seed));
    let rng = &mut Rng::with_seed(seed.rotate_left(40));
    let hang_duration = [millis(3000), millis(12_000), ENDLESS_HANG][rng.usize(..3)];
    let report = run_scenario(draw_config(seed, &model, rng), |world| {
        let workload = world.get_workload();
        world.add_groups(build_groups(&model, &workload));
        workload.lock().model_run = Some(ModelRun {
            traffic: ModelTraffic::new(&model),
            hang_duration,
            hung_nodes: BTreeSet::new(),
            attempted_steps: BTreeSet::new(),
            step_limit: None,
        });
        let restore_rng = &mut Rng::with_seed(seed.rotate_left(20));
        if restore_rng.draw_bool(0.25) {
            restore_with_other_voter_groups(world, restore_rng)?;
        } else {
            get_run(&mut workload.lock()).step_limit = RisingLimit::draw(seed);
        }
        inject_random_faults(world)?;
        world.set_load(false);
        world.lift_all()?;
        check_pause(world, &model)?;
        if rng.draw_bool(0.3) {
            check_step_limit(world, rng)?;
        }
        wait_for_last_steps(world, &model)?;
        check_final_votes(world, &model)
    });
    SeedReport { seed, ..report }
}

fn draw_config(seed: u64, model: &StepModel, rng: &mut Rng) -> WorldConfig {
    let mut config = WorldConfig::draw(seed);
    let WorldConfig { node_counts, limits, timeouts, workload, .. } = &mut config;
    // In a small cluster, more cells share a shard or a lane, and a seed costs less.
    if rng.draw_bool(0.9) {
        *node_counts = vec![1; rng.usize(2..=3)];
    }
    // A little ordinary load shares the buffers, and lets the fault schedule check availability.
    workload.step_graph = StepGraph::default();
    workload.actor_count = workload.actor_count.min(4);
    workload.max_client_interval = millis(4000);
    let defaults = Limits::default();
    let mut draw_limit = |default, low| match model.has_tiny_limits && rng.draw_bool(0.6) {
        true => rng.draw_scaled(low, 16 << 10),
        false => default,
    };
    limits.shard_outbox_bytes = draw_limit(defaults.shard_outbox_bytes, 256);
    limits.lane_queue_bytes = draw_limit(defaults.lane_queue_bytes, 256);
    limits.receive_window_bytes = draw_limit(defaults.receive_window_bytes, 256);
    limits.actor_backlog_bytes = draw_limit(defaults.actor_backlog_bytes, 1);
    limits.shard_inbox_bytes = draw_limit(defaults.shard_inbox_bytes, 1);
    if model.should_discard_unused_votes {
        timeouts.unused_votes = millis(200);
    }
    config
}

/// Runs until a read of each cell returns its last value. Each new step extends the timeout.
fn wait_for_last_steps(world: &mut World, model: &StepModel) -> Result<(), Violation> {
    let (workload, mut progress) = (world.get_workload(), (0, world.get_time()));
    let actors: Vec<_> = model.cells.iter().map(|cell| cell.actor).collect();
    let total_count = model.cells.iter().map(|cell| cell.expected_values.len()).sum::<usize>();
    loop {
        let count = get_run(&mut workload.lock()).attempted_steps.len();
        if count == total_count {
            let states = world.read_values(actors.clone(), ReadKind::State)?;
            let is_finished = model.cells.iter().zip(states).all(|(cell, bytes)| {
                let count = cell.expected_values.len();
                let expected = State { value: cell.expected_values[count - 1], count };
                bytes.is_some_and(|bytes| decode_state(&bytes) == Ok(expected))
            });
            if is_finished {
                return Ok(());
            }
        }
        if count > progress.0 {
            progress = (count, world.get_time());
        } else if world.get_time() - progress.1 >= WAIT_TIMEOUT {
            let inspections = world.read_values(actors.clone(), ReadKind::Inspection)?;
            for (actor, bytes) in actors.iter().zip(inspections) {
                tracing::info!(
                    "{actor}: {:?}",
                    bytes.map(|it| decode_value::<ActorInspection>(&it))
                );
            }
            return Err(violation!(
                Liveness,
                "the model stands still after {count} of {total_count} steps"
            ));
        } else if world.get_time() - progress.1 >= RESTART_DELAY {
            restart_hung_nodes(world)?;
        }
        world.run_for(SAMPLE_INTERVAL)?;
    }
}

fn restart_hung_nodes(world: &mut World) -> Result<(), Violation> {
    let nodes = match get_run(&mut world.get_workload().lock()) {
        run if run.hang_duration == ENDLESS_HANG && !run.hung_nodes.is_empty() => {
            run.hang_duration = Duration::ZERO;
            mem::take(&mut run.hung_nodes)
        }
        _ => return Ok(()),
    };
    world.inject_all(nodes.into_iter().map(Fault::Kill))?;
    world.lift_all()
}
