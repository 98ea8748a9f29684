//! Starts turns, and records or rolls back their effects.
//!
//! A turn with outputs is recorded at once. One without waits for the actor's next record, so an
//! actor that handles 25 messages and then sends is recorded once.

use super::ShardHost;
use super::scheduler::RunState;
use crate::config::{Limits, NodeConfig};
use crate::format::message::Message;
use crate::id::ActorId;
use crate::image::{ShardLog, Slot};
use crate::time::{Instant, Now, WallTime};
use crate::turn::{Timer, Turn, TurnOwner};

/// Bounds a batch, so that one busy actor cannot hold a thread or its own timers for long.
const MAX_BATCH_LENGTH: usize = 1024;
const MAX_ATTEMPTS: u32 = 3;

/// The recent handler failures of one actor.
#[derive(Default)]
pub(super) struct Failures {
    /// This many more messages run one to a turn, each recorded, to isolate the one that fails.
    isolated_count: usize,
    message_failure_count: u32,
    timer_failure_count: u32,
    pub suspension_error: Option<String>,
}

impl ShardHost {
    #[inline]
    pub fn has_ready_turn(&self) -> bool {
        self.scheduler.has_ready_actor()
    }

    pub fn get_next_timer(&self) -> Option<WallTime> {
        self.scheduler.get_next_timer()
    }

    /// Queues the actors whose timers are due, or whose receipts a sender is waiting for.
    pub fn wake_actors(&mut self, now: Now, log: &ShardLog) {
        self.scheduler.wake_due_timers(now.wall, &mut self.cells, &log.image.actors);
        if self.inbox.is_congested() {
            self.scheduler.wake_unrecorded(Instant::NEVER, &mut self.cells);
        }
    }

    /// Queues the actors whose receipts have waited long enough.
    pub fn wake_overdue_actors(&mut self, now: Instant, config: &NodeConfig) {
        if let Some(cutoff) = now.0.checked_sub(config.timeouts.receipt_delay.as_micros() as u64) {
            self.scheduler.wake_unrecorded(Instant(cutoff), &mut self.cells);
        }
    }

    /// Fills `turn`, apart from its context, with the next ready actor's work.
    #[inline]
    pub fn start_turn(
        &mut self,
        now: WallTime,
        log: &ShardLog,
        turn: &mut Turn,
    ) -> Option<ActorId> {
        let slot = self.scheduler.pop_ready_actor()?;
        let cell = &mut self.cells[slot as usize];
        let schedule = &mut cell.schedule;
        schedule.state = RunState::Running;
        turn.owner = TurnOwner { shard: self.shard, primary_epoch: self.primary_epoch, slot };
        turn.behavior = cell.behavior.take();
        if turn.behavior.is_none() {
            turn.saved_state.clone_from(&log.image.actors[slot as usize].state);
        }
        turn.inputs.clear();
        turn.buffers.clear();
        turn.timer = None;
        if schedule.is_timer_due && !(schedule.was_timer_turn && cell.mailbox.has_unhandled()) {
            schedule.is_timer_due = false;
            let timers = &log.image.actors[slot as usize].timers;
            turn.timer = timers
                .iter()
                .copied()
                .filter(|timer| timer.due <= now)
                .min_by_key(|timer| timer.due);
            if turn.timer.is_none() {
                self.scheduler.watch_timers(slot, schedule, timers);
            }
        }
        schedule.was_timer_turn = turn.timer.is_some();
        let is_isolating =
            cell.failures.as_ref().is_some_and(|failures| failures.isolated_count > 0);
        let handled_count = cell.mailbox.handled_count as usize;
        turn.should_save = std::mem::take(&mut schedule.is_save_due)
            || schedule.was_timer_turn
            || is_isolating
            || self.inbox.is_congested()
            || cell.mailbox.parked_count > 0
            || handled_count >= MAX_BATCH_LENGTH;
        if turn.timer.is_none() {
            let mut last_section = None;
            let batch_length = if is_isolating { 1 } else { MAX_BATCH_LENGTH };
            for envelope in cell.mailbox.envelopes.range(handled_count..).take(batch_length) {
                if last_section.replace(envelope.section) != Some(envelope.section) {
                    turn.buffers.push(self.inbox.sections[envelope.section as usize].bytes.clone());
                }
                turn.inputs.push((turn.buffers.len() as u32 - 1, envelope.offset));
            }
        }
        Some(schedule.id)
    }

    #[inline]
    pub fn finish_turn(
        &mut self,
        now: Instant,
        limits: &Limits,
        log: &mut ShardLog,
        turn: &mut Turn,
    ) {
        let slot = turn.owner.slot;
        let cell = &mut self.cells[slot as usize];
        cell.schedule.state = RunState::Idle;
        if let Some(error) = turn.error.take() {
            self.roll_back(slot, error, turn);
        } else {
            cell.behavior = turn.behavior.take();
            cell.mailbox.handled_count += turn.handled_count as u32;
            cell.schedule.has_yielded = turn.handled_count < turn.inputs.len();
            if let Some(failures) = &mut cell.failures {
                failures.record_success(turn);
            }
            if turn.should_save {
                self.record_turn(slot, limits, log, turn);
            } else if turn.handled_count > 0 {
                self.scheduler.watch_receipts(now, slot, &mut cell.schedule);
            }
        }
        let cell = &mut self.cells[slot as usize];
        if cell.mailbox.has_unhandled() || cell.schedule.is_timer_due || cell.schedule.is_save_due {
            self.scheduler.wake_actor(slot, &mut cell.schedule);
        }
    }

    pub(super) fn resume_actor(&mut self, slot: Slot) {
        let cell = &mut self.cells[slot as usize];
        if cell.schedule.state == RunState::Suspended {
            cell.failures = None;
            cell.schedule.state = RunState::Idle;
            self.scheduler.wake_actor(slot, &mut cell.schedule);
        }
    }

    /// Records the receipts of the handled messages, and removes them from the mailbox.
    #[inline]
    pub(super) fn record_receipts(&mut self, slot: Slot, limits: &Limits, log: &mut ShardLog) {
        let mailbox = &mut self.cells[slot as usize].mailbox;
        let handled_count = mailbox.handled_count as usize;
        if handled_count == 0 {
            return;
        }
        let parked_count = handled_count.min(mailbox.parked_count as usize);
        for envelope in mailbox.envelopes.range(..parked_count) {
            let bytes = &self.inbox.sections[envelope.section as usize].bytes;
            mailbox.parked_bytes -= Message::read_validated(bytes, envelope.offset).get_cost();
        }
        let handled = mailbox.envelopes.range(..handled_count);
        log.record_receipts(
            slot,
            handled.map(|envelope| {
                self.inbox.release_section(envelope.section);
                envelope.pair_index
            }),
        );
        mailbox.remove_handled();
        mailbox.release_duplicates(|section| self.inbox.release_section(section));
        self.retire_sections(log);
        if parked_count > 0 {
            self.update_backlog(slot, limits, log);
        }
    }

    fn record_turn(&mut self, slot: Slot, limits: &Limits, log: &mut ShardLog, turn: &Turn) {
        log.record_state(slot, &turn.state);
        log.record_sends(slot, &turn.context);
        self.record_receipts(slot, limits, log);
        let schedule = &mut self.cells[slot as usize].schedule;
        (schedule.unrecorded_since, schedule.is_save_due) = (None, false);
        let fired = turn.timer.map(|timer| (timer.id, None));
        if fired.is_some() || !turn.context.timer_changes.is_empty() {
            log.record_timers(slot, |timers| {
                for &(id, due) in fired.iter().chain(&turn.context.timer_changes) {
                    timers.retain(|timer| timer.id != id);
                    timers.extend(due.map(|due| Timer { id, due }));
                }
            });
            self.scheduler.watch_timers(slot, schedule, &log.image.actors[slot as usize].timers);
        }
    }

    /// Returns the actor to its last appended record. Its unrecorded messages run again.
    #[cold]
    fn roll_back(&mut self, slot: Slot, error: String, turn: &Turn) {
        let cell = &mut self.cells[slot as usize];
        let failures = cell.failures.get_or_insert_default();
        let undone_count =
            std::mem::take(&mut cell.mailbox.handled_count) as usize + turn.inputs.len();
        failures.isolated_count = failures.isolated_count.max(undone_count);
        (cell.schedule.unrecorded_since, cell.schedule.is_save_due) = (None, false);
        cell.schedule.is_timer_due |= turn.timer.is_some();
        let failure_count = match turn.timer {
            Some(_) => &mut failures.timer_failure_count,
            None => &mut failures.message_failure_count,
        };
        *failure_count += 1;
        if *failure_count >= MAX_ATTEMPTS {
            tracing::error!(actor = %cell.schedule.id, error, "suspended an actor");
            cell.schedule.state = RunState::Suspended;
            failures.suspension_error = Some(error);
        }
    }
}

impl Failures {
    fn record_success(&mut self, turn: &Turn) {
        if turn.timer.is_some() {
            self.timer_failure_count = 0;
        } else if turn.handled_count > 0 {
            self.message_failure_count = 0;
            self.isolated_count = self.isolated_count.saturating_sub(turn.handled_count);
        }
    }
}
