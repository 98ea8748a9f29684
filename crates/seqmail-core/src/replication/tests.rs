use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::{Effect, Replica, Transmit};
use crate::config::{Limits, NodeConfig, Timeouts};
use crate::format::encode_value;
use crate::format::handshake::NodeHello;
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{Epoch, Incarnation, NodeId, Position, RecordIndex, ShardId};
use crate::image::{ChunkId, ShardImage};
use crate::placement::{Table, Witnesses, build_genesis_table};
use crate::rate_limit::RateLimit;
use crate::storage::Storage;
use crate::time::Instant;

const SEGMENT_BYTES: usize = 1 << 20;
const SHARD: ShardId = ShardId(0);
const CHUNK_BYTES: usize = 64 << 10;

fn build_hello(id: u64) -> NodeHello {
    let (address, machine) = (format!("host{id}:1"), format!("machine{id}"));
    NodeHello {
        node_id: NodeId(id),
        incarnation: Incarnation(id),
        address,
        machine,
        rack: None,
        table_version: 0,
    }
}

fn build_config(node: NodeHello) -> NodeConfig {
    NodeConfig {
        cluster_id: 1,
        node_id: node.node_id,
        incarnation: node.incarnation,
        address: node.address.clone(),
        machine: node.machine.clone(),
        rack: None,
        seed_addresses: Vec::new(),
        limits: Limits { journal_segment_bytes: SEGMENT_BYTES, ..Limits::default() },
        timeouts: Timeouts::default(),
        controller_timeouts: Default::default(),
    }
}

/// The primary of shard 0, whose first record has committed. Its standby has not been sent anything.
struct Fixture {
    replica: Replica,
    now: Instant,
    config: Arc<NodeConfig>,
    storage: Storage,
    transmits: Vec<Transmit>,
    table: Table,
    /// The journal's only file.
    segment: Vec<u8>,
}

impl Fixture {
    fn start() -> Self {
        let table = build_genesis_table(&[1, 2, 3].map(build_hello)).unwrap();
        let primary = table.assignments[0].primary.unwrap();
        let config = Arc::new(build_config(build_hello(primary.0)));
        let mut fixture = Self {
            replica: Replica::new(SHARD, ShardImage::default(), config.clone()),
            now: Instant(0),
            storage: Storage::recover(&config, Vec::new()).unwrap().0,
            config,
            transmits: Vec::new(),
            table,
            segment: vec![0; SEGMENT_BYTES],
        };
        fixture.apply_table();
        fixture.flush();
        // Once for the takeover, and once for the new primary's feeds.
        (0..2).for_each(|_| fixture.answer_probes());
        fixture.table.assignments[0].complete_epoch = Epoch(1);
        fixture.commit_records();
        assert!(matches!(fixture.replica.get_report(), Some((_, _, ShardReport::Complete { .. }))));
        fixture.apply_table();
        fixture
    }

    fn execute_effects(&mut self) {
        while let Some(effect) = self.replica.poll_effect() {
            match effect {
                Effect::Send(transmit) => self.transmits.push(transmit),
                Effect::AppendUpdate { update, priority } => {
                    let end = update.end;
                    let lsn = self.storage.append_update(SHARD, update, priority);
                    self.replica.handle_appended(lsn, end);
                }
                _ => {}
            }
        }
    }

    fn apply_table(&mut self) {
        self.replica.handle_table(self.now, Some(&self.table));
        self.execute_effects();
    }

    fn seal_record(&mut self) {
        self.replica.seal_record(self.now);
        self.execute_effects();
    }

    fn receive_message(&mut self, peer: NodeId, message: ReplicationMessage) {
        self.replica.handle_message(self.now, peer, Epoch(1), message, Bytes::new()).unwrap();
        self.execute_effects();
    }

    /// Answers the probes of the last flush for an empty replica, then flushes.
    fn answer_probes(&mut self) {
        for Transmit { peer, message, .. } in std::mem::take(&mut self.transmits) {
            let ReplicationMessage::Probe { nonce } = message else { continue };
            let (applied, durable, next_fragment) = Default::default();
            let reply = ReplicationMessage::ProbeReply {
                nonce,
                applied,
                durable,
                next_fragment,
                has_every_commit: false,
            };
            self.receive_message(peer, reply);
        }
        self.flush();
    }

    /// Adds two outbox chunks in one sealed record.
    fn add_chunks(&mut self) -> [ChunkId; 2] {
        let ids = [1, 2].map(|index| ChunkId { index: RecordIndex(index), ordinal: 0 });
        for id in ids {
            self.replica.copy.log.put_chunk(id, vec![1; CHUNK_BYTES].into());
        }
        self.commit_records();
        ids
    }

    /// Returns the number of bytes written.
    fn sync_journal(&mut self) -> usize {
        let mut byte_count = 0;
        while let Some(write) = self.storage.poll_write(self.now) {
            write.encode_into(&mut self.segment[write.offset as usize..][..write.get_length()]);
            self.storage.handle_synced(self.now);
            byte_count += write.get_length();
        }
        self.replica.handle_synced(self.storage.get_durable_end());
        byte_count
    }

    fn commit_records(&mut self) {
        self.seal_record();
        self.sync_journal();
        let durable =
            ReplicationMessage::Durable { position: self.replica.copy.log.image.position };
        let backup = self.table.assignments[0].backup.unwrap();
        self.receive_message(backup, durable);
    }

    /// Returns the number of bytes that the flush sends to the standby.
    fn flush(&mut self) -> usize {
        self.transmits.clear();
        self.replica.advance(self.now, Position::default());
        self.execute_effects();
        let mut repair_limit = RateLimit::new(1 << 30, Duration::ZERO);
        while let Some(transmit) = self.replica.poll_fragment(self.now, |_| 0, &mut repair_limit) {
            self.transmits.push(transmit);
        }
        let standby = self.table.assignments[0].standby.unwrap();
        let count_bytes = |transmit: &Transmit| {
            encode_value(&transmit.message).len()
                + transmit.body.iter().map(Bytes::len).sum::<usize>()
        };
        self.transmits.iter().filter(|transmit| transmit.peer == standby).map(count_bytes).sum()
    }

    fn mark_standby_ready(&mut self) {
        self.table.assignments[0].is_standby_ready = true;
        self.apply_table();
    }

    /// Returns the length of each chunk that a restart would recover.
    fn recover_chunk_lengths(&self) -> Vec<usize> {
        let segments = vec![self.segment.clone().into()];
        let (_, recovered) = Storage::recover(&self.config, segments).unwrap();
        recovered.images[&SHARD].iter_chunks().map(|(_, bytes)| bytes.len()).collect()
    }
}

#[test]
fn delta_omits_chunks_once_their_removal_has_committed() {
    let mut fixture = Fixture::start();
    fixture.mark_standby_ready();
    let ids = fixture.add_chunks();
    assert_eq!(fixture.flush(), 0);
    ids.into_iter().for_each(|id| fixture.replica.copy.log.remove_chunk(id));
    fixture.seal_record();
    assert_eq!(fixture.flush(), 0);
    fixture.commit_records();
    assert!((1..CHUNK_BYTES).contains(&fixture.flush()));
}

#[test]
fn delta_carries_a_chunk_that_outlives_the_interval() {
    let mut fixture = Fixture::start();
    fixture.mark_standby_ready();
    let [released, _] = fixture.add_chunks();
    assert_eq!(fixture.flush(), 0);
    fixture.replica.copy.log.remove_chunk(released);
    fixture.commit_records();
    assert_eq!(fixture.flush(), 0);
    fixture.now = Instant(0) + fixture.config.timeouts.standby_interval;
    assert_eq!(fixture.flush() / CHUNK_BYTES, 1);
}

#[test]
fn new_standby_does_not_wait_for_chunks() {
    let mut fixture = Fixture::start();
    fixture.add_chunks();
    assert_eq!(fixture.flush() / CHUNK_BYTES, 2);
}

#[test]
fn checkpoint_omits_chunks_once_their_removal_is_appended() {
    let mut fixture = Fixture::start();
    let ids = fixture.add_chunks();
    fixture.storage.prepare_checkpoint(SHARD, &mut fixture.replica.copy.log);
    ids.into_iter().for_each(|id| fixture.replica.copy.log.remove_chunk(id));
    fixture.storage.write_checkpoint_if_ready(SHARD, &fixture.replica.copy.log);
    fixture.sync_journal();
    assert_eq!(fixture.recover_chunk_lengths(), [CHUNK_BYTES; 2]);
    fixture.commit_records();
    fixture.storage.write_checkpoint_if_ready(SHARD, &fixture.replica.copy.log);
    fixture.sync_journal();
    assert!(fixture.storage.get_retained_bytes() < CHUNK_BYTES as u64);
    assert_eq!(fixture.recover_chunk_lengths(), []);
}

#[test]
fn forced_checkpoint_copies_only_the_unchanged_chunk() {
    let mut fixture = Fixture::start();
    let [compacted, _] = fixture.add_chunks();
    fixture.storage.prepare_checkpoint(SHARD, &mut fixture.replica.copy.log);
    fixture.replica.copy.log.put_chunk(compacted, vec![1; 10].into());
    fixture.seal_record();
    fixture.storage.force_checkpoint(SHARD, &mut fixture.replica.copy.log);
    assert_eq!(fixture.sync_journal() / CHUNK_BYTES, 1);
    assert_eq!(fixture.storage.get_retained_bytes() as usize / CHUNK_BYTES, 1);
    assert_eq!(fixture.recover_chunk_lengths(), [10, CHUNK_BYTES]);
}

#[test]
fn standby_that_ignores_a_delta_is_probed_again() {
    let mut fixture = Fixture::start();
    assert!(fixture.flush() > 0, "no delta was sent");
    for (seconds, expected_count) in [(1, 0), (10, 1)] {
        fixture.now = Instant(0) + Duration::from_secs(seconds);
        fixture.flush();
        let is_probe =
            |transmit: &&Transmit| matches!(transmit.message, ReplicationMessage::Probe { .. });
        assert_eq!(fixture.transmits.iter().filter(is_probe).count(), expected_count);
    }
}

#[test]
fn durable_report_of_another_epoch_commits_nothing() {
    let mut fixture = Fixture::start();
    fixture.replica.copy.log.request_commit();
    fixture.seal_record();
    fixture.sync_journal();
    let position = fixture.replica.copy.log.image.position;
    let backup = fixture.table.assignments[0].backup.unwrap();
    for (epoch, should_commit) in [(Epoch(0), false), (Epoch(1), true)] {
        let report = ReplicationMessage::Durable { position };
        fixture.replica.handle_message(fixture.now, backup, epoch, report, Bytes::new()).unwrap();
        fixture.flush();
        assert_eq!(
            fixture.replica.get_commit_index().get_record_index() == position.get_record_index(),
            should_commit
        );
    }
}

#[test]
fn floor_beyond_the_history_commits_nothing() {
    let mut fixture = Fixture::start();
    let witness = fixture.table.assignments[0].standby.unwrap();
    fixture.table.assignments[0].witnesses = Witnesses::new([Some(witness), None]);
    fixture.apply_table();
    fixture.flush();
    let position = fixture.replica.copy.log.image.position;
    let foreign_position = Position { epoch: Epoch(0), index: position.index + 1 };
    for (floor, expected_index) in [(foreign_position, 0), (position, position.index)] {
        fixture.replica.handle_floor_stored(witness, floor);
        fixture.flush();
        assert_eq!(fixture.replica.get_commit_index().get_record_index().0, expected_index);
    }
}

#[test]
#[cfg(feature = "planted-bugs")]
fn planted_bugs_are_caught() {
    use crate::planted_bugs::PlantedBug;
    PlantedBug::NoEpochCheck.assert_caught_by(durable_report_of_another_epoch_commits_nothing);
    PlantedBug::StandbyAheadOfCommit
        .assert_caught_by(delta_omits_chunks_once_their_removal_has_committed);
}
