//! The refusals that each sending thread has yet to see.
//!
//! A refusal also refuses the thread's later sends to that recipient, or its pipeline would continue
//! after a gap. Other threads are not affected.

use std::sync::{Arc, Weak};
use std::thread::{self, ThreadId};

use rustc_hash::FxHashMap;

use super::send::{SendMode, SendSlot};
use crate::{ActorId, SendError};

#[derive(Default)]
pub(super) struct UnseenRefusals(FxHashMap<(Option<ThreadId>, ActorId), UnseenRefusal>);

struct UnseenRefusal {
    error: SendError,
    first_index: u64,
    /// Alive while the caller can still learn of the gap from its pipeline.
    pipelined_send: Weak<SendSlot>,
    /// Whether a blocking call has returned the error since the latest refusal.
    is_reported: bool,
}

impl UnseenRefusals {
    /// Returns the earlier refusal that also refuses a new send of a thread to a recipient.
    pub fn find_refusal(
        &mut self,
        key: (Option<ThreadId>, ActorId),
        mode: SendMode,
    ) -> Option<SendError> {
        let refusal = self.0.get(&key)?;
        if refusal.is_finished() {
            self.0.remove(&key);
            return None;
        }
        (!refusal.is_reported || mode == SendMode::Pipelined).then_some(refusal.error)
    }

    pub fn record_refusal(&mut self, send: &Arc<SendSlot>, error: SendError) {
        let refusal = self.0.entry((send.thread_id, send.recipient)).or_insert(UnseenRefusal {
            error,
            first_index: send.index,
            pipelined_send: Weak::new(),
            is_reported: false,
        });
        refusal.is_reported = false;
        if send.mode == SendMode::Pipelined && refusal.pipelined_send.strong_count() == 0 {
            refusal.pipelined_send = Arc::downgrade(send);
        }
    }

    /// Records that a caller has seen the refusal of `send`.
    pub fn acknowledge_refusal(&mut self, send: &SendSlot) {
        let key = (send.thread_id, send.recipient);
        if let Some(refusal) = self.0.get_mut(&key)
            && refusal.first_index <= send.index
        {
            refusal.is_reported = true;
            if send.mode == SendMode::Pipelined || refusal.is_finished() {
                self.0.remove(&key);
            }
        }
    }

    /// Returns a refusal that no caller has seen, of a send with `min_index` or a higher one.
    pub fn find_unreported(&self, min_index: u64) -> Option<(ActorId, SendError)> {
        let is_match = |it: &UnseenRefusal| !it.is_reported && it.first_index >= min_index;
        self.0
            .iter()
            .find(|(_, it)| is_match(it))
            .map(|((_, recipient), it)| (*recipient, it.error))
    }

    /// After a reported refusal, the accepted count tells this thread where its pipeline continues.
    pub fn acknowledge_accepted_count(&mut self, recipient: ActorId) {
        let key = (Some(thread::current().id()), recipient);
        if self.0.get(&key).is_some_and(|refusal| refusal.is_reported) {
            self.0.remove(&key);
        }
    }
}

impl UnseenRefusal {
    fn is_finished(&self) -> bool {
        self.is_reported && self.pipelined_send.strong_count() == 0
    }
}
