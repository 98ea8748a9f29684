//! Which machines are likely to fail together.
//!
//! Two machines with rack labels do if the labels are equal. Host names normally follow the racks,
//! so any other two do if they are less than a fifth of the cluster apart in natural name order.
//! Machines that are drained or lost are not part of that order.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{Member, Table};
use crate::id::NodeId;

/// Without labels, one failure is assumed to take up to this fraction of the machines.
const UNLABELED_DOMAIN_COUNT: usize = 5;
/// Racks separate a shard's replicas only as far as no node needs more than this multiple of the
/// mean number. A few machines in a rack of their own would otherwise hold a copy of everything.
const MAX_LOAD_FACTOR: usize = 3;
/// The primary, the backup and the standby.
const REPLICA_COUNT: usize = 3;

/// How independently a node fails from other nodes. Greater is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Separation {
    SameMachine,
    SameDomain,
    Independent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Location {
    /// In the natural order of the machine names.
    pub machine_index: usize,
    /// In the natural order of the labels.
    pub rack_index: Option<usize>,
}

/// The constraint on every placement of a shard's roles, and of the controller's members.
#[derive(Clone)]
pub struct FailureDomains {
    locations: FxHashMap<NodeId, Location>,
    /// For each machine index and then for the end, the number of earlier machines that count.
    /// Ineligible ones do until they exceed one domain, so that a failure moves only their own shards.
    ranks: Vec<usize>,
    /// Like `ranks`, with every machine that is not removed.
    name_ranks: Vec<usize>,
    min_distance: usize,
    /// How many replicas of each shard the racks can separate. With 1, labels are ignored.
    rack_capacity: usize,
    /// Indexed by `Location::rack_index`.
    labels: Vec<String>,
    eligible_machine_count: usize,
}

impl Table {
    /// Returns the rack label of the machine of `node_id`. `Member::rack` is only that node's option.
    pub fn get_rack(&self, node_id: NodeId) -> Option<&str> {
        let machine = &self.members.get(&node_id)?.machine;
        let members = self.members.values().filter(|member| member.machine == *machine);
        members.max_by_key(|member| get_label_precedence(member))?.rack.as_deref()
    }
}

/// A machine has the label of its labeled node that joined last, so a rolling restart changes it.
/// Members stay in the table after their nodes have stopped, so those that are up come first.
fn get_label_precedence(member: &Member) -> impl Ord {
    let Member { is_up, join_version, ref rack, .. } = *member;
    (is_up || !member.is_removed(), rack.is_some(), is_up, join_version, rack.as_deref())
}

impl Member {
    /// Whether the node is not expected to hold a role again.
    pub fn is_removed(&self) -> bool {
        self.is_lost || self.is_draining
    }
}

impl FailureDomains {
    pub fn new(table: &Table) -> Self {
        let mut members: Vec<_> = table.members.values().collect();
        members.sort_by_key(|member| get_label_precedence(member));
        let labels: FxHashMap<_, _> =
            members.iter().map(|it| (it.machine.as_str(), it.rack.as_deref())).collect();
        let machine_indexes = index_names(labels.keys().copied());
        let rack_indexes = index_names(labels.values().copied().flatten());
        let mut locations = FxHashMap::default();
        let mut eligible_locations = Vec::new();
        let mut is_remaining = vec![false; labels.len()];
        for (node_id, member) in &table.members {
            let location = Location {
                machine_index: machine_indexes[member.machine.as_str()],
                rack_index: labels[member.machine.as_str()].map(|rack| rack_indexes[rack]),
            };
            locations.insert(*node_id, location);
            is_remaining[location.machine_index] |= !member.is_removed();
            eligible_locations.extend(table.is_eligible(*node_id).then_some(location));
        }
        let rack_capacity = compute_rack_capacity(&eligible_locations);
        let mut is_eligible = vec![false; labels.len()];
        eligible_locations.iter().for_each(|location| is_eligible[location.machine_index] = true);
        let [eligible_ranks, name_ranks] = [is_eligible, is_remaining].map(compute_ranks);
        let eligible_machine_count = eligible_ranks[labels.len()];
        let remaining_count = name_ranks[labels.len()];
        let is_one_domain_absent = remaining_count.saturating_sub(eligible_machine_count)
            <= remaining_count.div_ceil(UNLABELED_DOMAIN_COUNT);
        let ranks = if is_one_domain_absent { name_ranks.clone() } else { eligible_ranks };
        let min_distance = ranks[labels.len()].div_ceil(UNLABELED_DOMAIN_COUNT).max(1);
        let mut labels = vec![String::new(); rack_indexes.len()];
        rack_indexes.into_iter().for_each(|(label, index)| label.clone_into(&mut labels[index]));
        Self {
            locations,
            ranks,
            name_ranks,
            min_distance,
            rack_capacity,
            labels,
            eligible_machine_count,
        }
    }

    /// Whether labels separate a shard's two replicas.
    pub(crate) fn has_separate_racks(&self) -> bool {
        self.rack_capacity > 1
    }

    /// Whether both machines have one label, even if the placement ignores labels.
    pub(crate) fn is_same_rack(&self, left: NodeId, right: NodeId) -> bool {
        let [left, right] = [left, right].map(|node_id| self.get_location(node_id).rack_index);
        left.is_some() && left == right
    }

    /// Whether one fault that `Table::compute_failure_tolerance` can list may hit the disks of both
    /// nodes. Unlike for [`Separation`], the name order does not wrap around.
    pub fn may_fail_together(&self, left: NodeId, right: NodeId) -> bool {
        (self.has_separate_racks() && self.is_same_rack(left, right))
            || self.get_name_distance(left, right) < self.get_adjacent_count()
    }

    /// Like `may_fail_together`, whichever machines were eligible at the time of the fault.
    pub(crate) fn may_have_failed_together(&self, left: NodeId, right: NodeId) -> bool {
        (self.labels.len() > 1 || self.has_separate_racks()) && self.is_same_rack(left, right)
            || self.get_name_distance(left, right) < self.get_max_adjacent_count()
    }

    /// Whether all independent machines are apart by name. Two with different labels need not be.
    pub(crate) fn separates_names(&self) -> bool {
        self.labels.len() < 2 || !self.has_separate_racks()
    }

    /// Returns how many machines that are adjacent by name form a failure domain. With fewer than five,
    /// the controller cannot lose two, and a distrusted witness would only cost availability.
    pub(super) fn get_adjacent_count(&self) -> usize {
        let is_large = self.eligible_machine_count >= UNLABELED_DOMAIN_COUNT;
        if is_large && self.separates_names() { self.min_distance } else { 1 }
    }

    /// The same while every machine is eligible.
    pub(crate) fn get_max_adjacent_count(&self) -> usize {
        let count = self.name_ranks[self.get_machine_count()].div_ceil(UNLABELED_DOMAIN_COUNT);
        if self.separates_names() { count } else { 1 }
    }

    pub(super) fn get_name_distance(&self, left: NodeId, right: NodeId) -> usize {
        let [left, right] = [left, right].map(|node_id| self.get_location(node_id).machine_index);
        self.get_machine_distance(left.min(right), left.max(right))
    }

    /// For different machines, returns one more than the number of remaining ones between them.
    pub(super) fn get_machine_distance(&self, first_index: usize, last_index: usize) -> usize {
        match first_index == last_index {
            true => 0,
            false => 1 + self.name_ranks[last_index] - self.name_ranks[first_index + 1],
        }
    }

    pub(super) fn get_label(&self, rack_index: usize) -> &str {
        &self.labels[rack_index]
    }

    /// Returns the domains in which ineligible machines count, however many there are.
    pub(super) fn count_all_machines(&self) -> Self {
        let machine_count = self.get_machine_count();
        let min_distance = machine_count.div_ceil(UNLABELED_DOMAIN_COUNT);
        Self { ranks: (0..=machine_count).collect(), min_distance, ..self.clone() }
    }

    /// Returns how well `candidate` is separated from `others`, which hold one shard's other roles.
    /// A role beyond what the racks can separate needs only a machine of its own.
    ///
    /// Nodes that are not members count as one further machine.
    pub fn get_separation(
        &self,
        candidate: NodeId,
        others: impl IntoIterator<Item = NodeId>,
    ) -> Separation {
        let others = others.into_iter().map(|node_id| self.get_location(node_id));
        self.compare_locations(self.get_location(candidate), others)
    }

    pub(super) fn compare_locations(
        &self,
        candidate: Location,
        others: impl IntoIterator<Item = Location>,
    ) -> Separation {
        let (mut other_count, mut shares_domain) = (0, false);
        for other in others {
            if other.machine_index == candidate.machine_index {
                return Separation::SameMachine;
            }
            other_count += 1;
            shares_domain |= self.is_same_domain(candidate, other);
        }
        let is_exempt =
            (2..REPLICA_COUNT).contains(&self.rack_capacity) && other_count >= self.rack_capacity;
        if shares_domain && !is_exempt { Separation::SameDomain } else { Separation::Independent }
    }

    /// The name order wraps around, so that the first and last machines get no more replicas.
    pub(super) fn is_same_domain(&self, left: Location, right: Location) -> bool {
        match left.rack_index.zip(right.rack_index).filter(|_| self.rack_capacity > 1) {
            Some((left, right)) => left == right,
            None => {
                let distance =
                    self.ranks[left.machine_index].abs_diff(self.ranks[right.machine_index]);
                distance.min(self.ranks[self.get_machine_count()] - distance) < self.min_distance
            }
        }
    }

    /// Returns a key that divides the nodes into racks, or into runs of adjacent names.
    pub(crate) fn get_domain(&self, node_id: NodeId) -> (Option<usize>, usize) {
        let Location { machine_index, rack_index } = self.get_location(node_id);
        match rack_index.filter(|_| self.rack_capacity > 1) {
            Some(rack_index) => (Some(rack_index), 0),
            None => (None, self.ranks[machine_index] / self.min_distance),
        }
    }

    pub(super) fn get_location(&self, node_id: NodeId) -> Location {
        let unknown = Location { machine_index: self.get_machine_count(), rack_index: None };
        self.locations.get(&node_id).copied().unwrap_or(unknown)
    }

    pub(super) fn get_machine_count(&self) -> usize {
        self.ranks.len() - 1
    }

    /// Returns the least distance in name order between independent machines without labels.
    pub(super) fn get_min_distance(&self) -> usize {
        self.min_distance
    }
}

/// Returns the number of earlier machines that count, for each machine and then for the end.
fn compute_ranks(is_counted: Vec<bool>) -> Vec<usize> {
    let mut ranks = vec![0];
    for is_counted in is_counted {
        ranks.push(ranks[ranks.len() - 1] + usize::from(is_counted));
    }
    ranks
}

/// Each rack holds at most one replica of a shard, and at most what its nodes can carry.
fn compute_rack_capacity(nodes: &[Location]) -> usize {
    let mut rack_sizes = BTreeMap::<_, usize>::new();
    let mut unlabeled_count = 0;
    for location in nodes {
        match location.rack_index {
            Some(rack_index) => *rack_sizes.entry(rack_index).or_default() += 1,
            None => unlabeled_count += 1,
        }
    }
    let is_feasible = |replica_count: &usize| {
        let node_capacity = replica_count * MAX_LOAD_FACTOR;
        let labeled = rack_sizes.values().map(|size| nodes.len().min(size * node_capacity));
        labeled.sum::<usize>() + unlabeled_count * node_capacity >= replica_count * nodes.len()
    };
    (2..=REPLICA_COUNT).rev().find(is_feasible).unwrap_or(1)
}

/// Returns the index of each distinct name in natural order.
fn index_names<'a>(names: impl Iterator<Item = &'a str>) -> FxHashMap<&'a str, usize> {
    let mut names: Vec<_> = names.collect();
    names.sort_unstable_by(|left, right| compare_names(left, right));
    names.dedup();
    names.into_iter().zip(0..).collect()
}

/// Compares runs of digits by their value, so that `node9` precedes `node10`.
pub(super) fn compare_names(left: &str, right: &str) -> Ordering {
    fn iter_keys(name: &str) -> impl Iterator<Item = (u8, usize, &[u8])> {
        let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
        runs.map(|run| {
            let digits = &run[run.iter().take_while(|byte| **byte == b'0').count()..];
            (if run[0].is_ascii_digit() { b'0' } else { run[0] }, digits.len(), digits)
        })
    }
    iter_keys(left).cmp(iter_keys(right)).then_with(|| left.cmp(right))
}
