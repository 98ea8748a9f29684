//! Isolation: a message that is not handled promptly is copied into the inbox journal, so that a
//! slow actor does not hold back its lanes' acknowledgements.
//!
//! Parking doubles a message's bytes, so an ordinary backlog is never parked.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::flow::get_backlog_limit;
use super::inbox::{Origin, Section};
use super::mailbox::{Envelope, SectionKey};
use super::reclamation::PairClose;
use super::{Cell, ShardHost};
use crate::config::{Limits, NodeConfig};
use crate::format::chunk::{ChunkView, ChunkWriter};
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::CLIENT_GROUP;
use crate::image::{ShardLog, Slot};
use crate::pair::Arrival;
use crate::time::Instant;

/// How long a slow actor may hold a message once it has a parked backlog or a lane is congested.
const SHORT_PARK_DELAY: Duration = Duration::from_millis(20);

impl ShardHost {
    /// Parks the mailboxes that have held a message for too long.
    pub fn park_stalled_mailboxes(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) {
        let long_delay = config.timeouts.park_delay;
        let short_delay = SHORT_PARK_DELAY.min(long_delay);
        let is_congested = self.inbox.is_congested();
        let min_delay =
            if is_congested || log.image.get_inbox_bytes() > 0 { short_delay } else { long_delay };
        let is_overdue = |section: &Section| {
            matches!(section.origin, Origin::Lane(_)) && now - section.received_at >= min_delay
        };
        if !self.inbox.sections.iter().any(|(_, section)| is_overdue(section)) {
            return;
        }
        let vote_delay = self.get_vote_delay(now, short_delay, long_delay);
        for slot in 0..self.cells.len() as Slot {
            let cell = &self.cells[slot as usize];
            // An actor that only waits for its turn is part of an ordinary backlog.
            let is_stalled = cell.is_slow() || cell.mailbox.parked_count > 0;
            let Some(envelope) = cell.mailbox.get_first_unparked().filter(|_| is_stalled) else {
                continue;
            };
            let age = now - self.inbox.sections[envelope.section as usize].received_at;
            let is_urgent = cell.mailbox.parked_count > 0 || is_congested;
            let urgent_delay = if cell.step.is_some() { vote_delay } else { short_delay };
            let delay = if is_urgent { urgent_delay } else { long_delay };
            // `park_client_mailboxes` also streams what it parks, which this would not.
            if age >= delay && cell.schedule.id.group != CLIENT_GROUP {
                self.park_or_return(now, slot, urgent_delay, config, log);
            }
        }
    }

    /// A client's messages are always parked first, which gives them a durable order.
    pub fn park_client_mailboxes(&mut self, now: Instant, config: &NodeConfig, log: &mut ShardLog) {
        for slot in mem::take(&mut self.unparked_clients) {
            self.park_or_return(now, slot, Duration::ZERO, config, log);
            self.stream_messages(slot, log);
        }
    }

    /// A step actor with room for all its messages parks only the pairs that have one of `min_age`.
    fn park_or_return(
        &mut self,
        now: Instant,
        slot: Slot,
        min_age: Duration,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) {
        let cell = &self.cells[slot as usize];
        // A client drains only what is parked.
        let is_exempt = cell.schedule.id.group == CLIENT_GROUP
            && cell.mailbox.parked_bytes < self.get_client_allowance(slot, &config.limits);
        let parkable_count = self.count_parkable(slot, &config.limits, log);
        if is_exempt || parkable_count == cell.mailbox.get_length() {
            let end = self.gather_overdue_pairs(now, slot, min_age);
            self.park_messages(now, slot, end, config, log);
        } else if cell.step.is_some() {
            self.return_early_votes(slot, parkable_count, log);
            self.park_mailbox(now, slot, config, log);
        } else {
            self.return_messages(slot, parkable_count, log);
            if self.cells[slot as usize].mailbox.get_length() == parkable_count {
                self.park_mailbox(now, slot, config, log);
            }
        }
    }

    /// Returns how many messages, from the front of the mailbox, are parked or have room to be.
    /// Large backlogs leave the last quarter of the inbox to small ones, so that stalled actors do
    /// not get a neighbor held that is only in a long turn.
    fn count_parkable(&self, slot: Slot, limits: &Limits, log: &ShardLog) -> usize {
        let Cell { mailbox, schedule, .. } = &self.cells[slot as usize];
        let parked_count = mailbox.parked_count as usize;
        let (inbox_bytes, quarter_bytes) =
            (log.image.get_inbox_bytes(), limits.shard_inbox_bytes / 4);
        let actor_quota = quarter_bytes.max(2 * get_backlog_limit(schedule.id, limits));
        if inbox_bytes >= limits.shard_inbox_bytes
            || mailbox.parked_bytes >= actor_quota
            || self.flow.is_held(slot)
        {
            return parked_count;
        }
        let room_bytes = (limits.actor_backlog_bytes.saturating_sub(mailbox.parked_bytes))
            .max((limits.shard_inbox_bytes - quarter_bytes).saturating_sub(inbox_bytes));
        let mut added_bytes = 0;
        let has_room = |envelope: &&Envelope| {
            let section = &self.inbox.sections[envelope.section as usize];
            added_bytes += Message::read_validated(&section.bytes, envelope.offset).get_cost();
            added_bytes <= room_bytes
        };
        parked_count + mailbox.envelopes.range(parked_count..).take_while(has_room).count()
    }

    fn park_mailbox(&mut self, now: Instant, slot: Slot, config: &NodeConfig, log: &mut ShardLog) {
        self.park_messages(now, slot, self.cells[slot as usize].mailbox.get_length(), config, log);
    }

    /// Parks every message before the index `end`, handled or not, so that the durable part of each
    /// pair stays contiguous. The pairs that it parks must have no message after `end`.
    fn park_messages(
        &mut self,
        now: Instant,
        slot: Slot,
        end: usize,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) {
        let actor = &log.image.actors[slot as usize];
        let mailbox = &mut self.cells[slot as usize].mailbox;
        let Some(first) = mailbox.get_first_unparked() else { return };
        let received_at = self.inbox.sections[first.section as usize].received_at;
        let unparked = mailbox.parked_count as usize..end;
        // Envelopes carry no sequence number. Count back from each pair's last pending message.
        let mut later_counts = FxHashMap::<u32, u32>::default();
        for envelope in mailbox.envelopes.range(unparked.clone()) {
            *later_counts.entry(envelope.pair_index).or_default() += 1;
        }
        let key = self.inbox.sections.vacant_key() as SectionKey;
        let (mut chunk, mut sources, mut reference_count) =
            (ChunkWriter::default(), BTreeSet::new(), 0);
        for envelope in mailbox.envelopes.range_mut(unparked) {
            let section = &self.inbox.sections[envelope.section as usize];
            if let Origin::Lane(origin) = section.origin {
                sources.insert((envelope.pair_index, origin.peer));
            }
            let message = Message::read_validated(&section.bytes, envelope.offset);
            let later_count = later_counts.entry(envelope.pair_index).or_default();
            *later_count -= 1;
            let pair_index = envelope.pair_index as usize;
            let distance = actor.inbound.get_pending_count(pair_index) - *later_count;
            let sequence = actor.inbound.get_count(pair_index) + u64::from(distance);
            let tag = DeliveryTag::new(actor.id, sequence, DeliveryKind::Next);
            envelope.offset = chunk.write_message(message, [tag]);
            mailbox.parked_bytes += message.get_cost();
            self.inbox.release_section(mem::replace(&mut envelope.section, key));
            reference_count += 1;
        }
        mailbox.parked_count += reference_count;
        mailbox.release_duplicates(|section| self.inbox.release_section(section));
        let bytes = Bytes::from(chunk.finish());
        let origin = Origin::Parked(log.add_inbox_chunk(bytes.clone()));
        self.add_section(Section { bytes, reference_count, origin, received_at }, log);
        self.pause_senders(now, slot, sources, config, log);
    }

    /// Refills the mailboxes at takeover, with the parked messages that have no recorded receipt.
    pub(super) fn load_parked_messages(&mut self, now: Instant, log: &mut ShardLog) {
        let parked = log.image.iter_chunks(0).filter(|(id, _)| !id.is_outbox());
        let mut closes = Vec::new();
        for (id, bytes) in parked.map(|(id, bytes)| (id, bytes.clone())).collect::<Vec<_>>() {
            let section = self.inbox.sections.vacant_key() as SectionKey;
            let mut reference_count = 0;
            ChunkView::parse_valid(&bytes).visit_deliveries(|message, offset, tag| {
                let Some(&slot) = self.slots.get(&tag.get_recipient()) else { return };
                if tag.get_kind() == DeliveryKind::Close {
                    let Message { actor, payload } = message;
                    return closes.extend(PairClose::new(slot, actor, tag.get_sequence(), payload));
                }
                let inbound = &mut log.image.actors[slot as usize].inbound;
                // A pair that is missing was reclaimed after its messages were handled.
                let Some(pair_index) = inbound.find_index(message.actor) else { return };
                if inbound.classify_arrival(pair_index, tag.get_sequence()) == Arrival::Next {
                    let envelope = Envelope { section, offset, pair_index: pair_index as u32 };
                    self.push_envelope(slot, envelope, log);
                    let mailbox = &mut self.cells[slot as usize].mailbox;
                    mailbox.parked_count += 1;
                    mailbox.parked_bytes += message.get_cost();
                    reference_count += 1;
                }
            });
            self.add_section(
                Section { bytes, reference_count, origin: Origin::Parked(id), received_at: now },
                log,
            );
        }
        closes.into_iter().for_each(|close| self.close_pair(close, log));
    }
}
