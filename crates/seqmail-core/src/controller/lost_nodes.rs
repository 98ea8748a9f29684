//! The disks that one controller member knows to be gone. An election may need this knowledge before
//! there is a leader to record it in the table.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::config::NodeConfig;
use crate::consensus::Consensus;
use crate::format::handshake::NodeHello;
use crate::id::NodeId;
use crate::link::Links;
use crate::placement::{Member, Stored, Table, TableDelta};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct LostNodes {
    /// Declared or replaced, until the table shows them as lost or they return. A new disk's link
    /// may come and go before it is admitted.
    declared: BTreeSet<NodeId>,
    /// This run has seen the table version of a node on another machine.
    has_heard_other_machine: bool,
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

    pub fn observe_links(&mut self, now: Instant, config: &NodeConfig, links: &Links) {
        self.has_heard_other_machine = self.has_heard_other_machine
            || links.iter_links().any(|(_, link)| {
                link.is_working(now, Duration::MAX)
                    && link.get_hello().is_some_and(|hello| hello.machine != config.machine)
            });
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
        self.declared.retain(|node_id| !table.is_lost(*node_id) && get_hello(*node_id).is_none());
        let declared = self.declared.iter().copied();
        // An old disk can show a loss that has long been repaired, and its member would then elect
        // itself as the survivor of two. A frame from another machine tells it of newer tables.
        if consensus.is_recovering() && !self.has_heard_other_machine {
            return declared.collect();
        }
        let lost = table.members.iter().filter(|(_, member)| member.is_lost).map(|(id, _)| id);
        // The table forgets a replaced disk before Raft has removed it.
        let is_forgotten = |id: &&NodeId| {
            consensus.get_state().is_some_and(|state| !state.members.contains_key(id))
        };
        let recorded = lost.chain(consensus.get_voters().iter().filter(is_forgotten)).copied();
        declared.chain(recorded).chain(iter_logged_losses(consensus)).collect()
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
