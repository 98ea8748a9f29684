//! Traces the votes of an actor without steps back to the clients, timers and steps that cause them.
//!
//! The only evidence is `VoteHistory`. A pair is none: it is reclaimed when idle, and its messages
//! need not cause any send.

use rustc_hash::FxHashSet;

use super::Graph;
use crate::id::GroupId;
use crate::turn::{Application, VoteSource};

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
    /// Of a forwarder's senders in one group, only the last is known. The others may have any of
    /// these sources, each with the group of its actor.
    possible_sources: Vec<(GroupId, VoteSource)>,
}

impl Causes {
    pub fn is_only_input(&self) -> bool {
        self.has_input && self.step_actors.is_empty() && self.timer_actors.is_empty()
    }

    pub fn may_have_input(&self) -> bool {
        self.has_input || self.is_incomplete || self.may_have_source(VoteSource::ClientMessages)
    }

    pub fn is_only_feedback(&self) -> bool {
        let may_have_timer =
            !self.timer_actors.is_empty() || self.may_have_source(VoteSource::Timer);
        !self.step_actors.is_empty() && !self.may_have_input() && !may_have_timer
    }

    /// Returns the groups in which further step actors may be causes.
    pub fn iter_step_groups(&self) -> impl Iterator<Item = GroupId> {
        self.possible_sources.iter().filter(|it| it.1 == VoteSource::Step).map(|it| it.0)
    }

    fn may_have_source(&self, source: VoteSource) -> bool {
        self.possible_sources.iter().any(|it| it.1 == source)
    }
}

impl Graph {
    /// Returns the causes of the last vote of the vertex `voter_index`.
    pub(super) fn trace_causes(&self, voter_index: u32, application: &Application) -> Causes {
        let voter = &self.vertices[voter_index as usize];
        let mut entries: Vec<_> = (voter.send_sources.iter())
            .filter(|entry| application.is_vote(voter.id.group, entry.recipient_group))
            .filter(|entry| [Some(entry.source), Some(VoteSource::Mixed)].contains(&voter.source))
            .map(|entry| (voter_index, *entry))
            .collect();
        let (mut causes, mut visited) = (Causes::default(), FxHashSet::default());
        let mut group_pairs = Vec::new();
        while let Some((index, entry)) = entries.pop() {
            causes.has_input |= entry.source == VoteSource::ClientMessages;
            causes.step_actors.extend((entry.source == VoteSource::Step).then_some(index));
            causes.timer_actors.extend((entry.source == VoteSource::Timer).then_some(index));
            let Some(sender) = entry.get_sender() else { continue };
            let group = self.vertices[index as usize].id.group;
            if entry.has_other_senders && index != voter_index {
                group_pairs.push((sender.group, group));
            }
            if visited.insert((sender, group)) {
                let old_length = entries.len();
                if let Some(&sender_index) = self.indexes.get(&sender) {
                    causes.senders.push(sender_index);
                    let sources = self.vertices[sender_index as usize].send_sources.iter();
                    let sources = sources.filter(|entry| entry.recipient_group == group);
                    // The other turns of a step actor send the messages that start its loop.
                    let has_step = sources.clone().any(|entry| entry.source == VoteSource::Step);
                    let sources = sources.filter(|it| !has_step || it.source == VoteSource::Step);
                    entries.extend(sources.map(|entry| (sender_index, *entry)));
                }
                causes.is_incomplete |= entries.len() == old_length;
            }
        }
        Causes { possible_sources: self.trace_group_sources(group_pairs), ..causes }
    }

    /// Returns what causes, directly or not, any send between the groups of one of `group_pairs`.
    fn trace_group_sources(
        &self,
        mut group_pairs: Vec<(GroupId, GroupId)>,
    ) -> Vec<(GroupId, VoteSource)> {
        let (mut sources, mut visited) = (Vec::new(), FxHashSet::default());
        while let Some(pair) = group_pairs.pop() {
            let pair_sources = self.group_sources.get(&pair).filter(|_| visited.insert(pair));
            for &source in pair_sources.into_iter().flatten() {
                match source {
                    VoteSource::ActorMessages(group) => group_pairs.push((group, pair.0)),
                    _ => sources.push((pair.0, source)),
                }
            }
        }
        sources
    }
}
