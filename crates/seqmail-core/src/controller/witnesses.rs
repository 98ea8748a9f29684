//! Chooses each shard's witness.

use std::collections::BTreeSet;

use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, Separation, ShardHealth};

/// The witness can change only while the table's floor covers all that it has confirmed: when a
/// pair has just been recorded, or the primary has just released it.
pub(super) fn update_witness(
    shard: ShardId,
    previous: &Assignment,
    assignment: &mut Assignment,
    ring: &Ring,
    joined: &BTreeSet<NodeId>,
    version: u64,
) {
    let domains = ring.get_domains();
    let get_separation = |node_id: &NodeId| domains.get_separation(*node_id, assignment.complete);
    let is_third_machine = |node_id: &NodeId| {
        ring.is_eligible(*node_id) && get_separation(node_id) > Separation::SameMachine
    };
    let candidates = assignment.standby.into_iter().chain(assignment.witness);
    let mut candidates = candidates.filter(is_third_machine);
    let preferred = (candidates.clone().find(|id| get_separation(id) == Separation::Independent))
        .or_else(|| {
            let best = ring.choose_node(shard, assignment.home, &assignment.complete.map(Some))?;
            candidates.find(|id| get_separation(id) >= get_separation(&best)).or(Some(best))
        });
    let is_covered = assignment.complete_epoch != previous.complete_epoch
        || assignment.witness_change_version != previous.witness_change_version;
    // A witness that has restarted may have forgotten what it confirmed.
    let is_unfit = assignment.witness.map_or(preferred.is_some(), |node_id| {
        !is_third_machine(&node_id) || joined.contains(&node_id)
    });
    // Only a standby that is filled takes over, so this follows the pace of the moves.
    let is_improvable = assignment.get_health() == ShardHealth::Redundant
        && preferred == assignment.standby
        && assignment.witness.zip(preferred).is_some_and(|(witness, standby)| {
            witness != standby
                && (get_separation(&witness) < get_separation(&standby)
                    || domains.get_separation(witness, [standby]) < Separation::Independent)
        });
    if is_covered {
        assignment.witness = preferred;
    } else if (is_unfit || is_improvable) && assignment.is_active() {
        assignment.witness_change_version.get_or_insert(version);
    }
}
