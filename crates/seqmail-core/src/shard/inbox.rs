//! The receiving end of the channels: deduplication, and acknowledgement of what has committed.
//!
//! Mailboxes refer into received sections and do not copy. A section is acknowledged once each of
//! its deliveries, duplicate or not, is covered by a committed receipt or a committed parked copy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use bytes::Bytes;
use slab::Slab;

use super::mailbox::{Envelope, SectionKey};
use super::{Effect, ShardHost};
use crate::format::DecodeError;
use crate::format::chunk::read_delivery;
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::format::peer::{LaneId, LaneMessage, PeerMessage};
use crate::id::{ActorId, CLIENT_GROUP, NodeId, ShardId};
use crate::image::{ChunkId, ShardLog};
use crate::link::Links;
use crate::pair::{Arrival, PairCounter, classify_arrival};
use crate::status::ActorFault;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Inbox {
    pub sections: Slab<Section>,
    /// Sections whose last reference has just gone.
    finished: Vec<SectionKey>,
    lanes: BTreeMap<NodeId, InboundLane>,
    opening_count: u64,
    /// Peers whose lane has news.
    ack_due: BTreeSet<NodeId>,
    /// The number of lanes that have used half of their window.
    congested_count: usize,
    pub window_bytes: usize,
}

pub(super) struct Section {
    pub bytes: Bytes,
    /// Envelopes and duplicate holds that refer to the section.
    pub reference_count: u32,
    pub origin: Origin,
    pub received_at: Instant,
}

#[derive(Clone, Copy)]
pub(super) enum Origin {
    Lane(LaneSection),
    Parked(ChunkId),
}

#[derive(Clone, Copy)]
pub(super) struct LaneSection {
    peer: NodeId,
    opening: u64,
    number: u64,
}

struct InboundLane {
    id: LaneId,
    /// Unique in this inbox. `id` is not: a sender that restarts counts from 1 again.
    opening: u64,
    acked_count: u64,
    /// The cost of each unacknowledged section, and whether it is committed.
    unacked: VecDeque<(usize, bool)>,
    unacked_bytes: usize,
    /// The window that the sender was last given.
    window_bytes: usize,
    /// Acknowledged bytes that the sender may not know of, since acks wait for another frame.
    unflushed_bytes: usize,
    is_congested: bool,
}

impl Inbox {
    /// Whether a sender is about to stall, so that receipts should be recorded without delay.
    #[inline]
    pub fn is_congested(&self) -> bool {
        self.congested_count > 0
    }

    #[inline(always)]
    pub fn release_section(&mut self, key: SectionKey) {
        let section = &mut self.sections[key as usize];
        section.reference_count -= 1;
        if section.reference_count == 0 {
            self.finished.push(key);
        }
    }

    pub fn mark_committed(&mut self, section: LaneSection) {
        if let Some(lane) =
            self.lanes.get_mut(&section.peer).filter(|lane| lane.opening == section.opening)
        {
            lane.unacked[(section.number - lane.acked_count) as usize].1 = true;
            self.ack_due.insert(section.peer);
        }
    }

    pub fn send_acks(&mut self, shard: ShardId, links: &mut Links) {
        for peer in mem::take(&mut self.ack_due) {
            let Some(lane) = self.lanes.get_mut(&peer) else { continue };
            let previous_count = lane.acked_count;
            while let Some(&(cost, true)) = lane.unacked.front() {
                lane.unacked.pop_front();
                lane.acked_count += 1;
                lane.unacked_bytes -= cost;
                lane.unflushed_bytes += cost;
            }
            if lane.acked_count == previous_count && lane.window_bytes == self.window_bytes {
                continue;
            }
            let is_urgent = lane.is_congested
                || lane.window_bytes < self.window_bytes
                || lane.unflushed_bytes >= lane.window_bytes / 4;
            lane.window_bytes = self.window_bytes;
            let (section_count, window_bytes) = (lane.acked_count, lane.window_bytes as u64);
            let ack = PeerMessage::Lane(LaneMessage::Ack {
                shard,
                lane_id: lane.id,
                section_count,
                window_bytes,
            });
            if is_urgent {
                lane.unflushed_bytes = 0;
                links.send(peer, ack, vec![]);
            } else {
                links.send_with_next_frame(peer, ack, vec![]);
            }
            lane.update_congestion(&mut self.congested_count);
        }
    }

    pub fn announce_backlog(&self, shard: ShardId, actors: &BTreeSet<ActorId>, links: &mut Links) {
        for (peer, lane) in &self.lanes {
            send_backlog(*peer, shard, lane.id, actors, links);
        }
    }
}

impl InboundLane {
    fn update_congestion(&mut self, congested_count: &mut usize) {
        let is_congested = self.unacked_bytes * 2 >= self.window_bytes;
        *congested_count += usize::from(is_congested);
        *congested_count -= usize::from(mem::replace(&mut self.is_congested, is_congested));
    }
}

fn send_backlog(
    peer: NodeId,
    shard: ShardId,
    lane_id: LaneId,
    actors: &BTreeSet<ActorId>,
    links: &mut Links,
) {
    let actors = actors.iter().copied().collect();
    links.send(peer, PeerMessage::Lane(LaneMessage::Backlogged { shard, lane_id, actors }), vec![]);
}

/// Reads one delivery of a data message: its recipient and sequence number, its message, and that
/// message's offset.
#[inline(always)]
fn read_data_delivery<'a>(
    data: &'a [u8],
    reader: &mut Reader<'a>,
) -> Result<(PairCounter, Message<'a>, u32), DecodeError> {
    let pair = read_delivery(reader)?;
    match reader.read_integer::<u32>()? {
        0 => {
            let offset = reader.get_offset() as u32;
            Ok((pair, Message::read(reader)?, offset))
        }
        offset => {
            Ok((pair, Message::read(&mut Reader::with_offset(data, offset as usize))?, offset))
        }
    }
}

impl ShardHost {
    pub fn set_window(&mut self, window_bytes: usize) {
        self.inbox.window_bytes = window_bytes;
    }

    pub fn open_lane(
        &mut self,
        peer: NodeId,
        id: LaneId,
        initial_window_bytes: usize,
        links: &mut Links,
    ) {
        self.close_lane(peer);
        self.inbox.opening_count += 1;
        let lane = InboundLane {
            id,
            opening: self.inbox.opening_count,
            acked_count: 0,
            unacked: VecDeque::new(),
            unacked_bytes: 0,
            window_bytes: initial_window_bytes,
            unflushed_bytes: 0,
            is_congested: false,
        };
        self.inbox.lanes.insert(peer, lane);
        self.inbox.ack_due.insert(peer);
        if !self.backlogged_actors.is_empty() {
            send_backlog(peer, self.shard, id, &self.backlogged_actors, links);
        }
    }

    /// The lane's messages stay in their mailboxes, and arrive again as duplicates.
    pub fn close_lane(&mut self, peer: NodeId) {
        if let Some(lane) = self.inbox.lanes.remove(&peer) {
            self.inbox.congested_count -= usize::from(lane.is_congested);
        }
    }

    pub fn is_lane_open(&self, peer: NodeId, lane_id: LaneId) -> bool {
        self.inbox.lanes.get(&peer).is_some_and(|lane| lane.id == lane_id)
    }

    /// Moves `reader` past the section of a lane that is not open here.
    pub fn skip_section<'a>(data: &'a [u8], reader: &mut Reader<'a>) -> Result<(), DecodeError> {
        (0..reader.read_u32()?).try_for_each(|_| read_data_delivery(data, reader).map(drop))
    }

    /// Takes a section of the open lane from `peer`. After an error the caller closes the link.
    pub fn receive_section<'a>(
        &mut self,
        now: Instant,
        peer: NodeId,
        data: &'a Bytes,
        reader: &mut Reader<'a>,
        log: &mut ShardLog,
    ) -> Result<(), DecodeError> {
        let delivery_count = reader.read_u32()?;
        let Some(lane) = self.inbox.lanes.get(&peer) else { return Ok(()) };
        let number = lane.acked_count + lane.unacked.len() as u64;
        let origin = Origin::Lane(LaneSection { peer, opening: lane.opening, number });
        let key = self.inbox.sections.vacant_key() as SectionKey;
        let (mut cost, mut reference_count) = (0, 0);
        let result = (0..delivery_count).try_for_each(|_| {
            let (pair, message, offset) = read_data_delivery(data, reader)?;
            cost += message.get_cost();
            reference_count += u32::from(self.deliver(message.actor, pair, key, offset, log));
            Ok(())
        });
        self.add_section(
            Section { bytes: data.clone(), reference_count, origin, received_at: now },
            log,
        );
        if let Some(lane) = self.inbox.lanes.get_mut(&peer) {
            lane.unacked.push_back((cost, false));
            lane.unacked_bytes += cost;
            lane.update_congestion(&mut self.inbox.congested_count);
        }
        result
    }

    /// Stores a section under the slab's vacant key.
    pub(super) fn add_section(&mut self, section: Section, log: &mut ShardLog) {
        let is_finished = section.reference_count == 0;
        let key = self.inbox.sections.insert(section) as SectionKey;
        if is_finished {
            self.inbox.finished.push(key);
            self.retire_sections(log);
        }
    }

    /// Acknowledges or removes the finished sections, once the open record commits.
    #[inline]
    pub(super) fn retire_sections(&mut self, log: &mut ShardLog) {
        while let Some(key) = self.inbox.finished.pop() {
            match self.inbox.sections.remove(key as usize).origin {
                Origin::Lane(section) => self.defer_effect(log, Effect::Ack(section)),
                Origin::Parked(id) => log.remove_chunk(id),
            }
        }
    }

    /// Puts the message in its recipient's mailbox if it is the pair's next one. Returns true if
    /// `section` gained a reference.
    #[inline(always)]
    pub(super) fn deliver(
        &mut self,
        sender: ActorId,
        pair: PairCounter,
        section: SectionKey,
        offset: u32,
        log: &mut ShardLog,
    ) -> bool {
        let (recipient, sequence) = (pair.get_peer(), pair.get_count());
        let slot = self.find_or_create_actor(recipient, log);
        let cell = &mut self.cells[slot as usize];
        let inbound = &log.image.actors[slot as usize].inbound;
        let (pair_index, recorded) = match inbound.find_index(sender) {
            Some(index) => (index, inbound.get_counters()[index].get_count()),
            None => {
                cell.received.push(0);
                (log.add_sender(slot, sender), 0)
            }
        };
        match classify_arrival(recorded, &mut cell.received[pair_index], sequence) {
            Arrival::Next => {
                cell.mailbox.envelopes.push_back(Envelope {
                    section,
                    offset,
                    pair_index: pair_index as u32,
                });
                if recipient.group == CLIENT_GROUP {
                    self.unparked_clients.insert(slot);
                } else {
                    self.scheduler.wake_actor(slot, &mut cell.schedule);
                }
                true
            }
            Arrival::Recorded => false,
            Arrival::InMailbox => cell.mailbox.hold_duplicate(section),
            // A lane always starts at its first unacknowledged delivery, so no sender can fill the
            // gap. The reference is never released, and so the sender keeps what it has.
            Arrival::Gap { expected } => {
                self.gaps.entry((sender, recipient)).or_insert_with(|| {
                    tracing::error!(%sender, %recipient, expected, sequence, "messages were lost");
                    ActorFault::SequenceGap { sender, recipient, expected, received: sequence }
                });
                true
            }
        }
    }
}
