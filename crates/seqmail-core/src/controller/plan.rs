//! Computes the next placement table. One change covers every failure known so far.
//!
//! Two rules keep committed data safe: a primary always continues from one of the shard's complete
//! replicas, and that set changes only by a compare-and-swap on the shard's epoch.

use std::collections::BTreeSet;

use super::confirmation::{confirm_replicas, halt_below_floor};
use super::eviction::{EvictionDecision, is_admitted};
use super::lost_nodes::is_replaced_by;
use super::rebalance::{MoveDecision, accept_overload_report, move_replicas, update_homes};
use super::witnesses::update_witnesses;
use crate::format::client::Administration;
use crate::format::handshake::NodeHello;
use crate::format::peer::{ControlReport, JoinRequest, ShardReport};
use crate::id::{Epoch, NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, Divergence, Member, Mobility, Table, Witnesses};

/// Beyond this many diverged nodes, the table records only those with commits.
const MAX_DIVERGED_NODE_COUNT: usize = 256;

/// Also returns the shards that move by choice.
pub(super) fn plan_table(
    table: &Table,
    reports: &[&ControlReport],
    decision: &EvictionDecision,
    administration: &[Administration],
    voters: &[NodeId],
    moves: &MoveDecision,
) -> (Table, Vec<ShardId>) {
    let may_rebalance = moves.may_move && moves.is_membership_stable;
    let mut next = table.clone();
    for report in reports.iter().filter(|report| is_admitted(table, report)) {
        for &(shard, epoch, shard_report) in &report.shards {
            if let Some(assignment) = next.assignments.get_mut(shard.to_index())
                && (assignment.epoch == epoch || planted_bug!(ControllerIgnoresEpoch))
                && assignment.primary == Some(report.node_id)
            {
                apply_shard_report(assignment, shard_report);
                if let ShardReport::Overloaded { target, table_version } = shard_report
                    && table_version == table.version
                    && may_rebalance
                {
                    accept_overload_report(&mut next, shard, target);
                }
            }
        }
    }
    for (node_id, member) in &mut next.members {
        member.is_up &= !decision.evicted.contains(node_id);
    }
    let mut joined = BTreeSet::new();
    for report in reports.iter().filter(|report| !is_admitted(table, report)) {
        let Some(request) = &report.join else { continue };
        let member = table.members.get(&request.hello.node_id);
        if request.hello.node_id != NodeId(0)
            && member.is_none_or(|member| member.join_version == request.expected_join_version)
            && request.fork_version == table.recovery.fork_version
            && check_lost_records(table, &mut next, request)
        {
            joined.insert(admit_node(&mut next, &request.hello));
        }
    }
    administration.iter().for_each(|request| apply_administration(&mut next, request));
    let has_same_members = next.members == table.members;
    if has_same_members {
        moves.apply_speed_plan(&mut next);
    }

    let mut assignments = std::mem::take(&mut next.assignments);
    let ring = Ring::new(&next);
    update_homes(&mut assignments, &next, &ring);
    for (index, assignment) in assignments.iter_mut().enumerate() {
        let is_overdue = moves.overdue_shards.binary_search(&ShardId(index as u16)).is_ok();
        cancel_disturbed_move(assignment, &ring, &joined, is_overdue);
        repair_assignment(ShardId(index as u16), assignment, &ring, &joined);
        avoid_bad_links(ShardId(index as u16), assignment, &ring, &decision.bad_links);
    }
    let moved_shards = match has_same_members {
        true => move_replicas(&mut assignments, &ring, moves),
        false => Vec::new(),
    };
    for (previous, assignment) in table.assignments.iter().zip(&mut assignments) {
        update_witnesses(previous, assignment, &ring, &joined, table.version + 1);
        let is_pair_up = assignment.complete.is_all_up(|node_id| ring.is_up(node_id));
        if is_pair_up || assignment.epoch != previous.epoch {
            assignment.unconfirmed_position = None;
        }
    }
    let is_urgent = moves.may_move && ring.is_controller_unseparated(&next.controllers);
    // A new leader would lengthen the pauses of a batch, so members are replaced after it.
    let may_replace = ((may_rebalance && moved_shards.is_empty()) || is_urgent)
        && has_same_members
        && voters == table.controllers;
    let is_postponed = !(is_urgent || moves.may_move && moved_shards.is_empty())
        && next.controllers.iter().any(|node_id| ring.is_slow(*node_id))
        && next.controllers.iter().all(|node_id| ring.is_eligible(*node_id));
    let controllers = match is_postponed {
        true => next.controllers.clone(),
        false => ring.choose_controllers(&next.controllers, may_replace),
    };
    // A disk that was replaced is remembered for as long as anything refers to it.
    let replicas = assignments
        .iter()
        .flat_map(|entry| entry.iter_replicas().chain(entry.witnesses.iter_all()));
    let replicas = replicas.filter(|node_id| ring.get_index(*node_id).is_none());
    let retained: BTreeSet<_> = replicas
        .chain(ring.get_homes().iter().chain(&controllers).chain(voters).copied())
        .collect();
    next.members.retain(|node_id, _| retained.contains(node_id));
    let mut next = Table { assignments, controllers, ..next };
    confirm_replicas(table, &mut next, reports);
    (next, moved_shards)
}

fn apply_shard_report(assignment: &mut Assignment, report: ShardReport) {
    match (report, assignment.get_current_replicas()) {
        (ShardReport::Complete { position }, Some(replicas)) if !assignment.is_active() => {
            assignment.complete = replicas;
            assignment.complete_epoch = assignment.epoch;
            (assignment.floor, assignment.confirmed_position) = (position, None);
            assignment.is_halted = false;
        }
        (ShardReport::WitnessReleased { change_version, floor }, _)
            if assignment.witnesses.change_version == Some(change_version) =>
        {
            assignment.floor = assignment.floor.max(floor);
            assignment.witnesses = Witnesses::new(assignment.witnesses.current);
        }
        (ShardReport::Portable(is_portable), _) if !assignment.is_pinned() => {
            assignment.mobility = if is_portable { Mobility::Portable } else { Mobility::Stepwise }
        }
        // Only a complete replica can be confirmed, or show that the shard must halt.
        (ShardReport::Unconfirmed { .. } | ShardReport::Stale { .. }, _)
            if assignment.has_incoming_primary() =>
        {
            assignment.mobility = Mobility::Stepwise
        }
        (ShardReport::Unconfirmed { position }, _)
            if !assignment.is_active()
                && !assignment.is_confirmed(position)
                && position >= assignment.floor =>
        {
            assignment.unconfirmed_position = Some(position);
        }
        (ShardReport::StandbyReady { standby }, _) => {
            assignment.is_standby_ready |= assignment.standby == Some(standby)
        }
        (ShardReport::Pinned, _) if !assignment.is_active() => {
            assignment.mobility = Mobility::Pinned
        }
        (ShardReport::Unpinned, _) if assignment.is_pinned() => {
            assignment.mobility = Mobility::Stepwise
        }
        (ShardReport::Stale { floor }, _) if !assignment.is_active() => {
            halt_below_floor(assignment, floor)
        }
        _ => {}
    }
}

/// Records what the node has beyond the forks of `table`, and returns whether it is admitted.
///
/// Records that may never have committed are dropped like any such tail. A node with a commit stays
/// out even if a shard has no other copy, because that copy may depend on the commit.
fn check_lost_records(table: &Table, next: &mut Table, request: &JoinRequest) -> bool {
    let JoinRequest { hello, lost_records, .. } = request;
    let has_lost_commit = lost_records.iter().any(|records| records.is_committed);
    let (machine, records) = (hello.machine.clone(), lost_records.clone());
    let divergence = Divergence { machine, records, generation: None, is_discarded: false };
    record_divergence(next, hello.node_id, divergence);
    !(has_lost_commit
        || table.is_excluded(hello.node_id)
        || table.has_rejected_history(hello.node_id))
}

fn record_divergence(table: &mut Table, node_id: NodeId, divergence: Divergence) {
    let diverged_nodes = &mut table.recovery.diverged_nodes;
    let is_recorded = diverged_nodes
        .get(&node_id)
        .is_some_and(|previous| previous.has_lost_commit() || !divergence.has_lost_commit());
    if !divergence.records.is_empty()
        && !is_recorded
        && (divergence.has_lost_commit() || diverged_nodes.len() < MAX_DIVERGED_NODE_COUNT)
    {
        diverged_nodes.insert(node_id, divergence);
    }
}

fn admit_node(table: &mut Table, hello: &NodeHello) -> NodeId {
    let is_new_disk = table.is_lost(hello.node_id);
    let mut member = Member::new(hello, table.version + 1);
    if let Some(previous) = table.members.get(&hello.node_id) {
        member.is_draining = previous.is_draining;
        member.drain_sequence = previous.drain_sequence;
        member.relief = previous.relief;
    }
    // Two processes cannot listen on one address, so another node that did has stopped.
    for other in table.members.values_mut().filter(|other| other.address == hello.address) {
        other.is_up = false;
        other.is_lost |= is_new_disk && is_replaced_by(other, hello);
    }
    table.members.insert(hello.node_id, member);
    hello.node_id
}

fn apply_administration(table: &mut Table, request: &Administration) {
    match request {
        Administration::PlaceGraph { group, shards } => {
            if table.shard_map.is_valid_graph(shards) {
                table.shard_map.graphs.entry(*group).or_insert_with(|| shards.clone());
            }
        }
        Administration::SetRunPhase { expected, phase } => {
            let next = table.run.with_phase(*phase);
            if table.run != *expected || next.is_restoring() {
                return;
            }
            // New primaries load what was imported, as after a failover.
            if table.run.is_restoring() {
                let served = table.assignments.iter_mut().filter(|entry| entry.primary.is_some());
                served.for_each(|assignment| start_epoch(assignment, true));
            }
            table.run = next;
        }
        Administration::SetRunLimits(limits) => {
            if table.limits.version == limits.version {
                table.limits.clone_from(limits);
                table.limits.version = limits.version.wrapping_add(1);
            }
        }
        // The request is repeated, and a node that does not answer is evicted meanwhile.
        Administration::DeclareLost { node_id, .. } => {
            if let Some(member) = table.members.get_mut(node_id) {
                member.is_lost |= !member.is_up;
            }
        }
        Administration::DeclareAddressesLost { .. } | Administration::DiscardGeneration { .. } => {}
        Administration::RecordConflict(report) => table.record_conflict(report),
        Administration::RecordVoterGroups(groups) => table.voter_groups.add_missing_types(groups),
        Administration::SetDraining { node_id, is_draining, min_machine_count, sequence } => {
            let has_enough_machines = table.count_machines_without(*node_id) >= *min_machine_count;
            if let Some(member) = table.members.get_mut(node_id)
                && *sequence > member.drain_sequence
            {
                member.drain_sequence = *sequence;
                if has_enough_machines {
                    member.is_draining = *is_draining;
                }
            }
        }
    }
}

/// Returns a shard with an incoming primary to its complete replicas after any fault or refusal, so that
/// every recovery starts from those. With `is_overdue`, so does one that has only a new backup.
fn cancel_disturbed_move(
    assignment: &mut Assignment,
    ring: &Ring,
    joined: &BTreeSet<NodeId>,
    is_overdue: bool,
) {
    let is_running = |node_id| ring.is_up(node_id) && !joined.contains(&node_id);
    let is_timed_out = is_overdue
        && assignment.is_portable()
        && assignment.is_next_epoch()
        && assignment.complete.into_iter().all(is_running);
    if is_timed_out {
        assignment.mobility = Mobility::Stepwise;
    }
    if (assignment.has_incoming_primary() || is_timed_out)
        && !(assignment.is_portable()
            && assignment.is_next_epoch()
            && assignment.iter_synchronous_replicas().chain(assignment.complete).all(is_running))
    {
        let complete = assignment.complete;
        assignment.primary = Some(complete[0]);
        assignment.set_backups(&complete[1..]);
        start_epoch(assignment, true);
    }
}

/// Replaces the replicas that are down, and starts a new epoch if one in `joined` has restarted.
fn repair_assignment(
    shard: ShardId,
    assignment: &mut Assignment,
    ring: &Ring,
    joined: &BTreeSet<NodeId>,
) {
    let previous = assignment.clone();
    let is_up = |node_id: &NodeId| ring.is_up(*node_id);
    let has_restarted =
        |node_id: Option<NodeId>| node_id.is_some_and(|node_id| joined.contains(&node_id));
    // A replica that kept running is preferred, since its disk cannot be an old copy.
    let get_rank =
        |node_id: &NodeId| (!joined.contains(node_id), Some(*node_id) == previous.primary);
    let candidates = previous.complete.list_takeover_candidates(|node_id| ring.is_up(node_id));
    if !previous.has_incoming_primary() {
        assignment.primary = candidates.max_by_key(get_rank);
    }
    if let Some(primary) = assignment.primary {
        let warm = previous.iter_backups().chain(previous.complete).chain(previous.standby);
        let mut chosen = [Some(primary), None, None];
        for index in 1..=previous.get_copy_count().get_backup_count() {
            let is_apart = |node_id: &NodeId| {
                chosen.iter().flatten().all(|other| !ring.is_same_machine(*node_id, *other))
            };
            chosen[index] = (warm.clone().filter(is_up).find(is_apart))
                .or_else(|| ring.choose_node(shard, previous.home, &chosen));
        }
        [_, assignment.backup, assignment.second_backup] = chosen;
    }
    let is_new_primary = assignment.primary != previous.primary
        || has_restarted(assignment.primary) && !planted_bug!(RestartKeepsEpoch);
    // It voids the takeover's reports from the time when that replica was away.
    let has_peer_returned = previous.get_serving_primary().is_none()
        && previous.complete.iter().any(|node_id| joined.contains(node_id));
    if is_new_primary {
        start_epoch(assignment, true);
    } else if assignment.primary.is_some()
        && (assignment.iter_backups().ne(previous.iter_backups())
            || assignment.iter_backups().any(|backup| joined.contains(&backup))
            || has_peer_returned)
    {
        start_epoch(assignment, false);
    }
    // Without a primary the standby keeps its role, and so its copy.
    if assignment.primary.is_some() {
        let others = [assignment.primary, assignment.backup, assignment.second_backup];
        assignment.standby =
            previous.standby.filter(|standby| is_up(standby) && !others.contains(&Some(*standby)));
        if assignment.standby.is_none() && assignment.is_active() {
            assignment.standby = ring.choose_node(shard, previous.home, &others);
        }
    }
    assignment.is_standby_ready &=
        assignment.standby == previous.standby && !has_restarted(assignment.standby);
}

/// Lets a recovering shard finish without a backup or standby that its primary cannot reach. Once
/// it has all its complete replicas again, an end of the link can be evicted.
fn avoid_bad_links(
    shard: ShardId,
    assignment: &mut Assignment,
    ring: &Ring,
    bad_links: &BTreeSet<(NodeId, NodeId)>,
) {
    let Some(primary) = assignment.primary.filter(|_| !assignment.is_active()) else { return };
    let is_unreachable = |node_id: &NodeId| bad_links.contains(&(primary, *node_id));
    let excluded = [Some(primary), assignment.backup, assignment.second_backup];
    let mut backups = Vec::from_iter(assignment.iter_backups());
    if let Some(backup) = backups.iter_mut().find(|backup| is_unreachable(backup))
        && let Some(replacement) = ring.choose_node(shard, assignment.home, &excluded)
    {
        *backup = replacement;
        assignment.set_backups(&backups);
        start_epoch(assignment, false);
    }
    if assignment
        .standby
        .take_if(|standby| is_unreachable(standby) || backups.contains(standby))
        .is_some()
    {
        assignment.is_standby_ready = false;
    }
}

pub(super) fn start_epoch(assignment: &mut Assignment, is_new_primary: bool) {
    assignment.epoch = Epoch(assignment.epoch.0 + 1);
    if is_new_primary {
        assignment.primary_epoch = assignment.epoch;
    }
}
