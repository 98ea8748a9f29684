//! Decides which members a node reports as failed. A wrong suspicion costs time, never data.
//!
//! Replicas of a shard monitor each other through the echoes on their link, so the controller
//! receives no heartbeats.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::id::NodeId;
use crate::link::{Link, Links, NON_PARTNER_TIMEOUT_FACTOR};
use crate::placement::{Member, Table};
use crate::time::Instant;

/// While other connections between two machines carry data, a silent one is probably in TCP's
/// retransmission backoff. It gets this many failure timeouts, because an eviction would add load.
pub(crate) const CONGESTION_TIMEOUT_FACTOR: u32 = 16;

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

/// Returns each unresponsive member with the `join_version` that the suspicion is about.
pub(crate) fn find_suspects(
    now: Instant,
    timeout: Duration,
    links: &Links,
    table: &Table,
) -> Vec<(NodeId, u64)> {
    let suspects = links.iter_links().filter_map(|(peer, link)| {
        let member = table.members.get(&peer).filter(|member| member.is_up)?;
        (is_unresponsive(now, timeout, links, peer) || has_restarted(link, member))
            .then_some((peer, member.join_version))
    });
    suspects.collect()
}

fn has_restarted(link: &Link, member: &Member) -> bool {
    link.get_hello().is_some_and(|hello| hello.incarnation != member.incarnation)
}

/// Whether `suspect` is no partner, and other connections to its machine work. The controller can
/// tell the latter from the reports only for partners.
pub(crate) fn may_be_congested(
    now: Instant,
    timeout: Duration,
    links: &Links,
    table: &Table,
    suspect: NodeId,
) -> bool {
    let member = &table.members[&suspect];
    links.get_link(suspect).is_some_and(|link| {
        !links.is_partner(suspect)
            && !link.has_exited
            && !has_restarted(link, member)
            && !link.is_echo_overdue(now, timeout * CONGESTION_TIMEOUT_FACTOR)
            && links.has_recent_progress(now, timeout * 2, &member.machine, suspect)
    })
}

/// Whether `peer` is silent or has exited. A peer that has restarted answers, though it is a suspect.
pub(crate) fn is_unresponsive(
    now: Instant,
    timeout: Duration,
    links: &Links,
    peer: NodeId,
) -> bool {
    let Some(link) = links.get_link(peer) else { return false };
    let timeout = if links.is_partner(peer) {
        link.echo_delay.extend_timeout(timeout)
    } else {
        timeout * NON_PARTNER_TIMEOUT_FACTOR
    };
    link.has_exited || link.is_echo_overdue(now, timeout)
}
