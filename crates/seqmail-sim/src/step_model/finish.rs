//! Checks a step limit and the finish rule on a running model.

use std::time::Duration;

use seqmail_core::checkpoint::Backlog;
use seqmail_core::placement::RunLimits;

use super::program::Ending;
use super::{SAMPLE_INTERVAL, StepModel, is_model_actor};
use crate::checker::{Violation, ensure};
use crate::random::{Draw, Rng, millis};
use crate::world::{Fault, WAIT_TIMEOUT, World};

/// Limits each type to its highest step, checks that none passes it through a failover, and lifts
/// the limit.
pub(super) fn check_step_limit(world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    world.set_run_limits(RunLimits::FROZEN)?;
    let limits = world.measure_backlog()?.get_highest_steps();
    // The limit alone must hold the steps.
    world.set_run_limits(RunLimits::from_step_limits(Some(limits.clone())))?;
    world.run_for(rng.draw_duration(millis(1), millis(2000)))?;
    world.inject(Fault::PowerLoss(rng.usize(..world.get_config().node_counts.len())))?;
    world.lift_all()?;
    world.run_for(Duration::from_secs(3))?;
    for (group, step) in world.measure_backlog()?.get_highest_steps() {
        let limit = limits.get(&group).copied().unwrap_or(0);
        ensure!(step <= limit, Step, "group {group} has run {step} steps under a limit of {limit}");
    }
    world.set_run_limits(RunLimits::NONE)
}

/// Call once every cell has run its last step. The model must become idle, with only the votes
/// that its ending implies.
pub(super) fn check_final_votes(world: &mut World, model: &StepModel) -> Result<(), Violation> {
    let is_busy = |backlog: &Backlog| {
        let limits = RunLimits::NONE;
        let steps = backlog.iter_actors_with_steps(&limits);
        backlog.iter_actors_with_messages().chain(steps).any(is_model_actor)
    };
    let (deadline, mut backlog) = (world.get_time() + WAIT_TIMEOUT, world.measure_backlog()?);
    while is_busy(&backlog) {
        ensure!(world.get_time() < deadline, Liveness, "the model is not idle: {backlog:?}");
        world.run_for(SAMPLE_INTERVAL)?;
        backlog = world.measure_backlog()?;
    }
    let count: u64 = backlog.required_votes.iter().map(|queue| queue.count).sum();
    let expected = u64::from(model.ending != Ending::Drained);
    ensure!(count == expected, Step, "expected {expected} votes that may not stay: {backlog:?}");
    Ok(())
}
