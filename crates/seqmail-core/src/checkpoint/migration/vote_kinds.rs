//! What data without a record of its voter groups shows about them.
//!
//! A sender of version 3 has stored whether its messages to each group are votes. In versions 1 and 2,
//! only a payload that is an invalid vote is evidence. For everything else, the program is trusted.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::checkpoint::Record;
use crate::id::{ActorId, GroupId};
use crate::turn::{Application, Vote, VoteHistory, VoterGroups};

/// Whether the messages are votes, by (sender, recipient) group.
#[derive(Default)]
pub(crate) struct StoredKinds(BTreeMap<(GroupId, GroupId), bool>);

/// By (sender, recipient), the highest sequence number of a payload that the code would fail to
/// decode as a vote.
#[derive(Default)]
pub(crate) struct InvalidVotes(FxHashMap<(ActorId, ActorId), u64>);

impl StoredKinds {
    pub fn add_record(&mut self, record: &Record) {
        if let Record::Actor(actor) = record
            && let Some(history) = &actor.vote_history
        {
            self.add_sender(actor.id, history);
        }
    }

    /// Version 3 has set `is_vote` whenever its code added the voter group, and has never cleared it.
    /// So one sender of ordinary messages outweighs the others.
    pub fn add_sender(&mut self, sender: ActorId, history: &VoteHistory) {
        for entry in &history.send_sources {
            *self.0.entry((sender.group, entry.recipient_group)).or_insert(true) &= entry.is_vote;
        }
    }

    /// Returns the voter groups of the code that has stored the data.
    pub fn derive_voter_groups(&self, application: &Application) -> VoterGroups {
        self.apply_kinds(application.list_voter_groups())
    }

    /// Returns the voter groups that the records show by themselves, for types that no code registers.
    pub fn list_observed_voter_groups(&self) -> VoterGroups {
        let mut voter_groups = VoterGroups::default();
        self.0.keys().for_each(|(_, recipient_group)| voter_groups.add_type(*recipient_group));
        self.apply_kinds(voter_groups)
    }

    fn apply_kinds(&self, mut voter_groups: VoterGroups) -> VoterGroups {
        for (&(sender_group, recipient_group), &is_vote) in &self.0 {
            voter_groups.set_kind(sender_group, recipient_group, is_vote);
        }
        voter_groups
    }
}

impl InvalidVotes {
    pub fn add_record(&mut self, record: &Record, application: &Application) {
        let (Record::Sent { payload, .. } | Record::Parked { payload, .. }) = record else {
            return;
        };
        if Vote::decode(payload).is_ok() {
            return;
        }
        for (pair, sequence) in record.iter_messages() {
            if application.is_vote(pair.0.group, pair.1.group) {
                let highest = self.0.entry(pair).or_default();
                *highest = sequence.max(*highest);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn find_last_sequence(&self, pair: (ActorId, ActorId)) -> Option<u64> {
        self.0.get(&pair).copied()
    }
}
