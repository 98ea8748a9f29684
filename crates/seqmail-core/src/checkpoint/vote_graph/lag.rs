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

    /// Returns `None` if every actor with voters, or with votes for a step below its limit, is at
    /// `limits`. Otherwise it returns the likeliest cause. A reducer counts only through its recipients.
    pub fn find_lagging_actor(
        &self,
        application: &Application,
        limits: &StepCounts,
    ) -> Option<LaggingActor> {
        let is_below =
            |vertex: &Vertex, step| limits.get(&vertex.id.group).is_some_and(|limit| step < *limit);
        let is_below_limit = |vertex: &Vertex| is_below(vertex, vertex.progress.next_step);
        let get_vertex = |index: u32| &self.vertices[index as usize];
        let waits = self.list_missing_votes(is_below_limit).into_iter().map(|(voter, waiter)| {
            let voter = get_vertex(voter);
            let cause = match voter.voters.is_empty() {
                true => LagCause::Input(voter.id),
                false if is_below_limit(voter) => LagCause::Vote(voter.id),
                false => LagCause::Limit(voter.id),
            };
            (get_vertex(waiter), cause)
        });
        let unused_votes = self.queues.iter().filter_map(|queue| {
            let (voter, recipient) = (get_vertex(queue.voter), get_vertex(queue.recipient));
            (recipient.voters.is_empty()
                && is_below(recipient, queue.steps.start)
                && !recipient.may_keep_any_vote(voter, application))
            .then_some((recipient, LagCause::NoVoters(voter.id)))
        });
        let others = self.vertices.iter().filter_map(|vertex| {
            let cause = match vertex.voters.len() {
                0 if vertex.has_timers && !vertex.summary.has_set_voters => LagCause::Starting,
                count if count > 0 && count == vertex.present_count => LagCause::Ready,
                _ => return None,
            };
            is_below_limit(vertex).then_some((vertex, cause))
        });
        let mut first_causes = [None; 2];
        for (vertex, cause) in waits.chain(unused_votes).chain(others) {
            let actor = LaggingActor { cause, actor: vertex.id, step: vertex.progress.next_step };
            let first = &mut first_causes[usize::from(application.is_reduction(vertex.id.group))];
            *first = Some(first.map_or(actor, |it| actor.min(it)));
        }
        let [actor, reducer] = first_causes;
        actor.map(|actor| match actor.cause {
            LagCause::Vote(_) => reducer.map_or(actor, |it| actor.min(it)),
            _ => actor,
        })
    }

    /// Returns the indexes of the voter and the waiter, for the actors that `is_selected`.
    fn list_missing_votes(&self, is_selected: impl Fn(&Vertex) -> bool) -> Vec<(u32, u32)> {
        let queues = self.queues.iter();
        let queued_pairs: FxHashSet<_> = queues
            .filter(|queue| is_selected(&self.vertices[queue.recipient as usize]))
            .map(|queue| (queue.voter, queue.recipient))
            .collect();
        let waiters = (0..).zip(&self.vertices).filter(|(_, vertex)| is_selected(vertex));
        waiters
            .flat_map(|(waiter, vertex)| vertex.voters.iter().map(move |voter| (*voter, waiter)))
            .filter(|pair| !queued_pairs.contains(pair))
            .collect()
    }
}
