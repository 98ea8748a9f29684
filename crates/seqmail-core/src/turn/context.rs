//! The effects that a handler can have: sends and timers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Admission, SendError};
use crate::config::{MAX_MESSAGE_BYTES, MAX_TURN_SEND_BYTES};
use crate::format::message::{DELIVERY_OVERHEAD_BYTES, Message};
use crate::id::ActorId;
use crate::time::WallTime;

/// Names one of an actor's timers.
pub type TimerId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timer {
    pub id: TimerId,
    pub due: WallTime,
}

/// Collects a turn's outputs. They commit together with its state and receipts, or not at all.
#[derive(Default)]
pub struct TurnContext {
    actor: ActorId,
    admission: Option<Arc<Admission>>,
    /// A send is admitted while any room is left, so a message larger than the room cannot starve.
    room_bytes: usize,
    /// The encoded messages, concatenated.
    pub(crate) messages: Vec<u8>,
    pub(crate) recipients: Vec<ActorId>,
    /// For each message, its end in `messages` and in `recipients`.
    pub(crate) send_ends: Vec<(u32, u32)>,
    /// `None` cancels the timer.
    pub(crate) timer_changes: Vec<(TimerId, Option<WallTime>)>,
}

impl TurnContext {
    pub fn get_actor(&self) -> ActorId {
        self.actor
    }

    #[inline]
    pub fn send(&mut self, recipient: ActorId, payload: &[u8]) -> Result<(), SendError> {
        let mut result = Ok(());
        self.multicast([recipient], payload, |_, error| result = Err(error));
        result
    }

    /// Sends one payload to each of `recipients`, and calls `on_refusal` for each that is refused.
    #[inline]
    pub fn multicast(
        &mut self,
        recipients: impl IntoIterator<Item = ActorId>,
        payload: &[u8],
        mut on_refusal: impl FnMut(ActorId, SendError),
    ) {
        let admission = self.admission.as_deref().expect("the node sets up a turn before it runs");
        let first_index = self.recipients.len();
        for recipient in recipients {
            let result = if payload.len() > MAX_MESSAGE_BYTES {
                Err(SendError::TooLarge(payload.len() as u64))
            } else if self.room_bytes == 0 {
                Err(SendError::OutboxFull)
            } else {
                admission.check_recipient(recipient)
            };
            match result {
                Ok(()) => {
                    self.recipients.push(recipient);
                    self.room_bytes = self.room_bytes.saturating_sub(DELIVERY_OVERHEAD_BYTES);
                }
                Err(error) => on_refusal(recipient, error),
            }
        }
        if self.recipients.len() > first_index {
            Message { actor: self.actor, payload }.write(&mut self.messages);
            self.send_ends.push((self.messages.len() as u32, self.recipients.len() as u32));
            self.room_bytes = self.room_bytes.saturating_sub(payload.len());
        }
    }

    /// Sets or replaces a timer. It fires once, at `due` or later.
    pub fn set_timer(&mut self, id: TimerId, due: WallTime) {
        self.timer_changes.push((id, Some(due)));
    }

    pub fn cancel_timer(&mut self, id: TimerId) {
        self.timer_changes.push((id, None));
    }

    #[inline]
    pub(crate) fn reset(&mut self, actor: ActorId, admission: &Arc<Admission>, room_bytes: usize) {
        self.actor = actor;
        if !self.admission.as_ref().is_some_and(|current| Arc::ptr_eq(current, admission)) {
            self.admission = Some(admission.clone());
        }
        self.room_bytes = room_bytes.min(MAX_TURN_SEND_BYTES);
        self.messages.clear();
        self.recipients.clear();
        self.send_ends.clear();
        self.timer_changes.clear();
    }

    pub(crate) fn has_outputs(&self) -> bool {
        !self.send_ends.is_empty() || !self.timer_changes.is_empty()
    }
}
