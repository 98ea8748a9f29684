//! Pair order: takes each received delivery into its recipient's mailbox exactly once.
//!
//! Received sections are set aside unread, and delivered just before the shard's turns, so each
//! actor is loaded into the cache once for many frames.

use std::mem;

use bytes::Bytes;

use super::inbox::{LaneSection, Origin, Section};
use super::mailbox::{Envelope, SectionKey};
use super::reclamation::PairClose;
use super::scheduler::TurnState;
use super::{Cell, ShardHost};
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::data::{DataSection, read_delivery};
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
    deliveries: Bytes,
    delivery_count: u32,
}

#[derive(Clone, Copy, Default)]
struct DecodedDelivery {
    tag: DeliveryTag,
    sender: ActorId,
    offset: u32,
    /// `Slot::MAX` if the recipient did not exist yet.
    slot: Slot,
    /// The likely index of the sender's pair.
    pair_hint: u32,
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
    ) {
        let DataSection { deliveries, delivery_count, messages: bytes, cost, .. } = section;
        let lane = self.inbox.extend_lane(peer, cost as usize);
        let section =
            Section { bytes, reference_count: 1, origin: Origin::Lane(lane), received_at: now };
        let key = self.inbox.sections.insert(section) as SectionKey;
        self.arrivals.sections.push(ArrivedSection {
            key,
            lane,
            table_version,
            deliveries,
            delivery_count,
        });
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
            let sections = mem::take(&mut self.arrivals).sections;
            self.deliver_sections(&sections, log);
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
        for (index, section) in sections.iter().enumerate() {
            sections.get(index + 1).into_iter().for_each(|next| prefetch(&next.deliveries[..]));
            let peer = section.lane.peer;
            // A lane that has closed sends its sections again, and may have lost an earlier one.
            if self.inbox.is_awaiting_ack(section.lane) {
                if section.table_version < self.reclamation.min_table_version {
                    self.rewind_lane(peer, Vec::new());
                } else if let Err(error) = self.deliver_section(section, is_preloaded, log) {
                    self.close_lane(peer);
                    self.flow.reject_peer(peer, error);
                }
            }
            self.inbox.release_section(section.key);
        }
        self.renumber_parked_messages(log);
        self.retire_sections(log);
        self.scheduler.sort_ready_actors(queued_count);
    }

    /// When nearly every actor gets a delivery, loading them in order is faster than on demand.
    fn preload_actors(&self, log: &ShardLog) {
        self.slots.values().for_each(prefetch);
        prefetch_all(&self.cells);
        log.image.actors.iter().for_each(|actor| prefetch(&actor.inbound));
        for (cell, actor) in self.cells.iter().zip(&log.image.actors) {
            cell.prefetch_for_delivery(actor);
        }
    }

    fn deliver_section(
        &mut self,
        section: &ArrivedSection,
        is_preloaded: bool,
        log: &mut ShardLog,
    ) -> Result<(), DecodeError> {
        let buffer = self.inbox.sections[section.key as usize].bytes.clone();
        let messages = &buffer[..];
        let mut input = (Reader::new(&section.deliveries), TagCodec::default());
        let mut block = [DecodedDelivery::default(); BLOCK_LENGTH];
        while !input.0.is_empty() {
            let length = self.decode_block(&mut input, messages, &mut block)?;
            let mut deliveries = &mut block[..length];
            if !is_preloaded {
                self.prefetch_recipients(deliveries, log);
            }
            read_senders(deliveries, messages, &log.image.actors)?;
            loop {
                let accepted_count =
                    self.accept_deliveries(deliveries, (section.key, messages), log);
                self.inbox.sections[section.key as usize].reference_count += accepted_count as u32;
                let Some((delivery, others)) = deliveries[accepted_count..].split_first_mut()
                else {
                    break;
                };
                let DecodedDelivery { tag, offset, .. } = *delivery;
                let slot = self.find_or_create_actor(tag.get_recipient(), log);
                let message = Message::read_validated(messages, offset);
                match self.deliver(slot, tag, message, (section.key, offset), log) {
                    Outcome::Referenced => {
                        self.inbox.sections[section.key as usize].reference_count += 1
                    }
                    Outcome::Done => {}
                }
                deliveries = others;
            }
        }
        Ok(())
    }

    /// Fills `block`, apart from the senders, and returns its length.
    #[inline(never)]
    fn decode_block(
        &self,
        input: &mut (Reader<'_>, TagCodec),
        messages: &[u8],
        block: &mut [DecodedDelivery],
    ) -> Result<usize, DecodeError> {
        // A copy stays in registers.
        let ((mut reader, mut tags), mut length) = (input.clone(), 0);
        while length < block.len() && !reader.is_empty() {
            let delivery = &mut block[length];
            let (tag, offset) = read_delivery(&mut reader, &mut tags)?;
            (delivery.tag, delivery.offset) = (tag, offset);
            prefetch_line(messages.as_ptr().wrapping_add(delivery.offset as usize));
            delivery.slot = self.slots.get(&tag.get_recipient()).copied().unwrap_or(Slot::MAX);
            length += 1;
        }
        *input = (reader, tags);
        Ok(length)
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
        let mut accept =
            |&DecodedDelivery { tag, sender, offset, slot, pair_hint }: &DecodedDelivery| {
                let (cell, actor) = (cells.get_mut(slot as usize)?, actors.get_mut(slot as usize)?);
                if tag.get_kind() != DeliveryKind::Next || tag.get_recipient().group == CLIENT_GROUP
                {
                    return None;
                }
                let pair_index =
                    actor.inbound.accept_if_next(pair_hint, sender, tag.get_sequence())?;
                if cell.push_envelope(
                    Envelope { section, offset, pair_index },
                    Some(messages),
                    actor,
                ) {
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
        if let Some(actor) = actors.get(delivery.slot as usize) {
            delivery.pair_hint = actor.inbound.predict_index(delivery.sender);
        }
    }
    Ok(())
}
