//! A turn's messages: selects them, marks them as handled, and records their receipts.

use super::ShardHost;
use super::inbox::{Inbox, Origin};
use super::input_table::InputTable;
use super::inputs::{ActorInputs, InputCounts};
use super::inspection::iter_missing_pairs;
use super::mailbox::Envelope;
use crate::config::Limits;
use crate::id::{CLIENT_GROUP, Slot};
use crate::image::ShardLog;
use crate::metrics::Work;
use crate::time::Now;
use crate::turn::{InputBuffers, Turn, prefetch_message};

/// An actor gets a row once one record has this many of its receipts.
const MIN_ROW_MESSAGE_COUNT: usize = 3;
const MAX_PREFETCHED_COUNT: usize = 40;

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
        self.prefetch_messages(buffers);
        let runtime = &mut self.runtimes[turn.owner.slot];
        let mailbox = runtime.inputs.get_turn_mailbox();
        let to_input = |envelope| add_input(envelope, &self.inbox, &self.input_table, buffers);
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
        self.prefetch_messages(buffers);
        let (runtime, actor) =
            (&mut self.runtimes[turn.owner.slot], log.image.get_actor(turn.owner.slot));
        let step = runtime.step.as_deref_mut().expect("only a step actor has votes");
        let typed_count = step.select_votes(&mut runtime.inputs, actor, &mut self.scratch_indexes);
        self.work_counts[Work::PlaneStep] += u64::from(runtime.inputs.has_open_planes());
        let mailbox = runtime.inputs.get_turn_mailbox();
        for index in &step.selection[step.selection.len() - typed_count..] {
            let vote = mailbox[*index as usize].read_message(&self.inbox, &self.input_table);
            turn.context.typed_votes.push(vote);
        }
        let selected = step.selection.iter().map(|index| &mailbox[*index as usize]);
        turn.inputs.extend(
            selected.map(|envelope| add_input(envelope, &self.inbox, &self.input_table, buffers)),
        );
    }

    /// Marks the messages that the successful `turn` has consumed as handled.
    #[inline(always)]
    pub(super) fn finish_inputs(&mut self, now: Now, turn: &Turn, log: &ShardLog) {
        let runtime = &mut self.runtimes[turn.owner.slot];
        let mailbox = runtime.inputs.get_turn_mailbox();
        let Some(step) = &mut runtime.step else { return mailbox.finish_turn(turn.handled_count) };
        let actor = log.image.get_actor(turn.owner.slot);
        if turn.is_step {
            step.record_lag(now, runtime.schedule.started_at, mailbox, actor);
        }
        step.finish_turn(turn.is_step, turn.handled_count, mailbox);
        runtime.inputs.finish_step();
        // New voters do not end a wait that has begun.
        let is_waiting = || iter_missing_pairs(actor).next().is_some();
        if turn.is_step || (turn.context.voters.is_some() && !is_waiting()) {
            step.restart_wait(now.monotonic, self.started_at, turn.is_step);
        }
    }

    /// Records the receipts of the handled messages, and removes them from the mailbox.
    #[inline]
    pub(super) fn record_receipts(&mut self, slot: Slot, limits: &Limits, log: &mut ShardLog) {
        let inputs = &mut self.runtimes[slot].inputs;
        let InputCounts { message_count, handled_count, .. } = inputs.get_counts();
        if handled_count == 0 {
            return;
        }
        let mailbox = inputs.get_turn_mailbox();
        let parked = mailbox.iter_envelopes(..handled_count.min(mailbox.get_parked_count()));
        let parked_costs =
            parked.map(|envelope| match self.inbox.sections[envelope.section as usize].origin {
                Origin::Parked(_) => {
                    envelope.read_message(&self.inbox, &self.input_table).get_cost()
                }
                Origin::Lane(_) => 0,
            });
        mailbox.subtract_parked_bytes(parked_costs.sum());
        let handled = mailbox.iter_envelopes(..handled_count);
        handled.clone().for_each(|it| it.release_message(&mut self.inbox, &mut self.input_table));
        let mut lowest_index = u32::MAX;
        let pair_indexes = handled.map(|envelope| envelope.pair_index);
        log.record_receipts(
            slot,
            pair_indexes.inspect(|index| lowest_index = lowest_index.min(*index)),
        );
        // A receipt too many wraps the pending count. The idle pairs' sweep checks all pairs.
        let actor = log.image.get_actor(slot);
        assert!(
            actor.inbound.get_pending_count(lowest_index as usize) as usize
                <= message_count - handled_count,
            "actor {} has pending numbers without a message on pair {lowest_index}",
            actor.id,
        );
        // A client's messages are parked at once.
        if handled_count >= MIN_ROW_MESSAGE_COUNT && actor.id.group != CLIENT_GROUP {
            self.input_table.open_row(slot);
        }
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

    /// Spills every actor's planes and closes its row. Both open again after a later record.
    pub fn spill_inputs(&mut self) {
        for (slot, runtime) in Slot::enumerate(&mut self.runtimes) {
            runtime.inputs.spill_inputs();
            self.input_table.close_row(slot);
        }
    }

    /// Loads the envelopes of the next ready actors in two stages. `prefetch_messages` is the third.
    #[inline(always)]
    pub(super) fn prefetch_inputs(&self) {
        self.find_ready_inputs(2).into_iter().for_each(ActorInputs::prefetch_planes);
        self.find_ready_inputs(1).into_iter().for_each(ActorInputs::prefetch_front);
    }

    /// Loads the next ready actor's messages. The running handler does that for those in its row.
    #[inline(always)]
    fn prefetch_messages(&self, buffers: &mut InputBuffers) {
        buffers.clear_next_messages();
        let Some(inputs) = self.find_ready_inputs(0) else { return };
        inputs.visit_next_inputs(MAX_PREFETCHED_COUNT, |envelope| {
            match envelope.location.get_offset() {
                Some(offset) => {
                    prefetch_message(&self.inbox.sections[envelope.section as usize].bytes, offset)
                }
                None => buffers.add_next_message(self.input_table.get_lines(envelope.location)),
            }
        });
    }

    #[inline(always)]
    fn find_ready_inputs(&self, distance: usize) -> Option<&ActorInputs> {
        Some(&self.runtimes[self.scheduler.peek_ready_actor(distance)?].inputs)
    }
}

/// A turn can outlast its shard, so it gets a copy of a message in a row, and shares any other.
#[inline(always)]
fn add_input(
    envelope: &Envelope,
    inbox: &Inbox,
    table: &InputTable,
    buffers: &mut InputBuffers,
) -> (u32, u32) {
    let Some(offset) = envelope.location.get_offset() else {
        return buffers.copy_message(table.get_lines(envelope.location));
    };
    buffers.retain(envelope.section, &inbox.sections[envelope.section as usize].bytes);
    (envelope.section, offset)
}
