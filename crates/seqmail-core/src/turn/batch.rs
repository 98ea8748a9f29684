//! The turns that a thread runs together: one, or those of a shard that share a batch handler.

use std::num::NonZeroU64;
use std::sync::atomic::AtomicBool;

use super::input_buffers::InputBuffers;
use super::{Application, BatchHandler, Turn, TurnKind, catch_panic};
use crate::id::ActorId;

/// Ends the error of a batch handler that has not failed, but needs smaller batches.
pub const SPLIT_REQUEST: &str = "the batch is split";
/// Only the first turn of a batch keeps larger buffers between two series of turns.
const MAX_IDLE_BUFFER_BYTES: usize = 256 << 10;

/// A reusable slot for turns of one shard and group. Keep one for each thread, so that its buffers
/// stay warm.
#[derive(Default)]
pub struct TurnBatch {
    /// Those from `length` onward are unused.
    turns: Vec<Turn>,
    length: usize,
    buffers: InputBuffers,
}

impl TurnBatch {
    #[inline]
    pub fn get_length(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get_first_actor(&self) -> ActorId {
        self.turns[0].get_actor()
    }

    /// Whether the first turn only saves its actor, and calls no handler.
    pub fn is_first_turn_save_only(&self) -> bool {
        self.turns[0].get_kind().is_none()
    }

    pub fn iter_actors(&self) -> impl Iterator<Item = ActorId> {
        self.turns[..self.length].iter().map(Turn::get_actor)
    }

    /// Returns a number for what the only turn handles: a timer's id, a step, or the sender of its
    /// only message. The same input has the same source on every node.
    #[inline]
    pub fn get_source(&self) -> Option<NonZeroU64> {
        match &self.turns[..self.length] {
            [turn] => turn.get_source(&self.buffers),
            _ => None,
        }
    }

    /// Calls the handlers. Once `should_yield` is set, each turn ends after its current message.
    #[inline]
    pub fn run(&mut self, application: &Application, should_yield: &AtomicBool) {
        let turn = &mut self.turns[0];
        if !turn.is_batched {
            return turn.run(application, &self.buffers, should_yield);
        }
        turn.watch.iter().for_each(|watch| watch.mark_started());
        let handler = application.groups[&turn.get_actor().group].batch_handler.as_ref();
        self.run_batched(application, handler.expect("the group is batched"), should_yield);
    }

    /// Discards the effects of each turn whose item of `results` is an error. A turn keeps an error
    /// of its own.
    pub fn apply_results(&mut self, results: &mut impl Iterator<Item = Result<(), String>>) {
        for (turn, result) in self.get_turns().iter_mut().zip(results) {
            turn.error = turn.error.take().or(result.err());
        }
    }

    /// Returns the last actor whose turn has failed, with the error, unless the turn will wait for room.
    pub fn find_failure(&self) -> Option<(ActorId, &str)> {
        let turns = &self.turns[..self.length];
        let is_refused = |turn: &Turn| !turn.context.backlogged_recipients.is_empty();
        let has_refusal = turns.iter().any(is_refused);
        let mut turns = turns.iter().rev();
        let turn = turns.find(|turn| {
            turn.error.as_ref().is_some_and(|error| !error.ends_with(SPLIT_REQUEST))
                && !if turn.failed_batch_length > 1 { has_refusal } else { is_refused(turn) }
        })?;
        Some((turn.get_actor(), turn.error.as_deref()?))
    }

    /// Drops the received buffers that earlier turns have read. Call it after a series of batches.
    pub fn release_buffers(&mut self) {
        self.buffers.clear();
        for turn in self.turns.iter_mut().skip(1) {
            if turn.state.capacity() + turn.context.messages.capacity() > MAX_IDLE_BUFFER_BYTES {
                *turn = Turn::default();
            }
        }
    }

    #[inline]
    pub(crate) fn get_turns(&mut self) -> &mut [Turn] {
        &mut self.turns[..self.length]
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        self.length = 0;
    }

    /// Returns a turn that the caller must fill.
    #[inline]
    pub(crate) fn add_turn(&mut self) -> (&mut Turn, &mut InputBuffers) {
        if self.length == self.turns.len() {
            self.turns.push(Turn::default());
        }
        self.length += 1;
        (&mut self.turns[self.length - 1], &mut self.buffers)
    }

    fn run_batched(
        &mut self,
        application: &Application,
        handler: &BatchHandler,
        should_yield: &AtomicBool,
    ) {
        let (turns, buffers) = (&mut self.turns[..self.length], &self.buffers);
        let mut kind_counts = [0; TurnKind::ALL.len()];
        for turn in turns.iter_mut() {
            turn.run_stage(|turn| turn.load_behavior(application));
            turn.get_kind().inspect(|kind| kind_counts[*kind as usize] += 1);
        }
        for (kind, count) in TurnKind::ALL.into_iter().zip(kind_counts).filter(|item| item.1 > 0) {
            let is_member =
                |turn: &&mut Turn| turn.error.is_none() && turn.get_kind() == Some(kind);
            let members = turns.iter_mut().filter(is_member);
            let mut calls = Vec::with_capacity(count);
            calls.extend(members.filter_map(|turn| turn.build_call(buffers, should_yield)));
            if calls.is_empty() {
                continue;
            }
            let (result, call_count) = (catch_panic(|| (handler.handle)(&mut calls)), calls.len());
            let outcomes: Vec<_> = calls.into_iter().map(|call| call.into_outcome()).collect();
            for (turn, outcome) in turns.iter_mut().filter(is_member).zip(outcomes) {
                turn.failed_batch_length = if result == Ok(Ok(())) { 0 } else { call_count };
                let result =
                    result.clone().unwrap_or_else(|panic| Err(turn.describe_panic(&panic)));
                match result.and(outcome) {
                    Ok(handled_count) => turn.handled_count = handled_count,
                    Err(error) => turn.error = Some(error),
                }
            }
        }
        for turn in turns {
            turn.run_stage(|turn| turn.save_effects(application));
            turn.drop_failed_behavior();
        }
    }
}
