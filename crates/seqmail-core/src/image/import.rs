//! Adds checkpoint records to a shard's image.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{ActorImage, ChunkId, EdgeChange, ShardImage, ShardLog};
use crate::checkpoint::{ActorRecord, Delivery, DeliveryKind, Record};
use crate::format::chunk::{ChunkView, ChunkWriter, MIN_SHARED_BYTES};
use crate::format::encode_value;
use crate::format::message::Message;
use crate::format::tag::DeliveryTag;
use crate::id::{ActorId, GroupId, SequenceNumber};

/// The inbox chunks that one primary has imported. A checkpoint has a parked multicast once for each
/// former shard, and those copies join one chunk.
#[derive(Default)]
pub(crate) struct ImportedChunks {
    /// By sender and hash of the payload, the ascending ids of the chunks with one large message that can be joined.
    large_messages: FxHashMap<(ActorId, u64), Vec<ChunkId>>,
    /// The last chunk of each queue.
    last_ids: FxHashMap<QueueId, ChunkId>,
}

/// Deliveries that keep their order: those to one recipient, or the votes of one voter for it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct QueueId {
    recipient: ActorId,
    voter: Option<ActorId>,
}

impl ShardImage {
    /// Returns the number of actors and deliveries. It reads every chunk.
    pub fn count_items(&self) -> u64 {
        let mut item_count = self.actors.len() as u64;
        for (_, chunk) in self.iter_chunks() {
            ChunkView::parse_valid(chunk).visit_deliveries(|_, _, _| item_count += 1);
        }
        item_count
    }
}

impl ShardLog {
    /// Adds validated records to the open record. `is_vote` takes a sender's and a recipient's group.
    pub fn import_records(
        &mut self,
        records: &[Record],
        chunks: &mut ImportedChunks,
        is_vote: impl Fn(GroupId, GroupId) -> bool,
    ) {
        self.request_commit();
        // No primary of this cluster can resend a message of a pair that was closed before it.
        let close_notice = encode_value(&0_u64);
        // As when they were parked, a chunk has one recipient's small messages, or one other message.
        let get_parked_recipient = |record: &Record| match record {
            Record::Parked { deliveries, payload, .. } if payload.len() < MIN_SHARED_BYTES => {
                match deliveries[..] {
                    [delivery] if delivery.kind != DeliveryKind::Close => Some(delivery.recipient),
                    _ => None,
                }
            }
            _ => None,
        };
        let shares_chunk = |left: &Record, right: &Record| {
            get_parked_recipient(left).is_some_and(|left| Some(left) == get_parked_recipient(right))
        };
        for run in records.chunk_by(shares_chunk) {
            let (mut parked, mut queues) = (Vec::new(), Vec::new());
            for record in run {
                let (sender, payload, deliveries) = match record {
                    Record::Actor(actor) => {
                        self.import_actor(actor);
                        continue;
                    }
                    Record::Sent { sender, payload, deliveries }
                    | Record::Parked { sender, payload, deliveries } => {
                        (*sender, &payload[..], &deliveries[..])
                    }
                };
                let is_close = deliveries[0].kind == DeliveryKind::Close;
                let message = Message {
                    actor: sender,
                    payload: if is_close { &close_notice } else { payload },
                };
                if matches!(record, Record::Sent { .. }) {
                    self.insert_send(message, deliveries.iter().map(|it| (*it).into()));
                    continue;
                }
                parked.push((message, deliveries));
                queues.extend(deliveries.iter().map(|&Delivery { recipient, .. }| QueueId {
                    recipient,
                    voter: is_vote(sender.group, recipient.group).then_some(sender),
                }));
            }
            let id = match parked[..] {
                [] => continue,
                [(message, deliveries)] if message.payload.len() >= MIN_SHARED_BYTES => {
                    self.import_large_message(message, deliveries, &queues, chunks)
                }
                _ => self.import_chunk(&parked),
            };
            chunks.last_ids.extend(queues.into_iter().map(|queue| (queue, id)));
        }
    }

    /// Adds `deliveries` to the first chunk with an equal message that follows all of `queues`, or to a new one.
    fn import_large_message(
        &mut self,
        message: Message<'_>,
        deliveries: &[Delivery],
        queues: &[QueueId],
        chunks: &mut ImportedChunks,
    ) -> ChunkId {
        let last_id = queues.iter().filter_map(|queue| chunks.last_ids.get(queue)).max();
        let key = (message.actor, FxBuildHasher.hash_one(message.payload));
        let ids = chunks.large_messages.entry(key).or_default();
        let index = ids.partition_point(|id| Some(id) <= last_id);
        while let Some(&id) = ids.get(index) {
            let stored = self.image.find_chunk(id).expect("an import removes no chunk");
            let stored = ChunkView::parse_valid(stored);
            // A join journals the whole directory, which must cost less than another copy of the payload.
            if stored.get_directory_length() >= message.payload.len() {
                ids.remove(index);
                continue;
            }
            let (mut tags, mut stored_payload) = (Vec::new(), &[][..]);
            stored.visit_deliveries(|stored_message, _, tag| {
                stored_payload = stored_message.payload;
                tags.push(tag);
            });
            if stored_payload != message.payload {
                break;
            }
            tags.extend(deliveries.iter().map(|delivery| DeliveryTag::from(*delivery)));
            let mut chunk = ChunkWriter::default();
            chunk.write_message(message, tags);
            self.replace_deliveries(id, chunk);
            return id;
        }
        let id = self.import_chunk(&[(message, deliveries)]);
        ids.push(id);
        id
    }

    fn import_chunk(&mut self, messages: &[(Message<'_>, &[Delivery])]) -> ChunkId {
        let mut chunk = ChunkWriter::default();
        for (message, deliveries) in messages {
            chunk.write_message(*message, deliveries.iter().map(|delivery| (*delivery).into()));
        }
        self.add_inbox_chunk(chunk.finish().into())
    }

    fn import_actor(&mut self, record: &ActorRecord) {
        let ActorRecord { id, accepted_total, handled_total, .. } = *record;
        let sequence_floor = SequenceNumber(record.sequence_floor);
        let mut actor =
            ActorImage { id, accepted_total, handled_total, sequence_floor, ..Default::default() };
        for &(sender, count) in &record.inbound {
            actor.inbound.add_sender(sender, SequenceNumber(count));
        }
        for &(recipient, count) in &record.outbound {
            actor.outbound.push(recipient, SequenceNumber(count));
        }
        let slot = self.insert_actor(actor);
        if !record.voters.is_empty() {
            self.record_voters(slot, &record.voters);
        }
        if let Some(progress) = &record.step_progress {
            self.record_step_progress(slot, progress);
        }
        if let Some(history) = record.vote_history.as_deref() {
            self.record_vote_history(slot, history.clone());
        }
        if let Some(history) = record.edge_history.as_deref() {
            self.record_edge_change(slot, EdgeChange::Replace(history.clone()));
        }
        if !record.timers.is_empty() {
            self.record_timers(slot, record.timers.iter().map(|timer| (timer.id, Some(*timer))));
        }
        if let Some(state) = &record.state {
            self.record_state(slot, state);
        }
    }
}
