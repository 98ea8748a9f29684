//! The shares that this node holds for other nodes' shards.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::BatchId;
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::peer::{PeerMessage, StagingMessage};
use crate::id::{NodeId, Position, ShardId};
use crate::journal::Lsn;
use crate::link::Links;
use crate::placement::Table;
use crate::storage::Storage;
use crate::time::Instant;

/// A share that no later share has released by this age has its shard asked for a floor.
const FLOOR_QUERY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ShareHeader {
    pub shard: ShardId,
    pub position: Position,
    /// No replica that can be promoted needs the shard's shares before this position.
    pub floor: Position,
}

#[derive(Default)]
pub(crate) struct ShareStore {
    shares: BTreeMap<(ShardId, Position), Share>,
    unsynced: VecDeque<(Lsn, NodeId, BatchId)>,
    next_query_at: Instant,
}

struct Share {
    bytes: Bytes,
    /// The message that carried the share. Lanes refer to offsets in it.
    batch: Bytes,
    lsn: Lsn,
    received_at: Instant,
}

impl ShareStore {
    pub fn get_share(&self, shard: ShardId, position: Position) -> Option<&Bytes> {
        self.shares.get(&(shard, position)).map(|share| &share.bytes)
    }

    pub fn get_batch(&self, shard: ShardId, position: Position) -> Option<&Bytes> {
        self.shares.get(&(shard, position)).map(|share| &share.batch)
    }

    /// Returns the oldest journal entry that is still needed, and the size of all shares.
    pub fn get_pin(&self) -> Option<(Lsn, usize)> {
        let lsn = self.shares.values().map(|share| share.lsn).min()?;
        Some((lsn, self.shares.values().map(|share| share.bytes.len()).sum()))
    }

    /// Adds the shares of the batch in journal entry `lsn`.
    pub fn insert_batch(
        &mut self,
        now: Instant,
        lsn: Lsn,
        batch: &Bytes,
    ) -> Result<(), DecodeError> {
        let mut reader = Reader::new(batch);
        while !reader.is_empty() {
            let ShareHeader { shard, position, floor } = reader.read_value()?;
            let length = reader.read_u32()?;
            let bytes = batch.slice_ref(reader.read_exact(length as usize)?);
            self.release_before(shard, floor);
            let share = Share { bytes, batch: batch.clone(), lsn, received_at: now };
            self.shares.insert((shard, position), share);
        }
        Ok(())
    }

    pub fn acknowledge_when_durable(&mut self, lsn: Lsn, peer: NodeId, batch: BatchId) {
        self.unsynced.push_back((lsn, peer, batch));
    }

    pub fn release_before(&mut self, shard: ShardId, floor: Position) {
        while let Some((&key, _)) =
            self.shares.range((shard, Position::default())..(shard, floor)).next()
        {
            self.shares.remove(&key);
        }
    }

    pub fn handle_synced(&mut self, storage: &Storage, links: &mut Links) {
        while let Some(&(lsn, peer, batch)) = self.unsynced.front()
            && storage.is_durable(lsn)
        {
            self.unsynced.pop_front();
            links.send(peer, PeerMessage::Staging(StagingMessage::Staged { batch }), vec![]);
        }
    }

    /// A sender that has restarted uses the same batch ids again.
    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.unsynced.retain(|(_, sender, _)| *sender != peer);
    }

    pub fn query_floors(&mut self, now: Instant, table: &Table, links: &mut Links) {
        if now < self.next_query_at {
            return;
        }
        self.next_query_at = now + FLOOR_QUERY_INTERVAL;
        let is_old = |share: &Share| now - share.received_at > FLOOR_QUERY_INTERVAL;
        let old = self.shares.iter().filter(|(_, share)| is_old(share));
        for shard in old.map(|((shard, _), _)| *shard).collect::<BTreeSet<_>>() {
            if let Some(primary) =
                table.get_assignment(shard).and_then(|entry| entry.get_serving_primary())
            {
                let query = PeerMessage::Staging(StagingMessage::QueryFloor { shard });
                links.send(primary, query, vec![]);
            }
        }
    }

    /// Journals every share again, so that their old entries can be truncated.
    pub fn write_checkpoint(&mut self, storage: &mut Storage) {
        for (&(shard, position), share) in &mut self.shares {
            let mut header = Vec::new();
            let floor = Position::default();
            crate::format::append_value(&mut header, &ShareHeader { shard, position, floor });
            header.extend_from_slice(&(share.bytes.len() as u32).to_le_bytes());
            share.lsn = storage.append_shares(vec![header.into(), share.bytes.clone()]);
        }
        storage.set_share_pin(self.get_pin());
    }
}
