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
    /// Sets each `Vertex::base_step`. `voters` has all voters, by index.
    pub(super) fn compute_base_steps(&mut self, voters: &[Vec<u32>]) {
        // For each actor, the recipients that are level with it or ahead by at most its lead.
        let mut dependents = vec![Vec::new(); self.vertices.len()];
        let (mut steps, mut input_steps, mut relay_pairs) = (Vec::new(), Vec::new(), Vec::new());
        for (index, vertex) in self.vertices.iter().enumerate() {
            let (mut has_sensor, mut has_relay) = (false, false);
            for voter_index in voters[index].iter().map(|it| *it as usize) {
                let voter = &self.vertices[voter_index];
                has_sensor |= voter.relays_input;
                let lead = vertex.next_step.checked_sub(voter.next_step);
                if voter.has_stepped && lead.is_some_and(|lead| lead <= voter.max_lead) {
                    dependents[voter_index].push(index as u32);
                } else if !voter.uses_steps && voter.is_relay() {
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
            for (index, vertex) in self.vertices.iter().enumerate().filter(|it| it.1.has_stepped) {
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

    /// Gives each relay the origin of its senders, or of their group if their pairs have been
    /// reclaimed. Returns whether any origin has changed.
    fn update_relay_origins(&self, origins: &mut [Origin]) -> bool {
        let merge = |left: Origin, right: Origin| [0, 1].map(|index| left[index].max(right[index]));
        // By group, and by whether the actors have stepped.
        let mut group_origins = FxHashMap::<_, Origin>::default();
        for (vertex, origin) in self.vertices.iter().zip(&*origins) {
            if vertex.send_source.is_some() {
                let entry = group_origins.entry((vertex.id.group, vertex.has_stepped)).or_default();
                *entry = merge(*entry, *origin);
            }
        }
        let mut has_changed = false;
        for (index, vertex) in self.vertices.iter().enumerate().filter(|it| !it.1.has_stepped) {
            let Some(VoteSource::ActorMessages(group)) = vertex.source.or(vertex.send_source)
            else {
                continue;
            };
            let origin = (vertex.senders.iter().map(|sender| *sender as usize))
                .filter(|sender| self.vertices[*sender].id.group == group)
                .map(|sender| origins[sender])
                .reduce(merge)
                .or_else(|| {
                    [true, false].iter().find_map(|it| group_origins.get(&(group, *it)).copied())
                })
                .unwrap_or(UNKNOWN_ORIGIN);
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
