//! The quorum rules of a shard's synchronous replicas.

use std::array;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::id::{NodeId, Position};

/// A primary and its backup. A record commits only on all of them, so any one has every commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ReplicaSet([NodeId; 2]);

impl ReplicaSet {
    pub fn new(primary: NodeId, backup: NodeId) -> Self {
        Self([primary, backup])
    }

    /// Returns the last position that enough replicas have synced for it to commit.
    pub fn get_replicated_position(self, get_durable: impl Fn(NodeId) -> Position) -> Position {
        let [primary, backup] = self.0.map(get_durable);
        primary.min(backup)
    }

    /// Iterates over the replicas from which a new primary may continue.
    pub fn list_takeover_candidates(
        self,
        is_up: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = NodeId> {
        self.into_iter().filter(move |node_id| is_up(*node_id))
    }

    /// Whether every replica is up, so that a takeover can compare them all.
    pub fn is_all_up(self, is_up: impl Fn(NodeId) -> bool) -> bool {
        self.into_iter().all(is_up)
    }
}

impl From<[NodeId; 2]> for ReplicaSet {
    fn from(node_ids: [NodeId; 2]) -> Self {
        Self(node_ids)
    }
}

impl Deref for ReplicaSet {
    type Target = [NodeId; 2];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl IntoIterator for ReplicaSet {
    type Item = NodeId;
    type IntoIter = array::IntoIter<NodeId, 2>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}
