//! Decides when a restarted replica may continue while the other complete replica is away.
//!
//! Its disk may be an old copy, and no amount of silence shows that it is not. It continues once
//! every node that is up has reported that it knows of no later commit, provided that those nodes
//! include the shard's witness and a complete replica of every shard. Nothing that remains then
//! depends on a commit that the replica lacks.
//!
//! All waiting replicas are confirmed together or not at all. An absent node that knows of a commit
//! beyond a fork stays out, so no shard may still need it by then, unless it is declared lost.

use super::eviction::is_admitted;
use crate::format::peer::ControlReport;
use crate::id::{NodeId, Position};
use crate::placement::{Assignment, Fork, Table};

/// `next` is the plan that follows `table`, complete in every other respect.
pub(super) fn confirm_replicas(table: &Table, next: &mut Table, reports: &[&ControlReport]) {
    if !next.has_unconfirmed_replica() {
        return;
    }
    let is_new_claim = |(old, new): (&Assignment, &Assignment)| {
        new.unconfirmed_position.is_some() && old.unconfirmed_position != new.unconfirmed_position
    };
    if next.members != table.members
        || table.assignments.iter().zip(&next.assignments).any(is_new_claim)
    {
        next.recovery.query_version = table.version + 1;
        return;
    }
    let reports = reports.iter().filter(|report| is_admitted(table, report));
    let reports = reports.filter_map(|report| report.floors.as_ref());
    let mut report_count = 0;
    for report in reports.filter(|report| report.query_version == table.recovery.query_version) {
        report_count += 1;
        for &(shard, floor) in &report.higher_floors {
            if let Some(assignment) = next.assignments.get_mut(shard.to_index())
                && assignment.unconfirmed_position.is_some_and(|position| position < floor)
                && !planted_bug!(FloorReportsIgnored)
            {
                halt_below_floor(assignment, floor);
            }
        }
    }
    if report_count == next.members.values().filter(|member| member.is_up).count() {
        decide_on_all_reports(next);
    }
}

pub(super) fn halt_below_floor(assignment: &mut Assignment, floor: Position) {
    assignment.floor = assignment.floor.max(floor);
    (assignment.is_halted, assignment.unconfirmed_position) = (true, None);
}

fn decide_on_all_reports(table: &mut Table) {
    let is_every_shard_heard = table.assignments.iter().all(|entry| entry.primary.is_some());
    let has_evidence = |entry: &Assignment| is_every_shard_heard && is_witness_heard(entry, table);
    let is_gone = |node_id: NodeId| !table.is_up(node_id) && table.is_lost(node_id);
    let (mut is_blocked, mut is_undecided) = (false, false);
    for entry in &table.assignments {
        if entry.complete.is_all_up(|node_id| table.is_up(node_id)) {
            continue;
        }
        if entry.primary.is_none() {
            is_blocked |= !entry.complete.into_iter().all(is_gone);
        } else if entry.unconfirmed_position.is_some() {
            is_blocked |= !has_evidence(entry) && !entry.complete.into_iter().any(is_gone);
        } else {
            // The replica is known to be old, or its takeover has yet to finish or to report.
            is_blocked |= entry.is_halted;
            is_undecided = true;
        }
    }
    let find_declared_peer = |entry: &Assignment| {
        entry.complete.into_iter().find(|node_id| is_gone(*node_id) && !has_evidence(entry))
    };
    let declared_peers: Vec<_> = table.assignments.iter().map(find_declared_peer).collect();
    for (entry, declared_peer) in table.assignments.iter_mut().zip(declared_peers) {
        let Some(position) = entry.unconfirmed_position else { continue };
        entry.is_halted = is_blocked;
        if !is_blocked && !is_undecided {
            entry.add_fork(Fork { position, epoch: entry.epoch, declared_peer });
            // It is no floor: its last records may be uncommitted, and on this disk only.
            (entry.confirmed_position, entry.unconfirmed_position) = (Some(position), None);
            table.recovery.fork_version = table.version + 1;
        }
    }
}

/// A disk fault may hit every node of one machine.
fn is_witness_heard(assignment: &Assignment, table: &Table) -> bool {
    let get_member = |node_id: Option<NodeId>| table.members.get(&node_id?);
    let members = get_member(assignment.witness).zip(get_member(assignment.primary));
    members.is_some_and(|(witness, primary)| {
        (witness.is_up || planted_bug!(ConfirmationWithoutWitness))
            && witness.machine != primary.machine
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::handshake::NodeHello;
    use crate::format::peer::FloorReport;
    use crate::id::{Incarnation, ShardId};
    use crate::placement::build_genesis_table;

    /// Five machines. The one shard's primary has restarted, and its other replica is down.
    fn build_table() -> Table {
        let hellos = (1..=5).map(|id| NodeHello {
            node_id: NodeId(id),
            incarnation: Incarnation(0),
            address: format!("host{id}:1"),
            machine: format!("machine{id}"),
            rack: None,
            table_version: 0,
        });
        let mut table = build_genesis_table(&Vec::from_iter(hellos)).unwrap();
        table.assignments.truncate(1);
        let assignment = &mut table.assignments[0];
        assignment.witness = assignment.standby;
        assignment.unconfirmed_position = Some(Position { epoch: assignment.epoch, index: 5 });
        table.members.get_mut(&assignment.backup.take().unwrap()).unwrap().is_up = false;
        table
    }

    /// Returns the shard's next assignment after every node that is up has reported `floor_index`.
    fn plan_assignment(table: &Table, floor_index: u64) -> Assignment {
        let floor = Position { epoch: table.assignments[0].epoch, index: floor_index };
        let build_report = |node_id| ControlReport {
            node_id,
            incarnation: Incarnation(0),
            join: None,
            suspects: Vec::new(),
            stalled_peers: Vec::new(),
            shards: Vec::new(),
            floors: Some(FloorReport {
                query_version: table.recovery.query_version,
                higher_floors: vec![(ShardId(0), floor)],
            }),
        };
        let reports: Vec<_> = table.members.keys().copied().map(build_report).collect();
        let mut next = table.clone();
        confirm_replicas(table, &mut next, &Vec::from_iter(&reports));
        next.assignments.remove(0)
    }

    #[test]
    fn replica_is_confirmed_only_at_or_above_every_reported_floor() {
        assert_eq!(plan_assignment(&build_table(), 5).forks.len(), 1);
        let assignment = plan_assignment(&build_table(), 6);
        assert!(assignment.is_halted && assignment.forks.is_empty());
        assert_eq!(assignment.floor.index, 6);
    }

    #[test]
    fn replica_is_not_confirmed_while_its_witness_is_down() {
        let mut table = build_table();
        table.members.get_mut(&table.assignments[0].witness.unwrap()).unwrap().is_up = false;
        let assignment = plan_assignment(&table, 5);
        assert!(assignment.is_halted && assignment.forks.is_empty());
    }

    #[test]
    #[cfg(feature = "planted-bugs")]
    fn planted_bugs_are_caught() {
        use crate::planted_bugs::PlantedBug;
        PlantedBug::FloorReportsIgnored
            .assert_caught_by(replica_is_confirmed_only_at_or_above_every_reported_floor);
        PlantedBug::ConfirmationWithoutWitness
            .assert_caught_by(replica_is_not_confirmed_while_its_witness_is_down);
    }
}
