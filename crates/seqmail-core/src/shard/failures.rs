//! Narrows a handler's failure down to one actor, and then to one input.

use std::num::NonZeroUsize;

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
    pub is_relay: bool,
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
            self.timer_failure_count = 0;
        } else {
            self.message_failure_count = 0;
            self.isolated_count = self.isolated_count.saturating_sub(turn.handled_count);
        }
    }

    /// The failure of `turn` has undone `undone_count` messages. Returns whether the actor must be
    /// suspended.
    pub fn record_failure(&mut self, turn: &Turn, undone_count: usize) -> bool {
        self.is_relay |= turn.timer.is_none() && turn.context.numbering.has_backlogged_vote;
        if let Some(kind) = turn.get_kind().filter(|_| turn.failed_batch_length > 1) {
            self.max_batch_lengths[kind as usize] = NonZeroUsize::new(turn.failed_batch_length / 2);
            return false;
        }
        self.isolated_count = self.isolated_count.max(undone_count);
        let failure_count = match turn.timer {
            Some(_) => &mut self.timer_failure_count,
            None => &mut self.message_failure_count,
        };
        *failure_count += 1;
        *failure_count >= MAX_ATTEMPTS
    }
}
