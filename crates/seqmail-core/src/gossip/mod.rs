//! A node's copy of the table, and how newer versions reach it.
//!
//! Deltas are pushed down a tree. Every frame names its sender's version, so a node that the tree
//! misses pulls what it lacks. No change waits for any node.
//!
//! A higher version alone does not make a table right. A node [compares](Table::compare_with) each one
//! that has a new fork with its own commits, and never gives one up by itself.

mod conflicts;

use std::collections::VecDeque;
use std::collections::vec_deque::Iter;
use std::time::Duration;

use self::conflicts::Conflicts;
use crate::config::NodeConfig;
use crate::format::peer::{PeerMessage, TableMessage};
use crate::id::NodeId;
use crate::link::Links;
use crate::placement::{
    Comparison, ConflictRecord, DiskPositions, Table, TableDelta, get_generation,
};
use crate::storage::Storage;
use crate::time::Instant;

/// Within these, the tree has two levels below its root.
const MIN_TREE_FAN_OUT: usize = 8;
const MAX_TREE_FAN_OUT: usize = 16;
/// A node that is further behind gets the whole table.
const MAX_RETAINED_DELTAS: usize = 256;
/// A quiet peer may have long had the deltas that it is not known to have, so few are pushed.
const MAX_SPECULATIVE_ENTRY_COUNT: usize = 256;
/// The timeout of a pull grows with the table, because each repeat can cost another copy of it.
const MIN_PULL_TIMEOUT: Duration = Duration::from_millis(200);
const PULL_TIMEOUT_PER_SEED: Duration = Duration::from_micros(500);
/// Every reporting node hears of a version from the controller before the tree brings it. In a large
/// cluster it waits for the tree, or five nodes would send the change to all.
const MAX_UNDELAYED_MEMBER_COUNT: usize = 32;
const TREE_DELAY_PER_MEMBER: Duration = Duration::from_millis(2);

/// Called only for a table with a new fork.
pub(crate) type PositionReader<'a> = &'a dyn Fn() -> DiskPositions;

#[derive(Default)]
pub(crate) struct TableCopy {
    pub table: Option<Table>,
    /// The deltas that led to `table`, oldest first.
    deltas: VecDeque<TableDelta>,
    /// The version asked for, and when to ask another peer.
    pull: Option<(u64, Instant)>,
    /// That peer had confirmed nothing recent. After a cut, each direction of a link resumes at its own time.
    may_pull_be_stalled: bool,
    /// When a controller member first showed a version after this one.
    behind_since: Option<Instant>,
    pub conflicts: Conflicts,
    /// The table or a conflict has changed since the node last acted on them.
    pub is_changed: bool,
}

impl TableCopy {
    pub fn new(table: Option<Table>, record: Option<ConflictRecord>) -> Self {
        let conflicts = Conflicts::new(table.as_ref().map_or(0, Table::get_generation), record);
        Self { is_changed: table.is_some(), table, conflicts, ..Self::default() }
    }

    pub fn get_version(&self) -> u64 {
        self.table.as_ref().map_or(0, |table| table.version)
    }

    pub fn get_generation(&self) -> u64 {
        get_generation(self.get_version())
    }

    /// Whether the node must refuse sends and run no turn.
    pub fn has_conflict(&self) -> bool {
        self.table.as_ref().is_some_and(|table| self.conflicts.has_conflict(table))
    }

    pub fn has_unrecorded_conflict(&self) -> bool {
        self.table.as_ref().is_some_and(|table| self.conflicts.has_unrecorded_conflict(table))
    }

    /// Adopts `table` if the node has none.
    pub fn install_first_table(&mut self, table: Table, storage: &mut Storage) {
        if self.table.is_none() && table.validate().is_ok() {
            self.replace_table(table, storage);
        }
    }

    /// Adopts `table` if it is a newer one of the same creation, and has the node's commits.
    pub fn install_table(
        &mut self,
        table: Table,
        read_positions: PositionReader<'_>,
        storage: &mut Storage,
    ) {
        let Some(current) = &self.table else { return self.install_first_table(table, storage) };
        let get_identity = |table: &Table| (table.creation_id, table.assignments.len());
        if table.version > current.version
            && table.validate().is_ok()
            && get_identity(current) == get_identity(&table)
            && self.check_history(&table, read_positions, storage)
        {
            self.replace_table(table, storage);
        }
    }

    /// Applies `delta` if it follows the current version, and keeps the node's commits.
    pub fn install_delta(
        &mut self,
        delta: TableDelta,
        read_positions: PositionReader<'_>,
        storage: &mut Storage,
    ) {
        let Some(current) = &self.table else { return };
        let fork_version = delta.recovery.as_ref().map(|recovery| recovery.fork_version);
        if fork_version.is_some_and(|version| version != current.recovery.fork_version) {
            let mut next = current.clone();
            if !next.apply_delta(&delta) || !self.check_history(&next, read_positions, storage) {
                return;
            }
        }
        let previous_generation = self.get_generation();
        if self.table.as_mut().is_some_and(|table| table.apply_delta(&delta)) {
            storage.append_table_delta(&delta);
            if self.deltas.len() == MAX_RETAINED_DELTAS {
                self.deltas.pop_front();
            }
            // A node with a forgotten table must get the whole of this one.
            if delta.is_new_generation {
                self.deltas.clear();
            } else {
                self.deltas.push_back(delta);
            }
            self.record_change(previous_generation);
        }
    }

    /// Asks `peer` for its newer table, unless another request is outstanding on an equally good link.
    pub fn pull_from(
        &mut self,
        now: Instant,
        peer: NodeId,
        peer_version: u64,
        config: &NodeConfig,
        links: &mut Links,
    ) {
        let known_version = self.get_version();
        if peer_version <= known_version || self.conflicts.is_rejected(peer_version) {
            return;
        }
        let last_alive_at = links.get_link(peer).and_then(|link| link.last_alive_at);
        let may_be_stalled =
            last_alive_at.is_none_or(|time| now - time > links.get_failure_timeout());
        let is_waiting =
            self.pull.is_some_and(|(version, timeout)| version > known_version && now < timeout);
        if is_waiting && (may_be_stalled || !self.may_pull_be_stalled) {
            return;
        }
        // A controller member takes no Raft message of a later generation, so it cannot wait.
        let is_new_generation = get_generation(peer_version) > self.get_generation();
        if let Some(table) = self.table.as_ref().filter(|table| table.controllers.contains(&peer))
            && !(is_new_generation && table.controllers.contains(&config.node_id))
        {
            let excess_count = table.members.len().saturating_sub(MAX_UNDELAYED_MEMBER_COUNT);
            if now - *self.behind_since.get_or_insert(now)
                < TREE_DELAY_PER_MEMBER * excess_count as u32
            {
                return;
            }
        }
        let timeout = PULL_TIMEOUT_PER_SEED * config.seed_addresses.len() as u32;
        self.pull = Some((peer_version, now + timeout.max(MIN_PULL_TIMEOUT)));
        self.may_pull_be_stalled = may_be_stalled;
        links.sender.send(peer, PeerMessage::Table(TableMessage::Request { known_version }));
    }

    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: TableMessage,
        read_positions: PositionReader<'_>,
        links: &mut Links,
        storage: &mut Storage,
    ) {
        match message {
            TableMessage::Delta(delta) => self.install_delta(*delta, read_positions, storage),
            TableMessage::Full(table) => self.install_table(*table, read_positions, storage),
            TableMessage::Rejected { version } => {
                if get_generation(version) > self.get_generation()
                    && !self.conflicts.is_rejected(version)
                {
                    self.conflicts.reject_version(version);
                }
            }
            TableMessage::Request { known_version } => {
                if !self.send_deltas(peer, known_version, usize::MAX, links)
                    && let Some(table) = &self.table
                {
                    let message = TableMessage::Full(Box::new(table.clone()));
                    links.sender.send(peer, PeerMessage::Table(message));
                }
            }
        }
    }

    /// Pushes the changes that `peer` is not known to have.
    pub fn push_to(&self, peer: NodeId, links: &mut Links) {
        let version = self.get_version();
        let known_version = links.get_link(peer).map_or(0, |link| link.table_version);
        // If the last delta is not enough, the frame's header makes the peer pull.
        if !self.send_deltas(peer, known_version, MAX_SPECULATIVE_ENTRY_COUNT, links)
            && !self.send_deltas(peer, version - 1, usize::MAX, links)
        {
            links
                .sender
                .send(peer, PeerMessage::Table(TableMessage::Request { known_version: version }));
        }
        links.get_link_mut(peer).table_version = known_version.max(version);
    }

    /// Pushes the table to the node's children in the tree.
    pub fn push_to_children(&self, node_id: NodeId, links: &mut Links) {
        let (tree, fan_out) = self.build_tree();
        let Some(index) = tree.iter().position(|member_id| *member_id == node_id) else { return };
        tree.iter().skip(index * fan_out + 1).take(fan_out).for_each(|it| self.push_to(*it, links));
    }

    /// Pushes a new table to the root of the tree, and if it `is_urgent` also to the root's children.
    pub fn push_to_root(&self, node_id: NodeId, is_urgent: bool, links: &mut Links) {
        let (tree, fan_out) = self.build_tree();
        let peers = tree.into_iter().take(1 + fan_out * usize::from(is_urgent));
        for (index, peer) in peers.enumerate().filter(|(_, peer)| *peer != node_id) {
            // The root has sent the earlier deltas to its children.
            if index > 0 {
                let link = links.get_link_mut(peer);
                link.table_version = link.table_version.max(self.get_version() - 1);
            }
            self.push_to(peer, links);
        }
    }

    /// Returns the members that are up, level by level, and the number of children of each.
    fn build_tree(&self) -> (Vec<NodeId>, usize) {
        let Some(table) = &self.table else { return Default::default() };
        let mut members: Vec<_> = table.members.iter().filter(|(_, member)| member.is_up).collect();
        // A move waits until every sender has its table, so slow and busy nodes are leaves.
        members
            .sort_by_key(|(id, member)| (member.relief.is_some(), table.controllers.contains(id)));
        let fan_out = members.len().isqrt().clamp(MIN_TREE_FAN_OUT, MAX_TREE_FAN_OUT);
        (members.into_iter().map(|(member_id, _)| *member_id).collect(), fan_out)
    }

    /// Like `get_deltas`, up to the size of the table: a client passes no deltas on.
    pub fn get_client_deltas(&self, known_version: u64) -> Option<Iter<'_, TableDelta>> {
        let shard_count = self.table.as_ref().map_or(0, |table| table.assignments.len());
        self.get_deltas(known_version).filter(|deltas| count_entries(deltas.clone()) <= shard_count)
    }

    /// Returns the deltas from `known_version` onward, unless they are no longer retained or would
    /// be over twice the size of the table.
    fn get_deltas(&self, known_version: u64) -> Option<Iter<'_, TableDelta>> {
        let missing_count = self.get_version().saturating_sub(known_version);
        let start = (self.deltas.len() as u64).checked_sub(missing_count)?;
        let deltas = self.deltas.range(start as usize..);
        let shard_count = self.table.as_ref().map_or(0, |table| table.assignments.len());
        (count_entries(deltas.clone()) <= 2 * shard_count).then_some(deltas)
    }

    /// Returns whether the node may adopt `next`, and otherwise records why not.
    fn check_history(
        &mut self,
        next: &Table,
        read_positions: PositionReader<'_>,
        storage: &mut Storage,
    ) -> bool {
        let Some(current) = &self.table else { return true };
        if next.recovery.fork_version == current.recovery.fork_version {
            return true;
        } else if self.conflicts.is_rejected(next.version) {
            return false;
        }
        match current.compare_with(next, &read_positions()) {
            Comparison::Adopt => return true,
            Comparison::Supersede => {}
            Comparison::Conflict(records) => {
                self.is_changed |=
                    self.conflicts.add_conflict(next.get_generation(), records, storage)
            }
        }
        self.conflicts.reject_version(next.version);
        false
    }

    fn replace_table(&mut self, table: Table, storage: &mut Storage) {
        let previous_generation = self.get_generation();
        storage.append_table(&table);
        self.table = Some(table);
        self.deltas.clear();
        self.record_change(previous_generation);
    }

    fn record_change(&mut self, previous_generation: u64) {
        (self.is_changed, self.behind_since) = (true, None);
        if self.get_generation() != previous_generation {
            self.conflicts = Conflicts::new(self.get_generation(), None);
        }
    }

    /// Returns false if the deltas from `known_version` onward are not available, or change more
    /// than `max_entry_count` assignments.
    fn send_deltas(
        &self,
        peer: NodeId,
        known_version: u64,
        max_entry_count: usize,
        links: &mut Links,
    ) -> bool {
        let deltas = self.get_deltas(known_version);
        let Some(deltas) = deltas.filter(|deltas| count_entries(deltas.clone()) <= max_entry_count)
        else {
            return false;
        };
        for delta in deltas {
            links
                .sender
                .send(peer, PeerMessage::Table(TableMessage::Delta(Box::new(delta.clone()))));
        }
        true
    }
}

fn count_entries(deltas: Iter<'_, TableDelta>) -> usize {
    deltas.map(|delta| delta.assignments.len() + delta.witnesses.len()).sum()
}
