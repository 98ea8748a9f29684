//! How a process without a recorded creation id learns one: all answers must agree.

use std::time::Duration;

use crate::id::CreationId;
use crate::time::Instant;

const MAX_ADDRESS_COUNT: usize = 16;
/// An address that is silent for this long is not waited for.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Nodes of two creations have answered a process that cannot know which is the current one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "node {} belongs to creation {} of the cluster and node {} to creation {}, and no creation is \
     recorded beside the cluster file; stop the nodes of the obsolete creation, or copy the file \
     cluster-*.creation from beside the cluster file of a current node",
    answers[0].0, answers[0].1, answers[1].0, answers[1].1
)]
pub struct CreationConflict {
    /// Each is an address and its creation.
    pub answers: Box<[(String, CreationId); 2]>,
}

pub(crate) struct CreationCheck {
    start_time: Instant,
    first_answer: Option<(String, CreationId)>,
    pub conflict: Option<CreationConflict>,
}

impl CreationCheck {
    pub fn new(now: Instant) -> Self {
        Self { start_time: now, first_answer: None, conflict: None }
    }

    /// Returns the addresses to ask. They are spread evenly, because a machine's nodes are adjacent.
    pub fn select_addresses(addresses: &[String], offset: usize) -> impl Iterator<Item = &String> {
        let stride = addresses.len().div_ceil(MAX_ADDRESS_COUNT).max(1);
        addresses.iter().skip(offset % stride).step_by(stride)
    }

    pub fn record_answer(&mut self, address: &str, creation_id: CreationId) {
        let first = self.first_answer.get_or_insert_with(|| (address.to_owned(), creation_id));
        if first.1 != creation_id && self.conflict.is_none() {
            let answers = Box::new([first.clone(), (address.to_owned(), creation_id)]);
            self.conflict = Some(CreationConflict { answers });
        }
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.start_time >= ANSWER_TIMEOUT
    }

    /// Returns the creation of all answers, once no address is waited for.
    pub fn find_agreed_id(&self, now: Instant, has_pending_address: bool) -> Option<CreationId> {
        let is_complete = !has_pending_address || self.is_expired(now);
        let (_, creation_id) = self.first_answer.as_ref()?;
        (is_complete && self.conflict.is_none()).then_some(*creation_id)
    }
}
