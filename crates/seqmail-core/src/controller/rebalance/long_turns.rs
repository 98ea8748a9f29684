//! Keeps a shard on its primary while that reports a long turn, which a move would discard again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::format::peer::{ControlReport, ShardReport};
use crate::id::{Epoch, ShardId};
use crate::placement::Table;
use crate::time::Instant;

/// The turn may hang, so a move waits at most this long. Each turn that outlasts the wait doubles the next.
const FIRST_WAIT: Duration = Duration::from_secs(60);
const MAX_DOUBLING_COUNT: u32 = 16;
/// Covers a gap in the reports.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LongTurns {
    shards: BTreeMap<ShardId, Wait>,
}

struct Wait {
    primary_epoch: Epoch,
    end: Instant,
    reported_at: Instant,
    doubling_count: u32,
}

impl LongTurns {
    pub fn handle_reports(&mut self, now: Instant, table: &Table, reports: &[&ControlReport]) {
        self.shards.retain(|_, wait| now - wait.reported_at < FIRST_WAIT);
        for report in reports {
            for (shard, ..) in report.shards.iter().filter(|it| it.2 == ShardReport::LongTurn) {
                let entry = table.get_assignment(*shard);
                if let Some(entry) = entry.filter(|it| it.primary == Some(report.node_id)) {
                    self.record_report(now, *shard, entry.primary_epoch);
                }
            }
        }
    }

    /// Returns the shards that keep their primary, in ascending order.
    pub fn list_waiting_shards(&self, now: Instant) -> Vec<ShardId> {
        let is_waiting = |wait: &Wait| now < wait.end && now - wait.reported_at < REPORT_LIFETIME;
        self.shards.iter().filter(|(_, wait)| is_waiting(wait)).map(|(shard, _)| *shard).collect()
    }

    fn record_report(&mut self, now: Instant, shard: ShardId, primary_epoch: Epoch) {
        let doubling_count = match self.shards.get_mut(&shard) {
            Some(wait) if wait.primary_epoch == primary_epoch => return wait.reported_at = now,
            Some(wait) => wait.doubling_count + u32::from(wait.reported_at >= wait.end),
            None => 0,
        };
        let end = now + FIRST_WAIT * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
        self.shards.insert(shard, Wait { primary_epoch, end, reported_at: now, doubling_count });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_turn_that_outlasts_its_wait_doubles_the_next() {
        let (mut turns, mut now) = (LongTurns::default(), Instant(0));
        let waits = [1, 2, 3].map(|epoch| {
            let is_waiting = |_: &u32| {
                now = now + Duration::from_secs(1);
                turns.record_report(now, ShardId(0), Epoch(epoch));
                turns.list_waiting_shards(now) == [ShardId(0)]
            };
            (0..).take_while(is_waiting).count()
        });
        assert_eq!(waits, [60, 120, 240]);
    }
}
