//! Checks that queues and journals stay within their limits.
//!
//! A limit admits work while any room is left, so each bound allows for the largest overshoot.

use std::collections::{BTreeMap, BTreeSet};

use seqmail_core::format::message::DELIVERY_OVERHEAD_BYTES;
use seqmail_core::id::{ActorId, ShardId};
use seqmail_core::journal::BLOCK_BYTES;
use seqmail_core::placement::ShardMap;
use seqmail_core::status::{NodeStatus, ShardStatus};

use super::{Violation, ensure};
use crate::config::WorldConfig;
use crate::step_model::ModelTraffic;
use crate::workload::MAX_MULTICAST_RECIPIENTS;

/// More than what one pair or timer adds to a checkpoint.
const PAIR_BYTES: usize = 64;
/// More than what one shard adds to the table and to the controller's log.
const ASSIGNMENT_BYTES: usize = 1024;
/// The least bound of queues that grow without a confirmed cycle, as `docs/flow-control.md` states.
const MIN_GROWTH_BYTES: usize = 4 << 20;
/// Allows three times that bound for possible cycles, and once more for actors without voters.
const GROWTH_BOUND_FACTOR: usize = 4;

pub(crate) struct Bounds<'a> {
    pub config: &'a WorldConfig,
    pub node_count: usize,
    pub shard_map: ShardMap,
    /// Clients included.
    pub actor_count: usize,
    /// The cost of all deliveries so far.
    pub sent_bytes: usize,
    /// The sender of each pair that ends at a step actor.
    pub step_senders: Vec<ActorId>,
    /// Each (sender, recipient) whose recipient has been held.
    pub held_pairs: Vec<(ActorId, ActorId)>,
    /// Empty unless the world runs a step model.
    pub model: ModelTraffic,
    pub max_retry_bytes: BTreeMap<ActorId, usize>,
}

impl Bounds<'_> {
    /// Checks the outboxes and the disk.
    pub fn check_node(&self, status: &NodeStatus, disk_bytes: usize) -> Result<(), Violation> {
        let limits = &self.config.limits;
        let message_bytes = self.get_workload_message_bytes();
        // Each turn in progress was admitted against the same room.
        let turn_bytes = limits.shard_outbox_bytes + MAX_MULTICAST_RECIPIENTS * message_bytes;
        for shard in &status.shards {
            // A pair that a step actor holds does not count against the limit, and is refused from
            // then on, so each adds one turn's sends.
            let is_local = |sender: &&ActorId| self.shard_map.get_shard(**sender) == shard.shard;
            let model_senders = self.model.pair_bytes.keys().map(|(sender, _)| sender);
            let pair_count = self.step_senders.iter().chain(model_senders).filter(is_local).count();
            // The outbox refuses no send of a retry or a paced turn that has waited for room.
            let retries = self.max_retry_bytes.iter().chain(&self.model.max_turn_bytes);
            let retries = retries.filter(|(sender, _)| is_local(sender));
            let retry_bytes = retries.map(|(_, byte_count)| *byte_count).max().unwrap_or(0);
            let turn_bytes = turn_bytes.max(limits.shard_outbox_bytes + retry_bytes);
            let max_outbox_bytes = (shard.actor_count as usize + pair_count) * turn_bytes
                + self.sum_reserve_bytes(shard.shard, message_bytes.max(retry_bytes));
            ensure!(
                shard.outbox_bytes as usize <= max_outbox_bytes,
                Bounded,
                "the outbox of {shard:?} is over {max_outbox_bytes} bytes"
            );
        }
        // A journal grows while its checkpoints are written, and its ends occupy whole files.
        let sent_bytes = self.sent_bytes + self.model.pair_bytes.values().sum::<usize>();
        let max_bytes = 2 * self.get_journal_target(sent_bytes) + 3 * limits.journal_segment_bytes;
        ensure!(
            disk_bytes <= max_bytes,
            Bounded,
            "a disk holds {disk_bytes} bytes, over {max_bytes}"
        );
        Ok(())
    }

    /// `has_growth` says whether a queue of the shard may have grown without a confirmed cycle.
    pub fn check_inbox(&self, shard: &ShardStatus, has_growth: bool) -> Result<(), Violation> {
        let limits = &self.config.limits;
        // A mailbox is parked whole, and it can hold the window of each node's lane.
        let mailbox_bytes = self.node_count
            * (limits.receive_window_bytes / 16 + self.get_workload_message_bytes());
        // A client that has less than a batch parked may park a mailbox beyond the limit. The oldest
        // message of that batch can keep another.
        let client_bytes = self.config.get_max_acknowledgement_batch_bytes() + 2 * mailbox_bytes;
        // Beyond the limit, a step actor parks two votes of each voter and one ordinary turn's
        // input. Each can keep a whole parked mailbox, as can the turn that is running.
        let local = self.iter_step_actors().filter(|(home, _)| *home == shard.shard);
        let voter_counts: Vec<_> = local.map(|(_, voter_count)| voter_count).collect();
        let pair_count: usize = voter_counts.iter().sum();
        // Each step of vote delay beyond the first adds a vote.
        let graph = &self.config.workload.step_graph;
        let vote_count = 1 + graph.vote_delay.max(graph.reduction_delay).unwrap_or(1);
        let mailbox_count = 1 + vote_count * pair_count + 2 * voter_counts.len();
        let mut max_bytes = limits.shard_inbox_bytes
            + mailbox_count * mailbox_bytes
            + self.config.count_client_mailboxes() * client_bytes;
        if has_growth {
            let vote_bytes = pair_count * graph.step_count * self.get_workload_message_bytes();
            let growth_bytes = (limits.shard_inbox_bytes / 2).max(MIN_GROWTH_BYTES);
            max_bytes += vote_bytes.min(GROWTH_BOUND_FACTOR * growth_bytes);
        }
        // A step model has confirmed cycles, which no node reports. Their bound exceeds all its messages.
        for ((_, recipient), byte_count) in &self.model.pair_bytes {
            if self.shard_map.get_shard(*recipient) == shard.shard {
                max_bytes += byte_count;
            }
        }
        ensure!(
            shard.parked_bytes as usize <= max_bytes,
            Bounded,
            "the inbox of {shard:?} is over {max_bytes} bytes"
        );
        Ok(())
    }

    fn get_workload_message_bytes(&self) -> usize {
        self.config.workload.max_payload_bytes + DELIVERY_OVERHEAD_BYTES
    }

    /// Checks a journal whose truncation has caught up, in a cluster that holds no message.
    pub fn check_idle_journal(&self, status: &NodeStatus) -> Result<(), Violation> {
        let (byte_count, max_bytes) = (status.journal_bytes as usize, self.get_journal_target(0));
        ensure!(
            byte_count <= max_bytes,
            Bounded,
            "an idle journal has {byte_count} bytes, over {max_bytes}"
        );
        Ok(())
    }

    /// Returns what the held recipients of `shard` can add to its outbox: for each, the reserve that
    /// remains and one message. The reserve starts at an eighth of the limit, and shrinks with the
    /// square of the held bytes.
    fn sum_reserve_bytes(&self, shard: ShardId, message_bytes: usize) -> usize {
        let pairs =
            self.held_pairs.iter().filter(|(sender, _)| self.shard_map.get_shard(*sender) == shard);
        let recipients: BTreeSet<_> = pairs.map(|(_, recipient)| recipient).collect();
        let limit_bytes = self.config.limits.shard_outbox_bytes;
        let total_bytes = recipients.iter().fold(limit_bytes, |held_bytes, _| {
            let share = (limit_bytes as f64 / held_bytes as f64).powi(2);
            held_bytes + (limit_bytes.div_ceil(8) as f64 * share).ceil() as usize + message_bytes
        });
        total_bytes - limit_bytes
    }

    /// Iterates over the shard and the number of voters of each step actor.
    fn iter_step_actors(&self) -> impl Iterator<Item = (ShardId, usize)> {
        let graph = &self.config.workload.step_graph;
        let vertices = graph.iter_actors().zip(&graph.vertices);
        let reducers = graph.get_reducers().into_iter().flatten().zip([graph.vertices.len(), 1]);
        vertices
            .filter(|(_, vertex)| !vertex.voters.is_empty())
            .map(|(actor, vertex)| {
                (actor, vertex.voters.len() + usize::from(graph.reduction_delay.is_some()))
            })
            .chain(reducers)
            .map(|(actor, voter_count)| (self.shard_map.get_shard(actor), voter_count))
    }

    /// Returns the size that `Limits::journal_target_bytes` promises. Each part of a checkpoint
    /// can occupy a block of its own, and a checkpoint can hold any message twice: outbox and inbox.
    fn get_journal_target(&self, message_bytes: usize) -> usize {
        let WorldConfig { limits, workload, .. } = self.config;
        let shard_count = usize::from(self.shard_map.shard_count);
        let actor_bytes = workload.max_state_bytes + self.actor_count * PAIR_BYTES;
        let data_bytes =
            self.actor_count * actor_bytes + shard_count * ASSIGNMENT_BYTES + 2 * message_bytes;
        let part_count = shard_count + 2 + data_bytes / limits.part_bytes;
        limits.journal_target_bytes.max(3 * (data_bytes + part_count * BLOCK_BYTES))
    }
}
