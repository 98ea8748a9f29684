//! A handler's effects: sends and timers.

use std::fmt;
use std::time::{Duration, SystemTime};

use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::time::WallTime;
use seqmail_core::turn::{Pacing, SendError, TimerId, TurnContext};

use crate::{Actor, Address, CodecError, Payload, StepActor};

/// Collects a turn's sends and timer changes. They commit together with the actor's state and the
/// receipts of its messages, or not at all.
///
/// Sends never block. A message that cannot be encoded panics, which fails the turn.
pub struct Context<'a> {
    pub(crate) turn: &'a mut TurnContext,
    /// The groups that take every message of the running actor as a vote.
    pub(crate) voted_groups: &'a [GroupId],
}

/// A timer that is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timer {
    pub id: TimerId,
    /// The time that it was set for. Add a period to it for a schedule that does not drift.
    pub due: SystemTime,
}

/// The recipients of a multicast that were refused. The others get the message.
#[derive(Clone, PartialEq, Eq, thiserror::Error)]
#[must_use = "a refused message is never delivered"]
pub struct Refusals(pub Vec<(ActorId, SendError)>);

impl Context<'_> {
    /// Returns the address of the running actor.
    #[inline]
    pub fn get_actor(&self) -> ActorId {
        self.turn.get_actor()
    }

    /// Returns the key of the running actor.
    #[inline]
    pub fn get_key(&self) -> u64 {
        self.turn.get_actor().key
    }

    #[inline]
    pub fn send<A: Actor>(
        &mut self,
        recipient: Address<A>,
        message: &A::Message,
    ) -> Result<(), SendError> {
        self.send_to(recipient.into(), message)
    }

    /// Sends one message to each of `recipients`. It is encoded and journaled once.
    #[inline]
    pub fn multicast<A: Actor>(
        &mut self,
        recipients: impl IntoIterator<Item = Address<A>>,
        message: &A::Message,
    ) -> Result<(), Refusals> {
        let keys = recipients.into_iter().map(Address::get_key);
        expect_encoded(message.encode_with(|payload| self.multicast_to(A::GROUP, keys, payload)))
    }

    /// Sends one vote to each distinct step actor among `recipients`.
    ///
    /// A step actor's votes follow its steps: with one vote before its first step, the vote that it
    /// sends in step `n` is for step `n + 1`, and with none for step `n`. Any other actor's votes to
    /// one recipient are for steps 0, 1, 2 and so on, so it must send a refused vote again.
    #[inline]
    pub fn send_vote<A: StepActor>(
        &mut self,
        recipients: impl IntoIterator<Item = Address<A>>,
        vote: &A::Vote,
    ) -> Result<(), Refusals> {
        self.check_untyped_voter(A::GROUP);
        let keys = recipients.into_iter().map(Address::get_key);
        expect_encoded(vote.encode_with(|payload| self.send_vote_to(A::GROUP, keys, Some(payload))))
    }

    /// Like [`Context::send_vote`], for a step in which the running actor has nothing to say. The
    /// recipients get `None`.
    #[inline]
    pub fn send_empty_vote<A: StepActor>(
        &mut self,
        recipients: impl IntoIterator<Item = Address<A>>,
    ) -> Result<(), Refusals> {
        self.send_vote_to(A::GROUP, recipients.into_iter().map(Address::get_key), None)
    }

    /// Like [`Context::send_vote`], for the recipients' step `step`. Each recipient's votes must be
    /// sent in ascending order of steps.
    #[inline]
    pub fn send_vote_for_step<A: StepActor>(
        &mut self,
        step: u64,
        recipients: impl IntoIterator<Item = Address<A>>,
        vote: &A::Vote,
    ) -> Result<(), Refusals> {
        self.check_untyped_voter(A::GROUP);
        let keys = recipients.into_iter().map(Address::get_key);
        expect_encoded(vote.encode_with(|payload| {
            self.send_vote_for_step_to(Some(step), A::GROUP, keys, Some(payload))
        }))
    }

    /// Like [`Context::send_empty_vote`], for the recipients' step `step`.
    #[inline]
    pub fn send_empty_vote_for_step<A: StepActor>(
        &mut self,
        step: u64,
        recipients: impl IntoIterator<Item = Address<A>>,
    ) -> Result<(), Refusals> {
        let keys = recipients.into_iter().map(Address::get_key);
        self.send_vote_for_step_to(Some(step), A::GROUP, keys, None)
    }

    /// Returns the number of the running step, or else of the next one. It is `None` unless the
    /// running actor is a step actor with step numbers, which format version 1 did not store.
    pub fn get_step(&self) -> Option<u64> {
        self.turn.get_step()
    }

    /// Makes `step` the running step actor's next step, so that it can join a model that is already
    /// running. Its next vote is then for `step`. A step that has passed fails the turn.
    pub fn skip_to_step(&mut self, step: u64) {
        self.turn.skip_to_step(step);
    }

    /// Delays the running step actor's votes for `A` by `delay` steps, from 1 to [`MAX_VOTE_DELAY`]:
    /// its vote in step `n` is for step `n + delay`, and its vote before the first step is for each
    /// of the first `delay` steps. Call it before that vote, or the turn fails.
    ///
    /// [`MAX_VOTE_DELAY`]: crate::MAX_VOTE_DELAY
    pub fn set_vote_delay<A: StepActor>(&mut self, delay: u64) {
        self.set_vote_delay_to(A::GROUP, delay);
    }

    /// Like [`Context::set_vote_delay`], for the actors of `group`.
    pub fn set_vote_delay_to(&mut self, group: GroupId, delay: u64) {
        self.turn.set_vote_delay(group, delay);
    }

    /// Limits the running step actor to one step in each `period` of the wall clock: 100 ms gives
    /// 10 Hz. Steps that a stall has cost are not made up. Zero, the default, removes the limit.
    pub fn set_step_period(&mut self, period: Duration) {
        self.turn.set_step_period(period);
    }

    /// Replaces the actors whose votes make the running step actor's next steps. Each step discards
    /// the votes that other actors have sent for it. A voter outside `VOTER_GROUPS` fails the turn.
    pub fn set_voters(&mut self, voters: impl IntoIterator<Item = impl Into<ActorId>>) {
        self.turn.set_voters(voters.into_iter().map(Into::into));
    }

    /// Sends to an untyped address, such as the sender of a request. `message` must have the type
    /// that the recipient expects.
    #[inline]
    pub fn send_to(
        &mut self,
        recipient: ActorId,
        message: &(impl Payload + ?Sized),
    ) -> Result<(), SendError> {
        self.check_kind(recipient.group, false)
            .inspect_err(|error| self.turn.count_refusals(*error, 1))?;
        expect_encoded(message.encode_with(|payload| self.turn.send(recipient, payload)))
    }

    /// Like [`Context::multicast`], with an encoded message for the actors `keys` of `group`.
    #[inline]
    pub fn multicast_to(
        &mut self,
        group: GroupId,
        keys: impl IntoIterator<Item = u64>,
        message: &[u8],
    ) -> Result<(), Refusals> {
        self.collect_refusals(group, keys, false, |turn, keys, refusals| {
            let recipients = keys.into_iter().map(|key| ActorId { group, key });
            turn.multicast(recipients, message, |actor, error| refusals.push((actor, error)));
        })
    }

    /// Like [`Context::send_vote`], with an encoded or empty vote for the actors `keys` of `group`.
    #[inline]
    pub fn send_vote_to(
        &mut self,
        group: GroupId,
        keys: impl IntoIterator<Item = u64>,
        vote: Option<&[u8]>,
    ) -> Result<(), Refusals> {
        self.send_vote_for_step_to(None, group, keys, vote)
    }

    /// Like [`Context::send_vote_to`], for the recipients' step `step` unless that is `None`.
    #[inline]
    pub fn send_vote_for_step_to(
        &mut self,
        step: Option<u64>,
        group: GroupId,
        keys: impl IntoIterator<Item = u64>,
        vote: Option<&[u8]>,
    ) -> Result<(), Refusals> {
        self.collect_refusals(group, keys, true, |turn, keys, refusals| {
            turn.send_vote(group, keys, step, vote, |actor, error| refusals.push((actor, error)));
        })
    }

    /// Appends `output` to the durable inbox of the client `client_name`. Unlike a side effect in
    /// the handler, it happens exactly once.
    ///
    /// # Panics
    ///
    /// If `client_name` does not have 1 to 255 bytes.
    #[inline]
    pub fn emit<T: Payload + ?Sized>(
        &mut self,
        client_name: &str,
        output: &T,
    ) -> Result<(), SendError> {
        crate::schema::check_unregistered_type::<T>();
        if let Err(error) = crate::Client::check_name(client_name) {
            panic!("cannot emit: {error}");
        }
        self.send_to(ActorId::for_client(client_name), output)
    }

    /// Sets or replaces the durable timer `id`. It fires once, after `delay`, even if the actor
    /// moves to a machine with another clock.
    pub fn set_timer(&mut self, id: TimerId, delay: Duration) {
        self.set_relative_timer(id, delay, Pacing::None);
    }

    /// Sets or replaces the durable timer `id`. It fires once, at `due` or later.
    #[inline]
    pub fn set_timer_at(&mut self, id: TimerId, due: SystemTime) {
        self.turn.set_timer(id, to_wall_time(due));
    }

    /// Like [`Context::set_timer`], but once due the timer also waits until each of the actor's
    /// recent recipients has room. The sends of its turn are then not refused for a backlog.
    pub fn set_paced_timer(&mut self, id: TimerId, delay: Duration) {
        self.set_relative_timer(id, delay, Pacing::AllRecipients);
    }

    /// Like [`Context::set_paced_timer`], with the time at which the timer is due.
    #[inline]
    pub fn set_paced_timer_at(&mut self, id: TimerId, due: SystemTime) {
        self.turn.set_paced_timer(id, to_wall_time(due), Pacing::AllRecipients);
    }

    /// Sets or replaces the durable timer `id`. It fires once, as soon as a send to `recipient`
    /// would not be refused for lack of room.
    pub fn wake_when_room(&mut self, id: TimerId, recipient: impl Into<ActorId>) {
        self.set_relative_timer(id, Duration::ZERO, Pacing::Recipient(recipient.into()));
    }

    /// For bindings whose errors have types: the turn has failed, but not because of a refusal.
    #[doc(hidden)]
    pub fn clear_refusals(&mut self) {
        self.turn.clear_refusals();
    }

    /// Does nothing if the timer `id` is not set.
    #[inline]
    pub fn cancel_timer(&mut self, id: TimerId) {
        self.turn.cancel_timer(id);
    }

    fn set_relative_timer(&mut self, id: TimerId, delay: Duration, pacing: Pacing) {
        let now = crate::clock::get_wall_time();
        self.turn.set_relative_timer(id, now, to_microseconds(delay), pacing);
    }

    /// Calls `send`, unless `group` does not take this kind of message.
    #[inline]
    fn collect_refusals<K: IntoIterator<Item = u64>>(
        &mut self,
        group: GroupId,
        keys: K,
        is_vote: bool,
        send: impl FnOnce(&mut TurnContext, K, &mut Vec<(ActorId, SendError)>),
    ) -> Result<(), Refusals> {
        let mut refusals = Vec::new();
        match self.check_kind(group, is_vote) {
            Ok(()) => send(self.turn, keys, &mut refusals),
            Err(error) => {
                refusals.extend(keys.into_iter().map(|key| (ActorId { group, key }, error)));
                self.turn.count_refusals(error, refusals.len());
            }
        }
        if refusals.is_empty() { Ok(()) } else { Err(Refusals(refusals)) }
    }

    /// A recipient tells votes from other messages by the sender's group alone.
    #[inline]
    pub(crate) fn check_kind(
        &self,
        recipient_group: GroupId,
        is_vote: bool,
    ) -> Result<(), SendError> {
        match (self.voted_groups.contains(&recipient_group), is_vote) {
            (true, false) => Err(SendError::VoteExpected(recipient_group)),
            (false, true) => Err(SendError::NotAVoter(recipient_group)),
            _ => Ok(()),
        }
    }
}

impl From<seqmail_core::turn::Timer> for Timer {
    #[inline]
    fn from(timer: seqmail_core::turn::Timer) -> Self {
        Self { id: timer.id, due: SystemTime::UNIX_EPOCH + Duration::from_micros(timer.due) }
    }
}

/// `unwrap` puts this in the log and the suspension's error, so it does not list every recipient.
impl fmt::Debug for Refusals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Refusals({self})")
    }
}

impl fmt::Display for Refusals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} sends were refused", self.0.len())?;
        match self.0.first() {
            Some((actor, error)) => write!(formatter, ", the first to actor {actor}: {error}"),
            None => Ok(()),
        }
    }
}

/// Saturates at both ends.
#[inline]
pub(crate) fn to_wall_time(time: SystemTime) -> WallTime {
    to_microseconds(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

#[inline]
pub(crate) fn to_microseconds(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

#[inline(always)]
pub(crate) fn expect_encoded<T>(result: Result<T, CodecError>) -> T {
    result.unwrap_or_else(|error| panic!("{error}"))
}
