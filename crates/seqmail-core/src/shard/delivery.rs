//! Pair order: takes each received delivery into its recipient's mailbox exactly once.

use super::arrivals::ArrivedSection;
use super::delivery_batch::{SortedBatch, StagedDelivery};
use super::mailbox::{Envelope, SectionKey};
use super::reclamation::PairClose;
use super::{ActorRuntime, ShardHost};
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{ActorId, CLIENT_GROUP, SequenceNumber, Slot};
use crate::image::{Arrival, ShardLog};

use crate::prefetch::{prefetch, prefetch_line};
use crate::status::ActorFault;

/// How many deliveries ahead their messages are loaded.
const MESSAGE_PREFETCH_DISTANCE: usize = 32;
/// What is read of most messages: the sender, the length and a vote's step.
const MAX_HEADER_BYTES: usize = 12;
/// How many recipients ahead each of the three levels of an actor's pointers is followed.
const ACTOR_PREFETCH_DISTANCE: usize = 3;

enum Outcome {
    /// The section gained a reference, which delays its acknowledgement.
    Referenced,
    Done,
    /// The delivery is not the next of its pair, which expects this number.
    Gap(SequenceNumber),
}

impl ShardHost {
    pub(super) fn deliver_batch(
        &mut self,
        batch: SortedBatch<'_>,
        sections: &mut [ArrivedSection],
        log: &mut ShardLog,
    ) {
        for position in 0..MESSAGE_PREFETCH_DISTANCE.min(batch.order.len()) {
            prefetch_header(batch, position, sections);
        }
        for distance in (1..=2 * ACTOR_PREFETCH_DISTANCE).rev() {
            self.prefetch_recipients(batch.recipients, distance.wrapping_neg(), log);
        }
        let mut position = 0;
        for (rank, &slot) in batch.recipients.iter().enumerate() {
            self.prefetch_recipients(batch.recipients, rank, log);
            let end = batch.get_end(slot);
            while position < end {
                position = self.accept_deliveries(slot, batch, position..end, sections, log);
                if position < end {
                    let delivery = batch.deliveries[batch.order[position] as usize];
                    self.deliver_irregular(delivery, &mut sections[delivery.section as usize], log);
                    position += 1;
                }
            }
        }
    }

    /// Loads the recipients after `rank`, which wraps around before the first one.
    #[inline(always)]
    fn prefetch_recipients(&self, slots: &[Slot], rank: usize, log: &ShardLog) {
        let find_actor = |level: usize| {
            let slot = *slots.get(rank.wrapping_add(level * ACTOR_PREFETCH_DISTANCE))?;
            Some((&self.runtimes[slot], log.image.get_actor(slot)))
        };
        if let Some((runtime, actor)) = find_actor(2) {
            prefetch(runtime);
            prefetch(&actor.inbound);
        }
        if let Some((runtime, actor)) = find_actor(1) {
            actor.inbound.prefetch();
            runtime.inputs.prefetch_tail();
            if let Some(step) = runtime.step.as_deref() {
                prefetch(step);
                prefetch(actor);
            }
        }
        if let Some(slot) = slots.get(rank.wrapping_add(1))
            && self.runtimes[*slot].step.is_some()
        {
            log.image.get_actor(*slot).prefetch_voters();
        }
    }

    /// Takes the actor's deliveries at `positions` for as long as each is the next message of a known
    /// pair. Returns the position of the first other one.
    #[inline(always)]
    fn accept_deliveries(
        &mut self,
        slot: Slot,
        batch: SortedBatch<'_>,
        positions: std::ops::Range<usize>,
        sections: &mut [ArrivedSection],
        log: &mut ShardLog,
    ) -> usize {
        let (runtime, mut actor) = (&mut self.runtimes[slot], log.image.get_actor_mut(slot));
        if runtime.schedule.id.group == CLIENT_GROUP {
            return positions.start;
        }
        let ActorRuntime { inputs, step, .. } = runtime;
        let mailbox = inputs.open_mailbox();
        let mut step = step.as_deref_mut().map(|step| (step, actor.get_next_step()));
        let mut position = positions.start;
        while position < positions.end {
            prefetch_header(batch, position + MESSAGE_PREFETCH_DISTANCE, sections);
            let StagedDelivery { target, section } =
                batch.deliveries[batch.order[position] as usize];
            let (section, offset) = (&mut sections[section as usize], target.message_index);
            let mut reader = Reader::with_offset(&section.body, offset as usize);
            let (Ok(message), (sequence, DeliveryKind::Next)) =
                (Message::read(&mut reader), target.get_sequence())
            else {
                break;
            };
            let Some((pair_index, pending_count)) = actor.get_inbound_mut().accept_if_next(
                target.get_pair_hint(),
                message.actor,
                sequence,
            ) else {
                break;
            };
            mailbox.push_envelope(Envelope { section: section.key, offset, pair_index });
            if let Some((step, next_step)) = &mut step {
                step.count_arrival(message, sequence, pending_count, *next_step, &actor);
            }
            section.added_count += 1;
            position += 1;
        }
        if position > positions.start {
            self.wake_runnable_actor(slot, log);
        }
        position
    }

    /// Adds the last pending message of its pair to the mailbox.
    pub(super) fn push_envelope(
        &mut self,
        slot: Slot,
        envelope: Envelope,
        message: Message<'_>,
        log: &ShardLog,
    ) {
        let (runtime, actor) = (&mut self.runtimes[slot], log.image.get_actor(slot));
        runtime.inputs.open_mailbox().push_envelope(envelope);
        if runtime.schedule.id.group == CLIENT_GROUP {
            self.unparked_clients.insert(slot);
            return;
        } else if let Some(step) = &mut runtime.step {
            let pending_count = actor.inbound.get_pending_count(envelope.pair_index as usize);
            let sequence = actor.inbound.get_last_received(envelope.pair_index as usize);
            step.count_arrival(message, sequence, pending_count, actor.get_next_step(), actor);
        }
        if runtime.has_runnable_message(actor) {
            self.scheduler.wake_actor(slot, &mut runtime.schedule);
        }
    }

    #[inline(never)]
    fn deliver_irregular(
        &mut self,
        StagedDelivery { target, .. }: StagedDelivery,
        section: &mut ArrivedSection,
        log: &mut ShardLog,
    ) {
        let (slot, offset, (sequence, kind)) =
            (target.slot, target.message_index, target.get_sequence());
        let tag = DeliveryTag::new(self.runtimes[slot].schedule.id, sequence, kind);
        let message = match Message::read(&mut Reader::with_offset(&section.body, offset as usize))
        {
            Ok(message) => message,
            Err(error) => return self.reject_lane(section.lane.peer, error),
        };
        match self.deliver(slot, tag, message, (section.key, offset), log) {
            Outcome::Referenced => section.added_count += 1,
            // The reference is never released, and so the sender keeps what it has.
            Outcome::Gap(expected) if self.inbox.is_awaiting_ack(section.lane) => {
                section.added_count += 1;
                self.report_gap(message.actor, tag, expected);
            }
            // The lane has been rejected at the missing delivery.
            Outcome::Gap(_) | Outcome::Done => {}
        }
    }

    fn deliver(
        &mut self,
        slot: Slot,
        tag: DeliveryTag,
        message: Message<'_>,
        (section, offset): (SectionKey, u32),
        log: &mut ShardLog,
    ) -> Outcome {
        let known_index = log.image.get_actor(slot).inbound.find_index(message.actor);
        let pair_index = match known_index {
            Some(pair_index) if tag.get_kind() == DeliveryKind::Next => pair_index,
            _ => match self.open_or_close_pair(slot, known_index, tag, message, log) {
                Ok(pair_index) => pair_index,
                Err(outcome) => return outcome,
            },
        };
        match log
            .image
            .get_actor_mut(slot)
            .get_inbound_mut()
            .classify_arrival(pair_index, tag.get_sequence())
        {
            Arrival::Next => {
                let envelope = Envelope { section, offset, pair_index: pair_index as u32 };
                self.push_envelope(slot, envelope, message, log);
                Outcome::Referenced
            }
            Arrival::InMailbox
                if self.runtimes[slot].inputs.open_mailbox().hold_duplicate(section) =>
            {
                Outcome::Referenced
            }
            Arrival::InMailbox | Arrival::Recorded => Outcome::Done,
            Arrival::Ahead { expected } => Outcome::Gap(expected),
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
        let (sender, previous) = (message.actor, tag.get_sequence().get_previous());
        match (tag.get_kind(), known_index) {
            (DeliveryKind::Close, _) => {
                if let Some(close) =
                    PairClose::new(slot, sender, tag.get_sequence(), message.payload)
                {
                    self.close_pair(close, log);
                }
                Err(Outcome::Done)
            }
            (DeliveryKind::First, None) => {
                self.record_base_count(slot, sender, previous, log);
                Ok(log.add_sender(slot, sender, previous))
            }
            (DeliveryKind::Next, None) => Err(Outcome::Gap(SequenceNumber::FIRST)),
            (_, Some(index)) => {
                let received = log.image.get_actor(slot).inbound.get_last_received(index);
                if previous >= received {
                    self.record_base_count(slot, sender, previous, log);
                }
                // The pair is a voter's, or the close of its previous life was deferred.
                if previous > received {
                    self.restart_pair(slot, index, previous, log);
                }
                Ok(index)
            }
        }
    }

    /// A lane always starts at its first unacknowledged delivery, so no sender can fill a gap.
    #[cold]
    fn report_gap(&mut self, sender: ActorId, tag: DeliveryTag, expected: SequenceNumber) {
        let (recipient, expected, received) =
            (tag.get_recipient(), expected.0, tag.get_sequence().0);
        self.gaps.entry((sender, recipient)).or_insert_with(|| {
            tracing::error!(%sender, %recipient, expected, received, "messages were lost");
            ActorFault::SequenceGap { sender, recipient, expected, received }
        });
    }
}

#[inline(always)]
fn prefetch_header(batch: SortedBatch<'_>, position: usize, sections: &[ArrivedSection]) {
    let Some(index) = batch.order.get(position) else { return };
    let StagedDelivery { target, section } = batch.deliveries[*index as usize];
    let start =
        sections[section as usize].body.as_ptr().wrapping_add(target.message_index as usize);
    prefetch_line(start);
    prefetch_line(start.wrapping_add(MAX_HEADER_BYTES - 1));
}
