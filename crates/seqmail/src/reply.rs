//! Request and reply by correlation. The handle travels inside the request, and the reply starts
//! with a header that repeats the request's id.

use std::fmt;
use std::marker::PhantomData;

use seqmail_core::format::reply::{self, REPLY_MARKER, build_request_id, get_reply_recipient};
use seqmail_core::id::{ActorId, CLIENT_GROUP};
use serde::{Deserialize, Serialize};

use crate::context::expect_encoded;
use crate::{Context, Payload, SendError};

/// Where to send the reply of type `R` to one `Client::request`.
///
/// Put it in the message. The actor can answer at once, keep the handle in its state and answer in
/// a later turn, or pass it to another actor.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct ReplyTo<R: ?Sized> {
    client_key: u64,
    request_id: RequestId,
    #[serde(skip)]
    reply_type: PhantomData<fn(&R)>,
}

impl Context<'_> {
    /// Answers a request. The client takes the first reply, and discards it if nothing waits for it
    /// any more. Use [`Context::emit`] for an output that must outlive the client's process.
    pub fn reply<R: Payload + ?Sized>(
        &mut self,
        reply_to: ReplyTo<R>,
        reply: &R,
    ) -> Result<(), SendError> {
        crate::schema::check_unregistered_type::<R>();
        let id = reply_to.request_id.0;
        let payload = reply.encode_with(|body| [&REPLY_MARKER, &id, body].concat());
        self.send_to(get_reply_recipient(reply_to.get_client(), id), &*expect_encoded(payload))
    }
}

impl<R: ?Sized> ReplyTo<R> {
    /// Returns a handle that is the same in every process, to send inside an ordinary message. The
    /// named `client` gets the reply from `Client::receive`, and it is stored until acknowledged.
    pub fn with_number(client: ActorId, number: u64) -> Self {
        Self::new(client, RequestId(u128::from(number).to_le_bytes()))
    }

    /// Returns the address of the client that made the request.
    pub fn get_client(self) -> ActorId {
        ActorId { group: CLIENT_GROUP, key: self.client_key }
    }

    pub(crate) fn new(client: ActorId, request_id: RequestId) -> Self {
        Self { client_key: client.key, request_id, reply_type: PhantomData }
    }
}

/// The key of the reply mailbox, and a number that starts at random for each client object. Ids
/// below 2^64 are those of `ReplyTo::with_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RequestId([u8; 16]);

impl RequestId {
    pub fn new(mailbox: ActorId, number: u64) -> Self {
        Self(build_request_id(mailbox, number))
    }

    pub fn get_number(self) -> Option<u64> {
        u128::from_le_bytes(self.0).try_into().ok()
    }
}

/// Returns the request id and the body if `payload` is a reply.
pub(crate) fn split_reply(payload: &[u8]) -> Option<(RequestId, &[u8])> {
    reply::split_reply(payload).map(|(id, body)| (RequestId(id), body))
}

// Derived implementations would require the same traits of `R`.

impl<R: ?Sized> Clone for ReplyTo<R> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<R: ?Sized> Copy for ReplyTo<R> {}

impl<R: ?Sized> fmt::Debug for ReplyTo<R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let id = u128::from_le_bytes(self.request_id.0);
        write!(formatter, "ReplyTo({}, {id:032x})", self.get_client())
    }
}
