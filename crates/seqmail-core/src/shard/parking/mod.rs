//! Isolation: a message that is not handled promptly is copied into the inbox journal, so that a
//! slow actor does not hold back its lanes' acknowledgements.
//!
//! Parking doubles a message's bytes, so an ordinary backlog is never parked.

mod plan;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use self::plan::{MessageKey, ParkingPlan, PlannedDelivery};
use super::flow::get_backlog_limit;
use super::inbox::{Inbox, Origin};
use super::mailbox::Envelope;
use super::reclamation::PairClose;
use super::sections::Section;
use super::{ActorRuntime, ShardHost};
use crate::config::NodeConfig;
use crate::format::chunk::{ChunkView, ChunkWriter};
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{CLIENT_GROUP, NodeId, Slot};
use crate::image::{Arrival, ShardLog};

use crate::time::Instant;

/// How long a slow actor may hold a message once it has a parked backlog or a lane is congested.
const SHORT_PARK_DELAY: Duration = Duration::from_millis(20);
/// Bounds the cost of looking at every actor.
const MIN_DELAY_PER_ACTOR: Duration = Duration::from_micros(1);
/// The same in the ticks, in which all of a node's shards do that: while a sender waits for it, and otherwise.
const URGENT_SCAN_INTERVAL_PER_ACTOR: Duration = Duration::from_micros(8);
const SCAN_INTERVAL_PER_ACTOR: Duration = Duration::from_micros(64);
/// Bounds a pass, during which the node sends no heartbeat. The oldest messages are parked first.
const MAX_PASS_MAILBOX_COUNT: usize = 2048;
const MAX_PASS_MESSAGE_COUNT: usize = 1 << 14;

impl ShardHost {
    /// Parks the mailboxes that have held a message for too long.
    pub fn park_stalled_mailboxes(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) {
        self.update_idle_clients(now);
        self.measure_raised_queues(&config.limits, log);
        self.limit_vote_windows(&config.limits, log);
        let is_blocking = self.poll_blocked_sender(now, config, log);
        let interval =
            if is_blocking { URGENT_SCAN_INTERVAL_PER_ACTOR } else { SCAN_INTERVAL_PER_ACTOR };
        if now - self.parking_scanned_at >= interval * self.runtimes.len() as u32 {
            self.parking_scanned_at = now;
            self.park_overdue_mailboxes(now, SHORT_PARK_DELAY, is_blocking, config, log);
        }
    }

    /// A step's missing vote may be behind a blocked lane, which only parking frees. So votes are
    /// parked after about two commits, without waiting for a tick. Returns when to call again.
    pub fn park_blocking_votes(
        &mut self,
        now: Instant,
        commit_latency: Duration,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) -> Instant {
        let delay = (commit_latency * 2).max(MIN_DELAY_PER_ACTOR * self.runtimes.len() as u32);
        if self.vote_parking_at.take_if(|parking_at| *parking_at <= now).is_some() {
            let is_blocking = self.poll_blocked_sender(now, config, log);
            self.park_overdue_mailboxes(now, delay, is_blocking, config, log);
        }
        if self.vote_parking_at.is_none() && self.inbox.take_blocked_flag() {
            self.sender_blocked_at = Some(now);
            // A blocked sender would otherwise start the round without its votes.
            self.extend_vote_windows(&config.limits, log);
            let is_useful = delay < SHORT_PARK_DELAY && self.cohorts.has_members();
            self.vote_parking_at = is_useful.then_some(now + delay);
        }
        self.vote_parking_at.unwrap_or(Instant::NEVER)
    }

    /// `min_vote_delay` is the least time for which a step actor or a blocked relay may hold a message.
    fn park_overdue_mailboxes(
        &mut self,
        now: Instant,
        min_vote_delay: Duration,
        is_blocking: bool,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) {
        let long_delay = config.timeouts.park_delay;
        let short_delay = SHORT_PARK_DELAY.min(long_delay);
        let min_vote_delay = min_vote_delay.min(short_delay);
        let is_congested = self.inbox.is_congested();
        let min_delay = if is_congested || log.image.get_inbox_bytes() > 0 {
            min_vote_delay
        } else {
            long_delay
        };
        if !self.inbox.has_overdue_section(now, min_delay) {
            return;
        }
        let may_park_votes = is_blocking
            || is_congested
            || self.votes_parked_at.is_none_or(|time| now - time >= long_delay);
        let vote_delay = self.get_vote_delay(now, min_vote_delay, long_delay);
        let mut overdue = Vec::new();
        for (slot, runtime) in Slot::enumerate(&self.runtimes) {
            // An actor that only waits for its turn is part of an ordinary backlog.
            let parked_count = runtime.inputs.get_counts().parked_count;
            if (!runtime.is_slow() && parked_count == 0)
                || (runtime.step.is_some() && !may_park_votes)
                || (!is_blocking && self.is_awaiting_steps(now, slot, long_delay, log))
            {
                continue;
            }
            let Some(first_unparked) =
                runtime.inputs.find_oldest_arrival(parked_count, &self.inbox)
            else {
                continue;
            };
            let age = now - first_unparked.received_at;
            let is_urgent = (parked_count > 0 && runtime.step.is_none()) || is_congested;
            let urgent_delay = match runtime.step {
                Some(_) => vote_delay,
                None if runtime.schedule.has_blocked_messages => min_vote_delay,
                None => short_delay,
            };
            let delay = if is_urgent { urgent_delay } else { long_delay };
            // `park_client_mailboxes` also streams what it parks, which this would not.
            if age >= delay && runtime.schedule.id.group != CLIENT_GROUP {
                overdue.push((Reverse(age), slot, urgent_delay));
            }
        }
        if self.count_pass_mailboxes(&overdue) < overdue.len() {
            // A held actor keeps one unparked message, and would stay among the oldest for good.
            overdue.retain(|(_, slot, _)| self.is_delaying_ack(*slot));
        }
        if self.count_pass_mailboxes(&overdue) < overdue.len() {
            overdue.sort_unstable();
            overdue.truncate(self.count_pass_mailboxes(&overdue));
        } else if overdue.iter().any(|(_, slot, _)| self.runtimes[*slot].step.is_some()) {
            self.votes_parked_at = Some(now);
        }
        let slots = overdue.into_iter().map(|(_, slot, min_age)| (slot, min_age));
        self.park_or_return(now, slots, config, log);
    }

    /// Returns how many of the first mailboxes one pass takes, which is at least one.
    fn count_pass_mailboxes(&self, overdue: &[(Reverse<Duration>, Slot, Duration)]) -> usize {
        let mut message_count = 0;
        let has_room = |(_, slot, _): &&(_, Slot, _)| {
            let counts = self.runtimes[*slot].inputs.get_counts();
            let has_room = message_count < MAX_PASS_MESSAGE_COUNT;
            message_count += counts.message_count - counts.parked_count;
            has_room
        };
        overdue.iter().take(MAX_PASS_MAILBOX_COUNT).take_while(has_room).count()
    }

    /// Whether an open lane may be waiting for the actor to park or return a message.
    fn is_delaying_ack(&mut self, slot: Slot) -> bool {
        let inputs = &mut self.runtimes[slot].inputs;
        let has_plane_votes = inputs.get_planes().get_vote_count() > 0;
        let mailbox = inputs.open_mailbox();
        let is_awaiting_ack = |envelope: &Envelope| {
            let origin = self.inbox.sections[envelope.section as usize].origin;
            matches!(origin, Origin::Lane(section) if self.inbox.is_awaiting_ack(section))
        };
        has_plane_votes
            || mailbox.has_duplicates()
            || mailbox.iter_envelopes(mailbox.get_parked_count()..).rev().any(is_awaiting_ack)
    }

    /// A client's messages are always parked first, which gives them a durable order.
    pub fn park_client_mailboxes(&mut self, now: Instant, config: &NodeConfig, log: &mut ShardLog) {
        if self.unparked_clients.is_empty() {
            return;
        }
        let slots = mem::take(&mut self.unparked_clients);
        self.park_or_return(now, slots.iter().map(|slot| (*slot, Duration::ZERO)), config, log);
        for slot in slots {
            self.discard_abandoned_replies(slot, &config.limits, log);
            self.stream_messages(slot, log);
        }
    }

    /// Parks or returns the messages of each actor in `slots`. A step actor with room for all its
    /// messages parks only the pairs that have one of the given age.
    fn park_or_return(
        &mut self,
        now: Instant,
        slots: impl IntoIterator<Item = (Slot, Duration)>,
        config: &NodeConfig,
        log: &mut ShardLog,
    ) {
        let mut plan = ParkingPlan::default();
        for (slot, min_age) in slots {
            let oldest = self.runtimes[slot].inputs.find_oldest_plane_arrival(&self.inbox);
            if oldest.is_some_and(|arrival| now - arrival.received_at >= min_age) {
                self.spill_planes(slot, log);
            }
            let runtime = &self.runtimes[slot];
            // A client drains only what is parked.
            let is_exempt = runtime.schedule.id.group == CLIENT_GROUP
                && runtime.inputs.get_counts().parked_bytes
                    < self.get_client_allowance(slot, &config.limits, log);
            let message_count = runtime.inputs.get_counts().mailbox_count;
            let parkable_count = self.count_parkable(now, slot, &plan, config, log);
            let end = if is_exempt || parkable_count == message_count {
                self.gather_overdue_pairs(now, slot, min_age)
            } else if self.holds_pairs(slot) {
                self.return_excess(slot, parkable_count, log);
                self.runtimes[slot].inputs.get_counts().mailbox_count
            } else {
                if !planted_bug!(FullInboxBlocksLane) {
                    self.return_messages(slot, parkable_count, log);
                }
                if self.runtimes[slot].inputs.get_counts().mailbox_count != parkable_count {
                    continue;
                }
                parkable_count
            };
            self.plan_messages(slot, end, &mut plan, log);
        }
        self.rewind_returned_lanes();
        let mut sources = BTreeMap::new();
        for deliveries in plan.into_chunks() {
            self.write_chunk(&deliveries, &mut sources, log);
        }
        for (slot, sources) in sources {
            let mailbox = self.runtimes[slot].inputs.open_mailbox();
            mailbox.release_duplicates(|section| self.inbox.release_section(section));
            self.pause_senders(now, slot, sources, config, log);
        }
        self.retire_sections(log);
    }

    /// Returns how many messages, from the front of the mailbox, are parked or have room to be.
    /// Large backlogs leave the last quarter of the inbox to small ones, so that stalled actors do
    /// not get a neighbor held that is only in a long turn.
    fn count_parkable(
        &mut self,
        now: Instant,
        slot: Slot,
        plan: &ParkingPlan,
        config: &NodeConfig,
        log: &ShardLog,
    ) -> usize {
        let limits = &config.limits;
        let ActorRuntime { inputs, schedule, .. } = &mut self.runtimes[slot];
        let mailbox = inputs.open_mailbox();
        let (parked_count, parked_bytes) = (mailbox.get_parked_count(), mailbox.get_parked_bytes());
        let (inbox_bytes, quarter_bytes) =
            (log.image.get_inbox_bytes() + plan.byte_count, limits.shard_inbox_bytes / 4);
        let actor_quota = quarter_bytes.max(2 * get_backlog_limit(schedule.id, limits));
        if inbox_bytes >= limits.shard_inbox_bytes
            || (parked_bytes >= actor_quota && !self.flow.is_draining(now, slot, config))
            || self.flow.is_held(slot)
        {
            return parked_count;
        }
        let room_bytes = (limits.actor_backlog_bytes.saturating_sub(parked_bytes))
            .max((limits.shard_inbox_bytes - quarter_bytes).saturating_sub(inbox_bytes));
        let mut added_bytes = 0;
        let has_room = |envelope: &&Envelope| {
            let (message, payload_bytes) = locate_message(envelope, &self.inbox);
            added_bytes += plan.get_added_bytes(message, payload_bytes);
            added_bytes <= room_bytes
        };
        parked_count + mailbox.iter_envelopes(parked_count..).take_while(has_room).count()
    }

    /// Plans to park every message before the index `end`, handled or not, so that the durable part
    /// of each pair stays contiguous. The pairs that it parks must have no message after `end`.
    fn plan_messages(&mut self, slot: Slot, end: usize, plan: &mut ParkingPlan, log: &ShardLog) {
        let is_for_step_actor = self.runtimes[slot].step.is_some();
        let (actor, mailbox) =
            (log.image.get_actor(slot), self.runtimes[slot].inputs.open_mailbox());
        let envelopes = mailbox.iter_envelopes(mailbox.get_parked_count()..end);
        // Envelopes carry no sequence number. Count back from each pair's last pending message.
        let mut later_counts = FxHashMap::<u32, u32>::default();
        for envelope in envelopes.clone() {
            *later_counts.entry(envelope.pair_index).or_default() += 1;
        }
        for envelope in envelopes {
            let later_count = later_counts.entry(envelope.pair_index).or_default();
            *later_count -= 1;
            let pair_index = envelope.pair_index as usize;
            let distance = actor.inbound.get_pending_count(pair_index) - *later_count;
            let sequence = actor.inbound.get_last_recorded(pair_index).add_count(distance);
            let tag = DeliveryTag::new(actor.id, sequence, DeliveryKind::Next);
            let (message, payload_bytes) = locate_message(envelope, &self.inbox);
            plan.push(PlannedDelivery { slot, tag, message, payload_bytes, is_for_step_actor });
        }
    }

    /// Parks `deliveries`, which are the first unparked ones of their mailboxes, in one chunk. Adds
    /// the (pair index, node) of each to `sources`.
    fn write_chunk(
        &mut self,
        deliveries: &[PlannedDelivery],
        sources: &mut BTreeMap<Slot, BTreeSet<(u32, NodeId)>>,
        log: &mut ShardLog,
    ) {
        let key = self.inbox.sections.get_vacant_key();
        let mut chunk = ChunkWriter::default();
        for run in deliveries.chunk_by(|left, right| left.message == right.message) {
            let MessageKey { section, offset, .. } = run[0].message;
            let origin = self.inbox.sections[section as usize].origin;
            let message = Envelope { section, offset, pair_index: 0 }.read_message(&self.inbox);
            let offset = chunk.write_message(message, run.iter().map(|delivery| delivery.tag));
            let cost = message.get_cost();
            for delivery in run {
                let mailbox = self.runtimes[delivery.slot].inputs.open_mailbox();
                let envelope = mailbox.park_next(key, offset, cost);
                if let Origin::Lane(lane) = origin {
                    sources
                        .entry(delivery.slot)
                        .or_default()
                        .insert((envelope.pair_index, lane.peer));
                }
                envelope.release_message(&mut self.inbox);
            }
        }
        let bytes = Bytes::from(chunk.finish());
        let origin = Origin::Parked(log.add_inbox_chunk(bytes.clone()));
        let (reference_count, received_at) =
            (deliveries.len() as u32, deliveries[0].message.received_at);
        self.add_section(Section { bytes, origin, received_at }, reference_count, log);
    }

    /// Refills the mailboxes at takeover, with the parked messages that have no recorded receipt.
    pub(super) fn load_parked_messages(&mut self, now: Instant, log: &mut ShardLog) {
        let parked = log.image.iter_chunks().filter(|(id, _)| !id.is_outbox());
        let mut closes = Vec::new();
        for (id, bytes) in parked.map(|(id, bytes)| (id, bytes.clone())).collect::<Vec<_>>() {
            let section = self.inbox.sections.get_vacant_key();
            let mut reference_count = 0;
            ChunkView::parse_valid(&bytes).visit_deliveries(|message, offset, tag| {
                let Some(&slot) = self.slots.get(&tag.get_recipient()) else { return };
                if tag.get_kind() == DeliveryKind::Close {
                    let Message { actor, payload } = message;
                    return closes.extend(PairClose::new(slot, actor, tag.get_sequence(), payload));
                }
                let mut actor = log.image.get_actor_mut(slot);
                let inbound = actor.get_inbound_mut();
                // A pair that is missing was reclaimed after its messages were handled.
                let Some(pair_index) = inbound.find_index(message.actor) else { return };
                if inbound.classify_arrival(pair_index, tag.get_sequence()) == Arrival::Next {
                    let pair_index = pair_index as u32;
                    self.push_parked_message(
                        slot,
                        Envelope { section, offset, pair_index },
                        message,
                        log,
                    );
                    reference_count += 1;
                }
            });
            self.add_section(
                Section { bytes, origin: Origin::Parked(id), received_at: now },
                reference_count,
                log,
            );
        }
        closes.into_iter().for_each(|close| self.close_pair(close, log));
    }
}

/// Also returns the length of its payload.
fn locate_message(envelope: &Envelope, inbox: &Inbox) -> (MessageKey, usize) {
    let &Envelope { section, offset, .. } = envelope;
    let received_at = inbox.sections[section as usize].received_at;
    (MessageKey { received_at, section, offset }, envelope.read_message(inbox).payload.len())
}
