//! Pair order: takes each staged delivery into its recipient's inputs exactly once.
//!
//! This is the second pass over received deliveries. It takes a whole round's at once, so that each
//! recipient is loaded into the cache once for all of its messages.

use std::mem;

use super::ShardHost;
use super::mailbox::{Envelope, SectionKey};
use super::reclamation::PairClose;
use super::staging::{StagedDelivery, StagedSection};
use crate::format::message::Message;
use crate::format::tag::DeliveryKind;
use crate::id::{ActorId, CLIENT_GROUP, SequenceNumber, Slot};
use crate::image::{Arrival, ShardLog};
use crate::prefetch::prefetch;
use crate::status::ActorFault;
use crate::turn::{Vote, VoteStep};

/// A pass takes no further section after this many deliveries, since the node sends no heartbeat meanwhile.
pub(super) const MAX_PASS_COST: usize = 1 << 17;
/// The recipients that are loaded together. More would not stay in the cache.
const MAX_LOADED_COUNT: usize = 512;
/// With fewer, only the counters of the deliveries' pairs are loaded, and not all of a recipient's.
const MIN_DELIVERIES_PER_RECIPIENT: usize = 6;

/// A step actor has got something else than an expected vote.
const UNEXPECTED_FLAG: u32 = 1 << 31;

/// The recipients of the deliveries that are being accepted. It is empty between passes.
#[derive(Default)]
pub(super) struct Recipients {
    slots: Vec<Slot>,
    /// By slot, with `UNEXPECTED_FLAG`.
    delivery_counts: Vec<u32>,
}

enum Outcome {
    Accepted,
    /// The message is not needed, but its section must not be acknowledged yet.
    Held,
    Dropped,
}

impl ShardHost {
    /// Accepts the staged deliveries and wakes their recipients. Returns true if it has left some,
    /// because `pass_cost` has reached its limit.
    pub(super) fn accept_staged_deliveries(
        &mut self,
        pass_cost: &mut usize,
        log: &mut ShardLog,
    ) -> bool {
        let (mut staging, queued_count) =
            (mem::take(&mut self.staging), self.scheduler.get_ready_count());
        let (mut section_count, mut delivery_count) = (0, 0);
        while *pass_cost < MAX_PASS_COST
            && let Some(section) = staging.get_sections().get(section_count)
        {
            *pass_cost += section.delivery_count as usize;
            delivery_count += section.delivery_count as usize;
            section_count += 1;
        }
        let deliveries = &staging.get_deliveries()[..delivery_count];
        let (mut index, mut loaded_end) = (0, 0);
        for section in &staging.get_sections()[..section_count] {
            let section_end = index + section.delivery_count as usize;
            while index < section_end {
                if index == loaded_end {
                    self.wake_recipients(log);
                    loaded_end += self.load_recipients(&deliveries[index..], log);
                }
                let end = section_end.min(loaded_end);
                self.accept_deliveries(section, &deliveries[index..end], log);
                index = end;
            }
            self.inbox.release_section(section.key);
        }
        self.wake_recipients(log);
        staging.remove_front(section_count, delivery_count);
        self.staging = staging;
        self.renumber_parked_messages(log);
        self.retire_sections(log);
        self.scheduler.sort_ready_actors(queued_count);
        !self.staging.is_empty()
    }

    /// Lists and loads the recipients of the first `deliveries`, and returns how many those are. Each
    /// loop follows the pointers that the one before has loaded, so that all their misses overlap.
    fn load_recipients(&mut self, deliveries: &[StagedDelivery], log: &ShardLog) -> usize {
        let Recipients { slots, delivery_counts } = &mut self.recipients;
        delivery_counts.resize(self.runtimes.len(), 0);
        let count_within_limit = |delivery: &&StagedDelivery| {
            if delivery_counts[delivery.slot] == 0 {
                if slots.len() == MAX_LOADED_COUNT {
                    return false;
                }
                slots.push(delivery.slot);
            }
            delivery_counts[delivery.slot] += 1;
            true
        };
        let delivery_count = deliveries.iter().take_while(count_within_limit).count();
        slots.sort_unstable();
        let actors = slots.iter().map(|slot| {
            (&self.runtimes[*slot], log.image.get_actor(*slot), delivery_counts[*slot] as usize)
        });
        for (runtime, actor, _) in actors.clone() {
            prefetch(&runtime.inputs);
            prefetch(&actor.inbound);
        }
        let has_many_deliveries = delivery_count >= MIN_DELIVERIES_PER_RECIPIENT * slots.len();
        for (runtime, actor, count) in actors.clone() {
            if has_many_deliveries {
                actor.inbound.prefetch();
            }
            match runtime.step.as_deref() {
                None => runtime.inputs.prefetch_tail(count),
                Some(_) => runtime.inputs.prefetch_planes(),
            }
        }
        if !has_many_deliveries {
            for delivery in &deliveries[..delivery_count] {
                log.image.get_actor(delivery.slot).inbound.prefetch_peer(delivery.get_sender());
            }
        }
        for (runtime, actor, count) in actors.filter(|(runtime, ..)| runtime.step.is_some()) {
            runtime.inputs.prefetch_tail(count);
            if !runtime.inputs.has_open_planes() {
                runtime.step.as_deref().into_iter().for_each(prefetch);
                prefetch(actor);
            }
        }
        delivery_count
    }

    fn wake_recipients(&mut self, log: &ShardLog) {
        let mut slots = mem::take(&mut self.recipients.slots);
        slots.retain(|&slot| {
            let runtime = &self.runtimes[slot];
            let is_expected =
                mem::take(&mut self.recipients.delivery_counts[slot]) & UNEXPECTED_FLAG == 0;
            if runtime.schedule.id.group == CLIENT_GROUP
                || (is_expected && runtime.inputs.is_front_plane_incomplete())
            {
                return false;
            } else if let Some(step) = runtime.step.as_deref() {
                prefetch(step);
                prefetch(log.image.get_actor(slot));
            }
            true
        });
        for slot in slots.iter().filter(|slot| self.runtimes[**slot].step.is_some()) {
            log.image.get_actor(*slot).prefetch_voters();
        }
        slots.drain(..).for_each(|slot| self.wake_runnable_actor(slot, log));
        self.recipients.slots = slots;
    }

    #[inline(never)]
    fn accept_deliveries(
        &mut self,
        section: &StagedSection,
        deliveries: &[StagedDelivery],
        log: &mut ShardLog,
    ) {
        // A lane that has closed sends its sections again, and may have lost an earlier one.
        let is_open = self.inbox.is_awaiting_ack(section.lane);
        for delivery in deliveries {
            let &StagedDelivery { slot, location, sender_tag: tag, .. } = delivery;
            if is_open
                && tag.get_kind() == DeliveryKind::Next
                && let Some((pair_index, pending_count)) = (log.image.get_actor_mut(slot))
                    .get_inbound_mut()
                    .accept_if_next(delivery.get_sender(), tag.get_sequence())
            {
                let envelope = Envelope { section: section.key, location, pair_index };
                self.push_envelope(delivery, envelope, pending_count, log);
                continue;
            }
            match if is_open {
                self.deliver_irregular(section.key, delivery, log)
            } else {
                Outcome::Dropped
            } {
                Outcome::Accepted => {}
                Outcome::Held => self.input_table.free_message(location),
                Outcome::Dropped => Envelope { section: section.key, location, pair_index: 0 }
                    .release_message(&mut self.inbox, &mut self.input_table),
            }
        }
    }

    /// Adds the last of its pair's `pending_count` messages to its recipient's inputs.
    #[inline(always)]
    fn push_envelope(
        &mut self,
        delivery: &StagedDelivery,
        envelope: Envelope,
        pending_count: u32,
        log: &ShardLog,
    ) {
        let runtime = &mut self.runtimes[delivery.slot];
        if runtime.step.is_none() {
            runtime.inputs.push_message(envelope);
            if runtime.schedule.id.group == CLIENT_GROUP {
                self.unparked_clients.insert(delivery.slot);
            }
        } else if !runtime.inputs.try_push_expected_vote(delivery, envelope, pending_count) {
            self.push_step_input(delivery, envelope, pending_count, log);
        }
    }

    #[inline(never)]
    fn push_step_input(
        &mut self,
        delivery: &StagedDelivery,
        envelope: Envelope,
        pending_count: u32,
        log: &ShardLog,
    ) {
        let &StagedDelivery { slot, sender_tag: tag, vote_step, .. } = delivery;
        self.recipients.delivery_counts[slot] |= UNEXPECTED_FLAG;
        let (runtime, sender) = (&mut self.runtimes[slot], delivery.get_sender());
        let step = runtime.step.as_deref_mut().expect("the recipient is a step actor");
        if !step.is_voter_group(sender.group) {
            step.ordinary_count += 1;
            return runtime.inputs.push_message(envelope);
        }
        let vote_step = vote_step.unpack().or_else(|| {
            read_vote_step(envelope.read_message(&self.inbox, &self.input_table).payload)
        });
        step.check_vote(
            sender,
            vote_step,
            tag.get_sequence(),
            pending_count,
            log.image.get_actor(slot),
        );
        runtime.inputs.push_vote(envelope, pending_count);
    }

    /// Adds a parked message, which is the last pending one of its pair, to the mailbox of a new primary.
    pub(super) fn push_parked_message(
        &mut self,
        slot: Slot,
        envelope: Envelope,
        message: Message<'_>,
        log: &ShardLog,
    ) {
        let (runtime, actor) = (&mut self.runtimes[slot], log.image.get_actor(slot));
        runtime.inputs.open_mailbox().push_parked(envelope, message.get_cost());
        if runtime.schedule.id.group == CLIENT_GROUP {
            self.unparked_clients.insert(slot);
            return;
        }
        match &mut runtime.step {
            Some(step) if step.is_voter_group(message.actor.group) => {
                let pending_count = actor.inbound.get_pending_count(envelope.pair_index as usize);
                let sequence = actor.inbound.get_last_received(envelope.pair_index as usize);
                step.check_vote(
                    message.actor,
                    read_vote_step(message.payload),
                    sequence,
                    pending_count,
                    actor,
                );
            }
            Some(step) => step.ordinary_count += 1,
            None => {}
        }
        if runtime.has_runnable_message(actor) {
            self.scheduler.wake_actor(slot, &mut runtime.schedule);
        }
    }

    #[inline(never)]
    fn deliver_irregular(
        &mut self,
        section: SectionKey,
        delivery: &StagedDelivery,
        log: &mut ShardLog,
    ) -> Outcome {
        let &StagedDelivery { slot, location, sender_tag: tag, .. } = delivery;
        let (sender, sequence) = (delivery.get_sender(), tag.get_sequence());
        if tag.get_kind() == DeliveryKind::Close {
            let envelope = Envelope { section, location, pair_index: 0 };
            let notice = envelope.read_message(&self.inbox, &self.input_table).payload;
            if let Some(close) = PairClose::new(slot, sender, sequence, notice) {
                self.close_pair(close, log);
            }
            return Outcome::Dropped;
        }
        let known_index = log.image.get_actor(slot).inbound.find_index(sender);
        let pair_index = match (tag.get_kind(), known_index) {
            (DeliveryKind::Next, Some(pair_index)) => pair_index,
            (DeliveryKind::Next, None) => return self.report_gap(delivery, SequenceNumber::FIRST),
            _ => self.open_pair(slot, known_index, sender, sequence.get_previous(), log),
        };
        let mut actor = log.image.get_actor_mut(slot);
        match actor.get_inbound_mut().classify_arrival(pair_index, sequence) {
            Arrival::Next => {
                let pending_count = actor.inbound.get_pending_count(pair_index);
                let envelope = Envelope { section, location, pair_index: pair_index as u32 };
                self.push_envelope(delivery, envelope, pending_count, log);
                Outcome::Accepted
            }
            Arrival::InMailbox
                if self.runtimes[slot].inputs.open_mailbox().hold_duplicate(section) =>
            {
                Outcome::Held
            }
            Arrival::InMailbox | Arrival::Recorded => Outcome::Dropped,
            Arrival::Ahead { expected } => self.report_gap(delivery, expected),
        }
    }

    /// Returns the index of the pair whose first message follows number `previous`.
    #[cold]
    fn open_pair(
        &mut self,
        slot: Slot,
        known_index: Option<usize>,
        sender: ActorId,
        previous: SequenceNumber,
        log: &mut ShardLog,
    ) -> usize {
        let Some(index) = known_index else {
            self.record_base_count(slot, sender, previous, log);
            return log.add_sender(slot, sender, previous);
        };
        let received = log.image.get_actor(slot).inbound.get_last_received(index);
        if previous >= received {
            self.record_base_count(slot, sender, previous, log);
        }
        // The pair is a voter's, or the close of its previous life was deferred.
        if previous > received {
            self.restart_pair(slot, index, previous, log);
        }
        index
    }

    /// A lane always starts at its first unacknowledged delivery, so no sender can fill a gap. The
    /// section is held for ever, and so its sender keeps what it has.
    #[cold]
    fn report_gap(&mut self, delivery: &StagedDelivery, expected: SequenceNumber) -> Outcome {
        let (sender, recipient) = (delivery.get_sender(), self.runtimes[delivery.slot].schedule.id);
        let (expected, received) = (expected.0, delivery.sender_tag.get_sequence().0);
        self.gaps.entry((sender, recipient)).or_insert_with(|| {
            tracing::error!(%sender, %recipient, expected, received, "messages were lost");
            ActorFault::SequenceGap { sender, recipient, expected, received }
        });
        Outcome::Held
    }
}

/// Returns `None` for an invalid vote.
#[cold]
fn read_vote_step(payload: &[u8]) -> Option<VoteStep> {
    Some(Vote::decode(payload).ok()?.step)
}
