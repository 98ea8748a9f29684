//! The quorum rules of a shard's synchronous replicas.

use std::ops::Deref;
use std::str::FromStr;
use std::{array, fmt, iter};

use serde::{Deserialize, Serialize};

use crate::id::{NodeId, Position};

/// The number of machines on which each commit is durable. It is fixed at a cluster's creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "usize", into = "usize")]
pub enum CopyCount {
    /// Survives one disk fault.
    #[default]
    Two = 2,
    /// Survives two disk faults at once, and needs five machines. Its commits skip the witness.
    // It is not the default because each record costs half as much network and disk again. Choose
    // it for runs that must outlive two simultaneous losses (`journal/design/three-copies.md`).
    Three = 3,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the number of copies must be 2 or 3, not {0}")]
pub struct CopyCountError(String);

/// A primary and its backups. A record commits only on all of them, so any one has every commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaSet {
    Two([NodeId; 2]),
    Three([NodeId; 3]),
}

impl CopyCount {
    /// Returns the least number of machines of a new cluster, which is also the least size of its
    /// controller. A majority of five outlives two disks, and either member of two outlives one.
    pub fn get_min_machine_count(self) -> usize {
        match self {
            Self::Two => 2,
            Self::Three => 5,
        }
    }

    pub fn get_backup_count(self) -> usize {
        usize::from(self) - 1
    }
}

impl From<CopyCount> for usize {
    fn from(copy_count: CopyCount) -> Self {
        copy_count as usize
    }
}

impl TryFrom<usize> for CopyCount {
    type Error = CopyCountError;

    fn try_from(count: usize) -> Result<Self, Self::Error> {
        match count {
            2 => Ok(Self::Two),
            3 => Ok(Self::Three),
            _ => Err(CopyCountError(count.to_string())),
        }
    }
}

impl FromStr for CopyCount {
    type Err = CopyCountError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse::<usize>().map_err(|_| CopyCountError(format!("{text:?}")))?.try_into()
    }
}

impl fmt::Display for CopyCount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        usize::from(*self).fmt(formatter)
    }
}

impl ReplicaSet {
    /// `node_ids` has the primary and then the backups. Returns `None` if a required one is missing.
    pub fn new(copy_count: CopyCount, node_ids: [Option<NodeId>; 3]) -> Option<Self> {
        let [primary, backup, second_backup] = node_ids;
        Some(match copy_count {
            CopyCount::Two => Self::Two([primary?, backup?]),
            CopyCount::Three => Self::Three([primary?, backup?, second_backup?]),
        })
    }

    pub fn get_copy_count(self) -> CopyCount {
        match self {
            Self::Two(_) => CopyCount::Two,
            Self::Three(_) => CopyCount::Three,
        }
    }

    /// Returns the last position that enough replicas have synced for it to commit.
    pub fn get_replicated_position(self, get_durable: impl Fn(NodeId) -> Position) -> Position {
        let required = if planted_bug!(CommitOnTwoOfThree) { &self[..2] } else { &self[..] };
        required.iter().copied().map(get_durable).min().expect("a set has replicas")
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

    /// Whether the highest position among the replicas that a takeover has heard covers every commit.
    /// All disks but one may be old, so that takes all replicas, or one that has kept running.
    ///
    /// `has_every_commit` returns `None` for a replica that has not been heard.
    pub fn is_takeover_quorum(self, has_every_commit: impl Fn(NodeId) -> Option<bool>) -> bool {
        let answers = self.into_iter().filter_map(has_every_commit);
        let (count, has_current) = answers.fold((0, false), |(n, any), it| (n + 1, any || it));
        has_current || count >= if planted_bug!(TakeoverFromTwoOfThree) { 2 } else { self.len() }
    }
}

impl From<[NodeId; 2]> for ReplicaSet {
    fn from(node_ids: [NodeId; 2]) -> Self {
        Self::Two(node_ids)
    }
}

impl Deref for ReplicaSet {
    type Target = [NodeId];

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Two(node_ids) => node_ids,
            Self::Three(node_ids) => node_ids,
        }
    }
}

impl IntoIterator for ReplicaSet {
    type Item = NodeId;
    type IntoIter = iter::Take<array::IntoIter<NodeId, 3>>;

    fn into_iter(self) -> Self::IntoIter {
        [self[0], self[1], self[self.len() - 1]].into_iter().take(self.len())
    }
}
