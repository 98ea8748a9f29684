//! How a conflict between two generations is recorded. `gossip/conflicts.rs` finds and reports it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Divergence, LostRecords, Table};
use crate::id::NodeId;

/// A request to discard a generation expires at most this long after it was sent, so that a command
/// that has failed has no effect later. It must cover two round trips to the client.
pub const DISCARD_REQUEST_LIFETIME: Duration = Duration::from_secs(2);

/// From a node that has rejected a table, because each of the two histories lacks commits of the other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConflictReport {
    pub node_id: NodeId,
    /// That of the node's own table.
    pub generation: u64,
    /// If it is `generation` too, the controller starts another, so that an operator can name either.
    pub rejected_generation: u64,
    pub machine: String,
    /// The node's commits that the rejected table lacks.
    pub records: Vec<LostRecords>,
}

/// The conflicts that a node journals, because its table cannot record them without a quorum.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ConflictRecord {
    /// That of the node's table. The record is void in any other.
    pub generation: u64,
    /// For each rejected generation that conflicts with the node's, the commits that it lacks.
    pub lacking_commits: BTreeMap<u64, Vec<LostRecords>>,
    /// The first report from another node of a conflict with each generation.
    pub reports: BTreeMap<u64, ConflictReport>,
}

impl ConflictReport {
    /// Returns the generation that conflicts with `generation`, if the report names both.
    pub(crate) fn find_other_generation(&self, generation: u64) -> Option<u64> {
        match (self.generation == generation, self.rejected_generation == generation) {
            (true, false) => Some(self.rejected_generation),
            (false, true) => Some(self.generation),
            _ => None,
        }
    }
}

impl Table {
    pub(crate) fn record_conflict(&mut self, report: &ConflictReport) {
        let Some(other) = report.find_other_generation(self.get_generation()) else { return };
        let is_discarded = self.recovery.discarded_generations.contains(&other);
        if !is_discarded {
            self.recovery.conflicting_generations.insert(other);
        }
        if other != report.generation {
            return;
        }
        // The node may have kept running, and must not act on this table before it is admitted.
        if let Some(member) = self.members.get_mut(&report.node_id) {
            member.is_up = false;
        }
        let previous = self.recovery.diverged_nodes.get(&report.node_id);
        if previous.is_none_or(|previous| previous.generation != Some(other)) {
            let (machine, records) = (report.machine.clone(), report.records.clone());
            let divergence = Divergence { machine, records, generation: Some(other), is_discarded };
            self.recovery.diverged_nodes.insert(report.node_id, divergence);
        }
    }

    /// Lets the nodes of `generation` adopt this history.
    pub fn discard_generation(&mut self, generation: u64) {
        self.recovery.conflicting_generations.remove(&generation);
        self.recovery.discarded_generations.insert(generation);
        for divergence in self.recovery.diverged_nodes.values_mut() {
            divergence.is_discarded |= divergence.generation == Some(generation);
        }
    }
}
