//! Divides the primaries among nodes of different speed, so that the longest path is shortest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::BUDGET_DIVISOR;
use crate::id::NodeId;
use crate::placement::{FailureDomains, Table};
use crate::speed::PathCost;

/// From this slowdown on, a node that gives up a primary loses its other roles too. It gets them back
/// below the second.
pub(super) const RELIEF_SLOWDOWNS: [f64; 2] = [1.4, 1.25];
/// A shard has a primary, a backup and two witnesses.
const MIN_UNRELIEVED_COUNT: usize = 4;
/// No node runs more than this multiple of the mean number of primaries, which bounds its memory.
const MAX_LOAD: usize = 2;
/// A node keeps its own shards up to this multiple of the shortest possible path.
const HOME_TOLERANCE: f64 = 1.05;
/// A smaller fraction of its shards is not worth a node's frames to every peer.
const MIN_SHARE_DIVISOR: usize = 4;
const BISECTION_COUNT: usize = 24;

/// A node's part of a plan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Share {
    /// Of the shards whose home is eligible.
    pub primary_count: usize,
    pub is_relieved: bool,
}

/// An eligible node.
pub(super) struct Candidate {
    pub node_id: NodeId,
    pub home_count: usize,
    pub current: Share,
    pub cost: PathCost,
    /// The node has not been measured under load, and gets the smallest share at most.
    pub needs_probation: bool,
}

pub(super) struct Candidates {
    /// In the order of ids.
    pub nodes: Vec<Candidate>,
    shard_count: usize,
}

impl Candidates {
    /// Every node is fast.
    pub fn new(table: &Table) -> Self {
        let eligible = table.members.iter().filter(|(node_id, _)| table.is_eligible(**node_id));
        let nodes = eligible.map(|(&node_id, member)| Candidate {
            node_id,
            home_count: 0,
            current: Share { primary_count: 0, is_relieved: member.relief.is_some() },
            cost: PathCost::FAST,
            needs_probation: false,
        });
        let mut candidates = Self { nodes: nodes.collect(), shard_count: 0 };
        for entry in &table.assignments {
            let Some(home) = candidates.find_index(entry.home) else { continue };
            candidates.shard_count += 1;
            candidates.nodes[home].home_count += 1;
            if let Some(index) = candidates.find_index(entry.get_planned_primary()) {
                candidates.nodes[index].current.primary_count += 1;
            }
        }
        candidates
    }

    pub fn find_index(&self, node_id: NodeId) -> Option<usize> {
        self.nodes.binary_search_by_key(&node_id, |node| node.node_id).ok()
    }

    pub fn list_current_shares(&self) -> Vec<Share> {
        self.nodes.iter().map(|node| node.current).collect()
    }

    /// Returns the longest path. `costs` and `shares` are indexed like `nodes`.
    pub fn predict_step_time(&self, costs: &[PathCost], shares: &[Share]) -> f64 {
        let paths = self.nodes.iter().zip(costs).zip(shares).map(|((node, cost), share)| {
            let partner_path = if share.is_relieved { 0.0 } else { cost.predict_partner_path() };
            cost.predict_path(self.get_load(node, share.primary_count)).max(partner_path)
        });
        paths.fold(1.0, f64::max)
    }

    /// Fills every node up to the same path, from its own shards first.
    pub fn compute_shares(&self, domains: &FailureDomains) -> Vec<Share> {
        let may_relieve = self.select_relievable(domains);
        let iter_nodes = || self.nodes.iter().zip(may_relieve.iter().copied());
        let partners = iter_nodes().filter(|(_, may_relieve)| !may_relieve);
        let mut low = partners.map(|(it, _)| it.cost.predict_partner_path()).fold(1.0, f64::max);
        let mut high = self.nodes.iter().map(|it| it.cost.get_slowdown()).fold(low, f64::max);
        high *= MAX_LOAD as f64;
        for _ in 0..BISECTION_COUNT {
            let path = (low + high) / 2.0;
            let counts = iter_nodes().map(|(node, it)| self.count_fitting_shards(node, it, path));
            *if counts.sum::<usize>() >= self.shard_count { &mut high } else { &mut low } = path;
        }
        let build_share = |(node, may_relieve): (&Candidate, bool)| {
            let count = self.count_fitting_shards(node, may_relieve, high * HOME_TOLERANCE);
            let is_relieved = may_relieve && count < node.home_count.max(1);
            Share { primary_count: count.min(node.home_count), is_relieved }
        };
        let mut shares: Vec<_> = iter_nodes().map(build_share).collect();
        self.distribute_remaining_shards(&mut shares);
        shares
    }

    /// Returns the most primaries that each node may get under `shares`. Any receiver may be filled to
    /// the path of the fullest, so that more shards can go to a node that has a copy.
    pub fn list_capacities(&self, shares: &[Share]) -> Vec<usize> {
        let nodes = self.nodes.iter().zip(shares);
        let receivers = nodes.clone().filter(|(node, share)| share.primary_count > node.home_count);
        let paths = receivers.map(|(node, share)| self.predict_path(node, share.primary_count));
        let path = paths.fold(0.0, f64::max);
        let get_capacity = |(node, share): (&Candidate, &Share)| {
            let may_receive = !share.is_relieved && share.primary_count >= node.home_count;
            let count = if may_receive { self.count_fitting_shards(node, false, path) } else { 0 };
            count.max(share.primary_count)
        };
        nodes.map(get_capacity).collect()
    }

    /// Gives each to the node whose path is then shortest.
    fn distribute_remaining_shards(&self, shares: &mut [Share]) {
        let build_entry = |index: usize, count: usize| {
            let node = &self.nodes[index];
            // The bits of positive numbers are in their order.
            let path = self.predict_path(node, count + 1).to_bits();
            Reverse((path, index))
        };
        let receivers = shares.iter().enumerate().filter(|(_, share)| !share.is_relieved);
        let mut heap: BinaryHeap<_> =
            receivers.map(|(index, share)| build_entry(index, share.primary_count)).collect();
        for _ in shares.iter().map(|share| share.primary_count).sum()..self.shard_count {
            let Some(Reverse((.., index))) = heap.pop() else { return };
            shares[index].primary_count += 1;
            heap.push(build_entry(index, shares[index].primary_count));
        }
    }

    /// Selects the slowest nodes: any fifth, and beyond that up to half of each failure domain. Otherwise
    /// the few fast nodes of a rack would hold a replica of everything.
    fn select_relievable(&self, domains: &FailureDomains) -> Vec<bool> {
        let mut room_counts = BTreeMap::<_, isize>::new();
        for node in &self.nodes {
            *room_counts.entry(domains.get_domain(node.node_id)).or_default() += 1;
        }
        let get_priority = |index: &usize| {
            let Candidate { cost, current, .. } = self.nodes[*index];
            cost.get_slowdown() / RELIEF_SLOWDOWNS[usize::from(current.is_relieved)]
        };
        let is_slow = |index: &usize| get_priority(index) >= 1.0;
        let mut indexes: Vec<_> = (0..self.nodes.len())
            .filter(|index| is_slow(index) || self.nodes[*index].needs_probation)
            .collect();
        indexes.sort_by(|left, right| get_priority(right).total_cmp(&get_priority(left)));
        let (mut is_selected, mut count) = (vec![false; self.nodes.len()], 0);
        for index in indexes {
            let room =
                room_counts.entry(domains.get_domain(self.nodes[index].node_id)).or_default();
            let has_room = *room >= 2 && count + MIN_UNRELIEVED_COUNT < self.nodes.len();
            if has_room || count < self.nodes.len() / BUDGET_DIVISOR {
                (is_selected[index], count, *room) = (true, count + 1, *room - 2);
            }
        }
        is_selected
    }

    /// Returns the most primaries with which `node` stays within `path`.
    fn count_fitting_shards(&self, node: &Candidate, may_relieve: bool, path: f64) -> usize {
        let min_count = node.home_count.div_ceil(MIN_SHARE_DIVISOR);
        let max_count = match may_relieve {
            true if node.needs_probation => min_count,
            true => node.home_count,
            false => node.home_count + (MAX_LOAD - 1) * self.shard_count / self.nodes.len(),
        };
        let fits = |count: &usize| self.predict_path(node, *count) <= path;
        (min_count..=max_count).take_while(fits).last().unwrap_or(0)
    }

    fn predict_path(&self, node: &Candidate, primary_count: usize) -> f64 {
        node.cost.predict_path(self.get_load(node, primary_count))
    }

    /// A node's own shards count as one load, because those of an overloaded node have changed their home.
    fn get_load(&self, node: &Candidate, primary_count: usize) -> f64 {
        let own_count = primary_count.min(node.home_count);
        let mean_count = self.shard_count as f64 / self.nodes.len() as f64;
        own_count as f64 / node.home_count.max(1) as f64
            + (primary_count - own_count) as f64 / mean_count.max(1.0)
    }
}
