//! Finds what a node knows of that another history has left out, and spreads reports of conflicts.

use std::collections::BTreeMap;

use super::Node;
use super::shards::Shards;
use crate::config::NodeConfig;
use crate::format::client::{Administration, NodeClock, Response};
use crate::format::peer::PeerMessage;
use crate::id::{ConnectionId, NodeId, Position, ShardId};
use crate::placement::{DiskPositions, LostRecords, Member, Table};
use crate::replication::Evidence;
use crate::time::Instant;

impl Node {
    pub(super) fn handle_peer_administration(&mut self, peer: NodeId, request: Administration) {
        if let (Administration::RecordConflict(report), Some(table)) =
            (&request, &self.tables.table)
        {
            if self.tables.conflicts.handle_report(report, table, &mut self.storage) {
                self.tables.is_changed = true;
                self.links.sender.send_to_partners(&PeerMessage::Administer(request.clone()));
            }
            // Its origin may be of the other generation, and have no link to this one's leader.
            if report.node_id == peer && peer != self.config.node_id {
                return self.forward_administration(&request);
            }
        }
        self.controller.handle_administration(request);
    }

    /// A request can wait in a socket buffer for any time, so its age counts from this node's `clock`.
    pub(super) fn handle_discard_request(
        &mut self,
        connection: ConnectionId,
        generation: u64,
        clock: Option<NodeClock>,
    ) {
        let incarnation = self.config.incarnation;
        let clock = clock.filter(|clock| clock.incarnation == incarnation);
        if let Some((table, clock)) = self.tables.table.as_ref().zip(clock) {
            let sent_after = Instant(clock.microseconds).min(self.now);
            self.tables.conflicts.request_discard(sent_after, generation, table);
        }
        let clock = NodeClock { incarnation, microseconds: self.now.0 };
        self.respond(connection, &Response::Clock(clock));
    }

    pub(super) fn list_conflict_members(&self) -> BTreeMap<NodeId, Member> {
        let table = self.tables.table.as_ref().filter(|_| self.tables.has_conflict());
        let is_needed = |table: &&Table| {
            table.controllers.contains(&self.config.node_id)
                || !self.controller.list_awaited_voters(&self.tables).is_empty()
                || !self.controller.list_awaited_addresses().is_empty()
        };
        table.filter(is_needed).map(|table| table.members.clone()).unwrap_or_default()
    }

    pub(super) fn list_complete_shards(&self) -> Vec<ShardId> {
        let node_id = self.config.node_id;
        let table = self.tables.table.as_ref().filter(|it| !it.has_rejected_history(node_id));
        let shards = self.shards.iter().filter(|local| {
            table.and_then(|table| table.get_assignment(local.id)).is_some_and(|entry| {
                entry.complete.contains(&node_id)
                    && local.replica.copy.log.image.position >= entry.floor
            })
        });
        shards.map(|local| local.id).collect()
    }
}

pub(super) fn read_disk_positions(
    config: &NodeConfig,
    evidence: &Evidence,
    shards: &Shards,
) -> DiskPositions {
    let copies = shards.iter().map(|local| (local.id, local.replica.copy.log.image.position));
    let floors = evidence.floors.iter_floors().collect();
    DiskPositions { node_id: config.node_id, floors, copies: copies.collect() }
}

/// `floors` are known to have committed. `copies` end in records that may have.
///
/// After a fork on complete evidence, nothing depends on such a last record, which is then dropped
/// like any uncommitted one. After a declared fork, a client may have seen it.
pub fn find_lost_records(
    node_id: NodeId,
    table: &Table,
    floors: impl Iterator<Item = (ShardId, Position)>,
    copies: impl Iterator<Item = (ShardId, Position)>,
) -> Vec<LostRecords> {
    let positions = copies.map(|entry| (entry, false)).chain(floors.map(|entry| (entry, true)));
    let lost = positions.filter_map(|((shard, end), is_committed)| {
        let fork = table.get_assignment(shard)?.find_excluding_fork(end)?;
        let records = LostRecords { shard, end, is_committed };
        (is_committed || fork.declared_peers.contains(&node_id)).then_some((shard, records))
    });
    lost.collect::<BTreeMap<_, _>>().into_values().collect()
}
