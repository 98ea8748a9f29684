//! How a new client, or a node without a table, chooses among creations of its cluster.
//!
//! The first node to answer may be left over from before a `create` or `restore`. So the choice is the
//! creation that most of the listed addresses have.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::id::CreationId;

/// So many addresses are asked while all answers agree.
const SAMPLE_SIZE: usize = 9;
/// After this time, an address that has not answered has no vote.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The same once two answers differ.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct CreationVotes(BTreeMap<CreationId, usize>);

impl FromIterator<CreationId> for CreationVotes {
    fn from_iter<I: IntoIterator<Item = CreationId>>(creation_ids: I) -> Self {
        let mut votes = Self::default();
        creation_ids.into_iter().for_each(|id| *votes.0.entry(id).or_default() += 1);
        votes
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

    /// Returns the creation with the most votes, whatever the `pending_count` others may answer.
    pub fn find_winner(&self, pending_count: usize, elapsed: Duration) -> Option<CreationId> {
        let (&winner, &winner_count) = self.0.iter().max_by_key(|(_, count)| **count)?;
        let others = self.0.iter().filter(|(id, _)| **id != winner);
        let other_count = others.map(|(_, count)| *count).max().unwrap_or(0);
        let timeout = if other_count == 0 { ANSWER_TIMEOUT } else { CONFLICT_TIMEOUT };
        let pending_count = if elapsed < timeout { pending_count } else { 0 };
        (winner_count > other_count + pending_count).then_some(winner)
    }
}
