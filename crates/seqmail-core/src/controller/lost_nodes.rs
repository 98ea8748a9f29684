//! The disks that one controller member knows to be gone. An election may need this knowledge before
//! there is a leader to record it in the table.

use std::collections::BTreeSet;

use crate::format::handshake::NodeHello;
use crate::id::NodeId;
use crate::link::Links;
use crate::placement::{Member, Table};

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

    pub fn list_lost_nodes(&mut self, table: &Table, links: &Links) -> Vec<NodeId> {
        let get_hello = |node_id| links.get_link(node_id).and_then(|link| link.get_hello());
        let hellos = links.iter_links().filter_map(|(_, link)| link.get_hello());
        let new_disks: Vec<_> =
            hellos.filter(|hello| !table.members.contains_key(&hello.node_id)).collect();
        let replaced = (table.members.iter())
            .filter(|(_, member)| new_disks.iter().any(|hello| is_replaced_by(member, hello)));
        self.declared.extend(replaced.map(|(node_id, _)| *node_id));
        self.declared.retain(|node_id| !table.is_lost(*node_id) && get_hello(*node_id).is_none());
        let lost = (table.members.iter())
            .filter(|(node_id, member)| member.is_lost || self.declared.contains(node_id));
        lost.map(|(node_id, _)| *node_id).collect()
    }
}

/// Whether a node that the table does not list runs where `member` did, whose disk was then wiped
/// or found damaged.
pub(super) fn is_replaced_by(member: &Member, new_disk: &NodeHello) -> bool {
    member.address == new_disk.address && member.machine == new_disk.machine
}
