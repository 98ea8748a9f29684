//! Finds stalls that have no fault. Most may be intended, so only a deadlock ends the launch.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use seqmail::metrics::DelayCause;
use seqmail::{ActorId, App, ClusterStatus, LimitOwner, ShardId};

use super::hook_gate::extend_timeout;
use crate::Run;

pub struct StallMonitor {
    timeout: Duration,
    client_backlog_bytes: u64,
    backlogs: BTreeMap<ShardId, Gauge>,
    turn_count: Gauge,
    has_voterless_stall: bool,
    has_cycle_stall: bool,
}

impl StallMonitor {
    pub fn new(timeout: Duration, client_backlog_bytes: usize) -> Self {
        let (backlogs, turn_count, has_voterless_stall) = Default::default();
        Self {
            timeout,
            client_backlog_bytes: client_backlog_bytes as u64,
            backlogs,
            turn_count,
            has_voterless_stall,
            has_cycle_stall: false,
        }
    }

    pub fn report_stalls(&mut self, status: &ClusterStatus, app: &App) {
        let (nodes, timeout) = (status.nodes.iter().flat_map(|node| &node.status), self.timeout);
        for shard in nodes.clone().flat_map(|node| &node.shards) {
            let backlog = self.backlogs.entry(shard.shard).or_default();
            // Small messages are stored in fewer bytes than flow control counts.
            if backlog.detect_stall(shard.parked_bytes, timeout)
                && shard.parked_bytes > self.client_backlog_bytes / 4
            {
                tracing::warn!(
                    "shard {} has held {} bytes of messages for {timeout:?}. If they are outputs, \
                     their senders wait at limits.client_backlog_bytes until a client receives \
                     and acknowledges them. Emit to {:?} (Run::RESULTS_NAME) to have any amount \
                     stored and exported",
                    shard.shard,
                    shard.parked_bytes,
                    Run::RESULTS_NAME
                );
            }
        }
        let find_stalled_actor = |is_cause: fn(DelayCause) -> bool| {
            let mut delays = nodes.clone().flat_map(|node| &node.metrics.delays);
            delays
                .find(|delay| is_cause(delay.cause) && delay.duration >= timeout)?
                .cause
                .get_actor()
        };
        let cycle_actor = find_stalled_actor(|cause| matches!(cause, DelayCause::Cycle { .. }));
        if let Some(actor) = cycle_actor.filter(|_| !self.has_cycle_stall) {
            tracing::warn!(
                "actor {} has no room for more messages, and may be waiting for their senders. Unless \
                 other input ends that, stop the launch and resume it with a larger \
                 limits.shard_inbox_bytes",
                app.format_address(actor)
            );
        }
        self.has_cycle_stall = cycle_actor.is_some();
        let voterless_actor =
            find_stalled_actor(|cause| matches!(cause, DelayCause::Voterless { .. }));
        if let Some(actor) = voterless_actor.filter(|_| !self.has_voterless_stall) {
            tracing::warn!(
                "actor {} has no voters and no room for more votes, so their senders wait. If it \
                 is removed or joins later, it must call skip_to_step. To discard such votes \
                 instead, stop the launch and resume it with timeouts.unused_votes set",
                app.format_address(actor)
            );
        }
        self.has_voterless_stall = voterless_actor.is_some();
        let turn_count = nodes.clone().map(|node| node.metrics.counters.turn_count).sum();
        let is_running =
            nodes.clone().flat_map(|node| &node.metrics.slow_turns).any(|turn| turn.is_running);
        let mut timer_holders = status.table.iter().flat_map(|table| &table.limits.timer_holders);
        // A large run's final checkpoint and export outlast the timeout.
        let is_paused = timer_holders.any(|owner| *owner != LimitOwner::Launch)
            || status.table.as_ref().is_some_and(|table| !table.run.is_running());
        let votes = nodes.flat_map(|node| &node.metrics.missing_votes);
        if self.turn_count.detect_stall(turn_count, timeout)
            && !is_running
            && !is_paused
            && let Some(vote) = votes.min_by_key(|vote| vote.sequence)
        {
            tracing::warn!(
                "no actor has run for {timeout:?}, and actor {} waits for vote {} of actor {}. \
                 Unless the run waits for input, check that each actor votes for all that have it \
                 in set_voters, and that the finish condition can hold",
                app.format_address(vote.waiter),
                vote.sequence,
                app.format_address(vote.voter)
            );
        }
    }
}

/// Tells a hook that is about to make room in its clients from one that never will.
#[derive(Default)]
pub struct HookActivity {
    state: Mutex<ActivityState>,
}

#[derive(Default)]
struct ActivityState {
    /// `None` before the first hook.
    last_time: Option<Instant>,
    storage_call_count: usize,
}

impl HookActivity {
    /// Call it when the hook starts, repeats accepted input, or gets a message.
    pub fn record_progress(&self) {
        self.lock_state().last_time = Some(Instant::now());
    }

    /// For a call that lasts as long as an outage of the run directory.
    pub fn run_storage_call<T>(&self, call: impl FnOnce() -> T) -> T {
        self.lock_state().storage_call_count += 1;
        let (start_time, result) = (Instant::now(), call());
        let mut state = self.lock_state();
        state.storage_call_count -= 1;
        state.last_time = state.last_time.map(|time| time + start_time.elapsed());
        result
    }

    /// Returns an error message once an actor has waited `timeout` for room at a hook's client.
    pub fn describe_deadlock(
        &self,
        status: &ClusterStatus,
        app: &App,
        timeout: Duration,
    ) -> Option<String> {
        self.get_idle_time().filter(|idle_time| *idle_time >= extend_timeout(timeout))?;
        let nodes = status.nodes.iter().flat_map(|node| &node.status);
        let delays =
            nodes.flat_map(|node| &node.metrics.delays).filter(|delay| delay.duration >= timeout);
        let name = [Run::CLIENT_NAME, Run::INPUT_NAME].into_iter().find(|name| {
            let cause = DelayCause::Client { client: ActorId::for_client(name) };
            delays.clone().any(|delay| delay.cause == cause)
        })?;
        let actor = delays.clone().find_map(|delay| match delay.cause {
            DelayCause::Room { actor } => Some(app.format_address(actor)),
            _ => None,
        })?;
        Some(format!(
            "actor {actor} has waited for room for launch.client_timeout ({timeout:?}), while the \
             client {name:?} is full and acknowledges nothing. Receive its outputs in the hook, \
             raise limits.client_backlog_bytes, or emit to {:?} (Run::RESULTS_NAME)",
            Run::RESULTS_NAME
        ))
    }

    fn get_idle_time(&self) -> Option<Duration> {
        let state = self.lock_state();
        state.last_time.filter(|_| state.storage_call_count == 0).map(|time| time.elapsed())
    }

    fn lock_state(&self) -> MutexGuard<'_, ActivityState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
struct Gauge {
    value: u64,
    /// `None` once the stall at this value has been reported.
    change_time: Option<Instant>,
}

impl Gauge {
    /// Returns true once for each value that lasts for `timeout`.
    fn detect_stall(&mut self, value: u64, timeout: Duration) -> bool {
        if self.value != value {
            *self = Self { value, change_time: Some(Instant::now()) };
            return false;
        }
        self.change_time.take_if(|time| time.elapsed() >= timeout).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hook_is_not_idle_before_its_start_or_during_a_storage_call() {
        let activity = HookActivity::default();
        assert_eq!(activity.get_idle_time(), None);
        activity.record_progress();
        assert_eq!(activity.run_storage_call(|| activity.get_idle_time()), None);
        assert!(activity.get_idle_time().is_some());
    }
}
