//! The preferred replicas of each shard.
//!
//! Nodes form a ring in which neighbors are in different failure domains. A shard prefers its home,
//! then nodes in a short window after it, at an offset that differs from shard to shard. A lost
//! node's shards therefore go to different successors, while each node has few partners. Where
//! those are gone too, its shards spread over the whole ring.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::failure_domains::{FailureDomains, Location, Separation};
use super::{CopyCount, Table};
use crate::id::{NodeId, ShardId};

/// How many nodes share the backups of one node's shards.
const SCATTER_WIDTH: usize = 8;
/// How many nodes can be the standby of one pair. They are mostly among those above.
const STANDBY_WIDTH: usize = 4;
/// Consecutive ring nodes of one rack, or without one, are this fraction of it apart by name. That
/// leaves room for four roles, and spreads a lost fifth's shards over three fifths of the cluster.
const STRIDE_COUNT: usize = 4;

pub(crate) struct Ring {
    nodes: Vec<NodeId>,
    /// Indexed like `nodes`.
    locations: Vec<Location>,
    homes: Vec<NodeId>,
    /// A plan looks up several members for each shard.
    members: FxHashMap<NodeId, RingMember>,
    domains: FailureDomains,
    /// For the default replicas, which no failure changes.
    default_domains: FailureDomains,
    copy_count: CopyCount,
}

struct RingMember {
    /// `None` for a disk that another one at its address has replaced.
    index: Option<usize>,
    is_up: bool,
    is_eligible: bool,
    is_lost: bool,
    has_rack: bool,
    is_relieved: bool,
}

impl Ring {
    /// Members that are down keep their index, so a failure moves only their own shards.
    pub fn new(table: &Table) -> Self {
        let domains = FailureDomains::new(table);
        let mut members: Vec<_> = table.members.iter().collect();
        members.sort_by_key(|(_, member)| (&member.address, !member.is_up));
        members.dedup_by_key(|(_, member)| &member.address);
        let mut machine_sizes = vec![0_usize; domains.get_machine_count()];
        let mut ranked: Vec<_> = (members.into_iter())
            .map(|(node_id, _)| {
                let Location { machine_index, rack_index } = domains.get_location(*node_id);
                machine_sizes[machine_index] += 1;
                (machine_sizes[machine_index], rack_index, machine_index, *node_id)
            })
            .collect();
        ranked.sort();
        let homes: Vec<_> = ranked.iter().map(|(.., node_id)| *node_id).collect();
        let positions = compute_positions(&homes, &domains);
        ranked.sort_by_key(|(rank, _, machine_index, _)| (*rank, positions[*machine_index]));
        let nodes: Vec<_> = ranked.into_iter().map(|(.., node_id)| node_id).collect();
        let indexes: FxHashMap<_, _> = nodes.iter().copied().zip(0..).collect();
        let members = table.members.iter().map(|(node_id, member)| {
            let entry = RingMember {
                index: indexes.get(node_id).copied(),
                is_up: member.is_up,
                is_eligible: table.is_eligible(*node_id),
                is_lost: member.is_lost,
                has_rack: domains.get_location(*node_id).rack_index.is_some(),
                is_relieved: member.relief.is_some(),
            };
            (*node_id, entry)
        });
        let locations = nodes.iter().map(|node_id| domains.get_location(*node_id)).collect();
        let default_domains = domains.count_all_machines();
        let (members, copy_count) = (members.collect(), table.copy_count);
        Self { members, nodes, locations, homes, domains, default_domains, copy_count }
    }

    pub fn get_copy_count(&self) -> CopyCount {
        self.copy_count
    }

    /// Returns the ring's nodes by rack and name, so that a graph's adjacent parts share a rack.
    pub fn get_homes(&self) -> &[NodeId] {
        &self.homes
    }

    pub fn get_domains(&self) -> &FailureDomains {
        &self.domains
    }

    pub fn get_index(&self, node_id: NodeId) -> Option<usize> {
        self.members.get(&node_id)?.index
    }

    /// Iterates over the other nodes in ring order.
    pub fn iter_successors(&self, node_id: NodeId) -> impl Iterator<Item = NodeId> {
        let (before, from) = self.nodes.split_at(self.get_index(node_id).unwrap_or_default());
        from.iter().chain(before).skip(1).copied()
    }

    pub fn is_up(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_some_and(|member| member.is_up)
    }

    pub fn is_lost(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_none_or(|member| member.is_lost)
    }

    pub fn is_eligible(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_some_and(|member| member.is_eligible)
    }

    /// Whether the node is eligible and not slow. Others get a role only as a last resort.
    pub fn is_preferred(&self, node_id: NodeId) -> bool {
        self.is_eligible(node_id) && !self.is_slow(node_id)
    }

    pub fn is_slow(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_some_and(|member| member.is_relieved)
    }

    pub fn has_slow_node(&self) -> bool {
        self.members.values().any(|member| member.is_relieved && member.is_eligible)
    }

    pub fn is_same_machine(&self, left: NodeId, right: NodeId) -> bool {
        self.domains.get_separation(left, [right]) == Separation::SameMachine
    }

    /// Returns the most preferred of the eligible nodes that are best separated from `excluded`. It
    /// shares no machine with them.
    pub fn choose_node(
        &self,
        shard: ShardId,
        home: NodeId,
        excluded: &[Option<NodeId>],
    ) -> Option<NodeId> {
        self.find_preferred_node(shard, self.find_default_replicas(shard, home), excluded, |_| true)
    }

    /// Returns the preferred primary, unless `primary` is given, and the other roles for it, in the order of
    /// `Assignment::list_roles`. `may_take_role` gets the last index of the result that has the same kind of
    /// role, and a node that it rejects counts as slow.
    pub fn choose_replicas(
        &self,
        shard: ShardId,
        home: NodeId,
        primary: Option<NodeId>,
        may_take_role: impl Fn(NodeId, usize) -> bool,
    ) -> [Option<NodeId>; 4] {
        let defaults = self.find_default_replicas(shard, home);
        let choose = |role_index, excluded: &[_]| {
            self.find_preferred_node(shard, defaults, excluded, |id| may_take_role(id, role_index))
        };
        let primary = primary.or_else(|| choose(0, &[]));
        let backup = choose(2, &[primary]);
        let second_backup = match self.copy_count {
            CopyCount::Two => None,
            CopyCount::Three => choose(2, &[primary, backup]),
        };
        [primary, backup, second_backup, choose(3, &[primary, backup, second_backup])]
    }

    /// Iterates over all nodes in the shard's order of preference. A node can appear several times.
    pub fn iter_preferences(&self, shard: ShardId, home: NodeId) -> impl Iterator<Item = NodeId> {
        self.iter_preferences_from(shard, self.find_default_replicas(shard, home))
    }

    /// Returns the first result of `find`, which gets ever less strict tests for a node that joins
    /// `others`. A node that `may_take_role` rejects counts as slow.
    ///
    /// Rack labels rank above speed. A failure domain that is only guessed from names ranks below it,
    /// except for the first backup, on which the shard's tolerance depends.
    pub fn find_best<T>(
        &self,
        others: impl Iterator<Item = NodeId> + Clone,
        may_take_role: impl Fn(NodeId) -> bool,
        find: impl Fn(&dyn Fn(&NodeId) -> bool) -> Option<T>,
    ) -> Option<T> {
        let is_fast = |node_id| !self.is_slow(node_id) && may_take_role(node_id);
        let is_first_backup = others.clone().count() == 1;
        let may_be_slow = |node_id| is_first_backup || self.members[&node_id].has_rack;
        let tiers: [(_, &dyn Fn(NodeId) -> bool); 4] = [
            (Separation::Independent, &is_fast),
            (Separation::Independent, &may_be_slow),
            (Separation::SameDomain, &is_fast),
            (Separation::SameDomain, &|_| true),
        ];
        tiers.into_iter().find_map(|(separation, is_accepted)| {
            find(&|&candidate| {
                self.is_eligible(candidate)
                    && is_accepted(candidate)
                    && self.domains.get_separation(candidate, others.clone()) >= separation
            })
        })
    }

    fn find_preferred_node(
        &self,
        shard: ShardId,
        defaults: [usize; 3],
        excluded: &[Option<NodeId>],
        may_take_role: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        self.find_best(excluded.iter().flatten().copied(), may_take_role, |is_suitable| {
            self.iter_preferences_from(shard, defaults).find(is_suitable)
        })
    }

    /// The order is pseudorandom from the second ineligible machine on, and after the `defaults` if one of
    /// them is slow. Otherwise the first nodes after a gap in the ring would get all of the gap's shards.
    fn iter_preferences_from(
        &self,
        shard: ShardId,
        defaults: [usize; 3],
    ) -> impl Iterator<Item = NodeId> {
        let (start, node_count) = (defaults[0], self.nodes.len());
        let width = SCATTER_WIDTH.min(node_count - 1);
        let window = (1..=width).map(move |rank| start + 1 + (shard.to_index() + rank) % width);
        let get_node = move |index: usize| self.nodes[index % node_count];
        let mut first_ineligible = None;
        let nearby = window.map(get_node).take_while(move |&node_id| {
            width == node_count - 1
                || self.is_eligible(node_id)
                || self.is_same_machine(*first_ineligible.get_or_insert(node_id), node_id)
        });
        let has_slow_default = defaults.iter().any(|index| self.is_slow(get_node(*index)));
        let nearby = nearby.take_while(move |_| !has_slow_default);
        let mut random = fastrand::Rng::with_seed(shard.0.into());
        let scattered = (0..node_count).map(move |_| random.u32(..node_count as u32) as usize);
        let remote = scattered.chain(0..node_count).map(get_node);
        defaults.into_iter().map(get_node).chain(nearby).chain(remote)
    }

    /// Returns the ring indexes of the shard's replicas while every node is eligible. A role for
    /// which no independent node exists has the home's index.
    fn find_default_replicas(&self, shard: ShardId, home: NodeId) -> [usize; 3] {
        let start = self.get_index(home).unwrap_or_default();
        let (backups, backup_count) = self.find_successors::<SCATTER_WIDTH>(&[start]);
        let mut fallback = None;
        for attempt in 1..=backup_count {
            let offset = (shard.to_index() + attempt) % backup_count;
            let backup = backups[offset];
            let (standbys, count) = self.find_successors::<STANDBY_WIDTH>(&[start, backup]);
            if count > 0 {
                return [start, backup, standbys[offset % count]];
            }
            fallback.get_or_insert(backup);
        }
        [start, fallback.unwrap_or(start), start]
    }

    /// Returns the first ring indexes after `replicas[0]` that are independent of all `replicas`,
    /// and their number.
    fn find_successors<const WIDTH: usize>(&self, replicas: &[usize]) -> ([usize; WIDTH], usize) {
        let independent =
            (replicas[0] + 1..self.nodes.len()).chain(0..replicas[0]).filter(|index| {
                let others = replicas.iter().map(|replica| self.locations[*replica]);
                self.default_domains.compare_locations(self.locations[*index], others)
                    == Separation::Independent
            });
        let (mut indexes, mut count) = ([0; WIDTH], 0);
        for index in independent.take(WIDTH) {
            indexes[count] = index;
            count += 1;
        }
        (indexes, count)
    }
}

/// Returns a sort key for each machine index, under which each rack is spread evenly over the ring.
/// The machines without a label count as one rack.
fn compute_positions(nodes: &[NodeId], domains: &FailureDomains) -> Vec<(u64, usize)> {
    let mut racks = BTreeMap::<_, BTreeSet<_>>::new();
    for location in nodes.iter().map(|node_id| domains.get_location(*node_id)) {
        racks.entry(location.rack_index).or_default().insert(location.machine_index);
    }
    let mut positions = vec![(0, 0); domains.get_machine_count()];
    for (rack_number, machines) in racks.values().enumerate() {
        let size = machines.len();
        let stride_count = if size > STRIDE_COUNT + 1 { STRIDE_COUNT } else { 1 };
        let mut strided: Vec<_> = machines.iter().enumerate().collect();
        strided.sort_by_key(|(rank, _)| rank * stride_count % size);
        for (rank, (_, &machine_index)) in strided.into_iter().enumerate() {
            let numerator = (rank * racks.len() + rack_number) as u64;
            positions[machine_index] = ((numerator << 32) / size as u64, rack_number);
        }
    }
    positions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::handshake::NodeHello;
    use crate::id::Incarnation;
    use crate::placement::build_genesis_table;

    /// Node `n` runs on `machines[n - 1]`.
    fn build_table(machines: &[&str]) -> Table {
        let hellos = machines.iter().zip(1..).map(|(machine, id)| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("host{id}:1"),
            machine: (*machine).to_owned(),
            rack: None,
            table_version: 0,
        });
        build_genesis_table(&Vec::from_iter(hellos)).unwrap()
    }

    /// Marks the node as up or down, and returns the ids of the controller members that result.
    fn update_controllers(table: &mut Table, id: u64, is_up: bool) -> Vec<u64> {
        table.members.get_mut(&NodeId(id)).unwrap().is_up = is_up;
        table.controllers = Ring::new(table).choose_controllers(&table.controllers, true);
        table.controllers.iter().map(|node_id| node_id.0).collect()
    }

    #[test]
    fn shards_of_a_lost_rack_spread_over_the_remaining_nodes() {
        for (machine_count, lost_count) in [(12, 6), (32, 16), (40, 19), (200, 40)] {
            let names: Vec<_> = (0..machine_count).map(|index| format!("m{index:03}")).collect();
            let mut table = build_table(&Vec::from_iter(names.iter().map(String::as_str)));
            table.members.values_mut().take(lost_count).for_each(|member| member.is_up = false);
            let ring = Ring::new(&table);
            let mut role_counts = BTreeMap::<_, usize>::new();
            for (shard, assignment) in table.iter_assignments() {
                for entry in ring
                    .choose_replicas(shard, assignment.home, None, |_, _| true)
                    .into_iter()
                    .zip(0..)
                    .filter(|(node_id, _)| node_id.is_some())
                {
                    *role_counts.entry(entry).or_default() += 1;
                }
            }
            let mean_count = table.assignments.len() / (machine_count - lost_count);
            let max_count = role_counts.into_values().max().unwrap();
            assert!(max_count <= 2 * mean_count, "{max_count} on one of {machine_count} machines");
        }
    }

    #[test]
    fn controller_that_is_down_is_replaced_by_the_other_node_of_its_machine() {
        let mut table = build_table(&["a", "a", "b", "c"]);
        assert_eq!(table.controllers, [1, 3, 4].map(NodeId));
        assert_eq!(update_controllers(&mut table, 1, false), [2, 3, 4]);
    }

    #[test]
    fn draining_member_stays_as_one_of_three() {
        let mut table = build_table(&["a", "b", "c"]);
        table.members.get_mut(&NodeId(3)).unwrap().is_draining = true;
        assert_eq!(update_controllers(&mut table, 3, true), [1, 2, 3]);
        assert_eq!(update_controllers(&mut table, 3, false), [1, 2]);
    }

    #[test]
    fn controller_group_follows_the_eligible_machines_between_two_and_five() {
        let mut table = build_table(&["a", "b", "c", "d", "e", "f"]);
        assert_eq!(table.controllers, [1, 2, 3, 4, 5].map(NodeId));
        assert_eq!(update_controllers(&mut table, 1, false), [2, 3, 4, 5, 6]);
        assert_eq!(update_controllers(&mut table, 2, false), [3, 4, 5, 6]);
        assert_eq!(update_controllers(&mut table, 3, false), [4, 5, 6]);
        assert_eq!(update_controllers(&mut table, 4, false), [5, 6]);
        assert_eq!(update_controllers(&mut table, 5, false), [5, 6]);
        assert_eq!(update_controllers(&mut table, 1, true), [1, 6]);
        assert_eq!(update_controllers(&mut table, 2, true), [1, 2, 6]);
        assert_eq!(update_controllers(&mut table, 3, true), [1, 2, 3, 6]);
    }
}
