//! The state of the handover model.

use seqmail_core::format::handshake::NodeHello;
use seqmail_core::id::{Epoch, Incarnation, NodeId, Position};
use seqmail_core::placement::{Assignment, Table};

use crate::recovery::tables::SharedTable;

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    pub table: SharedTable,
    pub nodes: Vec<Node>,
    pub phase: Phase,
    pub is_appended: bool,
    pub is_committed: bool,
}

/// The history of the slow node.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Phase {
    Initial,
    Slow,
    Recovered,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Node {
    pub incarnation: u8,
    pub log: Vec<Record>,
    pub disk: Vec<Record>,
    pub initial_disk: Vec<Record>,
    /// The first epoch in which this run of the node has had its present copy.
    pub first_epoch: Option<u8>,
    pub primary: Option<Primary>,
    /// The node's table, while it learns of no later one.
    pub stale_table: Option<SharedTable>,
    pub was_delayed: bool,
    /// Its disk is destroyed, and it never returns.
    pub is_gone: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Record {
    pub epoch: u8,
    /// Such a record starts each epoch.
    pub is_empty: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Primary {
    pub primary_epoch: u8,
    pub epoch: u8,
    /// How many records each backup has synced. Zero until it has one of this epoch.
    pub acknowledged_lengths: [usize; 2],
}

impl State {
    pub fn new(table: Table, node_count: usize) -> Self {
        let (table, nodes) = (SharedTable::new(table), vec![Node::default(); node_count]);
        Self { table, nodes, phase: Phase::Initial, is_appended: false, is_committed: false }
    }

    /// No rule of this model reads the version, and one version merges equal states.
    pub fn set_table(&mut self, table: Table) {
        self.table = SharedTable::new(Table { version: 1, ..table });
    }

    /// Returns the table on which the node acts.
    pub fn get_table(&self, node: usize) -> &Table {
        self.nodes[node].stale_table.as_ref().unwrap_or(&self.table)
    }

    /// Whether the node's own table admits it.
    pub fn is_admitted(&self, node: usize) -> bool {
        let member = &self.get_table(node).members[&get_node_id(node)];
        member.is_up && member.incarnation.0 == u64::from(self.nodes[node].incarnation)
    }

    /// Returns the assignment in the node's table, if that table admits the node.
    pub fn get_assignment(&self, node: usize) -> Option<&Assignment> {
        self.is_admitted(node).then(|| &self.get_table(node).assignments[0])
    }

    /// Whether the node answers a replica that is in `epoch`.
    pub fn is_in_epoch(&self, node: usize, epoch: Epoch) -> bool {
        self.get_assignment(node).is_some_and(|entry| entry.epoch == epoch)
    }

    pub fn find_serving_primary(&self) -> Option<&Node> {
        let entry = self.table.assignments.first().filter(|entry| entry.is_active())?;
        let node = &self.nodes[get_index(entry.primary?)];
        node.primary.is_some().then_some(node)
    }

    pub fn delay_node(&mut self, node: usize) {
        self.nodes[node].was_delayed = true;
        self.nodes[node].stale_table.get_or_insert_with(|| self.table.clone());
    }
}

impl Node {
    pub fn get_position(&self) -> Position {
        let epoch = Epoch(self.log.last().map_or(0, |record| record.epoch.into()));
        Position { epoch, index: self.log.len() as u64 }
    }

    pub fn restart(&mut self, is_disk_old: bool) {
        if is_disk_old {
            self.disk.clone_from(&self.initial_disk);
        }
        self.log.clone_from(&self.disk);
        self.incarnation += 1;
        (self.first_epoch, self.primary, self.stale_table) = Default::default();
    }
}

pub fn get_node_id(index: usize) -> NodeId {
    NodeId(index as u64 + 1)
}

pub fn get_index(node_id: NodeId) -> usize {
    node_id.0 as usize - 1
}

/// Each node has a machine of its own. Their order makes the nodes 0, 1 and 2 the default replicas.
pub fn build_hello(index: usize, incarnation: u8) -> NodeHello {
    NodeHello {
        node_id: get_node_id(index),
        incarnation: Incarnation(incarnation.into()),
        address: index.to_string(),
        machine: ["a", "c", "d", "b", "e"][index].into(),
        rack: None,
        table_version: 0,
    }
}
