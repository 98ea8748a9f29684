//! Tells a node that its disk has lost synced writes, so that the operator learns of it. No decision
//! depends on this.
//!
//! A node's *mark* is how far its journal is durable. Its partners remember the last one, and return
//! it to the node's next run.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use crate::format::peer::{DiskMark, EvidenceMessage, PeerMessage};
use crate::id::{Incarnation, NodeId};
use crate::link::Sender;
use crate::placement::Table;
use crate::storage::Storage;

/// The last mark of each partner, and the run that announced it.
pub(super) type PartnerMarks = BTreeMap<NodeId, (DiskMark, Incarnation)>;

#[derive(Default)]
pub(super) struct DiskMarks {
    pub partner_marks: PartnerMarks,
    recovered_mark: DiskMark,
    announced_mark: DiskMark,
    /// The partners whose current connection has carried `announced_mark`.
    informed_partners: BTreeSet<NodeId>,
    pub has_lost_writes: bool,
}

impl DiskMarks {
    pub fn new(recovered_mark: DiskMark, partner_marks: PartnerMarks) -> Self {
        Self { recovered_mark, partner_marks, ..Self::default() }
    }

    pub fn handle_mark(&mut self, peer: NodeId, mark: DiskMark, sender: &mut Sender) {
        let Some(current) = sender.find_incarnation(peer) else { return };
        // A new run can announce its mark before a tick has returned that of the previous run.
        if let Some((previous, incarnation)) = self.partner_marks.insert(peer, (mark, current))
            && incarnation != current
        {
            sender.send(peer, PeerMessage::Evidence(EvidenceMessage::Observed(previous)));
        }
    }

    /// `mark` is from an earlier run of this node.
    pub fn handle_observed_mark(&mut self, peer: NodeId, mark: DiskMark) {
        let recovered_mark = self.recovered_mark;
        if mark > recovered_mark && !mem::replace(&mut self.has_lost_writes, true) {
            tracing::error!(%peer, ?mark, ?recovered_mark, "the disk has lost synced writes");
        }
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.informed_partners.remove(&peer);
    }

    pub fn handle_tick(&mut self, table: &Table, storage: &Storage, sender: &mut Sender) {
        self.partner_marks.retain(|&peer, &mut (mark, incarnation)| {
            if sender.find_incarnation(peer).is_some_and(|current| current != incarnation) {
                sender.send(peer, PeerMessage::Evidence(EvidenceMessage::Observed(mark)));
                return false;
            }
            table.members.contains_key(&peer)
        });
        if !storage.is_table_durable() {
            return;
        }
        let mark =
            DiskMark { table_version: table.version, durable_end: storage.get_durable_end() };
        if mem::replace(&mut self.announced_mark, mark) != mark {
            self.informed_partners.clear();
        }
        let partners =
            sender.iter_partners().filter(|peer| sender.find_incarnation(*peer).is_some());
        let informed_partners = mem::replace(&mut self.informed_partners, partners.collect());
        for &peer in self.informed_partners.difference(&informed_partners) {
            let message = PeerMessage::Evidence(EvidenceMessage::Synced(mark));
            sender.send_with_next_frame(peer, message);
        }
    }
}
