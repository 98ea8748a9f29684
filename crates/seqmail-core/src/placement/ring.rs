//! The preferred replicas of each shard.
//!
//! Nodes form a ring in which neighbors are on different machines. A shard prefers its home, then
//! the nodes in a short window after it, starting at an offset that differs from shard to shard.
//! A lost node's shards therefore go to different successors, while each node has few partners.
//! Where several neighbors are gone, as with a lost rack, their shards spread over the whole ring.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::Table;
use crate::id::{NodeId, ShardId};

/// How many nodes share the backups of one node's shards.
const SCATTER_WIDTH: usize = 8;

const MIN_CONTROLLER_COUNT: usize = 2;
const MAX_CONTROLLER_COUNT: usize = 5;

pub(crate) struct Ring {
    nodes: Vec<NodeId>,
    /// A plan looks up several members for each shard.
    members: FxHashMap<NodeId, RingMember>,
}

struct RingMember {
    /// `None` for a disk that another one at its address has replaced.
    index: Option<usize>,
    machine_number: usize,
    is_up: bool,
    is_eligible: bool,
}

impl Ring {
    /// Members that are down keep their index, so a failure moves only their own shards.
    pub fn new(table: &Table) -> Self {
        let mut members: Vec<_> = table.members.iter().collect();
        members.sort_by_key(|(_, member)| (&member.address, !member.is_up));
        members.dedup_by_key(|(_, member)| &member.address);
        let mut machine_sizes = BTreeMap::<&str, usize>::new();
        let mut ranked: Vec<_> = (members.into_iter())
            .map(|(node_id, member)| {
                let size = machine_sizes.entry(&member.machine).or_default();
                *size += 1;
                (*size, &member.machine, *node_id)
            })
            .collect();
        ranked.sort();
        let nodes: Vec<_> = ranked.into_iter().map(|(_, _, node_id)| node_id).collect();
        let indexes: FxHashMap<_, _> = nodes.iter().copied().zip(0..).collect();
        let mut machine_numbers = FxHashMap::default();
        let members = table.members.iter().zip(0..).map(|((node_id, member), number)| {
            let entry = RingMember {
                index: indexes.get(node_id).copied(),
                machine_number: *machine_numbers.entry(&member.machine).or_insert(number),
                is_up: member.is_up,
                is_eligible: table.is_eligible(*node_id),
            };
            (*node_id, entry)
        });
        Self { members: members.collect(), nodes }
    }

    pub fn get_nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    pub fn get_index(&self, node_id: NodeId) -> Option<usize> {
        self.members.get(&node_id)?.index
    }

    pub fn is_up(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_some_and(|member| member.is_up)
    }

    pub fn is_eligible(&self, node_id: NodeId) -> bool {
        self.members.get(&node_id).is_some_and(|member| member.is_eligible)
    }

    pub fn is_same_machine(&self, left: NodeId, right: NodeId) -> bool {
        let get_machine = |node_id| self.members.get(&node_id).map(|member| member.machine_number);
        get_machine(left) == get_machine(right)
    }

    /// Iterates over all nodes in the shard's order of preference. A node can appear several times.
    ///
    /// The order is pseudorandom from the second ineligible machine on. Otherwise the first nodes
    /// after a gap in the ring would get all of the gap's shards.
    pub fn iter_preferences(&self, shard: ShardId, home: NodeId) -> impl Iterator<Item = NodeId> {
        let mut first_ineligible = None;
        let is_within_window = self.nodes.len() <= SCATTER_WIDTH + 1;
        let nearby = self.iter_successors(shard, home).take_while(move |&node_id| {
            is_within_window
                || self.is_eligible(node_id)
                || self.is_same_machine(*first_ineligible.get_or_insert(node_id), node_id)
        });
        let mut random = fastrand::Rng::with_seed(shard.0.into());
        let node_count = self.nodes.len() as u32;
        let scattered = (0..node_count).map(move |_| self.nodes[random.u32(..node_count) as usize]);
        nearby.chain(scattered).chain(self.iter_successors(shard, home))
    }

    /// Iterates over the home, its window, and the rest of the ring.
    fn iter_successors(&self, shard: ShardId, home: NodeId) -> impl Iterator<Item = NodeId> {
        let start = self.get_index(home).unwrap_or_default();
        let node_count = self.nodes.len();
        let width = SCATTER_WIDTH.min(node_count.saturating_sub(1));
        (0..node_count).map(move |rank| {
            let is_in_window = (1..=width).contains(&rank);
            let offset = if is_in_window { 1 + (shard.to_index() + rank) % width } else { rank };
            self.nodes[(start + offset) % node_count]
        })
    }

    /// Returns the most preferred eligible node that shares no machine with `excluded`.
    pub fn choose_node(
        &self,
        shard: ShardId,
        home: NodeId,
        excluded: &[Option<NodeId>],
    ) -> Option<NodeId> {
        self.iter_preferences(shard, home).find(|&candidate| {
            self.is_eligible(candidate)
                && !excluded.iter().flatten().any(|&other| self.is_same_machine(candidate, other))
        })
    }

    /// Returns the preferred primary, backup and standby. With a `load_home`, the home keeps its
    /// copy as the backup.
    pub fn choose_replicas(
        &self,
        shard: ShardId,
        home: NodeId,
        load_home: Option<NodeId>,
    ) -> [Option<NodeId>; 3] {
        let load_home = load_home.filter(|node_id| self.is_eligible(*node_id));
        let primary = load_home.or_else(|| self.choose_node(shard, home, &[]));
        let backup = self.choose_node(shard, home, &[primary]);
        [primary, backup, self.choose_node(shard, home, &[primary, backup])]
    }

    /// Returns one controller member on each eligible machine, up to five. Eligible members of
    /// `current` stay members, and the others stay only to keep the group at two. A draining one also
    /// stays to keep it at three, which tolerates a loss.
    ///
    /// A member that is down leaves even without a replacement. It would add no vote, and the
    /// remaining members could not restart without it.
    pub fn choose_controllers(&self, current: &[NodeId]) -> Vec<NodeId> {
        // The stride spreads the members over the ring, away from each other's partners.
        let stride = (self.nodes.len() / MAX_CONTROLLER_COUNT).max(1);
        let spread = (0..stride).flat_map(|start| self.nodes.iter().skip(start).step_by(stride));
        let eligible = current.iter().chain(spread).filter(|node_id| self.is_eligible(**node_id));
        let mut fallbacks: Vec<_> = current.iter().collect();
        fallbacks.sort_by_key(|id| (!self.is_up(**id), self.get_index(**id).is_none()));
        let candidates = (eligible.map(|node_id| (node_id, MAX_CONTROLLER_COUNT))).chain(
            fallbacks
                .into_iter()
                .map(|node_id| (node_id, MIN_CONTROLLER_COUNT + usize::from(self.is_up(*node_id)))),
        );
        let mut chosen: Vec<NodeId> = Vec::new();
        for (&candidate, max_count) in candidates {
            // A second member on one machine would let the loss of that machine take the quorum.
            if chosen.len() < max_count
                && !chosen.iter().any(|&other| self.is_same_machine(candidate, other))
            {
                chosen.push(candidate);
            }
        }
        chosen.sort();
        chosen
    }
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
            table_version: 0,
        });
        build_genesis_table(&Vec::from_iter(hellos)).unwrap()
    }

    /// Marks the node as up or down, and returns the ids of the controller members that result.
    fn update_controllers(table: &mut Table, id: u64, is_up: bool) -> Vec<u64> {
        table.members.get_mut(&NodeId(id)).unwrap().is_up = is_up;
        table.controllers = Ring::new(table).choose_controllers(&table.controllers);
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
                for entry in ring.choose_replicas(shard, assignment.home, None).into_iter().zip(0..)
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
