//! Runs random step graphs serially until no actor can, and applies the rule to the resulting cut.

use std::collections::BTreeMap;

use fastrand::Rng;

use crate::checkpoint::{ActorRecord, Backlog, BacklogCounter, Delivery, DeliveryKind, Record};
use crate::id::ActorId;
use crate::turn::{
    Application, Group, Pacing, Placement, StepProgress, Timer, Vote, VoteHistory, VoteLead,
    VoteSource, VoteStep, VoteSummary,
};

const CELL_GROUP: u16 = 1;
const SENSOR_GROUP: u16 = 2;
const SEED_COUNT: u64 = 3000;

/// Step `n` of `voter` votes for step `n + lead` of `recipient`.
#[derive(Clone, Copy, Debug)]
struct Edge {
    voter: usize,
    recipient: usize,
    lead: u64,
}

#[derive(Clone, Debug, Default)]
struct Model {
    cell_count: usize,
    edges: Vec<Edge>,
    /// For each cell with a sensor, the number of its frames.
    frame_counts: BTreeMap<usize, u64>,
}

impl Model {
    /// Adds connected cells, of which the first and some others get `frame_count` frames.
    fn add_component(&mut self, frame_count: u64, rng: &mut Rng) {
        let cells = self.cell_count..self.cell_count + rng.usize(1..=7);
        self.cell_count = cells.end;
        let mut pairs: Vec<_> =
            cells.clone().skip(1).map(|cell| (rng.usize(cells.start..cell), cell)).collect();
        for _ in 0..rng.usize(..=8) {
            pairs.push((rng.usize(cells.clone()), rng.usize(cells.clone())));
        }
        pairs.sort_unstable();
        pairs.dedup();
        for (voter, recipient) in pairs {
            // A cycle needs a lead.
            let lead = [u64::from(voter >= recipient), 1, 3][rng.usize(..3)];
            self.edges.push(Edge { voter, recipient, lead });
        }
        let sensors = cells.clone().filter(|cell| *cell == cells.start || rng.f64() < 0.3);
        self.frame_counts.extend(sensors.map(|cell| (cell, frame_count)));
    }

    /// Returns each cell's number of steps.
    fn run_steps(&self) -> Vec<u64> {
        let mut steps = vec![0; self.cell_count];
        loop {
            let count_votes = |cell| {
                let edges = self.edges.iter().filter(|edge| edge.recipient == cell);
                let counts = edges.map(|edge| steps[edge.voter] + edge.lead);
                counts.chain(self.frame_counts.get(&cell).copied()).min().unwrap()
            };
            let next_steps: Vec<_> = (0..self.cell_count).map(count_votes).collect();
            if next_steps == steps {
                return steps;
            }
            steps = next_steps;
        }
    }

    fn build_cut(&self, steps: &[u64]) -> Cut {
        let mut cut = Cut::default();
        for (cell, step) in steps.iter().enumerate() {
            let leads = self.edges.iter().filter(|edge| edge.voter == cell).map(|edge| edge.lead);
            cut.add_cell(cell, *step, leads.max().unwrap_or(0));
        }
        for &Edge { voter, recipient, lead } in &self.edges {
            cut.add_voter(get_cell(voter), recipient, steps[voter] + lead, VoteStep::Exact);
        }
        for (&cell, &frame_count) in &self.frame_counts {
            cut.add_voter(get_sensor(cell), cell, frame_count, |_| VoteStep::Counted);
        }
        cut
    }
}

#[derive(Default)]
struct Cut {
    cells: BTreeMap<usize, ActorRecord>,
    votes: Vec<Record>,
}

impl Cut {
    /// Adds a cell that has sent `lead` votes before its first step.
    fn add_cell(&mut self, cell: usize, next_step: u64, lead: u64) {
        let source = Some(if next_step > 0 { VoteSource::Step } else { VoteSource::Timer });
        let summary =
            VoteSummary { source, vote_end: lead, has_set_voters: true, ..Default::default() };
        let lead = VoteLead { group: CELL_GROUP, step_count: lead, is_declared: false };
        let vote_leads = [lead].into_iter().collect();
        let record = ActorRecord {
            id: get_cell(cell),
            step_progress: Some(StepProgress { next_step, vote_leads, ..Default::default() }),
            vote_history: Some(Box::new(VoteHistory { summary, ..Default::default() })),
            ..Default::default()
        };
        self.cells.insert(cell, record);
    }

    /// Gives `cell` a voter that has voted for each step before `end_step`.
    fn add_voter(
        &mut self,
        voter: ActorId,
        cell: usize,
        end_step: u64,
        number: fn(u64) -> VoteStep,
    ) {
        let record = self.get_cell(cell);
        let next_step = record.step_progress.as_ref().unwrap().next_step;
        record.voters.push(voter);
        record.inbound.push((voter, next_step));
        for step in next_step..end_step {
            let mut payload = Vec::new();
            Vote { step: number(step), value: None }.write_header(&mut payload);
            let kind = if step == 0 { DeliveryKind::First } else { DeliveryKind::Next };
            let deliveries = vec![Delivery { recipient: get_cell(cell), sequence: step + 1, kind }];
            self.votes.push(Record::Sent { sender: voter, payload: payload.into(), deliveries });
        }
    }

    fn get_cell(&mut self, cell: usize) -> &mut ActorRecord {
        self.cells.get_mut(&cell).unwrap()
    }

    fn measure_backlog(&self) -> Backlog {
        let build_group = |voter_groups| Group {
            placement: Placement::Hash,
            voter_groups,
            typed_voter_groups: Vec::new(),
            is_reduction: false,
            read_step_count: None,
            load: Box::new(|_, _| Err("no actor runs".into())),
            batch_handler: None,
        };
        let groups = [(CELL_GROUP, vec![CELL_GROUP, SENSOR_GROUP]), (SENSOR_GROUP, Vec::new())];
        let groups = groups.map(|(group, voter_groups)| (group, build_group(voter_groups))).into();
        let application = Application { version: String::new(), groups };
        let mut counter = BacklogCounter::new(&application);
        let actors = self.cells.values().cloned().map(Record::Actor);
        actors.chain(self.votes.iter().cloned()).for_each(|record| counter.add_record(&record));
        counter.finish()
    }

    fn count_required_votes(&self) -> u64 {
        self.measure_backlog().required_votes.iter().map(|queue| queue.count).sum()
    }
}

fn get_cell(index: usize) -> ActorId {
    ActorId { group: CELL_GROUP, key: index as u64 }
}

fn get_sensor(index: usize) -> ActorId {
    ActorId { group: SENSOR_GROUP, key: index as u64 }
}

/// Cell 0 has taken 10 frames. Cell 1 has run `step_count` steps, and lacks the next vote of cell 2.
fn build_stopped_layer(step_count: u64, number: fn(u64) -> VoteStep) -> Cut {
    let mut cut = Cut::default();
    for (cell, step, lead) in [(0, 10, 3), (1, step_count, 0), (2, step_count, 0)] {
        cut.add_cell(cell, step, lead);
    }
    cut.add_voter(get_sensor(0), 0, 10, |_| VoteStep::Counted);
    cut.add_voter(get_cell(0), 1, 13, number);
    cut.add_voter(get_cell(2), 1, step_count, VoteStep::Exact);
    cut
}

#[test]
fn models_whose_sensors_have_equal_input_are_drained() {
    let mut queued_model_count = 0;
    for seed in 0..SEED_COUNT {
        let (mut model, rng) = (Model::default(), &mut Rng::with_seed(seed));
        // The second has no edge to the first, and may be shorter than a lead.
        for frame_count in [20, rng.u64(..=10)] {
            model.add_component(frame_count, rng);
            let backlog = model.build_cut(&model.run_steps()).measure_backlog();
            assert!(backlog.is_drained(), "seed {seed}: {model:?} has {backlog:?}");
            queued_model_count += u64::from(backlog.vote_count > 0);
        }
    }
    assert!(queued_model_count > SEED_COUNT);
}

#[test]
fn input_that_does_not_reach_every_cell_is_found() {
    let mut step_vote_model_count = 0;
    for seed in 0..SEED_COUNT {
        let (mut model, rng) = (Model::default(), &mut Rng::with_seed(seed));
        model.add_component(20, rng);
        let (index, length) = (rng.usize(..model.frame_counts.len()), [21, 30][rng.usize(..2)]);
        *model.frame_counts.values_mut().nth(index).unwrap() = length;
        let steps = model.run_steps();
        let has_frame = model.frame_counts.iter().any(|(cell, count)| *count > steps[*cell]);
        // A step that has had a frame has voted, and its recipient has not run as many steps.
        let has_step_vote =
            model.edges.iter().any(|edge| steps[edge.recipient] < steps[edge.voter].min(length));
        let backlog = model.build_cut(&steps).measure_backlog();
        assert!(backlog.ready_steps.is_empty(), "seed {seed}: {model:?} has {backlog:?}");
        if has_frame || has_step_vote {
            assert!(!backlog.is_drained(), "seed {seed}: {model:?} has {backlog:?}");
        }
        step_vote_model_count += u64::from(has_step_vote && !has_frame);
    }
    assert!(step_vote_model_count > SEED_COUNT / 10);
}

#[test]
fn step_votes_may_stay_only_beyond_the_input() {
    for (step_count, expected) in [(7, 3), (9, 1), (10, 0), (12, 0)] {
        assert_eq!(
            build_stopped_layer(step_count, VoteStep::Exact).count_required_votes(),
            expected
        );
    }
}

#[test]
fn counted_votes_and_votes_outside_a_step_may_not_stay() {
    assert_eq!(build_stopped_layer(10, |_| VoteStep::Counted).count_required_votes(), 3);
    let mut cut = build_stopped_layer(10, VoteStep::Exact);
    cut.get_cell(0).vote_history.as_mut().unwrap().summary.vote_end = 12;
    assert_eq!(cut.count_required_votes(), 2);
}

#[test]
fn any_vote_may_stay_once_its_recipient_has_removed_its_voters() {
    let mut cut = build_stopped_layer(7, |_| VoteStep::Counted);
    cut.get_cell(1).voters.clear();
    assert_eq!((cut.count_required_votes(), cut.measure_backlog().vote_count), (0, 6));
    cut.get_cell(1).vote_history.as_mut().unwrap().summary.has_set_voters = false;
    assert_eq!(cut.count_required_votes(), 6);
}

#[test]
fn votes_of_a_paused_actor_with_a_timer_may_not_stay() {
    let mut cut = build_stopped_layer(7, |_| VoteStep::Counted);
    cut.get_cell(1).voters.clear();
    cut.get_cell(1).timers.push(Timer { id: 0, due: 0, pacing: Pacing::None, delay: None });
    assert_eq!(cut.count_required_votes(), 6);
}

#[test]
fn votes_beyond_the_input_may_not_stay_while_a_shorter_input_stops_their_recipient() {
    // Cells 0 and 1 have sensors. Cell 3 combines them, and gets the second through cell 2.
    for (short_count, lead, expected) in [(60, 50, 40), (99, 1, 1), (100, 50, 0)] {
        let edges = [(0, 3, lead), (1, 2, lead), (2, 3, 0)];
        let model = Model {
            cell_count: 4,
            edges: edges.map(|(voter, recipient, lead)| Edge { voter, recipient, lead }).into(),
            frame_counts: [(0, 100), (1, short_count)].into(),
        };
        assert_eq!(model.build_cut(&model.run_steps()).count_required_votes(), expected);
    }
}

#[test]
fn without_input_only_votes_for_steps_that_the_voter_has_not_run_may_stay() {
    for (step_count, expected) in [(7, 3), (10, 0)] {
        let mut cut = build_stopped_layer(step_count, VoteStep::Exact);
        cut.get_cell(0).voters.clear();
        assert_eq!(cut.count_required_votes(), expected);
        // A removed actor has not run the steps that it skips.
        let (cell, step) = (cut.get_cell(0), 1 << 60);
        cell.step_progress = Some(StepProgress {
            next_step: step,
            first_step: step,
            voters_step: step,
            ..Default::default()
        });
        cell.vote_history.as_mut().unwrap().voter_ends.insert(get_sensor(0), 10);
        assert_eq!(cut.count_required_votes(), expected);
        assert_eq!(cut.measure_backlog().get_highest_steps(), [(CELL_GROUP, step_count)].into());
    }
}

#[test]
fn layer_with_several_votes_in_each_step_may_leave_only_its_lead() {
    // Cell 0 has voted ten times in each of its ten steps. Cell 1 lacks the next vote of cell 2.
    for (step_count, lead, expected) in [(70, 0, 30), (100, 0, 0), (70, 10, 30), (100, 10, 0)] {
        let mut cut = Cut::default();
        for (cell, step, lead) in [(0, 10, lead), (1, step_count, 0), (2, step_count, 0)] {
            cut.add_cell(cell, step, lead);
        }
        cut.add_voter(get_sensor(0), 0, 10, |_| VoteStep::Counted);
        cut.add_voter(get_cell(0), 1, 100 + lead, VoteStep::Exact);
        cut.add_voter(get_cell(2), 1, step_count, VoteStep::Exact);
        assert_eq!(cut.count_required_votes(), expected);
    }
}

#[test]
fn slower_voter_may_leave_votes_unless_they_hold_a_step_of_its_own_input() {
    // Cell 0 votes ten times in each step for cell 1, which has a sensor.
    let cases = [(false, 11, 100, 0), (false, 13, 100, 0), (true, 10, 95, 0), (true, 11, 100, 1)];
    for (has_sensor, step_count, frame_count, expected) in cases {
        let mut cut = Cut::default();
        cut.add_cell(0, step_count, 0);
        cut.add_cell(1, frame_count, 0);
        cut.add_voter(get_sensor(1), 1, frame_count, |_| VoteStep::Counted);
        cut.add_voter(get_cell(0), 1, 10 * step_count, VoteStep::Exact);
        let voter = if has_sensor { get_sensor(0) } else { get_cell(1) };
        cut.add_voter(voter, 0, step_count, VoteStep::Exact);
        assert_eq!(cut.count_required_votes(), expected);
    }
}
