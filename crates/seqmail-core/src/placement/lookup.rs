//! Maps actors to shards.

use super::ShardMap;
use crate::id::{ActorId, GroupId, ShardId};

/// Remembers the graph map of the last group, since consecutive recipients mostly share one.
pub(crate) struct ShardLookup<'a> {
    map: &'a ShardMap,
    group: GroupId,
    /// Indexed by key. Empty if `group` is placed by hash.
    graph: &'a [ShardId],
}

impl<'a> ShardLookup<'a> {
    #[inline(never)]
    pub fn new(map: &'a ShardMap, group: GroupId) -> Self {
        Self { map, group, graph: map.graphs.get(&group).map_or(&[], |graph| graph) }
    }

    /// The hash (the SplitMix64 finalizer) is part of the stored format.
    #[inline(always)]
    pub fn get_shard(&mut self, actor: ActorId) -> ShardId {
        if self.group != actor.group {
            *self = Self::new(self.map, actor.group);
        }
        if let Some(shard) = usize::try_from(actor.key).ok().and_then(|key| self.graph.get(key)) {
            return *shard;
        }
        let mut hash =
            actor.key.wrapping_add(u64::from(actor.group).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        ShardId((((hash >> 32) * u64::from(self.map.shard_count)) >> 32) as u16)
    }
}
