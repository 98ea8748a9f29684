//! Discards the replies that no client will take, so that they do not stop their senders.

use std::collections::{BTreeMap, BTreeSet};

use super::ShardHost;
use super::flow::get_session_allowance;
use crate::config::Limits;
use crate::format::client::Response;
use crate::format::reply::{find_reply_mailbox, get_name_keys, is_transient_reply};
use crate::id::{ActorId, Slot};
use crate::image::{ActorImage, ShardLog};
use crate::placement::ShardMap;
use crate::time::Instant;

/// For how many ticks a full mailbox waits for its client to connect: 10 s. Only the ticks of a
/// committing shard count, so an outage of the cluster is no absence.
const MAX_DISCONNECTED_TICK_COUNT: u32 = 200;
/// The same for a client that is connected and silent: 30 s, the default timeout of its requests.
const MAX_SILENT_TICK_COUNT: u32 = 600;

#[derive(Default)]
pub(super) struct ReplyMailboxes {
    /// For each reply mailbox, the slot of its name, once that has had a session.
    pub owners: BTreeMap<ActorId, Slot>,
    /// The mailboxes whose replies are discarded on arrival, until their name's next session.
    pub abandoned: BTreeSet<ActorId>,
    /// For each of `FlowControl::idle_clients`, that entry and the ticks since.
    idle_ticks: BTreeMap<Slot, (Instant, u32)>,
    /// The shard's names and mailboxes, by key.
    client_slots: BTreeMap<u64, Slot>,
    /// Those that `abandon_orphaned_mailboxes` has yet to check.
    unchecked_slots: Vec<Slot>,
}

impl ReplyMailboxes {
    /// Call for each actor of `CLIENT_GROUP`.
    pub fn add_client(&mut self, key: u64, slot: Slot) {
        self.client_slots.insert(key, slot);
        self.unchecked_slots.push(slot);
    }
}

impl ShardHost {
    /// Call once for each tick in which the shard commits and clients can connect.
    pub fn expire_replies(&mut self, limits: &Limits, log: &mut ShardLog) {
        let previous_ticks = std::mem::take(&mut self.reply_mailboxes.idle_ticks);
        for (slot, since) in self.flow.idle_clients.clone() {
            let previous = previous_ticks.get(&slot).filter(|(time, _)| *time == since);
            let tick_count = previous.map_or(0, |(_, count)| count + 1);
            let owner = self.find_session_slot(slot);
            let max_count = owner.map_or(MAX_DISCONNECTED_TICK_COUNT, |_| MAX_SILENT_TICK_COUNT);
            // In a full inbox, even a mailbox with a few replies holds its senders.
            let is_full = self.runtimes[slot].inputs.get_counts().parked_bytes
                >= get_session_allowance(limits).min(limits.shard_inbox_bytes / 4);
            if tick_count < max_count || !is_full || self.count_transient_replies(slot) == 0 {
                self.reply_mailboxes.idle_ticks.insert(slot, (since, tick_count.min(max_count)));
                continue;
            }
            if let Some(session) = owner.and_then(|owner| self.sessions.remove(&owner)) {
                let response = Response::SessionMoved { attempt: session.attempt };
                self.respond(log, session.connection, response);
            }
            let mailbox = self.runtimes[slot].schedule.id;
            tracing::info!(%mailbox, "discarding the replies to a client that does not take them");
            self.reply_mailboxes.abandoned.insert(mailbox);
            self.discard_abandoned_replies(slot, limits, log);
        }
    }

    /// A restore onto another number of shards gives each name another mailbox, and no client reads the
    /// former one. Call once for each tick in which the shard commits.
    pub fn abandon_orphaned_mailboxes(
        &mut self,
        shard_map: &ShardMap,
        limits: &Limits,
        log: &mut ShardLog,
    ) {
        for slot in std::mem::take(&mut self.reply_mailboxes.unchecked_slots) {
            let mailbox = log.image.get_actor(slot).id;
            // A name gets its state with its first session, before any request.
            let is_in_use = |(_, other): (_, &Slot)| {
                let ActorImage { id, state, .. } = log.image.get_actor(*other);
                state.is_some() && (*id == mailbox || find_reply_mailbox(*id, shard_map) == mailbox)
            };
            if !self.reply_mailboxes.client_slots.range(get_name_keys(mailbox)).any(is_in_use) {
                self.reply_mailboxes.abandoned.insert(mailbox);
                self.discard_abandoned_replies(slot, limits, log);
            }
        }
    }

    /// Call while the client of the name in `slot` reads a long frame.
    pub fn record_client_progress(&mut self, slot: Slot) {
        if let Some(mailbox) = self.find_reply_slot(slot) {
            self.reply_mailboxes.idle_ticks.remove(&mailbox);
        }
    }

    /// Consumes the replies to the name in `slot` up to number `count`, or all later ones too.
    pub fn consume_replies(&mut self, slot: Slot, count: u64, limits: &Limits, log: &mut ShardLog) {
        let Some(session) = self.sessions.get(&slot) else { return };
        let connection = session.connection;
        self.reply_mailboxes.abandoned.extend((count == u64::MAX).then_some(session.reply_mailbox));
        let mailbox = self.find_reply_slot(slot);
        if let Some(mailbox) = mailbox {
            self.remove_streamed_messages(mailbox, count, limits, log);
        }
        self.respond(log, connection, Response::RepliesConsumed { count });
        mailbox.into_iter().for_each(|mailbox| self.stream_messages(mailbox, log));
    }

    pub(super) fn discard_abandoned_replies(
        &mut self,
        slot: Slot,
        limits: &Limits,
        log: &mut ShardLog,
    ) {
        if self.reply_mailboxes.abandoned.contains(&self.runtimes[slot].schedule.id) {
            let count = self.count_transient_replies(slot);
            self.runtimes[slot].inputs.open_mailbox().finish_turn(count);
            self.record_receipts(slot, limits, log);
        }
    }

    /// Returns the key in `sessions` of the client that reads the mailbox in `slot`.
    pub(super) fn find_session_slot(&self, slot: Slot) -> Option<Slot> {
        let owner = self.reply_mailboxes.owners.get(&self.runtimes[slot].schedule.id);
        Some(*owner.unwrap_or(&slot)).filter(|slot| self.sessions.contains_key(slot))
    }

    /// The mailbox exists from its first reply.
    pub(super) fn find_reply_slot(&self, session_slot: Slot) -> Option<Slot> {
        self.slots.get(&self.sessions.get(&session_slot)?.reply_mailbox).copied()
    }

    /// Counts those at the front of the mailbox, since receipts are in order.
    fn count_transient_replies(&mut self, slot: Slot) -> usize {
        let mailbox = self.runtimes[slot].inputs.open_mailbox();
        (mailbox.iter_envelopes(..mailbox.get_parked_count()))
            .take_while(|envelope| is_transient_reply(envelope.read_message(&self.inbox).payload))
            .count()
    }
}
