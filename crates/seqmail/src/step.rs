//! Step actors: one turn for each step, with one vote from every voter.

use std::marker::PhantomData;

use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::turn::{Call, Input, MessageCursor, Messages, TurnContext, Vote};

use crate::actor::Activation;
use crate::turn::{Outcomes, TurnInput, run_turns};
use crate::{Actor, CodecError, Context, Payload, StepTurn};

/// An actor that runs in lock-step with its voters. Register it with
/// [`App::register_step_actor`](crate::App::register_step_actor).
///
/// Step `n` runs once each actor named in [`Context::set_voters`] has sent its vote for step `n`.
/// Its input therefore does not depend on placement, timing or faults.
pub trait StepActor: Actor {
    type Vote: Payload + ?Sized;

    /// The `GROUP` of each actor type that may vote. Those types can send it nothing but votes.
    /// Messages from clients and from other types go to [`Actor::handle`].
    const VOTER_GROUPS: &'static [GroupId] = &[Self::GROUP];

    /// Runs one step. The step waits until its sends have room, so they are not refused for a
    /// backlog. It consumes all of `votes`, whether it reads them or not.
    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, Self::Vote>);

    /// Like [`Actor::handle_message_turns`], for one step of each actor. Their step numbers may differ.
    fn handle_step_turns(turns: &mut [StepTurn<'_, Self>]) {
        for turn in turns {
            turn.actor.handle_step(&mut turn.context, &mut turn.input);
        }
    }
}

/// One step's voters and their votes, sorted by voter. `None` is an empty vote.
///
/// A vote that does not decode ends the iteration and fails the turn.
pub struct Votes<'a, V: ?Sized> {
    messages: Messages<'a>,
    error: Option<String>,
    vote_type: PhantomData<fn(&V)>,
}

impl<'a, V: Payload + ?Sized> Iterator for Votes<'a, V> {
    type Item = (ActorId, Option<V::Decoded<'a>>);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.error.is_some() {
            return None;
        }
        let message = self.messages.next()?;
        let vote =
            Vote::decode(message.payload).map_err(|error| CodecError::new(error.to_string()));
        match vote.and_then(|vote| vote.value.map(V::decode).transpose()) {
            Ok(vote) => Some((message.actor, vote)),
            Err(error) => {
                self.error = Some(describe_bad_vote(message.actor, &error));
                None
            }
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.messages.size_hint()
    }
}

impl<'a, V: ?Sized> Votes<'a, V> {
    #[inline]
    pub(crate) fn new(messages: Messages<'a>) -> Self {
        Self { messages, error: None, vote_type: PhantomData }
    }
}

impl<'a, V: ?Sized> TurnInput<'a> for Votes<'a, V> {
    #[inline]
    fn from_input(input: &Input<'a>) -> Option<Self> {
        if let Input::Step(votes) = input { Some(Self::new(votes.clone())) } else { None }
    }

    #[inline]
    fn into_cursor(self) -> Result<Option<MessageCursor>, String> {
        self.error.map_or(Ok(None), Err)
    }
}

type StepFunction<A> = fn(&mut A, &mut TurnContext, &[GroupId], Messages<'_>) -> Result<(), String>;

/// The handlers of a [`StepActor`], for code that knows it only as an [`Actor`].
pub(crate) struct StepFunctions<A> {
    pub run_step: StepFunction<A>,
    pub run_step_turns: fn(&mut [Call<'_>]) -> Result<Outcomes, String>,
}

impl<A: StepActor> StepFunctions<A> {
    pub fn new() -> Self {
        Self { run_step, run_step_turns: run_step_turns::<A> }
    }
}

fn run_step_turns<A: StepActor>(calls: &mut [Call<'_>]) -> Result<Outcomes, String> {
    run_turns::<Activation<A>, _>(calls, |turns| {
        A::handle_step_turns(turns);
        Ok(())
    })
}

fn run_step<A: StepActor>(
    actor: &mut A,
    turn: &mut TurnContext,
    voted_groups: &[GroupId],
    messages: Messages<'_>,
) -> Result<(), String> {
    let mut votes = Votes::new(messages);
    actor.handle_step(&mut Context { turn, voted_groups }, &mut votes);
    votes.error.map_or(Ok(()), Err)
}

#[cold]
fn describe_bad_vote(voter: ActorId, error: &CodecError) -> String {
    format!("invalid vote from {voter}: {error}")
}
