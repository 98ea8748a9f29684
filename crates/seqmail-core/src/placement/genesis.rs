//! The first table of a cluster.

use std::collections::{BTreeMap, BTreeSet};

use crc_fast::CrcAlgorithm;

use super::ring::Ring;
use super::{Assignment, CopyCount, Member, Mobility, ReplicaSet, ShardMap, Table};
use crate::encoding::encode_value;
use crate::id::{CreationId, Epoch, Position, ShardId};
use crate::types::NodeHello;

/// Shards `n * SHARDS_PER_NODE..(n + 1) * SHARDS_PER_NODE` start on one node.
pub const SHARDS_PER_NODE: usize = 8;

const MAX_NODE_COUNT: usize = u16::MAX as usize / SHARDS_PER_NODE;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("a cluster needs nodes on at least 2 machines, and these are on {0}")]
    TooFewMachines(usize),
    #[error(
        "a cluster with 3 copies needs nodes on at least 5 machines, so that its controller \
         survives two lost disks too, and these are on {0}"
    )]
    TooFewMachinesForThreeCopies(usize),
    #[error("a cluster has at most {MAX_NODE_COUNT} nodes, not {0}")]
    TooManyNodes(usize),
    #[error("the node at {0} shares its address or data directory with another node")]
    DuplicateNode(String),
}

/// Builds table version 1 with two copies.
pub fn build_genesis_table(nodes: &[NodeHello]) -> Result<Table, GenesisError> {
    build_genesis_table_with_copies(nodes, CopyCount::Two)
}

/// Builds table version 1. The result does not depend on the order of `nodes`.
pub fn build_genesis_table_with_copies(
    nodes: &[NodeHello],
    copy_count: CopyCount,
) -> Result<Table, GenesisError> {
    if nodes.len() > MAX_NODE_COUNT {
        return Err(GenesisError::TooManyNodes(nodes.len()));
    }
    let machine_count = nodes.iter().map(|node| &node.machine).collect::<BTreeSet<_>>().len();
    GenesisError::check_machine_count(machine_count, copy_count)?;
    let mut members = BTreeMap::new();
    let mut addresses = BTreeSet::new();
    for node in nodes {
        if members.insert(node.node_id, Member::new(node, 1)).is_some()
            || !addresses.insert(&node.address)
        {
            return Err(GenesisError::DuplicateNode(node.address.clone()));
        }
    }
    let shard_count = (nodes.len() * SHARDS_PER_NODE) as u16;
    let shard_map = ShardMap { shard_count, graphs: BTreeMap::new() };
    let (controllers, assignments, run, recovery, creation_id) = Default::default();
    let table = Table {
        version: 1,
        members,
        controllers,
        assignments,
        shard_map,
        run,
        recovery,
        limits: Default::default(),
        creation_id,
        voter_groups: Default::default(),
        copy_count,
        inherited_formats: Default::default(),
    };
    let ring = Ring::new(&table);
    let controllers = ring.choose_controllers(&[], true);
    let assignments =
        (0..shard_count).map(|shard| build_assignment(&ring, ShardId(shard))).collect();
    let mut table = Table { controllers, assignments, ..table };
    table.assign_creation_id();
    Ok(table)
}

impl GenesisError {
    pub fn check_machine_count(machine_count: usize, copy_count: CopyCount) -> Result<(), Self> {
        match copy_count {
            _ if machine_count >= copy_count.get_min_machine_count() => Ok(()),
            CopyCount::Two => Err(Self::TooFewMachines(machine_count)),
            CopyCount::Three => Err(Self::TooFewMachinesForThreeCopies(machine_count)),
        }
    }
}

impl Table {
    /// Derives the id from a first table, which has its founders' random node ids and incarnations.
    /// A `create` that is repeated on the same processes thus builds the same table.
    pub(crate) fn assign_creation_id(&mut self) {
        self.creation_id = CreationId::default();
        let digest = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &encode_value(self));
        self.creation_id =
            CreationId(if planted_bug!(CreationsShareIdentity) { 1 } else { digest.max(1) });
    }
}

fn build_assignment(ring: &Ring, shard: ShardId) -> Assignment {
    let home = ring.get_homes()[shard.to_index() / SHARDS_PER_NODE];
    let [primary, backup, second_backup, standby] =
        ring.choose_replicas(shard, home, None, |_, _| true);
    let complete = ReplicaSet::new(ring.get_copy_count(), [primary, backup, second_backup]);
    Assignment {
        epoch: Epoch(1),
        primary_epoch: Epoch(1),
        primary,
        backup,
        second_backup,
        standby,
        is_standby_ready: false,
        mobility: Mobility::Stepwise,
        complete: complete.expect("the cluster has a machine for each copy"),
        complete_epoch: Epoch(0),
        floor: Position::default(),
        confirmed_position: Some(Position::default()),
        is_halted: false,
        home,
        witnesses: Default::default(),
        substitute: None,
        unconfirmed_position: None,
        forks: Vec::new(),
        has_dropped_forks: false,
    }
}

impl Member {
    pub(crate) fn new(node: &NodeHello, join_version: u64) -> Self {
        Self {
            address: node.address.clone(),
            machine: node.machine.clone(),
            rack: node.rack.clone(),
            incarnation: node.incarnation,
            is_up: true,
            is_draining: false,
            is_lost: false,
            join_version,
            drain_sequence: 0,
            relief: None,
        }
    }
}
