//! The set of members, and the single-member steps by which a leader converges to the desired one.

use std::time::Duration;

use raft::eraftpb::{ConfChange, ConfChangeType, ConfState};
use serde::{Deserialize, Serialize};

use super::format::Payload;
use super::{Consensus, StateMachine};
use crate::format::DecodeError;
use crate::id::NodeId;

/// How long a leader stays before it hands over, in case its successor cannot win or hands back.
const MIN_LEADERSHIP_DURATION: Duration = Duration::from_millis(500);

/// How many entries a learner may lag when it is promoted. Under a steady stream of proposals, a
/// learner that is slower than the voters never has the last one.
const MAX_PROMOTION_LAG: u64 = 16;

/// Both lists are sorted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Membership {
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

/// Takes effect when it is applied. A leader proposes one only after applying its whole log, so
/// that consecutive memberships differ by at most one voter and their majorities overlap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum MembershipChange {
    AddLearner(NodeId),
    Promote(NodeId),
    Remove(NodeId),
}

impl Membership {
    pub fn new(
        voters: impl IntoIterator<Item = NodeId>,
        learners: impl IntoIterator<Item = NodeId>,
    ) -> Self {
        let mut membership =
            Self { voters: Vec::from_iter(voters), learners: Vec::from_iter(learners) };
        membership.voters.sort_unstable();
        membership.learners.sort_unstable();
        membership
    }

    pub fn from_conf_state(state: &ConfState) -> Self {
        Self::new(
            state.voters.iter().copied().map(NodeId),
            state.learners.iter().copied().map(NodeId),
        )
    }

    pub fn to_conf_state(&self) -> ConfState {
        ConfState::from((
            self.voters.iter().map(|voter| voter.0),
            self.learners.iter().map(|learner| learner.0),
        ))
    }

    pub fn get_members(&self) -> Vec<NodeId> {
        let mut members = [self.voters.as_slice(), &self.learners].concat();
        members.sort_unstable();
        members
    }

    pub fn validate(&self) -> Result<(), DecodeError> {
        let members = self.get_members();
        if self.voters.is_empty() || members[0].0 == 0 || !members.is_sorted_by(|a, b| a < b) {
            return Err(DecodeError("membership has no voter, a zero id or a duplicate id"));
        }
        Ok(())
    }
}

impl<S: StateMachine> Consensus<S> {
    /// Takes one step toward the desired voters, if one is possible. Returns whether it did.
    pub(super) fn converge_membership(&mut self) -> bool {
        let membership = &self.get_log().membership;
        let is_converged =
            membership.voters == self.desired_voters && membership.learners.is_empty();
        if is_converged || self.desired_voters.is_empty() || !self.can_propose() {
            return false;
        }
        if let Some(successor) = self.select_successor() {
            self.resign(Some(successor));
        } else if let Some(change) = self.select_membership_change() {
            self.append_payload(&Payload::Membership(change));
        } else {
            return false;
        }
        true
    }

    pub(super) fn apply_membership_change(&mut self, change: MembershipChange) {
        let (change_type, member) = match change {
            MembershipChange::AddLearner(member) => (ConfChangeType::AddLearnerNode, member),
            MembershipChange::Promote(member) => (ConfChangeType::AddNode, member),
            MembershipChange::Remove(member) => (ConfChangeType::RemoveNode, member),
        };
        let conf_change = ConfChange { change_type, node_id: member.0, ..ConfChange::default() };
        // `raft` refuses only to remove the last voter, and does so on every member alike.
        let Ok(conf_state) = self.node.apply_conf_change(&conf_change) else { return };
        self.node.mut_store().membership = Membership::from_conf_state(&conf_state);
        if let (MembershipChange::Remove(_), Some(leadership)) = (change, &mut self.leadership) {
            leadership.remove_follower(member);
        }
        // A member can win an election before it learns that its removal has committed.
        if self.is_leader() && !self.is_voter() {
            self.resign(None);
        }
    }

    fn select_successor(&self) -> Option<NodeId> {
        let elected_at = self.leadership.as_ref()?.get_election_time();
        if self.desired_voters.contains(&self.node_id)
            || self.now - elected_at < MIN_LEADERSHIP_DURATION
        {
            return None;
        }
        let last_index = self.get_last_position().index;
        self.desired_voters.iter().copied().find(|voter| {
            self.get_voters().contains(voter) && self.is_caught_up(*voter, last_index)
        })
    }

    fn select_membership_change(&self) -> Option<MembershipChange> {
        let Membership { voters, learners } = &self.get_log().membership;
        let desired = &self.desired_voters;
        if let Some(&learner) = learners.iter().find(|learner| !desired.contains(learner)) {
            return Some(MembershipChange::Remove(learner));
        }
        let is_member = |node: &NodeId| voters.contains(node) || learners.contains(node);
        if let Some(&node) = desired.iter().find(|node| !is_member(node)) {
            return Some(MembershipChange::AddLearner(node));
        }
        // A voter stays until its replacement has been promoted. Inactive voters leave first, and
        // none leaves if the remaining ones could not commit.
        let removable_voter = voters
            .iter()
            .copied()
            .filter(|voter| voters.len() > desired.len() && !desired.contains(voter))
            .filter(|&voter| voter != self.node_id && self.has_active_majority_without(voter))
            .min_by_key(|&voter| self.is_active(voter));
        if let Some(voter) = removable_voter {
            return Some(MembershipChange::Remove(voter));
        }
        let required_index = self.get_last_position().index.saturating_sub(MAX_PROMOTION_LAG);
        let learner = learners.iter().find(|&&learner| self.is_caught_up(learner, required_index));
        learner.copied().map(MembershipChange::Promote)
    }

    fn has_active_majority_without(&self, excluded: NodeId) -> bool {
        let mut voters = self.get_voters().to_vec();
        voters.retain(|&voter| voter != excluded);
        self.has_active_majority(&voters)
    }
}
