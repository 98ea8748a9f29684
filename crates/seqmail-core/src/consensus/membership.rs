//! The set of members, and the steps by which a leader converges to the desired one.

use std::collections::BTreeSet;
use std::slice;

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};

use super::format::Payload;
use super::{Consensus, StateMachine};
use crate::format::DecodeError;
use crate::id::NodeId;

/// How many entries a learner may lag when it is promoted. Under a steady stream of proposals, a
/// learner that is slower than the voters never has the last one.
const MAX_PROMOTION_LAG: u64 = 16;

/// With fewer voters, a joint membership gains nothing, unless it avoids two of three on one machine.
const MIN_JOINT_VOTER_COUNT: usize = 3;

/// All lists are sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// During a replacement, the incoming and the outgoing voters. `voters` is their union.
    pub joint_voters: Option<[Vec<NodeId>; 2]>,
}

/// Takes effect when it is applied. A leader proposes one only after applying its whole log, so
/// that the quorums of consecutive memberships overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MembershipChange {
    AddLearner(NodeId),
    Promote(NodeId),
    Remove(NodeId),
    /// Enters a joint membership. A promotion and then a removal would need three of four voters in
    /// between, which a machine that runs both `voter` and `learner` takes with it.
    StartReplacement {
        voter: NodeId,
        learner: NodeId,
    },
    FinishReplacement,
}

impl Membership {
    pub fn new(
        voters: impl IntoIterator<Item = NodeId>,
        learners: impl IntoIterator<Item = NodeId>,
    ) -> Self {
        Self { voters: sort_ids(voters), learners: sort_ids(learners), joint_voters: None }
    }

    pub(super) fn from_conf_state(state: &ConfState) -> Self {
        let [incoming, outgoing, learners] =
            [&state.voters, &state.voters_outgoing, &state.learners]
                .map(|ids| sort_ids(ids.iter().copied().map(NodeId)));
        let voters = merge_ids(&incoming, &outgoing);
        let joint_voters = (!outgoing.is_empty()).then_some([incoming, outgoing]);
        Self { voters, learners, joint_voters }
    }

    pub(super) fn to_conf_state(&self) -> ConfState {
        let convert_ids = |ids: &Vec<NodeId>| ids.iter().map(|id| id.0).collect();
        let voter_sets = self.get_voter_sets();
        ConfState {
            voters: convert_ids(&voter_sets[0]),
            voters_outgoing: voter_sets.get(1).map(convert_ids).unwrap_or_default(),
            learners: convert_ids(&self.learners),
            ..ConfState::default()
        }
    }

    /// Returns the one or two sets that must each have a majority in a quorum.
    pub fn get_voter_sets(&self) -> &[Vec<NodeId>] {
        self.joint_voters.as_ref().map_or(slice::from_ref(&self.voters), |sets| sets)
    }

    /// Returns the set of voters that `change` introduces, if any.
    pub fn compute_voters(&self, change: MembershipChange) -> Option<Vec<NodeId>> {
        let (added, removed) = match change {
            MembershipChange::Promote(learner) => (Some(learner), None),
            MembershipChange::Remove(member) => (None, Some(member)),
            MembershipChange::StartReplacement { voter, learner } => (Some(learner), Some(voter)),
            MembershipChange::AddLearner(_) | MembershipChange::FinishReplacement => return None,
        };
        let mut voters = merge_ids(&self.voters, added.as_slice());
        voters.retain(|&voter| Some(voter) != removed);
        Some(voters)
    }

    pub fn get_members(&self) -> Vec<NodeId> {
        sort_ids(self.voters.iter().chain(&self.learners).copied())
    }

    pub fn validate(&self) -> Result<(), DecodeError> {
        let members = self.get_members();
        if self.voters.is_empty() || members[0].0 == 0 || !members.is_sorted_by(|a, b| a < b) {
            return Err(DecodeError("membership has no voter, a zero id or a duplicate id"));
        }
        if let Some(sets @ [incoming, outgoing]) = &self.joint_voters
            && (sets.iter().any(|set| set.is_empty() || !set.is_sorted_by(|a, b| a < b))
                || merge_ids(incoming, outgoing) != self.voters)
        {
            return Err(DecodeError("joint voters are empty, unsorted or differ from the voters"));
        }
        Ok(())
    }
}

impl<S: StateMachine> Consensus<S> {
    /// Takes one step toward the desired voters, if one is possible. Returns whether it did.
    pub(super) fn converge_membership(&mut self) -> bool {
        if self.can_propose() && !self.is_voter() {
            // A learner leads only to pass on entries that the voters lacked.
            self.resign(None);
            return true;
        }
        let membership = &self.get_log().membership;
        let is_converged = membership.voters == self.desired_voters
            && membership.learners.is_empty()
            && membership.joint_voters.is_none();
        if is_converged || self.desired_voters.is_empty() || !self.can_propose() {
            return false;
        }
        if let Some(successor) = self.select_successor() {
            self.resign(Some(successor));
        } else if let Some(change) = self.select_membership_change() {
            self.append_payload(&Payload::Membership(change));
        } else if self.removal_barrier_index.is_none() && self.has_surplus_voter() {
            self.append_payload(&Payload::Barrier);
            self.removal_barrier_index = Some(self.get_last_position().index);
        } else {
            return false;
        }
        true
    }

    pub(super) fn apply_membership_change(&mut self, change: MembershipChange) {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let mut conf_change = ConfChangeV2::default();
        let steps = match change {
            MembershipChange::AddLearner(member) => vec![(AddLearnerNode, member)],
            MembershipChange::Promote(member) => vec![(AddNode, member)],
            MembershipChange::Remove(member) => vec![(RemoveNode, member)],
            MembershipChange::StartReplacement { voter, learner } => {
                // Otherwise `raft` would append its own entry to leave the joint membership.
                conf_change.transition = ConfChangeTransition::Explicit;
                vec![(AddNode, learner), (RemoveNode, voter)]
            }
            MembershipChange::FinishReplacement => Vec::new(),
        };
        for (change_type, NodeId(node_id)) in steps {
            let step = ConfChangeSingle { change_type, node_id, ..ConfChangeSingle::default() };
            conf_change.changes.push(step);
        }
        // `raft` refuses an invalid change, such as removing the last voter, on every member alike.
        let result = self.call_without_commit(|node| node.apply_conf_change(&conf_change));
        let Ok(conf_state) = result else { return };
        self.node.mut_store().membership = Membership::from_conf_state(&conf_state);
        let members = self.get_members();
        if let Some(leadership) = &mut self.leadership {
            leadership.retain_followers(&members);
        }
        // A member can win an election before it learns that its removal has committed.
        if self.is_leader() && !self.is_voter() {
            self.resign(None);
        }
    }

    fn select_successor(&self) -> Option<NodeId> {
        let elected_at = self.leadership.as_ref()?.get_election_time();
        if self.desired_voters.contains(&self.node_id)
            || self.now - elected_at < self.timeouts.min_leadership
        {
            return None;
        }
        let last_index = self.get_last_position().index;
        self.desired_voters.iter().copied().find(|voter| {
            self.get_voters().contains(voter) && self.is_caught_up(*voter, last_index)
        })
    }

    fn select_membership_change(&self) -> Option<MembershipChange> {
        let Membership { voters, learners, joint_voters } = &self.get_log().membership;
        if joint_voters.is_some() {
            return Some(MembershipChange::FinishReplacement);
        }
        let desired = &self.desired_voters;
        if let Some(&learner) = learners.iter().find(|learner| !desired.contains(learner)) {
            return Some(MembershipChange::Remove(learner));
        }
        let is_member = |node: &NodeId| voters.contains(node) || learners.contains(node);
        if let Some(&node) = desired.iter().find(|node| !is_member(node)) {
            return Some(MembershipChange::AddLearner(node));
        }
        // A voter stays until its replacement has been promoted. Inactive voters leave first.
        let removable_voter = voters
            .iter()
            .copied()
            .filter(|voter| self.has_surplus_voter() && !desired.contains(voter))
            .filter(|&voter| voter != self.node_id && self.can_remove_voter(voter))
            .min_by_key(|&voter| self.is_active(voter));
        if let Some(voter) = removable_voter {
            return Some(MembershipChange::Remove(voter));
        }
        let required_index = self.get_last_position().index.saturating_sub(MAX_PROMOTION_LAG);
        (learners.iter().filter(|&&learner| self.is_caught_up(learner, required_index)))
            .filter_map(|&learner| self.select_promotion(learner))
            .find(|&change| self.can_commit(change, 0))
    }

    /// Returns `None` if `learner` replaces this leader, which must hand over first.
    fn select_promotion(&self, learner: NodeId) -> Option<MembershipChange> {
        let (voters, state) = (self.get_voters(), self.get_state()?);
        let get_rank = |&voter: &NodeId| {
            (!state.is_same_machine(voter, learner), voter == self.node_id, self.is_active(voter))
        };
        let undesired = voters.iter().copied().filter(|voter| !self.desired_voters.contains(voter));
        let needs_joint = |&voter: &NodeId| {
            voters.len() >= MIN_JOINT_VOTER_COUNT || state.is_same_machine(voter, learner)
        };
        match undesired.min_by_key(get_rank).filter(needs_joint) {
            Some(voter) if voter == self.node_id => None,
            Some(voter) => Some(MembershipChange::StartReplacement { voter, learner }),
            None => Some(MembershipChange::Promote(learner)),
        }
    }

    fn has_surplus_voter(&self) -> bool {
        self.get_voters().len() > self.desired_voters.len()
    }

    /// A proposed removal blocks the log until the remaining voters hold it. They must therefore
    /// have answered since the removal became desired, and not merely recently.
    fn can_remove_voter(&self, voter: NodeId) -> bool {
        let change = MembershipChange::Remove(voter);
        self.removal_barrier_index.is_some_and(|index| self.can_commit(change, index))
    }

    /// Counts the active voters that hold the log up to `required_index`.
    fn can_commit(&self, change: MembershipChange, required_index: u64) -> bool {
        let lost_members = self.iter_silent_lost_members();
        let quorum = self.get_log().build_quorum_with_change(Some(change), lost_members);
        self.has_active_quorum(&self.apply_survey(quorum), required_index)
    }
}

fn sort_ids(ids: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids
}

fn merge_ids(left: &[NodeId], right: &[NodeId]) -> Vec<NodeId> {
    BTreeSet::from_iter(left.iter().chain(right).copied()).into_iter().collect()
}
