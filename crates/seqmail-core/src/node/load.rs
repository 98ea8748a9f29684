//! Measures how busy the node is, and picks a shard to move when it is overloaded.
//!
//! The node is busy from each flush that leaves a turn ready until the next flush. A handler that
//! sleeps therefore adds no load. `journal/design/rebalancing.md` has the reasons for the rules.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::Node;
use crate::format::peer::ShardReport;
use crate::id::{Epoch, NodeId, ShardId};
use crate::placement::{ShardHealth, Table};
use crate::time::Instant;

/// `Timeouts::overload` is this many measurement periods.
const PERIOD_COUNT: usize = 5;
/// A node is overloaded when it is at least this busy in every period.
const OVERLOAD_PERCENT: u64 = 90;
/// A move may fill its target up to here. The gap to `OVERLOAD_PERCENT` keeps it from coming back.
const MAX_TARGET_PERCENT: u64 = 80;
/// A lighter shard is not worth its move.
const MIN_SHARD_PERCENT: u64 = 3;
/// A shard that was moved for load stays for this many times `Timeouts::overload`.
const RESIDENCE_FACTOR: u32 = 12;
/// A longer interval is a pause of the process, or one long turn, and counts as this much.
const MAX_INTERVAL: Duration = Duration::from_millis(50);

impl Node {
    /// Call in each tick, and after each change of the table.
    pub(super) fn measure_load(&mut self) {
        let Self { now, config, links, .. } = self;
        let Some(table) = &self.tables.table else { return };
        self.load.update_homes(*now, table, config.node_id);
        let primaries = self.shards.iter_ids().filter(|shard| {
            table.get_assignment(*shard).is_some_and(|entry| entry.primary == Some(config.node_id))
        });
        self.load.update(*now, config.timeouts.overload, primaries);
        links.idle_percent = self.load.get_idle_percent();
    }

    /// Returns a request to move one shard. A node that has no useful move reports nothing.
    pub(super) fn build_overload_report(
        &self,
        table: &Table,
    ) -> Option<(ShardId, Epoch, ShardReport)> {
        let Self { now, config, links, .. } = self;
        if !self.load.is_overloaded() || !table.can_start_load_move(config.node_id) {
            return None;
        }
        // Heartbeats keep the load of partners current. One with an older table may not know yet
        // that it has just been given a shard.
        let table_version = table.version;
        let targets = (links.iter_links())
            .filter(|(peer, link)| {
                links.sender.is_partner(*peer) && link.idle_percent.1 >= table_version
            })
            .filter(|(peer, _)| table.can_start_load_move(*peer))
            .map(|(peer, link)| (peer, link.idle_percent.0));
        let may_move = |shard: ShardId| {
            let moved_at = self.load.homes.get(&shard).copied().flatten();
            table.assignments[shard.to_index()].get_health() == ShardHealth::Redundant
                && moved_at
                    .is_none_or(|time| (*now - time) / RESIDENCE_FACTOR >= config.timeouts.overload)
        };
        let (shard, target) = self.load.choose_move(targets, may_move)?;
        Some((
            shard,
            table.assignments[shard.to_index()].epoch,
            ShardReport::Overloaded { target, table_version },
        ))
    }
}

#[derive(Default)]
pub(super) struct LoadMeter {
    /// The last flush, if it left a turn ready.
    busy_since: Option<Instant>,
    busy_time: Duration,
    period_start: Instant,
    /// The idle share of the recent periods, newest first. Zero where it is unknown.
    idle_percents: [u64; PERIOD_COUNT],
    /// The periods that have ended since the node's primaries last changed.
    measured_count: usize,
    /// Busy time up to here is attributed to a shard.
    attributed_until: Instant,
    /// Each one's busy time, which is halved in each period.
    primaries: BTreeMap<ShardId, Duration>,
    /// The shards whose home is this node as of `table_version`, each with the time of its move here.
    homes: BTreeMap<ShardId, Option<Instant>>,
    table_version: u64,
}

impl LoadMeter {
    pub fn record_flush(&mut self, now: Instant, has_ready_turn: bool) {
        match mem::replace(&mut self.busy_since, has_ready_turn.then_some(now)) {
            Some(since) => self.busy_time += (now - since).min(MAX_INTERVAL),
            None => self.attributed_until = now,
        }
    }

    /// Drivers read the clock about once a millisecond, so this samples the turns by duration.
    #[inline]
    pub fn record_turn_end(&mut self, now: Instant, shard: ShardId) {
        if now > self.attributed_until {
            self.attribute_time(now, shard);
        }
    }

    /// The homes that a node starts with have not been moved for load.
    fn update_homes(&mut self, now: Instant, table: &Table, node_id: NodeId) {
        if mem::replace(&mut self.table_version, table.version) != table.version {
            let moved_at = (!self.homes.is_empty()).then_some(now);
            let homes = table.iter_assignments().filter(|(_, entry)| entry.home == node_id);
            self.homes =
                homes.map(|(id, _)| (id, *self.homes.get(&id).unwrap_or(&moved_at))).collect();
        }
    }

    /// `primaries` are the shards that run here, in ascending order.
    fn update(
        &mut self,
        now: Instant,
        overload_timeout: Duration,
        primaries: impl Iterator<Item = ShardId>,
    ) {
        let primaries: Vec<_> = primaries.collect();
        if !self.primaries.keys().eq(&primaries) {
            self.restart_measurement(now, primaries);
        }
        let duration = now - self.period_start;
        if duration.is_zero() || duration < overload_timeout / PERIOD_COUNT as u32 {
            return;
        }
        let busy_percent = compute_percent(mem::take(&mut self.busy_time), duration);
        self.idle_percents.rotate_right(1);
        self.idle_percents[0] = 100 - busy_percent;
        self.measured_count += 1;
        self.period_start = now;
        self.primaries.values_mut().for_each(|busy_time| *busy_time /= 2);
    }

    /// Returns the share of time that was idle in each recent period.
    fn get_idle_percent(&self) -> u8 {
        self.idle_percents.into_iter().min().unwrap_or_default() as u8
    }

    fn is_overloaded(&self) -> bool {
        self.measured_count >= PERIOD_COUNT
            && self.idle_percents.iter().all(|idle| 100 - idle >= OVERLOAD_PERCENT)
    }

    /// Returns the move that leaves the busier of the two nodes least busy, if one fits its target.
    /// `targets` have their idle percentages.
    fn choose_move(
        &self,
        targets: impl Iterator<Item = (NodeId, u8)>,
        may_move: impl Fn(ShardId) -> bool,
    ) -> Option<(ShardId, NodeId)> {
        let (target, idle_percent) = targets.max_by_key(|(_, idle_percent)| *idle_percent)?;
        let target_percent = 100_u64.saturating_sub(idle_percent.into());
        let total = self.primaries.values().sum();
        let movable = self.primaries.iter().filter(|(shard, _)| may_move(**shard));
        movable
            .map(|(shard, busy_time)| (*shard, compute_percent(*busy_time, total)))
            .filter(|(_, percent)| *percent >= MIN_SHARD_PERCENT)
            .filter(|(_, percent)| target_percent + percent <= MAX_TARGET_PERCENT)
            .min_by_key(|(_, percent)| (100 - percent).max(target_percent + percent))
            .map(|(shard, _)| (shard, target))
    }

    #[cold]
    fn attribute_time(&mut self, now: Instant, shard: ShardId) {
        let duration = now - mem::replace(&mut self.attributed_until, now);
        if let Some(busy_time) =
            self.primaries.get_mut(&shard).filter(|_| self.busy_since.is_some())
        {
            *busy_time += duration.min(MAX_INTERVAL);
        }
    }

    /// Until it has measured again, the node neither gives up a shard nor offers to take one.
    fn restart_measurement(&mut self, now: Instant, primaries: Vec<ShardId>) {
        *self = Self {
            primaries: primaries.into_iter().map(|shard| (shard, Duration::ZERO)).collect(),
            period_start: now,
            attributed_until: now,
            homes: mem::take(&mut self.homes),
            table_version: self.table_version,
            ..Self::default()
        };
    }
}

/// At most 100.
fn compute_percent(part: Duration, whole: Duration) -> u64 {
    (part.as_micros() * 100 / whole.as_micros().max(1)).min(100) as u64
}
