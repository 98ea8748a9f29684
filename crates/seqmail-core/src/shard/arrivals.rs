//! Received sections. Each is decoded and staged at once, and accepted just before the shard's turns.

use std::mem;

use bytes::Bytes;

use super::ShardHost;
use super::delivery::MAX_PASS_COST;
use super::inbox::{LaneSection, Origin, Section};
use super::mailbox::SectionKey;
use super::routes::{InstalledRoutes, Target};
use super::staging::Delivery;
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::data::{DataSection, RunForm, RunHeader, SectionLayout, read_delivery};
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, TagCodec};
use crate::id::NodeId;
use crate::image::ShardLog;
use crate::prefetch::prefetch_all;
use crate::time::Instant;

/// Creating an actor takes about as long as this many deliveries.
const NEW_ACTOR_COST: usize = 16;

/// Sections whose deliveries are not in a mailbox yet.
#[derive(Default)]
pub(super) struct Arrivals {
    /// Sections that wait unread, because they or earlier ones create actors, which only a pass does.
    sections: Vec<(ArrivedSection, Bytes)>,
    /// The node has stopped waiting for more.
    pub is_released: bool,
    /// A pass has left released sections for after the next flush.
    is_interrupted: bool,
    deliveries: Vec<Delivery>,
    routes: InstalledRoutes,
}

struct ArrivedSection {
    /// Holds one reference until it is accepted.
    key: SectionKey,
    lane: LaneSection,
    table_version: u64,
    layout: SectionLayout,
    delivery_count: u32,
}

enum SectionError {
    Malformed(DecodeError),
    /// The sender must send the section again: its table is old, or its route is forgotten.
    Outdated,
    NewActor,
}

impl From<DecodeError> for SectionError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error)
    }
}

impl Arrivals {
    pub fn get_length(&self) -> usize {
        self.sections.iter().map(|(section, _)| section.delivery_count as usize).sum()
    }

    pub fn remove_unused_routes(&mut self) {
        self.routes.remove_unused();
    }
}

impl ShardHost {
    /// Takes a section of an open lane from a peer whose table has `table_version`. `retain` returns `body`.
    #[expect(clippy::too_many_arguments)]
    pub fn receive_section(
        &mut self,
        now: Instant,
        peer: NodeId,
        table_version: u64,
        section: DataSection,
        body: &[u8],
        mut retain: impl FnMut() -> Bytes,
        log: &mut ShardLog,
    ) {
        let DataSection { delivery_count, cost, layout, .. } = section;
        let lane = self.inbox.extend_lane(peer, cost as usize);
        let (bytes, origin) = (Bytes::new(), Origin::Lane(lane));
        let section = Section { bytes, reference_count: 1, origin, received_at: now };
        let key = self.inbox.sections.insert(section) as SectionKey;
        let section = ArrivedSection { key, lane, table_version, layout, delivery_count };
        if !self.arrivals.sections.is_empty()
            || !self.stage_section(&section, body, &mut retain, false, log)
        {
            self.arrivals.sections.push((section, retain()));
        }
    }

    /// Returns the number of received deliveries that are in no actor's inputs yet.
    pub fn count_arrivals(&self) -> usize {
        self.arrivals.get_length() + self.count_staged_deliveries()
    }

    /// Whether any of those may be for an actor without steps.
    pub fn has_ordinary_arrival(&self) -> bool {
        self.staging.has_ordinary_message() || !self.arrivals.sections.is_empty()
    }

    pub fn release_arrivals(&mut self) {
        self.arrivals.is_released = !self.arrivals.sections.is_empty() || !self.staging.is_empty();
        if self.inbox.is_congested() {
            self.scheduler.wake_unrecorded(Instant::NEVER, &mut self.runtimes);
        }
    }

    /// Call in each flush.
    pub fn resume_arrivals(&mut self) {
        self.arrivals.is_released |= mem::take(&mut self.arrivals.is_interrupted);
    }

    /// Moves arrivals into mailboxes, if the node has released them. The shards of one pass share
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
        let (mut index, mut staging_cost) = (0, *pass_cost);
        while let Some((section, body)) = sections.get(index)
            && staging_cost < MAX_PASS_COST
        {
            let actor_count = self.runtimes.len();
            self.stage_section(section, body, || body.clone(), true, log);
            staging_cost += section.delivery_count as usize
                + NEW_ACTOR_COST * (self.runtimes.len() - actor_count);
            index += 1;
        }
        sections.drain(..index);
        let has_staged = self.accept_staged_deliveries(pass_cost, log);
        *pass_cost = staging_cost.max(*pass_cost);
        self.arrivals.is_interrupted = has_staged || !sections.is_empty();
        (self.arrivals.sections, self.arrivals.is_released) = (sections, false);
    }

    /// Returns false, and stages nothing, if the section has a new actor and `may_create` is not set.
    fn stage_section(
        &mut self,
        section: &ArrivedSection,
        body: &[u8],
        retain: impl FnOnce() -> Bytes,
        may_create: bool,
        log: &mut ShardLog,
    ) -> bool {
        let (lane, mut arrivals) = (section.lane, mem::take(&mut self.arrivals));
        arrivals.deliveries.clear();
        let mut result = match self.inbox.is_awaiting_ack(lane) {
            true => self.decode_section(section, body, &mut arrivals, may_create, log),
            false => Ok(()),
        };
        if !matches!(result, Err(SectionError::NewActor)) {
            let scattered =
                self.scatter_messages(section.key, lane, &arrivals.deliveries, body, retain);
            result = result.and(scattered.map_err(SectionError::Malformed));
        }
        self.arrivals = arrivals;
        match result {
            Ok(()) => {}
            Err(SectionError::NewActor) => return false,
            Err(SectionError::Outdated) => self.rewind_lane(lane.peer, Vec::new()),
            Err(SectionError::Malformed(error)) => self.reject_lane(lane.peer, error),
        }
        true
    }

    pub(super) fn reject_lane(&mut self, peer: NodeId, error: DecodeError) {
        if self.close_lane(peer).is_some() {
            self.flow.reject_peer(peer, error);
        }
    }

    /// Adds the section's deliveries to `deliveries`, up to the first error.
    fn decode_section(
        &mut self,
        ArrivedSection { lane, table_version, layout, .. }: &ArrivedSection,
        body: &[u8],
        Arrivals { deliveries, routes, .. }: &mut Arrivals,
        may_create: bool,
        log: &mut ShardLog,
    ) -> Result<(), SectionError> {
        if *table_version < self.reclamation.min_table_version {
            return Err(SectionError::Outdated);
        }
        let (mut reader, offsets) = (Reader::new(layout.get_runs(body)), layout.get_offsets(body));
        while !reader.is_empty() {
            let RunHeader { form, first_message, shift } = RunHeader::read(&mut reader)?;
            let get_offset = |target: Target| {
                offsets.get_offset(first_message.wrapping_add(target.message_index))
            };
            let stage = |target: Target| {
                let tag = target.tag.shift_sequence(shift);
                Delivery::new(target.slot, get_offset(target), tag.get_sequence(), tag.get_kind())
            };
            let read_message =
                |target| Message::read(&mut Reader::with_offset(body, get_offset(target) as usize));
            let mut tags = TagCodec::default();
            let name = match form {
                RunForm::Remainder | RunForm::Listed(_) => {
                    let mut count = if let RunForm::Listed(count) = form { count } else { !0 };
                    while count > 0 && !reader.is_empty() {
                        let target = self.read_target(
                            &mut reader,
                            &mut tags,
                            read_message,
                            may_create,
                            log,
                        )?;
                        deliveries.push(stage(target));
                        count -= 1;
                    }
                    continue;
                }
                RunForm::Installed(count, name) => {
                    let targets = (0..count).map(|_| {
                        self.read_target(&mut reader, &mut tags, read_message, may_create, log)
                    });
                    routes.install_route(lane.peer, name, targets.collect::<Result<_, _>>()?);
                    name
                }
                RunForm::Repeated(name) => name,
            };
            let targets = routes.use_route(lane.peer, name);
            let targets = targets.ok_or(SectionError::Outdated)?;
            prefetch_all(targets);
            deliveries.extend(targets.iter().copied().map(stage));
        }
        Ok(())
    }

    #[inline(always)]
    fn read_target<'a>(
        &mut self,
        reader: &mut Reader<'_>,
        tags: &mut TagCodec,
        read_message: impl Fn(Target) -> Result<Message<'a>, DecodeError>,
        may_create: bool,
        log: &mut ShardLog,
    ) -> Result<Target, SectionError> {
        let (tag, message_index) = read_delivery(reader, tags)?;
        let slot = match may_create {
            true => self.find_or_create_actor(tag.get_recipient(), log),
            false => *self.slots.get(&tag.get_recipient()).ok_or(SectionError::NewActor)?,
        };
        let target = Target { slot, message_index, tag };
        if tag.get_kind() == DeliveryKind::Close {
            self.reclamation.fence_senders(read_message(target)?.payload);
        }
        Ok(target)
    }
}
