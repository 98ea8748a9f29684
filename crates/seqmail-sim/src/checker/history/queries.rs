//! What scenarios and liveness checks ask about the record.

use std::collections::BTreeSet;

use seqmail_core::id::{ActorId, GroupId};

use super::{History, SendOutcome};
use crate::payload::MessageId;

/// One turn that was given a message, whether or not it committed.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub node_index: usize,
    /// The messages that the turn sent.
    pub outputs: Vec<MessageId>,
    /// Whether anything outside the shard has depended on the turn.
    pub is_confirmed: bool,
}

/// The deliveries from one sender to one recipient.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PairTotals {
    /// By turns that are confirmed.
    pub handled_count: usize,
    /// Sends that were not refused, in any turn.
    pub admitted_count: usize,
    /// In any turn, or to a client.
    pub refused_count: usize,
}

impl History {
    pub fn list_attempts(&self, id: MessageId) -> Vec<Attempt> {
        let turns = self.turns.iter().filter(|turn| turn.inputs.contains(&id));
        let attempts = turns.map(|turn| Attempt {
            node_index: turn.node_index,
            outputs: turn.outputs.clone(),
            is_confirmed: turn.confirmed_index.is_some(),
        });
        attempts.collect()
    }

    /// Returns the machines that have had the payload on disk.
    pub fn list_durable_machines(&self, id: MessageId) -> Vec<usize> {
        let machines = self.messages[id.0 as usize].durable_machines;
        (0..u64::BITS as usize).filter(|index| machines >> index & 1 == 1).collect()
    }

    pub fn get_pair_totals(&self, sender: ActorId, recipient: ActorId) -> PairTotals {
        let Some(pair) = self.pairs.get(&(sender, recipient)) else { return PairTotals::default() };
        let is_refused = |id: &&MessageId| self.get_outcome(**id) == SendOutcome::Refused;
        let handled = pair.sent[..pair.next_index].iter().filter(|id| self.is_handled(**id));
        PairTotals {
            handled_count: handled.count(),
            admitted_count: self.count_admitted(sender, recipient),
            refused_count: pair.refused_count + pair.sent.iter().filter(is_refused).count(),
        }
    }

    /// Returns how many of a handler's sends on the pair were not refused, in any turn.
    pub fn count_admitted(&self, sender: ActorId, recipient: ActorId) -> usize {
        self.pairs.get(&(sender, recipient)).map_or(0, |pair| pair.send_count - pair.refused_count)
    }

    /// Returns everyone for whom any turn of `sender` has had a send accepted, other than a reply.
    pub fn list_recipients(&self, sender: ActorId) -> BTreeSet<ActorId> {
        let messages = self.messages.iter().filter(|message| message.sender == sender);
        let recipients = messages.flat_map(|message| message.recipients.iter().copied());
        recipients.filter(|recipient| !self.reply_mailboxes.contains_key(recipient)).collect()
    }

    /// Returns the sender of each pair whose recipient is in `group`.
    pub fn list_senders(&self, group: GroupId) -> Vec<ActorId> {
        let pairs = self.pairs.keys().filter(|(_, recipient)| recipient.group == group);
        pairs.map(|(sender, _)| *sender).collect()
    }

    /// Returns each (sender, recipient) that ends at one of `recipients`.
    pub fn list_pairs(&self, recipients: &BTreeSet<ActorId>) -> Vec<(ActorId, ActorId)> {
        self.pairs.keys().filter(|(_, recipient)| recipients.contains(recipient)).copied().collect()
    }

    /// Iterates over (message, sender, recipient) for the accepted deliveries that are not handled.
    pub fn iter_unhandled(&self) -> impl Iterator<Item = (MessageId, ActorId, ActorId)> {
        let pending = self.pairs.iter().flat_map(|(&(sender, recipient), pair)| {
            pair.sent[pair.next_index..].iter().map(move |id| (*id, sender, recipient))
        });
        pending.filter(|(id, _, recipient)| {
            self.get_outcome(*id) == SendOutcome::Accepted && !self.may_discard(*recipient)
        })
    }
}
