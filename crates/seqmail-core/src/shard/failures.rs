//! Narrows a handler's failure down to one actor, and then to one input.

use std::num::NonZeroUsize;

use super::Cell;
use crate::id::ActorId;
use crate::turn::{Turn, TurnKind};

const MAX_ATTEMPTS: u32 = 3;

/// The recent handler failures of one actor.
#[derive(Default)]
pub(super) struct Failures {
    /// This many more messages run one to a turn, each recorded, to isolate the one that fails.
    pub isolated_count: usize,
    /// For each kind of turn, half the length of the batch in which it last failed. A success of
    /// another kind must not reset that, or the batch might never shrink.
    max_batch_lengths: [Option<NonZeroUsize>; TurnKind::ALL.len()],
    /// The longest batch that the actor may join, since it was in a slow one.
    pub slow_batch_length: Option<usize>,
    message_failure_count: u32,
    timer_failure_count: u32,
    pub suspension_error: Option<String>,
    /// A message's turn has failed after a refused vote, so messages now wait for room, as steps do.
    is_relay: bool,
    /// The recipients that have refused a failed turn. Its retry waits for their room.
    message_blocker: Option<ActorId>,
    timer_blocker: Option<ActorId>,
    /// The sweeps for idle pairs since a blocker was first set.
    blocked_sweep_count: u32,
}

impl Cell {
    #[inline]
    pub fn is_relay(&self) -> bool {
        self.failures.as_ref().is_some_and(|failures| failures.is_relay) && self.step.is_none()
    }

    #[inline]
    pub fn get_message_blocker(&self) -> Option<ActorId> {
        self.failures.as_ref()?.message_blocker
    }

    #[inline]
    pub fn get_timer_blocker(&self) -> Option<ActorId> {
        self.failures.as_ref()?.timer_blocker
    }
}

impl Failures {
    pub fn get_max_batch_length(&self) -> usize {
        let lengths = self.max_batch_lengths.iter().flatten().map(|length| length.get());
        let lengths = lengths.chain(self.slow_batch_length);
        let is_failing = self.message_failure_count + self.timer_failure_count > 0;
        if is_failing || self.isolated_count > 0 { 1 } else { lengths.min().unwrap_or(usize::MAX) }
    }

    /// Whether `turn` repeats one of a failed batch. It must then be recorded, so that the next
    /// failure of another actor does not undo it again.
    pub fn is_split(&self, turn: &Turn) -> bool {
        turn.get_kind().is_some_and(|kind| self.max_batch_lengths[kind as usize].is_some())
    }

    pub fn record_success(&mut self, turn: &Turn) {
        let Some(kind) = turn.get_kind() else { return };
        self.max_batch_lengths[kind as usize] = None;
        if kind == TurnKind::Timer {
            (self.timer_failure_count, self.timer_blocker) = (0, None);
        } else {
            self.message_failure_count = 0;
            self.isolated_count = self.isolated_count.saturating_sub(turn.handled_count);
            self.message_blocker.take_if(|_| kind == TurnKind::Messages);
        }
        if self.message_blocker.or(self.timer_blocker).is_none() {
            self.blocked_sweep_count = 0;
        }
    }

    /// Call once in each sweep. The refusal may not have caused the failure, so a turn that waits
    /// for room gets another attempt without it, at doubling intervals.
    pub fn expire_blockers(&mut self) {
        if self.message_blocker.or(self.timer_blocker).is_none() {
            return;
        }
        self.blocked_sweep_count += 1;
        if self.blocked_sweep_count.is_power_of_two() {
            if self.message_blocker.take().is_some() {
                self.message_failure_count = MAX_ATTEMPTS - 1;
            }
            if self.timer_blocker.take().is_some() {
                self.timer_failure_count = MAX_ATTEMPTS - 1;
            }
        }
    }

    /// The failure of `turn` has undone `undone_count` messages. Returns whether the actor must be
    /// suspended.
    pub fn record_failure(&mut self, turn: &Turn, undone_count: usize) -> bool {
        let refused_recipient = turn.context.backlogged_recipient;
        let is_relayed = turn.timer.is_none() && turn.context.numbering.has_backlogged_vote;
        self.is_relay |= is_relayed;
        if let Some(kind) = turn.get_kind().filter(|_| turn.failed_batch_length > 1) {
            self.max_batch_lengths[kind as usize] = NonZeroUsize::new(turn.failed_batch_length / 2);
            return false;
        }
        self.isolated_count = self.isolated_count.max(undone_count);
        let (failure_count, blocker) = match turn.timer {
            Some(_) => (&mut self.timer_failure_count, &mut self.timer_blocker),
            None => (&mut self.message_failure_count, &mut self.message_blocker),
        };
        *failure_count += 1;
        // The retry is paced, so it fails again only for another reason.
        if refused_recipient.is_some() && (is_relayed || *failure_count >= MAX_ATTEMPTS) {
            (*failure_count, *blocker) = (0, refused_recipient);
        }
        *failure_count >= MAX_ATTEMPTS
    }
}
