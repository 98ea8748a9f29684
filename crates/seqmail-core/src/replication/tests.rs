use std::time::Duration;

use bytes::Bytes;

use super::{Environment, Replica};
use crate::config::{Limits, NodeConfig, Timeouts};
use crate::format::handshake::{Hello, NodeHello};
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{Epoch, Incarnation, NodeId, ShardId};
use crate::image::{ChunkId, ShardImage};
use crate::link::Links;
use crate::placement::{Table, build_genesis_table};
use crate::rate_limit::RateLimit;
use crate::storage::Storage;
use crate::time::Instant;

const SEGMENT_BYTES: usize = 1 << 20;
const CHUNK_BYTES: usize = 64 << 10;

fn build_hello(id: u64) -> NodeHello {
    let (address, machine) = (format!("host{id}:1"), format!("machine{id}"));
    NodeHello {
        node_id: NodeId(id),
        incarnation: Incarnation(id),
        address,
        machine,
        table_version: 0,
    }
}

fn build_environment(node: NodeHello) -> Environment {
    let config = NodeConfig {
        cluster_id: 1,
        node_id: node.node_id,
        incarnation: node.incarnation,
        address: node.address.clone(),
        machine: node.machine.clone(),
        seed_addresses: Vec::new(),
        limits: Limits { journal_segment_bytes: SEGMENT_BYTES, ..Limits::default() },
        timeouts: Timeouts::default(),
        controller_timeouts: Default::default(),
        min_route_length: crate::config::DEFAULT_MIN_ROUTE_LENGTH,
    };
    let hello =
        Hello { cluster_id: 1, application: None, node: Some(node), code: None, is_control: false };
    Environment {
        now: Instant(0),
        links: Links::new(hello, &config),
        storage: Storage::recover(&config, Vec::new()).unwrap().0,
        repair_limit: RateLimit::new(1 << 30, Duration::ZERO),
        evidence: Default::default(),
        meter: Default::default(),
        config,
    }
}

/// Answers every probe so far for an empty replica, then flushes.
fn answer_probes(replica: &mut Replica, peers: &[NodeId], environment: &mut Environment) {
    for (&peer, nonce) in peers.iter().flat_map(|peer| (1..=16).map(move |nonce| (peer, nonce))) {
        let (applied, durable) = Default::default();
        let reply = ReplicationMessage::ProbeReply { nonce, applied, durable, next_fragment: None };
        replica.handle_message(peer, Epoch(1), reply, Bytes::new(), environment).unwrap();
    }
    replica.flush(environment);
}

/// The primary of shard 0, whose first record has committed. Its standby has not been sent anything.
struct Fixture {
    replica: Replica,
    environment: Environment,
    table: Table,
    /// The journal's only file.
    segment: Vec<u8>,
}

impl Fixture {
    fn start() -> Self {
        let mut table = build_genesis_table(&[1, 2, 3].map(build_hello)).unwrap();
        let assignment = &table.assignments[0];
        let [primary, backup, standby] =
            [assignment.primary, assignment.backup, assignment.standby].map(Option::unwrap);
        let mut environment = build_environment(build_hello(primary.0));
        let mut replica = Replica::new(ShardId(0), ShardImage::default());
        replica.handle_table(Some(&table), &mut environment);
        replica.flush(&mut environment);
        // Once for the takeover, and once for the new primary's feeds.
        (0..2).for_each(|_| answer_probes(&mut replica, &[backup, standby], &mut environment));
        table.assignments[0].complete_epoch = Epoch(1);
        let mut fixture = Self { replica, environment, table, segment: vec![0; SEGMENT_BYTES] };
        fixture.commit_records();
        assert!(matches!(fixture.replica.get_report(), Some((_, _, ShardReport::Complete { .. }))));
        fixture.replica.handle_table(Some(&fixture.table), &mut fixture.environment);
        fixture
    }

    /// Adds two outbox chunks in one sealed record.
    fn add_chunks(&mut self) -> [ChunkId; 2] {
        let ids = [1, 2].map(|index| ChunkId { index, ordinal: 0 });
        for id in ids {
            self.replica.copy.log.put_chunk(id, vec![1; CHUNK_BYTES].into());
        }
        self.commit_records();
        ids
    }

    /// Returns the number of bytes written.
    fn sync_journal(&mut self) -> usize {
        let mut byte_count = 0;
        while let Some(write) = self.environment.storage.poll_write(self.environment.now) {
            write.encode_into(&mut self.segment[write.offset as usize..][..write.get_length()]);
            self.environment.storage.handle_synced(self.environment.now);
            byte_count += write.get_length();
        }
        self.replica.handle_synced(&mut self.environment);
        byte_count
    }

    fn commit_records(&mut self) {
        self.replica.seal_record(&mut self.environment);
        self.sync_journal();
        let durable =
            ReplicationMessage::Durable { position: self.replica.copy.log.image.position };
        let backup = self.table.assignments[0].backup.unwrap();
        (self.replica.handle_message(
            backup,
            Epoch(1),
            durable,
            Bytes::new(),
            &mut self.environment,
        ))
        .unwrap();
    }

    /// Returns the number of bytes that the flush sends to the standby.
    fn flush(&mut self) -> usize {
        let standby = self.table.assignments[0].standby.unwrap();
        let previous_bytes = self.environment.links.get_backlog(standby);
        self.replica.flush(&mut self.environment);
        self.environment.links.get_backlog(standby) - previous_bytes
    }

    fn mark_standby_ready(&mut self) {
        self.table.assignments[0].is_standby_ready = true;
        self.replica.handle_table(Some(&self.table), &mut self.environment);
    }

    /// Returns the length of each chunk that a restart would recover.
    fn recover_chunk_lengths(&self) -> Vec<usize> {
        let segments = vec![self.segment.clone().into()];
        let (_, recovered) = Storage::recover(&self.environment.config, segments).unwrap();
        recovered.images[&ShardId(0)].iter_chunks(0).map(|(_, bytes)| bytes.len()).collect()
    }
}

#[test]
fn delta_omits_chunks_once_their_removal_has_committed() {
    let mut fixture = Fixture::start();
    fixture.mark_standby_ready();
    let ids = fixture.add_chunks();
    assert_eq!(fixture.flush(), 0);
    ids.into_iter().for_each(|id| fixture.replica.copy.log.remove_chunk(id));
    fixture.replica.seal_record(&mut fixture.environment);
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
    fixture.environment.now = Instant(0) + fixture.environment.config.timeouts.standby_interval;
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
    fixture.replica.prepare_checkpoint(&mut fixture.environment);
    ids.into_iter().for_each(|id| fixture.replica.copy.log.remove_chunk(id));
    fixture.replica.write_checkpoint_if_ready(&mut fixture.environment.storage);
    fixture.sync_journal();
    assert_eq!(fixture.recover_chunk_lengths(), [CHUNK_BYTES; 2]);
    fixture.commit_records();
    fixture.replica.write_checkpoint_if_ready(&mut fixture.environment.storage);
    fixture.sync_journal();
    assert!(fixture.environment.storage.get_retained_bytes() < CHUNK_BYTES as u64);
    assert_eq!(fixture.recover_chunk_lengths(), []);
}

#[test]
fn forced_checkpoint_copies_only_the_unchanged_chunk() {
    let mut fixture = Fixture::start();
    let [compacted, _] = fixture.add_chunks();
    fixture.replica.prepare_checkpoint(&mut fixture.environment);
    fixture.replica.copy.log.put_chunk(compacted, vec![1; 10].into());
    fixture.replica.force_checkpoint(&mut fixture.environment);
    assert_eq!(fixture.sync_journal() / CHUNK_BYTES, 1);
    assert_eq!(fixture.environment.storage.get_retained_bytes() as usize / CHUNK_BYTES, 1);
    assert_eq!(fixture.recover_chunk_lengths(), [10, CHUNK_BYTES]);
}

#[test]
fn standby_that_ignores_a_delta_is_probed_again() {
    let mut fixture = Fixture::start();
    assert!(fixture.flush() > 0, "no delta was sent");
    let Fixture { replica, environment, .. } = &mut fixture;
    let probe_count = replica.copy.next_nonce;
    for (seconds, expected_count) in [(1, probe_count), (10, probe_count + 1)] {
        environment.now = Instant(0) + Duration::from_secs(seconds);
        replica.flush(environment);
        assert_eq!(replica.copy.next_nonce, expected_count);
    }
}
