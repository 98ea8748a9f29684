//! A handler's effects: sends and timers.

use std::fmt;
use std::time::{Duration, SystemTime};

use seqmail_core::id::ActorId;
use seqmail_core::time::WallTime;
use seqmail_core::turn::{SendError, TimerId, TurnContext};

use crate::{Actor, Address, CodecError, Payload};

/// Collects a turn's sends and timer changes. They commit together with the actor's state and the
/// receipts of its messages, or not at all.
///
/// Sends never block. A message that cannot be encoded panics, which fails the turn.
pub struct Context<'a> {
    pub(crate) turn: &'a mut TurnContext,
}

/// A timer that is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timer {
    pub id: TimerId,
    /// The time that it was set for. Add a period to it for a schedule that does not drift.
    pub due: SystemTime,
}

/// The recipients of a multicast that were refused. The others get the message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[must_use = "a refused message is never delivered"]
pub struct Refusals(pub Vec<(ActorId, SendError)>);

impl Context<'_> {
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
        let recipients = recipients.into_iter().map(ActorId::from);
        let mut refusals = Vec::new();
        expect_encoded(message.encode_with(|payload| {
            self.turn.multicast(recipients, payload, |actor, error| refusals.push((actor, error)));
        }));
        if refusals.is_empty() { Ok(()) } else { Err(Refusals(refusals)) }
    }

    /// Sends to an untyped address, such as the sender of a request. `message` must have the type
    /// that the recipient expects.
    #[inline]
    pub fn send_to(
        &mut self,
        recipient: ActorId,
        message: &(impl Payload + ?Sized),
    ) -> Result<(), SendError> {
        expect_encoded(message.encode_with(|payload| self.turn.send(recipient, payload)))
    }

    /// Appends `output` to the durable inbox of the client `client_name`. Unlike a side effect in
    /// the handler, it happens exactly once.
    #[inline]
    pub fn emit(
        &mut self,
        client_name: &str,
        output: &(impl Payload + ?Sized),
    ) -> Result<(), SendError> {
        self.send_to(ActorId::for_client(client_name), output)
    }

    /// Sets or replaces the durable timer `id`. It fires once, after at least `delay`.
    pub fn set_timer(&mut self, id: TimerId, delay: Duration) {
        let due = to_wall_time(SystemTime::now()).saturating_add(to_microseconds(delay));
        self.turn.set_timer(id, due);
    }

    /// Sets or replaces the durable timer `id`. It fires once, at `due` or later.
    #[inline]
    pub fn set_timer_at(&mut self, id: TimerId, due: SystemTime) {
        self.turn.set_timer(id, to_wall_time(due));
    }

    /// Does nothing if the timer `id` is not set.
    #[inline]
    pub fn cancel_timer(&mut self, id: TimerId) {
        self.turn.cancel_timer(id);
    }
}

impl From<seqmail_core::turn::Timer> for Timer {
    #[inline]
    fn from(timer: seqmail_core::turn::Timer) -> Self {
        Self { id: timer.id, due: SystemTime::UNIX_EPOCH + Duration::from_micros(timer.due) }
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
fn expect_encoded<T>(result: Result<T, CodecError>) -> T {
    result.unwrap_or_else(|error| panic!("{error}"))
}
