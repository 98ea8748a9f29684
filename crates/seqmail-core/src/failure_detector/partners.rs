//! Which nodes monitor each other: the roles of a shard and its primary, and the controller's members.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::id::NodeId;
use crate::placement::Table;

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
    let has_controller = table.controllers.iter().any(|id| all.contains_key(id));
    let mut monitored = FxHashSet::default();
    iter_partner_pairs(table).for_each(|(left, right)| {
        for (node_id, partner) in [(left, right), (right, left)] {
            if let Some(partners) = all.get_mut(&node_id) {
                partners.insert(partner);
            }
            if has_controller {
                monitored.insert(node_id);
            }
        }
    });
    let mut all: BTreeMap<_, _> = all.into_iter().collect();
    for (node_id, partners) in &mut all {
        // A node without replicas, such as a drained one, is still monitored by the controllers.
        if table.controllers.contains(node_id) {
            partners.extend(table.members.keys().filter(|id| !monitored.contains(id)));
        } else if partners.is_empty() {
            partners.extend(&table.controllers);
        }
        partners.retain(|partner| partner != node_id && table.is_up(*partner));
    }
    all
}
