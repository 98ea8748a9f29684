//! What lets an actor forget the pairs of removed edges. Format version 3 has added it.
//!
//! A pair whose first vote is counted or for step 0 is kept, since a later counted vote needs its
//! count. Any other is *reclaimable*: its count is behind its steps, so a counted vote would be stale,
//! and that is an error both before and after the pair is forgotten.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::id::ActorId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeHistory {
    pub reclaimable_recipients: BTreeSet<ActorId>,
    /// For each other recipient of votes, the number after which its pair started, unless that is 0.
    pub base_counts: BTreeMap<ActorId, u64>,
    /// Format version 3 has used them to mark a vote that may repeat one of a forgotten pair.
    unused_fields: [u64; 2],
    /// Of the message that has started the actor's steps. Format version 3 has written a step here,
    /// which is below every digest.
    pub start_digest: u64,
    /// The highest value that has been removed from `VoteHistory::voter_ends`.
    pub forgotten_voter_end: u64,
}

impl EdgeHistory {
    /// Returns how many votes `recipient` has been sent, if `sequence` is the number of the last. A
    /// reclaimable pair counts as none.
    pub(crate) fn count_votes(&self, recipient: ActorId, sequence: u64) -> u64 {
        if self.reclaimable_recipients.contains(&recipient) {
            return 0;
        }
        sequence.saturating_sub(*self.base_counts.get(&recipient).unwrap_or(&0))
    }
}
