//! The released layouts of tables and deltas, up to version 3.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::assignments::{AssignmentVersion1, AssignmentVersion3};
use super::members::{MemberVersion1, MemberVersion2, MemberVersion3};
use super::recovery::RecoveryStateVersion3;
use super::run_state::{RunStateVersion2, RunStateVersion3};
use super::version_4::{DeltaVersion4, TableVersion4};
use crate::id::{CreationId, GroupId, NodeId, ShardId};
use crate::placement::{CopyCount, GraphMap, ShardMap};

#[derive(Deserialize)]
pub(crate) struct TableVersion3 {
    version: u64,
    members: BTreeMap<NodeId, MemberVersion3>,
    controllers: Vec<NodeId>,
    assignments: Vec<AssignmentVersion3>,
    shard_map: ShardMap,
    run: RunStateVersion3,
    recovery: RecoveryStateVersion3,
    creation_id: CreationId,
}

#[derive(Deserialize)]
pub(crate) struct DeltaVersion3 {
    base_version: u64,
    is_new_generation: bool,
    members: Vec<(NodeId, Option<MemberVersion3>)>,
    controllers: Option<Vec<NodeId>>,
    assignments: Vec<(ShardId, AssignmentVersion3)>,
    graphs: Vec<(GroupId, GraphMap)>,
    run: Option<RunStateVersion3>,
    recovery: Option<RecoveryStateVersion3>,
}

#[derive(Deserialize)]
pub(crate) struct TableVersion2 {
    version: u64,
    members: BTreeMap<NodeId, MemberVersion2>,
    controllers: Vec<NodeId>,
    assignments: Vec<AssignmentVersion3>,
    shard_map: ShardMap,
    run: RunStateVersion2,
    recovery: RecoveryStateVersion3,
}

#[derive(Deserialize)]
pub(crate) struct DeltaVersion2 {
    base_version: u64,
    is_new_generation: bool,
    members: Vec<(NodeId, Option<MemberVersion2>)>,
    controllers: Option<Vec<NodeId>>,
    assignments: Vec<(ShardId, AssignmentVersion3)>,
    graphs: Vec<(GroupId, GraphMap)>,
    run: Option<RunStateVersion2>,
    recovery: Option<RecoveryStateVersion3>,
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

impl From<TableVersion3> for TableVersion4 {
    fn from(table: TableVersion3) -> Self {
        Self {
            version: table.version,
            members: convert_entries(table.members),
            controllers: table.controllers,
            assignments: table.assignments.into_iter().map(Into::into).collect(),
            shard_map: table.shard_map,
            run: table.run.into(),
            limits: Default::default(),
            recovery: table.recovery.into(),
            creation_id: table.creation_id,
            voter_groups: Default::default(),
            copy_count: CopyCount::Two,
        }
    }
}

impl From<DeltaVersion3> for DeltaVersion4 {
    fn from(delta: DeltaVersion3) -> Self {
        Self {
            base_version: delta.base_version,
            is_new_generation: delta.is_new_generation,
            members: convert_member_changes(delta.members),
            controllers: delta.controllers,
            assignments: convert_entries(delta.assignments),
            witnesses: Vec::new(),
            graphs: delta.graphs,
            run: delta.run.map(Into::into),
            limits: None,
            recovery: delta.recovery.map(Into::into),
            voter_groups: None,
        }
    }
}

impl From<TableVersion2> for TableVersion3 {
    fn from(table: TableVersion2) -> Self {
        Self {
            version: table.version,
            members: convert_entries(table.members),
            controllers: table.controllers,
            assignments: table.assignments,
            shard_map: table.shard_map,
            run: table.run.into(),
            recovery: table.recovery,
            creation_id: Default::default(),
        }
    }
}

impl From<DeltaVersion2> for DeltaVersion3 {
    fn from(delta: DeltaVersion2) -> Self {
        Self {
            base_version: delta.base_version,
            is_new_generation: delta.is_new_generation,
            members: convert_member_changes(delta.members),
            controllers: delta.controllers,
            assignments: delta.assignments,
            graphs: delta.graphs,
            run: delta.run.map(Into::into),
            recovery: delta.recovery,
        }
    }
}

impl From<TableVersion1> for TableVersion2 {
    fn from(table: TableVersion1) -> Self {
        Self {
            version: table.version,
            members: convert_entries(table.members),
            controllers: table.controllers,
            assignments: table.assignments.into_iter().map(Into::into).collect(),
            shard_map: table.shard_map,
            run: table.run,
            recovery: Default::default(),
        }
    }
}

impl From<DeltaVersion1> for DeltaVersion2 {
    fn from(delta: DeltaVersion1) -> Self {
        Self {
            base_version: delta.base_version,
            is_new_generation: false,
            members: convert_member_changes(delta.members),
            controllers: delta.controllers,
            assignments: convert_entries(delta.assignments),
            graphs: delta.graphs,
            run: delta.run,
            recovery: None,
        }
    }
}

pub(super) fn convert_entries<Key, Old: Into<New>, New, Entries: FromIterator<(Key, New)>>(
    entries: impl IntoIterator<Item = (Key, Old)>,
) -> Entries {
    entries.into_iter().map(|(key, value)| (key, value.into())).collect()
}

fn convert_member_changes<Old: Into<New>, New>(
    changes: Vec<(NodeId, Option<Old>)>,
) -> Vec<(NodeId, Option<New>)> {
    changes.into_iter().map(|(node_id, member)| (node_id, member.map(Into::into))).collect()
}
