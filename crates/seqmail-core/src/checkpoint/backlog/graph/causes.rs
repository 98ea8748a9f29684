//! Traces the votes of an actor without steps back to the clients, timers and steps that cause them.
//!
//! The only evidence is `VoteHistory`. A pair is none: it is reclaimed when idle, and its messages
//! need not cause any send.

use rustc_hash::FxHashSet;

use super::{Graph, Vertex};
use crate::id::GroupId;
use crate::turn::{Application, SendSource, VoteSource};

/// How many senders the traces of one cut may visit in total, unless that leaves a relay fewer than
/// `MIN_TRACE_LENGTH`. Without a limit, a ring of relays takes quadratic time and memory.
const MAX_TOTAL_TRACE_LENGTH: usize = 1 << 18;
const MIN_TRACE_LENGTH: usize = 16;

/// What causes the sends from one group to another.
#[derive(Default)]
pub(super) struct GroupSources {
    /// Each with the result of `Vertex::may_start_loop`.
    sources: FxHashSet<(VoteSource, bool)>,
    /// The most messages to one actor from turns other than steps, of senders whose steps send too.
    non_step_send_count: u64,
}

/// How the messages to an actor become the votes of the relay at which a trace has started.
#[derive(Clone, Copy)]
struct RelayPath {
    /// The most votes for one message, if `is_linear`.
    fan_out: u64,
    /// Each actor on the path has one source for its sends to the next, and is not that source
    /// itself. Otherwise a cycle or parallel paths may turn one message into any number of votes.
    is_linear: bool,
}

#[derive(Default)]
pub(super) struct Causes {
    /// The actors that send the messages on the way to the voter.
    pub senders: Vec<u32>,
    /// Those of `senders` that send them from steps.
    pub step_actors: Vec<u32>,
    /// Those of `senders` that send them from timers.
    pub timer_actors: Vec<u32>,
    has_input: bool,
    /// A sender has no record, since it has been removed or has not sent under format version 3.
    is_incomplete: bool,
    /// The trace has reached its maximum length, so `possible_sources` has its remainder too.
    is_truncated: bool,
    /// Of an actor's senders in one group, only the last is known. The others may have any of
    /// these sources, each with the group of its actor.
    possible_sources: Vec<(GroupId, VoteSource)>,
}

impl Causes {
    pub fn is_only_input(&self) -> bool {
        let has_input = self.has_input || self.has_untraced_source(VoteSource::ClientMessages);
        has_input
            && self.step_actors.is_empty()
            && self.timer_actors.is_empty()
            && !self.has_untraced_timer_or_step()
    }

    pub fn has_untraced_timer_or_step(&self) -> bool {
        self.has_untraced_source(VoteSource::Timer) || self.has_untraced_source(VoteSource::Step)
    }

    pub fn has_untraced_source(&self, source: VoteSource) -> bool {
        self.is_truncated && self.may_have_source(source)
    }

    pub fn may_have_input(&self) -> bool {
        self.has_input || self.is_incomplete || self.may_have_source(VoteSource::ClientMessages)
    }

    pub fn is_only_feedback(&self) -> bool {
        let may_have_timer =
            !self.timer_actors.is_empty() || self.may_have_source(VoteSource::Timer);
        let has_step = !self.step_actors.is_empty() || self.has_untraced_source(VoteSource::Step);
        has_step && !self.may_have_input() && !may_have_timer
    }

    /// Returns the groups in which further step actors may be causes.
    pub fn iter_step_groups(&self) -> impl Iterator<Item = GroupId> {
        self.possible_sources.iter().filter(|it| it.1 == VoteSource::Step).map(|it| it.0)
    }

    fn may_have_source(&self, source: VoteSource) -> bool {
        self.possible_sources.iter().any(|it| it.1 == source)
    }
}

impl Vertex {
    pub(super) fn iter_sources(&self) -> impl Iterator<Item = SendSource> + Clone {
        self.send_sources.iter().copied().filter(|entry| entry.source != VoteSource::Mixed)
    }

    fn has_step_sends(&self, group: GroupId) -> bool {
        self.iter_sources().any(|entry| entry.get_key() == (group, VoteSource::Step))
    }

    /// Whether the sends of `entry` may only start a loop that the actor's steps continue.
    fn may_start_loop(&self, entry: SendSource) -> bool {
        entry.source != VoteSource::Step && self.has_step_sends(entry.recipient_group)
    }

    fn get_non_step_send_count(&self, group: GroupId) -> u64 {
        let entries = self.send_sources.iter().filter(|entry| entry.recipient_group == group);
        entries.filter_map(|entry| entry.get_non_step_send_count()).sum()
    }
}

impl Graph {
    pub(super) fn add_sources(&mut self, vertex: &Vertex, application: &Application) {
        for &entry in &vertex.send_sources {
            let (group, may_start_loop) = (entry.recipient_group, vertex.may_start_loop(entry));
            let totals = self.group_sources.entry((vertex.id.group, group)).or_default();
            match entry.get_non_step_send_count() {
                Some(count) if may_start_loop => {
                    totals.non_step_send_count = totals.non_step_send_count.saturating_add(count);
                }
                Some(_) => {}
                None => _ = totals.sources.insert((entry.source, may_start_loop)),
            }
            let may_repeat = entry.source == VoteSource::Timer && vertex.has_timer;
            if may_repeat && !application.is_vote(vertex.id.group, group) {
                self.timer_recipient_groups.insert(group);
            }
        }
    }

    /// Returns the groups to which steps cause any send, directly or not.
    pub(super) fn find_step_recipient_groups(&self) -> FxHashSet<GroupId> {
        let has_step_source = |pair: &&(GroupId, GroupId)| {
            self.trace_group_sources(vec![(**pair, false)])
                .iter()
                .any(|it| it.1 == VoteSource::Step)
        };
        self.group_sources.keys().filter(has_step_source).map(|pair| pair.1).collect()
    }

    pub(super) fn compute_max_trace_length(&self) -> usize {
        let relay_count =
            self.vertices.iter().filter(|it| it.is_relay() && !it.is_step_voter).count();
        (MAX_TOTAL_TRACE_LENGTH / relay_count.max(1)).max(MIN_TRACE_LENGTH)
    }

    /// Returns the causes of the last vote of the vertex `voter_index`. Beyond `max_length` senders
    /// it follows groups instead of actors.
    pub(super) fn trace_causes(
        &self,
        voter_index: u32,
        max_length: usize,
        application: &Application,
    ) -> Causes {
        let voter = &self.vertices[voter_index as usize];
        let iter_vote_sources = || {
            voter
                .iter_sources()
                .filter(|entry| application.is_vote(voter.id.group, entry.recipient_group))
        };
        // Votes with another source would count as answers in `is_loop`.
        let is_linear = iter_vote_sources().all(|entry| Some(entry.source) == voter.source);
        let mut entries: Vec<_> = iter_vote_sources()
            .filter(|entry| [Some(entry.source), Some(VoteSource::Mixed)].contains(&voter.source))
            .map(|entry| (voter_index, entry, RelayPath { fan_out: 1, is_linear }))
            .collect();
        let (mut causes, mut visited) = (Causes::default(), FxHashSet::default());
        let mut group_pairs = Vec::new();
        while let Some((index, entry, path)) = entries.pop() {
            causes.has_input |= entry.source == VoteSource::ClientMessages;
            causes.step_actors.extend((entry.source == VoteSource::Step).then_some(index));
            causes.timer_actors.extend((entry.source == VoteSource::Timer).then_some(index));
            let Some(sender) = entry.get_sender() else { continue };
            let group = self.vertices[index as usize].id.group;
            let sender_index = self.indexes.get(&sender).copied();
            let path = RelayPath {
                fan_out: path.fan_out.saturating_mul(entry.send_count.into()),
                is_linear: path.is_linear && sender_index != Some(index),
            };
            let is_loop = sender_index.filter(|_| path.is_linear).is_some_and(|it| {
                let sender = &self.vertices[it as usize];
                self.is_loop(voter, sender, group, entry.has_other_senders, path)
            });
            let is_truncated = visited.len() >= max_length && !visited.contains(&(sender, group));
            causes.is_truncated |= is_truncated;
            if entry.has_other_senders || is_truncated {
                group_pairs.push(((sender.group, group), is_loop));
            }
            if !is_truncated && visited.insert((sender, group)) {
                let old_length = entries.len();
                if let Some(sender_index) = sender_index {
                    causes.senders.push(sender_index);
                    let vertex = &self.vertices[sender_index as usize];
                    let sources = (vertex.iter_sources())
                        .filter(|entry| entry.recipient_group == group)
                        .filter(|entry| !is_loop || !vertex.may_start_loop(*entry));
                    let is_linear = path.is_linear && sources.clone().count() == 1;
                    let path = RelayPath { is_linear, ..path };
                    entries.extend(sources.map(|entry| (sender_index, entry, path)));
                }
                causes.is_incomplete |= entries.len() == old_length;
            }
        }
        Causes { possible_sources: self.trace_group_sources(group_pairs), ..causes }
    }

    /// Whether the counts show that `voter` answers what the steps of `sender` send to `group`. The
    /// sends of the other turns of `sender` are then the lead of that loop, and not input.
    fn is_loop(
        &self,
        voter: &Vertex,
        sender: &Vertex,
        group: GroupId,
        has_other_senders: bool,
        path: RelayPath,
    ) -> bool {
        if !sender.has_step_sends(group) {
            return false;
        }
        let own_count = sender.get_non_step_send_count(group);
        let total_count = match has_other_senders {
            true => self.group_sources[&(sender.id.group, group)].non_step_send_count,
            false => own_count,
        };
        let count_answers =
            |count| voter.sent_vote_count.checked_sub(path.fan_out.saturating_mul(count));
        count_answers(total_count) >= Some(voter.queued_vote_count.max(1))
            || count_answers(own_count) == Some(sender.next_step)
    }

    /// Returns what causes, directly or not, any send between the groups of one of `group_pairs`.
    /// Each pair comes with its result of `is_loop`.
    fn trace_group_sources(
        &self,
        mut group_pairs: Vec<((GroupId, GroupId), bool)>,
    ) -> Vec<(GroupId, VoteSource)> {
        let (mut sources, mut visited) = (Vec::new(), FxHashSet::default());
        while let Some((pair, is_loop)) = group_pairs.pop() {
            let pair_sources =
                self.group_sources.get(&pair).filter(|_| visited.insert((pair, is_loop)));
            for &(source, may_start_loop) in pair_sources.into_iter().flat_map(|it| &it.sources) {
                match source {
                    _ if is_loop && may_start_loop => {}
                    VoteSource::ActorMessages(group) => group_pairs.push(((group, pair.0), false)),
                    _ => sources.push((pair.0, source)),
                }
            }
        }
        sources
    }
}
