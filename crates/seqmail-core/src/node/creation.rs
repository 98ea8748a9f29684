//! A node's creation, and how it gets its first table.

use super::Node;
use super::peers::depends_on_shards;
use crate::creation_check::CreationConflict;
use crate::format::DecodeError;
use crate::format::peer::{
    DecodedMessage, FrameHeader, PeerMessage, ReplicationMessage, TableMessage,
};
use crate::id::{CreationId, NodeId};
use crate::placement::Table;

impl Node {
    /// Makes the node accept no other creation. Call it before the first input.
    ///
    /// # Panics
    /// If the node has a table of another creation.
    pub fn set_recorded_creation(&mut self, creation_id: CreationId) {
        self.links.set_creation_id(creation_id);
    }

    /// Returns the id to record. An earlier record could outlive every copy of the first table, and
    /// so keep an interrupted `create` from being repeated.
    pub fn get_durable_creation_id(&self) -> Option<CreationId> {
        let table = self.tables.table.as_ref().filter(|_| self.storage.is_table_durable());
        table.map(|table| table.creation_id)
    }

    /// The driver must stop a node that has one.
    pub fn get_creation_conflict(&self) -> Option<&CreationConflict> {
        self.links.get_creation_conflict()
    }

    /// A node without a table may have peers of any creation, so it takes nothing else from them.
    pub(super) fn fetch_first_table<'a>(
        &mut self,
        peer: NodeId,
        header: &FrameHeader,
        messages: impl Iterator<Item = DecodedMessage<'a>>,
    ) -> Result<(), DecodeError> {
        for result in messages {
            let (message, body) = result?;
            match message {
                PeerMessage::Table(TableMessage::Full(table)) => self.offered_table = Some(table),
                // It only waits for a table, and ends with its connection.
                PeerMessage::Replication { message: ReplicationMessage::Probe { .. }, .. } => {
                    self.handle_peer_message(peer, message, body)?
                }
                message => self.fenced_peers.extend(depends_on_shards(&message).then_some(peer)),
            }
        }
        if let Some(table) = self.offered_table.take() {
            let has_creation = self.links.get_creation_id().is_some();
            // A table is of no use to a new node before its controller can admit one.
            if table.members.contains_key(&self.config.node_id)
                || (has_creation && header.join_version > 0)
            {
                self.install_first_table(*table);
            } else {
                self.offered_table = Some(table);
                if !has_creation {
                    self.links.start_creation_check(self.now);
                }
            }
        }
        self.tables.pull_from(self.now, peer, header.table_version, &self.config, &mut self.links);
        Ok(())
    }

    pub(super) fn install_first_table(&mut self, table: Table) {
        if self.links.accepts_creation(table.creation_id) {
            self.tables.install_first_table(table, &mut self.storage);
            self.apply_table();
        }
    }
}
