//! What a node does while the table says that the actors must not run, or limits their turns.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Node;
use super::shards::LocalShard;
use crate::format::client::Administration;
use crate::image::ShardLog;
use crate::placement::{LimitOwner, PAUSE_LEASE, RunLimits, RunPhase, Table};
use crate::time::Instant;
use crate::turn::{Turn, TurnBatch};

/// What the node derives from the table's run limits.
#[derive(Default)]
pub(super) struct AppliedLimits {
    version: u64,
    /// By id, when this node has first seen each freeze.
    freeze_times: BTreeMap<u64, Instant>,
}

impl Node {
    pub(super) fn apply_run_state(&mut self) {
        let Some(Table { run, limits, .. }) = &self.tables.table else { return };
        let run = *run;
        if (run, limits.version) == (self.run, self.limits.version) {
            return;
        }
        let get_time = |id: &u64| (*id, *self.limits.freeze_times.get(id).unwrap_or(&self.now));
        let freeze_times = limits.freezes.keys().map(get_time).collect();
        if !matches!(run.phase, RunPhase::Paused { renewal_count: 1.. }) {
            let RunLimits { step_limits, are_timers_held, .. } = limits.combine_limits();
            tracing::info!(phase = ?run.phase, ?step_limits, are_timers_held, "the run changed its state");
        }
        self.limits = AppliedLimits { version: limits.version, freeze_times };
        (self.run, self.run_changed_at) = (run, self.now);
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
            || !limits.freezes.is_empty()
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

    /// Like `expire_pause`, for the freezes of clients.
    pub(super) fn expire_freezes(&mut self) {
        let Some(Table { limits, .. }) = &self.tables.table else { return };
        let is_expired = |id: &u64, lease: Duration| {
            self.limits.freeze_times.get(id).is_some_and(|time| self.now - *time >= lease)
        };
        if limits.freezes.iter().any(|(id, lease)| is_expired(id, *lease)) {
            let mut limits = limits.clone();
            limits.freezes.retain(|id, lease| !is_expired(id, *lease));
            self.controller.handle_administration(Administration::SetRunLimits(limits));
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
    let allows_turn = |limits: &RunLimits, turn: &Turn| {
        let actor = log.image.get_actor(turn.owner.slot);
        match turn.timer {
            Some(timer) => limits.allows_timer(actor.id, timer.pacing),
            None if turn.is_step => {
                planted_bug!(StepSurvivesFreeze)
                    || limits.allows_step(actor.id.group, || actor.estimate_next_step().0)
            }
            None => turn.inputs.is_empty() || limits.allows_messages(actor.id),
        }
    };
    let turns = batch.get_turns();
    run.is_running()
        && limits.iter_limits().all(|limits| turns.iter().all(|turn| allows_turn(&limits, turn)))
}
