//! Draws a step model that follows the manual, and computes its result serially.
//!
//! The reference uses only the edges and their leads, and none of the runtime's numbering rules.

use std::collections::BTreeMap;

use seqmail_core::id::ActorId;

use super::program::{
    Action, CELL_GROUPS, Cell, Command, Ending, MESSENGER_GROUP, RELAY_GROUP, Reduction,
    ScriptIndex, StepModel, mix_value,
};
use crate::random::{Draw, Rng};

/// Votes for every cell with the client's input, and may also get messages from cell 1.
const SENSOR: ActorId = ActorId { group: RELAY_GROUP, key: 100 };
/// Returns the value of cell 0 as a vote for its next step.
const ENVIRONMENT: ActorId = ActorId { group: RELAY_GROUP, key: 101 };
const MESSENGER: ActorId = ActorId { group: MESSENGER_GROUP, key: 0 };
/// A removed cell skips to it.
const UNREACHED_STEP: u64 = 1 << 60;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Numbering {
    Inferred,
    Declared,
    Explicit,
    /// Explicit before the first step, and inferred from then on.
    Mixed,
}

#[derive(Clone, Copy, PartialEq)]
enum EdgeState {
    Active,
    /// The voter votes, and the recipient does not name it.
    Ignored,
    Absent,
}

#[derive(Debug)]
struct CellPlan {
    first_step: u64,
    end_step: u64,
    /// For each group of recipients. A lead of 0 makes the cell a layer.
    leads: [(Numbering, u64); 2],
    /// Includes the cell itself.
    voters: Vec<usize>,
    is_created_late: bool,
}

/// After `step`, the cell `key` has no voters until a timer: its own, or the messenger's.
#[derive(Clone, Copy, Debug)]
struct Pause {
    key: usize,
    step: u64,
    delay_millis: u64,
    is_ended_by_message: bool,
}

/// Cells 0 and 1 run every step.
#[derive(Debug)]
struct ModelPlan {
    seed: u64,
    step_count: u64,
    step_rate: Option<u32>,
    cells: Vec<CellPlan>,
    rewiring_period: u64,
    has_sensor: bool,
    /// The sensor passes no step to cells 0 and 1.
    has_counted_votes: bool,
    has_environment: bool,
    has_empty_votes: bool,
    /// Whether a removed cell skips to `UNREACHED_STEP`, or only removes its voters.
    is_removal_declared: bool,
    reduction: Option<Reduction>,
    pause: Option<Pause>,
    /// A key and a step.
    hung_turn: (usize, u64),
    /// With an environment, `Ending::Drained` makes cell 0 remove its voters in its last step.
    ending: Ending,
}

impl StepModel {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed.rotate_left(24));
        let mut model = Self {
            padding_bytes: [0, 0, 0, 0, 300, 300, 300, 5000, 5000, 20_000][rng.usize(..10)],
            has_tiny_limits: rng.bool(),
            should_discard_unused_votes: rng.draw_bool(0.15),
            ..Self::default()
        };
        let mut plan = ModelPlan::draw(rng, &model);
        // Whether a paused cell has voters at the finish depends on timing.
        let ends_paused =
            plan.pause.is_some_and(|it| (it.key, it.step + 1) == (0, plan.step_count));
        if plan.has_environment && !ends_paused {
            plan.ending =
                [Ending::Drained, Ending::StoppedSteps, Ending::UndeclaredLead][rng.usize(..3)];
        }
        tracing::info!(model.padding_bytes, model.should_discard_unused_votes, "{plan:?}");
        model.is_driven_by_input = plan.has_sensor && plan.pause.is_none();
        model.ending = plan.ending;
        plan.write_program(&mut model);
        model
    }

    fn add_script(&mut self, actions: Vec<Action>) -> ScriptIndex {
        self.scripts.push(actions);
        self.scripts.len() - 1
    }

    fn build_send(&mut self, recipient: ActorId, actions: Vec<Action>) -> Action {
        Action::Send { recipient, script: self.add_script(actions) }
    }

    fn build_timer(&mut self, delay_millis: u64, actions: Vec<Action>) -> Action {
        Action::SetPacedTimer { script: self.add_script(actions), delay_millis }
    }
}

impl CellPlan {
    fn draw(rng: &mut Rng, key: usize, cell_count: usize, step_count: u64) -> Self {
        use Numbering::{Declared, Explicit, Inferred, Mixed};
        let [is_joiner, is_removed] = [(); 2].map(|()| key > 1 && rng.draw_bool(0.3));
        let first_step = if is_joiner { rng.u64(1..=step_count / 4) } else { 0 };
        let end_step = if is_removed { rng.u64(step_count / 3..step_count) } else { step_count };
        let mut leads = [(); 2].map(|()| {
            let lead = [1, 1, 2, 3, 30][rng.usize(..5)].min(end_step - first_step);
            ([Inferred, Declared, Explicit, Mixed][rng.usize(..4)], lead)
        });
        if key.is_multiple_of(2) && rng.draw_bool(0.4) {
            leads[1] = ([Inferred, Explicit][rng.usize(..2)], 0);
        }
        let voters = (0..cell_count).filter(|other| *other == key || rng.bool()).collect();
        Self { first_step, end_step, leads, voters, is_created_late: is_joiner && rng.bool() }
    }
}

impl ModelPlan {
    fn draw(rng: &mut Rng, model: &StepModel) -> Self {
        let (cell_count, step_count) = (rng.usize(3..=8), rng.u64(16..=60));
        let cells: Vec<_> =
            (0..cell_count).map(|key| CellPlan::draw(rng, key, cell_count, step_count)).collect();
        // With that timeout, a pause or a late start may cost a cell its votes or results.
        let keeps_votes = !model.should_discard_unused_votes;
        let has_room_for_unused_votes =
            model.padding_bytes <= if model.has_tiny_limits { 300 } else { 5000 };
        let runs_every_step =
            |key: &usize| cells[*key].end_step - cells[*key].first_step == step_count;
        let contributors = (0..cell_count).step_by(2).filter(runs_every_step);
        Self {
            seed: rng.u64(..),
            step_count,
            step_rate: [None, Some(5), Some(10), Some(30)][rng.usize(..4)],
            rewiring_period: [1, 7, 1000][rng.usize(..3)],
            has_sensor: rng.draw_bool(0.6),
            has_counted_votes: rng.draw_bool(0.3),
            has_environment: rng.draw_bool(0.4),
            has_empty_votes: rng.draw_bool(0.2),
            is_removal_declared: keeps_votes && (!has_room_for_unused_votes || rng.bool()),
            reduction: (keeps_votes && rng.draw_bool(0.6)).then(|| Reduction {
                contributor_keys: contributors.map(|key| key as u64).collect(),
                recipient_keys: (1..cell_count as u64).step_by(2).collect(),
                delay: [1, 1, 6, 30][rng.usize(..4)],
            }),
            pause: (keeps_votes && rng.draw_bool(0.25)).then(|| Pause {
                key: rng.usize(..cell_count),
                step: rng.u64(..step_count),
                delay_millis: [100, 3000, 14_000][rng.usize(..3)],
                is_ended_by_message: rng.bool(),
            }),
            hung_turn: (rng.usize(..2 * cell_count), rng.u64(..step_count)),
            cells,
            ending: Ending::Drained,
        }
    }

    /// Returns a generator that depends only on the model and the arguments.
    fn derive_rng(&self, voter: usize, recipient: usize, index: u64) -> Rng {
        Rng::with_seed(self.seed ^ (index << 16 | (voter << 8 | recipient) as u64))
    }

    fn get_edge_state(&self, voter: usize, recipient: usize, step: u64) -> EdgeState {
        use EdgeState::{Absent, Active, Ignored};
        let (source, target) = (&self.cells[voter], &self.cells[recipient]);
        let (_, lead) = source.leads[recipient % 2];
        // All votes before the first step have the same recipients.
        let is_initial = step < source.first_step + lead;
        let earliest_step = if is_initial { source.first_step } else { step };
        if !target.voters.contains(&voter)
            || !(source.first_step..source.end_step + lead).contains(&step)
            || (target.is_created_late && earliest_step < target.first_step)
        {
            Absent
        } else if voter == recipient {
            // Either this edge or the sensor ends the model.
            if step < self.step_count || self.has_sensor { Active } else { Absent }
        } else {
            let mut rng = self.derive_rng(voter, recipient, step / self.rewiring_period);
            [Active, Ignored, Absent][rng.usize(..3 - usize::from(is_initial))]
        }
    }

    /// Whether the votes that the cell sends in `step` are empty.
    fn is_abstaining(&self, key: usize, step: u64) -> bool {
        self.has_empty_votes && self.derive_rng(key, key, step).draw_bool(0.3)
    }

    /// Returns them in the order of the step's votes.
    fn list_voters(&self, key: usize, step: u64) -> Vec<ActorId> {
        let is_named = |voter: &usize| {
            *voter == key || self.get_edge_state(*voter, key, step) == EdgeState::Active
        };
        let mut voters: Vec<_> = (0..self.cells.len()).filter(is_named).map(get_cell).collect();
        voters.extend(self.has_sensor.then_some(SENSOR));
        voters.extend((self.has_environment && key == 0 && step > 0).then_some(ENVIRONMENT));
        voters.sort();
        voters
    }

    fn find_reduction(&self, recipient_key: usize) -> Option<&Reduction> {
        self.reduction.as_ref().filter(|it| it.recipient_keys.contains(&(recipient_key as u64)))
    }

    /// Returns the value of each (key, step).
    fn compute_reference(&self) -> BTreeMap<(usize, u64), u64> {
        let mut values = BTreeMap::<_, u64>::new();
        let mut keys: Vec<_> = (0..self.cells.len()).collect();
        keys.sort_by_key(|key| get_cell(*key));
        for (step, &key) in
            (0..self.step_count).flat_map(|step| keys.iter().map(move |key| (step, key)))
        {
            let cell = &self.cells[key];
            if !(cell.first_step..cell.end_step).contains(&step) {
                continue;
            }
            let get_vote = |voter: ActorId| match (voter, voter.key as usize) {
                (SENSOR, _) => Some(step),
                (ENVIRONMENT, _) => Some(values[&(0, step - 1)]),
                (_, voter) => {
                    let (source, lead) = (&self.cells[voter], self.cells[voter].leads[key % 2].1);
                    match step.checked_sub(lead).filter(|step| *step >= source.first_step) {
                        None => Some(voter as u64),
                        Some(step) if self.is_abstaining(voter, step) => None,
                        Some(step) => Some(values[&(voter, step)]),
                    }
                }
            };
            let result = self.find_reduction(key).map(|reduction| {
                let Some(step) = step.checked_sub(reduction.delay) else { return 0 };
                reduction.contributor_keys.iter().map(|key| values[&(*key as usize, step)]).sum()
            });
            let previous =
                if step > cell.first_step { values[&(key, step - 1)] } else { key as u64 };
            let votes = self.list_voters(key, step).into_iter().filter_map(get_vote);
            let value = [step].into_iter().chain(votes).chain(result).fold(previous, mix_value);
            values.insert((key, step), value);
        }
        values
    }

    fn write_program(&self, model: &mut StepModel) {
        let (values, mut creations) = (self.compute_reference(), Vec::new());
        for (key, cell) in self.cells.iter().enumerate() {
            let mut actions =
                Vec::from_iter(self.step_rate.map(|rate| Action::SetStepRate { rate }));
            actions.extend(
                (cell.first_step > 0).then_some(Action::SkipToStep { step: cell.first_step }),
            );
            actions.push(model.build_timer(0, self.list_initial_actions(key)));
            let (recipient, script) = (get_cell(key), model.add_script(actions));
            match cell.is_created_late {
                true => creations.push(Action::Send { recipient, script }),
                false => model.inputs.push((recipient, Command { script, value: 0 })),
            }
        }
        for (key, cell) in self.cells.iter().enumerate() {
            let steps = cell.first_step..cell.end_step;
            let add_step_script = |step| {
                let mut actions = self.list_step_actions(key, step, model);
                if (key, step) == (0, 0) {
                    actions.push(model.build_send(MESSENGER, creations.clone()));
                }
                model.add_script(actions)
            };
            let step_scripts = steps.clone().map(add_step_script).collect();
            model.cells.push(Cell {
                actor: get_cell(key),
                first_step: cell.first_step,
                step_scripts,
                expected_values: steps.map(|step| values[&(key, step)]).collect(),
                is_result_recipient: self.find_reduction(key).is_some(),
            });
        }
        for step in (0..self.step_count).filter(|_| self.has_sensor) {
            let script = model.add_script(self.list_sensor_actions(step));
            model.inputs.push((SENSOR, Command { script, value: step }));
        }
        model.reduction.clone_from(&self.reduction);
    }

    fn list_initial_actions(&self, key: usize) -> Vec<Action> {
        let cell = &self.cells[key];
        let mut actions = vec![self.build_voters(key, cell.first_step)];
        for (index, (numbering, lead)) in cell.leads.into_iter().enumerate() {
            let is_declared = numbering == Numbering::Declared;
            if is_declared {
                actions.push(Action::SetVoteDelay { group: CELL_GROUPS[index], delay: lead });
            }
            let is_explicit = matches!(numbering, Numbering::Explicit | Numbering::Mixed);
            for step in cell.first_step..cell.first_step + if is_declared { 1 } else { lead } {
                actions.push(self.build_vote(key, index, step, is_explicit, false));
            }
        }
        actions
    }

    fn list_step_actions(&self, key: usize, step: u64, model: &mut StepModel) -> Vec<Action> {
        let (cell, mut actions) = (&self.cells[key], Vec::new());
        actions.extend((self.hung_turn == (key, step)).then_some(Action::Hang));
        if self.reduction.as_ref().is_some_and(|it| it.contributor_keys.contains(&(key as u64))) {
            actions.push(Action::Contribute);
        }
        for (index, (numbering, lead)) in cell.leads.into_iter().enumerate() {
            let (is_explicit, is_empty) =
                (numbering == Numbering::Explicit, self.is_abstaining(key, step));
            actions.push(self.build_vote(key, index, step + lead, is_explicit, is_empty));
        }
        if self.has_environment && key == 0 {
            let (group, keys) = (CELL_GROUPS[0], vec![0]);
            let vote = Action::SendVote { group, keys, step: Some(step + 1), is_empty: false };
            actions.push(model.build_send(ENVIRONMENT, vec![vote]));
        } else if self.has_environment && key == 1 {
            actions.push(model.build_send(SENSOR, Vec::new()));
        }
        let no_voters = Action::SetVoters { voters: Vec::new(), has_reduction: false };
        let next_voters = self.build_voters(key, step + 1);
        match self.pause.filter(|pause| (pause.key, pause.step) == (key, step)) {
            _ if step + 1 == cell.end_step && cell.end_step < self.step_count => {
                let skip = Action::SkipToStep { step: UNREACHED_STEP };
                actions.extend(
                    [no_voters].into_iter().chain(self.is_removal_declared.then_some(skip)),
                );
            }
            _ if (key, step + 1) == (0, self.step_count)
                && self.has_environment
                && self.ending == Ending::Drained =>
            {
                actions.push(no_voters);
            }
            Some(Pause { delay_millis, is_ended_by_message: true, .. }) => {
                let send = model.build_send(get_cell(key), vec![next_voters]);
                let timer = model.build_timer(delay_millis, vec![send]);
                actions.extend([no_voters, model.build_send(MESSENGER, vec![timer])]);
            }
            Some(Pause { delay_millis, .. }) => {
                actions.extend([no_voters, model.build_timer(delay_millis, vec![next_voters])]);
            }
            None => actions.push(next_voters),
        }
        actions
    }

    fn list_sensor_actions(&self, step: u64) -> Vec<Action> {
        let cells = self.cells.iter().enumerate().filter(|(_, cell)| step >= cell.first_step);
        let build_vote = |(key, _)| {
            let step = (key > 1 || !self.has_counted_votes).then_some(step);
            Action::SendVote {
                group: get_cell(key).group,
                keys: vec![key as u64],
                step,
                is_empty: false,
            }
        };
        cells.map(build_vote).collect()
    }

    fn build_voters(&self, key: usize, step: u64) -> Action {
        let has_reduction = self.find_reduction(key).is_some();
        Action::SetVoters { voters: self.list_voters(key, step), has_reduction }
    }

    /// Returns the vote of cell `key` for `step` of the cells in `CELL_GROUPS[group_index]`.
    fn build_vote(
        &self,
        key: usize,
        group_index: usize,
        step: u64,
        is_explicit: bool,
        is_empty: bool,
    ) -> Action {
        let keys = (group_index..self.cells.len())
            .step_by(2)
            .filter(|recipient| self.get_edge_state(key, *recipient, step) != EdgeState::Absent);
        let (group, keys) = (CELL_GROUPS[group_index], keys.map(|key| key as u64).collect());
        Action::SendVote { group, keys, step: is_explicit.then_some(step), is_empty }
    }
}

fn get_cell(key: usize) -> ActorId {
    ActorId { group: CELL_GROUPS[key % 2], key: key as u64 }
}
