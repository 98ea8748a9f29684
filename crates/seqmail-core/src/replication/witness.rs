//! The last condition of a commit: the shard's *witness*, a node on a third machine, has synced its
//! position. If one replica then returns with an old disk while the other is away, the witness shows it.

use crate::format::peer::ShardReport;
use crate::id::{NodeId, Position};
use crate::placement::Assignment;

#[derive(Default)]
pub(super) struct Witnessing {
    /// Covered by the table's floor or by its witness. It only rises.
    witnessed: Position,
    /// The last request that the current connection to that witness has carried.
    request: Option<(NodeId, Position)>,
    /// The witness whose answer has last raised `witnessed`.
    pub last_witness: Option<NodeId>,
}

impl Witnessing {
    /// Returns the commit position, given the last position that both replicas have synced.
    pub fn advance(&mut self, assignment: &Assignment, replicated: Position) -> Position {
        // With two machines there is no witness, and no replica continues alone.
        let is_exempt = assignment.witness.is_none() && assignment.witness_change_version.is_none();
        let covered = if is_exempt || planted_bug!(ResponseBeforeWitness) {
            replicated
        } else {
            assignment.floor.min(replicated)
        };
        self.witnessed = self.witnessed.max(covered);
        self.witnessed
    }

    /// Returns the witness to ask for `replicated`, unless that is covered or has been requested.
    pub fn poll_request(
        &mut self,
        assignment: &Assignment,
        replicated: Position,
    ) -> Option<NodeId> {
        let witness = get_current_witness(assignment).filter(|_| replicated > self.witnessed)?;
        let request = (witness, replicated);
        (self.request.replace(request) != Some(request)).then_some(witness)
    }

    /// `position` is at most the replicated position.
    pub fn handle_floor_stored(
        &mut self,
        peer: NodeId,
        position: Position,
        assignment: &Assignment,
    ) {
        if get_current_witness(assignment) == Some(peer) {
            self.witnessed = self.witnessed.max(position);
            self.last_witness = Some(peer);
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
