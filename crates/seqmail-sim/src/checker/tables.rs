//! Checks every placement table that any node holds.

use std::collections::BTreeMap;

use seqmail_core::id::NodeId;
use seqmail_core::placement::Table;

use super::{Violation, ensure};

#[derive(Default)]
pub(crate) struct TableChecker {
    tables: BTreeMap<u64, Table>,
    /// Outlives membership, because a table can name a replica that is no longer a member.
    machines: BTreeMap<NodeId, String>,
}

impl TableChecker {
    /// Returns the newest table that any node has held.
    pub fn get_newest(&self) -> Option<&Table> {
        self.tables.values().next_back()
    }

    pub fn check_table(&mut self, table: &Table) -> Result<(), Violation> {
        let version = table.version;
        if let Some(known) = self.tables.get(&version) {
            ensure!(known == table, Placement, "two different tables have version {version}");
            return Ok(());
        }
        self.machines.extend(table.members.iter().map(|(id, entry)| (*id, entry.machine.clone())));
        self.check_assignments(table)?;
        let older = self.tables.range(..version).next_back().map(|(_, older)| older);
        trace_changes(older, table);
        older.map_or(Ok(()), |older| check_succession(older, table))?;
        let newer = self.tables.range(version..).next();
        newer.map_or(Ok(()), |(_, newer)| check_succession(table, newer))?;
        self.tables.insert(version, table.clone());
        Ok(())
    }

    fn check_assignments(&self, table: &Table) -> Result<(), Violation> {
        let is_apart = |left: Option<NodeId>, right: Option<NodeId>| {
            left.zip(right).is_none_or(|(a, b)| self.machines.get(&a) != self.machines.get(&b))
        };
        for (shard, entry) in table.iter_assignments() {
            let [first, second] = entry.complete.map(Some);
            let is_valid = is_apart(first, second)
                && is_apart(entry.primary, entry.backup)
                && is_apart(entry.primary, entry.standby)
                && is_apart(entry.backup, entry.standby)
                && entry.primary.is_none_or(|primary| entry.complete.contains(&primary))
                && entry.primary_epoch.max(entry.complete_epoch) <= entry.epoch;
            ensure!(is_valid, Placement, "version {}, shard {shard}: {entry:?}", table.version);
        }
        Ok(())
    }
}

fn check_succession(older: &Table, newer: &Table) -> Result<(), Violation> {
    let versions = (older.version, newer.version);
    let keeps_graphs = (older.shard_map.graphs.iter())
        .all(|(group, graph)| newer.shard_map.graphs.get(group) == Some(graph));
    ensure!(
        keeps_graphs && older.shard_map.shard_count == newer.shard_map.shard_count,
        Placement,
        "actors change shards between versions {versions:?}"
    );
    for ((shard, old), new) in older.iter_assignments().zip(&newer.assignments) {
        let has_same_primary = new.primary.is_none() || old.primary == new.primary;
        let has_same_backup = new.backup.is_none() || old.backup == new.backup;
        let is_valid = old.epoch <= new.epoch
            && old.primary_epoch <= new.primary_epoch
            && old.complete_epoch <= new.complete_epoch
            && old.floor <= new.floor
            && (has_same_primary || old.epoch < new.primary_epoch)
            && (has_same_backup || old.epoch < new.epoch);
        ensure!(is_valid, Placement, "versions {versions:?}, shard {shard}: {old:?}, then {new:?}");
    }
    Ok(())
}

fn trace_changes(older: Option<&Table>, table: &Table) {
    if !tracing::enabled!(tracing::Level::INFO) {
        return;
    }
    let version = table.version;
    tracing::info!("table {version}: controllers {:x?}", table.controllers);
    for (node_id, member) in &table.members {
        if older.is_none_or(|older| older.members.get(node_id) != Some(member)) {
            tracing::info!("table {version}: member {node_id}: {member:?}");
        }
    }
    for (shard, entry) in table.iter_assignments() {
        if older.is_none_or(|older| older.get_assignment(shard) != Some(entry)) {
            tracing::info!("table {version}: shard {shard}: {entry:x?}");
        }
    }
}
