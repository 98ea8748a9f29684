//! Detects that the cluster does not continue the history that the client has seen.
//!
//! A node answers only a client whose table has all of the node's forks. So each new position is
//! from the history of the client's table, and the highest one of a shard covers the earlier ones.

use std::collections::BTreeMap;
use std::time::Duration;

use super::SessionError;
use crate::id::{Position, ShardId};
use crate::placement::{EPOCH_SHIFT, RecoveryState, Table};
use crate::time::Instant;

/// A client can get the table of another generation this long before that records their conflict.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct SeenHistory {
    positions: BTreeMap<ShardId, Position>,
    /// A shard whose position the client's table excludes.
    excluded_shard: Option<ShardId>,
    /// Since when it does so without a conflict.
    excluded_at: Option<Instant>,
    /// Until then, the client's history may still be the one that is kept.
    is_discarded: bool,
}

impl SeenHistory {
    /// Call with the committed position that covers a read or a message.
    pub fn record_position(&mut self, shard: ShardId, position: Position) {
        let seen = self.positions.entry(shard).or_default();
        *seen = position.max(*seen);
    }

    /// Call for each new table, and in each tick while `get_error` returns one.
    pub fn check_table(&mut self, now: Instant, table: &Table) {
        if self.is_discarded {
            return;
        }
        let excluded = self.positions.iter().find(|(shard, position)| {
            let assignment = table.get_assignment(**shard);
            assignment.is_some_and(|it| it.find_excluding_fork(**position).is_some())
        });
        self.excluded_shard = excluded.map(|(shard, _)| *shard);
        let RecoveryState { conflicting_generations, discarded_generations, .. } = &table.recovery;
        let excluded = excluded.filter(|_| conflicting_generations.is_empty());
        self.excluded_at = excluded.map(|_| self.excluded_at.unwrap_or(now));
        self.is_discarded = excluded
            .is_some_and(|(_, it)| discarded_generations.contains(&(it.epoch.0 >> EPOCH_SHIFT)));
    }

    /// Returns the error of every read.
    pub fn get_error(&self) -> Option<SessionError> {
        self.excluded_shard.map(|shard| SessionError::HistoryDiverged { shard })
    }

    /// Returns the error that ends the session. Until then, the session only waits.
    pub fn get_final_error(&self, now: Instant) -> Option<SessionError> {
        let is_overdue = self.excluded_at.is_some_and(|time| now - time >= CONFLICT_TIMEOUT);
        self.get_error().filter(|_| self.is_discarded || is_overdue)
    }
}
