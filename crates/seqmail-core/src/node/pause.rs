//! What a node does while the table says that the actors must not run.

use super::Node;
use super::shards::LocalShard;
use crate::format::client::Administration;
use crate::placement::{PAUSE_LEASE, RunPhase};

impl Node {
    pub(super) fn apply_run_state(&mut self) {
        let run = self.tables.table.as_ref().map(|table| table.run).unwrap_or_default();
        if run == self.run {
            return;
        }
        if !matches!(run.phase, RunPhase::Paused { renewal_count: 1.. }) {
            tracing::info!(phase = ?run.phase, "the run changed its phase");
        }
        (self.run, self.run_changed_at) = (run, self.now);
        let wall_time = self.get_now().wall;
        for (host, log) in self.shards.iter_mut().filter_map(LocalShard::get_host) {
            if run.is_running() {
                host.reset_rate_lags(wall_time);
            } else {
                host.end_sessions(log);
            }
        }
    }

    /// Ends a pause whose client has gone. Only the controller's leader takes the request.
    pub(super) fn expire_pause(&mut self) {
        if matches!(self.run.phase, RunPhase::Paused { .. })
            && self.now - self.run_changed_at >= PAUSE_LEASE
        {
            let (expected, phase) = (self.run, self.run.get_resumed_phase());
            self.controller.handle_administration(Administration::SetRunPhase { expected, phase });
        }
    }
}
