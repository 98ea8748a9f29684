//! Tells a sender of format version 1 or 2 which of its messages were not votes.
//!
//! Those versions do not record it at the sender, which needs it if new code gives it a step handler.
//! The recipients' records show it, and only a restore sees both ends of a pair.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{ActorRecord, Record};
use crate::id::{ActorId, GroupId};
use crate::turn::Application;

pub struct BaseCounts<'a> {
    application: &'a Application,
    /// The sequence number before a pair's first vote, by sender and recipient, unless that is 0.
    counts: FxHashMap<(ActorId, ActorId), u64>,
    /// The actors whose records fit both a paused step actor of version 1 and one that gains steps.
    ambiguous_actors: FxHashSet<ActorId>,
    /// The groups that had a step handler before the checkpoint.
    step_groups: FxHashSet<GroupId>,
    /// The file has version 1, or a step actor of that version with voters.
    has_version_1_steps: bool,
}

impl<'a> BaseCounts<'a> {
    /// `application` is the code that continues the checkpoint.
    pub fn new(application: &'a Application, format_version: u32) -> Self {
        Self {
            application,
            counts: FxHashMap::default(),
            ambiguous_actors: FxHashSet::default(),
            step_groups: FxHashSet::default(),
            has_version_1_steps: format_version == 1,
        }
    }

    pub fn add_record(&mut self, record: &Record) {
        let Record::Actor(actor) = record else { return };
        let history = actor.vote_history.as_deref();
        let has_no_history = history.is_none() && actor.step_progress.is_none();
        self.has_version_1_steps |= has_no_history && !actor.voters.is_empty();
        self.step_groups.extend(actor.step_progress.is_some().then_some(actor.id.group));
        let is_vote_pair = |sender: ActorId| self.application.is_vote(sender.group, actor.id.group);
        if has_no_history && actor.inbound.iter().any(|it| it.1 > 0 && is_vote_pair(it.0)) {
            self.ambiguous_actors.insert(actor.id);
        }
        // A step takes or discards one vote of a pair. `None` if the actor's count is not bounded.
        let max_vote_count = find_next_step(actor)
            .filter(|_| history.is_none_or(|history| !history.summary.is_discarding));
        for &(sender, sequence) in &actor.inbound {
            if !is_vote_pair(sender) || !self.has_steps(sender) {
                continue;
            }
            let vote_count = history.map_or(sequence, |it| it.count_votes(sender, sequence));
            let is_ordinary = max_vote_count.is_some_and(|max_count| vote_count > max_count);
            let base_count = if is_ordinary { sequence } else { sequence - vote_count };
            self.counts.extend((base_count > 0).then_some(((sender, actor.id), base_count)));
        }
    }

    /// Gives an actor that starts at step 0 the missing bases of its outbound pairs. If it gains steps,
    /// its history may be newer than those pairs. `add_record` must have had all records.
    pub fn complete_record(&self, record: &mut Record) {
        let Record::Actor(actor) = record else { return };
        let has_history = actor.vote_history.is_some() || actor.edge_history.is_some();
        if (has_history && actor.step_progress.is_some())
            || self.may_be_paused(actor.id)
            || !self.has_steps(actor.id)
            || find_next_step(actor) != Some(0)
        {
            return;
        }
        let pairs = actor.outbound.iter().filter(|(recipient, _)| !self.may_be_paused(*recipient));
        let base_counts = pairs.filter_map(|&(recipient, _)| {
            Some((recipient, *self.counts.get(&(actor.id, recipient))?))
        });
        if !has_history {
            actor.edge_history = Some(Box::default());
        }
        for (recipient, base_count) in base_counts {
            let edges = actor.edge_history.get_or_insert_default();
            if !edges.reclaimable_recipients.contains(&recipient) {
                edges.base_counts.entry(recipient).or_insert(base_count);
            }
        }
    }

    /// Such an actor gets no step numbers, and the messages that it has handled count as votes.
    fn may_be_paused(&self, actor: ActorId) -> bool {
        (self.has_version_1_steps || self.step_groups.contains(&actor.group))
            && self.ambiguous_actors.contains(&actor)
    }

    fn has_steps(&self, actor: ActorId) -> bool {
        !self.application.get_voter_groups(actor.group).is_empty()
    }
}

/// Returns `None` for a step actor of version 1, whose step only its pairs' counts can give.
fn find_next_step(actor: &ActorRecord) -> Option<u64> {
    let is_unnumbered = actor.vote_history.as_ref().is_some_and(|it| it.summary.is_unnumbered);
    match &actor.step_progress {
        Some(progress) => Some(progress.next_step),
        None => (actor.voters.is_empty() && !is_unnumbered).then_some(0),
    }
}
