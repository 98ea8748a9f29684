use std::time::Duration;

use bytes::Bytes;

use super::{Environment, Replica};
use crate::config::{Limits, NodeConfig, Timeouts};
use crate::format::handshake::{Hello, NodeHello};
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{Epoch, Incarnation, NodeId, Position, ShardId};
use crate::image::ShardImage;
use crate::link::Links;
use crate::placement::build_genesis_table;
use crate::rate_limit::RateLimit;
use crate::storage::Storage;
use crate::time::Instant;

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
        limits: Limits::default(),
        timeouts: Timeouts::default(),
    };
    let hello = Hello { cluster_id: 1, application: None, node: Some(node) };
    Environment {
        now: Instant(0),
        links: Links::new(hello, config.node_id, config.timeouts.failure),
        storage: Storage::recover(&config, Vec::new()).unwrap().0,
        repair_limit: RateLimit::new(1 << 30, Duration::ZERO),
        disk_marks: Default::default(),
        next_nonce: 0,
        meter: Default::default(),
        config,
    }
}

/// Answers every probe so far for an empty replica, then flushes.
fn answer_probes(replica: &mut Replica, peers: &[NodeId], environment: &mut Environment) {
    for (&peer, nonce) in peers.iter().flat_map(|peer| (1..=16).map(move |nonce| (peer, nonce))) {
        let (applied, durable) = Default::default();
        let reply = ReplicationMessage::ProbeReply { nonce, applied, durable };
        replica.handle_message(peer, Epoch(1), reply, Bytes::new(), environment).unwrap();
    }
    replica.flush(environment);
}

#[test]
fn standby_that_ignores_a_delta_is_probed_again() {
    let mut table = build_genesis_table(&[1, 2, 3].map(build_hello)).unwrap();
    let assignment = &table.assignments[0];
    let [primary, backup, standby] =
        [assignment.primary, assignment.backup, assignment.standby].map(Option::unwrap);
    let environment = &mut build_environment(build_hello(primary.0));
    let mut replica = Replica::new(ShardId(0), ShardImage::default());
    replica.handle_table(Some(&table), environment);
    replica.flush(environment);
    // Once for the takeover, and once for the new primary's feeds.
    (0..2).for_each(|_| answer_probes(&mut replica, &[backup, standby], environment));
    assert!(environment.storage.poll_write(environment.now).is_some());
    environment.storage.handle_synced();
    replica.handle_synced(environment);
    let durable = ReplicationMessage::Durable { position: Position { epoch: Epoch(1), index: 1 } };
    replica.handle_message(backup, Epoch(1), durable, Bytes::new(), environment).unwrap();
    assert!(matches!(replica.get_report(), Some((_, _, ShardReport::Complete { .. }))));

    table.assignments[0].complete_epoch = Epoch(1);
    replica.handle_table(Some(&table), environment);
    let probed_bytes = environment.links.get_backlog(standby);
    replica.flush(environment);
    assert!(environment.links.get_backlog(standby) > probed_bytes, "no delta was sent");

    let probe_count = environment.next_nonce;
    for (seconds, expected_count) in [(1, probe_count), (10, probe_count + 1)] {
        environment.now = Instant(0) + Duration::from_secs(seconds);
        replica.flush(environment);
        assert_eq!(environment.next_nonce, expected_count);
    }
}
