//! Finds the stored values whose format a program has changed.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{Auditor, Record};
use crate::id::{ActorId, CLIENT_GROUP};
use crate::turn::{Application, Envelope, Vote};
use crate::types::{FormatChange, FormatKey, TypeFormats};

/// The formats of a checkpoint that a program cannot read.
pub struct FormatChanges(BTreeMap<FormatKey, FormatChange>);

/// Takes a checkpoint's records in order, and distinguishes queued messages from duplicates of
/// handled ones.
pub struct QueuedFormatCheck<'a> {
    changes: &'a FormatChanges,
    application: &'a Application,
    /// For each pair with a changed format, the highest sequence numbers of its stored messages and
    /// of those among them that have a value.
    last_sequences: FxHashMap<(ActorId, ActorId), (u64, u64)>,
    auditor: Auditor,
}

impl FormatChanges {
    pub fn new(recorded: &TypeFormats, next: &TypeFormats) -> Self {
        Self(recorded.iter_changes(next).map(|change| (change.key, change)).collect())
    }

    pub fn check_key(&self, key: FormatKey) -> Result<(), FormatChange> {
        self.0.get(&key).cloned().map_or(Ok(()), Err)
    }

    /// Checks states and outputs. Acknowledged outputs count, since an export reads their files.
    pub fn check_record(&self, record: &Record) -> Result<(), FormatChange> {
        match record {
            Record::Actor(actor) if actor.id.group != CLIENT_GROUP && actor.state.is_some() => {
                self.check_key(FormatKey::State(actor.id.group))
            }
            Record::Actor(actor) if actor.handled_total > 0 => {
                self.check_key(FormatKey::Output(actor.id))
            }
            _ => (record.iter_messages())
                .try_for_each(|((_, recipient), _)| self.check_key(FormatKey::Output(recipient))),
        }
    }

    /// Returns the check of messages and votes, if one is needed.
    pub fn start_queue_check<'a>(
        &'a self,
        application: &'a Application,
    ) -> Option<QueuedFormatCheck<'a>> {
        let is_queued = |key| matches!(key, &FormatKey::Message(_) | &FormatKey::Vote { .. });
        self.0.keys().any(is_queued).then(|| {
            let (last_sequences, auditor) = Default::default();
            QueuedFormatCheck { changes: self, application, last_sequences, auditor }
        })
    }
}

impl QueuedFormatCheck<'_> {
    pub fn add_record(&mut self, record: &Record) {
        self.auditor.add_record(record);
        let (Record::Sent { payload, .. } | Record::Parked { payload, .. }) = record else {
            return;
        };
        for (pair, sequence) in record.iter_messages() {
            let key = get_format_key(self.application, pair);
            if self.changes.0.contains_key(&key) {
                let (last, last_value) = self.last_sequences.entry(pair).or_default();
                *last = sequence.max(*last);
                if !is_empty_vote(self.application, key, payload) {
                    *last_value = sequence.max(*last_value);
                }
            }
        }
    }

    pub fn finish(self) -> Result<(), FormatChange> {
        let mut first_pair = None;
        self.auditor.finish_with(|sender, recipient, queued_count| {
            let sequences = self.last_sequences.get(&(sender, recipient));
            if sequences.is_some_and(|(last, last_value)| last_value + queued_count > *last) {
                first_pair.get_or_insert((sender, recipient));
            }
        });
        let key = first_pair.map(|pair| get_format_key(self.application, pair));
        key.map_or(Ok(()), |key| self.changes.check_key(key))
    }
}

/// A vote from or for a reducer may be an `Envelope` that has only the runtime's own fields.
fn is_empty_vote(application: &Application, key: FormatKey, payload: &[u8]) -> bool {
    let (FormatKey::Vote { voter_group, group }, Ok(vote)) = (key, Vote::decode(payload)) else {
        return false;
    };
    if application.is_reduction(voter_group) || application.is_reduction(group) {
        Envelope::decode(vote.value).is_ok_and(|envelope| envelope.value.is_none())
    } else {
        vote.value.is_none()
    }
}

fn get_format_key(application: &Application, (sender, recipient): (ActorId, ActorId)) -> FormatKey {
    match application.is_vote(sender.group, recipient.group) {
        true => FormatKey::Vote { voter_group: sender.group, group: recipient.group },
        false => FormatKey::Message(recipient.group),
    }
}
