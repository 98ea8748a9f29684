//! Reconciles the two ends of every pair in a consistent cut.
//!
//! It shares no code with delivery. A reclaimed pair has no counters, but its receiver forgets it
//! only if both ends agree, and its messages stay in both actors' totals.

use rustc_hash::FxHashMap;

use super::{ActorRecord, DeliveryKind, Record};
use crate::id::{ActorId, CLIENT_GROUP};
use crate::placement::Divergence;

const MAX_LISTED_MISMATCHES: usize = 100;

/// Takes a cut's records in order. It holds 32 bytes for each pair and 24 for each stored message.
#[derive(Default)]
pub struct Auditor {
    indexes: FxHashMap<ActorId, u32>,
    /// By index, with whether the cut has the actor's record.
    actors: Vec<(ActorId, bool)>,
    outbound: Vec<(Pair, u64)>,
    inbound: Vec<(Pair, u64)>,
    parked: Vec<(Pair, (u64, DeliveryKind))>,
    sent: Vec<(Pair, (u64, DeliveryKind))>,
    report: AuditReport,
    /// The upper halves of the clients' keys, which a name shares with its reply mailboxes.
    client_prefixes: std::collections::BTreeSet<u64>,
}

/// The indexes of a sender and a recipient.
type Pair = (u32, u32);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AuditReport {
    pub actor_count: u64,
    pub client_count: u64,
    /// The pairs that have not been reclaimed.
    pub pair_count: u64,
    /// Message counts since the start of the run, over all pairs. A named client has handled what
    /// it has acknowledged.
    pub accepted_count: u64,
    pub handled_count: u64,
    pub queued_count: u64,
    /// The part of `queued_count` that is for named clients.
    pub queued_output_count: u64,
    pub mismatch_count: u64,
    /// The first 100.
    pub mismatches: Vec<Mismatch>,
    /// Machines that were declared lost, and returned with records that may have committed.
    pub possible_losses: Vec<Divergence>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "pair {sender} -> {recipient}: message {found} is queued, and message {expected} is missing"
    )]
    Gap { sender: ActorId, recipient: ActorId, expected: u64, found: u64 },
    #[error(
        "pair {sender} -> {recipient}: messages up to {accepted} were accepted, and those up to \
         {received} are handled or queued"
    )]
    PairCounts { sender: ActorId, recipient: ActorId, accepted: u64, received: u64 },
    #[error(
        "pair {sender} -> {recipient}: messages up to {received} are handled or queued, and the \
         sender has neither the pair nor a close with that number"
    )]
    UnknownPair { sender: ActorId, recipient: ActorId, received: u64 },
    #[error("actor {actor}: its total is {total} messages, and its pairs have {pair_sum}")]
    ActorTotal { actor: ActorId, total: u64, pair_sum: u64 },
    #[error("actor {0} exists twice")]
    DuplicateActor(ActorId),
    #[error("all pairs: {accepted} messages were accepted, {handled} handled and {queued} queued")]
    ClusterTotal { accepted: u64, handled: u64, queued: u64 },
    #[error("{0}")]
    LostCommits(Divergence),
}

impl AuditReport {
    pub fn is_balanced(&self) -> bool {
        self.mismatch_count == 0
    }

    /// A cut from which commits are missing as a whole still balances, so the table names them.
    pub fn add_divergence(&mut self, divergence: Divergence) {
        if divergence.is_failure() {
            self.add_mismatch(Mismatch::LostCommits(divergence));
        } else {
            self.possible_losses.push(divergence);
        }
    }

    fn add_mismatch(&mut self, mismatch: Mismatch) {
        self.mismatch_count += 1;
        if self.mismatches.len() < MAX_LISTED_MISMATCHES {
            self.mismatches.push(mismatch);
        }
    }
}

impl Auditor {
    pub fn add_record(&mut self, record: &Record) {
        let sender = match record {
            Record::Actor(actor) => return self.add_actor(actor),
            Record::Sent { sender, .. } | Record::Parked { sender, .. } => self.find_index(*sender),
        };
        for delivery in record.get_deliveries() {
            let pair = (sender, self.find_index(delivery.recipient));
            let is_parked = matches!(record, Record::Parked { .. });
            let queue = if is_parked { &mut self.parked } else { &mut self.sent };
            queue.push((pair, (delivery.sequence, delivery.kind)));
        }
    }

    pub fn finish(self) -> AuditReport {
        self.finish_with(|_, _, _| {})
    }

    /// Also calls `visit_queue` with the sender, recipient and count of each pair's queued messages.
    pub(super) fn finish_with(
        mut self,
        mut visit_queue: impl FnMut(ActorId, ActorId, u64),
    ) -> AuditReport {
        self.outbound.sort_unstable();
        self.inbound.sort_unstable();
        // A parked close takes effect after the parked messages, wherever it is stored.
        self.parked.sort_by_key(|(pair, (_, kind))| (*pair, *kind == DeliveryKind::Close));
        self.sent.sort_by_key(|(pair, _)| *pair);
        let mut counters = [&self.outbound[..], &self.inbound[..]];
        let mut queues = [&self.parked[..], &self.sent[..]];
        let report = &mut self.report;
        while let Some(pair) =
            get_first_pair(counters).into_iter().chain(get_first_pair(queues)).min()
        {
            let [accepted, handled] = counters.each_mut().map(|list| take_pair(list, pair).last());
            let [parked, sent] = queues.each_mut().map(|list| take_pair(list, pair));
            let (sender, recipient) =
                (self.actors[pair.0 as usize].0, self.actors[pair.1 as usize].0);
            // What is parked for a reclaimed pair was handled before that.
            // A voter's pair is reset to 0 instead, and only if its numbers started above 1.
            let is_reset = |(sequence, _): &(u64, _)| handled == Some(0) && *sequence > 1;
            let stored = parked.filter(|_| handled.is_some()).skip_while(is_reset).chain(sent);
            report.pair_count += u64::from(accepted.is_some());
            let (queued_count, mismatch) =
                check_pair((sender, recipient), accepted, handled, stored);
            if queued_count > 0 {
                visit_queue(sender, recipient, queued_count);
            }
            report.queued_count += queued_count;
            report.queued_output_count += u64::from(recipient.group == CLIENT_GROUP) * queued_count;
            mismatch.into_iter().for_each(|mismatch| report.add_mismatch(mismatch));
        }
        let (accepted, handled, queued) =
            (report.accepted_count, report.handled_count, report.queued_count);
        if accepted != handled.wrapping_add(queued) {
            report.add_mismatch(Mismatch::ClusterTotal { accepted, handled, queued });
        }
        self.report
    }

    fn add_actor(&mut self, actor: &ActorRecord) {
        let index = self.find_index(actor.id);
        if std::mem::replace(&mut self.actors[index as usize].1, true) {
            return self.report.add_mismatch(Mismatch::DuplicateActor(actor.id));
        }
        for &(recipient, count) in &actor.outbound {
            let pair = (index, self.find_index(recipient));
            self.outbound.push((pair, count));
        }
        for &(sender, count) in &actor.inbound {
            let pair = (self.find_index(sender), index);
            self.inbound.push((pair, count));
        }
        let (report, is_client) = (&mut self.report, actor.id.group == CLIENT_GROUP);
        report.actor_count += u64::from(!is_client);
        report.client_count +=
            u64::from(is_client && self.client_prefixes.insert(actor.id.key >> 32));
        report.accepted_count = report.accepted_count.wrapping_add(actor.accepted_total);
        report.handled_count = report.handled_count.wrapping_add(actor.handled_total);
        // A counter counts messages only if no pair on that side can have been reclaimed.
        let accepted =
            (actor.sequence_floor == 0).then_some((actor.accepted_total, &actor.outbound));
        let handled = is_client.then_some((actor.handled_total, &actor.inbound));
        for (total, pairs) in accepted.into_iter().chain(handled) {
            let pair_sum = pairs.iter().fold(0, |sum, (_, count)| count.wrapping_add(sum));
            if total != pair_sum {
                report.add_mismatch(Mismatch::ActorTotal { actor: actor.id, total, pair_sum });
            }
        }
    }

    fn find_index(&mut self, actor: ActorId) -> u32 {
        *self.indexes.entry(actor).or_insert_with(|| {
            self.actors.push((actor, false));
            self.actors.len() as u32 - 1
        })
    }
}

/// Checks that the `stored` messages continue the handled ones, without a gap, up to the accepted.
/// Also returns how many of them are queued.
fn check_pair(
    (sender, recipient): (ActorId, ActorId),
    accepted: Option<u64>,
    handled: Option<u64>,
    stored: impl Iterator<Item = (u64, DeliveryKind)>,
) -> (u64, Option<Mismatch>) {
    // A closed pair's next life may start at any higher number, and so may a voter's first.
    let (mut received, mut is_closed) = (handled.unwrap_or(0), handled.is_none());
    let (mut queued_count, mut gap) = (0, None);
    for (sequence, kind) in stored {
        let expected = received + 1;
        if kind == DeliveryKind::Close {
            is_closed |= sequence == received;
        } else if sequence >= expected {
            let is_next = (kind == DeliveryKind::First && (is_closed || received == 0))
                || (!is_closed && sequence == expected);
            if !is_next {
                gap.get_or_insert(Mismatch::Gap { sender, recipient, expected, found: sequence });
            }
            (received, is_closed) = (sequence, false);
            queued_count += 1;
        }
    }
    let mismatch = match accepted {
        Some(accepted) if accepted != received => {
            Some(Mismatch::PairCounts { sender, recipient, accepted, received })
        }
        // A step actor has a pair for each voter before that has voted.
        None if !is_closed && received > 0 => {
            Some(Mismatch::UnknownPair { sender, recipient, received })
        }
        _ => None,
    };
    (queued_count, gap.or(mismatch))
}

fn get_first_pair<T>(lists: [&[(Pair, T)]; 2]) -> Option<Pair> {
    lists.iter().filter_map(|list| Some(list.first()?.0)).min()
}

/// Removes the entries of `pair` from the front of the sorted `list`.
fn take_pair<'a, T: Copy>(
    list: &mut &'a [(Pair, T)],
    pair: Pair,
) -> impl Iterator<Item = T> + use<'a, T> {
    let length = list.iter().take_while(|(other, _)| *other == pair).count();
    let entries;
    (entries, *list) = list.split_at(length);
    entries.iter().map(|(_, value)| *value)
}
