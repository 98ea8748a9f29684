//! One handler call, as a value that runs without access to the node.
//!
//! The node fills a [`Turn`], the driver runs it on any thread, and the node records its effects.
//! A turn that fails has no effects.

mod admission;
mod application;
mod context;
mod input_buffers;
mod unwinding;
mod vote;
mod vote_numbering;

use std::num::NonZeroU64;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;

pub use admission::SendError;
pub(crate) use admission::{Admission, Backlogs, GroupRule};
pub use application::{Application, Behavior, Group, Placement, SaveFormat};
pub use context::{Pacing, Timer, TimerId, TurnContext};
pub use vote::{MAX_STEP, Vote};
pub use vote_numbering::StepProgress;
pub(crate) use vote_numbering::VoterKind;

use self::input_buffers::InputBuffers;
use crate::config::MAX_STATE_BYTES;
use crate::format::message::Message;
use crate::id::{ActorId, Epoch, ShardId};
use crate::prefetch::prefetch_line;
pub use crate::prefetch::{prefetch, prefetch_range};

/// How many messages ahead of the handler their payloads are loaded.
pub(crate) const MESSAGE_PREFETCH_DISTANCE: usize = 10;

/// A reusable slot for one turn. Keep one for each thread, so that its buffers stay warm.
#[derive(Default)]
pub struct Turn {
    pub(crate) owner: TurnOwner,
    /// `None` on activation and after a rollback: the turn then loads `saved_state`.
    pub(crate) behavior: Option<Box<dyn Behavior>>,
    pub(crate) saved_state: Option<Bytes>,
    pub(crate) timer: Option<Timer>,
    /// The inputs are one step's votes.
    pub(crate) is_step: bool,
    pub(crate) buffers: InputBuffers,
    /// The messages, as (index in `buffers`, offset).
    pub(crate) inputs: Vec<(u32, u32)>,
    /// Before the run: save even if the turn has no outputs. After it: `state` is filled.
    pub(crate) should_save: bool,
    pub(crate) context: TurnContext,
    pub(crate) handled_count: usize,
    /// Selects the message whose wait the metrics sample.
    pub(crate) sample_phase: u32,
    pub(crate) state: Vec<u8>,
    pub(crate) save_format: SaveFormat,
    /// Before the run: why the turn must fail. After it: why it has failed.
    pub(crate) error: Option<String>,
}

/// Names the actor's cell, and the run of the primary that the cell belongs to.
#[derive(Clone, Copy, Default)]
pub(crate) struct TurnOwner {
    pub shard: ShardId,
    pub primary_epoch: Epoch,
    pub slot: u32,
}

/// The messages of a batch turn, in pair order. Those that are not taken stay in the mailbox.
#[derive(Clone)]
pub struct Messages<'a> {
    buffers: &'a [Bytes],
    inputs: &'a [(u32, u32)],
    taken_count: usize,
    should_yield: &'a AtomicBool,
}

impl<'a> Iterator for Messages<'a> {
    type Item = Message<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Message<'a>> {
        let &(buffer, offset) = self.inputs.get(self.taken_count)?;
        if self.taken_count > 0 && self.should_yield.load(Ordering::Relaxed) {
            return None;
        }
        if let Some(&(buffer, offset)) =
            self.inputs.get(self.taken_count + MESSAGE_PREFETCH_DISTANCE)
        {
            prefetch_message(&self.buffers[buffer as usize], offset);
        }
        self.taken_count += 1;
        Some(Message::read_validated(&self.buffers[buffer as usize], offset))
    }

    /// The upper bound is exact for a step.
    fn size_hint(&self) -> (usize, Option<usize>) {
        (0, Some(self.inputs.len() - self.taken_count))
    }
}

impl Turn {
    /// Returns the actor of the turn that was started last.
    #[inline]
    pub fn get_actor(&self) -> ActorId {
        self.context.get_actor()
    }

    /// Returns a number for what the turn handles: a timer's id, a step, or the sender of its only
    /// message. The same input has the same source on every node.
    #[inline]
    pub fn get_source(&self) -> Option<NonZeroU64> {
        NonZeroU64::new(match (self.timer, &self.inputs[..]) {
            (Some(timer), _) => 2 + u64::from(timer.id),
            _ if self.is_step => 1,
            (None, &[(buffer, offset)]) => {
                let buffer = &self.buffers.as_slice()[buffer as usize];
                let sender = Message::read_validated(buffer, offset).actor;
                1 << 63 | (sender.key ^ u64::from(sender.group) << 47)
            }
            _ => 0,
        })
    }

    /// Calls the handler. Once `should_yield` is set, a batch ends after its current message.
    pub fn run(&mut self, application: &Application, should_yield: &AtomicBool) {
        let result =
            catch_unwind(AssertUnwindSafe(|| self.call_handler(application, should_yield)));
        self.error = result.unwrap_or_else(|panic| Err(describe_panic(&*panic))).err();
    }

    /// Discards the effects of a turn that has run. It keeps an error of its own.
    pub fn fail(&mut self, error: String) {
        self.error.get_or_insert(error);
    }

    /// Drops the received buffers that earlier turns have read. Call it after a series of turns.
    pub fn release_buffers(&mut self) {
        self.buffers.clear();
    }

    fn call_handler(
        &mut self,
        application: &Application,
        should_yield: &AtomicBool,
    ) -> Result<(), String> {
        self.error.take().map_or(Ok(()), Err)?;
        let actor = self.context.get_actor();
        // Owned by this frame, so that a failure drops the half-updated actor inside the unwind guard.
        let mut behavior = match self.behavior.take() {
            Some(behavior) => behavior,
            None => {
                let group = (application.groups.get(&actor.group))
                    .ok_or_else(|| format!("the application has no group {}", actor.group))?;
                (group.load)(actor.key, self.saved_state.take().as_deref())?
            }
        };
        self.handled_count = 0;
        if let Some(timer) = self.timer {
            behavior.handle_timer(&mut self.context, timer)?;
        } else if self.is_step {
            // A step is never cut short.
            let (buffers, inputs, should_yield) =
                (self.buffers.as_slice(), &self.inputs, &AtomicBool::new(false));
            behavior.handle_step(
                &mut self.context,
                &mut Messages { buffers, inputs, taken_count: 0, should_yield },
            )?;
            self.handled_count = inputs.len();
        } else if !self.inputs.is_empty() {
            let (buffers, inputs) = (self.buffers.as_slice(), &self.inputs);
            let mut messages = Messages { buffers, inputs, taken_count: 0, should_yield };
            behavior.handle_messages(&mut self.context, &mut messages)?;
            if messages.taken_count == 0 {
                return Err("the batch handler returned without taking a message".into());
            }
            self.handled_count = messages.taken_count;
        }
        if let Some(voters) = &self.context.voters {
            let voter_groups =
                application.groups.get(&actor.group).map_or(&[][..], |group| &group.voter_groups);
            if let Some(voter) = voters.iter().find(|voter| !voter_groups.contains(&voter.group)) {
                return Err(format!("voter {voter} is not in the voter groups {voter_groups:?}"));
            }
        }
        self.context.numbering.check_turn(&self.context.recipients)?;
        self.should_save |= self.context.has_outputs();
        if self.should_save {
            self.state.clear();
            self.save_format = behavior.save_state(&mut self.state)?;
            if self.save_format == SaveFormat::Whole && self.state.len() > MAX_STATE_BYTES {
                let length = self.state.len();
                return Err(format!(
                    "the state has {length} bytes; the limit is {MAX_STATE_BYTES}"
                ));
            }
        }
        self.behavior = Some(behavior);
        Ok(())
    }
}

/// Loads as much as a typical message fills. Its length is not known without a cache miss.
#[inline(always)]
pub(crate) fn prefetch_message(buffer: &[u8], offset: u32) {
    for distance in [0, 64, 128, 192, 208] {
        prefetch_line(buffer.as_ptr().wrapping_add(offset as usize + distance));
    }
}

/// Returns the message of a payload from `catch_unwind`.
pub fn get_panic_message(panic: &(dyn std::any::Any + Send)) -> &str {
    let message = (panic.downcast_ref::<String>().map(String::as_str))
        .or_else(|| panic.downcast_ref::<&str>().copied());
    message.unwrap_or("no message")
}

fn describe_panic(panic: &(dyn std::any::Any + Send)) -> String {
    format!("the handler panicked: {}", get_panic_message(panic))
}
