//! The layouts of version 4. Before you change a type of their fields, copy its layout here.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::assignments::AssignmentVersion4;
use super::tables::convert_entries;
use crate::id::{CreationId, GroupId, NodeId, Position, ShardId};
use crate::placement::{
    CopyCount, GraphMap, LimitOwner, Member, RecoveryState, RunState, ShardMap, StepCounts, Table,
    TableDelta, VersionedRunLimits, Witnesses,
};
use crate::types::VoterGroups;

#[derive(Deserialize)]
pub(crate) struct TableVersion4 {
    pub(super) version: u64,
    pub(super) members: BTreeMap<NodeId, Member>,
    pub(super) controllers: Vec<NodeId>,
    pub(super) assignments: Vec<AssignmentVersion4>,
    pub(super) shard_map: ShardMap,
    pub(super) run: RunState,
    pub(super) limits: RunLimitsVersion4,
    pub(super) recovery: RecoveryState,
    pub(super) creation_id: CreationId,
    pub(super) voter_groups: VoterGroups,
    pub(super) copy_count: CopyCount,
}

#[derive(Deserialize)]
pub(crate) struct DeltaVersion4 {
    pub(super) base_version: u64,
    pub(super) is_new_generation: bool,
    pub(super) members: Vec<(NodeId, Option<Member>)>,
    pub(super) controllers: Option<Vec<NodeId>>,
    pub(super) assignments: Vec<(ShardId, AssignmentVersion4)>,
    pub(super) witnesses: Vec<(ShardId, Position, Witnesses)>,
    pub(super) graphs: Vec<(GroupId, GraphMap)>,
    pub(super) run: Option<RunState>,
    pub(super) limits: Option<RunLimitsVersion4>,
    pub(super) recovery: Option<RecoveryState>,
    pub(super) voter_groups: Option<VoterGroups>,
}

#[derive(Default, Deserialize)]
pub(super) struct RunLimitsVersion4 {
    version: u64,
    step_limits: BTreeMap<LimitOwner, StepCounts>,
    timer_holders: BTreeSet<LimitOwner>,
}

impl From<TableVersion4> for Table {
    fn from(table: TableVersion4) -> Self {
        Self {
            version: table.version,
            members: table.members,
            controllers: table.controllers,
            assignments: table.assignments.into_iter().map(Into::into).collect(),
            shard_map: table.shard_map,
            run: table.run,
            limits: table.limits.into(),
            recovery: table.recovery,
            creation_id: table.creation_id,
            voter_groups: table.voter_groups,
            copy_count: table.copy_count,
            inherited_formats: Default::default(),
        }
    }
}

impl From<DeltaVersion4> for TableDelta {
    fn from(delta: DeltaVersion4) -> Self {
        Self {
            base_version: delta.base_version,
            is_new_generation: delta.is_new_generation,
            members: delta.members,
            controllers: delta.controllers,
            assignments: convert_entries(delta.assignments),
            shards_with_omitted_forks: BTreeSet::new(),
            witnesses: delta.witnesses,
            graphs: delta.graphs,
            run: delta.run,
            limits: delta.limits.map(Into::into),
            recovery: delta.recovery,
            voter_groups: delta.voter_groups,
        }
    }
}

impl From<RunLimitsVersion4> for VersionedRunLimits {
    fn from(RunLimitsVersion4 { version, step_limits, timer_holders }: RunLimitsVersion4) -> Self {
        Self { version, step_limits, timer_holders, ..Self::default() }
    }
}
