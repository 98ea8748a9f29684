//! What may still run while a run finishes.
//!
//! Messages are handled as usual. Timers and steps could make new ones without end, so only those
//! run that bring a step actor or a voter up to a common step, and those that retry a refused send.

use crate::id::GroupId;
use crate::image::ActorImage;
use crate::turn::{Application, Pacing};

pub(crate) struct FinishRule {
    step_limit: u64,
    /// Each group of voters, with a group of step actors that it votes for.
    vote_groups: Vec<(GroupId, GroupId)>,
}

impl FinishRule {
    pub fn new(step_limit: u64, application: &Application) -> Self {
        let vote_groups = application.groups.iter().flat_map(|(id, group)| {
            group.voter_groups.iter().map(move |voter_group| (*voter_group, *id))
        });
        Self { step_limit, vote_groups: vote_groups.collect() }
    }

    /// Whether the actor's timers and steps may run.
    #[cold]
    pub fn allows(&self, actor: &ActorImage, pacing: Pacing) -> bool {
        if self.step_limit > 0 && matches!(pacing, Pacing::Recipient(_)) {
            return true;
        }
        let group = actor.id.group;
        if self.vote_groups.iter().any(|(_, step_group)| *step_group == group) {
            return actor.estimate_next_step() < self.step_limit;
        }
        let is_vote = |recipient_group| self.vote_groups.contains(&(group, recipient_group));
        let vote_pairs = actor.outbound.iter_pairs().filter(|(peer, _)| is_vote(peer.group));
        self.vote_groups.iter().any(|(voter_group, _)| *voter_group == group)
            && actor
                .get_vote_history()
                .summary
                .estimate_clock_step(actor.get_edge_history(), vote_pairs)
                < self.step_limit
    }
}
