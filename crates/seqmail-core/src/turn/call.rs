//! A turn as its handler sees it.

use std::sync::atomic::{AtomicBool, Ordering};

use super::{Behavior, InputBuffers, Timer, TurnContext};
use crate::format::message::Message;
use crate::prefetch::prefetch_line;

/// The arguments of one turn's handler.
pub struct Call<'a> {
    pub behavior: &'a mut dyn Behavior,
    pub context: &'a mut TurnContext,
    pub input: Input<'a>,
    /// A batch handler sets this to fail only this turn.
    pub error: Option<String>,
}

/// What a turn handles.
pub enum Input<'a> {
    Messages(Messages<'a>),
    Timer(Timer),
    /// One vote from each voter, sorted by sender.
    Step(Messages<'a>),
}

/// The messages of a turn, in pair order. Those that are not taken stay in the mailbox.
#[derive(Clone)]
pub struct Messages<'a> {
    buffers: &'a InputBuffers,
    inputs: &'a [(u32, u32)],
    prefetch_addresses: &'a [usize],
    taken_count: usize,
    should_yield: &'a AtomicBool,
    /// Only a step actor's ordinary messages have it.
    pub(super) has_ended: Option<&'a AtomicBool>,
}

/// How far a copy of [`Messages`] has been read.
#[derive(Clone, Copy)]
pub struct MessageCursor {
    inputs: *const (u32, u32),
    taken_count: usize,
}

impl Call<'_> {
    /// Calls the behavior's own handler for the input.
    #[inline(always)]
    pub fn run(&mut self) -> Result<(), String> {
        match &mut self.input {
            Input::Messages(messages) => self.behavior.handle_messages(self.context, messages),
            Input::Timer(timer) => self.behavior.handle_timer(self.context, *timer),
            Input::Step(votes) => self.behavior.handle_step(self.context, votes),
        }
    }

    /// Returns the number of messages that the handler has consumed.
    #[inline(always)]
    pub(super) fn into_outcome(self) -> Result<usize, String> {
        self.error.map_or(Ok(()), Err)?;
        match self.input {
            Input::Messages(Messages { taken_count: 0, .. }) => {
                Err("the batch handler returned without taking a message".into())
            }
            Input::Messages(messages) => {
                self.context.start.find_message(&messages);
                Ok(messages.taken_count)
            }
            Input::Timer(_) => Ok(0),
            Input::Step(votes) => Ok(votes.inputs.len() + self.context.typed_votes.count),
        }
    }
}

impl<'a> Messages<'a> {
    #[inline(always)]
    pub(super) fn new(
        buffers: &'a InputBuffers,
        inputs: &'a [(u32, u32)],
        prefetch_addresses: &'a [usize],
        should_yield: &'a AtomicBool,
    ) -> Self {
        Self { buffers, inputs, prefetch_addresses, taken_count: 0, should_yield, has_ended: None }
    }

    /// Whether the handler has removed or started the actor, which leaves the rest to its next turn.
    #[inline(always)]
    pub fn has_ended(&self) -> bool {
        self.has_ended.is_some_and(|has_ended| has_ended.load(Ordering::Relaxed))
    }

    pub(super) fn iter_taken_payloads(&self) -> impl Iterator<Item = &'a [u8]> {
        self.inputs[..self.taken_count]
            .iter()
            .map(|input| self.buffers.read_message(*input).payload)
    }

    #[inline]
    pub fn get_cursor(&self) -> MessageCursor {
        MessageCursor { inputs: self.inputs.as_ptr(), taken_count: self.taken_count }
    }

    /// # Panics
    ///
    /// If `cursor` is of another turn's messages.
    #[inline]
    pub fn set_cursor(&mut self, cursor: MessageCursor) {
        assert!(cursor.inputs == self.inputs.as_ptr(), "two turns have exchanged their inputs");
        self.taken_count = cursor.taken_count;
    }
}

impl<'a> Iterator for Messages<'a> {
    type Item = Message<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Message<'a>> {
        let &input = self.inputs.get(self.taken_count)?;
        if self.taken_count > 0 && (self.should_yield.load(Ordering::Relaxed) || self.has_ended()) {
            return None;
        }
        if let Some(&address) = self.prefetch_addresses.get(self.taken_count) {
            prefetch_message(address);
        }
        self.taken_count += 1;
        Some(self.buffers.read_message(input))
    }

    /// The upper bound is exact for a step.
    fn size_hint(&self) -> (usize, Option<usize>) {
        (0, Some(self.inputs.len() - self.taken_count))
    }
}

/// Loads as much as a typical message fills. Its length is not known without a cache miss.
#[inline(always)]
pub(crate) fn prefetch_message(address: usize) {
    for distance in [0, 64, 128, 192, 208] {
        prefetch_line(std::ptr::without_provenance(address + distance));
    }
}
