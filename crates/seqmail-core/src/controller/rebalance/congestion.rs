//! Decides which full links count. A link is full because of its load, so moving shards may only move
//! the delay: a *heavy* shard fills the link of any primary, and bursts fill one link after another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::shares::RETURN_SLOWDOWN;
use crate::format::speed::SpeedReport;
use crate::id::{NodeId, ShardId};
use crate::placement::Table;
use crate::speed::{NodeSpeed, PathCost, SlowResource};
use crate::time::Instant;

/// A node that lacks CPU time has long round trips too, and another node may well have room for its shards.
const MAX_CPU_FACTOR: f64 = 1.1;
const MIN_STEP_DELAY: f64 = 1.5;
/// A shard is heavy if its next primary's link is full within this many periods, and until it has not
/// been for as many.
const HEAVY_PERIOD_COUNT: u32 = 2;
/// Two links may really be slow, so a heavy shard gets another move after this many periods.
const MAX_HEAVY_PERIOD_COUNT: u32 = 60;
/// Each plan for another node's link in this many periods doubles the time for which a link must be full.
const PLAN_PERIOD_COUNT: u32 = 24;
const WAIT_DIVISOR: u32 = 10;
const MAX_DOUBLING_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Congestion {
    /// Since when each node's link has been full.
    congested_since: BTreeMap<NodeId, Instant>,
    /// When each node's link was last full, within `HEAVY_PERIOD_COUNT` periods.
    congested_at: BTreeMap<NodeId, Instant>,
    /// When a plan last took shards from each such node.
    relieved_at: BTreeMap<NodeId, Instant>,
    /// The shards that those plans have moved.
    moved_shards: BTreeMap<ShardId, MovedShard>,
}

struct MovedShard {
    moved_at: Instant,
    /// When the link of a later primary was last full.
    congested_at: Option<Instant>,
}

impl Congestion {
    /// Call when a plan takes `shard` from `source`.
    pub fn record_move(&mut self, now: Instant, shard: ShardId, source: NodeId) {
        if self.congested_since.contains_key(&source) {
            self.relieved_at.insert(source, now);
            self.moved_shards
                .entry(shard)
                .or_insert(MovedShard { moved_at: now, congested_at: None });
        }
    }

    /// Removes the round trip from the report of each node whose link does not count.
    pub fn discount_reports(
        &mut self,
        now: Instant,
        table: &Table,
        reports: &mut BTreeMap<NodeId, SpeedReport>,
        round_time: Duration,
        period: Duration,
    ) {
        let congested = reports.iter().filter(|(_, report)| is_congested(report, round_time));
        self.congested_since = congested
            .map(|(id, _)| (*id, self.congested_since.get(id).copied().unwrap_or(now)))
            .collect();
        self.congested_at.extend(self.congested_since.keys().map(|node_id| (*node_id, now)));
        self.congested_at.retain(|_, time| now - *time < period.saturating_mul(HEAVY_PERIOD_COUNT));
        self.relieved_at.retain(|_, time| now - *time < period.saturating_mul(PLAN_PERIOD_COUNT));
        let mut node_ids = self.update_heavy_shards(now, table, period);
        for (node_id, since) in &self.congested_since {
            let others = self.relieved_at.iter().filter(|(other, _)| *other != node_id);
            let plan_times: BTreeSet<_> = others.map(|(_, time)| time).collect();
            let doubling_count = plan_times.len().min(MAX_DOUBLING_COUNT);
            let wait = (period / WAIT_DIVISOR).saturating_mul((1 << doubling_count) - 1);
            if now - *since < wait && self.relieved_at.get(node_id).is_none_or(|time| time < since)
            {
                node_ids.push(*node_id);
            }
        }
        for node_id in node_ids {
            reports.entry(node_id).and_modify(|it| it.speed.round_trip = it.baseline.round_trip);
        }
    }

    /// Whether the node's link has recently been full, even if that does not count.
    pub fn is_link_full(&self, node_id: NodeId) -> bool {
        self.congested_at.contains_key(&node_id)
    }

    /// Returns the homes of the shards whose substitutes have full links. Those shards may be the cause, and
    /// have a backlog. Together they would fill their home's link and memory, so they return one at a time.
    pub fn list_backlogged_homes(&self, table: &Table) -> BTreeSet<NodeId> {
        let entries = table.assignments.iter();
        let backlogged = entries.filter(|it| it.substitute.is_some_and(|id| self.is_link_full(id)));
        backlogged.map(|entry| entry.home).collect()
    }

    /// Returns the planned primaries of the heavy shards.
    fn update_heavy_shards(
        &mut self,
        now: Instant,
        table: &Table,
        period: Duration,
    ) -> Vec<NodeId> {
        let is_within = |time: Instant, count| now - time < period.saturating_mul(count);
        let mut primaries = Vec::new();
        self.moved_shards.retain(|shard, MovedShard { moved_at, congested_at }| {
            let Some(entry) = table.get_assignment(*shard) else { return false };
            let primary = entry.get_planned_primary();
            if self.congested_since.contains_key(&primary) && entry.primary == Some(primary) {
                *congested_at = Some(now);
            }
            primaries.extend(congested_at.map(|_| primary));
            is_within(congested_at.unwrap_or(*moved_at), HEAVY_PERIOD_COUNT)
                && is_within(*moved_at, MAX_HEAVY_PERIOD_COUNT)
        });
        primaries
    }
}

/// Without steps, nothing paces the senders, and a link fills in bursts that are too short for a verdict.
fn is_congested(report: &SpeedReport, round_time: Duration) -> bool {
    let speed = NodeSpeed { retransmission_percent: 0, ..report.speed };
    let cost = PathCost::from_report(&SpeedReport { speed, ..*report }, round_time);
    let (min_delay, needs_verdict) = match round_time.is_zero() {
        true => (RETURN_SLOWDOWN - 1.0, false),
        false => (MIN_STEP_DELAY, true),
    };
    cost.resource == SlowResource::Network
        && (speed.slowness.is_some() || !needs_verdict)
        && cost.cpu_factor < MAX_CPU_FACTOR
        && cost.delay >= min_delay
}
