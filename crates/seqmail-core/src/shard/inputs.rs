//! The only access to an actor's mailbox.
//!
//! Code that reads or changes messages opens the mailbox, which needs exclusive access. Monitoring and
//! the scans over all actors use the other methods, which expose no message.

use super::inbox::Inbox;
use super::mailbox::{Envelope, Mailbox};
use crate::time::Instant;
use crate::turn::prefetch_message;

/// The messages that an actor has received, and whose receipts are not recorded.
#[derive(Default)]
#[repr(transparent)]
pub(super) struct ActorInputs {
    mailbox: Mailbox,
}

#[derive(Clone, Copy)]
pub(super) struct InputCounts {
    pub message_count: usize,
    /// Like the fields of `Mailbox`.
    pub handled_count: usize,
    pub parked_count: usize,
    pub parked_bytes: usize,
}

/// Where and when a message has arrived.
#[derive(Clone, Copy)]
pub(super) struct InputArrival {
    pub pair_index: u32,
    pub received_at: Instant,
}

impl InputCounts {
    #[inline(always)]
    pub fn get_unhandled_count(self) -> usize {
        self.message_count - self.handled_count
    }
}

impl ActorInputs {
    /// Returns the mailbox, which has every message of the actor, each pair's in order.
    #[inline(always)]
    pub fn open_mailbox(&mut self) -> &mut Mailbox {
        &mut self.mailbox
    }

    #[inline(always)]
    pub fn get_counts(&self) -> InputCounts {
        InputCounts {
            message_count: self.mailbox.get_length(),
            handled_count: self.mailbox.get_handled_count(),
            parked_count: self.mailbox.get_parked_count(),
            parked_bytes: self.mailbox.get_parked_bytes(),
        }
    }

    /// Returns the arrival of the message at `index` of the mailbox, if there is one.
    #[inline]
    pub fn find_arrival(&self, index: usize, inbox: &Inbox) -> Option<InputArrival> {
        (index < self.mailbox.get_length()).then(|| get_arrival(&self.mailbox[index], inbox))
    }

    /// Iterates over the arrivals of the messages from `first_index` of the mailbox onward.
    pub fn iter_arrivals(
        &self,
        first_index: usize,
        inbox: &Inbox,
    ) -> impl DoubleEndedIterator<Item = InputArrival> {
        self.mailbox.iter_envelopes(first_index..).map(|envelope| get_arrival(envelope, inbox))
    }

    /// Makes every message whose receipt is not recorded unhandled.
    pub fn roll_back(&mut self) {
        self.mailbox.roll_back();
    }

    /// Frees the buffers, if the actor has recorded nothing since the last call.
    pub fn free_if_unused(&mut self) {
        self.mailbox.free_if_unused();
    }

    #[inline(always)]
    pub fn prefetch_front(&self) {
        self.mailbox.prefetch_front();
    }

    #[inline(always)]
    pub fn prefetch_tail(&self) {
        self.mailbox.prefetch_tail();
    }

    /// Loads the first `max_count` unhandled messages.
    #[inline(always)]
    pub fn prefetch_messages(&self, max_count: usize, inbox: &Inbox) {
        let unhandled = self.mailbox.iter_envelopes(self.mailbox.get_handled_count()..);
        for envelope in unhandled.take(max_count) {
            prefetch_message(&inbox.sections[envelope.section as usize].bytes, envelope.offset);
        }
    }
}

#[inline]
fn get_arrival(&Envelope { section, pair_index, .. }: &Envelope, inbox: &Inbox) -> InputArrival {
    InputArrival { pair_index, received_at: inbox.sections[section as usize].received_at }
}
