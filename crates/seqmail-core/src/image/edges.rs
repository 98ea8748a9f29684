//! Durable changes that go with the start and the end of a pair that carries votes.

use serde::{Deserialize, Serialize};

use super::operation::{EDGE_CHANGE, write_value};
use super::{ActorImage, ShardLog};
use crate::id::{ActorId, SequenceNumber, Slot};
use crate::turn::EdgeHistory;

/// An actor keeps the last step of this many former voters whose pairs are reclaimed.
const MAX_RECLAIMED_VOTER_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) enum EdgeChange {
    Replace(EdgeHistory),
    AddReclaimableRecipient(ActorId),
    SetRecipientBase(ActorId, u64),
    SetSenderBase(ActorId, u64),
    /// Only format version 3 has written it. It has no effect.
    Version3EarlyVoteEnd(u64),
    ForgetVoter(ActorId),
    SetStartDigest(u64),
}

impl ActorImage {
    #[inline(always)]
    pub fn get_edge_history(&self) -> Option<&EdgeHistory> {
        self.edge_history.as_deref()
    }

    /// The last pair takes the removed pair's index.
    pub(super) fn remove_recipient(&mut self, index: usize) {
        let recipient = self.outbound.get_peer(index);
        if !planted_bug!(ReusedPairStartsAtOne) {
            self.sequence_floor = self.sequence_floor.max(self.outbound.get_last_recorded(index));
        }
        self.outbound.swap_remove(index);
        let Some(history) = &mut self.edge_history else { return };
        history.base_counts.remove(&recipient);
        history.reclaimable_recipients.remove(&recipient);
    }

    /// The pair must not be a voter's. The last pair takes its index.
    pub(super) fn remove_sender(&mut self, index: usize) {
        if let Some(history) = &mut self.vote_history {
            history.base_counts.remove(&self.inbound.get_peer(index));
        }
        if let Some(rank) = self.find_voter_rank(self.inbound.get_length() - 1) {
            self.voters[rank] = index as u32;
        }
        self.inbound.swap_remove(index);
    }

    /// Returns the index in `voters` of the inbound pair at `pair_index`.
    pub fn find_voter_rank(&self, pair_index: usize) -> Option<usize> {
        let get_voter = |index: &u32| self.inbound.get_peer(*index as usize);
        self.voters.binary_search_by_key(&self.inbound.get_peer(pair_index), get_voter).ok()
    }

    pub(super) fn record_edge_change(
        &mut self,
        operations: &mut Vec<u8>,
        slot: Slot,
        change: EdgeChange,
    ) {
        write_value(operations, EDGE_CHANGE, slot, &change);
        self.apply_edge_change(change);
    }

    pub(super) fn apply_edge_change(&mut self, change: EdgeChange) {
        let history = &mut **self.edge_history.get_or_insert_default();
        match change {
            EdgeChange::Replace(replacement) => *history = replacement,
            EdgeChange::AddReclaimableRecipient(recipient) => {
                // `set_voters` adds a pair that expects number 1, and a handled vote of an earlier
                // life may still be in a parked chunk.
                self.sequence_floor = self.sequence_floor.max(SequenceNumber::FIRST);
                history.reclaimable_recipients.insert(recipient);
            }
            EdgeChange::SetRecipientBase(recipient, count) => {
                history.base_counts.insert(recipient, count);
            }
            EdgeChange::SetSenderBase(sender, count) => {
                self.vote_history.get_or_insert_default().base_counts.insert(sender, count);
            }
            EdgeChange::Version3EarlyVoteEnd(_) => {}
            EdgeChange::SetStartDigest(digest) => history.start_digest = digest,
            EdgeChange::ForgetVoter(voter) => {
                let end_step =
                    self.vote_history.as_mut().and_then(|it| it.voter_ends.remove(&voter));
                history.forgotten_voter_end =
                    history.forgotten_voter_end.max(end_step.unwrap_or(0));
            }
        }
    }
}

impl ShardLog {
    pub fn forget_oldest_voters(&mut self, slot: Slot) {
        let actor = &self.image.actors[slot];
        let voter_ends = &actor.get_vote_history().voter_ends;
        if voter_ends.len() <= MAX_RECLAIMED_VOTER_COUNT {
            return;
        }
        let reclaimed = voter_ends.iter().filter(|it| actor.inbound.find_index(*it.0).is_none());
        let mut reclaimed: Vec<_> = reclaimed.map(|(voter, step)| (*step, *voter)).collect();
        reclaimed.sort_unstable();
        for (_, voter) in reclaimed.into_iter().rev().skip(MAX_RECLAIMED_VOTER_COUNT) {
            self.record_edge_change(slot, EdgeChange::ForgetVoter(voter));
        }
    }
}
