//! A step model as data, so that the simulator and `python/tests/test_step_models.py` run the same one.

use seqmail_core::id::{ActorId, GroupId};
use serde::Serialize;

/// Cell `key` is in the group `CELL_GROUPS[key % 2]`.
pub(super) const CELL_GROUPS: [GroupId; 2] = [11, 12];
/// Ordinary actors that vote for cells.
pub(super) const RELAY_GROUP: GroupId = 13;
/// Ordinary actors whose messages to cells are no votes.
pub(super) const MESSENGER_GROUP: GroupId = 14;
/// A sum from the first group of cells to the second.
pub(super) const REDUCTION_GROUP: GroupId = 15;

/// An index into `StepModel::scripts`. It is also the id of a timer that runs the script.
pub(super) type ScriptIndex = usize;

/// A program of step actors, and the result of running it serially.
#[derive(Default, Serialize)]
pub struct StepModel {
    /// Each turn runs one.
    pub(super) scripts: Vec<Vec<Action>>,
    /// By key.
    pub(super) cells: Vec<Cell>,
    /// What a client sends, in order, after it has started the reduction.
    pub(super) inputs: Vec<(ActorId, Command)>,
    pub(super) reduction: Option<Reduction>,
    /// Added to each vote.
    pub(super) padding_bytes: usize,
    pub(super) has_tiny_limits: bool,
    /// Whether the model needs a finite `Timeouts::unused_votes`.
    pub(super) should_discard_unused_votes: bool,
    /// Whether the queued input implies every step, so that a launch needs no finish condition.
    pub(super) is_driven_by_input: bool,
    pub(super) ending: Ending,
}

/// What a launch of the model must do about the votes that remain after its last step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Ending {
    /// All of them may stay.
    #[default]
    Drained,
    /// The last answer of a closed loop remains, and the program declares `stop_steps`.
    StoppedSteps,
    /// Likewise without the declaration, so the launch fails until it is added.
    UndeclaredLead,
}

#[derive(Serialize)]
pub(super) struct Cell {
    pub actor: ActorId,
    pub first_step: u64,
    /// For each step from the first.
    pub step_scripts: Vec<ScriptIndex>,
    /// The value after each step. It starts as the key, and `mix_value` adds the step number, each
    /// vote that is not empty, and the reduction's result or 0.
    pub expected_values: Vec<u64>,
    pub is_result_recipient: bool,
}

#[derive(Clone, Debug, Serialize)]
pub(super) struct Reduction {
    pub contributor_keys: Vec<u64>,
    pub recipient_keys: Vec<u64>,
    pub delay: u64,
}

/// An ordinary message. A recipient that is no cell takes `value` as its own.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Command {
    pub script: ScriptIndex,
    pub value: u64,
}

/// Votes, contributions and commands carry the actor's value.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(super) enum Action {
    SetVoters {
        voters: Vec<ActorId>,
        has_reduction: bool,
    },
    SetVoteDelay {
        group: GroupId,
        delay: u64,
    },
    SetStepRate {
        rate: u32,
    },
    SkipToStep {
        step: u64,
    },
    SendVote {
        group: GroupId,
        keys: Vec<u64>,
        step: Option<u64>,
        is_empty: bool,
    },
    Contribute,
    Send {
        recipient: ActorId,
        script: ScriptIndex,
    },
    SetPacedTimer {
        script: ScriptIndex,
        delay_millis: u64,
    },
    /// The turn does not return for a time that the interpreter chooses.
    Hang,
}

pub(super) fn mix_value(value: u64, input: u64) -> u64 {
    (value * 48_271 + input + 1) % 0x7fff_ffff
}
