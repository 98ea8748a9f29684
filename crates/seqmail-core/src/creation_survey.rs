//! How a new client, or a node without a table, chooses among creations of its cluster.
//!
//! The first node to answer may be left over from before a `create` or `restore`. So the choice is the
//! creation that most of the listed addresses have.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::format::handshake::Hello;
use crate::id::CreationId;

/// So many addresses are asked while all answers agree.
const SAMPLE_SIZE: usize = 9;
/// After this time, an address that has not answered has no vote.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The same once two answers differ.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(crate) struct CreationVote {
    pub creation_id: CreationId,
    /// Breaks a tie: a leftover node that has restarted is admitted by nobody.
    pub is_joined: bool,
}

/// For each creation, the number of its votes, and how many of those are from joined nodes.
#[derive(Default)]
pub(crate) struct CreationVotes(BTreeMap<CreationId, (usize, usize)>);

impl CreationVote {
    pub fn from_hello(hello: &Hello) -> Option<Self> {
        Some(Self { creation_id: hello.creation_id?, is_joined: hello.is_joined })
    }
}

impl FromIterator<CreationVote> for CreationVotes {
    fn from_iter<I: IntoIterator<Item = CreationVote>>(votes: I) -> Self {
        let mut totals = Self::default();
        for vote in votes {
            let (count, joined_count) = totals.0.entry(vote.creation_id).or_default();
            *count += 1;
            *joined_count += usize::from(vote.is_joined);
        }
        totals
    }
}

impl CreationVotes {
    /// Returns the addresses to ask. A sample is spread evenly, because a machine's nodes are adjacent.
    pub fn select_addresses<'a>(
        &self,
        seeds: &'a [String],
    ) -> impl Iterator<Item = &'a String> + use<'a> {
        let stride = if self.0.len() > 1 { 1 } else { seeds.len() / SAMPLE_SIZE };
        seeds.iter().step_by(stride.max(1))
    }

    pub fn has_joined_voter(&self, creation_id: CreationId) -> bool {
        self.0.get(&creation_id).is_some_and(|(_, joined_count)| *joined_count > 0)
    }

    /// Returns the creation with the most votes, whatever the `pending_count` others may answer.
    pub fn find_winner(&self, pending_count: usize, elapsed: Duration) -> Option<CreationId> {
        let (&winner, &winner_counts) = self.0.iter().max_by_key(|(_, count)| **count)?;
        let others = self.0.iter().filter(|(id, _)| **id != winner);
        let (other_count, joined_count) =
            others.map(|(_, counts)| *counts).max().unwrap_or_default();
        let timeout = if other_count == 0 { ANSWER_TIMEOUT } else { CONFLICT_TIMEOUT };
        let pending_count = if elapsed < timeout { pending_count } else { 0 };
        (winner_counts > (other_count + pending_count, joined_count + pending_count))
            .then_some(winner)
    }
}
