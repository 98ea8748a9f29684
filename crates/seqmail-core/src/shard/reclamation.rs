//! Reclaims idle pairs, so that memory follows live pairs and not all pairs ever used.
//!
//! The sender forgets a pair only when none of its messages is in the outbox, and says so with a
//! `Close` that commits after their release. No later primary can resend them. A stale primary
//! could, so the `Close` also carries a table version in which every earlier primary is gone, and
//! the receiver takes no more data from a node with an older table. If the pair is used again, it
//! starts above all its earlier numbers.

use std::mem;

use super::ShardHost;
use crate::config::NodeConfig;
use crate::format::chunk::visit_valid_deliveries;
use crate::format::{decode_value, encode_value};
use crate::id::{ActorId, CLIENT_GROUP};
use crate::image::{ShardLog, Slot};
use crate::time::Instant;
use crate::turn::Admission;

pub(super) struct Reclamation {
    /// The table version in which this primary started.
    start_version: u64,
    /// Data from a node with an older table may contain messages of reclaimed pairs.
    pub min_table_version: u64,
    /// A sweep visits each actor once in `Timeouts::idle_pair`.
    sweep_started_at: Instant,
    next_slot: usize,
    /// Closes of pairs whose messages were still in the mailbox.
    deferred: Vec<PairClose>,
}

#[derive(Clone, Copy)]
pub(super) struct PairClose {
    slot: Slot,
    sender: ActorId,
    last_sequence: u64,
    table_version: u64,
}

impl PairClose {
    pub fn new(slot: Slot, sender: ActorId, last_sequence: u64, notice: &[u8]) -> Option<Self> {
        Some(Self { slot, sender, last_sequence, table_version: decode_value(notice).ok()? })
    }
}

impl Reclamation {
    /// A lane to this primary opens only under a table that is newer than every `Close` which its
    /// predecessors applied, so `min_table_version` need not be durable.
    pub fn new(now: Instant, start_version: u64) -> Self {
        Self {
            start_version,
            min_table_version: 0,
            sweep_started_at: now,
            next_slot: usize::MAX,
            deferred: Vec::new(),
        }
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
        let end_slot = (self.cells.len() as f64 * progress.min(1.0)) as usize;
        let notice = encode_value(&self.reclamation.start_version);
        for slot in self.reclamation.next_slot..end_slot {
            let actor = &mut log.image.actors[slot];
            let (sender, outbound) = (actor.id, &mut actor.outbound);
            let pair_count = if sender.group == CLIENT_GROUP { 0 } else { outbound.get_length() };
            // A paused pair stays, because a paced timer waits only for the pairs that exist.
            let is_closable = |index: &usize| {
                let recipient = outbound.get_peer(*index);
                outbound.replace_idle_flag(*index, true)
                    && admission.is_reclaimable(recipient)
                    && admission.check_room(sender, recipient).is_ok()
            };
            let idle: Vec<_> = (0..pair_count).rev().filter(is_closable).collect();
            if !idle.is_empty() {
                log.remove_recipients(slot as Slot, &idle, &notice);
            }
            self.cells[slot].mailbox.free_if_unused();
        }
        self.reclamation.next_slot = self.reclamation.next_slot.max(end_slot);
        if progress >= 1.0 {
            self.start_sweep(now, log);
        }
    }

    /// Forgets the receiving end of a pair, unless the pair has been used again.
    pub(super) fn close_pair(&mut self, close: PairClose, log: &mut ShardLog) {
        let inbound = &log.image.actors[close.slot as usize].inbound;
        let Some(index) = inbound.find_index(close.sender) else { return };
        let pending_count = inbound.get_pending_count(index);
        let cell = &mut self.cells[close.slot as usize];
        if inbound.get_count(index) + u64::from(pending_count) != close.last_sequence
            || cell.step.is_some()
        {
            return;
        }
        if pending_count > 0 {
            return self.reclamation.deferred.push(close);
        }
        let moved_index = inbound.get_length() as u32 - 1;
        for envelope in
            cell.mailbox.envelopes.iter_mut().filter(|envelope| envelope.pair_index == moved_index)
        {
            envelope.pair_index = index as u32;
        }
        log.remove_sender(close.slot, index);
        self.reclamation.min_table_version =
            self.reclamation.min_table_version.max(close.table_version);
    }

    /// A pair with a delivery in the outbox counts as used. Any later send marks its pair itself.
    fn start_sweep(&mut self, now: Instant, log: &mut ShardLog) {
        (self.reclamation.sweep_started_at, self.reclamation.next_slot) = (now, 0);
        let sealed = log
            .image
            .iter_chunks(0)
            .filter(|(id, _)| id.is_outbox())
            .map(|(_, bytes)| bytes.clone());
        for chunk in sealed.chain([log.get_open_chunk().to_vec().into()]).collect::<Vec<_>>() {
            visit_valid_deliveries(&chunk, |item, tag| {
                let Some(&slot) = self.slots.get(&item.message.actor) else { return };
                let outbound = &mut log.image.actors[slot as usize].outbound;
                if let Some(index) = outbound.find_index(tag.get_recipient()) {
                    outbound.replace_idle_flag(index, false);
                }
            });
        }
        for close in mem::take(&mut self.reclamation.deferred) {
            self.close_pair(close, log);
        }
    }
}
