//! The preferred replicas of each shard.
//!
//! Nodes form a ring in which neighbors are on different machines. A shard prefers its home, then
//! the nodes in a short window after it, starting at an offset that differs from shard to shard.
//! A lost node's shards therefore go to different successors, while each node has few partners.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::Table;
use crate::id::{NodeId, ShardId};

/// How many nodes share the backups of one node's shards.
const SCATTER_WIDTH: usize = 8;

pub(crate) struct Ring<'a> {
    table: &'a Table,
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

impl<'a> Ring<'a> {
    /// Members that are down keep their index, so a failure moves only their own shards.
    pub fn new(table: &'a Table) -> Self {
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
        Self { table, members: members.collect(), nodes }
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

    /// Iterates over all nodes in the shard's order of preference.
    pub fn iter_preferences(&self, shard: ShardId, home: NodeId) -> impl Iterator<Item = NodeId> {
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

    /// Returns five controller members on different machines, or three if there are fewer
    /// machines. Eligible members of `current` stay members. A member that is down stays until
    /// there is a replacement, and only a drain without one shrinks the group, to three.
    pub fn choose_controllers(&self, current: &[NodeId]) -> Vec<NodeId> {
        let mut chosen: Vec<NodeId> = Vec::new();
        // The stride spreads the members over the ring, away from each other's partners.
        let stride = (self.nodes.len() / 5).max(1);
        let spread = (0..stride).flat_map(|start| self.nodes.iter().skip(start).step_by(stride));
        for &candidate in current.iter().chain(spread) {
            if chosen.len() < 5
                && self.is_eligible(candidate)
                && !chosen.iter().any(|&other| self.is_same_machine(candidate, other))
            {
                chosen.push(candidate);
            }
        }
        let is_draining =
            |node_id| self.table.members.get(node_id).is_some_and(|member| member.is_draining);
        let may_shrink = chosen.len() >= 3 && current.iter().any(is_draining);
        let min_size = if may_shrink { 0 } else { current.len() };
        let size = min_size.max(if chosen.len() == 4 { 3 } else { chosen.len() });
        chosen.truncate(size);
        let mut remaining: Vec<_> = current.iter().collect();
        // A second member on one machine would let the loss of that machine take the quorum.
        remaining.retain(|id| !chosen.iter().any(|other| self.is_same_machine(**id, *other)));
        remaining.sort_by_key(|node_id| {
            (!self.table.is_up(**node_id), self.get_index(**node_id).is_none())
        });
        chosen.extend(remaining.into_iter().take(size - chosen.len()));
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

    #[test]
    fn controller_that_is_down_is_replaced_by_the_other_node_of_its_machine() {
        let hellos = [(1, "a"), (2, "a"), (3, "b"), (4, "c")].map(|(id, machine)| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("host{id}:1"),
            machine: machine.to_owned(),
            table_version: 0,
        });
        let mut table = build_genesis_table(&hellos).unwrap();
        assert_eq!(table.controllers, [1, 3, 4].map(NodeId));
        for node_id in [1, 4].map(NodeId) {
            table.members.get_mut(&node_id).unwrap().is_up = false;
        }
        assert_eq!(Ring::new(&table).choose_controllers(&table.controllers), [2, 3, 4].map(NodeId));
    }
}
