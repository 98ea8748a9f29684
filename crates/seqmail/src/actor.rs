//! The actor trait, and its adapter to the core's type-erased turns.

use std::any::Any;
use std::borrow::Borrow;
use std::marker::PhantomData;
use std::sync::Arc;

use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::turn::{
    self, Behavior, Call, Input, MessageCursor, Messages, Placement, SaveFormat, TurnContext,
};

use crate::recorder::RecorderEntry;
use crate::state::{ReplayChecks, StateSaver, load_state};
use crate::step::StepFunctions;
use crate::turn::{ActorHolder, TurnInput, run_turns};
use crate::{CodecError, Context, MessageTurn, Payload, State, Timer, TimerTurn};

/// An actor type. The value is the actor's durable state.
///
/// Each handler call is a turn. A turn that panics, or whose machine fails before it commits, has
/// no effect and runs again, so affect the outside world only through [`Context::emit`]. Handlers
/// may block and may be nondeterministic.
pub trait Actor: State + Send + Sized + 'static {
    /// Identifies the type in every address and on disk. Nonzero, unique in the application, and
    /// never changed.
    const GROUP: u16;

    /// The type's name in `status` and in addresses such as `Counter/7`. By default, its Rust name.
    const NAME: Option<&str> = None;

    const PLACEMENT: Placement = Placement::Hash;

    /// Whether every saved state is loaded again before it commits, so that a state that could not
    /// be recovered fails its turn instead. The first save of a new actor always is. The check
    /// copies large [`TrackedBuffer`](crate::TrackedBuffer)s only if the load reads their elements.
    const SHOULD_VERIFY_EVERY_SAVE: bool = true;

    /// The most turns that one call of a batch handler gets: [`Actor::handle_message_turns`],
    /// [`Actor::handle_timer_turns`] or [`StepActor::handle_step_turns`](crate::StepActor::handle_step_turns).
    /// With `None`, those are never called.
    const MAX_BATCH_TURNS: Option<usize> = None;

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

    /// Handles the waiting messages of several actors, if [`Actor::MAX_BATCH_TURNS`] is set. After
    /// a panic, the turns run again in halves until the failing actor is alone.
    fn handle_message_turns(turns: &mut [MessageTurn<'_, Self>]) {
        for turn in turns {
            turn.actor.handle_batch(&mut turn.context, &mut turn.input);
        }
    }

    /// Like [`Actor::handle_message_turns`], for one due timer of each actor.
    fn handle_timer_turns(turns: &mut [TimerTurn<'_, Self>]) {
        for turn in turns {
            turn.actor.handle_timer(&mut turn.context, turn.input);
        }
    }
}

/// The senders and messages of one turn, in send order for each sender.
///
/// The batch ends early when the turn has run for a few milliseconds, so that its work commits, and
/// after [`Context::remove_actor`] or [`Context::start_steps`]. A message that does not decode ends
/// it too, and fails the turn.
pub struct Batch<'a, M: ?Sized> {
    messages: Messages<'a>,
    error: Option<String>,
    message_type: PhantomData<fn(&M)>,
}

impl<'a, M: Payload + ?Sized> Iterator for Batch<'a, M> {
    type Item = (ActorId, M::Decoded<'a>);

    #[inline(always)]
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

impl<'a, M: ?Sized> Batch<'a, M> {
    /// For an interpreter that reads ahead: whether a handler has removed or started the actor.
    #[doc(hidden)]
    pub fn has_ended(&self) -> bool {
        self.messages.has_ended()
    }

    /// Runs `handle` on a batch of `messages`, and advances them past those that it took.
    #[inline(always)]
    pub(crate) fn lend<R>(
        messages: &mut Messages<'a>,
        handle: impl FnOnce(&mut Self) -> R,
    ) -> Result<R, String> {
        // A copy of the cursor instead of a reference to it leaves `Batch` with one lifetime.
        let mut batch = Self { messages: messages.clone(), error: None, message_type: PhantomData };
        let result = handle(&mut batch);
        *messages = batch.messages;
        batch.error.map_or(Ok(result), Err)
    }
}

impl<'a, M: ?Sized> TurnInput<'a> for Batch<'a, M> {
    #[inline]
    fn from_input(input: &Input<'a>) -> Option<Self> {
        let Input::Messages(messages) = input else { return None };
        Some(Self { messages: messages.clone(), error: None, message_type: PhantomData })
    }

    #[inline]
    fn into_cursor(self) -> Result<Option<MessageCursor>, String> {
        self.error.map_or(Ok(Some(self.messages.get_cursor())), Err)
    }
}

/// What the application knows about an actor type beyond its `Actor` implementation.
pub(crate) struct Role<A> {
    /// `None` unless the type is registered as a step actor.
    pub step_functions: Option<StepFunctions<A>>,
    /// The groups of step actors for which this type's messages are votes.
    pub voted_groups: Box<[GroupId]>,
    pub replay_checks: Option<ReplayChecks>,
    pub recorders: Box<[RecorderEntry]>,
}

impl<A: Actor> Role<A> {
    pub fn run_batch(&self, calls: &mut [Call<'_>]) -> Result<(), String> {
        let outcomes = match calls[0].input {
            Input::Messages(_) => run_turns::<Activation<A>, _>(calls, |turns| {
                A::handle_message_turns(turns);
                Ok(())
            }),
            Input::Timer(_) => run_turns::<Activation<A>, _>(calls, |turns| {
                A::handle_timer_turns(turns);
                Ok(())
            }),
            Input::Step(_) => (self.get_step_functions()?.run_step_turns)(calls),
        };
        outcomes?.apply(calls);
        if !self.recorders.is_empty() && matches!(calls[0].input, Input::Step(_)) {
            for call in calls.iter_mut().filter(|call| call.error.is_none()) {
                let activation = (call.behavior as &mut dyn Any).downcast_mut::<Activation<A>>();
                call.error =
                    activation.expect("a batch has one group").record_step(call.context).err();
            }
        }
        Ok(())
    }

    fn get_step_functions(&self) -> Result<&StepFunctions<A>, &'static str> {
        self.step_functions.as_ref().ok_or("the type is not registered as a step actor")
    }
}

/// Builds the actor `key` from its saved state, or a new one if it has none.
pub(crate) fn load_behavior<A: Actor>(
    role: Arc<Role<A>>,
    key: u64,
    saved_state: Option<&[u8]>,
) -> Result<Box<dyn Behavior>, String> {
    let (actor, saver) = match saved_state {
        Some(bytes) => {
            load_state(bytes).map_err(|error| format!("invalid saved state: {error}"))?
        }
        None => (A::create(key), StateSaver::default()),
    };
    Ok(Box::new(Activation { actor, saver, role }))
}

pub(crate) struct Activation<A> {
    actor: A,
    saver: StateSaver,
    role: Arc<Role<A>>,
}

impl<A: Actor> Activation<A> {
    #[inline]
    fn record_step(&self, turn: &mut TurnContext) -> Result<(), String> {
        let mut context = Context { turn, voted_groups: &self.role.voted_groups };
        self.role.recorders.iter().try_for_each(|it| it.record_actor(&self.actor, &mut context))
    }
}

impl<A: Actor> ActorHolder for Activation<A> {
    type Actor = A;

    #[inline(always)]
    fn split<'a>(&'a mut self, turn: &'a mut TurnContext) -> (&'a mut A, Context<'a>) {
        (&mut self.actor, Context { turn, voted_groups: &self.role.voted_groups })
    }
}

impl<A: Actor> Behavior for Activation<A> {
    fn handle_messages(
        &mut self,
        turn: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        let (actor, mut context) = self.split(turn);
        Batch::lend(messages, |batch| actor.handle_batch(&mut context, batch))
    }

    fn handle_timer(&mut self, turn: &mut TurnContext, timer: turn::Timer) -> Result<(), String> {
        let (actor, mut context) = self.split(turn);
        actor.handle_timer(&mut context, timer.into());
        Ok(())
    }

    fn handle_step(
        &mut self,
        turn: &mut TurnContext,
        votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        let run_step = self.role.get_step_functions()?.run_step;
        run_step(&mut self.actor, turn, &self.role.voted_groups, votes.clone())?;
        self.record_step(turn)
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        ReplayChecks::run_save(self.role.replay_checks.as_ref(), || {
            self.saver.save_state(&self.actor, A::SHOULD_VERIFY_EVERY_SAVE, buffer)
        })
    }
}

#[cold]
fn describe_bad_message(sender: ActorId, error: &CodecError) -> String {
    format!("invalid message from {sender}: {error}")
}
