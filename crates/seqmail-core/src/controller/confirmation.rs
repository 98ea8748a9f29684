//! Decides when a restarted replica may continue while another complete replica is away.
//!
//! Its disk may be an old copy, and no amount of silence shows that it is not. It continues once
//! every node that is up has reported that it knows of no later commit, provided that those nodes
//! include the shard's witnesses and a complete replica of every shard. Nothing that remains then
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
    let has_evidence =
        |entry: &Assignment| is_every_shard_heard && are_witnesses_heard(entry, table);
    let is_gone = |node_id: NodeId| !table.is_up(node_id) && table.is_lost(node_id);
    let (mut is_blocked, mut is_undecided) = (false, false);
    for entry in &table.assignments {
        if entry.complete.is_all_up(|node_id| table.is_up(node_id)) {
            continue;
        }
        if entry.primary.is_none() {
            is_blocked |= !entry.complete.into_iter().all(is_gone);
        } else if entry.unconfirmed_position.is_some() {
            // A declaration excuses only the node that it names.
            let mut holders = entry.complete.into_iter().chain(entry.witnesses.iter_all());
            let is_excused = holders.all(|id| table.is_up(id) || is_gone(id));
            is_blocked |= !has_evidence(entry) && !is_excused;
        } else {
            // The replica is known to be old, or its takeover has yet to finish or to report.
            is_blocked |= entry.is_halted;
            is_undecided = true;
        }
    }
    let list_declared_peers = |entry: &Assignment| {
        Vec::from_iter(entry.complete.into_iter().filter(|id| is_gone(*id) && !has_evidence(entry)))
    };
    let declared_peers: Vec<_> = table.assignments.iter().map(list_declared_peers).collect();
    for (entry, declared_peers) in table.assignments.iter_mut().zip(declared_peers) {
        let Some(position) = entry.unconfirmed_position else { continue };
        entry.is_halted = is_blocked;
        if !is_blocked && !is_undecided {
            entry.forks.push(Fork { position, epoch: entry.epoch, declared_peers });
            // It is no floor: its last records may be uncommitted, and on this disk only.
            (entry.confirmed_position, entry.unconfirmed_position) = (Some(position), None);
            table.recovery.fork_version = table.version + 1;
        }
    }
}

/// Any one witness may be the only one to know of a commit. A disk fault may hit every node of one
/// machine, or of one rack.
fn are_witnesses_heard(assignment: &Assignment, table: &Table) -> bool {
    let is_heard = |node_id| {
        let members = table.members.get(&node_id).zip(table.members.get(&assignment.primary?));
        members.map(|(witness, primary)| {
            (witness.is_up || planted_bug!(ConfirmationWithoutWitness))
                && witness.machine != primary.machine
        })
    };
    let witnesses = &assignment.witnesses;
    witnesses.is_complete
        && assignment.primary.is_none_or(|id| !witnesses.unconfirmable_replicas.contains(&id))
        && witnesses.iter_all().all(|node_id| is_heard(node_id) == Some(true))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::witnesses::update_witnesses;
    use crate::format::handshake::NodeHello;
    use crate::format::peer::FloorReport;
    use crate::id::{Incarnation, ShardId};
    use crate::placement::ring::Ring;
    use crate::placement::{Member, Witnesses, build_genesis_table};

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
        assignment.witnesses = Witnesses::new([4, 5].map(|id| Some(NodeId(id))));
        assert!(assignment.witnesses.iter_all().all(|id| !assignment.complete.contains(&id)));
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

    fn record_witnesses(table: &mut Table) {
        let (previous, ring) = (table.assignments[0].clone(), Ring::new(table));
        update_witnesses(&previous, &mut table.assignments[0], &ring, &Default::default(), 2);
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
        for (node_id, is_released) in [(4, false), (5, false), (5, true)] {
            let mut table = build_table();
            table.members.get_mut(&NodeId(node_id)).unwrap().is_up = false;
            if is_released {
                table.assignments[0].witnesses.replace([Some(NodeId(4)), None], |_| false, 1);
            }
            let assignment = plan_assignment(&table, 5);
            assert!(assignment.is_halted && assignment.forks.is_empty());
        }
    }

    #[test]
    fn witness_in_the_rack_of_the_replica_is_no_evidence() {
        for (witness_rack, fork_count) in [("small", 0), ("large", 1)] {
            let mut table = build_table();
            let primary = table.assignments[0].primary.unwrap();
            for (node_id, member) in &mut table.members {
                let rack = match *node_id {
                    NodeId(4) => witness_rack,
                    other if other == primary => "small",
                    _ => "large",
                };
                member.rack = Some(rack.to_owned());
            }
            record_witnesses(&mut table);
            assert_eq!(plan_assignment(&table, 5).forks.len(), fork_count);
            // Neither new labels nor a rack that has become too small to count make it evidence.
            table.members.values_mut().for_each(|member| member.rack = None);
            record_witnesses(&mut table);
            assert_eq!(plan_assignment(&table, 5).forks.len(), fork_count);
        }
    }

    #[test]
    fn witness_that_is_adjacent_to_the_replica_by_name_is_no_evidence() {
        for (witness_machine, fork_count) in [("machine1a", 0), ("machine4a", 1)] {
            let mut table = build_table();
            assert_eq!(table.assignments[0].primary, Some(NodeId(1)));
            let member =
                Member { machine: witness_machine.into(), ..table.members[&NodeId(1)].clone() };
            table.members.insert(NodeId(6), Member { address: "host6:1".into(), ..member });
            table.assignments[0].witnesses = Witnesses::new([Some(NodeId(6)), None]);
            record_witnesses(&mut table);
            assert_eq!(plan_assignment(&table, 5).forks.len(), fork_count);
        }
    }

    #[test]
    fn declaration_of_the_peer_does_not_excuse_an_absent_witness() {
        let mut table = build_table();
        let (peer, witness) = (table.assignments[0].complete[1], NodeId(4));
        table.members.get_mut(&witness).unwrap().is_up = false;
        table.members.get_mut(&peer).unwrap().is_lost = true;
        table.assignments[0] = plan_assignment(&table, 5);
        assert_eq!(table.list_awaited_nodes(), [witness].into());
        table.members.get_mut(&witness).unwrap().is_lost = true;
        assert_eq!(plan_assignment(&table, 5).forks[0].declared_peers, [peer]);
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
