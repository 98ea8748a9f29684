//! Which nodes monitor each other: the roles of a shard and its primary, and the controller's members.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::id::NodeId;
use crate::placement::Table;

/// The controller's members monitor this many nodes without a role. Each costs them 16 frames a
/// second, and reliefs can empty hundreds of nodes.
const MAX_ROLELESS_COUNT_AT_CONTROLLERS: usize = 16;
/// Beyond that, each is monitored by this many nodes with roles. So is a node with one partner machine.
const ROLELESS_MONITOR_COUNT: usize = 5;

/// The machines on which a node's roles give it a partner that is up.
#[derive(Default, PartialEq)]
enum PartnerMachines<'a> {
    #[default]
    None,
    One(&'a str),
    Several,
}

impl<'a> PartnerMachines<'a> {
    fn add_partner(&mut self, table: &'a Table, partner: NodeId) {
        if *self != Self::Several
            && let Some(member) = table.members.get(&partner).filter(|member| member.is_up)
        {
            let machine = Self::One(&member.machine);
            *self = if *self == Self::None || *self == machine { machine } else { Self::Several };
        }
    }
}

/// Iterates over the pairs of nodes that monitor each other. A pair can appear many times.
fn iter_partner_pairs(table: &Table) -> impl Iterator<Item = (NodeId, NodeId)> {
    let replicas = table.assignments.iter().flat_map(|assignment| {
        let nodes = assignment.iter_replicas().chain(assignment.witnesses.iter_current());
        nodes.filter_map(|node_id| Some((assignment.primary?, node_id)))
    });
    let controllers = &table.controllers;
    let members =
        controllers.iter().flat_map(|left| controllers.iter().map(|right| (*left, *right)));
    replicas.chain(members).filter(|(left, right)| left != right)
}

/// Returns, for each of `node_ids`, the members that are up and monitor it, which it monitors in
/// turn. The table is read once, however many nodes there are.
pub(crate) fn find_partners(
    table: &Table,
    node_ids: impl IntoIterator<Item = NodeId>,
) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let mut all: FxHashMap<_, _> = node_ids.into_iter().map(|id| (id, BTreeSet::new())).collect();
    if all.is_empty() {
        return BTreeMap::new();
    }
    let mut add_pair = |left, right| {
        for (node_id, partner) in [(left, right), (right, left)] {
            if let Some(partners) = all.get_mut(&node_id) {
                partners.insert(partner);
            }
        }
    };
    let mut role_holders = FxHashMap::<_, PartnerMachines>::default();
    iter_partner_pairs(table).for_each(|(left, right)| {
        add_pair(left, right);
        role_holders.entry(left).or_default().add_partner(table, right);
        role_holders.entry(right).or_default().add_partner(table, left);
    });
    // A node without a role, such as a drained one, is still monitored.
    let (holders, roleless): (Vec<NodeId>, Vec<NodeId>) =
        table.members.keys().partition(|id| role_holders.contains_key(id));
    let holders = Vec::from_iter(holders.into_iter().filter(|id| table.is_up(*id)));
    let is_spread =
        roleless.iter().filter(|id| table.is_up(**id)).count() > MAX_ROLELESS_COUNT_AT_CONTROLLERS;
    // One machine would be a majority against a node that has lost all but its last roles.
    for &node_id in holders.iter().filter(|id| role_holders[id] != PartnerMachines::Several) {
        let monitors = select_monitors(table, &holders, node_id).into_iter().flatten();
        monitors.for_each(|monitor| add_pair(node_id, monitor));
    }
    for node_id in roleless {
        match is_spread.then(|| select_monitors(table, &holders, node_id)).flatten() {
            Some(monitors) => monitors.into_iter().for_each(|it| add_pair(node_id, it)),
            None => table.controllers.iter().for_each(|it| add_pair(node_id, *it)),
        }
    }
    let mut all: BTreeMap<_, _> = all.into_iter().collect();
    for (node_id, partners) in &mut all {
        partners.retain(|partner| partner != node_id && table.is_up(*partner));
    }
    all
}

/// Returns the successors of `node_id` in the sorted `holders`, one for each other machine. Ids are
/// random, so that spreads the work, and a table that changes a few roles changes few monitors.
/// Returns `None` if there are too few machines.
fn select_monitors(table: &Table, holders: &[NodeId], node_id: NodeId) -> Option<Vec<NodeId>> {
    let (predecessors, successors) = holders.split_at(holders.partition_point(|id| *id < node_id));
    let mut machines = FxHashSet::from_iter([&table.members[&node_id].machine]);
    let candidates = successors.iter().chain(predecessors).copied();
    let candidates = candidates.filter(|id| machines.insert(&table.members[id].machine));
    let monitors = Vec::from_iter(candidates.take(ROLELESS_MONITOR_COUNT));
    (monitors.len() == ROLELESS_MONITOR_COUNT).then_some(monitors)
}
