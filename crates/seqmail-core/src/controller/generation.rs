//! Separates the table's history from one that only a lost node may have.
//!
//! A quorum that relies on a declared loss is safe only if the declaration is right. If it is wrong
//! and a survivor's disk is old, the lost node has table versions and epochs that the survivors have
//! forgotten. The next table therefore skips past all of them, so that the node takes that table when
//! it returns, and finds its own commits excluded.

use crate::id::{Epoch, NodeId, Position};
use crate::placement::{Fork, Table};

/// More epochs than a shard can have had since any copy of a disk.
const SKIPPED_EPOCH_COUNT: u64 = 1 << 20;

/// Returns the table that records the loss of `lost_voters`, and changes no replica.
pub(super) fn start_generation(table: &Table, lost_voters: Vec<NodeId>) -> Table {
    let mut next = table.clone();
    next.version = table.get_next_generation_version();
    for (_, member) in next.members.iter_mut().filter(|(id, _)| lost_voters.contains(id)) {
        (member.is_up, member.is_lost) = (false, true);
    }
    for assignment in &mut next.assignments {
        let position = Position { epoch: assignment.epoch, index: u64::MAX };
        assignment.epoch = Epoch(assignment.epoch.0 + SKIPPED_EPOCH_COUNT);
        assignment.add_fork(Fork { position, epoch: assignment.epoch, declared_peer: None });
        // A forgotten table may have named another witness.
        (assignment.witness, assignment.witness_change_version) = (None, None);
        (assignment.confirmed_position, assignment.unconfirmed_position) = (None, None);
    }
    next.recovery.fork_version = next.version;
    next.recovery.excluded_voters = lost_voters;
    next
}
