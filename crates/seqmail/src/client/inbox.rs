//! Incoming messages: numbered replies and the outputs of `Context::emit`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seqmail_core::client::IncomingMessage;

use super::diagnosis::describe_shards;
use super::driver::{Deadline, Shared, State};
use super::{Client, ClientError};
use crate::reply::split_reply;
use crate::{ActorId, CodecError, Payload};

/// A message to this client's name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Received {
    /// Counts the name's incoming messages from 1. A redelivered message keeps its number.
    pub number: u64,
    pub sender: ActorId,
    pub payload: Bytes,
}

impl Received {
    pub fn decode<M: Payload + ?Sized>(&self) -> Result<M::Decoded<'_>, CodecError> {
        M::decode(&self.payload)
    }

    /// If this is the reply to a [`ReplyTo::with_number`](crate::ReplyTo::with_number), returns that
    /// number and the message without its header.
    pub fn split_numbered_reply(&self) -> Option<(u64, Self)> {
        let (request_id, body) = split_reply(&self.payload)?;
        Some((request_id.get_number()?, Self { payload: self.payload.slice_ref(body), ..*self }))
    }
}

impl Client {
    /// Returns the next message that is not the reply to a [`Client::request`].
    ///
    /// One client returns each message once. The name's next client gets it again unless it was
    /// acknowledged. Delivery pauses while several MiB are unacknowledged.
    pub fn receive(&self) -> Result<Received, ClientError> {
        let deadline = self.shared.start_deadline("receive");
        (self.wait_on_queue(deadline, VecDeque::pop_front))
            .map_err(|error| self.explain_empty_queue(error))
    }

    /// Like [`Client::receive`], but returns `None` after `timeout`, which can be zero.
    pub fn receive_timeout(&self, timeout: Duration) -> Result<Option<Received>, ClientError> {
        let deadline = Deadline::new("receive", timeout);
        match self.wait_on_queue(deadline, VecDeque::pop_front) {
            Err(ClientError::Timeout { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Waits as [`Client::receive`] does, and leaves the message for [`Client::try_receive`]. A
    /// language binding handles its interrupts in between, so that they lose no message.
    ///
    /// `timeout`, by default the client's, counts from `start`.
    pub fn wait_until_receivable(
        &self,
        start: Instant,
        timeout: Option<Duration>,
    ) -> Result<(), ClientError> {
        let timeout = timeout.unwrap_or_else(|| self.shared.lock().timeout);
        let deadline = Deadline::new("receive", timeout).with_start(start);
        (self.wait_on_queue(deadline, |queue| (!queue.is_empty()).then_some(())))
            .map_err(|error| self.explain_empty_queue(error))
    }

    /// Takes the next message, if one has arrived.
    pub fn try_receive(&self) -> Option<Received> {
        pop_message(&mut self.shared.lock())
    }

    /// Like [`Client::try_receive`], and also returns `None` while another thread holds the client's
    /// lock. A language binding calls it with its interpreter's lock.
    #[doc(hidden)]
    pub fn try_receive_if_unlocked(&self) -> Option<Received> {
        pop_message(&mut *self.shared.try_lock()?)
    }

    /// Makes `message` the next one again, unless it is acknowledged or a later one has been taken.
    /// A language binding calls it if an interrupt has replaced the result of its call.
    #[doc(hidden)]
    pub fn restore_message(&self, message: Received) {
        let inbox = &mut self.shared.lock().inbox;
        let taken_count = inbox.unacknowledged.len() - inbox.queue.len();
        if taken_count > 0 && inbox.unacknowledged[taken_count - 1] == message.number {
            inbox.queue.push_front(message);
        }
    }

    /// Removes the received messages up to `number` from the durable inbox, and waits for that
    /// to commit.
    pub fn acknowledge(&self, number: u64) -> Result<(), ClientError> {
        self.start_acknowledge(number)?;
        let deadline = self.shared.start_deadline("acknowledge");
        self.shared
            .wait_on_session(deadline, |state| (state.inbox.consumed_count >= number).then_some(()))
    }

    /// Like [`Client::acknowledge`], without waiting. After a crash, the messages may come again.
    pub fn start_acknowledge(&self, number: u64) -> Result<(), ClientError> {
        self.get_id().ok_or(ClientError::Anonymous)?;
        self.run_guarded(|| {
            self.shared.update(self.shared.lock(), |state| {
                state.check_session()?;
                state.inbox.acknowledge(number)?;
                state.core.consume(state.inbox.get_consumable_count());
                Ok(())
            })
        })
    }

    /// The queued messages of a fenced or closed client belong to the name's next one.
    fn wait_on_queue<T>(
        &self,
        deadline: Deadline,
        check: impl Fn(&mut VecDeque<Received>) -> Option<T>,
    ) -> Result<T, ClientError> {
        self.run_guarded(|| {
            self.shared.wait_on_session(deadline, |state| {
                state.check_session().ok().and_then(|()| check(&mut state.inbox.queue))
            })
        })
    }

    fn explain_empty_queue(&self, error: ClientError) -> ClientError {
        match self.get_id() {
            Some(actor) => self.shared.explain_missing_message(error, actor),
            None => error,
        }
    }
}

fn pop_message(state: &mut State) -> Option<Received> {
    state.check_session().ok()?;
    state.inbox.queue.pop_front()
}

impl Shared {
    /// Rewrites the cause of a timeout while waiting for a message that depends on `actor`.
    pub(super) fn explain_missing_message(
        &self,
        mut error: ClientError,
        actor: ActorId,
    ) -> ClientError {
        let state = self.lock();
        if let ClientError::Timeout { cause, .. } = &mut error
            && let Some(table) = state.core.get_table()
        {
            let actors = [actor].into_iter().chain(self.actor);
            let mut shards: Vec<_> = actors.map(|actor| table.shard_map.get_shard(actor)).collect();
            shards.dedup();
            let unacknowledged_count = state.inbox.unacknowledged.len();
            *cause = format!(
                "no message has arrived, and {unacknowledged_count} earlier ones are \
                 unacknowledged; {}",
                describe_shards(&state.core, &shards, &self.seed_addresses)
            );
        }
        error
    }
}

#[derive(Default)]
pub(super) struct Inbox {
    pub consumed_count: u64,
    last_number: u64,
    /// The messages that `receive` has yet to return.
    queue: VecDeque<Received>,
    /// The numbers of the unacknowledged messages that are not replies.
    unacknowledged: VecDeque<u64>,
}

impl Inbox {
    pub fn new(consumed_count: u64) -> Self {
        Self { consumed_count, last_number: consumed_count, ..Self::default() }
    }

    /// Discards a reply to a request of format version 4, which had no reply mailbox.
    pub fn push(&mut self, IncomingMessage { number, sender, payload }: IncomingMessage) {
        self.last_number = number;
        if split_reply(&payload).is_none_or(|(request_id, _)| request_id.get_number().is_some()) {
            self.unacknowledged.push_back(number);
            self.queue.push_back(Received { number, sender, payload });
        }
    }

    /// Consumption is cumulative, so a reply stays stored while an earlier message does.
    pub fn get_consumable_count(&self) -> u64 {
        self.unacknowledged.front().map_or(self.last_number, |number| number - 1)
    }

    /// Whether every acknowledgement has committed.
    pub fn is_settled(&self) -> bool {
        self.consumed_count >= self.get_consumable_count()
    }

    fn acknowledge(&mut self, number: u64) -> Result<(), ClientError> {
        if number > self.queue.front().map_or(self.last_number, |message| message.number - 1) {
            return Err(ClientError::NotReceived { number });
        }
        let count = self.unacknowledged.partition_point(|other| *other <= number);
        self.unacknowledged.drain(..count);
        Ok(())
    }
}
