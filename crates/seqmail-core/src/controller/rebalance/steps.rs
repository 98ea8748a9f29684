//! Takes a shard one step toward its planned replicas.
//!
//! A node enters as the standby, becomes the backup once it is filled, and becomes the primary once
//! it is complete. A step that changes the pair is a takeover, so a fault in it is an ordinary fault.

use crate::controller::plan::start_epoch;
use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, Separation};

pub(super) struct Step {
    pub shard: ShardId,
    pub next: Assignment,
    /// The shard has its planned primary, and a backup that is as good as the planned one.
    pub is_optional: bool,
}

pub(super) fn is_backup_sufficient(
    current: &Assignment,
    planned: Option<NodeId>,
    ring: &Ring,
) -> bool {
    let get_separation = |node_id| ring.get_domains().get_separation(node_id, current.primary);
    current.backup.is_some_and(|backup| ring.is_preferred(backup))
        && current.backup.map(get_separation) >= planned.map(get_separation)
}

/// `planned` is the primary, the backup and the standby. Returns `None` if there is nothing to do,
/// or the next step waits for the standby.
pub(super) fn choose_step(
    current: &Assignment,
    planned: [Option<NodeId>; 3],
    ring: &Ring,
) -> Option<Assignment> {
    // With one eligible machine left, a draining node keeps the second copy.
    let planned_pair = [planned[0]?, planned[1]?];
    let pair = choose_pair(current, planned_pair, ring)?;
    let standby = planned_pair.into_iter().find(|node_id| !pair.contains(node_id)).or(planned[2]);
    let [primary, backup] = pair.map(Some);
    let is_standby_ready = current.is_standby_ready && standby == current.standby;
    let mut next = Assignment { primary, backup, standby, is_standby_ready, ..current.clone() };
    if [primary, backup] != [current.primary, current.backup] {
        start_epoch(&mut next, primary != current.primary);
    }
    (next != *current).then_some(next)
}

/// Returns the primary and the backup after the step.
fn choose_pair(current: &Assignment, planned: [NodeId; 2], ring: &Ring) -> Option<[NodeId; 2]> {
    let [primary, backup] = [current.primary?, current.backup?];
    let get_separation = |left, right| ring.get_domains().get_separation(left, [right]);
    let is_leaving = |node_id| !ring.is_preferred(node_id) && !planned.contains(&node_id);
    if let Some(standby) = current.standby.filter(|_| current.is_standby_ready) {
        // The primary stays if it can, so that a backup does not carry its load meanwhile.
        let get_rank = |node_id: &NodeId| {
            let separation = get_separation(standby, *node_id);
            let is_possible = separation > Separation::SameMachine;
            (is_possible, *node_id == planned[0], separation, ring.is_preferred(*node_id))
        };
        let [dropped, kept] = match get_rank(&backup) > get_rank(&primary) {
            true => [primary, backup],
            false => [backup, primary],
        };
        // A slow or draining node does not wait for its planned successor to be filled.
        let is_shortcut = is_leaving(dropped)
            && ring.is_preferred(standby)
            && get_separation(standby, kept) >= get_separation(primary, backup);
        if is_shortcut || standby == planned[0] || [kept, standby] == planned {
            return Some([kept, standby]);
        }
    }
    let is_handover = [backup, primary] == planned
        || (ring.is_slow(primary) && primary != planned[0] && ring.is_preferred(backup));
    Some(if is_handover { [backup, primary] } else { [primary, backup] })
}
