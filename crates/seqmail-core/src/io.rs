//! What the state machines ask of the network, and what the network reports back.

use bytes::Bytes;

pub use crate::frame::{Frame, FrameBytes};
use crate::id::ConnectionId;

/// The largest frame that a transport accepts. It holds the largest record: one turn's state and
/// sends, each at its limit.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

/// A request to the transport. A connection delivers a prefix of its frames, intact and in order.
#[derive(Debug)]
pub enum NetworkCommand {
    /// Dial `address` (`host:port`). Frames may be sent at once; the transport queues them.
    Connect { connection: ConnectionId, address: String },
    /// Queue a frame. Ignored if the connection is closed.
    Send { connection: ConnectionId, frame: Frame },
    /// Says whether the connection's input may wait for [`Node::get_deferral_time`](crate::node::Node::get_deferral_time).
    /// That of a new connection may not.
    SetDeferrable { connection: ConnectionId, is_deferrable: bool },
    /// Write what the socket takes without blocking, then close. No event follows.
    Close { connection: ConnectionId },
}

/// A report from the transport.
#[derive(Debug)]
pub enum NetworkEvent {
    /// The host has accepted a dial, which shows that the path works. Its process may answer much later.
    Connected {
        connection: ConnectionId,
    },
    Received {
        connection: ConnectionId,
        frame: Bytes,
    },
    /// Bytes have arrived that do not complete a frame.
    Receiving {
        connection: ConnectionId,
    },
    /// `byte_count` more bytes of queued frames, by `Frame::get_length`, have left the queue.
    Drained {
        connection: ConnectionId,
        byte_count: usize,
    },
    Closed {
        connection: ConnectionId,
        reason: CloseReason,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The host answered that nothing listens on the port, so the process is not running.
    Refused,
    /// The peer does not hold the cluster key. Retrying does not help.
    Unauthenticated(String),
    Failed(String),
}
