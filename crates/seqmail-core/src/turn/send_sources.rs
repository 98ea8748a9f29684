//! What has caused an actor's sends. Unlike its pairs, this is never reclaimed.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::VoteSource;
use crate::id::GroupId;

/// At most one entry for each recipient group and source.
pub type SendSources = SmallVec<[SendSource; 1]>;

/// A turn of kind `source` has sent to `recipient_group`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendSource {
    pub recipient_group: GroupId,
    /// `VoteSource::Messages` stands for all turns of a step actor other than its steps.
    pub source: VoteSource,
    /// For `VoteSource::ActorMessages`, a sender in the last such turn. Otherwise 0.
    pub sender_key: u64,
    /// Such a turn has had another sender of the same group.
    pub has_other_senders: bool,
    /// The sends to `recipient_group` are votes, which another version of the code may not know.
    pub is_vote: bool,
    /// Counts each turn's most sends to one recipient, and saturates. For `VoteSource::ActorMessages`,
    /// their highest ratio to the turn's messages of that kind. For `VoteSource::Messages`, their sum.
    pub send_count: u32,
}

impl SendSource {
    pub(crate) fn get_key(self) -> (GroupId, VoteSource) {
        (self.recipient_group, self.source)
    }

    pub(crate) fn insert_into(self, sources: &mut SendSources) {
        match sources.iter_mut().find(|entry| entry.get_key() == self.get_key()) {
            Some(entry) => *entry = self,
            None => sources.push(self),
        }
    }
}
