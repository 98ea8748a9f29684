//! The correlated failures that a table survives, computed from where its copies are now.
//!
//! Only failure domains that the planner separates are listed, because a move could end any other
//! tolerance. No move lowers what is listed, unless a drain requires it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::failure_domains::{Location, compare_names};
use super::ring::Ring;
use super::{Assignment, Table};
use crate::id::{NodeId, ShardId};

/// A failure is survived if each shard keeps a complete replica that is up, the controller keeps a
/// majority, and a machine remains for each copy. The failed machines may return on old or damaged disks, so they
/// must not hold a replica together with a witness, unless a confirmation distrusts that witness.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FailureTolerance {
    /// Any this many machines can fail together.
    pub machine_count: usize,
    /// Any this many machines that are consecutive in natural name order, without the removed ones, can fail together.
    pub adjacent_machine_count: usize,
    /// The number of rack labels among the members that are up.
    pub rack_count: usize,
    /// The racks whose loss is not survived, in natural order.
    pub critical_racks: Vec<String>,
    /// The machines that are up and have no rack label.
    pub unlabeled_machine_count: usize,
    /// The shards whose copies share a rack until a planned move has ended.
    pub unseparated_shard_count: usize,
    /// Whether a planned replacement of a controller member will raise the tolerance.
    pub is_controller_unseparated: bool,
    /// The machines whose running nodes have different rack labels. Each of those racks is critical.
    pub ambiguous_machines: Vec<String>,
}

/// The failures after which enough of one shard's replicas, or of the controller's members, remain.
pub(crate) struct GroupTolerance {
    machine_count: usize,
    adjacent_machine_count: usize,
    critical_rack_indexes: Vec<usize>,
}

impl FailureTolerance {
    /// Returns why the placement survives less than the current machines allow, if it does.
    pub fn describe_missing_separation(&self) -> Option<String> {
        if !self.ambiguous_machines.is_empty() {
            let names = self.ambiguous_machines.join(", ");
            Some(format!("the nodes of {names} have different racks; restart them with one --rack"))
        } else if self.unseparated_shard_count > 0 {
            let count = self.unseparated_shard_count;
            Some(format!("the copies of {count} shards are in one rack, and are being moved"))
        } else {
            let text = "one rack has too many controller members, and they are being replaced";
            self.is_controller_unseparated.then(|| text.to_owned())
        }
    }
}

impl GroupTolerance {
    /// Whether this survives every failure that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.machine_count >= other.machine_count
            && self.adjacent_machine_count >= other.adjacent_machine_count
            && self.critical_rack_indexes.iter().all(|it| other.critical_rack_indexes.contains(it))
    }
}

impl Ring {
    pub fn compute_replica_tolerance(
        &self,
        replicas: impl IntoIterator<Item = NodeId>,
    ) -> GroupTolerance {
        self.compute_group_tolerance(&self.locate_up_nodes(replicas), 1)
    }

    pub fn compute_controller_tolerance(&self, members: &[NodeId]) -> GroupTolerance {
        let locations = self.locate_up_nodes(members.iter().copied());
        self.compute_group_tolerance(&locations, members.len() / 2 + 1)
    }

    /// Whether other backups for the shard's primary would survive a failure that its replicas do not.
    pub fn is_shard_unseparated(&self, shard: ShardId, assignment: &Assignment) -> bool {
        let Assignment { complete, home, primary, .. } = *assignment;
        let current = self.compute_replica_tolerance(complete);
        if !complete.is_all_up(|node_id| self.is_up(node_id)) || self.is_max_tolerance(&current) {
            return false;
        }
        let [planned @ .., _] = self.choose_replicas(shard, home, primary, |_, _| true);
        let planned = self.compute_replica_tolerance(planned.into_iter().flatten());
        planned.covers(&current) && !current.covers(&planned)
    }

    /// Whether the replacements that the planner will make in `members` raise their tolerance.
    pub fn is_controller_unseparated(&self, members: &[NodeId]) -> bool {
        let current = self.compute_controller_tolerance(members);
        if self.is_max_tolerance(&current) {
            return false;
        }
        // Each plan replaces one member.
        let planned = (0..members.len())
            .fold(members.to_vec(), |members, _| self.choose_controllers(&members, true));
        let planned = self.compute_controller_tolerance(&planned);
        planned.covers(&current) && !current.covers(&planned)
    }

    fn is_max_tolerance(&self, tolerance: &GroupTolerance) -> bool {
        tolerance.covers(&self.get_max_tolerance())
    }

    fn get_max_tolerance(&self) -> GroupTolerance {
        let machine_count = self.get_copy_count().get_backup_count();
        GroupTolerance {
            machine_count,
            adjacent_machine_count: self.get_domains().get_adjacent_count().max(machine_count),
            critical_rack_indexes: Vec::new(),
        }
    }

    /// `required_count` of the machines at `locations` must remain.
    fn compute_group_tolerance(
        &self,
        locations: &[Location],
        required_count: usize,
    ) -> GroupTolerance {
        let max_tolerance = self.get_max_tolerance();
        let spare_count = locations.len().saturating_sub(required_count);
        let distances = locations.windows(spare_count + 1).map(|window| {
            let [first, last] = [0, spare_count].map(|index| window[index].machine_index);
            self.get_domains().get_machine_distance(first, last)
        });
        let racks = locations.iter().filter_map(|location| location.rack_index);
        let mut racks = Vec::from_iter(racks.filter(|_| self.get_domains().has_separate_racks()));
        racks.sort_unstable();
        let critical = racks.chunk_by(PartialEq::eq).filter(|run| run.len() > spare_count);
        GroupTolerance {
            machine_count: spare_count.min(max_tolerance.machine_count),
            adjacent_machine_count: (distances.min().unwrap_or_default())
                .min(max_tolerance.adjacent_machine_count),
            critical_rack_indexes: critical.map(|run| run[0]).collect(),
        }
    }

    /// Returns one location for each machine, in name order.
    fn locate_up_nodes(&self, node_ids: impl IntoIterator<Item = NodeId>) -> Vec<Location> {
        let up = node_ids.into_iter().filter(|node_id| self.is_up(*node_id));
        let mut locations: Vec<_> = up.map(|id| self.get_domains().get_location(id)).collect();
        locations.sort_by_key(|location| location.machine_index);
        locations.dedup();
        locations
    }
}

impl Table {
    pub fn compute_failure_tolerance(&self) -> FailureTolerance {
        let ring = Ring::new(self);
        let domains = ring.get_domains();
        let machines = ring.locate_up_nodes(self.members.keys().copied());
        // Each group of machines, with the number of them that must remain.
        let mut groups: Vec<_> =
            self.assignments.iter().map(|it| (ring.locate_up_nodes(it.complete), 1)).collect();
        let controllers = ring.locate_up_nodes(self.controllers.iter().copied());
        groups.push((controllers, self.controllers.len() / 2 + 1));
        groups.push((machines.clone(), self.copy_count.into()));
        let is_stopped = groups.iter().any(|(locations, count)| locations.len() < *count);

        let mut total = ring.get_max_tolerance();
        let mut critical_indexes = BTreeSet::new();
        for (locations, required_count) in &groups {
            let group = ring.compute_group_tolerance(locations, *required_count);
            total.machine_count = total.machine_count.min(group.machine_count);
            total.adjacent_machine_count =
                total.adjacent_machine_count.min(group.adjacent_machine_count);
            critical_indexes.extend(group.critical_rack_indexes);
        }
        for Assignment { complete, witnesses, .. } in &self.assignments {
            for replica in
                complete.iter().filter(|id| !witnesses.unconfirmable_replicas.contains(id))
            {
                for witness in
                    witnesses.iter_all().filter(|id| domains.may_fail_together(*id, *replica))
                {
                    let distance = domains.get_name_distance(witness, *replica);
                    total.adjacent_machine_count =
                        total.adjacent_machine_count.min(distance.max(1));
                    if domains.is_same_rack(witness, *replica) {
                        critical_indexes.extend(domains.get_location(witness).rack_index);
                    }
                }
            }
        }

        let mut racks = BTreeMap::<_, Vec<_>>::new();
        for Location { machine_index, rack_index } in &machines {
            rack_index.inspect(|index| racks.entry(*index).or_default().push(*machine_index));
        }
        for (rack_index, machine_indexes) in &racks {
            // Where the placement ignores labels, a rack is survived only as a set of machines.
            let span = domains.get_machine_distance(
                machine_indexes[0],
                machine_indexes[machine_indexes.len() - 1],
            );
            let is_covered = domains.has_separate_racks()
                || span < total.adjacent_machine_count
                || machine_indexes.len() <= total.machine_count;
            critical_indexes.extend((is_stopped || !is_covered).then_some(rack_index));
        }
        let mut critical_racks =
            Vec::from_iter(critical_indexes.into_iter().map(|index| domains.get_label(index)));
        let ambiguous_labels = self.list_ambiguous_labels();
        critical_racks.extend(ambiguous_labels.values().flatten());
        critical_racks
            .retain(|label| racks.keys().any(|index| domains.get_label(*index) == *label));
        critical_racks.sort_by(|left, right| compare_names(left, right));
        critical_racks.dedup();
        let unseparated_shards = self
            .iter_assignments()
            .filter(|(shard, entry)| ring.is_shard_unseparated(*shard, entry));
        FailureTolerance {
            machine_count: total.machine_count,
            adjacent_machine_count: total.adjacent_machine_count,
            rack_count: racks.len(),
            critical_racks: critical_racks.into_iter().map(str::to_owned).collect(),
            unlabeled_machine_count: machines.iter().filter(|it| it.rack_index.is_none()).count(),
            unseparated_shard_count: unseparated_shards.count(),
            is_controller_unseparated: ring.is_controller_unseparated(&self.controllers),
            ambiguous_machines: ambiguous_labels.into_keys().map(str::to_owned).collect(),
        }
    }

    /// Returns the labels of each machine whose nodes that are up have several.
    fn list_ambiguous_labels(&self) -> BTreeMap<&str, BTreeSet<&str>> {
        let mut labels = BTreeMap::<_, BTreeSet<_>>::new();
        for member in self.members.values().filter(|member| member.is_up) {
            labels.entry(member.machine.as_str()).or_default().extend(member.rack.as_deref());
        }
        labels.retain(|_, labels| labels.len() > 1);
        labels
    }
}
