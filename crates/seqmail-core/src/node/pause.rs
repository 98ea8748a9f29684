//! What a node does while the table says that the actors must not run, or limits their turns.

use super::Node;
use super::shards::LocalShard;
use crate::format::client::Administration;
use crate::image::ShardLog;
use crate::placement::{LimitOwner, PAUSE_LEASE, RunLimits, RunPhase, Table};
use crate::turn::{Turn, TurnBatch};

impl Node {
    pub(super) fn apply_run_state(&mut self) {
        let Some(Table { run, limits, .. }) = &self.tables.table else { return };
        let run = *run;
        if (run, limits.version) == (self.run, self.limits_version) {
            return;
        }
        if !matches!(run.phase, RunPhase::Paused { renewal_count: 1.. }) {
            tracing::info!(phase = ?run.phase, limits = ?limits.combine_limits(), "the run changed its state");
        }
        (self.run, self.limits_version, self.run_changed_at) = (run, limits.version, self.now);
        let wall_time = self.get_now().wall;
        for (host, log) in self.shards.iter_mut().filter_map(LocalShard::get_host) {
            if run.is_running() {
                host.reset_rate_lags(wall_time);
            } else if !planted_bug!(CheckpointSessionsSurvivePause) {
                host.end_sessions(log);
            }
        }
    }

    /// Whether the run is stopped, paused or finishing, so that a wait is no delay. A wait for a
    /// snapshot is one. May visit every actor.
    pub(super) fn is_run_held(&self) -> bool {
        let Some(Table { limits, .. }) = &self.tables.table else { return false };
        let is_reached = |owner| {
            let limits = limits.get_limits(owner);
            let primaries = self.shards.iter().filter(|local| local.host.is_some());
            let mut actors = primaries.flat_map(|it| it.replica.copy.log.image.iter_actors());
            limits.step_limits.is_some()
                && actors.any(|actor| {
                    let step = actor.count_run_steps();
                    step > 0
                        && !self.application.is_reduction(actor.id.group)
                        && !limits.allows_step(actor.id.group, || step)
                })
        };
        !self.run.is_running()
            || limits.get_limits(LimitOwner::Launch) != RunLimits::NONE
            || !limits.timer_holders.is_empty()
            || [LimitOwner::Client, LimitOwner::Hook].into_iter().any(is_reached)
    }

    /// Ends a pause whose client has gone. Only the controller's leader takes the request.
    pub(super) fn expire_pause(&mut self) {
        if matches!(self.run.phase, RunPhase::Paused { .. })
            && self.now - self.run_changed_at >= PAUSE_LEASE
            && !planted_bug!(CheckpointPauseNeverExpires)
        {
            let (expected, phase) = (self.run, RunPhase::Running);
            self.controller.handle_administration(Administration::SetRunPhase { expected, phase });
        }
    }
}

/// Whether the turns of `batch`, which may have started under an earlier table, may commit.
#[inline]
pub(super) fn allows_turns(table: Option<&Table>, batch: &mut TurnBatch, log: &ShardLog) -> bool {
    let Some(Table { run, limits, .. }) = table else { return true };
    if limits.is_unlimited() {
        return run.is_running();
    }
    let limits = limits.combine_limits();
    let allows_turn = |turn: &Turn| match turn.timer {
        Some(timer) => limits.allows_timer(timer.pacing),
        None => {
            let actor = log.image.get_actor(turn.owner.slot);
            !turn.is_step
                || planted_bug!(StepSurvivesFreeze)
                || limits.allows_step(actor.id.group, || actor.estimate_next_step().0)
        }
    };
    run.is_running() && batch.get_turns().iter().all(allows_turn)
}
