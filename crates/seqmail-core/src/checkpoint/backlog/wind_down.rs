//! Decides, from one backlog after another, how far a finishing run may still step.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{Backlog, Pair, Plan, TargetSteps};
use crate::id::ActorId;

/// Ordinary messages that have waited this long in an idle cluster wait for room, and so for steps.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Work may cause further work this many times before only a falling total counts as progress.
const MAX_GENERATION_COUNT: u32 = 16;

pub struct WindDown {
    timeout: Duration,
    /// A vote of a clock, or of a relay in a feedback loop, may be input or the start of an endless
    /// series. Those that exist once no ordinary message is queued are taken, and later ones are not.
    target_steps: TargetSteps,
    is_target_fixed: bool,
    /// The cluster's handled messages, and when their number last changed.
    last_handled: (u64, Duration),
    /// For each pair, the end of the ordinary messages that must be handled before all timers run.
    awaited_messages: FxHashMap<Pair, u64>,
    progress_time: Duration,
    /// The work of one earlier cut: the end of each range, by pair and by whether it is of steps.
    generation: FxHashMap<(Pair, bool), u64>,
    generation_count: u32,
    /// The least that has remained of the generation, and of all work.
    min_lengths: [u128; 2],
    has_timed_out: bool,
    /// When an action last let any timer run.
    timer_run_time: Duration,
    /// When the current timeout for retries started, and `Graph::unforwarded_count` at that time. For
    /// the first, it is the highest count so far.
    retry_period: (Duration, u64),
    is_retry_over: bool,
    /// The least total size of the states that wait for room, and whether the last sample lowered it.
    min_state_bytes: Option<u64>,
    has_state_shrunk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WindDownAction {
    Finish,
    /// Let the steps before the limit run, or with `None` all timers and steps, and measure again.
    Continue {
        step_limit: Option<u64>,
    },
    /// There has been no progress for the timeout.
    Fail {
        message_count: u64,
        sender: ActorId,
        recipient: ActorId,
    },
}

impl WindDown {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            target_steps: TargetSteps::default(),
            is_target_fixed: false,
            last_handled: (0, Duration::ZERO),
            awaited_messages: FxHashMap::default(),
            progress_time: Duration::ZERO,
            generation: FxHashMap::default(),
            generation_count: 0,
            min_lengths: [0; 2],
            has_timed_out: false,
            timer_run_time: Duration::ZERO,
            retry_period: (Duration::ZERO, 0),
            is_retry_over: false,
            min_state_bytes: None,
            has_state_shrunk: false,
        }
    }

    /// Call before `choose_action`. It measures the states that may hold refused input, in the middle
    /// of the first timeout for retries and at the end of each.
    pub fn sample_states<E>(
        &mut self,
        backlog: &Backlog,
        run_time: Duration,
        read_state_bytes: impl FnMut(ActorId) -> Result<u64, E>,
    ) -> Result<(), E> {
        let delay = if self.min_state_bytes.is_some() { self.timeout } else { self.timeout / 2 };
        if self.is_retrying(backlog) && run_time - self.retry_period.0 >= delay {
            let sizes = backlog.graph.iter_retrying_actors().map(read_state_bytes);
            let bytes = sizes.sum::<Result<u64, E>>()?;
            let previous = self.min_state_bytes.unwrap_or(bytes);
            (self.min_state_bytes, self.has_state_shrunk) =
                (Some(bytes.min(previous)), bytes < previous);
        }
        Ok(())
    }

    /// `backlog` must be from a cut in which timers and steps were held. `run_time` is how long the
    /// earlier actions have let them run, and `has_long_turn` is whether a slow turn is running.
    pub fn choose_action(
        &mut self,
        backlog: &Backlog,
        run_time: Duration,
        has_long_turn: bool,
    ) -> WindDownAction {
        if has_long_turn || backlog.handled_count != self.last_handled.0 {
            self.last_handled = (backlog.handled_count, run_time);
        }
        self.update_retry_period(backlog.graph.unforwarded_count, run_time);
        let is_retrying = self.is_retrying(backlog);
        let is_settled = backlog.messages.is_empty() && !is_retrying;
        let is_idle = run_time - self.last_handled.1 >= IDLE_TIMEOUT;
        let is_target_due = if is_settled { !self.is_target_fixed } else { is_idle || is_retrying };
        if is_target_due {
            backlog.update_target_steps(&mut self.target_steps);
        }
        if is_settled && !self.is_target_fixed {
            (self.is_target_fixed, self.progress_time) = (true, run_time);
        }
        let plan = backlog.build_plan(&self.target_steps);
        let is_unlimited = plan.needs_timers && self.check_awaited_messages(backlog);
        let step_limit = (!is_unlimited).then_some(plan.step_limit);
        if is_retrying {
            self.progress_time = run_time;
            return WindDownAction::Continue { step_limit: step_limit.map(|it| it.max(1)) };
        } else if plan.work.is_empty() {
            return WindDownAction::Finish;
        } else if self.record_progress(&plan) || has_long_turn {
            self.progress_time = run_time;
        }
        self.has_timed_out = run_time - self.progress_time >= self.timeout;
        if !self.has_timed_out && step_limit != Some(0) {
            self.timer_run_time = run_time;
        }
        // The messages that those timers have sent get a timeout of their own.
        let has_new_messages =
            !backlog.messages.is_empty() && run_time - self.timer_run_time < self.timeout;
        match plan.work.iter().find(|work| work.required_count > 0).map(|work| work.pair) {
            _ if self.has_timed_out && has_new_messages => {
                WindDownAction::Continue { step_limit: Some(0) }
            }
            _ if !self.has_timed_out => WindDownAction::Continue { step_limit },
            None => WindDownAction::Finish,
            Some((sender, recipient)) => WindDownAction::Fail {
                message_count: plan.count_required_messages(),
                sender,
                recipient,
            },
        }
    }

    /// Whether a cut after `WindDownAction::Finish` is still one of a finished run.
    pub fn is_finished(&self, backlog: &Backlog) -> bool {
        let plan = backlog.build_plan(&self.target_steps);
        let is_abandoned = self.has_timed_out && plan.count_required_messages() == 0;
        (plan.work.is_empty() || is_abandoned) && !self.is_retrying(backlog)
    }

    /// Returns true once the ordinary messages of one cut are handled. Waiting for a cut without any
    /// could take forever, since a voter's timer may keep sending.
    fn check_awaited_messages(&mut self, backlog: &Backlog) -> bool {
        let (ends, messages) = (&mut self.awaited_messages, &backlog.messages);
        if ends.is_empty() {
            ends.extend(messages.iter().map(|work| (work.pair, work.range.end)));
        }
        let is_handled =
            messages.iter().all(|it| ends.get(&it.pair).is_none_or(|end| it.range.start >= *end));
        if is_handled {
            ends.clear();
        }
        is_handled
    }

    /// An actor that waits for room may hold refused input, or may produce without end. So retries run
    /// for one timeout, and for another after each in which the held input has shrunk.
    fn update_retry_period(&mut self, unforwarded_count: u64, run_time: Duration) {
        let (start, start_count) = &mut self.retry_period;
        if start.is_zero() {
            *start_count = unforwarded_count.max(*start_count);
        }
        if run_time - *start >= self.timeout {
            self.is_retry_over |=
                !self.has_state_shrunk && !(1..*start_count).contains(&unforwarded_count);
            self.retry_period = (run_time, unforwarded_count);
        }
    }

    fn is_retrying(&self, backlog: &Backlog) -> bool {
        !self.is_retry_over && backlog.graph.iter_retrying_actors().next().is_some()
    }

    /// Returns whether less remains than before. A total alone would hide the progress of a stage
    /// with a fan-out.
    fn record_progress(&mut self, plan: &Plan) -> bool {
        let mut lengths = [0; 2];
        for work in &plan.work {
            let old_end = self.generation.get(&(work.pair, work.needs_steps)).copied().unwrap_or(0);
            lengths[0] += u128::from(old_end.min(work.range.end).saturating_sub(work.range.start));
            lengths[1] += u128::from(work.range.end - work.range.start);
        }
        if lengths[0] == 0 && self.generation_count < MAX_GENERATION_COUNT {
            let ends = plan.work.iter().map(|work| ((work.pair, work.needs_steps), work.range.end));
            (self.generation, self.min_lengths) = (ends.collect(), [lengths[1]; 2]);
            self.generation_count += 1;
            return true;
        }
        let min_lengths = [0, 1].map(|index| lengths[index].min(self.min_lengths[index]));
        std::mem::replace(&mut self.min_lengths, min_lengths) != min_lengths
    }
}
