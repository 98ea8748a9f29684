//! Changes the *substitutes* of as few shards as brings every node near the target path.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::shares::{Candidates, RETURN_SLOWDOWN, Share};
use crate::id::NodeId;
use crate::placement::Table;

const RETURN_MARGIN: f64 = 1.1;

pub(super) struct Substitution<'a> {
    table: &'a Table,
    candidates: &'a Candidates,
    /// Indexed like `candidates`.
    pub shares: Vec<Share>,
    /// The most primaries that each node keeps.
    limits: Vec<usize>,
    /// By shard.
    pub substitutes: Vec<Option<NodeId>>,
}

/// Where a shard that must leave may go.
#[derive(Clone, Copy)]
enum Receivers {
    /// Needs one pause.
    Backup,
    Standby,
    /// Needs a copy, and then another pause.
    Any,
}

impl<'a> Substitution<'a> {
    /// Nothing moves for a path of up to `tolerance` times the target.
    pub fn new(table: &'a Table, candidates: &'a Candidates, tolerance: f64) -> Self {
        let target_path = candidates.compute_target_path();
        let max_path = target_path * tolerance;
        let substitutes = table.assignments.iter().map(|entry| entry.substitute).collect();
        let shares = candidates.list_current_shares();
        let mut plan = Self { table, candidates, shares, limits: Vec::new(), substitutes };
        plan.set_limits(target_path, max_path);
        plan.return_shards();
        for (receivers, path) in [
            (Receivers::Backup, target_path),
            (Receivers::Backup, max_path),
            (Receivers::Standby, max_path),
            (Receivers::Any, f64::MAX),
        ] {
            plan.move_excess_shards(receivers, path);
        }
        plan
    }

    fn set_limits(&mut self, target_path: f64, max_path: f64) {
        let candidates = self.candidates;
        for (node, share) in candidates.nodes.iter().zip(&mut self.shares) {
            let limit = if candidates.predict_path(node, share.primary_count) > max_path {
                candidates.count_fitting_shards(node, target_path)
            } else if node.may_return {
                // A node that is still slow must not be the next to lose shards.
                let has_recovered = node.cost.get_slowdown() < RETURN_SLOWDOWN;
                let path = if has_recovered { max_path } else { target_path / RETURN_MARGIN };
                let count = candidates.count_fitting_shards(node, path);
                count.min(node.home_count).max(share.primary_count)
            } else {
                share.primary_count
            };
            share.is_relieved = node.is_relievable
                && !candidates.may_end_relief(node)
                && (share.is_relieved || limit < node.home_count);
            self.limits.push(limit);
        }
    }

    fn return_shards(&mut self) {
        for (shard, entry) in self.table.assignments.iter().enumerate() {
            if let Some(substitute) = entry.substitute
                && let Some(home) = self.candidates.find_index(entry.home)
                && self.shares[home].primary_count < self.limits[home]
            {
                self.assign(shard, self.candidates.find_index(substitute), home);
            }
        }
    }

    /// Moves shards off the nodes that are over their limits, other nodes' shards first. One whose
    /// substitute is down moves too.
    fn move_excess_shards(&mut self, receivers: Receivers, max_path: f64) {
        let candidates = self.candidates;
        // A search of all nodes for each shard would take tens of milliseconds in a large cluster.
        let mut heap = BinaryHeap::new();
        if matches!(receivers, Receivers::Any) {
            heap.extend((0..self.shares.len()).filter_map(|index| self.build_heap_entry(index)));
        }
        for is_foreign in [true, false] {
            for (shard, entry) in self.table.assignments.iter().enumerate() {
                let substitute = self.substitutes[shard];
                let source = candidates.find_index(substitute.unwrap_or(entry.home));
                let is_excess = source.is_none_or(|index| {
                    let (count, limit) = (self.shares[index].primary_count, self.limits[index]);
                    let may_leave =
                        is_foreign || limit == 0 || count <= candidates.nodes[index].home_count;
                    count > limit && may_leave
                });
                if substitute.is_some() == is_foreign
                    && is_excess
                    && self.table.is_eligible(entry.home)
                    && let Some(target) = match receivers {
                        Receivers::Backup => self.find_replica(entry.backup, max_path),
                        Receivers::Standby => self.find_replica(entry.standby, max_path),
                        Receivers::Any => heap.pop().map(|Reverse((_, index))| index),
                    }
                {
                    self.assign(shard, source, target);
                    if matches!(receivers, Receivers::Any) {
                        heap.extend(self.build_heap_entry(target));
                    }
                }
            }
        }
    }

    /// A node that has a copy may exceed its share by one.
    fn find_replica(&self, node_id: Option<NodeId>, max_path: f64) -> Option<usize> {
        let index = self.candidates.find_index(node_id?)?;
        (self.predict_next_path(index, 1)? <= max_path).then_some(index)
    }

    /// Paths are positive, so their bits have the same order.
    fn build_heap_entry(&self, index: usize) -> Option<Reverse<(u64, usize)>> {
        Some(Reverse((self.predict_next_path(index, 0)?.to_bits(), index)))
    }

    /// Returns the node's path with one more shard, if it may have `extra_count` beyond its share.
    fn predict_next_path(&self, index: usize, extra_count: usize) -> Option<f64> {
        let (node, share) = (&self.candidates.nodes[index], self.shares[index]);
        let may_receive = !share.is_relieved
            && self.limits[index] >= node.current.primary_count.max(node.home_count)
            && share.primary_count < self.candidates.get_max_count(node) + extra_count;
        may_receive.then(|| self.candidates.predict_path(node, share.primary_count + 1))
    }

    fn assign(&mut self, shard: usize, source: Option<usize>, target: usize) {
        source.into_iter().for_each(|index| self.shares[index].primary_count -= 1);
        self.shares[target].primary_count += 1;
        self.limits[target] = self.limits[target].max(self.shares[target].primary_count);
        let node_id = self.candidates.nodes[target].node_id;
        self.substitutes[shard] =
            Some(node_id).filter(|id| *id != self.table.assignments[shard].home);
    }
}
