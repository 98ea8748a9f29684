//! Parks a step actor's votes pair by pair.
//!
//! A voter that runs ahead, such as a clock, always has votes that wait long. Parking the whole
//! mailbox with them would journal every other voter's votes too, which triples the cost of a step,
//! so that a node that has fallen behind would never catch up.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::ShardHost;
use super::inbox::Origin;
use super::mailbox::Envelope;
use super::scheduler::TurnState;
use crate::config::NodeConfig;
use crate::id::Slot;
use crate::image::ShardLog;
use crate::time::Instant;

/// An actor's steps have stopped once it has waited for this multiple of its longest recent step,
const STEP_INTERVAL_FACTOR: u32 = 4;
/// and for `Timeouts::park_delay`, which overload lengthens, or for this multiple of that while its shard still receives or runs.
const ACTIVE_DELAY_FACTOR: u32 = 16;

impl ShardHost {
    /// Returns the age at which a step actor's message is parked early. Under congestion, that frees
    /// the older half of what the lanes hold.
    pub(super) fn get_vote_delay(&self, now: Instant, short: Duration, long: Duration) -> Duration {
        let max_delay = short.max(long / 4);
        if !self.inbox.is_congested() {
            return max_delay;
        }
        let sections = self.inbox.sections.iter();
        // A held actor can keep a section of a closed lane for any time.
        let unparked = sections.filter(|section| matches!(section.origin, Origin::Lane(lane) if self.inbox.is_awaiting_ack(lane)));
        let max_age = unparked.map(|section| now - section.received_at).max();
        (max_age.unwrap_or_default() / 2).clamp(short, max_delay)
    }

    /// Whether the shard has step actors, and messages whose receipts are not recorded.
    pub fn has_pending_step_input(&self) -> bool {
        self.cohorts.has_members() && !self.inbox.sections.is_empty()
    }

    /// Returns whether a sender has had to stop within `park_delay`, and a larger window is no remedy.
    pub(super) fn poll_blocked_sender(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        log: &ShardLog,
    ) -> bool {
        let is_recent = |time| now - time < config.timeouts.park_delay;
        (self.has_blocked_sender() || self.sender_blocked_at.is_some_and(is_recent))
            && !self.extend_vote_windows(&config.limits, log)
    }

    /// Whether the actor has only the votes of its next steps, and those steps have not stopped. Such
    /// votes are as old as a step is long, so parking them by age would make slow steps slower for good.
    pub(super) fn is_awaiting_steps(
        &self,
        now: Instant,
        slot: Slot,
        park_delay: Duration,
        log: &ShardLog,
    ) -> bool {
        let runtime = &self.runtimes[slot];
        runtime.step.as_deref().is_some_and(|step| {
            let message_count = runtime.inputs.get_counts().message_count;
            let delay = park_delay.saturating_add(self.overload_time * STEP_INTERVAL_FACTOR);
            let is_active =
                now - self.inbox.last_received_at < delay || self.scheduler.has_ready_actor();
            let timeout = delay.saturating_mul(if is_active { ACTIVE_DELAY_FACTOR } else { 1 });
            // A large model's first step is longer than any timeout, and its votes keep arriving.
            let has_recent_vote = || {
                let arrival = runtime.inputs.find_newest_arrival(&self.inbox);
                is_active && arrival.is_some_and(|time| now - time < timeout)
            };
            step.has_only_regular_votes(message_count, log.image.get_actor(slot))
                && (self.get_wait_time(now, step)
                    < timeout.max(step.interval * STEP_INTERVAL_FACTOR)
                    || has_recent_vote())
        })
    }

    /// Moves the unparked messages of each pair that has one of `min_age` before the other unparked
    /// ones, and returns the index at which they end. Each pair keeps its order.
    pub(super) fn gather_overdue_pairs(
        &mut self,
        now: Instant,
        slot: Slot,
        min_age: Duration,
    ) -> usize {
        let runtime = &mut self.runtimes[slot];
        let mailbox = runtime.inputs.open_mailbox();
        let length = mailbox.get_length();
        // An ordinary actor and a running turn depend on the mailbox's order.
        let may_sort = runtime.step.is_some() && runtime.schedule.state != TurnState::Running;
        let Some((parked, unparked)) = may_sort.then(|| mailbox.split_for_sorting()).flatten()
        else {
            return length;
        };
        let is_overdue = |envelope: &&Envelope| {
            now - self.inbox.sections[envelope.section as usize].received_at >= min_age
        };
        let pairs: FxHashSet<_> =
            unparked.iter().filter(is_overdue).map(|envelope| envelope.pair_index).collect();
        unparked.sort_by_key(|envelope| !pairs.contains(&envelope.pair_index));
        parked.len() + unparked.partition_point(|envelope| pairs.contains(&envelope.pair_index))
    }
}
