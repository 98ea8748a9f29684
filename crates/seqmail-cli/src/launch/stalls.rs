//! Finds stalls that have no fault. Most may be intended, so only a deadlock ends the launch.

use std::collections::BTreeMap;
use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use seqmail::metrics::{DelayCause, NodeMetrics};
use seqmail::{ActorId, App, ClusterStatus, ShardId};

use crate::Run;

/// A younger turn has started since the previous status.
const MIN_LONG_TURN_AGE: Duration = Duration::from_secs(1);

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
    activity: Mutex<Activity>,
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
        let metrics: Vec<_> = nodes.map(|node| &*node.metrics).collect();
        let delays = metrics.iter().flat_map(|metrics| &metrics.delays);
        let mut activity = self.activity.lock().unwrap_or_else(PoisonError::into_inner);
        if activity.may_wait_for_turn(&metrics, Instant::now(), timeout) {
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

    fn lock_start_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.start_time.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What earlier statuses have shown of the turns that could make room for the input.
#[derive(Default)]
struct Activity {
    handled_count: u64,
    /// When a turn last ran.
    turn_time: Option<Instant>,
    /// When a status last showed that turns may make room.
    progress_time: Option<Instant>,
}

impl Activity {
    /// Whether the input may wait for a turn, and not for the client. The room that a turn frees
    /// takes some time to reach the input.
    fn may_wait_for_turn(
        &mut self,
        nodes: &[&NodeMetrics],
        now: Instant,
        timeout: Duration,
    ) -> bool {
        let delays = || nodes.iter().flat_map(|node| &node.delays);
        let turns = delays().filter(|delay| matches!(delay.cause, DelayCause::Turn { .. }));
        let turn_age = turns.map(|delay| delay.duration).max();
        let handled_count = nodes.iter().map(|node| node.counters.handled_count).sum();
        // A short turn that handles no message can make room only by enabling a step.
        let may_make_room = mem::replace(&mut self.handled_count, handled_count) != handled_count
            || turn_age >= Some(MIN_LONG_TURN_AGE)
            || nodes.iter().any(|node| !node.missing_votes.is_empty())
            || delays().any(|delay| matches!(delay.cause, DelayCause::Voterless { .. }));
        self.turn_time = turn_age.map(|_| now).or(self.turn_time);
        self.progress_time = may_make_room.then_some(now).or(self.progress_time);
        self.turn_time.min(self.progress_time).is_some_and(|time| now - time <= timeout / 3)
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
    use seqmail::metrics::{Delay, MissingVote, Severity};

    use super::*;

    const ACTOR: ActorId = ActorId { group: 1, key: 0 };

    fn create_metrics(turn_milliseconds: Option<u64>, handled_count: u64) -> NodeMetrics {
        let mut metrics = NodeMetrics::default();
        metrics.counters.handled_count = handled_count;
        metrics.delays.extend(turn_milliseconds.map(|milliseconds| Delay {
            cause: DelayCause::Turn { actor: ACTOR },
            duration: Duration::from_millis(milliseconds),
            severity: Severity::Normal,
            node_id: None,
        }));
        metrics
    }

    /// Each sample has its time in seconds. The timeout is 60 s.
    fn list_excuses<const N: usize>(samples: [(NodeMetrics, u64); N]) -> [bool; N] {
        let (mut activity, start) = (Activity::default(), Instant::now());
        samples.map(|(metrics, seconds)| {
            let now = start + Duration::from_secs(seconds);
            activity.may_wait_for_turn(&[&metrics], now, Duration::from_secs(60))
        })
    }

    #[test]
    fn long_turn_excuses_the_wait_for_a_third_of_the_timeout_after_its_end() {
        let samples = [(None, 0), (Some(1000), 1), (None, 2), (None, 22)]
            .map(|(turn_age, seconds)| (create_metrics(turn_age, 0), seconds));
        assert_eq!(list_excuses(samples), [false, true, true, false]);
    }

    #[test]
    fn short_turns_excuse_the_wait_while_messages_are_handled() {
        let samples = [(1, 0), (2, 30), (2, 50), (2, 51)]
            .map(|(handled_count, seconds)| (create_metrics(Some(50), handled_count), seconds));
        assert_eq!(list_excuses(samples), [true, true, true, false]);
    }

    #[test]
    fn short_turns_excuse_the_wait_while_a_step_lacks_a_vote() {
        let mut metrics = create_metrics(Some(50), 0);
        let (voter, waiter, wait_time) = (ACTOR, ACTOR, Duration::from_secs(60));
        metrics.missing_votes =
            vec![MissingVote { voter, sequence: 0, waiter_count: 1, waiter, wait_time }];
        assert_eq!(list_excuses([(metrics, 0)]), [true]);
    }
}
