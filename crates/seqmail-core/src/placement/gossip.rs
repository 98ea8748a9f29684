//! A node's copy of the table, and how newer versions reach it.
//!
//! Deltas are pushed down a tree. Every frame names its sender's version, so a node that the tree
//! misses pulls what it lacks. No change waits for any node.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Table, TableDelta};
use crate::format::peer::{PeerMessage, TableMessage};
use crate::id::NodeId;
use crate::link::Links;
use crate::storage::Storage;
use crate::time::Instant;

const TREE_FAN_OUT: usize = 8;
/// A node that is further behind gets the whole table.
const MAX_RETAINED_DELTAS: usize = 256;
const PULL_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct TableCopy {
    pub table: Option<Table>,
    /// The deltas that led to `table`, oldest first.
    deltas: VecDeque<TableDelta>,
    /// The version asked for, and when to ask another peer.
    pull: Option<(u64, Instant)>,
    /// The table has changed since the node last acted on it.
    pub is_changed: bool,
}

impl TableCopy {
    pub fn new(table: Option<Table>) -> Self {
        Self { is_changed: table.is_some(), table, ..Self::default() }
    }

    pub fn get_version(&self) -> u64 {
        self.table.as_ref().map_or(0, |table| table.version)
    }

    /// Adopts `table` if it is newer.
    pub fn install_table(&mut self, table: Table, storage: &mut Storage) {
        let shard_count = table.assignments.len();
        if table.version > self.get_version()
            && table.validate().is_ok()
            && self.table.as_ref().is_none_or(|current| current.assignments.len() == shard_count)
        {
            storage.append_table(&table);
            self.table = Some(table);
            self.deltas.clear();
            self.is_changed = true;
        }
    }

    /// Applies `delta` if it follows the current version.
    pub fn install_delta(&mut self, delta: TableDelta, storage: &mut Storage) {
        if self.table.as_mut().is_some_and(|table| table.apply_delta(&delta)) {
            storage.append_table_delta(&delta);
            if self.deltas.len() == MAX_RETAINED_DELTAS {
                self.deltas.pop_front();
            }
            self.deltas.push_back(delta);
            self.is_changed = true;
        }
    }

    /// Asks `peer` for its newer table, unless another request is outstanding.
    pub fn pull_from(&mut self, now: Instant, peer: NodeId, peer_version: u64, links: &mut Links) {
        let known_version = self.get_version();
        let is_waiting =
            self.pull.is_some_and(|(version, timeout)| version > known_version && now < timeout);
        if peer_version > known_version && !is_waiting {
            self.pull = Some((peer_version, now + PULL_TIMEOUT));
            links.send(peer, PeerMessage::Table(TableMessage::Request { known_version }), vec![]);
        }
    }

    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: TableMessage,
        links: &mut Links,
        storage: &mut Storage,
    ) {
        match message {
            TableMessage::Delta(delta) => self.install_delta(*delta, storage),
            TableMessage::Full(table) => self.install_table(*table, storage),
            TableMessage::Request { known_version } => {
                if !self.send_deltas(peer, known_version, links)
                    && let Some(table) = &self.table
                {
                    let message = TableMessage::Full(Box::new(table.clone()));
                    links.send(peer, PeerMessage::Table(message), vec![]);
                }
            }
        }
    }

    /// Pushes the changes that `peer` is not known to have.
    pub fn push_to(&self, peer: NodeId, links: &mut Links) {
        let version = self.get_version();
        let known_version = links.get_link(peer).map_or(0, |link| link.table_version);
        // If the last delta is not enough, the frame's header makes the peer pull.
        if !self.send_deltas(peer, known_version, links)
            && !self.send_deltas(peer, version - 1, links)
        {
            links.send(
                peer,
                PeerMessage::Table(TableMessage::Request { known_version: version }),
                vec![],
            );
        }
        links.get_link_mut(peer).table_version = known_version.max(version);
    }

    /// Pushes the table to the node's children in the tree, and from `is_source` also to the root.
    pub fn push_to_children(&self, node_id: NodeId, is_source: bool, links: &mut Links) {
        let Some(table) = &self.table else { return };
        let members = table.members.iter().filter(|(_, member)| member.is_up);
        let tree: Vec<_> = members.map(|(member_id, _)| *member_id).collect();
        let first_child =
            tree.binary_search(&node_id).map_or(tree.len(), |index| index * TREE_FAN_OUT + 1);
        let children = tree.iter().skip(first_child).take(TREE_FAN_OUT);
        for &peer in children.chain(tree.first().filter(|root| is_source && **root != node_id)) {
            self.push_to(peer, links);
        }
    }

    /// Returns false if the deltas from `known_version` onward are no longer retained.
    fn send_deltas(&self, peer: NodeId, known_version: u64, links: &mut Links) -> bool {
        let missing_count = self.get_version().saturating_sub(known_version);
        let Some(start) = (self.deltas.len() as u64).checked_sub(missing_count) else {
            return false;
        };
        for delta in self.deltas.range(start as usize..) {
            links.send(
                peer,
                PeerMessage::Table(TableMessage::Delta(Box::new(delta.clone()))),
                vec![],
            );
        }
        true
    }
}
