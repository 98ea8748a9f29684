//! Finds the steps that only vote delays have added after the end of a model's input.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::Graph;
use crate::turn::VoteSource;

/// The votes behind a longer path of relays count as possible input.
const MAX_RELAY_DEPTH: usize = 8;

/// The highest next step and base step of the step actors that cause an actor's sends.
type Origin = [u64; 2];

const UNKNOWN_ORIGIN: Origin = [u64::MAX; 2];

impl Graph {
    /// Sets each `Vertex::base_step`.
    pub(super) fn compute_base_steps(&mut self) {
        // For each actor, the recipients that are level with it or ahead by at most its lead.
        let mut dependents = vec![Vec::new(); self.vertices.len()];
        let (mut steps, mut input_steps, mut relay_pairs) = (Vec::new(), Vec::new(), Vec::new());
        for (index, vertex) in self.vertices.iter().enumerate() {
            let (mut has_sensor, mut has_relay) = (false, false);
            for voter_index in vertex.voters.iter().map(|it| *it as usize) {
                let voter = &self.vertices[voter_index];
                has_sensor |= voter.relays_input;
                let lead = vertex.next_step.checked_sub(voter.next_step);
                if voter.has_step_votes() && lead.is_some_and(|lead| lead <= voter.max_lead) {
                    dependents[voter_index].push(index as u32);
                } else if !voter.is_step_voter && voter.is_relay() {
                    has_relay = true;
                    relay_pairs.push((voter_index, index));
                }
            }
            // A relay answers a step with a vote for the next, which is a lead of 1.
            steps.push(vertex.next_step.saturating_sub(has_relay.into()));
            input_steps.push(Reverse(if has_sensor { vertex.next_step } else { 0 }));
        }
        propagate_minimum(&mut input_steps, &dependents);
        let mut origins = vec![UNKNOWN_ORIGIN; self.vertices.len()];
        for _ in 0..MAX_RELAY_DEPTH {
            propagate_minimum(&mut steps, &dependents);
            for (index, vertex) in
                self.vertices.iter().enumerate().filter(|it| it.1.has_step_votes())
            {
                origins[index] = [vertex.next_step, steps[index].max(input_steps[index].0)];
            }
            if !self.update_relay_origins(&mut origins) {
                break;
            }
            for &(relay, recipient) in &relay_pairs {
                let [next_step, base_step] = origins[relay];
                if self.vertices[recipient].next_step <= next_step.saturating_add(1) {
                    steps[recipient] = steps[recipient].min(base_step);
                }
            }
        }
        for (vertex, [_, base_step]) in self.vertices.iter_mut().zip(origins) {
            vertex.base_step = base_step;
        }
    }

    /// Gives each relay that only answers steps their origin. Returns whether any origin has changed.
    fn update_relay_origins(&self, origins: &mut [Origin]) -> bool {
        let merge = |left: Origin, right: Origin| [0, 1].map(|index| left[index].max(right[index]));
        let mut group_origins = FxHashMap::<_, Origin>::default();
        for (vertex, origin) in self.vertices.iter().zip(&*origins) {
            if vertex.send_sources.iter().any(|entry| entry.source == VoteSource::Step) {
                let entry = group_origins.entry(vertex.id.group).or_default();
                *entry = merge(*entry, *origin);
            }
        }
        let mut has_changed = false;
        let all_causes = self.vertices.iter().map(|vertex| &vertex.causes).enumerate();
        for (index, causes) in all_causes.filter(|(_, causes)| causes.is_only_feedback()) {
            let origin = (causes.step_actors.iter().map(|actor| origins[*actor as usize]))
                .chain(causes.iter_step_groups().map(|group| group_origins[&group]))
                .fold(Origin::default(), merge);
            has_changed |= std::mem::replace(&mut origins[index], origin) != origin;
        }
        has_changed
    }
}

/// Lowers each of `values` to the least one from which a path of `dependents` leads to it.
fn propagate_minimum<T: Copy + Ord>(values: &mut [T], dependents: &[Vec<u32>]) {
    let mut stack: Vec<_> = (0..values.len()).collect();
    stack.sort_unstable_by_key(|index| Reverse(values[*index]));
    while let Some(index) = stack.pop() {
        for dependent in dependents[index].iter().map(|it| *it as usize) {
            if values[index] < values[dependent] {
                values[dependent] = values[index];
                stack.push(dependent);
            }
        }
    }
}
