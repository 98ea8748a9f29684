//! Isolation: a message that is not handled promptly is copied into the inbox journal, so that a
//! slow actor does not hold back its lanes' acknowledgements.
//!
//! Parking doubles a message's bytes, so an ordinary backlog is never parked.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::ShardHost;
use super::inbox::{Origin, Section};
use super::mailbox::SectionKey;
use crate::config::{Limits, NodeConfig};
use crate::format::chunk::{read_delivery, read_item, write_delivery};
use crate::format::codec::{Reader, Writer};
use crate::format::message::Message;
use crate::id::CLIENT_GROUP;
use crate::image::{ShardLog, Slot};
use crate::time::Instant;

/// How long a slow actor may hold a message while a lane is running out of window.
const CONGESTED_PARK_DELAY: Duration = Duration::from_millis(20);

impl ShardHost {
    /// Parks the mailboxes that have held a message for too long.
    pub fn park_stalled_mailboxes(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) {
        let park_delay = config.timeouts.park_delay;
        let slow_delay = if self.inbox.is_congested() {
            CONGESTED_PARK_DELAY.min(park_delay)
        } else {
            park_delay
        };
        let is_overdue = |section: &Section| {
            matches!(section.origin, Origin::Lane(_)) && now - section.received_at >= slow_delay
        };
        if !self.inbox.sections.iter().any(|(_, section)| is_overdue(section)) {
            return;
        }
        for slot in 0..self.cells.len() as Slot {
            let cell = &self.cells[slot as usize];
            let Some(envelope) = cell.mailbox.get_first_unparked() else { continue };
            let age = now - self.inbox.sections[envelope.section as usize].received_at;
            let delay = if cell.schedule.is_slow() { slow_delay } else { park_delay };
            // `park_client_mailboxes` also streams what it parks, which this would not.
            if age >= delay && cell.schedule.id.group != CLIENT_GROUP {
                self.park_mailbox(now, slot, &config.limits, log);
            }
        }
    }

    /// A client's messages are always parked first, which gives them a durable order.
    pub fn park_client_mailboxes(&mut self, now: Instant, limits: &Limits, log: &mut ShardLog) {
        for slot in mem::take(&mut self.unparked_clients) {
            if self.park_mailbox(now, slot, limits, log) {
                self.stream_messages(slot, log);
            } else {
                self.unparked_clients.insert(slot);
            }
        }
    }

    /// Parks every message in the mailbox, handled or not, so that the durable part of each pair
    /// stays contiguous. Returns false if the shard's inbox is full.
    fn park_mailbox(
        &mut self,
        now: Instant,
        slot: Slot,
        limits: &Limits,
        log: &mut ShardLog,
    ) -> bool {
        let actor = &log.image.actors[slot as usize];
        let cell = &mut self.cells[slot as usize];
        let mailbox = &mut cell.mailbox;
        // A client must park in order to drain, so it may always park into an empty mailbox.
        let is_exempt = actor.id.group == CLIENT_GROUP && mailbox.parked_count == 0;
        if log.image.get_inbox_bytes() >= limits.shard_inbox_bytes && !is_exempt {
            return false;
        }
        let unparked = mailbox.parked_count as usize..;
        // Each pair's last unparked message has the sequence number `received`; count back from it.
        let mut later_counts = FxHashMap::<u32, u32>::default();
        for envelope in mailbox.envelopes.range(unparked.clone()) {
            *later_counts.entry(envelope.pair_index).or_default() += 1;
        }
        let key = self.inbox.sections.vacant_key() as SectionKey;
        let mut chunk = Vec::new();
        let mut reference_count = 0;
        for envelope in mailbox.envelopes.range_mut(unparked) {
            let message = Message::read_validated(
                &self.inbox.sections[envelope.section as usize].bytes,
                envelope.offset,
            );
            let later_count = later_counts.entry(envelope.pair_index).or_default();
            *later_count -= 1;
            let recorded = actor.inbound.get_counters()[envelope.pair_index as usize].get_count();
            let distance = cell.received[envelope.pair_index as usize]
                .wrapping_sub(recorded as u32)
                - *later_count;
            envelope.offset = chunk.len() as u32;
            message.write(&mut chunk);
            chunk.write_length(1);
            write_delivery(&mut chunk, actor.id, recorded + u64::from(distance));
            mailbox.parked_bytes += message.get_cost();
            self.inbox.release_section(mem::replace(&mut envelope.section, key));
            reference_count += 1;
        }
        if reference_count > 0 {
            mailbox.parked_count += reference_count;
            mailbox.release_duplicates(|section| self.inbox.release_section(section));
            let bytes = Bytes::from(chunk);
            let origin = Origin::Parked(log.add_inbox_chunk(bytes.clone()));
            self.add_section(Section { bytes, reference_count, origin, received_at: now }, log);
            self.retire_sections(log);
            self.update_backlog(slot, limits, log);
        }
        true
    }

    /// Refuses new sends to an actor whose parked messages pass its limit, until half are handled.
    pub(super) fn update_backlog(&mut self, slot: Slot, limits: &Limits, log: &ShardLog) {
        let id = log.image.actors[slot as usize].id;
        let limit = if id.group == CLIENT_GROUP {
            limits.client_backlog_bytes
        } else {
            limits.actor_backlog_bytes
        };
        let parked_bytes = self.cells[slot as usize].mailbox.parked_bytes;
        if parked_bytes > limit {
            self.is_backlog_changed |= self.backlogged_actors.insert(id);
        } else if parked_bytes <= limit / 2 {
            self.is_backlog_changed |= self.backlogged_actors.remove(&id);
        }
    }

    /// Refills the mailboxes at takeover. Messages with a recorded receipt drop out as duplicates.
    pub(super) fn load_parked_messages(
        &mut self,
        now: Instant,
        limits: &Limits,
        log: &mut ShardLog,
    ) {
        const VALIDATED: &str = "the chunks were validated at takeover";
        let parked = log.image.iter_chunks(0).filter(|(id, _)| !id.is_outbox());
        for (id, bytes) in parked.map(|(id, bytes)| (id, bytes.clone())).collect::<Vec<_>>() {
            let key = self.inbox.sections.vacant_key() as SectionKey;
            let mut reference_count = 0;
            let mut reader = Reader::new(&bytes);
            while !reader.is_empty() {
                let item = read_item(&mut reader).expect(VALIDATED);
                for _ in 0..item.delivery_count {
                    let pair = read_delivery(&mut reader).expect(VALIDATED);
                    reference_count += u32::from(self.deliver(
                        item.message.actor,
                        pair,
                        key,
                        item.start as u32,
                        log,
                    ));
                    let mailbox = &mut self.cells[self.slots[&pair.get_peer()] as usize].mailbox;
                    if mailbox.get_first_unparked().is_some() {
                        mailbox.parked_count += 1;
                        mailbox.parked_bytes += item.message.get_cost();
                    }
                }
            }
            self.add_section(
                Section { bytes, reference_count, origin: Origin::Parked(id), received_at: now },
                log,
            );
        }
        self.unparked_clients.clear();
        (0..self.cells.len() as Slot).for_each(|slot| self.update_backlog(slot, limits, log));
    }
}
