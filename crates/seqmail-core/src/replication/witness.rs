//! Which commits a primary may show to clients.
//!
//! Another shard journals the floors on which it depends, but a client journals nothing. So a
//! response waits until the shard's *witness*, a node on a third machine, has synced its floor.

use crate::format::peer::ShardReport;
use crate::id::{NodeId, Position};
use crate::placement::Assignment;

#[derive(Default)]
pub(super) struct Witnessing {
    /// Covered by the table's floor or by its witness. It only rises.
    witnessed: Position,
    /// The last request that the current connection to that witness has carried.
    request: Option<(NodeId, Position)>,
}

impl Witnessing {
    /// Returns the index of the last record that clients may see.
    pub fn get_index(&mut self, assignment: &Assignment, committed: Position) -> u64 {
        // With two machines there is no witness, and no replica continues alone.
        let is_exempt = assignment.witness.is_none() && assignment.witness_change_version.is_none();
        let covered = if is_exempt { committed } else { assignment.floor.min(committed) };
        self.witnessed = self.witnessed.max(covered);
        self.witnessed.index
    }

    /// Returns the witness to ask for `committed`, unless it was asked for record `awaited_index`.
    pub fn poll_request(
        &mut self,
        assignment: &Assignment,
        awaited_index: u64,
        committed: Position,
    ) -> Option<NodeId> {
        let witness = get_current_witness(assignment)?;
        let is_requested = |(node_id, position): (NodeId, Position)| {
            node_id == witness && position.index >= awaited_index
        };
        if self.request.is_some_and(is_requested) {
            return None;
        }
        self.request = Some((witness, committed));
        Some(witness)
    }

    /// `position` is at most the commit position.
    pub fn handle_floor_stored(
        &mut self,
        peer: NodeId,
        position: Position,
        assignment: &Assignment,
    ) {
        if get_current_witness(assignment) == Some(peer) {
            self.witnessed = self.witnessed.max(position);
        }
    }

    pub fn handle_assignment(&mut self, assignment: &Assignment) {
        self.request.take_if(|(node_id, _)| get_current_witness(assignment) != Some(*node_id));
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.request.take_if(|(node_id, _)| *node_id == peer);
    }

    /// The table takes over what the previous witness has covered, and then names the next one.
    pub fn get_report(&self, assignment: &Assignment) -> Option<ShardReport> {
        let change_version = assignment.witness_change_version?;
        Some(ShardReport::WitnessReleased { change_version, floor: self.witnessed })
    }
}

fn get_current_witness(assignment: &Assignment) -> Option<NodeId> {
    assignment.witness.filter(|_| assignment.witness_change_version.is_none())
}
