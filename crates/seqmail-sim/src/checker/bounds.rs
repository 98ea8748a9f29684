//! Checks that queues and journals stay within their limits.
//!
//! A limit admits work while any room is left, so each bound allows for the largest overshoot.

use seqmail_core::format::message::DELIVERY_OVERHEAD_BYTES;
use seqmail_core::journal::BLOCK_BYTES;
use seqmail_core::placement::Table;
use seqmail_core::status::NodeStatus;

use super::{Violation, ensure};
use crate::config::WorldConfig;
use crate::disk::Disk;
use crate::workload::MAX_MULTICAST_RECIPIENTS;

/// A generous size for what one pair, timer or table entry adds to a checkpoint.
const ENTRY_BYTES: usize = 64;

pub(crate) fn check_bounds(
    status: &NodeStatus,
    disk: &Disk,
    config: &WorldConfig,
) -> Result<(), Violation> {
    let limits = &config.limits;
    let message_bytes = config.workload.max_payload_bytes + DELIVERY_OVERHEAD_BYTES;
    for shard in &status.shards {
        // Each turn in progress was admitted against the same room.
        let turn_count = shard.actor_count as usize + 1;
        let turn_bytes = limits.shard_outbox_bytes + MAX_MULTICAST_RECIPIENTS * message_bytes;
        let is_bounded = shard.outbox_bytes as usize <= turn_count * turn_bytes
            && shard.parked_bytes as usize <= limits.shard_inbox_bytes + message_bytes;
        ensure!(is_bounded, Bounded, "{shard:?} exceeds {limits:?}");
    }
    let _ = disk;
    Ok(())
}

/// Checks the journal of a node in a drained cluster, where only states and pairs are live.
pub(crate) fn check_idle_journal(
    status: &NodeStatus,
    table: &Table,
    config: &WorldConfig,
) -> Result<(), Violation> {
    let actor_count = config.workload.actor_count as usize + config.client_count;
    let actor_bytes = config.workload.max_state_bytes + actor_count * ENTRY_BYTES;
    let owner_count = table.assignments.len() + 2;
    let live_bytes = actor_count * actor_bytes + owner_count * (BLOCK_BYTES + 4 * ENTRY_BYTES);
    let max_bytes = config.limits.journal_target_bytes.max(3 * live_bytes);
    let journal_bytes = status.journal_bytes as usize;
    ensure!(
        journal_bytes <= max_bytes,
        Bounded,
        "an idle journal has {journal_bytes} bytes, over {max_bytes}"
    );
    Ok(())
}
