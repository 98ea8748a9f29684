//! The state of the recovery model.

use seqmail_core::format::handshake::NodeHello;
use seqmail_core::id::{Epoch, Incarnation, NodeId, Position, ShardId};
use seqmail_core::placement::{Assignment, Table};

use super::tables::SharedTable;

/// The shard whose record sends a message.
pub const SENDER: usize = 0;
/// The shard whose record handles that message.
pub const RECIPIENT: usize = 1;

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    pub table: SharedTable,
    pub nodes: Vec<Node>,
    /// Whether each shard has appended its record. Each does so once.
    pub is_appended: [bool; 2],
    pub is_seen_by_client: [bool; 2],
    /// The first frame with the sender's message. It may arrive at any time.
    pub frame: Option<Frame>,
    pub disk_fault: DiskFault,
    pub has_lost_power: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Node {
    /// A wipe changes it.
    pub id: u8,
    pub incarnation: u8,
    pub memory: Data,
    pub disk: Data,
    pub replicas: [Replica; 2],
    /// The node's table, while it learns of no later one.
    pub stale_table: Option<SharedTable>,
    /// The floors that the controller has from this node for the current query.
    pub floor_report: Option<[CompactPosition; 2]>,
    pub has_crashed: bool,
    pub was_delayed: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Data {
    pub copies: [ShardCopy; 2],
    /// The highest known commit of each shard and epoch. Sorted.
    pub floors: Vec<(u8, CompactPosition)>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct ShardCopy {
    pub position: CompactPosition,
    /// Whether the copy contains the shard's one nonempty record.
    pub has_record: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Replica {
    pub may_be_old: bool,
    /// Kept only while `may_be_old`.
    pub first_epoch: Option<u8>,
    pub primary: Option<Primary>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Primary {
    pub primary_epoch: u8,
    pub epoch_start: CompactPosition,
    /// What the backup has synced in this epoch.
    pub acknowledged: Option<ShardCopy>,
    pub committed: ShardCopy,
    pub witnessed: CompactPosition,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Frame {
    pub sender: u8,
    pub join_version: u64,
    pub floor: CompactPosition,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub enum DiskFault {
    None,
    Copied(Data),
    Restored,
    Wiped,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct CompactPosition {
    pub epoch: u8,
    pub index: u8,
}

impl State {
    /// Returns the table on which the node acts.
    pub fn get_table(&self, node: usize) -> &SharedTable {
        self.nodes[node].stale_table.as_ref().unwrap_or(&self.table)
    }

    pub fn find_node(&self, node_id: NodeId) -> Option<usize> {
        self.nodes.iter().position(|node| node.get_id() == node_id)
    }

    /// Returns the shard's assignment in the node's table, if that table admits the node.
    pub fn get_assignment(&self, node: usize, shard: usize) -> Option<&Assignment> {
        let table = self.get_table(node);
        self.nodes[node].is_admitted(table).then(|| &table.assignments[shard])
    }

    pub fn get_join_version(&self, node: usize) -> u64 {
        self.get_table(node).members[&self.nodes[node].get_id()].join_version
    }
}

impl Node {
    pub fn get_id(&self) -> NodeId {
        NodeId(self.id.into())
    }

    pub fn is_admitted(&self, table: &Table) -> bool {
        let member = table.members.get(&self.get_id());
        member.is_some_and(|member| {
            member.is_up && member.incarnation.0 == u64::from(self.incarnation)
        })
    }

    pub fn sync_disk(&mut self) {
        self.disk.clone_from(&self.memory);
    }

    pub fn restart(&mut self) {
        self.incarnation += 1;
        self.memory.clone_from(&self.disk);
        self.stale_table = None;
        self.replicas = self.disk.copies.map(|copy| Replica {
            may_be_old: copy.position != CompactPosition::default(),
            ..Replica::default()
        });
    }
}

impl Data {
    pub fn get_floor(&self, shard: usize) -> CompactPosition {
        let floors = self.floors.iter().filter(|entry| usize::from(entry.0) == shard);
        floors.map(|entry| entry.1).max().unwrap_or_default()
    }

    pub fn iter_floors(&self) -> impl Iterator<Item = (ShardId, Position)> {
        self.floors.iter().map(|&(shard, floor)| (ShardId(shard.into()), floor.into()))
    }
}

impl CompactPosition {
    pub fn get_next(self, epoch: Epoch) -> Self {
        Self { epoch: epoch.0 as u8, index: self.index + 1 }
    }
}

impl From<Position> for CompactPosition {
    fn from(position: Position) -> Self {
        Self { epoch: position.epoch.0 as u8, index: position.index as u8 }
    }
}

impl From<CompactPosition> for Position {
    fn from(position: CompactPosition) -> Self {
        Self { epoch: Epoch(position.epoch.into()), index: position.index.into() }
    }
}

/// Each node has a machine of its own, which `index` names.
pub fn build_hello(index: usize, id: u8, incarnation: u8) -> NodeHello {
    NodeHello {
        node_id: NodeId(id.into()),
        incarnation: Incarnation(incarnation.into()),
        address: index.to_string(),
        machine: index.to_string(),
        rack: None,
        table_version: 0,
    }
}
