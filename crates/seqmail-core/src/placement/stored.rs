//! The encoding of tables and deltas in the journal and in the Raft log, in every format version.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{
    Assignment, GraphMap, Member, RecoveryState, RunPhase, RunState, ShardMap, Table, TableDelta,
};
use crate::format::{DecodeError, append_value, decode_value};
use crate::id::{Epoch, GroupId, Incarnation, NodeId, Position, ShardId};

/// A zero, then the format version. Version 1 starts with a table version, which is never zero.
const PREFIX: [u8; 2] = [0, 3];
const VERSION_2_PREFIX: [u8; 2] = [0, 2];

pub(crate) trait Stored: Serialize + DeserializeOwned {
    type Version1: DeserializeOwned + Into<Self>;
    type Version2: DeserializeOwned + Into<Self>;

    fn encode_stored(&self) -> Vec<u8> {
        let mut buffer = PREFIX.to_vec();
        append_value(&mut buffer, self);
        buffer
    }

    fn decode_stored(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first_chunk() {
            Some((&PREFIX, bytes)) => decode_value(bytes),
            Some((&VERSION_2_PREFIX, bytes)) => {
                decode_value::<Self::Version2>(bytes).map(Into::into)
            }
            _ => decode_value::<Self::Version1>(bytes).map(Into::into),
        }
    }
}

impl Stored for Table {
    type Version1 = TableVersion1;
    type Version2 = TableVersion2;
}

impl Stored for TableDelta {
    type Version1 = DeltaVersion1;
    type Version2 = DeltaVersion2;
}

#[derive(Deserialize)]
pub(crate) struct TableVersion2 {
    version: u64,
    members: BTreeMap<NodeId, MemberVersion2>,
    controllers: Vec<NodeId>,
    assignments: Vec<Assignment>,
    shard_map: ShardMap,
    run: RunStateVersion2,
    recovery: RecoveryState,
}

#[derive(Deserialize)]
pub(crate) struct DeltaVersion2 {
    base_version: u64,
    is_new_generation: bool,
    members: Vec<(NodeId, Option<MemberVersion2>)>,
    controllers: Option<Vec<NodeId>>,
    assignments: Vec<(ShardId, Assignment)>,
    graphs: Vec<(GroupId, GraphMap)>,
    run: Option<RunStateVersion2>,
    recovery: Option<RecoveryState>,
}

#[derive(Deserialize)]
struct MemberVersion2 {
    address: String,
    machine: String,
    incarnation: Incarnation,
    is_up: bool,
    is_draining: bool,
    is_lost: bool,
    join_version: u64,
}

/// Also that of version 1.
#[derive(Deserialize)]
struct RunStateVersion2 {
    generation: u64,
    phase: RunPhase,
}

#[derive(Deserialize)]
pub(crate) struct TableVersion1 {
    version: u64,
    members: BTreeMap<NodeId, MemberVersion1>,
    controllers: Vec<NodeId>,
    assignments: Vec<AssignmentVersion1>,
    shard_map: ShardMap,
    run: RunStateVersion2,
}

#[derive(Deserialize)]
pub(crate) struct DeltaVersion1 {
    base_version: u64,
    members: Vec<(NodeId, Option<MemberVersion1>)>,
    controllers: Option<Vec<NodeId>>,
    assignments: Vec<(ShardId, AssignmentVersion1)>,
    graphs: Vec<(GroupId, GraphMap)>,
    run: Option<RunStateVersion2>,
}

#[derive(Deserialize)]
struct MemberVersion1 {
    address: String,
    machine: String,
    incarnation: Incarnation,
    is_up: bool,
    is_draining: bool,
    join_version: u64,
}

#[derive(Deserialize)]
struct AssignmentVersion1 {
    epoch: Epoch,
    primary_epoch: Epoch,
    primary: Option<NodeId>,
    backup: Option<NodeId>,
    standby: Option<NodeId>,
    is_standby_ready: bool,
    complete: [NodeId; 2],
    complete_epoch: Epoch,
    floor: Position,
    is_halted: bool,
    home: NodeId,
    load_home: Option<NodeId>,
}

impl From<TableVersion2> for Table {
    fn from(table: TableVersion2) -> Self {
        Self {
            version: table.version,
            members: table.members.into_iter().map(|(id, member)| (id, member.into())).collect(),
            controllers: table.controllers,
            assignments: table.assignments,
            shard_map: table.shard_map,
            run: table.run.into(),
            recovery: table.recovery,
            creation_id: Default::default(),
        }
    }
}

impl From<DeltaVersion2> for TableDelta {
    fn from(delta: DeltaVersion2) -> Self {
        let members = delta.members.into_iter();
        Self {
            base_version: delta.base_version,
            is_new_generation: delta.is_new_generation,
            members: members.map(|(id, member)| (id, member.map(Into::into))).collect(),
            controllers: delta.controllers,
            assignments: delta.assignments,
            graphs: delta.graphs,
            run: delta.run.map(Into::into),
            recovery: delta.recovery,
        }
    }
}

impl From<MemberVersion2> for Member {
    fn from(member: MemberVersion2) -> Self {
        Self {
            address: member.address,
            machine: member.machine,
            incarnation: member.incarnation,
            is_up: member.is_up,
            is_draining: member.is_draining,
            is_lost: member.is_lost,
            join_version: member.join_version,
            drain_sequence: 0,
        }
    }
}

impl From<RunStateVersion2> for RunState {
    fn from(run: RunStateVersion2) -> Self {
        Self { generation: run.generation, phase: run.phase, paused_step_limit: None }
    }
}

impl From<TableVersion1> for Table {
    fn from(table: TableVersion1) -> Self {
        Self {
            version: table.version,
            members: table.members.into_iter().map(|(id, member)| (id, member.into())).collect(),
            controllers: table.controllers,
            assignments: table.assignments.into_iter().map(Into::into).collect(),
            shard_map: table.shard_map,
            run: table.run.into(),
            recovery: Default::default(),
            creation_id: Default::default(),
        }
    }
}

impl From<DeltaVersion1> for TableDelta {
    fn from(delta: DeltaVersion1) -> Self {
        let (members, assignments) = (delta.members.into_iter(), delta.assignments.into_iter());
        Self {
            base_version: delta.base_version,
            is_new_generation: false,
            members: members.map(|(id, member)| (id, member.map(Into::into))).collect(),
            controllers: delta.controllers,
            assignments: assignments.map(|(shard, entry)| (shard, entry.into())).collect(),
            graphs: delta.graphs,
            run: delta.run.map(Into::into),
            recovery: None,
        }
    }
}

impl From<MemberVersion1> for Member {
    fn from(member: MemberVersion1) -> Self {
        Self {
            address: member.address,
            machine: member.machine,
            incarnation: member.incarnation,
            is_up: member.is_up,
            is_draining: member.is_draining,
            is_lost: false,
            join_version: member.join_version,
            drain_sequence: 0,
        }
    }
}

/// Version 1 released output without a witness, so its shards resume only with both replicas, or
/// once the absent one is lost.
impl From<AssignmentVersion1> for Assignment {
    fn from(entry: AssignmentVersion1) -> Self {
        Self {
            epoch: entry.epoch,
            primary_epoch: entry.primary_epoch,
            primary: entry.primary,
            backup: entry.backup,
            standby: entry.standby,
            is_standby_ready: entry.is_standby_ready,
            complete: entry.complete,
            complete_epoch: entry.complete_epoch,
            floor: entry.floor,
            confirmed_position: (entry.complete_epoch == Epoch(0)).then(Position::default),
            is_halted: entry.is_halted,
            home: entry.home,
            load_home: entry.load_home,
            witness: None,
            witness_change_version: None,
            unconfirmed_position: None,
            forks: Vec::new(),
        }
    }
}
