//! Placing a group's actors by a declared graph.

use std::sync::Arc;

use aws_lc_rs::digest;
use seqmail_core::format::client::Administration;
use seqmail_core::placement::SHARDS_PER_NODE;

use super::partition::{Adjacency, partition_graph};
use super::{Client, ClientError};
use crate::{Actor, GroupInfo, Placement, ShardId, Table};

/// Every node and client holds a map with an entry for each key up to the largest.
pub(crate) const MAX_KEY: u64 = (1 << 22) - 1;
/// The partitioner indexes both directions of each edge with 32 bits.
pub(crate) const MAX_EDGE_COUNT: usize = 1 << 28;
/// The map continues past the largest key with this many entries, 4 bits each, that encode a digest
/// of the graph. Comparing partitions instead would depend on the C library's `rand`. Those keys
/// are not in the graph, so any shard suits them, and every cluster has at least 16 shards.
pub(super) const DIGEST_ENTRY_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GraphError {
    #[error("{0} is placed by hash: set its Actor::PLACEMENT to Placement::Graph")]
    HashPlaced(String),
    #[error("graph key {0} exceeds the limit of {MAX_KEY}: number the actors densely from 0")]
    KeyTooLarge(u64),
    #[error("the graph has more than {MAX_EDGE_COUNT} edges")]
    TooManyEdges,
    #[error("{0} is already placed by a different graph, and a group's placement never changes")]
    AlreadyPlaced(String),
    #[error("{0} has actors that were placed by hash, and a group's placement never changes")]
    HasHashedActors(String),
    #[error("{0} is placed by a graph, and no reachable node has one: call Client::place_graph")]
    NotPlaced(String),
}

impl Client {
    /// Places the actors of `A` so that neighbors share a node, and waits until the nodes have the
    /// map. Sends to the group and reads of it fail until then.
    ///
    /// The direction, order and repetition of `edges` do not matter. A self-loop declares a key
    /// without neighbors. Keys outside the graph are spread over all shards. Declaring the same
    /// graph again does nothing, and a different one is an error. The timeout does not include the
    /// partitioning.
    pub fn place_graph<A: Actor>(
        &self,
        edges: impl IntoIterator<Item = (u64, u64)>,
    ) -> Result<(), ClientError> {
        self.place_group_graph(&GroupInfo::of::<A>(), edges)
    }

    /// Like [`Client::place_graph`], for an actor type that is chosen at run time.
    pub fn place_group_graph(
        &self,
        group: &GroupInfo,
        edges: impl IntoIterator<Item = (u64, u64)>,
    ) -> Result<(), ClientError> {
        if group.placement != Placement::Graph {
            return Err(GraphError::HashPlaced(group.name.clone()).into());
        }
        let edges = normalize_edges(edges)?;
        let digest = compute_digest(&edges);
        let mut table = self.wait_for_table(self.shared.start_deadline("place_graph"), 1)?;
        if !table.shard_map.graphs.contains_key(&group.id) {
            self.check_no_hashed_actors(group)?;
            let mut shards = build_map(&edges, table.shard_map.shard_count);
            shards.extend(&digest);
            let deadline = self.shared.start_deadline("place_graph");
            self.administer(
                Administration::PlaceGraph { group: group.id, shards: shards.into() },
                deadline,
            )?;
            table = self.wait_for_table(deadline, 1)?;
        }
        if table.shard_map.graphs[&group.id].ends_with(&digest) {
            // A node refuses sends to the group until it has the map.
            self.wait_until_spread(table.version, self.shared.start_deadline("place_graph"))
        } else {
            Err(GraphError::AlreadyPlaced(group.name.clone()).into())
        }
    }

    /// A map would move their addresses away from their states. No data directory records the
    /// placement of a group whose actors it has received while no code registered it.
    fn check_no_hashed_actors(&self, group: &GroupInfo) -> Result<(), ClientError> {
        let deadline = self.shared.start_deadline("place_graph");
        let shards = self.fetch_shard_statuses(deadline)?;
        // Another client may have placed the graph and used it meanwhile.
        if shards.iter().any(|shard| shard.groups.contains(&group.id))
            && !self.fetch_newest_table(deadline)?.shard_map.graphs.contains_key(&group.id)
        {
            return Err(GraphError::HasHashedActors(group.name.clone()).into());
        }
        Ok(())
    }

    /// Fails if `group` is placed by a graph and has none yet. Primaries do not answer for such a
    /// group, so a read would only time out.
    pub fn check_placed(&self, group: &GroupInfo) -> Result<(), ClientError> {
        if group.placement != Placement::Graph {
            return Ok(());
        }
        let deadline = self.shared.start_deadline("read");
        let has_graph = |table: Arc<Table>| table.shard_map.graphs.contains_key(&group.id);
        if has_graph(self.wait_for_table(deadline, 1)?)
            || has_graph(self.fetch_newest_table(deadline)?)
        {
            Ok(())
        } else {
            Err(GraphError::NotPlaced(group.name.clone()).into())
        }
    }
}

/// Returns the distinct edges, sorted, each with its smaller key first.
fn normalize_edges(
    edges: impl IntoIterator<Item = (u64, u64)>,
) -> Result<Vec<(u32, u32)>, GraphError> {
    let mut normalized = Vec::new();
    for (left, right) in edges {
        let (smaller, larger) = (left.min(right), left.max(right));
        if larger > MAX_KEY {
            return Err(GraphError::KeyTooLarge(larger));
        }
        if normalized.len() == MAX_EDGE_COUNT {
            return Err(GraphError::TooManyEdges);
        }
        normalized.push((smaller as u32, larger as u32));
    }
    normalized.sort_unstable_by_key(|&(left, right)| u64::from(left) << 32 | u64::from(right));
    normalized.dedup();
    Ok(normalized)
}

fn compute_digest(edges: &[(u32, u32)]) -> Vec<ShardId> {
    let mut context = digest::Context::new(&digest::SHA256);
    let mut buffer = Vec::new();
    for chunk in edges.chunks(4096) {
        buffer.clear();
        buffer.extend(
            chunk.iter().flat_map(|&(left, right)| [left, right]).flat_map(u32::to_le_bytes),
        );
        context.update(&buffer);
    }
    let digest = context.finish();
    digest.as_ref()[..DIGEST_ENTRY_COUNT].iter().map(|byte| ShardId(u16::from(byte & 15))).collect()
}

/// Returns the shard of each key up to the largest in `edges`.
fn build_map(edges: &[(u32, u32)], shard_count: u16) -> Vec<ShardId> {
    let key_count = edges.iter().map(|(_, larger)| *larger as usize + 1).max().unwrap_or_default();
    let mut is_declared = vec![false; key_count];
    for &(left, right) in edges {
        is_declared[left as usize] = true;
        is_declared[right as usize] = true;
    }
    // Only declared keys count toward balance: the others may never be used.
    let keys: Vec<_> = (0..key_count).filter(|key| is_declared[*key]).collect();
    let mut vertices = vec![0; key_count];
    for (vertex, key) in keys.iter().enumerate() {
        vertices[*key] = vertex;
    }
    let vertex_edges =
        edges.iter().map(|&(left, right)| (vertices[left as usize], vertices[right as usize]));
    let graph = Adjacency::from_edges(keys.len(), vertex_edges);
    let node_count = usize::from(shard_count) / SHARDS_PER_NODE;
    let parts = partition_graph(&graph, node_count, SHARDS_PER_NODE);
    let mut shards: Vec<_> = (0..shard_count).cycle().take(key_count).map(ShardId).collect();
    for (key, part) in keys.into_iter().zip(parts) {
        shards[key] = ShardId(part as u16);
    }
    shards
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER_SIZE: usize = 4;
    const SHARD_COUNT: usize = CLUSTER_SIZE * SHARDS_PER_NODE;

    fn partition(edges: &[(u64, u64)]) -> Vec<ShardId> {
        build_map(&normalize_edges(edges.iter().copied()).unwrap(), SHARD_COUNT as u16)
    }

    fn get_largest_shard_size(shards: impl IntoIterator<Item = ShardId>) -> usize {
        let mut sizes = [0; SHARD_COUNT];
        shards.into_iter().for_each(|shard| sizes[shard.to_index()] += 1);
        sizes.into_iter().max().unwrap()
    }

    fn get_cut_fraction(edges: &[(u64, u64)], shards: &[ShardId]) -> f64 {
        let get_node = |key: u64| shards[key as usize].to_index() / SHARDS_PER_NODE;
        let cut_edges = edges.iter().filter(|(left, right)| get_node(*left) != get_node(*right));
        cut_edges.count() as f64 / edges.len() as f64
    }

    /// A ring with `degree` successors for each vertex, and keys that hide the ring's order.
    fn build_ring(vertex_count: u64, degree: u64) -> Vec<(u64, u64)> {
        let get_key = |vertex: u64| vertex * 7919 % vertex_count;
        let edges = (0..vertex_count).flat_map(|vertex| {
            (1..=degree).map(move |distance| (get_key(vertex), get_key(vertex + distance)))
        });
        edges.collect()
    }

    #[test]
    fn neighbors_share_a_node_and_shards_are_balanced() {
        // The second graph is large enough to be sampled first.
        for vertex_count in [3_200, 48_000] {
            let edges = build_ring(vertex_count, 25);
            let shards = partition(&edges);
            assert!(get_cut_fraction(&edges, &shards) < 0.03);
            let mean_size = shards.len() / SHARD_COUNT;
            assert!(get_largest_shard_size(shards) <= mean_size * 105 / 100);
        }
    }

    #[test]
    fn large_graph_without_locality_is_balanced() {
        let mut state = 1_u64;
        let mut draw_key = || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % 48_000
        };
        let edges: Vec<_> = (0..1_200_000).map(|index| (index / 25, draw_key())).collect();
        let shards = partition(&edges);
        assert!(get_cut_fraction(&edges, &shards) < 0.74, "a hash cuts 0.75");
        assert!(get_largest_shard_size(shards) <= 1_500 * 105 / 100);
    }

    #[test]
    fn order_direction_and_repetition_of_edges_do_not_matter() {
        let edges = build_ring(1_000, 3);
        let reversed = edges.iter().rev().map(|&(left, right)| (right, left));
        let variant: Vec<_> = reversed.chain(edges.iter().copied()).collect();
        assert_eq!(partition(&edges), partition(&variant));
        let digest = |edges: &[_]| compute_digest(&normalize_edges(edges.to_vec()).unwrap());
        assert_eq!(digest(&edges), digest(&variant));
        assert_ne!(digest(&edges), digest(&edges[1..]));
    }

    #[test]
    fn degenerate_graphs_are_balanced() {
        assert_eq!(partition(&[]), []);
        for vertex_count in (1..300).chain([5_000]) {
            let shapes: [fn(u64) -> u64; 4] = [|key| key, |_| 0, |key| key / 2, |key| key & !1];
            for get_neighbor in shapes {
                let edges: Vec<_> = (0..vertex_count).map(|key| (key, get_neighbor(key))).collect();
                let shards = partition(&edges);
                assert_eq!(shards.len() as u64, vertex_count);
                let max_size = shards.len().div_ceil(SHARD_COUNT) * 105 / 100 + 1;
                assert!(get_largest_shard_size(shards) <= max_size, "{vertex_count} vertices");
            }
        }
    }

    #[test]
    fn undeclared_keys_do_not_count_toward_balance() {
        let edges: Vec<_> = (0..3_199).map(|index| (index * 32, (index + 1) * 32)).collect();
        let shards = partition(&edges);
        assert!(get_largest_shard_size(shards.into_iter().step_by(32)) <= 105);
    }

    #[test]
    fn key_beyond_the_dense_map_is_an_error() {
        assert!(normalize_edges([(MAX_KEY, 0)]).is_ok());
        assert_eq!(normalize_edges([(u64::MAX, 0)]), Err(GraphError::KeyTooLarge(u64::MAX)));
    }
}
