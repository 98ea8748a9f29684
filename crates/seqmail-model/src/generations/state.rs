//! The machines' disks, and the commits that each one's history includes.

use std::collections::BTreeSet;

use seqmail_core::format::handshake::NodeHello;
use seqmail_core::id::{Incarnation, NodeId};
use seqmail_core::placement::{Member, Table};

use crate::recovery::tables::SharedTable;

/// The ids of one machine's disks differ by multiples of this.
const NODE_ID_STRIDE: u64 = 10;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// `None` is a destroyed machine.
    pub machines: Vec<Option<Machine>>,
    pub disk_copy: Option<Disk>,
    pub restored_index: Option<usize>,
    /// The union of every history's `commits` so far.
    pub commits: u8,
    pub change_count: u8,
    pub loss_count: u8,
    pub wrong_declaration_count: u8,
    pub has_many_forks: bool,
    /// Each (member, machine) that the member's surveys skip. Only a defect adds one.
    pub excused_addresses: BTreeSet<(usize, usize)>,
    pub has_lost_commit: bool,
    pub has_regressed: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Machine {
    pub disk: Disk,
    pub is_recovering: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Disk {
    pub node_id: NodeId,
    pub history: Option<History>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct History {
    pub table: SharedTable,
    /// A bit for each change after which the shard committed. Only the properties read it.
    pub commits: u8,
}

impl State {
    pub fn iter_machines(&self) -> impl Iterator<Item = (usize, &Machine)> {
        self.machines.iter().enumerate().filter_map(|(index, it)| Some((index, it.as_ref()?)))
    }

    pub fn iter_histories(&self) -> impl Iterator<Item = &History> {
        self.iter_machines().filter_map(|(_, machine)| machine.disk.history.as_ref())
    }

    pub fn get_history(&self, index: usize) -> Option<&History> {
        self.machines[index].as_ref()?.disk.history.as_ref()
    }

    pub fn install_history(&mut self, index: usize, history: &History) {
        let machine = self.machines[index].as_mut().expect("a destroyed machine gets no table");
        let previous = machine.disk.history.replace(history.clone());
        self.has_regressed |= previous.is_some_and(|it| it.commits & !history.commits != 0);
    }

    /// Whether every voter of a history with all commits runs on that history.
    pub fn is_repaired(&self) -> bool {
        self.iter_histories().filter(|history| history.commits == self.commits).any(|history| {
            history.table.controllers.iter().all(|&node_id| {
                let disk = Disk { node_id, history: Some(history.clone()) };
                self.machines[get_machine_index(node_id)]
                    == Some(Machine { disk, is_recovering: false })
            })
        })
    }
}

impl Disk {
    pub fn create_empty(machine_index: usize, loss_count: u8) -> Self {
        let node_id = NodeId(machine_index as u64 + 1 + NODE_ID_STRIDE * u64::from(loss_count));
        Self { node_id, history: None }
    }
}

impl History {
    pub fn new(table: Table, commits: u8) -> Self {
        Self { table: SharedTable::new(table), commits }
    }
}

pub fn get_machine_index(node_id: NodeId) -> usize {
    (node_id.0 % NODE_ID_STRIDE) as usize - 1
}

/// A machine's index is its name and its address.
pub fn build_hello(node_id: NodeId) -> NodeHello {
    let Member { address, machine, rack, incarnation, .. } = build_member(node_id);
    NodeHello { node_id, incarnation, address, machine, rack, table_version: 0 }
}

pub fn build_member(node_id: NodeId) -> Member {
    let name = get_machine_index(node_id).to_string();
    Member {
        address: name.clone(),
        machine: name,
        rack: None,
        incarnation: Incarnation(0),
        is_up: true,
        is_draining: false,
        is_lost: false,
        join_version: 1,
        drain_sequence: 0,
        relief: None,
    }
}
