//! Pair order: takes each received delivery into its recipient's mailbox exactly once.
//!
//! Arrivals are first decoded into a list, without touching any actor. The list is delivered just
//! before the shard's turns, so each actor is loaded into the cache once for many frames.

use std::mem;

use bytes::Bytes;

use super::ShardHost;
use super::inbox::{LaneSection, Origin, Section};
use super::mailbox::{Envelope, SectionKey};
use super::reclamation::PairClose;
use super::scheduler::RunState;
use crate::format::DecodeError;
use crate::format::chunk::{DeliveryKind, DeliveryTag};
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::id::{ActorId, CLIENT_GROUP, GroupId, NodeId};
use crate::image::{ShardLog, Slot};
use crate::pair::Arrival;
use crate::prefetch::{prefetch, prefetch_line};
use crate::status::ActorFault;
use crate::time::Instant;

/// A data message, and the position of its next section.
pub(crate) struct DataReader<'a> {
    pub peer: NodeId,
    /// The version of the sender's table.
    pub table_version: u64,
    pub data: &'a Bytes,
    pub reader: Reader<'a>,
}

/// How many arrivals ahead an actor's tables are loaded. The actor itself is loaded twice as far.
const PREFETCH_DISTANCE: usize = 8;

/// Decoded deliveries that are not in a mailbox yet.
#[derive(Default)]
pub(super) struct Arrivals {
    deliveries: Vec<ArrivedDelivery>,
    sections: Vec<ArrivedSection>,
    /// The node has stopped waiting for more.
    pub is_released: bool,
}

#[derive(Clone, Copy)]
struct ArrivedDelivery {
    tag: DeliveryTag,
    sender_key: u64,
    offset: u32,
    sender_group: GroupId,
}

struct ArrivedSection {
    /// Holds one reference until it is delivered.
    key: SectionKey,
    lane: LaneSection,
    table_version: u64,
    delivery_count: usize,
}

enum Outcome {
    /// The section gained a reference, which delays its acknowledgement.
    Referenced,
    Done,
    /// The actor cannot take the delivery until it has handled earlier ones.
    Blocked,
}

impl Arrivals {
    pub fn get_length(&self) -> usize {
        self.deliveries.len()
    }
}

impl<'a> DataReader<'a> {
    /// Moves past the section of a lane that is not open here.
    pub fn skip_section(&mut self) -> Result<(), DecodeError> {
        (0..self.reader.read_u32()?).try_for_each(|_| self.read_delivery().map(drop))
    }

    /// Returns the tag, the message and the message's offset.
    #[inline(always)]
    fn read_delivery(&mut self) -> Result<(DeliveryTag, Message<'a>, u32), DecodeError> {
        let tag = DeliveryTag::read(&mut self.reader)?;
        match self.reader.read_integer::<u32>()? {
            0 => {
                let offset = self.reader.get_offset() as u32;
                Ok((tag, Message::read(&mut self.reader)?, offset))
            }
            offset => Ok((
                tag,
                Message::read(&mut Reader::with_offset(self.data, offset as usize))?,
                offset,
            )),
        }
    }
}

impl ShardHost {
    /// Takes a section of an open lane, and returns its delivery count. After an error the caller
    /// closes the link.
    pub fn receive_section(
        &mut self,
        now: Instant,
        input: &mut DataReader<'_>,
    ) -> Result<usize, DecodeError> {
        let deliveries = &mut self.arrivals.deliveries;
        let (start, mut cost) = (deliveries.len(), 0);
        let result = (0..input.reader.read_u32()?).try_for_each(|_| {
            let (tag, message, offset) = input.read_delivery()?;
            cost += message.get_cost();
            deliveries.push(ArrivedDelivery {
                tag,
                sender_key: message.actor.key,
                offset,
                sender_group: message.actor.group,
            });
            Ok(())
        });
        result.inspect_err(|_| deliveries.truncate(start))?;
        let delivery_count = deliveries.len() - start;
        let lane = self.inbox.extend_lane(input.peer, cost);
        let section = Section {
            bytes: input.data.clone(),
            reference_count: 1,
            origin: Origin::Lane(lane),
            received_at: now,
        };
        let key = self.inbox.sections.insert(section) as SectionKey;
        self.arrivals.sections.push(ArrivedSection {
            key,
            lane,
            table_version: input.table_version,
            delivery_count,
        });
        Ok(delivery_count)
    }

    pub fn release_arrivals(&mut self) {
        self.arrivals.is_released = !self.arrivals.sections.is_empty();
        if self.inbox.is_congested() {
            self.scheduler.wake_unrecorded(Instant::NEVER, &mut self.cells);
        }
    }

    /// Moves the arrivals into mailboxes, if the node has released them.
    pub fn deliver_arrivals(&mut self, log: &mut ShardLog) {
        if !self.arrivals.is_released {
            return;
        }
        let Arrivals { mut deliveries, mut sections, .. } = mem::take(&mut self.arrivals);
        let mut slots = mem::take(&mut self.scratch_indexes);
        slots.clear();
        slots.extend(deliveries.iter().map(|delivery| {
            self.slots.get(&delivery.tag.get_recipient()).copied().unwrap_or(Slot::MAX)
        }));
        let queued_count = self.scheduler.get_ready_count();
        let mut start = 0;
        for section in sections.drain(..) {
            if section.table_version < self.reclamation.min_table_version
                && self.inbox.is_awaiting_ack(section.lane)
            {
                self.rewind_lane(section.lane.peer, None);
            }
            // A lane that has closed sends its sections again, and may have lost an earlier one.
            if self.inbox.is_awaiting_ack(section.lane) {
                self.deliver_section(
                    &section,
                    &deliveries[start..][..section.delivery_count],
                    &slots[start..],
                    log,
                );
            }
            start += section.delivery_count;
            self.inbox.release_section(section.key);
        }
        self.retire_sections(log);
        self.scheduler.sort_ready_actors(queued_count);
        // A burst's buffers are kept only while bursts go on.
        deliveries.shrink_to(4 * deliveries.len().max(1024));
        deliveries.clear();
        (self.arrivals, self.scratch_indexes) =
            (Arrivals { deliveries, sections, is_released: false }, slots);
    }

    /// `slots` has the recipient of each delivery and of later ones, or `Slot::MAX` for a new one.
    fn deliver_section(
        &mut self,
        section: &ArrivedSection,
        deliveries: &[ArrivedDelivery],
        slots: &[Slot],
        log: &mut ShardLog,
    ) {
        let mut reference_count = 0;
        for (index, delivery) in deliveries.iter().enumerate() {
            let find_actor = |distance: usize| {
                let slot = *slots.get(index + distance)? as usize;
                self.cells.get(slot).zip(log.image.actors.get(slot))
            };
            if let Some((cell, actor)) = find_actor(2 * PREFETCH_DISTANCE) {
                prefetch(cell);
                prefetch(&actor.inbound);
            }
            if let Some((cell, actor)) = find_actor(PREFETCH_DISTANCE) {
                prefetch_line(cell.mailbox.get_tail_address());
                // The table is loaded already if an earlier delivery has queued the actor.
                if cell.schedule.state == RunState::Idle {
                    actor.inbound.prefetch();
                }
            }
            let slot = match slots[index] {
                Slot::MAX => self.find_or_create_actor(delivery.tag.get_recipient(), log),
                slot => slot,
            };
            match self.deliver(slot, delivery, section.key, log) {
                Outcome::Referenced => reference_count += 1,
                Outcome::Done => {}
                Outcome::Blocked => {
                    self.rewind_lane(section.lane.peer, Some(slot));
                    break;
                }
            }
        }
        self.inbox.sections[section.key as usize].reference_count += reference_count;
    }

    #[inline(always)]
    pub(super) fn push_envelope(&mut self, slot: Slot, envelope: Envelope, log: &ShardLog) {
        let cell = &mut self.cells[slot as usize];
        cell.mailbox.envelopes.push_back(envelope);
        if cell.schedule.id.group == CLIENT_GROUP {
            self.unparked_clients.insert(slot);
            return;
        }
        let actor = &log.image.actors[slot as usize];
        if let Some(step) = &mut cell.step {
            step.count_arrival(envelope.pair_index, actor);
        }
        if cell.has_runnable_message(actor) {
            self.scheduler.wake_actor(slot, &mut cell.schedule);
        }
    }

    #[inline(always)]
    fn deliver(
        &mut self,
        slot: Slot,
        delivery: &ArrivedDelivery,
        section: SectionKey,
        log: &mut ShardLog,
    ) -> Outcome {
        let ArrivedDelivery { tag, offset, .. } = *delivery;
        let sender = ActorId { group: delivery.sender_group, key: delivery.sender_key };
        let known_index = log.image.actors[slot as usize].inbound.find_index(sender);
        let pair_index = match known_index {
            Some(pair_index) if tag.get_kind() == DeliveryKind::Next => pair_index,
            _ => match self.open_or_close_pair(slot, known_index, tag, (section, offset), log) {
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
        (section, offset): (SectionKey, u32),
        log: &mut ShardLog,
    ) -> Result<usize, Outcome> {
        let message = Message::read_validated(&self.inbox.sections[section as usize].bytes, offset);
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
                    if pending_count > 0 {
                        return Err(Outcome::Blocked);
                    }
                    log.restart_sender(slot, index, previous);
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
