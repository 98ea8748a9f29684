//! A node's identity, limits and timeouts.

mod controller_timeouts;

use std::time::Duration;

use serde::Serialize;

pub use self::controller_timeouts::ControllerTimeouts;
use crate::id::{Incarnation, NodeId};

/// The largest message payload: 16 MiB of data, and the headers that its encoding adds.
pub const MAX_MESSAGE_BYTES: usize = (16 << 20) + 1024;
/// The most that one turn can send, by payload and recipient list.
pub const MAX_TURN_SEND_BYTES: usize = 64 << 20;
/// A pair with no more pending messages than this is never paused.
pub(crate) const PAIR_ALLOWANCE: u32 = 2;
/// The largest saved state of one actor.
pub const MAX_STATE_BYTES: usize = 128 << 20;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub cluster_id: u64,
    pub node_id: NodeId,
    /// Fresh from a random source at every start. Also seeds the node's jitter.
    pub incarnation: Incarnation,
    /// The `host:port` at which other nodes and clients reach this node.
    pub address: String,
    /// The failure domain. The two copies of a commit are never on one machine.
    pub machine: String,
    /// Machines with one label may fail together. `Table::get_rack` combines a machine's labels.
    pub rack: Option<String>,
    /// Addresses to ask for the placement table until the node has joined.
    pub seed_addresses: Vec<String>,
    pub limits: Limits,
    pub timeouts: Timeouts,
    pub controller_timeouts: ControllerTimeouts,
}

/// Buffer limits. The defaults hold several seconds of 375,000 200-byte messages a second.
#[derive(Clone, Debug, Serialize)]
pub struct Limits {
    /// Unacknowledged sends of one shard. Beyond it, the shard's sends are refused.
    pub shard_outbox_bytes: usize,
    /// Unacknowledged sends of this node to one shard. Beyond it, sends to that shard are refused.
    pub lane_queue_bytes: usize,
    /// Received, unacknowledged messages of this node, shared by its inbound lanes.
    pub receive_window_bytes: usize,
    /// Parked messages of one actor. Beyond it, the senders that fill it are refused.
    pub actor_backlog_bytes: usize,
    /// The same for a named client, which may be disconnected for a long time.
    pub client_backlog_bytes: usize,
    /// Parked messages of one shard. Beyond it, or beyond a quarter of it for one actor, messages
    /// to slow actors wait in their senders' outboxes.
    pub shard_inbox_bytes: usize,
    /// Appended, uncommitted records of one shard. Beyond it, the shard starts no turns.
    pub uncommitted_bytes: usize,
    /// The size of one part of a checkpoint or replica transfer, and of one frame's messages.
    pub part_bytes: usize,
    /// The rate of full copies and large deltas to standbys, which leaves room for live traffic.
    /// A ready standby also gets a multiple of its shard's write rate. A shard whose actors have at most
    /// 1/48 of this moves without a standby.
    pub repair_bytes_per_second: usize,
    /// The journal is truncated to this size, or to three times its live data if that is larger.
    pub journal_target_bytes: usize,
    /// The size of one journal file. A multiple of 4,096.
    pub journal_segment_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            shard_outbox_bytes: 96 << 20,
            lane_queue_bytes: 24 << 20,
            receive_window_bytes: 128 << 20,
            actor_backlog_bytes: 128 << 10,
            client_backlog_bytes: 16 << 20,
            shard_inbox_bytes: 64 << 20,
            uncommitted_bytes: 8 << 20,
            part_bytes: 512 << 10,
            repair_bytes_per_second: 48 << 20,
            journal_target_bytes: 256 << 20,
            journal_segment_bytes: 32 << 20,
        }
    }
}

impl Limits {
    /// Returns what held messages leave of an outbox to other sends. It is smaller than an actor's
    /// parking quota, so a flood through it is parked by its recipient and adds nothing to what is held.
    pub(crate) fn get_outbox_reserve_bytes(&self) -> usize {
        self.shard_outbox_bytes.div_ceil(8)
    }

    /// Returns the window of a lane that has just opened, which no lane's window falls below.
    pub(crate) fn get_min_window_bytes(&self) -> usize {
        (self.receive_window_bytes / 16).clamp(1, 64 << 10)
    }
}

/// Timeouts. They affect availability and cost only.
#[derive(Clone, Debug, Serialize)]
pub struct Timeouts {
    /// Silence or a stalled disk for this long makes a replica's partners report it. They report up to
    /// 600 ms sooner if its process does not answer pings either.
    pub failure: Duration,
    /// How long a receipt may stay unrecorded in the hope of sharing a record with a later send.
    pub receipt_delay: Duration,
    /// How long a message may wait unhandled before it is parked in the inbox journal.
    pub park_delay: Duration,
    /// How long a call of a batch handler may hold several actors before each runs again alone.
    pub batch_call: Duration,
    /// How long a step actor without voters may hold up a sender before it discards its oldest votes.
    /// With `Duration::MAX` it keeps them all.
    pub unused_votes: Duration,
    /// A pair that has sent nothing for one to two such intervals is reclaimed.
    pub idle_pair: Duration,
    /// The interval between a standby's deltas.
    pub standby_interval: Duration,
    /// After a restart of the whole cluster, how long the controller waits for one more node before
    /// it moves the absent nodes' shards.
    pub cold_start: Duration,
    /// How long membership must be stable before shards move to restore balance.
    pub rebalance_delay: Duration,
    /// How long a node must be overloaded before it gives a shard to a partner with spare time, and
    /// the least time between two such moves of one node. `Duration::MAX` turns them off.
    pub overload: Duration,
    /// How late a timer, a message or a step must be for monitoring to call the run behind.
    pub behind: Duration,
    /// How long work must make no progress for monitoring to call the run stalled.
    pub stall: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            failure: Duration::from_millis(800),
            receipt_delay: Duration::from_millis(150),
            park_delay: Duration::from_secs(2),
            batch_call: Duration::from_secs(1),
            unused_votes: if planted_bug!(PausedActorLosesVotes) {
                Duration::from_secs(10)
            } else {
                Duration::MAX
            },
            idle_pair: Duration::from_secs(5),
            standby_interval: Duration::from_secs(1),
            cold_start: Duration::from_secs(2),
            rebalance_delay: Duration::from_secs(2),
            overload: Duration::from_secs(5),
            behind: Duration::from_secs(1),
            stall: Duration::from_secs(10),
        }
    }
}
