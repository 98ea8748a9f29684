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
    /// Never `VoteSource::Mixed`.
    pub source: VoteSource,
    /// For `VoteSource::ActorMessages`, a sender in the last such turn. Otherwise 0.
    pub sender_key: u64,
    /// An earlier turn has had another `sender_key`.
    pub has_other_senders: bool,
}

impl SendSource {
    pub(crate) fn get_sender(self) -> Option<ActorId> {
        match self.source {
            VoteSource::ActorMessages(group) => Some(ActorId { group, key: self.sender_key }),
            _ => None,
        }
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
