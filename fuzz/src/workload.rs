//! An application and a client that cause every kind of message and journal entry within a second.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seqmail_core::client::{ClientCore, Event, SendOutcome, SnapshotKind};
use seqmail_core::config::{Limits, Timeouts};
use seqmail_core::format::client::{Administration, ReadKind, SnapshotContent};
use seqmail_core::id::{ActorId, GroupId, NodeId, ShardId};
use seqmail_core::journal::BLOCK_BYTES;
use seqmail_core::turn::{
    Application, Behavior, Group, Messages, Placement, SaveFormat, Timer, TurnContext,
};

pub const APPLICATION_VERSION: &str = "fuzz 1";
pub const CLIENT_NAME: &str = "fuzz";
pub const SHARD_COUNT: u16 = 3;

const HASH_GROUP: GroupId = 1;
const GRAPH_GROUP: GroupId = 2;
const STEP_GROUP: GroupId = 3;
const KEY_COUNT: u64 = 4;
/// Its handler fails, so its messages are parked and its senders are paused.
const FAILING_ACTOR: ActorId = ActorId { group: HASH_GROUP, key: KEY_COUNT };
/// Its state is large enough for a patch log.
const LARGE_KEY: u64 = 0;

pub fn build_application() -> Application {
    let build_group = |placement, voter_groups| Group {
        placement,
        voter_groups,
        typed_voter_groups: Vec::new(),
        is_reduction: false,
        read_step_count: None,
        batch_handler: None,
        load: Box::new(|key, saved: Option<&[u8]>| {
            let initial_state = || vec![0; if key == LARGE_KEY { 4200 } else { 16 }];
            Ok(Box::new(Relay(saved.map_or_else(initial_state, Vec::from))) as Box<dyn Behavior>)
        }),
    };
    let groups = BTreeMap::from([
        (HASH_GROUP, build_group(Placement::Hash, vec![])),
        (GRAPH_GROUP, build_group(Placement::Graph, vec![])),
        (STEP_GROUP, build_group(Placement::Hash, vec![HASH_GROUP])),
    ]);
    Application { version: APPLICATION_VERSION.to_owned(), groups }
}

pub fn build_limits() -> Limits {
    Limits {
        actor_backlog_bytes: 128,
        shard_inbox_bytes: 1024,
        part_bytes: 512,
        journal_target_bytes: 64 * BLOCK_BYTES,
        journal_segment_bytes: 16 * BLOCK_BYTES,
        ..Limits::default()
    }
}

pub fn build_timeouts() -> Timeouts {
    let short = Duration::from_millis(100);
    Timeouts {
        receipt_delay: short / 4,
        park_delay: short / 2,
        idle_pair: short,
        standby_interval: short,
        cold_start: short,
        rebalance_delay: short,
        ..Timeouts::default()
    }
}

/// Starts the operations of one tick, once there is a cluster.
pub fn start_operations(client: &mut ClientCore, tick: u64, node_address: &str) {
    let actor = ActorId { group: HASH_GROUP, key: tick % KEY_COUNT };
    let timeout = Duration::from_secs(1);
    client.send(actor, vec![2, tick as u8]);
    client.send(FAILING_ACTOR, vec![0; 60]);
    if tick % 8 == 1 {
        client.start_snapshot(SnapshotKind::Live(SnapshotContent::Everything));
    }
    match tick % 8 {
        0 => drop(client.send(ActorId { group: STEP_GROUP, key: 1 }, vec![0])),
        1 => drop(client.read(vec![actor, FAILING_ACTOR], ReadKind::State)),
        2 => drop(client.read(vec![actor], ReadKind::PairCounts)),
        3 => drop(client.request_status(node_address, timeout)),
        4 => drop(client.query(node_address, Bytes::from_static(b"query"), timeout)),
        5 => drop(client.resume(FAILING_ACTOR)),
        6 => {
            let shards = (0..SHARD_COUNT).map(ShardId).collect::<Vec<_>>().into();
            client.administer(Administration::PlaceGraph { group: GRAPH_GROUP, shards });
        }
        _ => {
            let is_draining = tick % 32 == 15;
            client.administer(Administration::SetDraining {
                node_id: NodeId(1),
                is_draining,
                min_machine_count: 0,
                sequence: tick,
            });
        }
    }
}

pub fn handle_client_event(client: &mut ClientCore, event: &Event) {
    match *event {
        Event::Message(ref message) => client.consume(message.number),
        Event::SendResolved { send_id, recipient, outcome: SendOutcome::Refused(_) } => {
            client.acknowledge_refusal(recipient, send_id);
        }
        _ => {}
    }
}

/// Forwards each message for as many hops as its first byte says. Refusals are ignored.
struct Relay(Vec<u8>);

impl Behavior for Relay {
    fn handle_messages(
        &mut self,
        context: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        let actor = context.get_actor();
        if actor == FAILING_ACTOR {
            return Err("this actor always fails".to_owned());
        }
        if actor.group == STEP_GROUP {
            context.set_voters([ActorId { group: HASH_GROUP, key: 1 }]);
        }
        for message in messages {
            let [hop_count, value] = *message.payload else { continue };
            let index = usize::from(value) * 41 % self.0.len().max(1);
            self.0.iter_mut().skip(index).take(3).for_each(|byte| *byte ^= value);
            let key = actor.key.wrapping_add(1) % KEY_COUNT;
            if let 1..=2 = hop_count {
                let groups = [HASH_GROUP, GRAPH_GROUP, STEP_GROUP];
                let recipients = groups.map(|group| ActorId { group, key });
                context.multicast(recipients, &[hop_count - 1, value], |_, _| {});
            } else {
                context.set_timer(u32::from(value % 2), u64::from(value) * 50_000);
            }
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut TurnContext, _: Timer) -> Result<(), String> {
        let _ = context.send(ActorId::for_client(CLIENT_NAME), b"timer");
        Ok(())
    }

    fn handle_step(&mut self, _: &mut TurnContext, votes: &mut Messages<'_>) -> Result<(), String> {
        self.0.push(votes.count() as u8);
        Ok(())
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        buffer.extend_from_slice(&self.0);
        Ok(SaveFormat::Whole)
    }
}
