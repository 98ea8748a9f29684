//! The shards that one table change has moved. Their reports share one change too, and they take
//! their next step together, because a change costs every node and a pause holds up all steps.

use std::time::Duration;

use crate::format::peer::{ControlReport, ShardReport};
use crate::id::ShardId;
use crate::placement::{ShardHealth, Table, TableDelta};
use crate::time::Instant;

/// How long a paused shard's report waits for those of the others. Each change that ends a pause makes
/// every node compile its routes again, and steps continue only after the last.
const MIN_TAKEOVER_WAIT: Duration = Duration::from_millis(10);
const TAKEOVER_WAIT_PER_MEMBER: Duration = Duration::from_micros(500);
/// How long a shard that commits waits for the others' standbys.
const FILL_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Batch {
    /// In ascending order.
    shards: Vec<ShardId>,
    started_at: Instant,
    /// Since when a takeover has been reported and not recorded.
    takeover_reported_at: Option<Instant>,
}

impl Batch {
    /// `delta` moves `shards`, and the batch includes those whose witnesses it replaces.
    pub fn new(now: Instant, mut shards: Vec<ShardId>, delta: &TableDelta) -> Self {
        shards.extend(delta.witnesses.iter().map(|(shard, ..)| *shard));
        shards.sort_unstable();
        Self { shards, started_at: now, ..Self::default() }
    }

    /// Iterates over the shards that are not redundant yet, unless nothing waits for them any longer.
    pub fn iter_unfinished(
        &self,
        now: Instant,
        table: &Table,
    ) -> impl Iterator<Item = (ShardId, ShardHealth)> {
        let shards = if now - self.started_at < FILL_WAIT { &self.shards[..] } else { &[] };
        let entries = shards.iter().map(|it| (*it, table.assignments[it.to_index()].get_health()));
        entries.filter(|(_, health)| *health != ShardHealth::Redundant)
    }

    /// Returns until when `reports` wait for the rest of the batch. They do so before they are planned,
    /// because a plan reads the whole table and the leader runs shards too.
    pub fn poll_deadline(
        &mut self,
        now: Instant,
        table: &Table,
        reports: &[&ControlReport],
    ) -> Option<Instant> {
        let deadline = self.list_reported(table, reports).and_then(|reported| {
            let is_reported = |shard: &ShardId| reported.binary_search(shard).is_ok();
            let (paused, filling): (Vec<_>, Vec<_>) = (self.iter_unfinished(now, table))
                .partition(|(_, health)| *health == ShardHealth::Recovering);
            let deadline = match paused.iter().any(|(shard, _)| is_reported(shard)) {
                true => {
                    let wait = TAKEOVER_WAIT_PER_MEMBER * table.members.len() as u32;
                    *self.takeover_reported_at.get_or_insert(now) + wait.max(MIN_TAKEOVER_WAIT)
                }
                false => self.started_at + FILL_WAIT,
            };
            let awaited = if paused.is_empty() { filling } else { paused };
            (now < deadline && !awaited.iter().all(|(it, _)| is_reported(it))).then_some(deadline)
        });
        if deadline.is_none() {
            self.takeover_reported_at = None;
        }
        deadline
    }

    /// Returns the shards with a report that the table lacks, in ascending order, or `None` if anything
    /// is reported that must not wait.
    fn list_reported(&self, table: &Table, reports: &[&ControlReport]) -> Option<Vec<ShardId>> {
        let mut reported = Vec::new();
        for ControlReport { join, suspects, stalled_peers, shards, floors, .. } in reports {
            if join.is_some() || floors.is_some() || suspects.len() + stalled_peers.len() > 0 {
                return None;
            }
            for &(shard, epoch, report) in shards {
                let Some(entry) = table.get_assignment(shard).filter(|it| it.epoch == epoch) else {
                    continue;
                };
                let is_new = match report {
                    ShardReport::Complete { .. } if entry.is_active() => false,
                    ShardReport::Complete { .. } => {
                        self.shards.binary_search(&shard).ok().map(|_| true)?
                    }
                    ShardReport::StandbyReady { standby } => {
                        entry.standby == Some(standby) && !entry.is_standby_ready
                    }
                    ShardReport::WitnessReleased { change_version, .. } => {
                        entry.witnesses.change_version == Some(change_version)
                    }
                    ShardReport::Unpinned => entry.is_pinned,
                    ShardReport::Overloaded { .. }
                    | ShardReport::Pinned
                    | ShardReport::LongTurn => false,
                    ShardReport::Unconfirmed { .. } | ShardReport::Stale { .. } => return None,
                };
                reported.extend(is_new.then_some(shard));
            }
        }
        reported.sort_unstable();
        Some(reported)
    }
}
