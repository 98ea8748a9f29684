//! The errors of client calls.

use std::time::Duration;

use seqmail_core::client::{
    CreationConflict, CreationError, NodeFailure, OperationError, SessionError,
};

use super::{GraphError, PendingSend};
use crate::{ActorId, CodecError, NodeId, OtherCreation, SendError};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ClientError {
    /// `cause` names the shards or nodes that the call was waiting for. The call can be repeated,
    /// unless this is inside a [`SendFailure`] or a [`RequestError`].
    #[error("{operation} timed out after {timeout:?}: {cause}")]
    Timeout { operation: &'static str, timeout: Duration, cause: String },
    /// The node has another key, cluster id, format or application. Retrying does not help.
    #[error("node {address}: {failure}")]
    Node { address: String, failure: NodeFailure },
    /// This client can no longer send or receive. Reads still work, except after `HistoryDiverged`.
    #[error(transparent)]
    Session(#[from] SessionError),
    #[error(transparent)]
    Creation(#[from] CreationError),
    /// Every later call of this client fails too.
    #[error(transparent)]
    CreationConflict(#[from] CreationConflict),
    /// Another creation was recorded during a `create_cluster` or `restore_cluster`.
    #[error(transparent)]
    OtherCreation(#[from] OtherCreation),
    #[error(transparent)]
    Graph(#[from] GraphError),
    #[error("a client name must have 1 to {limit} bytes, not {length}")]
    NameLength { length: usize, limit: usize },
    #[error("an anonymous client cannot send or receive: connect with a name")]
    Anonymous,
    #[error("this client cannot send: {0}")]
    SendsDisabled(&'static str),
    /// See [`Client::set_process_fence`](crate::Client::set_process_fence).
    #[error("{0}")]
    Replaced(String),
    /// From a [`CallGuard`](crate::CallGuard).
    #[error("{0}")]
    Recording(String),
    /// A turn or a task of a [`MemoryCluster`](crate::testing::MemoryCluster) has failed.
    #[error("{0}")]
    SimulatedFailure(String),
    #[error("data of actor {actor}: {error}")]
    Decode { actor: ActorId, error: CodecError },
    #[error("cannot acknowledge message {number}: it has not been received")]
    NotReceived { number: u64 },
    #[error("node {0} is not a member of the cluster")]
    UnknownNode(NodeId),
    #[error("no node that answers has a conflict with generation {0}; see `status`")]
    NoConflict(u64),
    #[error(
        "nothing was discarded, because generation {generation} has no copy of {shard_count} shards \
         on its nodes that answer: start its other machines, discard it instead, or restore a checkpoint"
    )]
    IncompleteGeneration { generation: u64, shard_count: usize },
    #[error(
        "nothing was discarded, because a node at {} may still accept sends in generation \
         {generation}: list it in the cluster file and start it, so that it learns of the \
         conflict, or empty its disk and name it with `--lost`",
        Vec::from_iter(addresses.iter().cloned()).join(", ")
    )]
    UnstoppedGeneration { generation: u64, addresses: std::collections::BTreeSet<String> },
    #[error(
        "cannot drain node {node_id}: {remaining_count} machines would remain, and {purpose} \
         {required_count}; add a machine first"
    )]
    TooFewMachines {
        node_id: NodeId,
        remaining_count: usize,
        required_count: usize,
        purpose: &'static str,
    },
    #[error(
        "another command has started or cancelled the drain of node {0} meanwhile, or a new disk has replaced it"
    )]
    DrainConflict(NodeId),
    /// See [`run_interruptibly`](crate::run_interruptibly). It has the consequences of a timeout.
    #[error("the call was interrupted")]
    Interrupted,
    #[error("the client is closed")]
    Closed,
    #[error("the client's network thread failed: {0}")]
    Driver(String),
}

/// Why a send is not known to be accepted.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SendFailure {
    /// The message will never be delivered. Neither will the thread's later ones to that recipient that
    /// started before this was returned: they fail with the same error.
    #[error("send refused: {0}")]
    Refused(SendError),
    /// The message may have been accepted, or may still be. Do not send it again: after a timeout,
    /// wait again; after any other error, connect again and call `Client::get_accepted_count`.
    #[error("the outcome of the send is unknown: {1}")]
    Unknown(PendingSend, ClientError),
    /// The client is anonymous or was already fenced, so nothing was transmitted.
    #[error("not sent: {0}")]
    NotSent(ClientError),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum RequestError {
    #[error(transparent)]
    Send(#[from] SendFailure),
    /// The request is handled exactly once, so a new one would be handled too. After a timeout,
    /// [`PendingRequest::wait`](crate::PendingRequest::wait) can be called again.
    #[error("the request was accepted, so do not send it again, and has no usable reply: {0}")]
    Reply(ClientError),
}

impl From<OperationError> for ClientError {
    fn from(error: OperationError) -> Self {
        match error {
            OperationError::Node { address, failure } => Self::Node { address, failure },
            OperationError::Creation(error) => Self::Creation(error),
            OperationError::Session(error) => Self::Session(error),
        }
    }
}
