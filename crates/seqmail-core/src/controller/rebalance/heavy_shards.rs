//! Finds the shards that fill the link of any primary, so that moving them would only move the delay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::format::speed::SpeedReport;
use crate::id::{NodeId, ShardId};
use crate::placement::Table;
use crate::speed::{PathCost, SlowResource};
use crate::time::Instant;

/// A node that lacks CPU time has long round trips too, and another node may well have room for its shards.
const MAX_CPU_FACTOR: f64 = 1.1;
const MIN_DELAY: f64 = 1.5;
/// A delay has followed a shard if it appears within this many periods of the move.
const TRIAL_PERIOD_COUNT: u32 = 2;
/// A shard is no longer heavy after this many periods without a full link.
const MEMORY_PERIOD_COUNT: u32 = 2;
/// Two links may really be slow, so a heavy shard gets another move after this many periods.
const MAX_PERIOD_COUNT: u32 = 60;

#[derive(Default)]
pub(super) struct HeavyShards {
    /// The nodes whose link was full in the last sample.
    congested_nodes: BTreeSet<NodeId>,
    /// The shards that have recently left such a node.
    moved_shards: BTreeMap<ShardId, MovedShard>,
}

struct MovedShard {
    moved_at: Instant,
    /// When the link of a later primary was last full.
    congested_at: Option<Instant>,
}

impl HeavyShards {
    /// Call when a plan takes `shard` from `source`.
    pub fn record_move(&mut self, now: Instant, shard: ShardId, source: NodeId) {
        if self.congested_nodes.contains(&source) {
            self.moved_shards
                .entry(shard)
                .or_insert(MovedShard { moved_at: now, congested_at: None });
        }
    }

    /// Removes the round trip from the report of each node that runs a heavy shard.
    pub fn discount_reports(
        &mut self,
        now: Instant,
        table: &Table,
        reports: &mut BTreeMap<NodeId, SpeedReport>,
        period: Duration,
    ) {
        let congested = reports.iter().filter(|(_, report)| is_congested(report));
        self.congested_nodes = congested.map(|(node_id, _)| *node_id).collect();
        let is_within = |time: Instant, count| now - time < period.saturating_mul(count);
        self.moved_shards.retain(|shard, MovedShard { moved_at, congested_at }| {
            let Some(entry) = table.get_assignment(*shard) else { return false };
            let primary = entry.get_planned_primary();
            if self.congested_nodes.contains(&primary) && entry.primary == Some(primary) {
                *congested_at = Some(now);
            }
            let Some(congested_at) = *congested_at else {
                return is_within(*moved_at, TRIAL_PERIOD_COUNT);
            };
            if let Some(report) = reports.get_mut(&primary) {
                report.speed.round_trip = report.baseline.round_trip;
            }
            is_within(congested_at, MEMORY_PERIOD_COUNT) && is_within(*moved_at, MAX_PERIOD_COUNT)
        });
    }
}

fn is_congested(report: &SpeedReport) -> bool {
    let cost = PathCost::from_report(report, Duration::ZERO);
    report.speed.slowness.is_some_and(|slowness| slowness.resource == SlowResource::Network)
        && cost.cpu_factor < MAX_CPU_FACTOR
        && cost.delay >= MIN_DELAY
}
