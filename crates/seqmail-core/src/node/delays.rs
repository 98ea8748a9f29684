//! Finds the node's late work on request. Nothing is maintained for it on the message path.

use std::time::Duration;

use super::Node;
use crate::config::Timeouts;
use crate::id::NodeId;
use crate::metrics::{Delay, DelayCause, Severity, WorstDelays};
use crate::placement::RunPhase;

impl Node {
    /// Returns `Counters::turn_count` without visiting any actor.
    pub fn get_turn_count(&self) -> u64 {
        self.meter.counters.turn_count
    }

    /// Returns for how long `peer` has owed this node an echo, if it does.
    pub fn get_peer_silence(&self, peer: NodeId) -> Option<Duration> {
        Some(self.now - self.links.get_link(peer)?.unanswered_since?)
    }

    /// Returns the worst delay of each cause, highest rank first. Visits every actor.
    pub fn list_delays(&self) -> Vec<Delay> {
        let Some(table) =
            self.tables.table.as_ref().filter(|_| self.run.phase == RunPhase::Running)
        else {
            return Vec::new();
        };
        let (now, timeouts) = (self.get_now(), &self.config.timeouts);
        // The time for which the run was stopped is no delay, except for a timer's schedule.
        let running_time = now.monotonic - self.run_changed_at;
        let mut worst = WorstDelays::default();
        let mut add_delay = |cause, duration: Duration, idle_time: Duration| {
            let is_timer = matches!(cause, DelayCause::Timer { .. });
            let duration = if is_timer { duration } else { duration.min(running_time) };
            let severity = assess_delay(cause, duration, idle_time.min(running_time), timeouts);
            worst.insert(Delay { cause, duration, severity, node_id: None });
        };
        for local in self.shards.iter() {
            let Some(host) = &local.host else { continue };
            host.visit_delays(now, &local.replica.copy.log, &mut add_delay);
            if let Some(since) = local.replica.get_uncommitted_since() {
                let duration = now.monotonic - since;
                add_delay(DelayCause::Commit { shard: local.id }, duration, duration);
            }
        }
        self.outbox.visit_delays(now.monotonic, timeouts.park_delay, &mut add_delay);
        let mut delays = worst.into_sorted();
        for delay in &mut delays {
            let shard = match delay.cause {
                DelayCause::Commit { shard } => Some(shard),
                cause => cause.get_actor().map(|actor| table.shard_map.get_shard(actor)),
            };
            delay.node_id = shard.and_then(|shard| table.get_assignment(shard)?.primary);
        }
        delays
    }
}

/// `idle_time` is for how long the delayed work has made no progress.
fn assess_delay(
    cause: DelayCause,
    duration: Duration,
    idle_time: Duration,
    timeouts: &Timeouts,
) -> Severity {
    match cause {
        _ if idle_time >= timeouts.stall => Severity::Stalled,
        // A long turn is not late. The messages and timers that wait for it are.
        DelayCause::Turn { .. } => Severity::Normal,
        _ if duration >= timeouts.behind => Severity::Behind,
        _ => Severity::Normal,
    }
}
