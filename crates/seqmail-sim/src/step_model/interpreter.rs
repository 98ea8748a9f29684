//! The actors that run a `StepModel` in the simulator. No handler deals with a refusal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seqmail_core::format::{append_value, decode_value, encode_value};
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::reduction::{ReductionGroups, build_reducer_group, get_distributor_key};
use seqmail_core::turn::{
    Behavior, Group, Messages, Pacing, Placement, SaveFormat, SendError, Timer, TimerId,
    TurnContext, Vote,
};
use serde::{Deserialize, Serialize};

use super::program::{
    Action, CELL_GROUPS, Command, MESSENGER_GROUP, REDUCTION_GROUP, RELAY_GROUP, ScriptIndex,
    StepModel, mix_value,
};
use super::step_limit::RisingLimit;
use super::traffic::ModelTraffic;
use crate::checker::violation;
use crate::random::Draw;
use crate::workload::{SharedWorkload, Workload};

/// Does what a launch's client does. Any message starts it.
pub(crate) const DRIVER: ActorId = ActorId { group: 16, key: 0 };
/// The error of a turn that fails at random. Any other must not suspend an actor of a model.
pub(crate) const INJECTED_ERROR: &str = "the step model fails this turn";
pub(super) const REDUCTION_GROUPS: ReductionGroups = ReductionGroups {
    reducers: REDUCTION_GROUP,
    contributors: CELL_GROUPS[0],
    recipients: CELL_GROUPS[1],
};
const VALUE_BYTES: usize = size_of::<u64>();

/// What the handlers share with the schedule.
pub(crate) struct ModelRun {
    pub traffic: ModelTraffic,
    /// The duration of a turn with `Action::Hang`.
    pub(super) hang_duration: Duration,
    /// The nodes that have started such a turn.
    pub(super) hung_nodes: BTreeSet<usize>,
    /// Each (key, step) that has run, whether or not it has committed.
    pub(super) attempted_steps: BTreeSet<(u64, u64)>,
    pub(super) step_limit: Option<RisingLimit>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct State {
    pub value: u64,
    /// A cell's steps, or the driver's inputs.
    pub count: usize,
}

struct Actor {
    state: State,
    model: Arc<StepModel>,
    workload: SharedWorkload,
}

pub(crate) fn is_model_actor(actor: ActorId) -> bool {
    (CELL_GROUPS[0]..=DRIVER.group).contains(&actor.group)
}

pub(super) fn build_groups(
    model: &Arc<StepModel>,
    workload: &SharedWorkload,
) -> BTreeMap<GroupId, Group> {
    let build_group = |group| {
        let (voter_groups, typed_voter_groups) = match CELL_GROUPS.contains(&group) {
            true => ([CELL_GROUPS, [RELAY_GROUP, REDUCTION_GROUP]].concat(), vec![REDUCTION_GROUP]),
            false => (vec![], vec![]),
        };
        let batch_handler = workload.build_batch_handler();
        let (model, workload) = (model.clone(), workload.clone());
        let load = move |key, bytes: Option<&[u8]>| -> Result<Box<dyn Behavior>, String> {
            let state = bytes.map_or(Ok(State { value: key, count: 0 }), decode_state)?;
            Ok(Box::new(Actor { state, model: model.clone(), workload: workload.clone() }))
        };
        let (placement, load) = (Placement::Hash, Box::new(load));
        (
            group,
            Group {
                placement,
                voter_groups,
                typed_voter_groups,
                is_reduction: false,
                read_step_count: None,
                load,
                batch_handler,
            },
        )
    };
    let add_values = |values: &[&[u8]]| {
        let sum: u64 = values.iter().map(|bytes| read_value(bytes)).sum();
        Ok(sum.to_le_bytes().to_vec())
    };
    let groups = CELL_GROUPS.into_iter().chain([RELAY_GROUP, MESSENGER_GROUP, DRIVER.group]);
    let reducers = (REDUCTION_GROUP, build_reducer_group(REDUCTION_GROUPS, Arc::new(add_values)));
    groups.map(build_group).chain([reducers]).collect()
}

impl Behavior for Actor {
    fn handle_messages(
        &mut self,
        context: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        for (message_count, message) in (1..).zip(messages) {
            if context.get_actor() == DRIVER {
                context.set_paced_timer(0, 0, Pacing::AllRecipients);
                continue;
            }
            let script = read_value(&message.payload[VALUE_BYTES..]);
            if !CELL_GROUPS.contains(&context.get_actor().group) {
                self.state.value = read_value(message.payload);
                let actor = context.get_actor();
                get_run(&mut self.workload.lock()).traffic.record_batch(actor, message_count);
            }
            self.run_script(context, script as ScriptIndex)?;
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut TurnContext, timer: Timer) -> Result<(), String> {
        match context.get_actor() {
            DRIVER => self.send_next_input(context).map_err(|error| error.to_string()),
            _ => self.run_script(context, timer.id as ScriptIndex),
        }
    }

    fn handle_step(
        &mut self,
        context: &mut TurnContext,
        votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        let (actor, step) =
            (context.get_actor(), context.get_step().ok_or("a step has no number")?);
        let (cell, mut inputs) = (&self.model.cells[actor.key as usize], vec![step]);
        for vote in votes {
            let vote = Vote::decode(vote.payload).map_err(|error| error.to_string())?;
            inputs.extend(vote.value.map(read_value));
        }
        inputs.extend(context.get_result(REDUCTION_GROUP).map(|sum| sum.map_or(0, read_value)));
        let State { value, count } = self.state;
        let value = inputs.iter().copied().fold(value, mix_value);
        let mut workload = self.workload.lock();
        tracing::debug!("{actor} runs step {step}");
        let limit = get_run(&mut workload).step_limit.as_ref().map(|limit| limit.step_count);
        if let Some(limit) = limit.filter(|limit| step >= *limit) {
            let error = violation!(Step, "{actor} runs step {step} under a limit of {limit}");
            return Err(workload.turn.violation.insert(error).to_string());
        } else if cell.expected_values.get(count) != Some(&value) {
            let error = violation!(Step, "{actor} got the wrong step number and votes {inputs:?}");
            return Err(workload.turn.violation.insert(error).to_string());
        }
        get_run(&mut workload).attempted_steps.insert((actor.key, step));
        drop(workload);
        self.state = State { value, count: count + 1 };
        self.run_script(context, cell.step_scripts[count])
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        append_value(buffer, &self.state);
        Ok(SaveFormat::Whole)
    }
}

impl Actor {
    fn send_next_input(&mut self, context: &mut TurnContext) -> Result<(), SendError> {
        if let Some(reduction) = self.model.reduction.clone().filter(|_| self.state.count == 0) {
            let reducers = REDUCTION_GROUPS.plan_reducers(
                reduction.contributor_keys,
                reduction.recipient_keys,
                reduction.delay,
            );
            for (reducer, setup) in reducers.expect("the reduction is valid") {
                context.send(reducer, &encode_value(&setup))?;
            }
        }
        let Some(&(recipient, command)) = self.model.inputs.get(self.state.count) else {
            return Ok(());
        };
        self.state.count += 1;
        if let Some(&(next, _)) = self.model.inputs.get(self.state.count) {
            context.set_paced_timer(0, 0, Pacing::Recipient(next));
        }
        context.send(recipient, &self.encode_command(command))
    }

    fn run_script(&self, context: &mut TurnContext, script: ScriptIndex) -> Result<(), String> {
        for action in &self.model.scripts[script] {
            tracing::trace!("{} runs {action:?}", context.get_actor());
            self.run_action(context, action).map_err(|error| error.to_string())?;
        }
        let Workload { config, rng, is_generating, .. } = &mut *self.workload.lock();
        let should_fail = *is_generating && rng.draw_bool(config.panic_probability);
        if should_fail { Err(INJECTED_ERROR.into()) } else { Ok(()) }
    }

    fn run_action(&self, context: &mut TurnContext, action: &Action) -> Result<(), SendError> {
        let (value, mut result) = (self.state.value, Ok(()));
        match *action {
            Action::SetVoters { ref voters, has_reduction } => {
                let key = get_distributor_key(context.get_actor().key);
                let distributor = has_reduction.then_some(ActorId { group: REDUCTION_GROUP, key });
                context.set_voters(voters.iter().copied().chain(distributor));
            }
            Action::SetVoteDelay { group, delay } => context.set_vote_delay(group, delay),
            Action::SetStepRate { rate } => context.set_step_period(Duration::from_secs(1) / rate),
            Action::SkipToStep { step } => context.skip_to_step(step),
            Action::SendVote { group, ref keys, step, is_empty } => {
                let (keys, vote) =
                    (keys.iter().copied(), (!is_empty).then(|| self.pad_values(&[value])));
                context
                    .send_vote(group, keys, step, vote.as_deref(), |_, error| result = Err(error));
            }
            Action::Contribute => {
                result = context.contribute(REDUCTION_GROUP, Some(&value.to_le_bytes()))
            }
            Action::Send { recipient, script } => {
                result = context.send(recipient, &self.encode_command(Command { script, value }));
            }
            Action::SetPacedTimer { script, delay_millis } => {
                let now = self.workload.lock().turn.wall;
                context.set_relative_timer(
                    script as TimerId,
                    now,
                    delay_millis * 1000,
                    Pacing::AllRecipients,
                );
            }
            Action::Hang => {
                let mut workload = self.workload.lock();
                let node_index = workload.turn.node_index;
                get_run(&mut workload).hung_nodes.insert(node_index);
                workload.turn.duration = Some(get_run(&mut workload).hang_duration);
            }
        }
        result
    }

    fn encode_command(&self, Command { script, value }: Command) -> Vec<u8> {
        self.pad_values(&[value, script as u64])
    }

    fn pad_values(&self, values: &[u64]) -> Vec<u8> {
        let mut bytes: Vec<_> = values.iter().flat_map(|value| value.to_le_bytes()).collect();
        bytes.resize(bytes.len() + self.model.padding_bytes, 0);
        bytes
    }
}

pub(super) fn get_run(workload: &mut Workload) -> &mut ModelRun {
    workload.model_run.as_mut().expect("the world has a step model")
}

pub(super) fn decode_state(bytes: &[u8]) -> Result<State, String> {
    decode_value(bytes).map_err(|error| error.to_string())
}

fn read_value(payload: &[u8]) -> u64 {
    u64::from_le_bytes(*payload.first_chunk().expect("a payload starts with a value"))
}
