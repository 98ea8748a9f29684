//! Pair order: takes each received delivery into its recipient's mailbox exactly once.

use bytes::Bytes;

use super::ShardHost;
use super::inbox::{Origin, Section};
use super::mailbox::{Envelope, SectionKey};
use super::reclamation::PairClose;
use crate::format::DecodeError;
use crate::format::chunk::{DeliveryKind, DeliveryTag};
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::id::{ActorId, CLIENT_GROUP, NodeId};
use crate::image::{ShardLog, Slot};
use crate::pair::Arrival;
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

enum Outcome {
    /// The section gained a reference, which delays its acknowledgement.
    Referenced,
    Done,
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
    /// Takes a section of an open lane. After an error the caller closes the link.
    pub fn receive_section(
        &mut self,
        now: Instant,
        input: &mut DataReader<'_>,
        log: &mut ShardLog,
    ) -> Result<(), DecodeError> {
        if input.table_version < self.reclamation.min_table_version {
            self.rewind_lane(input.peer, None);
            return input.skip_section();
        }
        let key = self.inbox.sections.vacant_key() as SectionKey;
        let (mut cost, mut reference_count) = (0, 0);
        let result = (0..input.reader.read_u32()?).try_for_each(|_| {
            let (tag, message, offset) = input.read_delivery()?;
            cost += message.get_cost();
            match self.deliver(tag, message, key, offset, log) {
                Outcome::Referenced => reference_count += 1,
                Outcome::Done => {}
            }
            Ok(())
        });
        let origin = Origin::Lane(self.inbox.extend_lane(input.peer, cost));
        self.add_section(
            Section { bytes: input.data.clone(), reference_count, origin, received_at: now },
            log,
        );
        result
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
        tag: DeliveryTag,
        message: Message<'_>,
        section: SectionKey,
        offset: u32,
        log: &mut ShardLog,
    ) -> Outcome {
        let slot = self.find_or_create_actor(tag.get_recipient(), log);
        let known_index = log.image.actors[slot as usize].inbound.find_index(message.actor);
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
            Arrival::Ahead { expected } => self.report_gap(message.actor, tag, expected),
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
