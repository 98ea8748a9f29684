//! Steps and observations that several scenarios share.

use std::time::Duration;

use seqmail_core::format::peer::{LaneMessage, PeerMessage, ReplicationMessage};
use seqmail_core::id::{ActorId, ShardId};
use seqmail_core::status::ShardStatus;
use seqmail_sim::{CapturedMessage, Fault, MessageId, SendOutcome, Violation, World, WorldConfig};

pub type Outcome<T = ()> = Result<T, Violation>;

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Node `i` is on machine `i`, and each is a controller member.
pub fn build_five_machines(seed: u64) -> WorldConfig {
    WorldConfig::new(seed, 5)
}

/// Leaves room for about one message in every buffer.
pub fn shrink_buffers(mut config: WorldConfig) -> WorldConfig {
    let limits = &mut config.limits;
    (limits.shard_outbox_bytes, limits.lane_queue_bytes, limits.receive_window_bytes) = (1, 1, 1);
    (limits.actor_backlog_bytes, limits.client_backlog_bytes, limits.shard_inbox_bytes) = (1, 1, 1);
    (limits.uncommitted_bytes, limits.part_bytes) = (1, 128);
    config
}

/// A new actor, and the nodes that its shard had when it was added.
#[derive(Clone, Copy, Debug)]
pub struct Subject {
    pub actor: ActorId,
    pub shard: ShardId,
    pub primary: usize,
    pub backup: usize,
    pub standby: usize,
}

impl Subject {
    pub fn list_replicas(self) -> [usize; 3] {
        [self.primary, self.backup, self.standby]
    }
}

pub trait Script {
    /// Adds an actor to the first shard whose (primary, backup, standby) `is_suitable`.
    fn add_subject(&mut self, is_suitable: impl Fn([usize; 3]) -> bool) -> Subject;
    /// Adds an actor to the first shard that `is_suitable`.
    fn add_subject_where(&mut self, is_suitable: impl Fn(&World, ShardId) -> bool) -> Subject;
    /// Returns the shard's current witnesses, the preferred one first.
    fn list_witnesses(&self, shard: ShardId) -> Vec<usize>;
    /// Adds an actor whose replicas avoid `excluded`.
    fn add_subject_apart(&mut self, excluded: &[usize]) -> Subject;
    /// Adds an actor whose primary and backup take no part in the commits of client 0's sends.
    fn add_subject_apart_from_client(&mut self) -> Subject;
    /// Returns the primary and the backup of the shard that journals client 0's sends.
    fn list_client_nodes(&self) -> [usize; 2];
    fn build_block(&self, sources: &[usize], destinations: &[usize]) -> Fault;
    /// Blocks both directions between `node` and every other node. Clients still reach it.
    fn isolate_node(&mut self, node: usize) -> Outcome<[Fault; 2]>;
    fn restart_machine(&mut self, machine: usize) -> Outcome;
    fn reset_link(&mut self, node: usize, peer: usize);
    fn run_load(&mut self, duration: Duration) -> Outcome;
    /// Runs until a turn has been given `message`, and returns that turn's first send, if any.
    fn wait_for_attempt(&mut self, message: MessageId) -> Outcome<Option<MessageId>>;
    fn wait_for_outcome(&mut self, message: MessageId) -> Outcome<SendOutcome>;
    /// Has `actor` reply to client 0, and runs until the reply proves that its turn committed.
    fn call_actor(&mut self, actor: ActorId) -> Outcome<MessageId>;
    /// Runs until the shard commits under a primary other than `subject.primary`.
    fn wait_for_takeover(&mut self, subject: Subject) -> Outcome;
    /// Returns the shard's status at `subject.primary`.
    fn get_subject_status(&self, subject: Subject) -> ShardStatus;
    /// Counts the captured data messages that carry `message`.
    fn count_transmissions(&self, source: usize, destination: usize, message: MessageId) -> usize;
    /// Whether the capture has an update with `message` for the replica on `destination`.
    fn is_replicated(&self, source: usize, destination: usize, message: MessageId) -> bool;
    /// Whether the capture has an acknowledgement of any section by `recipient`'s shard.
    fn has_acknowledged(&self, recipient: Subject, sender_node: usize) -> bool;
    /// Counts the captured lane messages between any two nodes that `is_match`.
    fn count_lane_messages(&self, is_match: impl Fn(&LaneMessage) -> bool) -> usize;
}

impl Script for World {
    fn add_subject(&mut self, is_suitable: impl Fn([usize; 3]) -> bool) -> Subject {
        self.add_subject_where(|world, shard| {
            is_suitable(world.get_replicas(shard).map(Option::unwrap))
        })
    }

    fn add_subject_where(&mut self, is_suitable: impl Fn(&World, ShardId) -> bool) -> Subject {
        let mut shards = (0..self.get_table().shard_map.shard_count).map(ShardId);
        let shard = shards.find(|shard| is_suitable(self, *shard)).expect("a shard is suitable");
        let [primary, backup, standby] = self.get_replicas(shard).map(Option::unwrap);
        Subject { actor: self.add_actor(shard), shard, primary, backup, standby }
    }

    fn list_witnesses(&self, shard: ShardId) -> Vec<usize> {
        let node_ids = self.get_assignment(shard).witnesses.iter_current();
        node_ids.filter_map(|node_id| self.find_node(node_id)).collect()
    }

    fn add_subject_apart(&mut self, excluded: &[usize]) -> Subject {
        self.add_subject(|nodes| nodes.iter().all(|node| !excluded.contains(node)))
    }

    fn add_subject_apart_from_client(&mut self) -> Subject {
        let shard = self.get_table().shard_map.get_shard(self.get_client_actor(0));
        let excluded = self.get_replicas(shard);
        self.add_subject(|nodes| nodes[..2].iter().all(|node| !excluded.contains(&Some(*node))))
    }

    fn list_client_nodes(&self) -> [usize; 2] {
        let shard = self.get_table().shard_map.get_shard(self.get_client_actor(0));
        let [primary, backup, _] = self.get_replicas(shard);
        [primary.unwrap(), backup.unwrap()]
    }

    fn build_block(&self, sources: &[usize], destinations: &[usize]) -> Fault {
        let list_hosts =
            |nodes: &[usize]| nodes.iter().map(|node| self.get_node_host(*node)).collect();
        Fault::Block { sources: list_hosts(sources), destinations: list_hosts(destinations) }
    }

    fn isolate_node(&mut self, node: usize) -> Outcome<[Fault; 2]> {
        let others: Vec<_> = self.iter_surviving_nodes().filter(|other| *other != node).collect();
        let blocks = [self.build_block(&[node], &others), self.build_block(&others, &[node])];
        blocks.iter().try_for_each(|block| self.inject(block.clone()))?;
        Ok(blocks)
    }

    fn restart_machine(&mut self, machine: usize) -> Outcome {
        self.inject(Fault::PowerLoss(machine))?;
        self.lift(&Fault::PowerLoss(machine))
    }

    fn reset_link(&mut self, node: usize, peer: usize) {
        self.reset_connections(self.get_node_host(node), &[self.get_node_host(peer)], false);
    }

    fn run_load(&mut self, duration: Duration) -> Outcome {
        self.set_load(true);
        self.run_for(duration)
    }

    fn wait_for_attempt(&mut self, message: MessageId) -> Outcome<Option<MessageId>> {
        self.run_until("a turn gets the message", |world| {
            !world.list_attempts(message).is_empty()
        })?;
        Ok(self.list_attempts(message)[0].outputs.first().copied())
    }

    fn wait_for_outcome(&mut self, message: MessageId) -> Outcome<SendOutcome> {
        self.run_until("a send resolves", |world| {
            world.get_outcome(message) != SendOutcome::Unknown
        })?;
        Ok(self.get_outcome(message))
    }

    fn call_actor(&mut self, actor: ActorId) -> Outcome<MessageId> {
        let message = self.send(0, &[actor, self.get_client_actor(0)]);
        self.run_until("the actor replies", |world| is_confirmed(world, message))?;
        Ok(message)
    }

    fn wait_for_takeover(&mut self, subject: Subject) -> Outcome {
        self.run_until("the shard has another primary", |world| {
            world.get_assignment(subject.shard).is_active()
                && world.get_replicas(subject.shard)[0].is_some_and(|node| node != subject.primary)
        })
    }

    fn get_subject_status(&self, subject: Subject) -> ShardStatus {
        self.get_shard_status(subject.primary, subject.shard).expect("the node runs the shard")
    }

    fn count_transmissions(&self, source: usize, destination: usize, message: MessageId) -> usize {
        let captured = self.iter_captured(source, destination);
        captured
            .filter(|captured| {
                matches!(captured.message, PeerMessage::Lane(LaneMessage::Data { .. }))
            })
            .filter(|captured| captured.payloads.contains(&message))
            .count()
    }

    fn is_replicated(&self, source: usize, destination: usize, message: MessageId) -> bool {
        self.iter_captured(source, destination).any(|captured| {
            let PeerMessage::Replication { message: ReplicationMessage::Update(..), .. } =
                captured.message
            else {
                return false;
            };
            captured.payloads.contains(&message)
        })
    }

    fn has_acknowledged(&self, recipient: Subject, sender_node: usize) -> bool {
        self.iter_captured(recipient.primary, sender_node).any(|captured| {
            matches!(&captured.message, PeerMessage::Lane(LaneMessage::Ack(acks))
                if acks.iter().any(|ack| ack.shard == recipient.shard && ack.byte_count > 0))
        })
    }

    fn count_lane_messages(&self, is_match: impl Fn(&LaneMessage) -> bool) -> usize {
        let nodes = 0..self.get_node_count();
        let links = nodes.clone().flat_map(|node| nodes.clone().map(move |peer| (node, peer)));
        links
            .flat_map(|(node, peer)| self.iter_captured(node, peer))
            .filter(
                |captured| matches!(&captured.message, PeerMessage::Lane(lane) if is_match(lane)),
            )
            .count()
    }
}

/// Whether a turn that handled `message` is known to have committed.
pub fn is_confirmed(world: &World, message: MessageId) -> bool {
    world.list_attempts(message).iter().any(|attempt| attempt.is_confirmed)
}

/// Returns the node of each turn that was given `message`, and whether that turn committed.
pub fn list_handlers(world: &World, message: MessageId) -> Vec<(usize, bool)> {
    let attempts = world.list_attempts(message).into_iter();
    attempts.map(|attempt| (attempt.node_index, attempt.is_confirmed)).collect()
}

pub fn is_up(world: &World, node: usize) -> bool {
    world.get_table().is_up(world.get_node_id(node))
}

/// Returns the table version that last admitted the node, which is 1 until it is first evicted.
pub fn get_join_version(world: &World, node: usize) -> u64 {
    world.get_table().members[&world.get_node_id(node)].join_version
}

pub fn is_hold(message: &LaneMessage) -> bool {
    matches!(message, LaneMessage::Rewind { holds, .. } if !holds.is_empty())
}

/// Whether a replica tells its primary that records of `shard` are on its disk.
pub fn is_durable_report(captured: &CapturedMessage, shard: ShardId) -> bool {
    matches!(captured.message, PeerMessage::Replication { shard: reported, message: ReplicationMessage::Durable { .. }, .. }
        if reported == shard)
}
