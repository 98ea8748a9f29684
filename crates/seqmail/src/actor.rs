//! The actor trait, and its adapter to the core's type-erased turns.

use std::borrow::Borrow;
use std::cell::Cell;
use std::marker::PhantomData;

use seqmail_core::id::ActorId;
use seqmail_core::turn::{self, Behavior, Messages, Placement, SaveFormat, TurnContext};

use crate::{CodecError, Context, Payload, State, Timer};

/// An actor type. The value is the actor's durable state.
///
/// Each handler call is a turn. A turn that panics, or whose machine fails before it commits, has
/// no effect and runs again, so affect the outside world only through [`Context::emit`]. Handlers
/// may block and may be nondeterministic.
pub trait Actor: State + Send + Sized + 'static {
    /// Identifies the type in every address and on disk. Nonzero, unique in the application, and
    /// never changed.
    const GROUP: u16;

    const PLACEMENT: Placement = Placement::Hash;

    /// Whether every saved state is loaded again before it commits, so that a state that could not
    /// be recovered fails its turn instead. The first save of each activation always is. Turn it
    /// off for a large `serde` state that is known to round-trip.
    const SHOULD_VERIFY_EVERY_SAVE: bool = Self::HAS_FALLIBLE_ROUND_TRIP;

    type Message: Payload + ?Sized;

    /// Returns the state before the first message.
    fn create(key: u64) -> Self;

    fn handle(&mut self, context: &mut Context, sender: ActorId, message: &Self::Message);

    /// Handles the waiting messages in one turn. It must take at least one from `batch`; those
    /// that it does not take come again in the next turn.
    #[inline]
    fn handle_batch(&mut self, context: &mut Context, batch: &mut Batch<'_, Self::Message>) {
        for (sender, message) in batch {
            self.handle(context, sender, message.borrow());
        }
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        let _ = (context, timer);
    }
}

/// The senders and messages of one turn, in send order for each sender.
///
/// The batch ends early when the turn has run for a few milliseconds, so that its work commits. A
/// message that does not decode ends it too, and fails the turn.
pub struct Batch<'a, M: ?Sized> {
    messages: Messages<'a>,
    error: Option<String>,
    message_type: PhantomData<fn(&M)>,
}

impl<'a, M: Payload + ?Sized> Iterator for Batch<'a, M> {
    type Item = (ActorId, M::Decoded<'a>);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.error.is_some() {
            return None;
        }
        let message = self.messages.next()?;
        match M::decode(message.payload) {
            Ok(decoded) => Some((message.actor, decoded)),
            Err(error) => {
                self.error = Some(describe_bad_message(message.actor, &error));
                None
            }
        }
    }
}

/// Builds the actor `key` from its saved state, or a new one if it has none.
pub(crate) fn load_behavior<A: Actor>(
    key: u64,
    saved_state: Option<&[u8]>,
) -> Result<Box<dyn Behavior>, String> {
    let actor = match saved_state {
        Some(bytes) => A::load(bytes).map_err(|error| format!("invalid saved state: {error}"))?,
        None => A::create(key),
    };
    Ok(Box::new(Activation { actor, has_saved: Cell::new(false) }))
}

struct Activation<A> {
    actor: A,
    has_saved: Cell<bool>,
}

impl<A: Actor> Behavior for Activation<A> {
    fn handle_messages(
        &mut self,
        turn: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        // A copy of the cursor instead of a reference to it leaves `Batch` with one lifetime.
        let mut batch =
            Batch { messages: messages.clone(), error: None, message_type: PhantomData };
        self.actor.handle_batch(&mut Context { turn }, &mut batch);
        *messages = batch.messages;
        batch.error.map_or(Ok(()), Err)
    }

    fn handle_timer(&mut self, turn: &mut TurnContext, timer: turn::Timer) -> Result<(), String> {
        self.actor.handle_timer(&mut Context { turn }, timer.into());
        Ok(())
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        self.actor.save(buffer).map_err(|error| format!("the state was not saved: {error}"))?;
        if !self.has_saved.replace(true) || A::SHOULD_VERIFY_EVERY_SAVE {
            A::load(buffer).map_err(|error| {
                format!("the state was not saved, because it would not load again: {error}")
            })?;
        }
        Ok(SaveFormat::Whole)
    }
}

#[cold]
fn describe_bad_message(sender: ActorId, error: &CodecError) -> String {
    format!("invalid message from {sender}: {error}")
}
