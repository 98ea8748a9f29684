//! The correlated failures that a table survives, computed from where its copies are now.

use std::collections::BTreeSet;

use serde::Serialize;

use super::failure_domains::{FailureDomains, Location, compare_names};
use super::{Assignment, Table};
use crate::id::NodeId;

/// A failure is survived if each shard keeps a complete replica that is up, the controller keeps a
/// majority, and a machine remains for each copy. A labeled rack may also return on old disks, so it must not hold
/// a replica together with a witness, unless a confirmation distrusts that witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FailureTolerance {
    /// Any this many machines can fail together.
    pub machine_count: usize,
    /// Any this many machines that are consecutive in natural name order can fail together.
    pub adjacent_machine_count: usize,
    /// The number of rack labels among the members that are up.
    pub rack_count: usize,
    /// The racks whose loss is not survived, in natural order.
    pub critical_racks: Vec<String>,
    /// The machines that are up and have no rack label.
    pub unlabeled_machine_count: usize,
}

impl Table {
    pub fn compute_failure_tolerance(&self) -> FailureTolerance {
        let domains = FailureDomains::new(self);
        let locate = |node_ids: &[NodeId]| {
            let up = node_ids.iter().filter(|node_id| self.is_up(**node_id));
            let mut locations: Vec<_> = up.map(|node_id| domains.get_location(*node_id)).collect();
            locations.sort_by_key(|location| location.machine_index);
            locations.dedup();
            locations
        };
        let machines = locate(&Vec::from_iter(self.members.keys().copied()));
        // Each group of machines, with the number of them that must remain.
        let mut groups: Vec<(Vec<Location>, usize)> =
            self.assignments.iter().map(|entry| (locate(&entry.complete), 1)).collect();
        groups.push((locate(&self.controllers), self.controllers.len() / 2 + 1));
        groups.push((machines.clone(), self.copy_count.into()));
        let spare_counts = groups.iter().map(|(group, count)| group.len().saturating_sub(*count));
        let machine_count = spare_counts.min().unwrap_or_default();

        let mut adjacent_machine_count = domains.get_machine_count();
        let mut critical_indexes = BTreeSet::new();
        let mut is_stopped = false;
        for (locations, required_count) in &groups {
            let Some(spare_count) = locations.len().checked_sub(*required_count) else {
                (is_stopped, adjacent_machine_count) = (true, 0);
                break;
            };
            for window in locations.windows(spare_count + 1) {
                let distance = window[spare_count].machine_index - window[0].machine_index;
                adjacent_machine_count = adjacent_machine_count.min(distance);
            }
            let mut racks: Vec<_> = locations.iter().filter_map(|it| it.rack_index).collect();
            racks.sort_unstable();
            let critical = racks.chunk_by(PartialEq::eq).filter(|run| run.len() > spare_count);
            critical_indexes.extend(critical.map(|run| run[0]));
        }
        for Assignment { complete, witnesses, .. } in &self.assignments {
            let exposed = complete.into_iter().filter(|replica| {
                !witnesses.unconfirmable_replicas.contains(replica)
                    && witnesses.iter_all().any(|witness| domains.is_same_rack(witness, *replica))
            });
            critical_indexes.extend(exposed.filter_map(|it| domains.get_location(it).rack_index));
        }
        let rack_indexes: BTreeSet<_> = machines.iter().filter_map(|it| it.rack_index).collect();
        if is_stopped {
            critical_indexes.clone_from(&rack_indexes);
        }
        let mut critical_racks: Vec<_> = (self.members.iter())
            .filter(|(node_id, member)| {
                let rack_index = domains.get_location(**node_id).rack_index;
                member.is_up && rack_index.is_some_and(|index| critical_indexes.contains(&index))
            })
            .filter_map(|(node_id, _)| self.get_rack(*node_id).map(str::to_owned))
            .collect();
        critical_racks.sort_by(|left, right| compare_names(left, right));
        critical_racks.dedup();
        FailureTolerance {
            machine_count,
            adjacent_machine_count,
            rack_count: rack_indexes.len(),
            critical_racks,
            unlabeled_machine_count: machines.iter().filter(|it| it.rack_index.is_none()).count(),
        }
    }
}
