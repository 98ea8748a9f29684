//! Members whose disks are known to be gone, and the members that an election waits for.

use std::collections::{BTreeMap, BTreeSet};

use super::quorum::{Quorum, Support, SurveyCoverage};
use super::{Consensus, Sender, StateMachine};
use crate::id::{Incarnation, NodeId};

impl<S: StateMachine> Consensus<S> {
    /// Sets the nodes whose disks are gone for good. A voter among them is the one disk fault, so
    /// a bare majority of the others, or the survivor of two, may elect and commit. The list is not
    /// persisted, and an entry has no effect while that member answers.
    pub fn set_lost_members(&mut self, members: &[NodeId]) {
        self.lost_members.retain(|member, _| members.contains(member));
        for &member in members.iter().filter(|&&member| member != self.node_id) {
            self.lost_members.entry(member).or_insert(self.now);
        }
    }

    /// Makes every later commit count `member` again, until `set_lost_members` lists it anew.
    pub fn remove_lost_member(&mut self, member: NodeId) {
        self.lost_members.remove(&member);
    }

    /// Returns the voters that do not answer, if there is no leader and the others are no quorum.
    /// Lost voters are listed only if no other voter is silent.
    pub fn list_awaited_members(&self) -> Vec<NodeId> {
        if self.get_leader().is_some() || !self.has_polled_repeatedly() {
            return Vec::new();
        }
        let lost_members = self.lost_members.keys().copied();
        let quorum = self.get_log().build_quorum(lost_members);
        if quorum.is_reached(|voter| self.get_potential_support(voter)) {
            return Vec::new();
        }
        let (lost, awaited): (Vec<_>, Vec<_>) = (quorum.list_voters().into_iter())
            .filter(|&voter| self.get_potential_support(voter) == Support::Absent)
            .partition(|voter| self.lost_members.contains_key(voter));
        if awaited.is_empty() { lost } else { awaited }
    }

    /// Returns the lost voters on whose loss a commit has relied since the last call. One of them may
    /// hold entries that the others have forgotten.
    pub fn take_overruled_voters(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.overruled_voters)
    }

    /// Whether an election lacks only the survey that its restarted members need.
    pub fn needs_survey(&self) -> bool {
        let is_reached = |quorum: Quorum| quorum.is_reached(|id| self.get_potential_support(id));
        self.get_leader().is_none()
            && !is_reached(self.build_quorum())
            && is_reached(self.build_quorum().with_survey(SurveyCoverage::Complete))
    }

    /// The caller has observed those machines' versions since the last change of
    /// [`Self::list_restarted_voters`].
    pub fn set_survey_coverage(&mut self, coverage: SurveyCoverage) {
        let was_waiting = self.needs_survey();
        self.survey_coverage = coverage;
        self.unsurveyed_members.clear();
        if was_waiting && self.campaign_if_supported() {
            self.advance();
        }
    }

    /// Returns the process of each other voter that may have started on an old disk. The cluster may
    /// have continued until that start, so no earlier answer to a survey counts.
    pub fn list_restarted_voters(&self) -> BTreeMap<NodeId, Incarnation> {
        let voters = self.build_quorum_without_losses().list_voters().into_iter();
        voters.filter_map(|voter| Some((voter, *self.restarted_processes.get(&voter)?))).collect()
    }

    /// Sets the label with which the process of `member` was started. Call it before its messages.
    pub fn set_process_rack(&mut self, member: NodeId, rack: Option<&str>) {
        let racks = &mut self.node.mut_store().process_racks;
        match rack {
            Some(rack) => rack.clone_into(racks.entry(member).or_default()),
            None => drop(racks.remove(&member)),
        }
    }

    /// Returns every label, stored or current, of the voters that share a rack with a majority.
    pub fn list_majority_rack_labels(&self) -> BTreeSet<Option<&str>> {
        let (log, quorum) = (self.get_log(), self.build_quorum_without_losses());
        let voters = quorum.iter_majority_racks().flatten();
        voters.flat_map(|&id| [log.get_stored_rack(id), log.get_current_rack(id)]).collect()
    }

    pub fn build_quorum_without_losses(&self) -> Quorum {
        self.get_log().build_quorum([])
    }

    pub(super) fn list_silent_lost_voters(&self) -> Vec<NodeId> {
        let voters = self.build_quorum_without_losses().list_voters();
        self.iter_silent_lost_members().filter(|member| voters.contains(member)).collect()
    }

    pub(super) fn build_quorum(&self) -> Quorum {
        self.apply_survey(self.get_log().build_quorum(self.iter_silent_lost_members()))
    }

    /// Limits `quorum`, which assumes a complete survey, to what this member has surveyed.
    pub(super) fn apply_survey(&self, quorum: Quorum) -> Quorum {
        let unsurveyed_members = self.unsurveyed_members.iter().copied().collect();
        quorum.with_survey(self.survey_coverage).with_unsurveyed_voters(unsurveyed_members)
    }

    pub(super) fn record_process(
        &mut self,
        Sender { node_id, incarnation, is_recovering, .. }: Sender,
    ) {
        if is_recovering
            && self.restarted_processes.insert(node_id, incarnation) != Some(incarnation)
        {
            self.unsurveyed_members.insert(node_id);
        }
    }

    pub(super) fn iter_silent_lost_members(&self) -> impl Iterator<Item = NodeId> {
        (self.lost_members.iter())
            .filter(|(_, silent_since)| self.now - **silent_since >= self.timeouts.lost_member)
            .map(|(&member, _)| member)
    }
}
