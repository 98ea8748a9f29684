//! Where each actor lives: the versioned placement table, and how it is planned and spread.

mod comparison;
mod conflicts;
mod controllers;
mod failure_domains;
mod genesis;
mod graph_map;
mod lookup;
mod recovery;
mod replica_set;
pub(crate) mod ring;
mod run_limits;
mod run_state;
mod stored;
mod table;
#[cfg(test)]
mod tests;
mod tolerance;
mod witnesses;

pub use comparison::{Comparison, DiskPositions};
pub(crate) use conflicts::ConflictRecord;
pub use conflicts::{ConflictReport, DISCARD_REQUEST_LIFETIME};
pub use failure_domains::{FailureDomains, Separation};
pub use genesis::{
    GenesisError, SHARDS_PER_NODE, build_genesis_table, build_genesis_table_with_copies,
};
pub use graph_map::GraphMap;
pub(crate) use lookup::ShardLookup;
pub use recovery::{Divergence, Fork, LostRecords, RecoveryState, get_generation};
pub(crate) use recovery::{EPOCH_SHIFT, get_first_version};
pub use replica_set::{CopyCount, CopyCountError, ReplicaSet};
pub use run_limits::{HeldSenders, LimitOwner, RunLimits, StepCounts, VersionedRunLimits};
pub(crate) use run_state::PAUSE_LEASE;
pub use run_state::{RunPhase, RunState};
pub(crate) use stored::Stored;
pub use table::{Assignment, Member, Mobility, Relief, ShardHealth, ShardMap, Table, TableDelta};
pub use tolerance::FailureTolerance;
pub use witnesses::Witnesses;
