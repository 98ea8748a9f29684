//! Who waits for whose votes in a cut, and which actors can therefore still step.

mod base_steps;
mod causes;

use std::mem;

use rustc_hash::{FxHashMap, FxHashSet};

use self::causes::{Causes, GroupSources};
use crate::checkpoint::ActorRecord;
use crate::id::{ActorId, GroupId};
use crate::turn::{Application, EdgeHistory, Pacing, SendSources, Vote, VoteSource, VoteStep};

#[derive(Default)]
pub(super) struct Graph {
    indexes: FxHashMap<ActorId, u32>,
    vertices: Vec<Vertex>,
    /// `VoteHistory::base_counts`, by voter and recipient.
    base_counts: FxHashMap<(ActorId, ActorId), u64>,
    pub queues: Vec<VoteQueue>,
    /// How many more messages the actors that wait for room have handled than they have sent.
    pub unforwarded_count: u64,
    /// The sources of all sends, by the sender's and the recipient's group.
    group_sources: FxHashMap<(GroupId, GroupId), GroupSources>,
    /// The groups to which an actor that has a timer has sent ordinary messages from one.
    timer_recipient_groups: FxHashSet<GroupId>,
}

/// An actor, a client, or an address that only has messages queued.
#[derive(Default)]
pub(super) struct Vertex {
    pub id: ActorId,
    /// In ascending order.
    voters: Vec<u32>,
    /// The voters without a queued vote. Until the analysis, all voters.
    missing_voters: Vec<u32>,
    /// Empty if `is_step_voter`, or if `source` is unknown.
    causes: Causes,
    pub next_step: u64,
    /// What `FinishRule` compares with the step limit.
    position: u64,
    vote_end: u64,
    /// The most votes that it has sent to one recipient.
    vote_count: u64,
    /// `vote_count` without the steps that its explicit votes have skipped, as far as its pairs show.
    sent_vote_count: u64,
    /// The most of its votes that one recipient has queued.
    queued_vote_count: u64,
    /// The most steps by which its votes lead `next_step`.
    max_lead: u64,
    /// `next_step` without the steps that only the leads of its direct and indirect voters allow.
    /// Those steps have no new input, so no recipient must match them. A relay has the value of
    /// the step actors that it answers, and any other actor without a step has `u64::MAX`.
    pub base_step: u64,
    source: Option<VoteSource>,
    send_sources: SendSources,
    is_unnumbered: bool,
    /// It has set voters or skipped steps.
    uses_steps: bool,
    /// It has voters, or its last vote is from a step. Any other voter is a sensor, relay or clock.
    is_step_voter: bool,
    has_voters: bool,
    is_pruned: bool,
    pub has_stepped: bool,
    has_timer: bool,
    has_messages: bool,
    /// It has a timer, and nothing else has caused its last vote, or without votes any send.
    pub is_clock: bool,
    /// It has a `wake_when_room` timer, so it may hold refused input.
    pub awaits_room: bool,
    /// Its next step has all its votes.
    pub is_ready: bool,
    /// Queued messages, clocks and ready steps may lead to another step.
    pub may_step: bool,
    /// Those, or any other timer, may lead to another vote or message.
    pub may_resume: bool,
    /// Likewise without the sensors' own timers, which would delay every recurrent model's finish.
    pub may_tick: bool,
    /// Its next step needs only the steps and clocks that are not ahead of it.
    pub can_catch_up: bool,
    /// Only clients cause its votes.
    pub relays_input: bool,
    /// Queued messages, ready steps and the timers that have caused votes may lead to another vote.
    may_continue: bool,
    /// Among the causes of its votes is a timer that is set or that a step may set again, or a timer
    /// or step beyond the end of the trace.
    may_have_endless_cause: bool,
}

/// A pair's votes for its recipient's next step and later ones.
pub(super) struct VoteQueue {
    pub voter: u32,
    pub recipient: u32,
    pub count: u64,
    /// The step after that of the last vote.
    pub end_step: u64,
    pub delay: u16,
    has_certain_step: bool,
    /// The last vote is from a step, or precedes its voter's first.
    pub is_from_step: bool,
    /// The voter is one of the recipient's current voters.
    pub is_named: bool,
    /// The recipient has no voters, and would in time discard such votes.
    pub is_discardable: bool,
}

/// When a vertex has a property, given the vertices that have it.
enum Condition<'a> {
    Constant(bool),
    All(&'a [u32]),
    Any(&'a [u32]),
}

impl Vertex {
    pub fn is_waiting_to_join(&self) -> bool {
        self.next_step > 0 && !self.has_stepped && !self.is_ready
    }

    pub fn has_step_votes(&self) -> bool {
        self.is_step_voter && self.has_stepped
    }

    /// Whether a timer or a step may send it a message that causes a vote.
    fn may_get_messages(&self) -> bool {
        !self.relays_input || (self.is_relay() && self.may_resume)
    }

    /// Whether only a vote without new input can show that this relay is not a sensor.
    fn is_ambiguous(&self) -> bool {
        self.may_have_endless_cause
            || (self.causes.may_have_input() && !self.causes.step_actors.is_empty())
    }

    fn is_relay(&self) -> bool {
        matches!(self.source, Some(VoteSource::ActorMessages(_) | VoteSource::Mixed))
    }
}

impl Graph {
    pub fn find_index(&mut self, id: ActorId) -> u32 {
        *self.indexes.entry(id).or_insert_with(|| {
            self.vertices.push(Vertex { id, ..Vertex::default() });
            self.vertices.len() as u32 - 1
        })
    }

    pub fn get_ends(&self, queue: &VoteQueue) -> (&Vertex, &Vertex) {
        (&self.vertices[queue.voter as usize], &self.vertices[queue.recipient as usize])
    }

    pub fn iter_retrying_actors(&self) -> impl Iterator<Item = ActorId> {
        self.vertices.iter().filter(|vertex| vertex.awaits_room).map(|vertex| vertex.id)
    }

    pub fn add_actor(&mut self, actor: &ActorRecord, application: &Application) {
        let (id, history) = (actor.id, actor.vote_history.as_deref());
        let summary = history.map(|history| history.summary).unwrap_or_default();
        let send_sources = history.map(|it| it.send_sources.clone()).unwrap_or_default();
        let base_counts = history.iter().flat_map(|history| &history.base_counts);
        let inbound_bases = base_counts.map(|(voter, count)| ((*voter, id), *count));
        // The recipient learns a pair's base from its first vote, which may still be queued.
        let outbound_bases = (actor.edge_history.iter().flat_map(|edges| &edges.base_counts))
            .map(|(recipient, count)| ((id, *recipient), *count));
        for (pair, count) in inbound_bases.chain(outbound_bases) {
            let base_count = self.base_counts.entry(pair).or_default();
            *base_count = count.max(*base_count);
        }
        let voter_pairs =
            actor.inbound.iter().filter(|(peer, _)| actor.voters.binary_search(peer).is_ok());
        let count_votes = |&(voter, sequence): &(ActorId, u64)| {
            history.map_or(sequence, |history| history.count_votes(voter, sequence))
        };
        let (first_step, next_step) = match &actor.step_progress {
            Some(progress) => (progress.first_step, progress.next_step),
            None => (0, voter_pairs.map(count_votes).max().unwrap_or(0)),
        };
        let mut voters: Vec<_> = actor.voters.iter().map(|id| self.find_index(*id)).collect();
        voters.sort_unstable();
        let vote_pairs =
            actor.outbound.iter().copied().filter(|it| application.is_vote(id.group, it.0.group));
        let edges = actor.edge_history.as_deref();
        let vote_count = summary.estimate_clock_step(edges, vote_pairs.clone());
        let max_vote_count = (edges.unwrap_or(&EdgeHistory::default()))
            .compute_max_vote_count(vote_pairs, actor.sequence_floor);
        let is_timer_driven = match summary.source {
            Some(source) => source == VoteSource::Timer,
            None => send_sources
                .iter()
                .all(|it| matches!(it.source, VoteSource::Timer | VoteSource::Mixed)),
        };
        let (has_voters, has_timer) = (!voters.is_empty(), !actor.timers.is_empty());
        let leads = actor.step_progress.iter().flat_map(|progress| &progress.vote_leads);
        let initial_lead = summary.vote_end.saturating_sub(first_step).max(1);
        let vertex = Vertex {
            id,
            missing_voters: voters.clone(),
            voters,
            next_step,
            position: match application.get_voter_groups(id.group) {
                [] => vote_count,
                _ => next_step,
            },
            vote_end: summary.vote_end,
            max_lead: leads.map(|lead| lead.step_count).fold(initial_lead, u64::max),
            source: summary.source,
            send_sources,
            vote_count,
            sent_vote_count: vote_count.min(max_vote_count),
            is_unnumbered: has_voters && actor.step_progress.is_none(),
            uses_steps: has_voters || summary.has_set_voters || next_step > 0,
            is_step_voter: has_voters
                || summary.source.map_or(next_step > 0, |source| source == VoteSource::Step),
            has_voters,
            is_pruned: summary.has_set_voters && !has_voters,
            has_stepped: next_step > first_step,
            has_timer,
            is_clock: has_timer && is_timer_driven,
            awaits_room: actor.timers.iter().any(|it| matches!(it.pacing, Pacing::Recipient(_))),
            ..Vertex::default()
        };
        self.add_sources(&vertex, application);
        if vertex.awaits_room {
            let count = actor.handled_total.saturating_sub(actor.accepted_total);
            self.unforwarded_count = self.unforwarded_count.saturating_add(count);
        }
        let index = self.find_index(id);
        self.vertices[index as usize] = vertex;
    }

    pub fn add_messages(&mut self, recipient: u32) {
        self.vertices[recipient as usize].has_messages = true;
    }

    /// Adds `count` votes, of which the last has `sequence` and `step`. Returns how many are not stale.
    pub fn add_votes(
        &mut self,
        pair: (u32, u32),
        count: u64,
        sequence: u64,
        step: VoteStep,
    ) -> u64 {
        let [voter, recipient] = [pair.0, pair.1].map(|index| &self.vertices[index as usize]);
        let vote = Vote { step, value: None };
        let base_count = self.base_counts.get(&(voter.id, recipient.id)).copied();
        let end_step = (vote.get_step(sequence, base_count).filter(|_| !recipient.is_unnumbered))
            .map_or(recipient.next_step.saturating_add(count), |step| step.saturating_add(1));
        let count = count.min(end_step.saturating_sub(recipient.next_step));
        let is_from_step = match step {
            VoteStep::Counted => false,
            VoteStep::Exact(step) | VoteStep::Backdated { step, delay: 1 } => {
                step >= voter.vote_end || !voter.has_stepped
            }
            _ => true,
        };
        self.queues.extend((count > 0).then_some(VoteQueue {
            voter: pair.0,
            recipient: pair.1,
            count,
            end_step,
            delay: vote.get_delay(),
            has_certain_step: vote.has_certain_step(),
            is_from_step: is_from_step && voter.is_step_voter,
            is_named: recipient.voters.binary_search(&pair.0).is_ok(),
            is_discardable: false,
        }));
        count
    }

    /// Call once, after all actors and queues are added.
    pub fn analyze_actors(&mut self, application: &Application) {
        self.queues.sort_unstable_by_key(|queue| (queue.recipient, queue.voter));
        for queues in self.queues.chunk_by(|left, right| left.recipient == right.recipient) {
            let vertex = &mut self.vertices[queues[0].recipient as usize];
            let is_missing =
                |voter: &u32| queues.binary_search_by_key(voter, |it| it.voter).is_err();
            vertex.missing_voters.retain(is_missing);
            vertex.is_ready = vertex.has_voters && vertex.missing_voters.is_empty();
        }
        for queue in &mut self.queues {
            let [voter, recipient] =
                [queue.voter, queue.recipient].map(|index| &self.vertices[index as usize]);
            queue.is_discardable = (recipient.is_pruned && queue.has_certain_step)
                || (!recipient.uses_steps && application.is_reduction(voter.id.group));
            let queued_count = &mut self.vertices[queue.voter as usize].queued_vote_count;
            *queued_count = queue.count.max(*queued_count);
        }
        let max_trace_length = self.compute_max_trace_length();
        let step_recipient_groups = self.find_step_recipient_groups();
        for index in 0..self.vertices.len() {
            if !self.vertices[index].is_step_voter {
                let causes = self.trace_causes(index as u32, max_trace_length, application);
                let has_timer_cause = self.iter_vertices(&causes.timer_actors).any(|actor| {
                    actor.has_timer
                        || actor.has_voters
                        || step_recipient_groups.contains(&actor.id.group)
                });
                let vertex = &mut self.vertices[index];
                vertex.may_have_endless_cause =
                    has_timer_cause || causes.has_untraced_timer_or_step();
                (vertex.relays_input, vertex.causes) = (causes.is_only_input(), causes);
            }
        }
        let may_send = self.find_possible_senders(|_| false, |_| false);
        let may_resume = self.find_possible_senders(|_| true, |_| false);
        let may_continue = self.find_possible_senders(
            |_| false,
            |index| self.vertices[index].may_have_endless_cause && may_resume[index],
        );
        let may_tick = self.find_possible_senders(|vertex| !vertex.relays_input, |_| false);
        let is_behind_voters = |vertex: &Vertex| {
            let mut voters = vertex.missing_voters.iter();
            voters.any(|voter| self.vertices[*voter as usize].position > vertex.next_step)
        };
        let is_behind: Vec<_> = self.vertices.iter().map(is_behind_voters).collect();
        let will_vote = self.find_least_set(|index, vertex| match vertex.has_voters {
            true if !vertex.is_clock && !is_behind[index] => Condition::All(&vertex.missing_voters),
            _ => Condition::Constant(vertex.is_clock),
        });
        for (index, vertex) in self.vertices.iter_mut().enumerate() {
            let is_completed_by = |set: &[bool]| {
                vertex.has_voters && vertex.missing_voters.iter().all(|voter| set[*voter as usize])
            };
            let may_set_voters = !vertex.has_voters && !vertex.is_pruned && vertex.has_timer;
            (vertex.may_step, vertex.can_catch_up) =
                (may_set_voters || is_completed_by(&may_send), is_completed_by(&will_vote));
            vertex.can_catch_up &= !is_behind[index];
            (vertex.may_continue, vertex.may_resume, vertex.may_tick) =
                (may_continue[index], may_resume[index], may_tick[index]);
        }
        self.compute_base_steps();
    }

    /// Returns, by index, who may vote again if clocks do, the timers of `is_active` actors, and
    /// the `is_sender` indexes.
    fn find_possible_senders(
        &self,
        is_active: impl Fn(&Vertex) -> bool,
        is_sender: impl Fn(usize) -> bool,
    ) -> Vec<bool> {
        let has_due_turn = |vertex: &Vertex| {
            vertex.has_messages || (vertex.has_timer && !vertex.is_step_voter && is_active(vertex))
        };
        let may_receive = |vertex: &Vertex| match vertex.source {
            None => is_active(vertex) && self.timer_recipient_groups.contains(&vertex.id.group),
            Some(_) => {
                let mut timer_actors = self.iter_vertices(&vertex.causes.timer_actors);
                self.is_clock_relay(vertex)
                    || (vertex.causes.has_untraced_source(VoteSource::Timer) && is_active(vertex))
                    || self.iter_vertices(&vertex.causes.senders).any(has_due_turn)
                    || timer_actors.any(|actor| actor.has_timer && is_active(actor))
            }
        };
        self.find_least_set(|index, vertex| match vertex {
            _ if is_sender(index) || vertex.is_clock || has_due_turn(vertex) => {
                Condition::Constant(true)
            }
            Vertex { has_voters: true, .. } => Condition::All(&vertex.missing_voters),
            _ if !vertex.is_step_voter && may_receive(vertex) => Condition::Constant(true),
            _ => Condition::Any(&vertex.causes.step_actors),
        })
    }

    /// Returns the vote count of each relay that may or may not be a sensor.
    pub fn count_ambiguous_votes(&self) -> FxHashMap<ActorId, u64> {
        let relays = self.vertices.iter().filter(|vertex| vertex.is_ambiguous());
        relays.map(|vertex| (vertex.id, vertex.vote_count)).collect()
    }

    /// Returns, by index, who can vote only finitely often without new input. An ambiguous relay is
    /// a sensor until it exceeds its entry in `vote_counts`, an earlier `count_ambiguous_votes`.
    pub fn find_finite_voters(&self, vote_counts: &FxHashMap<ActorId, u64>) -> Vec<bool> {
        let is_sensor = |vertex: &Vertex| {
            vote_counts.get(&vertex.id).is_some_and(|count| vertex.vote_count <= *count)
        };
        self.find_least_set(|_, vertex| match vertex.is_step_voter {
            true if vertex.may_continue => Condition::Any(&vertex.voters),
            false if vertex.is_clock || self.is_clock_relay(vertex) => Condition::Constant(false),
            false if is_sensor(vertex) => Condition::Constant(true),
            false if vertex.may_have_endless_cause => Condition::Constant(false),
            false => Condition::All(&vertex.causes.step_actors),
            true => Condition::Constant(true),
        })
    }

    /// Whether a timer that is still set causes the votes of `vertex`, and no input does.
    fn is_clock_relay(&self, vertex: &Vertex) -> bool {
        !vertex.causes.may_have_input()
            && self.iter_vertices(&vertex.causes.timer_actors).any(|actor| actor.is_clock)
    }

    fn iter_vertices(&self, indexes: &[u32]) -> impl Iterator<Item = &Vertex> {
        indexes.iter().map(|index| &self.vertices[*index as usize])
    }

    /// Follows the missing votes of the `waiting` actors. Returns the step limit that lets their
    /// voters run `step_count` steps, and whether one of these waits for an ordinary message.
    pub fn trace_missing_votes(&self, waiting: Vec<u32>, step_count: u64) -> (u64, bool) {
        let (live, stuck) = waiting.iter().partition(|it| self.vertices[**it as usize].may_step);
        let (mut step_limit, mut awaits_relay) = (0, false);
        for vertex in self.list_awaited_voters(live) {
            if vertex.is_ready || vertex.is_clock {
                step_limit = step_limit.max(vertex.position.saturating_add(step_count));
            } else {
                awaits_relay |= !vertex.is_step_voter && (vertex.is_relay() || !vertex.may_step);
            }
        }
        // The cut shows neither all senders of a relay, nor what a timer will send.
        awaits_relay |= (self.list_awaited_voters(stuck).iter())
            .any(|vertex| !vertex.is_step_voter && vertex.may_get_messages());
        (step_limit, awaits_relay)
    }

    /// Returns the `waiting` actors, and all whose votes they need, directly or not.
    fn list_awaited_voters(&self, mut waiting: Vec<u32>) -> Vec<&Vertex> {
        let (mut is_visited, mut vertices) = (vec![false; self.vertices.len()], Vec::new());
        while let Some(index) = waiting.pop() {
            if !mem::replace(&mut is_visited[index as usize], true) {
                let vertex = &self.vertices[index as usize];
                waiting.extend(&vertex.missing_voters);
                vertices.push(vertex);
            }
        }
        vertices
    }

    /// Returns, by index, the least set that has every vertex whose condition it satisfies.
    fn find_least_set<'a>(
        &'a self,
        get_condition: impl Fn(usize, &'a Vertex) -> Condition<'a>,
    ) -> Vec<bool> {
        let mut dependents = vec![Vec::<u32>::new(); self.vertices.len()];
        let (mut missing_counts, mut members) = (Vec::new(), Vec::new());
        for (index, vertex) in (0..).zip(&self.vertices) {
            let (missing_count, inputs) = match get_condition(index as usize, vertex) {
                Condition::Constant(is_member) => (usize::from(!is_member), &[][..]),
                Condition::All(inputs) => (inputs.len(), inputs),
                Condition::Any(inputs) => (1, inputs),
            };
            inputs.iter().for_each(|input| dependents[*input as usize].push(index));
            missing_counts.push(missing_count);
            members.extend((missing_count == 0).then_some(index));
        }
        while let Some(member) = members.pop() {
            for &dependent in &dependents[member as usize] {
                let count = &mut missing_counts[dependent as usize];
                members.extend((*count == 1).then_some(dependent));
                *count = count.saturating_sub(1);
            }
        }
        missing_counts.into_iter().map(|count| count == 0).collect()
    }
}
