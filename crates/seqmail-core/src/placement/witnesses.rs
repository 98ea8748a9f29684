//! The nodes on further machines that know how far a shard has committed.
//!
//! A record commits once *any* current witness has synced its position, so a slow one delays nothing.
//! A restarted replica is therefore confirmed only once *all* witnesses have been heard.

use serde::{Deserialize, Serialize};

use crate::id::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witnesses {
    /// In the order in which the primary asks them.
    pub current: [Option<NodeId>; 2],
    /// Former witnesses, which may still be the only ones to know of a commit beyond the table's floor.
    pub released: Vec<NodeId>,
    /// Each commit beyond the table's floor is known to one of `current` or `released`.
    pub is_complete: bool,
    /// The table version that has asked the primary for a floor, which ends `released`.
    pub change_version: Option<u64>,
    /// The replicas that these witnesses cannot confirm, because one of them is in the same failure domain and
    /// may have an equally old disk. It is recorded, so that no later change of the members drops it.
    pub unconfirmable_replicas: Vec<NodeId>,
}

impl Witnesses {
    pub fn iter_current(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.current.into_iter().flatten()
    }

    /// Iterates over the nodes that a confirmation must hear. A node can appear twice.
    pub fn iter_all(&self) -> impl Iterator<Item = NodeId> {
        self.iter_current().chain(self.released.iter().copied())
    }

    pub fn is_current(&self, node_id: NodeId) -> bool {
        self.current.contains(&Some(node_id))
    }

    pub fn has_current(&self) -> bool {
        self.iter_current().next().is_some()
    }

    /// Whether records commit on the replicas alone, as on two machines. That starts only once a
    /// running primary has reported, so evictions after a power loss leave `is_complete` as it is.
    pub fn is_exempt(&self) -> bool {
        !self.has_current() && self.change_version.is_none()
    }

    /// Returns the witnesses of a shard whose every commit the table's floor covers.
    pub fn new(current: [Option<NodeId>; 2]) -> Self {
        Self { current, is_complete: current.iter().any(Option::is_some), ..Self::default() }
    }

    /// Names `next` in table `version`. Commits continue meanwhile. A witness that `has_restarted`
    /// may have forgotten what it confirmed, so it is released even if it stays.
    pub(crate) fn replace(
        &mut self,
        next: [Option<NodeId>; 2],
        has_restarted: impl Fn(NodeId) -> bool,
        version: u64,
    ) {
        let is_released = |id: &NodeId| !next.contains(&Some(*id)) || has_restarted(*id);
        for node_id in self.iter_current().filter(is_released) {
            self.change_version = Some(version);
            self.released.extend(Some(node_id).filter(|id| !self.released.contains(id)));
        }
        if !self.has_current() && next != self.current {
            self.change_version = Some(version);
        }
        self.current = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Option<NodeId> = Some(NodeId(1));
    const B: Option<NodeId> = Some(NodeId(2));
    const C: Option<NodeId> = Some(NodeId(3));

    #[test]
    fn replaced_and_restarted_witnesses_are_needed_until_the_last_change_has_a_floor() {
        let mut witnesses = Witnesses::new([A, None]);
        witnesses.replace([B, A], |_| false, 5);
        assert_eq!(witnesses, Witnesses::new([B, A]));
        witnesses.replace([B, C], |_| false, 6);
        witnesses.replace([B, C], |node_id| Some(node_id) == C, 7);
        assert_eq!(witnesses.released, [A, C].map(Option::unwrap));
        assert_eq!((witnesses.change_version, witnesses.is_complete), (Some(7), true));
    }

    #[test]
    fn commits_without_a_witness_leave_a_gap_until_the_table_has_their_floor() {
        let mut witnesses = Witnesses::new([A, None]);
        witnesses.replace([None, None], |_| false, 5);
        assert!(witnesses.is_complete && !witnesses.is_exempt());
        witnesses = Witnesses::new(witnesses.current);
        assert!(witnesses.is_exempt());
        witnesses.replace([B, None], |_| false, 6);
        assert_eq!((witnesses.change_version, witnesses.is_complete), (Some(6), false));
    }
}
