//! A primary's view of one other replica: find its position, then send it updates.

use std::mem;
use std::time::Duration;

use super::update_queue::{Fragment, UpdateQueue};
use super::{LocalCopy, Transmit};
use crate::format::peer::ReplicationMessage;
use crate::id::{NodeId, Position, RecordIndex};
use crate::image::{PendingTransfer, ShardImage, ShardLog, Update};
use crate::rate_limit::RateLimit;
use crate::time::Instant;

/// A replica holds a probe until it can answer, so this covers only one that restarted meanwhile.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// What a ready standby may be sent beyond the repair rate, for each byte of the shard's records. An
/// update is at most this many times its records: a whole state replaces patches of half its size,
/// and a full copy a delta of a quarter of its size. So updates get shorter at any write rate.
const CREDIT_FACTOR: usize = 8;

pub(super) struct Feed {
    pub peer: NodeId,
    /// The outstanding probe's nonce, and when to repeat it.
    probe: Option<(u64, Instant)>,
    /// The replica's position once it has applied `queue`. `None` until it answers a probe.
    pub queued: Option<Position>,
    pub durable: Position,
    /// From its answer to the last probe.
    pub has_every_commit: bool,
    pub queue: UpdateQueue,
    /// A standby's next delta, while it waits for its outbox chunks to be released.
    pub pending_transfer: Option<PendingTransfer>,
    /// The primary's position when it queued a standby's update. A chunk that the update omits is
    /// released only in histories that reach this record, so the update waits for its commit.
    queued_at_index: RecordIndex,
    /// When the next background fragment, which is charged already, may be sent.
    reserved_at: Option<Instant>,
    /// What may be sent of the queued background update without the repair rate.
    credit_bytes: usize,
    /// The end of the last full copy that was queued for a standby.
    copy_end: Position,
}

impl Feed {
    pub fn new(peer: NodeId) -> Self {
        Self {
            peer,
            probe: None,
            queued: None,
            durable: Position::default(),
            has_every_commit: false,
            queue: UpdateQueue::default(),
            pending_transfer: None,
            queued_at_index: RecordIndex(0),
            reserved_at: None,
            credit_bytes: 0,
            copy_end: Position::default(),
        }
    }

    pub fn reset(&mut self) {
        self.queue.interrupt();
        *self = Self { queue: mem::take(&mut self.queue), ..Self::new(self.peer) };
    }

    pub fn has_unconfirmed_update(&self) -> bool {
        self.queued.is_some_and(|queued| queued != self.durable)
    }

    pub fn push_update(&mut self, update: Update) {
        self.queued = Some(update.end);
        self.queue.push(update);
    }

    /// Queues `pending_transfer`. Every change to `image` must be in a sealed record.
    pub fn push_pending_transfer(&mut self, image: &ShardImage) {
        if let Some(pending_transfer) = self.pending_transfer.take() {
            self.queued_at_index = image.position.get_record_index();
            if pending_transfer.get_base().is_none() {
                self.copy_end = pending_transfer.get_end();
            }
            self.push_update(pending_transfer.finish(image));
        }
    }

    /// Records the base of a standby's next delta, once its position is known. The backup needs it
    /// too, because a takeover starts with that delta.
    pub fn retain_patches(&self, log: &mut ShardLog) {
        if self.queued.is_some() {
            log.record_standby_index(Some(self.durable.max(self.copy_end).get_record_index()));
        }
    }

    /// Call when a delta is due. Only later records count for it.
    pub fn reset_credit(&mut self) {
        self.credit_bytes = 0;
    }

    /// Call on a standby's feed for each record. A new standby gets no credit, since many are
    /// filled at once after a failure.
    pub fn count_record(&mut self, byte_count: usize, copy: &LocalCopy) {
        if copy.is_ready_standby(self.peer) {
            self.credit_bytes = self.credit_bytes.saturating_add(CREDIT_FACTOR * byte_count);
        }
    }

    pub fn probe_if_unknown(&mut self, now: Instant, copy: &mut LocalCopy) {
        if self.queued.is_some() || self.probe.is_some_and(|(_, repeat_at)| now < repeat_at) {
            return;
        }
        copy.next_nonce += 1;
        // A repeat keeps its nonce, so that a reply slower than the interval still counts.
        let nonce = self.probe.map_or(copy.next_nonce, |(nonce, _)| nonce);
        self.probe = Some((nonce, now + PROBE_INTERVAL));
        copy.send(self.peer, ReplicationMessage::Probe { nonce });
    }

    pub fn handle_message(&mut self, message: &ReplicationMessage) {
        match *message {
            ReplicationMessage::ProbeReply {
                nonce,
                applied,
                durable,
                next_fragment,
                has_every_commit,
            } if self.probe.is_some_and(|(expected, _)| expected == nonce) => {
                let queued = self.queue.resume(next_fragment).unwrap_or(applied);
                (self.probe, self.queued, self.durable) = (None, Some(queued), durable);
                self.has_every_commit = has_every_commit;
            }
            ReplicationMessage::Durable { position } => {
                self.durable = position;
                self.queue.confirm(position);
            }
            ReplicationMessage::Mismatch if self.queued.is_some() => self.reset(),
            _ => {}
        }
    }

    /// A standby's committed update goes behind live traffic. A large one goes at the repair rate
    /// plus its credit, and a routine delta never waits behind another shard's full copy.
    pub fn poll_background_fragment(
        &mut self,
        now: Instant,
        copy: &mut LocalCopy,
        get_backlog: impl Fn(NodeId) -> usize,
        repair_limit: &mut RateLimit,
    ) -> Option<Transmit> {
        let part_bytes = copy.config.limits.part_bytes;
        let can_send = !self.queue.is_empty()
            && (copy.commit_index.covers(self.queued_at_index)
                || planted_bug!(StandbyAheadOfCommit))
            && get_backlog(self.peer) < part_bytes;
        if !can_send {
            return None;
        }
        let length = self.queue.get_next_length(part_bytes);
        if self.credit_bytes >= length {
            self.credit_bytes -= length;
        } else if !self.queue.is_next_routine(part_bytes) {
            // Reservations serve the shards in turn, or the first could use the whole rate.
            let reserved_at = *self.reserved_at.get_or_insert_with(|| {
                let ready_at = repair_limit.get_ready_at();
                repair_limit.charge(now, length);
                ready_at
            });
            if now < reserved_at {
                return None;
            }
            self.reserved_at = None;
        }
        Some(take_fragment(&mut self.queue, self.peer, copy))
    }
}

/// Updates that commits wait for may fill the link further than messages may, so replication has
/// reserved capacity.
pub(super) fn poll_urgent_fragment(
    queue: &mut UpdateQueue,
    peer: NodeId,
    copy: &mut LocalCopy,
    get_backlog: impl Fn(NodeId) -> usize,
) -> Option<Transmit> {
    (!queue.is_empty() && get_backlog(peer) < 16 * copy.config.limits.part_bytes)
        .then(|| take_fragment(queue, peer, copy))
}

fn take_fragment(queue: &mut UpdateQueue, peer: NodeId, copy: &mut LocalCopy) -> Transmit {
    let Fragment { header, id, body } =
        queue.take_fragment(copy.config.limits.part_bytes, &mut copy.next_nonce);
    copy.build_transmit(peer, ReplicationMessage::Update(header, id), body)
}
