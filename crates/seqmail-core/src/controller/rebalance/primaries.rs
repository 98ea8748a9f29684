//! Chooses the primary of each shard: its substitute or its home if that may run it, and otherwise a
//! node that has a copy and few other such *displaced* shards.

use rustc_hash::FxHashMap;

use super::MoveDecision;
use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, SHARDS_PER_NODE};

/// How many of a displaced shard's preferred nodes are compared.
const CANDIDATE_COUNT: usize = 12;
/// Each move is a pause, so the busiest nodes give up shards only if this fraction of the displaced
/// ones, or one node's share, is enough.
const MOVE_DIVISOR: usize = 8;
const MIN_MOVE_LIMIT: usize = SHARDS_PER_NODE;
/// Just after a failure, whose node may soon return, a node keeps this many shards beyond its share.
const UNSTABLE_TOLERANCE: usize = SHARDS_PER_NODE / 4;

/// A displaced shard leaves a usable node only for one that then has fewer, so the moves end.
pub(super) fn choose_primaries(
    assignments: &[Assignment],
    ring: &Ring,
    decision: &MoveDecision,
) -> Vec<Option<NodeId>> {
    let mut primaries = Vec::with_capacity(assignments.len());
    let mut displaced_indexes = Vec::new();
    let mut displaced_counts = FxHashMap::<NodeId, usize>::default();
    for (index, &Assignment { home, substitute, primary, .. }) in assignments.iter().enumerate() {
        let is_usable = |id: &NodeId| {
            ring.is_eligible(*id) && (primary == Some(*id) || !decision.is_delayed(*id))
        };
        // A relieved node runs only the shards that its plan has left there.
        let own = Some(home).filter(|id| substitute.is_none() || !ring.is_slow(*id));
        let substitute = substitute.filter(|id| !ring.is_slow(*id));
        if let Some(planned) = substitute.into_iter().chain(own).find(is_usable) {
            primaries.push(Some(planned));
        } else {
            let primary = primary.filter(|node_id| ring.is_preferred(*node_id));
            primary.into_iter().for_each(|id| *displaced_counts.entry(id).or_default() += 1);
            primaries.push(primary);
            displaced_indexes.push(index);
        }
    }
    let may_receive = |id: &NodeId| ring.is_preferred(*id) && !decision.is_delayed(*id);
    let recipient_count = ring.get_homes().iter().filter(|id| may_receive(id)).count();
    let fair_count = displaced_indexes.len().div_ceil(recipient_count.max(1));
    let max_move_count = MIN_MOVE_LIMIT.max(displaced_indexes.len() / MOVE_DIVISOR);
    let count_excess =
        |limit| displaced_counts.values().map(|it| it.saturating_sub(limit)).sum::<usize>();
    let tolerance = if decision.is_membership_stable { 0 } else { UNSTABLE_TOLERANCE };
    let max_count = (fair_count + tolerance..)
        .find(|limit| count_excess(*limit) <= max_move_count)
        .expect("the highest count has no excess");
    for index in displaced_indexes {
        let (shard, entry) = (ShardId(index as u16), &assignments[index]);
        let get_count = |node_id: &NodeId| displaced_counts.get(node_id).copied().unwrap_or(0);
        let current_count = primaries[index].as_ref().map_or(usize::MAX, get_count);
        if current_count <= max_count {
            continue;
        }
        let replicas = entry.iter_backups().chain(entry.standby);
        let candidates = replicas.chain(ring.iter_preferences(shard, entry.home));
        // All with less than a fair count are equally good, so the first of them is chosen.
        let best = (candidates.filter(may_receive).take(CANDIDATE_COUNT))
            .min_by_key(|node_id| (get_count(node_id) + 1).max(fair_count))
            .filter(|node_id| get_count(node_id) + 1 < current_count);
        if let Some(best) = best {
            *displaced_counts.entry(best).or_default() += 1;
            if let Some(previous) = primaries[index].replace(best) {
                *displaced_counts.entry(previous).or_default() -= 1;
            }
        }
    }
    primaries
}
