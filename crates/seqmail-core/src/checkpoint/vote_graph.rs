//! The voters and queued votes of a cut, and the rule for the votes that a finished run may have.
//!
//! A vote may stay if its recipient has removed its voters and has no timer, or if it is from a step
//! and its recipient has had the whole input. `docs/launching.md` states the rule for users.

mod lag;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{ActorRecord, Queue};
use crate::id::{ActorId, GroupId, SequenceNumber};
use crate::turn::{Application, StepProgress, Vote, VoteSource, VoteStep, VoteSummary};
use crate::types::is_combiner_key;

#[derive(Default)]
pub(super) struct VoteGraph {
    indexes: FxHashMap<ActorId, u32>,
    vertices: Vec<Vertex>,
    /// `VoteHistory::base_counts`, by voter and recipient.
    base_counts: FxHashMap<(ActorId, ActorId), u64>,
    queues: Vec<VoteQueue>,
}

/// The stored vote of a pair that has the highest sequence number.
#[derive(Clone, Copy)]
pub(super) struct LastVote {
    pub sequence: u64,
    pub step: VoteStep,
}

/// An actor, or an address that is only named as a voter or has votes queued.
#[derive(Default)]
struct Vertex {
    id: ActorId,
    /// In ascending order.
    voters: Vec<u32>,
    /// How many of `voters` have a vote queued.
    present_count: usize,
    progress: StepProgress,
    /// The step after the last one that it has run. Below its next step if it has skipped steps.
    end_step: u64,
    summary: VoteSummary,
    has_timers: bool,
}

/// A pair's votes for its recipient's next step and later ones.
struct VoteQueue {
    voter: u32,
    recipient: u32,
    steps: Range<u64>,
    /// Whether the votes name their steps. A counted vote does not show which turn has sent it.
    is_numbered: bool,
    /// At least the number of votes that the pair has ever had.
    last_sequence: u64,
}

impl VoteGraph {
    /// Returns the indexes of both actors.
    pub fn find_pair(&mut self, voter: ActorId, recipient: ActorId) -> (u32, u32) {
        (self.find_index(voter), self.find_index(recipient))
    }

    pub fn add_actor(&mut self, actor: &ActorRecord) {
        let (id, history) = (actor.id, actor.vote_history.as_deref());
        let inbound_bases = (history.iter().flat_map(|history| &history.base_counts))
            .map(|(voter, count)| ((*voter, id), *count));
        // The recipient learns a pair's base from its first vote, which may still be queued.
        let outbound_bases = (actor.edge_history.iter().flat_map(|edges| &edges.base_counts))
            .map(|(recipient, count)| ((id, *recipient), *count));
        for (pair, count) in inbound_bases.chain(outbound_bases) {
            let base_count = self.base_counts.entry(pair).or_default();
            *base_count = count.max(*base_count);
        }
        let mut voters: Vec<_> = actor.voters.iter().map(|id| self.find_index(*id)).collect();
        voters.sort_unstable();
        let progress = actor.step_progress.clone().unwrap_or_default();
        let end_step = if progress.next_step > progress.first_step.min(progress.voters_step) {
            progress.next_step
        } else {
            let voter_ends = history.iter().flat_map(|history| history.voter_ends.values());
            let forgotten_end = actor.edge_history.iter().map(|edges| &edges.forgotten_voter_end);
            voter_ends.chain(forgotten_end).copied().max().unwrap_or(0)
        };
        let index = self.find_index(id);
        self.vertices[index as usize] = Vertex {
            id,
            voters,
            present_count: 0,
            progress,
            end_step,
            summary: history.map(|history| history.summary).unwrap_or_default(),
            has_timers: !actor.timers.is_empty(),
        };
    }

    /// Adds a pair's `count` queued votes, after all actors. Returns how many are not for past steps.
    pub fn add_votes(&mut self, (voter, recipient): (u32, u32), count: u64, last: LastVote) -> u64 {
        let voter_id = self.vertices[voter as usize].id;
        let vertex = &mut self.vertices[recipient as usize];
        let (next_step, vote) = (vertex.progress.next_step, Vote { step: last.step, value: None });
        let base_count = self.base_counts.get(&(voter_id, vertex.id)).copied();
        let end_step = (vote.get_step(SequenceNumber(last.sequence), base_count))
            .map(|step| step.0)
            .map_or(next_step.saturating_add(count), |step| step.saturating_add(1));
        let count = count.min(end_step.saturating_sub(next_step));
        if count > 0 {
            vertex.present_count += usize::from(vertex.voters.binary_search(&voter).is_ok());
            let (steps, is_numbered) = (end_step - count..end_step, last.step != VoteStep::Counted);
            let last_sequence = last.sequence;
            self.queues.push(VoteQueue { voter, recipient, steps, is_numbered, last_sequence });
        }
        count
    }

    pub fn list_ready_steps(&self) -> Vec<(ActorId, u64)> {
        let is_ready = |vertex: &&Vertex| vertex.present_count == vertex.voters.len().max(1);
        self.vertices.iter().filter(is_ready).map(|it| (it.id, it.progress.next_step)).collect()
    }

    /// Returns `Backlog::started_actors`.
    pub fn list_started_actors(&self) -> Vec<(ActorId, u64)> {
        let is_started = |it: &&Vertex| it.progress.next_step > 0 || !it.voters.is_empty();
        self.vertices.iter().filter(is_started).map(|it| (it.id, it.progress.first_step)).collect()
    }

    /// Returns `Backlog::next_steps`.
    pub fn find_next_steps(&self) -> BTreeMap<GroupId, RangeInclusive<u64>> {
        let mut ranges = BTreeMap::new();
        let has_run_step = |it: &&Vertex| it.end_step == it.progress.next_step && it.end_step > 0;
        for vertex in self.vertices.iter().filter(has_run_step) {
            let step = vertex.end_step;
            let range = ranges.entry(vertex.id.group).or_insert(step..=step);
            *range = step.min(*range.start())..=step.max(*range.end());
        }
        ranges
    }

    /// Returns the votes that may not stay.
    pub fn list_required_votes(&self, application: &Application) -> Vec<Queue> {
        let input_lengths = self.compute_input_lengths();
        let awaited_lengths = self.compute_awaited_lengths();
        let find_required_votes = |queue: &VoteQueue| {
            let [voter, recipient] =
                [queue.voter, queue.recipient].map(|index| &self.vertices[index as usize]);
            let Range { start, end } = queue.steps;
            let input_length = input_lengths[queue.recipient as usize];
            // A lead or a higher step rate can take a recipient beyond an input that it still lacks.
            let awaits_shorter_input = awaited_lengths[queue.recipient as usize]
                .is_some_and(|length| Some(length) < input_length);
            let is_reducer = |vertex: &Vertex| application.is_reduction(vertex.id.group);
            // The reducer of a block without contributors is ahead of the others.
            let has_no_contribution = is_reducer(voter)
                && is_reducer(recipient)
                && voter.voters.iter().all(|index| is_reducer(&self.vertices[*index as usize]));
            let required_end = if has_no_contribution
                || recipient.may_keep_any_vote(voter, application)
                || self.has_ended_reduction(recipient, application)
            {
                start
            } else if queue.is_numbered && voter.has_steps() && !awaits_shorter_input {
                let outside_steps = voter.find_votes_outside_steps(recipient.id.group);
                let has_outside_vote = outside_steps.start.max(start) < outside_steps.end.min(end);
                let surplus_end = voter.find_surplus_end(
                    queue,
                    recipient,
                    input_length.is_some(),
                    [queue.voter, queue.recipient].map(|it| awaited_lengths[it as usize]),
                );
                (input_length.unwrap_or(voter.end_step)).max(surplus_end).max(if has_outside_vote {
                    outside_steps.end
                } else {
                    0
                })
            } else {
                end
            };
            let count = required_end.clamp(start, end) - start;
            (count > 0).then_some(Queue { sender: voter.id, recipient: recipient.id, count })
        };
        self.queues.iter().filter_map(find_required_votes).collect()
    }

    /// Returns the votes for reducers that do not name their voter. A reducer that has members fails
    /// on such a vote. One without any cannot tell it from a vote that precedes `start_reduction`.
    pub fn list_stray_contributions(&self, application: &Application) -> Vec<Queue> {
        let find_stray_votes = |queue: &VoteQueue| {
            let [voter, recipient] =
                [queue.voter, queue.recipient].map(|index| &self.vertices[index as usize]);
            let count = queue.steps.end - queue.steps.start;
            (application.is_reduction(recipient.id.group)
                && !application.is_reduction(voter.id.group)
                && !self.has_ended_reduction(recipient, application)
                && (recipient.voters.is_empty()
                    || queue.steps.start <= recipient.progress.next_step)
                && recipient.voters.binary_search(&queue.voter).is_err())
            .then_some(Queue { sender: voter.id, recipient: recipient.id, count })
        };
        self.queues.iter().filter_map(find_stray_votes).collect()
    }

    /// Returns those of `strays` that no later start or `join` can include. The reducers that read
    /// the combiners name all of them at once, so one of those shows which blocks have no member.
    pub fn list_omitted_contributions(&self, strays: &[Queue]) -> Vec<Queue> {
        let mut combiners = FxHashMap::<GroupId, FxHashSet<u64>>::default();
        let groups: FxHashSet<_> = strays.iter().map(|queue| queue.recipient.group).collect();
        for vertex in self.vertices.iter().filter(|vertex| groups.contains(&vertex.id.group)) {
            for voter in vertex.voters.iter().map(|index| self.vertices[*index as usize].id) {
                if voter.group == vertex.id.group && is_combiner_key(voter.key) {
                    combiners.entry(voter.group).or_default().insert(voter.key);
                }
            }
        }
        let is_omitted = |Queue { recipient, .. }: &&Queue| {
            combiners.get(&recipient.group).is_some_and(|keys| !keys.contains(&recipient.key))
        };
        strays.iter().filter(is_omitted).copied().collect()
    }

    /// Whether `vertex` is a reducer whose root has stopped, because the last contributor has left.
    /// A former contributor without steps still contributes `None`.
    fn has_ended_reduction(&self, vertex: &Vertex, application: &Application) -> bool {
        let [index] = vertex.voters[..] else { return false };
        let root = &self.vertices[index as usize];
        root.id.group == vertex.id.group
            && root.voters.is_empty()
            && root.summary.has_set_voters
            && application.is_reduction(root.id.group)
    }

    /// Returns, by index, the most steps that a connected actor has run which has a voter without
    /// steps. Voters and queued votes connect actors.
    fn compute_input_lengths(&self) -> Vec<Option<u64>> {
        let mut parents: Vec<_> = (0..self.vertices.len() as u32).collect();
        let named_pairs = (0..).zip(&self.vertices).flat_map(|(recipient, vertex)| {
            vertex.voters.iter().map(move |voter| (*voter, recipient))
        });
        let queued_pairs = self.queues.iter().map(|queue| (queue.voter, queue.recipient));
        for (voter, recipient) in named_pairs.chain(queued_pairs) {
            let root = find_root(&mut parents, voter);
            parents[root as usize] = find_root(&mut parents, recipient);
        }
        let roots: Vec<_> =
            (0..parents.len() as u32).map(|index| find_root(&mut parents, index)).collect();
        let mut lengths = vec![None; roots.len()];
        for (vertex, root) in self.vertices.iter().zip(&roots) {
            if vertex.voters.iter().any(|voter| !self.vertices[*voter as usize].has_steps()) {
                let length = &mut lengths[*root as usize];
                *length = Some(vertex.end_step).max(*length);
            }
        }
        roots.iter().map(|root| lengths[*root as usize]).collect()
    }

    /// Returns, by index, the longest input whose end an actor waits for, directly or through the
    /// voters that it waits for.
    fn compute_awaited_lengths(&self) -> Vec<Option<u64>> {
        let queued_pairs: FxHashSet<_> =
            self.queues.iter().map(|queue| (queue.voter, queue.recipient)).collect();
        let (mut waiters, mut input_ends) = (vec![Vec::new(); self.vertices.len()], Vec::new());
        for (recipient, vertex) in (0..).zip(&self.vertices) {
            for &voter in
                vertex.voters.iter().filter(|it| !queued_pairs.contains(&(**it, recipient)))
            {
                if self.vertices[voter as usize].has_steps() {
                    waiters[voter as usize].push(recipient);
                } else {
                    input_ends.push((Reverse(vertex.end_step), recipient));
                }
            }
        }
        input_ends.sort_unstable();
        let mut lengths = vec![None; self.vertices.len()];
        for (Reverse(length), index) in input_ends {
            let mut stack = vec![index];
            while let Some(index) = stack.pop() {
                if lengths[index as usize].is_none() {
                    lengths[index as usize] = Some(length);
                    stack.extend(&waiters[index as usize]);
                }
            }
        }
        lengths
    }

    fn find_index(&mut self, id: ActorId) -> u32 {
        *self.indexes.entry(id).or_insert_with(|| {
            self.vertices.push(Vertex { id, ..Vertex::default() });
            self.vertices.len() as u32 - 1
        })
    }
}

impl Vertex {
    /// Whether it has voters, or a step has sent its last vote. Format versions 1 and 2 do not
    /// record the latter.
    fn has_steps(&self) -> bool {
        let has_step_vote = match self.summary.source {
            Some(source) => source == VoteSource::Step,
            None => self.end_step > 0,
        };
        !self.voters.is_empty() || has_step_vote
    }

    /// Whether it has removed its voters, or has never set any and `voter` is a reduction. A timer
    /// may set them again.
    fn may_keep_any_vote(&self, voter: &Self, application: &Application) -> bool {
        let is_unused_result =
            self.progress.next_step == 0 && application.is_reduction(voter.id.group);
        self.voters.is_empty()
            && !self.has_timers
            && (self.summary.has_set_voters || is_unused_result)
    }

    /// If this actor has sent more than one vote for each of its steps, the input's length may say
    /// nothing about the recipient's steps. Returns the first step whose vote may stay then, or else 0.
    fn find_surplus_end(
        &self,
        queue: &VoteQueue,
        recipient: &Self,
        has_input: bool,
        [awaited_length, recipient_awaited_length]: [Option<u64>; 2],
    ) -> u64 {
        let lead = self.progress.vote_leads.iter().find(|lead| lead.group == recipient.id.group);
        let (lead, initial_end) = (lead.map_or(0, |lead| lead.step_count), self.summary.vote_end);
        let vote_count = queue.steps.end.min(queue.last_sequence);
        let has_higher_rate = self.summary.source == Some(VoteSource::Step)
            && vote_count > self.end_step + lead.max(initial_end);
        // This actor is slower than the input, and its votes only restore the input's rate.
        let has_input_rate = awaited_length
            .is_some_and(|length| self.end_step < length && recipient.end_step / 2 < length);
        if !has_higher_rate || has_input_rate {
            return 0;
        }
        let lead = lead.max(initial_end.saturating_sub(self.progress.first_step));
        let step_count = self.end_step.saturating_sub(self.progress.first_step).max(1);
        let votes_per_step = vote_count.saturating_sub(lead).div_ceil(step_count);
        // The recipient can end within this actor's last step, but must start it if that had input.
        let last_step_count = match recipient_awaited_length {
            _ if !has_input => votes_per_step,
            Some(_) => votes_per_step.saturating_sub(1),
            None => 0,
        };
        queue.steps.end.saturating_sub(lead + last_step_count)
    }

    /// Returns the steps of `group` for which a message or a timer may have voted, after this
    /// actor's first step.
    fn find_votes_outside_steps(&self, group: GroupId) -> Range<u64> {
        let lead = self.progress.vote_leads.iter().find(|lead| lead.group == group);
        let StepProgress { first_step, next_step, .. } = self.progress;
        let start = first_step.saturating_add(lead.map_or(0, |lead| lead.step_count));
        if next_step > first_step { start..self.summary.vote_end } else { 0..0 }
    }
}

/// Returns the root of `index` in a union-find forest, and halves its path.
fn find_root(parents: &mut [u32], mut index: u32) -> u32 {
    while parents[index as usize] != index {
        parents[index as usize] = parents[parents[index as usize] as usize];
        index = parents[index as usize];
    }
    index
}
