//! Received sections. Each is decoded at once. A *pass* just before the shard's turns takes the
//! deliveries that were deferred, and wakes the recipients.

use std::mem;

use bytes::Bytes;

use super::ShardHost;
use super::delivery::MAX_PASS_COST;
use super::direct_delivery::Delivery;
use super::inbox::{LaneSection, Origin};
use super::mailbox::SectionKey;
use super::routes::{DeliverySink, SectionError, TargetIndex};
use super::sections::Section;
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::data::DataSection;
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{NodeId, SequenceNumber, Slot};
use crate::image::ShardLog;
use crate::metrics::Work;
use crate::prefetch::prefetch_line;
use crate::time::Instant;

/// Creating an actor takes about as long as this many deliveries.
const NEW_ACTOR_COST: usize = 16;

#[derive(Default)]
pub(super) struct Arrivals {
    /// Sections that wait unread, because they or earlier ones create actors, which only a pass does.
    sections: Vec<ArrivedSection>,
    /// The node has stopped waiting for more.
    pub is_released: bool,
    /// A pass has left released sections for after the next flush.
    is_interrupted: bool,
    deliveries: Vec<Delivery>,
}

#[derive(Clone, Copy)]
pub(crate) struct SectionOrigin {
    pub peer: NodeId,
    /// The peer ran each source shard as of this table.
    pub table_version: u64,
    pub received_at: Instant,
}

struct ArrivedSection {
    /// Holds one reference until it is read.
    key: SectionKey,
    lane: LaneSection,
    table_version: u64,
    data: DataSection,
}

/// Collects the deliveries of the section that is being decoded.
struct SectionSink<'a> {
    host: &'a mut ShardHost,
    log: &'a mut ShardLog,
    body: &'a [u8],
    deliveries: &'a mut Vec<Delivery>,
}

impl Arrivals {
    pub fn get_length(&self) -> usize {
        self.sections.iter().map(|section| section.data.header.delivery_count as usize).sum()
    }
}

impl DeliverySink for SectionSink<'_> {
    #[inline(always)]
    fn find_slot(&mut self, tag: DeliveryTag) -> Slot {
        self.host.find_or_create_actor(tag.get_recipient(), self.log)
    }

    #[inline(always)]
    fn add_listed(&mut self, tag: DeliveryTag, offset: u32) -> Result<(), DecodeError> {
        if tag.get_kind() == DeliveryKind::Close {
            let close = Message::read(&mut Reader::with_offset(self.body, offset as usize))?;
            self.host.reclamation.fence_senders(close.payload);
        }
        let slot = self.find_slot(tag);
        let (sequence, kind, target) = (tag.get_sequence(), tag.get_kind(), TargetIndex::LISTED);
        self.deliveries.push(Delivery { slot, offset, sequence, kind, target });
        Ok(())
    }

    #[inline(always)]
    fn add_routed(
        &mut self,
        slot: Slot,
        offset: u32,
        sequence: SequenceNumber,
        target: TargetIndex,
    ) {
        prefetch_line(self.body.as_ptr().wrapping_add(offset as usize));
        self.deliveries.push(Delivery { slot, offset, sequence, kind: DeliveryKind::Next, target });
    }
}

impl ShardHost {
    /// Takes a section, unless its lane has closed.
    pub fn receive_section(
        &mut self,
        SectionOrigin { peer, table_version, received_at }: SectionOrigin,
        data: DataSection,
        body: &Bytes,
        log: &mut ShardLog,
    ) {
        let Some(lane) = self.inbox.extend_lane(peer, &data) else { return };
        self.inbox.last_received_at = received_at;
        let (bytes, origin) = (body.clone(), Origin::Lane(lane));
        let section = Section { bytes, origin, received_at };
        let key = self.inbox.sections.insert(section, 1);
        let section = ArrivedSection { key, lane, table_version, data };
        if self.arrivals.sections.is_empty() && !self.has_new_recipient(&section.data, body) {
            self.read_section(&section, body, log);
        } else {
            self.arrivals.sections.push(section);
        }
    }

    /// Returns the number of received deliveries that are in no actor's inputs yet.
    pub fn count_arrivals(&self) -> usize {
        self.arrivals.get_length() + self.deferred.get_length()
    }

    /// Whether a pass has anything to do.
    pub fn has_arrivals(&self) -> bool {
        self.deferred.get_length() > 0
            || !self.recipients.is_empty()
            || !self.arrivals.sections.is_empty()
    }

    /// Whether that may concern an actor without steps.
    pub fn has_ordinary_arrival(&self) -> bool {
        self.recipients.has_ordinary_message || !self.arrivals.sections.is_empty()
    }

    pub fn release_arrivals(&mut self) {
        self.arrivals.is_released = self.has_arrivals();
        if self.inbox.is_congested() {
            self.scheduler.wake_unrecorded(Instant::NEVER, &mut self.runtimes);
        }
    }

    /// Call in each flush.
    pub fn resume_arrivals(&mut self) {
        self.arrivals.is_released |= mem::take(&mut self.arrivals.is_interrupted);
    }

    /// Runs a pass, if the node has released the arrivals. The shards of one pass share
    /// `pass_cost`, which starts at 0.
    #[inline]
    pub fn deliver_arrivals(&mut self, pass_cost: &mut usize, log: &mut ShardLog) {
        if self.arrivals.is_released && *pass_cost < MAX_PASS_COST {
            self.deliver_sections(pass_cost, log);
        }
    }

    #[inline(never)]
    fn deliver_sections(&mut self, pass_cost: &mut usize, log: &mut ShardLog) {
        let mut sections = mem::take(&mut self.arrivals.sections);
        let (mut index, mut reading_cost) = (0, *pass_cost);
        while let Some(section) = sections.get(index)
            && reading_cost < MAX_PASS_COST
        {
            let actor_count = self.runtimes.len();
            let body = self.inbox.sections[section.key as usize].bytes.clone();
            self.read_section(section, &body, log);
            reading_cost += section.data.header.delivery_count as usize
                + NEW_ACTOR_COST * (self.runtimes.len() - actor_count);
            index += 1;
        }
        sections.drain(..index);
        let has_deferred = self.accept_deferred_deliveries(pass_cost, log);
        self.wake_recipients(log);
        self.recipients.has_ordinary_message &= has_deferred;
        *pass_cost = reading_cost.max(*pass_cost);
        self.arrivals.is_interrupted = has_deferred || !sections.is_empty();
        (self.arrivals.sections, self.arrivals.is_released) = (sections, false);
    }

    /// Only the first delivery of a pair can be for an actor that does not exist yet.
    #[inline(always)]
    fn has_new_recipient(&self, section: &DataSection, body: &[u8]) -> bool {
        let is_new = |recipient| !self.slots.contains_key(&recipient);
        section.has_first_delivery
            && section.read_runs(body).has_first_delivery_to(is_new).unwrap_or_default()
    }

    /// Releases the section's own reference.
    fn read_section(&mut self, section: &ArrivedSection, body: &[u8], log: &mut ShardLog) {
        let mut deliveries = mem::take(&mut self.arrivals.deliveries);
        let result = self.scatter_section(section, body, &mut deliveries, log);
        deliveries.clear();
        self.arrivals.deliveries = deliveries;
        match result {
            Ok(()) => {}
            Err(SectionError::Outdated) => self.rewind_lane(section.lane.peer, Vec::new()),
            Err(SectionError::Malformed(error)) => self.reject_lane(section.lane.peer, error),
        }
        self.inbox.release_section(section.key);
        self.retire_sections(log);
    }

    pub(super) fn reject_lane(&mut self, peer: NodeId, error: DecodeError) {
        if self.close_lane(peer).is_some() {
            self.work_counts[Work::RejectedSection] += 1;
            self.flow.reject_peer(peer, error);
        }
    }

    /// Accepts or defers the section's deliveries, unless its lane has closed. That lane sends its
    /// sections again, and may have lost an earlier one.
    #[inline(always)]
    fn scatter_section(
        &mut self,
        ArrivedSection { key, lane, table_version, data }: &ArrivedSection,
        body: &[u8],
        deliveries: &mut Vec<Delivery>,
        log: &mut ShardLog,
    ) -> Result<(), SectionError> {
        let Some(routes) = self.inbox.get_routes(*lane) else { return Ok(()) };
        if *table_version < self.reclamation.min_table_version {
            return Err(SectionError::Outdated);
        }
        let mut routes = mem::take(routes);
        let mut sink = SectionSink { host: self, log, body, deliveries };
        routes.read_section(data.read_runs(body), &mut sink)?;
        if deliveries.len() != data.header.delivery_count as usize {
            return Err(DecodeError("a section's runs do not have its delivery count").into());
        }
        let result = self.scatter_deliveries((*key, body), deliveries, &mut routes, log);
        self.deferred.end_section(*key, *lane);
        *self.inbox.get_routes(*lane).expect("decoding closes no lane") = routes;
        Ok(result?)
    }
}
