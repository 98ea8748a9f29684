//! Actor types that are defined at run time. Their messages and states are bytes.

use std::any::Any;
use std::sync::Arc;

use seqmail_core::id::GroupId;
use seqmail_core::turn::{
    self, BatchHandler, Behavior, Call, Input, Messages, SaveFormat, TurnContext,
};

use crate::turn::{ActorHolder, run_turns};
use crate::{Batch, CodecError, Context, ReplayChecks, Timer, Turn, Votes};

/// A [`Turn`] whose actor can be downcast to the type that its loader builds.
pub type DynamicTurn<'a, I> = Turn<'a, dyn DynamicActor, I>;

/// Builds the actors of one type. Add it with [`App::register_dynamic`](crate::App::register_dynamic).
pub trait ActorLoader: Send + Sync {
    /// Returns the actor `key` with `saved_state`, or a new one if it has none.
    fn load_actor(
        &self,
        key: u64,
        saved_state: Option<&[u8]>,
    ) -> Result<Box<dyn DynamicActor>, String>;

    /// See [`App::render_state`](crate::App::render_state).
    fn render_state(&self, key: u64, saved_state: &[u8]) -> Result<serde_json::Value, CodecError>;

    /// Returns the number of completed steps, if `saved_state` has it. In the data of a release
    /// without step numbers, an actor whose pairs' counts differ from it has an unknown step.
    fn read_step_count(&self, _saved_state: &[u8]) -> Option<u64> {
        None
    }

    /// See [`Actor::MAX_BATCH_TURNS`](crate::Actor::MAX_BATCH_TURNS).
    fn get_max_batch_turns(&self) -> Option<usize> {
        None
    }

    /// See [`Actor::handle_message_turns`](crate::Actor::handle_message_turns). An error acts like a panic.
    fn handle_message_turns<'a>(
        &self,
        turns: &mut [DynamicTurn<'a, Batch<'a, [u8]>>],
    ) -> Result<(), String> {
        turns
            .iter_mut()
            .try_for_each(|turn| turn.actor.handle_batch(&mut turn.context, &mut turn.input))
    }

    /// See [`Actor::handle_timer_turns`](crate::Actor::handle_timer_turns). An error acts like a panic.
    fn handle_timer_turns<'a>(&self, turns: &mut [DynamicTurn<'a, Timer>]) -> Result<(), String> {
        turns.iter_mut().try_for_each(|turn| turn.actor.handle_timer(&mut turn.context, turn.input))
    }

    /// See [`StepActor::handle_step_turns`](crate::StepActor::handle_step_turns). An error acts like a panic.
    fn handle_step_turns<'a>(
        &self,
        turns: &mut [DynamicTurn<'a, Votes<'a, [u8]>>],
    ) -> Result<(), String> {
        turns
            .iter_mut()
            .try_for_each(|turn| turn.actor.handle_step(&mut turn.context, &mut turn.input))
    }
}

/// One live actor, with the handlers of [`Actor`](crate::Actor) and [`StepActor`](crate::StepActor).
/// An error fails the turn and drops this value.
pub trait DynamicActor: Any + Send {
    fn handle_batch(
        &mut self,
        context: &mut Context,
        batch: &mut Batch<'_, [u8]>,
    ) -> Result<(), String>;

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) -> Result<(), String>;

    fn handle_step(
        &mut self,
        context: &mut Context,
        votes: &mut Votes<'_, [u8]>,
    ) -> Result<(), String>;

    /// Writes the state, or its changes since the previous call or the load, to the empty `output`.
    fn save_state(&mut self, output: &mut Vec<u8>) -> Result<SaveFormat, String>;
}

/// What the application knows about a type beyond its loader.
pub(crate) struct DynamicRole {
    /// The groups of step actors for which this type's messages are votes.
    pub voted_groups: Box<[GroupId]>,
    pub replay_checks: Option<ReplayChecks>,
}

pub(crate) fn load_dynamic_behavior(
    loader: &dyn ActorLoader,
    role: Arc<DynamicRole>,
    key: u64,
    saved_state: Option<&[u8]>,
) -> Result<Box<dyn Behavior>, String> {
    Ok(Box::new(Activation { actor: loader.load_actor(key, saved_state)?, role }))
}

pub(crate) fn build_batch_handler(loader: Arc<dyn ActorLoader>) -> Option<BatchHandler> {
    let max_length = loader.get_max_batch_turns()?;
    let handle = move |calls: &mut [Call<'_>]| {
        let outcomes = match calls[0].input {
            Input::Messages(_) => {
                run_turns::<Activation, _>(calls, |turns| loader.handle_message_turns(turns))
            }
            Input::Timer(_) => {
                run_turns::<Activation, _>(calls, |turns| loader.handle_timer_turns(turns))
            }
            Input::Step(_) => {
                run_turns::<Activation, _>(calls, |turns| loader.handle_step_turns(turns))
            }
        };
        outcomes.map(|outcomes| outcomes.apply(calls))
    };
    Some(BatchHandler { max_length, handle: Box::new(handle) })
}

struct Activation {
    actor: Box<dyn DynamicActor>,
    role: Arc<DynamicRole>,
}

impl ActorHolder for Activation {
    type Actor = dyn DynamicActor;

    fn split<'a>(&'a mut self, turn: &'a mut TurnContext) -> (&'a mut Self::Actor, Context<'a>) {
        (&mut *self.actor, Context { turn, voted_groups: &self.role.voted_groups })
    }
}

impl Behavior for Activation {
    fn handle_messages(
        &mut self,
        turn: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        let (actor, mut context) = self.split(turn);
        Batch::lend(messages, |batch| actor.handle_batch(&mut context, batch))?
    }

    fn handle_timer(&mut self, turn: &mut TurnContext, timer: turn::Timer) -> Result<(), String> {
        let (actor, mut context) = self.split(turn);
        actor.handle_timer(&mut context, timer.into())
    }

    fn handle_step(
        &mut self,
        turn: &mut TurnContext,
        votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        let (actor, mut context) = self.split(turn);
        actor.handle_step(&mut context, &mut Votes::new(votes.clone()))
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        ReplayChecks::run_save(self.role.replay_checks.as_ref(), || self.actor.save_state(buffer))
    }
}
