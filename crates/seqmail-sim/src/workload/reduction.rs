//! A reduction over the step actors of the step graph.
//!
//! Its messages are not in the history, which only counts them. Its results enter each vertex's
//! value, which is compared with the reference.

use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;
use seqmail_core::format::{decode_value, encode_value};
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::reduction::{
    ReductionGroups, build_reducer_group, get_combiner_key, get_distributor_key,
};
use seqmail_core::turn::Group;

use super::Handler;
use super::steps::{STEP_GROUP, StepGraph};
use crate::checker::{Violation, violation};

pub(crate) const REDUCER_GROUP: GroupId = 5;
const GROUPS: ReductionGroups =
    ReductionGroups { reducers: REDUCER_GROUP, contributors: STEP_GROUP, recipients: STEP_GROUP };

pub(super) fn build_group() -> Group {
    let combine = |values: &[&[u8]]| {
        let values: Result<Vec<u64>, _> = values.iter().map(|bytes| decode_value(bytes)).collect();
        let result = combine_values(values.map_err(|error| error.to_string())?);
        Ok(encode_value(&result.ok_or("a reducer combines no values")?))
    };
    build_reducer_group(GROUPS, Arc::new(combine))
}

/// The result depends on the order of `values`. A graph's keys are in one block.
pub(super) fn combine_values(values: impl IntoIterator<Item = u64>) -> Option<u64> {
    values.into_iter().reduce(|left, right| FxBuildHasher.hash_one((left, right)))
}

impl StepGraph {
    /// Returns the combiner and the distributor, if the graph has a reduction.
    pub fn get_reducers(&self) -> Option<[ActorId; 2]> {
        let key = self.reduction_delay.and(self.iter_step_keys().next())?;
        let keys = [get_combiner_key(key), get_distributor_key(key)];
        Some(keys.map(|key| ActorId { group: REDUCER_GROUP, key }))
    }

    pub(super) fn iter_step_keys(&self) -> impl Iterator<Item = u64> {
        self.iter_actors().filter(|actor| actor.group == STEP_GROUP).map(|actor| actor.key)
    }
}

impl Handler<'_> {
    /// Call in a paced turn of an actor that is no vertex.
    pub(super) fn start_reduction(&mut self) {
        let graph = &self.workload.config.step_graph;
        let delay = graph.reduction_delay.expect("the graph has a reduction") as u64;
        let reducers = GROUPS.plan_reducers(graph.iter_step_keys(), graph.iter_step_keys(), delay);
        for (reducer, setup) in reducers.expect("the graph has step actors") {
            let payload = encode_value(&setup);
            self.context.send(reducer, &payload).expect("the turn is paced");
            self.workload.history.record_ignored_votes(self.turn, vec![reducer], payload.len());
        }
    }

    /// Returns the running step's result, unless it is empty or the graph has no reduction.
    pub(super) fn take_result(&mut self) -> Result<Option<u64>, Violation> {
        let Some([_, distributor]) = self.workload.config.step_graph.get_reducers() else {
            return Ok(None);
        };
        self.workload.history.record_reducer_input(self.turn, distributor);
        match self.context.iter_typed_votes(REDUCER_GROUP).collect::<Vec<_>>()[..] {
            [_] => (self.context.get_result(REDUCER_GROUP).flatten().map(decode_value).transpose())
                .map_err(|error| violation!(Integrity, "a reduction's result has {error}")),
            ref results => Err(violation!(Step, "a step got the results {results:?}")),
        }
    }

    /// Does nothing if no step would take the result.
    pub(super) fn contribute_value(&mut self, step: usize, value: u64) -> Result<(), Violation> {
        let graph = &self.workload.config.step_graph;
        let is_needed = graph.reduction_delay.is_some_and(|delay| step + delay < graph.step_count);
        let Some([combiner, _]) = graph.get_reducers().filter(|_| is_needed) else { return Ok(()) };
        let payload = encode_value(&value);
        self.workload.history.record_ignored_votes(self.turn, vec![combiner], payload.len());
        (self.context.contribute(REDUCER_GROUP, Some(&payload)))
            .map_err(|error| violation!(Pacing, "a contribution is refused: {error}"))
    }
}
