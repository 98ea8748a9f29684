//! Checks every placement table that any node holds.

use std::collections::{BTreeMap, BTreeSet};

use seqmail_core::id::NodeId;
use seqmail_core::placement::{Assignment, Table};

use super::{Violation, ensure};

#[derive(Default)]
pub(crate) struct TableChecker {
    tables: BTreeMap<u64, Table>,
    /// Outlives membership, because a table can name a replica that is no longer a member.
    machines: BTreeMap<NodeId, String>,
    /// An operator has declared the newest table lost, so a generation may start from an earlier one.
    pub may_branch: bool,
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
        for (node_id, divergence) in &table.recovery.diverged_nodes {
            let is_admitted = divergence.generation.is_some() && table.is_up(*node_id);
            ensure!(
                !is_admitted,
                Placement,
                "version {version} admits a node although {divergence}"
            );
        }
        let machines: BTreeSet<_> =
            table.controllers.iter().map(|id| self.machines.get(id)).collect();
        ensure!(
            machines.len() == table.controllers.len(),
            Placement,
            "controllers {} share a machine",
            describe_nodes(&table.controllers)
        );
        let older = self.tables.range(..version).next_back().map(|(_, older)| older);
        trace_changes(older, table);
        let newer = self.tables.range(version..).next().map(|(_, newer)| newer);
        for (older, newer) in older.zip(Some(table)).into_iter().chain(Some(table).zip(newer)) {
            if self.may_branch && older.get_generation() != newer.get_generation() {
                check_succession(older, newer).or_else(|_| check_branch(older, newer))?;
            } else {
                check_succession(older, newer)?;
            }
        }
        self.tables.insert(version, table.clone());
        Ok(())
    }

    /// Checks a table that no longer changes. While a replica moves between two nodes of one
    /// machine, the standby shares that machine.
    pub fn check_standbys(&self, table: &Table) -> Result<(), Violation> {
        for (shard, entry) in table.iter_assignments() {
            let is_valid =
                entry.iter_synchronous_replicas().all(|id| self.is_apart(Some(id), entry.standby));
            ensure!(is_valid, Placement, "shard {shard} stays {}", describe_assignment(entry));
        }
        Ok(())
    }

    fn is_apart(&self, left: Option<NodeId>, right: Option<NodeId>) -> bool {
        left.zip(right)
            .is_none_or(|(left, right)| self.machines.get(&left) != self.machines.get(&right))
    }

    fn are_all_apart(&self, node_ids: impl IntoIterator<Item = NodeId>) -> bool {
        let mut machines = BTreeSet::new();
        node_ids.into_iter().all(|node_id| machines.insert(self.machines.get(&node_id)))
    }

    fn check_assignments(&self, table: &Table) -> Result<(), Violation> {
        for (shard, entry) in table.iter_assignments() {
            let is_valid = entry.get_copy_count() == table.copy_count
                && self.are_all_apart(entry.complete)
                && self.are_all_apart(entry.iter_synchronous_replicas())
                && (entry.witnesses.iter_current())
                    .all(|witness| self.are_all_apart(entry.complete.into_iter().chain([witness])))
                // A bad link or a new generation may raise the epoch, but not the primary's.
                && (!entry.has_incoming_primary()
                    || (entry.is_portable() && entry.primary_epoch.0 == entry.complete_epoch.0 + 1))
                && entry.primary_epoch.max(entry.complete_epoch) <= entry.epoch
                // A pair is recorded on the evidence of a record of its own epoch.
                && entry.floor.epoch >= entry.complete_epoch;
            ensure!(
                is_valid,
                Placement,
                "version {}, shard {shard}: {}",
                table.version,
                describe_assignment(entry)
            );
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
        let get_process = |table: &Table, id| Some((id?, table.members.get(&id?)?.incarnation));
        let has_same_primary = new.primary.is_none()
            || get_process(older, old.primary) == get_process(newer, new.primary);
        let has_same_backup = new.backup.is_none() || old.iter_backups().eq(new.iter_backups());
        let is_valid = old.epoch <= new.epoch
            && old.primary_epoch <= new.primary_epoch
            && old.complete_epoch <= new.complete_epoch
            && old.floor <= new.floor
            && (has_same_primary || old.epoch < new.primary_epoch)
            && (has_same_backup || old.epoch < new.epoch);
        ensure!(
            is_valid,
            Placement,
            "versions {versions:?}, shard {shard}: {}, then {}",
            describe_assignment(old),
            describe_assignment(new)
        );
    }
    Ok(())
}

/// A generation that does not continue from `older` shares no new epoch with it, and has a fork that
/// leaves out each of its later commits.
fn check_branch(older: &Table, newer: &Table) -> Result<(), Violation> {
    for ((shard, old), new) in older.iter_assignments().zip(&newer.assignments) {
        let is_valid = old.epoch < new.epoch
            && (old.floor.epoch <= new.floor.epoch || new.find_excluding_fork(old.floor).is_some());
        ensure!(
            is_valid,
            Placement,
            "version {} hides its branch from version {} in shard {shard}: {}, then {}",
            newer.version,
            older.version,
            describe_assignment(old),
            describe_assignment(new)
        );
    }
    Ok(())
}

/// Names a disk by its node's index and its id's first byte.
pub(crate) fn describe_node(node_id: NodeId) -> String {
    let bytes = node_id.0.to_le_bytes();
    format!("n{}.{:02x}", bytes[0], bytes[7])
}

pub(crate) fn describe_nodes(node_ids: &[NodeId]) -> String {
    node_ids.iter().copied().map(describe_node).collect::<Vec<_>>().join(",")
}

pub(crate) fn describe_assignment(entry: &Assignment) -> String {
    let [primary, backup, standby] = [entry.primary, entry.backup, entry.standby]
        .map(|id| id.map_or("none".into(), describe_node));
    let backup =
        backup + &entry.second_backup.map_or(String::new(), |id| format!(",{}", describe_node(id)));
    let witnesses = describe_nodes(&Vec::from_iter(entry.witnesses.iter_all()));
    let Assignment { epoch, primary_epoch, complete_epoch, floor, .. } = entry;
    format!(
        "{:?} in epoch {}, primary {primary} since {}, backup {backup}, standby {standby}, \
         witnesses {witnesses}, complete {} since {}, floor {}.{}{}{}",
        entry.get_health(),
        epoch.0,
        primary_epoch.0,
        describe_nodes(&entry.complete),
        complete_epoch.0,
        floor.epoch.0,
        floor.index,
        if entry.unconfirmed_position.is_some() { ", unconfirmed" } else { "" },
        if entry.confirmed_position.is_some() { ", confirmed" } else { "" },
    )
}

fn trace_changes(older: Option<&Table>, table: &Table) {
    if !tracing::enabled!(tracing::Level::INFO) {
        return;
    }
    let version = table.version;
    if older.is_none_or(|older| older.controllers != table.controllers) {
        tracing::info!("table {version}: controllers {}", describe_nodes(&table.controllers));
    }
    for (node_id, member) in &table.members {
        if older.is_none_or(|older| older.members.get(node_id) != Some(member)) {
            tracing::info!("table {version}: member {}: {member:?}", describe_node(*node_id));
        }
    }
    for (shard, entry) in table.iter_assignments() {
        if older.is_none_or(|older| older.get_assignment(shard) != Some(entry)) {
            tracing::info!("table {version}: shard {shard}: {}", describe_assignment(entry));
        }
    }
}
