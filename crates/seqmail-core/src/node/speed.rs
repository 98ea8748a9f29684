//! Connects the speed monitor to the node's links, journal and driver.

use super::Node;
use crate::format::peer::PeerMessage;
use crate::format::speed::SpeedMessage;
use crate::id::NodeId;
use crate::metrics::Work;
use crate::speed::{CpuSample, PeriodInput, RoundTotals, SlowNodes, SlowResource, WorkSample};

impl Node {
    /// Call about once in each [`SPEED_PERIOD`](crate::speed::SPEED_PERIOD).
    pub fn record_cpu_sample(&mut self, sample: CpuSample) {
        self.speed.record_cpu_sample(sample);
    }

    /// Whether any node has recently had work. Otherwise a [`CpuSample`] has no effect.
    pub fn is_cluster_active(&self) -> bool {
        self.speed.is_cluster_active(self.now)
    }

    /// Empty unless this node is a member of the controller.
    pub fn get_slow_nodes(&self) -> &SlowNodes {
        self.speed.get_slow_nodes()
    }

    /// Call once for each tick.
    pub(super) fn measure_speed(&mut self) {
        let Some(table) = self.tables.table.as_ref().filter(|_| self.is_joined) else {
            return self.speed.clear_verdict();
        };
        let Self { now, links, .. } = self;
        if self.speed.is_period_over(*now) {
            // An epoch's empty first record is no work, or each move could cause another in an idle cluster.
            let has_uncommitted_change =
                self.shards.iter_present().any(|local| local.replica.get_uncommitted_bytes() > 0);
            let primaries = table.assignments.iter().map(|entry| entry.primary);
            let primary_count = primaries.filter(|it| *it == Some(self.config.node_id)).count();
            let input = PeriodInput {
                turn_count: self.meter.counters.turn_count,
                has_pending_work: has_uncommitted_change
                    || self.outbox.iter_awaited_peers().next().is_some(),
                has_replica: self.shards.iter_ids().next().is_some(),
                overload_time: self.schedule.overload_time,
                round_totals: RoundTotals {
                    times: self.meter.get_round_times(),
                    step_round_count: self.schedule.counts[Work::StepRound],
                },
                work: WorkSample {
                    total_time: self.meter.get_work_time(),
                    step_count: self.schedule.get_step_count(),
                    load: (primary_count * table.members.len()) as f64
                        / table.assignments.len() as f64,
                },
                pending_write: self.storage.get_pending_write(),
            };
            if self.speed.finish_period(*now, table, input) {
                self.storage.append_sync_marker();
            }
        }
        // A limit on a disk's operations does not show at one write in each period.
        let relief = table.members.get(&self.config.node_id).and_then(|member| member.relief);
        if relief.is_some_and(|relief| relief.resource == SlowResource::Disk)
            && self.speed.is_cluster_active(*now)
            && self.storage.get_pending_write().is_none()
        {
            self.storage.append_sync_marker();
        }
        let is_connected = |peer| links.get_link(peer).is_some_and(|it| it.get_hello().is_some());
        let is_partner = |peer| links.sender.is_partner(peer);
        self.speed.send_probe(*now, self.config.node_id, table, is_partner, is_connected);
        self.speed.report_slow_partner(*now, table);
        self.send_speed_messages();
    }

    pub(super) fn handle_speed_message(&mut self, peer: NodeId, message: SpeedMessage) {
        self.speed.handle_message(self.now, peer, message);
        self.send_speed_messages();
    }

    fn send_speed_messages(&mut self) {
        while let Some((peer, message)) = self.speed.poll_message() {
            self.links.sender.send(peer, PeerMessage::Speed(message));
        }
    }
}
