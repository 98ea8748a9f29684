//! Extends the windows of lanes that the votes of the next steps fill, so that those are not parked.
//!
//! A step needs all its votes in this node's memory, whether they are parked or not. Parking them frees
//! none, and writes each to three replicas. So a shard's lanes may together exceed their windows by
//! about what parking would store: `Limits::shard_inbox_bytes`, and the votes that it takes beyond that.

use super::inputs::InputCounts;
use super::{ActorRuntime, ShardHost};
use crate::config::Limits;
use crate::format::chunk::MIN_SHARED_BYTES;
use crate::format::peer::LaneMessage;
use crate::id::Slot;
use crate::image::ShardLog;

/// The most actors that an estimate reads.
const MAX_SAMPLE_COUNT: usize = 256;
/// Votes fill the lanes if they cost at least this fraction of the unacknowledged bytes. Those include
/// the votes of the last step, until its record commits.
const VOTE_SHARE_DIVISOR: usize = 4;

/// The unparked messages of the actors that have only the votes of their next steps.
#[derive(Default)]
struct VoteEstimate {
    cost: usize,
    /// About what parking them would store. The recipients of a large vote would share it.
    stored_bytes: usize,
}

impl ShardHost {
    /// Call after a sender has had to stop. Returns true if no sender now waits for parking.
    pub(super) fn extend_vote_windows(&mut self, limits: &Limits, log: &ShardLog) -> bool {
        if !self.cohorts.has_members() {
            return false;
        }
        let VoteEstimate { cost, stored_bytes } = self.estimate_votes(log);
        if cost * VOTE_SHARE_DIVISOR < self.inbox.get_unacked_bytes() {
            return false;
        }
        let (shard, max_bytes) =
            (self.shard, limits.shard_inbox_bytes.saturating_add(2 * stored_bytes));
        self.inbox.extend_windows(max_bytes, |peer, lane_id, extension_bytes| {
            self.flow.queue_message(peer, LaneMessage::Extend { shard, lane_id, extension_bytes })
        });
        !self.has_blocked_sender()
    }

    fn estimate_votes(&self, log: &ShardLog) -> VoteEstimate {
        let stride = self.runtimes.len().div_ceil(MAX_SAMPLE_COUNT);
        let mut estimate = VoteEstimate::default();
        for slot in Slot::iter_range(0..self.runtimes.len()).step_by(stride) {
            let ActorRuntime { step, inputs, .. } = &self.runtimes[slot];
            let InputCounts { message_count, parked_count, .. } = inputs.get_counts();
            if let Some(step) = step
                && step.has_only_regular_votes(message_count, log.image.get_actor(slot))
                && let Some(cost) = inputs.get_sample_cost(&self.inbox)
            {
                let count = (message_count - parked_count) * stride;
                estimate.cost += count * cost;
                estimate.stored_bytes += count * cost.min(MIN_SHARED_BYTES);
            }
        }
        estimate
    }
}
