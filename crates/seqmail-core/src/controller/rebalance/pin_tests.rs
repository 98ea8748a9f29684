//! A shard whose states may load only on its primary.

use super::*;
use crate::controller::eviction::EvictionDecision;
use crate::controller::plan::{plan_table, start_epoch};
use crate::format::peer::ShardReport;
use crate::id::Incarnation;
use crate::placement::build_genesis_table;
use crate::types::NodeHello;

/// Plans with `reports` from the primary of shard 0.
fn plan_with_reports(table: &Table, reports: &[ShardReport]) -> Table {
    let entry = &table.assignments[0];
    let report = ControlReport {
        node_id: entry.primary.unwrap(),
        incarnation: Incarnation(0),
        join: None,
        suspects: Vec::new(),
        stalled_peers: Vec::new(),
        shards: reports.iter().map(|report| (ShardId(0), entry.epoch, *report)).collect(),
        floors: None,
    };
    let moves = MoveDecision { may_move: true, is_membership_stable: true, ..Default::default() };
    plan_table(table, &[&report], &EvictionDecision::default(), &[], &[], &moves).0
}

#[test]
fn a_pinned_shard_returns_to_its_home_only_after_its_primary_has_unpinned_it() {
    let hellos = [1, 2, 3].map(|id| NodeHello {
        node_id: NodeId(id),
        incarnation: Incarnation(0),
        address: format!("node{id}:1"),
        machine: id.to_string(),
        rack: None,
        table_version: 0,
    });
    let mut table = build_genesis_table(&hellos).unwrap();
    let entry = &mut table.assignments[0];
    (entry.primary, entry.backup, entry.is_standby_ready) = (entry.backup, entry.primary, true);
    start_epoch(entry, true);
    let (primary, home, position) = (entry.primary, entry.home, entry.floor);

    table = plan_with_reports(&table, &[ShardReport::Pinned, ShardReport::Complete { position }]);
    table = plan_with_reports(&table, &[]);
    assert!(table.assignments[0].is_active());
    assert_eq!(table.assignments[0].primary, primary);
    assert_eq!(table.get_shard_health(&table.assignments[0]), ShardHealth::Repairing);

    table = plan_with_reports(&table, &[ShardReport::Unpinned]);
    assert_eq!(table.assignments[0].primary, Some(home));
}
