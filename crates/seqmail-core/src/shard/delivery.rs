//! Pair order: takes each deferred delivery into its recipient's inputs exactly once.
//!
//! These are the deliveries that open or close a pair, duplicates, and whatever else `direct_delivery.rs`
//! does not take. They may change the image, so they wait for a pass.

use std::collections::VecDeque;

use super::direct_delivery::Delivery;
use super::inbox::LaneSection;
use super::mailbox::{Envelope, SectionKey};
use super::reclamation::PairClose;
use super::vote_link::VoteLink;
use super::{ActorRuntime, ShardHost};
use crate::format::message::Message;
use crate::format::tag::DeliveryKind;
use crate::id::{ActorId, CLIENT_GROUP, SequenceNumber, Slot};
use crate::image::{ActorImage, Arrival, ShardLog};
use crate::prefetch::{prefetch, prefetch_line};
use crate::status::ActorFault;
use crate::turn::{Vote, VoteStep};

/// A pass takes no further section after this many deliveries, since the node sends no heartbeat meanwhile.
pub(super) const MAX_PASS_COST: usize = 1 << 17;
/// How many deliveries or actors ahead each stage of a pass loads its data.
const PREFETCH_DISTANCE: usize = 6;
/// A buffer for more deliveries than this is freed after a pass.
const MAX_IDLE_CAPACITY: usize = 1 << 12;

/// In the order of their arrival. Each holds a reference to its section.
#[derive(Default)]
pub(super) struct DeferredDeliveries {
    deliveries: VecDeque<(SectionKey, Delivery)>,
    /// With the number of deliveries of each.
    sections: VecDeque<(SectionKey, LaneSection, usize)>,
    /// The last deliveries, whose section is not in `sections` yet.
    open_count: usize,
}

enum Outcome {
    Accepted,
    /// The message is not needed, but its section must not be acknowledged yet.
    Held,
    Dropped,
}

impl DeferredDeliveries {
    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.deliveries.len()
    }

    /// `end_section` must follow.
    #[inline(never)]
    pub fn push(&mut self, key: SectionKey, delivery: &Delivery) {
        self.deliveries.push_back((key, *delivery));
        self.open_count += 1;
    }

    #[inline(always)]
    pub fn end_section(&mut self, key: SectionKey, lane: LaneSection) {
        if self.open_count > 0 {
            self.sections.push_back((key, lane, std::mem::take(&mut self.open_count)));
        }
    }
}

impl ShardHost {
    /// Returns true if it has left some, because `pass_cost` has reached its limit.
    pub(super) fn accept_deferred_deliveries(
        &mut self,
        pass_cost: &mut usize,
        log: &mut ShardLog,
    ) -> bool {
        while *pass_cost < MAX_PASS_COST
            && let Some((key, lane, count)) = self.deferred.sections.pop_front()
        {
            *pass_cost += count;
            // A lane that has closed sends its sections again, and may have lost an earlier one.
            let is_open = self.inbox.is_awaiting_ack(lane);
            let body = self.inbox.sections[key as usize].bytes.clone();
            for _ in 0..count {
                self.prefetch_deferred(log);
                let (_, delivery) =
                    self.deferred.deliveries.pop_front().expect("a section counts them");
                let message = Message::read_validated(&body, delivery.offset);
                match is_open.then(|| self.accept_delivery((key, lane), &delivery, message, log)) {
                    Some(Outcome::Accepted | Outcome::Held) => {}
                    Some(Outcome::Dropped) | None => self.inbox.release_section(key),
                }
            }
        }
        self.renumber_parked_messages(log);
        self.retire_sections(log);
        let has_more = !self.deferred.sections.is_empty();
        if !has_more {
            self.deferred.deliveries.shrink_to(MAX_IDLE_CAPACITY);
        }
        has_more
    }

    /// Queues or holds the recipients that have work, in memory order.
    pub(super) fn wake_recipients(&mut self, log: &ShardLog) {
        let slots = self.recipients.take_slots();
        for (index, &slot) in slots.iter().enumerate() {
            let find_runtime = |distance| slots.get(index + distance).map(|it| &self.runtimes[*it]);
            find_runtime(2 * PREFETCH_DISTANCE).into_iter().for_each(prefetch);
            if let Some(step) = find_runtime(PREFETCH_DISTANCE).and_then(|it| it.step.as_deref()) {
                step.prefetch_readiness();
            }
            self.wake_runnable_actor(slot, log);
        }
    }

    /// Loads the next deliveries in two stages. The second follows the pointers of the first.
    #[inline(always)]
    fn prefetch_deferred(&self, log: &ShardLog) {
        if let Some((key, delivery)) = self.deferred.deliveries.get(2 * PREFETCH_DISTANCE) {
            let address = self.inbox.sections.get_address(*key) + delivery.offset as usize;
            prefetch_line(std::ptr::without_provenance(address));
            prefetch(&self.runtimes[delivery.slot]);
            prefetch(log.image.get_actor(delivery.slot));
        }
        if let Some((_, delivery)) = self.deferred.deliveries.get(PREFETCH_DISTANCE) {
            let (runtime, actor) =
                (&self.runtimes[delivery.slot], log.image.get_actor(delivery.slot));
            actor.inbound.prefetch();
            runtime.inputs.prefetch_tail();
            if let Some(step) = &runtime.step {
                step.prefetch_vote_check();
                actor.get_step_progress().into_iter().for_each(prefetch);
                runtime.inputs.get_planes().prefetch_front();
            }
        }
    }

    /// Adds the last of its pair's pending messages to its recipient's mailbox.
    fn push_envelope(
        &mut self,
        slot: Slot,
        envelope: Envelope,
        message: Message<'_>,
        log: &ShardLog,
    ) {
        let (runtime, actor) = (&mut self.runtimes[slot], log.image.get_actor(slot));
        runtime.count_message(envelope, message, actor);
        runtime.inputs.push_message(envelope);
        if runtime.schedule.id.group == CLIENT_GROUP {
            self.unparked_clients.insert(slot);
        } else {
            self.recipients.insert(slot);
        }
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
        runtime.count_message(envelope, message, actor);
        if runtime.has_runnable_message(actor) {
            self.scheduler.wake_actor(slot, &mut runtime.schedule);
        }
    }

    fn accept_delivery(
        &mut self,
        (section, lane): (SectionKey, LaneSection),
        delivery: &Delivery,
        message: Message<'_>,
        log: &mut ShardLog,
    ) -> Outcome {
        let (&Delivery { slot, offset, sequence, kind, .. }, sender) = (delivery, message.actor);
        if kind == DeliveryKind::Close {
            if let Some(close) = PairClose::new(slot, sender, sequence, message.payload) {
                self.close_pair(close, log);
            }
            return Outcome::Dropped;
        }
        let known_index = log.image.get_actor(slot).inbound.find_index(sender);
        if let Some(pair_index) = known_index.map(|index| index as u32)
            && self.runtimes[slot].inputs.get_planes().has_position(pair_index)
        {
            if self.try_push_vote(
                lane,
                delivery,
                Envelope { section, offset, pair_index },
                message,
                log,
            ) {
                return Outcome::Accepted;
            } else if sequence
                <= log.image.get_actor(slot).inbound.get_last_recorded(pair_index as usize)
            {
                // A reopened lane repeats many such votes.
                return Outcome::Dropped;
            } else if !planted_bug!(VoteOvertakesPlanes) {
                self.spill_planes(slot, log);
            }
        }
        let pair_index = match (kind, known_index) {
            (DeliveryKind::Next, Some(pair_index)) => pair_index,
            (DeliveryKind::Next, None) => {
                return self.report_gap(delivery, sender, SequenceNumber::FIRST);
            }
            _ => self.open_pair(slot, known_index, sender, sequence.get_previous(), log),
        };
        let mut actor = log.image.get_actor_mut(slot);
        match actor.get_inbound_mut().classify_arrival(pair_index, sequence) {
            Arrival::Next => {
                let envelope = Envelope { section, offset, pair_index: pair_index as u32 };
                self.push_envelope(slot, envelope, message, log);
                Outcome::Accepted
            }
            Arrival::InMailbox
                if self.runtimes[slot].inputs.open_mailbox().hold_duplicate(section) =>
            {
                Outcome::Held
            }
            Arrival::InMailbox | Arrival::Recorded => Outcome::Dropped,
            Arrival::Ahead { expected } => self.report_gap(delivery, sender, expected),
        }
    }

    /// Puts a vote in its recipient's open planes, if it is its pair's next and has a position. If it is
    /// also regular, its target is linked, so that the pair's later votes need no pass.
    fn try_push_vote(
        &mut self,
        lane: LaneSection,
        &Delivery { slot, sequence, kind, target, .. }: &Delivery,
        vote: Envelope,
        message: Message<'_>,
        log: &ShardLog,
    ) -> bool {
        let (runtime, actor) = (&mut self.runtimes[slot], log.image.get_actor(slot));
        let pair_index = vote.pair_index as usize;
        let depth = runtime.inputs.count_pending(actor, pair_index);
        if kind != DeliveryKind::Next
            || sequence != actor.inbound.get_last_recorded(pair_index).add_count(depth + 1)
            || !runtime.inputs.try_push_vote(vote, depth)
        {
            return false;
        }
        let vote_step = Vote::decode(message.payload).ok().map(|vote| vote.step);
        let state = runtime.step.as_deref_mut().expect("only a step actor has planes");
        state.check_vote(message.actor, vote_step, sequence, depth + 1, actor);
        let (generation, step) = runtime.inputs.get_planes().get_link_fields(depth);
        if vote_step.and_then(VoteStep::get_number) == Some(step.0)
            && let Some(routes) = self.inbox.get_routes(lane)
        {
            routes.set_link(
                target,
                slot,
                pair_index,
                VoteLink::new(generation, message.actor, sequence, step),
            );
        }
        self.recipients.insert(slot);
        true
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
    fn report_gap(
        &mut self,
        delivery: &Delivery,
        sender: ActorId,
        expected: SequenceNumber,
    ) -> Outcome {
        let recipient = self.runtimes[delivery.slot].schedule.id;
        let (expected, received) = (expected.0, delivery.sequence.0);
        self.gaps.entry((sender, recipient)).or_insert_with(|| {
            tracing::error!(%sender, %recipient, expected, received, "messages were lost");
            ActorFault::SequenceGap { sender, recipient, expected, received }
        });
        Outcome::Held
    }
}

impl ActorRuntime {
    /// Tells a step actor of the last pending message of its pair.
    fn count_message(&mut self, envelope: Envelope, message: Message<'_>, actor: &ActorImage) {
        let Some(step) = &mut self.step else { return };
        if !step.is_voter_group(message.actor.group) {
            step.ordinary_count += 1;
            return;
        }
        let (inbound, pair_index) = (&actor.inbound, envelope.pair_index as usize);
        let (sequence, count) =
            (inbound.get_last_received(pair_index), inbound.get_pending_count(pair_index));
        let vote_step = Vote::decode(message.payload).ok().map(|vote| vote.step);
        step.check_vote(message.actor, vote_step, sequence, count, actor);
    }
}
