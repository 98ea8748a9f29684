//! One handler call, as a value that runs without access to the node.
//!
//! The node fills a [`TurnBatch`], the driver runs it on any thread, and the node records its effects.
//! A turn that fails has no effects.

mod admission;
mod application;
mod batch;
mod batch_watch;
mod call;
mod context;
mod edge_history;
mod input_buffers;
mod repeated_start;
mod request_rules;
mod rewiring;
mod send_sources;
mod typed_votes;
mod unwinding;
mod vote;
mod vote_history;
mod vote_numbering;

use std::num::NonZeroU64;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;

pub(crate) use admission::{Admission, Backlogs, GroupRule};
pub use application::{Application, BatchHandler, Behavior, Group, Placement, SaveFormat};
pub use batch::{SPLIT_REQUEST, TurnBatch};
pub(crate) use batch_watch::BatchWatch;
pub(crate) use call::prefetch_message;
pub use call::{Call, Input, MessageCursor, Messages};
pub use context::{Timer, TimerId, TurnContext};
pub use edge_history::EdgeHistory;
pub use repeated_start::{append_start_digest, split_start_digest};
pub(crate) use request_rules::RequestRules;
pub use rewiring::WiringChange;
pub(crate) use rewiring::{
    ChangeRequest, Envelope, EnvelopeExtension, Notice, NoticeKind, VoteLeads,
};
pub use send_sources::{SendSource, SendSources};
pub use vote::{MAX_STEP, MAX_VOTE_DELAY, Vote};
pub(crate) use vote::{MAX_VOTE_HEADER_BYTES, VoteStep};
pub use vote_history::{InitialVotes, StepOrigin, VoteHistory, VoteSource, VoteSummary};
pub(crate) use vote_numbering::VoterKind;
pub use vote_numbering::{StepProgress, VoteLead};

pub(crate) use self::input_buffers::InputBuffers;
use crate::config::MAX_STATE_BYTES;
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::id::{ActorId, Epoch, ShardId, Slot};
pub use crate::prefetch::{prefetch, prefetch_range};
pub use crate::types::{
    FormatChange, FormatKey, Pacing, Schema, SchemaKind, SchemaMember, SchemaNode, SendError,
    TypeFormats, VoterGroupMismatch, VoterGroups,
};

/// The source of a turn that saves its actor for new replicas. It runs no handler.
pub(crate) const RESAVE_SOURCE: NonZeroU64 = NonZeroU64::new(1 << 62).unwrap();

/// Orders saves, on any thread, against changes of replicas. The nodes of a process can share it,
/// since only the order of its values matters.
pub(crate) static REPLICA_GENERATION: AtomicU64 = AtomicU64::new(0);

/// One actor's input and, after the run, its effects.
#[derive(Default)]
pub(crate) struct Turn {
    pub owner: TurnOwner,
    /// `None` on activation and after a rollback: the turn then loads `saved_state`.
    pub behavior: Option<Box<dyn Behavior>>,
    pub saved_state: Option<Bytes>,
    pub timer: Option<Timer>,
    /// The inputs are one step's votes.
    pub is_step: bool,
    /// The only input repeats the message that has started the actor, so no handler gets it.
    pub is_repeated_start: bool,
    /// See [`RESAVE_SOURCE`].
    pub is_resave: bool,
    /// Shared with the context of a step actor. See `TurnContext::end_batch`.
    pub has_batch_ended: Option<Arc<AtomicBool>>,
    /// The actor's group has a batch handler.
    pub is_batched: bool,
    /// Present while a batched turn is in progress.
    pub watch: Option<Arc<BatchWatch>>,
    /// The messages, as (index in the batch's buffers, offset).
    pub inputs: Vec<(u32, u32)>,
    /// The handler loads one of these later messages with each that it takes.
    pub prefetch_addresses: Vec<usize>,
    /// Before the run: save even if the turn has no outputs. After it: `state` is filled.
    pub should_save: bool,
    pub context: TurnContext,
    pub handled_count: usize,
    /// Selects the message whose wait the metrics sample.
    pub sample_phase: u32,
    pub state: Vec<u8>,
    pub save_format: SaveFormat,
    /// [`REPLICA_GENERATION`] just before the save.
    pub save_generation: u64,
    /// Before the run: why the turn must fail. After it: why it has failed.
    pub error: Option<String>,
    /// If a batch handler has failed, the number of turns that share `error`. Otherwise 0.
    pub failed_batch_length: usize,
}

/// Names the actor's slot, and the run of the primary that has started the turn.
#[derive(Clone, Copy, Default)]
pub(crate) struct TurnOwner {
    pub shard: ShardId,
    pub primary_epoch: Epoch,
    pub slot: Slot,
}

/// One call of a batch handler gets turns of one kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TurnKind {
    Messages,
    Timer,
    Step,
}

impl TurnKind {
    pub const ALL: [Self; 3] = [Self::Messages, Self::Timer, Self::Step];
}

impl Turn {
    #[inline]
    pub fn get_actor(&self) -> ActorId {
        self.context.get_actor()
    }

    /// Forgets the actor's object and the outcome, since the turn will not be recorded.
    pub fn drop_actor(&mut self) {
        (self.behavior, self.saved_state, self.error, self.watch) = (None, None, None, None);
    }

    #[inline]
    pub fn is_abandoned(&self) -> bool {
        self.watch.as_ref().is_some_and(|watch| watch.is_abandoned())
    }

    /// Returns `None` for a turn that only saves its actor.
    #[inline]
    pub fn get_kind(&self) -> Option<TurnKind> {
        match self.timer {
            _ if self.context.rewiring.is_removed || self.is_repeated_start => None,
            Some(_) => Some(TurnKind::Timer),
            None if self.is_step => Some(TurnKind::Step),
            None => (!self.inputs.is_empty()).then_some(TurnKind::Messages),
        }
    }

    /// Returns the size of the sends of a turn that has run, if it started with room in the outbox.
    pub fn get_used_room_bytes(&self) -> usize {
        let TurnContext { messages, recipients, had_room, is_dry_run, .. } = &self.context;
        let is_recorded = self.error.is_none() && !is_dry_run;
        (messages.len() + recipients.len() * DELIVERY_OVERHEAD_BYTES)
            * usize::from(*had_room && is_recorded)
    }

    /// Returns the size of the state and the sends of a turn that has run.
    #[inline]
    pub fn get_output_bytes(&self) -> usize {
        if self.should_save { self.state.len() + self.context.messages.len() } else { 0 }
    }

    #[inline]
    fn get_source(&self, buffers: &InputBuffers) -> Option<NonZeroU64> {
        NonZeroU64::new(match (self.timer, &self.inputs[..]) {
            (Some(timer), _) => 2 + u64::from(timer.id),
            _ if self.is_step => 1,
            _ if self.is_resave => RESAVE_SOURCE.get(),
            (None, &[input]) => {
                let sender = buffers.read_message(input).actor;
                1 << 63 | (sender.key ^ u64::from(sender.group) << 47)
            }
            _ => 0,
        })
    }

    fn run(
        &mut self,
        application: &Application,
        buffers: &InputBuffers,
        should_yield: &AtomicBool,
    ) {
        self.run_stage(|turn| {
            turn.load_behavior(application)?;
            if let Some(mut call) = turn.build_call(buffers, should_yield) {
                call.run()?;
                turn.handled_count = call.into_outcome()?;
            }
            turn.save_effects(application)
        });
        self.drop_failed_behavior();
    }

    /// Runs `stage` unless the turn has failed.
    #[inline(always)]
    fn run_stage(&mut self, stage: impl FnOnce(&mut Self) -> Result<(), String>) {
        if self.error.is_none() {
            self.error = match catch_panic(|| stage(self)) {
                Ok(result) => result.err(),
                Err(panic) => Some(self.describe_panic(&panic)),
            };
        }
    }

    /// A panic has no type, so only one whose `message` names a refusal waits for room.
    #[cold]
    fn describe_panic(&mut self, message: &str) -> String {
        let error = format!("the handler panicked: {message}");
        if self.context.backlogged_recipients.is_empty() || SendError::is_backlog_named_in(message)
        {
            return error;
        }
        self.context.clear_refusals();
        error + " (after a refused send; to wait for room instead, unwrap the send's result)"
    }

    /// A half-updated actor's destructor must neither run under the node's lock nor unwind into it.
    #[inline(always)]
    fn drop_failed_behavior(&mut self) {
        if self.error.is_some() {
            drop(catch_unwind(AssertUnwindSafe(|| self.behavior = None)));
        }
    }

    #[inline(always)]
    fn load_behavior(&mut self, application: &Application) -> Result<(), String> {
        self.handled_count = self.is_repeated_start.into();
        if self.context.rewiring.is_removed {
            self.handled_count = self.inputs.len();
        } else if self.behavior.is_none() {
            let actor = self.get_actor();
            let group = (application.groups.get(&actor.group))
                .ok_or_else(|| format!("the application has no group {}", actor.group))?;
            self.behavior = Some((group.load)(actor.key, self.saved_state.take().as_deref())?);
        }
        Ok(())
    }

    /// Returns `None` for a turn that only saves its actor.
    #[inline(always)]
    fn build_call<'a>(
        &'a mut self,
        buffers: &'a InputBuffers,
        should_yield: &'a AtomicBool,
    ) -> Option<Call<'a>> {
        // A step is never cut short.
        static STEP_SHOULD_YIELD: AtomicBool = AtomicBool::new(false);
        let input = match self.get_kind()? {
            TurnKind::Timer => Input::Timer(self.timer?),
            TurnKind::Step => {
                let votes = &self.inputs[..self.inputs.len() - self.context.typed_votes.count];
                Input::Step(Messages::new(
                    buffers,
                    votes,
                    &self.prefetch_addresses,
                    &STEP_SHOULD_YIELD,
                ))
            }
            TurnKind::Messages => {
                let mut messages =
                    Messages::new(buffers, &self.inputs, &self.prefetch_addresses, should_yield);
                if self.context.numbering.voter_kind != VoterKind::Ordinary {
                    let has_ended = self.has_batch_ended.get_or_insert_default();
                    has_ended.store(false, Ordering::Relaxed);
                    self.context.has_batch_ended = Some(has_ended.clone());
                    messages.has_ended = Some(has_ended);
                }
                Input::Messages(messages)
            }
        };
        let behavior = self.behavior.as_deref_mut().expect("the actor is loaded");
        Some(Call { behavior, context: &mut self.context, input, error: None })
    }

    /// Checks the handler's outputs, and saves the state if the turn is to be recorded.
    #[inline(always)]
    fn save_effects(&mut self, application: &Application) -> Result<(), String> {
        let actor = self.get_actor();
        self.context.finish_rewiring(application)?;
        if let Some(voters) = &self.context.voters {
            let voter_groups = application.get_voter_groups(actor.group);
            if let Some(voter) = voters.iter().find(|voter| !voter_groups.contains(&voter.group)) {
                return Err(format!("voter {voter} is not in the voter groups {voter_groups:?}"));
            }
        }
        self.context.numbering.check_turn(&self.context.recipients)?;
        self.should_save |= self.context.has_outputs();
        self.save_generation = REPLICA_GENERATION.load(Ordering::Acquire);
        if self.context.rewiring.is_removing || self.context.rewiring.is_removed {
            self.state.clear();
            (self.behavior, self.saved_state, self.save_format) = (None, None, SaveFormat::Whole);
        } else if self.should_save {
            self.state.clear();
            let behavior = self.behavior.as_mut().expect("the actor is loaded");
            self.save_format = behavior.save_state(&mut self.state)?;
            if self.save_format == SaveFormat::Whole && self.state.len() > MAX_STATE_BYTES {
                let length = self.state.len();
                return Err(format!(
                    "the state has {length} bytes; the limit is {MAX_STATE_BYTES}"
                ));
            }
        }
        Ok(())
    }
}

/// Returns the message of a payload from `catch_unwind`.
pub fn get_panic_message(panic: &(dyn std::any::Any + Send)) -> &str {
    let message = (panic.downcast_ref::<String>().map(String::as_str))
        .or_else(|| panic.downcast_ref::<&str>().copied());
    message.unwrap_or("no message")
}

/// Returns the message of a panic as the error.
#[inline(always)]
fn catch_panic<T>(run: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(run)).map_err(|panic| get_panic_message(&*panic).to_owned())
}
