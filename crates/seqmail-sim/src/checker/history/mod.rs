//! Checks the delivery promises against a record of every turn that ever ran.
//!
//! Each saved state names the turn that produced it, so an actor's turns form a tree: rollbacks and
//! stale primaries are its dead branches. A turn is *confirmed* once anything outside its shard
//! depends on it: a handler or client got one of its messages, or a read returned its state. The
//! confirmed turns of an actor must form one chain, and along these chains every pair must handle
//! exactly what it accepted, in order.

mod queries;
mod replies;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use seqmail_core::format::client::PairCounts;
use seqmail_core::format::message::DELIVERY_OVERHEAD_BYTES;
use seqmail_core::id::{ActorId, CLIENT_GROUP, NodeId};
use seqmail_core::placement::{ShardMap, Table};
use seqmail_core::time::Instant;
use serde::{Deserialize, Serialize};

pub use self::queries::{Attempt, PairTotals};
use self::replies::ReplyMailbox;
use super::{Violation, ensure, violation};
use crate::payload::{MessageId, decode_marker, encode_payload, find_markers};

/// Ids increase in execution order, so a turn's id is higher than those of its causes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TurnId(u32);

/// What a client was told about a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendOutcome {
    /// No answer yet, or the client crashed before it got one.
    Unknown,
    Accepted,
    Refused,
}

#[derive(Default)]
pub(crate) struct History {
    turns: Vec<TurnRecord>,
    messages: Vec<MessageRecord>,
    /// The confirmed turns of each actor, oldest first.
    chains: BTreeMap<ActorId, Vec<TurnId>>,
    /// Keyed by (sender, recipient).
    pairs: BTreeMap<(ActorId, ActorId), Pair>,
    /// The messages that each client name has received, by number.
    streams: BTreeMap<ActorId, Vec<MessageId>>,
    reply_mailboxes: BTreeMap<ActorId, ReplyMailbox>,
    sent_bytes: usize,
    /// For each table version, its shard map and each shard's complete replicas as machine bits.
    complete_machines: BTreeMap<u64, (ShardMap, Vec<u64>)>,
}

struct TurnRecord {
    actor: ActorId,
    parent: Option<TurnId>,
    node_index: usize,
    time: Instant,
    inputs: Vec<MessageId>,
    outputs: Vec<MessageId>,
    /// The recipients of the votes that must be discarded.
    ignored_votes: Vec<ActorId>,
    /// The sender of the reduction's result that it has handled.
    reducer: Option<ActorId>,
    /// `None` while the turn runs, and after it failed.
    state_digest: Option<u64>,
    /// The turn's index in its actor's chain.
    confirmed_index: Option<usize>,
}

struct MessageRecord {
    sender: ActorId,
    /// `None` for a client's send.
    source: Option<TurnId>,
    /// Without the recipients that a handler's send refused.
    recipients: Vec<ActorId>,
    length: usize,
    outcome: SendOutcome,
    is_handled: bool,
    /// A later message of the pair was handled first.
    is_skipped: bool,
    /// A bit for each machine that has had the payload on disk.
    durable_machines: u64,
    /// The same machines. The bits of those that are 64 apart coincide.
    durable_indexes: BTreeSet<usize>,
    /// The newest table version at the time of the send.
    table_version: u64,
}

#[derive(Default)]
struct Pair {
    /// In send order: the sends of confirmed turns, or all sends of a client.
    sent: Vec<MessageId>,
    /// How many of `sent` are handled or skipped.
    next_index: usize,
    /// A handler's sends and their refusals, in any turn.
    send_count: usize,
    refused_count: usize,
    /// The ignored votes of confirmed turns.
    ignored_count: usize,
}

impl History {
    pub fn start_turn(
        &mut self,
        actor: ActorId,
        parent: Option<TurnId>,
        node_index: usize,
        time: Instant,
    ) -> TurnId {
        self.turns.push(TurnRecord {
            actor,
            parent,
            node_index,
            time,
            inputs: Vec::new(),
            outputs: Vec::new(),
            ignored_votes: Vec::new(),
            reducer: None,
            state_digest: None,
            confirmed_index: None,
        });
        TurnId(self.turns.len() as u32 - 1)
    }

    pub fn finish_turn(&mut self, turn: TurnId, state_digest: u64) {
        self.turns[turn.0 as usize].state_digest = Some(state_digest);
    }

    /// Records a send by the turn `source`, or else by a client, and returns its payload.
    pub fn record_send(
        &mut self,
        sender: ActorId,
        source: Option<TurnId>,
        recipients: Vec<ActorId>,
        length: usize,
    ) -> (MessageId, Vec<u8>) {
        let id = MessageId(self.messages.len() as u32);
        self.sent_bytes += recipients.len() * (length + DELIVERY_OVERHEAD_BYTES);
        if let Some(turn) = source {
            self.turns[turn.0 as usize].outputs.push(id);
            for recipient in &recipients {
                self.pairs.entry((sender, *recipient)).or_default().send_count += 1;
            }
        } else {
            self.add_to_pairs(id, sender, &recipients);
        }
        self.messages.push(MessageRecord {
            sender,
            source,
            recipients,
            length,
            outcome: if source.is_some() { SendOutcome::Accepted } else { SendOutcome::Unknown },
            is_handled: false,
            is_skipped: false,
            durable_machines: 0,
            durable_indexes: BTreeSet::new(),
            table_version: self.complete_machines.keys().next_back().copied().unwrap_or(0),
        });
        (id, encode_payload(id, length))
    }

    /// Records that `turn` has sent a vote of `length` bytes to `recipients`, which do not name it.
    pub fn record_ignored_votes(&mut self, turn: TurnId, recipients: Vec<ActorId>, length: usize) {
        self.sent_bytes += recipients.len() * (length + DELIVERY_OVERHEAD_BYTES);
        let record = &mut self.turns[turn.0 as usize];
        for recipient in recipients {
            self.pairs.entry((record.actor, recipient)).or_default();
            record.ignored_votes.push(recipient);
        }
    }

    /// Records that `turn` has handled a vote of `reducer`, whose turns are not in the history.
    pub fn record_reducer_input(&mut self, turn: TurnId, reducer: ActorId) {
        self.turns[turn.0 as usize].reducer = Some(reducer);
    }

    /// Records that a handler's send of `id` was refused for `recipient`.
    pub fn record_refusal(&mut self, id: MessageId, recipient: ActorId) {
        let MessageRecord { sender, recipients, .. } = &mut self.messages[id.0 as usize];
        self.pairs.entry((*sender, recipient)).or_default().refused_count += 1;
        let index = recipients.iter().rposition(|other| *other == recipient);
        recipients.remove(index.expect("a refusal names one of the recipients"));
    }

    /// Records what a client was told about its send of `id`.
    pub fn record_outcome(&mut self, id: MessageId, outcome: SendOutcome) -> Result<(), Violation> {
        let message = &mut self.messages[id.0 as usize];
        message.outcome = outcome;
        match outcome {
            SendOutcome::Accepted => {
                ensure!(!message.is_skipped, ExactlyOnce, "{id:?} was skipped, and now accepted");
                self.check_durability(id)?;
            }
            SendOutcome::Refused => {
                ensure!(!message.is_handled, ExactlyOnce, "{id:?} was handled, and now refused");
            }
            SendOutcome::Unknown => {}
        }
        Ok(())
    }

    /// Records that `bytes` are durable on a disk of the machine.
    pub fn record_disk_content(&mut self, machine_index: usize, bytes: &[u8]) {
        for id in find_markers(bytes) {
            if let Some(message) = self.messages.get_mut(id.0 as usize) {
                message.durable_machines |= get_machine_bit(machine_index);
                message.durable_indexes.insert(machine_index);
            }
        }
    }

    /// Records where `table` says that everything committed is. `get_machine` gives an index.
    pub fn record_table(&mut self, table: &Table, get_machine: impl Fn(NodeId) -> usize) {
        self.complete_machines.entry(table.version).or_insert_with(|| {
            let get_bits = |node_ids: &[NodeId]| {
                node_ids.iter().fold(0, |bits, id| bits | get_machine_bit(get_machine(*id)))
            };
            let machines = table.assignments.iter().map(|entry| get_bits(&entry.complete));
            (table.shard_map.clone(), machines.collect())
        });
    }

    /// Starts over with another cluster. What a checkpoint has counts as durable in it.
    pub fn forget_machines(&mut self) {
        self.complete_machines.clear();
        for message in &mut self.messages {
            (message.durable_machines, message.table_version) = (u64::MAX, 0);
        }
    }

    /// Records that `turn` was given a message.
    pub fn record_input(
        &mut self,
        turn: TurnId,
        sender: ActorId,
        payload: &[u8],
        shard_map: &ShardMap,
    ) -> Result<MessageId, Violation> {
        let recipient = self.turns[turn.0 as usize].actor;
        let id = self.identify_message(sender, recipient, payload)?;
        self.turns[turn.0 as usize].inputs.push(id);
        // Within a shard, the send and the receipt may still be lost together.
        if shard_map.get_shard(sender) != shard_map.get_shard(recipient) {
            self.confirm_message(id)?;
        }
        Ok(id)
    }

    /// Records that the client name `recipient` received its message `number`, counted from 1.
    pub fn record_stream_message(
        &mut self,
        recipient: ActorId,
        number: u64,
        sender: ActorId,
        payload: &[u8],
    ) -> Result<(), Violation> {
        let id = self.identify_message(sender, recipient, payload)?;
        let stream = self.streams.entry(recipient).or_default();
        if let Some(first) = stream.get((number as usize).wrapping_sub(1)) {
            ensure!(*first == id, ClientStream, "{recipient}: {number} was {first:?}, now {id:?}");
            return Ok(());
        }
        let count = stream.len() as u64;
        ensure!(number == count + 1, ClientStream, "{recipient}: {number} follows {count}");
        stream.push(id);
        self.confirm_message(id)?;
        self.confirm_receipt(id, recipient)
    }

    /// Checks that a state which a handler loaded or a client read is the result of `turn`.
    pub fn check_state(&self, actor: ActorId, turn: TurnId, digest: u64) -> Result<(), Violation> {
        let is_valid = (self.turns.get(turn.0 as usize))
            .is_some_and(|record| record.actor == actor && record.state_digest == Some(digest));
        ensure!(is_valid, Integrity, "the state of {actor} is not the result of its {turn:?}");
        Ok(())
    }

    /// Records that a read returned the result of `turn`, or no state. When the read began, the
    /// actor had `min_turn_count` confirmed turns.
    pub fn record_read(
        &mut self,
        actor: ActorId,
        turn: Option<TurnId>,
        min_turn_count: usize,
    ) -> Result<(), Violation> {
        turn.map_or(Ok(()), |turn| self.confirm_turn(turn))?;
        let index = turn.and_then(|turn| self.turns[turn.0 as usize].confirmed_index);
        let turn_count = index.map_or(0, |index| index + 1);
        ensure!(
            turn_count >= min_turn_count,
            LinearizableRead,
            "a read of {actor} saw {turn_count} turns, after {min_turn_count} had been observed"
        );
        Ok(())
    }

    pub fn get_confirmed_turn_count(&self, actor: ActorId) -> usize {
        self.chains.get(&actor).map_or(0, Vec::len)
    }

    pub fn get_handled_send_count(&self, client: ActorId) -> u64 {
        let is_counted = |message: &&MessageRecord| message.sender == client && message.is_handled;
        self.messages.iter().filter(is_counted).count() as u64
    }

    /// Returns the cost of all deliveries so far, committed or not.
    pub fn get_sent_bytes(&self) -> usize {
        self.sent_bytes
    }

    pub fn get_outcome(&self, id: MessageId) -> SendOutcome {
        self.messages[id.0 as usize].outcome
    }

    /// Whether a confirmed turn or a client has handled the message.
    pub fn is_handled(&self, id: MessageId) -> bool {
        self.messages[id.0 as usize].is_handled
    }

    /// Returns the number of turns that ran, and of deliveries that are confirmed.
    pub fn get_totals(&self) -> (usize, usize) {
        (self.turns.len(), self.pairs.values().map(|pair| pair.next_index).sum())
    }

    /// Returns the confirmed counts of the actor's pairs.
    pub fn get_pair_counts(&self, actor: ActorId) -> PairCounts {
        let mut counts = PairCounts::default();
        for (&(sender, recipient), pair) in &self.pairs {
            if sender == actor {
                counts.accepted.push((recipient, (pair.sent.len() + pair.ignored_count) as u64));
            }
            if recipient == actor {
                let count =
                    pair.sent.iter().take(pair.next_index).filter(|id| self.is_handled(**id));
                counts.handled.push((sender, (count.count() + pair.ignored_count) as u64));
            }
        }
        counts.accepted_total = counts.accepted.iter().map(|(_, count)| count).sum();
        counts.handled_total = counts.handled.iter().map(|(_, count)| count).sum();
        let has_client = |peer: &ActorId| [peer.group, actor.group].contains(&CLIENT_GROUP);
        counts.accepted.retain(|(peer, count)| has_client(peer) && *count > 0);
        counts.handled.retain(|(peer, count)| has_client(peer) && *count > 0);
        counts
    }

    /// Checks that every accepted message has been handled.
    pub fn check_all_handled(&self) -> Result<(), Violation> {
        self.check_handled(|_, _| true)
    }

    /// Checks the same for each (sender, recipient) that `is_checked`.
    pub fn check_handled(
        &self,
        is_checked: impl Fn(ActorId, ActorId) -> bool,
    ) -> Result<(), Violation> {
        self.iter_unhandled().try_for_each(|(id, sender, recipient)| {
            ensure!(
                !is_checked(sender, recipient),
                ExactlyOnce,
                "{id:?} from {sender} to {recipient} was accepted and never handled"
            );
            Ok(())
        })
    }

    fn identify_message(
        &self,
        sender: ActorId,
        recipient: ActorId,
        payload: &[u8],
    ) -> Result<MessageId, Violation> {
        let (id, message) = decode_marker(payload)
            .and_then(|id| Some((id, self.messages.get(id.0 as usize)?)))
            .filter(|(id, message)| payload == encode_payload(*id, message.length))
            .ok_or_else(|| violation!(Integrity, "{recipient} got a payload that nobody sent"))?;
        ensure!(
            message.sender == sender && message.recipients.contains(&recipient),
            Integrity,
            "{recipient} got {id:?} from {sender}, but {} had it accepted for {:?}",
            message.sender,
            message.recipients
        );
        Ok(id)
    }

    fn check_durability(&self, id: MessageId) -> Result<(), Violation> {
        let message = &self.messages[id.0 as usize];
        let machine_count = message.durable_indexes.len();
        ensure!(
            machine_count >= 2,
            Durability,
            "{id:?} from {} was released while it was on the disks of {machine_count} machines",
            message.sender
        );
        // A takeover trusts only the recorded pair, so two other machines are not enough.
        let is_on_pair = |(shard_map, machines): &(ShardMap, Vec<u64>)| {
            machines[shard_map.get_shard(message.sender).to_index()] & !message.durable_machines
                == 0
        };
        let mut tables = self.complete_machines.range(message.table_version..);
        ensure!(
            self.complete_machines.is_empty() || tables.any(|(_, table)| is_on_pair(table)),
            Durability,
            "{id:?} from {} was released while no recorded pair of replicas had it",
            message.sender
        );
        Ok(())
    }

    fn confirm_message(&mut self, id: MessageId) -> Result<(), Violation> {
        self.check_durability(id)?;
        self.messages[id.0 as usize].source.map_or(Ok(()), |turn| self.confirm_turn(turn))
    }

    /// Confirms the turn and every turn that it depends on.
    fn confirm_turn(&mut self, turn: TurnId) -> Result<(), Violation> {
        let mut unconfirmed = BTreeSet::new();
        let mut stack = vec![turn];
        while let Some(turn) = stack.pop() {
            let record = &self.turns[turn.0 as usize];
            if record.confirmed_index.is_none() && unconfirmed.insert(turn) {
                let sources = record.inputs.iter().map(|id| self.messages[id.0 as usize].source);
                stack.extend(sources.chain([record.parent]).flatten());
            }
        }
        unconfirmed.into_iter().try_for_each(|turn| self.extend_chain(turn))
    }

    fn extend_chain(&mut self, turn: TurnId) -> Result<(), Violation> {
        let record = &self.turns[turn.0 as usize];
        let actor = record.actor;
        ensure!(record.state_digest.is_some(), SingleHistory, "{record} failed and was observed");
        let chain = self.chains.entry(actor).or_default();
        if chain.last().copied() != record.parent {
            let parent_index =
                record.parent.and_then(|id| self.turns[id.0 as usize].confirmed_index);
            let sibling = &self.turns[chain[parent_index.map_or(0, |index| index + 1)].0 as usize];
            return Err(violation!(
                SingleHistory,
                "{record} and {sibling} started from the same state, and both were observed"
            ));
        }
        chain.push(turn);
        let record = &mut self.turns[turn.0 as usize];
        record.confirmed_index = Some(chain.len() - 1);
        let (inputs, outputs) = (record.inputs.clone(), record.outputs.clone());
        for id in outputs {
            self.add_to_pairs(id, actor, &self.messages[id.0 as usize].recipients.clone());
        }
        for recipient in &self.turns[turn.0 as usize].ignored_votes {
            self.pairs.entry((actor, *recipient)).or_default().ignored_count += 1;
        }
        if let Some(reducer) = self.turns[turn.0 as usize].reducer {
            self.pairs.entry((reducer, actor)).or_default().ignored_count += 1;
        }
        inputs.into_iter().try_for_each(|id| self.confirm_receipt(id, actor))
    }

    fn add_to_pairs(&mut self, id: MessageId, sender: ActorId, recipients: &[ActorId]) {
        for recipient in recipients {
            self.pairs.entry((sender, *recipient)).or_default().sent.push(id);
        }
    }

    /// Checks that `id` is the next message of its pair, apart from sends that were not accepted.
    fn confirm_receipt(&mut self, id: MessageId, recipient: ActorId) -> Result<(), Violation> {
        let MessageRecord { sender, outcome, .. } = self.messages[id.0 as usize];
        ensure!(outcome != SendOutcome::Refused, ExactlyOnce, "{id:?} was refused and is handled");
        let may_discard = self.may_discard(recipient);
        let pair = self.pairs.entry((sender, recipient)).or_default();
        let pending = &pair.sent[pair.next_index..];
        let skipped_count = pending.iter().position(|other| *other == id).ok_or_else(|| {
            violation!(ExactlyOnce, "{recipient} handled {id:?} from {sender} twice or too late")
        })?;
        for other in &pending[..skipped_count] {
            let skipped = &mut self.messages[other.0 as usize];
            skipped.is_skipped = true;
            ensure!(
                skipped.outcome != SendOutcome::Accepted || may_discard,
                ExactlyOnce,
                "{recipient} handled {id:?} from {sender} before the earlier {other:?}"
            );
        }
        pair.next_index += skipped_count + 1;
        self.messages[id.0 as usize].is_handled = true;
        Ok(())
    }
}

impl fmt::Display for TurnRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { actor, node_index, time, .. } = self;
        write!(formatter, "the turn of {actor} on node {node_index} at {} us", time.0)
    }
}

#[cfg(test)]
mod tests;

/// Machines that are 64 apart share a bit.
fn get_machine_bit(machine_index: usize) -> u64 {
    1 << (machine_index % 64)
}
