//! The members of the controller.

use std::collections::BTreeSet;

use super::CopyCount;
use super::failure_domains::Location;
use super::ring::Ring;
use crate::id::NodeId;

const MIN_CONTROLLER_COUNT: usize = 2;
const MAX_CONTROLLER_COUNT: usize = 5;
/// With fewer racks, one of them holds half of the members in any case.
const MIN_RACK_COUNT: usize = 3;

impl Ring {
    /// Returns one controller member on each eligible machine, up to five, in as many failure
    /// domains as possible. Eligible members of `current` stay members, except that with
    /// `may_replace`, one can give way to a node that shares a domain with fewer others. A slow
    /// one gives way to any node that is not, unless that leaves too few racks.
    ///
    /// The other members of `current` stay only to keep the group at two. A draining one also stays
    /// to keep it at three, which tolerates a loss. A member that is down leaves even without a
    /// replacement. It would add no vote, and the remaining members could not restart without it.
    ///
    /// With three copies, members stay to keep the group at five unless their disks are lost. A
    /// smaller group would not survive two further losses, and neither would one that spares a rack.
    ///
    /// Unless the eligible machines force a change, the result survives whatever `current` does.
    pub fn choose_controllers(&self, current: &[NodeId], may_replace: bool) -> Vec<NodeId> {
        let chosen = self.choose_preferred_controllers(current, may_replace);
        let is_optional = chosen != current
            && chosen.len() <= current.len()
            && current.iter().all(|node_id| self.is_eligible(*node_id));
        let compute_tolerance = |members| self.compute_controller_tolerance(members);
        let keeps_current =
            is_optional && !compute_tolerance(&chosen).covers(&compute_tolerance(current));
        if keeps_current { current.to_vec() } else { chosen }
    }

    fn choose_preferred_controllers(&self, current: &[NodeId], may_replace: bool) -> Vec<NodeId> {
        let mut chosen = Vec::new();
        for is_usable in [Self::is_preferred_member, Self::is_eligible] {
            for &node_id in current.iter().filter(|node_id| is_usable(self, **node_id)) {
                self.add_controller(&mut chosen, node_id, MAX_CONTROLLER_COUNT);
            }
            while chosen.len() < MAX_CONTROLLER_COUNT
                && let Some((_, candidate)) = self.find_best_candidate(&chosen, is_usable)
            {
                chosen.push(candidate);
            }
        }
        let needs_five_members = self.get_copy_count() == CopyCount::Three;
        match self.find_replacement(&chosen) {
            Some((index, candidate)) if may_replace => chosen[index] = candidate,
            None if !needs_five_members => self.remove_rack_majority(&mut chosen),
            _ => {}
        }
        let mut fallbacks = current.to_vec();
        fallbacks.sort_by_key(|id| (!self.is_up(*id), self.get_index(*id).is_none()));
        for node_id in fallbacks {
            let max_count = match needs_five_members && !self.is_lost(node_id) {
                true => MAX_CONTROLLER_COUNT,
                false => MIN_CONTROLLER_COUNT + usize::from(self.is_up(node_id)),
            };
            self.add_controller(&mut chosen, node_id, max_count);
        }
        chosen.sort();
        chosen
    }

    /// A slow node qualifies if its rack has no other, and the others are too few to spare a rack.
    fn is_preferred_member(&self, node_id: NodeId) -> bool {
        let get_rack = |node_id| self.get_domains().get_location(node_id).rack_index;
        let is_rack_needed = |rack| {
            let preferred = self.get_homes().iter().filter(|id| self.is_preferred(**id));
            let racks: BTreeSet<_> = preferred.filter_map(|id| get_rack(*id)).collect();
            racks.len() < MIN_RACK_COUNT && !racks.contains(&rack)
        };
        self.is_preferred(node_id)
            || (self.is_eligible(node_id) && get_rack(node_id).is_some_and(is_rack_needed))
    }

    /// A second member on one machine would let the loss of that machine take the quorum.
    fn add_controller(&self, chosen: &mut Vec<NodeId>, candidate: NodeId, max_count: usize) {
        if chosen.len() < max_count
            && !chosen.iter().any(|&other| self.is_same_machine(candidate, other))
        {
            chosen.push(candidate);
        }
    }

    /// Returns the usable node on another machine that shares a domain with the fewest of
    /// `members`, after that number.
    fn find_best_candidate(
        &self,
        members: &[NodeId],
        is_usable: fn(&Self, NodeId) -> bool,
    ) -> Option<(usize, NodeId)> {
        let (homes, stride) = (self.get_homes(), self.get_domains().get_min_distance());
        let members = self.locate_nodes(members);
        let spread = (0..stride).flat_map(|start| homes.iter().skip(start).step_by(stride));
        let candidates = spread.filter(|node_id| is_usable(self, **node_id)).filter_map(|&id| {
            let location = self.get_domains().get_location(id);
            (!members.contains(&location)).then(|| (self.count_conflicts(location, &members), id))
        });
        candidates.min_by_key(|(conflict_count, _)| *conflict_count)
    }

    /// Returns the index of a member and a better node for it. Each such replacement lowers the
    /// number of pairs that share a domain, so they come to an end.
    fn find_replacement(&self, members: &[NodeId]) -> Option<(usize, NodeId)> {
        let replacements = (0..members.len()).filter_map(|index| {
            let mut others = members.to_vec();
            let location = self.get_domains().get_location(others.remove(index));
            let current_count = self.count_conflicts(location, &self.locate_nodes(&others));
            let (count, candidate) = (current_count > 0)
                .then(|| self.find_best_candidate(&others, Self::is_preferred_member))??;
            (count < current_count).then(|| (current_count - count, index, candidate))
        });
        replacements.max().map(|(_, index, candidate)| (index, candidate))
    }

    /// Beside two racks of one machine, a large rack keeps one member, so that it holds a minority.
    fn remove_rack_majority(&self, members: &mut Vec<NodeId>) {
        loop {
            let locations = self.locate_nodes(members);
            let mut racks: Vec<_> = locations.iter().filter_map(|it| it.rack_index).collect();
            racks.sort_unstable();
            let runs: Vec<_> = racks.chunk_by(PartialEq::eq).collect();
            let majority = runs.iter().find(|run| run.len() * 2 >= members.len());
            let Some(run) = majority.filter(|_| runs.len() >= MIN_RACK_COUNT) else { return };
            // The last is the newest, so the same members remain in each plan.
            let index = locations.iter().rposition(|it| it.rack_index == Some(run[0]));
            members.remove(index.expect("the rack has a member"));
        }
    }

    fn count_conflicts(&self, location: Location, others: &[Location]) -> usize {
        others.iter().filter(|other| self.get_domains().is_same_domain(location, **other)).count()
    }

    fn locate_nodes(&self, node_ids: &[NodeId]) -> Vec<Location> {
        node_ids.iter().map(|node_id| self.get_domains().get_location(*node_id)).collect()
    }
}
