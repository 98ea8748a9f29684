//! Gives step numbers to the step actors of format versions 1 and 2, where their data determines them.

use std::collections::BTreeMap;

use crate::id::{ActorId, Slot};
use crate::image::{ActorImage, ShardLog};
use crate::turn::{Application, InitialVotes, StepOrigin, StepProgress, VoteHistory};

/// Call before the first turn of a primary. The result is recorded, so that it does not depend on
/// when a later primary starts.
pub(crate) fn migrate_step_actors(log: &mut ShardLog, application: &Application) {
    for slot in Slot::iter_range(0..log.image.get_actor_count()) {
        let actor = log.image.get_actor(slot);
        if actor.state.is_none()
            || (actor.has_vote_history() && actor.get_step_progress().is_some())
            || application.get_voter_groups(actor.id.group).is_empty()
        {
            continue;
        }
        let reader = application.groups[&actor.id.group].read_step_count.as_ref();
        let stored_step_count = reader.and_then(|read_step_count| {
            read_step_count(&log.image.get_actor_mut(slot).share_state()?)
        });
        let actor = log.image.get_actor(slot);
        let (progress, history) = derive_steps(actor, stored_step_count, application);
        if !actor.has_vote_history() || history != *actor.get_vote_history() {
            log.record_vote_history(slot, history);
        }
        if let Some(progress) = progress {
            log.record_step_progress(slot, &progress);
        }
    }
}

fn derive_steps(
    actor: &ActorImage,
    stored_step_count: Option<u64>,
    application: &Application,
) -> (Option<StepProgress>, VoteHistory) {
    let inbound = actor.inbound.iter_pairs();
    let inbound: BTreeMap<_, _> =
        inbound.filter(|(sender, _)| application.is_vote(sender.group, actor.id.group)).collect();
    let (outbound, edges) = (actor.outbound.iter_pairs(), actor.get_edge_history());
    let is_unnumbered = actor.get_vote_history().summary.step_origin == StepOrigin::Unknown;
    // The type of such an actor took no votes, so its messages to that type were ordinary.
    let has_gained_steps =
        actor.get_step_progress().is_none() && actor.has_vote_history() && !is_unnumbered;
    let outbound: Vec<_> = outbound
        .filter(|(recipient, _)| application.is_vote(actor.id.group, recipient.group))
        .filter(|(recipient, _)| !has_gained_steps || recipient.group != actor.id.group)
        .map(|(id, sequence)| (id, edges.map_or(sequence, |it| it.count_votes(id, sequence))))
        .collect();
    let mut history = actor.get_vote_history().clone();
    history.summary.has_set_voters |= !actor.voters.is_empty();
    // The votes after the first `handled_count` of each pair are for `first_step` and later steps.
    let add_initial_votes = |history: &mut VoteHistory, handled_count: u64, first_step: u64| {
        for &(ActorId { group, key }, count) in &outbound {
            if let Some(count @ 1..) = count.checked_sub(handled_count) {
                let end_step = first_step + count;
                history.initial_votes.add_votes((group, Some(key)), count, end_step, false);
            }
        }
    };
    if let Some(progress) = actor.get_step_progress() {
        history.summary.has_set_voters |= progress.next_step > progress.first_step;
        if progress.next_step == 0 {
            add_initial_votes(&mut history, 0, 0);
        }
        return (Some(progress.clone()), history);
    }
    let handled_count = inbound.values().copied().max().unwrap_or(0);
    // Without any history, the handled messages are the votes of steps before a pause.
    let may_have_stepped =
        is_unnumbered || (handled_count > 0 && !actor.has_vote_history() && edges.is_none());
    if actor.voters.is_empty() && !may_have_stepped {
        add_initial_votes(&mut history, 0, 0);
        history.base_counts = inbound;
        (Some(StepProgress::default()), history)
    } else if !actor.voters.is_empty()
        && !is_unnumbered
        // Equal counts are only a lower bound, since each step may have had other voters.
        && stored_step_count.is_none_or(|count| count == handled_count)
        && is_regular(actor, &inbound, &outbound, handled_count)
    {
        let step = handled_count;
        add_initial_votes(&mut history, step, step);
        history.base_counts = inbound.into_keys().map(|sender| (sender, 0)).collect();
        // The voters apply from step 0, so another vote for a counted step is an error.
        let mut progress = StepProgress { next_step: step, first_step: step, ..Default::default() };
        if step > 0 {
            history.summary.step_origin = StepOrigin::Derived;
            for (recipient, count) in &outbound {
                progress.infer_lead(recipient.group, count - step);
            }
        }
        (Some(progress), history)
    } else {
        // The count of a pair that may have started in any step gives no lead.
        history.initial_votes = InitialVotes::new();
        history.summary.step_origin = StepOrigin::Unknown;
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
        actor.voters.iter().map(|index| actor.inbound.get_last_recorded(*index as usize).0);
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
