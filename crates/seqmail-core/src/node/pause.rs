//! What a node does while the table says that the actors must not run, or limits their turns.

use super::Node;
use super::shards::LocalShard;
use crate::format::client::Administration;
use crate::image::ShardLog;
use crate::placement::{PAUSE_LEASE, RunPhase, Table};
use crate::turn::{Turn, TurnBatch};

impl Node {
    pub(super) fn apply_run_state(&mut self) {
        let Some(Table { run, limits, .. }) = &self.tables.table else { return };
        let run = *run;
        if (run, limits.version) == (self.run, self.limits_version) {
            return;
        }
        if !matches!(run.phase, RunPhase::Paused { renewal_count: 1.. }) {
            tracing::info!(phase = ?run.phase, limits = ?limits.value, "the run changed its state");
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

    /// Whether every step and timer may run. Otherwise a wait is no delay.
    pub(super) fn is_run_unlimited(&self) -> bool {
        self.run.is_running()
            && self.tables.table.as_ref().is_none_or(|table| table.limits.value.is_unlimited())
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
    let allows_turn = |turn: &Turn| match turn.timer {
        Some(timer) => limits.value.allows_timer(timer.pacing),
        None => {
            let actor = log.image.get_actor(turn.owner.slot);
            !turn.is_step
                || planted_bug!(StepSurvivesFreeze)
                || limits.value.allows_step(actor.id.group, || actor.estimate_next_step().0)
        }
    };
    run.is_running() && (limits.value.is_unlimited() || batch.get_turns().iter().all(allows_turn))
}
