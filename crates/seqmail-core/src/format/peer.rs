//! The protocol between nodes.
//!
//! After the handshake a frame is a [`FrameHeader`], a length-prefixed list of commit positions
//! (`floors`), then any number of [`PeerMessage`]s, each followed by a length-prefixed body that is
//! often empty.

use serde::{Deserialize, Serialize};

use super::client::Administration;
use super::codec::{Reader, Writer};
use super::crash::CrashMessage;
use super::handshake::NodeHello;
use super::speed::SpeedMessage;
use super::{DecodeError, append_value};
use crate::frame::{Frame, FrameBytes, FrameWriter, Placeholder};
use crate::id::{ActorId, Epoch, Incarnation, Lsn, NodeId, Position, ShardId};
use crate::placement::{LostRecords, Table, TableDelta};
use crate::time::WallTime;

/// Names one opening of a lane. Unique within the sender's process.
pub(crate) type LaneId = u64;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FrameHeader {
    pub table_version: u64,
    /// The table version that admitted the sender. Zero while it is not admitted.
    pub join_version: u64,
    /// The number of graph maps in the sender's table.
    pub graph_count: u16,
    /// The length of the frames that the sender has received on this connection.
    pub received_bytes: u64,
    /// Counts those frames, and the reads of parts of them. It advances only while both directions work.
    pub echo: u64,
    pub is_echo_requested: bool,
    pub is_disk_stalled: bool,
    /// The share of recent time in which the sender had no turn to run. Zero if it is unknown.
    pub idle_percent: u8,
    /// The factor of the sender's failure timeout. Heartbeats for it may be that much rarer.
    pub load_factor: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Lane(LaneMessage),
    Replication {
        shard: ShardId,
        epoch: Epoch,
        message: ReplicationMessage,
    },
    Table(TableMessage),
    /// The body is a Raft message. Ignored unless the recipient's table is of `generation`, because
    /// the logs of two generations may conflict.
    Consensus {
        generation: u64,
    },
    /// `recipients` got the report over links that work. It is forwarded to any other leader.
    Report {
        report: Box<ControlReport>,
        recipients: Vec<NodeId>,
    },
    Administer(Administration),
    Evidence(EvidenceMessage),
    Clock(ClockMessage),
    Crashes(CrashMessage),
    Speed(SpeedMessage),
}

/// Measures a peer's wall clock. `sent_at` is the requester's monotonic time, in microseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClockMessage {
    Request {
        sent_at: u64,
    },
    Reply {
        sent_at: u64,
        wall_time: WallTime,
        /// For each shard that the sender did not run when its clock jumped: the offset that the
        /// shard had recorded for the sender, and the true one.
        outdated_offsets: Vec<(ShardId, (i64, i64))>,
    },
    /// The sender's wall clock has jumped, so its earlier replies are void.
    Stepped,
}

impl PeerMessage {
    /// Whether the message is for the controller or about its table, and so may overtake others.
    pub(crate) fn is_control(&self) -> bool {
        matches!(
            self,
            Self::Table(_)
                | Self::Consensus { .. }
                | Self::Report { .. }
                | Self::Administer(_)
                | Self::Speed(SpeedMessage::Report(_) | SpeedMessage::PartnerReport { .. })
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EvidenceMessage {
    /// Asks a witness of each shard to sync a position that both replicas have synced.
    StoreFloors(Vec<(ShardId, Position)>),
    /// One for each request, in order.
    FloorsStored(Vec<(ShardId, Position)>),
    /// The sender's disk has reached this mark.
    Synced(DiskMark),
    /// The last mark that an earlier run of the recipient announced to the sender.
    Observed(DiskMark),
}

/// How far a disk is durable. The table version comes first: a run that is admitted on an old disk
/// reuses entry numbers, but under a newer table than any earlier run had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskMark {
    pub table_version: u64,
    pub durable_end: Lsn,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LaneMessage {
    /// Replaces the sender's lane to `shard`. Ignored unless that primary is running here.
    Open {
        shard: ShardId,
        primary_epoch: Epoch,
        lane_id: LaneId,
    },
    /// The body is in the format of `data`. The sender ran each source shard as of `table_version`.
    Data {
        table_version: u64,
    },
    /// At most one for each shard.
    Ack(Vec<LaneAck>),
    /// The receiver has closed the lane, so the sender opens it again. It keeps back the deliveries
    /// that `holds` name, and refuses new ones, until a `Release` or a link reset.
    Rewind {
        shard: ShardId,
        lane_id: LaneId,
        holds: Vec<Hold>,
        /// The lane stays closed until the sender has this table.
        min_table_version: u64,
    },
    Release {
        shard: ShardId,
        hold: Hold,
    },
    /// While a pair is paused its new sends are refused. A link reset ends all pauses.
    Pause {
        shard: ShardId,
        primary_epoch: Epoch,
        sender: ActorId,
        recipient: ActorId,
        is_paused: bool,
    },
    /// The sender has no room until the lane's sections so far are acknowledged. It asks again after an
    /// `Extend`, so a request with another `extension_bytes` than the lane's is ignored.
    AckRequest {
        shard: ShardId,
        lane_id: LaneId,
        extension_bytes: u64,
    },
    Wait(Box<super::waits::WaitMessage>),
    /// The lane may exceed its window, and the sender's `Limits::lane_queue_bytes`, by `extension_bytes`.
    Extend {
        shard: ShardId,
        lane_id: LaneId,
        extension_bytes: u64,
    },
}

/// The lane's sections up to the data message with `message_number` are committed. Their costs add up to
/// `byte_count`, and the sender may run `window_bytes` ahead of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LaneAck {
    pub shard: ShardId,
    pub lane_id: LaneId,
    pub message_number: u64,
    pub byte_count: u64,
    pub window_bytes: u64,
}

/// Deliveries that wait in their senders' outboxes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hold {
    pub recipient: ActorId,
    /// `None` for every sender. Step actors, and actors with a raised allowance, hold single pairs.
    pub sender: Option<ActorId>,
}

/// Ignored unless its epoch is the shard's current one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicationMessage {
    /// Answered once the replica has persisted the epoch, which seals all earlier ones.
    Probe {
        nonce: u64,
    },
    ProbeReply {
        nonce: u64,
        applied: Position,
        durable: Position,
        /// Set if the replica holds the start of an update.
        next_fragment: Option<FragmentId>,
        /// The replica has run without a restart since it was recorded as complete.
        has_every_commit: bool,
    },
    /// A primary that is taking over asks for what the replica has beyond `base`.
    Fetch {
        base: Position,
        next_fragment: Option<FragmentId>,
    },
    /// The body is a fragment of an update.
    Update(FragmentHeader, FragmentId),
    Durable {
        position: Position,
    },
    /// An update did not follow the replica's position. The primary probes again.
    Mismatch,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FragmentHeader {
    /// `None` for a full copy.
    pub base: Option<Position>,
    pub end: Position,
    pub is_first: bool,
    pub is_last: bool,
}

/// Unique within the sender's process, apart from the default, which a whole update has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FragmentId {
    pub transfer: u64,
    pub index: u64,
}

impl FragmentId {
    pub(crate) fn get_next(self) -> Self {
        Self { index: self.index.wrapping_add(1), ..self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TableMessage {
    Request {
        known_version: u64,
    },
    Delta(Box<TableDelta>),
    Full(Box<Table>),
    /// The sender has met a table of `version` that lacks commits of its own history.
    Rejected {
        version: u64,
    },
}

/// Everything that a node currently needs from the controller. It replaces the node's previous
/// report and is repeated until the table makes it empty, so losing one is harmless.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ControlReport {
    pub node_id: NodeId,
    pub incarnation: Incarnation,
    pub join: Option<JoinRequest>,
    /// Unresponsive members, each with the `join_version` that the report is about.
    pub suspects: Vec<(NodeId, u64)>,
    /// Like `suspects`, but void while either machine is congested.
    pub stalled_peers: Vec<(NodeId, u64)>,
    pub shards: Vec<(ShardId, Epoch, ShardReport)>,
    pub floors: Option<FloorReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinRequest {
    pub hello: NodeHello,
    /// That of the table against which the node has looked for `lost_records`.
    pub fork_version: u64,
    pub lost_records: Vec<LostRecords>,
    /// The `join_version` of the node's id in its own table, or 0. The request is void after a later
    /// admission, so a dead process's delayed request cannot supersede its successor.
    pub expected_join_version: u64,
}

/// A node's answer while the table has unconfirmed replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FloorReport {
    pub query_version: u64,
    /// The commits that the node knows of beyond those replicas.
    pub higher_floors: Vec<(ShardId, Position)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardReport {
    /// The primary and the backup both hold `position` durably.
    Complete {
        position: Position,
    },
    StandbyReady {
        standby: NodeId,
    },
    /// Every reachable complete replica is behind `floor`.
    Stale {
        floor: Position,
    },
    /// The primary is overloaded, and `target` has time for this shard. Void in any other table
    /// version, in which either node may already have given or taken a shard.
    Overloaded {
        target: NodeId,
        table_version: u64,
    },
    /// The primary has restarted with a copy that ends at `position`, and its peer is down.
    Unconfirmed {
        position: Position,
    },
    /// Each commit beyond `floor` has a witness that is current in table `change_version`, or later.
    WitnessReleased {
        change_version: u64,
        floor: Position,
    },
    /// Precedes `Complete` in a report, while a state may have events that a backup does not reproduce.
    Pinned,
    /// No committed state has such events any longer.
    Unpinned,
    /// A turn has been running since the primary's first seconds, and a move would discard it again.
    LongTurn,
    /// Whether the shard qualifies for `Mobility::Portable`, if the table says otherwise.
    Portable(bool),
}

impl ControlReport {
    pub(crate) fn is_empty(&self) -> bool {
        self.join.is_none()
            && self.suspects.is_empty()
            && self.stalled_peers.is_empty()
            && self.shards.is_empty()
            && self.floors.is_none()
    }
}

/// Collects everything pending for one peer.
pub(crate) struct FrameBuilder {
    writer: FrameWriter,
    header: Placeholder,
    pub ack_bytes: usize,
}

impl Default for FrameBuilder {
    fn default() -> Self {
        Self::new(FrameWriter::default())
    }
}

impl FrameBuilder {
    /// `writer` must be empty.
    pub fn new(mut writer: FrameWriter) -> Self {
        Self { header: writer.add_placeholder(), writer, ack_bytes: 0 }
    }

    pub fn get_length(&self) -> usize {
        self.writer.get_length()
    }

    pub fn push(&mut self, message: &PeerMessage) {
        let start = self.get_length();
        self.writer.write_encoded(|bytes| {
            append_value(bytes, message);
            bytes.write_length(0);
        });
        if let PeerMessage::Lane(LaneMessage::Ack(_))
        | PeerMessage::Replication { message: ReplicationMessage::Durable { .. }, .. } = message
        {
            self.ack_bytes += self.get_length() - start;
        }
    }

    pub fn push_with_body(
        &mut self,
        message: &PeerMessage,
        write_body: impl FnOnce(&mut FrameWriter),
    ) {
        self.writer.write_encoded(|bytes| append_value(bytes, message));
        let (placeholder, start) = (self.writer.add_placeholder(), self.get_length());
        write_body(&mut self.writer);
        let length = self.get_length() - start;
        self.writer.fill_placeholder(placeholder, |bytes| bytes.write_length(length));
    }

    pub fn finish(mut self, header: &FrameHeader, floors: &[u8]) -> Frame {
        self.writer.fill_placeholder(self.header, |bytes| {
            append_value(bytes, header);
            bytes.write_bytes(floors);
        });
        self.writer.finish()
    }
}

/// Splits a frame into its header, its floors and its messages, and stops after the first error. Messages are
/// decoded one at a time, because a list of the shortest ones would take 48 times the frame's size.
pub fn decode_frame(
    frame: FrameBytes<'_>,
) -> Result<(FrameHeader, &[u8], impl Iterator<Item = DecodedMessage<'_>>), DecodeError> {
    let mut reader = Reader::new(frame.as_slice());
    let (header, floors) = (reader.read_value()?, reader.read_bytes()?);
    let mut remaining = Some(reader);
    let messages = std::iter::from_fn(move || {
        let mut reader = remaining.take().filter(|reader| !reader.is_empty())?;
        let mut read_message = || Ok((reader.read_value()?, frame.slice_ref(reader.read_bytes()?)));
        let result = read_message();
        remaining = result.is_ok().then_some(reader);
        Some(result)
    });
    Ok((header, floors, messages))
}

/// The body refers into its frame.
pub type DecodedMessage<'a> = Result<(PeerMessage, FrameBytes<'a>), DecodeError>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_decoded_one_at_a_time_up_to_the_first_error() {
        let mut builder = FrameBuilder::default();
        builder.push(&PeerMessage::Consensus { generation: 0 });
        let valid = builder.finish(&FrameHeader::default(), &[]).into_bytes();
        let frame = [&valid[..], &[0xff; 100]].concat();
        let (.., messages) = decode_frame(frame[..].into()).unwrap();
        assert_eq!(messages.map(|result| result.is_ok()).collect::<Vec<_>>(), [true, false]);
    }
}
