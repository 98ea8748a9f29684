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
use crate::id::Slot;
use crate::image::ShardLog;
use crate::time::Instant;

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

    /// Whether the actor's votes wait only for steps that keep running, and hold up no sender. With a
    /// vote delay they are always several steps old, so parking them by age would never end.
    pub(super) fn is_awaiting_delayed_steps(
        &self,
        now: Instant,
        slot: Slot,
        park_delay: Duration,
        log: &ShardLog,
    ) -> bool {
        let runtime = &self.runtimes[slot];
        runtime.step.as_deref().is_some_and(|step| {
            let message_count = runtime.inputs.get_counts().message_count;
            step.has_only_delayed_votes(message_count, log.image.get_actor(slot))
                && self.get_wait_time(now, step) < park_delay
                && self.sender_blocked_at.is_none_or(|blocked_at| now - blocked_at >= park_delay)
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
