//! Tracks the shards that may exceed their inbox's limit because of growth without a confirmed cycle.

use std::collections::BTreeMap;

use seqmail_core::id::{Epoch, NodeId, ShardId};
use seqmail_core::node::Node;
use seqmail_core::placement::Table;

/// Maps each shard that has grown a queue to the primary epoch in which that queue has drained, if it
/// has. The messages stay parked after a failover, although the new primary reports no growth.
#[derive(Default)]
pub(crate) struct GrownShards(BTreeMap<ShardId, Option<Epoch>>);

impl GrownShards {
    /// A node does not report which shard has grown a queue, so each of its primaries counts.
    pub fn record_growth(&mut self, node: &Node, node_id: NodeId) {
        if let Some(table) = node.get_table().filter(|_| node.has_uncertain_growth()) {
            let local = table.iter_assignments().filter(|(_, it)| it.primary == Some(node_id));
            self.0.extend(local.map(|(shard, _)| (shard, None)));
        }
    }

    /// Call when the committed inbox of `shard` on `node` is within its bound without growth.
    pub fn record_drain(&mut self, node: &Node, shard: ShardId, newest_table: &Table) {
        let epoch = find_primary_epoch(node.get_table(), shard);
        if !node.has_uncertain_growth() && epoch == find_primary_epoch(Some(newest_table), shard) {
            self.0.entry(shard).and_modify(|drain_epoch| *drain_epoch = drain_epoch.or(epoch));
        }
    }

    pub fn has_growth(&self, node: &Node, shard: ShardId) -> bool {
        self.0.get(&shard).is_some_and(|drain_epoch| {
            drain_epoch.is_none() || find_primary_epoch(node.get_table(), shard) < *drain_epoch
        })
    }
}

fn find_primary_epoch(table: Option<&Table>, shard: ShardId) -> Option<Epoch> {
    Some(table?.get_assignment(shard)?.primary_epoch)
}
