//! The client protocol. After the handshake, each frame is one `postcard` value.
//!
//! A client gets the table from any node and then talks to primaries directly. Every response that
//! depends on a shard is sent only after a commit that covers it.

use std::time::Duration;

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::id::{ActorId, GroupId, Incarnation, NodeId, Position, ShardId};
pub use crate::placement::ConflictReport;
use crate::placement::{GraphMap, RunPhase, RunState, Table, TableDelta, VersionedRunLimits};
use crate::status::NodeStatus;
use crate::types::{SendError, TypeFormats, VoterGroups};

/// Chosen by the client, and echoed in the response.
pub type RequestId = u64;

/// The longest that a shard withholds its output for one snapshot.
pub(crate) const HOLD_TIMEOUT: Duration = Duration::from_secs(5);
/// How often each end sends `Receiving`. It is well below a client's silence timeout.
pub(crate) const RECEIVING_REPORT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `Response::TableDeltas`, or by `Response::Table` if the node no longer has them.
    /// With `u64::MAX`, it asks only for the node's version.
    GetTable {
        known_version: u64,
    },
    /// Creates the cluster. A node that has a table ignores it. Answered by the node's version.
    Create(Box<Table>),
    /// Asks the controller for a change. There is no response: repeat it until the table shows it.
    Administer(Administration),
    GetStatus {
        request_id: RequestId,
    },
    /// Passed to the node's driver, and answered by `Response::Query`.
    Query {
        request_id: RequestId,
        body: Bytes,
    },
    /// Reads committed data of actors that all belong to `shard`.
    Read {
        request_id: RequestId,
        shard: ShardId,
        actors: Vec<ActorId>,
        kind: ReadKind,
        /// The client's. The answer is `NotPrimary` if the node's table has a later fork.
        table_version: u64,
    },
    /// Lets a suspended actor run again. Answered by an empty `Response::Read`.
    Resume {
        request_id: RequestId,
        actor: ActorId,
    },
    /// Binds this connection to the client `name` and fences every earlier connection of that name.
    /// Sent to the primary of `ActorId::for_client(name)`; answered by `SessionOpened`,
    /// `SessionMoved`, `SessionHeld` or `SessionFenced`. Send nothing for the session until then.
    OpenSession {
        name: String,
        /// Random for each client object.
        instance: u64,
        /// Increases with each `OpenSession` of the instance, so that a delayed one is ignored.
        attempt: u64,
        /// True once this instance has seen `SessionOpened`: it then never takes the name back.
        is_reconnect: bool,
        /// From the last `SessionHeld`. The name is taken from another instance only if this is
        /// still its session, so the delayed request of a crashed client cannot fence a later one.
        predecessor: Option<SessionId>,
        /// The client's. The answer is `SessionMoved` if the node's table has a later fork.
        table_version: u64,
    },
    /// `messages` are concatenated `Message`s, addressed by recipient. A name's accepted sends are
    /// numbered 1, 2, 3... and a batch is ignored unless `first_number` is the next number, so a
    /// refusal also discards every later pipelined batch.
    Send {
        first_number: u64,
        messages: Bytes,
    },
    /// Durably removes the name's incoming messages up to number `count`.
    /// Answered by `Response::Consumed`.
    Consume {
        count: u64,
    },
    /// One shard's part in a consistent cut. Answered by `Response::Snapshot`.
    Snapshot {
        snapshot_id: RequestId,
        shard: ShardId,
        request: SnapshotRequest,
    },
    /// Ends this connection's part in a cut, as closing it does. There is no response.
    DiscardSnapshot {
        snapshot_id: RequestId,
    },
    /// Answered by `Response::Imported` once the batch has committed, by `NotPrimary`,
    /// or by `Unreadable`.
    Import {
        request_id: RequestId,
        batch: ImportBatch,
    },
    /// The client is reading a long frame, and still needs its snapshots. There is no response.
    Receiving,
    /// Like `Consume`, for the name's reply mailbox. With `u64::MAX`, later replies are discarded
    /// too, until the next `OpenSession`. Answered by `Response::RepliesConsumed`.
    ConsumeReplies {
        count: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotRequest {
    /// Copies the shard, and withholds all of its later output.
    Take { content: SnapshotContent, min_table_version: u64 },
    /// Releases the output. Send it only after every shard has answered `Taken`.
    Confirm,
    /// Removes the next part of the copy.
    Read,
    /// Like `Read`, but a large part stays on the node until `Write`. Answered by `Part`,
    /// `Prepared` or `Unwritable`.
    Prepare(SharedFile),
    /// Writes the prepared part durably. Answered by `Written` or `Unwritable`.
    Write(Extent),
}

/// A checkpoint file that nodes may see too. A node uses it only if its manifest has this id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedFile {
    /// Absolute.
    pub path: Bytes,
    pub checkpoint_id: u64,
}

/// A range of a checkpoint file that one node has written, and that can be read by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    /// With its checksums and padding.
    pub length: u32,
    pub size: ExtentSize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentSize {
    /// Without the large states.
    pub record_bytes: u32,
    pub state_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotContent {
    Everything,
    /// Leaves out states, and each payload after the length of a vote's header.
    Counters,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotReply {
    /// Only shard 0 has the `description`.
    Taken {
        table_version: u64,
        description: Option<Box<RunDescription>>,
        voter_groups: VoterGroups,
    },
    /// The copy is committed, and no primary released later output before the `Confirm`.
    Confirmed,
    /// Whole `Record`s.
    Part {
        records: Bytes,
        is_last: bool,
    },
    /// The whole cut must be taken again.
    Failed,
    Prepared(ExtentSize),
    /// `checksum` is the extent's last field.
    Written {
        checksum: u64,
        is_last: bool,
    },
    /// The node cannot write the file. After `Prepare`, `Read` still returns that part.
    Unwritable,
}

/// The application and the settings of the node that had shard 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunDescription {
    pub application_name: String,
    pub application_version: String,
    /// A JSON object.
    pub configuration: String,
    /// Of every type that any node knew. Empty in format versions 1 to 3.
    pub voter_groups: VoterGroups,
    /// Of every type that the node knew. Empty before format version 5.
    pub formats: TypeFormats,
}

/// Consecutive records of one shard.
///
/// A shard's items are numbered in the checkpoint's order, and its primary skips those that it has.
/// A batch can therefore be repeated, and so can the whole restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportBatch {
    pub checkpoint_id: u64,
    pub shard: ShardId,
    /// The number of the shard's items before this batch.
    pub previous_item_count: u64,
    pub content: ImportContent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ImportContent {
    /// Whole `Record`s.
    Records(Bytes),
    /// The primary reads it, and takes its shard's items.
    Extent(SharedFile, Extent),
}

/// Identifies the `OpenSession` that opened a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionId {
    pub instance: u64,
    pub attempt: u64,
}

/// The state of a client actor.
#[derive(Serialize, Deserialize)]
pub(crate) struct NameOwner<'a> {
    pub name: &'a str,
    pub instance: u64,
    pub attempt: u64,
}

/// The fields of a `Request::OpenSession`, and the name's reply mailbox.
pub(crate) struct SessionRequest<'a> {
    pub name: &'a str,
    pub id: SessionId,
    pub is_reconnect: bool,
    pub predecessor: Option<SessionId>,
    pub reply_mailbox: ActorId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Administration {
    /// Sets a graph-placed group's map, indexed by key. Ignored if the group has one.
    PlaceGraph { group: GroupId, shards: GraphMap },
    /// Moves every replica and the controller role off the node, or lets it take them again.
    /// It is refused unless `min_machine_count` machines have another eligible node. It is ignored
    /// unless `sequence` is above the member's `drain_sequence`, so a late copy undoes nothing.
    SetDraining { node_id: NodeId, is_draining: bool, min_machine_count: usize, sequence: u64 },
    /// A compare-and-swap: ignored unless the table has `expected`.
    SetRunPhase { expected: RunState, phase: RunPhase },
    /// Says that the node's disk is gone, so that nothing waits for it. Ignored while it is up.
    /// An election relies on it only after a survey of `seed_addresses`, the sender's cluster file.
    DeclareLost { node_id: NodeId, seed_addresses: Vec<String> },
    /// Says that no intact disk is at these of `NodeStatus::awaited_addresses`, and withdraws that for
    /// all others. No table records it, so it is repeated until it is cancelled.
    DeclareAddressesLost { addresses: BTreeSet<String> },
    /// Ignored in a generation that it does not name.
    RecordConflict(ConflictReport),
    /// A compare-and-swap: ignored unless the table's limits have the same `version`, which it raises.
    SetRunLimits(VersionedRunLimits),
    /// Gives up the commits that only `generation` has. Ignored in a generation that does not conflict with it.
    /// It is answered by `Response::Clock` and never forwarded, and expires a fixed time after `clock`.
    DiscardGeneration { generation: u64, clock: Option<NodeClock> },
    /// From a node. Adds the types that the table lacks, and changes no other.
    RecordVoterGroups(VoterGroups),
}

/// A reading of one process's monotonic clock. A request that repeats it was sent after that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeClock {
    pub incarnation: Incarnation,
    pub microseconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadKind {
    /// The actor's saved state.
    State,
    /// The actor's `PairCounts`, as `postcard`.
    PairCounts,
    /// The actor's `ActorInspection`, as `postcard`.
    Inspection,
    /// Like `PairCounts`, with only the totals and the count accepted for `recipient`.
    Totals { recipient: Option<ActorId> },
}

/// How many messages an actor has had accepted, and has handled.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairCounts {
    /// By peer, for the pairs with a client at either end. Other pairs are forgotten when idle.
    pub accepted: Vec<(ActorId, u64)>,
    pub handled: Vec<(ActorId, u64)>,
    /// Over all pairs, forgotten ones included.
    pub accepted_total: u64,
    pub handled_total: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Table(Box<Table>),
    /// The node's version, 0 without a table, and the deltas after the requested one.
    TableDeltas {
        version: u64,
        deltas: Vec<TableDelta>,
    },
    Status {
        request_id: RequestId,
        status: Box<NodeStatus>,
    },
    Query {
        request_id: RequestId,
        body: Bytes,
    },
    /// Values for a prefix of the requested actors, at least one, cut to bound the frame. `None`
    /// is an actor that has committed nothing.
    Read {
        request_id: RequestId,
        values: Vec<Option<Bytes>>,
        /// A committed position of the shard that covers the values.
        position: Position,
    },
    /// The node is not, or no longer, that shard's primary. Refresh the table and ask again.
    NotPrimary {
        request_id: RequestId,
    },
    /// Sends `1..=accepted_count` are accepted, and no other send from an earlier connection ever
    /// will be. `Messages` follow from number `consumed_count + 1`.
    SessionOpened {
        attempt: u64,
        accepted_count: u64,
        consumed_count: u64,
    },
    /// The node is not, or no longer, the name's primary. Refresh the table and open again.
    SessionMoved {
        attempt: u64,
    },
    /// Another client object, or another name with the same hash, owns the address.
    SessionFenced {
        attempt: u64,
    },
    /// Sends `1..=count` are accepted.
    Accepted {
        count: u64,
    },
    /// Sends before `number` are accepted. This one is refused and consumed no number.
    Refused {
        number: u64,
        error: SendError,
    },
    /// Concatenated `Message`s to this name. Their numbering is durable. The node stops once
    /// several MiB are unconsumed.
    Messages {
        first_number: u64,
        messages: Bytes,
        /// A committed position of the shard that covers the messages.
        position: Position,
    },
    Consumed {
        count: u64,
    },
    /// Another client object has the name. Open again with `holder` as `predecessor` to take it.
    SessionHeld {
        attempt: u64,
        holder: SessionId,
    },
    Snapshot {
        snapshot_id: RequestId,
        shard: ShardId,
        reply: SnapshotReply,
    },
    Imported {
        request_id: RequestId,
    },
    /// Parts of a long frame are arriving. It answers no request.
    Receiving,
    Clock(NodeClock),
    /// Like `Messages`, from the name's reply mailbox.
    Replies {
        first_number: u64,
        messages: Bytes,
        position: Position,
    },
    /// The node cannot read the extent of an `Import`.
    Unreadable {
        request_id: RequestId,
    },
    RepliesConsumed {
        count: u64,
    },
}
