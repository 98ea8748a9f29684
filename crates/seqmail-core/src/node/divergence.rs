//! Finds what a returning node knows of that the cluster's history has left out.

use std::collections::BTreeMap;

use crate::id::{NodeId, Position, ShardId};
use crate::placement::{LostRecords, Table};

/// `floors` are known to have committed. `copies` end in records that may have.
///
/// After a fork on complete evidence, nothing depends on such a last record, which is then dropped
/// like any uncommitted one. After a declared fork, a client may have seen it.
pub fn find_lost_records(
    node_id: NodeId,
    table: &Table,
    floors: impl Iterator<Item = (ShardId, Position)>,
    copies: impl Iterator<Item = (ShardId, Position)>,
) -> Vec<LostRecords> {
    let positions = copies.map(|entry| (entry, false)).chain(floors.map(|entry| (entry, true)));
    let lost = positions.filter_map(|((shard, end), is_committed)| {
        let fork = table.get_assignment(shard)?.find_excluding_fork(end)?;
        let records = LostRecords { shard, end, is_committed };
        (is_committed || fork.declared_peer == Some(node_id)).then_some((shard, records))
    });
    lost.collect::<BTreeMap<_, _>>().into_values().collect()
}
