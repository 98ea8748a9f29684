//! The last condition of a commit: a *witness*, a node on a third machine, has synced its position.
//! If one replica then returns with an old disk while the other is away, the witness shows it.

use crate::format::peer::ShardReport;
use crate::id::{NodeId, Position};
use crate::placement::Assignment;

#[derive(Default)]
pub(super) struct Witnessing {
    /// Covered by the table's floor or by its witnesses. It only rises.
    witnessed: Position,
    requested: Position,
    /// The witness whose answer has last raised `witnessed`.
    pub last_witness: Option<NodeId>,
    /// The pending change of witnesses, and `witnessed` when this node learned of it.
    change: Option<(u64, Position)>,
}

impl Witnessing {
    /// Returns the commit position, given the last position that both replicas have synced.
    pub fn advance(&mut self, assignment: &Assignment, replicated: Position) -> Position {
        // With two machines or three copies there is no witness, and a restarted replica waits for its peers.
        let covered = if assignment.witnesses.is_exempt() || planted_bug!(ResponseBeforeWitness) {
            replicated
        } else {
            assignment.floor.min(replicated)
        };
        if covered > self.witnessed {
            (self.witnessed, self.last_witness) = (covered, None);
        }
        self.witnessed
    }

    /// Returns true once for each `replicated` position that needs a witness.
    pub fn poll_request(&mut self, replicated: Position) -> bool {
        let is_due = replicated > self.witnessed.max(self.requested);
        self.requested = replicated;
        is_due
    }

    /// `position` is at most the replicated position.
    pub fn handle_floor_stored(
        &mut self,
        peer: NodeId,
        position: Position,
        assignment: &Assignment,
    ) {
        if position > self.witnessed && assignment.witnesses.is_current(peer) {
            (self.witnessed, self.last_witness) = (position, Some(peer));
        }
    }

    pub fn handle_assignment(&mut self, assignment: &Assignment) {
        self.change = assignment.witnesses.change_version.map(|version| {
            self.change.filter(|change| change.0 == version).unwrap_or((version, self.witnessed))
        });
    }

    /// The table takes over what the released witnesses have covered, and then forgets them.
    pub fn get_report(&self) -> Option<ShardReport> {
        let (change_version, floor) = self.change?;
        Some(ShardReport::WitnessReleased { change_version, floor })
    }
}
