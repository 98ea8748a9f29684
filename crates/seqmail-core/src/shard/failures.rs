//! Narrows a handler's failure down to one actor, and then to one input.

use std::num::NonZeroUsize;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::ActorRuntime;
use super::blockers::prune_blockers;
use crate::id::ActorId;
use crate::status::summarize_error;
use crate::time::WallTime;
use crate::turn::{Admission, TimerId, Turn, TurnContext, TurnKind};

const MAX_ATTEMPTS: u32 = 3;
/// The most sweeps for idle pairs between two attempts of a turn that waits for room.
const MAX_RETRY_SWEEP_COUNT: u32 = 8;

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
    message_attempts: Attempts,
    timer_attempts: Attempts,
    /// The timer of `timer_attempts`.
    timer_id: TimerId,
    pub suspension_error: Option<String>,
    /// A message's turn has failed after a refused vote, so messages now wait for room, as steps do.
    is_relay: bool,
    /// The sweeps for idle pairs that have found a blocker since the last successful turn.
    blocked_sweep_count: u32,
}

/// The failed attempts at one message or timer.
#[derive(Default)]
struct Attempts {
    failure_count: u32,
    retry: Option<Retry>,
    /// The recipients after whose refusals an attempt has failed. Their backlogs refuse no retry.
    exempt_recipients: Option<Arc<FxHashSet<ActorId>>>,
    /// Those of `exempt_recipients` that must have room before a retry can commit.
    blockers: Vec<ActorId>,
    /// The waits for room that `expire_blockers` has ended.
    expired_count: u32,
    /// The start of the first attempt that has failed after a refusal.
    refused_at: Option<WallTime>,
}

/// How a turn runs again that has failed after a refusal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Retry {
    /// The handler may have caught the refusal, so it runs without it, and is rolled back. Only a
    /// success shows that room would help.
    DryRun,
    /// It waits for room. Other recipients can still refuse it, since it has not waited for them.
    AfterRoom,
}

impl Attempts {
    /// Returns `None` unless the turn waits. Without any blocker, it waits only for its outbox.
    #[inline]
    fn get_blockers(&self) -> Option<&[ActorId]> {
        (self.retry? == Retry::AfterRoom).then_some(&self.blockers)
    }

    fn is_failing(&self) -> bool {
        self.failure_count > 0 || self.retry == Some(Retry::DryRun)
    }

    fn schedule_retry(&mut self, retry: Retry, refused_recipients: &[ActorId]) {
        (self.failure_count, self.retry) = (0, Some(retry));
        Arc::make_mut(self.exempt_recipients.get_or_insert_default()).extend(refused_recipients);
        self.blockers.extend(refused_recipients);
    }

    /// The recipients that have had room stay exempt, or a long series of waits would never end.
    fn expire_wait(&mut self) {
        (self.failure_count, self.retry) = (MAX_ATTEMPTS - 1, None);
        self.expired_count += 1;
        let exempt_recipients = Arc::make_mut(self.exempt_recipients.get_or_insert_default());
        for blocker in self.blockers.drain(..) {
            exempt_recipients.remove(&blocker);
        }
    }

    fn prepare_context(&self, context: &mut TurnContext) {
        context.exempt_recipients.clone_from(&self.exempt_recipients);
        context.is_dry_run = self.retry == Some(Retry::DryRun);
        if self.retry.is_some() {
            context.reserve_outbox_room();
        }
    }
}

impl ActorRuntime {
    #[inline]
    pub fn is_relay(&self) -> bool {
        self.failures.as_ref().is_some_and(|failures| failures.is_relay) && self.step.is_none()
    }

    #[inline]
    pub fn get_message_blockers(&self) -> Option<&[ActorId]> {
        self.failures.as_ref()?.message_attempts.get_blockers()
    }

    #[inline]
    pub fn get_timer_blockers(&self) -> Option<&[ActorId]> {
        self.failures.as_ref()?.timer_attempts.get_blockers()
    }

    /// Returns since when a failed turn has waited for room. Its further attempts do not restart that.
    pub(super) fn get_refusal_time(&self) -> Option<WallTime> {
        let Failures { message_attempts, timer_attempts, .. } = &**self.failures.as_ref()?;
        let attempts = [message_attempts, timer_attempts].into_iter();
        attempts.filter(|it| it.get_blockers().is_some()).filter_map(|it| it.refused_at).min()
    }

    #[inline]
    pub(super) fn get_message_retry(&self) -> Option<Retry> {
        self.failures.as_ref()?.message_attempts.retry
    }

    #[inline]
    pub(super) fn prepare_message_retry(&self, context: &mut TurnContext) {
        if let Some(failures) = &self.failures {
            failures.message_attempts.prepare_context(context);
        }
    }

    #[inline]
    pub(super) fn prepare_timer_retry(&self, id: TimerId, context: &mut TurnContext) {
        if let Some(failures) = self.failures.as_ref().filter(|failures| failures.timer_id == id) {
            failures.timer_attempts.prepare_context(context);
        }
    }
}

impl Failures {
    pub fn update_blockers(&mut self, actor: ActorId, admission: &Admission) {
        for attempts in [&mut self.message_attempts, &mut self.timer_attempts] {
            prune_blockers(&mut attempts.blockers, actor, admission);
        }
    }

    pub fn get_max_batch_length(&self) -> usize {
        let lengths = self.max_batch_lengths.iter().flatten().map(|length| length.get());
        let lengths = lengths.chain(self.slow_batch_length);
        let is_failing = self.message_attempts.is_failing() || self.timer_attempts.is_failing();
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
        if turn.timer.is_some_and(|timer| timer.id == self.timer_id)
            || turn.context.timer_changes.iter().any(|(id, _)| *id == self.timer_id)
        {
            self.timer_attempts = Attempts::default();
        }
        if kind == TurnKind::Messages {
            self.message_attempts = Attempts::default();
        }
        if kind != TurnKind::Timer {
            self.message_attempts.failure_count = 0;
            self.isolated_count = self.isolated_count.saturating_sub(turn.handled_count);
        }
        // With the new state, a turn that waits may have other recipients.
        self.blocked_sweep_count = 0;
    }

    /// Makes the input of `turn`, a dry run that has succeeded, wait for room.
    pub fn confirm_blocker(&mut self, turn: &Turn) {
        let attempts = self.get_attempts(turn);
        if attempts.retry == Some(Retry::DryRun) {
            (attempts.failure_count, attempts.retry) = (0, Some(Retry::AfterRoom));
        }
    }

    /// Call once in each sweep. A turn that waits for room may no longer need it, so it gets another
    /// attempt without it, at doubling intervals.
    pub fn expire_blockers(&mut self) {
        if self.message_attempts.get_blockers().or(self.timer_attempts.get_blockers()).is_none() {
            return;
        }
        self.blocked_sweep_count += 1;
        let sweep_count = self.blocked_sweep_count;
        if !sweep_count.is_power_of_two() && !sweep_count.is_multiple_of(MAX_RETRY_SWEEP_COUNT) {
            return;
        }
        for attempts in [&mut self.message_attempts, &mut self.timer_attempts] {
            if attempts.get_blockers().is_some() {
                attempts.expire_wait();
            }
        }
    }

    /// The failure of `turn` has undone `undone_count` messages. Returns whether the actor must be
    /// suspended.
    pub fn record_failure(
        &mut self,
        turn: &Turn,
        error: &str,
        undone_count: usize,
        started_at: WallTime,
    ) -> bool {
        let refused_recipients = &turn.context.backlogged_recipients;
        let is_relayed = turn.timer.is_none() && turn.context.numbering.has_backlogged_vote;
        self.is_relay |= is_relayed;
        if let Some(kind) = turn.get_kind().filter(|_| turn.failed_batch_length > 1) {
            self.max_batch_lengths[kind as usize] = NonZeroUsize::new(turn.failed_batch_length / 2);
            return false;
        }
        self.isolated_count = self.isolated_count.max(undone_count);
        if let Some(timer) = turn.timer.filter(|timer| timer.id != self.timer_id) {
            let failure_count = self.timer_attempts.failure_count;
            self.timer_attempts = Attempts { failure_count, ..Attempts::default() };
            self.timer_id = timer.id;
        }
        let attempts = self.get_attempts(turn);
        attempts.failure_count += 1;
        let is_exhausted = attempts.failure_count >= MAX_ATTEMPTS;
        if attempts.retry == Some(Retry::AfterRoom) {
            attempts.blockers.clear();
        }
        let Some(recipient) = refused_recipients.last() else { return is_exhausted };
        attempts.refused_at.get_or_insert(started_at);
        if attempts.retry == Some(Retry::DryRun) {
            attempts.schedule_retry(Retry::DryRun, refused_recipients);
        } else if is_exhausted {
            // The second expiry follows at least one whole sweep of waiting.
            if attempts.expired_count == 2 && !is_relayed {
                let (actor, error) = (turn.context.get_actor(), summarize_error(error));
                tracing::warn!(%actor, %recipient, error, "a failed turn keeps waiting for room");
            }
            attempts.schedule_retry(Retry::DryRun, refused_recipients);
        } else if is_relayed {
            attempts.schedule_retry(Retry::AfterRoom, refused_recipients);
        }
        false
    }

    fn get_attempts(&mut self, turn: &Turn) -> &mut Attempts {
        match turn.timer {
            Some(_) => &mut self.timer_attempts,
            None => &mut self.message_attempts,
        }
    }
}
