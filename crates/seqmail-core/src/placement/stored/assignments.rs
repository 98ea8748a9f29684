//! The released layouts of [`Assignment`].

use serde::Deserialize;

use super::recovery::ForkVersion3;
use crate::id::{Epoch, NodeId, Position};
use crate::placement::{Assignment, Fork, Mobility, ReplicaSet, Witnesses};

const MAX_FORK_COUNT_VERSION_4: usize = 64;

#[derive(Deserialize)]
pub(super) struct AssignmentVersion4 {
    epoch: Epoch,
    primary_epoch: Epoch,
    primary: Option<NodeId>,
    backup: Option<NodeId>,
    second_backup: Option<NodeId>,
    standby: Option<NodeId>,
    is_standby_ready: bool,
    complete: ReplicaSet,
    complete_epoch: Epoch,
    floor: Position,
    confirmed_position: Option<Position>,
    is_halted: bool,
    home: NodeId,
    substitute: Option<NodeId>,
    witnesses: Witnesses,
    unconfirmed_position: Option<Position>,
    forks: Vec<Fork>,
}

#[derive(Deserialize)]
pub(super) struct AssignmentVersion3 {
    epoch: Epoch,
    primary_epoch: Epoch,
    primary: Option<NodeId>,
    backup: Option<NodeId>,
    standby: Option<NodeId>,
    is_standby_ready: bool,
    complete: [NodeId; 2],
    complete_epoch: Epoch,
    floor: Position,
    confirmed_position: Option<Position>,
    is_halted: bool,
    home: NodeId,
    /// Such a shard returns to its home, and moves again if that is still overloaded.
    _load_home: Option<NodeId>,
    witness: Option<NodeId>,
    witness_change_version: Option<u64>,
    unconfirmed_position: Option<Position>,
    forks: Vec<ForkVersion3>,
}

#[derive(Deserialize)]
pub(super) struct AssignmentVersion1 {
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

impl From<AssignmentVersion4> for Assignment {
    fn from(entry: AssignmentVersion4) -> Self {
        Self {
            epoch: entry.epoch,
            primary_epoch: entry.primary_epoch,
            primary: entry.primary,
            backup: entry.backup,
            second_backup: entry.second_backup,
            standby: entry.standby,
            is_standby_ready: entry.is_standby_ready,
            complete: entry.complete,
            complete_epoch: entry.complete_epoch,
            floor: entry.floor,
            confirmed_position: entry.confirmed_position,
            is_halted: entry.is_halted,
            home: entry.home,
            substitute: entry.substitute,
            witnesses: entry.witnesses,
            unconfirmed_position: entry.unconfirmed_position,
            has_dropped_forks: entry.forks.len() == MAX_FORK_COUNT_VERSION_4,
            forks: entry.forks,
            // The upgrade restarts every primary, which then reports it.
            mobility: Mobility::Stepwise,
        }
    }
}

impl From<AssignmentVersion3> for AssignmentVersion4 {
    fn from(entry: AssignmentVersion3) -> Self {
        Self {
            epoch: entry.epoch,
            primary_epoch: entry.primary_epoch,
            primary: entry.primary,
            backup: entry.backup,
            second_backup: None,
            standby: entry.standby,
            is_standby_ready: entry.is_standby_ready,
            complete: entry.complete.into(),
            complete_epoch: entry.complete_epoch,
            floor: entry.floor,
            confirmed_position: entry.confirmed_position,
            is_halted: entry.is_halted,
            home: entry.home,
            witnesses: Witnesses {
                change_version: entry.witness_change_version,
                ..Witnesses::new([entry.witness, None])
            },
            substitute: None,
            unconfirmed_position: entry.unconfirmed_position,
            forks: entry.forks.into_iter().map(Into::into).collect(),
        }
    }
}

/// Version 1 released output without a witness, so its shards resume only with both replicas, or
/// once the absent one is lost.
impl From<AssignmentVersion1> for AssignmentVersion3 {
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
            _load_home: entry.load_home,
            witness: None,
            witness_change_version: None,
            unconfirmed_position: None,
            forks: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_assignment(complete_epoch: u64, fork_epochs: std::ops::Range<u64>) -> Assignment {
        let (epoch, position) = (Epoch(complete_epoch), Position::default());
        let build_fork = |epoch| Fork { position, epoch: Epoch(epoch), declared_peers: Vec::new() };
        let entry = AssignmentVersion3::from(AssignmentVersion1 {
            epoch,
            primary_epoch: epoch,
            primary: None,
            backup: None,
            standby: None,
            is_standby_ready: false,
            complete: [1, 2].map(NodeId),
            complete_epoch: epoch,
            floor: position,
            is_halted: false,
            home: NodeId(1),
            load_home: None,
        });
        AssignmentVersion4 { forks: fork_epochs.map(build_fork).collect(), ..entry.into() }.into()
    }

    #[test]
    fn disk_that_precedes_a_full_fork_list_of_version_4_cannot_be_compared() {
        let disk = convert_assignment(3, 2..4);
        assert!(convert_assignment(100, 10..74).may_have_dropped_fork_since(&disk));
        assert!(!convert_assignment(100, 3..67).may_have_dropped_fork_since(&disk));
        assert!(!convert_assignment(100, 10..73).may_have_dropped_fork_since(&disk));
    }
}
