//! Converts the actors of a checkpoint for code with other voter groups.
//!
//! Only a restore sees both ends of every pair, so only it can restart a pair's count of votes.

use std::collections::BTreeSet;

use super::ActorRecord;
use crate::id::{ActorId, GroupId};
use crate::turn::{Application, StepProgress, VoterGroups};

pub(super) struct VoterGroupChange<'a> {
    application: &'a Application,
    /// The (sender, recipient) groups whose messages change their kind.
    changed_groups: BTreeSet<(GroupId, GroupId)>,
    previous: VoterGroups,
    /// Otherwise `previous` is derived from the data of an earlier format version.
    is_previous_recorded: bool,
}

impl<'a> VoterGroupChange<'a> {
    /// `previous` are the voter groups of the code that has written the checkpoint.
    pub fn new(
        previous: VoterGroups,
        is_previous_recorded: bool,
        application: &'a Application,
    ) -> Self {
        let changed_groups = previous.iter_differences(&application.list_voter_groups()).collect();
        Self { application, changed_groups, previous, is_previous_recorded }
    }

    pub fn is_empty(&self) -> bool {
        self.changed_groups.is_empty()
    }

    pub fn is_changed(&self, sender: ActorId, recipient: ActorId) -> bool {
        self.changed_groups.contains(&(sender.group, recipient.group))
    }

    /// No changed pair may have a queued message, so both ends have the same sequence number.
    pub fn convert_actor(&self, actor: &mut ActorRecord) {
        if self.is_empty() {
            return;
        }
        self.restart_outbound_pairs(actor);
        self.restart_inbound_pairs(actor);
        let group = actor.id.group;
        let has_steps = !self.application.get_voter_groups(group).is_empty();
        match self.previous.has_steps(group) {
            Some(false) if has_steps => self.start_steps(actor),
            Some(true) if !has_steps && self.application.groups.contains_key(&group) => {
                end_steps(actor);
            }
            _ => {}
        }
    }

    fn restart_outbound_pairs(&self, actor: &mut ActorRecord) {
        let sender = actor.id;
        for &(recipient, sequence) in &actor.outbound {
            if self.is_changed(sender, recipient) {
                let edges = actor.edge_history.get_or_insert_default();
                edges.reclaimable_recipients.remove(&recipient);
                edges.base_counts.remove(&recipient);
                let is_vote = self.application.is_vote(sender.group, recipient.group);
                edges.base_counts.extend(is_vote.then_some((recipient, sequence)));
            }
        }
        let is_changed = |group| self.changed_groups.contains(&(sender.group, group));
        if let Some(progress) = &mut actor.step_progress {
            progress.vote_leads.retain(|lead| !is_changed(lead.group));
        }
        if let Some(history) = &mut actor.vote_history {
            history.initial_votes.remove_groups(is_changed);
        }
    }

    fn restart_inbound_pairs(&self, actor: &mut ActorRecord) {
        let recipient = actor.id;
        let is_kept = |sender: &ActorId| !self.is_changed(*sender, recipient);
        actor.voters.retain(is_kept);
        if let Some(history) = &mut actor.vote_history {
            history.voter_ends.retain(|sender, _| is_kept(sender));
            history.base_counts.retain(|sender, _| is_kept(sender));
        }
        for &(sender, sequence) in &actor.inbound {
            if !is_kept(&sender) && self.application.is_vote(sender.group, recipient.group) {
                actor.vote_history.get_or_insert_default().base_counts.insert(sender, sequence);
            }
        }
    }

    /// The votes that the actor has sent without steps count as votes before its step 0.
    fn start_steps(&self, actor: &mut ActorRecord) {
        // Under an earlier release, a type that lost its step handler kept its step data.
        if self.is_previous_recorded {
            end_steps(actor);
        }
        if actor.state.is_none() || actor.step_progress.is_some() || actor.has_unknown_step() {
            return;
        }
        actor.step_progress = Some(StepProgress::default());
        let (history, edges) = (actor.vote_history.get_or_insert_default(), &actor.edge_history);
        for &(recipient, sequence) in &actor.outbound {
            let count = edges.as_ref().map_or(sequence, |it| it.count_votes(recipient, sequence));
            if count > 0 && self.application.is_vote(actor.id.group, recipient.group) {
                let recipient = (recipient.group, Some(recipient.key));
                history.initial_votes.add_votes(recipient, count, count, false);
            }
        }
    }
}

/// Keeps only what describes the actor's own votes.
fn end_steps(actor: &mut ActorRecord) {
    actor.step_progress = None;
    actor.voters.clear();
    if let Some(history) = &mut actor.vote_history {
        history.initial_votes = Default::default();
        let summary = &mut history.summary;
        (summary.has_set_voters, summary.step_origin, summary.is_discarding) = Default::default();
    }
}
