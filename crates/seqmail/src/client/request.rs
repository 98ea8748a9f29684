//! Requests: sends that carry a [`ReplyTo`].

use std::borrow::Borrow;
use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use seqmail_core::client::IncomingMessage;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::driver::Shared;
use super::{Client, ClientError, PendingSend, Received, RequestError, SendMode};
use crate::reply::{RequestId, split_reply};
use crate::{Actor, ActorId, Address, Payload, ReplyTo};

/// A request that has been started. Dropping it discards the reply, and does not cancel the send.
#[must_use = "the reply and a refusal are reported only by `wait`"]
pub struct PendingRequest<R: ?Sized> {
    shared: Arc<Shared>,
    recipient: ActorId,
    request_id: RequestId,
    send: PendingSend,
    reply_type: PhantomData<fn(&R)>,
}

impl Client {
    /// Sends the message that `build_message` makes from a reply handle, and returns what an actor
    /// passes to `Context::reply` with that handle. After a timeout the reply is discarded, and the
    /// request may still be handled: use [`Client::start_request`] to be able to wait again.
    ///
    /// An enum variant that holds only the handle serves as `build_message`.
    ///
    /// # Panics
    ///
    /// If the message cannot be encoded.
    pub fn request<A: Actor, R: Serialize + DeserializeOwned, M: Borrow<A::Message>>(
        &self,
        recipient: Address<A>,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
    ) -> Result<R, RequestError> {
        let (recipient, mode) = (recipient.into(), SendMode::Blocking);
        self.start_request_with_mode::<A::Message, R, M>(recipient, build_message, mode).wait()
    }

    /// Like [`Client::request`], without waiting. The send behaves as in [`Client::start_send`].
    pub fn start_request<A: Actor, R: ?Sized, M: Borrow<A::Message>>(
        &self,
        recipient: Address<A>,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
    ) -> PendingRequest<R> {
        self.start_request_to::<A::Message, R, M>(recipient.into(), build_message)
    }

    /// Like [`Client::start_request`], for any actor. The message type `P` is not checked.
    pub fn start_request_to<P: Payload + ?Sized, R: ?Sized, M: Borrow<P>>(
        &self,
        recipient: ActorId,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
    ) -> PendingRequest<R> {
        self.start_request_with_mode::<P, R, M>(recipient, build_message, SendMode::Pipelined)
    }

    /// Like [`Client::start_request_to`], for a language binding that builds its own blocking call.
    pub fn start_request_with_mode<P: Payload + ?Sized, R: ?Sized, M: Borrow<P>>(
        &self,
        recipient: ActorId,
        build_message: impl FnOnce(ReplyTo<R>) -> M,
        mode: SendMode,
    ) -> PendingRequest<R> {
        let request_id = self.shared.lock().replies.register_request();
        // An anonymous client has no address, and `start_send` reports that.
        let message = build_message(ReplyTo::new(self.get_id().unwrap_or_default(), request_id));
        let send = match self.guard.as_ref().map_or(Ok(()), |guard| guard.check_request()) {
            Ok(()) => self.run_guarded(|| self.queue_message(recipient, message.borrow(), mode)),
            Err(error) => PendingSend::fail(error),
        };
        PendingRequest {
            shared: self.shared.clone(),
            recipient,
            request_id,
            send,
            reply_type: PhantomData,
        }
    }
}

impl<R: Serialize + DeserializeOwned> PendingRequest<R> {
    /// Waits up to the client's timeout for the reply. It can be called again.
    pub fn wait(&self) -> Result<R, RequestError> {
        let reply = self.wait_for_message()?;
        let decode_error = |error| ClientError::Decode { actor: reply.sender, error };
        reply.decode::<R>().map_err(|error| RequestError::Reply(decode_error(error)))
    }
}

impl<R: ?Sized> PendingRequest<R> {
    /// Like [`PendingRequest::wait`], but returns the encoded reply with its sender, and its
    /// number among the replies to the name.
    pub fn wait_for_message(&self) -> Result<Received, RequestError> {
        self.peek_reply().inspect_err(|error| {
            if let RequestError::Send(failure) = error {
                self.send.acknowledge_failure(failure);
            }
        })
    }

    /// Returns the send that carries the request.
    pub fn get_send(&self) -> &PendingSend {
        &self.send
    }

    /// Like [`PendingRequest::wait_for_message`], and leaves a refusal unseen as
    /// [`PendingSend::peek_outcome`] does.
    pub fn peek_reply(&self) -> Result<Received, RequestError> {
        let Self { ref shared, recipient, request_id, .. } = *self;
        let deadline = shared.start_deadline("request");
        self.send.peek_outcome_until(deadline)?;
        (shared.wait_on_session(deadline, |state| state.replies.get_reply(request_id)))
            .map_err(|error| RequestError::Reply(shared.explain_missing_message(error, recipient)))
    }
}

impl<R: ?Sized> Drop for PendingRequest<R> {
    fn drop(&mut self) {
        self.shared.lock().replies.awaited.remove(&self.request_id);
    }
}

impl<R: ?Sized> fmt::Debug for PendingRequest<R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("PendingRequest").field(&self.send).finish()
    }
}

/// The replies of the requests that a caller still holds.
pub(super) struct Replies {
    pub mailbox: ActorId,
    last_number: u64,
    /// An estimate, since an actor can reply twice or never.
    pub unanswered_count: u64,
    awaited: FxHashMap<RequestId, Option<Received>>,
}

impl Replies {
    pub fn new(last_number: u64) -> Self {
        let (mailbox, awaited) = Default::default();
        Self { mailbox, last_number, unanswered_count: 0, awaited }
    }

    /// Keeps the first reply to an awaited request, and discards any other.
    pub fn handle_reply(&mut self, IncomingMessage { number, sender, payload }: IncomingMessage) {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
        if let Some((request_id, body)) = split_reply(&payload)
            && let Some(slot) = self.awaited.get_mut(&request_id)
        {
            slot.get_or_insert(Received { number, sender, payload: payload.slice_ref(body) });
        }
    }

    fn register_request(&mut self) -> RequestId {
        self.last_number = self.last_number.wrapping_add(1);
        self.unanswered_count += 1;
        let request_id = RequestId::new(self.mailbox, self.last_number);
        self.awaited.insert(request_id, None);
        request_id
    }

    fn get_reply(&self, request_id: RequestId) -> Option<Received> {
        self.awaited.get(&request_id)?.clone()
    }
}
