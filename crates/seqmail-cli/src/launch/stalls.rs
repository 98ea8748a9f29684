//! Finds stalls that have no fault. Most may be intended, so only a deadlock ends the launch.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use seqmail::metrics::DelayCause;
use seqmail::{ActorId, App, ClusterStatus, ShardId};

use crate::Run;

pub struct StallMonitor {
    timeout: Duration,
    client_backlog_bytes: u64,
    backlogs: BTreeMap<ShardId, Gauge>,
    turn_count: Gauge,
    has_voterless_stall: bool,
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
        let voterless_actor =
            nodes.clone().flat_map(|node| &node.metrics.delays).find_map(|delay| {
                match delay.cause {
                    DelayCause::Voterless { actor } if delay.duration >= timeout => Some(actor),
                    _ => None,
                }
            });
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
        let votes = nodes.flat_map(|node| &node.metrics.missing_votes);
        if self.turn_count.detect_stall(turn_count, timeout)
            && !is_running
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

/// Measures for how long the input hook has been waiting for one of its messages to be accepted.
#[derive(Default)]
pub struct InputWait {
    start_time: Mutex<Option<Instant>>,
    /// When a status last showed a long turn.
    long_turn_time: Mutex<Option<Instant>>,
}

impl InputWait {
    pub fn measure_call<T>(&self, call: impl FnOnce() -> T) -> T {
        *self.lock_start_time() = Some(Instant::now());
        let result = call();
        *self.lock_start_time() = None;
        result
    }

    /// Returns an error message if, for `timeout`, the input has waited for actors, and actors for
    /// a client name of the hooks. No later hook runs meanwhile to receive its outputs.
    pub fn describe_deadlock(
        &self,
        status: &ClusterStatus,
        app: &App,
        timeout: Duration,
    ) -> Option<String> {
        let nodes = status.nodes.iter().flat_map(|node| &node.status);
        let delays = nodes.flat_map(|node| &node.metrics.delays);
        let has_long_turn = delays.clone().any(|it| matches!(it.cause, DelayCause::Turn { .. }));
        if self.may_wait_for_turn(has_long_turn, Instant::now(), timeout) {
            return None;
        }
        self.lock_start_time().filter(|time| time.elapsed() >= timeout)?;
        let name = [Run::CLIENT_NAME, Run::INPUT_NAME].into_iter().find(|name| {
            let cause = DelayCause::Client { client: ActorId::for_client(name) };
            delays.clone().any(|delay| delay.cause == cause && delay.duration >= timeout)
        })?;
        let actor = delays.clone().find_map(|delay| match delay.cause {
            DelayCause::Room { actor } => Some(app.format_address(actor)),
            _ => None,
        })?;
        Some(format!(
            "the input has waited for room for launch.client_timeout ({timeout:?}). Actor {actor} \
             waits for room too, and the client {name:?} is full and acknowledges nothing. Receive \
             its outputs while the input is sent, raise limits.client_backlog_bytes, or emit to \
             {:?} (Run::RESULTS_NAME)",
            Run::RESULTS_NAME
        ))
    }

    /// Whether the input may wait for a long turn, and not for the client. The room that the turn frees
    /// takes some time to reach the input.
    fn may_wait_for_turn(&self, has_long_turn: bool, now: Instant, timeout: Duration) -> bool {
        let mut time = self.long_turn_time.lock().unwrap_or_else(PoisonError::into_inner);
        *time = has_long_turn.then_some(now).or(*time);
        time.is_some_and(|time| now - time <= timeout / 3)
    }

    fn lock_start_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.start_time.lock().unwrap_or_else(PoisonError::into_inner)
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
    fn long_turn_excuses_the_wait_for_a_third_of_the_timeout_after_its_end() {
        let (wait, start) = (InputWait::default(), Instant::now());
        let excuses =
            [(false, 0), (true, 1), (false, 2), (false, 22)].map(|(has_turn, seconds)| {
                let now = start + Duration::from_secs(seconds);
                wait.may_wait_for_turn(has_turn, now, Duration::from_secs(60))
            });
        assert_eq!(excuses, [false, true, true, false]);
    }
}
