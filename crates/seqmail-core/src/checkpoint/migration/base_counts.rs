//! Tells a sender of format version 1 or 2 which of its messages were not votes.
//!
//! Their code could change its voter groups, and did not record that at the sender, which needs it for
//! its first step. The recipients' records show it, and only a restore sees both ends of a pair.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::checkpoint::{ActorRecord, Record};
use crate::id::ActorId;
use crate::turn::Application;

pub(crate) struct BaseCounts<'a> {
    application: &'a Application,
    /// The sequence number before a pair's first vote, by sender and recipient, unless that is 0.
    counts: FxHashMap<(ActorId, ActorId), u64>,
    /// The actors without step numbers that have handled votes. Only their counts can give their step.
    version_1_actors: FxHashSet<ActorId>,
}

impl<'a> BaseCounts<'a> {
    /// `application` is the code that continues the checkpoint.
    pub fn new(application: &'a Application) -> Self {
        Self { application, counts: FxHashMap::default(), version_1_actors: FxHashSet::default() }
    }

    pub fn add_record(&mut self, record: &Record) {
        let Record::Actor(actor) = record else { return };
        let history = actor.vote_history.as_deref();
        let has_no_history = history.is_none() && actor.step_progress.is_none();
        let is_vote_pair = |sender: ActorId| self.application.is_vote(sender.group, actor.id.group);
        if has_no_history && actor.inbound.iter().any(|it| it.1 > 0 && is_vote_pair(it.0)) {
            self.version_1_actors.insert(actor.id);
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
    pub fn complete_actor(&self, actor: &mut ActorRecord) {
        let has_history = actor.vote_history.is_some() || actor.edge_history.is_some();
        if (has_history && actor.step_progress.is_some())
            || self.version_1_actors.contains(&actor.id)
            || !self.has_steps(actor.id)
            || find_next_step(actor) != Some(0)
        {
            return;
        }
        let pairs = actor.outbound.iter().filter(|pair| !self.version_1_actors.contains(&pair.0));
        let base_counts = pairs.filter_map(|&(recipient, _)| {
            Some((recipient, *self.counts.get(&(actor.id, recipient))?))
        });
        for (recipient, base_count) in base_counts {
            let edges = actor.edge_history.get_or_insert_default();
            if !edges.reclaimable_recipients.contains(&recipient) {
                edges.base_counts.entry(recipient).or_insert(base_count);
            }
        }
    }

    fn has_steps(&self, actor: ActorId) -> bool {
        !self.application.get_voter_groups(actor.group).is_empty()
    }
}

/// Returns `None` for a step actor of version 1, whose step only its pairs' counts can give.
fn find_next_step(actor: &ActorRecord) -> Option<u64> {
    match &actor.step_progress {
        Some(progress) => Some(progress.next_step),
        None => (actor.voters.is_empty() && !actor.has_unknown_step()).then_some(0),
    }
}
