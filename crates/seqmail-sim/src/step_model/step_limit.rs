//! A step limit that a model starts with, and that rises between the faults. No step may start beyond it.

use seqmail_core::format::client::ReadKind;
use seqmail_core::id::ActorId;
use seqmail_core::placement::{LimitOwner, RunLimits, StepCounts};

use super::interpreter::{decode_state, get_run};
use super::program::{CELL_GROUPS, REDUCTION_GROUP};
use super::{SAMPLE_INTERVAL, StepModel, restart_hung_nodes};
use crate::checker::{Violation, ensure};
use crate::random::{Draw, Rng};
use crate::world::{WAIT_TIMEOUT, World};

const OWNER: LimitOwner = LimitOwner::Client;

pub(crate) struct RisingLimit {
    /// The highest that has been requested.
    pub(super) step_count: u64,
    rng: Rng,
}

impl RisingLimit {
    pub(super) fn draw(seed: u64) -> Option<Self> {
        let mut rng = Rng::with_seed(seed.rotate_left(10));
        rng.draw_bool(0.25).then(|| Self { step_count: rng.u64(..10), rng })
    }

    fn build_counts(&self) -> StepCounts {
        CELL_GROUPS.into_iter().chain([REDUCTION_GROUP]).map(|id| (id, self.step_count)).collect()
    }

    fn build_limits(&self) -> RunLimits {
        RunLimits::from_step_limits(Some(self.build_counts()))
    }
}

/// Call before the model starts.
pub(crate) fn set_first_step_limit(world: &mut World) -> Result<(), Violation> {
    let Some(limits) = update_limit(world, |limit| limit.build_limits()) else { return Ok(()) };
    world.set_owned_limits(OWNER, limits)?;
    // As the cut of a client does, it brings the limit to every primary.
    world.measure_backlog().map(drop)
}

/// It does not wait, so a fault may delay or void the request.
pub(crate) fn raise_step_limit(world: &mut World) {
    let raise = |limit: &mut RisingLimit| {
        limit.step_count += limit.rng.u64(..5);
        limit.build_limits()
    };
    update_limit(world, raise).into_iter().for_each(|it| world.request_limits(OWNER, it));
}

/// Call after the faults. Once a cut shows a pause, no cell may run a step until the limit is gone.
pub(super) fn check_pause(world: &mut World, model: &StepModel) -> Result<(), Violation> {
    let Some(limits) = update_limit(world, |limit| limit.build_limits()) else { return Ok(()) };
    world.set_owned_limits(OWNER, limits.clone())?;
    let (start_time, counts) = (world.get_time(), limits.step_limits.expect("it has limits"));
    let actors: Vec<_> = model.cells.iter().map(|cell| cell.actor).collect();
    // A model may end below the limit, or its input may wait for room.
    while world.get_time() - start_time < WAIT_TIMEOUT / 10 {
        let backlog = world.measure_lag(Some(&counts))?;
        let is_reached = backlog.step_counts.iter().any(|(group, count)| *count >= counts[group]);
        if is_reached
            && backlog.lagging_actor.is_none()
            && !backlog.has_timers
            && backlog.messages.is_empty()
        {
            let states = read_step_counts(world, &actors)?;
            world.run_for(SAMPLE_INTERVAL * 4)?;
            ensure!(
                read_step_counts(world, &actors)? == states,
                Step,
                "a step ran after {backlog:?}"
            );
            break;
        }
        restart_hung_nodes(world)?;
        world.run_for(SAMPLE_INTERVAL)?;
    }
    get_run(&mut world.get_workload().lock()).step_limit = None;
    world.set_owned_limits(OWNER, RunLimits::NONE)
}

fn read_step_counts(world: &mut World, actors: &[ActorId]) -> Result<Vec<usize>, Violation> {
    let states = world.read_values(actors.to_vec(), ReadKind::State)?.into_iter();
    Ok(states
        .map(|bytes| bytes.map_or(0, |it| decode_state(&it).map_or(0, |it| it.count)))
        .collect())
}

fn update_limit<T>(world: &World, update: impl FnOnce(&mut RisingLimit) -> T) -> Option<T> {
    world.get_workload().lock().model_run.as_mut()?.step_limit.as_mut().map(update)
}
