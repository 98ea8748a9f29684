//! A shard whose turns another thread starts and finishes, without access to the node.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Node;
use super::lendable::Loan;
use super::shards::LocalShard;
use super::turn_summary::TurnSummary;
use crate::config::Limits;
use crate::format::peer::{PeerMessage, ReplicationMessage};
use crate::id::{ActorId, Epoch, NodeId, Position, ShardId};
use crate::metrics::Work;
use crate::shard::ShardHost;
use crate::time::{Instant, Now};
use crate::turn::{Admission, TurnBatch};

/// The node may recall the shard at any time, and does so at every tick and table change. A recall
/// waits for no handler. Pass the loan to [`Node::end_loan`] after a few milliseconds, since a lent
/// shard commits and releases nothing.
pub struct ShardLoan {
    shard: ShardId,
    /// It is never accessed while a handler runs.
    slot: Loan<LocalShard>,
    now: Now,
    limits: Limits,
    admission: Arc<Admission>,
    summaries: Vec<TurnSummary>,
    durations: Vec<(ActorId, Duration)>,
}

/// The shards that have a ready turn and are not lent.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadyWork {
    pub shard_count: usize,
    /// An estimate. A pass that only finds the votes of a step counts as none.
    pub turn_count: usize,
}

/// A `ReplicationMessage::Durable` for a lent shard. It follows each record, so a recall for it
/// would often wait for a long delivery.
pub(super) struct DeferredAck {
    pub peer: NodeId,
    pub shard: ShardId,
    pub epoch: Epoch,
    pub position: Position,
}

impl ShardLoan {
    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Advances both clocks to `monotonic`. Only the node may see a step of the wall clock.
    pub fn advance_time(&mut self, monotonic: Instant) {
        let elapsed = monotonic - self.now.monotonic;
        self.now.monotonic = self.now.monotonic + elapsed;
        self.now.wall += elapsed.as_micros() as u64;
    }

    /// Like [`Node::start_turns`]. It also returns false after a recall.
    #[inline]
    pub fn start_turns(&mut self, batch: &mut TurnBatch) -> bool {
        let result = self.slot.access(|local| {
            local.has_ready_turn(&self.limits)
                && local.start_turns(self.now.wall, &self.limits, &self.admission, true, batch)
        });
        result == Some(true)
    }

    /// Takes the effects of turns that this loan has started. After a recall it returns false, and
    /// they must go to [`Node::finish_turns`].
    #[inline]
    #[must_use]
    pub fn finish_turns(&mut self, batch: &mut TurnBatch) -> bool {
        let owner = batch.get_turns()[0].owner;
        assert_eq!(owner.shard, self.shard, "the turns are of another shard");
        let result = self.slot.access(|local| {
            let (host, log) =
                local.get_owner(owner).expect("a primary stops only after its recall");
            host.finish_turns(self.now, &self.limits, log, batch, |turn, host| {
                self.summaries.push(TurnSummary::new(turn, Some(host)));
            });
        });
        result.is_some()
    }

    /// Like [`Node::record_turn_duration`].
    #[inline]
    pub fn record_turn_duration(&mut self, actor: ActorId, duration: Duration) {
        self.durations.push((actor, duration));
    }
}

impl Node {
    pub fn count_ready_work(&self) -> ReadyWork {
        self.shards.count_ready_work(&self.config.limits)
    }

    pub fn has_loan(&self) -> bool {
        self.shards.has_loan()
    }

    /// Reports that the driver has woken or started `count` threads for lent shards.
    pub fn record_worker_wakeups(&mut self, count: usize) {
        self.meter.work_counts[Work::LoanWakeup] += count as u64;
    }

    /// Whether ready turns can run under loans. The suspects of a crash need [`Node::start_turns`].
    pub fn can_lend(&self) -> bool {
        self.admission.is_some() && !self.crashes.has_suspects()
    }

    /// Whether the steps wait for their period, so that an earlier end of their turns gains nothing.
    pub fn is_step_rate_limited(&self) -> bool {
        self.schedule.is_step_rate_limited(self.now)
    }

    /// Lends a shard that has a ready turn.
    pub fn lend_shard(&mut self) -> Option<ShardLoan> {
        let admission = self.admission.clone().filter(|_| self.can_lend())?;
        let (now, limits) = (self.get_now(), self.config.limits.clone());
        let (shard, slot) = self.shards.lend_shard(&limits)?;
        self.meter.work_counts[Work::Loan] += 1;
        Some(ShardLoan {
            shard,
            slot,
            now,
            limits,
            admission,
            summaries: Vec::new(),
            durations: Vec::new(),
        })
    }

    /// Call [`Node::flush`] soon afterwards.
    pub fn end_loan(&mut self, loan: ShardLoan) {
        self.pending_inputs.needs_full_flush = true;
        self.shards.end_loan(loan.shard, &loan.slot);
        loan.summaries.iter().for_each(|summary| self.record_summary(summary));
        for (actor, duration) in loan.durations {
            self.record_turn_duration(actor, duration);
        }
    }

    /// Returns every actor to the general path for a while, which changes no result. For tests.
    pub fn spill_inputs(&mut self) {
        for shard in self.shards.iter_ids().collect::<Vec<_>>() {
            self.shards.update_host(shard, ShardHost::spill_all_planes);
        }
    }

    /// Recalls `shard`, so that a handler that runs long delays no other actor. Returns false if its
    /// borrower is starting or finishing a turn.
    pub fn try_recall_shard(&mut self, shard: ShardId) -> bool {
        self.pending_inputs.needs_full_flush = true;
        self.shards.try_recall(shard)
    }

    /// Handles the deferred acks of the shards that have returned.
    pub(super) fn handle_deferred_acks(&mut self) {
        for ack in mem::take(&mut self.deferred_acks) {
            let DeferredAck { peer, shard, epoch, position } = ack;
            let message = ReplicationMessage::Durable { position };
            let message = PeerMessage::Replication { shard, epoch, message };
            self.handle_peer_message(peer, message, (&Bytes::new()).into())
                .expect("an ack has no body");
        }
    }
}
