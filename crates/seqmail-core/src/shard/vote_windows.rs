//! Extends the windows of lanes that the votes of the next steps fill, so that those are not parked.
//!
//! A step needs all its votes in this node's memory, whether they are parked or not. Parking them frees
//! none, and writes each to three replicas. So a shard's lanes may together exceed their windows by
//! about what parking would store: `Limits::shard_inbox_bytes`, and the votes that it takes beyond that.
//!
//! A stopped actor's vote keeps all later ones of its lane unacknowledged, and parking does free those. So
//! the extensions end once the lanes hold more than running steps can leave unacknowledged.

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
    /// The most that those actors leave unacknowledged while their steps run.
    max_running_cost: usize,
}

impl ShardHost {
    /// Call after a sender has had to stop. Returns true if no sender now waits for parking.
    pub(super) fn extend_vote_windows(&mut self, limits: &Limits, log: &ShardLog) -> bool {
        if !self.cohorts.has_members() {
            return false;
        }
        let VoteEstimate { cost, stored_bytes, max_running_cost } = self.estimate_votes(log);
        // An actor that has just run has no vote to sample.
        self.max_running_vote_cost = self.max_running_vote_cost.max(max_running_cost);
        let unacked_bytes = self.inbox.get_unacked_bytes();
        let max_bytes = if unacked_bytes > self.max_running_vote_cost {
            0
        } else if cost * VOTE_SHARE_DIVISOR >= unacked_bytes {
            limits.shard_inbox_bytes.saturating_add(2 * stored_bytes)
        } else {
            return false;
        };
        let shard = self.shard;
        self.inbox.extend_windows(max_bytes, |peer, lane_id, extension_bytes| {
            self.flow.queue_message(peer, LaneMessage::Extend { shard, lane_id, extension_bytes })
        });
        max_bytes > 0 && !self.has_blocked_sender()
    }

    /// Call once for each tick.
    pub(super) fn limit_vote_windows(&mut self, limits: &Limits, log: &ShardLog) {
        if self.max_running_vote_cost > 0
            && self.inbox.has_extension()
            && self.inbox.get_unacked_bytes() > self.max_running_vote_cost
        {
            self.extend_vote_windows(limits, log);
        }
    }

    fn estimate_votes(&self, log: &ShardLog) -> VoteEstimate {
        let stride = self.runtimes.len().div_ceil(MAX_SAMPLE_COUNT);
        let mut estimate = VoteEstimate::default();
        for slot in Slot::iter_range(0..self.runtimes.len()).step_by(stride) {
            let ActorRuntime { step, inputs, .. } = &self.runtimes[slot];
            let InputCounts { message_count, parked_count, .. } = inputs.get_counts();
            let actor = log.image.get_actor(slot);
            if let Some(step) = step
                && step.has_only_regular_votes(message_count, actor)
                && let Some(cost) = inputs.get_sample_cost(&self.inbox)
            {
                let count = (message_count - parked_count) * stride;
                estimate.cost += count * cost;
                estimate.stored_bytes += count * cost.min(MIN_SHARED_BYTES);
                estimate.max_running_cost += step.count_running_votes(actor) * stride * cost;
            }
        }
        estimate
    }
}
