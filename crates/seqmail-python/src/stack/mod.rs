//! Runs the steps of many actors in one call of their class's `handle_steps`.
//!
//! A *stack* is the actors of one call. They are at the same step, and their attributes and votes have
//! equal shapes, so that every array is rectangular.

mod context;
mod declaration;
mod key_rows;
mod votes;

use std::any::Any;

use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use seqmail::{ActorId, DynamicTurn, Votes};
use smallvec::SmallVec;

pub use self::context::StackContext;
pub use self::declaration::{StackDeclaration, reset_row_checks};
pub use self::votes::StackedVotes;
use self::votes::VoteRows;
use crate::actor::{CHECKING_GLOBALS, DECODING, Failure, Loader, PythonActor, RECORDING};
use crate::errors::is_caused_by_refusal;
use crate::forked_child::call_in_parent;
use crate::globals::{begin_turns, check_globals};
use crate::interpreter::import_cached;
use crate::recorder::record_step;
use crate::state::ActorState;
use crate::streams::lend_streams;

/// The most turns that the node passes together.
pub const MAX_BATCH_TURNS: usize = 1024;
/// The state and the votes of a stack. A larger one saves calls, and loses as much in cache misses.
const MAX_STACK_BYTES: usize = 1 << 20;

type StepTurn<'a> = DynamicTurn<'a, Votes<'a, [u8]>>;

/// One actor's step.
struct Member<'t, 'a> {
    turn_index: usize,
    key: u64,
    state: &'t mut ActorState,
    context: &'t mut seqmail::Context<'a>,
}

/// What the members of a stack have in common, apart from the layouts of their attributes.
#[derive(PartialEq)]
struct Signature {
    step: u64,
    /// The padded number and bytes of the votes that are not empty, and then those of each voter group
    /// with its own format.
    vote_sizes: SmallVec<[(usize, usize); 3]>,
    /// The result of `describe_settings`.
    settings: Option<String>,
}

/// The members that may share a stack.
struct Partition<'t, 'a> {
    signature: Signature,
    member_bytes: usize,
    members: Vec<Member<'t, 'a>>,
}

/// An error rolls back all of `turns`, which the node then runs in halves.
pub fn run_steps(
    py: Python<'_>,
    loader: &Loader,
    turns: &mut [StepTurn<'_>],
) -> Result<(), String> {
    let stack = loader.get_type().stack.as_ref().expect("only a class with a stack has batches");
    stack.update_handler(py).map_err(|error| format!("cannot find handle_steps: {error}"))?;
    let mut failures = Vec::new();
    let votes = VoteRows::collect(turns.iter_mut().map(|turn| &mut turn.input));
    for mut partition in partition_turns(py, loader, stack, turns, &votes, &mut failures) {
        // The same stacks then recur, whatever the order in which their members get ready.
        partition.members.sort_unstable_by_key(|member| member.key);
        let (step, member_count) = (partition.signature.step, partition.members.len());
        let max_length = match stack.needs_single_rows() {
            true => 1,
            false => (MAX_STACK_BYTES / partition.member_bytes.max(1)).max(1),
        };
        let length = member_count.div_ceil(member_count.div_ceil(max_length));
        let recorded_count = stack.count_recorded_members(step, member_count);
        let (recorded, stacked) = partition.members.split_at_mut(recorded_count);
        for members in recorded.chunks_mut(1).chain(stacked.chunks_mut(length)) {
            let Err(failure) = run_stack(py, loader, stack, step, members, &votes) else {
                continue;
            };
            let [member] = members else {
                return Err(stack.report_failure(py, members.len(), failure.error));
            };
            if !is_caused_by_refusal(py, &failure.error).unwrap_or(false) {
                member.context.clear_refusals();
            }
            let description = loader.describe_failure(py, member.key, step, failure);
            failures.push((member.turn_index, description));
        }
    }
    failures.into_iter().for_each(|(index, description)| turns[index].fail(description));
    Ok(())
}

/// Adds the index and the error of each turn that cannot join a stack to `failures`.
fn partition_turns<'t, 'a>(
    py: Python<'_>,
    loader: &Loader,
    stack: &StackDeclaration,
    turns: &'t mut [StepTurn<'a>],
    votes: &VoteRows<'_>,
    failures: &mut Vec<(usize, String)>,
) -> Vec<Partition<'t, 'a>> {
    let mut partitions: Vec<Partition<'t, 'a>> = Vec::new();
    for (turn_index, turn) in turns.iter_mut().enumerate() {
        let actor = (turn.actor as &mut dyn Any).downcast_mut::<PythonActor>();
        let PythonActor { key, state, .. } = actor.expect("the loader has built the actor");
        let (key, context) = (*key, &mut turn.context);
        let step = context.get_step().unwrap_or(state.get_step_count());
        let prepared = state.prepare_rows(py, stack);
        let prepared = prepared.and_then(|count| Ok((count, describe_settings(py, state)?)));
        let (state_bytes, settings) = match prepared {
            Ok(prepared) => prepared,
            Err(error) => {
                let failure = Failure::new("stacking its state", error);
                failures.push((turn_index, loader.describe_failure(py, key, step, failure)));
                continue;
            }
        };
        let typed_sizes = loader.get_type().typed_vote_formats.iter().map(|(group, format)| {
            let values = context.get_encoded_votes(*group).filter_map(|(_, value)| value);
            let size =
                values.fold((0, 0), |(count, bytes), value| (count + 1, bytes + value.len()));
            stack.pad_vote_size(format, size)
        });
        let size = stack.pad_vote_size(&loader.get_type().vote_format, votes.get_size(turn_index));
        let vote_sizes = std::iter::once(size).chain(typed_sizes).collect();
        let signature = Signature { step, vote_sizes, settings };
        let partition = partitions.iter_mut().find(|partition| {
            partition.signature == signature && state.unify_layouts(py, partition.members[0].state)
        });
        let member = Member { turn_index, key, state, context };
        match partition {
            Some(partition) => partition.members.push(member),
            None => {
                let vote_bytes: usize = signature.vote_sizes.iter().map(|size| size.1).sum();
                let member_bytes = state_bytes + vote_bytes;
                partitions.push(Partition { signature, member_bytes, members: vec![member] });
            }
        }
    }
    partitions
}

/// Returns `None` unless the actor has saved library settings. Unlike `==`, the text tells 1 from 1.0.
#[inline]
fn describe_settings(py: Python<'_>, state: &ActorState) -> PyResult<Option<String>> {
    let Some(streams) = &state.streams else { return Ok(None) };
    let settings = streams.bind(py).getattr(intern!(py, "settings"))?;
    settings.is_truthy()?.then(|| Ok(settings.repr()?.to_string())).transpose()
}

/// Returns new streams with the settings of `state`, and those settings, if it has any.
fn copy_settings(
    py: Python<'_>,
    seed: u64,
    actor: ActorId,
    state: &ActorState,
) -> PyResult<[Option<Py<PyAny>>; 2]> {
    let (name, Some(own_streams)) = (intern!(py, "settings"), &state.streams) else {
        return Ok([None, None]);
    };
    let settings = own_streams.bind(py).getattr(name)?;
    if !settings.is_truthy()? {
        return Ok([None, None]);
    }
    let streams = import_cached!(py, "seqmail._streams", "Streams")?;
    let streams = streams.call1((seed, (actor.group, actor.key)))?;
    streams.setattr(name, settings)?;
    // A turn drops the settings that a later version of the script has too.
    lend_streams(py, seed, actor, &mut Some(streams.clone().unbind()), || Ok(()))?;
    let settings = streams.getattr(name)?.unbind();
    Ok([Some(streams.unbind()), Some(settings)])
}

fn run_stack(
    py: Python<'_>,
    loader: &Loader,
    stack: &StackDeclaration,
    step: u64,
    members: &mut [Member<'_, '_>],
    votes: &VoteRows<'_>,
) -> Result<(), Failure> {
    let actor_type = loader.get_type();
    members.iter().for_each(|member| member.state.prefetch_rows());
    let rows = members.iter().map(|member| member.turn_index).collect();
    let votes = (votes.build_stack(py, stack, &actor_type.vote_format, rows))
        .map_err(|error| Failure::new(DECODING, error))?;
    let actors: Vec<_> = members
        .iter()
        .map(|member| ActorId { group: actor_type.info.id, key: member.key })
        .collect();
    begin_turns(&actors)?;
    let result = call_handler(py, loader, stack, step, members, &votes);
    // Also after an exception, because the rollback does not undo a change of a global.
    check_globals(py, &actors).map_err(|error| Failure::new(CHECKING_GLOBALS, error))?;
    result.map_err(|error| Failure {
        input: votes.getattr("values").ok().map(|values| (values.unbind(),)),
        ..Failure::new("handle_steps", error)
    })?;
    members.iter_mut().try_for_each(|member| {
        record_step(py, actor_type, member.state, member.context)
            .map_err(|error| Failure::new(RECORDING, error))
    })
}

fn call_handler<'py>(
    py: Python<'py>,
    loader: &Loader,
    stack: &StackDeclaration,
    step: u64,
    members: &mut [Member<'_, '_>],
    votes: &Bound<'py, PyAny>,
) -> PyResult<()> {
    let (registry, group) = (&loader.registry, loader.get_type().info.id);
    let first_actor = ActorId { group, key: members[0].key };
    let state = stack.create_state(py)?;
    let states: Vec<_> = members.iter_mut().map(|member| &mut *member.state).collect();
    let gathered = (0..stack.names.len()).map(|index| ActorState::gather_stack(py, &states, index));
    let gathered: Vec<_> = gathered.collect::<PyResult<_>>()?;
    stack.names.iter().zip(&gathered).try_for_each(|(name, value)| state.setattr(name, value))?;
    let [mut streams, settings] = copy_settings(py, registry.seed, first_actor, members[0].state)?;
    let result = lend_streams(py, registry.seed, first_actor, &mut streams, || {
        StackContext::lend(py, (registry, group, step), members, |context| {
            call_in_parent(py, || stack.call_handler(context, &state, votes))
        })?
    })?;
    if !result.is_none() {
        return Err(PyTypeError::new_err(format!(
            "handle_steps must return None, not {}; it votes with context.send_vote",
            result.get_type()
        )));
    }
    if let Some(streams) = streams {
        import_cached!(py, "seqmail._stacks", "check_unused_streams")?
            .call1((streams, settings))?;
    }
    let mut states: Vec<_> = members.iter_mut().map(|member| &mut *member.state).collect();
    for (index, name) in stack.names.iter().map(|name| name.bind(py)).enumerate() {
        ActorState::scatter_stack(
            &mut states,
            index,
            name,
            [&gathered[index], &state.getattr(name)?],
        )?;
    }
    states.iter_mut().try_for_each(|state| state.finish_stacked_step(py))
}
