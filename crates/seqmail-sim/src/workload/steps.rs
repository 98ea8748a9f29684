//! A lock-step computation on a graph, and its single-process reference.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::turn::{Messages, Pacing, TimerId, Vote};
use serde::{Deserialize, Serialize};

use super::reduction::combine_values;
use super::{Handler, Reaction};
use crate::checker::{Violation, ensure, violation};
use crate::random::{Draw, Rng, millis};
use crate::step_model::DRIVER;

pub(crate) const STEP_GROUP: GroupId = 3;
pub(crate) const SOURCE_GROUP: GroupId = 4;
pub(super) const VOTE_TIMER: TimerId = 100;

/// Each vertex sends `step_count` votes to the vertices that list it as a voter.
#[derive(Clone, Debug, Default)]
pub struct StepGraph {
    pub vertices: Vec<Vertex>,
    pub step_count: usize,
    /// Every this many steps, each edge but a vertex's first changes its `EdgeState` at random.
    pub rewiring_period: Option<usize>,
    /// What the step actors declare. It is at most `step_count`.
    pub vote_delay: Option<usize>,
    pub step_period: Duration,
    /// If present, each step also takes a reduction of the step actors' values. At most `step_count`.
    pub reduction_delay: Option<usize>,
}

/// What the two ends of an edge do in one step.
#[derive(Clone, Copy, PartialEq)]
enum EdgeState {
    Active,
    /// The voter votes, and the recipient does not name it.
    Ignored,
    Absent,
}

#[derive(Clone, Debug)]
pub struct Vertex {
    /// Vertex indexes. A vertex without voters is a source: only its paced timer holds it back.
    pub voters: Vec<usize>,
    /// The duration of a step's turn, or the interval of a source's timer.
    pub step_time: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VertexState {
    pub step: usize,
    value: u64,
    has_voted: bool,
    /// Step 0 has preceded the first vote, so the runtime would infer a lead of 0.
    has_explicit_steps: bool,
}

impl StepGraph {
    pub fn get_actor(&self, index: usize) -> ActorId {
        let group = if self.vertices[index].voters.is_empty() { SOURCE_GROUP } else { STEP_GROUP };
        ActorId { group, key: index as u64 }
    }

    pub(crate) fn iter_actors(&self) -> impl Iterator<Item = ActorId> {
        (0..self.vertices.len()).map(|index| self.get_actor(index))
    }

    /// Draws a graph with any mix of cycles, self-loops and sources, or an empty one.
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        let vertex_count = if rng.bool() { rng.usize(1..=6) } else { 0 };
        let step_count = rng.draw_scaled(2, 40);
        let edge_probability = [0.3, 0.5, 1.0][rng.usize(..3)];
        // One vertex with this step time spreads the run over the faults.
        let max_step_time = millis(10_000) / step_count as u32;
        let draw_vertex = |_| {
            let probability = if rng.draw_bool(0.25) { 0.0 } else { edge_probability };
            Vertex {
                voters: (0..vertex_count).filter(|_| rng.draw_bool(probability)).collect(),
                step_time: if rng.bool() { max_step_time / rng.u32(1..4) } else { Duration::ZERO },
            }
        };
        let vertices = (0..vertex_count).map(draw_vertex).collect();
        let rewiring_period = [None, None, Some(1), Some(5)][step_count % 4];
        let vote_delay = [None, Some(2), None, Some(4), Some(1)][step_count / 4 % 5];
        let step_period =
            if step_count.is_multiple_of(3) { max_step_time / 4 } else { Duration::ZERO };
        let reduction_delay = [None, Some(1), None, Some(2), None, Some(5), None][step_count % 7];
        Self { vertices, step_count, rewiring_period, vote_delay, step_period, reduction_delay }
    }

    /// Returns the value of each vertex after each step.
    pub(super) fn compute_reference(&self) -> Vec<Vec<u64>> {
        let mut rows = vec![(0..self.vertices.len() as u64).collect::<Vec<_>>()];
        for step in 0..self.step_count {
            let get_vote = |voter| rows[self.get_voter_step(voter, step)][voter.key as usize];
            let row =
                self.reduction_delay.and_then(|delay| Some(&rows[step.checked_sub(delay)? + 1]));
            let result = row
                .and_then(|row| combine_values(self.iter_step_keys().map(|key| row[key as usize])));
            let compute_value = |actor: ActorId| {
                let result = result.filter(|_| actor.group == STEP_GROUP);
                let votes = self.list_voters(actor, step).into_iter().map(get_vote).chain(result);
                compute_step(rows[step][actor.key as usize], &votes.collect::<Vec<_>>())
            };
            rows.push(self.iter_actors().map(compute_value).collect());
        }
        rows
    }

    fn get_vote_delay(&self, voter: ActorId) -> usize {
        self.vote_delay.filter(|_| voter.group == STEP_GROUP).unwrap_or(1)
    }

    /// Returns the number of steps that `voter` has run when it votes for `step`.
    fn get_voter_step(&self, voter: ActorId, step: usize) -> usize {
        (step + 1).saturating_sub(self.get_vote_delay(voter))
    }

    fn list_voters(&self, actor: ActorId, step: usize) -> Vec<ActorId> {
        let is_active = |&voter: &ActorId| {
            self.get_edge_state(voter, actor, self.get_voter_step(voter, step)) == EdgeState::Active
        };
        let mut voters: Vec<_> = self.iter_actors().filter(is_active).collect();
        voters.sort();
        voters
    }

    /// `step` is the number of steps that `voter` has run.
    fn get_edge_state(&self, voter: ActorId, recipient: ActorId, step: usize) -> EdgeState {
        let voters = &self.vertices[recipient.key as usize].voters;
        match (voters.iter().position(|index| *index as u64 == voter.key), self.rewiring_period) {
            (None, _) => EdgeState::Absent,
            (Some(1..), Some(period)) => {
                let seed =
                    FxBuildHasher.hash_one((voter, recipient, step / period, self.step_count));
                [EdgeState::Active, EdgeState::Ignored, EdgeState::Absent]
                    [Rng::with_seed(seed).usize(..3)]
            }
            (Some(_), _) => EdgeState::Active,
        }
    }
}

impl VertexState {
    pub(super) fn check(self, actor: ActorId, reference: &[Vec<u64>]) -> Result<(), Violation> {
        let expected = reference.get(self.step).map(|row| row[actor.key as usize]);
        ensure!(expected == Some(self.value), Step, "{actor} has {self:?}, not {expected:?}");
        Ok(())
    }
}

pub(crate) fn is_vertex(actor: ActorId) -> bool {
    [STEP_GROUP, SOURCE_GROUP].contains(&actor.group)
}

impl Handler<'_> {
    /// An ordinary turn's sends can be refused, so the first vote is left to a paced timer.
    pub(super) fn start_vertex(&mut self) {
        if self.state.vertex.is_some() {
            return;
        }
        let actor = self.context.get_actor();
        if !is_vertex(actor) {
            return self.set_timer(VOTE_TIMER, self.workload.turn.wall, Pacing::AllRecipients);
        }
        self.state.vertex = Some(VertexState {
            step: 0,
            value: actor.key,
            has_voted: false,
            has_explicit_steps: false,
        });
        let graph = &self.workload.config.step_graph;
        if actor.group == STEP_GROUP {
            self.context.set_step_period(graph.step_period);
            if let Some(delay) = graph.vote_delay {
                self.context.set_vote_delay(STEP_GROUP, delay as u64);
            }
        }
        // Step 0 can then precede the timer, and sends two votes.
        if graph.rewiring_period.is_none() && graph.vote_delay.is_none() {
            self.set_voters(0);
        }
        self.set_timer(VOTE_TIMER, self.workload.turn.wall, Pacing::AllRecipients);
    }

    pub(super) fn handle_vote_timer(&mut self) {
        if self.workload.model_run.is_some() {
            self.context.send(DRIVER, &[]).expect("the turn is paced");
            return self.workload.history.record_ignored_votes(self.turn, vec![DRIVER], 0);
        } else if !is_vertex(self.context.get_actor()) {
            return self.start_reduction();
        }
        self.set_voters(0);
        self.send_vote();
        if self.context.get_actor().group == SOURCE_GROUP && self.advance_vertex(&[]) {
            let due = self.workload.turn.wall + self.get_step_time().as_micros() as u64;
            self.set_timer(VOTE_TIMER, due, Pacing::AllRecipients);
        }
    }

    pub(super) fn handle_step(&mut self, votes: &mut Messages<'_>) -> Result<(), Violation> {
        let actor = self.context.get_actor();
        let vertex =
            self.state.vertex.ok_or_else(|| violation!(Step, "{actor} steps without voters"))?;
        let (mut senders, mut values) = (Vec::new(), Vec::new());
        for vote in votes {
            let value = Vote::decode(vote.payload).ok().and_then(|vote| vote.value);
            let expected = self.workload.config.step_graph.get_voter_step(vote.actor, vertex.step);
            match self.take_message(vote.actor, value.unwrap_or_default())? {
                Reaction::Vote { step, value } if step == expected => values.push(value),
                other => return Err(violation!(Step, "{actor} got {other:?} in {vertex:?}")),
            }
            senders.push(vote.actor);
        }
        let voters = self.workload.config.step_graph.list_voters(actor, vertex.step);
        let step = self.context.get_step();
        ensure!(step == Some(vertex.step as u64), Step, "{actor} runs step {step:?} in {vertex:?}");
        ensure!(senders == voters, Step, "{actor} got votes from {senders:?}, not {voters:?}");
        self.pacing = Pacing::AllRecipients;
        if !vertex.has_voted {
            self.cancel_timer(VOTE_TIMER);
            self.state.vertex = Some(VertexState { has_explicit_steps: true, ..vertex });
            self.send_vote();
        }
        values.extend(self.take_result()?);
        self.contribute_value(vertex.step, compute_step(vertex.value, &values))?;
        if self.advance_vertex(&values) {
            self.set_voters(vertex.step + 1);
            self.send_vote();
        }
        self.workload.turn.duration = Some(self.get_step_time()).filter(|time| !time.is_zero());
        Ok(())
    }

    /// Returns whether a step remains.
    fn advance_vertex(&mut self, votes: &[u64]) -> bool {
        let vertex = self.state.vertex.as_mut().expect("the vertex has started");
        (vertex.step, vertex.value) = (vertex.step + 1, compute_step(vertex.value, votes));
        vertex.step < self.workload.config.step_graph.step_count
    }

    fn set_voters(&mut self, step: usize) {
        let actor = self.context.get_actor();
        if actor.group == STEP_GROUP {
            let voters = self.workload.config.step_graph.list_voters(actor, step);
            let reducers = self.workload.config.step_graph.get_reducers();
            let distributor = reducers.map(|[_, distributor]| distributor);
            self.context.set_voters(voters.into_iter().rev().chain(distributor));
        }
    }

    /// An ignored vote is no message of the history, so the checker rejects a handler that gets it.
    fn send_vote(&mut self) {
        let vertex = self.state.vertex.as_mut().expect("the vertex has started");
        vertex.has_voted = true;
        let VertexState { step, value, has_explicit_steps, .. } = *vertex;
        let (graph, actor) = (&self.workload.config.step_graph, self.context.get_actor());
        let delay = graph.get_vote_delay(actor);
        if step + delay > graph.step_count {
            return;
        }
        // The runtime repeats the first vote for each step of the delay.
        let copy_count = if step == 0 { delay } else { 1 };
        let [active, ignored] = [EdgeState::Active, EdgeState::Ignored].map(|state| {
            let has_state = |other: &ActorId| graph.get_edge_state(actor, *other, step) == state;
            graph.iter_actors().filter(has_state).collect::<Vec<_>>().repeat(copy_count)
        });
        let has_step =
            has_explicit_steps || (actor.group == SOURCE_GROUP && graph.rewiring_period.is_some());
        // The first recipient is listed twice.
        let recipients = active.iter().chain(&ignored).chain(active.first());
        let keys: Vec<_> = recipients.map(|recipient| recipient.key).collect();
        let vote = Reaction::Vote { step, value };
        let (id, payload) = self.workload.create_message(actor, Some(self.turn), active, vote);
        self.workload.history.record_ignored_votes(self.turn, ignored, payload.len());
        tracing::debug!("sends vote {id:?} to {keys:?}");
        let step = has_step.then_some(step as u64);
        self.context.send_vote(STEP_GROUP, keys, step, Some(&payload), |recipient, error| {
            self.workload.turn.violation =
                Some(violation!(Pacing, "a vote of {actor} for {recipient} is refused: {error}"));
        });
    }

    fn get_step_time(&self) -> Duration {
        self.workload.config.step_graph.vertices[self.context.get_actor().key as usize].step_time
    }
}

/// The result depends on the order of `votes`.
fn compute_step(value: u64, votes: &[u64]) -> u64 {
    FxBuildHasher.hash_one((value, votes))
}
