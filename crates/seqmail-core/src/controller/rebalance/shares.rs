//! Finds the shortest path that all nodes can keep with some division of the primaries.

use std::collections::BTreeMap;

use super::BUDGET_DIVISOR;
use super::policy::Policy;
use crate::id::NodeId;
use crate::placement::{FailureDomains, Table};
use crate::speed::PathCost;

/// Below this slowdown, a node gets all of its shards back.
pub(super) const RETURN_SLOWDOWN: f64 = 1.25;
/// A node replaces a relieved one only if it is this many times slower, since the shards of both move.
const REPLACEMENT_FACTOR: f64 = 1.4;
/// A shard has a primary, a backup and two witnesses.
const MIN_UNRELIEVED_COUNT: usize = 4;
/// A node on probation runs this share of its shards.
const PROBATION_SHARE: f64 = 0.25;
/// A node loses CPU time at random moments, so its path varies. On virtual machines, the chance that it was
/// the last of a step grew with about this power of its predicted path, and such paths' maximum is their norm.
const TAIL_EXPONENT: i32 = 10;
const BISECTION_COUNT: usize = 20;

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
    /// Whether it may get back what it has lost.
    pub may_return: bool,
    pub is_load_suspect: bool,
    /// One of its shards runs on a node with a full link.
    pub has_backlogged_shard: bool,
    /// Whether it may be without other roles. Set by `select_relievable`.
    pub is_relievable: bool,
}

pub(super) struct Candidates {
    /// In the order of ids.
    pub nodes: Vec<Candidate>,
    shard_count: usize,
    policy: Policy,
    /// Set by `select_relievable`.
    median_slowdown: f64,
}

impl Candidate {
    pub fn has_lost_roles(&self) -> bool {
        self.current.is_relieved || self.current.primary_count < self.home_count
    }

    /// Whether the node has not been measured under load, and so gets only the smallest share.
    pub fn needs_probation(&self) -> bool {
        self.is_relievable && self.current.primary_count == 0 && self.home_count > 0
    }
}

impl Candidates {
    /// Every node is fast.
    pub fn new(table: &Table, policy: Policy) -> Self {
        let eligible = table.members.iter().filter(|(node_id, _)| table.is_eligible(**node_id));
        let nodes = eligible.map(|(&node_id, member)| Candidate {
            node_id,
            home_count: 0,
            current: Share { primary_count: 0, is_relieved: member.relief.is_some() },
            cost: PathCost::FAST,
            may_return: false,
            is_load_suspect: false,
            has_backlogged_shard: false,
            is_relievable: false,
        });
        let mut candidates =
            Self { nodes: nodes.collect(), shard_count: 0, policy, median_slowdown: 1.0 };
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

    /// Returns the expected longest path. `costs` and `shares` are indexed like `nodes`.
    pub fn predict_step_time(&self, costs: &[PathCost], shares: &[Share]) -> f64 {
        let paths = self.nodes.iter().zip(costs).zip(shares).map(|((node, cost), share)| {
            let partner_path = if share.is_relieved { 0.0 } else { cost.predict_partner_path() };
            cost.predict_path(self.get_load(node, share.primary_count), self.policy.fixed_share)
                .max(partner_path)
        });
        let (mut steady_path, mut power_sum) = (1.0_f64, 0.0);
        for (path, cost) in paths.zip(costs) {
            match cost.cpu_factor > 1.0 && self.policy.has_steps {
                true => power_sum += path.powi(TAIL_EXPONENT),
                false => steady_path = steady_path.max(path),
            }
        }
        (power_sum + steady_path.powi(TAIL_EXPONENT)).powf(1.0 / f64::from(TAIL_EXPONENT))
    }

    pub fn predict_path(&self, node: &Candidate, primary_count: usize) -> f64 {
        node.cost.predict_path(self.get_load(node, primary_count), self.policy.fixed_share)
    }

    pub fn may_end_relief(&self, node: &Candidate) -> bool {
        node.may_return
            && !node.needs_probation()
            && node.cost.get_slowdown() < self.policy.return_factor * self.median_slowdown
    }

    /// Selects the slowest nodes: any fifth, and beyond that up to half. A failure domain loses more than half
    /// only while no other has most of the remaining nodes. Otherwise the few fast nodes outside that one would
    /// hold a replica of everything. A relieved node for which that leaves no room returns.
    pub fn select_relievable(&mut self, domains: &FailureDomains) {
        let node_count = self.nodes.len();
        let mut domain_sizes = BTreeMap::<_, usize>::new();
        for node in &self.nodes {
            *domain_sizes.entry(domains.get_domain(node.node_id)).or_default() += 1;
        }
        let mut kept_counts = domain_sizes.clone();
        let mut slowdowns: Vec<_> = self.nodes.iter().map(|it| it.cost.get_slowdown()).collect();
        slowdowns.sort_by(f64::total_cmp);
        self.median_slowdown =
            slowdowns.get(node_count.saturating_sub(1) / 2).copied().unwrap_or(1.0);
        let min_slowdown = self.policy.relief_factor * self.median_slowdown;
        let get_priority = |node: &Candidate| {
            node.cost.get_slowdown()
                * if node.current.is_relieved { REPLACEMENT_FACTOR } else { 1.0 }
        };
        let mut slow: Vec<_> = (self.nodes.iter_mut())
            .filter(|node| node.current.is_relieved || get_priority(node) >= min_slowdown)
            .collect();
        slow.sort_by(|left, right| get_priority(right).total_cmp(&get_priority(left)));
        let mut count = 0;
        for node in slow {
            let (domain, kept_count) = (domains.get_domain(node.node_id), node_count - count - 1);
            let is_balanced = 2 * (kept_counts[&domain] - 1) >= domain_sizes[&domain]
                || kept_counts.iter().all(|(key, it)| *key == domain || 2 * it <= kept_count);
            let has_room = is_balanced && kept_count >= MIN_UNRELIEVED_COUNT.max(count + 1);
            if has_room || count < node_count / BUDGET_DIVISOR {
                (node.is_relievable, count) = (true, count + 1);
                kept_counts.entry(domain).and_modify(|it| *it -= 1);
            } else {
                node.may_return |= node.current.is_relieved;
            }
        }
        // A slow disk or link delays one shard as much as all, so the others must have room for all.
        let needed_load = count as f64 / (node_count - count).max(1) as f64;
        self.policy.max_added_load = self.policy.max_added_load.max(needed_load);
    }

    /// Returns the shortest path at which the nodes have room for all shards.
    pub fn compute_target_path(&self) -> f64 {
        let partners = self.nodes.iter().filter(|node| !node.is_relievable);
        let mut low = partners.map(|node| node.cost.predict_partner_path()).fold(1.0, f64::max);
        let slowdowns = self.nodes.iter().map(|node| node.cost.get_slowdown());
        let mut high = slowdowns.fold(low, f64::max) * (1.0 + self.policy.max_added_load);
        for _ in 0..BISECTION_COUNT {
            let path = (low + high) / 2.0;
            let counts = self.nodes.iter().map(|node| self.count_fitting_shards(node, path));
            *if counts.sum::<usize>() >= self.shard_count { &mut high } else { &mut low } = path;
        }
        high
    }

    /// Returns the most primaries with which `node` stays within `path`.
    pub fn count_fitting_shards(&self, node: &Candidate, path: f64) -> usize {
        let fits = |count: &usize| self.predict_path(node, *count) <= path;
        (self.get_min_count(node)..=self.get_max_count(node)).take_while(fits).last().unwrap_or(0)
    }

    pub fn get_max_count(&self, node: &Candidate) -> usize {
        match (node.has_lost_roles(), node.may_return) {
            (true, false) => node.current.primary_count,
            (true, true) if node.needs_probation() => self.get_min_count(node),
            (true, true) if node.has_backlogged_shard => {
                (node.current.primary_count + 1).max(self.get_min_count(node))
            }
            _ if node.is_relievable => node.home_count,
            _ => {
                node.home_count
                    + (self.policy.max_added_load * self.get_mean_count()).ceil() as usize
            }
        }
    }

    fn get_min_count(&self, node: &Candidate) -> usize {
        let is_probation = node.is_load_suspect && node.needs_probation();
        let share = if is_probation { PROBATION_SHARE } else { self.policy.min_share };
        (node.home_count as f64 * share).ceil() as usize
    }

    /// A node's own shards count as one load, because those of an overloaded node have changed their home.
    fn get_load(&self, node: &Candidate, primary_count: usize) -> f64 {
        let own_count = primary_count.min(node.home_count);
        own_count as f64 / node.home_count.max(1) as f64
            + (primary_count - own_count) as f64 / self.get_mean_count()
    }

    fn get_mean_count(&self) -> f64 {
        (self.shard_count as f64 / self.nodes.len() as f64).max(1.0)
    }
}
