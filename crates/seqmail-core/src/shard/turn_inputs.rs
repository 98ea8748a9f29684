//! A turn's messages: selects them, marks them as handled, and records their receipts.

use super::ShardHost;
use super::inbox::{Inbox, Origin};
use super::inputs::InputCounts;
use super::mailbox::Envelope;
use crate::config::Limits;
use crate::id::Slot;
use crate::image::ShardLog;
use crate::metrics::Work;
use crate::time::Now;
use crate::turn::{InputBuffers, Turn, prefetch_message};

/// How many messages ahead of the handlers their bytes are loaded, at most.
const PREFETCH_DISTANCE: usize = 32;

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
        match &runtime.step {
            None => {
                let envelopes = runtime.inputs.get_turn_mailbox().0.start_turn(count);
                add_inputs(envelopes.copied(), &self.inbox, turn, buffers)
            }
            Some(_) if count == 0 => {}
            Some(step) => {
                let actor = log.image.get_actor(turn.owner.slot);
                step.select_ordinary_messages(count, &mut runtime.inputs, actor);
                let (mailbox, selection) = runtime.inputs.get_turn_mailbox();
                let envelopes = selection.iter().map(|index| mailbox[*index as usize]);
                add_inputs(envelopes, &self.inbox, turn, buffers);
            }
        }
        self.plan_prefetches(turn, buffers);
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
        let inputs = &mut runtime.inputs;
        let has_planes = inputs.get_planes().is_open();
        if has_planes {
            debug_assert!(
                step.has_current_vote_order(actor),
                "actor {} has stale planes",
                actor.id
            );
            self.work_counts[Work::PlaneStep] += 1;
            inputs.start_plane_step();
        }
        if has_planes && !inputs.get_planes().has_queued_voters() {
            let votes = inputs.get_planes().select_front_votes(&step.vote_order);
            add_inputs(votes, &self.inbox, turn, buffers);
        } else {
            step.select_queued_votes(inputs, actor, &mut self.scratch_indexes);
            let get_vote =
                |pair_index: &u32| inputs.get_selected_vote(*pair_index, &self.scratch_indexes);
            add_inputs(step.vote_order.iter().map(get_vote), &self.inbox, turn, buffers);
        }
        for input in &turn.inputs[turn.inputs.len() - step.typed_count..] {
            turn.context.typed_votes.push(buffers.read_message(*input));
        }
        self.plan_prefetches(turn, buffers);
    }

    /// Marks the messages that the successful `turn` has consumed as handled.
    #[inline(always)]
    pub(super) fn finish_inputs(&mut self, now: Now, turn: &Turn, log: &ShardLog) {
        let runtime = &mut self.runtimes[turn.owner.slot];
        let Some(step) = &mut runtime.step else {
            return runtime.inputs.get_turn_mailbox().0.finish_turn(turn.handled_count);
        };
        let actor = log.image.get_actor(turn.owner.slot);
        if turn.is_step {
            step.record_lag(now, runtime.schedule.started_at, &runtime.inputs, actor);
        }
        step.finish_turn(turn.is_step, turn.handled_count, &mut runtime.inputs);
        // New voters do not end a wait that has begun.
        let is_waiting = || runtime.inputs.iter_missing_pairs(actor).next().is_some();
        if turn.is_step || (turn.context.voters.is_some() && !is_waiting()) {
            step.restart_wait(now.monotonic, self.started_at, turn.is_step);
        }
    }

    /// Records the receipts of the handled messages, and removes them from the actor's inputs.
    #[inline]
    pub(super) fn record_receipts(&mut self, slot: Slot, limits: &Limits, log: &mut ShardLog) {
        let inputs = &mut self.runtimes[slot].inputs;
        if inputs.get_counts().handled_count > 0 {
            self.record_mailbox_receipts(slot, log);
        } else if inputs.get_planes().is_step_running() {
            log.record_receipts(
                slot,
                std::iter::empty(),
                inputs.get_planes().iter_running_ranges(),
            );
        } else {
            return;
        }
        self.runtimes[slot].inputs.finish_plane_step(&mut self.inbox);
        self.retire_sections(log);
        if self.flow.is_restricting() {
            self.resume_senders(slot, limits, log);
        }
    }

    /// Also records those of a step's votes in the planes.
    #[inline]
    fn record_mailbox_receipts(&mut self, slot: Slot, log: &mut ShardLog) {
        let inputs = &mut self.runtimes[slot].inputs;
        let InputCounts { message_count, handled_count, .. } = inputs.get_counts();
        let (mailbox, planes) = inputs.split_for_receipts();
        let parked = mailbox.iter_envelopes(..handled_count.min(mailbox.get_parked_count()));
        let parked_costs =
            parked.map(|envelope| match self.inbox.sections[envelope.section as usize].origin {
                Origin::Parked(_) => envelope.read_message(&self.inbox).get_cost(),
                Origin::Lane(_) => 0,
            });
        mailbox.subtract_parked_bytes(parked_costs.sum());
        let handled = mailbox.iter_envelopes(..handled_count);
        self.inbox.sections.release_all(handled.clone().map(|envelope| envelope.section));
        let mut lowest_index = u32::MAX;
        let pair_indexes = handled.map(|envelope| envelope.pair_index);
        log.record_receipts(
            slot,
            pair_indexes.inspect(|index| lowest_index = lowest_index.min(*index)),
            planes.iter_running_ranges(),
        );
        // A receipt too many wraps the pending count. The idle pairs' sweep checks all pairs.
        let actor = log.image.get_actor(slot);
        assert!(
            actor.inbound.get_pending_count(lowest_index as usize) as usize
                <= message_count - handled_count,
            "actor {} has pending numbers without a message on pair {lowest_index}",
            actor.id,
        );
        if self.flow.is_restricting() {
            let handled = mailbox.iter_envelopes(..handled_count);
            self.flow.record_handled_pairs(slot, handled.map(|envelope| envelope.pair_index));
        }
        mailbox.remove_handled();
        mailbox.release_duplicates(|section| self.inbox.release_section(section));
    }

    /// Spills every actor's planes. They open again after its next step.
    pub fn spill_all_planes(&mut self, log: &mut ShardLog) {
        Slot::iter_range(0..self.runtimes.len()).for_each(|slot| self.spill_planes(slot, log));
    }

    /// Call before opening the mailbox of what may be a step actor.
    pub(super) fn spill_planes(&mut self, slot: Slot, log: &mut ShardLog) {
        self.runtimes[slot].inputs.spill_planes(&mut log.image.get_actor_mut(slot));
    }

    /// Lists the messages that the handler of `turn` loads, one for each that it takes, so that their
    /// misses overlap with its work: the rest of its own, and then the first of the next ready actor.
    #[inline(always)]
    fn plan_prefetches(&self, turn: &mut Turn, buffers: &InputBuffers) {
        let addresses = &mut turn.prefetch_addresses;
        let later_inputs = turn.inputs.iter().skip(PREFETCH_DISTANCE);
        addresses.extend(later_inputs.map(|input| buffers.get_address(*input)));
        let Some(slot) = self.scheduler.peek_ready_actor(0) else { return };
        self.runtimes[slot].inputs.list_next_addresses(PREFETCH_DISTANCE, &self.inbox, addresses);
        addresses.iter().skip(turn.inputs.len()).copied().for_each(prefetch_message);
    }
}

/// A turn can outlast its shard, so `buffers` retains the sections of its messages.
#[inline(always)]
fn add_inputs(
    envelopes: impl Iterator<Item = Envelope>,
    inbox: &Inbox,
    turn: &mut Turn,
    buffers: &mut InputBuffers,
) {
    turn.inputs.extend(envelopes.map(|Envelope { section, offset, .. }| {
        if !inbox.sections.has_bytes(section, buffers.get_retained(section)) {
            buffers.retain(section, &inbox.sections[section as usize].bytes);
        }
        (section, offset)
    }));
}
