//! Atomic commit: every change that a primary makes to its image also goes into the open record.
//!
//! A record is sealed only between turns, so a turn's receipts, state, timers and sends are always
//! in one record.

use std::mem;
use std::ops::Range;

use bytes::Bytes;

use super::operation::{
    ADD_INBOUND, ADD_OUTBOUND, IncrementWriter, RECEIPTS, REMOVE_INBOUND, REMOVE_OUTBOUND, SENDS,
    SET_INBOUND, STANDBY_INDEX, STATE, STEP_PROGRESS, TIMER_CHANGES, VOTERS, write_clock_offsets,
    write_pairs, write_patch_chunk, write_put_chunk, write_remove_chunk, write_reset_actor,
    write_tag, write_value,
};
use super::send_pattern::TurnSends;
use super::{
    ActorImage, ActorMut, ChunkId, ClockOffsets, EdgeChange, PendingTransfer, ShardImage, Update,
};
use crate::format::append_value;
use crate::format::chunk::{ChunkView, ChunkWriter};
use crate::format::codec::Writer;
use crate::format::message::Message;
use crate::format::patch::PatchWriter;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{ActorId, CLIENT_GROUP, Epoch, Position, RecordIndex, SequenceNumber, Slot};
use crate::prefetch::prefetch_range;
use crate::turn::{StepProgress, Timer, TimerId, TurnContext, Vote};

/// From this many deliveries, a turn's new pairs are added together.
const MIN_BULK_DELIVERY_COUNT: usize = 4096;
const MAX_PREFERRED_DELTA_BYTES: usize = 16 << 20;

/// A replica's image and, on a primary, the record that is being written.
#[derive(Default)]
pub(crate) struct ShardLog {
    /// Includes the open record's changes.
    pub image: ShardImage,

    operations: Vec<u8>,
    /// The open record's sends.
    outbox_chunk: ChunkWriter,
    inbox_chunk_count: u32,
    /// Something waits for the open record. Cleanup alone can wait for a later one.
    is_awaited: bool,
    /// The open record removes an inbound pair, so the ack of its close must wait for it.
    has_removed_sender: bool,
    /// The last record's sizes, so that the next one's buffers rarely grow.
    size_hints: SizeHints,
    pair_indexes: Vec<u32>,
    pair_runs: Vec<Range<u32>>,
}

#[derive(Default)]
struct SizeHints {
    operation_bytes: usize,
    chunk_bytes: usize,
}

impl ShardLog {
    pub fn new(image: ShardImage) -> Self {
        Self { image, ..Self::default() }
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn has_open_record(&self) -> bool {
        self.is_awaited || !self.operations.is_empty()
    }

    #[inline]
    pub fn get_open_bytes(&self) -> usize {
        self.operations.len() + self.outbox_chunk.get_length()
    }

    #[inline]
    pub fn get_outbox_bytes(&self) -> usize {
        self.image.outbox_bytes + self.outbox_chunk.get_length()
    }

    /// Returns the index whose commit makes every receipt, state and send so far durable.
    pub fn get_covering_index(&self) -> RecordIndex {
        RecordIndex(self.image.position.index + u64::from(self.is_awaited))
    }

    /// Like `get_covering_index`, and it also covers every received close.
    pub fn get_acknowledging_index(&self) -> RecordIndex {
        let is_open = self.is_awaited || self.has_removed_sender;
        RecordIndex(self.image.position.index + u64::from(is_open))
    }

    /// Asks for the open record to commit soon, even if it is empty.
    #[inline]
    pub fn request_commit(&mut self) {
        if !mem::replace(&mut self.is_awaited, true) {
            self.operations.reserve(self.size_hints.operation_bytes);
        }
    }

    /// Calls `visit` with the sender and the recipient of each delivery in the outbox chunks, the open
    /// one included. It skips a sender for which `find_slot` returns `None`.
    pub fn visit_outbox(
        &mut self,
        find_slot: impl Fn(ActorId) -> Option<Slot>,
        mut visit: impl FnMut(ActorMut<'_>, ActorId),
    ) {
        let ShardImage { actors, chunks, .. } = &mut self.image;
        let sealed = chunks.iter().filter(|(id, _)| id.is_outbox());
        let sealed = sealed.map(|(_, chunk)| ChunkView::parse_valid(&chunk.bytes));
        for chunk in sealed.chain([self.outbox_chunk.get_view()]) {
            chunk.visit_deliveries(|message, _, tag| {
                if let Some(slot) = find_slot(message.actor) {
                    visit(ActorMut(&mut actors[slot]), tag.get_recipient());
                }
            });
        }
    }

    pub fn create_actor(&mut self, id: ActorId) -> Slot {
        let slot = Slot::from_index(self.image.actors.len());
        self.image.actors.push(ActorImage { id, ..ActorImage::default() });
        write_reset_actor(&mut self.operations, slot, self.image.modify_actor(slot));
        slot
    }

    /// Adds an actor that has only totals and pairs.
    pub(super) fn insert_actor(&mut self, actor: ActorImage) -> Slot {
        let slot = Slot::from_index(self.image.actors.len());
        self.image.actors.push(actor);
        let actor = self.image.modify_actor(slot);
        write_reset_actor(&mut self.operations, slot, actor);
        write_pairs(&mut self.operations, ADD_INBOUND, slot, &actor.inbound, 0);
        write_pairs(&mut self.operations, ADD_OUTBOUND, slot, &actor.outbound, 0);
        slot
    }

    /// Adds a send whose deliveries have their sequence numbers already.
    pub(super) fn insert_send(
        &mut self,
        message: Message<'_>,
        tags: impl ExactSizeIterator<Item = DeliveryTag>,
    ) {
        self.outbox_chunk.write_message(message, tags);
    }

    /// Adds a pair whose next message is the one after `last_recorded`, and returns its index.
    pub fn add_sender(
        &mut self,
        slot: Slot,
        sender: ActorId,
        last_recorded: SequenceNumber,
    ) -> usize {
        let inbound = &mut self.image.modify_actor(slot).inbound;
        let index = inbound.add_sender(sender, last_recorded);
        write_pairs(&mut self.operations, ADD_INBOUND, slot, inbound, index);
        index
    }

    /// Moves a pair, with its pending messages, to the numbers of its next life.
    pub fn restart_sender(&mut self, slot: Slot, index: usize, last_recorded: SequenceNumber) {
        self.image.modify_actor(slot).inbound.restart_pair(index, last_recorded);
        write_tag(&mut self.operations, SET_INBOUND, slot);
        self.operations.write_length(index);
        self.operations.write_varint(last_recorded.0);
    }

    /// The last pair takes the removed pair's index. `request_commit_of_closes` must follow.
    pub fn remove_sender(&mut self, slot: Slot, index: usize) {
        self.has_removed_sender = true;
        self.image.modify_actor(slot).remove_sender(index);
        write_tag(&mut self.operations, REMOVE_INBOUND, slot);
        self.operations.write_length(index);
    }

    /// Forgets the pairs at `indexes`, which descend, and sends `notice` to close their other ends.
    /// `request_commit_of_closes` must follow.
    pub fn remove_recipients(&mut self, slot: Slot, indexes: &[usize], notice: &[u8]) {
        let actor = self.image.modify_actor(slot);
        let closes = indexes.iter().map(|&index| {
            let (recipient, sequence) =
                (actor.outbound.get_peer(index), actor.outbound.get_last_recorded(index));
            DeliveryTag::new(recipient, sequence, DeliveryKind::Close)
        });
        self.outbox_chunk.write_message(Message { actor: actor.id, payload: notice }, closes);
        for &index in indexes {
            actor.remove_recipient(index);
            write_tag(&mut self.operations, REMOVE_OUTBOUND, slot);
            self.operations.write_length(index);
        }
    }

    /// Call once for each tick. A shard with unacknowledged sends is likely to send again, and its
    /// sent and received closes then share that record and its frames.
    pub fn request_commit_of_closes(&mut self) {
        let has_close = self.outbox_chunk.get_length() > 0 || self.has_removed_sender;
        if has_close && self.image.outbox_bytes == 0 {
            self.request_commit();
        }
    }

    /// Counts one handled message for each item of `pair_indexes`, and one that was never counted as
    /// pending for each pair of `unqueued_ranges`. No pair is in both.
    #[inline]
    pub fn record_receipts(
        &mut self,
        slot: Slot,
        pair_indexes: impl Iterator<Item = u32>,
        unqueued_ranges: impl IntoIterator<Item = Range<u32>>,
    ) {
        self.request_commit();
        let ActorImage { inbound, handled_total, .. } = self.image.modify_actor(slot);
        // The order of receipts is not recorded. As a set, those of a round of votes are one run.
        self.pair_indexes.clear();
        let queued_pairs = pair_indexes.fold(0, |first_pairs, index| {
            let bit = 1_u64.unbounded_shl(index);
            if bit & !first_pairs == 0 {
                self.pair_indexes.push(index);
            }
            first_pairs | bit
        });
        let mut first_pairs = queued_pairs;
        for Range { start, end } in unqueued_ranges {
            inbound.increment_unqueued(start as usize..end as usize);
            *handled_total += u64::from(end - start);
            first_pairs |= u64::MAX.unbounded_shl(start) ^ u64::MAX.unbounded_shl(end);
            self.pair_runs.extend((end > u64::BITS).then_some(start.max(u64::BITS)..end));
        }
        iter_runs(queued_pairs)
            .for_each(|run| inbound.increment_range(run.start as usize..run.end as usize));
        let mut increments = IncrementWriter::new(&mut self.operations, RECEIPTS, slot);
        iter_runs(first_pairs).for_each(|run| increments.add_range(run));
        self.pair_runs.iter().for_each(|run| increments.add_range(run.clone()));
        self.pair_runs.clear();
        for &index in &self.pair_indexes {
            inbound.increment(index as usize);
            increments.add_range(index..index + 1);
        }
        *handled_total += u64::from(queued_pairs.count_ones()) + self.pair_indexes.len() as u64;
        increments.finish();
    }

    /// Gives each of the turn's deliveries its pair's next sequence number.
    #[inline]
    pub fn record_sends(&mut self, slot: Slot, context: &TurnContext) {
        if context.send_ends.is_empty() {
            return;
        }
        self.request_commit();
        let chunk = &mut self.outbox_chunk;
        chunk.messages.reserve(self.size_hints.chunk_bytes.saturating_sub(chunk.messages.len()));
        chunk.messages.extend_from_slice(&context.messages);
        let actor = self.image.modify_actor(slot);
        actor.accepted_total += context.recipients.len() as u64;
        let sends = TurnSends { recipients: &context.recipients, send_ends: &context.send_ends };
        let last_run = (actor.send_pattern.try_repeat(sends, &mut actor.outbound, chunk))
            .unwrap_or_else(|| self.number_deliveries(slot, context));
        let mut increments = IncrementWriter::new(&mut self.operations, SENDS, slot);
        self.pair_runs.drain(..).chain([last_run]).for_each(|run| increments.add_range(run));
        increments.finish();
        // The next turn's sends are likely as long. A store that misses the cache would hold up the
        // next atomic operation, which is the release of the node's lock.
        prefetch_range(self.outbox_chunk.messages.as_ptr_range().end, context.messages.len());
    }

    /// Finds or adds each delivery's pair, and writes its tag. Returns the last run of consecutive
    /// pairs, and leaves the others in `pair_runs`.
    fn number_deliveries(&mut self, slot: Slot, context: &TurnContext) -> Range<u32> {
        let (actor, chunk) = (&mut self.image.actors[slot], &mut self.outbox_chunk);
        let sends = TurnSends { recipients: &context.recipients, send_ends: &context.send_ends };
        let first_new_index = (context.recipients.len() >= MIN_BULK_DELIVERY_COUNT)
            .then(|| actor.add_new_recipients(&mut self.operations, slot, context))
            .flatten()
            .unwrap_or(usize::MAX);
        let get_kind = |index: usize| match index < first_new_index {
            true => DeliveryKind::Next,
            false => DeliveryKind::First,
        };
        // Actors usually send to their neighbors in the same order every time.
        let (mut run, mut message_offset) = (0..0, 0);
        for (length, positions) in sends.iter_messages() {
            chunk.write_entry(length, positions.len());
            for &recipient in &context.recipients[positions] {
                let tag = match actor.outbound.increment_at(run.end as usize, recipient) {
                    Some(sequence) => {
                        DeliveryTag::new(recipient, sequence, get_kind(run.end as usize))
                    }
                    None => {
                        let (index, kind) = match actor.outbound.find_index(recipient) {
                            Some(index) => (index, get_kind(index)),
                            None => {
                                let delivery = (recipient, message_offset);
                                actor.add_recipient(&mut self.operations, slot, context, delivery);
                                actor.outbound.update_hash_index();
                                (actor.outbound.get_length() - 1, DeliveryKind::First)
                            }
                        };
                        self.pair_runs.push(mem::replace(&mut run, index as u32..index as u32));
                        DeliveryTag::new(recipient, actor.outbound.increment(index), kind)
                    }
                };
                run.end += 1;
                chunk.write_tag(tag);
            }
            message_offset += length as u32;
        }
        let is_one_run = self.pair_runs.iter().all(Range::is_empty);
        actor.send_pattern.record_turn(is_one_run.then(|| run.clone()), &mut actor.outbound);
        run
    }

    /// Records the byte ranges in which `state` differs from the last appended state.
    pub fn record_state(&mut self, slot: Slot, state: &[u8]) {
        self.request_commit();
        let range = self.image.get_index_range(self.image.get_open_index());
        let saved = self.image.modify_actor(slot).state.get_or_insert_default();
        write_tag(&mut self.operations, STATE, slot);
        let start = self.operations.len();
        let mut patches = PatchWriter::new(&mut self.operations, state.len());
        patches.write_differences(0, saved.get_bytes(), state);
        patches.finish();
        if !saved.try_overwrite(state) {
            saved.patch_valid(range, slot, &self.operations[start..]);
        }
        self.prefetch_next_operations(start);
    }

    /// `patches` is one valid patch list.
    #[inline]
    pub fn record_patches(&mut self, slot: Slot, patches: &[u8]) {
        self.request_commit();
        let range = self.image.get_index_range(self.image.get_open_index());
        let saved = self.image.modify_actor(slot).state.get_or_insert_default();
        write_tag(&mut self.operations, STATE, slot);
        let start = self.operations.len();
        self.operations.extend_from_slice(patches);
        saved.patch_valid(range, slot, patches);
        self.prefetch_next_operations(start);
    }

    /// The next turn's operations are likely as long as those from `start`.
    #[inline(always)]
    fn prefetch_next_operations(&self, start: usize) {
        prefetch_range(self.operations.as_ptr_range().end, self.operations.len() - start + 64);
    }

    /// `None` cancels the timer.
    #[inline]
    pub fn record_timers(
        &mut self,
        slot: Slot,
        changes: impl Iterator<Item = (TimerId, Option<Timer>)> + Clone,
    ) {
        self.request_commit();
        let timers = &mut self.image.modify_actor(slot).timers;
        write_tag(&mut self.operations, TIMER_CHANGES, slot);
        self.operations.write_length(changes.clone().count());
        for (id, timer) in changes {
            timers.replace_timer(id, timer);
            self.operations.push(timer.is_some().into());
            match timer {
                Some(timer) => append_value(&mut self.operations, &timer),
                None => self.operations.write_varint(id.into()),
            }
        }
    }

    /// `voters` are sorted and distinct.
    pub fn record_voters(&mut self, slot: Slot, voters: &[ActorId]) {
        self.request_commit();
        let find_or_add = |voter: &ActorId| {
            let index = self.image.actors[slot].inbound.find_index(*voter);
            index.unwrap_or_else(|| self.add_sender(slot, *voter, SequenceNumber::default())) as u32
        };
        let indexes: Vec<_> = voters.iter().map(find_or_add).collect();
        write_value(&mut self.operations, VOTERS, slot, &indexes);
        self.image.modify_actor(slot).voters = indexes;
    }

    pub fn record_step_progress(&mut self, slot: Slot, progress: &StepProgress) {
        let stored = self.record_value(STEP_PROGRESS, slot, progress);
        stored.step_progress.get_or_insert_default().copy_from(progress);
    }

    /// Writes an operation with one value, and returns the actor to which the caller must apply it.
    pub(super) fn record_value(
        &mut self,
        tag: u8,
        slot: Slot,
        value: &impl serde::Serialize,
    ) -> &mut ActorImage {
        self.request_commit();
        write_value(&mut self.operations, tag, slot, value);
        self.image.modify_actor(slot)
    }

    pub fn record_edge_change(&mut self, slot: Slot, change: EdgeChange) {
        self.image.modify_actor(slot).record_edge_change(&mut self.operations, slot, change);
    }

    pub(super) fn record_clock_offsets(&mut self, offsets: ClockOffsets) {
        self.request_commit();
        write_clock_offsets(&mut self.operations, &offsets);
        self.image.clock_offsets = offsets;
    }

    /// Makes this replica and the backup keep the patches after `index`, so that either can send the
    /// standby a delta. Call it just before `seal_record`, since it alone is not worth a record.
    pub fn record_standby_index(&mut self, index: Option<RecordIndex>) {
        if mem::replace(&mut self.image.standby_index, index) != index {
            self.operations.push(STANDBY_INDEX);
            append_value(&mut self.operations, &index.map(|index| index.0));
        }
    }

    pub fn add_inbox_chunk(&mut self, bytes: Bytes) -> ChunkId {
        self.request_commit();
        self.inbox_chunk_count += 1;
        let id = ChunkId { index: self.image.get_open_index(), ordinal: self.inbox_chunk_count };
        self.put_chunk(id, bytes);
        id
    }

    pub fn put_chunk(&mut self, id: ChunkId, bytes: Bytes) {
        write_put_chunk(&mut self.operations, id, bytes.len());
        self.operations.extend_from_slice(&bytes);
        self.image.put_chunk(id, bytes, self.image.get_open_index());
    }

    /// Replaces an inbox chunk. If it keeps its messages, the record has only its directory.
    pub fn replace_deliveries(&mut self, id: ChunkId, mut chunk: ChunkWriter) {
        let stored = self.image.find_chunk(id).expect("a replaced chunk exists");
        let prefix_length = chunk.messages.len() * usize::from(stored.starts_with(&chunk.messages));
        let bytes = Bytes::from(chunk.finish());
        write_patch_chunk(&mut self.operations, id, &bytes, prefix_length);
        self.image.patch_chunk(id, bytes, prefix_length, self.image.get_open_index());
    }

    pub fn remove_chunk(&mut self, id: ChunkId) {
        write_remove_chunk(&mut self.operations, id);
        self.image.remove_chunk(id);
    }

    /// Closes the open record, which may be empty, as the next record of `epoch`.
    pub fn seal_record(&mut self, epoch: Epoch) -> Update {
        let base = self.image.position;
        let index = self.image.get_open_index();
        let end = Position { epoch, index: index.0 };
        let chunk = freeze_buffer(self.outbox_chunk.finish(), &mut self.size_hints.chunk_bytes);
        if !chunk.is_empty() {
            let id = ChunkId { index, ordinal: 0 };
            write_put_chunk(&mut self.operations, id, chunk.len());
            self.image.put_chunk(id, chunk.clone(), index);
        }
        let operations =
            freeze_buffer(mem::take(&mut self.operations), &mut self.size_hints.operation_bytes);
        self.inbox_chunk_count = 0;
        (self.is_awaited, self.has_removed_sender) = (false, false);
        self.image.advance_position(end);
        Update::new(Some(base), end, [operations, chunk])
    }

    /// Returns the update that brings a replica at `replica_position` to the last sealed record.
    pub fn build_transfer(&self, replica_position: Position) -> Update {
        self.start_transfer(replica_position).finish(&self.image)
    }

    /// Starts that update, and leaves the choice of its outbox chunks for later.
    pub fn start_transfer(&self, replica_position: Position) -> PendingTransfer {
        assert!(!self.has_open_record(), "a transfer must not contain part of an open record");
        let delta = self.image.start_transfer(replica_position);
        // A delta is applied and journaled in one piece. A full copy that is not much larger is
        // cheaper for the replica's other shards, since it is applied as it arrives.
        if delta.get_base().is_some() && delta.get_max_length() > MAX_PREFERRED_DELTA_BYTES {
            let copy = self.image.start_transfer(Position::default());
            if copy.get_max_length() < 4 * delta.get_max_length() {
                return copy;
            }
        }
        delta
    }
}

impl ActorImage {
    /// Adds the turn's new pairs before it indexes any, so that their cache misses overlap. Returns the
    /// index of the first, or `None` if few are new or a new one has several deliveries.
    #[cold]
    fn add_new_recipients(
        &mut self,
        operations: &mut Vec<u8>,
        slot: Slot,
        context: &TurnContext,
    ) -> Option<usize> {
        let sends = TurnSends { recipients: &context.recipients, send_ends: &context.send_ends };
        let is_new = |recipient: &ActorId| self.outbound.find_index(*recipient).is_none();
        // A sample spares a regular turn the searches.
        if !sends.recipients.iter().step_by(MIN_BULK_DELIVERY_COUNT / 8).any(is_new) {
            return None;
        }
        let (mut deliveries, mut message_offset) = (Vec::new(), 0);
        for (length, positions) in sends.iter_messages() {
            let recipients = sends.recipients[positions].iter().copied().filter(is_new);
            deliveries.extend(recipients.map(|recipient| (recipient, message_offset)));
            message_offset += length as u32;
        }
        if !deliveries.is_sorted_by(|first, second| first.0 < second.0) {
            let mut recipients = Vec::from_iter(deliveries.iter().map(|delivery| delivery.0));
            recipients.sort_unstable();
            if recipients.windows(2).any(|pair| pair[0] == pair[1]) {
                return None;
            }
        }
        let first_index = self.outbound.get_length();
        self.outbound.reserve_pairs(deliveries.len());
        deliveries.into_iter().for_each(|it| self.add_recipient(operations, slot, context, it));
        self.outbound.update_hash_index();
        Some(first_index)
    }

    /// Adds a pair for the message at `message_offset`. The caller must update the hash index.
    #[cold]
    fn add_recipient(
        &mut self,
        operations: &mut Vec<u8>,
        slot: Slot,
        context: &TurnContext,
        (recipient, message_offset): (ActorId, u32),
    ) {
        let vote = (context.is_vote(recipient))
            .then(|| Message::read_validated(&context.messages, message_offset).payload);
        let step = vote.and_then(|payload| Vote::decode(payload).ok()?.step.get_number());
        if step > Some(0) {
            self.record_edge_change(
                operations,
                slot,
                EdgeChange::AddReclaimableRecipient(recipient),
            );
        } else if vote.is_some() && self.sequence_floor >= SequenceNumber::FIRST {
            let change = EdgeChange::SetRecipientBase(recipient, self.sequence_floor.0);
            self.record_edge_change(operations, slot, change);
        }
        let start = if recipient.group == CLIENT_GROUP {
            SequenceNumber::default()
        } else {
            self.sequence_floor
        };
        self.outbound.push_entry(recipient, start);
        write_pairs(operations, ADD_OUTBOUND, slot, &self.outbound, self.outbound.get_length() - 1);
    }
}

impl ShardImage {
    #[inline]
    fn get_open_index(&self) -> RecordIndex {
        self.position.get_record_index().get_next()
    }

    #[inline]
    fn modify_actor(&mut self, slot: Slot) -> &mut ActorImage {
        if !self.actor_copies.is_empty() {
            self.copy_actor_early(slot);
        }
        let modified_index = self.get_open_index();
        let actor = &mut self.actors[slot];
        actor.modified_index = modified_index;
        actor
    }
}

/// Iterates over the runs of set bits.
#[inline(always)]
fn iter_runs(mut bits: u64) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros())?;
        let end = start + (bits >> start).trailing_ones();
        bits &= u64::MAX.unbounded_shl(end);
        Some(start..end)
    })
}

/// Freezes `buffer` without much unused capacity, and updates the estimate for its successor.
fn freeze_buffer(buffer: Vec<u8>, size_hint: &mut usize) -> Bytes {
    *size_hint = (buffer.len() + buffer.len() / 16).max(*size_hint - *size_hint / 32);
    if buffer.len() < buffer.capacity() / 4 {
        Bytes::copy_from_slice(&buffer)
    } else {
        buffer.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each delivery's tag, after a turn for each of `turns` with one multicast for each list.
    fn record_multicasts(turns: &[&[&[u64]]]) -> Vec<DeliveryTag> {
        let mut log = ShardLog::default();
        let slot = log.create_actor(ActorId::default());
        for lists in turns {
            let mut context = TurnContext::default();
            for keys in *lists {
                context.recipients.extend(keys.iter().map(|&key| ActorId { group: 1, key }));
                Message::write_header(&mut context.messages, ActorId::default(), 0);
                let ends = (context.messages.len() as u32, context.recipients.len() as u32);
                context.send_ends.push(ends);
            }
            log.record_sends(slot, &context);
        }
        let mut tags = Vec::new();
        log.outbox_chunk.get_view().visit_deliveries(|_, _, tag| tags.push(tag));
        tags
    }

    #[test]
    fn pairs_that_are_added_together_number_their_deliveries_like_single_ones() {
        let known = Vec::from_iter((0..6000).step_by(7));
        let [ascending, shuffled] =
            [1, 7919].map(|it| Vec::from_iter((0..6000).map(|key| key * it % 6000)));
        for lists in [&[&ascending[..]][..], &[&shuffled, &known, &[6000]], &[&ascending, &[1]]] {
            let (keys, all) = (lists.concat(), Vec::from_iter(ascending.chunks(100)));
            let parts =
                Vec::from_iter([&known[..]].into_iter().chain(keys.chunks(100)).map(|it| [it]));
            let small_turns = Vec::from_iter(parts.iter().map(|it| &it[..]).chain([&all[..]]));
            assert_eq!(
                record_multicasts(&[&[&known], lists, &all]),
                record_multicasts(&small_turns)
            );
        }
    }

    #[test]
    fn close_waits_for_the_next_record_only_while_a_send_is_unacknowledged() {
        let (mut log, recipient) = (ShardLog::default(), ActorId { group: 1, key: 1 });
        let slot = log.create_actor(ActorId { group: 1, key: 0 });
        log.image.actors[slot].outbound.push(recipient, SequenceNumber::FIRST);
        let tags = [DeliveryTag::default()].into_iter();
        log.insert_send(Message { actor: recipient, payload: &[] }, tags);
        let id = ChunkId { index: log.image.get_open_index(), ordinal: 0 };
        log.seal_record(Epoch(1));
        log.remove_recipients(slot, &[0], &[]);
        log.request_commit_of_closes();
        assert!(log.has_open_record() && !log.is_awaited());
        log.remove_chunk(id);
        log.request_commit_of_closes();
        assert!(log.is_awaited());
    }

    #[test]
    fn received_close_shares_the_next_record_and_its_ack_waits_for_that() {
        let (mut log, sender) = (ShardLog::default(), ActorId { group: 1, key: 1 });
        let slot = log.create_actor(ActorId { group: 1, key: 0 });
        log.add_sender(slot, sender, SequenceNumber::FIRST);
        log.insert_send(
            Message { actor: sender, payload: &[] },
            [DeliveryTag::default()].into_iter(),
        );
        let id = ChunkId { index: log.image.get_open_index(), ordinal: 0 };
        log.seal_record(Epoch(1));
        assert_eq!(log.get_acknowledging_index(), id.index);
        log.remove_sender(slot, 0);
        log.request_commit_of_closes();
        assert!(log.has_open_record() && !log.is_awaited());
        assert_eq!(log.get_acknowledging_index(), id.index.get_next());
        log.remove_chunk(id);
        log.request_commit_of_closes();
        assert!(log.is_awaited());
    }
}
