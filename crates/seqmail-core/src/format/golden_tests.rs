//! Compares one encoding of each wire message with `golden_bytes.txt`. A difference needs a new
//! `WIRE_VERSION`, and a new `FORMAT_VERSION` if the value is also stored. `UPDATE_GOLDEN_BYTES=1`
//! rewrites the file.

use std::any::type_name;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::{DeserializeOwned, value};

use super::client::*;
use super::code::{CodeVersion, NodeCode};
use super::crash::{Crash, CrashMessage};
use super::handshake::{Hello, NodeHello};
use super::message::Message;
use super::peer::*;
use super::speed::{SpeedMessage, SpeedReport};
use super::tag::{DeliveryKind, DeliveryTag};
use super::waits::{FullQueue, Probe, Wait, WaitMessage};
use super::{WIRE_VERSION, data, decode_value, encode_value};
use crate::checkpoint::{Extent, ExtentSize, ImportBatch, RunDescription, SharedFile};
use crate::consensus::format as raft;
use crate::consensus::membership::{Membership, MembershipChange};
use crate::format::client::ImportContent;
use crate::id::{
    ActorId, CreationId, Epoch, Incarnation, NodeId, Position, SequenceNumber, ShardId,
};
use crate::inspection::{Activity, ActorInspection, InboundPair, StepInspection};
use crate::journal::Lsn;
use crate::metrics::{
    Counters, Delay, DelayCause, MissingVote, NodeMetrics, NodeSpeed, Severity, SlowResource,
    SlowTurn, Slowness,
};
use crate::placement::*;
use crate::status::{ActorFault, LinkTraffic, NodeStatus, ShardStatus};
use crate::turn::{FormatKey, Pacing, Schema, SendError, Timer, TypeFormats, VoterGroups};

const ACTOR: ActorId = ActorId { group: 3, key: 300 };
const PEER: ActorId = ActorId { group: 4, key: 5 };
const NODE: NodeId = NodeId(0x11);
const OTHER_NODE: NodeId = NodeId(0x12);
const INCARNATION: Incarnation = Incarnation(0x13);
const SHARD: ShardId = ShardId(0x14);
const EPOCH: Epoch = Epoch(0x15);
const BASE: Position = Position { epoch: Epoch(0x16), index: 0x17 };
const FRAGMENT_ID: FragmentId = FragmentId { transfer: 8, index: 9 };
const END: Position = Position { epoch: Epoch(0x18), index: 0x19 };
const LOST_RECORDS: LostRecords = LostRecords { shard: SHARD, end: END, is_committed: true };
const CLOCK: NodeClock = NodeClock { incarnation: INCARNATION, microseconds: 4 };
const EXTENT_SIZE: ExtentSize = ExtentSize { record_bytes: 2, state_bytes: 3 };
const BODY: Bytes = Bytes::from_static(b"\xaa\xbb");
const DURATION: Duration = Duration::new(0x1a, 0x1b);

#[test]
fn encodings_match_the_golden_bytes() {
    let mut listing = Listing(vec![format!("WIRE_VERSION: {WIRE_VERSION}")]);
    listing.add_framing();
    listing.add_peer_messages();
    listing.add_consensus_messages();
    listing.add_requests();
    listing.add_responses();
    listing.add_reports();
    let actual = listing.0.join("\n");
    if std::env::var_os("UPDATE_GOLDEN_BYTES").is_some() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/src/format/golden_bytes.txt");
        std::fs::write(path, format!("{actual}\n")).unwrap();
    }
    let expected: Vec<_> = include_str!("golden_bytes.txt").lines().collect();
    let difference = listing.0.iter().find(|line| !expected.contains(&line.as_str()));
    assert!(listing.0 == expected, "first new line: {difference:?}\nall lines:\n{actual}\n");
}

#[test]
fn hello_of_another_version_is_rejected_by_its_number_whatever_follows() {
    let error = build_hello().accept_peer(&[99, 0, 0, 0, 0xff]).unwrap_err().to_string();
    assert!(error.contains("uses wire format version 99"), "{error}");
}

struct Listing(Vec<String>);

impl Listing {
    fn add_bytes(&mut self, label: &str, bytes: &[u8]) {
        let digits: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        self.0.push(format!("{label}: {digits}"));
    }

    fn add_value<T: Serialize + DeserializeOwned>(&mut self, label: &str, value: &T) {
        let bytes = encode_value(value);
        assert_eq!(encode_value(&decode_value::<T>(&bytes).unwrap()), bytes, "{label}");
        self.add_bytes(label, &bytes);
    }

    /// `values` must have one of each variant, in the order of their tags.
    fn add_enum<T: Serialize + DeserializeOwned>(&mut self, values: &[T]) {
        // The error for an unknown name lists every variant, each in backquotes.
        let error = T::deserialize(value::StrDeserializer::<value::Error>::new("")).err().unwrap();
        let error = error.to_string();
        let variants: Vec<_> = error.split('`').skip(3).step_by(2).collect();
        let name = type_name::<T>().rsplit("::").next().unwrap();
        let tags = values.iter().map(|value| usize::from(encode_value(value)[0]));
        assert!(tags.eq(0..variants.len()), "expected one {name} for each of {variants:?}");
        for (variant, value) in variants.iter().zip(values) {
            self.add_value(&format!("{name}::{variant}"), value);
        }
    }

    fn add_framing(&mut self) {
        self.add_bytes("Hello", &build_hello().encode());
        let mut body = Vec::new();
        let (mut head, mut runs) = (data::DataHead::default(), data::RunWriter::default());
        let build_tag =
            |key, kind| DeliveryTag::new(ActorId { key, ..PEER }, SequenceNumber(1 << 30), kind);
        let mut checksum = data::RunChecksum::default();
        checksum.add_delivery(SequenceNumber(1 << 30), 1);
        runs.add_exception(1, data::Exception::Absent);
        runs.add_exception(3, data::Exception::Binding(build_tag(4, DeliveryKind::Next), 40));
        runs.write_routed_run(head.add_part((SHARD, 3), [2, 40].into_iter(), 41), true, checksum);
        head.offsets.extend([0, 10]);
        for index in 0..2 {
            runs.write_listed_delivery(build_tag(5 + u64::from(index), DeliveryKind::First), index);
        }
        runs.write_routed_run(head.add_part((SHARD, 3), 0..1, 1), false, checksum);
        let header = data::SectionHeader { shard: SHARD, lane_id: 1, delivery_count: 4, cost: 92 };
        head.add_section(header, &mut runs);
        head.write(9, &mut body);
        for key in [ACTOR.key, 1 << 40] {
            Message { actor: ActorId { key, ..ACTOR }, payload: &BODY }.write(&mut body);
        }
        let mut builder = FrameBuilder::default();
        let message = PeerMessage::Lane(LaneMessage::Data { table_version: 2 });
        builder.push_with_body(&message, |writer| writer.write_slice(&body));
        let header = FrameHeader {
            join_version: 2,
            table_version: 3,
            graph_count: 4,
            received_bytes: 5,
            echo: 6,
            is_echo_requested: true,
            is_disk_stalled: false,
            idle_percent: 7,
            load_factor: 8,
        };
        let mut floors = Vec::new();
        super::floors::write_floor(&mut floors, SHARD, END, true);
        self.add_bytes("Frame with data", &builder.finish(&header, &floors).into_bytes());
        self.add_enum(&[DeliveryKind::Next, DeliveryKind::First, DeliveryKind::Close]);
    }

    fn add_peer_messages(&mut self) {
        let report = ControlReport {
            node_id: NODE,
            incarnation: INCARNATION,
            join: build_hello().node.map(|hello| JoinRequest {
                expected_join_version: 9,
                hello,
                fork_version: 2,
                lost_records: vec![LOST_RECORDS],
            }),
            floors: Some(FloorReport { query_version: 3, higher_floors: vec![(SHARD, END)] }),
            suspects: vec![(OTHER_NODE, 1)],
            stalled_peers: vec![(OTHER_NODE, 2)],
            shards: vec![(SHARD, EPOCH, ShardReport::Stale { floor: BASE })],
        };
        let (shard, primary_epoch, lane_id) = (SHARD, EPOCH, 1);
        self.add_enum(&[
            PeerMessage::Lane(LaneMessage::Data { table_version: 1 }),
            PeerMessage::Replication { shard, epoch: EPOCH, message: ReplicationMessage::Mismatch },
            PeerMessage::Table(TableMessage::Request { known_version: 1 }),
            PeerMessage::Consensus { generation: 7 },
            PeerMessage::Report { report: report.into(), recipients: vec![OTHER_NODE] },
            PeerMessage::Administer(Administration::SetDraining {
                node_id: NODE,
                is_draining: true,
                min_machine_count: 0,
                sequence: 2,
            }),
            PeerMessage::Evidence(EvidenceMessage::StoreFloors(vec![(shard, END)])),
            PeerMessage::Clock(ClockMessage::Request { sent_at: 1 }),
            PeerMessage::Crashes(CrashMessage {
                code_id: "c".into(),
                crashes: vec![Crash {
                    actor: ACTOR,
                    source: Some(std::num::NonZeroU64::MIN),
                    node_id: NODE,
                    incarnation: INCARNATION,
                    machine: "m".into(),
                    signal: Some("s".into()),
                }],
                cleared: vec![],
            }),
            PeerMessage::Speed(SpeedMessage::Report(None)),
        ]);
        let [added_delay, duration, wake_delay, write_latency, round_trip] =
            [1, 2, 3, 4, 5].map(Duration::from_secs);
        let resource = SlowResource::Disk;
        let slowness = Some(Slowness { resource, factor_percent: 300, added_delay, duration });
        let speed = NodeSpeed {
            cpu_wait_percent: 7,
            stop_percent: 5,
            wake_delay,
            write_latency,
            round_trip,
            retransmission_percent: 9,
            slowness,
        };
        self.add_enum(&[
            SpeedMessage::Probe { id: 1, speed },
            SpeedMessage::Reply { id: 1, speed, active_millis: 6 },
            SpeedMessage::Report(Some(SpeedReport {
                speed,
                baseline: speed,
                work_time: Some(speed.round_trip),
            })),
            SpeedMessage::PartnerReport {
                node_id: NodeId(8),
                report: SpeedReport { speed, baseline: speed, work_time: Some(speed.round_trip) },
            },
        ]);
        self.add_enum(&SlowResource::ALL);
        self.add_enum(&[
            ClockMessage::Request { sent_at: 1 },
            ClockMessage::Reply {
                sent_at: 1,
                wall_time: 2,
                outdated_offsets: vec![(SHARD, (3, 4))],
            },
            ClockMessage::Stepped,
        ]);
        let hold = Hold { recipient: ACTOR, sender: Some(PEER) };
        let (sender, recipient) = (PEER, ACTOR);
        let wait = Wait { waiter: sender, target: recipient, is_for_room: true, sequence: 1 };
        let queue = FullQueue { length: 2, recipient, sender };
        let probe = Probe {
            wait,
            anchor: Wait { sequence: 3, ..wait },
            hop_count: 4,
            seed: 5,
            shortest_queue: Some(queue),
            is_certain: true,
            last_queue: None,
            is_overdue: false,
        };
        let growth = WaitMessage::Grow { queue, is_certain: true };
        self.add_enum(&[WaitMessage::Probe(probe), growth]);
        self.add_enum(&[
            LaneMessage::Open { shard, primary_epoch, lane_id },
            LaneMessage::Data { table_version: 1 },
            LaneMessage::Ack(vec![super::peer::LaneAck {
                shard,
                lane_id,
                message_number: 2,
                byte_count: 4,
                window_bytes: 3,
            }]),
            LaneMessage::Rewind { shard, lane_id, holds: vec![hold], min_table_version: 2 },
            LaneMessage::Release { shard, hold },
            LaneMessage::Pause { shard, primary_epoch, sender, recipient, is_paused: true },
            LaneMessage::AckRequest { shard, lane_id, extension_bytes: 6 },
            LaneMessage::Wait(Box::new(growth)),
            LaneMessage::Extend { shard, lane_id, extension_bytes: 5 },
        ]);
        let fragment =
            FragmentHeader { base: Some(BASE), end: END, is_first: true, is_last: false };
        self.add_enum(&[
            ReplicationMessage::Probe { nonce: 1 },
            ReplicationMessage::ProbeReply {
                has_every_commit: true,
                nonce: 1,
                applied: END,
                durable: BASE,
                next_fragment: Some(FRAGMENT_ID),
            },
            ReplicationMessage::Fetch { base: BASE, next_fragment: None },
            ReplicationMessage::Update(fragment, FRAGMENT_ID),
            ReplicationMessage::Durable { position: END },
            ReplicationMessage::Mismatch,
        ]);
        self.add_enum(&[
            TableMessage::Request { known_version: 1 },
            TableMessage::Delta(build_delta().into()),
            TableMessage::Full(build_table().into()),
            TableMessage::Rejected { version: 7 },
        ]);
        self.add_enum(&[
            ShardReport::Complete { position: END },
            ShardReport::StandbyReady { standby: NODE },
            ShardReport::Stale { floor: BASE },
            ShardReport::Overloaded { target: NODE, table_version: 1 },
            ShardReport::Unconfirmed { position: END },
            ShardReport::WitnessReleased { change_version: 1, floor: BASE },
            ShardReport::Pinned,
            ShardReport::Unpinned,
            ShardReport::LongTurn,
            ShardReport::Portable(true),
        ]);
        self.add_enum(&[Mobility::Stepwise, Mobility::Pinned, Mobility::Portable]);
        let mark = DiskMark { table_version: 1, durable_end: Lsn(2) };
        self.add_enum(&[
            EvidenceMessage::StoreFloors(vec![(shard, END)]),
            EvidenceMessage::FloorsStored(vec![(shard, END)]),
            EvidenceMessage::Synced(mark),
            EvidenceMessage::Observed(mark),
        ]);
    }

    fn add_consensus_messages(&mut self) {
        use raft::{Body, LogEntry, LogPosition, Payload, RaftMessage};
        let [last, commit] = [(1, 2), (3, 4)].map(|(term, index)| LogPosition { term, index });
        let report = raft::Report {
            term: 5,
            last,
            commit,
            observed_version: 6,
            can_vote: true,
            is_disk_stalled: false,
            stable_voters_checksum: Some(7),
            fence: Some(raft::Fence { version: 8, sequence: 9, holder: INCARNATION }),
        };
        let joint_voters = Some([vec![NODE], vec![OTHER_NODE]]);
        let membership = Membership { voters: vec![NODE], learners: vec![], joint_voters };
        let snapshot = raft::Snapshot { position: last, membership, state: BODY };
        let body = Body::RecoveryComplete { member: Incarnation(7) };
        let envelope =
            raft::Envelope { incarnation: INCARNATION, is_recovering: true, join_version: 3, body };
        self.add_value("Envelope", &envelope);
        self.add_enum(&[
            Body::Raft { term: 7, message: RaftMessage::HeartbeatResponse },
            Body::Poll { sent_at: 7, report },
            Body::PollResponse { poller: INCARNATION, sent_at: 7, report },
            Body::Resignation { term: 7, successor: Some(NODE) },
            envelope.body,
            Body::Fenced { member: INCARNATION },
        ]);
        let entries = vec![LogEntry { term: 8, data: BODY }];
        self.add_enum(&[
            RaftMessage::Append { previous: last, entries, commit: 7 },
            RaftMessage::AppendResponse { index: 7, rejection_hint: Some(last) },
            RaftMessage::Heartbeat { commit: 7 },
            RaftMessage::HeartbeatResponse,
            RaftMessage::Snapshot(snapshot),
            RaftMessage::VoteRequest { last },
            RaftMessage::VoteResponse { is_granted: true },
        ]);
        let change = MembershipChange::FinishReplacement;
        self.add_enum(&[Payload::Barrier, Payload::Command(BODY), Payload::Membership(change)]);
        self.add_enum(&[
            MembershipChange::AddLearner(NODE),
            MembershipChange::Promote(NODE),
            MembershipChange::Remove(NODE),
            MembershipChange::StartReplacement { voter: NODE, learner: OTHER_NODE },
            change,
        ]);
    }

    fn add_requests(&mut self) {
        let (request_id, snapshot_id, shard) = (1, 2, SHARD);
        let set_draining = Administration::SetDraining {
            node_id: NODE,
            is_draining: true,
            min_machine_count: 0,
            sequence: 2,
        };
        let file = SharedFile { path: BODY, checkpoint_id: 2 };
        let extent = Extent { offset: 4, length: 5, size: EXTENT_SIZE };
        let content = ImportContent::Records(BODY);
        self.add_enum(&[content.clone(), ImportContent::Extent(file.clone(), extent)]);
        let batch = ImportBatch { checkpoint_id: 2, shard, previous_item_count: 3, content };
        self.add_enum(&[
            Request::GetTable { known_version: u64::MAX },
            Request::Create(build_table().into()),
            Request::Administer(set_draining.clone()),
            Request::GetStatus { request_id },
            Request::Query { request_id, body: BODY },
            Request::Read {
                request_id,
                shard,
                actors: vec![ACTOR],
                kind: ReadKind::State,
                table_version: 6,
            },
            Request::Resume { request_id, actor: ACTOR },
            Request::OpenSession {
                name: "name".into(),
                instance: 2,
                attempt: 3,
                is_reconnect: true,
                predecessor: Some(SessionId { instance: 4, attempt: 5 }),
                table_version: 6,
            },
            Request::Send { first_number: 1, messages: BODY },
            Request::Consume { count: 1 },
            Request::Snapshot { snapshot_id, shard, request: SnapshotRequest::Confirm },
            Request::DiscardSnapshot { snapshot_id },
            Request::Import { request_id, batch },
            Request::Receiving,
            Request::ConsumeReplies { count: 1 },
        ]);
        self.add_enum(&[
            Administration::PlaceGraph { group: 1, shards: build_graph() },
            set_draining,
            Administration::SetRunPhase { expected: build_table().run, phase: RunPhase::Running },
            Administration::DeclareLost { node_id: NODE, seed_addresses: vec!["h:1".into()] },
            Administration::DeclareAddressesLost { addresses: ["h:1".into()].into() },
            Administration::RecordConflict(ConflictReport {
                node_id: NODE,
                generation: 7,
                rejected_generation: 8,
                machine: "m".into(),
                records: vec![LOST_RECORDS],
            }),
            Administration::SetRunLimits(build_table().limits),
            Administration::DiscardGeneration { generation: 7, clock: Some(CLOCK) },
            Administration::RecordVoterGroups(build_voter_groups()),
        ]);
        self.add_enum(&[
            RunPhase::Running,
            RunPhase::Paused { renewal_count: 1 },
            RunPhase::Stopped,
            RunPhase::Restoring { checkpoint_id: 1 },
        ]);
        self.add_enum(&[
            ReadKind::State,
            ReadKind::PairCounts,
            ReadKind::Inspection,
            ReadKind::Totals { recipient: Some(ACTOR) },
        ]);
        self.add_enum(&[
            SnapshotRequest::Take { content: SnapshotContent::Counters, min_table_version: 2 },
            SnapshotRequest::Confirm,
            SnapshotRequest::Read,
            SnapshotRequest::Prepare(file),
            SnapshotRequest::Write(extent),
        ]);
        self.add_enum(&[SnapshotContent::Everything, SnapshotContent::Counters]);
    }

    fn add_responses(&mut self) {
        let (request_id, attempt) = (1, 2);
        self.add_enum(&[
            Response::Table(build_table().into()),
            Response::TableDeltas { version: 1, deltas: vec![build_delta()] },
            Response::Status { request_id, status: Box::new(build_status()) },
            Response::Query { request_id, body: BODY },
            Response::Read { request_id, values: vec![None, Some(BODY)], position: END },
            Response::NotPrimary { request_id },
            Response::SessionOpened { attempt, accepted_count: 3, consumed_count: 4 },
            Response::SessionMoved { attempt },
            Response::SessionFenced { attempt },
            Response::Accepted { count: 1 },
            Response::Refused { number: 1, error: SendError::OutboxFull },
            Response::Messages { first_number: 1, messages: BODY, position: END },
            Response::Consumed { count: 1 },
            Response::SessionHeld { attempt, holder: SessionId { instance: 3, attempt: 4 } },
            Response::Snapshot { snapshot_id: 2, shard: SHARD, reply: SnapshotReply::Failed },
            Response::Imported { request_id },
            Response::Receiving,
            Response::Clock(CLOCK),
            Response::Replies { first_number: 1, messages: BODY, position: END },
            Response::Unreadable { request_id },
            Response::RepliesConsumed { count: 1 },
        ]);
        let description = RunDescription {
            application_name: "a".into(),
            application_version: "1".into(),
            configuration: "{}".into(),
            formats: build_formats(),
            voter_groups: VoterGroups::default(),
        };
        self.add_enum(&[
            SnapshotReply::Taken {
                table_version: 2,
                description: Some(description.into()),
                voter_groups: build_voter_groups(),
            },
            SnapshotReply::Confirmed,
            SnapshotReply::Part { records: BODY, is_last: true },
            SnapshotReply::Failed,
            SnapshotReply::Prepared(EXTENT_SIZE),
            SnapshotReply::Written { checksum: 4, is_last: true },
            SnapshotReply::Unwritable,
        ]);
        self.add_enum(&[
            SendError::OutboxFull,
            SendError::ShardBacklogged(SHARD),
            SendError::RecipientBacklogged,
            SendError::TooLarge(1),
            SendError::UnknownGroup(1),
            SendError::GraphNotPlaced(1),
            SendError::VoteExpected(1),
            SendError::NotAVoter(1),
        ]);
    }

    fn add_reports(&mut self) {
        let (accepted, handled) = (vec![(ACTOR, 1)], vec![(PEER, 2)]);
        let counts = PairCounts { accepted, handled, accepted_total: 3, handled_total: 4 };
        self.add_value("PairCounts", &counts);
        let (voters, missing_voters) = (vec![ACTOR], vec![PEER]);
        let inspection = ActorInspection {
            is_full_client: true,
            activity: Activity::Queued,
            state: Some(BODY),
            mailbox_count: 2,
            parked_count: 3,
            mailbox_age: Some(DURATION),
            timers: vec![Timer { id: 4, due: 5, pacing: Pacing::None, delay: Some(6) }],
            step: Some(StepInspection {
                next_step: 7,
                voters,
                missing_voters,
                wait_time: DURATION,
            }),
            accepted_total: 6,
            handled_total: 7,
            senders: vec![InboundPair { sender: PEER, sequence: 8, mailbox_count: 9 }],
            recipients: vec![(ACTOR, 10)],
            faults: vec![],
        };
        self.add_value("ActorInspection", &inspection);
        self.add_enum(&[
            Activity::Idle,
            Activity::Queued,
            Activity::Running(DURATION),
            Activity::WaitingForRoom,
            Activity::Suspended,
        ]);
        self.add_enum(&[Pacing::None, Pacing::AllRecipients, Pacing::Recipient(ACTOR)]);
        self.add_enum(&[
            ActorFault::Suspended { actor: ACTOR, error: "e".into() },
            ActorFault::SequenceGap { sender: PEER, recipient: ACTOR, expected: 1, received: 2 },
            ActorFault::UnknownStep { actor: ACTOR },
        ]);
    }
}

fn build_formats() -> TypeFormats {
    let mut formats = TypeFormats::default();
    let key = FormatKey::Vote { voter_group: 4, group: 3 };
    formats.set_schema(key, Schema::from_scalar("t".into(), "u8".into()));
    formats
}

fn build_hello() -> Hello {
    let (address, machine) = ("h:1".into(), "m".into());
    let node = NodeHello {
        node_id: NODE,
        incarnation: INCARNATION,
        address,
        machine,
        rack: Some("r".into()),
        table_version: 2,
    };
    let version = CodeVersion { id: "c".into(), parts: [("f".into(), "d".into())].into() };
    let is_graph_placed = [(3, true)].into();
    let code = Some(NodeCode {
        version,
        replaced_id: Some("b".into()),
        is_graph_placed,
        voter_groups: build_voter_groups(),
    });
    Hello {
        cluster_id: 1,
        creation_id: Some(CreationId(16)),
        application: Some("a 1".into()),
        node: Some(node),
        code,
        is_control: false,
        is_joined: false,
        expected_node_id: Some(OTHER_NODE),
        last_join_version: 9,
        seed_addresses: vec!["h:1".into()],
        formats: build_formats(),
    }
}

fn build_graph() -> GraphMap {
    [0, 1, 1, 1].map(ShardId).to_vec().into()
}

fn build_delta() -> TableDelta {
    let Table { mut members, mut assignments, run, .. } = build_table();
    TableDelta {
        is_new_generation: false,
        recovery: Some(build_table().recovery),
        base_version: 1,
        members: vec![(NODE, members.remove(&NODE)), (OTHER_NODE, None)],
        controllers: Some(vec![NODE]),
        witnesses: vec![(SHARD, END, assignments[0].witnesses.clone())],
        assignments: vec![(SHARD, assignments.remove(0))],
        shards_with_omitted_forks: [].into(),
        graphs: vec![(2, build_graph())],
        run: Some(run),
        limits: Some(build_table().limits),
        voter_groups: Some(build_voter_groups()),
    }
}

fn build_voter_groups() -> VoterGroups {
    [(3, &[2, 3][..])].into()
}

fn build_table() -> Table {
    let held_senders =
        HeldSenders { retries: [(ACTOR, Some(PEER))].into(), relays: [(PEER, 20)].into() };
    let member = Member {
        is_lost: false,
        drain_sequence: 17,
        relief: Some(Relief { resource: SlowResource::Disk, slowdown_percent: 300 }),
        address: "h:1".into(),
        machine: "m".into(),
        rack: Some("r".into()),
        incarnation: INCARNATION,
        is_up: true,
        is_draining: false,
        join_version: 2,
    };
    let assignment = Assignment {
        second_backup: None,
        witnesses: crate::placement::Witnesses {
            current: [Some(OTHER_NODE), None],
            released: vec![NODE],
            is_complete: true,
            change_version: Some(5),
            unconfirmable_replicas: vec![NODE],
        },
        substitute: Some(NodeId(23)),
        unconfirmed_position: Some(END),
        forks: vec![Fork { position: BASE, epoch: EPOCH, declared_peers: vec![NODE] }],
        epoch: Epoch(3),
        primary_epoch: Epoch(4),
        primary: Some(NodeId(5)),
        backup: Some(NodeId(6)),
        standby: Some(NodeId(7)),
        is_standby_ready: true,
        mobility: Mobility::Stepwise,
        has_dropped_forks: false,
        complete: [NodeId(8), NodeId(9)].into(),
        complete_epoch: Epoch(10),
        floor: BASE,
        confirmed_position: Some(BASE),
        is_halted: false,
        home: NodeId(12),
    };
    let divergence = Divergence {
        machine: "m".into(),
        records: vec![LOST_RECORDS],
        generation: Some(8),
        is_discarded: true,
    };
    Table {
        copy_count: crate::placement::CopyCount::Two,
        recovery: RecoveryState {
            query_version: 6,
            fork_version: 7,
            excluded_voters: vec![OTHER_NODE],
            conflicting_generations: [9].into(),
            discarded_generations: [8].into(),
            diverged_nodes: [(NODE, divergence)].into(),
        },
        version: 1,
        members: [(NODE, member)].into(),
        controllers: vec![NODE],
        assignments: vec![assignment],
        shard_map: ShardMap { shard_count: 2, graphs: [(14, build_graph())].into() },
        run: RunState { generation: 15, phase: RunPhase::Stopped },
        limits: VersionedRunLimits {
            version: 17,
            step_limits: [(LimitOwner::Hook, [(1, 18)].into())].into(),
            timer_holders: [LimitOwner::Client].into(),
            held_senders: [(LimitOwner::Hook, held_senders.into())].into(),
            freezes: [(4, Duration::from_secs(10))].into(),
            advance_id: 19,
        },
        creation_id: CreationId(16),
        voter_groups: build_voter_groups(),
        inherited_formats: build_formats(),
    }
}

fn build_status() -> NodeStatus {
    let counters = Counters {
        sent_count: 1,
        handled_count: 2,
        turn_count: 3,
        step_count: 4,
        failed_turn_count: 5,
        refusal_counts: [6, 7, 8, 9, 10],
        failover_count: 11,
        ..Counters::default()
    };
    let missing_vote = MissingVote {
        voter: PEER,
        sequence: 1,
        waiter_count: 2,
        waiter: ACTOR,
        wait_time: DURATION,
    };
    let metrics = NodeMetrics {
        uptime: DURATION,
        counters,
        work_counts: Default::default(),
        phase_totals: Default::default(),
        recent_phases: Default::default(),
        speed: NodeSpeed::default(),
        slow_nodes: Vec::new(),
        conditional_delays: Vec::new(),
        groups: Default::default(),
        slow_turns: vec![SlowTurn { actor: ACTOR, duration: DURATION, is_running: true }],
        missing_votes: vec![missing_vote],
        delays: vec![Delay {
            cause: DelayCause::Timer { actor: ACTOR },
            duration: DURATION,
            severity: Severity::Behind,
            node_id: Some(NODE),
        }],
    };
    let shard = ShardStatus {
        shard: SHARD,
        actor_count: 1,
        groups: [7].into(),
        step_actor_count: 2,
        pair_count: 3,
        mailbox_count: 4,
        outbox_bytes: 5,
        parked_bytes: 6,
        uncommitted_records: 7,
        standby_lag: DURATION,
        faults: vec![],
        pinning_actors: vec![],
    };
    NodeStatus {
        awaited_voters: vec![OTHER_NODE],
        awaited_addresses: vec!["host:7400".to_owned()],
        has_lost_commit: false,
        declared_addresses: Vec::new(),
        reachable_peers: Vec::new(),
        conflicting_generations: Default::default(),
        has_durable_conflict: false,
        is_table_durable: true,
        conflict_members: Default::default(),
        complete_shards: Vec::new(),
        has_lost_writes: true,
        node_id: NODE,
        incarnation: INCARNATION,
        application: "a 1".into(),
        is_joined: true,
        is_controller_leader: false,
        controller_voters: vec![OTHER_NODE],
        table_version: 1,
        journal_bytes: 2,
        retransmitted_count: 3,
        link_traffic: LinkTraffic { total_bytes: 4, ack_bytes: 5 },
        metrics: metrics.into(),
        shards: vec![shard],
    }
}
