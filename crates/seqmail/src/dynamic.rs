//! Actor types that are defined at run time. Their messages and states are bytes.

use std::sync::Arc;

use seqmail_core::id::GroupId;
use seqmail_core::turn::{self, Behavior, Messages, SaveFormat, TurnContext};

use crate::{Batch, CodecError, Context, Timer, Votes};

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
}

/// One live actor, with the handlers of [`Actor`](crate::Actor) and [`StepActor`](crate::StepActor).
/// An error fails the turn and drops this value.
pub trait DynamicActor: Send {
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

pub(crate) fn load_dynamic_behavior(
    loader: &dyn ActorLoader,
    voted_groups: Arc<[GroupId]>,
    key: u64,
    saved_state: Option<&[u8]>,
) -> Result<Box<dyn Behavior>, String> {
    Ok(Box::new(Activation { actor: loader.load_actor(key, saved_state)?, voted_groups }))
}

struct Activation {
    actor: Box<dyn DynamicActor>,
    voted_groups: Arc<[GroupId]>,
}

impl Behavior for Activation {
    fn handle_messages(
        &mut self,
        turn: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        let mut context = Context { turn, voted_groups: &self.voted_groups };
        Batch::lend(messages, |batch| self.actor.handle_batch(&mut context, batch))?
    }

    fn handle_timer(&mut self, turn: &mut TurnContext, timer: turn::Timer) -> Result<(), String> {
        let mut context = Context { turn, voted_groups: &self.voted_groups };
        self.actor.handle_timer(&mut context, timer.into())
    }

    fn handle_step(
        &mut self,
        turn: &mut TurnContext,
        votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        let mut context = Context { turn, voted_groups: &self.voted_groups };
        self.actor.handle_step(&mut context, &mut Votes::new(votes.clone()))
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        self.actor.save_state(buffer)
    }
}
