//! The disks that one controller member knows to be gone. An election may need this knowledge before
//! there is a leader to record it in the table.

use std::collections::BTreeSet;

use crate::consensus::Consensus;
use crate::format::handshake::NodeHello;
use crate::id::NodeId;
use crate::link::Links;
use crate::placement::{Member, Stored, Table, TableDelta};

#[derive(Default)]
pub(super) struct LostNodes {
    /// Declared or replaced, until the table shows them as lost or they return. A new disk's link
    /// may come and go before it is admitted.
    declared: BTreeSet<NodeId>,
}

impl LostNodes {
    pub fn declare(&mut self, node_id: NodeId) {
        self.declared.insert(node_id);
    }

    /// Declares the members that the node of `hello` replaces, if the table does not list that node.
    pub fn declare_replaced(&mut self, table: &Table, hello: &NodeHello) {
        if !table.members.contains_key(&hello.node_id) {
            let replaced = table.members.iter().filter(|(_, member)| is_replaced_by(member, hello));
            self.declared.extend(replaced.map(|(node_id, _)| *node_id));
        }
    }

    pub fn list_lost_nodes(
        &mut self,
        table: &Table,
        consensus: &Consensus<Table>,
        links: &Links,
    ) -> Vec<NodeId> {
        let get_hello = |node_id| links.get_link(node_id).and_then(|link| link.get_hello());
        let hellos = links.iter_links().filter_map(|(_, link)| link.get_hello());
        hellos.for_each(|hello| self.declare_replaced(table, hello));
        if consensus.get_leader().is_none() {
            self.declared.extend(iter_logged_losses(consensus));
        }
        self.declared.retain(|node_id| !table.is_lost(*node_id) && get_hello(*node_id).is_none());
        let lost = (table.members.iter())
            .filter(|(node_id, member)| member.is_lost || self.declared.contains(node_id));
        // The table forgets a replaced disk before Raft has removed it.
        let is_forgotten = |id: &&NodeId| {
            consensus.get_state().is_some_and(|state| !state.members.contains_key(id))
        };
        let forgotten = consensus.get_voters().iter().filter(is_forgotten);
        lost.map(|(node_id, _)| node_id).chain(forgotten).copied().collect()
    }
}

/// A client is told of a loss once its entry commits. A restart can undo the commit index and the
/// table, and then only that entry remains of the declaration.
fn iter_logged_losses(consensus: &Consensus<Table>) -> impl Iterator<Item = NodeId> {
    (consensus.iter_unapplied_commands())
        .filter_map(|command| TableDelta::decode_stored(&command).ok())
        .flat_map(|delta| delta.members)
        .filter_map(|(node_id, member)| member?.is_lost.then_some(node_id))
}

/// Whether a node that the table does not list runs where `member` did, whose disk was then wiped
/// or found damaged.
pub(super) fn is_replaced_by(member: &Member, new_disk: &NodeHello) -> bool {
    member.address == new_disk.address && member.machine == new_disk.machine
}
