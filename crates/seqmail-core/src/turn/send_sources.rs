//! What has caused an actor's sends. Unlike its pairs, this is never reclaimed.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::VoteSource;
use crate::id::{ActorId, GroupId};

/// At most one entry for each recipient group and source.
pub type SendSources = SmallVec<[SendSource; 1]>;

/// A turn of kind `source` has sent to `recipient_group`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendSource {
    pub recipient_group: GroupId,
    /// `VoteSource::Mixed` stands for all turns of a step actor other than its steps.
    pub source: VoteSource,
    /// For `VoteSource::ActorMessages`, a sender in the last such turn. For `VoteSource::Mixed`,
    /// how many ordinary messages those turns have sent. Otherwise 0.
    pub sender_key: u64,
    /// Such a turn has had another sender of the same group.
    pub has_other_senders: bool,
}

impl SendSource {
    pub(crate) fn get_sender(self) -> Option<ActorId> {
        match self.source {
            VoteSource::ActorMessages(group) => Some(ActorId { group, key: self.sender_key }),
            _ => None,
        }
    }

    pub(crate) fn get_non_step_send_count(self) -> Option<u64> {
        (self.source == VoteSource::Mixed).then_some(self.sender_key)
    }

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
