//! Finds queued ordinary messages that the restoring code would decode as votes.
//!
//! A delivery does not store its kind, which follows from the recipient's voter groups. A sender of
//! format version 3 records what it has sent. For an earlier one, only an invalid vote is evidence.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Auditor, DeliveryKind, Record, ValidationError};
use crate::id::{ActorId, GroupId};
use crate::turn::{Application, Vote};

/// Takes a checkpoint's records in order. Only if `has_candidates`, it needs a second pass.
pub struct QueuedMessageCheck<'a> {
    application: &'a Application,
    /// The senders whose ordinary messages to a group `application` makes votes.
    ordinary_senders: FxHashSet<(ActorId, GroupId)>,
    /// By sender and recipient, the highest sequence number of a payload that is an invalid vote.
    invalid_votes: FxHashMap<(ActorId, ActorId), u64>,
    /// The highest stored sequence number of each pair in `invalid_votes`.
    last_sequences: FxHashMap<(ActorId, ActorId), u64>,
    auditor: Auditor,
}

impl<'a> QueuedMessageCheck<'a> {
    /// `application` is the code that continues the checkpoint.
    pub fn new(application: &'a Application) -> Self {
        let (ordinary_senders, invalid_votes, last_sequences, auditor) = Default::default();
        Self { application, ordinary_senders, invalid_votes, last_sequences, auditor }
    }

    /// The first pass.
    pub fn find_candidates(&mut self, record: &Record) {
        let application = self.application;
        match record {
            Record::Actor(actor) => {
                let entries = actor.vote_history.iter().flat_map(|history| &history.send_sources);
                let groups = entries.filter(|it| !it.is_vote).map(|it| it.recipient_group);
                let groups = groups.filter(|group| application.is_vote(actor.id.group, *group));
                self.ordinary_senders.extend(groups.map(|group| (actor.id, group)));
            }
            Record::Sent { payload, .. } | Record::Parked { payload, .. } => {
                if Vote::decode(payload).is_ok() {
                    return;
                }
                for (pair, sequence) in iter_messages(record) {
                    if application.is_vote(pair.0.group, pair.1.group) {
                        let highest = self.invalid_votes.entry(pair).or_default();
                        *highest = sequence.max(*highest);
                    }
                }
            }
        }
    }

    pub fn has_candidates(&self) -> bool {
        !self.ordinary_senders.is_empty() || !self.invalid_votes.is_empty()
    }

    /// The second pass, which distinguishes queued messages from duplicates of handled ones.
    pub fn count_messages(&mut self, record: &Record) {
        self.auditor.add_record(record);
        for (pair, sequence) in iter_messages(record) {
            if self.invalid_votes.contains_key(&pair) {
                let last = self.last_sequences.entry(pair).or_default();
                *last = sequence.max(*last);
            }
        }
    }

    pub fn finish(self) -> Result<(), ValidationError> {
        let (mut first_pair, mut pair_count) = (None, 0);
        self.auditor.finish_with(|sender, recipient, queued_count| {
            let pair = (sender, recipient);
            let has_invalid_vote = (self.invalid_votes.get(&pair))
                .zip(self.last_sequences.get(&pair))
                .is_some_and(|(sequence, last)| sequence + queued_count > *last);
            if has_invalid_vote || self.ordinary_senders.contains(&(sender, recipient.group)) {
                first_pair.get_or_insert(pair);
                pair_count += 1;
            }
        });
        first_pair.map_or(Ok(()), |(sender, recipient)| {
            Err(ValidationError::QueuedOrdinaryMessages { sender, recipient, pair_count })
        })
    }
}

/// Iterates over the pair and the sequence number of each of the record's messages.
fn iter_messages(record: &Record) -> impl Iterator<Item = ((ActorId, ActorId), u64)> {
    let sender = match record {
        Record::Actor(actor) => actor.id,
        Record::Sent { sender, .. } | Record::Parked { sender, .. } => *sender,
    };
    let messages = record.get_deliveries().iter().filter(|it| it.kind != DeliveryKind::Close);
    messages.map(move |delivery| ((sender, delivery.recipient), delivery.sequence))
}
