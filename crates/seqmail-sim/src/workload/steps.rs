//! A lock-step computation on a graph, and its single-process reference.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::turn::{Messages, Pacing, TimerId};
use serde::{Deserialize, Serialize};

use super::{Handler, Reaction};
use crate::checker::{Violation, ensure, violation};
use crate::random::{Draw, Rng, millis};

pub(crate) const STEP_GROUP: GroupId = 3;
pub(crate) const SOURCE_GROUP: GroupId = 4;
pub(super) const VOTE_TIMER: TimerId = 100;

/// Each vertex sends `step_count` votes to the vertices that list it as a voter.
#[derive(Clone, Debug, Default)]
pub struct StepGraph {
    pub vertices: Vec<Vertex>,
    pub step_count: usize,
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
        Self { vertices: (0..vertex_count).map(draw_vertex).collect(), step_count }
    }

    /// Returns the value of each vertex after each step.
    pub(super) fn compute_reference(&self) -> Vec<Vec<u64>> {
        let mut rows = vec![(0..self.vertices.len() as u64).collect::<Vec<_>>()];
        for step in 0..self.step_count {
            let get_value = |actor: ActorId| rows[step][actor.key as usize];
            let compute_value = |actor| {
                let votes = self.list_voters(actor).into_iter().map(get_value);
                compute_step(get_value(actor), &votes.collect::<Vec<_>>())
            };
            rows.push(self.iter_actors().map(compute_value).collect());
        }
        rows
    }

    fn list_voters(&self, actor: ActorId) -> Vec<ActorId> {
        let indexes = self.vertices[actor.key as usize].voters.iter();
        let mut voters: Vec<_> = indexes.map(|index| self.get_actor(*index)).collect();
        voters.sort();
        voters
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
        self.state.vertex = Some(VertexState { step: 0, value: actor.key, has_voted: false });
        if actor.group == STEP_GROUP {
            let voters = self.workload.config.step_graph.list_voters(actor);
            self.context.set_voters(voters.into_iter().rev());
        }
        self.set_timer(VOTE_TIMER, self.workload.turn.wall, Pacing::AllRecipients);
    }

    pub(super) fn handle_vote_timer(&mut self) {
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
            match self.take_message(vote.actor, vote.payload)? {
                Reaction::Vote { step, value } if step == vertex.step => values.push(value),
                other => return Err(violation!(Step, "{actor} got {other:?} in {vertex:?}")),
            }
            senders.push(vote.actor);
        }
        let voters = self.workload.config.step_graph.list_voters(actor);
        ensure!(senders == voters, Step, "{actor} got votes from {senders:?}, not {voters:?}");
        self.pacing = Pacing::AllRecipients;
        if !vertex.has_voted {
            self.cancel_timer(VOTE_TIMER);
            self.send_vote();
        }
        if self.advance_vertex(&values) {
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

    fn send_vote(&mut self) {
        let vertex = self.state.vertex.as_mut().expect("the vertex has started");
        vertex.has_voted = true;
        let vote = Reaction::Vote { step: vertex.step, value: vertex.value };
        let (graph, index) = (&self.workload.config.step_graph, self.context.get_actor().key);
        let has_voter =
            |other: &ActorId| graph.vertices[other.key as usize].voters.contains(&(index as usize));
        self.send(graph.iter_actors().filter(has_voter).collect(), vote);
    }

    fn get_step_time(&self) -> Duration {
        self.workload.config.step_graph.vertices[self.context.get_actor().key as usize].step_time
    }
}

/// The result depends on the order of `votes`.
fn compute_step(value: u64, votes: &[u64]) -> u64 {
    FxBuildHasher.hash_one((value, votes))
}
