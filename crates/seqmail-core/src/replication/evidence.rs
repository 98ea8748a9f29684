//! What a node keeps about other nodes' commits, so that a restarted replica can be shown to be
//! current or old. `controller/confirmation.rs` has the decision.

use std::collections::BTreeMap;
use std::time::Duration;

use super::disk_marks::{DiskMarks, PartnerMarks};
use super::floors::{Floors, Scope};
use super::witness_answers::WitnessAnswers;
use super::witness_requests::FloorList;
use crate::format::codec::Reader;
use crate::format::peer::{
    DiskMark, EvidenceMessage, FloorReport, PeerMessage, ReplicationMessage,
};
use crate::format::{DecodeError, encode_value};
use crate::id::{NodeId, Position, ShardId};
use crate::journal::Lsn;
use crate::link::Sender;
use crate::placement::Table;
use crate::storage::{Priority, Recovered, Storage};
use crate::time::Instant;

/// Floors that nothing here depends on are stored at this interval, which bounds the writes that a
/// busy partner causes on an idle node.
const STORE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Evidence {
    pub floors: Floors,
    disk_marks: DiskMarks,
    /// The last journal entry with floors.
    stored_lsn: Option<Lsn>,
    next_store_at: Instant,
    answers: WitnessAnswers,
    /// Of the last table. Reports are frequent, and a table may have thousands of shards.
    has_unconfirmed_replica: bool,
}

impl Evidence {
    /// Call before anything is appended to `storage`.
    pub fn recover(recovered: &Recovered, storage: &Storage) -> Result<Self, DecodeError> {
        let mut floors = Floors::default();
        if let Some(entry) = &recovered.version_1_evidence {
            let stored: BTreeMap<ShardId, Position> = Reader::new(entry).read_value()?;
            stored.into_iter().for_each(|(shard, floor)| floors.raise_floor(shard, floor));
        }
        let mut partner_marks = PartnerMarks::new();
        for entry in &recovered.evidence_entries {
            let mut reader = Reader::new(entry);
            partner_marks = reader.read_value::<Option<_>>()?.unwrap_or(partner_marks);
            floors.merge_encoded(reader.get_remainder())?;
        }
        let recovered_mark = DiskMark {
            table_version: recovered.table.as_ref().map_or(0, |table| table.version),
            durable_end: storage.get_durable_end(),
        };
        let disk_marks = DiskMarks::new(recovered_mark, partner_marks);
        Ok(Self { floors, disk_marks, ..Self::default() })
    }

    /// Whether a partner has seen this node's disk ahead of what this run recovered.
    pub fn has_lost_writes(&self) -> bool {
        self.disk_marks.has_lost_writes
    }

    /// Call before appending anything that may depend on a floor.
    pub fn store_floors(&mut self, storage: &mut Storage) {
        if self.floors.has_unstored_change()
            && !(planted_bug!(FloorsNotJournaled) && self.stored_lsn.is_some())
        {
            self.append_to_journal(false, false, storage);
        }
    }

    /// Makes the next frame to `peer` carry the floors on which `message` depends.
    pub fn attach_floors(&mut self, peer: NodeId, message: &ReplicationMessage) {
        match message {
            // Every feed and every fetch starts with these.
            ReplicationMessage::Probe { .. } | ReplicationMessage::ProbeReply { .. } => {
                self.floors.request_scope(peer, Scope::All)
            }
            ReplicationMessage::Update(..) => self.floors.request_scope(peer, Scope::FirstHand),
            _ => {}
        }
    }

    pub fn write_checkpoint(&mut self, storage: &mut Storage) {
        self.append_to_journal(true, true, storage);
    }

    /// Stores `floors` as their witness, and then tells `primary`.
    pub fn handle_witness_request(
        &mut self,
        now: Instant,
        primary: NodeId,
        floors: FloorList,
        storage: &mut Storage,
    ) {
        for &(shard, position) in floors.iter() {
            self.floors.raise_unshared_floor(shard, position);
        }
        self.store_floors(storage);
        // Without an entry, the request has raised no floor.
        self.answers.add_request(now, self.stored_lsn.unwrap_or_default(), primary, floors);
    }

    /// Returns when to call again. A request waits up to `max_wait` to share a write with another.
    pub fn answer_witness_requests(
        &mut self,
        now: Instant,
        max_wait: Duration,
        storage: &mut Storage,
        sender: &mut Sender,
    ) -> Instant {
        while let Some((primary, floors)) = self.answers.poll_answer(storage.get_durable_end()) {
            floors.iter().for_each(|&(shard, position)| self.floors.share_floor(shard, position));
            let message = EvidenceMessage::FloorsStored(floors);
            sender.send(primary, PeerMessage::Evidence(message));
        }
        let write_at = self.answers.poll_write_time(now, max_wait);
        if write_at > now {
            return write_at;
        }
        storage.hasten_write(Priority::Commit);
        Instant::NEVER
    }

    pub fn handle_mark(&mut self, peer: NodeId, mark: DiskMark, sender: &mut Sender) {
        self.disk_marks.handle_mark(peer, mark, sender);
    }

    pub fn handle_observed_mark(&mut self, peer: NodeId, mark: DiskMark) {
        self.disk_marks.handle_observed_mark(peer, mark);
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.floors.handle_link_reset(peer);
        self.disk_marks.handle_link_reset(peer);
        self.answers.handle_link_reset(peer);
    }

    /// Call with each table that lists this node as admitted.
    pub fn handle_table(&mut self, table: &Table, storage: &mut Storage) {
        self.has_unconfirmed_replica = table.has_unconfirmed_replica();
        if self.floors.handle_table(table) {
            self.write_checkpoint(storage);
        }
    }

    pub fn handle_tick(
        &mut self,
        now: Instant,
        table: &Table,
        storage: &mut Storage,
        sender: &mut Sender,
    ) {
        self.disk_marks.handle_tick(table, storage, sender);
        if now >= self.next_store_at && self.floors.has_unstored_change() {
            self.next_store_at = now + STORE_INTERVAL;
            self.append_to_journal(false, true, storage);
        }
    }

    /// Answers the table's request for floors, if it has one. The caller has checked that the node
    /// is admitted and that the table is durable, so no floor can arrive from an absent node.
    pub fn build_report(&self, table: &Table) -> Option<FloorReport> {
        let higher_floors = table.iter_assignments().filter_map(|(shard, assignment)| {
            let floor = self.floors.get_floor(shard);
            (floor > assignment.unconfirmed_position?).then_some((shard, floor))
        });
        self.has_unconfirmed_replica.then(|| FloorReport {
            query_version: table.recovery.query_version,
            higher_floors: higher_floors.collect(),
        })
    }

    /// The first entry of each run is a checkpoint, which pins the journal for the later ones.
    fn append_to_journal(&mut self, is_checkpoint: bool, has_marks: bool, storage: &mut Storage) {
        let is_checkpoint = is_checkpoint || self.stored_lsn.is_none();
        let marks = (has_marks || is_checkpoint).then_some(&self.disk_marks.partner_marks);
        let parts = [encode_value(&marks), self.floors.encode_for_journal(is_checkpoint)];
        self.stored_lsn =
            Some(storage.append_evidence(parts.map(Into::into).into(), is_checkpoint));
    }
}
