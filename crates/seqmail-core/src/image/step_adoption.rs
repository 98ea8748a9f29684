//! Gives step numbers to the step actors that an earlier format version or an earlier class has stored.

use std::collections::BTreeMap;

use super::{ActorImage, EdgeChange, ShardLog, Slot};
use crate::id::{ActorId, CLIENT_GROUP};
use crate::turn::{Application, SendSource, StepProgress, VoteHistory};

impl ShardLog {
    /// Call before the first turn of a primary. The result is recorded, so that it does not depend on
    /// when a later primary starts.
    pub fn adopt_step_actors(&mut self, application: &Application) {
        let mut unnumbered_actor = None;
        for slot in 0..self.image.actors.len() {
            self.adopt_vote_pairs(slot as Slot, application);
            let actor = &self.image.actors[slot];
            let is_adopted = (actor.vote_history.as_ref()).is_some_and(|history| {
                actor.step_progress.is_some() || history.summary.is_unnumbered
            });
            if is_adopted
                || actor.state.is_none()
                || application.get_voter_groups(actor.id.group).is_empty()
            {
                continue;
            }
            let (progress, history) = derive_steps(actor, application);
            unnumbered_actor = unnumbered_actor.or(progress.is_none().then_some(actor.id));
            self.record_vote_history(slot as Slot, history);
            if let Some(progress) = progress {
                self.record_step_progress(slot as Slot, &progress);
            }
        }
        for slot in 0..self.image.actors.len() {
            self.adopt_voter_groups(slot as Slot, application);
        }
        if let Some(actor) = unnumbered_actor {
            tracing::warn!(
                %actor,
                "the data of an earlier release does not give the step of a step actor, which has been \
                 rewired or has no voters. Until it calls skip_to_step, a vote from or for it that a \
                 step does not name waits for a later step, and is not discarded"
            );
        }
    }

    /// Gives an actor that only receives a history, which distinguishes it from a paused step actor of
    /// format version 1. A sender of an earlier version gets none, since its pairs may carry votes.
    #[cold]
    pub fn record_empty_history(&mut self, slot: Slot) {
        let outbound = &self.image.actors[slot as usize].outbound;
        if outbound.iter_pairs().all(|(recipient, _)| recipient.group == CLIENT_GROUP) {
            self.record_vote_summary(slot, |_| {});
        }
    }

    /// Starts the vote count of each inbound pair whose ordinary messages `application` makes votes.
    /// An actor at step 0 that has discarded no vote has handled only ordinary messages. At any later
    /// step, a new voter's first counted vote is stale.
    fn adopt_voter_groups(&mut self, slot: Slot, application: &Application) {
        let actor = &self.image.actors[slot as usize];
        let history = actor.get_vote_history();
        if actor.step_progress.as_ref().is_none_or(|progress| progress.next_step > 0)
            || history.summary.is_discarding
        {
            return;
        }
        let pairs: Vec<_> = (actor.inbound.iter_pairs())
            .filter(|(sender, _)| application.is_vote(sender.group, actor.id.group))
            .filter(|&(sender, sequence)| history.count_votes(sender, sequence) > 0)
            .collect();
        for (sender, sequence) in pairs {
            self.record_edge_change(slot, EdgeChange::SetSenderBase(sender, sequence));
        }
    }

    /// Starts the vote count of each outbound pair whose ordinary messages `application` makes votes.
    fn adopt_vote_pairs(&mut self, slot: Slot, application: &Application) {
        let actor = &self.image.actors[slot as usize];
        let entries: Vec<_> = (actor.get_vote_history().send_sources.iter().copied())
            .filter(|it| !it.is_vote && application.is_vote(actor.id.group, it.recipient_group))
            .collect();
        if entries.is_empty() {
            return;
        }
        let pairs: Vec<_> = (actor.outbound.iter_pairs())
            .filter(|(recipient, _)| entries.iter().any(|it| it.recipient_group == recipient.group))
            .collect();
        for (recipient, sequence) in pairs {
            self.record_edge_change(slot, EdgeChange::SetRecipientBase(recipient, sequence));
        }
        for entry in entries {
            self.record_send_source(slot, SendSource { is_vote: true, ..entry });
        }
    }
}

fn derive_steps(
    actor: &ActorImage,
    application: &Application,
) -> (Option<StepProgress>, VoteHistory) {
    let inbound = actor.inbound.iter_pairs();
    let inbound: BTreeMap<_, _> =
        inbound.filter(|(sender, _)| application.is_vote(sender.group, actor.id.group)).collect();
    let (outbound, edges) = (actor.outbound.iter_pairs(), actor.get_edge_history());
    // The type of such an actor took no votes, so its messages to that type were ordinary.
    let has_gained_steps = actor.step_progress.is_none() && actor.vote_history.is_some();
    // An actor without a vote in format version 3 may have earlier ones, but not for a group that it
    // has since sent ordinary messages.
    let has_only_messages = |group| {
        let history = actor.get_vote_history();
        actor.voters.is_empty()
            && history.summary.source.is_none()
            && history.send_sources.iter().any(|entry| entry.recipient_group == group)
    };
    let outbound: Vec<_> = outbound
        .filter(|(recipient, _)| application.is_vote(actor.id.group, recipient.group))
        .filter(|(recipient, _)| !has_gained_steps || recipient.group != actor.id.group)
        .filter(|(recipient, _)| !has_gained_steps || !has_only_messages(recipient.group))
        .map(|(id, sequence)| (id, edges.map_or(sequence, |it| it.count_votes(id, sequence))))
        .collect();
    let mut history = actor.vote_history.as_deref().cloned().unwrap_or_default();
    history.summary.has_set_voters = !actor.voters.is_empty();
    // The votes after the first `handled_count` of each pair are for `first_step` and later steps.
    let add_initial_votes = |history: &mut VoteHistory, handled_count: u64, first_step: u64| {
        for &(ActorId { group, key }, count) in &outbound {
            if let Some(count @ 1..) = count.checked_sub(handled_count) {
                let end_step = first_step + count;
                history.initial_votes.add_votes((group, Some(key)), count, end_step, false);
            }
        }
    };
    if let Some(progress) = actor.step_progress.as_deref() {
        history.summary.has_set_voters |= progress.next_step > progress.first_step;
        if progress.next_step == 0 {
            add_initial_votes(&mut history, 0, 0);
        }
        return (Some(progress.clone()), history);
    }
    let handled_count = inbound.values().copied().max().unwrap_or(0);
    // Without any history, the handled messages may be the votes of steps before a pause. A restore
    // adds an edge history if they are not: see `checkpoint/base_counts.rs`.
    let may_have_stepped = handled_count > 0 && actor.vote_history.is_none() && edges.is_none();
    if actor.voters.is_empty() && !may_have_stepped {
        add_initial_votes(&mut history, 0, 0);
        history.base_counts = inbound;
        (Some(StepProgress::default()), history)
    } else if !actor.voters.is_empty() && is_regular(actor, &inbound, &outbound, handled_count) {
        let step = handled_count;
        add_initial_votes(&mut history, step, step);
        history.base_counts = inbound.into_keys().map(|sender| (sender, 0)).collect();
        // The voters apply from step 0, so another vote for a counted step is an error.
        (Some(StepProgress { next_step: step, first_step: step, ..Default::default() }), history)
    } else {
        history.summary.is_unnumbered = true;
        (None, history)
    }
}

/// Whether the counts are those of an actor that has run `step_count` steps without being rewired.
fn is_regular(
    actor: &ActorImage,
    inbound: &BTreeMap<ActorId, u64>,
    outbound: &[(ActorId, u64)],
    step_count: u64,
) -> bool {
    let mut voter_counts =
        actor.voters.iter().map(|index| actor.inbound.get_count(*index as usize));
    let mut group_counts = BTreeMap::new();
    let mut is_regular_recipient = |&(recipient, count): &(ActorId, u64)| {
        count >= step_count && *group_counts.entry(recipient.group).or_insert(count) == count
    };
    let used_count = inbound.values().filter(|count| **count > 0).count();
    step_count == 0
        || (voter_counts.all(|count| count == step_count)
            && inbound.values().all(|count| [0, step_count].contains(count))
            && used_count == actor.voters.len()
            && outbound.iter().all(&mut is_regular_recipient))
}
