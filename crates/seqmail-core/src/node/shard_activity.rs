//! Which shards a flush must visit, and what it needs to know of the others.
//!
//! A node flushes dozens of times in a round, and most of its shards have not changed in between. Each
//! tick makes all of them active, so whatever only depends on time needs no deadline here.

use super::shards::LocalShard;
use crate::config::Limits;
use crate::time::{Instant, WallTime};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Activity {
    /// The next flush visits the shard.
    #[default]
    Changed,
    /// The running flush has visited it, and it has not changed since.
    Flushed,
    Idle,
}

/// A copy of a shard's state, for as long as it is idle.
#[derive(Clone, Copy, Default)]
pub(super) struct IdleSummary {
    pub is_primary: bool,
    pub has_arrivals: bool,
    pub has_uncommitted_acks: bool,
    pub has_unsynced_update: bool,
    pub is_committing: bool,
    pub uncommitted_since: Option<Instant>,
    pub outbox_bytes: usize,
    pub next_timer: WallTime,
    /// The end of the earliest step period.
    pub next_step: WallTime,
}

impl IdleSummary {
    /// Returns `None` if the shard has work that can become possible without a change of the shard.
    pub fn new(local: &LocalShard, limits: &Limits) -> Option<Self> {
        let (host, log) = (local.host.as_deref(), &local.replica.copy.log);
        let is_idle = local.replica.is_idle()
            && !log.is_awaited()
            && log.get_outbox_bytes() < limits.shard_outbox_bytes
            && host.is_none_or(|host| host.has_no_work());
        is_idle.then(|| Self {
            is_primary: host.is_some(),
            has_arrivals: host.is_some_and(|host| host.has_arrivals()),
            has_uncommitted_acks: host.is_some_and(|host| host.has_uncommitted_acks()),
            has_unsynced_update: local.replica.has_unsynced_update(),
            is_committing: local.is_committing,
            uncommitted_since: local.replica.get_uncommitted_since(),
            outbox_bytes: log.get_outbox_bytes(),
            next_timer: host.and_then(|host| host.get_next_timer()).unwrap_or(WallTime::MAX),
            next_step: host.and_then(|host| host.get_period_end()).unwrap_or(WallTime::MAX),
        })
    }
}
