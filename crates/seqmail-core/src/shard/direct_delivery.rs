//! Takes a section's regular deliveries into their recipients' inputs while the frame is in the cache.
//!
//! A vote is regular if its route's target is linked to a position that awaits it. An ordinary actor's
//! message is if it is its pair's next. Both change only volatile state, and wake nobody. Any other
//! delivery is deferred to the next pass (`delivery.rs`), and so are the later ones of its pair, since
//! they do not follow an accepted one.

#[cfg(test)]
pub(super) mod tests;

use super::mailbox::{Envelope, SectionKey};
use super::recipients::{RecipientKind, Recipients};
use super::routes::{InstalledRoutes, TargetIndex};
use super::{ActorRuntime, ShardHost};
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::format::tag::DeliveryKind;
use crate::id::{SequenceNumber, Slot, StepNumber};
use crate::image::ShardLog;
use crate::metrics::Work;
use crate::turn::Vote;

/// How many deliveries ahead their recipients' headers are loaded, and what those point to.
const HEADER_DISTANCE: usize = 24;
const ENTRY_DISTANCE: usize = 12;

/// One delivery of a received section.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub slot: Slot,
    /// Of the encoded message in the section's bytes.
    pub offset: u32,
    pub sequence: SequenceNumber,
    pub kind: DeliveryKind,
    pub target: TargetIndex,
}

impl ShardHost {
    pub fn set_awaited_step(&mut self, step: StepNumber) {
        self.recipients.awaited_step = Some(step);
    }

    /// Returns the number of votes since the last call that cannot complete an awaited step.
    pub fn take_early_count(&mut self) -> u64 {
        std::mem::take(&mut self.recipients.early_count)
    }

    /// Accepts or defers `deliveries`, and adds a reference to `section` for each. After an error, some
    /// are neither. `routes` are those of the section's lane.
    #[inline]
    pub(super) fn scatter_deliveries(
        &mut self,
        (section, body): (SectionKey, &[u8]),
        mut deliveries: &mut [Delivery],
        routes: &mut InstalledRoutes,
        log: &mut ShardLog,
    ) -> Result<(), DecodeError> {
        let (mut taken_count, old_deferred_count) = (0, self.deferred.get_length());
        if self.cohorts.has_members() {
            let (runtimes, recipients) = (&mut self.runtimes, &mut self.recipients);
            let other_count =
                accept_linked_votes((section, body), deliveries, routes, runtimes, recipients);
            taken_count = deliveries.len() - other_count;
            deliveries = &mut deliveries[..other_count];
        }
        let result = (0..deliveries.len()).try_for_each(|index| {
            visit_ahead(deliveries, index, HEADER_DISTANCE, |delivery| {
                log.image.get_actor(delivery.slot).inbound.prefetch_header();
                self.runtimes[delivery.slot].inputs.prefetch_mailbox_header();
            });
            visit_ahead(deliveries, index, ENTRY_DISTANCE, |delivery| {
                let pair_index = routes.get_pair_index(delivery.target);
                log.image.get_actor(delivery.slot).inbound.prefetch_pair(pair_index);
                self.runtimes[delivery.slot].inputs.prefetch_tail();
            });
            let delivery = &deliveries[index];
            let message = read_message(body, delivery.offset)?;
            if !self.try_accept_message(section, delivery, message, routes, log) {
                self.defer_delivery(section, delivery, message);
            }
            taken_count += 1;
            Ok(())
        });
        self.inbox.sections.add_references(section, taken_count as u32);
        let deferred_count = self.deferred.get_length() - old_deferred_count;
        self.work_counts[Work::DirectDelivery] += (taken_count - deferred_count) as u64;
        result
    }

    #[inline(always)]
    fn try_accept_message(
        &mut self,
        section: SectionKey,
        &Delivery { slot, offset, sequence, kind, target }: &Delivery,
        message: Message<'_>,
        routes: &mut InstalledRoutes,
        log: &mut ShardLog,
    ) -> bool {
        if kind != DeliveryKind::Next || self.recipients.get_kind(slot) != RecipientKind::Ordinary {
            return false;
        }
        let mut actor = log.image.get_actor_mut(slot);
        let (inbound, mut pair_index) = (actor.get_inbound_mut(), routes.get_pair_index(target));
        if !inbound.has_peer_at(pair_index, message.actor) {
            let Some(index) = inbound.find_index(message.actor) else { return false };
            routes.set_pair_index(target, index);
            pair_index = index;
        }
        let is_next = inbound.accept_if_next(pair_index, sequence);
        if is_next {
            let envelope = Envelope { section, offset, pair_index: pair_index as u32 };
            self.runtimes[slot].inputs.push_message(envelope);
            self.recipients.insert(slot);
            self.recipients.has_ordinary_message = true;
        }
        is_next
    }

    #[inline(never)]
    fn defer_delivery(&mut self, section: SectionKey, delivery: &Delivery, message: Message<'_>) {
        let recipients = &mut self.recipients;
        if recipients.get_kind(delivery.slot) != RecipientKind::StepActor {
            recipients.has_ordinary_message = true;
        } else if let Some(awaited_step) = recipients.awaited_step {
            let header = Vote::read_step_and_delay(message.payload);
            recipients.early_count +=
                u64::from(header.is_some_and(|(step, _)| step > awaited_step));
        }
        self.deferred.push(section, delivery);
    }
}

/// Puts each vote that its target's link expects in its position, without reading its pair's counter.
/// Moves the other deliveries to the front, and returns their number.
#[inline(never)]
fn accept_linked_votes(
    (section, body): (SectionKey, &[u8]),
    deliveries: &mut [Delivery],
    routes: &mut InstalledRoutes,
    runtimes: &mut [ActorRuntime],
    recipients: &mut Recipients,
) -> usize {
    let awaited_step = recipients.awaited_step.unwrap_or(StepNumber(u64::MAX));
    let (mut other_count, mut early_count) = (0, 0);
    for index in 0..deliveries.len() {
        visit_ahead(deliveries, index, HEADER_DISTANCE, |delivery| {
            runtimes[delivery.slot].inputs.prefetch_plane_header();
        });
        visit_ahead(deliveries, index, ENTRY_DISTANCE, |delivery| {
            if let Some((pair_index, step)) =
                routes.predict_position(delivery.target, delivery.sequence)
            {
                runtimes[delivery.slot].inputs.get_planes().prefetch_position(pair_index, step);
            }
        });
        let Delivery { slot, offset, sequence, target, .. } = deliveries[index];
        let mut try_accept = || {
            let (pair_index, link) = routes.find_link(target, slot)?;
            let message = read_message(body, offset).ok()?;
            let (step, delay) = Vote::read_step_and_delay(message.payload)?;
            let (inputs, vote) =
                (&mut runtimes[slot].inputs, Envelope { section, offset, pair_index });
            let generation = link.find_generation(message.actor, sequence, step)?;
            let is_step_complete = inputs.try_push_linked_vote(vote, generation, step, delay)?;
            link.advance();
            if is_step_complete {
                recipients.insert(slot);
            }
            Some(step)
        };
        match try_accept() {
            Some(step) => early_count += u64::from(step > awaited_step),
            None => {
                deliveries[other_count] = deliveries[index];
                other_count += 1;
            }
        }
    }
    recipients.early_count += early_count;
    other_count
}

/// Visits the delivery that is `distance` after `index`. For index 0, first visits those before it.
#[inline(always)]
fn visit_ahead(deliveries: &[Delivery], index: usize, distance: usize, visit: impl Fn(&Delivery)) {
    if index == 0 {
        deliveries[..distance.min(deliveries.len())].iter().for_each(&visit);
    }
    if let Some(delivery) = deliveries.get(index + distance) {
        visit(delivery);
    }
}

#[inline(always)]
fn read_message(body: &[u8], offset: u32) -> Result<Message<'_>, DecodeError> {
    let bytes = body.get(offset as usize..).ok_or(DecodeError("a delivery has no message"))?;
    Message::read(&mut Reader::new(bytes))
}
