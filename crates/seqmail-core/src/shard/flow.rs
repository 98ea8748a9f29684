//! The receiver's side of flow control for an actor that does not keep up.
//!
//! First the senders that fill its backlog are paused, one pair at a time, so a light sender is
//! never locked out. If its backlog still outgrows the inbox, its messages are returned to their
//! senders' outboxes, so that they stop occupying lanes. A step actor returns only the votes that
//! are early, since a step needs one from each voter.

mod allowances;
mod wait_cycles;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use self::allowances::Allowances;
pub(super) use self::allowances::{GROWTH_DELAY, get_growth_limit};
use self::wait_cycles::ProbeSchedule;
use super::ShardHost;
use super::drain_rate::DrainRate;
use super::inbox::Origin;
use super::requests::MAX_UNACKNOWLEDGED_BYTES;
use super::unused_votes::VoterlessQueues;
use crate::config::{Limits, NodeConfig};
use crate::format::DecodeError;
use crate::format::peer::{Hold, LaneMessage, PeerMessage};
use crate::id::{ActorId, CLIENT_GROUP, NodeId, Slot};
use crate::image::ShardLog;
use crate::link::Sender;
use crate::time::Instant;

/// An actor that does not work off its backlog is paused beyond this fraction of the inbox, long
/// before it is held, which would refuse its light senders too.
const PAUSE_INBOX_DIVISOR: usize = 16;
/// A burst's estimated duration is at most this multiple of `Timeouts::park_delay`. The estimate is
/// often several times too long, because it includes the time that parking takes.
const DRAIN_DURATION_FACTOR: u32 = 5;
/// The allowances by which clients without a session may together exceed the inbox.
const DISCONNECTED_ALLOWANCE_COUNT: usize = 16;

/// What this shard has asked of senders. A link reset voids it at both ends.
#[derive(Default)]
pub(super) struct FlowControl {
    /// For each actor, the paused senders and the nodes that run them.
    paused: BTreeMap<Slot, BTreeSet<(ActorId, NodeId)>>,
    /// For each actor with parked messages, apart from clients.
    drain_rates: BTreeMap<Slot, DrainRate>,
    /// The pair indexes of the receipts that are being recorded, if their actor has paused senders.
    handled_pairs: Vec<u32>,
    /// For each actor, the nodes that hold its messages back.
    holders: BTreeMap<Slot, BTreeSet<(Hold, NodeId)>>,
    /// The lanes from which the current parking pass has dropped messages, with their new holds.
    /// One rewind for each actor would retransmit the lane as often as it has slow actors.
    returned_lanes: BTreeMap<NodeId, BTreeSet<Hold>>,
    /// The clients with paused or holding senders, and since when each has acknowledged nothing.
    pub idle_clients: BTreeMap<Slot, Instant>,
    /// The actors whose queue could not grow for a possible cycle, and since when each has had no receipt.
    pub bounded_actors: BTreeMap<Slot, Instant>,
    allowances: Allowances,
    probe_schedule: ProbeSchedule,
    messages: Vec<(NodeId, LaneMessage)>,
    /// Peers that have sent a malformed section.
    rejected: Vec<NodeId>,
}

impl FlowControl {
    pub fn reject_peer(&mut self, peer: NodeId, error: DecodeError) {
        tracing::warn!(%peer, %error, "closing a link");
        self.rejected.push(peer);
    }

    pub fn queue_message(&mut self, peer: NodeId, message: LaneMessage) {
        self.messages.push((peer, message));
    }

    /// Iterates over the peers for which `send_messages` has a message.
    pub fn iter_recipients(&self) -> impl Iterator<Item = NodeId> {
        self.messages.iter().map(|(peer, _)| *peer)
    }

    pub fn send_messages(&mut self, sender: &mut Sender) {
        for (peer, message) in self.messages.drain(..) {
            sender.send(peer, PeerMessage::Lane(message));
        }
    }

    pub fn poll_rejected_peer(&mut self) -> Option<NodeId> {
        self.rejected.pop()
    }

    pub fn is_held(&self, slot: Slot) -> bool {
        self.holders.contains_key(&slot)
    }

    /// Whether the actor has paused `sender`, or has its messages held.
    pub fn is_restricted(&self, slot: Slot, sender: ActorId) -> bool {
        let entries = (sender, NodeId(0))..=(sender, NodeId(u64::MAX));
        let mut holds = self.holders.get(&slot).into_iter().flatten();
        self.paused.get(&slot).is_some_and(|senders| senders.range(entries).next().is_some())
            || holds.any(|(hold, _)| hold.sender.is_none_or(|held| held == sender))
    }

    /// Whether the actor pauses or holds any sender.
    pub fn is_restricting_actor(&self, slot: Slot) -> bool {
        self.paused.contains_key(&slot) || self.is_held(slot)
    }

    pub fn get_voterless_queues(&self) -> &VoterlessQueues {
        &self.allowances.voterless_queues
    }

    pub fn get_voterless_queues_mut(&mut self) -> &mut VoterlessQueues {
        &mut self.allowances.voterless_queues
    }

    /// Iterates over the actors that pause or hold a sender. One that does both appears twice.
    pub fn iter_restricting_slots(&self) -> impl Iterator<Item = Slot> {
        self.paused.keys().chain(self.holders.keys()).copied()
    }

    /// Call before the actor's handled messages are removed, and `resume_senders` after.
    pub fn record_handled_pairs(&mut self, slot: Slot, pair_indexes: impl Iterator<Item = u32>) {
        if self.paused.contains_key(&slot) {
            self.handled_pairs.extend(pair_indexes);
        }
    }

    /// Whether receipts must be reported to `resume_senders`.
    #[inline]
    pub fn is_restricting(&self) -> bool {
        !self.paused.is_empty() || !self.holders.is_empty() || !self.drain_rates.is_empty()
    }

    /// Whether the actor's parked messages are a burst that it works off within a moment.
    pub fn is_draining(&self, now: Instant, slot: Slot, config: &NodeConfig) -> bool {
        let rate = self.drain_rates.get(&slot);
        let duration = config.timeouts.park_delay.saturating_mul(DRAIN_DURATION_FACTOR);
        rate.is_some_and(|rate| rate.can_drain_within(now, duration))
    }
}

/// Returns the parked bytes beyond which the actor's heavy senders are paused.
pub(super) fn get_backlog_limit(actor: ActorId, limits: &Limits) -> usize {
    if actor.group == CLIENT_GROUP {
        limits.client_backlog_bytes
    } else {
        limits.actor_backlog_bytes
    }
}

/// Returns the parked bytes below which a connected client's senders all resume.
pub(super) fn get_session_allowance(limits: &Limits) -> usize {
    (limits.client_backlog_bytes / 2).clamp(1, MAX_UNACKNOWLEDGED_BYTES)
}

impl ShardHost {
    /// Returns the parked bytes below which a client is never held, whatever the inbox contains.
    ///
    /// An actor drains what is parked without further input. A connected client may instead wait
    /// for a batch of messages before it acknowledges any. Its paused senders also resume there.
    ///
    /// A name that has sent messages may be reconnecting with an open request, whose reply would
    /// overtake its held outputs. Any number of such names may be gone, so they share a bound.
    pub(super) fn get_client_allowance(
        &self,
        slot: Slot,
        limits: &Limits,
        log: &ShardLog,
    ) -> usize {
        let allowance = get_session_allowance(limits);
        let max_inbox_bytes =
            limits.shard_inbox_bytes.saturating_add(DISCONNECTED_ALLOWANCE_COUNT * allowance);
        let may_await_reply = log.image.get_actor(slot).accepted_total > 0
            && log.image.get_inbox_bytes() < max_inbox_bytes;
        if may_await_reply || self.find_session_slot(slot).is_some() { allowance } else { 1 }
    }

    /// Whether the actor has single pairs held, and not all its senders.
    pub(super) fn holds_pairs(&self, slot: Slot) -> bool {
        let runtime = &self.runtimes[slot];
        runtime.step.is_some() || self.flow.allowances.is_raised(runtime.schedule.id)
    }

    /// Call once for each tick of the node. Monitoring and `expire_replies` read the result.
    pub(super) fn update_idle_clients(&mut self, now: Instant) {
        let FlowControl { paused, holders, idle_clients, .. } = &mut self.flow;
        let is_client = |slot: &&Slot| self.runtimes[**slot].schedule.id.group == CLIENT_GROUP;
        let clients = paused.keys().chain(holders.keys()).filter(is_client);
        *idle_clients =
            clients.map(|slot| (*slot, *idle_clients.get(slot).unwrap_or(&now))).collect();
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.close_lane(peer);
        let FlowControl { paused, holders, messages, .. } = &mut self.flow;
        paused.values_mut().for_each(|senders| senders.retain(|(_, node_id)| *node_id != peer));
        paused.retain(|_, senders| !senders.is_empty());
        holders.values_mut().for_each(|holds| holds.retain(|(_, node_id)| *node_id != peer));
        holders.retain(|_, holds| !holds.is_empty());
        messages.retain(|(node_id, _)| *node_id != peer);
    }

    /// Pauses the pairs in `sources`, given as (pair index, node), if the actor is backlogged.
    pub(super) fn pause_senders(
        &mut self,
        now: Instant,
        slot: Slot,
        sources: BTreeSet<(u32, NodeId)>,
        config: &NodeConfig,
        log: &ShardLog,
    ) {
        let (actor, inputs) = (log.image.get_actor(slot), &self.runtimes[slot].inputs);
        let (counts, oldest) = (inputs.get_counts(), inputs.find_oldest_arrival(0, &self.inbox));
        if actor.id.group != CLIENT_GROUP {
            let rate = self.flow.drain_rates.entry(slot).or_insert_with(|| DrainRate::new(now));
            rate.set_parked_bytes(counts.parked_bytes);
        }
        let is_lasting = oldest
            .is_some_and(|arrival| now - arrival.received_at >= config.timeouts.park_delay / 2)
            || (counts.parked_bytes > config.limits.shard_inbox_bytes / PAUSE_INBOX_DIVISOR
                && !self.flow.is_draining(now, slot, config));
        if !is_lasting || counts.parked_bytes <= get_backlog_limit(actor.id, &config.limits) {
            return;
        }
        for (pair_index, peer) in sources {
            let sender = actor.inbound.get_peer(pair_index as usize);
            let allowance = self.flow.allowances.get_allowance(&self.runtimes[slot], sender);
            if actor.inbound.get_pending_count(pair_index as usize) > allowance
                && self.flow.paused.entry(slot).or_default().insert((sender, peer))
            {
                let (shard, primary_epoch, recipient) = (self.shard, self.primary_epoch, actor.id);
                self.flow.messages.push((
                    peer,
                    LaneMessage::Pause { shard, primary_epoch, sender, recipient, is_paused: true },
                ));
            }
        }
    }

    /// Lifts the pauses and holds that the actor's latest receipts have made unnecessary.
    pub(super) fn resume_senders(&mut self, slot: Slot, limits: &Limits, log: &ShardLog) {
        let (actor, counts) = (log.image.get_actor(slot), self.runtimes[slot].inputs.get_counts());
        let (shard, primary_epoch, recipient) = (self.shard, self.primary_epoch, actor.id);
        let has_parked_work = match recipient.group {
            CLIENT_GROUP => counts.parked_bytes >= self.get_client_allowance(slot, limits, log),
            _ => counts.parked_count > 0,
        };
        if counts.parked_count == 0 {
            self.flow.drain_rates.remove(&slot);
        } else if let Some(rate) = self.flow.drain_rates.get_mut(&slot) {
            rate.set_parked_bytes(counts.parked_bytes);
        }
        let runtime = &self.runtimes[slot];
        let handled_pairs = mem::take(&mut self.flow.handled_pairs);
        self.flow.idle_clients.remove(&slot);
        self.flow.bounded_actors.remove(&slot);
        let FlowControl { paused, holders, messages, allowances, .. } = &mut self.flow;
        if let Some(senders) = paused.get_mut(&slot) {
            let mut resume = |(sender, peer)| {
                let is_paused = false;
                let pause =
                    LaneMessage::Pause { shard, primary_epoch, sender, recipient, is_paused };
                messages.push((peer, pause));
            };
            if counts.parked_bytes <= get_backlog_limit(recipient, limits) / 2 {
                mem::take(senders).into_iter().for_each(&mut resume);
            }
            // Only a receipt makes a pair light, and a hot actor can have very many paused senders.
            for pair_index in handled_pairs.into_iter().map(|index| index as usize) {
                let sender = actor.inbound.get_peer(pair_index);
                if actor.inbound.get_pending_count(pair_index)
                    < allowances.get_allowance(runtime, sender)
                {
                    let entries = (sender, NodeId(0))..=(sender, NodeId(u64::MAX));
                    while let Some(&entry) = senders.range(entries.clone()).next() {
                        senders.remove(&entry);
                        resume(entry);
                    }
                }
            }
            if senders.is_empty() {
                paused.remove(&slot);
            }
        }
        if let Some(holds) = holders.get_mut(&slot) {
            holds.retain(|&(hold, peer)| {
                let is_held = match hold.sender {
                    Some(sender) => allowances.is_exhausted(runtime, actor, sender),
                    None => has_parked_work,
                };
                if !is_held {
                    messages.push((peer, LaneMessage::Release { shard, hold }));
                }
                is_held
            });
            if holds.is_empty() {
                holders.remove(&slot);
            }
        }
    }

    /// Drops the actor's messages after the first `min_count`, which include every parked one, and
    /// has their senders hold them. At least one message stays, and its receipt ends the hold.
    pub(super) fn return_messages(&mut self, slot: Slot, min_count: usize, log: &mut ShardLog) {
        let mailbox = self.runtimes[slot].inputs.open_mailbox();
        let unparked =
            mailbox.iter_envelopes(mailbox.get_parked_count()..).map(|envelope| envelope.section);
        let mut sections: BTreeSet<_> = unparked.collect();
        let duplicates = mailbox.take_duplicates();
        sections.extend(&duplicates);
        let origins: Vec<_> =
            sections.into_iter().map(|key| self.inbox.sections[key as usize].origin).collect();

        let mut actor = log.image.get_actor_mut(slot);
        let retained_count = mailbox.get_taken_count().max(min_count).max(1);
        for envelope in mailbox.remove_after(retained_count) {
            actor.get_inbound_mut().remove_last_pending(envelope.pair_index as usize);
            envelope.release_message(&mut self.inbox);
        }
        duplicates.into_iter().for_each(|key| self.inbox.release_section(key));
        let hold = Hold { recipient: self.runtimes[slot].schedule.id, sender: None };
        self.record_returns(slot, origins.into_iter().map(|origin| (origin, Some(hold))));
        self.retire_sections(log);
    }

    /// Drops the messages after the first `min_count` that exceed their pairs' allowances, and has
    /// those pairs held. A message stays whose receipt can end each hold.
    pub(super) fn return_excess(&mut self, slot: Slot, min_count: usize, log: &mut ShardLog) {
        let (runtime, mut actor) = (&mut self.runtimes[slot], log.image.get_actor_mut(slot));
        let excess = self.flow.allowances.remove_excess(min_count, runtime, &mut actor);
        if excess.is_empty() {
            return;
        }
        let (mut origins, mut unsent_holds) = (Vec::new(), BTreeSet::new());
        for envelope in excess {
            let sender = actor.inbound.get_peer(envelope.pair_index as usize);
            let hold = Hold { recipient: actor.id, sender: Some(sender) };
            match self.inbox.sections[envelope.section as usize].origin {
                origin @ Origin::Lane(section) if self.inbox.is_awaiting_ack(section) => {
                    origins.push((origin, Some(hold)))
                }
                _ => unsent_holds.extend([hold]),
            }
            envelope.release_message(&mut self.inbox);
        }
        // A duplicate of a dropped message must not be acknowledged either. Its lane takes the
        // holds of the closed lanes, or two actors could rewind it in turn forever.
        for key in runtime.inputs.open_mailbox().take_duplicates() {
            let origin = self.inbox.sections[key as usize].origin;
            let holds = unsent_holds.iter().copied().map(Some).chain([None]);
            origins.extend(holds.map(|hold| (origin, hold)));
            self.inbox.release_section(key);
        }
        self.record_returns(slot, origins);
        self.retire_sections(log);
    }

    /// Notes each open lane among `origins`, with its holds, for `rewind_returned_lanes`.
    fn record_returns(
        &mut self,
        slot: Slot,
        origins: impl IntoIterator<Item = (Origin, Option<Hold>)>,
    ) {
        for (origin, hold) in origins {
            if let Origin::Lane(section) = origin
                && self.inbox.is_awaiting_ack(section)
            {
                self.flow.returned_lanes.entry(section.peer).or_default().extend(hold);
                if let Some(hold) = hold {
                    self.flow.holders.entry(slot).or_default().insert((hold, section.peer));
                }
            }
        }
    }

    /// Must end each pass that returns messages, before a commit acknowledges their sections.
    pub(super) fn rewind_returned_lanes(&mut self) {
        for (peer, holds) in mem::take(&mut self.flow.returned_lanes) {
            self.rewind_lane(peer, holds.into_iter().collect());
        }
    }

    /// Closes the lane, so that none of its open sections is ever acknowledged, and has `peer`
    /// send them again, apart from the deliveries that `holds` name.
    pub fn rewind_lane(&mut self, peer: NodeId, holds: Vec<Hold>) {
        let Some(lane_id) = self.close_lane(peer) else { return };
        let min_table_version = self.reclamation.min_table_version;
        self.flow.messages.push((
            peer,
            LaneMessage::Rewind { shard: self.shard, lane_id, holds, min_table_version },
        ));
    }
}
