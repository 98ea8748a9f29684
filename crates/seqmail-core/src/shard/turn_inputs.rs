//! A turn's messages: selects them, marks them as handled, and records their receipts.

use super::ShardHost;
use super::inbox::{Inbox, Origin};
use super::inspection::iter_missing_pairs;
use super::mailbox::Envelope;
use crate::config::Limits;
use crate::format::message::Message;
use crate::id::Slot;
use crate::image::ShardLog;
use crate::time::Now;
use crate::turn::{InputBuffers, MESSAGE_PREFETCH_DISTANCE, Turn};

const MAX_PREFETCHED_VOTES: usize = 40;

impl ShardHost {
    /// Gives `turn` its actor's next `count` unhandled messages. A step actor's votes do not count.
    #[inline]
    pub(super) fn select_messages(
        &mut self,
        count: usize,
        log: &ShardLog,
        turn: &mut Turn,
        buffers: &mut InputBuffers,
    ) {
        let runtime = &mut self.runtimes[turn.owner.slot];
        let mailbox = runtime.inputs.open_mailbox();
        let to_input = |envelope| add_input(envelope, &self.inbox, buffers);
        match &mut runtime.step {
            None => turn.inputs.extend(mailbox.start_turn(count).map(to_input)),
            Some(_) if count == 0 => {}
            Some(step) => {
                step.select_ordinary_messages(count, mailbox, log.image.get_actor(turn.owner.slot));
                let selected = step.selection.iter().map(|index| &mailbox[*index as usize]);
                turn.inputs.extend(selected.map(to_input));
            }
        }
    }

    /// Gives `turn` the votes of its actor's next step, which must have all of them.
    #[inline]
    pub(super) fn select_votes(
        &mut self,
        log: &ShardLog,
        turn: &mut Turn,
        buffers: &mut InputBuffers,
    ) {
        let (runtime, actor) =
            (&mut self.runtimes[turn.owner.slot], log.image.get_actor(turn.owner.slot));
        let step = runtime.step.as_deref_mut().expect("only a step actor has votes");
        let mailbox = runtime.inputs.open_mailbox();
        for index in step.select_votes(mailbox, actor, &mut self.scratch_indexes) {
            let Envelope { section, offset, .. } = mailbox[*index as usize];
            let bytes = &self.inbox.sections[section as usize].bytes;
            turn.context.typed_votes.push(Message::read_validated(bytes, offset));
        }
        let selected = step.selection.iter().map(|index| &mailbox[*index as usize]);
        turn.inputs.extend(selected.map(|envelope| add_input(envelope, &self.inbox, buffers)));
    }

    /// Marks the messages that the successful `turn` has consumed as handled.
    #[inline(always)]
    pub(super) fn finish_inputs(&mut self, now: Now, turn: &Turn, log: &ShardLog) {
        let runtime = &mut self.runtimes[turn.owner.slot];
        let mailbox = runtime.inputs.open_mailbox();
        let Some(step) = &mut runtime.step else { return mailbox.finish_turn(turn.handled_count) };
        let actor = log.image.get_actor(turn.owner.slot);
        if turn.is_step {
            step.record_lag(now, runtime.schedule.started_at, mailbox, actor);
        }
        step.finish_turn(turn.is_step, turn.handled_count, mailbox);
        // New voters do not end a wait that has begun.
        let is_waiting = || iter_missing_pairs(actor).next().is_some();
        if turn.is_step || (turn.context.voters.is_some() && !is_waiting()) {
            step.restart_wait(now.monotonic, self.started_at, turn.is_step);
        }
    }

    /// Records the receipts of the handled messages, and removes them from the mailbox.
    #[inline]
    pub(super) fn record_receipts(&mut self, slot: Slot, limits: &Limits, log: &mut ShardLog) {
        let mailbox = self.runtimes[slot].inputs.open_mailbox();
        let handled_count = mailbox.get_handled_count();
        if handled_count == 0 {
            return;
        }
        let parked = mailbox.iter_envelopes(..handled_count.min(mailbox.get_parked_count()));
        let parked_costs = parked.filter_map(|envelope| {
            let section = &self.inbox.sections[envelope.section as usize];
            matches!(section.origin, Origin::Parked(_))
                .then(|| Message::read_validated(&section.bytes, envelope.offset).get_cost())
        });
        mailbox.subtract_parked_bytes(parked_costs.sum());
        let pair_indexes = mailbox.iter_envelopes(..handled_count).map(|envelope| {
            self.inbox.release_section(envelope.section);
            envelope.pair_index
        });
        log.record_receipts(slot, pair_indexes);
        // A receipt too many wraps the pending count. The idle pairs' sweep checks all pairs.
        let (actor, last) = (log.image.get_actor(slot), mailbox[handled_count - 1]);
        assert!(
            actor.inbound.get_pending_count(last.pair_index as usize) as usize
                <= mailbox.get_length() - handled_count,
            "actor {} has pending numbers without a message on pair {}",
            actor.id,
            last.pair_index
        );
        if self.flow.is_restricting() {
            let handled = mailbox.iter_envelopes(..handled_count);
            self.flow.record_handled_pairs(slot, handled.map(|envelope| envelope.pair_index));
        }
        mailbox.remove_handled();
        mailbox.release_duplicates(|section| self.inbox.release_section(section));
        self.retire_sections(log);
        if self.flow.is_restricting() {
            self.resume_senders(slot, limits, log);
        }
    }

    /// Loads the inputs of the next two ready actors in two stages.
    #[inline(always)]
    pub(super) fn prefetch_inputs(&self) {
        if let Some(slot) = self.scheduler.peek_ready_actor(1) {
            self.runtimes[slot].inputs.prefetch_front();
        }
        if let Some(slot) = self.scheduler.peek_ready_actor(0) {
            let runtime = &self.runtimes[slot];
            // A step takes its votes in another order.
            let max_count = match runtime.step {
                Some(_) => MAX_PREFETCHED_VOTES,
                None => MESSAGE_PREFETCH_DISTANCE,
            };
            runtime.inputs.prefetch_messages(max_count, &self.inbox);
        }
    }
}

#[inline(always)]
fn add_input(envelope: &Envelope, inbox: &Inbox, buffers: &mut InputBuffers) -> (u32, u32) {
    buffers.retain(envelope.section, &inbox.sections[envelope.section as usize].bytes);
    (envelope.section, envelope.offset)
}
