//! Converts a shard's image to checkpoint records.

use std::collections::VecDeque;

use bytes::Bytes;

use super::actor_copy::CopyHandle;
use super::{ActorImage, SavedState, ShardLog};
use crate::checkpoint::{ActorRecord, Delivery, DeliveryKind, ExtentContent, PART_BYTES, Record};
use crate::format::append_value;
use crate::format::chunk::ChunkView;
use crate::format::client::SnapshotContent;
use crate::turn::MAX_VOTE_HEADER_BYTES;

/// A copy of an image that shares its states and chunks, and frees them as it is read.
pub(crate) struct ShardSnapshot {
    content: SnapshotContent,
    records: VecDeque<Record>,
    /// The actors that join `records` once their states are converted.
    unconverted: VecDeque<ActorRecord>,
    /// Whether some of those are with the driver.
    is_converting: bool,
    /// Present until every actor has been added to `records`.
    copy: Option<CopyHandle>,
    /// Each with whether it is an outbox chunk. They are decoded once `records` is empty.
    chunks: VecDeque<(bool, Bytes)>,
}

impl ShardSnapshot {
    /// `log` must have no open record. `copy_actors` must follow while `is_copying` holds.
    pub fn start(log: &mut ShardLog, content: SnapshotContent) -> Self {
        let copy = Some(log.image.start_actor_copy(content));
        let chunks = log.image.iter_chunks().map(|(id, bytes)| (id.is_outbox(), bytes.clone()));
        let (records, unconverted) = Default::default();
        Self { content, records, unconverted, is_converting: false, copy, chunks: chunks.collect() }
    }

    pub fn is_copying(&self) -> bool {
        self.copy.is_some()
    }

    /// Copies up to `max_count` actors from the primary that has started it. Returns their number.
    pub fn copy_actors(&mut self, max_count: usize, log: &mut ShardLog) -> usize {
        let previous_count = self.records.len();
        let add_record = |record| self.records.push_back(Record::Actor(record));
        self.copy = (self.copy.take())
            .and_then(|copy| log.image.continue_actor_copy(copy, max_count, add_record));
        self.records.len() - previous_count
    }

    /// Withholds each of the last `count` copied actors for which `needs_conversion` holds.
    pub fn withhold_actors(
        &mut self,
        count: usize,
        needs_conversion: impl Fn(&ActorRecord) -> bool,
    ) {
        for record in self.records.split_off(self.records.len() - count) {
            match record {
                Record::Actor(actor) if needs_conversion(&actor) => {
                    self.unconverted.push_back(actor)
                }
                record => self.records.push_back(record),
            }
        }
    }

    /// Removes withheld actors with about `max_bytes` of state, if nothing else can be read now.
    /// `add_converted` must follow.
    pub fn take_unconverted(&mut self, max_bytes: usize) -> Option<Vec<ActorRecord>> {
        if self.has_record() || self.is_converting || self.unconverted.is_empty() {
            return None;
        }
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while byte_count < max_bytes
            && let Some(record) = self.unconverted.pop_front()
        {
            byte_count += record.state.as_ref().map_or(0, Bytes::len);
            records.push(record);
        }
        self.is_converting = true;
        Some(records)
    }

    pub fn add_converted(&mut self, records: Vec<ActorRecord>) {
        self.records.extend(records.into_iter().map(Record::Actor));
        self.is_converting = false;
    }

    pub fn has_record(&self) -> bool {
        !self.records.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.chunks.is_empty() && !self.has_pending_actor()
    }

    /// Removes and encodes the next records.
    pub fn take_part(&mut self) -> Bytes {
        let mut part = Vec::new();
        while part.len() < PART_BYTES {
            let Some(record) = self.pop_record() else { break };
            append_value(&mut part, &record);
        }
        part.into()
    }

    /// Removes about `max_bytes` of records. It copies no large state, and at most a part of the rest.
    pub fn take_extent(&mut self, max_bytes: usize) -> (ExtentContent, Vec<Record>) {
        let (mut content, mut records) = (ExtentContent::default(), Vec::new());
        while content.get_total_bytes() < max_bytes && content.get_record_bytes() < PART_BYTES {
            let Some(record) = self.pop_record() else { break };
            content.add_record(&record);
            records.push(record);
        }
        (content, records)
    }

    /// Undoes the last `take_extent`.
    pub fn return_records(&mut self, records: Vec<Record>) {
        records.into_iter().rev().for_each(|record| self.records.push_front(record));
    }

    fn has_pending_actor(&self) -> bool {
        self.is_copying() || self.is_converting || !self.unconverted.is_empty()
    }

    fn pop_record(&mut self) -> Option<Record> {
        while self.records.is_empty() && !self.has_pending_actor() {
            let (is_outbox, chunk) = self.chunks.pop_front()?;
            self.decode_chunk(is_outbox, &chunk);
        }
        self.records.pop_front()
    }

    fn decode_chunk(&mut self, is_outbox: bool, chunk: &Bytes) {
        let mut last_offset = None;
        ChunkView::parse_valid(chunk).visit_deliveries(|message, offset, tag| {
            let (sender, delivery) = (message.actor, Delivery::from(tag));
            if last_offset.replace(offset) == Some(offset)
                && let Some(Record::Sent { deliveries, .. } | Record::Parked { deliveries, .. }) =
                    self.records.back_mut()
            {
                return deliveries.push(delivery);
            }
            // The payload of a close is a table version, which means nothing to another cluster.
            let payload = match (self.content, delivery.kind) {
                (_, DeliveryKind::Close) => Bytes::new(),
                (SnapshotContent::Counters, _) => chunk.slice_ref(
                    &message.payload[..message.payload.len().min(MAX_VOTE_HEADER_BYTES)],
                ),
                (SnapshotContent::Everything, _) => chunk.slice_ref(message.payload),
            };
            self.records.push_back(match is_outbox {
                true => Record::Sent { sender, payload, deliveries: vec![delivery] },
                false => Record::Parked { sender, payload, deliveries: vec![delivery] },
            });
        });
    }
}

impl ActorImage {
    pub(super) fn build_record(&mut self, content: SnapshotContent) -> ActorRecord {
        let has_state = content == SnapshotContent::Everything && !self.is_removed();
        let state = self.state.as_mut().filter(|_| has_state);
        ActorRecord {
            id: self.id,
            accepted_total: self.accepted_total,
            handled_total: self.handled_total,
            sequence_floor: self.sequence_floor.0,
            inbound: self.inbound.iter_pairs().collect(),
            outbound: self.outbound.iter_pairs().collect(),
            voters: self
                .voters
                .iter()
                .map(|index| self.inbound.get_peer(*index as usize))
                .collect(),
            timers: self.timers.list_timers(),
            state: state.map(SavedState::share_bytes),
            step_progress: self.step_progress.as_deref().cloned(),
            vote_history: self.vote_history.clone(),
            edge_history: self.edge_history.clone(),
        }
    }
}
