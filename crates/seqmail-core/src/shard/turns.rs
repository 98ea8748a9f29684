//! Starts turns, and records or rolls back their effects.
//!
//! A turn with outputs is recorded at once. One without waits for the actor's next record, so an
//! actor that handles 25 messages and then sends is recorded once. `prompt_saves.rs` has the exception.

use std::mem;
use std::sync::Arc;

use super::batch_budget::{self, BatchBudget};
use super::failures::Retry;
use super::resaves::Resave;
use super::scheduler::TurnState;
use super::{ActorRuntime, SendCredit, ShardHost};
use crate::config::{Limits, NodeConfig};
use crate::format::codec::Reader;
use crate::format::patch::validate_patches;
use crate::id::Slot;
use crate::image::{SavedState, ShardLog};
use crate::prefetch::prefetch;
use crate::time::{Instant, Now, WallTime};
use crate::turn::{Admission, InputBuffers, Pacing, SaveFormat, Timer, Turn, TurnBatch, TurnOwner};

/// Bounds a turn, so that one busy actor cannot hold a thread or its own timers for long.
const MAX_TURN_MESSAGE_COUNT: usize = 1024;
/// An actor's due timers fire without a pause until they have filled this fraction of the outbox.
const TIMER_BURST_DIVISOR: usize = 8;
/// A pass takes about as long for this many deliveries as a turn does.
const PASS_DELIVERIES_PER_TURN: usize = 16;

impl ShardHost {
    #[inline]
    pub fn has_ready_turn(&self) -> bool {
        self.scheduler.has_ready_actor() || self.arrivals.is_released
    }

    /// Counts the queued actors. A released pass adds its deliveries, and the recipients that it will queue.
    pub fn count_ready_turns(&self) -> usize {
        let mut count = self.scheduler.count_ready_actors();
        if self.arrivals.is_released {
            count += self.count_arrivals() / PASS_DELIVERIES_PER_TURN;
            count +=
                usize::from(self.recipients.has_ordinary_message) * self.recipients.get_length();
        }
        count
    }

    /// Returns when the shard's turns of the round end at the latest, which may be in the past.
    pub fn poll_round_end(&mut self, now: Instant) -> Instant {
        self.scheduler.poll_round_end(now, &self.runtimes)
    }

    pub fn get_next_timer(&self) -> Option<WallTime> {
        self.scheduler.get_next_timer()
    }

    /// Returns the number of actors with a due timer.
    pub fn wake_due_timers(&mut self, now: WallTime) -> usize {
        self.scheduler.wake_due_timers(now, &mut self.runtimes)
    }

    /// Converts the schedule to a clock that has jumped to `now`. The timers of `log` already follow it.
    pub fn follow_clock_step(&mut self, step_micros: i64, now: WallTime, log: &ShardLog) {
        self.clock_stepped_at = now;
        for ((slot, ActorRuntime { schedule, .. }), actor) in
            Slot::enumerate(&mut self.runtimes).zip(log.image.iter_actors())
        {
            schedule.started_at = schedule.started_at.saturating_add_signed(step_micros).min(now);
            self.scheduler.watch_timers(slot, schedule, &actor.timers);
        }
    }

    pub fn has_late_timers(&self) -> bool {
        self.scheduler.has_late_actor()
    }

    /// Lets each actor that is behind its timers fire one more.
    pub fn wake_late_timers(&mut self) {
        self.scheduler.wake_late_actors(&mut self.runtimes);
    }

    /// Queues the actors whose receipts or batches have waited long enough. Call once for each tick.
    pub fn wake_overdue_actors(&mut self, now: Instant, config: &NodeConfig) {
        self.abandon_overdue_batches(now, &config.timeouts);
        self.prompt_saves.handle_tick();
        if let Some(cutoff) = now.0.checked_sub(config.timeouts.receipt_delay.as_micros() as u64) {
            self.scheduler.wake_unrecorded(Instant(cutoff), &mut self.runtimes);
        }
    }

    /// Fills `batch` with the next ready actor's turn and, if `may_batch` is set and its group has
    /// a batch handler, with those of the group's other ready actors. Returns false if none is ready.
    #[inline]
    pub fn start_turns(
        &mut self,
        now: WallTime,
        admission: &Arc<Admission>,
        limits: &Limits,
        may_batch: bool,
        log: &mut ShardLog,
        batch: &mut TurnBatch,
    ) -> bool {
        self.deliver_arrivals(&mut 0, log);
        let Some(mut slot) = self.pop_ready_actor(log) else { return false };
        let first = &self.runtimes[slot];
        let mut budget = (admission.get_max_batch_length(first.schedule.id.group))
            .map(|max_length| BatchBudget::new(first, if may_batch { max_length } else { 1 }));
        batch.clear();
        loop {
            let (turn, buffers) = batch.add_turn();
            turn.owner = TurnOwner { shard: self.shard, primary_epoch: self.primary_epoch, slot };
            (turn.is_batched, turn.watch) = (budget.is_some(), None);
            self.start_turn(now, admission, limits, log, turn, buffers);
            match budget.as_mut().and_then(|budget| self.pop_batch_member(budget, log)) {
                Some(next) => slot = next,
                None => break,
            }
        }
        if budget.is_some() {
            self.watch_batch(batch);
        }
        true
    }

    /// Takes the effects of `batch`. `visit` sees each turn just before.
    #[inline]
    pub fn finish_turns(
        &mut self,
        now: Now,
        limits: &Limits,
        log: &mut ShardLog,
        batch: &mut TurnBatch,
        mut visit: impl FnMut(&mut Turn, &Self),
    ) {
        let max_open_bytes = log.get_open_bytes() + batch_budget::MAX_RECORDED_BYTES;
        let turns = batch.get_turns();
        if turns[0].is_abandoned() {
            return turns.iter_mut().for_each(Turn::drop_actor);
        }
        let (length, lacks_room) =
            (turns.len(), self.outbox_excess.should_undo(turns, limits, log));
        for index in 0..length {
            if let Some(next) = turns.get(index + 1).filter(|next| next.should_save) {
                let actor = log.image.get_actor(next.owner.slot);
                actor.prefetch_tables();
                actor.prefetch_state();
            }
            let turn = &mut turns[index];
            if turn.is_batched {
                self.adapt_batch_length(turn, length);
                batch_budget::record_output_bytes(&mut self.runtimes[turn.owner.slot], turn);
            }
            if turn.context.is_dry_run && turn.error.is_none() {
                let runtime = &mut self.runtimes[turn.owner.slot];
                runtime.failures.get_or_insert_default().confirm_blocker(turn);
                self.discard_turn(turn);
            } else if ((log.get_open_bytes() > max_open_bytes || (lacks_room && turn.get_used_room_bytes() > 0))
                && turn.error.is_none()
                // A save-only turn may hold the only copy of a value whose events fail to replay.
                && turn.get_kind().is_some())
                || !self.resaves.try_rebase_save(turn)
            {
                self.discard_turn(turn);
            } else {
                visit(turn, self);
                self.finish_turn(now, limits, log, turn);
            }
        }
    }

    /// Returns the next ready actor that fits in the batch. The others keep their order.
    fn pop_batch_member(&mut self, budget: &mut BatchBudget, log: &ShardLog) -> Option<Slot> {
        while !budget.is_exhausted()
            && let Some(slot) = self.pop_ready_actor(log)
        {
            if budget.try_add(slot, &self.runtimes[slot]) {
                return Some(slot);
            }
        }
        self.scheduler.restore_ready_actors(budget.get_skipped_slots());
        None
    }

    #[inline(always)]
    fn start_turn(
        &mut self,
        now: WallTime,
        admission: &Arc<Admission>,
        limits: &Limits,
        log: &mut ShardLog,
        turn: &mut Turn,
        buffers: &mut InputBuffers,
    ) {
        let slot = turn.owner.slot;
        self.prefetch_next_actors(log);
        let credit = SendCredit::new(admission, limits, self.shard, log);
        let runtime = &mut self.runtimes[slot];
        (runtime.schedule.state, runtime.schedule.started_at) = (TurnState::Running, now);
        turn.context.reset(runtime.schedule.id, admission, credit.outbox_bytes);
        turn.behavior = runtime.behavior.take();
        if turn.behavior.is_none() {
            turn.saved_state = log.image.get_actor_mut(slot).share_state();
            self.resaves.remove_patch_base(slot);
        }
        turn.inputs.clear();
        turn.prefetch_addresses.clear();
        (turn.is_step, turn.error, turn.failed_batch_length) = (false, None, 0);
        turn.is_repeated_start = false;
        // Also for a timer's turn, since `remove_excess` keeps the selection of any running turn.
        runtime.inputs.selection.clear();
        let is_isolating =
            runtime.failures.as_ref().is_some_and(|failures| failures.isolated_count > 0);
        // It takes no input, which could fail or hang.
        turn.is_resave = runtime.schedule.resave != Resave::None;
        if turn.is_resave {
            runtime.schedule.resave = Resave::Started;
        }
        let is_save_due = mem::take(&mut runtime.schedule.is_save_due) || turn.is_resave;
        turn.should_save = is_isolating
            || self.inbox.is_congested()
            || runtime.step.is_some()
            || runtime.inputs.get_counts().parked_count > 0
            || runtime.inputs.get_counts().handled_count >= MAX_TURN_MESSAGE_COUNT;
        turn.timer = if runtime.schedule.is_timer_due && !turn.is_resave {
            self.take_timer(now, slot, credit, log)
        } else {
            None
        };
        self.runtimes[slot].schedule.was_timer_turn = turn.timer.is_some();
        match turn.timer {
            Some(timer) => {
                turn.should_save = true;
                match timer.pacing {
                    Pacing::AllRecipients => turn.context.reserve_room(),
                    _ => self.runtimes[slot].prepare_timer_retry(timer.id, &mut turn.context),
                }
            }
            None if turn.is_resave => self.select_messages(0, log, turn, buffers),
            None => match self.discard_stale_votes(slot, limits, log) {
                Ok(()) => {
                    let max_count = if is_isolating { 1 } else { MAX_TURN_MESSAGE_COUNT };
                    self.take_messages(slot, max_count, credit, log, turn, buffers);
                }
                Err(error) => turn.error = Some(error),
            },
        }
        turn.should_save |= is_save_due;
        if !turn.should_save && !turn.inputs.is_empty() {
            turn.should_save = self.prompt_saves.try_charge_turn(|| {
                log.image.get_actor(slot).state.as_ref().map_or(0, SavedState::get_length)
            });
        }
        if let Some(failures) = &self.runtimes[slot].failures {
            turn.should_save |= failures.is_split(turn);
        }
        if self.runtimes[slot].step.is_some() {
            let actor = log.image.get_actor(slot);
            turn.context.rewiring.is_removed = actor.is_removed();
            if !turn.is_step
                && let Some(history) = actor.get_edge_history()
            {
                turn.isolate_repeated_start(history.start_digest, buffers);
            }
            turn.context.numbering.start_turn(
                actor.get_step_progress(),
                actor.get_vote_history(),
                turn.is_step,
            );
        }
    }

    #[inline(always)]
    fn finish_turn(&mut self, now: Now, limits: &Limits, log: &mut ShardLog, turn: &mut Turn) {
        let slot = turn.owner.slot;
        let runtime = &mut self.runtimes[slot];
        runtime.schedule.finish_turn(now.wall);
        if let Some(error) = turn.error.take().or_else(|| find_patch_error(turn, log)) {
            self.roll_back(slot, error, turn);
        } else {
            runtime.behavior = turn.behavior.take();
            self.finish_inputs(now, turn, log);
            let runtime = &mut self.runtimes[slot];
            runtime.schedule.is_behind = turn.handled_count < turn.inputs.len()
                || turn.handled_count == MAX_TURN_MESSAGE_COUNT;
            runtime.blockers.record_success(turn);
            if let Some(failures) = &mut runtime.failures {
                failures.record_success(turn);
            }
            if turn.should_save {
                self.record_turn(now.wall, slot, limits, log, turn);
            } else if turn.handled_count > 0 {
                self.scheduler.watch_receipts(now.monotonic, slot, &mut runtime.schedule);
            }
        }
        let runtime = &mut self.runtimes[slot];
        // The next pass wakes the actor once for all messages of the round.
        let awaits_pass = turn.timer.is_some() && self.recipients.contains(slot);
        if runtime.schedule.is_timer_due
            || runtime.schedule.is_save_due
            || runtime.schedule.resave != Resave::None
            || (!awaits_pass && runtime.has_runnable_message(log.image.get_actor(slot)))
        {
            self.scheduler.wake_actor(slot, &mut runtime.schedule);
        }
    }

    /// Loads the next actors in four stages, each following the pointers of the one before.
    #[inline]
    fn prefetch_next_actors(&mut self, log: &ShardLog) {
        let find_actor = |distance| {
            let slot = self.scheduler.peek_ready_actor(distance)?;
            Some((&self.runtimes[slot], log.image.get_actor(slot)))
        };
        let will_record = |runtime: &ActorRuntime| {
            runtime.schedule.is_timer_due || runtime.schedule.is_save_due || runtime.step.is_some()
        };
        if let Some((runtime, _)) = find_actor(3) {
            prefetch(runtime);
        }
        // A turn that is not recorded does not touch its actor's image.
        if let Some((_, actor)) = find_actor(2).filter(|(runtime, _)| will_record(runtime)) {
            prefetch(actor);
        }
        if let Some((runtime, actor)) = find_actor(1) {
            runtime.behavior.as_deref().into_iter().for_each(prefetch);
            runtime.inputs.prefetch_front();
            if will_record(runtime) {
                actor.prefetch_tables();
                if !runtime.inputs.get_planes().is_open() {
                    actor.inbound.prefetch_pair(0);
                }
            }
            if let Some(step) = runtime.step.as_deref() {
                prefetch(step);
                actor.prefetch_step_numbers(!runtime.inputs.get_planes().is_open());
            }
        }
        if let Some((runtime, actor)) = find_actor(0) {
            if let Some(behavior) = runtime.behavior.as_deref() {
                self.pointee_prefetcher.prefetch_pointees(behavior);
            }
            if will_record(runtime) {
                actor.prefetch_state();
            }
        }
    }

    /// Returns the timer to fire, unless it is the messages' turn or no due timer has room.
    fn take_timer(
        &mut self,
        now: WallTime,
        slot: Slot,
        credit: SendCredit<'_>,
        log: &ShardLog,
    ) -> Option<Timer> {
        let (runtime, actor) = (&mut self.runtimes[slot], log.image.get_actor(slot));
        if runtime.schedule.was_timer_turn && runtime.has_runnable_message(actor) {
            return None;
        }
        runtime.schedule.is_timer_due = false;
        let timer = credit.choose_timer(now, actor, runtime);
        if timer.is_none() {
            if actor.timers.has_due_timer(now) {
                self.room_waiters.push(slot, &mut runtime.schedule, credit);
            }
            let next_due = actor.timers.find_next_due(now.saturating_add(1));
            self.scheduler.watch_due_time(slot, &mut runtime.schedule, next_due);
        }
        timer
    }

    #[inline]
    fn take_messages(
        &mut self,
        slot: Slot,
        max_count: usize,
        credit: SendCredit<'_>,
        log: &ShardLog,
        turn: &mut Turn,
        buffers: &mut InputBuffers,
    ) {
        let (runtime, actor) = (&mut self.runtimes[slot], log.image.get_actor(slot));
        let mut message_count = runtime.inputs.get_counts().get_unhandled_count();
        if let Some(step) = &mut runtime.step {
            message_count = step.count_earlier_messages(&runtime.inputs, actor);
            // A scan that is still due has waited for earlier messages.
            if message_count == 0 && !step.scan.is_due && step.has_all_votes(&runtime.inputs, actor)
            {
                turn.is_step = credit.poll_step_room(actor, &mut runtime.blockers);
                step.is_waiting_for_room = !turn.is_step;
                if turn.is_step {
                    turn.context.reserve_room();
                } else {
                    self.room_waiters.push(slot, &mut runtime.schedule, credit);
                }
            }
            if message_count == 0 && !turn.is_step {
                message_count = step.ordinary_count;
            }
        }
        runtime.schedule.has_blocked_messages = false;
        let retry = runtime.get_message_retry();
        if message_count > 0
            && (retry.map_or(runtime.is_relay(), |retry| retry == Retry::AfterRoom)
                || !credit.admission.run_limits.allows_messages(actor.id))
        {
            if !credit.poll_relay_room(actor, runtime) {
                (runtime.schedule.has_blocked_messages, message_count) = (true, 0);
                self.room_waiters.push(slot, &mut runtime.schedule, credit);
            } else if runtime.is_relay() && credit.has_room_on_all_pairs(actor) {
                turn.context.reserve_room();
            }
        }
        if message_count > 0 {
            runtime.prepare_message_retry(&mut turn.context);
        }
        let is_step_actor = runtime.step.is_some();
        if turn.is_step {
            self.select_votes(log, turn, buffers);
        } else {
            self.select_messages(message_count.min(max_count), log, turn, buffers);
        }
        turn.should_save &= !is_step_actor || !turn.inputs.is_empty();
    }

    pub(super) fn resume_actor(&mut self, slot: Slot) {
        let runtime = &mut self.runtimes[slot];
        if runtime.schedule.state == TurnState::Suspended {
            (runtime.failures, runtime.schedule.has_blocked_messages) = (None, false);
            runtime.schedule.state = TurnState::Idle;
            self.scheduler.wake_actor(slot, &mut runtime.schedule);
        }
    }

    fn record_turn(
        &mut self,
        now: WallTime,
        slot: Slot,
        limits: &Limits,
        log: &mut ShardLog,
        turn: &Turn,
    ) {
        match turn.save_format {
            SaveFormat::Whole => log.record_state(slot, &turn.state),
            SaveFormat::Patches => log.record_patches(slot, &turn.state),
        }
        log.record_sends(slot, &turn.context);
        self.record_vote_source(slot, turn, log);
        self.record_receipts(slot, limits, log);
        self.record_step_changes(slot, &turn.context, turn.is_step, log);
        self.update_cohort(slot, turn.is_step, log);
        let schedule = &mut self.runtimes[slot].schedule;
        (schedule.unrecorded_since, schedule.is_save_due) = (None, false);
        if schedule.resave == Resave::Started {
            schedule.resave = Resave::None;
        }
        let fired = turn.timer.map(|timer| (timer.id, None));
        if fired.is_some() || !turn.context.timer_changes.is_empty() {
            // After a clock step, it is unknown which side of it the handler has read.
            let has_clock_stepped = schedule.started_at <= self.clock_stepped_at;
            let started_at = schedule.started_at;
            let correct_due = move |timer: Timer| match timer.delay {
                None => timer,
                Some(delay) if has_clock_stepped => {
                    Timer { due: now.saturating_add(delay), ..timer }
                }
                Some(delay) => {
                    Timer { due: timer.due.max(started_at.saturating_add(delay)), ..timer }
                }
            };
            let changes = (turn.context.timer_changes.iter())
                .map(move |(id, timer)| (*id, timer.map(correct_due)));
            log.record_timers(slot, fired.into_iter().chain(changes.clone()));
            let timers = &log.image.get_actor(slot).timers;
            // Only timers that renew themselves, or fill the outbox, wait for a round of late timers.
            let has_set_due_timer =
                || changes.flat_map(|(_, timer)| timer).any(|timer| timer.due <= now);
            if !timers.has_due_timer(now) {
                self.scheduler.watch_timers(slot, schedule, timers);
            } else if fired.is_none()
                || has_set_due_timer()
                || log.get_outbox_bytes() > limits.shard_outbox_bytes / TIMER_BURST_DIVISOR
            {
                self.scheduler.push_late_actor(slot, schedule);
            } else {
                schedule.is_timer_due = true;
            }
        }
    }

    /// Returns the actor to its last appended record. Its unrecorded messages run again.
    #[cold]
    fn roll_back(&mut self, slot: Slot, error: String, turn: &mut Turn) {
        let undone_count =
            self.runtimes[slot].inputs.get_counts().handled_count + turn.inputs.len();
        let runtime = self.undo_turn(turn);
        let failures = runtime.failures.get_or_insert_default();
        if failures.record_failure(turn, &error, undone_count, runtime.schedule.started_at) {
            self.suspend_actor(slot, error);
        }
    }
}

/// Replicas apply patches late, so those of a handler are checked before they are recorded.
#[inline]
fn find_patch_error(turn: &Turn, log: &ShardLog) -> Option<String> {
    if !turn.should_save || turn.save_format == SaveFormat::Whole {
        return None;
    }
    let old_length =
        log.image.get_actor(turn.owner.slot).state.as_ref().map_or(0, SavedState::get_length);
    let mut reader = Reader::new(&turn.state);
    match validate_patches(old_length, &mut reader) {
        Ok(_) if reader.is_empty() => None,
        Ok(_) => Some("the saved patches are followed by other bytes".into()),
        Err(error) => Some(format!("the state was not saved: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::{ActorId, Epoch, ShardId};
    use crate::placement::ShardMap;
    use crate::turn::Application;

    fn build_host(log: &mut ShardLog) -> ShardHost {
        let application = Application { version: String::new(), groups: Default::default() };
        ShardHost::new(ShardId(0), Epoch(1), 0, application.into(), Instant(0), log)
    }

    fn start_save<'a>(
        host: &mut ShardHost,
        now: WallTime,
        slot: Slot,
        log: &mut ShardLog,
        batch: &'a mut TurnBatch,
    ) -> &'a mut Turn {
        let shard_map = ShardMap { shard_count: 1, graphs: Default::default() };
        let (groups, run_limits, limits) = Default::default();
        let admission =
            Arc::new(Admission { version: 0, shard_map, groups, backlogs: None, run_limits });
        host.runtimes[slot].schedule.is_save_due = true;
        let (turn, buffers) = batch.add_turn();
        turn.owner = TurnOwner { shard: host.shard, primary_epoch: host.primary_epoch, slot };
        host.start_turn(now, &admission, &limits, log, turn, buffers);
        turn
    }

    #[test]
    fn save_only_turns_are_recorded_beyond_the_byte_budget_of_a_batch() {
        let (log, batch) = (&mut ShardLog::default(), &mut TurnBatch::default());
        let mut host = build_host(log);
        for (key, length) in [(0, batch_budget::MAX_RECORDED_BYTES + 1), (1, 1)] {
            let slot = host.find_or_create_actor(ActorId { group: 1, key }, log);
            let turn = start_save(&mut host, 0, slot, log, batch);
            (turn.state, turn.save_format) = (vec![1; length], SaveFormat::Whole);
        }
        host.finish_turns(Now::default(), &Limits::default(), log, batch, |_, _| {});
        assert!(log.get_open_bytes() > batch_budget::MAX_RECORDED_BYTES);
        assert!(log.image.iter_actors().all(|actor| actor.state.is_some()));
    }

    #[test]
    fn timer_is_not_early_after_a_clock_step_in_the_rest_of_its_turn() {
        const SECOND: u64 = 1_000_000;
        for step_micros in [10 * SECOND as i64, -10 * SECOND as i64] {
            let (log, batch) = (&mut ShardLog::default(), &mut TurnBatch::default());
            let mut host = build_host(log);
            let slot = host.find_or_create_actor(ActorId { group: 1, key: 0 }, log);
            let turn = start_save(&mut host, 100 * SECOND, slot, log, batch);
            turn.context.set_relative_timer(0, 103 * SECOND, 5 * SECOND, Pacing::None);
            let wall = (104 * SECOND).saturating_add_signed(step_micros);
            host.follow_clock_step(step_micros, wall, log);
            let now = Now { wall, ..Now::default() };
            host.finish_turns(now, &Limits::default(), log, batch, |_, _| {});
            let due = log.image.get_actor(slot).timers.find_next_due(0).unwrap();
            assert!((wall + 4 * SECOND..=wall + 5 * SECOND).contains(&due), "{due}");
        }
    }
}
