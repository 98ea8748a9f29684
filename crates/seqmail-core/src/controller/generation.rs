//! Separates the table's history from one that only other nodes may have.
//!
//! A quorum that relies on a declared loss is safe only if the declaration is right. If it is wrong,
//! the lost node may have table versions and epochs that the survivors lack, or may start a generation
//! of its own. Each generation therefore has a random number, from which its versions and epochs follow,
//! and a fork in every shard says where it has branched off.

use crate::id::{Epoch, NodeId};
use crate::placement::{EPOCH_SHIFT, Fork, Table, get_first_version};

/// Two generations from one table are equal with the inverse of this probability.
const MAX_GENERATION_STEP: u64 = 1 << 20;

/// Returns a generation above `previous`. `seed` differs for each run of each node.
pub(super) fn draw_generation(previous: u64, seed: u64) -> u64 {
    previous + fastrand::Rng::with_seed(seed ^ previous).u64(1..=MAX_GENERATION_STEP)
}

/// Returns the table that starts `generation` and records the loss of `lost_voters`. It changes no replica.
pub fn start_generation(table: &Table, generation: u64, lost_voters: Vec<NodeId>) -> Table {
    let mut next = table.clone();
    next.version = get_first_version(generation);
    for (_, member) in next.members.iter_mut().filter(|(id, _)| lost_voters.contains(id)) {
        (member.is_up, member.is_lost) = (false, true);
    }
    for assignment in &mut next.assignments {
        assignment.epoch = Epoch((generation << EPOCH_SHIFT).max(assignment.epoch.0 + 1));
        assignment.forks.push(Fork::for_generation(assignment.floor, assignment.epoch));
        // A forgotten table may have named another witness.
        assignment.witnesses.is_complete = false;
        (assignment.confirmed_position, assignment.unconfirmed_position) = (None, None);
    }
    next.recovery.fork_version = next.version;
    next.recovery.excluded_voters = lost_voters;
    next
}
