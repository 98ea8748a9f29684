//! Received sections. They are set aside unread, and decoded just before the shard's turns, so each
//! actor is loaded into the cache once for many frames.

use std::mem;

use bytes::Bytes;

use super::ShardHost;
use super::delivery_batch::{DeliveryBatch, StagedDelivery};
use super::inbox::{LaneSection, Origin, Section};
use super::mailbox::SectionKey;
use super::routes::{InstalledRoutes, Target};
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::data::{DataSection, RunForm, RunHeader, SectionLayout, read_delivery};
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, TagCodec};
use crate::id::NodeId;
use crate::image::ShardLog;
use crate::prefetch::{prefetch, prefetch_all};
use crate::time::Instant;

/// A pass takes no further section after this many deliveries, since the node sends no heartbeat meanwhile.
const MAX_PASS_COST: usize = 1 << 17;
/// Creating an actor takes about as long as this many deliveries.
const NEW_ACTOR_COST: usize = 16;

/// Sections whose deliveries are not in a mailbox yet.
#[derive(Default)]
pub(super) struct Arrivals {
    sections: Vec<ArrivedSection>,
    /// The node has stopped waiting for more.
    pub is_released: bool,
    /// A pass has left released sections for after the next flush.
    is_interrupted: bool,
    batch: DeliveryBatch,
    routes: InstalledRoutes,
}

pub(super) struct ArrivedSection {
    /// Holds one reference until it is delivered.
    pub key: SectionKey,
    /// The references that its deliveries have added, and that the inbox does not count yet.
    pub added_count: u32,
    pub body: Bytes,
    pub lane: LaneSection,
    table_version: u64,
    layout: SectionLayout,
    delivery_count: u32,
}

enum SectionError {
    Malformed(DecodeError),
    /// The sender must send the section again: its table is old, or its route is forgotten.
    Outdated,
}

impl From<DecodeError> for SectionError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error)
    }
}

impl Arrivals {
    pub fn get_length(&self) -> usize {
        self.sections.iter().map(|section| section.delivery_count as usize).sum()
    }

    pub fn remove_unused_routes(&mut self) {
        self.routes.remove_unused();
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
        body: Bytes,
    ) {
        let DataSection { delivery_count, cost, layout, .. } = section;
        let lane = self.inbox.extend_lane(peer, cost as usize);
        // The body moves there after the delivery.
        let (bytes, origin) = (Bytes::new(), Origin::Lane(lane));
        let section = Section { bytes, reference_count: 1, origin, received_at: now };
        self.arrivals.sections.push(ArrivedSection {
            key: self.inbox.sections.insert(section) as SectionKey,
            added_count: 0,
            body,
            lane,
            table_version,
            layout,
            delivery_count,
        });
    }

    pub fn release_arrivals(&mut self) {
        self.arrivals.is_released = !self.arrivals.sections.is_empty();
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
        let queued_count = self.scheduler.get_ready_count();
        let mut arrivals = mem::take(&mut self.arrivals);
        let Arrivals { sections, batch, routes, .. } = &mut arrivals;
        let mut index = 0;
        while index < sections.len() && *pass_cost < MAX_PASS_COST {
            if let Some(ArrivedSection { layout, body, .. }) = sections.get(index + 2) {
                prefetch(layout.get_runs(body));
                prefetch(layout.get_offsets(body).as_slice());
            }
            let (lane, actor_count) = (sections[index].lane, self.runtimes.len());
            // A lane that has closed sends its sections again, and may have lost an earlier one.
            if self.inbox.is_awaiting_ack(lane) {
                match self.stage_section(&sections[index], index as u32, batch, routes, log) {
                    Ok(()) => {}
                    Err(SectionError::Outdated) => self.rewind_lane(lane.peer, Vec::new()),
                    Err(SectionError::Malformed(error)) => self.reject_lane(lane.peer, error),
                }
            }
            *pass_cost += sections[index].delivery_count as usize
                + NEW_ACTOR_COST * (self.runtimes.len() - actor_count);
            index += 1;
            if batch.is_full() || index == sections.len() || *pass_cost >= MAX_PASS_COST {
                self.deliver_batch(batch.sort(self.runtimes.len()), sections, log);
                batch.clear();
            }
        }
        for section in sections.drain(..index) {
            let stored = &mut self.inbox.sections[section.key as usize];
            stored.bytes = section.body;
            stored.reference_count += section.added_count;
            self.inbox.release_section(section.key);
        }
        let is_interrupted = !sections.is_empty();
        self.arrivals = Arrivals { is_released: false, is_interrupted, ..arrivals };
        self.renumber_parked_messages(log);
        self.retire_sections(log);
        self.scheduler.sort_ready_actors(queued_count);
    }

    pub(super) fn reject_lane(&mut self, peer: NodeId, error: DecodeError) {
        if self.close_lane(peer).is_some() {
            self.flow.reject_peer(peer, error);
        }
    }

    /// Adds the deliveries of the pass's section `index` to `batch`, up to the first error.
    fn stage_section(
        &mut self,
        ArrivedSection { lane, table_version, body, layout, .. }: &ArrivedSection,
        index: u32,
        batch: &mut DeliveryBatch,
        routes: &mut InstalledRoutes,
        log: &mut ShardLog,
    ) -> Result<(), SectionError> {
        if *table_version < self.reclamation.min_table_version {
            return Err(SectionError::Outdated);
        }
        let (mut reader, offsets) = (Reader::new(layout.get_runs(body)), layout.get_offsets(body));
        while !reader.is_empty() {
            let RunHeader { form, first_message, shift } = RunHeader::read(&mut reader)?;
            let stage = |target: Target| {
                let offset = offsets.get_offset(first_message.wrapping_add(target.message_index));
                StagedDelivery { target: target.resolve(offset, shift), section: index }
            };
            let read_message = |target| {
                let offset = stage(target).target.message_index;
                Message::read(&mut Reader::with_offset(body, offset as usize))
            };
            let mut tags = TagCodec::default();
            let name = match form {
                RunForm::Remainder | RunForm::Listed(_) => {
                    let mut count = if let RunForm::Listed(count) = form { count } else { !0 };
                    while count > 0 && !reader.is_empty() {
                        let target = self.read_target(&mut reader, &mut tags, read_message, log)?;
                        batch.extend([stage(target)]);
                        count -= 1;
                    }
                    continue;
                }
                RunForm::Installed(count, name) => {
                    let targets = (0..count)
                        .map(|_| self.read_target(&mut reader, &mut tags, read_message, log));
                    routes.install_route(lane.peer, name, targets.collect::<Result<_, _>>()?);
                    name
                }
                RunForm::Repeated(name) => name,
            };
            let find_pair = |target: Target| {
                let sender = read_message(target).ok()?.actor;
                log.image.get_actor(target.slot).inbound.find_index(sender)
            };
            let targets = routes.use_route(lane.peer, name, find_pair);
            let targets = targets.ok_or(SectionError::Outdated)?;
            prefetch_all(targets);
            batch.extend(targets.iter().copied().map(stage));
        }
        Ok(())
    }

    #[inline(always)]
    fn read_target<'a>(
        &mut self,
        reader: &mut Reader<'_>,
        tags: &mut TagCodec,
        read_message: impl Fn(Target) -> Result<Message<'a>, DecodeError>,
        log: &mut ShardLog,
    ) -> Result<Target, DecodeError> {
        let (tag, message_index) = read_delivery(reader, tags)?;
        let slot = self.find_or_create_actor(tag.get_recipient(), log);
        let target = Target::new(slot, message_index, tag);
        if tag.get_kind() == DeliveryKind::Close {
            self.reclamation.fence_senders(read_message(target)?.payload);
        }
        Ok(target)
    }
}
