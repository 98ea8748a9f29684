//! The arguments of a batch handler, which runs the turns of several actors in one call.

use std::any::Any;

use seqmail_core::turn::{Behavior, Call, Input, MessageCursor, TurnContext};

use crate::{Actor, Batch, Context, StepActor, Timer, Votes};

/// One actor's part of a batch. Its effects commit or roll back like those of any other turn.
///
/// Which actors share a batch depends on placement and timing, so the result of a turn must not
/// depend on the others.
pub struct Turn<'a, A: ?Sized, I> {
    /// The actor's state.
    pub actor: &'a mut A,
    /// Takes this actor's sends and timer changes.
    pub context: Context<'a>,
    /// The messages, the timer or the votes.
    pub input: I,
    /// The handler may reorder the turns.
    call_index: usize,
    error: Option<String>,
}

/// A turn that must take at least one message.
pub type MessageTurn<'a, A> = Turn<'a, A, Batch<'a, <A as Actor>::Message>>;
/// The turn of a timer that is due.
pub type TimerTurn<'a, A> = Turn<'a, A, Timer>;
/// One step of a step actor.
pub type StepTurn<'a, A> = Turn<'a, A, Votes<'a, <A as StepActor>::Vote>>;

impl<A: ?Sized, I> Turn<'_, A, I> {
    /// Rolls back this turn alone, as a panic in a per-actor handler would.
    pub fn fail(&mut self, error: impl Into<String>) {
        self.error = Some(error.into());
    }
}

/// The typed form of one kind of [`Input`].
pub(crate) trait TurnInput<'a>: Sized {
    fn from_input(input: &Input<'a>) -> Option<Self>;

    /// Returns how far the handler has read, if that decides what the turn consumes.
    fn into_cursor(self) -> Result<Option<MessageCursor>, String>;
}

impl TurnInput<'_> for Timer {
    fn from_input(input: &Input<'_>) -> Option<Self> {
        if let Input::Timer(timer) = input { Some((*timer).into()) } else { None }
    }

    fn into_cursor(self) -> Result<Option<MessageCursor>, String> {
        Ok(None)
    }
}

/// A [`Behavior`] that wraps an application's actor.
pub(crate) trait ActorHolder: Behavior {
    type Actor: ?Sized;

    fn split<'a>(&'a mut self, turn: &'a mut TurnContext) -> (&'a mut Self::Actor, Context<'a>);
}

/// What a batch handler has done with the input of each call.
#[must_use]
pub(crate) struct Outcomes(Vec<(usize, Result<MessageCursor, String>)>);

/// Runs `handle` on the typed form of `calls`, whose behaviors are all of type `H`.
#[inline]
pub(crate) fn run_turns<'a, H: ActorHolder, I: TurnInput<'a>>(
    calls: &'a mut [Call<'_>],
    handle: impl FnOnce(&mut [Turn<'a, H::Actor, I>]) -> Result<(), String>,
) -> Result<Outcomes, String> {
    let turns = calls.iter_mut().enumerate().map(|(call_index, call)| {
        let holder = (call.behavior as &mut dyn Any).downcast_mut::<H>();
        let (actor, context) = holder.expect("a batch has one group").split(call.context);
        let input = I::from_input(&call.input).expect("a batch has one kind of input");
        Turn { actor, context, input, call_index, error: None }
    });
    let mut turns: Vec<_> = turns.collect();
    handle(&mut turns)?;
    let outcomes = turns.into_iter().filter_map(|Turn { input, call_index, error, .. }| {
        Some((call_index, error.map_or_else(|| input.into_cursor(), Err).transpose()?))
    });
    Ok(Outcomes(outcomes.collect()))
}

impl Outcomes {
    pub fn apply(self, calls: &mut [Call<'_>]) {
        for (index, outcome) in self.0 {
            match (outcome, &mut calls[index].input) {
                (Ok(cursor), Input::Messages(messages)) => messages.set_cursor(cursor),
                (outcome, _) => calls[index].error = outcome.err(),
            }
        }
    }
}
