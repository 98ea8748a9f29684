//! Reclaims idle pairs, so that memory follows live pairs and not all pairs ever used.
//!
//! The sender forgets a pair only when none of its messages is in the outbox, and says so with a
//! `Close` that commits after their release. No later primary can resend them. A stale primary
//! could, so the `Close` also carries a table version in which every earlier primary is gone, and
//! the receiver takes no more data from a node with an older table. Nor does it take an earlier lane of
//! the same process. If the pair is used again, it starts above all its earlier numbers.
//!
//! A client resolves its sends by its pairs' counts, so its pairs are kept. `turn/edge_history.rs`
//! says which of the pairs that carry votes are.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use rustc_hash::{FxHashMap, FxHashSet};

use super::ShardHost;
use super::inbox::Origin;
use super::inputs::ActorInputs;
use crate::config::NodeConfig;
use crate::format::chunk::{ChunkView, ChunkWriter};
use crate::format::message::Message;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::format::{decode_value, encode_value};
use crate::id::{ActorId, CLIENT_GROUP, GroupId, SequenceNumber, Slot};
use crate::image::{ActorImage, ChunkId, EdgeChange, ShardLog};
use crate::time::Instant;
use crate::turn::{Admission, Application};

/// The longest mailbox that is searched for a single close.
const MAX_SEARCHED_LENGTH: usize = 64;
/// Bounds a tick, during which the node sends no heartbeat.
const MAX_TICK_CLOSE_COUNT: usize = 1 << 15;

pub(super) struct Reclamation {
    /// The table version in which this primary started.
    start_version: u64,
    /// Data from a node with an older table may contain messages of reclaimed pairs.
    pub min_table_version: u64,
    /// A sweep visits each actor once in `Timeouts::idle_pair`.
    sweep_started_at: Instant,
    next_slot: usize,
    /// Closes of pairs whose messages are still in the mailbox, by recipient and sender. Each is
    /// also parked, since its sender never repeats it.
    deferred: BTreeMap<(Slot, ActorId), (PairClose, ChunkId)>,
    /// By recipient and sender, how far the current deliveries have moved the pairs that restarted.
    shifts: BTreeMap<Slot, FxHashMap<ActorId, u64>>,
    /// The descending indexes of idle outbound pairs that wait for a later tick.
    postponed: BTreeMap<Slot, Vec<usize>>,
    /// The idle (sender, recipient) pairs that had a delivery in the outbox when this sweep started.
    /// Without them, the sweep closes no pair.
    unacknowledged_pairs: Option<FxHashSet<(ActorId, ActorId)>>,
    /// Whether the next sweep needs those. Most pairs that carry votes are never closed.
    may_have_reclaimable_pair: bool,
}

#[derive(Clone, Copy)]
pub(super) struct PairClose {
    slot: Slot,
    sender: ActorId,
    last_sequence: SequenceNumber,
    table_version: u64,
}

/// Pairs with messages in a mailbox that have moved to the indexes of removed pairs.
#[derive(Default)]
struct PairMoves {
    /// From each pair's index to the one that its envelopes still have.
    original_indexes: FxHashMap<u32, u32>,
}

impl PairMoves {
    fn record_move(&mut self, from_index: u32, to_index: u32) {
        let original_index = self.original_indexes.remove(&from_index).unwrap_or(from_index);
        self.original_indexes.insert(to_index, original_index);
    }

    fn apply(self, inputs: &mut ActorInputs) {
        if self.original_indexes.is_empty() {
            return;
        }
        let moves = self.original_indexes.into_iter().map(|(index, original)| (original, index));
        let indexes: FxHashMap<_, _> = moves.collect();
        inputs.open_mailbox().replace_pair_indexes(|index| *indexes.get(&index).unwrap_or(&index));
    }
}

/// Tells which outbound pairs may be closed. Most have the groups of the one before.
struct VoteGroups<'a> {
    application: &'a Application,
    /// The last argument and result of `may_carry_votes`.
    last_answer: Option<((GroupId, GroupId), bool)>,
}

impl VoteGroups<'_> {
    fn is_reclaimable(&mut self, sender: &ActorImage, recipient: ActorId) -> bool {
        let groups = (sender.id.group, recipient.group);
        self.last_answer.take_if(|(last_groups, _)| *last_groups != groups);
        let (_, may_carry_votes) = *self
            .last_answer
            .get_or_insert_with(|| (groups, may_carry_votes(self.application, groups)));
        !may_carry_votes
            || sender
                .get_edge_history()
                .is_some_and(|it| it.reclaimable_recipients.contains(&recipient))
    }
}

/// A type's voter groups never change, but this code may lack the recipient's type.
fn may_carry_votes(application: &Application, (sender, recipient): (GroupId, GroupId)) -> bool {
    application.groups.get(&recipient).is_none_or(|group| group.voter_groups.contains(&sender))
}

impl PairClose {
    pub fn new(
        slot: Slot,
        sender: ActorId,
        last_sequence: SequenceNumber,
        notice: &[u8],
    ) -> Option<Self> {
        Some(Self { slot, sender, last_sequence, table_version: decode_value(notice).ok()? })
    }
}

impl Reclamation {
    /// A lane to this primary opens only under a table that is newer than every `Close` which its
    /// predecessors received, so `min_table_version` need not be durable.
    pub fn new(now: Instant, start_version: u64) -> Self {
        Self {
            start_version,
            min_table_version: 0,
            sweep_started_at: now,
            next_slot: usize::MAX,
            deferred: BTreeMap::new(),
            shifts: BTreeMap::new(),
            postponed: BTreeMap::new(),
            unacknowledged_pairs: None,
            may_have_reclaimable_pair: true,
        }
    }

    /// Call for each `Close` that is received, before any later section is read.
    #[cold]
    pub fn fence_senders(&mut self, notice: &[u8]) {
        let version =
            if planted_bug!(NoReclamationFence) { 0 } else { decode_value(notice).unwrap_or(0) };
        self.min_table_version = self.min_table_version.max(version);
    }
}

impl ShardHost {
    /// Continues the sweep. A pair is closed at the second visit that finds it unused.
    pub fn reclaim_idle_pairs(
        &mut self,
        now: Instant,
        config: &NodeConfig,
        admission: &Admission,
        log: &mut ShardLog,
    ) {
        let progress =
            (now - self.reclamation.sweep_started_at).div_duration_f64(config.timeouts.idle_pair);
        let end_slot = (self.runtimes.len() as f64 * progress.min(1.0)) as usize;
        let application = self.application.clone();
        let mut vote_groups = VoteGroups { application: &application, last_answer: None };
        for slot in Slot::iter_range(self.reclamation.next_slot..end_slot) {
            let mut actor = log.image.get_actor_mut(slot);
            let sender = actor.id;
            assert_eq!(
                actor.inbound.count_pending_messages()
                    + self.runtimes[slot].inputs.get_planes().get_vote_count(),
                self.runtimes[slot].inputs.get_counts().message_count,
                "actor {sender} must have one message for each pending sequence number"
            );
            let pair_count =
                if sender.group == CLIENT_GROUP { 0 } else { actor.outbound.get_length() };
            // A paused pair stays, because a paced timer waits only for the pairs that exist.
            let is_closable = |index: &usize| {
                let recipient = actor.outbound.get_peer(*index);
                let was_idle = actor.get_outbound_mut().set_idle_flag(*index);
                let is_reclaimable = vote_groups.is_reclaimable(&actor, recipient);
                self.reclamation.may_have_reclaimable_pair |= is_reclaimable;
                let unacknowledged_pairs = self.reclamation.unacknowledged_pairs.as_ref();
                was_idle
                    && is_reclaimable
                    && unacknowledged_pairs.is_some_and(|it| !it.contains(&(sender, recipient)))
                    && admission.check_room(sender, recipient).is_ok()
            };
            let idle: Vec<_> = (0..pair_count).rev().filter(is_closable).collect();
            self.reclamation.postponed.remove(&slot);
            self.reclamation.postponed.extend((!idle.is_empty()).then_some((slot, idle)));
            if self.runtimes[slot].step.is_some() {
                self.remove_former_voters(slot, log);
            }
            self.runtimes[slot].inputs.free_if_unused();
            if self.runtimes[slot].schedule.is_waiting_for_room {
                self.runtimes[slot].failures.iter_mut().for_each(|it| it.expire_blockers());
                self.room_waiters.request_check();
            }
        }
        let mut max_count = MAX_TICK_CLOSE_COUNT;
        for slot in self.reclamation.postponed.keys().copied().collect::<Vec<_>>() {
            max_count -= self.close_postponed_pairs(slot, max_count, log);
        }
        log.request_commit_of_closes();
        self.reclamation.next_slot = self.reclamation.next_slot.max(end_slot);
        if progress >= 1.0 {
            self.start_sweep(now, log);
        }
    }

    /// Closes those of the actor's first `max_count` postponed pairs that are still idle. Returns how
    /// many it has looked at.
    #[inline]
    fn close_postponed_pairs(&mut self, slot: Slot, max_count: usize, log: &mut ShardLog) -> usize {
        let Some(indexes) = self.reclamation.postponed.get_mut(&slot) else { return 0 };
        let (count, outbound) = (indexes.len().min(max_count), &log.image.get_actor(slot).outbound);
        let idle: Vec<_> =
            indexes.drain(..count).filter(|index| outbound.is_dormant(*index)).collect();
        if indexes.is_empty() {
            self.reclamation.postponed.remove(&slot);
        }
        if !idle.is_empty() {
            log.remove_recipients(slot, &idle, &encode_value(&self.reclamation.start_version));
        }
        count
    }

    /// Records that the pair's first message follows number `base`, if it may carry votes.
    pub(super) fn record_base_count(
        &mut self,
        slot: Slot,
        sender: ActorId,
        base: SequenceNumber,
        log: &mut ShardLog,
    ) {
        if base >= SequenceNumber::FIRST
            && may_carry_votes(
                &self.application,
                (sender.group, log.image.get_actor(slot).id.group),
            )
        {
            self.runtimes[slot].step.iter_mut().for_each(|it| it.scan.has_base_counts = true);
            log.record_edge_change(slot, EdgeChange::SetSenderBase(sender, base.0));
        }
    }

    /// Removes the pairs that existed only to name a voter, which no sender will close.
    fn remove_former_voters(&mut self, slot: Slot, log: &mut ShardLog) {
        let ActorImage { inbound, voters, .. } = log.image.get_actor(slot);
        let is_unused = |index: &usize| {
            inbound.get_last_received(*index) < SequenceNumber::FIRST
                && inbound.get_peer(*index).group != CLIENT_GROUP
        };
        let mut indexes: Vec<_> = (0..inbound.get_length()).filter(is_unused).collect();
        if !indexes.is_empty() {
            let mut is_voter = vec![false; inbound.get_length()];
            voters.iter().for_each(|index| is_voter[*index as usize] = true);
            indexes.retain(|index| !is_voter[*index]);
        }
        let mut moves = PairMoves::default();
        for index in indexes.into_iter().rev() {
            self.remove_pair(slot, index, Some(&mut moves), log);
        }
        moves.apply(&mut self.runtimes[slot].inputs);
        log.forget_oldest_voters(slot);
    }

    /// Forgets the receiving end of a pair once its messages are handled, unless it is used again.
    pub(super) fn close_pair(&mut self, close: PairClose, log: &mut ShardLog) {
        // Many closes would each search a long mailbox, so they wait for the sweep, which does it once.
        let is_short =
            self.runtimes[close.slot].inputs.get_counts().message_count <= MAX_SEARCHED_LENGTH;
        let mut moves = PairMoves::default();
        if self.apply_close(close, is_short.then_some(&mut moves), log) {
            return moves.apply(&mut self.runtimes[close.slot].inputs);
        }
        let PairClose { slot, sender, last_sequence, table_version } = close;
        let tag =
            DeliveryTag::new(log.image.get_actor(slot).id, last_sequence, DeliveryKind::Close);
        let mut chunk = ChunkWriter::default();
        chunk.write_message(
            Message { actor: sender, payload: &encode_value(&table_version) },
            [tag],
        );
        let entry = (close, log.add_inbox_chunk(chunk.finish().into()));
        if let Some((_, replaced_id)) = self.reclamation.deferred.insert((slot, sender), entry) {
            log.remove_chunk(replaced_id);
        }
    }

    /// Starts the next life of a pair whose close is still deferred, after number `previous`. The
    /// messages that wait move up to end at that number, so the sender is not kept waiting for them.
    pub(super) fn restart_pair(
        &mut self,
        slot: Slot,
        index: usize,
        previous: SequenceNumber,
        log: &mut ShardLog,
    ) {
        self.spill_planes(slot, log);
        let inbound = &log.image.get_actor(slot).inbound;
        let (sender, recorded) = (inbound.get_peer(index), inbound.get_last_recorded(index));
        let distance = previous
            .count_since(inbound.get_last_received(index))
            .expect("the next life has higher numbers");
        if inbound.get_pending_count(index) > 0 {
            *self.reclamation.shifts.entry(slot).or_default().entry(sender).or_default() +=
                distance;
        }
        log.restart_sender(slot, index, recorded.add_count(distance));
    }

    /// Gives the parked messages of restarted pairs their new numbers, and rewrites each chunk once.
    /// It must be in the same record as the restarts.
    #[inline]
    pub(super) fn renumber_parked_messages(&mut self, log: &mut ShardLog) {
        if !self.reclamation.shifts.is_empty() {
            self.renumber_chunks(log);
        }
    }

    fn renumber_chunks(&mut self, log: &mut ShardLog) {
        // The recipients of a multicast share a chunk, so all shifts are collected before a rewrite.
        let (mut chunk_ids, mut distances_by_recipient) = (BTreeSet::new(), FxHashMap::default());
        while let Some((slot, distances)) = self.reclamation.shifts.pop_first() {
            let &ActorImage { id: recipient, ref inbound, .. } = log.image.get_actor(slot);
            let mailbox = self.runtimes[slot].inputs.open_mailbox();
            let mailbox_chunk_ids = (mailbox.iter_envelopes(..mailbox.get_parked_count()))
                .filter(|envelope| {
                    distances.contains_key(&inbound.get_peer(envelope.pair_index as usize))
                })
                .filter_map(|envelope| {
                    match self.inbox.sections[envelope.section as usize].origin {
                        Origin::Parked(id) => Some(id),
                        Origin::Lane(_) => None,
                    }
                });
            chunk_ids.extend(mailbox_chunk_ids);
            distances_by_recipient.insert(recipient, distances);
        }
        for id in chunk_ids {
            let stored = log.image.find_chunk(id).expect("a parked message is in the image");
            let (mut deliveries, mut chunk) = (Vec::new(), ChunkWriter::default());
            ChunkView::parse_valid(stored).visit_deliveries(|message, offset, tag| {
                let distances = distances_by_recipient.get(&tag.get_recipient());
                let distance = distances.and_then(|distances| distances.get(&message.actor));
                let sequence = tag.get_sequence().add_count(*distance.unwrap_or(&0));
                let tag = DeliveryTag::new(tag.get_recipient(), sequence, tag.get_kind());
                deliveries.push((offset, message, tag));
            });
            for run in deliveries.chunk_by(|left, right| left.0 == right.0) {
                chunk.write_message(run[0].1, run.iter().map(|(.., tag)| *tag));
            }
            if !planted_bug!(ParkedMessagesKeepOldNumbers) {
                log.replace_deliveries(id, chunk);
            }
        }
    }

    /// Returns false if the close has to wait: for the pair's messages, or for a caller with `moves`.
    fn apply_close(
        &mut self,
        close: PairClose,
        moves: Option<&mut PairMoves>,
        log: &mut ShardLog,
    ) -> bool {
        if self.application.is_vote(close.sender.group, self.runtimes[close.slot].schedule.id.group)
        {
            self.spill_planes(close.slot, log);
        }
        let actor @ ActorImage { inbound, .. } = log.image.get_actor(close.slot);
        let Some(index) = inbound.find_index(close.sender) else { return true };
        if inbound.get_last_received(index) != close.last_sequence {
            true
        } else if inbound.get_pending_count(index) > 0 {
            false
        } else if actor.find_voter_rank(index).is_some() {
            // The pair is then as `set_voters` adds it.
            log.request_commit();
            log.restart_sender(close.slot, index, SequenceNumber::default());
            true
        } else {
            self.remove_pair(close.slot, index, moves, log)
        }
    }

    /// A pair with a delivery in the outbox must stay, but becomes dormant, so that it paces no turn.
    /// Any later send marks its pair as used.
    fn find_unacknowledged_pairs(&self, log: &mut ShardLog) -> FxHashSet<(ActorId, ActorId)> {
        let (mut next_index, mut unacknowledged_pairs) = (0, FxHashSet::default());
        let find_slot = |sender| self.slots.get(&sender).copied();
        log.visit_outbox(find_slot, |sender, recipient| {
            let outbound = &sender.outbound;
            // A multicast's recipients are usually consecutive pairs, and a search of a large table is slow.
            let is_next = outbound.has_peer_at(next_index, recipient);
            if let Some(index) =
                is_next.then_some(next_index).or_else(|| outbound.find_index(recipient))
            {
                next_index = index + 1;
                if outbound.is_idle(index) && !planted_bug!(ReclaimUnacknowledgedPair) {
                    unacknowledged_pairs.insert((sender.id, recipient));
                }
            }
        });
        unacknowledged_pairs
    }

    fn start_sweep(&mut self, now: Instant, log: &mut ShardLog) {
        (self.reclamation.sweep_started_at, self.reclamation.next_slot) = (now, 0);
        self.inbox.remove_unused_routes();
        let may_close_pairs = mem::take(&mut self.reclamation.may_have_reclaimable_pair);
        self.reclamation.unacknowledged_pairs =
            may_close_pairs.then(|| self.find_unacknowledged_pairs(log));
        let deferred: Vec<_> = mem::take(&mut self.reclamation.deferred).into_values().collect();
        for closes in deferred.chunk_by(|(left, _), (right, _)| left.slot == right.slot) {
            let (slot, mut moves) = (closes[0].0.slot, PairMoves::default());
            for &(close, chunk_id) in closes {
                if self.apply_close(close, Some(&mut moves), log) {
                    log.remove_chunk(chunk_id);
                } else {
                    self.reclamation.deferred.insert((slot, close.sender), (close, chunk_id));
                }
            }
            moves.apply(&mut self.runtimes[slot].inputs);
        }
    }

    /// Returns false if the pair that would take its index has messages, and there is no `moves`.
    fn remove_pair(
        &mut self,
        slot: Slot,
        index: usize,
        moves: Option<&mut PairMoves>,
        log: &mut ShardLog,
    ) -> bool {
        if !planted_bug!(PlanesOutlastPairMove) {
            self.spill_planes(slot, log);
        }
        let inbound = &log.image.get_actor(slot).inbound;
        let last_index = inbound.get_length() - 1;
        if inbound.get_pending_count(last_index) > 0 {
            let Some(moves) = moves else { return false };
            moves.record_move(last_index as u32, index as u32);
        }
        log.remove_sender(slot, index);
        true
    }
}
