//! What a client reports to its driver.

use bytes::Bytes;

use super::{OperationError, SessionError};
use crate::id::ActorId;
use crate::io::NetworkCommand;
use crate::status::NodeStatus;
use crate::turn::SendError;

/// Identifies a send of one `ClientCore`. Counts up from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SendId(pub u64);

/// Identifies any other operation of one `ClientCore`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperationId(pub u64);

#[derive(Debug)]
pub enum Output {
    Network(NetworkCommand),
    Event(Event),
}

#[derive(Debug)]
pub enum Event {
    /// Reported once for each send. One recipient's acceptances come in send order.
    SendResolved { send_id: SendId, recipient: ActorId, outcome: SendOutcome },
    /// Reported once for each operation that is not cancelled.
    Completed { operation_id: OperationId, result: Result<Reply, OperationError> },
    /// The next incoming message: numbers are consecutive, also across reconnects.
    Message(IncomingMessage),
    /// Incoming messages up to number `count` will never be delivered again.
    Consumed { count: u64 },
    /// A message of the name's reply mailbox. The client consumes it, and a reconnect may repeat it.
    Reply(IncomingMessage),
    /// `has_unconsumed_replies` may have changed.
    RepliesConsumed,
    /// The name is bound to this client, and no send of an earlier client of that name can be
    /// accepted any more. Reported once. Incoming messages start at `consumed_count + 1`.
    SessionOpened { accepted_count: u64, consumed_count: u64 },
    /// The client can no longer send or receive.
    SessionFailed(SessionError),
    /// `get_table` returns a newer table.
    TableChanged,
    /// `poll_snapshot` has a step.
    SnapshotAdvanced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendOutcome {
    Accepted,
    /// Later sends to the recipient get the same error until `ClientCore::acknowledge_refusal`.
    Refused(SendError),
    /// The session failed first. The name's next client can read whether it was accepted.
    Unknown,
}

#[derive(Debug)]
pub enum Reply {
    Done,
    /// In the order of the requested actors. `None` is an actor that has committed nothing.
    Values(Vec<Option<Bytes>>),
    Status(Box<NodeStatus>),
    Query(Bytes),
    /// A primary cannot read an extent. Cancel every import, and repeat the restore with the records.
    Unreadable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IncomingMessage {
    /// Durable: a message has the same number when it is delivered again after a client restart.
    pub number: u64,
    pub sender: ActorId,
    pub payload: Bytes,
}
