//! The effects that a handler can have: sends and timers.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::repeated_start::TurnStart;
use super::rewiring::TurnRewiring;
use super::typed_votes::TypedVotes;
use super::vote_numbering::VoteNumbering;
use super::{Admission, SendError};
use crate::config::{MAX_MESSAGE_BYTES, MAX_TURN_SEND_BYTES};
use crate::format::message::{DELIVERY_OVERHEAD_BYTES, Message};
use crate::id::{ActorId, GroupId};
use crate::metrics::{RefusalCause, RefusalCounts};
use crate::time::WallTime;
use crate::types::Pacing;

/// Names one of an actor's timers.
pub type TimerId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredTimer", into = "StoredTimer")]
pub struct Timer {
    pub id: TimerId,
    pub due: WallTime,
    pub pacing: Pacing,
    /// The microseconds for which a relative timer was set. Its `due` follows its actor's machine.
    pub delay: Option<u64>,
}

/// The encoding of a `Timer`. Format version 1 has only the first three kinds.
#[derive(Serialize, Deserialize)]
struct StoredTimer(TimerId, WallTime, TimerKind);

#[derive(Serialize, Deserialize)]
enum TimerKind {
    Unpaced,
    AllRecipients,
    Recipient(ActorId),
    Relative(u64, Pacing),
}

/// Collects a turn's outputs. They commit together with its state and receipts, or not at all.
#[derive(Default)]
pub struct TurnContext {
    actor: ActorId,
    admission: Option<Arc<Admission>>,
    /// A send is admitted while any room is left, so a message larger than the room cannot starve.
    room_bytes: usize,
    pub(super) had_room: bool,
    /// The turn has waited for room, so backlogs do not refuse its sends.
    is_paced: bool,
    /// `room_bytes` started at its maximum, so no wait would prevent an `OutboxFull`.
    has_outbox_reservation: bool,
    /// The turn is rolled back even if it succeeds.
    pub(crate) is_dry_run: bool,
    /// Every member of these groups passes admission. They outlast the turn if nothing is backlogged.
    /// A step often has two: it votes, and contributes to a reduction.
    admitted_groups: [Option<GroupId>; 2],
    /// The encoded messages, concatenated.
    pub(crate) messages: Vec<u8>,
    pub(crate) recipients: Vec<ActorId>,
    /// For each message, its end in `messages` and in `recipients`.
    pub(crate) send_ends: Vec<(u32, u32)>,
    /// `None` cancels the timer.
    pub(crate) timer_changes: Vec<(TimerId, Option<Timer>)>,
    pub(crate) voters: Option<Vec<ActorId>>,
    pub(crate) numbering: VoteNumbering,
    pub(crate) typed_votes: TypedVotes,
    pub(crate) rewiring: TurnRewiring,
    pub(crate) start: TurnStart,
    pub(super) has_batch_ended: Option<Arc<AtomicBool>>,
    /// The recipients of the latest send with refusals that a wait could prevent. The handler has
    /// continued after the earlier ones.
    pub(crate) backlogged_recipients: Vec<ActorId>,
    /// The recipients whose backlogs do not refuse this retry.
    pub(crate) exempt_recipients: Option<Arc<FxHashSet<ActorId>>>,
    /// The refusals that the node has not counted yet.
    pub(crate) refusal_counts: Option<RefusalCounts>,
}

impl TurnContext {
    pub fn get_actor(&self) -> ActorId {
        self.actor
    }

    #[inline]
    pub fn send(&mut self, recipient: ActorId, payload: &[u8]) -> Result<(), SendError> {
        let mut result = Ok(());
        self.multicast([recipient], payload, |_, error| result = Err(error));
        result
    }

    /// Sends one payload to each of `recipients`, and calls `on_refusal` for each that is refused.
    #[inline]
    pub fn multicast(
        &mut self,
        recipients: impl IntoIterator<Item = ActorId>,
        payload: &[u8],
        on_refusal: impl FnMut(ActorId, SendError),
    ) {
        self.multicast_with_prefix(recipients, &[], payload, on_refusal);
    }

    /// Like `multicast`, with `prefix` and `payload` concatenated.
    #[inline(always)]
    pub fn multicast_with_prefix(
        &mut self,
        recipients: impl IntoIterator<Item = ActorId>,
        prefix: &[u8],
        payload: &[u8],
        mut on_refusal: impl FnMut(ActorId, SendError),
    ) {
        let length = prefix.len() + payload.len();
        let first_index = self.recipients.len();
        // They are equal if the recipients have one group.
        let (mut any_bits, mut all_bits) = (0, GroupId::MAX);
        self.recipients.extend(recipients.into_iter().inspect(|recipient| {
            (any_bits, all_bits) = (any_bits | recipient.group, all_bits & recipient.group);
        }));
        let is_admitted = length <= MAX_MESSAGE_BYTES
            && any_bits == all_bits
            && self.admitted_groups.contains(&Some(any_bits));
        let overhead_bytes = (self.recipients.len() - first_index) * DELIVERY_OVERHEAD_BYTES;
        if is_admitted && overhead_bytes <= self.room_bytes {
            self.room_bytes -= overhead_bytes;
        } else {
            self.remove_refused(first_index, length, &mut on_refusal);
        }
        if self.recipients.len() > first_index {
            Message::write_header(&mut self.messages, self.actor, length);
            if !prefix.is_empty() {
                self.messages.extend_from_slice(prefix);
            }
            self.messages.extend_from_slice(payload);
            self.send_ends.push((self.messages.len() as u32, self.recipients.len() as u32));
            self.room_bytes = self.room_bytes.saturating_sub(length);
        }
    }

    pub(crate) fn get_admission(&self) -> &Admission {
        self.admission.as_deref().expect("the node sets up a turn before it runs")
    }

    pub(crate) fn is_awaiting_graph(&self, group: GroupId) -> bool {
        self.admission.as_ref().is_some_and(|admission| admission.is_awaiting_graph(group))
    }

    /// Adds sends that the caller has refused itself to the node's metrics.
    pub fn count_refusals(&mut self, error: SendError, count: usize) {
        count_refusals(&mut self.refusal_counts, error, count);
    }

    /// Declares that no refusal so far is the cause of the turn's failure. Any failure after a
    /// refused vote still makes the actor a relay.
    pub fn clear_refusals(&mut self) {
        if !self.numbering.has_backlogged_vote {
            self.backlogged_recipients.clear();
        }
    }

    /// Sets or replaces a timer. It fires once, at `due` or later.
    pub fn set_timer(&mut self, id: TimerId, due: WallTime) {
        self.set_paced_timer(id, due, Pacing::None);
    }

    pub fn set_paced_timer(&mut self, id: TimerId, due: WallTime, pacing: Pacing) {
        self.timer_changes.push((id, Some(Timer { id, due, pacing, delay: None })));
    }

    /// Sets a timer that is due `delay` microseconds after `now`, whichever machine runs it.
    pub fn set_relative_timer(&mut self, id: TimerId, now: WallTime, delay: u64, pacing: Pacing) {
        let timer = Timer { id, due: now.saturating_add(delay), pacing, delay: Some(delay) };
        self.timer_changes.push((id, Some(timer)));
    }

    /// Replaces the senders whose votes make this step actor's next steps.
    pub fn set_voters(&mut self, voters: impl IntoIterator<Item = ActorId>) {
        let mut voters: Vec<_> = voters.into_iter().collect();
        if !planted_bug!(VotesUnsorted) {
            voters.sort_unstable();
        }
        voters.dedup();
        self.voters = Some(voters);
    }

    /// Whether the votes of `voter_group` for `recipient_group` have a format of their own.
    #[inline]
    pub fn has_typed_votes(&self, voter_group: GroupId, recipient_group: GroupId) -> bool {
        let rule = self.admission.as_ref().and_then(|it| it.find_rule(recipient_group));
        rule.is_some_and(|rule| rule.typed_voter_groups.contains(&voter_group))
    }

    pub fn cancel_timer(&mut self, id: TimerId) {
        self.timer_changes.push((id, None));
    }

    #[inline]
    pub(crate) fn reset(&mut self, actor: ActorId, admission: &Arc<Admission>, room_bytes: usize) {
        self.actor = actor;
        if !self.admission.as_ref().is_some_and(|current| Arc::ptr_eq(current, admission)) {
            self.admission = Some(admission.clone());
            self.admitted_groups = [None; 2];
        }
        (self.room_bytes, self.had_room) = (room_bytes.min(MAX_TURN_SEND_BYTES), room_bytes > 0);
        self.messages.clear();
        self.recipients.clear();
        self.send_ends.clear();
        self.timer_changes.clear();
        self.voters = None;
        self.numbering.reset();
        self.typed_votes.clear();
        self.rewiring.reset();
        self.start = TurnStart::default();
        self.backlogged_recipients.clear();
        (self.is_paced, self.exempt_recipients) = (false, None);
        (self.has_outbox_reservation, self.is_dry_run) = (false, false);
        if admission.backlogs.is_some() {
            self.admitted_groups = [None; 2];
        }
    }

    /// Leaves the step actor's messages that the handler has not taken to its next turn.
    pub(super) fn end_batch(&self) {
        self.has_batch_ended.iter().for_each(|has_ended| has_ended.store(true, Ordering::Relaxed));
    }

    /// No backlog refuses the later sends of the turn, so the caller must bound them.
    pub fn reserve_room(&mut self) {
        if !planted_bug!(PacedTurnIsRefused) {
            (self.is_paced, self.room_bytes) = (true, MAX_TURN_SEND_BYTES);
        }
    }

    /// Like `reserve_room`, but backlogged recipients and shards are still refused.
    pub(crate) fn reserve_outbox_room(&mut self) {
        (self.has_outbox_reservation, self.room_bytes) = (true, MAX_TURN_SEND_BYTES);
    }

    /// Whether the turn is a retry that has waited for room, and so may exceed the outbox's limit.
    pub fn has_outbox_reservation(&self) -> bool {
        self.has_outbox_reservation
    }

    pub(crate) fn is_vote(&self, recipient: ActorId) -> bool {
        let rule = self.admission.as_ref().and_then(|it| it.find_rule(recipient.group));
        rule.is_some_and(|rule| rule.voter_groups.contains(&self.get_actor().group))
    }

    pub(crate) fn has_outputs(&self) -> bool {
        !self.send_ends.is_empty() || !self.timer_changes.is_empty() || self.voters.is_some()
    }

    /// Checks each recipient from `first_index` onward, for a payload of `length` bytes.
    #[inline(never)]
    fn remove_refused(
        &mut self,
        first_index: usize,
        length: usize,
        on_refusal: &mut dyn FnMut(ActorId, SendError),
    ) {
        let admission = self.admission.as_deref().expect("the node sets up a turn before it runs");
        let has_backlogs = !self.is_paced && admission.backlogs.is_some();
        let exempt_recipients = self.exempt_recipients.as_deref();
        let (mut end, mut is_first_refusal) = (first_index, true);
        for index in first_index..self.recipients.len() {
            let recipient = self.recipients[index];
            let result = if length > MAX_MESSAGE_BYTES {
                Err(SendError::TooLarge(length as u64))
            } else if self.room_bytes == 0 {
                Err(SendError::OutboxFull)
            } else if has_backlogs && !exempt_recipients.is_some_and(|it| it.contains(&recipient)) {
                (admission.check_address(recipient))
                    .and_then(|()| admission.check_room(self.actor, recipient))
            } else {
                admission.check_address(recipient)
            };
            if let Err(error) = result {
                let is_turn_too_large = self.has_outbox_reservation && self.room_bytes == 0;
                if error.is_backlog() && !self.is_paced && !is_turn_too_large {
                    if mem::take(&mut is_first_refusal) {
                        self.backlogged_recipients.clear();
                    }
                    self.backlogged_recipients.push(recipient);
                }
                count_refusals(&mut self.refusal_counts, error, 1);
                on_refusal(recipient, error);
                continue;
            }
            // Without backlogs, the verdict on a recipient holds for its whole group.
            if has_backlogs {
                self.admitted_groups = [None; 2];
            } else if !self.admitted_groups.contains(&Some(recipient.group)) {
                self.admitted_groups = [Some(recipient.group), self.admitted_groups[0]];
            }
            self.room_bytes = self.room_bytes.saturating_sub(DELIVERY_OVERHEAD_BYTES);
            self.recipients[end] = recipient;
            end += 1;
        }
        self.recipients.truncate(end);
    }
}

impl From<Timer> for StoredTimer {
    fn from(Timer { id, due, pacing, delay }: Timer) -> Self {
        let kind = match (delay, pacing) {
            (Some(delay), _) => TimerKind::Relative(delay, pacing),
            (None, Pacing::None) => TimerKind::Unpaced,
            (None, Pacing::AllRecipients) => TimerKind::AllRecipients,
            (None, Pacing::Recipient(recipient)) => TimerKind::Recipient(recipient),
        };
        Self(id, due, kind)
    }
}

impl From<StoredTimer> for Timer {
    fn from(StoredTimer(id, due, kind): StoredTimer) -> Self {
        let (delay, pacing) = match kind {
            TimerKind::Relative(delay, pacing) => (Some(delay), pacing),
            TimerKind::Unpaced => (None, Pacing::None),
            TimerKind::AllRecipients => (None, Pacing::AllRecipients),
            TimerKind::Recipient(recipient) => (None, Pacing::Recipient(recipient)),
        };
        Self { id, due, pacing, delay }
    }
}

#[cold]
fn count_refusals(counts: &mut Option<RefusalCounts>, error: SendError, count: usize) {
    counts.get_or_insert_default()[RefusalCause::from(error) as usize] += count as u64;
}
