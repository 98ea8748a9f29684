//! Pair order: takes each received delivery into its recipient's mailbox exactly once.
//!
//! Received sections are set aside unread, and delivered just before the shard's turns, so each
//! actor is loaded into the cache once for many frames.

use std::mem;

use bytes::Bytes;

use super::inbox::{LaneSection, Origin, Section};
use super::mailbox::{Envelope, SectionKey};
use super::reclamation::PairClose;
use super::routes::{InstalledRoutes, NO_PAIR_HINT, Target};
use super::scheduler::TurnState;
use super::{Cell, ShardHost};
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::data::{
    DataSection, MessageOffsets, RunForm, RunHeader, SectionLayout, read_delivery,
};
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, DeliveryTag, TagCodec};
use crate::id::{ActorId, CLIENT_GROUP, NodeId};
use crate::image::{ActorImage, ShardLog, Slot};
use crate::pair::Arrival;
use crate::prefetch::{prefetch, prefetch_all, prefetch_line};
use crate::status::ActorFault;
use crate::time::Instant;

/// Deliveries are decoded this many at a time, so that their cache misses overlap.
const BLOCK_LENGTH: usize = 64;
/// The pair tables and mailboxes of more actors would not stay in a 1 MiB cache.
const MAX_PRELOADED_ACTORS: usize = 512;

/// Received sections whose deliveries are not in a mailbox yet.
#[derive(Default)]
pub(super) struct Arrivals {
    sections: Vec<ArrivedSection>,
    /// The node has stopped waiting for more.
    pub is_released: bool,
}

struct ArrivedSection {
    /// Holds one reference until it is delivered.
    key: SectionKey,
    lane: LaneSection,
    table_version: u64,
    body: Bytes,
    layout: SectionLayout,
    delivery_count: u32,
}

/// The next deliveries of one section.
struct Block<'a> {
    deliveries: [DecodedDelivery; BLOCK_LENGTH],
    length: usize,
    section: SectionKey,
    body: &'a [u8],
    offsets: MessageOffsets<'a>,
    is_preloaded: bool,
}

#[derive(Clone, Copy, Default)]
struct DecodedDelivery {
    sender: ActorId,
    sequence: u64,
    offset: u32,
    slot: Slot,
    /// The likely index of the sender's pair.
    pair_hint: u32,
    kind: DeliveryKind,
}

enum SectionError {
    Malformed(DecodeError),
    /// The section names a route that this shard has forgotten.
    UnknownRoute,
}

impl From<DecodeError> for SectionError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error)
    }
}

enum Outcome {
    /// The section gained a reference, which delays its acknowledgement.
    Referenced,
    Done,
}

impl Arrivals {
    pub fn get_length(&self) -> usize {
        self.sections.iter().map(|section| section.delivery_count as usize).sum()
    }
}

impl ShardHost {
    /// Takes a section of an open lane from a peer whose table has `table_version`.
    pub fn receive_section(
        &mut self,
        now: Instant,
        peer: NodeId,
        table_version: u64,
        section: DataSection,
        body: &Bytes,
    ) {
        let DataSection { delivery_count, cost, layout, .. } = section;
        let lane = self.inbox.extend_lane(peer, cost as usize);
        let (bytes, origin) = (body.clone(), Origin::Lane(lane));
        let section = Section { bytes, reference_count: 1, origin, received_at: now };
        let (key, body) = (self.inbox.sections.insert(section) as SectionKey, body.clone());
        let section = ArrivedSection { key, lane, table_version, body, layout, delivery_count };
        self.arrivals.sections.push(section);
    }

    pub fn release_arrivals(&mut self) {
        self.arrivals.is_released = !self.arrivals.sections.is_empty();
        if self.inbox.is_congested() {
            self.scheduler.wake_unrecorded(Instant::NEVER, &mut self.cells);
        }
    }

    /// Moves the arrivals into mailboxes, if the node has released them.
    #[inline]
    pub fn deliver_arrivals(&mut self, log: &mut ShardLog) {
        if self.arrivals.is_released {
            let mut sections = mem::take(&mut self.arrivals).sections;
            self.deliver_sections(&sections, log);
            sections.clear();
            self.arrivals.sections = sections;
        }
    }

    fn deliver_sections(&mut self, sections: &[ArrivedSection], log: &mut ShardLog) {
        let queued_count = self.scheduler.get_ready_count();
        let delivery_count: usize =
            sections.iter().map(|section| section.delivery_count as usize).sum();
        let is_preloaded = (self.cells.len() * 4..).contains(&delivery_count)
            && self.cells.len() <= MAX_PRELOADED_ACTORS;
        if is_preloaded {
            self.preload_actors(log);
        }
        let Some(first) = sections.first() else { return };
        let mut block = Block {
            deliveries: [DecodedDelivery::default(); BLOCK_LENGTH],
            length: 0,
            section: first.key,
            body: &first.body,
            offsets: first.layout.get_offsets(&first.body),
            is_preloaded,
        };
        let mut routes = mem::take(&mut self.routes);
        for (index, section) in sections.iter().enumerate() {
            if let Some(next) = sections.get(index + 1) {
                prefetch(next.layout.get_runs(&next.body));
                prefetch(next.layout.get_offsets(&next.body).as_slice());
            }
            let peer = section.lane.peer;
            // A lane that has closed sends its sections again, and may have lost an earlier one.
            if self.inbox.is_awaiting_ack(section.lane) {
                if section.table_version < self.reclamation.min_table_version {
                    self.rewind_lane(peer, Vec::new());
                } else {
                    match self.deliver_section(section, &mut block, &mut routes, log) {
                        Ok(()) => {}
                        Err(SectionError::UnknownRoute) => self.rewind_lane(peer, Vec::new()),
                        Err(SectionError::Malformed(error)) => {
                            self.close_lane(peer);
                            self.flow.reject_peer(peer, error);
                        }
                    }
                }
            }
            self.inbox.release_section(section.key);
        }
        self.routes = routes;
        self.renumber_parked_messages(log);
        self.retire_sections(log);
        self.scheduler.sort_ready_actors(queued_count);
    }

    /// When nearly every actor gets a delivery, loading them in order is faster than on demand.
    fn preload_actors(&self, log: &ShardLog) {
        prefetch_all(&self.cells);
        log.image.actors.iter().for_each(|actor| prefetch(&actor.inbound));
        for (cell, actor) in self.cells.iter().zip(&log.image.actors) {
            cell.prefetch_for_delivery(actor);
        }
    }

    fn deliver_section<'a>(
        &mut self,
        section: &'a ArrivedSection,
        block: &mut Block<'a>,
        routes: &mut InstalledRoutes,
        log: &mut ShardLog,
    ) -> Result<(), SectionError> {
        let ArrivedSection { key, lane, body, layout, .. } = section;
        (block.length, block.section) = (0, *key);
        (block.body, block.offsets) = (body, layout.get_offsets(body));
        let mut reader = Reader::new(layout.get_runs(body));
        while !reader.is_empty() {
            let header = RunHeader::read(&mut reader)?;
            let mut tags = TagCodec::default();
            let name = match header.form {
                RunForm::Remainder | RunForm::Listed(_) => {
                    let mut count =
                        if let RunForm::Listed(count) = header.form { count } else { !0 };
                    while count > 0 && !reader.is_empty() {
                        count -= 1;
                        let target = self.read_target(&mut reader, &mut tags, log)?;
                        if block.push(target, header) {
                            self.deliver_block(block, log)?;
                        }
                    }
                    continue;
                }
                RunForm::Installed(count, name) => {
                    let targets = (0..count).map(|_| self.read_target(&mut reader, &mut tags, log));
                    routes.install_route(lane.peer, name, targets.collect::<Result<_, _>>()?);
                    name
                }
                RunForm::Repeated(name) => name,
            };
            let find_pair = |target: Target| {
                let offset = block.get_offset(target, header) as usize;
                let sender = Message::read(&mut Reader::with_offset(body, offset)).ok()?.actor;
                log.image.actors[target.slot as usize].inbound.find_index(sender)
            };
            let targets = routes.use_route(lane.peer, name, find_pair);
            let targets = targets.ok_or(SectionError::UnknownRoute)?;
            prefetch(targets);
            for target in targets {
                if block.push(*target, header) {
                    self.deliver_block(block, log)?;
                }
            }
        }
        Ok(self.deliver_block(block, log)?)
    }

    #[inline(always)]
    fn read_target(
        &mut self,
        reader: &mut Reader<'_>,
        tags: &mut TagCodec,
        log: &mut ShardLog,
    ) -> Result<Target, DecodeError> {
        let (tag, message_index) = read_delivery(reader, tags)?;
        Ok(Target::new(self.find_or_create_actor(tag.get_recipient(), log), message_index, tag))
    }

    /// Empties the block.
    #[inline(never)]
    fn deliver_block(
        &mut self,
        block: &mut Block<'_>,
        log: &mut ShardLog,
    ) -> Result<(), DecodeError> {
        let (section, body) = (block.section, block.body);
        let mut deliveries = &mut block.deliveries[..mem::take(&mut block.length)];
        if !block.is_preloaded {
            self.prefetch_recipients(deliveries, log);
        }
        read_senders(deliveries, body, &log.image.actors)?;
        loop {
            let accepted_count = self.accept_deliveries(deliveries, (section, body), log);
            self.inbox.sections[section as usize].reference_count += accepted_count as u32;
            let Some((delivery, others)) = deliveries[accepted_count..].split_first_mut() else {
                return Ok(());
            };
            let DecodedDelivery { sequence, offset, slot, kind, .. } = *delivery;
            let tag = DeliveryTag::new(self.cells[slot as usize].schedule.id, sequence, kind);
            let message = Message::read_validated(body, offset);
            match self.deliver(slot, tag, message, (section, offset), log) {
                Outcome::Referenced => self.inbox.sections[section as usize].reference_count += 1,
                Outcome::Done => {}
            }
            deliveries = others;
        }
    }

    #[inline(never)]
    fn prefetch_recipients(&self, deliveries: &[DecodedDelivery], log: &ShardLog) {
        let recipients = deliveries.iter().filter_map(|delivery| {
            self.cells.get(delivery.slot as usize).zip(log.image.actors.get(delivery.slot as usize))
        });
        for (cell, actor) in recipients.clone() {
            prefetch(cell);
            prefetch(&actor.inbound);
        }
        // An actor that an earlier delivery has queued is in the cache already.
        for (cell, actor) in recipients.filter(|(cell, _)| cell.schedule.state == TurnState::Idle) {
            cell.prefetch_for_delivery(actor);
        }
    }

    /// Takes deliveries for as long as each is the next message of a known pair to an actor, and
    /// returns their number. Each needs a reference to `section`.
    #[inline(never)]
    fn accept_deliveries(
        &mut self,
        deliveries: &[DecodedDelivery],
        (section, messages): (SectionKey, &[u8]),
        log: &mut ShardLog,
    ) -> usize {
        let (cells, actors) = (&mut self.cells[..], &mut log.image.actors[..]);
        let mut accept = |delivery: &DecodedDelivery| {
            let DecodedDelivery { sender, sequence, offset, slot, pair_hint, kind } = *delivery;
            let (cell, actor) = (&mut cells[slot as usize], &mut actors[slot as usize]);
            if kind != DeliveryKind::Next || cell.schedule.id.group == CLIENT_GROUP {
                return None;
            }
            let pair_index = actor.inbound.accept_if_next(pair_hint, sender, sequence)?;
            if cell.push_envelope(Envelope { section, offset, pair_index }, Some(messages), actor) {
                self.scheduler.wake_actor(slot, &mut cell.schedule);
            }
            Some(())
        };
        deliveries
            .iter()
            .position(|delivery| accept(delivery).is_none())
            .unwrap_or(deliveries.len())
    }

    #[inline(always)]
    pub(super) fn push_envelope(&mut self, slot: Slot, envelope: Envelope, log: &ShardLog) {
        let (cell, actor) = (&mut self.cells[slot as usize], &log.image.actors[slot as usize]);
        let section = self.inbox.sections.get(envelope.section as usize);
        if cell.schedule.id.group == CLIENT_GROUP {
            cell.mailbox.envelopes.push_back(envelope);
            self.unparked_clients.insert(slot);
        } else if cell.push_envelope(envelope, section.map(|section| &section.bytes[..]), actor) {
            self.scheduler.wake_actor(slot, &mut cell.schedule);
        }
    }

    #[inline(never)]
    fn deliver(
        &mut self,
        slot: Slot,
        tag: DeliveryTag,
        message: Message<'_>,
        (section, offset): (SectionKey, u32),
        log: &mut ShardLog,
    ) -> Outcome {
        let sender = message.actor;
        let known_index = log.image.actors[slot as usize].inbound.find_index(sender);
        let pair_index = match known_index {
            Some(pair_index) if tag.get_kind() == DeliveryKind::Next => pair_index,
            _ => match self.open_or_close_pair(slot, known_index, tag, message, log) {
                Ok(pair_index) => pair_index,
                Err(outcome) => return outcome,
            },
        };
        match log.image.actors[slot as usize]
            .inbound
            .classify_arrival(pair_index, tag.get_sequence())
        {
            Arrival::Next => {
                self.push_envelope(
                    slot,
                    Envelope { section, offset, pair_index: pair_index as u32 },
                    log,
                );
                Outcome::Referenced
            }
            Arrival::InMailbox if self.cells[slot as usize].mailbox.hold_duplicate(section) => {
                Outcome::Referenced
            }
            Arrival::InMailbox | Arrival::Recorded => Outcome::Done,
            Arrival::Ahead { expected } => self.report_gap(sender, tag, expected),
        }
    }

    /// Returns the pair's index, or the outcome of a delivery that needs nothing more.
    #[cold]
    fn open_or_close_pair(
        &mut self,
        slot: Slot,
        known_index: Option<usize>,
        tag: DeliveryTag,
        message: Message<'_>,
        log: &mut ShardLog,
    ) -> Result<usize, Outcome> {
        let (sender, previous) = (message.actor, tag.get_sequence().saturating_sub(1));
        match (tag.get_kind(), known_index) {
            (DeliveryKind::Close, _) => {
                if let Some(close) =
                    PairClose::new(slot, sender, tag.get_sequence(), message.payload)
                {
                    self.close_pair(close, log);
                }
                Err(Outcome::Done)
            }
            (DeliveryKind::First, None) => Ok(log.add_sender(slot, sender, previous)),
            (DeliveryKind::Next, None) => Err(self.report_gap(sender, tag, 1)),
            (_, Some(index)) => {
                let inbound = &log.image.actors[slot as usize].inbound;
                let pending_count = u64::from(inbound.get_pending_count(index));
                // The pair's previous life is still here, because its close was deferred.
                if previous > inbound.get_count(index) + pending_count {
                    self.restart_pair(slot, index, previous, log);
                }
                Ok(index)
            }
        }
    }

    /// A lane always starts at its first unacknowledged delivery, so no sender can fill a gap. The
    /// reference is never released, and so the sender keeps what it has.
    #[cold]
    fn report_gap(&mut self, sender: ActorId, tag: DeliveryTag, expected: u64) -> Outcome {
        let (recipient, received) = (tag.get_recipient(), tag.get_sequence());
        self.gaps.entry((sender, recipient)).or_insert_with(|| {
            tracing::error!(%sender, %recipient, expected, received, "messages were lost");
            ActorFault::SequenceGap { sender, recipient, expected, received }
        });
        Outcome::Referenced
    }
}

impl Block<'_> {
    #[inline(always)]
    fn get_offset(&self, target: Target, header: RunHeader) -> u32 {
        self.offsets.get_offset(header.first_message.wrapping_add(target.message_index))
    }

    /// Returns whether the block is full.
    #[inline(always)]
    fn push(&mut self, target: Target, header: RunHeader) -> bool {
        let offset = self.get_offset(target, header);
        prefetch_line(self.body.as_ptr().wrapping_add(offset as usize));
        let delivery = &mut self.deliveries[self.length % BLOCK_LENGTH];
        (delivery.sequence, delivery.kind) = target.get_sequence(header.shift);
        (delivery.offset, delivery.slot) = (offset, target.slot);
        delivery.pair_hint = target.get_pair_hint();
        self.length += 1;
        self.length == BLOCK_LENGTH
    }
}

impl Cell {
    #[inline(always)]
    fn prefetch_for_delivery(&self, actor: &ActorImage) {
        actor.inbound.prefetch();
        self.mailbox.prefetch_tail();
        if let Some(step) = self.step.as_deref() {
            prefetch(step);
            prefetch(actor.voters.as_slice());
            actor.get_step_progress().into_iter().for_each(prefetch);
        }
    }

    /// Returns whether the actor has a runnable message. `messages` is the content of the envelope's
    /// section, or `None` while that is being loaded.
    #[inline(always)]
    fn push_envelope(
        &mut self,
        envelope: Envelope,
        messages: Option<&[u8]>,
        actor: &ActorImage,
    ) -> bool {
        self.mailbox.envelopes.push_back(envelope);
        let Some(step) = &mut self.step else { return true };
        step.count_arrival(envelope, messages, actor) && self.has_runnable_message(actor)
    }
}

/// Also validates the messages, which are read without checks from then on. This loop changes no
/// pair, so the processor overlaps its iterations.
#[inline(never)]
fn read_senders(
    deliveries: &mut [DecodedDelivery],
    messages: &[u8],
    actors: &[ActorImage],
) -> Result<(), DecodeError> {
    for delivery in deliveries {
        let mut reader = Reader::with_offset(messages, delivery.offset as usize);
        delivery.sender = Message::read(&mut reader)?.actor;
        if delivery.pair_hint == NO_PAIR_HINT {
            let inbound = &actors[delivery.slot as usize].inbound;
            delivery.pair_hint = inbound.predict_index(delivery.sender);
        }
    }
    Ok(())
}
