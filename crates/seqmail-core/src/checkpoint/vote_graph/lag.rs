//! Decides whether the steps of a cut have reached their limits.

use rustc_hash::FxHashSet;

use super::{Vertex, VoteGraph};
use crate::checkpoint::{LagCause, LaggingActor};
use crate::placement::StepCounts;
use crate::turn::Application;

impl VoteGraph {
    /// Returns `Backlog::step_counts`.
    pub fn count_steps(&self) -> StepCounts {
        let mut counts = StepCounts::new();
        for vertex in self.vertices.iter().filter(|vertex| vertex.end_step > 0) {
            let count = counts.entry(vertex.id.group).or_default();
            *count = vertex.end_step.max(*count);
        }
        counts
    }

    /// Returns the likeliest cause among the actors that can still run a step under `limits`. A
    /// reducer counts only through its recipients.
    pub fn find_lagging_actor(
        &self,
        application: &Application,
        limits: &StepCounts,
    ) -> Option<LaggingActor> {
        let is_below_limit = |vertex: &Vertex| {
            limits.get(&vertex.id.group).is_some_and(|limit| vertex.progress.next_step < *limit)
        };
        let missing_votes = self.list_missing_votes(is_below_limit);
        let mut is_held: Vec<_> =
            (self.vertices.iter()).map(|it| !it.voters.is_empty() && !is_below_limit(it)).collect();
        let mut stack: Vec<_> =
            (0..is_held.len() as u32).filter(|it| is_held[*it as usize]).collect();
        while let Some(voter) = stack.pop() {
            if self.vertices[voter as usize].has_timers {
                continue;
            }
            let start = missing_votes.partition_point(|pair| pair.0 < voter);
            for (_, waiter) in missing_votes[start..].iter().take_while(|pair| pair.0 == voter) {
                if !std::mem::replace(&mut is_held[*waiter as usize], true) {
                    stack.push(*waiter);
                }
            }
        }
        let waits = missing_votes.iter().map(|&(voter, waiter)| {
            let Vertex { id, voters, .. } = &self.vertices[voter as usize];
            let cause = match voters.is_empty() {
                true => LagCause::Input(*id),
                false if is_held[voter as usize] => LagCause::Timer(*id),
                false => LagCause::Vote(*id),
            };
            (waiter as usize, cause)
        });
        let others = self.vertices.iter().enumerate().filter_map(|(index, vertex)| {
            let cause = match vertex.voters.len() {
                0 if vertex.has_timers && !vertex.summary.has_set_voters => LagCause::Starting,
                count if count > 0 && count == vertex.present_count => LagCause::Ready,
                _ => return None,
            };
            is_below_limit(vertex).then_some((index, cause))
        });
        let candidates = waits.chain(others).filter(|(index, _)| !is_held[*index]);
        let candidates = candidates.map(|(index, cause)| {
            let Vertex { id, progress, .. } = &self.vertices[index];
            LaggingActor { actor: *id, step: progress.next_step, cause }
        });
        (candidates.filter(|it| !application.is_reduction(it.actor.group)))
            .min_by_key(|it| (it.cause, it.actor))
    }

    /// Returns the sorted indexes of the voter and the waiter, for the actors that `is_selected`.
    fn list_missing_votes(&self, is_selected: impl Fn(&Vertex) -> bool) -> Vec<(u32, u32)> {
        let queues = self.queues.iter();
        let queued_pairs: FxHashSet<_> = queues
            .filter(|queue| is_selected(&self.vertices[queue.recipient as usize]))
            .map(|queue| (queue.voter, queue.recipient))
            .collect();
        let waiters = (0..).zip(&self.vertices).filter(|(_, vertex)| is_selected(vertex));
        let mut pairs: Vec<_> = waiters
            .flat_map(|(waiter, vertex)| vertex.voters.iter().map(move |voter| (*voter, waiter)))
            .filter(|pair| !queued_pairs.contains(pair))
            .collect();
        pairs.sort_unstable();
        pairs
    }
}
