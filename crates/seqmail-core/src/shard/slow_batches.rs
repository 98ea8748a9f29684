//! Isolation for batch handlers: one slow actor must not hold up the others of its batch.
//!
//! A call cannot be divided while it runs. One that exceeds `Timeouts::batch_call` is abandoned: its
//! actors return to their last records and run alone, and its result is dropped if it ever returns.
//! An actor's batches then halve after each slow call and double after each quick one, so a slow
//! actor stays alone, and a call that is slow only by its length is not abandoned again.

use std::sync::{Arc, Weak};
use std::time::Duration;

use smallvec::SmallVec;

use super::ShardHost;
use crate::config::Timeouts;
use crate::id::Slot;
use crate::time::Instant;
use crate::turn::{BatchWatch, Turn, TurnBatch};

/// A call is slow from this fraction of `Timeouts::batch_call`.
const SLOW_CALL_DIVISOR: u32 = 4;
/// One tick adds at most this to a call's duration, so that a pause of the node does not count.
const MAX_TICK_DURATION: Duration = Duration::from_millis(200);

pub(super) struct RunningBatch {
    /// It cannot be upgraded once the batch has finished.
    watch: Weak<BatchWatch>,
    /// Each actor, and whether its turn is a timer's.
    members: SmallVec<[(Slot, bool); 1]>,
    /// The last tick at which it was running. The wait for a thread does not count.
    checked_at: Option<Instant>,
    duration: Duration,
}

impl ShardHost {
    /// Call after the turns of a batch handler have been started.
    pub(super) fn watch_batch(&mut self, batch: &mut TurnBatch) {
        let watch = Arc::<BatchWatch>::default();
        let members = batch.get_turns().iter_mut().map(|turn| {
            turn.watch = Some(watch.clone());
            (turn.owner.slot, turn.timer.is_some())
        });
        self.running_batches.push(RunningBatch {
            members: members.collect(),
            watch: Arc::downgrade(&watch),
            checked_at: None,
            duration: Duration::ZERO,
        });
    }

    /// Returns the actors of the running calls that have several turns.
    pub(super) fn iter_shared_call_members(&self) -> impl Iterator<Item = Slot> {
        (self.running_batches.iter())
            .filter(|batch| batch.members.len() > 1 && batch.watch.strong_count() > 0)
            .flat_map(|batch| batch.members.iter().map(|(slot, _)| *slot))
    }

    pub(super) fn abandon_overdue_batches(&mut self, now: Instant, timeouts: &Timeouts) {
        let mut batches = std::mem::take(&mut self.running_batches);
        batches.retain_mut(|batch| {
            let Some(watch) = batch.watch.upgrade() else { return false };
            if !watch.has_started() {
                return true;
            }
            batch.duration += (now - batch.checked_at.replace(now).unwrap_or(now)).min(MAX_TICK_DURATION);
            let duration = batch.duration;
            if duration >= timeouts.batch_call / SLOW_CALL_DIVISOR {
                watch.mark_slow();
            }
            if duration < timeouts.batch_call || batch.members.len() == 1 {
                return true;
            }
            watch.mark_abandoned();
            let (shard, turn_count) = (self.shard, batch.members.len());
            tracing::warn!(%shard, turn_count, "a batch exceeded timeouts.batch_call; its turns run again alone");
            for &(slot, is_timer) in &batch.members {
                self.runtimes[slot].failures.get_or_insert_default().slow_batch_length = Some(1);
                self.restart_turn(slot, is_timer);
            }
            false
        });
        self.running_batches = batches;
    }

    /// Limits the next batches of an actor whose turn has returned in one of `length` turns.
    pub(super) fn adapt_batch_length(&mut self, turn: &mut Turn, length: usize) {
        let failures = &mut self.runtimes[turn.owner.slot].failures;
        if turn.watch.take().is_some_and(|watch| watch.is_slow()) {
            failures.get_or_insert_default().slow_batch_length = Some(length.div_ceil(2));
        } else if let Some(failures) = failures.as_mut().filter(|_| turn.get_kind().is_some()) {
            failures.slow_batch_length =
                failures.slow_batch_length.and_then(|limit| limit.checked_mul(2));
        }
    }
}
