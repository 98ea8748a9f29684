//! Finds the queued messages whose kind a restore would change.

use rustc_hash::FxHashMap;

use super::migration::InvalidVotes;
use super::voter_group_change::VoterGroupChange;
use super::{Auditor, Record, ValidationError};
use crate::id::ActorId;

/// Takes a checkpoint's records in order, and distinguishes queued messages from duplicates of
/// handled ones.
pub struct QueuedMessageCheck<'a> {
    change: &'a VoterGroupChange<'a>,
    invalid_votes: &'a InvalidVotes,
    /// The highest stored sequence number of each pair in `invalid_votes`.
    last_sequences: FxHashMap<(ActorId, ActorId), u64>,
    auditor: Auditor,
}

impl<'a> QueuedMessageCheck<'a> {
    pub(super) fn new(change: &'a VoterGroupChange<'a>, invalid_votes: &'a InvalidVotes) -> Self {
        let (last_sequences, auditor) = Default::default();
        Self { change, invalid_votes, last_sequences, auditor }
    }

    pub fn add_record(&mut self, record: &Record) {
        self.auditor.add_record(record);
        for (pair, sequence) in record.iter_messages() {
            if self.invalid_votes.find_last_sequence(pair).is_some() {
                let last = self.last_sequences.entry(pair).or_default();
                *last = sequence.max(*last);
            }
        }
    }

    pub fn finish(self) -> Result<(), ValidationError> {
        let (mut first_pair, mut pair_count) = (None, 0);
        self.auditor.finish_with(|sender, recipient, queued_count| {
            let pair = (sender, recipient);
            let has_invalid_vote = (self.invalid_votes.find_last_sequence(pair))
                .zip(self.last_sequences.get(&pair))
                .is_some_and(|(sequence, last)| sequence + queued_count > *last);
            if has_invalid_vote || self.change.is_changed(sender, recipient) {
                first_pair.get_or_insert(pair);
                pair_count += 1;
            }
        });
        first_pair.map_or(Ok(()), |(sender, recipient)| {
            Err(ValidationError::QueuedMessages { sender, recipient, pair_count })
        })
    }
}
