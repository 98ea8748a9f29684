//! Detects a replica that has lost commits, from what other nodes have seen.
//!
//! Each node tells its partners two things, which they journal:
//!
//! - A *floor* for each shard of which it is the primary: a position that has committed. No
//!   takeover continues below one.
//! - A *mark*: how far its journal is durable. A disk that has recovered less is old, and none of
//!   its replicas continues alone, since it may also lack commits whose floor was never announced.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::takeover::has_absent_replica;
use crate::config::NodeConfig;
use crate::format::peer::{DiskMark, EvidenceMessage, PeerMessage};
use crate::format::{DecodeError, decode_value, encode_value};
use crate::id::{NodeId, Position, ShardId};
use crate::journal::Lsn;
use crate::link::Links;
use crate::placement::Table;
use crate::storage::{Recovered, Storage};
use crate::time::Instant;

/// Bounds the writes that a busy partner causes on an idle node.
const STORE_INTERVAL: Duration = Duration::from_millis(200);
/// How many times a waiting takeover is sent evidence within `Timeouts::cold_start`.
const RESENDS_PER_COLD_START: u32 = 8;

#[derive(Default)]
pub(crate) struct Evidence {
    stored: StoredEvidence,
    is_store_due: bool,
    next_store_at: Instant,
    /// The entry that ended `StoredEvidence::restart`.
    verified_lsn: Option<Lsn>,
    /// This node's shards that have committed since the last tick.
    unannounced_shards: BTreeSet<ShardId>,
    announced_mark: DiskMark,
    /// The partners whose current connection has been given every announcement.
    informed_partners: BTreeSet<NodeId>,
    /// The shards whose takeover was waiting at the last resend.
    waiting_shards: BTreeSet<ShardId>,
    next_resend_at: Instant,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredEvidence {
    /// Only those above the table's floor.
    floors: BTreeMap<ShardId, Position>,
    marks: BTreeMap<NodeId, DiskMark>,
    /// Lasts, through further restarts, until no complete replica of this node may be old. The
    /// node announces no mark meanwhile, so its new writes cannot hide what it had lost.
    restart: Option<Restart>,
}

#[derive(Serialize, Deserialize)]
struct Restart {
    recovered_mark: DiskMark,
    is_disk_old: bool,
}

impl Evidence {
    /// Call before anything is appended to `storage`.
    pub fn recover(recovered: &Recovered, storage: &mut Storage) -> Result<Self, DecodeError> {
        let stored = recovered.evidence.as_deref().map(decode_value).transpose()?;
        let mut evidence = Self { stored: stored.unwrap_or_default(), ..Self::default() };
        if let Some(table) = recovered.table.as_ref().filter(|_| evidence.stored.restart.is_none())
        {
            let recovered_mark =
                DiskMark { table_version: table.version, durable_end: storage.get_durable_end() };
            evidence.stored.restart = Some(Restart { recovered_mark, is_disk_old: false });
            evidence.append_to_journal(storage);
        }
        Ok(evidence)
    }

    pub fn get_floor(&self, shard: ShardId) -> Position {
        self.stored.floors.get(&shard).copied().unwrap_or_default()
    }

    /// Whether an earlier run of this node had synced more than it recovered.
    pub fn is_disk_old(&self) -> bool {
        self.stored.restart.as_ref().is_some_and(|restart| restart.is_disk_old)
    }

    /// Call when this node, as the primary, has committed `position`.
    pub fn record_commit(&mut self, shard: ShardId, position: Position) {
        if raise_entry(&mut self.stored.floors, shard, position) {
            self.unannounced_shards.insert(shard);
        }
    }

    /// Call when the node is admitted, and has no complete replica that may be old.
    pub fn handle_replicas_verified(&mut self, storage: &mut Storage) {
        if self.stored.restart.take().is_some() {
            self.verified_lsn = Some(self.append_to_journal(storage));
        }
    }

    pub fn handle_message(&mut self, peer: NodeId, message: EvidenceMessage) {
        match message {
            EvidenceMessage::Floors(floors) => {
                for (shard, position) in floors {
                    self.is_store_due |= raise_entry(&mut self.stored.floors, shard, position);
                }
            }
            EvidenceMessage::Synced { mark, has_new_updates } => {
                // Storing every mark would raise this node's own, and no journal would become idle.
                self.is_store_due |=
                    raise_entry(&mut self.stored.marks, peer, mark) && has_new_updates;
            }
            EvidenceMessage::Observed(mark) => {
                if let Some(Restart { recovered_mark, is_disk_old }) = &mut self.stored.restart
                    && mark > *recovered_mark
                    && !mem::replace(is_disk_old, true)
                {
                    tracing::error!(%peer, ?mark, ?recovered_mark, "the disk has lost synced writes");
                    self.is_store_due = true;
                }
            }
        }
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.informed_partners.remove(&peer);
    }

    pub fn handle_tick(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        table: &Table,
        storage: &mut Storage,
        links: &mut Links,
    ) {
        self.stored.floors.retain(|shard, floor| {
            table.get_assignment(*shard).is_some_and(|assignment| *floor > assignment.floor)
        });
        self.stored.marks.retain(|node_id, _| table.members.contains_key(node_id));
        self.announce_progress(config.node_id, table, storage, links);
        if self.is_store_due && now >= self.next_store_at {
            self.next_store_at = now + STORE_INTERVAL;
            self.append_to_journal(storage);
        }
        if now >= self.next_resend_at {
            self.next_resend_at = now + config.timeouts.cold_start / RESENDS_PER_COLD_START;
            self.resend_to_waiting_takeovers(table, links);
        }
    }

    pub fn append_to_journal(&mut self, storage: &mut Storage) -> Lsn {
        self.is_store_due = false;
        storage.append_evidence(encode_value(&self.stored))
    }

    /// Tells `primary`, which is taking over `shard`, what this node knows of both.
    pub fn send_to_primary(&self, shard: ShardId, primary: NodeId, links: &mut Links) {
        let floor = self.stored.floors.get(&shard).map(|floor| vec![(shard, *floor)]);
        let mark = self.stored.marks.get(&primary).copied();
        let messages = [floor.map(EvidenceMessage::Floors), mark.map(EvidenceMessage::Observed)];
        for message in messages.into_iter().flatten() {
            links.send(primary, PeerMessage::Evidence(message), vec![]);
        }
    }

    fn announce_progress(
        &mut self,
        node_id: NodeId,
        table: &Table,
        storage: &Storage,
        links: &mut Links,
    ) {
        let previous_mark = self.announced_mark;
        if self.stored.restart.is_none()
            && self.verified_lsn.is_none_or(|lsn| storage.is_durable(lsn))
        {
            let table_version = if storage.is_table_durable() {
                table.version
            } else {
                previous_mark.table_version
            };
            self.announced_mark =
                DiskMark { table_version, durable_end: storage.get_durable_end() };
        }
        let mark = self.announced_mark;
        let has_new_updates = storage.has_update_from(previous_mark.durable_end);
        let unannounced_shards = mem::take(&mut self.unannounced_shards);
        let connected = links.iter_links().filter(|(_, link)| link.get_hello().is_some());
        let partners = connected.map(|(peer, _)| peer).filter(|peer| links.is_partner(*peer));
        let informed_partners = mem::replace(&mut self.informed_partners, partners.collect());
        for &peer in &self.informed_partners {
            let is_new_partner = !informed_partners.contains(&peer);
            let floors: Vec<_> = if is_new_partner {
                let is_own =
                    |shard: &ShardId| table.assignments[shard.to_index()].primary == Some(node_id);
                let shards = self.stored.floors.keys().copied().filter(is_own);
                shards.map(|shard| (shard, self.get_floor(shard))).collect()
            } else {
                unannounced_shards.iter().map(|shard| (*shard, self.get_floor(*shard))).collect()
            };
            let mut send =
                |message| links.send_with_next_frame(peer, PeerMessage::Evidence(message), vec![]);
            if !floors.is_empty() {
                send(EvidenceMessage::Floors(floors));
            }
            if is_new_partner || mark != previous_mark {
                send(EvidenceMessage::Synced {
                    mark,
                    has_new_updates: has_new_updates || is_new_partner,
                });
            }
        }
    }

    /// A takeover cannot tell which nodes have been partners of its replicas, so they send unasked.
    /// An ordinary failover ends between two calls, and so causes no dials.
    fn resend_to_waiting_takeovers(&mut self, table: &Table, links: &mut Links) {
        let previous_shards = mem::take(&mut self.waiting_shards);
        for (shard, assignment) in table.iter_assignments() {
            if let Some(primary) = assignment.primary
                && assignment.get_serving_primary().is_none()
                && has_absent_replica(assignment, table)
            {
                self.waiting_shards.insert(shard);
                if previous_shards.contains(&shard) {
                    self.send_to_primary(shard, primary, links);
                }
            }
        }
    }
}

/// Returns whether `value` is higher than the entry was.
fn raise_entry<K: Ord, V: Copy + Default + Ord>(
    map: &mut BTreeMap<K, V>,
    key: K,
    value: V,
) -> bool {
    let entry = map.entry(key).or_default();
    mem::replace(entry, value.max(*entry)) < value
}
