//! Takes a shard one step toward its planned replicas.
//!
//! A portable shard gets all of them in one step. In any other, a node enters as the standby, becomes a backup once it is filled, and becomes the primary once
//! it is complete. A step that changes the primary or a backup is a takeover, so a fault in it is an ordinary fault.
//! No step lowers the shard's tolerance, unless a drain leaves no other way.

use smallvec::SmallVec;

use crate::controller::plan::start_epoch;
use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, CopyCount, ReplicaSet, Separation};

/// A primary and its backups.
type Replicas = SmallVec<[NodeId; 3]>;

/// Returns `planned`, which is in the order of `Assignment::list_roles`, or the current replicas if they
/// have its primary and are as good.
pub(super) fn keep_sufficient_replicas(
    shard: ShardId,
    current: &Assignment,
    planned: [Option<NodeId>; 4],
    ring: &Ring,
) -> [Option<NodeId>; 4] {
    if planned[0] != current.primary || !are_backups_sufficient(current, planned, ring) {
        return planned;
    }
    let mut roles = current.list_roles();
    let best_standby = ring.choose_node(shard, current.home, &roles[..3]);
    let get_rank = |standby: Option<NodeId>| {
        let replicas = current.iter_synchronous_replicas();
        let eligible = standby.filter(|id| ring.is_eligible(*id));
        eligible.map(|id| (ring.is_preferred(id), ring.get_domains().get_separation(id, replicas)))
    };
    let ranks = get_rank(current.standby).zip(get_rank(best_standby));
    if !ranks.is_some_and(|(own, best)| own.0 >= best.0 && own.1 >= best.1) {
        roles[3] = best_standby;
    }
    roles
}

fn are_backups_sufficient(current: &Assignment, planned: [Option<NodeId>; 4], ring: &Ring) -> bool {
    let get_separation = |[_, backup, second_backup, _]: [Option<NodeId>; 4]| {
        let get = |id, others: [_; 2]| {
            ring.get_domains().get_separation(id, others.into_iter().flatten())
        };
        let first = backup.map(|id| get(id, [current.primary, None]));
        first.into_iter().chain(second_backup.map(|id| get(id, [current.primary, backup]))).min()
    };
    // A standby on a backup's machine protects nothing until it has replaced that backup.
    let is_replaced = |backup| current.standby.is_some_and(|it| ring.is_same_machine(it, backup));
    current.iter_backups().all(|backup| ring.is_preferred(backup) && !is_replaced(backup))
        && get_separation(current.list_roles()) >= get_separation(planned)
}

/// `planned` is in the order of `Assignment::list_roles`. Returns `None` if there is nothing to do,
/// or the next step waits for the standby.
pub(super) fn choose_step(
    shard: ShardId,
    current: &Assignment,
    planned: [Option<NodeId>; 4],
    ring: &Ring,
) -> Option<Assignment> {
    let [primary, backup, second_backup, planned_standby] = planned;
    // With fewer eligible machines than copies, a draining node keeps its copy.
    let planned = ReplicaSet::new(current.get_copy_count(), [primary, backup, second_backup])?;
    let previous = current.get_current_replicas()?;
    // A copy that has timed out in a pause continues as that of the standby.
    let is_filling =
        current.standby.is_some_and(|it| planned.contains(&it)) && !current.is_standby_ready;
    if current.is_portable() && !is_filling && keeps_tolerance(previous, &planned, ring) {
        return build_step(current, previous, &planned, planned_standby);
    }
    let target = match choose_next_target(shard, current.home, previous, planned, ring) {
        None if previous.iter().any(|node_id| !ring.is_eligible(*node_id)) => planned,
        target => target?,
    };
    let ready_standby = current.standby.filter(|_| current.is_standby_ready);
    let replicas = ready_standby
        .and_then(|standby| promote_standby(previous, standby, target, ring))
        .filter(|replicas| {
            keeps_tolerance(previous, replicas, ring)
                || find_missing_replica(previous, target) == ready_standby
        })
        .unwrap_or_else(|| choose_handover(previous, target, ring));
    let standby =
        target.into_iter().chain(planned).find(|id| !replicas.contains(id)).or(planned_standby);
    build_step(current, previous, &replicas, standby)
}

/// `previous` has the replicas of `current`. Returns `None` if nothing changes.
fn build_step(
    current: &Assignment,
    previous: ReplicaSet,
    replicas: &[NodeId],
    standby: Option<NodeId>,
) -> Option<Assignment> {
    let is_standby_ready = current.is_standby_ready && standby == current.standby;
    let primary = Some(replicas[0]);
    let mut next = Assignment { primary, standby, is_standby_ready, ..current.clone() };
    next.set_backups(&replicas[1..]);
    if *replicas != *previous {
        start_epoch(&mut next, primary != current.primary);
    }
    (next != *current).then_some(next)
}

fn find_missing_replica(current: ReplicaSet, planned: ReplicaSet) -> Option<NodeId> {
    planned.into_iter().find(|node_id| !current.contains(node_id))
}

fn keeps_tolerance(current: ReplicaSet, next: &[NodeId], ring: &Ring) -> bool {
    let tolerance = ring.compute_replica_tolerance(next.iter().copied());
    tolerance.covers(&ring.compute_replica_tolerance(current))
}

/// Returns `planned` if its next node can enter without lowering the tolerance. One that lies between
/// the replicas by name cannot, so a node that is apart from it first replaces one of them.
fn choose_next_target(
    shard: ShardId,
    home: NodeId,
    current: ReplicaSet,
    planned: ReplicaSet,
    ring: &Ring,
) -> Option<ReplicaSet> {
    let can_enter = |replicas, target| {
        let promoted = find_missing_replica(replicas, target)
            .and_then(|standby| promote_standby(replicas, standby, target, ring));
        promoted.is_none_or(|promoted| keeps_tolerance(current, &promoted, ring))
    };
    if !keeps_tolerance(current, &planned, ring) {
        return None;
    } else if can_enter(current, planned) {
        return Some(planned);
    }
    let mut kept = Replicas::from_slice(&current);
    kept.sort_by_key(|node_id| !ring.is_preferred(*node_id));
    kept.pop();
    let build_target = |node_id| {
        let mut node_ids = kept.iter().copied().chain([node_id]);
        ReplicaSet::new(current.get_copy_count(), [(); 3].map(|()| node_ids.next()))
    };
    [Ring::is_preferred, Ring::is_eligible].into_iter().find_map(|is_usable| {
        let candidates = (ring.iter_preferences(shard, home))
            .filter(|node_id| is_usable(ring, *node_id) && !current.contains(node_id));
        candidates.filter_map(build_target).find(|target| {
            keeps_tolerance(current, target, ring)
                && can_enter(current, *target)
                && can_enter(*target, planned)
        })
    })
}

/// Returns the replicas in which `standby` has replaced one of `current`, if that is progress.
fn promote_standby(
    current: ReplicaSet,
    standby: NodeId,
    planned: ReplicaSet,
    ring: &Ring,
) -> Option<Replicas> {
    let domains = ring.get_domains();
    let get_rank = |node_id: &NodeId| {
        let separation = domains.get_separation(standby, [*node_id]);
        let is_possible = separation > Separation::SameMachine;
        // As the only one that is kept, a planned backup would run the shard meanwhile.
        let is_planned = current.get_copy_count() != CopyCount::Two && planned.contains(node_id);
        let others = current.into_iter().filter(|other| other != node_id).chain([standby]);
        let is_needed = !keeps_tolerance(current, &Replicas::from_iter(others), ring);
        let is_preferred = ring.is_preferred(*node_id);
        (is_possible, *node_id == planned[0], is_needed, is_planned, separation, is_preferred)
    };
    // The primary stays if it can, so that a backup does not carry its load meanwhile.
    let dropped = current.into_iter().rev().min_by_key(get_rank)?;
    let kept = current.into_iter().filter(|node_id| *node_id != dropped);
    let get_separation = |node_id| domains.get_separation(node_id, kept.clone());
    // A slow or draining node does not wait for its planned successor to be filled.
    let is_shortcut = !ring.is_preferred(dropped)
        && !planned.contains(&dropped)
        && ring.is_preferred(standby)
        && get_separation(standby) >= get_separation(dropped);
    let mut replicas: Replicas = kept.collect();
    let has_planned_primary = replicas.contains(&planned[0]);
    replicas.sort_by_key(|node_id| *node_id != planned[0]);
    replicas.push(standby);
    (is_shortcut || standby == planned[0] || (has_planned_primary && planned.contains(&standby)))
        .then_some(replicas)
}

/// Returns `current`, with a backup as the primary if it should take over now.
fn choose_handover(current: ReplicaSet, planned: ReplicaSet, ring: &Ring) -> Replicas {
    let mut replicas = Replicas::from_slice(&current);
    let is_reordering = current.iter().all(|node_id| planned.contains(node_id));
    let is_slow = ring.is_slow(current[0]);
    let is_successor = |node_id| match is_reordering {
        true => node_id == planned[0],
        false => is_slow && current[0] != planned[0] && ring.is_preferred(node_id),
    };
    let successors = (1..current.len()).filter(|index| is_successor(current[*index]));
    if let Some(index) = successors.min_by_key(|index| current[*index] != planned[0]) {
        replicas.swap(0, index);
    }
    replicas
}
