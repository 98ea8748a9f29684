//! The released layouts of [`RecoveryState`] and [`Fork`]. Version 1 has neither.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::id::{Epoch, NodeId, Position, ShardId};
use crate::placement::{Divergence, Fork, LostRecords, RecoveryState};

#[derive(Default, Deserialize)]
pub(super) struct RecoveryStateVersion3 {
    query_version: u64,
    fork_version: u64,
    diverged_nodes: BTreeMap<NodeId, DivergenceVersion3>,
    excluded_voters: Vec<NodeId>,
}

#[derive(Deserialize)]
pub(super) struct ForkVersion3 {
    position: Position,
    epoch: Epoch,
    declared_peer: Option<NodeId>,
}

#[derive(Deserialize)]
struct DivergenceVersion3 {
    machine: String,
    records: Vec<LostRecordsVersion3>,
}

#[derive(Deserialize)]
struct LostRecordsVersion3 {
    shard: ShardId,
    end: Position,
    is_committed: bool,
}

impl From<RecoveryStateVersion3> for RecoveryState {
    fn from(recovery: RecoveryStateVersion3) -> Self {
        let diverged_nodes = recovery.diverged_nodes.into_iter();
        Self {
            query_version: recovery.query_version,
            fork_version: recovery.fork_version,
            diverged_nodes: diverged_nodes.map(|(id, entry)| (id, entry.into())).collect(),
            excluded_voters: recovery.excluded_voters,
            ..Self::default()
        }
    }
}

impl From<ForkVersion3> for Fork {
    fn from(fork: ForkVersion3) -> Self {
        let declared_peers = Vec::from_iter(fork.declared_peer);
        Self { position: fork.position, epoch: fork.epoch, declared_peers }
    }
}

impl From<DivergenceVersion3> for Divergence {
    fn from(divergence: DivergenceVersion3) -> Self {
        let records = divergence.records.into_iter().map(Into::into).collect();
        Self { machine: divergence.machine, records, generation: None, is_discarded: false }
    }
}

impl From<LostRecordsVersion3> for LostRecords {
    fn from(records: LostRecordsVersion3) -> Self {
        Self { shard: records.shard, end: records.end, is_committed: records.is_committed }
    }
}
