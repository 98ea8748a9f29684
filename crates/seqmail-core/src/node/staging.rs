//! Sends the shares of sealed records to their holders, and handles the staging messages.

use bytes::Bytes;

use super::Node;
use crate::format::DecodeError;
use crate::format::peer::{PeerMessage, StagingMessage};
use crate::id::NodeId;
use crate::image::ChunkId;
use crate::staging::{BatchBuilder, ShareHeader, StagedLayout};

impl Node {
    /// Waits for the node's other shards to seal, so that one frame per link carries a whole round.
    pub(super) fn stage_records(&mut self) {
        let is_busy = self.has_ready_turn();
        let environment = &mut self.environment;
        let Some(table) = &self.tables.table else { return };
        let records = self.shards.iter().filter_map(|local| local.replica.get_staged());
        self.deadline = records.clone().fold(self.deadline, |at, all| at.min(all.get_deadline()));
        let due = records.flat_map(|records| records.iter_due());
        let (sealed_at, total_bytes) = due
            .fold((environment.now, 0), |(first, sum), due| (first.min(due.2), sum + due.1.len()));
        let stage_at = sealed_at + self.batching.get_transmit_delay();
        if total_bytes == 0 {
            return;
        } else if is_busy && environment.now < stage_at {
            self.deadline = self.deadline.min(stage_at);
            return;
        }
        self.batch_count += 1;
        let (batch, route_version) = (self.batch_count, self.outbox.route_version);
        let can_hold = |holder| {
            table.is_eligible(holder)
                && table.members[&holder].machine != environment.config.machine
                && !environment.lagging_holders.contains(holder)
                && environment.links.get_link(holder).is_some_and(|link| link.get_hello().is_some())
        };
        let mut builder = BatchBuilder::new(table, total_bytes);
        let mut all_shares = Vec::new();
        for local in self.shards.iter_mut() {
            let (shard, floor) = (local.id, local.replica.get_share_floor());
            let due = local.replica.get_staged().into_iter().flat_map(|all| all.iter_due());
            let due: Vec<_> = due.map(|(position, chunk, _)| (position, chunk.clone())).collect();
            for (position, chunk) in due {
                let index = local.replica.copy.log.get_chunk_index_mut(position.index);
                let index = index.expect("a record that the backup lacks is not committed");
                let header = ShareHeader { shard, position, floor };
                let (shares, offsets) = builder.add_chunk(&header, (&chunk, index), can_hold);
                index.staged = Some(StagedLayout { batch, position, route_version, offsets });
                all_shares.push((shard, shares));
            }
        }
        let buffers = builder.finish();
        for (shard, shares) in all_shares {
            let records =
                self.shards.get_mut(shard).and_then(|local| local.replica.get_staged_mut());
            records.expect("a primary").mark_sent((batch, &buffers), shares, environment);
        }
        for (holder, bytes) in buffers {
            let message = PeerMessage::Staging(StagingMessage::Stage { batch });
            environment.links.send(holder, message, vec![bytes]);
        }
        // A record without holders can go to the backup at once.
        self.deadline = environment.now;
    }

    pub(super) fn release_staged_chunks(&mut self) {
        let (now, max_age) = (self.environment.now, self.environment.config.timeouts.park_delay);
        for local in self.shards.iter_mut() {
            for id in local.replica.release_staged_chunks(now, max_age) {
                self.outbox.forget_staging(local.id, id);
            }
        }
    }

    pub(super) fn handle_lost_holder(&mut self, holder: NodeId) {
        self.environment.lagging_holders.handle_ack(holder, u64::MAX);
        for records in self.shards.iter_mut().filter_map(|local| local.replica.get_staged_mut()) {
            records.handle_lost_holder(self.environment.now, holder);
        }
    }

    pub(super) fn handle_staging_message(
        &mut self,
        peer: NodeId,
        message: StagingMessage,
        body: Bytes,
    ) -> Result<(), DecodeError> {
        let environment = &mut self.environment;
        let mut reply = |message, body| {
            environment.links.send(peer, PeerMessage::Staging(message), body);
        };
        match message {
            StagingMessage::Stage { batch } => {
                let lsn = environment.storage.get_next_lsn();
                self.shares.insert_batch(environment.now, lsn, &body)?;
                environment.storage.append_shares(vec![body]);
                self.shares.acknowledge_when_durable(lsn, peer, batch);
            }
            StagingMessage::Staged { batch } => {
                environment.lagging_holders.handle_ack(peer, batch);
                for local in self.shards.iter_mut() {
                    if let Some(records) = local.replica.get_staged_mut() {
                        records.handle_ack(environment.now, peer, batch);
                    }
                }
            }
            StagingMessage::Fetch { shard, position } => {
                let id = ChunkId { index: position.index, ordinal: 0 };
                let image = self.shards.get_mut(shard).map(|local| &local.replica.copy.log.image);
                if let Some(chunk) = image.and_then(|image| image.get_whole_chunk(id, position)) {
                    reply(StagingMessage::Chunk { shard, position }, vec![chunk.clone()]);
                } else if let Some(share) = self.shares.get_share(shard, position) {
                    reply(StagingMessage::Share { shard, position }, vec![share.clone()]);
                }
            }
            StagingMessage::Share { shard, position }
            | StagingMessage::Chunk { shard, position } => {
                let local = self.shards.get_mut(shard);
                match (local.and_then(|local| local.replica.get_collection()), message) {
                    (Some(collection), StagingMessage::Share { .. }) => {
                        collection.insert_share(position, peer, body)
                    }
                    (Some(collection), _) => collection.insert_chunk(position, body),
                    (None, _) => {}
                }
            }
            StagingMessage::QueryFloor { shard } => {
                if let Some(local) = self.shards.get_mut(shard) {
                    let floor = local.replica.get_share_floor();
                    reply(StagingMessage::Floor { shard, floor }, vec![]);
                }
            }
            StagingMessage::Floor { shard, floor } => self.shares.release_before(shard, floor),
        }
        Ok(())
    }
}
